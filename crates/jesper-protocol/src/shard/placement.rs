//! Where a shard's successors belong. Replicas approve a plan only if their own view of the pool and
//! their own probes and audits support it, so an owner cannot pick its replicas.

use jesper_types::{status::SuspicionReason, *};

use super::{
    LocalShard, has_lost_replica_majority, quota::measure_inherited_load, validation::REPLICA_MAJORITY,
};
use crate::{context::Context, message::ShardMessage};

const MAX_EXCLUDED_NODES: usize = 32;

impl LocalShard {
    /// Returns the other node of this replica's lab that placement allows to hold the shard.
    pub fn find_move_target(&self, context: &Context) -> Option<NodeId> {
        self.find_other_candidate(context, context.me.node)
    }

    pub fn find_other_candidate(&self, context: &Context, candidate: NodeId) -> Option<NodeId> {
        let Descriptor { owner, slot, .. } = self.descriptor();
        let is_excluded = |node: &NodeId| list_exclusions(&self.shard).iter().any(|(other, _)| other == node);
        let labs = context.membership.list_replica_candidates(owner, *slot, &is_excluded);
        let nodes = labs.into_iter().find(|nodes| nodes.contains(&candidate))?;
        nodes.into_iter().find(|node| *node != candidate)
    }

    pub fn request_move(&self, context: &mut Context, target: NodeId) {
        if let Some(signer) = self.get_quorum_head(context).map(|head| head.signer.node) {
            self.send_message(context, signer, ShardMessage::RequestMove(target));
        }
    }

    pub(super) fn handle_proposal(&mut self, context: &mut Context, from: NodeId, plan: &SealPlan) {
        let Some(member_index) = self.get_replica_index(context) else { return };
        // The probe of a node that does not exist would never end.
        let names_unknown_node = plan.excluded.iter().any(|entry| {
            !context.membership.is_known_node(&entry.0) && !list_exclusions(&self.shard).contains(entry)
        });
        if plan.shard != self.shard.id || plan.excluded.len() > MAX_EXCLUDED_NODES || names_unknown_node {
            return;
        }
        let mut is_supported = true;
        for (node, _) in plan.excluded.iter().filter(|entry| !list_exclusions(&self.shard).contains(entry)) {
            context.probe_node(*node);
            is_supported &= self.get_suspicion(context, node).is_some();
        }
        let current = &self.descriptor().replicas;
        if plan.is_split {
            is_supported &= plan.replicas == *current && self.is_below_shard_limit(context);
            let added_load = measure_inherited_load(self.get_log(context));
            is_supported = is_supported && context.admit_split(self.descriptor().owner, added_load);
        } else if plan.replicas == *current {
            is_supported &= self.is_reseal_due(context);
        } else {
            let placed = place_members(
                &context.membership,
                self.descriptor(),
                &plan.excluded,
                &plan.replicas.map(|member| member.node),
            );
            let is_placed = plan
                .replicas
                .iter()
                .all(|member| current.contains(member) || placed.contains(member))
                && current.iter().all(|member| plan.replicas.contains(member) || !placed.contains(member));
            is_supported &= is_placed
                || self
                    .list_minimal_repairs(context, &plan.excluded)
                    .iter()
                    .any(|(_, replicas)| *replicas == plan.replicas);
            is_supported &= !self.escapes_audit(context, plan);
            let mut additions = plan.replicas.iter().filter(|member| !current.contains(member));
            is_supported &= additions.any(|member| self.is_move_due(context, &member.node.lab));
        }
        if is_supported {
            let signature = context.key.sign(context.verifier.pool(), plan.clone()).signature;
            self.send_message(context, from, ShardMessage::Approve(Receipt { member_index, signature }));
        }
    }

    /// Returns whether `plan` moves a replica within its lab while an audit of it is unanswered, and repairs nothing.
    fn escapes_audit(&self, context: &Context, plan: &SealPlan) -> bool {
        let mut replaced = self.descriptor().replicas.iter().filter(|member| !plan.replicas.contains(member));
        let needs_repair = |member: &Member| {
            is_permanently_removed(context, member)
                || !context.membership.is_active(&member.node)
                || plan.excluded.iter().any(|(node, _)| *node == member.node)
        };
        !replaced.clone().any(needs_repair)
            && replaced.any(|Member { node, .. }| {
                context.peers.unanswered_audits.contains(&(self.shard.id, *node))
                    && plan.replicas.iter().any(|member| member.node.lab == node.lab)
            })
    }

    /// Returns whether an acceptance may end this shard. One never follows another.
    /// This node's lineage need not show a loss: a client may hold a forced certificate of a seal that also has a quorum.
    pub(super) fn permits_acceptance(&self, context: &Context) -> bool {
        self.shard.creation.as_ref().is_some_and(|creation| {
            let parent = context.shard_registry.get_shard(&creation.parent());
            !creation.is_acceptance(parent.as_ref().and_then(|parent| parent.creation.as_deref()))
        })
    }

