//! The state of the forced seal model: a tree of signed heads, and five replicas.

/// Term 0 has the initial heads. Each later term has one head, its term start or forced seal.
pub const MAX_TERMS: usize = 4;
pub const REPLICA_COUNT: usize = 5;
/// The writer receipts whatever it signs, so a certificate needs this many replicas.
pub const REPLICA_MAJORITY: usize = 3;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Head {
    /// A certified head of the parent, before its seal.
    #[default]
    Ancestor,
    Base,
    /// The commit after the base. Only a forking owner signs branch 1 too.
    Write {
        branch: u8,
    },
    Opening {
        term: u8,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub struct Opening {
    pub adopted: Head,
    pub is_forced: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Replica {
    pub is_permanently_removed: bool,
    pub last_head: Head,
    pub promised_term: u8,
    /// Per term, the head that this replica's promise reported.
    pub promises: [Option<Head>; MAX_TERMS],
    /// A bit set of the heads that this replica receipted before they were certified.
    pub receipts: u8,
    /// A bit set of the openings that cite a promise of this replica, and of those that it also supports.
    pub citations: u8,
    pub supports: u8,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct State {
    /// Sorted, because replicas are interchangeable.
    pub replicas: [Replica; REPLICA_COUNT],
    pub openings: [Option<Opening>; MAX_TERMS],
    /// A bit set of heads.
    pub certified: u8,
    /// The head that the last action certified.
    pub newly_certified: Option<Head>,
}

impl Head {
    pub fn get_term(self) -> u8 {
        if let Self::Opening { term } = self { term } else { 0 }
    }

    pub fn get_bit(self) -> u8 {
        match self {
            Self::Ancestor => 0,
            Self::Base => 1,
            Self::Write { branch } => 2 << branch,
            Self::Opening { term } => 4 << term,
        }
    }
}

impl State {
    pub fn get_opening(&self, head: Head) -> Option<Opening> {
        self.openings[usize::from(head.get_term())]
    }

    /// Lists `head` and its predecessors.
    pub fn list_log(&self, head: Head) -> impl Iterator<Item = Head> {
        std::iter::successors(Some(head), |&head| match head {
            Head::Ancestor => None,
            Head::Base => Some(Head::Ancestor),
            Head::Write { .. } => Some(Head::Base),
            Head::Opening { .. } => self.get_opening(head).map(|opening| opening.adopted),
        })
    }

    pub fn is_in_log(&self, earlier: Head, later: Head) -> bool {
        self.list_log(later).any(|head| head == earlier)
    }

    /// Returns whether a promise that reports `reported` supports a term that adopts `adopted`.
    pub fn is_support(&self, reported: Head, adopted: Head) -> bool {
        reported.get_term() < adopted.get_term() || self.is_in_log(reported, adopted)
    }

    pub fn is_forced_seal(&self, head: Head) -> bool {
        self.get_opening(head).is_some_and(|opening| opening.is_forced)
    }

    pub fn list_remaining(&self) -> impl Iterator<Item = &Replica> + Clone {
        self.replicas.iter().filter(|replica| !replica.is_permanently_removed)
    }
}
