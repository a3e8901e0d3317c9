//! The verified evidence that a node holds, persisted in the ledger's metadata.
//!
//! At a bound, the item with the lowest rank goes. Ranks depend only on the evidence, so all nodes converge on
//! the same set whatever the order of arrival.

use std::collections::BTreeMap;

use jesper_types::{Evidence, Hash, ShardId, Term, Timestamp, VerifyError, decode, encode};

use super::message::compute_checksum;
use crate::context::Context;

pub const MAX_EVIDENCE_PER_OFFENDER: usize = 256;
pub const MAX_EVIDENCE_PER_SHARD: usize = 64;
const MAX_EVIDENCE_BYTES: usize = 64 << 10;
const METADATA_PREFIX: &[u8] = b"gossip/evidence/";

#[derive(Default)]
pub(super) struct EvidenceSet {
    /// By id, with the time at which this node first held the item.
    items: BTreeMap<Hash, (Evidence, Timestamp)>,
    checksum: u64,
}

impl EvidenceSet {
    pub fn load(context: &Context) -> Self {
        let mut set = Self::default();
        for (_, value) in context.ledger.list_metadata(METADATA_PREFIX) {
            let item: (Evidence, Timestamp) =
                decode(&value).expect("the ledger returns the bytes that were stored");
            let id = item.0.compute_id();
            set.checksum ^= compute_checksum(&id);
            set.items.insert(id, item);
        }
        set
    }

    pub fn checksum(&self) -> u64 {
        self.checksum
    }

    pub fn iter(&self) -> impl Iterator<Item = (&Evidence, Timestamp)> {
        self.items.values().map(|(evidence, first_held_at)| (evidence, *first_held_at))
    }

    pub fn list_ids(&self) -> Vec<Hash> {
        self.items.keys().copied().collect()
    }

    pub fn list_missing(&self, sorted_ids: &[Hash]) -> Vec<Evidence> {
        let missing = self.items.iter().filter(|(id, _)| sorted_ids.binary_search(id).is_err());
        missing.map(|(_, (evidence, _))| evidence.clone()).collect()
    }

    /// Verifies and stores `evidence`. Returns false if it is already held or ranks too low to be kept.
    pub fn insert(&mut self, context: &mut Context, evidence: &Evidence) -> Result<bool, VerifyError> {
        if !borsh::object_length(evidence).is_ok_and(|length| length <= MAX_EVIDENCE_BYTES) {
            return Err(VerifyError::InvalidEvidence("it is larger than 64 KiB"));
        }
        evidence.verify(&context.membership, &context.verifier)?;
        let id = evidence.compute_id();
        if self.items.contains_key(&id) {
            return Ok(false);
        }
        if let Some(lowest) = self.find_eviction_candidate(evidence) {
            if get_rank(evidence, id) < lowest {
                return Ok(false);
            }
            self.items.remove(&lowest.id);
            self.checksum ^= compute_checksum(&lowest.id);
            context.ledger.delete_metadata(&[METADATA_PREFIX, &lowest.id].concat());
        }
        let item = (evidence.clone(), context.now);
        context.ledger.put_metadata(&[METADATA_PREFIX, &id].concat(), encode(&item));
        self.checksum ^= compute_checksum(&id);
        self.items.insert(id, item);
        Ok(true)
    }

    /// Returns the lowest rank under the bound that adding `evidence` would exceed, if there is one.
    fn find_eviction_candidate(&self, evidence: &Evidence) -> Option<Rank> {
        let find_lowest = |limit: usize, is_counted: &dyn Fn(&Evidence) -> bool| {
            let counted = self
                .items
                .iter()
                .filter(|(_, (held, _))| held.offender() == evidence.offender() && is_counted(held));
            let ranks: Vec<_> = counted.map(|(id, (held, _))| get_rank(held, *id)).collect();
            if ranks.len() >= limit { ranks.into_iter().min() } else { None }
        };
        find_lowest(MAX_EVIDENCE_PER_SHARD, &|held| get_shard(held) == get_shard(evidence))
            .or_else(|| find_lowest(MAX_EVIDENCE_PER_OFFENDER, &|_| true))
    }
}

/// Forks outrank false audits, and newer forks outrank older ones, because only the newest term's fork stops a shard.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Rank {
    fork_position: Option<(Term, u64)>,
    id: Hash,
}

fn get_rank(evidence: &Evidence, id: Hash) -> Rank {
    Rank {
        fork_position: evidence.as_fork().map(|fork| (fork.term(), fork.branches[0].head.counter.sequence)),
        id,
    }
}

fn get_shard(evidence: &Evidence) -> Option<ShardId> {
    evidence.as_fork().map(|fork| fork.branches[0].head.shard)
}
