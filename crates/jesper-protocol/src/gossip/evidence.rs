//! Spreads evidence. Common items go to every node. Excess items (see `evidence_set`) go to the directory nodes, which
//! pass them to their own labs' nodes, so that those stop the shard if they hold it and renew the offender's penalty.
//!
//! A flood through the pool costs every node about 18 packets, so only the first item of a burst takes it. Every item is
//! flooded among the directory nodes, which pass a round's items to their labs in one message per node.

use std::collections::{BTreeMap, BTreeSet};

use jesper_types::*;
use rand::seq::IteratorRandom;

use super::{
    Gossip, GossipMessage,
    evidence_times::extends_penalty,
    message::{send_batches, send_message},
    overlay::Group,
};
use crate::work_shares::get_encoded_length;
use crate::{context::Context, gossip_message::ForkTime};

/// An item that follows another one within this time belongs to a burst.
const BURST_INTERVAL_US: u64 = 2_000_000;

impl Gossip {
    /// Verifies, stores and spreads `evidence`.
    pub(crate) fn publish_evidence(
        &mut self,
        context: &mut Context,
        evidence: Evidence,
    ) -> Result<(), VerifyError> {
        self.add_evidence(context, context.me.node, evidence)
    }

    /// Returns the evidence, sorted by id, each with the time at which this node first held it.
    pub(crate) fn list_evidence(&self) -> impl Iterator<Item = (&Evidence, Timestamp)> {
        self.evidence.iter()
    }

    /// Returns items that are not in `sorted_ids`, up to the one that reaches `page_bytes`. Offenders get equal shares of
    /// the page, and their small items come first, so padded evidence hides no other.
    pub(crate) fn list_evidence_page(
        &self,
        context: &mut Context,
        sorted_ids: &[Hash],
        page_bytes: usize,
    ) -> Vec<Evidence> {
        let items = self.evidence.iter_with_ids().filter(|(id, _)| sorted_ids.binary_search(id).is_err());
        let mut items = Vec::from_iter(items.map(|(id, (evidence, _))| {
            // Each node has another order, so a client that asks several at once gets few duplicates.
            (get_encoded_length(evidence), id[0] ^ context.me.node.key.0[0], evidence)
        }));
        context.budgets.work_shares.add_work(items.len() as u64);
        items.sort_by_key(|&(byte_count, order, _)| (byte_count.ilog2(), order));
        let mut offender_bytes = BTreeMap::<LabId, u64>::new();
        let mut items = Vec::from_iter(items.into_iter().map(|(byte_count, _, evidence)| {
            let total_bytes = offender_bytes.entry(evidence.offender()).or_default();
            (std::mem::replace(total_bytes, *total_bytes + byte_count), byte_count, evidence)
        }));
        items.sort_by_key(|&(earlier_bytes, ..)| earlier_bytes);
        let mut total_bytes = 0;
        let page = items.into_iter().take_while(|&(_, byte_count, _)| {
            total_bytes += byte_count;
            total_bytes - byte_count < page_bytes as u64
        });
        page.map(|(.., evidence)| evidence.clone()).collect()
    }

    /// Returns the evidence of a fork in `term` that overlaps the shard of `descriptor`.
    pub(crate) fn find_fork(&self, descriptor: &Descriptor, term: Term) -> Option<&Evidence> {
        let mut items = self.list_evidence().map(|(evidence, _)| evidence);
        items.find(|evidence| evidence.as_fork().is_some_and(|fork| fork.stops_shard(descriptor, term)))
    }

    /// Returns the evidence stored since the last call.
    pub(crate) fn take_new_evidence(&mut self) -> Vec<Evidence> {
        std::mem::take(&mut self.new_evidence)
    }

    /// Returns the labs whose latest fork penalty began within `fork_penalty_ms`.
    pub(crate) fn list_penalized_labs(&self, context: &Context) -> BTreeSet<LabId> {
        self.penalties.list_penalized_labs(context)
    }

