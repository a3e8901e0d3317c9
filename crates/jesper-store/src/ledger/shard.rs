//! The state of one shard: a settled tree version, and a tail of later commits with one version each.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use jesper_tree::Root;
use jesper_types::{CertifiedHead, CommitBody, Descriptor, Head, Mutation, Signature, Signed};

use super::chain_index::ChainIndex;
use super::head_log::HeadLog;
use crate::log::Extent;

#[derive(BorshSerialize, BorshDeserialize)]
pub struct ShardState {
    pub(super) descriptor: Descriptor,
    pub(super) keeps_values: bool,
    pub(super) settled: Option<Arc<CertifiedHead>>,
    #[borsh(skip)]
    pub(super) settled_root: Root,
    pub(super) tail: VecDeque<TailCommit>,
    pub(super) tail_bytes: u64,
    pub(super) head_log: HeadLog,
    pub(super) term_heads: Vec<Signed<Head>>,
    #[borsh(skip)]
    pub(super) chain_index: ChainIndex,
}

/// A commit that may still be truncated.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct TailCommit {
    pub head: Signed<Head>,
    pub body: StoredBody,
    pub values: Extent,
    /// One record per mutation, in order.
    pub records: Extent,
    /// The records of the purges, expiries and trims.
    pub removal_locations: Vec<u64>,
    /// The commit's size in the log and in memory, where each mutation copies a path of the tree.
    pub byte_count: u64,
    #[borsh(skip)]
    pub root: Root,
}

/// The part of a commit's body that its records and values do not determine.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) enum StoredBody {
    /// The mutations other than puts, by index.
    Write(BTreeMap<u32, Mutation>),
    Control(Box<CommitBody>),
}

impl ShardState {
    pub fn descriptor(&self) -> &Descriptor {
        &self.descriptor
    }

    /// False for a writer's shard, which frees each value once it is settled.
    pub fn keeps_values(&self) -> bool {
        self.keeps_values
    }

    pub fn settled(&self) -> Option<&Arc<CertifiedHead>> {
        self.settled.as_ref()
    }

    pub fn last_head(&self) -> Option<&Signed<Head>> {
        self.term_heads.last()
    }

    pub fn next_sequence(&self) -> u64 {
        self.head_log.get_length()
    }

    pub fn get_tail_head(&self, sequence: u64) -> Option<&Signed<Head>> {
        self.get_tail_commit(sequence).map(|commit| &commit.head)
    }

    /// Returns about the disk space and memory that the tail takes.
    pub fn tail_bytes(&self) -> u64 {
        self.tail_bytes
    }

    pub fn has_tail_values(&self) -> bool {
        self.tail.iter().any(|commit| !commit.values.is_empty())
    }

    /// The last head of each term in the log, tail included, in ascending order.
    pub fn term_heads(&self) -> &[Signed<Head>] {
        &self.term_heads
    }

    pub(super) fn new(descriptor: Descriptor, keeps_values: bool) -> Self {
        Self {
            descriptor,
            keeps_values,
            settled: None,
            settled_root: Root::EMPTY,
            tail: VecDeque::new(),
            tail_bytes: 0,
            head_log: HeadLog::default(),
            term_heads: Vec::new(),
            chain_index: ChainIndex::default(),
        }
    }

    /// Returns the sequence after the settled one.
    pub(super) fn get_tail_start(&self) -> u64 {
        self.settled.as_ref().map_or(0, |settled| settled.head.counter.sequence + 1)
    }

    pub(super) fn get_tail_commit(&self, sequence: u64) -> Option<&TailCommit> {
        self.tail.get(sequence.checked_sub(self.get_tail_start())? as usize)
    }

    pub(super) fn get_last_root(&self) -> Root {
        self.tail.back().map_or(self.settled_root, |commit| commit.root)
    }

    pub(super) fn push_commit(&mut self, commit: TailCommit) {
        self.head_log.push(commit.head.compute_hash());
        set_last_head(&mut self.term_heads, &commit.head);
        self.tail_bytes += commit.byte_count;
        self.tail.push_back(commit);
    }

    /// Removes and returns the tail commits from `next_sequence` on.
    pub(super) fn split_tail(&mut self, next_sequence: u64) -> VecDeque<TailCommit> {
        let next_sequence = next_sequence.clamp(self.get_tail_start(), self.next_sequence());
        let removed = self.tail.split_off((next_sequence - self.get_tail_start()) as usize);
        self.tail_bytes -= removed.iter().map(|commit| commit.byte_count).sum::<u64>();
        if let Some(first) = removed.iter().find(|commit| !commit.records.is_empty()) {
            self.chain_index.truncate_chains(first.records.start);
        }
        self.head_log.truncate(next_sequence);
        self.term_heads.retain(|head| head.counter.sequence < next_sequence);
        let settled_head = self.settled.as_ref().map(|settled| &settled.head);
        if let Some(head) = self.tail.back().map(|commit| &commit.head).or(settled_head) {
            set_last_head(&mut self.term_heads, head);
        }
        removed
    }
}

pub(super) fn set_last_head(term_heads: &mut Vec<Signed<Head>>, head: &Signed<Head>) {
    match term_heads.last_mut().filter(|last| last.counter.term == head.counter.term) {
        // Every commit takes this branch, which reuses the path's allocation.
        Some(Signed { payload, signature: Signature { path, bytes } }) => {
            (*payload, *bytes) = (head.payload.clone(), head.signature.bytes);
            path.clone_from(&head.signature.path);
        }
        None => term_heads.push(head.clone()),
    }
}
