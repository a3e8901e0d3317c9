//! Storage audits between co-replicas, and the repair of values that scrubbing finds corrupt.
//! A failed audit is this node's own suspicion; only a signed wrong answer is evidence.

mod samples;
mod spot_checks;

use std::collections::BTreeMap;

use jesper_store::ReadTicket;
use jesper_types::{
    status::{Suspicion, SuspicionReason},
    *,
};
use rand::{
    Rng,
    seq::{IndexedRandom, IteratorRandom},
};

pub(crate) use self::samples::prefetch_audited_records;
use self::{
    samples::{
        MAX_SAMPLE_BYTES, MAX_SAMPLE_COUNT, Sampling, find_retained_record, may_be_retained, read_samples,
        read_value, start_sampling,
    },
    spot_checks::{SecretSample, SpotChecks},
};
use crate::{
    MILLISECOND, SECOND,
    context::Context,
    gossip::Gossip,
    message::{AuditAnswer, AuditMessage, PeerMessage, RecordAddress},
    shard::LocalShard,
};

const MAX_PENDING_CHALLENGES: usize = 64;
/// After this much work on one challenge, its other records stay pending until the next attempt.
const MAX_CHALLENGE_WORK_US: u64 = 64 * MILLISECOND;
const MAX_PENDING_REPAIRS: usize = 4096;
const RETRY_INTERVAL: u64 = 2 * SECOND;
/// An answer may be in transit for this time per byte of its values, which is 0.8 Mbit/s.
const MAX_TRANSFER_US_PER_BYTE: u64 = 10;
/// A node's further failures within this time request no recheck.
const MIN_RECHECK_INTERVAL: u64 = 3 * SECOND;
/// A challenge fails after this many unanswered attempts while the peer is reachable.
const MAX_ATTEMPT_COUNT: u64 = 30;
/// A node that inherits a challenge from another node of its lab gets at least this many attempts.
const MIN_INHERITED_ATTEMPT_COUNT: u64 = 10;
/// A node stays suspect for this long after its last failed audit.
const FAILED_AUDIT_LIFETIME: u64 = 24 * 3600 * SECOND;

#[derive(Default)]
pub(crate) struct Auditor {
    challenges: BTreeMap<(ShardId, NodeId), Challenge>,
    spot_checks: SpotChecks,
    /// Records whose stored values are lost.
    repairs: Vec<(ShardId, RecordAddress)>,
    /// The next audit waits for this one, so a busy disk makes audits rarer.
    sampling: Option<Sampling>,
    audited_at: Timestamp,
    retried_at: Timestamp,
}

struct Challenge {
    /// The same in all attempts, so that a late answer counts. `headers` only shrinks, so its length identifies it.
    nonce: u64,
    headers: Vec<RecordHeader>,
    /// The time of the last attempt, if that has reached a running peer and has no answer yet.
    sent_at: Option<Timestamp>,
    /// For the spot check that follows if the peer passes.
    secret_sample: Option<SecretSample>,
    /// The retry intervals in which the peer was reachable, and all of them.
    attempt_count: u64,
    period_count: u64,
    started_at: Timestamp,
    /// The peer has reported that its disk filled up before the unanswered records.
    is_beyond_full_disk: bool,
    /// The latest certified counter that was known when the challenge became overdue.
    required_counter: Option<Counter>,
}

impl Challenge {
    /// Returns whether a slow link may still be carrying the answer, which another attempt would only queue again.
    fn may_be_in_transit(&self, context: &Context) -> bool {
        let byte_count: u64 = self.headers.iter().map(|header| u64::from(header.value_size)).sum();
        self.sent_at.is_some_and(|time| !context.has_elapsed(time, byte_count * MAX_TRANSFER_US_PER_BYTE))
    }

    /// A peer that is mostly down, but never for a whole grace period, gets two of those.
    fn is_overdue(&self, context: &Context) -> bool {
        let grace_period = context.membership.limits().repair_grace_ms * MILLISECOND;
        self.attempt_count >= MAX_ATTEMPT_COUNT && context.has_elapsed(self.started_at, grace_period)
            || self.period_count >= MAX_ATTEMPT_COUNT + 2 * grace_period / RETRY_INTERVAL
    }

