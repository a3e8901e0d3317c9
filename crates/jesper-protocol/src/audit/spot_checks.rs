//! Spot checks expose a replica that passes audits by fetching the challenged values from its co-replicas.
//!
//! An audit waits for a slow or lagging replica, and no value can be withheld from a lab for that long. So each passed
//! audit leaves a secret sample of records that the replica has reached. At a random later time, the co-replicas withhold
//! those values for a few seconds, within which the replica must return their digest.

use std::collections::BTreeMap;

use jesper_types::*;
use rand::{Rng, seq::IteratorRandom};

use super::{
    find_current_shard, get_address,
    samples::{may_be_retained, read_value},
};
use crate::{
    MILLISECOND, SECOND,
    context::Context,
    message::{AuditMessage, PeerMessage, RecordAddress, SpotCheckMessage},
    shard::LocalShard,
    withheld_values::{MAX_WITHHELD_VALUE_COUNT, MIN_WITHHOLDING_INTERVAL, WITHHOLDING_TIMEOUT},
};

/// After this time the challenge is sent without the confirmation of one co-replica, which may be lying.
const CONFIRMATION_TIMEOUT: u64 = SECOND;
/// Exceeds the co-replicas' limit by more than a message's delay.
const MIN_CHECK_INTERVAL: u64 = MIN_WITHHOLDING_INTERVAL + WITHHOLDING_TIMEOUT;
/// A missed check adds this to a score, and a passed one subtracts 1. It therefore grows if over a third are missed.
const MISS_PENALTY: u32 = 2;
const FAILING_SCORE: u32 = 10 * MISS_PENALTY;

/// By owner, range start and audited lab, so that no seal resets a score.
#[derive(Default)]
pub(super) struct SpotChecks {
    replicas: BTreeMap<(LabId, Vec<u8>, LabId), ReplicaState>,
    /// Checks run one at a time.
    running: Option<Check>,
    selected_at: Timestamp,
}

#[derive(Default)]
struct ReplicaState {
    sample: Option<SecretSample>,
    /// The check starts as soon as the replica is reachable.
    is_due: bool,
    checked_at: Timestamp,
    score: u32,
    /// When `score` last was 0.
    passed_at: Timestamp,
}

pub(super) struct SecretSample {
    headers: Vec<RecordHeader>,
    nonce: u64,
    digest: Hash,
}

struct Check {
    shard: ShardId,
    peer: NodeId,
    sample: SecretSample,
    started_at: Timestamp,
    /// The co-replicas that have not confirmed the withholding. `None` once the challenge is sent.
    unconfirmed: Option<Vec<NodeId>>,
}

impl SecretSample {
    /// Returns `None` instead of waiting for the disk, as after an overwrite since the prefetch.
    pub fn read(
        context: &mut Context,
        shard: &ShardId,
        lab: LabId,
        headers: Vec<RecordHeader>,
    ) -> Option<Self> {
        let (nonce, records) = (context.rng.random(), Vec::from_iter(headers.iter().map(get_address)));
        context.ledger.begin_deferral();
        let digest = compute_digest(context, shard, nonce, lab, &records);
        context.ledger.cancel_deferral();
        Some(Self { headers, nonce, digest: digest? })
    }

    /// Returns whether the shard has retained all records. A replica need not store the others.
    /// A key outside the page cache counts as retained, because it has had no recent removal.
    fn is_retained(&self, context: &mut Context, shard: &ShardId) -> bool {
        self.headers.iter().all(|header| {
            context.ledger.begin_deferral();
            may_be_retained(context, shard, header) | context.ledger.cancel_deferral()
        })
    }
}

impl SpotChecks {
    /// Keeps `sample` for the next check of `peer`, which has shown that it has reached those records.
    pub fn add_sample(&mut self, local: &LocalShard, peer: NodeId, sample: SecretSample) {
        self.get_state(local, peer).sample = Some(sample);
    }

