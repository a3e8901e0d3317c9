//! Keeps slow requests alive: sends the head of the response early, and then whitespace until the result follows.
//!
//! The status 200 then says nothing, so this is done only where the client has to read the body, or is known to.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, stream};
use hyper::header::{CONTENT_TYPE, HeaderValue};
use hyper::http::Extensions;
use hyper::{HeaderMap, Version};
use s3s::dto::StreamingBlob;
use s3s::{HttpError, HttpRequest, HttpResponse};
use sync_wrapper::SyncStream;
use tokio::sync::SetOnce;
use tokio::time::{sleep, timeout};

use crate::attributes::get_header;

/// The C++ SDK, and so pyarrow, gives up after 3 s at less than one byte per second.
const CPP_SDK_DELAY: Duration = Duration::from_secs(1);
/// Other clients wait for at least 30 s. The pool's default timeout is shorter, so most errors keep their status.
const DEFAULT_DELAY: Duration = Duration::from_secs(20);
const WHITESPACE_INTERVAL: Duration = Duration::from_millis(500);
const WHITESPACE: &[u8] = b"        ";
const XML_DECLARATION: &[u8] = br#"<?xml version="1.0" encoding="UTF-8"?>"#;
/// SDKs take a body without an element for a failure.
const EMPTY_RESULT: &[u8] = b"<Result/>";

/// What the response of an operation consists of.
#[derive(Clone, Debug)]
pub(crate) enum ResponseKind {
    /// An XML document, which can be an error despite the status 200, as Amazon specifies for copies and completions.
    DocumentOrError,
    /// An XML document. A late error aborts the connection.
    Document,
    /// These headers alone. A late error aborts the connection.
    Headers(HeaderMap),
}

/// What a client is known to do with the body of a [`ResponseKind::DocumentOrError`] with status 200.
#[derive(Clone, Copy)]
enum CopyResultHandling {
    FailsAtError,
    /// It can take an error document for a success, but fails if the body is truncated.
    FailsAtTruncation,
    /// It may check only the status, and then delete the source of a move.
    Unknown,
}

impl CopyResultHandling {
    fn from_user_agent(user_agent: &str) -> Self {
        let has_name = |names: &[&str]| names.iter().any(|name| user_agent.contains(name));
        if has_name(&["aws-sdk-", "botocore/", "rclone/"]) {
            Self::FailsAtError
        } else if has_name(&["minio-go/", "object_store/"]) {
            Self::FailsAtTruncation
        } else {
            Self::Unknown
        }
    }
}

/// A request extension.
#[derive(Clone)]
pub(crate) struct KeepAlive {
    delay: Duration,
    /// Whether the client fails a request whose response is truncated, even if it needs only the headers.
    reads_every_body: bool,
    copy_result_handling: CopyResultHandling,
    kind: Arc<SetOnce<ResponseKind>>,
}

/// Permits an early response to the request with `extensions`, whose body must have been read completely.
pub(crate) fn allow_early_response(extensions: &Extensions, kind: ResponseKind) {
    let Some(keep_alive) = extensions.get::<KeepAlive>() else { return };
    let kind = match (kind, keep_alive.copy_result_handling) {
        (ResponseKind::Headers(_), _) if !keep_alive.reads_every_body => return,
        (ResponseKind::DocumentOrError, CopyResultHandling::Unknown) => return,
        (ResponseKind::DocumentOrError, CopyResultHandling::FailsAtTruncation) => ResponseKind::Document,
        (kind, _) => kind,
    };
    let _ = keep_alive.kind.set(kind);
}

/// Passes `request` to `handle_request`, and returns its response or an early one.
pub(crate) async fn keep_request_alive(
    mut request: HttpRequest,
    handle_request: impl FnOnce(HttpRequest) -> BoxFuture<'static, Result<HttpResponse, HttpError>>,
) -> Result<HttpResponse, HttpError> {
    // HTTP/1.0 has no chunked bodies, so its client would not notice an abort.
    if request.version() != Version::HTTP_11 {
        return handle_request(request).await;
    }
    let user_agent = get_header(request.headers(), "user-agent").unwrap_or_default().to_ascii_lowercase();
    let is_cpp_sdk = user_agent.contains("aws-sdk-cpp/");
    let keep_alive = KeepAlive {
        delay: if is_cpp_sdk { CPP_SDK_DELAY } else { DEFAULT_DELAY },
        reads_every_body: is_cpp_sdk || user_agent.contains("botocore/"),
        copy_result_handling: CopyResultHandling::from_user_agent(&user_agent),
        kind: Arc::default(),
    };
    request.extensions_mut().insert(keep_alive.clone());
    let mut response = handle_request(request);
    let wait_for_delay = async {
        let kind = keep_alive.kind.wait().await;
        sleep(keep_alive.delay).await;
        kind.clone()
    };
    let kind = tokio::select! {
        biased;
        result = &mut response => return result,
        kind = wait_for_delay => kind,
    };
    Ok(build_early_response(kind, response))
}

