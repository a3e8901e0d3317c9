//! Decides which shards this node holds: opens them, replaces sealed ones by their successors, and
//! drops surplus copies.

use std::{collections::BTreeMap, sync::Arc};

use jesper_types::{
    fault_injection::{Rule, is_enforced},
    wire::*,
    *,
};

use super::{Core, invitations::Invitations, removed_labs::is_erased};
use crate::{
    MILLISECOND, SECOND,
    message::{LineageRequest, PeerMessage},
    shard::LocalShard,
};

const LINEAGE_REQUEST_INTERVAL: u64 = 300 * MILLISECOND;
const MAX_LINEAGE_REQUESTS_PER_LAB: usize = 256;
const RETIREMENT_NOTICE_INTERVAL: u64 = SECOND;
const SEAL_REQUEST_TIMEOUT: u64 = 10 * SECOND;

#[derive(Default)]
pub(super) struct Lifecycle {
    /// The membership and liveness generation for which writers were last assigned.
    reviewed: Option<(Arc<Membership>, u64)>,
    /// Per lab that was asked, so that one which never answers delays no request to another.
    lineage_requests: BTreeMap<LabId, BTreeMap<ShardId, Timestamp>>,
    pub invitations: Invitations,
    seal_requests: Vec<SealRequest>,
    retirement_notice_times: BTreeMap<NodeId, Timestamp>,
    has_new_forced_seal: bool,
}

/// A request for a split or an acceptance that waits for the seal of `shard`.
struct SealRequest {
    shard: ShardId,
    token: u64,
    is_split: bool,
    received_at: Timestamp,
}

impl Core {
    /// Returns whether a forced seal may have lost data of this node's lab since the last call.
    pub fn take_possible_loss(&mut self) -> bool {
        std::mem::take(&mut self.lifecycle.has_new_forced_seal)
    }

    /// Sends a retired `node` that tried to connect the list or removal that retires it. It gets no gossip, so retired
    /// replicas would otherwise keep serving a shard that a forced seal has ended.
    pub fn notify_retired_node(&mut self, node: NodeId) {
        let notified_at = self.lifecycle.retirement_notice_times.entry(node).or_default();
        if self.context.poll_interval(notified_at, RETIREMENT_NOTICE_INTERVAL) {
            let mut updates = self.context.membership.list_missing_updates(&MembershipDigest::default());
            let names_node = |list: &NodeList| list.nodes.iter().any(|entry| entry.key == node.key);
            let is_removed = self.context.membership.get_lab(&node.lab).is_some_and(|lab| lab.is_removed());
            // A removal verifies only with its sponsors' admissions and root key rotations.
            updates.retain(|update| match update {
                MembershipUpdate::NodeList(list) => {
                    names_node(list) || is_removed && !list.rotations.is_empty()
                }
                update => is_removed && update.get_decision().is_some(),
            });
            crate::gossip::send_updates(&mut self.context, [node], &updates);
        }
    }

    pub(super) fn wait_for_seal(&mut self, shard: ShardId, token: u64, is_split: bool) {
        self.lifecycle.seal_requests.push(SealRequest {
            shard,
            token,
            is_split,
            received_at: self.context.now,
        });
    }

    /// Sets the number of CPU cores that the process may use.
    pub fn set_core_count(&mut self, core_count: usize) {
        self.context.machine.core_count = core_count.try_into().unwrap_or(u16::MAX);
    }

    /// Sets the mean time by which the event loop wakes late, in microseconds. Writers leave a machine where it is long.
    pub fn set_wake_delay(&mut self, wake_delay: u64) {
        self.context.machine.wake_delay = wake_delay;
    }

    /// Makes `shard` join another replica group, if this node is its writer.
    pub fn request_group_change(&mut self, shard: &ShardId, group: ReplicaGroupId) {
        if let Some(local) = self.shards.get_mut(shard) {
            local.request_group_change(group);
        }
    }

    pub(super) fn open_stored_shards(&mut self) {
        for id in self.context.ledger.list_shards() {
            if let Some(shard) = self.context.shard_registry.get_shard(&id) {
                self.open_shard(&shard);
            }
        }
        self.activate_successions();
        self.shards.values().for_each(|local| local.erase_values_at_start(&mut self.context));
    }

    pub(super) fn open_shard(&mut self, shard: &Arc<Shard>) -> &mut LocalShard {
        self.dirty.insert(shard.id);
        self.shards.entry(shard.id).or_insert_with(|| {
            self.ages.open_shard(&mut self.context, shard);
            LocalShard::open(&mut self.context, &self.gossip, shard.clone())
        })
    }

