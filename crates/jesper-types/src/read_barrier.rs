//! Read barriers: how the writer proves to a reader of another lab that nothing newer was saved.
//!
//! A head that holds the reader's random nonce was signed after the read started. Every write that was saved by then is
//! in its log, or the owner has signed a fork.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use jesper_tree::{log::compute_root, verify_proof};

use crate::{
    Certificate, CommitBody, Counter, Hash, KeyRange, Proof, Query, VerifyError, bounds, hash_object,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BarrierNonce(pub [u64; 2]);

/// The writer's vote, with its proof.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct BarrierProof {
    /// Its subject is a [`CommitBody::ReadBarrier`].
    pub certificate: Arc<Certificate>,
    pub nonce_index: u32,
    pub nonce_count: u32,
    #[borsh(deserialize_with = "bounds::decode_path")]
    pub nonce_path: Vec<Hash>,
    /// At the certified head, no key of the requested range has changed after this sequence.
    pub last_change: u64,
    /// Answers [`build_change_query`] for `last_change` at the certified head.
    pub tree_proof: Proof,
}

impl BarrierNonce {
    /// Returns this nonce's leaf in the Merkle log of a barrier.
    pub fn compute_hash(&self) -> Hash {
        hash_object("jesper.barrier-nonce", self)
    }
}

impl BarrierProof {
    /// Verifies that the certified head, whose signatures the caller verifies, was signed after `nonce` was generated.
    pub fn verify_nonce(&self, nonce: &BarrierNonce) -> Result<(), VerifyError> {
        let Certificate { certified, ancestor } = &*self.certificate;
        if let Some(ancestor) = ancestor {
            certified.head.verify_ancestor(&ancestor.head, &ancestor.path)?;
        }
        let (index, count) = (self.nonce_index.into(), self.nonce_count.into());
        let nonce_root = compute_root(&nonce.compute_hash(), index, count, &self.nonce_path).ok();
        let batch_root = nonce_root.and_then(|root| CommitBody::ReadBarrier(root).compute_control_root());
        (batch_root == Some(self.certificate.head().batch_root))
            .then_some(())
            .ok_or(VerifyError::RootMismatch("nonce path"))
    }

    /// Returns the lowest counter at which a certified head holds all of the certified head's changes to `range`.
    pub fn verify_last_change(&self, range: &KeyRange) -> Result<Counter, VerifyError> {
        let head = &self.certificate.certified.head;
        let proved =
            verify_proof(&head.tree_root, &build_change_query(range, self.last_change), &self.tree_proof);
        proved
            .is_ok_and(|proved| proved.entries().is_empty() && proved.resume_key().is_none())
            .then_some(Counter { term: head.counter.term, sequence: self.last_change })
            .ok_or(VerifyError::RootMismatch("proof of the last change"))
    }
}

/// Returns the query for any change to `range` after `sequence`.
pub fn build_change_query(range: &KeyRange, sequence: u64) -> Query {
    Query { range: range.clone(), changed_since: Some(sequence), include_deleted: true, limit: 1 }
}
