//! Errors of tree updates and of proof verification.

use crate::{MAX_BYTE_COUNT, MAX_DEPTH, MAX_KEY_BYTES, MAX_PROOF_BYTES, MAX_SEQUENCE};

/// Why a batch was refused. A refused batch changes no version.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum UpdateError {
    #[error("inserting key \"{}\" would exceed the tree depth limit of {MAX_DEPTH}", key.escape_ascii())]
    TooDeep { key: Vec<u8> },
    #[error("the key length of {} bytes exceeds the limit of {MAX_KEY_BYTES}", key.len())]
    KeyTooLong { key: Vec<u8> },
    #[error(
        "key \"{}\" has sequence {sequence} and byte_count {byte_count}; the limits are {MAX_SEQUENCE} and {MAX_BYTE_COUNT}",
        key.escape_ascii()
    )]
    LeafOutOfRange { key: Vec<u8>, sequence: u64, byte_count: u64 },
    #[error("the node's index has reached its limit of 16 GiB of leaves")]
    ForestFull,
}

impl UpdateError {
    /// The key that caused the refusal. The batch can be retried without it.
    pub fn key(&self) -> Option<&[u8]> {
        match self {
            Self::TooDeep { key } | Self::KeyTooLong { key } | Self::LeafOutOfRange { key, .. } => Some(key),
            Self::ForestFull => None,
        }
    }
}

/// Why a proof was rejected.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProofError {
    #[error("the query's limit is 0; it must be at least 1")]
    ZeroLimit,
    #[error("the proof has {byte_count} bytes; the limit is {MAX_PROOF_BYTES}")]
    TooLarge { byte_count: usize },
    #[error("the proof is truncated")]
    Truncated,
    #[error("the proof has {byte_count} trailing bytes")]
    TrailingBytes { byte_count: usize },
    #[error("the proof has a non-canonical encoding of {field}")]
    NonCanonical { field: &'static str },
    #[error("the proof's {field} is out of range")]
    OutOfRange { field: &'static str },
    #[error("the proof exceeds the tree depth limit of {MAX_DEPTH}")]
    TooDeep,
    #[error("a node of the proof lies outside its parent's key range")]
    OutsideParent,
    #[error("the proof is incomplete: it prunes a subtree that the query does not exclude")]
    Incomplete,
    #[error("the proof opens a node that the query excludes")]
    SurplusNode,
    #[error("the proof does not match the root hash")]
    RootMismatch,
    #[error("index {index} is outside a log of size {size}")]
    IndexOutOfRange { index: u64, size: u64 },
    #[error("the log path has {actual} hashes; expected {expected}")]
    WrongPathLength { expected: usize, actual: usize },
}