    /// Returns whether this auditor may lack the removal of the records. The counter is fixed at the first call,
    /// because an auditor under load is nearly always behind the latest one.
    fn may_lack_removal(&mut self, context: &Context, local: &LocalShard) -> bool {
        let required =
            self.required_counter.get_or_insert_with(|| local.find_reported_certified_counter(context));
        local.get_last_counter(context) < Some(*required)
    }

    /// Passes the challenge to the node of the same lab that has replaced `peer`, and returns that node. Its deadline
    /// continues, because a lab could otherwise escape every audit by draining its nodes in turn.
    fn transfer_to_successor(
        &mut self,
        context: &Context,
        local: &LocalShard,
        peer: NodeId,
    ) -> Option<NodeId> {
        let successor = local.descriptor().replicas.iter().find(|replica| replica.node.lab == peer.lab)?.node;
        // The successor of a node that was down or retired may start without a copy.
        if successor == peer
            || self.attempt_count <= 1
            || context.is_down(&peer)
            || context.membership.is_retired(&peer)
        {
            return None;
        }
        self.attempt_count = self.attempt_count.min(MAX_ATTEMPT_COUNT - MIN_INHERITED_ATTEMPT_COUNT);
        (self.period_count, self.sent_at) = (self.attempt_count, None);
        Some(successor)
    }
}

impl Auditor {
    /// Returns whether one tick per second is too few.
    pub fn awaits_tick(&self, context: &Context) -> bool {
        self.spot_checks.is_running() || context.membership.limits().audit_interval_ms * MILLISECOND < SECOND
    }

    pub fn handle_tick(&mut self, context: &mut Context, shards: &BTreeMap<ShardId, LocalShard>) {
        let now = context.now;
        context
            .peers
            .failed_audits
            .retain(|_, suspicion| now.abs_diff(suspicion.since) < FAILED_AUDIT_LIFETIME);
        context.peers.withheld_values.remove_expired(now);
        if let Some((local, peer, header)) = self.spot_checks.handle_tick(context, shards) {
            record_failure(context, local, peer, &header);
        }
        if context.poll_interval(&mut self.retried_at, RETRY_INTERVAL) {
            for (shard, header) in context.ledger.take_corrupt_values() {
                self.schedule_repair(context, shard, get_address(&header));
            }
            context.peers.liveness.full_replicas.retain(|(shard, _)| shards.contains_key(shard));
            self.retry_challenges(context, shards);
            let unanswered = self.challenges.iter().filter(|(_, challenge)| challenge.attempt_count > 1);
            context.peers.unanswered_audits = unanswered.map(|(key, _)| *key).collect();
            self.repairs.retain(|(shard, address)| {
                shards.contains_key(shard) && matches!(read_value(context, shard, address), Some((_, None)))
            });
            for (shard, address) in &self.repairs {
                if let Some(&peer) = shards[shard].list_peers(context).choose(&mut context.rng) {
                    context.send_message(
                        peer,
                        PeerMessage::Audit(*shard, AuditMessage::RequestValue(address.clone())),
                    );
                }
            }
        }
        // Only a first attempt delays the next audit, so that a silent peer cannot stop the audits of the others.
        let is_first_in_transit =
            |challenge: &Challenge| challenge.attempt_count == 1 && challenge.may_be_in_transit(context);
        if self.sampling.is_none()
            && !self.challenges.values().any(is_first_in_transit)
            && context.poll_interval(
                &mut self.audited_at,
                context.membership.limits().audit_interval_ms * MILLISECOND,
            )
        {
            let me = context.me;
            let local = shards
                .values()
                .filter(|local| local.descriptor().replicas.contains(&me))
                .choose(&mut context.rng);
            self.sampling = local.map(|local| start_sampling(context, local.shard.id));
        }
        if let Some(sampling) = self.sampling.take_if(|sampling| !ReadTicket::is_pending(&sampling.ticket))
            && let Some(local) = shards.get(&sampling.shard)
            && let Some(&peer) = local.list_peers(context).choose(&mut context.rng)
        {
            let (headers, secret_headers) = read_samples(context, sampling);
            let secret_sample = SecretSample::read(context, &local.shard.id, peer.lab, secret_headers);
            self.start_challenge(context, local, peer, headers, secret_sample);
        }
    }

