//! Decides which node of the owner campaigns: the delegate, the group's assigned writer, or else the first in rendezvous
//! order that is not down.
//! Nodes probe their predecessors when a write arrives, so there are no heartbeats.

mod competing_writers;
mod takeover;

use jesper_types::{wire::*, *};
use rand::Rng;

use self::{competing_writers::CompetingWriters, takeover::Stall};
use super::{LocalShard, election::Election, validation::REPLICA_MAJORITY};
use crate::shard::term_opening::count_required_promises;
use crate::{MILLISECOND, SECOND, context::Context, liveness::SHUTDOWN_DURATION, message::ShardMessage};

const CAMPAIGN_DELAY: std::ops::Range<u64> = 100 * MILLISECOND..600 * MILLISECOND;
/// A node whose writes have waited this long for a sign of the writer copies the index, in case that one is down.
const PREFETCH_DELAY: u64 = 100 * MILLISECOND;
/// A last writer that answers pings, but sends no report, delays a campaign by this long.
const LAST_WRITER_TIMEOUT: u64 = SECOND;
/// The same for one that seems down, unless a probe has just timed out. The owner's nodes are in one site.
const DOWN_WRITER_TIMEOUT: u64 = 50 * MILLISECOND;
const SLOW_MACHINE_FAILOVER_DELAY: u64 = 1500 * MILLISECOND;
/// One replica's claim of a higher promise may be a lie, so it restarts a working term this rarely.
const MIN_TERM_DURATION: u64 = 10 * SECOND;
/// Each further restart for the same replica needs a term four times as long, up to this.
const MAX_TERM_BACKOFF: u64 = 3600 * SECOND;

#[derive(Default)]
pub(super) struct Leadership {
    /// Whether this node is the assigned writer, or else the first in rendezvous order that is not down.
    is_preferred: bool,
    /// Whether [`LocalShard::claim_group`] has seen a write in this term.
    has_checked_claim: bool,
    /// The start and length of the pause before the next campaign.
    delay: (Timestamp, u64),
    /// The replica whose claim alone last restarted a term, and the term duration that its next claim needs.
    claim_backoff: Option<(NodeId, u64)>,
    /// Until when this writer keeps serving, although its node is stopping.
    handover_deadline: Timestamp,
    stall: Option<Stall>,
    /// When this node last redirected a write to a node that answers it.
    redirected_at: Timestamp,
    /// The times of the first and the latest report in a series from clients that cannot reach the writer.
    unreachable_report_times: Option<(Timestamp, Timestamp)>,
    /// The times of the first and the latest failure in a series of commits that this node could not build.
    commit_failure_times: Option<(Timestamp, Timestamp)>,
    pub competing_writers: CompetingWriters,
}

impl LocalShard {
    pub fn set_preferred(&mut self, is_preferred: bool) {
        self.leadership.is_preferred = is_preferred;
    }

    /// Returns whether this node is the delegate, or else the preferred writer.
    pub(super) fn is_selected_writer(&self, context: &Context) -> bool {
        self.get_delegate(context).map_or(self.leadership.is_preferred, |node| node == context.me.node)
    }

    /// Lets a writer with recent writes keep serving while its successor connects to the replicas and copies the index.
    pub fn begin_shutdown(&mut self, context: &Context) {
        if self.has_recent_writes(context) {
            self.leadership.handover_deadline = context.now + SHUTDOWN_DURATION;
        }
    }

    /// Returns whether this writer's node is stopping, and waits for another node to depose it.
    pub fn is_handing_over(&self, context: &Context) -> bool {
        context.now < self.leadership.handover_deadline
            && self.role.is_writer()
            && context.find_preferred_writer(self.descriptor()).is_some()
    }

    /// Returns whether this node's machine is slow, and the assigned writer's probe has only just timed out. This machine or
    /// an equally busy one may have delayed the answer, and a failover would add to the load of both.
    fn suspects_own_machine(&self, context: &Context) -> bool {
        let find_timeout =
            || context.peers.liveness.get_timeout_time(&context.find_assigned_writer(self.descriptor())?);
        context.machine.get_slow_since().is_some()
            && find_timeout().is_some_and(|time| !context.has_elapsed(time, SLOW_MACHINE_FAILOVER_DELAY))
    }