fn build_early_response(
    kind: ResponseKind,
    response: BoxFuture<'static, Result<HttpResponse, HttpError>>,
) -> HttpResponse {
    let sends_errors = matches!(kind, ResponseKind::DocumentOrError);
    let document = response.map(move |result| {
        let response = result.map_err(|error| io::Error::other(format!("{error:?}")))?;
        let body = response.body().bytes().unwrap_or_default();
        let document = body.slice_ref(body.strip_prefix(XML_DECLARATION).unwrap_or(&body));
        match response.status().is_success() {
            true if document.is_empty() => Ok(Bytes::from_static(EMPTY_RESULT)),
            is_success if is_success || (sends_errors && !document.is_empty()) => Ok(document),
            _ => {
                let error = String::from_utf8_lossy(&document);
                tracing::warn!(%error, "aborted a response whose head was already sent");
                Err(io::Error::other(error))
            }
        }
    });
    let rest = stream::unfold(Some(document), |document| async {
        let mut document = document?;
        Some(match timeout(WHITESPACE_INTERVAL, &mut document).await {
            Ok(result) => (result, None),
            Err(_) => (Ok(Bytes::from_static(WHITESPACE)), Some(document)),
        })
    });
    let pieces = stream::iter([Ok(Bytes::from_static(XML_DECLARATION))]).chain(rest).boxed();
    let mut response = HttpResponse::new(StreamingBlob::wrap(SyncStream::new(pieces)).into());
    if let ResponseKind::Headers(headers) = kind {
        *response.headers_mut() = headers;
    }
    response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static("application/xml"));
    response
}

#[cfg(test)]
mod tests {
    use futures::TryStreamExt;
    use hyper::StatusCode;
    use s3s::Body;

    use super::*;

    const CPP_SDK: &str = "aws-sdk-cpp/1.11 ua/2.1";

    /// Runs an operation that ends with `status` after `seconds`. Returns the response's status and its body without
    /// whitespace, or `None` for an aborted one.
    async fn run_request(
        user_agent: &str,
        kind: ResponseKind,
        seconds: u64,
        status: StatusCode,
    ) -> (u16, Option<String>) {
        let request = HttpRequest::builder().header("user-agent", user_agent).body(Body::empty()).unwrap();
        let handle_request = |request: HttpRequest| {
            allow_early_response(request.extensions(), kind);
            let body = [XML_DECLARATION, if status.is_success() { b"<A/>" } else { b"<Error/>" }].concat();
            let response = HttpResponse::builder().status(status).body(Bytes::from(body).into()).unwrap();
            sleep(Duration::from_secs(seconds)).map(|()| Ok(response)).boxed()
        };
        let (head, mut body) = keep_request_alive(request, handle_request).await.unwrap().into_parts();
        let mut text = Vec::new();
        loop {
            match timeout(CPP_SDK_DELAY, body.try_next()).await.expect("the body has no pause") {
                Ok(Some(piece)) => text.extend(piece),
                Ok(None) => break,
                Err(_) => return (head.status.as_u16(), None),
            }
        }
        let document = str::from_utf8(text.strip_prefix(XML_DECLARATION).unwrap()).unwrap().trim();
        (head.status.as_u16(), Some(document.into()))
    }

    #[tokio::test(start_paused = true)]
    async fn a_late_failure_never_looks_like_a_success() {
        use ResponseKind::{Document, DocumentOrError, Headers};
        let (success, failure) = (StatusCode::OK, StatusCode::SERVICE_UNAVAILABLE);
        let cases = [
            (CPP_SDK, Document, 100, success, (200, Some("<A/>"))),
            (CPP_SDK, Document, 2, failure, (200, None)),
            (CPP_SDK, DocumentOrError, 2, failure, (200, Some("<Error/>"))),
            (CPP_SDK, Headers(HeaderMap::new()), 2, failure, (200, None)),
            ("Boto3/1.45 Botocore/1.45", Headers(HeaderMap::new()), 15, failure, (503, Some("<Error/>"))),
            ("Boto3/1.45 Botocore/1.45", Headers(HeaderMap::new()), 25, failure, (200, None)),
            ("MinIO (linux; amd64) minio-go/v7", DocumentOrError, 25, failure, (200, None)),
            ("object_store/0.12", DocumentOrError, 25, failure, (200, None)),
            ("object_store/0.12", DocumentOrError, 25, success, (200, Some("<A/>"))),
            ("curl/8", DocumentOrError, 100, failure, (503, Some("<Error/>"))),
            ("rclone/1.60", DocumentOrError, 25, failure, (200, Some("<Error/>"))),
            ("rclone/1.60", Document, 25, failure, (200, None)),
            ("rclone/1.60", Headers(HeaderMap::new()), 100, failure, (503, Some("<Error/>"))),
        ];
        for (user_agent, kind, seconds, status, (expected_status, expected_body)) in cases {
            let result = run_request(user_agent, kind.clone(), seconds, status).await;
            assert_eq!(
                (result.0, result.1.as_deref()),
                (expected_status, expected_body),
                "{user_agent} {kind:?}"
            );
        }
    }
}
