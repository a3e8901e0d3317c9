//! Spreads the little state that is not confined to one shard: membership and evidence to every node,
//! successions to the owner's nodes and to directory nodes, and certified shard sizes to directory nodes.
//!
//! New items are verified and then flooded over a few stable neighbours, and an exchange of checksums repairs what a
//! flood has missed. A node's traffic depends on the rate of new items, but not on the pool's size.

mod divergent_labs;
mod evidence;
mod evidence_set;
mod evidence_times;
mod membership;
mod message;
mod overlay;
mod penalties;
mod reservations;
mod routes;
mod sizes;
mod summaries;
#[cfg(test)]
mod tests;
mod usage;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use borsh::BorshSerialize;
use jesper_types::fault_injection::{Rule, is_enforced};
use jesper_types::{Evidence, LabId, NodeId, Timestamp};

use self::evidence_set::EvidenceSet;
use self::membership::{ForwardedMembership, UpdateReports};
use self::message::send_batches;
pub(crate) use self::message::send_updates;
use self::overlay::{Group, Overlay};
use self::reservations::ReservationRecovery;
use self::sizes::SizeTable;
use self::usage::{SizeReports, TableRefill, UsagePoll};
use crate::context::Context;
pub use crate::gossip_message::{Checksums, GossipMessage, ShardSize};

const ROUND_INTERVAL_US: u64 = 1_000_000;
/// A lab gets this many requests per round, whatever other labs have caused: one of each kind, and eight owners' routes.
const RESERVED_REQUESTS_PER_LAB: usize = 10;
/// Beyond those, the most requests that this node sends per round.
const MAX_REQUESTS_PER_ROUND: usize = 32;
/// The most requests of one lab that this node answers per round.
const MAX_ANSWERS_PER_LAB_AND_ROUND: usize = 64;

#[derive(Default)]
pub(crate) struct Gossip {
    overlay: Overlay,
    confirmations: summaries::Confirmations,
    is_directory_node: bool,
    round: usize,
    round_started_at: Timestamp,
    flooded_at: Timestamp,
    sent_requests: BTreeSet<(NodeId, RequestKind)>,
    answer_counts: BTreeMap<LabId, usize>,
    forwarded: ForwardedMembership,
    update_reports: UpdateReports,
    divergent_labs: divergent_labs::DivergentLabs,
    reservation_recovery: ReservationRecovery,
    evidence: EvidenceSet,
    new_evidence: Vec<Evidence>,
    /// When this node last stored a common item of evidence.
    evidence_added_at: Option<Timestamp>,
    /// The evidence that this directory node passes to its lab in the next round.
    unsent_evidence: Vec<Evidence>,
    penalties: penalties::Penalties,
    time_queries: evidence_times::TimeQueries,
    sizes: SizeTable,
    changed_sizes: Vec<Arc<ShardSize>>,
    /// Sizes of shards that this node does not know yet, with the round in which they arrived.
    early_sizes: Vec<(usize, Arc<ShardSize>)>,
    reports: SizeReports,
    refill: TableRefill,
    usage: BTreeMap<LabId, u64>,
    usage_poll: UsagePoll,
}

impl Gossip {
    /// Restores the persisted membership, evidence and usage.
    pub(crate) fn new(context: &mut Context) -> Self {
        let mut gossip = Self {
            evidence: EvidenceSet::load(context),
            sizes: SizeTable::load(context),
            round_started_at: context.now,
            ..Self::default()
        };
        gossip.restore_membership(context);
        gossip.penalties = penalties::Penalties::load(context, gossip.evidence.iter());
        gossip.evidence.iter().for_each(|(evidence, _)| evidence::record_root_conflict(context, evidence));
        gossip.restore_usage(context);
        gossip
    }

