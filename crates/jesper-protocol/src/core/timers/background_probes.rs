//! Finds the failed nodes of idle shards, at a constant cost per node, and logs what the failure detector finds.

use jesper_types::Timestamp;
use rand::{Rng, seq::IteratorRandom};

use super::Core;
use crate::context::Context;
use crate::core::next_level::send_next_level_messages;
use crate::{
    SECOND,
    liveness::{PeerChange, Urgency},
};

const LAB_PROBE_INTERVAL: u64 = 4 * SECOND;
const REPLICA_PROBE_INTERVAL: u64 = 2 * SECOND;

#[derive(Default)]
pub(super) struct BackgroundProbes {
    lab_probed_at: Timestamp,
    /// Starts at a random value, so that a lab's nodes do not all probe the same one.
    lab_probe_index: Option<usize>,
    replica_probed_at: Timestamp,
}

impl Core {
    pub(super) fn send_background_probes(&mut self) {
        let (context, probes) = (&mut self.context, &mut self.timers.background_probes);
        log_peer_changes(context);
        if context.poll_interval(&mut probes.lab_probed_at, LAB_PROBE_INTERVAL) {
            let mut nodes = context.membership.list_lab_nodes(&context.me.node.lab);
            nodes.retain(|node| *node != context.me.node);
            let index = probes.lab_probe_index.get_or_insert_with(|| context.rng.random::<u16>().into());
            *index += 1;
            if let Some(index) = index.checked_rem(nodes.len()) {
                context.probe_node_with_urgency(nodes[index], Urgency::Background);
            }
            send_next_level_messages(context, &self.shards);
        }
        if context.poll_interval(&mut probes.replica_probed_at, REPLICA_PROBE_INTERVAL)
            && let Some(local) = self.shards.values().choose(&mut context.rng)
        {
            let peers = local.list_peers(context).into_iter().filter(|node| !context.is_down(node));
            if let Some(node) = peers.min_by_key(|node| context.peers.liveness.get_last_contact(node)) {
                context.probe_silent_node(node);
            }
        }
    }
}

fn log_peer_changes(context: &mut Context) {
    for (node, change) in context.peers.liveness.changes.drain(..) {
        let get_name = || context.membership.get_node_name(&node);
        match change {
            PeerChange::LinkFailed => {
                tracing::info!(node = get_name(), "a peer is down: its connection failed")
            }
            PeerChange::TimedOut => tracing::info!(node = get_name(), "a peer is down: it answers no probe"),
            PeerChange::Stopping => {
                tracing::info!(node = get_name(), "a peer is down: it announced its stop")
            }
            PeerChange::Returned => tracing::info!(node = get_name(), "a peer is up again"),
        }
    }
}
