//! The writer's side of splits, moves, group changes and acceptances of a loss. Only a move changes the replicas, and
//! first has learners copy the shard. All need three replicas' approvals before the seal.

use std::collections::{BTreeMap, btree_map::Entry};

use jesper_types::{status::SuspicionReason, wire::Refusal, *};

use super::{
    LocalShard,
    placement::MAX_EXCLUDED_NODES,
    validation::{REPLICA_MAJORITY, verify_approval},
};
use crate::{MILLISECOND, SECOND, context::Context, message::ShardMessage};

const REVIEW_INTERVAL: u64 = SECOND;
const ACTIVE_REVIEW_INTERVAL: u64 = 300 * MILLISECOND;
/// Every move adds a succession that the pool keeps, so a replica's lab can request one only this often per range.
const MOVE_REQUEST_INTERVAL: u64 = 24 * 3600 * SECOND;
const COMPLAINT_LIFETIME: u64 = 10 * SECOND;
/// After this long, learners that are ready join without waiting for the others.
const LEARNER_TIMEOUT: u64 = 5 * SECOND;
/// A move that is proposed in this many reviews without being approved gives way to splits and minimal repairs.
const REVIEWS_PER_MOVE_PROPOSAL: usize = 32;
/// The standby refreshes its index after this many updates, which bounds what a failover must copy.
const STANDBY_UPDATE_COUNT: u64 = 20_000;

#[derive(Default)]
pub(super) struct Reconfiguration {
    /// Per suspected node, the latest complaint of each member's lab.
    complaints: BTreeMap<NodeId, BTreeMap<LabId, (SuspicionReason, Timestamp)>>,
    learners: Vec<Member>,
    learners_chosen_at: Timestamp,
    /// The last counter at the previous review. A learner that has reached it is ready.
    reviewed_counter: Option<Counter>,
    reviewed_at: Timestamp,
    split_key: Option<Vec<u8>>,
    is_acceptance_requested: bool,
    /// The replica group that the shard is to join. An ordinary move then brings it to that group's replicas.
    next_group: Option<Slot>,
    proposal: Option<(SealPlan, Vec<Receipt>)>,
    /// The number of reviews that have proposed a move. An approved one ends the shard.
    move_proposal_count: usize,
    /// The node that a replica of the same lab has asked to be replaced by, or the substitute for a full learner.
    requested_node: Option<NodeId>,
    substituted_at: Timestamp,
    /// The standby and the update count at which it was last asked to refresh.
    standby: Option<(NodeId, u64)>,
}

impl LocalShard {
    /// Starts a split before `key`, or at the median.
    pub fn request_split(&mut self, context: &Context, key: Option<Vec<u8>>) -> Result<(), Refusal> {
        let hint = self.select_writer(context);
        let writer = self.role.as_writer_mut().ok_or(Refusal::NotWriter { hint })?;
        let range = &self.shard.descriptor.range;
        let is_inside =
            |key: &Vec<u8>| range.contains(key) && *key != range.start && key.len() <= MAX_TREE_KEY_BYTES;
        let key = key.or_else(|| context.ledger.find_median_key(&self.shard.id)).filter(is_inside);
        writer.reconfiguration.split_key =
            Some(key.ok_or(Refusal::Invalid("the split key must lie strictly inside the shard".into()))?);
        writer.reconfiguration.reviewed_at = 0;
        self.is_below_shard_limit(context)
            .then_some(())
            .ok_or(Refusal::QuotaExceeded("the lab has reached max_shards_per_owner".into()))
    }

    /// Starts the seal that accepts the possible losses in this shard's lineage.
    pub fn request_acceptance(&mut self, context: &Context) -> Result<(), Refusal> {
        if !self.permits_acceptance(context) {
            return Err(Refusal::Invalid("the shard's lineage has no unaccepted loss".into()));
        }
        let hint = self.select_writer(context);
        let state = &mut self.role.as_writer_mut().ok_or(Refusal::NotWriter { hint })?.reconfiguration;
        (state.is_acceptance_requested, state.reviewed_at) = (true, 0);
        Ok(())
    }

    pub fn request_group_change(&mut self, group: Slot) {
        if let Some(writer) = self.role.as_writer_mut().filter(|_| group != self.shard.descriptor.slot) {
            (writer.reconfiguration.next_group, writer.reconfiguration.reviewed_at) = (Some(group), 0);
        }
    }