    /// Reports suspected co-replicas to the writer. Without a writer, restores the copy count on learners.
    pub(super) fn monitor_replicas(&mut self, context: &mut Context) {
        let is_replica = self.get_replica_index(context).is_some();
        // Once few replicas remain, the other holders must restore the copy count themselves.
        let is_last_holder = !self.is_owner(context)
            && self.get_certified(context).is_some()
            && has_lost_replica_majority(context, self.descriptor());
        let signer = self.get_quorum_head(context).map(|head| head.signer.node);
        let Some(signer) = signer.filter(|_| is_replica || is_last_holder) else { return };
        // A stopped shard cannot seal a move, even if its last writer is up.
        let is_stopped = self.get_stop_refusal(context).is_some();
        let mut excluded = list_exclusions(&self.shard).to_vec();
        let mut is_degraded = false;
        for replica in self.descriptor().replicas {
            is_degraded |= is_permanently_removed(context, &replica)
                || is_stopped && !context.membership.is_active(&replica.node);
            self.probe_successors(context, replica.node);
            if let Some(reason) = self.get_suspicion(context, &replica.node) {
                is_degraded = true;
                excluded.push((replica.node, reason));
                if is_replica {
                    let report = ShardMessage::SuspicionReport { node: replica.node, reason };
                    self.send_message(context, signer, report);
                }
            }
        }
        if is_degraded {
            context.probe_node(signer);
        }
        if is_degraded && (is_stopped || context.is_down(&signer)) {
            self.invite_learners(context, excluded);
        }
    }

    /// Invites the nodes that placement selects without `excluded` and without the learners that have failed too.
    fn invite_learners(&self, context: &mut Context, mut excluded: Vec<(NodeId, SuspicionReason)>) {
        loop {
            let mut learners = place_members(&context.membership, self.descriptor(), &excluded, &[]);
            learners.retain(|member| !self.descriptor().replicas.contains(member));
            learners.iter().for_each(|learner| context.probe_node(learner.node));
            let suspicions = learners
                .iter()
                .filter_map(|learner| Some((learner.node, context.get_suspicion(&learner.node)?)));
            let failed = Vec::from_iter(suspicions.filter(|entry| !excluded.contains(entry)));
            if failed.is_empty() {
                learners.retain(|learner| learner.node != context.me.node);
                return learners
                    .iter()
                    .for_each(|learner| self.send_message(context, learner.node, ShardMessage::Learn));
            }
            excluded.extend(failed);
        }
    }

    /// Probes the nodes that would replace `replica` within its lab while it is down, so that the grace periods of a
    /// failed lab's nodes run together.
    pub(super) fn probe_successors(&self, context: &mut Context, replica: NodeId) {
        if !context.is_down(&replica) {
            return;
        }
        let Descriptor { owner, slot, .. } = self.descriptor();
        let is_skipped = |node: &NodeId| node.lab != replica.lab || *node == replica;
        for node in context.membership.list_replica_candidates(owner, *slot, &is_skipped).concat() {
            context.probe_silent_node(node);
        }
    }

    /// Shortens `excluded` to [`MAX_EXCLUDED_NODES`]. It first drops the entries that do not affect placement.
    pub(super) fn limit_exclusions(&self, context: &Context, excluded: &mut Vec<(NodeId, SuspicionReason)>) {
        let Descriptor { owner, slot, .. } = self.descriptor();
        while excluded.len() > MAX_EXCLUDED_NODES {
            let place_without = |omitted: Option<NodeId>| {
                let is_excluded =
                    |node: &NodeId| Some(*node) != omitted && excluded.iter().any(|(other, _)| other == node);
                context.membership.place_replicas(owner, *slot, &is_excluded)
            };
            let placed = place_without(None);
            let index = (0..excluded.len()).min_by_key(|&index| {
                let node = excluded[index].0;
                (self.descriptor().has_replica_node(&node), place_without(Some(node)) != placed)
            });
            excluded.remove(index.expect("the list is not empty"));
        }
    }

    pub(super) fn is_below_shard_limit(&self, context: &Context) -> bool {
        let shard_count = context.shard_registry.count_shards(&self.descriptor().owner);
        (shard_count as u64) < context.membership.limits().max_shards_per_owner
    }

    /// Returns the replica set with each of `additions` in place of a replica that is not `placed`:
    /// the one of its own lab, or else the least healthy one, or else one of its site.
    pub(super) fn substitute_replicas(
        &self,
        context: &Context,
        placed: &[Member],
        additions: &[Member],
    ) -> [Member; REPLICA_COUNT] {
        let mut replicas = self.descriptor().replicas;
        for addition in additions {
            let get_priority = |member: &Member| {
                let has_own_substitute = placed.iter().any(|other| other.node.lab == member.node.lab);
                let is_unhealthy = is_permanently_removed(context, member)
                    || context.peers.get_failed_since(&member.node).is_some()
                    || !context.membership.is_active(&member.node);
                let [site, added_site] =
                    [member, addition].map(|member| context.membership.get_site(&member.node.lab));
                (member.node.lab == addition.node.lab, !has_own_substitute, is_unhealthy, site == added_site)
            };
            if let Some(replaced) = replicas
                .iter_mut()
                .filter(|member| !placed.contains(member))
                .max_by_key(|member| get_priority(member))
            {
                *replaced = *addition;
            }
        }
        replicas
    }

