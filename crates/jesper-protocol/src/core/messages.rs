//! Routes messages from other nodes to the state machine that handles them.

use jesper_types::{wire::MAX_ROUTE_SUCCESSIONS, *};

use super::Core;
use crate::{
    gossip::{Gossip, GossipMessage},
    message::{AuditMessage, LineageRequest, MembershipCheckMessage, PeerMessage, ShardMessage},
    shard::{LocalShard, MAX_COMMIT_MUTATIONS},
    unlogged_heads::HeadSource,
};

impl Core {
    pub(super) fn process_inbox(&mut self) {
        self.process_deferred_input();
        let mut inbox = std::mem::take(&mut self.inbox);
        let verifier = &self.context.verifier;
        let mut claims = Vec::with_capacity(inbox.len());
        let mut last_signature = None;
        for (_, message) in &inbox {
            if let PeerMessage::Shard(_, ShardMessage::Append { commit, .. }) = message {
                let Signed { payload: head, signature } = &commit.head;
                // The heads of a tick share a signature. This only fills the cache: each replay verifies its own head.
                if last_signature.replace(&signature.bytes) != Some(&signature.bytes) {
                    claims.push(verifier.create_claim(&head.signer.node.key, head, signature));
                }
                claims.extend(list_work_claims(verifier, &commit.body));
            }
        }
        verifier.verify_batch(claims);
        for (from, message) in inbox.drain(..) {
            self.schedule_message(from, message);
        }
        self.inbox = inbox;
    }

    pub(super) fn process_message(&mut self, from: NodeId, message: PeerMessage) {
        let context = &mut self.context;
        match message {
            PeerMessage::Shard(id, message) => self.process_shard_message(from, id, message),
            PeerMessage::Gossip(message) => {
                let may_end_check =
                    !context.uses_check_messages() && matches!(message, GossipMessage::Summary { .. });
                self.gossip.handle_message(context, from, message);
                if may_end_check {
                    self.resume_checked_writes(from);
                }
            }
            PeerMessage::MembershipCheck(MembershipCheckMessage::Request { id, revision }) => {
                self.gossip.answer_membership_check(context, from, id, &revision)
            }
            // `schedule_message` has put the answer's updates before it.
            PeerMessage::MembershipCheck(MembershipCheckMessage::Answer { id, .. }) => {
                self.gossip.record_check_answer(context, from, id);
                self.resume_checked_writes(from);
            }
            PeerMessage::Ping if context.is_stopping => context.send_message(from, PeerMessage::Leaving),
            PeerMessage::Ping => {
                context.send_message(from, PeerMessage::Pong(self.balancer.get_load(context)))
            }
            PeerMessage::Pong(load) => self.balancer.handle_load(context, &self.shards, from, load),
            PeerMessage::ReadRates(rates) => {
                self.balancer.read_load.handle_report(context, &self.shards, from, &rates)
            }
            PeerMessage::WriterAssignments { assignments, is_complete } => {
                context.handle_assignments(from, &assignments, is_complete);
                self.review_assigned_groups();
            }
            PeerMessage::DiskStalled => context.peers.disk_stalls.record_notice(from, context.now),
            PeerMessage::ProbeEcho(sent_at) => {
                if let Some(round_trip) = context.get_wall_time().checked_sub(sent_at) {
                    context.peers.pacing.record_round_trip(from, round_trip, context.now);
                }
            }
            PeerMessage::ErasureRequest(lab, period) => self.handle_erasure_request(from, lab, period),
            PeerMessage::ErasureApproval(lab, period) => self.erasures.add_approval(from, lab, period),
            PeerMessage::Lease(message) => context.handle_lease_message(from, message),
            PeerMessage::RepairScan(message) => {
                self.damaged_store.handle_message(context, &self.gossip, from, message)
            }
            PeerMessage::Distribution(_) => unreachable!("handle_message does not queue these"),
            PeerMessage::NextLevel(value) => super::next_level::handle_next_level_message(context, value),
            PeerMessage::Leaving => context.peers.liveness.record_shutdown(from, context.now),
            PeerMessage::RequestLineage(request) => {
                for answer in request.build_answers(&context.shard_registry) {
                    context.send_message(from, answer);
                }
            }
            PeerMessage::Lineage(successions) => match successions
                .iter()
                .try_for_each(|succession| context.add_succession(succession).map(drop))
            {
                Err(VerifyError::UnknownShard(_)) => {
                    let last = successions.last().and_then(|succession| succession.seal.successors.first());
                    if let Some(descriptor) = last {
                        let request = LineageRequest::from_descriptor(&context.shard_registry, descriptor);
                        self.send_lineage_request(from, request);
                    }
                }
                Err(_) => self.gossip.request_membership(context, from),
                Ok(()) => {}
            },
            PeerMessage::CompareHeads(heads) => self.handle_forwarded_heads(from, heads),
            PeerMessage::ConfirmHeads(keys) => self.handle_confirmed_heads(from, &keys),
            PeerMessage::Position { own, remembered } => {
                self.rollback.remember_position(context, from, own);
                if let Some(incarnation) =
                    self.rollback.check_own_position(context, from, remembered.as_deref())
                {
                    self.take_new_incarnation(incarnation);
                }
            }
            PeerMessage::Age(id, message) => {
                if let Some(local) = self.shards.get(&id) {
                    self.ages.handle_message(context, &local.shard, from, message);
                }
            }
            PeerMessage::Link(id, message) => {
                if self.shards.contains_key(&id) {
                    self.link_repair.handle_message(context, id, from, message);
                }
            }
            PeerMessage::Audit(id, message) => self.process_audit_message(from, id, message),
        }
    }