    /// Returns whether this node, as the writer, is bringing the shard to other replicas.
    pub fn is_moving(&self, context: &Context) -> bool {
        self.role.as_writer().into_iter().map(|writer| &writer.reconfiguration).any(|state| {
            state.next_group.is_some() || state.learners.iter().any(|learner| !context.is_down(&learner.node))
        })
    }

    pub(super) fn list_learners(&self) -> Vec<NodeId> {
        self.role
            .as_writer()
            .into_iter()
            .flat_map(|writer| &writer.reconfiguration.learners)
            .map(|member| member.node)
            .collect()
    }

    pub(super) fn list_full_learners(&self) -> Vec<NodeId> {
        let learners = self.role.as_writer().into_iter().flat_map(|writer| &writer.reconfiguration.learners);
        learners.filter(|learner| self.has_full_disk(learner)).map(|learner| learner.node).collect()
    }

    pub(super) fn handle_complaint(
        &mut self,
        context: &mut Context,
        from: NodeId,
        node: NodeId,
        reason: SuspicionReason,
    ) {
        if !context.membership.is_known_node(&node) {
            return;
        }
        context.probe(node);
        if let Some(writer) = self.role.as_writer_mut().filter(|_| from.lab != context.me.node.lab) {
            writer
                .reconfiguration
                .complaints
                .entry(node)
                .or_default()
                .insert(from.lab, (reason, context.now));
        } else if from.lab == self.descriptor().owner
            // Only a replica with a vote can approve the exclusion that its complaint causes.
            && self.get_replica_index(context).is_some()
            && let Some(reason) = context.get_suspicion(&node)
        {
            self.send(context, from, ShardMessage::Complaint { node, reason });
        }
    }

    pub(super) fn handle_move_request(&mut self, context: &mut Context, from: NodeId, node: NodeId) {
        context.move_request_times.retain(|_, time| context.now.abs_diff(*time) < MOVE_REQUEST_INTERVAL);
        if let Some(writer) = self.role.as_writer_mut()
            && self.shard.descriptor.has_replica_node(&from)
            && node.lab == from.lab
            && let Entry::Vacant(entry) =
                context.move_request_times.entry((self.shard.descriptor.range.start.clone(), from.lab))
        {
            entry.insert(context.now);
            writer.reconfiguration.requested_node = Some(node);
        }
    }

    pub(super) fn handle_approval(&mut self, context: &Context, approval: Receipt) {
        if let Some((plan, approvals)) =
            self.role.as_writer_mut().and_then(|writer| writer.reconfiguration.proposal.as_mut())
            && let Err(index) =
                approvals.binary_search_by_key(&approval.member_index, |known| known.member_index)
            && approvals.len() < REPLICA_MAJORITY
            && verify_approval(context, &self.shard.descriptor, plan, &approval).is_ok()
        {
            approvals.insert(index, approval);
        }
    }

    /// Returns the seal once a plan is approved.
    pub(super) fn advance_reconfiguration(&mut self, context: &mut Context) -> Option<Seal> {
        let writer = self.role.as_writer_mut().filter(|_| !context.is_stopping)?;
        let (term, update_count) = (writer.term, writer.update_count);
        let state = &mut writer.reconfiguration;
        if let Some((plan, approvals)) =
            state.proposal.take_if(|(_, approvals)| approvals.len() >= REPLICA_MAJORITY)
        {
            let split_key = state.split_key.take().filter(|_| plan.is_split);
            let is_reseal = !plan.is_split && plan.replicas == self.shard.descriptor.replicas;
            let group = state.next_group.filter(|_| is_reseal && !state.is_acceptance_requested);
            let mut successors = self.build_successors(context, term, &plan, split_key);
            successors[0].slot = group.unwrap_or(successors[0].slot);
            return Some(Seal { successors, excluded: plan.excluded, approvals, forced: None });
        }
        let interval = if state.learners.is_empty() && state.proposal.is_none() {
            REVIEW_INTERVAL
        } else {
            ACTIVE_REVIEW_INTERVAL
        };
        if context.poll_interval(&mut state.reviewed_at, interval) {
            let mut state = std::mem::take(state);
            self.refresh_standby(context, &mut state, update_count);
            let plan = self.select_plan(context, &mut state);
            state.proposal.take_if(|(proposed, _)| Some(&*proposed) != plan.as_ref());
            if let Some(plan) = plan {
                self.send_to_peers(context, &ShardMessage::Propose(Box::new(plan.clone())));
                state.proposal.get_or_insert((plan, Vec::new()));
            }
            self.role.as_writer_mut()?.reconfiguration = state;
        }
        None
    }