    /// Returns whether this candidate must not depose `signer`, the last writer, yet or at all. It first asks that node, whose
    /// answer names the group's assigned writer: a broken connection or this node's own outage may have made it seem down.
    pub(super) fn awaits_last_writer(&mut self, context: &mut Context, signer: NodeId) -> bool {
        let me = context.me.node;
        if signer == me
            || self.get_delegate(context).is_some()
            || self.resume_requests.is_resuming()
            || context.membership.is_retired(&signer)
        {
            return false;
        }
        self.leadership.is_preferred = context.find_preferred_writer(self.descriptor()) == Some(me);
        let reported_at = self.reports.get_entry(&signer).map(|(_, time)| time);
        let Some(election) = self.role.as_candidate_mut().filter(|_| self.leadership.is_preferred) else {
            return true;
        };
        // An answer from before the latest failure does not show whether the node has survived that.
        let down_since = context.peers.liveness.get_down_since(&signer);
        election.signer_probed_at.take_if(|time| Some(*time) < down_since);
        let is_recent = |time: Timestamp| time + LAST_WRITER_TIMEOUT >= election.started_at();
        if reported_at >= down_since.max(Some(election.started_at()))
            || context.peers.liveness.get_timeout_time(&signer).is_some_and(is_recent)
        {
            return false;
        }
        let is_first = election.signer_probed_at.is_none();
        let probed_at = *election.signer_probed_at.get_or_insert(context.now);
        if is_first {
            context.probe_node(signer);
            self.send_message(context, signer, ShardMessage::Probe(self.build_report(context)));
        }
        !context.has_elapsed(
            probed_at,
            if down_since.is_some() { DOWN_WRITER_TIMEOUT } else { LAST_WRITER_TIMEOUT },
        )
    }

    /// Makes this candidate or writer the assigned one if it replaces a node that is down, so that the group stays when
    /// that returns. A group without writes returns at once, as after a lab's nodes have started one by one.
    pub(super) fn claim_group(&mut self, context: &mut Context) {
        let me = context.me.node;
        self.leadership.has_checked_claim = self.has_recent_writes(context);
        if self.leadership.has_checked_claim
            && self.get_delegate(context).is_none()
            && context.find_preferred_writer(self.descriptor()) == Some(me)
        {
            context.assign_writer(self.descriptor(), me, 0);
        }
    }

    /// Ends this node's term or campaign because its incarnation changed.
    pub fn resign(&mut self, context: &mut Context) {
        if self.has_unrepairable_tail(context) {
            self.discard_copy(context);
        }
        self.stop_writer(context, "the writer's disk was older than its own statements");
        self.abandon_campaign(context);
        self.tail.last_receipt = None;
    }

    /// On a node of the owner that is not the writer: campaigns, or redirects the queued writes.
    pub(super) fn route_writes(&mut self, context: &mut Context) {
        if self.role.is_writer() && (!context.is_stopping || self.is_handing_over(context)) {
            if !self.leadership.has_checked_claim {
                self.claim_group(context);
            }
            return;
        }
        let delegate = self.get_delegate(context);
        let is_deferring = self.is_selected_writer(context) && self.continue_deferral(context);
        if !self.queue.is_empty() {
            let preferred = context.find_preferred_writer(self.descriptor());
            self.leadership.is_preferred = preferred == Some(context.me.node);
            // The previous writer keeps serving until this node has the index and sends its `Prepare`.
            let head = self.reports.find_highest_head().or(self.get_quorum_head(context));
            let previous = head
                .filter(|head| head.counter.term >= self.promise_state.term() && !self.has_lost_term(head))
                .map(|head| head.signer.node)
                .filter(|node| node.lab == context.me.node.lab && *node != context.me.node)
                .filter(|node| context.membership.is_known_node(node));
            let selected = delegate.or(preferred);
            let hint = if selected == Some(context.me.node) { previous } else { selected };
            hint.inspect(|node| context.probe_node(*node));
            if context.is_stopping
                || hint.is_some_and(|node| context.peers.liveness.has_recent_contact(&node, context.now))
            {
                self.queue.refuse_all(context, &Refusal::NotWriter { hint });
                self.leadership.redirected_at = context.now;
            } else if self.queue.has_waited(context, PREFETCH_DELAY) {
                // The nodes of one machine fail together, and their timeouts must not add up.
                let (writers, me) = (context.membership.list_writers(self.descriptor()), context.me.node);
                let predecessors = writers.into_iter().take_while(|node| *node != me);
                predecessors.take(MAX_PROBED_WRITERS).for_each(|node| context.probe_node(node));
            }
        }
        let is_selected = self.is_selected_writer(context) && !is_deferring;
        let is_eligible =
            self.resume_requests.is_resuming() || (is_selected && self.get_stop_refusal(context).is_none());
        if !is_eligible || context.is_stopping {
            self.role.end_election();
            if !context.is_stopping && self.queue.has_waited(context, PREFETCH_DELAY) {
                self.prefetch_index(context);
            }
        } else if !self.role.is_candidate()
            && !self.suspects_own_machine(context)
            && context.has_elapsed(self.leadership.delay.0, self.leadership.delay.1)
        {
            self.role.start_election(Election::start_quorum_check(context.now));
            self.probe_members(context);
        }
    }

    /// Returns whether the signer of `head` has reported that it no longer writes in that head's term.
    fn has_lost_term(&self, head: &Head) -> bool {
        self.reports.get(&head.signer).is_some_and(|report| {
            !report.is_writer && report.get_last_counter().is_some_and(|last| last.term == head.counter.term)
        })
    }

