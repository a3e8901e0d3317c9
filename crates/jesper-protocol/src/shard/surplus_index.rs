//! Decides when a node of the owner drops its index of a shard. Only the writer and the standby keep theirs.
//!
//! An index may hold the last copy of a saved write, and a forced seal may continue from it. So it stays until all five
//! replicas hold a certified head of a later writer. The node's promises stay until the shard is sealed.

use jesper_types::*;

use super::{
    LocalShard, ancestor_state::delete_ancestor_states, forced_seal::may_need_forced_seal,
    placement::is_permanently_removed,
};
use crate::{SECOND, context::Context};

/// An index stays for this long after its last use.
const RETENTION: u64 = 10 * SECOND;
const CHECK_INTERVAL: u64 = RETENTION / 3;

pub(super) struct IndexUse {
    /// The last time at which this node had a role or a request in the shard.
    pub used_at: Timestamp,
    checked_at: Timestamp,
}

impl IndexUse {
    pub fn new(now: Timestamp) -> Self {
        Self { used_at: now, checked_at: now }
    }
}

impl LocalShard {
    /// Collects the evidence that [`Self::is_surplus_index`] needs.
    pub(super) fn tick_index_use(&mut self, context: &mut Context) {
        if !self.is_owner(context) || !context.poll_interval(&mut self.index_use.checked_at, CHECK_INTERVAL) {
            return;
        }
        if self.needs_index(context) {
            self.index_use.used_at = context.now;
        } else if self.get_last_counter(context).is_some() {
            // If one of them has failed, this node may be the next standby.
            list_index_holders(context, self.descriptor())
                .into_iter()
                .for_each(|node| context.probe_node(node));
            if self.descriptor().replicas.iter().any(|replica| is_unavailable(context, replica)) {
                self.list_peers(context).into_iter().for_each(|node| context.probe_node(node));
            } else if !self.has_later_copies(context) {
                self.probe_members(context);
            }
        }
    }

    pub(super) fn is_surplus_index(&self, context: &Context) -> bool {
        self.is_owner(context)
            && context.has_elapsed(self.index_use.used_at, RETENTION)
            && (self.get_last_counter(context).is_none() || self.has_later_copies(context))
            && !self.needs_index(context)
    }

    /// Closes a shard for which [`Self::is_surplus`] holds, and removes its copy.
    pub fn drop_copy(mut self, context: &mut Context) {
        let id = self.shard.id;
        let is_index = self.is_owner(context);
        if is_index && self.get_last_counter(context).is_some() {
            // A certificate with this node's receipt would otherwise prove a rollback.
            self.recovery.mark_copy_erased(&mut context.ledger);
            self.erase_written_values(context);
        }
        self.close(context, &wire::Refusal::UnknownShard);
        context.ledger.drop_shard(&id);
        if is_index { delete_ancestor_states(context, &id) } else { Self::delete_metadata(context, &id) }
    }

    fn needs_index(&self, context: &Context) -> bool {
        self.role.is_writer()
            || self.role.is_candidate()
            || self.delegation.is_some()
            || !self.queue.is_empty()
            || !self.exports.is_empty()
            || !self.resume_requests.is_idle()
            || self.find_stopping_fork(context).is_some()
            || context.is_divergent(self.shard.id)
            || self.get_state(context).has_tail_values()
            || list_index_holders(context, self.descriptor()).contains(&context.me.node)
            || may_need_forced_seal(self.get_log(context), &self.reports)
    }

    fn has_later_copies(&self, context: &Context) -> bool {
        let is_later = |certified: &std::sync::Arc<CertifiedHead>| {
            Some(certified.head.counter) >= self.get_last_counter(context)
                && certified.head.signer.node != context.me.node
        };
        self.descriptor().replicas.iter().all(|replica| {
            let report = self.reports.get_since(replica, self.index_use.used_at);
            report.is_some_and(|report| report.certified.as_ref().is_some_and(is_later))
                && !is_unavailable(context, replica)
        })
    }
}

/// Lists the preferred writer and its standby, as far as this node knows.
pub(super) fn list_index_holders(context: &Context, descriptor: &Descriptor) -> Vec<NodeId> {
    let writer = context.find_preferred_writer(descriptor);
    let mut nodes = context.membership.list_writers(descriptor).into_iter();
    writer.into_iter().chain(nodes.find(|node| Some(*node) != writer && !context.is_down(node))).collect()
}

fn is_unavailable(context: &Context, replica: &Member) -> bool {
    context.is_down(&replica.node) || is_permanently_removed(context, replica)
}