    pub fn is_running(&self) -> bool {
        self.running.is_some()
    }

    /// Returns a replica that has missed too many checks, with its shard and a record of the last one.
    pub fn handle_tick<'a>(
        &mut self,
        context: &mut Context,
        shards: &'a BTreeMap<ShardId, LocalShard>,
    ) -> Option<(&'a LocalShard, NodeId, RecordHeader)> {
        let interval = context.membership.limits().audit_interval_ms * MILLISECOND;
        if context.poll_interval(&mut self.selected_at, interval) {
            self.replicas.retain(|key, _| find_replica(context, shards, key).is_some());
            // A choice among only those with a sample would follow each audit at once, which a replica could predict.
            if let Some(state) = self.replicas.values_mut().choose(&mut context.rng) {
                state.is_due = state.sample.is_some();
            }
        }
        let Some(check) = &mut self.running else {
            self.start_check(context, shards);
            return None;
        };
        check.send_challenge(context);
        let check =
            self.running.take_if(|check| context.has_elapsed(check.started_at, WITHHOLDING_TIMEOUT))?;
        // A seal must not cancel a check, because a peer can cause one.
        let local = find_current_shard(context, shards, &check.shard, &check.sample.headers[0].key)?;
        if check.unconfirmed.is_some() || !check.sample.is_retained(context, &local.shard.id) {
            return None;
        }
        tracing::debug!(
            node = context.membership.get_node_name(&check.peer),
            "a replica missed a spot check"
        );
        let state = self.get_state(local, check.peer);
        if state.score == 0 {
            state.passed_at = context.now;
        }
        state.score = FAILING_SCORE.min(state.score + MISS_PENALTY);
        let grace_period = context.membership.limits().repair_grace_ms * MILLISECOND;
        (state.score == FAILING_SCORE && context.has_elapsed(state.passed_at, grace_period))
            .then(|| (local, check.peer, check.sample.headers[0].clone()))
    }

    /// Handles a message from `from`, a replica of `local`.
    pub fn handle_message(
        &mut self,
        context: &mut Context,
        local: &LocalShard,
        from: NodeId,
        message: SpotCheckMessage,
    ) {
        let shard = local.shard.id;
        match message {
            SpotCheckMessage::Withhold { lab, value_hashes } => {
                // A lab's own node is never a source for it, and must keep serving its readers.
                if lab != context.me.node.lab
                    && local.descriptor().replicas.iter().any(|replica| replica.node.lab == lab)
                    && context.peers.withheld_values.add_request(
                        context.now,
                        (shard, lab),
                        from,
                        value_hashes,
                    )
                {
                    send_message(context, shard, from, SpotCheckMessage::ConfirmWithholding);
                }
            }
            SpotCheckMessage::ConfirmWithholding => {
                if let Some(check) = self.running.as_mut().filter(|check| check.shard == shard) {
                    check.unconfirmed.iter_mut().for_each(|nodes| nodes.retain(|node| *node != from));
                    check.send_challenge(context);
                }
            }
            SpotCheckMessage::Challenge { nonce, records } => {
                if records.len() <= MAX_WITHHELD_VALUE_COUNT
                    && let Some(digest) =
                        compute_digest(context, &shard, nonce, context.me.node.lab, &records)
                {
                    send_message(context, shard, from, SpotCheckMessage::Answer(digest));
                }
            }
            SpotCheckMessage::Answer(digest) => {
                let is_passed = |check: &mut Check| {
                    (check.shard, check.peer, check.sample.digest) == (shard, from, digest)
                        && !context.has_elapsed(check.started_at, WITHHOLDING_TIMEOUT)
                };
                if self.running.take_if(is_passed).is_some() {
                    tracing::debug!(
                        node = context.membership.get_node_name(&from),
                        "a replica passed a spot check"
                    );
                    let state = self.get_state(local, from);
                    state.score = state.score.saturating_sub(1);
                    context.peers.withheld_values.end_request((shard, from.lab), &context.me.node);
                    for node in local.list_peers(context).into_iter().filter(|node| *node != from) {
                        send_message(context, shard, node, SpotCheckMessage::Release(from.lab));
                    }
                }
            }
            SpotCheckMessage::Release(lab) => context.peers.withheld_values.end_request((shard, lab), &from),
        }
    }

    fn start_check(&mut self, context: &mut Context, shards: &BTreeMap<ShardId, LocalShard>) {
        let due = self.replicas.iter_mut().find_map(|(key, state)| {
            (state.is_due && context.has_elapsed(state.checked_at, MIN_CHECK_INTERVAL)).then_some(())?;
            let (local, peer) =
                find_replica(context, shards, key).filter(|(_, peer)| !context.is_down(peer))?;
            Some((local, peer, state))
        });
        let Some((local, peer, state)) = due else { return };
        let shard = local.shard.id;
        state.is_due = false;
        let Some(sample) = state.sample.take() else { return };
        state.checked_at = context.now;
        let value_hashes = Vec::from_iter(sample.headers.iter().map(|header| header.value_hash));
        let mut others = local.list_peers(context);
        others.retain(|node| *node != peer);
        for &node in &others {
            let message = SpotCheckMessage::Withhold { lab: peer.lab, value_hashes: value_hashes.clone() };
            send_message(context, shard, node, message);
        }
        context.peers.withheld_values.add_request(
            context.now,
            (shard, peer.lab),
            context.me.node,
            value_hashes,
        );
        self.running =
            Some(Check { shard, peer, sample, started_at: context.now, unconfirmed: Some(others) });
    }

    fn get_state(&mut self, local: &LocalShard, peer: NodeId) -> &mut ReplicaState {
        let descriptor = local.descriptor();
        self.replicas.entry((descriptor.owner, descriptor.range.start.clone(), peer.lab)).or_default()
    }
}

