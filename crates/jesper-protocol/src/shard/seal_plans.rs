//! The writer's side of splits, moves, group changes and acceptances of a loss. Only a move changes the replicas, and
//! first has learners copy the shard. All need three replicas' approvals before the seal.

use jesper_types::{status::SuspicionReason, wire::Refusal, *};

use super::{
    LocalShard,
    placement::{list_exclusions, place_members},
    reconfiguration::{ApprovedPlan, Reconfiguration, STANDBY_UPDATE_COUNT},
    validation::verify_approval,
};
use crate::{SECOND, context::Context, message::ShardMessage};

/// Every move adds a succession that the pool keeps, so a replica's lab can request one only this often per range.
const MOVE_REQUEST_INTERVAL: u64 = 24 * 3600 * SECOND;
const MIN_BALANCING_TERM_DURATION: u64 = 60 * SECOND;
const MIN_IDLE_DURATION: u64 = 5 * SECOND;

impl LocalShard {
    /// Starts a split before `key`, or at the median.
    pub fn request_split(&mut self, context: &Context, key: Option<Vec<u8>>) -> Result<(), Refusal> {
        let hint = self.select_writer(context);
        let writer = self.role.as_writer_mut().ok_or(Refusal::NotWriter { hint })?;
        let range = &self.shard.descriptor.range;
        let is_inside =
            |key: &Vec<u8>| range.contains(key) && *key != range.start && key.len() <= MAX_TREE_KEY_BYTES;
        let key = key.or_else(|| context.ledger.find_median_key(&self.shard.id)).filter(is_inside);
        let key = key.ok_or(Refusal::Invalid("the split key must lie strictly inside the shard".into()))?;
        writer.reconfiguration.request_split(key);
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
        self.role.as_writer_mut().ok_or(Refusal::NotWriter { hint })?.reconfiguration.request_acceptance();
        Ok(())
    }

    pub fn require_writer_role(&self, context: &Context) -> Result<(), Refusal> {
        self.role
            .is_writer()
            .then_some(())
            .ok_or_else(|| Refusal::NotWriter { hint: self.select_writer(context) })
    }

    pub fn get_requested_group(&self) -> Option<ReplicaGroupId> {
        self.role.as_writer()?.reconfiguration.next_group()
    }

    pub fn request_group_change(&mut self, group: ReplicaGroupId) {
        if let Some(writer) = self.role.as_writer_mut().filter(|_| group != self.shard.descriptor.slot) {
            writer.reconfiguration.request_group(group);
        }
    }

    /// Returns whether this node, as the writer, is bringing the shard to other replicas.
    pub fn is_moving(&self, context: &Context) -> bool {
        self.role
            .as_writer()
            .is_some_and(|writer| writer.reconfiguration.is_moving(|node| context.is_down(node)))
    }

    pub(super) fn list_learners(&self) -> Vec<NodeId> {
        self.role
            .as_writer()
            .into_iter()
            .flat_map(|writer| writer.reconfiguration.learners())
            .map(|member| member.node)
            .collect()
    }

    pub(super) fn list_full_learners(&self) -> Vec<NodeId> {
        let learners = self.role.as_writer().into_iter().flat_map(|writer| writer.reconfiguration.learners());
        learners.filter(|learner| self.reports.has_full_disk(learner)).map(|learner| learner.node).collect()
    }

    pub(super) fn handle_suspicion_report(
        &mut self,
        context: &mut Context,
        from: NodeId,
        node: NodeId,
        reason: SuspicionReason,
    ) {
        if !context.membership.is_known_node(&node) {
            return;
        }
        context.probe_node(node);
        if let Some(writer) = self.role.as_writer_mut().filter(|_| from.lab != context.me.node.lab) {
            writer.reconfiguration.add_suspicion_report(context.now, from.lab, node, reason);
        } else if from.lab == self.descriptor().owner
            // Only a replica that counts in quorums can approve the exclusion that its suspicion report causes.
            && self.get_replica_index(context).is_some()
            && let Some(reason) = self.get_suspicion(context, &node)
        {
            self.send_message(context, from, ShardMessage::SuspicionReport { node, reason });
        }
    }