    /// Advances the shards whose writes can have waited for the membership check's answer of `replica`.
    fn resume_checked_writes(&mut self, replica: NodeId) {
        let shards = self
            .shards
            .iter()
            .filter(|(_, local)| local.has_pending_writes() && local.descriptor().has_replica_node(&replica));
        self.dirty.extend(shards.map(|(id, _)| *id));
    }

    fn process_audit_message(&mut self, from: NodeId, id: ShardId, message: AuditMessage) {
        let context = &mut self.context;
        if let Some(local) = self.shards.get(&id) {
            if local.descriptor().has_replica_node(&from) && local.descriptor().owner != context.me.node.lab {
                self.auditor.handle_message(context, &mut self.gossip, local, from, message);
            }
        } else if matches!(message, AuditMessage::Challenge { .. })
            && context.shard_registry.is_sealed(&id)
            && let Some(shard) = context.shard_registry.get_shard(&id)
        {
            // The auditor has missed the seal. Its converged shard sends no probe that would reveal that.
            self.send_descendants(from, &shard);
        }
    }

    fn process_shard_message(&mut self, from: NodeId, id: ShardId, message: ShardMessage) {
        if matches!(message, ShardMessage::RequestWitness)
            && !self.context.shard_registry.is_sealed(&id)
            && let Some(shard) = self.context.shard_registry.get_shard(&id)
        {
            return crate::shard::send_witness(&mut self.context, from, &shard);
        }
        if matches!(message, ShardMessage::Learn)
            && let Some(shard) = self.context.shard_registry.get_shard(&id)
            && !self.lifecycle.invitations.admit_invitation(&mut self.context, from, &shard)
        {
            return;
        }
        if matches!(message, ShardMessage::Probe(_))
            && let Some(local) = self.shards.get(&id).filter(|local| local.descriptor().owner == from.lab)
        {
            self.context.send_group_assignment(from, local.descriptor());
        }
        if !self.shards.contains_key(&id) {
            let Some(shard) = self.context.shard_registry.get_shard(&id) else {
                return self.request_lineage(from, id);
            };
            if self.context.shard_registry.is_sealed(&id) {
                return self.answer_for_sealed_shard(from, &shard, &message);
            }
            let (descriptor, me) = (&shard.descriptor, self.context.me.node);
            let is_invited = match &message {
                ShardMessage::Learn => true,
                // The writer only asks whether this node still holds values.
                ShardMessage::Probe(report) if report.is_writer => false,
                ShardMessage::Prepare { .. } | ShardMessage::Probe(_) => descriptor.owner == me.lab,
                // A successor of the delegate needs the shard only once a client's write has opened it.
                ShardMessage::Delegate(delegate)
                    if LocalShard::list_successor_writers(&self.context, descriptor, *delegate)
                        .any(|node| node == me) =>
                {
                    false
                }
                ShardMessage::Delegate(_) | ShardMessage::RequestTakeover(_) => {
                    descriptor.owner == me.lab && from.lab == me.lab
                }
                _ => false,
            };
            if super::removed_labs::is_erased(&self.context, &descriptor.owner) {
                return;
            }
            if !is_invited && !descriptor.has_replica_node(&me) {
                // Before a forced seal, the owner must learn that this node has neither a copy nor a seal.
                if from.lab == descriptor.owner && matches!(message, ShardMessage::Probe(_)) {
                    self.context.send_shard_message(from, id, ShardMessage::Report(Default::default()));
                }
                return;
            }
            self.open_shard(&shard);
        }
        let local = self.shards.get_mut(&id).expect("the shard was just found or opened");
        local.handle_message(&mut self.context, &mut self.gossip, from, message);
        self.dirty.insert(id);
        if local.recovery.take_rollback_proof() {
            self.take_new_incarnation(0);
        }
    }

