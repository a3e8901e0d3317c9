//! Reasons for rejecting signed data. Each one blames whoever supplied the data, except
//! `UnknownShard` and `UnknownSigner`, which can also mean that the verifier's view is outdated.

use crate::{NodeId, ShardId};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum VerifyError {
    #[error("the signature on the {0} is invalid for this signer and pool")]
    InvalidSignature(&'static str),
    #[error("signer {0:?} belongs to a lab that does not own the shard")]
    WrongSigner(NodeId),
    #[error("signer {0:?} is not in its lab's node list")]
    UnknownSigner(NodeId),
    #[error("shard {0:?} has no verified lineage")]
    UnknownShard(ShardId),
    #[error("the head belongs to another shard")]
    WrongShard,
    #[error("the certificate has {actual} receipts, but {required} are required")]
    MissingReceipts { actual: usize, required: usize },
    #[error("the certificate's member indexes are repeated, unsorted or out of range")]
    InvalidReceiptIndex,
    #[error("the {0} does not match the signed head")]
    RootMismatch(&'static str),
    #[error("invalid term start: {0}")]
    InvalidTermStart(&'static str),
    #[error("invalid seal: {0}")]
    InvalidSeal(&'static str),
    #[error("invalid record: {0}")]
    InvalidRecord(&'static str),
    #[error("not evidence: {0}")]
    InvalidEvidence(&'static str),
}
