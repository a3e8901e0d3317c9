//! Whether a shard can do without this node's damaged data.

use jesper_types::*;

use super::{LocalShard, placement::is_permanently_removed};
use crate::{context::Context, message::Report};

impl LocalShard {
    pub fn request_copy_reports(&mut self, context: &mut Context) {
        self.probe_members(context);
    }

    /// Returns whether every other replica has reported since `time` that it holds what this node has settled.
    ///
    /// Of two nodes with unreadable files, the one with the lower id is replaced first. Three wait for their operators.
    pub fn has_other_copies(&self, context: &Context, time: Timestamp) -> bool {
        let settled_head = self.get_state(context).settled().map(|settled| &settled.head);
        let required_counter =
            settled_head.into_iter().chain(self.shard.base()).map(|head| head.counter).max();
        let mut may_be_damaged = context.has_unreadable_file;
        self.descriptor().replicas.iter().filter(|replica| **replica != context.me).all(|replica| {
            let has_copy = |report: &Report| {
                report.get_last_counter() >= required_counter
                    && (!report.has_unreadable_file
                        || context.me.node < replica.node && std::mem::take(&mut may_be_damaged))
            };
            !is_permanently_removed(context, replica)
                && context.peers.get_failed_since(&replica.node).is_none()
                && !context.peers.failed_audits.contains_key(&replica.node)
                && self.reports.get_since(replica, time).is_some_and(has_copy)
        })
    }

    /// Returns whether this node's own copy is the fifth one, if the shard names it.
    pub fn is_complete_if_replica(&self, context: &Context) -> bool {
        self.get_replica_index(context).is_none()
            || self.has_base(context)
                && self.is_base_durable(context)
                && self.get_replica_status(context).can_receipt()
    }
}