    /// Handles a message from `from`, a replica of `local`.
    pub fn handle_message(
        &mut self,
        context: &mut Context,
        gossip: &mut Gossip,
        local: &LocalShard,
        from: NodeId,
        message: AuditMessage,
    ) {
        let shard = local.shard.id;
        match message {
            AuditMessage::Challenge { records, .. } if records.len() > MAX_SAMPLE_COUNT => {}
            AuditMessage::Challenge { nonce, records } => {
                let answers = self.answer_challenge(context, &shard, from.lab, nonce, records);
                context
                    .send_message(from, PeerMessage::Audit(shard, AuditMessage::Answer { nonce, answers }));
            }
            AuditMessage::Answer { nonce, answers } => {
                self.check_answers(context, gossip, local, from, nonce, answers)
            }
            AuditMessage::SpotCheck(message) => {
                self.spot_checks.handle_message(context, local, from, message)
            }
            AuditMessage::Recheck { node, .. } if node == context.me.node => {
                if let Some(total_count) = count_logged_event(&mut context.counters.own_failed_audits) {
                    let auditor = context.membership.get_node_name(&from);
                    tracing::warn!(
                        auditor,
                        ?shard,
                        total_count,
                        "this node failed a storage audit; check the disk"
                    );
                }
            }
            AuditMessage::Recheck { node, record } => {
                // An audited node could otherwise replace each challenge by one for a value that it has kept.
                if node != from
                    && local.descriptor().has_replica_node(&node)
                    && let Some((stored, _)) = read_value(context, &shard, &record)
                {
                    // Replacing an overdue challenge would restart its deadline, so that it never fails.
                    self.challenges.retain(|key, pending| *key != (shard, node) || pending.attempt_count > 1);
                    self.start_challenge(context, local, node, vec![stored.header], None);
                }
            }
            AuditMessage::RequestValue(address) => {
                if let Some((stored, Some(value))) = read_value(context, &shard, &address)
                    && !context
                        .peers
                        .withheld_values
                        .contains_any((shard, from.lab), [stored.header.value_hash])
                {
                    context
                        .send_message(from, PeerMessage::Audit(shard, AuditMessage::Value(address, value)));
                }
            }
            AuditMessage::Value(address, value) => {
                if let Some((stored, None)) = read_value(context, &shard, &address) {
                    context.counters.repaired_values +=
                        u64::from(context.ledger.repair_value(&shard, &stored.header, &value));
                }
            }
        }
    }

    fn start_challenge(
        &mut self,
        context: &mut Context,
        local: &LocalShard,
        peer: NodeId,
        headers: Vec<RecordHeader>,
        secret_sample: Option<SecretSample>,
    ) {
        let shard = local.shard.id;
        let is_busy =
            self.challenges.contains_key(&(shard, peer)) || self.challenges.len() >= MAX_PENDING_CHALLENGES;
        if headers.is_empty() || is_busy || peer == context.me.node {
            return;
        }
        let challenge = Challenge {
            nonce: context.rng.random(),
            headers,
            sent_at: None,
            secret_sample,
            attempt_count: 0,
            period_count: 0,
            started_at: context.now,
            is_beyond_full_disk: false,
            required_counter: None,
        };
        self.send_challenge(context, local, peer, challenge);
    }

    /// Makes `challenge` pending, and sends it if `peer` is reachable.
    fn send_challenge(
        &mut self,
        context: &mut Context,
        local: &LocalShard,
        peer: NodeId,
        mut challenge: Challenge,
    ) {
        let shard = local.shard.id;
        let is_reachable = !context.is_down(&peer);
        challenge.attempt_count += u64::from(is_reachable);
        challenge.sent_at = is_reachable.then_some(context.now);
        if is_reachable {
            let records = challenge.headers.iter().map(get_address).collect();
            context.send_message(
                peer,
                PeerMessage::Audit(shard, AuditMessage::Challenge { nonce: challenge.nonce, records }),
            );
        }
        self.challenges.insert((shard, peer), challenge);
    }

