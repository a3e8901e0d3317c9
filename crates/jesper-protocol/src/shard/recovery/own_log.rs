//! The input of a [`super::Recovery`]: this node's state in the shard at one moment.

use std::sync::Arc;

use jesper_types::*;

use crate::message::LogState;

#[derive(Clone, Copy, PartialEq)]
pub(in crate::shard) enum MemberKind {
    Replica,
    /// Any node of the owner.
    Owner,
    NonMember,
}

pub(in crate::shard) struct OwnLog {
    pub me: Member,
    pub kind: MemberKind,
    pub is_writer_or_candidate: bool,
    pub shard: Arc<Shard>,
    pub membership: Arc<Membership>,
    /// The replicas that are not permanently removed, other than this node.
    pub remaining_peers: Vec<Member>,
    /// Of the head that this member reports in quorums.
    pub last_counter: Option<Counter>,
    pub last_signer: Option<Member>,
    pub is_sealed: bool,
    /// Per writer, the highest promised term. The last entry is the highest.
    pub promises: Vec<(Member, Term)>,
    /// The stored promise may be later than the verification of the log.
    pub has_early_promise: bool,
    pub lacks_space: bool,
}

impl OwnLog {
    pub fn get_promised_term(&self) -> Term {
        self.promises.last().map(|(_, term)| *term).unwrap_or_default()
    }

    /// Returns whether peers count this node's log when they verify theirs.
    pub fn is_compared_member(&self) -> bool {
        self.kind == MemberKind::Replica || self.is_writer_or_candidate
    }

    /// Accepts any incarnation: a term start outlives its signer's disk, and an old disk lacks the later incarnations.
    pub fn is_known_writer(&self, writer: &Member) -> bool {
        writer.node.lab == self.shard.descriptor.owner && self.membership.is_known_node(&writer.node)
    }

    /// Returns whether this log, if it ended at `last_counter`, would hold all that it has receipted of `state`.
    ///
    /// A replica has receipted no commit of an earlier term since the promise that its disk holds. A node of the owner
    /// also promises while it is unverified, and so does a full replica.
    pub fn covers_state(&self, last_counter: Option<Counter>, state: &LogState) -> bool {
        state.last_counter <= last_counter
            || self.kind != MemberKind::Owner
                && state.last_counter.is_some_and(|counter| counter.term < self.get_promised_term())
                && !self.has_early_promise
    }
}
