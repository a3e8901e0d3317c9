//! Lets another node write one shard in place of a preferred writer that is up but cannot serve it. The delegate takes over
//! by an ordinary failover, and renews a lease at the preferred writer for as long as it receives writes.

use jesper_types::{NodeId, Timestamp};

use super::LocalShard;
use crate::{SECOND, context::Context, message::ShardMessage};

const LEASE_DURATION: u64 = 5 * SECOND;
const RENEWAL_INTERVAL: u64 = 2 * SECOND;

#[derive(Clone, Copy)]
pub(crate) struct Delegation {
    node: NodeId,
    renewed_at: Timestamp,
    /// On the delegate: whether it has been the writer.
    has_started: bool,
}

impl LocalShard {
    pub(super) fn handle_delegation(&mut self, context: &Context, node: NodeId) {
        if self.is_owner(context) && node.lab == context.me.node.lab && context.membership.is_active(&node) {
            self.delegation = Some(Delegation { node, renewed_at: context.now, has_started: false });
        }
    }

    /// Returns the delegate, unless it is down, or is this node and has been deposed since the last tick.
    pub(super) fn get_delegate(&self, context: &Context) -> Option<NodeId> {
        let delegation =
            self.delegation.filter(|delegation| !delegation.has_started || self.role.is_writer());
        delegation.map(|delegation| delegation.node).filter(|node| context.is_available(node))
    }

    /// Returns the node that should be the writer, as far as this node knows.
    pub(super) fn select_writer(&self, context: &Context) -> Option<NodeId> {
        self.get_delegate(context)
            .or_else(|| self.leadership.competing_writers.get_active_writer(context))
            .or_else(|| context.find_preferred_writer(self.descriptor()))
    }

    pub(super) fn tick_delegation(&mut self, context: &mut Context) {
        let Some(mut delegation) = self.delegation else { return };
        let is_writing = delegation.node == context.me.node && self.role.is_writer();
        if is_writing
            && self.has_recent_writes(context)
            && context.poll_interval(&mut delegation.renewed_at, RENEWAL_INTERVAL)
            && let Some(preferred) = context.find_preferred_writer(self.descriptor())
        {
            self.send_message(context, preferred, ShardMessage::Delegate(delegation.node));
        }
        // A deposed delegate does not campaign against the node that replaced it.
        let has_ended = (delegation.has_started && !is_writing)
            || context.is_down(&delegation.node)
            || !context.membership.is_active(&delegation.node)
            || context.has_elapsed(delegation.renewed_at, LEASE_DURATION);
        self.delegation = (!has_ended).then_some(Delegation { has_started: is_writing, ..delegation });
    }
}
