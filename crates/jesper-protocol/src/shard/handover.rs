//! Lets a writer finish its commits in flight before it answers another node's `Prepare`. Their clients would otherwise
//! retry and then confirm each write with a read. To the candidate this is only a delayed message.

use jesper_types::{Descriptor, Member, Term, Timestamp};

use super::LocalShard;
use crate::context::Context;

pub(super) struct DeferredPrepare {
    candidate: Member,
    term: Term,
    received_at: Timestamp,
    timeout: u64,
}

impl DeferredPrepare {
    pub fn get_deadline(&self) -> Timestamp {
        self.received_at + self.timeout
    }
}

impl LocalShard {
    /// A writer with commits in flight starts no more, and promises after at most one certification latency.
    pub(super) fn handle_or_defer_prepare(&mut self, context: &mut Context, candidate: Member, term: Term) {
        if let Some(writer) = self.role.as_writer_mut()
            && term > writer.term
            && writer.deferred_prepare.is_none()
            && writer.has_commits_in_flight()
            && !writer.is_stalled(context)
        {
            let (received_at, timeout) = (context.now, get_commit_latency(context, &self.shard.descriptor));
            writer.deferred_prepare = Some(DeferredPrepare { candidate, term, received_at, timeout });
        } else {
            self.handle_prepare(context, candidate, term);
        }
    }

    pub(super) fn advance_handover(&mut self, context: &mut Context) {
        let Some(writer) = self.role.as_writer_mut() else { return };
        let is_drained = !writer.has_commits_in_flight();
        let is_due = |prepare: &mut DeferredPrepare| {
            is_drained || context.has_elapsed(prepare.received_at, prepare.timeout)
        };
        if let Some(prepare) = writer.deferred_prepare.take_if(is_due) {
            self.handle_prepare(context, prepare.candidate, prepare.term);
        }
    }
}

/// A handover follows a group change at once, before the new group's first certificate. The replicas are still the parent's.
fn get_commit_latency(context: &Context, descriptor: &Descriptor) -> u64 {
    match context.commit_clock.get_latency(descriptor.slot.id) {
        0 => {
            let parent =
                descriptor.origin.and_then(|origin| context.shard_registry.get_shard(&origin.parent));
            parent.map_or(0, |parent| context.commit_clock.get_latency(parent.descriptor.slot.id))
        }
        latency => latency,
    }
}
