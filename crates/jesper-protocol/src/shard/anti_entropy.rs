//! Members exchange reports until they agree. That exposes forks and gaps, ends recovery after a
//! restart, and certifies the last head when the writer is permanently removed. A converged shard sends nothing.

use std::sync::Arc;

use jesper_types::*;

use super::{
    LocalShard, ancestor_state::is_predecessor, forced_seal::may_need_forced_seal,
    placement::is_permanently_removed, surplus_index::list_index_holders,
};
use crate::{
    MILLISECOND, SECOND,
    context::Context,
    gossip::Gossip,
    message::{PeerMessage, Report, ShardMessage},
    request_pacing::PacedRequest,
};

const ROTATION_INTERVAL: u64 = 1500 * MILLISECOND;
/// A healthy member sends one message in this many periods. It is coprime with the number of peers.
const HEALTHY_PERIOD_COUNT: u64 = 3;
/// A learner keeps its copy for this long after the last request to follow the shard.
pub(super) const LEARNER_LEASE: u64 = 10 * SECOND;
/// A copy that stays only because a replica is down catches up at this interval, so that purges reach it.
const SPARE_COPY_INTERVAL: u64 = 3 * LEARNER_LEASE;

pub(super) struct AntiEntropy {
    pub sent_at: Timestamp,
    probed_all_at: Timestamp,
    sent_counter: Option<Counter>,
    /// The certified counter in the previous period.
    certified_counter: Option<Counter>,
    period_count: u64,
    learn_requested_at: Timestamp,
    /// False on a replica that a move has replaced. It keeps its copy for a while, and fetches only as a spare copy.
    has_learn_request: bool,
}

impl AntiEntropy {
    pub fn new(now: Timestamp) -> Self {
        Self {
            sent_at: 0,
            probed_all_at: 0,
            sent_counter: None,
            certified_counter: None,
            period_count: 0,
            learn_requested_at: now,
            has_learn_request: false,
        }
    }
}

impl LocalShard {
    pub fn is_recovering(&self) -> bool {
        self.recovery.is_catching_up()
    }

    /// Returns whether this copy is surplus: the node has no role in the shard, and all five replicas hold it.
    pub fn is_surplus(&self, context: &Context) -> bool {
        self.is_surplus_index(context)
            || !self.is_member_node(&context.me.node)
                && context.has_elapsed(self.anti_entropy.learn_requested_at, LEARNER_LEASE)
                && self.descriptor().replicas.iter().all(|replica| {
                    self.has_reported_base(replica)
                        && !context.is_down(&replica.node)
                        && !is_permanently_removed(context, replica)
                })
    }

    pub(super) fn send_report(&self, context: &mut Context, to: NodeId) {
        self.send_message(context, to, ShardMessage::Report(self.build_report(context)));
    }

    pub(super) fn answer_probe(
        &mut self,
        context: &mut Context,
        gossip: &mut Gossip,
        from: NodeId,
        probe: Arc<Report>,
    ) {
        let echo = PeerMessage::ProbeEcho(probe.sent_at);
        self.handle_report(context, gossip, from, probe);
        context.send_message(from, echo);
        self.send_report(context, from);
    }

    pub(super) fn send_probe(&self, context: &mut Context, to: NodeId) {
        self.send_probes(context, [to]);
    }

    /// Probes the other replicas and the last writer.
    pub(super) fn probe_members(&mut self, context: &mut Context) {
        (self.anti_entropy.sent_at, self.anti_entropy.probed_all_at) = (context.now, context.now);
        let signer = self.get_quorum_head(context).map(|head| head.signer.node);
        self.send_probes(context, self.list_peers(context).into_iter().chain(signer));
    }

    pub(super) fn has_probed_within(&self, context: &Context, duration: u64) -> bool {
        !context.has_elapsed(self.anti_entropy.probed_all_at, duration)
    }

    pub(super) fn handle_learn(&mut self, context: &mut Context) {
        self.anti_entropy.learn_requested_at = context.now;
        let is_repeated = std::mem::replace(&mut self.anti_entropy.has_learn_request, true);
        // The writer's own probes show a learner its gaps. A standby gets none.
        if !is_repeated || self.is_owner(context) || !self.has_probed_within(context, LEARNER_LEASE / 4) {
            self.probe_members(context);
        }
    }

