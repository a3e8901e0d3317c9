//! The shards that have two certified continuations: two seals, or diverging heads of different terms. That takes two
//! liars, or the loss of every holder of a seal. Either side's state then lacks the other's saved writes.
//!
//! Only a side that starts with a possible loss continues, because clients refuse it until its owner accepts. A node on
//! any other side stops serving current state there. That decision is stored in the ledger's metadata.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use jesper_store::Ledger;
use jesper_types::{
    fault_injection::{Rule, is_enforced},
    wire::Refusal,
    *,
};

use crate::{SECOND, context::Context, message::PeerMessage, unlogged_heads::HeadSource};

const METADATA_PREFIX: &[u8] = b"divergence/";
const ANNOUNCEMENT_INTERVAL: u64 = 10 * SECOND;

pub(crate) struct Divergences {
    /// The stopped shards, each with its other seal if that is the cause.
    shards: BTreeMap<ShardId, Option<Arc<Succession>>>,
    announced_at: Timestamp,
}

impl Divergences {
    pub fn load(ledger: &Ledger) -> Self {
        let entries = ledger.list_metadata(METADATA_PREFIX).into_iter();
        let shards = entries
            .map(|(_, bytes)| decode(&bytes).expect("the ledger returns the metadata that was stored"));
        Self { shards: shards.collect(), announced_at: 0 }
    }
}

impl Context {
    /// Fails if writes to the range of shard `id` may be saved where this node never learns of them.
    pub fn require_current_shard(&self, id: ShardId) -> Result<(), Refusal> {
        let cause = if self.membership.is_retired(&self.me.node) {
            "the node is retired"
        } else if self.is_divergent(id) {
            "the key range has two certified histories, so its state on this node may be stale"
        } else {
            return Ok(());
        };
        Err(Refusal::Unavailable(cause.into()))
    }

    /// Returns whether shard `id` or an ancestor has diverged. A possible loss covers the diverging heads before it.
    pub fn is_divergent(&self, id: ShardId) -> bool {
        let shards = &self.divergences.shards;
        if shards.is_empty() || self.shard_registry.list_lineage_ids(id).all(|id| !shards.contains_key(&id)) {
            return false;
        }
        let loss_id =
            list_possible_losses(&self.shard_registry.get_lineage(&id)).last().map(PossibleLoss::get_id);
        let mut is_covered = false;
        self.shard_registry.list_lineage_ids(id).any(|id| {
            is_covered |= Some(id) == loss_id;
            shards.get(&id).is_some_and(|other_seal| other_seal.is_some() || !is_covered)
        })
    }

    pub fn record_divergence(&mut self, id: ShardId, other_seal: Option<Arc<Succession>>) {
        let is_new =
            self.divergences.shards.get(&id).is_none_or(|known| known.is_none() && other_seal.is_some());
        if is_new && is_enforced(Rule::StopDivergentRange) {
            tracing::error!(shard = ?id, "the shard has two certified histories; refusing its current reads and writes");
            self.ledger.put_metadata(&[METADATA_PREFIX, &id.0].concat(), encode(&(id, &other_seal)));
            self.divergences.shards.insert(id, other_seal);
            self.divergences.announced_at = 0;
        }
    }

    /// Stops this node's side or tells the other one, if `other` is a valid second seal of its shard.
    pub fn handle_second_seal(&mut self, other: &Arc<Succession>) {
        let id = other.parent();
        let Some((known, parent)) = self.find_sealed_shard(&id) else { return };
        if known.seal == other.seal
            || parent.verify_succession(other, &self.membership, &self.verifier).is_err()
        {
            return;
        }
        // No other message brings a head of the other side, whose later shards this node never accepts.
        for head in [other.certificate.head(), &other.certificate.certified.head] {
            self.keep_head(head, HeadSource::Direct(parent.descriptor.owner));
        }
        if known.get_precedence(&parent) > other.get_precedence(&parent) {
            self.send_to_members(&other.seal.successors, &known);
        } else {
            self.record_divergence(id, Some(other.clone()));
        }
    }

    /// Repeats each second seal to the members of the stopped shards, most of which get no gossip about seals.
    pub fn announce_second_seals(&mut self) {
        if !self.has_elapsed(self.divergences.announced_at, ANNOUNCEMENT_INTERVAL) {
            return;
        }
        self.divergences.announced_at = self.now;
        for other in Vec::from_iter(self.divergences.shards.values().flatten().cloned()) {
            let successors = other.seal.successors.iter();
            let shards = successors
                .flat_map(|successor| self.shard_registry.list_shards(&successor.owner, &successor.range));
            self.send_to_members(&Vec::from_iter(shards.map(|shard| shard.descriptor.clone())), &other);
            // Neither of two seals with equal precedence continues, so the other side must stop too.
            if let Some((known, parent)) = self.find_sealed_shard(&other.parent())
                && known.get_precedence(&parent) == other.get_precedence(&parent)
            {
                self.send_to_members(&other.seal.successors, &known);
            }
        }
    }

    fn find_sealed_shard(&self, id: &ShardId) -> Option<(Arc<Succession>, Arc<Shard>)> {
        self.shard_registry.get_succession(id).zip(self.shard_registry.get_shard(id))
    }

    fn send_to_members(&mut self, descriptors: &[Descriptor], succession: &Arc<Succession>) {
        let mut nodes = BTreeSet::from_iter(self.membership.list_lab_nodes(&descriptors[0].owner));
        nodes.extend(
            descriptors.iter().flat_map(|descriptor| descriptor.replicas).map(|replica| replica.node),
        );
        nodes.retain(|node| !self.membership.is_retired(node));
        nodes
            .into_iter()
            .for_each(|node| self.send_message(node, PeerMessage::Lineage(vec![succession.clone()])));
    }
}
