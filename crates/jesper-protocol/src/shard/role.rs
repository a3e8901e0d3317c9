//! A node's role in one shard. Each variant owns the state that ends with it, and none of that is durable.

use super::{election::Election, writer::Writer};

#[derive(Default)]
pub(super) enum Role {
    /// A replica, learner or standby. The shard's descriptor determines which.
    #[default]
    Follower,
    Candidate(Box<Election>),
    Writer(Box<Writer>),
}

impl Role {
    pub fn is_candidate(&self) -> bool {
        matches!(self, Self::Candidate(_))
    }

    pub fn is_writer(&self) -> bool {
        matches!(self, Self::Writer(_))
    }

    pub fn as_candidate(&self) -> Option<&Election> {
        if let Self::Candidate(election) = self { Some(election) } else { None }
    }

    pub fn as_candidate_mut(&mut self) -> Option<&mut Election> {
        if let Self::Candidate(election) = self { Some(election) } else { None }
    }

    pub fn as_writer(&self) -> Option<&Writer> {
        if let Self::Writer(writer) = self { Some(writer) } else { None }
    }

    pub fn as_writer_mut(&mut self) -> Option<&mut Writer> {
        if let Self::Writer(writer) = self { Some(writer) } else { None }
    }

    /// Replaces a follower or an earlier election. A writer must first answer its clients, through [`Self::take_writer`].
    pub fn start_election(&mut self, election: Election) {
        debug_assert!(!self.is_writer(), "an election would drop the writer's pending commits");
        *self = Self::Candidate(Box::new(election));
    }

    /// Turns a candidate into a follower. Other roles remain.
    pub fn end_election(&mut self) {
        if self.is_candidate() {
            *self = Self::Follower;
        }
    }

    /// Turns a writer into a follower and returns its state. Other roles remain.
    pub fn take_writer(&mut self) -> Option<Box<Writer>> {
        match std::mem::take(self) {
            Self::Writer(writer) => Some(writer),
            other => {
                *self = other;
                None
            }
        }
    }
}