    /// Makes this node of the owner copy the index, starting from the reports that it already has.
    pub(super) fn prefetch_index(&mut self, context: &mut Context) {
        if !self.anti_entropy.has_learn_request || !self.is_following(context) {
            self.handle_learn(context);
            if self.reports.iter().any(|(_, report)| report.certified.is_some()) {
                self.note_gap(context, self.find_reported_certified_counter(context));
            }
        }
    }

    pub(super) fn handle_report(
        &mut self,
        context: &mut Context,
        gossip: &mut Gossip,
        from: NodeId,
        report: Arc<Report>,
    ) {
        for head in report.last_head.iter().chain(report.certified.iter().map(|certified| &certified.head)) {
            self.compare_head(context, gossip, head);
        }
        if !self.is_member_node(&from)
            && !self.list_learners().contains(&from)
            && !is_predecessor(context, &self.shard, &from)
            && !self.may_have_lost_values(context)
        {
            return;
        }
        context.add_clock_sample(from, report.sent_at);
        if from.lab == self.descriptor().owner {
            self.list_reachable_writers(context)
                .into_iter()
                .flatten()
                .for_each(|node| context.probe_node(node));
        }
        self.reports.insert_bounded(
            &self.shard.descriptor,
            context.me.node.lab,
            from,
            report.clone(),
            context.now,
        );
        let acceptable = report.get_last_counter().filter(|&counter| {
            counter.term >= self.promise_state.term() && !self.refuses_commits(context, counter.term)
                || self.get_log(context).is_below_base(Some(counter))
        });
        let certified_counter = report
            .certified
            .as_ref()
            .filter(|certified| !self.shows_only_known_gap(context, certified, acceptable))
            .and_then(|certified| self.handle_reported_certificate(context, certified));
        if self.is_member_node(&from) && self.is_recovering() && context.peers.compared_nodes.contains(&from)
        {
            self.recovery.add_report(from, certified_counter);
        }
        if self.is_following(context) {
            acceptable.max(certified_counter).inspect(|counter| self.note_gap(context, *counter));
        }
        if let Some((counter, receipt)) = report.get_last_counter().zip(report.last_receipt.clone()) {
            self.handle_receipt(from, counter, receipt, None);
            self.certify_without_writer(context);
        }
    }

    pub(super) fn tick_anti_entropy(&mut self, context: &mut Context) {
        self.offer_copy(context);
        self.erase_obsolete_copy(context);
        self.announce_disk_space(context);
        // All shards of a group have the same periods and select the same peer, so their reports share a packet.
        let phase =
            u64::from(context.me.node.key.0[0] ^ self.descriptor().slot.id as u8) * ROTATION_INTERVAL / 16;
        let period = (context.now + phase) / ROTATION_INTERVAL;
        if self.is_recovering()
            || period == self.anti_entropy.period_count
            || !context.has_elapsed(self.anti_entropy.sent_at, ROTATION_INTERVAL / 2)
        {
            return;
        }
        (self.anti_entropy.period_count, self.anti_entropy.sent_at) = (period, context.now);
        let (last_counter, certified_counter) =
            (self.get_last_counter(context), self.get_certified_counter(context));
        let is_changing =
            std::mem::replace(&mut self.anti_entropy.sent_counter, last_counter) != last_counter;
        let has_new_certificate =
            std::mem::replace(&mut self.anti_entropy.certified_counter, certified_counter)
                < certified_counter;
        if self.awaits_resumption(context) {
            return self.probe_members(context);
        }
        if self.is_owner(context) && (!self.role.is_writer() || is_changing) {
            return;
        }
        self.monitor_replicas(context);
        if self.is_spare_copy(context)
            && context.has_elapsed(self.anti_entropy.learn_requested_at, SPARE_COPY_INTERVAL)
        {
            return self.handle_learn(context);
        }
        if !self.is_owner(context) && self.is_following(context) {
            self.probe_donors(context);
        }
        let last_head = self.get_state(context).last_head();
        let agrees = |node: &NodeId| {
            self.reports.get_entry(node).is_some_and(|(report, _)| {
                report.last_head.as_ref() == last_head && report.get_certified_counter() == last_counter
            })
        };
        let mut peers = self.list_peers(context);
        // A replaced replica never agrees with the later commits. It only waits until its copy is surplus.
        if !self.is_member_node(&context.me.node) && !self.is_following(context) {
            let replicas = self.descriptor().replicas.iter();
            peers = replicas
                .filter(|replica| !self.has_reported_base(replica))
                .map(|replica| replica.node)
                .collect();
        }
        peers.retain(|node| {
            let has_converged = agrees(node) && certified_counter == last_counter && self.has_base(context);
            !context.is_down(node) && !has_converged
        });
        // A member that keeps receiving certificates is on the majority's branch, so it has little to learn.
        let is_healthy = self.get_replica_status(context).can_receipt()
            && certified_counter.is_some()
            && (has_new_certificate && is_changing || certified_counter == last_counter);
        if is_healthy && !period.is_multiple_of(HEALTHY_PERIOD_COUNT) {
            return;
        }
        let mut rotation = self.list_peers(context);
        rotation.sort_unstable();
        let first_index = (period % rotation.len() as u64) as usize;
        rotation.rotate_left(first_index);
        let Some(next_peer) = rotation.into_iter().find(|node| peers.contains(node)) else { return };
        if is_changing {
            self.send_report(context, next_peer);
        } else if is_healthy {
            self.send_probe(context, next_peer);
        } else {
            for peer in peers {
                context.probe_node(peer);
                self.send_probe(context, peer);
            }
        }
    }

