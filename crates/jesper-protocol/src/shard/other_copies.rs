//! Whether a shard can do without this node's damaged data.

use jesper_types::*;

use super::{LocalShard, placement::is_permanently_removed, validation::REPLICA_MAJORITY};
use crate::{context::Context, message::Report};

impl LocalShard {
    pub fn request_copy_reports(&mut self, context: &mut Context) {
        self.probe_members(context);
    }

    /// Returns whether every other replica has reported since `time` that it holds what this node has settled.
    ///
    /// Of two nodes with unreadable files, the one with the lower id is replaced first. Three wait for their operators.
    pub fn has_other_copies(&self, context: &Context, time: Timestamp) -> bool {
        let replicas = self.list_expected_replicas(context);
        let mut may_be_damaged = context.has_unreadable_file;
        replicas.len() >= REPLICA_MAJORITY
            && replicas.iter().all(|replica| {
                self.find_copy_report(context, replica, time).is_some_and(|report| {
                    !report.has_unreadable_file
                        || context.me.node < replica.node && std::mem::take(&mut may_be_damaged)
                })
            })
    }

    /// Returns whether the reports since `time` show that this node's quarantine adds no copy that the shard needs.
    pub fn is_quarantine_redundant(&self, context: &Context, time: Timestamp) -> bool {
        let replicas = self.list_expected_replicas(context);
        let reports = replicas.iter().filter_map(|replica| self.find_copy_report(context, replica, time));
        let counters = Vec::from_iter(
            reports.filter(|report| !report.has_unreadable_file).map(Report::get_last_counter),
        );
        let is_replica = self.get_replica_index(context).is_some();
        let required_count = if is_replica && !context.has_unreadable_file {
            // The shard is younger than the quarantine, so this node's own copy has every saved write of that one.
            REPLICA_MAJORITY - 1
        } else if self.is_owner(context) {
            REPLICA_MAJORITY
        } else {
            REPLICA_COUNT - 1
        };
        // Until a seal replaces the earlier incarnation, the quarantine can be the third copy of a write.
        let names_quarantined_copy = !is_replica && self.descriptor().has_replica_node(&context.me.node);
        self.is_complete_if_replica(context)
            && counters.len() >= required_count.min(replicas.len())
            && (!names_quarantined_copy || counters.iter().all(|counter| *counter == counters[0]))
    }

    /// Lists the other replicas. No seal replaces those of a removed lab's shard, so it omits the ones that are lost.
    fn list_expected_replicas(&self, context: &Context) -> Vec<Member> {
        let is_repairable =
            !context.membership.get_lab(&self.descriptor().owner).is_some_and(|lab| lab.is_removed());
        let is_expected = |replica: &Member| {
            *replica != context.me && (is_repairable || !is_permanently_removed(context, replica))
        };
        self.descriptor().replicas.into_iter().filter(is_expected).collect()
    }

    /// Returns the report of `replica` since `time`, if it holds what this node has settled and has not failed.
    fn find_copy_report(&self, context: &Context, replica: &Member, time: Timestamp) -> Option<&Report> {
        let settled_head = self.get_state(context).settled().map(|settled| &settled.head);
        let required_counter =
            settled_head.into_iter().chain(self.shard.base()).map(|head| head.counter).max();
        self.reports.get_since(replica, time).filter(|report| {
            report.get_last_counter() >= required_counter
                && !is_permanently_removed(context, replica)
                && context.peers.get_failed_since(&replica.node).is_none()
                && !context.peers.failed_audits.contains_key(&replica.node)
        })
    }

    /// Returns whether this node's own copy is complete, if the shard names it.
    fn is_complete_if_replica(&self, context: &Context) -> bool {
        self.get_replica_index(context).is_none()
            || self.has_base(context)
                && self.is_base_durable(context)
                && self.get_replica_status(context).can_receipt()
    }
}
