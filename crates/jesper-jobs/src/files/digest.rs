//! Compares bytes with their signed or saved digest while they are read. No copy of an output is trusted without that.

use std::{
    io::{self, Read},
    pin::Pin,
    task::{Context, Poll, ready},
};

use bytes::Bytes;
use futures::{
    StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use jesper_client::Object;
use jesper_types::{Hash, WorkResult};
use tokio::io::{AsyncRead, ReadBuf};

use crate::{JobError, JobHeader, Result};

#[derive(Clone)]
pub(crate) struct DigestCheck {
    hasher: Box<blake3::Hasher>,
    expected_digest: Hash,
}

/// Fails instead of reporting the end of bytes that have another digest.
pub(crate) struct CheckedReader<R> {
    source: R,
    check: DigestCheck,
}

impl DigestCheck {
    pub fn for_output(header: &JobHeader, result: &WorkResult) -> Self {
        let hasher = Box::new(header.create_output_hasher(result.task.index));
        Self { hasher, expected_digest: result.output_digest }
    }

    pub fn for_file(hash: Hash) -> Self {
        Self { hasher: Box::default(), expected_digest: hash }
    }

    pub fn wrap_reader<R>(self, source: R) -> CheckedReader<R> {
        CheckedReader { source, check: self }
    }

    /// Returns the pieces of `object`. After a mismatch, an error with `description` replaces the last piece.
    pub fn stream_object(self, object: &Object, description: String) -> BoxStream<'static, Result<Bytes>> {
        let state = (self, object.stream_all(), object.info.size, description);
        let pieces = stream::try_unfold(state, async |(mut check, mut pieces, size, description)| {
            let piece = pieces.try_next().await?;
            check.hasher.update(piece.as_deref().unwrap_or_default());
            if (piece.is_none() || check.hasher.count() >= size) && !check.is_match() {
                return Err(JobError::Mismatch(format!(
                    "{description} does not match the digest that its task returned; submit with another --name to compute it again"
                )));
            }
            Ok(piece.map(|piece| (piece, (check, pieces, size, description))))
        });
        pieces.boxed()
    }

    fn is_match(&self) -> bool {
        self.hasher.finalize() == self.expected_digest
    }

    /// `bytes` is the result of a read into a buffer that is not empty.
    fn record_read(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.hasher.update(bytes);
        if bytes.is_empty() && !self.is_match() {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "the bytes do not match their digest"));
        }
        Ok(())
    }
}

impl<R: Read> Read for CheckedReader<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if buffer.is_empty() {
            return Ok(0);
        }
        let length = self.source.read(buffer)?;
        self.check.record_read(&buffer[..length]).map(|()| length)
    }
}

impl<R: AsyncRead + Unpin> AsyncRead for CheckedReader<R> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if buffer.remaining() == 0 {
            return Poll::Ready(Ok(()));
        }
        let start = buffer.filled().len();
        ready!(Pin::new(&mut self.source).poll_read(context, buffer))?;
        Poll::Ready(self.check.record_read(&buffer.filled()[start..]))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn changed_and_truncated_bytes_fail_both_readers() {
        let check = DigestCheck::for_file(blake3::hash(b"value").into());
        for (bytes, is_valid) in [(&b"value"[..], true), (b"valve", false), (b"val", false), (b"", false)] {
            assert_eq!(io::copy(&mut check.clone().wrap_reader(bytes), &mut io::sink()).is_ok(), is_valid);
            let result = tokio::io::copy(&mut check.clone().wrap_reader(bytes), &mut tokio::io::sink()).await;
            assert_eq!(result.is_ok(), is_valid);
        }
    }
}