    /// Returns whether the campaign is superseded, has timed out, or needs a new quorum check.
    pub(super) fn has_campaign_ended(&self, context: &Context) -> bool {
        let Some(election) = self.role.as_candidate() else { return false };
        let nodes = self
            .list_remaining_replicas(context)
            .chain([context.me])
            .map(|member| member.node)
            .chain(self.get_quorum_head(context).map(|head| head.signer.node));
        let has_quorum_without = |node| self.count_other_available_replicas(context, node) >= QUORUM_SIZE;
        let replicas = &self.descriptor().replicas;
        // A repeated `Prepare` would stop a writer that has continued while this node was cut off.
        let has_lost_quorum = election.term().is_some()
            && !replicas.iter().any(|replica| election.promises().contains_key(replica))
            && self.count_available_replicas(context) < self.count_expected_promises(context);
        has_lost_quorum
            || election.has_timed_out(context.now, nodes.filter(|node| !context.is_down(node)))
            || election.is_superseded(context.now, replicas, self.list_promised_terms(), has_quorum_without)
    }

    pub(super) fn abandon_campaign(&mut self, context: &mut Context) {
        self.role.end_election();
        self.delay_campaign(context);
    }

    pub(super) fn delay_campaign(&mut self, context: &mut Context) {
        self.leadership.delay = (context.now, context.rng.random_range(CAMPAIGN_DELAY));
    }

    /// Stops the writer if replicas no longer receipt, because they promised a higher term or are permanently removed.
    pub(super) fn check_writer_term(&mut self, context: &mut Context) {
        let Some(writer) = self.role.as_writer() else { return };
        let is_superseded = |replica: &&Member| {
            self.reports.get(replica).is_some_and(|report| report.promised_term > writer.term)
        };
        let mut claimants =
            self.descriptor().replicas.iter().filter(is_superseded).map(|replica| replica.node);
        // A term that works without the claimant ends only if the next one can start without it too.
        let can_restart_term =
            |claimant: &NodeId| match self.count_other_available_replicas(context, *claimant) {
                QUORUM_SIZE.. => true,
                other_count => {
                    let timeout = if other_count >= REPLICA_MAJORITY { MIN_TERM_DURATION } else { 0 };
                    // A forced seal needs only the remaining replicas, which can be fewer.
                    let required_count = count_required_promises(self.get_log(context))
                        .min(self.list_remaining_replicas(context).count());
                    writer.is_stalled(context)
                        && writer.has_waited_for_certificate(context, timeout)
                        && other_count + 1 >= required_count
                }
            };
        // On slow disks every commit stalls, also the first one of the next term.
        let explains_stall = |claimant| {
            writer.is_stalled(context)
                && (self.count_other_available_replicas(context, claimant) < REPLICA_MAJORITY
                    || context.has_elapsed(writer.started_at, MIN_TERM_DURATION))
        };
        let (first_claimant, has_second_claim) = (claimants.next(), claimants.next().is_some());
        let claimant = first_claimant.filter(|claimant| has_second_claim || can_restart_term(claimant));
        let is_confirmed = has_second_claim || claimant.is_some_and(explains_stall);
        let backoff = self.leadership.claim_backoff.filter(|(node, _)| Some(*node) == claimant);
        let min_duration = backoff.map_or(MIN_TERM_DURATION, |(_, duration)| duration);
        if let Some(claimant) = claimant
            && (is_confirmed || context.has_elapsed(writer.started_at, min_duration))
        {
            if !is_confirmed {
                self.leadership.claim_backoff = Some((claimant, MAX_TERM_BACKOFF.min(4 * min_duration)));
            }
            self.stop_writer(context, "a replica has promised a later term");
        } else if self
            .forks
            .find_stopping_fork_since(self.get_log(context), &self.promise_state, Some(writer.term))
            .is_some()
        {
            self.stop_writer(context, "a fork stops the term that continued from the seal");
        } else if self.list_remaining_replicas(context).count() + 1 < writer.get_required_count() {
            self.stop_writer(context, "too few members remain, so the shard needs a forced seal");
        } else if self.has_unreplayable_log(context) {
            self.stop_writer(
                context,
                "no remaining replica can replay the log, so the shard needs a forced seal",
            );
        }
    }

    /// Counts the replicas that are neither permanently removed nor down.
    pub(super) fn count_available_replicas(&self, context: &Context) -> usize {
        self.count_other_available_replicas(context, context.me.node)
    }

    /// Counts the replicas other than `node` that are neither permanently removed nor down.
    fn count_other_available_replicas(&self, context: &Context, node: NodeId) -> usize {
        self.list_remaining_replicas(context)
            .filter(|replica| replica.node != node && !context.is_down(&replica.node))
            .count()
    }
}