impl Check {
    /// Sends the challenge once the values are withheld. An auditor that is cut off or slow itself sends none.
    fn send_challenge(&mut self, context: &mut Context) {
        let [is_overdue, is_too_late] =
            [1, 2].map(|factor| context.has_elapsed(self.started_at, factor * CONFIRMATION_TIMEOUT));
        if self.unconfirmed.take_if(|nodes| nodes.len() <= usize::from(is_overdue) && !is_too_late).is_some()
        {
            let records = self.sample.headers.iter().map(get_address).collect();
            let message = SpotCheckMessage::Challenge { nonce: self.sample.nonce, records };
            send_message(context, self.shard, self.peer, message);
        }
    }
}

/// Returns the local shard of `owner` that holds `key`, and its replica in `lab`.
fn find_replica<'a>(
    context: &Context,
    shards: &'a BTreeMap<ShardId, LocalShard>,
    (owner, key, lab): &(LabId, Vec<u8>, LabId),
) -> Option<(&'a LocalShard, NodeId)> {
    let local = shards.get(&context.shard_registry.find_shard_id(owner, key)?)?;
    Some((local, local.descriptor().replicas.iter().find(|replica| replica.node.lab == *lab)?.node))
}

/// Returns `None` if `records` is empty, or this node lacks one of their values.
fn compute_digest(
    context: &Context,
    shard: &ShardId,
    nonce: u64,
    lab: LabId,
    records: &[RecordAddress],
) -> Option<Hash> {
    let values: Vec<_> =
        records.iter().map(|record| read_value(context, shard, record)?.1).collect::<Option<_>>()?;
    (!values.is_empty()).then(|| SpotCheckMessage::compute_digest(nonce, lab, &values))
}

fn send_message(context: &mut Context, shard: ShardId, to: NodeId, message: SpotCheckMessage) {
    context.send_message(to, PeerMessage::Audit(shard, AuditMessage::SpotCheck(message)));
}
