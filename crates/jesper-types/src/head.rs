//! Heads: the owner-signed summary of a shard after each commit.

use borsh::{BorshDeserialize, BorshSerialize};
use jesper_tree::log::verify_inclusion;

use crate::{Hash, Member, RecordHeader, ShardId, Signable, Timestamp, VerifyError, bounds, hash_statement};

/// The period in which one writer process signs a shard's heads.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    std::hash::Hash,
    BorshSerialize,
    BorshDeserialize,
)]
pub struct Term {
    pub number: u64,
    pub nonce: u64,
}

#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    std::hash::Hash,
    BorshSerialize,
    BorshDeserialize,
)]
pub struct Counter {
    pub term: Term,
    /// The head's index in the shard's log. It continues across terms and seals.
    pub sequence: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum HeadKind {
    Write,
    TermStart,
    Seal,
    TermStartAfterSeal,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Head {
    pub shard: ShardId,
    pub counter: Counter,
    pub kind: HeadKind,
    pub signer: Member,
    /// At least the previous head's timestamp and every `created_at` in the commit.
    pub timestamp: Timestamp,
    pub tree_root: Hash,
    /// For a write, the Merkle log root of its header hashes; otherwise the hash of the body.
    pub batch_root: Hash,
    /// The Merkle log root of the hashes of all earlier heads.
    pub log_root: Hash,
}

/// A header with its path to a head's `batch_root`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BatchedRecord {
    pub header: RecordHeader,
    pub batch_size: u32,
    #[borsh(deserialize_with = "bounds::decode_path")]
    pub path: Vec<Hash>,
}

impl Term {
    /// The number of term numbers in one era.
    pub const ERA_LENGTH: u64 = 1_000_000_000;

    /// A fork stops a shard for the rest of its era. Only the owner's request to resume starts the next one.
    pub fn era(self) -> u64 {
        self.number / Self::ERA_LENGTH
    }
}

impl Counter {
    /// Returns the highest counter that `member_count` of `counters` reach.
    pub fn select_attested(counters: &[Option<Self>], member_count: usize) -> Option<Self> {
        let count_members = |counter| counters.iter().filter(|other| **other >= counter).count();
        counters.iter().copied().filter(|&counter| count_members(counter) >= member_count).max()?
    }
}

impl Signable for Head {
    const DOMAIN: &'static str = "jesper.head";
}

impl Head {
    pub fn compute_hash(&self) -> Hash {
        hash_statement("jesper.head-hash", self)
    }

    /// Returns whether this head's shard has ended at or before it.
    pub fn is_sealed(&self) -> bool {
        matches!(self.kind, HeadKind::Seal | HeadKind::TermStartAfterSeal)
    }

    /// Returns whether this head is earlier in the term of `later`, which then extends it unless the owner forked.
    pub fn precedes_in_term(&self, later: &Head) -> bool {
        self.counter.term == later.counter.term && self.counter.sequence < later.counter.sequence
    }

    /// Verifies that this head's log holds `head_hash` at `sequence`.
    pub fn verify_log_entry(
        &self,
        head_hash: &Hash,
        sequence: u64,
        path: &[Hash],
    ) -> Result<(), VerifyError> {
        verify_inclusion(head_hash, sequence, self.counter.sequence, path, &self.log_root)
            .map_err(|_| VerifyError::RootMismatch("log path"))
    }

    /// Verifies that this head is `ancestor` or extends it.
    pub fn verify_ancestor(&self, ancestor: &Head, path: &[Hash]) -> Result<(), VerifyError> {
        if self == ancestor && path.is_empty() {
            return Ok(());
        }
        self.verify_log_entry(&ancestor.compute_hash(), ancestor.counter.sequence, path)
    }

    /// Verifies that this head's commit wrote `record`.
    pub fn verify_record(&self, record: &BatchedRecord) -> Result<(), VerifyError> {
        let counter = record.header.counter;
        if self.kind != HeadKind::Write || counter.commit != self.counter {
            return Err(VerifyError::InvalidRecord("its counter differs from the head's"));
        }
        let hash = record.header.compute_hash();
        verify_inclusion(
            &hash,
            counter.index.into(),
            record.batch_size.into(),
            &record.path,
            &self.batch_root,
        )
        .map_err(|_| VerifyError::RootMismatch("batch path"))
    }
}
