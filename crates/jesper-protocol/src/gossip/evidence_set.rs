//! The verified evidence that a node holds, persisted in the ledger's metadata.
//!
//! The highest-ranked items of each offender are *common*. Ranks depend only on the evidence, so all nodes converge on
//! the same common items. A node also keeps, for each shard that it knows, the highest-ranked fork in a term that the
//! shard has reached. An offender then cannot hide a real fork behind evidence about other shards or invented terms.
//! Directory nodes know all shards, and converge on those *excess* items too.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use jesper_types::*;

use super::{message::compute_checksum, sizes::SizeTable};
use crate::context::Context;

pub const MAX_EVIDENCE_PER_OFFENDER: usize = 256;
pub const MAX_EVIDENCE_PER_SHARD: usize = 64;
const MAX_EVIDENCE_BYTES: usize = 64 << 10;
/// An insertion visits the items and the shards of the offender.
const RANKING_US_PER_ENTRY: u64 = 2;
const METADATA_PREFIX: &[u8] = b"gossip/evidence/";

#[derive(Default)]
pub(super) struct EvidenceSet {
    /// By id, with the time at which this node first held the item, or an earlier one that other labs confirm.
    items: BTreeMap<Hash, (Evidence, Timestamp)>,
    /// The ids of the items that are not common.
    excess_ids: BTreeSet<Hash>,
    /// The offenders that have exceeded a limit of common items.
    pub saturated_labs: BTreeSet<LabId>,
    checksum: u64,
    excess_checksum: u64,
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
        for offender in BTreeSet::from_iter(set.iter().map(|(evidence, _)| evidence.offender())) {
            set.mark_excess(&set.rank_items(offender));
        }
        set
    }

    pub fn get_checksum(&self, with_excess: bool) -> u64 {
        self.checksum ^ if with_excess { 0 } else { self.excess_checksum }
    }

    pub fn iter(&self) -> impl Iterator<Item = (&Evidence, Timestamp)> {
        self.items.values().map(|(evidence, first_held_at)| (evidence, *first_held_at))
    }

    pub fn iter_with_ids(&self) -> impl Iterator<Item = (&Hash, &(Evidence, Timestamp))> {
        self.items.iter()
    }

    pub fn get_item(&self, id: &Hash) -> Option<&(Evidence, Timestamp)> {
        self.items.get(id)
    }

    pub fn set_first_held_at(&mut self, context: &mut Context, id: &Hash, time: Timestamp) {
        if let Some(item) = self.items.get_mut(id) {
            item.1 = time;
            context.ledger.put_metadata(&[METADATA_PREFIX, id].concat(), encode(item));
        }
    }

    pub fn is_excess(&self, evidence: &Evidence) -> bool {
        !self.excess_ids.is_empty() && self.excess_ids.contains(&evidence.compute_id())
    }

    pub fn list_excess(&self) -> impl Iterator<Item = &(Evidence, Timestamp)> {
        self.excess_ids.iter().map(|id| &self.items[id])
    }

    pub fn list_ids(&self) -> Vec<Hash> {
        self.items.keys().copied().collect()
    }

    pub fn list_missing(&self, sorted_ids: &[Hash], with_excess: bool) -> Vec<Evidence> {
        let is_missing =
            |id| sorted_ids.binary_search(id).is_err() && (with_excess || !self.excess_ids.contains(id));
        self.items
            .iter()
            .filter(|(id, _)| is_missing(id))
            .map(|(_, (evidence, _))| evidence.clone())
            .collect()
    }

    /// Verifies and stores `evidence`. Returns false if it is already held or ranks too low to be kept.
    pub fn insert(
        &mut self,
        context: &mut Context,
        sizes: &SizeTable,
        evidence: &Evidence,
    ) -> Result<bool, VerifyError> {
        if !borsh::object_length(evidence).is_ok_and(|length| length <= MAX_EVIDENCE_BYTES) {
            return Err(VerifyError::InvalidEvidence("the encoded evidence exceeds 64 KiB"));
        }
        evidence.verify(&context.membership, &context.verifier)?;
        let id = evidence.compute_id();
        if self.items.contains_key(&id) {
            return Ok(false);
        }
        self.items.insert(id, (evidence.clone(), context.get_wall_time()));
        self.checksum ^= compute_checksum(&id);
        let ranked_ids = self.rank_items(evidence.offender());
        self.mark_excess(&ranked_ids);
        let removed_ids = self.list_redundant_ids(context, sizes, evidence.offender(), ranked_ids);
        let shard_count = context.shard_registry.count_shards(&evidence.offender());
        context
            .budgets
            .work_shares
            .add_work(RANKING_US_PER_ENTRY * (shard_count + MAX_EVIDENCE_PER_OFFENDER) as u64);
        let is_kept = !removed_ids.contains(&id);
        if is_kept {
            context.ledger.put_metadata(&[METADATA_PREFIX, &id].concat(), encode(&self.items[&id]));
        }
        for id in removed_ids {
            self.items.remove(&id);
            self.excess_ids.remove(&id);
            self.checksum ^= compute_checksum(&id);
            self.excess_checksum ^= compute_checksum(&id);
            context.ledger.delete_metadata(&[METADATA_PREFIX, &id].concat());
        }
        Ok(is_kept)
    }

    /// Returns the ids of the items against `offender`, highest rank first. Forks outrank false audits, and newer
    /// forks outrank older ones, because only the newest term's fork stops a shard.
    fn rank_items(&self, offender: LabId) -> Vec<Hash> {
        let items = self.items.iter().filter(|(_, (evidence, _))| evidence.offender() == offender);
        let mut ranks = Vec::from_iter(items.map(|(id, (evidence, _))| {
            Reverse((evidence.as_fork().map(|fork| fork.branches[0].head.counter), *id))
        }));
        ranks.sort_unstable();
        ranks.into_iter().map(|Reverse((_, id))| id).collect()
    }

    fn mark_excess(&mut self, ranked_ids: &[Hash]) {
        let (mut common_count, mut shard_counts) = (0, BTreeMap::<_, usize>::new());
        for id in ranked_ids {
            let shard = self.items[id].0.as_fork().map(|fork| fork.branches[0].head.shard);
            let shard_count = shard_counts.entry(shard).or_default();
            if common_count < MAX_EVIDENCE_PER_OFFENDER && *shard_count < MAX_EVIDENCE_PER_SHARD {
                (common_count, *shard_count) = (common_count + 1, *shard_count + 1);
            } else if self.excess_ids.insert(*id) {
                self.excess_checksum ^= compute_checksum(id);
                self.saturated_labs.insert(self.items[id].0.offender());
            }
        }
    }

    /// Returns the excess items among `ranked_ids` that no known shard needs.
    fn list_redundant_ids(
        &self,
        context: &Context,
        sizes: &SizeTable,
        offender: LabId,
        mut ranked_ids: Vec<Hash>,
    ) -> Vec<Hash> {
        if !ranked_ids.iter().any(|id| self.excess_ids.contains(id)) {
            return Vec::new();
        }
        let add_term = |shard: Arc<Shard>| {
            let local_head = context.ledger.get_shard(&shard.id).and_then(|state| state.last_head());
            let counter =
                local_head.or(shard.base()).map(|head| head.counter).max(sizes.get_counter(&shard.id));
            (shard, counter.map(|counter| counter.term))
        };
        let mut uncovered = Vec::from_iter(
            context.shard_registry.list_shards(&offender, &KeyRange::full()).into_iter().map(add_term),
        );
        ranked_ids.retain(|id| {
            let covered_count = self.items[id].0.as_fork().map_or(0, |fork| {
                let range = fork.compute_stopped_range();
                let start = uncovered.partition_point(|(shard, _)| {
                    shard.descriptor.range.end.as_ref().is_some_and(|end| *end <= range.start)
                });
                let end = start
                    + uncovered[start..]
                        .partition_point(|(shard, _)| shard.descriptor.range.overlaps(&range));
                uncovered.extract_if(start..end, |(_, term)| *term >= Some(fork.term())).count()
            });
            covered_count == 0 && self.excess_ids.contains(id)
        });
        ranked_ids
    }
}
