//! Forwards each unlogged head to its shard's replicas until they confirm it. Two sides of a fork then meet
//! even if no log accepts either, and a head outlives the node that first received it.

use std::collections::{BTreeMap, BTreeSet};

use jesper_types::{
    wire::{Refusal, Response},
    *,
};

use super::Core;
use crate::{
    MILLISECOND, SECOND,
    message::PeerMessage,
    shard::{LocalShard, compare_with_unlogged_heads},
    unlogged_heads::{HeadKey, HeadSource, compute_head_key},
};

/// A replica that lags behind a busy writer forwards the heads of this long together.
const FORWARDING_INTERVAL: u64 = 10 * MILLISECOND;
/// The interval between two reviews of a head doubles within these bounds.
const MIN_REVIEW_INTERVAL: u64 = SECOND / 2;
const MAX_REVIEW_INTERVAL: u64 = 4 * SECOND;
const HEAD_LIFETIME: u64 = 3600 * SECOND;
const MAX_HEADS_PER_MESSAGE: usize = 64;
/// The other replicas that hold an acknowledged head. One of them may lie.
const REQUIRED_HOLDER_COUNT: usize = 2;
const ACKNOWLEDGEMENT_TIMEOUT: u64 = 800 * MILLISECOND;

#[derive(Default)]
pub(super) struct HeadExchange {
    pending_replies: Vec<PendingReply>,
    forwarded_at: Timestamp,
}

/// The reply to a client that reported a head. It waits until that head would survive this node.
struct PendingReply {
    token: u64,
    response: Response,
    key: HeadKey,
    received_at: Timestamp,
}

impl Core {
    /// Compares `head` with the unlogged heads, and with every local log that shares history with its shard.
    pub(super) fn compare_head(&mut self, head: &Signed<Head>) -> Option<Evidence> {
        let ids = self.list_related_ids(&head.shard);
        let (context, gossip) = (&mut self.context, &mut self.gossip);
        ids.iter()
            .find_map(|id| self.shards.get_mut(id)?.compare_head(context, gossip, head))
            .or_else(|| compare_with_unlogged_heads(context, gossip, head))
    }

    /// Sends `response` once `head`, which a client of `lab` reported, is durable here and held by other replicas.
    pub(super) fn acknowledge_head(
        &mut self,
        token: u64,
        lab: LabId,
        head: &Signed<Head>,
        response: Response,
    ) {
        if self.verify_head(head).is_err() {
            self.context.send_reply(token, response);
        } else if self.context.keep_head(head, HeadSource::Direct(lab)) {
            let reply =
                PendingReply { token, response, key: compute_head_key(head), received_at: self.context.now };
            self.head_exchange.pending_replies.push(reply);
        } else {
            self.context.send_reply(
                token,
                keep_evidence_or_refuse(response, Refusal::Overloaded { retry_after_ms: 1000 }),
            );
        }
    }

    /// Compares `head`, and keeps it unless a log or evidence accounts for it. Returns false if it is dropped.
    pub(super) fn accept_head(&mut self, from: NodeId, head: &Signed<Head>, source: HeadSource) -> bool {
        self.resolve_head(head)
            || match self.verify_head(head) {
                Ok(()) => self.context.keep_head(head, source),
                Err(VerifyError::UnknownShard(id)) => {
                    self.request_lineage(from, id);
                    false
                }
                Err(_) => {
                    self.gossip.request_membership(&mut self.context, from);
                    false
                }
            }
    }

    pub(super) fn handle_forwarded_heads(&mut self, from: NodeId, mut heads: Vec<Signed<Head>>) {
        heads.truncate(MAX_HEADS_PER_MESSAGE);
        heads.retain(|head| self.accept_head(from, head, HeadSource::Forwarded(from.lab)));
        self.context.send_message(
            from,
            PeerMessage::ConfirmHeads(heads.iter().map(|head| compute_head_key(head)).collect()),
        );
    }

    pub(super) fn handle_confirmed_heads(&mut self, from: NodeId, keys: &[HeadKey]) {
        for key in keys.iter().take(MAX_HEADS_PER_MESSAGE) {
            let shard = self.context.unlogged_heads.get_entry(key).map(|entry| entry.head.shard);
            if shard.is_some_and(|shard| self.list_head_recipients(&shard).contains(&from))
                && let Some(entry) = self.context.unlogged_heads.get_entry(key)
            {
                entry.holders.insert(from);
            }
        }
    }

    /// Sends the replies that are ready, and reviews the heads that are new or due.
    pub(super) fn exchange_heads(&mut self, is_tick: bool) {
        self.send_pending_replies();
        let (context, mut keys) = (&mut self.context, BTreeSet::new());
        if !context.unlogged_heads.urgent_keys.is_empty()
            && context.poll_interval(&mut self.head_exchange.forwarded_at, FORWARDING_INTERVAL)
        {
            keys = std::mem::take(&mut context.unlogged_heads.urgent_keys);
        }
        for (key, entry) in context.unlogged_heads.iter().take_while(|_| is_tick) {
            let age = entry.reviewed_at.abs_diff(entry.added_at);
            if context.has_elapsed(entry.reviewed_at, age.clamp(MIN_REVIEW_INTERVAL, MAX_REVIEW_INTERVAL)) {
                keys.insert(*key);
            }
        }
        let mut batches = BTreeMap::new();
        keys.iter().for_each(|key| self.review_head(key, &mut batches));
        for (node, heads) in batches {
            for chunk in heads.chunks(MAX_HEADS_PER_MESSAGE) {
                self.context.send_message(node, PeerMessage::CompareHeads(chunk.to_vec()));
            }
        }
    }

