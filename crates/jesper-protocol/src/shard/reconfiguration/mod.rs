//! A writer's progress towards a seal: the requested changes, the suspected nodes, the learners and the proposed plan
//! with its approvals. The state ends with the term; `seal_plans` builds the plans and sends the messages.

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use jesper_types::{status::SuspicionReason, *};

use super::validation::REPLICA_MAJORITY;
use crate::{
    MILLISECOND, SECOND,
    timer::{has_elapsed, poll_interval},
};

const REVIEW_INTERVAL: u64 = SECOND;
const ACTIVE_REVIEW_INTERVAL: u64 = 300 * MILLISECOND;
const SUSPICION_REPORT_LIFETIME: u64 = 10 * SECOND;
/// After this long, learners that are ready join without waiting for the others.
const LEARNER_TIMEOUT: u64 = 5 * SECOND;
/// A move that is proposed in this many reviews without being approved gives way to splits and minimal repairs.
const REVIEWS_PER_MOVE_PROPOSAL: usize = 32;
/// The standby refreshes its index after this many updates, which bounds what a failover must copy.
pub(super) const STANDBY_UPDATE_COUNT: u64 = 20_000;

#[derive(Default)]
pub(super) struct Reconfiguration {
    /// Per suspected node, the latest suspicion report of each member's lab.
    suspicion_reports: BTreeMap<NodeId, BTreeMap<LabId, (SuspicionReason, Timestamp)>>,
    learners: Vec<Member>,
    learners_chosen_at: Timestamp,
    /// The last counter at the previous review. A learner that has reached it is ready.
    reviewed_counter: Option<Counter>,
    reviewed_at: Timestamp,
    split_key: Option<Vec<u8>>,
    is_acceptance_requested: bool,
    /// The replica group that the shard is to join. An ordinary move then brings it to that group's replicas.
    next_group: Option<ReplicaGroupId>,
    proposal: Option<(SealPlan, Vec<Receipt>)>,
    /// The number of reviews that have proposed a move. An approved one ends the shard.
    move_proposal_count: usize,
    /// The node that a replica of the same lab has asked to be replaced by, or the substitute for a full learner.
    requested_node: Option<NodeId>,
    substituted_at: Timestamp,
    /// The standby and the update count at which it was last asked to refresh.
    standby: Option<(NodeId, u64)>,
}

pub(super) struct ApprovedPlan {
    pub plan: SealPlan,
    /// Sorted by member index.
    pub approvals: Vec<Receipt>,
    pub split_key: Option<Vec<u8>>,
    /// The successor's replica group, if that changes.
    pub group: Option<ReplicaGroupId>,
}

impl Reconfiguration {
    pub fn learners(&self) -> &[Member] {
        &self.learners
    }

    pub fn is_acceptance_requested(&self) -> bool {
        self.is_acceptance_requested
    }

    pub fn next_group(&self) -> Option<ReplicaGroupId> {
        self.next_group
    }

    /// Returns whether the shard is on its way to other replicas.
    pub fn is_moving(&self, is_down: impl Fn(&NodeId) -> bool) -> bool {
        self.next_group.is_some() || self.has_reachable_learner(is_down)
    }

    pub fn request_split(&mut self, key: Vec<u8>) {
        (self.split_key, self.reviewed_at) = (Some(key), 0);
    }

    pub fn request_acceptance(&mut self) {
        (self.is_acceptance_requested, self.reviewed_at) = (true, 0);
    }

    pub fn request_group(&mut self, group: ReplicaGroupId) {
        (self.next_group, self.reviewed_at) = (Some(group), 0);
    }

    pub fn request_node(&mut self, node: NodeId) {
        (self.requested_node, self.reviewed_at) = (Some(node), 0);
    }

    /// Returns the node that placement should prefer. A `substitute` replaces it once per [`LEARNER_TIMEOUT`].
    pub fn select_requested_node(
        &mut self,
        now: Timestamp,
        substitute: Option<NodeId>,
        is_down: impl FnOnce(&NodeId) -> bool,
    ) -> Option<NodeId> {
        if substitute.is_some() && poll_interval(now, &mut self.substituted_at, LEARNER_TIMEOUT) {
            self.requested_node = substitute;
        }
        self.requested_node.take_if(|node| is_down(node));
        self.requested_node
    }

    pub fn add_suspicion_report(
        &mut self,
        now: Timestamp,
        reporter: LabId,
        node: NodeId,
        reason: SuspicionReason,
    ) {
        self.suspicion_reports.entry(node).or_default().insert(reporter, (reason, now));
    }

