//! The bytes of a put or a copy, which are hashed while the client library reads them.

use std::io;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{self, BoxFuture};
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryStreamExt};
use hyper::HeaderMap;
use s3s::dto::StreamingBlob;
use s3s::{S3Result, TrailingHeaders, s3_error};
use tokio::io::AsyncRead;
use tokio_util::io::StreamReader;

use crate::attributes::{Attributes, get_header};
use crate::checksums::{Algorithm, Hasher, verify_checksums, verify_content_md5};

/// A request fails if its body delivers no byte for this long.
pub(crate) const READ_TIMEOUT: Duration = Duration::from_secs(60);
/// MD5 is the slowest step of a put, so batches of this size are hashed on another thread.
const HASH_BATCH_BYTES: usize = 1 << 20;

pub(crate) struct HashedBody {
    pieces: BoxStream<'static, S3Result<Bytes>>,
    /// Completes when all bytes before `unhashed` are hashed.
    hasher: BoxFuture<'static, Hasher>,
    unhashed: Vec<Bytes>,
    unhashed_bytes: usize,
    byte_count: u64,
    /// The request's headers and trailers, which hold the expected digests.
    headers: HeaderMap,
    trailers: Option<TrailingHeaders>,
}

impl HashedBody {
    pub fn new(pieces: BoxStream<'static, S3Result<Bytes>>, algorithms: &[Algorithm]) -> Self {
        let hasher = future::ready(Hasher::new(algorithms)).boxed();
        Self {
            pieces,
            hasher,
            unhashed: Vec::new(),
            unhashed_bytes: 0,
            byte_count: 0,
            headers: HeaderMap::new(),
            trailers: None,
        }
    }

    pub fn from_request(
        body: Option<StreamingBlob>,
        headers: HeaderMap,
        trailers: Option<TrailingHeaders>,
        algorithms: &[Algorithm],
    ) -> Self {
        let pieces = stream::try_unfold(stream::iter(body).flatten(), |mut body| async move {
            match tokio::time::timeout(READ_TIMEOUT, body.next()).await {
                Ok(None) => Ok(None),
                Ok(Some(Ok(piece))) => Ok(Some((piece, body))),
                Ok(Some(Err(error))) => Err(s3_error!(
                    IncompleteBody,
                    "the body is truncated or differs from the signed one: {error}"
                )),
                Err(_) => Err(s3_error!(RequestTimeout, "the body delivered no byte for {READ_TIMEOUT:?}")),
            }
        });
        Self { headers, trailers, ..Self::new(pieces.boxed(), algorithms) }
    }

    pub fn as_reader(&mut self) -> impl AsyncRead + Unpin + Send {
        let pieces = stream::try_unfold(self, |body| async move {
            let piece = body.read_piece().await.map_err(io::Error::other)?;
            io::Result::Ok(piece.map(|piece| (piece, body)))
        });
        StreamReader::new(pieces.boxed())
    }

    /// Returns the digests of all bytes read, after comparing them with those in the request.
    pub async fn verify_digests(self) -> S3Result<Attributes> {
        // s3s ends a truncated `aws-chunked` body without an error.
        let trailers = self.trailers.and_then(|trailers| trailers.take()).unwrap_or_default();
        let expected_length = get_header(&self.headers, "x-amz-decoded-content-length");
        if let Some(expected) = expected_length.filter(|length| length.parse() != Ok(self.byte_count)) {
            return Err(s3_error!(
                IncompleteBody,
                "the body has {} bytes; expected {expected}",
                self.byte_count
            ));
        }
        if let Some(name) =
            get_header(&self.headers, "x-amz-trailer").filter(|name| !trailers.contains_key(name))
        {
            return Err(s3_error!(IncompleteBody, "the body lacks the announced trailer {name}"));
        }
        let digests = hash_pieces(self.hasher.await, &self.unhashed).finalize();
        verify_content_md5(&self.headers, &digests)?;
        verify_checksums(&self.headers, &digests)?;
        verify_checksums(&trailers, &digests)?;
        Ok(digests)
    }

    async fn read_piece(&mut self) -> S3Result<Option<Bytes>> {
        let Some(piece) = self.pieces.try_next().await? else { return Ok(None) };
        self.unhashed.push(piece.clone());
        self.byte_count += piece.len() as u64;
        self.unhashed_bytes += piece.len();
        if self.unhashed_bytes >= HASH_BATCH_BYTES {
            let (hasher, batch) = (self.hasher.as_mut().await, std::mem::take(&mut self.unhashed));
            let task = tokio::task::spawn_blocking(move || hash_pieces(hasher, &batch));
            self.hasher = task.map(|result| result.expect("hashing does not panic")).boxed();
            self.unhashed_bytes = 0;
        }
        Ok(Some(piece))
    }
}

fn hash_pieces(mut hasher: Hasher, pieces: &[Bytes]) -> Hasher {
    pieces.iter().for_each(|piece| hasher.update(piece));
    hasher
}