    /// Returns the highest counter among the valid certificates in the members' reports.
    pub fn find_reported_certified_counter(&self, context: &Context) -> Counter {
        let certificates = self.reports.iter().filter_map(|(_, report)| report.certified.as_ref());
        certificates
            .filter(|certified| {
                self.shard.verify_head(certified, &context.membership, &context.verifier).is_ok()
            })
            .map(|certified| certified.head.counter)
            .max()
            .unwrap_or_default()
    }

    /// Lists the promises that members report. A lying lab can also have a learner and a replaced replica.
    pub(super) fn list_promised_terms(&self) -> impl Iterator<Item = (NodeId, Term)> {
        let reports = self.reports.iter().filter(|(node, _)| self.is_member_node(node));
        reports.map(|(node, report)| (*node, report.promised_term))
    }

    /// Returns whether this node of the owner must find out if another one has resumed after a fork.
    fn awaits_resumption(&self, context: &Context) -> bool {
        self.is_owner(context) && self.find_stopping_fork(context).is_some()
    }

    /// Returns whether this node has no role, and keeps its copy for the one or two replicas that are unavailable.
    /// With more of those, no write can be saved.
    fn is_spare_copy(&self, context: &Context) -> bool {
        let is_unavailable =
            |replica: &&Member| context.is_down(&replica.node) || is_permanently_removed(context, replica);
        !self.is_member_node(&context.me.node)
            && matches!(self.descriptor().replicas.iter().filter(is_unavailable).count(), 1 | 2)
    }

    fn has_reported_base(&self, replica: &Member) -> bool {
        let base_counter = self.shard.base().map(|base| base.counter);
        self.reports.get(replica).is_some_and(|report| report.get_certified_counter() >= base_counter)
    }

    /// Returns whether this node keeps its copy up to date.
    pub(super) fn is_following(&self, context: &Context) -> bool {
        self.descriptor().has_replica_node(&context.me.node)
            || self.role.is_candidate()
            || self.awaits_resumption(context)
            || !context.has_elapsed(self.anti_entropy.learn_requested_at, LEARNER_LEASE / 4)
                && (self.anti_entropy.has_learn_request
                    || self.is_owner(context)
                        && list_index_holders(context, self.descriptor()).contains(&context.me.node))
    }

    /// A node that has been silent since its last probe gets pings instead, which all shards share.
    fn send_probes(&self, context: &mut Context, nodes: impl IntoIterator<Item = NodeId>) {
        let report = self.build_report(context);
        for node in nodes {
            // A candidate needs recent reports from four replicas at once.
            let is_due = self.role.is_candidate()
                || context.peers.pacing.admit_request(node, self.shard.id, PacedRequest::Probe, context.now);
            if is_due && context.peers.liveness.admit_report_request(node, self.shard.id) {
                self.send_message(context, node, ShardMessage::Probe(report.clone()));
            } else if is_due {
                context.probe_node(node);
            }
        }
    }

