//! The heads that the owner has signed, the four honest replicas, and one read.

pub const HONEST_REPLICA_COUNT: usize = 4;
pub const MAX_TERM_COUNT: usize = 3;
/// The shard's base, which is certified.
pub const BASE: HeadIndex = 0;

pub type HeadIndex = u8;
/// A bit set of head indexes.
pub type HeadSet = u8;
/// A term and a sequence.
pub type Counter = (u8, u8);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Kind {
    TermStart,
    Write,
    /// A successor can save a write as soon as its seal is certified, so a seal counts as a write.
    Seal,
    /// A commit that holds the reader's nonce.
    Barrier,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub struct Head {
    pub kind: Kind,
    pub counter: Counter,
    /// This head and its ancestors.
    pub log: HeadSet,
}

/// What a replica stores.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Store {
    pub last_head: HeadIndex,
    pub promised_term: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Replica {
    pub store: Store,
    /// The state on disk, if `store` is not durable.
    pub durable_store: Option<Store>,
    pub receipts: HeadSet,
    /// Per term, the last head that its promise reports.
    pub promises: [Option<HeadIndex>; MAX_TERM_COUNT],
    /// Its lowest vote since the read started.
    pub vote: Option<Counter>,
    pub is_removed: bool,
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub struct State {
    pub heads: Vec<Head>,
    /// Sorted, because the replicas are interchangeable.
    pub replicas: [Replica; HONEST_REPLICA_COUNT],
    /// The writes and seals that were saved when the read started. From then on the owner knows the nonce.
    pub saved_before_read: Option<HeadSet>,
    pub fork_count: u8,
    pub unsynced_count: u8,
}

impl State {
    pub fn new() -> Self {
        let base = Head { kind: Kind::TermStart, counter: (0, 0), log: 1 << BASE };
        let replicas = [Replica { receipts: 1 << BASE, ..Replica::default() }; HONEST_REPLICA_COUNT];
        Self { heads: vec![base], replicas, saved_before_read: None, fork_count: 0, unsynced_count: 0 }
    }

    pub fn get_head(&self, index: HeadIndex) -> Head {
        self.heads[usize::from(index)]
    }

    pub fn list_heads(&self) -> impl Iterator<Item = (HeadIndex, Head)> + Clone {
        (0..).zip(self.heads.iter().copied())
    }

    pub fn select_heads(&self, predicate: impl Fn(Kind) -> bool) -> HeadSet {
        self.list_heads().filter(|(_, head)| predicate(head.kind)).map(|(index, _)| 1 << index).sum()
    }

    /// Returns the writes and seals in the log of `head`.
    pub fn select_changes(&self, head: Head) -> HeadSet {
        head.log & self.select_heads(|kind| matches!(kind, Kind::Write | Kind::Seal))
    }

    pub fn is_sealed(&self, head: Head) -> bool {
        head.log & self.select_heads(|kind| kind == Kind::Seal) != 0
    }

    pub fn count_replicas(&self, predicate: impl Fn(&Replica) -> bool) -> usize {
        self.replicas.iter().filter(|replica| predicate(replica)).count()
    }

    /// Returns whether honest replicas have receipted two heads whose logs contradict each other within one term.
    pub fn has_fork_evidence(&self) -> bool {
        let receipted = self.replicas.iter().fold(0, |heads, replica| heads | replica.receipts);
        let select_members = |set: HeadSet| self.list_heads().filter(move |(index, _)| set >> index & 1 == 1);
        let held = select_members(select_members(receipted).fold(0, |heads, (_, head)| heads | head.log));
        held.clone().any(|(first_index, first)| {
            held.clone().any(|(second_index, second)| {
                first.counter.0 == second.counter.0
                    && first.log >> second_index & 1 == 0
                    && second.log >> first_index & 1 == 0
            })
        })
    }
}
