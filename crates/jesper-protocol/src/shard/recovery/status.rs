//! What a node may do in a shard's quorums. Receipts, promises and votes ask only [`ReplicaStatus`].

use jesper_types::{Counter, Term};

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum ReplicaStatus {
    /// A learner, a replaced replica, or a replica's node under a later incarnation.
    NonMember,
    /// A replica whose node may be retired.
    AwaitingLease,
    /// The log may lack a write that is saved, or that this member has receipted.
    CatchingUp,
    /// Only a lack of space, or a promise made during it, keeps this replica from catching up. It would then report at
    /// most `min_counter` and `min_term`, and a higher report is always safe.
    Full {
        min_counter: Counter,
        min_term: Term,
    },
    Active,
}

impl ReplicaStatus {
    pub fn can_receipt(self) -> bool {
        self == Self::Active
    }

    /// Returns the lowest counter and promise that a vote may have, or `None` if this member must not vote.
    pub fn get_min_vote(self) -> Option<(Counter, Term)> {
        match self {
            Self::Active => Some(Default::default()),
            Self::Full { min_counter, min_term } => Some((min_counter, min_term)),
            Self::NonMember | Self::AwaitingLease | Self::CatchingUp => None,
        }
    }

    /// A full replica promises too, or two of them would prevent the term that purges their values.
    pub fn can_promise(self, term: Term) -> bool {
        self.get_min_vote().is_some_and(|(_, min_term)| min_term <= term)
    }
}