    /// Removes the expired suspicion reports, and returns the nodes that three labs suspect.
    pub fn collect_suspects(
        &mut self,
        now: Timestamp,
        is_down: impl Fn(&NodeId) -> bool,
    ) -> BTreeMap<NodeId, SuspicionReason> {
        let mut suspects = BTreeMap::new();
        self.suspicion_reports.retain(|node, suspicion_reports| {
            // Suspicion reports about a learner stop once it is excluded, so they last for as long as it is down.
            suspicion_reports
                .retain(|_, (_, time)| is_down(node) || !has_elapsed(now, *time, SUSPICION_REPORT_LIFETIME));
            if suspicion_reports.len() >= REPLICA_MAJORITY {
                let audit_count = suspicion_reports
                    .values()
                    .filter(|(reason, _)| *reason == SuspicionReason::FailedAudit)
                    .count();
                let reason =
                    if audit_count > 1 { SuspicionReason::FailedAudit } else { SuspicionReason::Unreachable };
                suspects.insert(*node, reason);
            }
            !suspicion_reports.is_empty()
        });
        suspects
    }

    /// Returns whether the plan is due for a review, and if so restarts the interval.
    pub fn poll_review(&mut self, now: Timestamp) -> bool {
        let is_idle = self.learners.is_empty() && self.proposal.is_none();
        poll_interval(
            now,
            &mut self.reviewed_at,
            if is_idle { REVIEW_INTERVAL } else { ACTIVE_REVIEW_INTERVAL },
        )
    }

    pub fn set_learners(&mut self, now: Timestamp, learners: Vec<Member>) {
        // A lab that keeps changing its member must not postpone the timeout.
        if !learners.iter().map(|new| new.node.lab).eq(self.learners.iter().map(|old| old.node.lab)) {
            self.learners_chosen_at = now;
        }
        self.learners = learners;
    }

    /// Returns the counter that a learner needs to be ready in this review. The next review requires `certified`.
    pub fn replace_learner_target(&mut self, certified: Option<Counter>) -> Option<Counter> {
        std::mem::replace(&mut self.reviewed_counter, certified)
    }

    pub fn have_learners_timed_out(&self, now: Timestamp) -> bool {
        has_elapsed(now, self.learners_chosen_at, LEARNER_TIMEOUT)
    }

    pub fn record_move_proposal(&mut self) {
        self.move_proposal_count += 1;
    }

    /// Returns the index of the current attempt at a minimal repair, or `None` during the first one at the ordinary move.
    pub fn get_repair_attempt_index(&self) -> Option<usize> {
        (self.move_proposal_count / REVIEWS_PER_MOVE_PROPOSAL).checked_sub(1)
    }

    /// Returns whether to propose a split. If the shard `exceeds_limits`, `find_key` selects the key unless one is set.
    pub fn poll_split(
        &mut self,
        now: Timestamp,
        exceeds_limits: bool,
        find_key: impl FnOnce() -> Option<Vec<u8>>,
        is_down: impl Fn(&NodeId) -> bool,
    ) -> bool {
        if exceeds_limits && self.split_key.is_none() {
            self.split_key = find_key();
        }
        // A split would discard the transfers that are in progress.
        let is_copying = self.has_reachable_learner(is_down) && !self.have_learners_timed_out(now);
        self.split_key.is_some() && !(exceeds_limits && is_copying)
    }

    /// Replaces the proposal. An unchanged `plan` keeps its approvals.
    pub fn set_proposal(&mut self, plan: Option<SealPlan>) {
        if self.proposal.as_ref().map(|(proposed, _)| proposed) != plan.as_ref() {
            self.proposal = plan.map(|plan| (plan, Vec::new()));
        }
    }

    /// Adds `approval` if the proposal needs it and `is_valid` holds.
    pub fn add_approval(&mut self, approval: Receipt, is_valid: impl FnOnce(&SealPlan, &Receipt) -> bool) {
        if let Some((plan, approvals)) = &mut self.proposal
            && let Err(index) =
                approvals.binary_search_by_key(&approval.member_index, |known| known.member_index)
            && approvals.len() < REPLICA_MAJORITY
            && is_valid(plan, &approval)
        {
            approvals.insert(index, approval);
        }
    }

    /// Removes and returns the proposal once a majority of the current `replicas` has approved it.
    pub fn take_approved_plan(&mut self, replicas: &[Member; REPLICA_COUNT]) -> Option<ApprovedPlan> {
        let (plan, approvals) =
            self.proposal.take_if(|(_, approvals)| approvals.len() >= REPLICA_MAJORITY)?;
        let split_key = self.split_key.take().filter(|_| plan.is_split);
        let is_reseal = !plan.is_split && plan.replicas == *replicas;
        let group = self.next_group.filter(|_| is_reseal && !self.is_acceptance_requested);
        Some(ApprovedPlan { plan, approvals, split_key, group })
    }

    /// Returns whether `standby` must refresh its index at the writer's `update_count`, and if so records that.
    pub fn poll_standby_refresh(&mut self, standby: NodeId, update_count: u64) -> bool {
        let is_due = self
            .standby
            .is_none_or(|(node, count)| node != standby || update_count - count >= STANDBY_UPDATE_COUNT);
        if is_due {
            self.standby = Some((standby, update_count));
        }
        is_due
    }

    fn has_reachable_learner(&self, is_down: impl Fn(&NodeId) -> bool) -> bool {
        self.learners.iter().any(|learner| !is_down(&learner.node))
    }
}