    /// Returns the plan that keeps the remaining replicas and replaces those that are permanently removed. Three remaining
    /// replicas can approve an ordinary move later, so the plan then replaces none.
    pub(super) fn plan_forced_replacement(&self, context: &Context) -> Option<SealPlan> {
        let excluded = list_exclusions(&self.shard).to_vec();
        let mut replicas = Vec::from_iter(self.list_remaining_replicas(context));
        if replicas.len() >= REPLICA_MAJORITY {
            replicas = self.descriptor().replicas.to_vec();
        }
        for member in self.list_substitutes(context) {
            if replicas.iter().all(|replica| replica.node.lab != member.node.lab) {
                replicas.push(member);
            }
        }
        let replicas = *replicas.first_chunk::<REPLICA_COUNT>()?;
        let remaining_count =
            replicas.iter().filter(|member| !is_permanently_removed(context, member)).count();
        (remaining_count + 1 >= QUORUM_SIZE).then_some(SealPlan {
            shard: self.shard.id,
            is_split: false,
            replicas,
            excluded,
        })
    }

    /// Returns whether each of `replicas` is a current replica, or a node of a lab that a forced seal may select.
    pub(super) fn is_forced_placement(&self, context: &Context, replicas: &[Member]) -> bool {
        let substitutes = self.list_substitutes(context);
        replicas.iter().all(|Member { node, .. }| {
            self.descriptor().has_replica_node(node)
                || context.membership.is_known_node(node)
                    && substitutes.iter().any(|member| member.node.lab == node.lab)
        })
    }

    /// Lists the members that can replace permanently removed ones in a forced seal, in order of preference.
    fn list_substitutes(&self, context: &Context) -> Vec<Member> {
        let [preferred, suspected] = [list_exclusions(&self.shard), &[]]
            .map(|excluded| place_members(&context.membership, self.descriptor(), excluded, &[]));
        let mut substitutes = [preferred, suspected, self.descriptor().replicas.to_vec()].concat();
        substitutes.sort_by_key(|member| may_be_unknown_to_peers(context, &member.node));
        substitutes
    }
}

/// Returns the slot's replicas in rendezvous order, under their current incarnations. Among a lab's
/// candidates it selects one in `requested_nodes`, or else the current replica, or else the first.
pub(super) fn place_members(
    membership: &Membership,
    descriptor: &Descriptor,
    excluded: &[(NodeId, SuspicionReason)],
    requested_nodes: &[NodeId],
) -> Vec<Member> {
    let is_excluded = |node: &NodeId| excluded.iter().any(|(other, _)| other == node);
    let place_nodes = |is_excluded: &dyn Fn(&NodeId) -> bool| {
        let get_rank = |node: &NodeId| (!requested_nodes.contains(node), !descriptor.has_replica_node(node));
        let labs = membership.list_replica_candidates(&descriptor.owner, descriptor.slot, is_excluded);
        Vec::from_iter(labs.into_iter().filter_map(|nodes| nodes.into_iter().min_by_key(get_rank)))
    };
    let mut nodes = place_nodes(&is_excluded);
    if nodes.len() < REPLICA_COUNT {
        // In a pool with no spare lab, a suspected copy is better than a missing one.
        let is_placed = |node: &NodeId| nodes.iter().any(|placed| placed.lab == node.lab);
        let suspected = place_nodes(&is_placed);
        nodes.extend(suspected);
        nodes.truncate(REPLICA_COUNT);
    }
    let get_member = |node: NodeId| {
        let named = descriptor
            .replicas
            .iter()
            .find(|replica| replica.node == node)
            .map_or(0, |replica| replica.incarnation);
        Member { node, incarnation: membership.get_member(&node).incarnation.max(named) }
    };
    nodes.into_iter().map(get_member).collect()
}

/// Returns the nodes that the seal which created `shard` excluded from placement.
pub(super) fn list_exclusions(shard: &Shard) -> &[(NodeId, SuspicionReason)] {
    shard.creation.as_ref().map_or(&[], |succession| &succession.seal.excluded)
}

/// Returns whether `member` is retired or has a later incarnation, so that it never joins a quorum again.
pub fn is_permanently_removed(context: &Context, member: &Member) -> bool {
    is_removed_from(&context.membership, member)
}

pub(super) fn is_removed_from(membership: &Membership, member: &Member) -> bool {
    membership.is_retired(&member.node)
        || membership.get_member(&member.node).incarnation > member.incarnation
}

/// Returns whether only one of two conflicting node lists may have `node`. A verifier with the other list rejects a
/// forced seal that names it as a witness or a new replica.
pub(super) fn may_be_unknown_to_peers(context: &Context, node: &NodeId) -> bool {
    let is_in_first_list = |lab: &Lab| lab.get_first_list().nodes.iter().any(|entry| entry.key == node.key);
    context.tiers.root_conflict_labs.contains(&node.lab)
        && !context.membership.get_lab(&node.lab).is_some_and(is_in_first_list)
}