    /// Returns when [`Self::exchange_heads`] forwards the new heads, if there are any.
    pub(super) fn get_forwarding_deadline(&self) -> Option<Timestamp> {
        let has_urgent_heads = !self.context.unlogged_heads.urgent_keys.is_empty();
        has_urgent_heads.then_some(self.head_exchange.forwarded_at + FORWARDING_INTERVAL)
    }

    /// Removes the head if it is no longer needed, or adds it to the batches of the replicas that may lack it.
    fn review_head(&mut self, key: &HeadKey, batches: &mut BTreeMap<NodeId, Vec<Signed<Head>>>) {
        let Some(entry) = self.context.unlogged_heads.get_entry(key) else { return };
        entry.reviewed_at = self.context.now;
        let (head, added_at, holders) = (entry.head.clone(), entry.added_at, entry.holders.clone());
        let is_awaited = self.head_exchange.pending_replies.iter().any(|reply| reply.key == *key);
        let recipients = &self.list_head_recipients(&head.shard) - &holders;
        // A node without a copy of the shard keeps the head only until all replicas have it.
        let is_handed_over = recipients.is_empty() && self.list_related_ids(&head.shard).is_empty();
        if !is_awaited
            && (is_handed_over
                || self.resolve_head(&head)
                || self.context.has_elapsed(added_at, HEAD_LIFETIME))
        {
            return self.context.remove_head(key);
        }
        for node in recipients {
            batches.entry(node).or_default().push(head.clone());
        }
    }

    fn send_pending_replies(&mut self) {
        let context = &mut self.context;
        for reply in std::mem::take(&mut self.head_exchange.pending_replies) {
            let is_replicated = context.unlogged_heads.get_entry(&reply.key).is_some_and(|entry| {
                entry.holders.len() >= REQUIRED_HOLDER_COUNT
                    && entry.position.is_some_and(|position| position <= context.ledger.durable_position())
            });
            if is_replicated {
                context.send_reply(reply.token, reply.response);
            } else if context.has_elapsed(reply.received_at, ACKNOWLEDGEMENT_TIMEOUT) {
                let cause = format!(
                    "the head is not yet on this node's disk and on {REQUIRED_HOLDER_COUNT} other replicas"
                );
                context.send_reply(
                    reply.token,
                    keep_evidence_or_refuse(reply.response, Refusal::Unavailable(cause)),
                );
            } else {
                self.head_exchange.pending_replies.push(reply);
            }
        }
    }

    /// Compares `head`, and returns whether a local log holds it or its term is known to be forked.
    fn resolve_head(&mut self, head: &Signed<Head>) -> bool {
        self.compare_head(head).is_some()
            || self
                .list_related_ids(&head.shard)
                .iter()
                .any(|id| self.shards[id].has_head(&self.context, head))
            || self
                .context
                .shard_registry
                .get_shard(&head.shard)
                .is_some_and(|shard| self.gossip.find_fork(&shard.descriptor, head.counter.term).is_some())
    }

    fn verify_head(&self, head: &Signed<Head>) -> Result<(), VerifyError> {
        let context = &self.context;
        let shard =
            context.shard_registry.get_shard(&head.shard).ok_or(VerifyError::UnknownShard(head.shard))?;
        head.verify_signer(&shard.descriptor, &context.membership, &context.verifier)
    }

    /// Returns the other replicas of shard `id`, and those of one current shard that has inherited its log.
    fn list_head_recipients(&self, id: &ShardId) -> BTreeSet<NodeId> {
        let context = &self.context;
        let Some(shard) = context.shard_registry.get_shard(id) else { return BTreeSet::new() };
        let current =
            self.list_related_ids(id).first().map(|id| self.shards[id].shard.clone()).or_else(|| {
                context.shard_registry.find_shard(&shard.descriptor.owner, &shard.descriptor.range.start)
            });
        let replicas = current.into_iter().chain([shard]).flat_map(|shard| shard.descriptor.replicas);
        replicas
            .map(|replica| replica.node)
            .filter(|node| *node != context.me.node && !context.membership.is_retired(node))
            .collect()
    }

    /// Returns the local shard `id`, or else the local shards that descend from it.
    fn list_related_ids(&self, id: &ShardId) -> Vec<ShardId> {
        if self.shards.contains_key(id) {
            return vec![*id];
        }
        let Some(shard) = self.context.shard_registry.get_shard(id) else { return Vec::new() };
        let Descriptor { owner, range, .. } = &shard.descriptor;
        let is_related = |local: &&LocalShard| {
            local.descriptor().owner == *owner && local.descriptor().range.overlaps(range)
        };
        self.shards.values().filter(is_related).map(|local| local.shard.id).collect()
    }
}

/// Returns `refusal` unless `response` carries evidence, which its receiver can pass on itself.
fn keep_evidence_or_refuse(response: Response, refusal: Refusal) -> Response {
    match &response {
        Response::Evidence(items) if !items.is_empty() => response,
        Response::Refused(Refusal::Forked(_)) => response,
        _ => Response::Refused(refusal),
    }
}
