//! The one proof format: a pruned trie in pre-order, for inclusion, absence, ranges and
//! "changed since". For a given tree and query, exactly one byte string verifies.

mod bits;
mod encoding;
mod page;
mod prove;
mod summaries;
mod verify;

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
pub use verify::{ProvedEntry, ProvedRange, verify_proof};

use crate::MAX_DEPTH;
use crate::decoding;

/// A page ends at the first node that starts at or after this offset, even below the query's limit.
pub const MAX_PAGE_BYTES: usize = 1 << 20;

/// A full page is followed only by the rest of one node and by one pruned node per level.
pub const MAX_PROOF_BYTES: usize = MAX_PAGE_BYTES + 128 * MAX_DEPTH;

/// Unverified proof bytes. Only [`verify_proof`] interprets them.
#[derive(Clone, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Proof(#[borsh(deserialize_with = "decoding::decode_proof_part")] Vec<u8>);

impl Proof {
    pub fn from_bytes(bytes: Vec<u8>) -> Self {
        Self(bytes)
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }
}

impl fmt::Debug for Proof {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Proof({} bytes)", self.0.len())
    }
}
