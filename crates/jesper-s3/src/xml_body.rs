//! Checks XML request bodies. s3s verifies none of their digests, and skips the elements that it does not know.

use std::io;
use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use hyper::Method;
use hyper::body::{Frame, Incoming, SizeHint};
use quick_xml::events::Event;
use s3s::{Body, HttpRequest, S3Request, S3Result, s3_error};
use tokio::time::{Sleep, sleep};

use crate::attributes::Attributes;
use crate::body::READ_TIMEOUT;
use crate::checksums::{Algorithm, Hasher, verify_content_md5};

/// A request extension. It shares its memory with the buffer of s3s, which limits the size.
#[derive(Clone, Default)]
struct RecordedPieces(Arc<Mutex<Vec<Bytes>>>);

struct RecordingBody {
    body: Incoming,
    pieces: RecordedPieces,
    /// Runs only while `body` has no frame ready.
    read_timer: Option<Pin<Box<Sleep>>>,
}

/// Records the body of every request but a PUT of an object or part, whose body is streamed.
pub(crate) fn record_xml_body(mut request: HttpRequest<Incoming>) -> HttpRequest {
    // s3s also decodes the path before it splits it.
    let path = percent_encoding::percent_decode_str(request.uri().path());
    let has_key = path.skip(1).skip_while(|&byte| byte != b'/').nth(1).is_some();
    if has_key && request.method() != Method::POST {
        return request.map(Body::from);
    }
    let pieces = RecordedPieces::default();
    request.extensions_mut().insert(pieces.clone());
    request.map(|body| Body::http_body(RecordingBody { body, pieces, read_timer: None }))
}

/// Fails if the body of `request` differs from its `Content-MD5`, or has a CDATA section or an element outside `element_names`.
/// Returns the body's checksums for `algorithms`.
pub(crate) fn verify_xml_body<T>(
    request: &S3Request<T>,
    element_names: &[&str],
    algorithms: &[Algorithm],
) -> S3Result<Attributes> {
    let RecordedPieces(pieces) = request
        .extensions
        .get()
        .ok_or_else(|| s3_error!(InternalError, "the request body was not recorded"))?;
    let body = pieces.lock().expect("no holder panics").concat();
    let mut hasher = Hasher::new(algorithms);
    hasher.update(&body);
    let digests = hasher.finalize();
    verify_content_md5(&request.headers, &digests)?;
    check_element_names(&body, element_names).map(|()| digests)
}

fn check_element_names(body: &[u8], element_names: &[&str]) -> S3Result<()> {
    let mut reader = quick_xml::Reader::from_reader(body);
    loop {
        match reader.read_event().map_err(|error| s3_error!(MalformedXML, "{error}"))? {
            Event::Start(element) | Event::Empty(element) => {
                let name = String::from_utf8_lossy(element.name().into_inner());
                if !element_names.contains(&&*name) {
                    return Err(s3_error!(
                        NotImplemented,
                        "the gateway does not support the XML element {name:?}"
                    ));
                }
            }
            // s3s would drop the section's text, and thereby select another key.
            Event::CData(_) => {
                return Err(s3_error!(
                    NotImplemented,
                    "the gateway does not support CDATA sections; use XML entities"
                ));
            }
            Event::Eof => return Ok(()),
            _ => {}
        }
    }
}

impl hyper::body::Body for RecordingBody {
    type Data = Bytes;
    type Error = io::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<io::Result<Frame<Bytes>>>> {
        let Poll::Ready(frame) = Pin::new(&mut self.body).poll_frame(context) else {
            ready!(
                self.read_timer.get_or_insert_with(|| Box::pin(sleep(READ_TIMEOUT))).as_mut().poll(context)
            );
            return Poll::Ready(Some(Err(io::ErrorKind::TimedOut.into())));
        };
        self.read_timer = None;
        if let Some(Ok(frame)) = &frame {
            self.pieces.0.lock().expect("no holder panics").extend(frame.data_ref().cloned());
        }
        Poll::Ready(frame).map_err(io::Error::other)
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}