    pub(super) fn build_report(&self, context: &Context) -> Arc<Report> {
        // Peers stop probing a member that agrees, and old replicas then drop their copies.
        let is_durable = self.is_base_durable(context);
        let last_head =
            self.get_state(context).last_head().filter(|_| is_durable && self.has_usable_log(context));
        let last_receipt = self
            .tail
            .last_receipt
            .as_ref()
            .filter(|(counter, _)| last_head.is_some_and(|head| head.counter == *counter));
        Arc::new(Report {
            sent_at: context.get_wall_time(),
            incarnation: context.me.incarnation,
            promised_term: self.promise_state.term(),
            is_forked: self.find_stopping_fork(context).is_some(),
            is_disk_full: self.lacks_space(context),
            lacks_barrier_space: !context.ledger.has_barrier_space(),
            is_catching_up: self.get_replica_status(context).get_min_vote().is_none(),
            is_writer: self.role.is_writer(),
            last_head: last_head.cloned(),
            last_receipt: last_receipt.map(|(_, receipt)| receipt.clone()),
            certified: self.get_certified(context).filter(|_| is_durable).cloned(),
            reachable_writers: self.list_reachable_writers(context),
            has_unreadable_file: context.has_unreadable_file,
        })
    }

    /// Returns whether `certified` needs no verification, because it could only confirm a gap up to `gap_counter`.
    /// Under load most certificates are such, because reports overtake the queued commits.
    fn shows_only_known_gap(
        &self,
        context: &Context,
        certified: &CertifiedHead,
        gap_counter: Option<Counter>,
    ) -> bool {
        let counter = certified.head.counter;
        !self.is_recovering()
            && counter.sequence >= self.get_state(context).next_sequence()
            && Some(counter) <= gap_counter
            && !self.has_own_receipt(context, certified)
    }

    fn has_own_receipt(&self, context: &Context, certified: &CertifiedHead) -> bool {
        let find_member = |receipt: &Receipt| receipt.find_member(self.descriptor(), &certified.head);
        certified.receipts.iter().any(|receipt| find_member(receipt) == Some(context.me))
    }

    /// Returns the head's counter if it is certified and this log lacks it.
    fn handle_reported_certificate(
        &mut self,
        context: &mut Context,
        certified: &Arc<CertifiedHead>,
    ) -> Option<Counter> {
        let counter = certified.head.counter;
        if self.has_head(context, &certified.head) {
            if self.role.is_writer() {
                self.adopt_certificate(context, certified);
            } else if Some(counter) > self.get_certified_counter(context) {
                self.accept_certificate(context, certified);
            }
            return None;
        }
        self.shard.verify_head(certified, &context.membership, &context.verifier).ok()?;
        // A failed read of the settled head's hash shows no divergence.
        let settled_hash = context.ledger.get_head_hash(&self.shard.id, counter.sequence);
        if counter.sequence < self.get_settled_length(context)
            && settled_hash.is_some_and(|hash| hash != certified.head.compute_hash())
            && self.forks.find_fork(counter.term).is_none()
        {
            context.record_divergence(self.shard.id, None);
        }
        self.detect_lost_receipted_head(context, certified);
        Some(counter)
    }

    /// Records a rollback if the valid certificate `certified` has this member's receipt for a head beyond its log.
    pub fn detect_lost_receipted_head(&mut self, context: &Context, certified: &CertifiedHead) {
        let counter = certified.head.counter;
        // A candidate drops its own commits to force a seal or to resume after a fork.
        let may_have_dropped = self.awaits_resumption(context)
            || (self.is_owner(context) && may_need_forced_seal(self.get_log(context), &self.reports));
        if Some(counter) > self.get_last_counter(context)
            && self.has_own_receipt(context, certified)
            && !may_have_dropped
            && !self.recovery.is_copy_erased()
        {
            self.recovery.record_rollback_proof();
        }
    }
}
