//! Exchanges checksums with neighbours, which repairs the floods that lost messages, restarts and partitions have cut short.
//!
//! After each change of its state, a node asks one neighbour per round until all have confirmed the same checksums.
//! Whoever holds an item thus keeps offering it, so a node whose state is stable needs only a rare keepalive.

use std::collections::{BTreeMap, BTreeSet};

use jesper_types::NodeId;

use super::{
    Checksums, Gossip, GossipMessage, RequestKind,
    message::send_message,
    overlay::{Group, select_foreign_node},
};
use crate::{clocks::MIN_SAMPLE_COUNT, context::Context};

/// A rotation through all neighbours then ends before an idle connection is closed.
const KEEPALIVE_ROUNDS: usize = 16;

/// Per neighbour, the checksums that it last had in common with this node.
pub(super) type Confirmations = BTreeMap<NodeId, Checksums>;

impl Gossip {
    pub(super) fn send_due_summaries(&mut self, context: &mut Context) {
        let groups = [Group::Pool, Group::Lab, Group::Directory];
        let neighbours =
            self.overlay.list_neighbours(&groups[..2 + usize::from(self.is_directory_node)], context.now);
        self.confirmations.retain(|node, _| neighbours.contains(node));
        let is_unconfirmed =
            |node: &&NodeId| self.confirmations.get(node) != Some(&self.compute_checksums(context, node));
        // The first round asks every neighbour, so that a restarted node catches up at once.
        let mut recipients = if self.round == 0 { neighbours.clone() } else { BTreeSet::new() };
        recipients.extend(select_in_rotation(neighbours.iter().filter(is_unconfirmed), self.round));
        if self.round.is_multiple_of(KEEPALIVE_ROUNDS) {
            recipients.extend(select_in_rotation(neighbours.iter(), self.round / KEEPALIVE_ROUNDS));
        }
        if context.peers.clocks.needs_samples(self.round) {
            recipients.extend(self.select_foreign_contact(context, &neighbours));
        }
        for node in recipients {
            if neighbours.contains(&node) {
                self.overlay.record_request(node, context.now);
            }
            self.send_summary(context, node, false);
        }
    }

    pub(super) fn send_summary(&self, context: &mut Context, to: NodeId, is_reply: bool) {
        let (checksums, fork_time) = (self.compute_checksums(context, &to), self.sample_fork_time(context));
        let sent_at = context.get_wall_time();
        send_message(context, to, GossipMessage::Summary { checksums, sent_at, is_reply, fork_time });
    }

    pub(super) fn handle_summary(
        &mut self,
        context: &mut Context,
        from: NodeId,
        remote: Checksums,
        is_reply: bool,
    ) {
        let local = self.compute_checksums(context, &from);
        if !is_reply {
            self.send_summary(context, from, true);
        }
        if local == remote {
            self.confirmations.insert(from, local);
        } else {
            self.confirmations.remove(&from);
        }
        if local.membership != remote.membership {
            self.request_membership(context, from);
        }
        if local.evidence != remote.evidence && self.admit_request(from, RequestKind::Evidence) {
            send_message(context, from, GossipMessage::EvidenceRequest(self.evidence.list_ids()));
        }
        if local.directory != remote.directory {
            self.refill.record_mismatch(self.round);
            self.repair_directory(context, from);
        }
    }

    pub(super) fn compute_checksums(&self, context: &Context, peer: &NodeId) -> Checksums {
        Checksums {
            membership: self.forwarded.checksum,
            evidence: self.evidence.get_checksum(self.shares_directory(context, peer)),
            directory: self.compute_directory_checksum(context, peer),
        }
    }

    /// Returns a node of another lab. It is one of `neighbours`, unless too few other labs have one that answers.
    fn select_foreign_contact(&self, context: &Context, neighbours: &BTreeSet<NodeId>) -> Option<NodeId> {
        let foreign_nodes = neighbours
            .iter()
            .filter(|node| node.lab != context.me.node.lab && !self.overlay.is_silent(node, context.now));
        match BTreeSet::from_iter(foreign_nodes.clone().map(|node| node.lab)).len() >= MIN_SAMPLE_COUNT {
            true => select_in_rotation(foreign_nodes, self.round),
            false => select_foreign_node(&context.membership, &context.me.node, self.round),
        }
    }
}

fn select_in_rotation<'a>(nodes: impl Iterator<Item = &'a NodeId>, index: usize) -> Option<NodeId> {
    let nodes = Vec::from_iter(nodes);
    Some(*nodes[index.checked_rem(nodes.len())?])
}