    fn retry_challenges(&mut self, context: &mut Context, shards: &BTreeMap<ShardId, LocalShard>) {
        let mut challenges = Vec::from_iter(std::mem::take(&mut self.challenges));
        // After a seal, two challenges can be for one shard. The older one then replaces the newer one.
        challenges.sort_by_key(|(_, challenge)| challenge.period_count);
        for ((shard, peer), mut challenge) in challenges {
            if !context.has_elapsed(challenge.started_at, RETRY_INTERVAL) {
                self.challenges.insert((shard, peer), challenge);
                continue;
            }
            let Some(local) = find_current_shard(context, shards, &shard, &challenge.headers[0].key) else {
                continue;
            };
            // Only a replica gets answers. A replaced one can keep its copy for longer than the deadline.
            if !local.descriptor().has_replica_node(&context.me.node) {
                continue;
            }
            challenge.headers.retain(|header| may_be_retained(context, &local.shard.id, header));
            let peer = challenge.transfer_to_successor(context, local, peer).unwrap_or(peer);
            let is_replaced = !local.descriptor().has_replica_node(&peer)
                || context.get_suspicion(&peer) == Some(SuspicionReason::Unreachable);
            let Some(first) = &challenge.headers.first().filter(|_| !is_replaced).cloned() else { continue };
            challenge.period_count += 1;
            challenge.is_beyond_full_disk |=
                challenge.headers.iter().all(|header| local.is_full_before(&peer, header.counter.commit));
            if challenge.is_overdue(context) {
                // A full replica never receipted these records. It is replaced like an unreachable one, and can return.
                if challenge.is_beyond_full_disk {
                    context.peers.liveness.full_replicas.insert((local.shard.id, peer));
                } else if challenge.may_lack_removal(context, local) {
                    // A full auditor may never catch up.
                    if !local.lacks_space(context) {
                        self.send_challenge(context, local, peer, challenge);
                    }
                } else if find_retained_record(context, &local.shard.id, &get_address(first)).is_some() {
                    record_failure(context, local, peer, first);
                }
            } else if challenge.may_be_in_transit(context) && !context.is_down(&peer) {
                self.challenges.insert((local.shard.id, peer), challenge);
            } else {
                // Three replicas must withhold their approval to keep `peer` from moving away.
                if challenge.attempt_count == 2 && !context.is_down(&peer) {
                    let others = local.list_peers(context).into_iter().filter(|other| *other != peer);
                    request_recheck(context, local, others, peer, first);
                }
                context.probe_node(peer);
                self.send_challenge(context, local, peer, challenge);
            }
        }
    }

    fn answer_challenge(
        &mut self,
        context: &mut Context,
        shard: &ShardId,
        auditor_lab: LabId,
        nonce: u64,
        records: Vec<RecordAddress>,
    ) -> Vec<AuditAnswer> {
        let mut digests = Vec::new();
        let mut byte_count = 0;
        let mut results = Vec::new();
        let work_limit_us = context.get_total_work_us() + MAX_CHALLENGE_WORK_US;
        for address in records {
            let is_within_limits =
                byte_count <= MAX_SAMPLE_BYTES && context.get_total_work_us() < work_limit_us;
            results.push(match is_within_limits.then(|| read_value(context, shard, &address)).flatten() {
                Some((stored, _))
                    if context
                        .peers
                        .withheld_values
                        .contains_any((*shard, auditor_lab), [stored.header.value_hash]) =>
                {
                    Err(AuditAnswer::NotHeld)
                }
                Some((stored, Some(value))) => {
                    byte_count += value.len() as u64;
                    let statement =
                        build_statement(context.me.node, nonce, &stored.header, stored.header.value_hash);
                    digests.push(statement.compute_digest(context.verifier.pool()));
                    Ok(value)
                }
                Some((_, None)) => {
                    self.schedule_repair(context, *shard, address);
                    Err(AuditAnswer::Lost)
                }
                None => Err(AuditAnswer::NotHeld),
            });
        }
        let mut signatures = context.key.sign_digests(&digests).into_iter();
        let mut sign_value = |value| AuditAnswer::Value {
            value,
            signature: signatures.next().expect("each value has a digest"),
        };
        results.into_iter().map(|result| result.map_or_else(|answer| answer, &mut sign_value)).collect()
    }