    pub(super) fn add_evidence(
        &mut self,
        context: &mut Context,
        from: NodeId,
        mut evidence: Evidence,
    ) -> Result<(), VerifyError> {
        evidence.attach_signer_proofs(&context.membership);
        if !self.evidence.insert(context, &self.sizes, &evidence)? {
            return Ok(());
        }
        self.penalties.record_fork(context, &evidence, context.get_wall_time());
        record_root_conflict(context, &evidence);
        let is_excess = self.evidence.is_excess(&evidence);
        let mut recipients = match is_excess {
            true => self.overlay.list_neighbours(&[Group::Directory], context.now),
            false => self.select_common_recipients(context, from, &evidence),
        };
        recipients.retain(|node| ![from, context.me.node].contains(node));
        send_batches(context, recipients, std::slice::from_ref(&evidence), GossipMessage::Evidence);
        if !is_excess && self.is_directory_node {
            self.unsent_evidence.push(evidence.clone());
        } else if self.is_directory_node {
            for node in context.membership.list_lab_nodes(&context.me.node.lab) {
                send_message(
                    context,
                    node,
                    GossipMessage::ExcessEvidence(evidence.clone(), context.get_wall_time()),
                );
            }
        }
        self.new_evidence.push(evidence);
        Ok(())
    }

    /// Each directory node serves an equal part of the lab. Summaries serve the part of one that is down.
    pub(super) fn pass_evidence_to_lab(&mut self, context: &mut Context) {
        let (items, lab) = (std::mem::take(&mut self.unsent_evidence), context.me.node.lab);
        if items.is_empty() {
            return;
        }
        let senders = context.membership.list_directory_nodes(&lab);
        if let Some(index) = senders.iter().position(|node| *node == context.me.node) {
            let nodes = context.membership.list_lab_nodes(&lab).into_iter();
            let recipients = nodes.skip(senders.len() + index).step_by(senders.len());
            send_batches(context, recipients, &items, GossipMessage::Evidence);
        }
    }

    fn select_common_recipients(
        &mut self,
        context: &Context,
        from: NodeId,
        evidence: &Evidence,
    ) -> BTreeSet<NodeId> {
        let is_origin = from == context.me.node;
        let previous_time = self.evidence_added_at.replace(context.now);
        let is_first = previous_time.is_none_or(|time| context.has_elapsed(time, BURST_INTERVAL_US));
        let groups = [
            is_first.then_some(Group::Pool),
            (is_origin || self.is_directory_node).then_some(Group::Directory),
        ];
        let mut recipients =
            self.overlay.list_neighbours(&Vec::from_iter(groups.into_iter().flatten()), context.now);
        // The shard's members must stop without waiting for a round.
        for branch in evidence.as_fork().filter(|_| is_origin).into_iter().flat_map(|fork| &fork.branches) {
            let members = branch.descriptor.replicas.into_iter().chain([branch.head.signer]);
            recipients
                .extend(members.map(|member| member.node).filter(|node| context.membership.is_active(node)));
        }
        recipients
    }

    pub(super) fn handle_excess_evidence(
        &mut self,
        context: &mut Context,
        from: NodeId,
        evidence: Evidence,
        first_held_at: Timestamp,
    ) {
        if self.add_evidence(context, from, evidence.clone()).is_err() {
            return;
        }
        // Most neighbours hold no excess item, so their summaries cannot show that a copy of one is late.
        let id = evidence.compute_id();
        if evidence.as_fork().is_some() {
            self.compare_fork_time(context, ForkTime { id, first_held_at });
        }
        if let Some(&(_, own_time)) = self.evidence.get_item(&id)
            && extends_penalty(context, first_held_at, own_time)
        {
            send_message(context, from, GossipMessage::ExcessEvidence(evidence, own_time));
        } else if from.lab == context.me.node.lab {
            self.penalties.record_fork(context, &evidence, first_held_at);
        }
    }

    /// Repeats one excess item to one node per round, which repairs lost messages. Every other one is the newest.
    pub(super) fn repeat_excess_evidence(&self, context: &mut Context) {
        let items = self.evidence.list_excess();
        let item = match self.round.is_multiple_of(2) {
            true => items.max_by_key(|(_, first_held_at)| *first_held_at),
            false => items.choose(&mut context.rng),
        };
        let Some((evidence, first_held_at)) = item.cloned() else { return };
        let nodes = match self.is_directory_node {
            true => context.membership.list_lab_nodes(&context.me.node.lab).into_iter().collect(),
            false => self.overlay.list_neighbours(&[Group::Directory], context.now),
        };
        if let Some(node) = nodes.into_iter().choose(&mut context.rng) {
            send_message(context, node, GossipMessage::ExcessEvidence(evidence, first_held_at));
        }
    }
}

pub(super) fn record_root_conflict(context: &mut Context, evidence: &Evidence) {
    if matches!(evidence, Evidence::RootConflict(_)) {
        context.tiers.root_conflict_labs.insert(evidence.offender());
    }
}