    pub(super) fn handle_move_request(&mut self, context: &mut Context, from: NodeId, node: NodeId) {
        // The writer after a failover does not know the day's moves, and would grant every request that the last one refused.
        let follows_failover = self.role.as_writer().is_some_and(|writer| {
            self.shard.base().is_some_and(|base| base.counter.term != writer.term)
                && !context.has_elapsed(writer.started_at, MIN_BALANCING_TERM_DURATION)
        });
        // A small replica frees too little space to pay for its seal, which delays writes and outdates every reader's route.
        let is_idle = context.has_spare_cpu()
            && context.budgets.written_at.is_none_or(|time| context.has_elapsed(time, MIN_IDLE_DURATION));
        if self.shard.descriptor.has_replica_node(&from)
            && node.lab == from.lab
            && !follows_failover
            && (is_idle
                || context.ledger.get_summary(&self.shard.id).byte_count
                    > context.membership.limits().split_byte_count / 4)
        {
            self.request_replica_move(context, node);
        }
    }

    /// Returns whether no replica of `lab` has moved within its lab in the last [`MOVE_REQUEST_INTERVAL`].
    pub fn admits_move_request(&self, context: &Context, lab: &LabId) -> bool {
        let time = context.budgets.move_request_times.get(&(self.descriptor().range.start.clone(), *lab));
        time.is_none_or(|time| context.has_elapsed(*time, MOVE_REQUEST_INTERVAL))
    }

    /// As the writer, starts to replace the replica in the lab of `node` by `node`, if that lab's limit allows it.
    pub fn request_replica_move(&mut self, context: &mut Context, node: NodeId) {
        if self.admits_move_request(context, &node.lab)
            && let Some(writer) = self.role.as_writer_mut()
        {
            let times = &mut context.budgets.move_request_times;
            times.retain(|_, time| context.now.abs_diff(*time) < MOVE_REQUEST_INTERVAL);
            times.insert((self.shard.descriptor.range.start.clone(), node.lab), context.now);
            writer.reconfiguration.request_node(node);
        }
    }

    pub(super) fn handle_approval(&mut self, context: &Context, approval: Receipt) {
        let Some(writer) = self.role.as_writer_mut() else { return };
        writer.reconfiguration.add_approval(approval, |plan, approval| {
            verify_approval(context, &self.shard.descriptor, plan, approval).is_ok()
        });
    }