    /// Compares the message's head with the successors' logs, and tells the sender about the seal.
    fn answer_for_sealed_shard(&mut self, from: NodeId, shard: &Shard, message: &ShardMessage) {
        let head = match message {
            ShardMessage::Append { commit, .. } => Some(&commit.head),
            ShardMessage::Probe(report) | ShardMessage::Report(report) => report.last_head.as_ref(),
            ShardMessage::Prepare { .. } | ShardMessage::Fetch(_) | ShardMessage::RequestWitness => None,
            _ => return,
        };
        if let Some(head) = head {
            self.accept_head(from, head, HeadSource::Direct(from.lab));
        }
        self.send_descendants(from, shard);
    }

    fn send_descendants(&mut self, to: NodeId, shard: &Shard) {
        let successions = self.context.shard_registry.list_descendants(
            &shard.id,
            &shard.descriptor.range,
            MAX_ROUTE_SUCCESSIONS,
        );
        self.context.send_message(to, PeerMessage::Lineage(successions));
    }

    /// An old disk may have forgotten promises and receipts, so it never joins a quorum under its incarnation again.
    pub(super) fn take_new_incarnation(&mut self, lower_bound: u64) {
        if !fault_injection::is_enforced(fault_injection::Rule::NewIncarnation) {
            return;
        }
        let context = &mut self.context;
        let announced = context.membership.get_member(&context.me.node).incarnation;
        context.me.incarnation =
            context.ledger.raise_incarnation(context.get_wall_time().max(announced).max(lower_bound));
        tracing::warn!(
            incarnation = context.me.incarnation,
            "the data directory is older than this node's own statements; rejoining as a learner"
        );
        for local in self.shards.values_mut() {
            // Every pending proof concerns the previous incarnation.
            local.recovery.take_rollback_proof();
            local.resign(context);
        }
        self.gossip = Gossip::new(context);
    }
}

/// Returns the signatures of the work receipts in `body`, which a replica checks before it replays the commit.
fn list_work_claims(verifier: &Verifier, body: &CommitBody) -> impl Iterator<Item = Claim> {
    let mutations = body
        .mutations()
        .iter()
        .take(MAX_COMMIT_MUTATIONS)
        .filter(|mutation| mutation.key.namespace() == RECEIPTS_NAMESPACE);
    mutations
        .filter_map(|mutation| decode::<work::WorkReceipt>(mutation.value()).ok())
        .flat_map(|receipt| receipt.create_claims(verifier))
}