    pub(crate) fn handle_message(&mut self, context: &mut Context, from: NodeId, message: GossipMessage) {
        use GossipMessage::*;
        self.overlay.record_answer(&from);
        if matches!(
            message,
            MembershipRequest(_)
                | ReservationRequest(_)
                | EvidenceRequest(_)
                | DirectoryRequest(_)
                | ForkTimeRequest(_)
        ) && !self.admit_answer(from.lab)
        {
            return;
        }
        // Invalid items are dropped. If the cause is this node's outdated view, a later round fetches them again.
        match message {
            Summary { checksums, sent_at, is_reply, fork_time } => {
                context.add_clock_sample(from, sent_at);
                fork_time.inspect(|sample| self.compare_fork_time(context, *sample));
                if is_reply
                    && !context.uses_check_messages()
                    && !self.update_reports.own_rotation_holders.contains(&from.lab)
                {
                    context.membership_check.record_answer_without_id(from);
                }
                self.handle_summary(context, from, checksums, is_reply)
            }
            MembershipRequest(digest) => {
                let updates = self.list_missing_updates(context, &digest);
                send_updates(context, [from], &updates);
            }
            Membership(updates) => {
                if self.apply_membership_updates(context, Some(from), updates).is_err() {
                    self.request_membership(context, from);
                }
            }
            ReservationRequest(digest) => self.answer_reservation_request(context, from, &digest),
            Reservations(reservations) => self.handle_reservations(context, from, reservations),
            EvidenceRequest(ids) => {
                let items = self.evidence.list_missing(&ids, self.shares_directory(context, &from));
                send_batches(context, [from], &items, Evidence)
            }
            Evidence(items) => {
                if items
                    .into_iter()
                    .try_for_each(|evidence| self.add_evidence(context, from, evidence))
                    .is_err()
                {
                    self.request_membership(context, from);
                }
            }
            ExcessEvidence(evidence, first_held_at) => {
                self.handle_excess_evidence(context, from, evidence, first_held_at)
            }
            ForkTimeRequest(times) => self.answer_fork_time_request(context, from, &times),
            ForkTimes(times) => self.handle_fork_times(context, from, times),
            OwnerChecksums(checksums) => self.handle_owner_checksums(context, from, checksums),
            DirectoryRequest(shards) => self.answer_directory_request(context, from, &shards),
            Successions(successions) => self.handle_successions(context, from, successions),
            Seals(seals) => self.request_successions(context, from, seals),
            Sizes(sizes) => self.handle_sizes(context, sizes),
            FirstSizes(sizes) => self.handle_first_sizes(context, from, sizes),
            UsageRequest => self.answer_usage_request(context, from),
            Usage { totals, is_complete } => self.handle_usage(context, from, totals, is_complete),
        }
    }

    pub(crate) fn handle_tick(&mut self, context: &mut Context) {
        self.forward_membership(context);
        self.send_membership_checks(context);
        self.request_reservations(context);
        if context.has_elapsed(self.round_started_at, ROUND_INTERVAL_US) {
            self.run_round(context);
        }
        self.flush_sizes(context);
        if !self.is_directory_node {
            context.unannounced_seals.clear();
        }
        // One packet per neighbour and round carries all directory changes, however many the pool has.
        if !(context.unannounced_seals.is_empty() && self.changed_sizes.is_empty())
            && context.poll_interval(&mut self.flooded_at, ROUND_INTERVAL_US)
        {
            self.announce_seals(context);
            let sizes = std::mem::take(&mut self.changed_sizes);
            self.forward_items(context, Group::Directory, context.me.node, &sizes, GossipMessage::Sizes);
        }
    }

    /// Returns whether [`Self::handle_tick`] has something to send before the next round.
    pub(crate) fn awaits_tick(&self, context: &Context) -> bool {
        self.is_directory_node && !context.unannounced_seals.is_empty()
            || !self.changed_sizes.is_empty()
            || self.reports.has_unsent_sizes()
            || self.forwarded.generation != context.membership.generation()
            || self.is_recovering_reservations()
    }

    /// Returns the sum of the last reported sizes of the owner's shards.
    pub(crate) fn get_usage(&self, owner: &LabId) -> u64 {
        self.usage.get(owner).copied().unwrap_or(0)
    }

    pub(crate) fn list_usage(&self) -> Vec<(LabId, u64)> {
        self.usage.iter().map(|(owner, byte_count)| (*owner, *byte_count)).collect()
    }

    fn run_round(&mut self, context: &mut Context) {
        self.round_started_at = context.now;
        self.sent_requests.clear();
        self.answer_counts.clear();
        self.divergent_labs.handle_round(self.round);
        context.renew_membership_checks();
        self.pass_evidence_to_lab(context);
        self.send_due_summaries(context);
        self.run_usage_round(context);
        self.repeat_excess_evidence(context);
        context.peers.clocks.advance_round();
        self.round += 1;
    }

    /// Sends `items` to the neighbours in `group` other than `source`.
    fn forward_items<T: BorshSerialize + Clone>(
        &self,
        context: &mut Context,
        group: Group,
        source: NodeId,
        items: &[T],
        create_message: fn(Vec<T>) -> GossipMessage,
    ) {
        if !items.is_empty() {
            let mut recipients = self.overlay.list_neighbours(&[group], context.now);
            recipients.remove(&source);
            send_batches(context, recipients, items, create_message);
        }
    }

    /// Allows each request to each peer once per round.
    fn admit_request(&mut self, peer: NodeId, kind: RequestKind) -> bool {
        let count_lab_requests =
            || self.sent_requests.iter().filter(|(node, _)| node.lab == peer.lab).count();
        let is_within_limit = self.sent_requests.len() < MAX_REQUESTS_PER_ROUND
            || count_lab_requests() < RESERVED_REQUESTS_PER_LAB && is_enforced(Rule::ReserveGossipRequests);
        is_within_limit && self.sent_requests.insert((peer, kind))
    }

    fn admit_answer(&mut self, lab: LabId) -> bool {
        let count = self.answer_counts.entry(lab).or_default();
        *count += 1;
        *count <= MAX_ANSWERS_PER_LAB_AND_ROUND
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum RequestKind {
    Membership,
    Evidence,
    Routes(LabId),
}