    /// Returns the descriptors for a seal that is the next commit, in `term`.
    pub(super) fn build_successors(
        &self,
        context: &mut Context,
        term: Term,
        plan: &SealPlan,
        split_key: Option<Vec<u8>>,
    ) -> Vec<Descriptor> {
        let Descriptor { owner, range, slot, .. } = self.descriptor().clone();
        let counter = Counter { term, sequence: self.get_state(context).next_sequence() };
        let ranges = match split_key {
            Some(key) => vec![
                KeyRange { start: range.start, end: Some(key.clone()) },
                KeyRange { start: key, end: range.end },
            ],
            None => vec![range],
        };
        let build_descriptor = |range| {
            let origin = Origin {
                parent: self.shard.id,
                counter,
                tree_root: context.ledger.compute_restricted_root(&self.shard.id, &range),
            };
            Descriptor { owner, range, slot, replicas: plan.replicas, origin: Some(origin) }
        };
        ranges.into_iter().map(build_descriptor).collect()
    }

    fn select_plan(&self, context: &mut Context, state: &mut Reconfiguration) -> Option<SealPlan> {
        let move_plan = self.plan_move(context, state);
        state.move_proposal_count += usize::from(move_plan.is_some());
        let is_undelayed = |member: &Member| {
            state.learners.contains(member) && self.compute_move_delay(context, &member.node.lab) == 0
        };
        if state.move_proposal_count < REVIEWS_PER_MOVE_PROPOSAL
            && move_plan.as_ref().is_some_and(|plan| plan.replicas.iter().any(is_undelayed))
        {
            return move_plan;
        }
        if state.is_acceptance_requested {
            return Some(self.plan_with_same_replicas(false));
        }
        // Restarted replicas approve a delayed move later, and a split must not wait for that.
        let group_plan = state.next_group.map(|_| self.plan_with_same_replicas(false));
        self.plan_split(context, state).or(move_plan).or(group_plan)
    }

    fn plan_move(&self, context: &mut Context, state: &mut Reconfiguration) -> Option<SealPlan> {
        let excluded = self.collect_exclusions(context, state);
        if let Some(node) = self.find_substitute_learner(context, &state.learners)
            && context.poll_interval(&mut state.substituted_at, LEARNER_TIMEOUT)
        {
            state.requested_node = Some(node);
        }
        state.requested_node.take_if(|node| context.is_down(node));
        let placed = self.place_members(context, &excluded, state.requested_node.as_slice());
        let repair = self.select_minimal_repair(context, state, &excluded);
        let placed = repair.map_or(placed, |(addition, _)| vec![addition]);
        let learners: Vec<_> = placed
            .iter()
            .copied()
            .filter(|member| {
                !self.descriptor().replicas.contains(member) && self.is_move_due(context, &member.node.lab)
            })
            .collect();
        // A lab that keeps changing its member must not postpone the timeout.
        if !learners.iter().map(|new| new.node.lab).eq(state.learners.iter().map(|old| old.node.lab)) {
            state.learners_chosen_at = context.now;
        }
        state.learners = learners;
        let target = std::mem::replace(&mut state.reviewed_counter, self.get_certified_counter(context));
        let mut ready = Vec::new();
        for learner in &state.learners {
            context.probe(learner.node);
            if !context.is_down(&learner.node) {
                self.send(context, learner.node, ShardMessage::Learn);
                self.send_probe(context, learner.node);
                ready.extend(
                    self.get_report(learner)
                        .filter(|report| target.is_some() && report.get_last_counter() >= target)
                        .map(|_| *learner),
                );
            }
        }
        let is_complete = ready.len() == state.learners.len()
            || context.has_elapsed(state.learners_chosen_at, LEARNER_TIMEOUT);
        let replicas = repair
            .map_or_else(|| self.substitute_replicas(context, &placed, &ready), |(_, replicas)| replicas);
        (is_complete && !ready.is_empty()).then_some(SealPlan {
            shard: self.shard.id,
            is_split: false,
            replicas,
            excluded,
        })
    }