    fn check_answers(
        &mut self,
        context: &mut Context,
        gossip: &mut Gossip,
        local: &LocalShard,
        from: NodeId,
        nonce: u64,
        answers: Vec<AuditAnswer>,
    ) {
        let key = (local.shard.id, from);
        let Some(challenge) = self
            .challenges
            .get_mut(&key)
            .filter(|challenge| challenge.nonce == nonce && challenge.headers.len() == answers.len())
        else {
            return;
        };
        challenge.sent_at = None;
        let mut failed = None;
        for (header, answer) in std::mem::take(&mut challenge.headers).into_iter().zip(answers) {
            match answer {
                AuditAnswer::NotHeld => challenge.headers.push(header),
                // A value that this node lacks too may have no copy left.
                AuditAnswer::Lost
                    if matches!(read_value(context, &key.0, &get_address(&header)), Some((_, None))) => {}
                AuditAnswer::Lost => failed = Some(header),
                AuditAnswer::Value { value, .. } if header.matches_value(&value) => {}
                AuditAnswer::Value { value, signature } => {
                    let statement = Signed {
                        payload: build_statement(from, nonce, &header, hash_value(&value)),
                        signature,
                    };
                    let false_audit = Box::new(FalseAudit { statement, header: header.clone() });
                    match gossip.publish_evidence(context, Evidence::FalseAudit(false_audit)) {
                        Ok(()) => failed = Some(header),
                        // An honest replica on another branch of a fork signs another record for this counter.
                        Err(_) => challenge.headers.push(header),
                    }
                }
            }
        }
        match failed {
            Some(header) => record_failure(context, local, from, &header),
            None if challenge.headers.is_empty() => {
                context.counters.passed_audits += 1;
                if let Some(sample) = challenge.secret_sample.take() {
                    self.spot_checks.add_sample(local, from, sample);
                }
                context.peers.liveness.full_replicas.remove(&key);
            }
            None => return,
        }
        self.challenges.remove(&key);
    }

    fn schedule_repair(&mut self, context: &mut Context, shard: ShardId, address: RecordAddress) {
        let repair = (shard, address);
        if self.repairs.len() < MAX_PENDING_REPAIRS && !self.repairs.contains(&repair) {
            self.repairs.push(repair);
            if let Some(total_count) = count_logged_event(&mut context.counters.corrupt_values) {
                tracing::warn!(
                    ?shard,
                    total_count,
                    "a stored value is corrupt, so it is fetched again; check the disk"
                );
            }
        }
    }
}

fn record_failure(context: &mut Context, local: &LocalShard, node: NodeId, header: &RecordHeader) {
    // Replicas erase a removed lab's data at different times.
    if context
        .membership
        .get_lab(&local.descriptor().owner)
        .is_some_and(|lab| lab.get_erasure_period().is_some())
    {
        return;
    }
    let shard = local.shard.id;
    context.counters.failed_audits += 1;
    let suspicion = Suspicion { node, shard, reason: SuspicionReason::FailedAudit, since: context.now };
    // Asking again for each failed recheck would never end.
    if context
        .peers
        .failed_audits
        .get(&node)
        .is_none_or(|known| context.has_elapsed(known.since, MIN_RECHECK_INTERVAL))
    {
        tracing::warn!(
            node = context.membership.get_node_name(&node),
            ?shard,
            "a replica failed a storage audit"
        );
        context.peers.failed_audits.insert(node, suspicion);
        request_recheck(context, local, local.list_peers(context), node, header);
    }
}

fn request_recheck(
    context: &mut Context,
    local: &LocalShard,
    recipients: impl IntoIterator<Item = NodeId>,
    node: NodeId,
    header: &RecordHeader,
) {
    for recipient in recipients {
        let message = AuditMessage::Recheck { node, record: get_address(header) };
        context.send_message(recipient, PeerMessage::Audit(local.shard.id, message));
    }
}

/// Increments `count`. Returns it only at powers of two, so that no peer or failing disk can fill the log.
fn count_logged_event(count: &mut u64) -> Option<u64> {
    *count += 1;
    count.is_power_of_two().then_some(*count)
}

/// Returns the local shard that holds `key` of shard `id`. A seal must not end a challenge, because a peer can cause one.
fn find_current_shard<'a>(
    context: &Context,
    shards: &'a BTreeMap<ShardId, LocalShard>,
    id: &ShardId,
    key: &Key,
) -> Option<&'a LocalShard> {
    let owner = context.shard_registry.get_shard(id)?.descriptor.owner;
    shards.get(&context.shard_registry.find_shard(&owner, key.as_bytes())?.id)
}

fn build_statement(node: NodeId, nonce: u64, header: &RecordHeader, value_hash: Hash) -> AuditStatement {
    AuditStatement { node, nonce, record_hash: header.compute_hash(), value_hash }
}

fn get_address(header: &RecordHeader) -> RecordAddress {
    RecordAddress { key: header.key.clone(), counter: header.counter }
}
