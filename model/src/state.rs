//! The global state: what was signed in each shard, and what each honest node has stored durably.
//!
//! There is no network state. Any signed message can be delivered at any later time or never, which covers
//! loss, delay, reordering, pauses and crashes with an intact disk.

use std::fmt;
use std::hash::{Hash, Hasher};

pub const PARENT: usize = 0;
pub const MAX_SHARDS: usize = 3;
pub const MAX_TERMS: usize = 4;
pub const HEADS_PER_TERM: u8 = 4;
/// Nodes `0..OWNER_NODE_COUNT` belong to the owner. The others are honest replicas and learners.
pub const OWNER_NODE_COUNT: usize = 2;
pub const HONEST_REPLICA_COUNT: usize = 4;
pub const MAX_NODES: usize = OWNER_NODE_COUNT + 2 * HONEST_REPLICA_COUNT;

/// `term * HEADS_PER_TERM + offset`, which orders heads as their counters do.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Head(u8);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct HeadSet(u16);

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub enum Commit {
    TermStart { adopted: Head },
    Put { key: u8 },
    Seal,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
pub struct Shard {
    /// The initial head of the parent, or the seal in a successor.
    pub base: Head,
    pub term_writers: [Option<u8>; MAX_TERMS],
    pub certified: HeadSet,
    commits: [Option<Commit>; MAX_TERMS * HEADS_PER_TERM as usize],
}

/// A signed promise: the member's last head and the bit set of terms that it had promised before.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Promise {
    pub last_head: Head,
    pub earlier_terms: u8,
}

/// One node's state in one shard.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Member {
    /// Whether the descriptor names this node. True for every node of the owner.
    pub is_named: bool,
    pub is_active: bool,
    pub has_data: bool,
    pub last_head: Head,
    pub promised_terms: u8,
    /// Sent receipts. They and `promises` are messages, so they survive the loss of a disk.
    pub receipts: HeadSet,
    pub promises: [Option<Promise>; MAX_TERMS],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Node {
    pub knows_seal: bool,
    pub members: [Member; MAX_SHARDS],
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct State {
    pub shards: [Shard; MAX_SHARDS],
    pub nodes: [Node; MAX_NODES],
    /// The seal on which the first node activated the successors.
    pub activated_seal: Option<Head>,
    pub put_count: u8,
    pub failover_count: u8,
    pub has_lost_disk: bool,
}

impl Head {
    pub fn new(term: usize, offset: u8) -> Self {
        Self(term as u8 * HEADS_PER_TERM + offset)
    }

    pub fn get_term(self) -> usize {
        usize::from(self.0 / HEADS_PER_TERM)
    }

    pub fn get_next_in_term(self) -> Option<Self> {
        Some(Self(self.0 + 1)).filter(|next| next.get_term() == self.get_term())
    }
}

impl fmt::Debug for Head {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "t{}.{}", self.get_term(), self.0 % HEADS_PER_TERM)
    }
}

impl HeadSet {
    pub fn contains(self, head: Head) -> bool {
        self.0 >> head.0 & 1 == 1
    }

    pub fn insert(&mut self, head: Head) {
        self.0 |= 1 << head.0;
    }

    pub fn remove_all(&mut self, heads: Self) {
        self.0 &= !heads.0;
    }

    pub fn iter(self) -> impl Iterator<Item = Head> {
        (0..u16::BITS as u8).map(Head).filter(move |&head| self.contains(head))
    }
}

impl Shard {
    /// Creates a shard whose certified `base` was signed by `writer`.
    pub fn new(base: Head, writer: usize) -> Self {
        let mut shard = Self { base, ..Self::default() };
        shard.term_writers[base.get_term()] = Some(writer as u8);
        shard.sign_head(base, Commit::TermStart { adopted: base });
        shard.certified.insert(base);
        shard
    }

    pub fn sign_head(&mut self, head: Head, commit: Commit) {
        self.commits[usize::from(head.0)] = Some(commit);
    }

    pub fn get_commit(&self, head: Head) -> Option<Commit> {
        self.commits[usize::from(head.0)]
    }

    pub fn get_writer(&self, term: usize) -> Option<usize> {
        self.term_writers[term].map(usize::from)
    }

    pub fn get_signer(&self, head: Head) -> usize {
        self.get_writer(head.get_term()).expect("a signed head's term has a writer")
    }

    pub fn list_signed_heads(&self) -> impl Iterator<Item = Head> {
        (0..self.commits.len() as u8).map(Head).filter(|&head| self.get_commit(head).is_some())
    }

    /// Lists `head` and its predecessors down to the base.
    pub fn list_log(&self, head: Head) -> impl Iterator<Item = Head> {
        std::iter::successors(Some(head), |&head| match self.get_commit(head) {
            _ if head == self.base => None,
            Some(Commit::TermStart { adopted }) => Some(adopted),
            _ => Some(Head(head.0 - 1)),
        })
    }

    pub fn is_in_log(&self, earlier: Head, head: Head) -> bool {
        self.list_log(head).any(|entry| entry == earlier)
    }

    pub fn find_last_commit(&self, head: Head, commit: Commit) -> Option<Head> {
        self.list_log(head).find(|&entry| self.get_commit(entry) == Some(commit))
    }
}

impl Member {
    pub fn get_promised_term(&self) -> usize {
        self.promised_terms.checked_ilog2().unwrap_or(0) as usize
    }

    pub fn activate_at(&mut self, base: Head, has_data: bool) {
        self.is_active = true;
        self.has_data = has_data;
        self.last_head = base;
        self.promised_terms = 1 << base.get_term();
    }
}

/// Replicas are interchangeable, so states that differ only in their order share a fingerprint.
impl Hash for State {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        let mut nodes = self.nodes;
        nodes[OWNER_NODE_COUNT..].sort_unstable();
        (self.shards, nodes, self.activated_seal, self.has_lost_disk).hash(hasher);
    }
}
