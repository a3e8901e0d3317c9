//! The values of a trace: `size` incompressible bytes from `seed`, generated as they are read.

use std::pin::Pin;
use std::task::{Context, Poll};

use aws_lc_rs::digest;
use bytes::Bytes;
use tokio::io::{AsyncRead, ReadBuf};

use crate::trace::Sha256;

/// The BLAKE3 extendable output of the seed's eight little-endian bytes.
pub struct ValueReader {
    output: blake3::OutputReader,
    remaining_bytes: u64,
}

/// Computes the `sha256` field of a history line.
pub struct ValueHasher(digest::Context);

impl ValueReader {
    pub fn new(size: u64, seed: u64) -> Self {
        Self {
            output: blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof(),
            remaining_bytes: size,
        }
    }

    /// Returns the next `limit` bytes, or fewer at the end of the value.
    pub fn read_bytes(&mut self, limit: u64) -> Bytes {
        let mut bytes = vec![0; self.remaining_bytes.min(limit) as usize];
        self.fill_buffer(&mut bytes);
        bytes.into()
    }

    pub fn compute_sha256(mut self) -> Sha256 {
        let mut hasher = ValueHasher::default();
        while self.remaining_bytes > 0 {
            hasher.add_bytes(&self.read_bytes(64 << 10));
        }
        hasher.finish()
    }

    fn fill_buffer(&mut self, buffer: &mut [u8]) {
        self.output.fill(buffer);
        self.remaining_bytes -= buffer.len() as u64;
    }
}

impl AsyncRead for ValueReader {
    fn poll_read(
        mut self: Pin<&mut Self>,
        _: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<std::io::Result<()>> {
        let length = self.remaining_bytes.min(buffer.remaining() as u64) as usize;
        self.fill_buffer(buffer.initialize_unfilled_to(length));
        buffer.advance(length);
        Poll::Ready(Ok(()))
    }
}

impl Default for ValueHasher {
    fn default() -> Self {
        Self(digest::Context::new(&digest::SHA256))
    }
}

impl ValueHasher {
    pub fn hash_bytes(bytes: &[u8]) -> Sha256 {
        let mut hasher = Self::default();
        hasher.add_bytes(bytes);
        hasher.finish()
    }

    pub fn add_bytes(&mut self, bytes: &[u8]) {
        self.0.update(bytes);
    }

    pub fn finish(self) -> Sha256 {
        Sha256(self.0.finish().as_ref().try_into().expect("SHA-256 digests have 32 bytes"))
    }
}