    /// Returns the seal once a plan is approved.
    pub(super) fn advance_reconfiguration(&mut self, context: &mut Context) -> Option<Seal> {
        let writer = self.role.as_writer_mut().filter(|_| !context.is_stopping)?;
        let (term, update_count) = (writer.term, writer.update_count);
        let state = &mut writer.reconfiguration;
        // Otherwise a writer that has missed a revocation could move to replicas that have missed it too.
        let is_checked = context.now < context.get_membership_check_expiry(&self.shard.descriptor);
        if is_checked
            && let Some(ApprovedPlan { plan, approvals, split_key, group }) =
                state.take_approved_plan(&self.shard.descriptor.replicas)
        {
            let mut successors = self.build_successors(context, term, &plan, split_key);
            successors[0].slot = group.unwrap_or(successors[0].slot);
            return Some(Seal { successors, excluded: plan.excluded, approvals, forced: None });
        }
        if state.poll_review(context.now) {
            let mut state = std::mem::take(state);
            self.refresh_standby(context, &mut state, update_count);
            let plan = self.select_plan(context, &mut state);
            if let Some(plan) = &plan {
                context.poll_membership_check(&self.shard.descriptor);
                self.send_to_peers(context, &ShardMessage::Propose(Box::new(plan.clone())));
            }
            state.set_proposal(plan);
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
        if move_plan.is_some() {
            state.record_move_proposal();
        }
        let is_undelayed = |member: &Member| {
            state.learners().contains(member) && self.compute_move_delay(context, &member.node.lab) == 0
        };
        if state.get_repair_attempt_index().is_none()
            && move_plan.as_ref().is_some_and(|plan| plan.replicas.iter().any(is_undelayed))
        {
            return move_plan;
        }
        if state.is_acceptance_requested() {
            return Some(self.plan_with_same_replicas(false));
        }
        // Restarted replicas approve a delayed move later, and a split must not wait for that.
        let group_plan = state.next_group().map(|_| self.plan_with_same_replicas(false));
        let (split_plan, other_plan) = (self.plan_split(context, state), move_plan.or(group_plan));
        // Replicas on which the owner is past its load limit approve no split, and only a move lowers that load.
        if self.lacks_replica_space(context) { other_plan.or(split_plan) } else { split_plan.or(other_plan) }
    }

    fn plan_move(&self, context: &mut Context, state: &mut Reconfiguration) -> Option<SealPlan> {
        let excluded = self.collect_exclusions(context, state);
        let substitute = self.find_substitute_learner(context, state.learners());
        let requested_node =
            state.select_requested_node(context.now, substitute, |node| context.is_down(node));
        let placed =
            place_members(&context.membership, self.descriptor(), &excluded, requested_node.as_slice());
        let repair = self.select_minimal_repair(context, state, &excluded);
        let placed = repair.map_or(placed, |(addition, _)| vec![addition]);
        let learners: Vec<_> = placed
            .iter()
            .copied()
            .filter(|member| {
                !self.descriptor().replicas.contains(member) && self.is_move_due(context, &member.node.lab)
            })
            .collect();
        state.set_learners(context.now, learners);
        // A learner that has not crossed the term start cannot replay the new commits, and the successor would wait for it.
        let target = state.replace_learner_target(self.get_certified_counter(context));
        let target = target.filter(|counter| Some(counter.term) == self.get_writer_term());
        let mut ready = Vec::new();
        for learner in state.learners() {
            context.probe_node(learner.node);
            if !context.is_down(&learner.node) {
                self.send_message(context, learner.node, ShardMessage::Learn);
                self.send_probe(context, learner.node);
                ready.extend(
                    self.reports
                        .get(learner)
                        .filter(|report| target.is_some() && report.get_last_counter() >= target)
                        .map(|_| *learner),
                );
            }
        }
        let is_complete = ready.len() == state.learners().len() || state.have_learners_timed_out(context.now);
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
        let attempt_index = state.get_repair_attempt_index()?;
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
        let find_key =
            || self.write_load.split_key.clone().or_else(|| context.ledger.find_median_key(&self.shard.id));
        (state.poll_split(context.now, is_due, find_key, |node| context.is_down(node))
            && self.is_below_shard_limit(context))
        .then(|| self.plan_with_same_replicas(true))
    }

    fn plan_with_same_replicas(&self, is_split: bool) -> SealPlan {
        let (replicas, excluded) = (self.descriptor().replicas, list_exclusions(&self.shard).to_vec());
        SealPlan { shard: self.shard.id, is_split, replicas, excluded }
    }

    /// Returns the nodes that three replicas suspect, and the earlier exclusions that still apply.
    /// The writer's own suspicion does not count, because three replicas must approve the plan.
    fn collect_exclusions(
        &self,
        context: &mut Context,
        state: &mut Reconfiguration,
    ) -> Vec<(NodeId, SuspicionReason)> {
        self.descriptor().replicas.iter().for_each(|replica| self.probe_successors(context, replica.node));
        for Member { node, .. } in self.descriptor().replicas.iter().chain(state.learners()) {
            if let Some(reason) = context.get_suspicion(node) {
                self.send_to_peers(context, &ShardMessage::SuspicionReport { node: *node, reason });
            }
        }
        let mut excluded =
            state.collect_suspects(context.now, |node| context.peers.get_failed_since(node).is_some());
        // An earlier exclusion keeps its reason.
        excluded.extend(list_exclusions(&self.shard).iter().copied());
        excluded.retain(|node, reason| {
            context.probe_node(*node);
            let has_returned = *reason == SuspicionReason::Unreachable
                && context.peers.liveness.has_answered(node)
                && context.peers.get_failed_since(node).is_none()
                && self.reports.find_full_replica(self.descriptor(), node).is_none();
            context.membership.is_active(node) && !has_returned
        });
        let mut excluded = Vec::from_iter(excluded);
        self.limit_exclusions(context, &mut excluded);
        excluded
    }

    fn refresh_standby(&self, context: &mut Context, state: &mut Reconfiguration, update_count: u64) {
        if context.ledger.get_summary(&self.shard.id).live_count.max(update_count) < STANDBY_UPDATE_COUNT {
            return;
        }
        let mut writers = context.membership.list_writers(self.descriptor()).into_iter();
        let Some(standby) = writers.find(|node| *node != context.me.node && !context.is_down(node)) else {
            return;
        };
        if state.poll_standby_refresh(standby, update_count) {
            self.send_message(context, standby, ShardMessage::Learn);
        }
    }
}