    /// Cycles through the ordinary plan, for which it returns `None`, and the minimal repairs.
    fn select_minimal_repair(
        &self,
        context: &Context,
        state: &Reconfiguration,
        excluded: &[(NodeId, SuspicionReason)],
    ) -> Option<(Member, [Member; REPLICA_COUNT])> {
        let attempt_index = (state.move_proposal_count / REVIEWS_PER_MOVE_PROPOSAL).checked_sub(1)?;
        let mut repairs = self.list_minimal_repairs(context, excluded);
        repairs.retain(|(addition, _)| !context.is_down(&addition.node));
        repairs.get(attempt_index % (repairs.len() + 1)).copied()
    }

    fn plan_split(&self, context: &Context, state: &mut Reconfiguration) -> Option<SealPlan> {
        let limits = context.membership.limits();
        let summary = context.ledger.get_summary(&self.shard.id);
        let is_due = summary.live_count > limits.split_record_count
            || summary.byte_count > limits.split_byte_count
            || self.write_load.split_key.is_some();
        if is_due && state.split_key.is_none() {
            state.split_key =
                self.write_load.split_key.clone().or_else(|| context.ledger.find_median_key(&self.shard.id));
        }
        // A split would discard the transfers that are in progress.
        let is_moving = state.learners.iter().any(|learner| !context.is_down(&learner.node))
            && !context.has_elapsed(state.learners_chosen_at, LEARNER_TIMEOUT);
        (state.split_key.is_some() && !(is_due && is_moving) && self.is_below_shard_limit(context))
            .then(|| self.plan_with_same_replicas(true))
    }

    fn plan_with_same_replicas(&self, is_split: bool) -> SealPlan {
        let (replicas, excluded) = (self.descriptor().replicas, self.list_exclusions().to_vec());
        SealPlan { shard: self.shard.id, is_split, replicas, excluded }
    }

    /// Returns the nodes that three replicas suspect, and the earlier exclusions that still apply.
    /// The writer's own suspicion does not count, because three replicas must approve the plan.
    fn collect_exclusions(
        &self,
        context: &mut Context,
        state: &mut Reconfiguration,
    ) -> Vec<(NodeId, SuspicionReason)> {
        for Member { node, .. } in self.descriptor().replicas.iter().chain(&state.learners) {
            if let Some(reason) = context.get_suspicion(node) {
                self.send_to_peers(context, &ShardMessage::Complaint { node: *node, reason });
            }
        }
        let mut excluded: BTreeMap<_, _> = self.list_exclusions().iter().copied().collect();
        state.complaints.retain(|node, complaints| {
            // Complaints about a learner stop once it is excluded, so they last for as long as it is down.
            complaints.retain(|_, (_, time)| {
                context.is_down(node) || !context.has_elapsed(*time, COMPLAINT_LIFETIME)
            });
            if complaints.len() >= REPLICA_MAJORITY {
                let audit_count =
                    complaints.values().filter(|(reason, _)| *reason == SuspicionReason::FailedAudit).count();
                excluded.entry(*node).or_insert(if audit_count > 1 {
                    SuspicionReason::FailedAudit
                } else {
                    SuspicionReason::Unreachable
                });
            }
            !complaints.is_empty()
        });
        excluded.retain(|node, reason| {
            context.probe(*node);
            let has_returned = *reason == SuspicionReason::Unreachable && context.liveness.has_answered(node);
            context.membership.is_active(node) && !has_returned
        });
        excluded.into_iter().take(MAX_EXCLUDED_NODES).collect()
    }

    fn refresh_standby(&self, context: &mut Context, state: &mut Reconfiguration, update_count: u64) {
        if context.ledger.get_summary(&self.shard.id).live_count.max(update_count) < STANDBY_UPDATE_COUNT {
            return;
        }
        let mut writers = context.membership.list_writers(self.descriptor()).into_iter();
        let Some(standby) = writers.find(|node| *node != context.me.node && !context.is_down(node)) else {
            return;
        };
        if state
            .standby
            .is_none_or(|(node, count)| node != standby || update_count - count >= STANDBY_UPDATE_COUNT)
        {
            state.standby = Some((standby, update_count));
            self.send(context, standby, ShardMessage::Learn);
        }
    }
}