    pub(super) fn request_lineage(&mut self, from: NodeId, id: ShardId) {
        self.send_lineage_request(from, LineageRequest::from_id(id));
    }

    pub(super) fn send_lineage_request(&mut self, from: NodeId, request: LineageRequest) {
        let requests = self.lifecycle.lineage_requests.entry(from.lab).or_default();
        // The requests that continue from one known shard would mostly get the same page.
        let id = request.known_ids.first().copied().unwrap_or(request.shard);
        if requests.len() < MAX_LINEAGE_REQUESTS_PER_LAB && !requests.contains_key(&id) {
            requests.insert(id, self.context.now);
            self.context.send_message(from, PeerMessage::RequestLineage(request));
        }
    }

    /// Applies the successions that the directory has gained. They are ordered parents first.
    pub(super) fn activate_successions(&mut self) {
        for succession in std::mem::take(&mut self.context.new_successions) {
            self.lifecycle.has_new_forced_seal |=
                succession.is_forced() && succession.seal.successors[0].owner == self.context.me.node.lab;
            let get_shard =
                |descriptor: &Descriptor| self.context.shard_registry.get_shard(&descriptor.compute_id());
            let successors: Vec<_> = succession.seal.successors.iter().filter_map(get_shard).collect();
            if let Some(parent) = self.shards.remove(&succession.parent()) {
                self.replace_parent(parent, &succession, &successors);
            } else {
                // A dropped index leaves its promises.
                LocalShard::delete_metadata(&mut self.context, &succession.parent());
            }
            self.assign_roles(&successors);
        }
    }

    /// Returns whether [`Self::review_shards`] has roles to assign or requests to expire.
    pub(super) fn is_review_due(&self) -> bool {
        let is_current = |(membership, generation): &(Arc<Membership>, u64)| {
            Arc::ptr_eq(membership, &self.context.membership)
                && *generation == self.context.peers.liveness.generation
        };
        !self.lifecycle.reviewed.as_ref().is_some_and(is_current)
            || !self.lifecycle.lineage_requests.is_empty()
    }

    pub(super) fn review_shards(&mut self) {
        self.context.announce_second_seals();
        self.erase_removed_labs();
        let context = &mut self.context;
        self.lifecycle.lineage_requests.retain(|_, requests| {
            requests.retain(|_, time| !context.has_elapsed(*time, LINEAGE_REQUEST_INTERVAL));
            !requests.is_empty()
        });
        self.lifecycle.invitations.remove_expired(context);
        let is_expired =
            |request: &mut SealRequest| context.has_elapsed(request.received_at, SEAL_REQUEST_TIMEOUT);
        for request in Vec::from_iter(self.lifecycle.seal_requests.extract_if(.., is_expired)) {
            context.send_refusal(
                request.token,
                Refusal::OutcomeUnknown("the seal has not been certified yet".into()),
            );
        }
        for (id, local) in
            self.shards.extract_if(.., |_, local| local.is_surplus(context)).collect::<Vec<_>>()
        {
            local.drop_copy(context);
            self.ages.replace_shard(&mut context.ledger, &id, &[]);
        }
        let previous =
            self.lifecycle.reviewed.replace((context.membership.clone(), context.peers.liveness.generation));
        let has_new_membership =
            previous.as_ref().is_none_or(|(membership, _)| !Arc::ptr_eq(membership, &context.membership));
        let mut shards = Vec::new();
        if has_new_membership {
            shards.extend(
                context
                    .membership
                    .list_first_descriptors()
                    .filter_map(|first| context.shard_registry.get_shard(&first.compute_id())),
            );
        }
        if has_new_membership
            || previous.is_some_and(|(_, generation)| generation != context.peers.liveness.generation)
        {
            self.timers.active_at = context.now;
            shards.extend(context.shard_registry.list_shards(&context.me.node.lab, &KeyRange::full()));
        }
        self.assign_roles(&shards);
        self.review_assigned_groups();
    }

    /// Returns the nodes of this node's lab that are not retired.
    pub(super) fn list_lab_nodes(&self) -> Vec<NodeId> {
        let shard = self.context.shard_registry.find_shard(&self.context.me.node.lab, &[]);
        shard.map_or_else(Vec::new, |shard| self.context.membership.list_writers(&shard.descriptor))
    }

    /// Updates the roles in the groups that have a new assigned writer.
    pub(super) fn review_assigned_groups(&mut self) {
        let context = &mut self.context;
        let group_ids = std::mem::take(&mut context.writer_assignments.changed_group_ids);
        if group_ids.is_empty() {
            return;
        }
        let lab = context.me.node.lab;
        // Listing a lab's shards reads them from the disk, which only a node that may have to open some needs.
        let mut shards = match group_ids.iter().all(|id| context.has_other_assigned_writer(*id)) {
            true => self.shards.values().map(|local| local.shard.clone()).collect(),
            false => context.shard_registry.list_shards(&lab, &KeyRange::full()),
        };
        shards.retain(|shard| shard.descriptor.owner == lab && group_ids.contains(&shard.descriptor.slot.id));
        self.assign_roles(&shards);
    }

    /// Opens those of `shards` of which this node is a replica or the preferred writer.
    fn assign_roles(&mut self, shards: &[Arc<Shard>]) {
        let (me, mut preferred_writers) = (self.context.me.node, BTreeMap::new());
        for shard in shards {
            let descriptor = &shard.descriptor;
            if self.context.shard_registry.is_sealed(&shard.id) || is_erased(&self.context, &descriptor.owner)
            {
                continue;
            }
            let find_writer = || self.context.find_preferred_writer(descriptor);
            let is_preferred = descriptor.owner == me.lab
                && *preferred_writers.entry(descriptor.slot.id).or_insert_with(find_writer) == Some(me);
            if is_preferred || descriptor.has_replica_node(&me) || self.shards.contains_key(&shard.id) {
                self.open_shard(shard).set_preferred(is_preferred);
            }
        }
    }

    fn replace_parent(
        &mut self,
        mut parent: LocalShard,
        succession: &Arc<Succession>,
        successors: &[Arc<Shard>],
    ) {
        let context = &mut self.context;
        let id = succession.parent();
        tracing::info!(
            owner = context.membership.get_lab_name(&parent.descriptor().owner),
            shard = ?id,
            successor_count = successors.len(),
            replicas = ?succession.seal.successors[0].replicas.map(|replica| context.membership.get_node_name(&replica.node)),
            is_forced = succession.is_forced(),
            "a shard is sealed"
        );
        let mut writer_term = parent.get_writer_term();
        if writer_term.is_some() {
            context.counters.certified_seals += 1;
            let mut nodes = parent.list_peers(context);
            nodes.extend(
                succession.seal.successors[0]
                    .replicas
                    .iter()
                    .map(|replica| replica.node)
                    .filter(|node| !parent.descriptor().has_replica_node(node)),
            );
            nodes
                .into_iter()
                .for_each(|node| context.send_message(node, PeerMessage::Lineage(vec![succession.clone()])));
            self.gossip.publish_succession(context, succession.clone());
        }
        parent.compare_head(context, &mut self.gossip, succession.certificate.head());
        parent.detect_lost_receipted_head(context, &succession.certificate.certified);
        // No successor can repeat this proof, so the new incarnation must precede them in the log.
        if parent.recovery.take_rollback_proof() {
            self.take_new_incarnation(0);
            writer_term = None;
        }
        let context = &mut self.context;
        parent.settle_seal(context, succession);
        parent.erase_values_at_seal(context, succession);
        parent.pass_on_ancestor_state(context, succession);
        let moved = Refusal::Moved(vec![succession.clone()]);
        let (slot_id, delegation) = (parent.descriptor().slot.id, parent.delegation);
        let recovery = std::mem::take(&mut parent.recovery);
        let nonces = parent.get_parent_nonces();
        let update_rate = parent.get_update_rate() / successors.len().max(1) as u64;
        let requested_group = parent.get_requested_group();
        parent.close(context, &moved);
        self.ages.replace_shard(&mut context.ledger, &id, successors);
        context.ledger.derive_successors(&id, &succession.seal.successors);
        LocalShard::delete_metadata(context, &id);
        for request in self.lifecycle.seal_requests.extract_if(.., |request| request.shard == id) {
            let is_done = request.is_split && successors.len() == 2;
            context.send_reply(
                request.token,
                if is_done { Response::Done } else { Response::Refused(moved.clone()) },
            );
        }
        for shard in successors {
            let mut local = LocalShard::open(context, &self.gossip, shard.clone());
            local.delegation = delegation.filter(|_| shard.descriptor.slot.id == slot_id);
            local.recovery.inherit_checks(&mut context.ledger, shard, &recovery);
            local.inherit_nonces(&nonces);
            local.inherit_update_rate(context, update_rate);
            // Only the process that signed the seal continues its term.
            let term = succession.certificate.head().counter.term;
            if writer_term.is_some_and(|own| own == term || !is_enforced(Rule::SignerContinuesTerm)) {
                local.start_writer(context, term);
            }
            // A split precedes a group change, and a hot shard splits in every period of the balancer.
            requested_group.into_iter().for_each(|group| local.request_group_change(group));
            self.dirty.insert(shard.id);
            self.shards.insert(shard.id, local);
        }
    }
}
