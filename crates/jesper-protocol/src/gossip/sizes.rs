//! A directory node's table of certified shard sizes, with the total per owner. The ledger's metadata keeps
//! the byte counts, so the totals survive a restart. Their proofs return from other directory nodes and from members.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use jesper_types::{Counter, Hash, LabId, Query, ShardId, SpillFile, Spillable, VerifyError, decode, encode};

use super::message::compute_checksum;
use crate::context::Context;
use crate::gossip_message::ShardSize;

const METADATA_PREFIX: &[u8] = b"size/";

#[derive(Default)]
pub(super) struct SizeTable {
    entries: foldhash::HashMap<ShardId, SizeEntry>,
    owners: BTreeMap<LabId, OwnerTotal>,
    /// The shards whose entries differ from the ledger's copy.
    unsaved_ids: BTreeSet<ShardId>,
    spill_file: SpillFile,
}

impl SizeTable {
    pub fn load(context: &Context) -> Self {
        let spill_file = context.spill_directory.as_deref().map(SpillFile::new).unwrap_or_default();
        let mut table = Self { spill_file, ..Self::default() };
        for (_, value) in context.ledger.list_metadata(METADATA_PREFIX) {
            let (id, entry) = decode(&value).expect("the ledger returns the metadata that was stored");
            table.add_entry(id, entry);
        }
        table
    }

    pub fn save_changes(&mut self, context: &mut Context) {
        if !context.ledger.has_space(1) {
            return;
        }
        // Removals go first, so that no crash leaves an ancestor beside its successors.
        let ids = std::mem::take(&mut self.unsaved_ids);
        for id in ids.iter().filter(|id| !self.entries.contains_key(id)) {
            context.ledger.delete_metadata(&get_metadata_key(id));
        }
        for (id, entry) in ids.iter().filter_map(|id| self.entries.get_key_value(id)) {
            context.ledger.put_metadata(&get_metadata_key(id), encode(&(id, entry)));
        }
    }

    /// Verifies and stores `size` if it is newer than the stored one. Returns whether the checksum changed.
    /// The first size of a successor replaces that of its sealed ancestor.
    pub fn insert(&mut self, context: &Context, size: &Arc<ShardSize>) -> Result<bool, VerifyError> {
        if !self.is_newer_size(context, size) {
            return Ok(false);
        }
        let shard =
            context.shard_registry.get_shard(&size.shard).ok_or(VerifyError::UnknownShard(size.shard))?;
        let root = shard.verify_head(&size.head, &context.membership, &context.verifier)?;
        let byte_count = size.verify_byte_count(&root)?;
        let replaced = context
            .shard_registry
            .list_lineage_ids(size.shard)
            .find_map(|id| Some((id, self.remove_entry(&id)?)));
        let (owner, counter) = (shard.descriptor.owner, size.head.head.counter);
        let stored = Some(self.spill_file.store_value(size));
        self.add_entry(size.shard, SizeEntry { owner, counter, byte_count, size: stored });
        let Some((replaced_id, replaced)) = replaced else {
            self.unsaved_ids.insert(size.shard);
            return Ok(true);
        };
        let has_changed = (replaced_id, replaced.byte_count) != (size.shard, byte_count);
        if has_changed {
            self.unsaved_ids.extend([replaced_id, size.shard]);
        }
        let Some(replaced_size) = replaced.size else { return Ok(true) };
        self.spill_file.free_value(replaced_size);
        Ok(has_changed)
    }

    /// Verifies the signatures of the newer `sizes` in one batch, so that [`Self::insert`] finds them cached.
    pub fn verify_signatures(&self, context: &Context, sizes: &[Arc<ShardSize>]) {
        let claims = sizes.iter().filter(|size| self.is_newer_size(context, size)).filter_map(|size| {
            let shard = context.shard_registry.get_shard(&size.shard)?;
            shard.list_head_claims(&size.head, &context.membership, &context.verifier)
        });
        context.verifier.verify_batch(claims.flatten().collect());
    }

    /// Returns the counter of the size whose proof this process holds.
    pub fn get_counter(&self, shard: &ShardId) -> Option<Counter> {
        self.find_proved_entry(shard).map(|entry| entry.counter)
    }

    pub fn get_byte_count(&self, shard: &ShardId) -> Option<u64> {
        self.find_proved_entry(shard).map(|entry| entry.byte_count)
    }

    pub fn find_newer_size(&self, shard: &ShardId, counter: Option<Counter>) -> Option<Arc<ShardSize>> {
        let entry = self.entries.get(shard).filter(|entry| Some(entry.counter) > counter)?;
        entry.size.as_ref().map(|size| self.spill_file.load_value(size))
    }

    pub fn get_checksum(&self, owner: &LabId) -> u64 {
        self.owners.get(owner).map_or(0, |total| total.checksum)
    }

    pub fn list_totals(&self) -> impl Iterator<Item = (LabId, u64)> {
        self.owners.iter().map(|(owner, total)| (*owner, total.byte_count))
    }

    fn is_newer_size(&self, context: &Context, size: &ShardSize) -> bool {
        !context.shard_registry.is_sealed(&size.shard)
            && self
                .entries
                .get(&size.shard)
                .is_none_or(|entry| (entry.counter, entry.size.is_some()) < (size.head.head.counter, true))
    }

    fn find_proved_entry(&self, shard: &ShardId) -> Option<&SizeEntry> {
        self.entries.get(shard).filter(|entry| entry.size.is_some())
    }

    fn add_entry(&mut self, shard: ShardId, entry: SizeEntry) {
        let total = self.owners.entry(entry.owner).or_default();
        total.byte_count = total.byte_count.wrapping_add(entry.byte_count);
        total.checksum ^= entry.compute_checksum(&shard);
        self.entries.insert(shard, entry);
    }

    fn remove_entry(&mut self, shard: &ShardId) -> Option<SizeEntry> {
        let entry = self.entries.remove(shard)?;
        let total = self.owners.entry(entry.owner).or_default();
        total.byte_count = total.byte_count.wrapping_sub(entry.byte_count);
        total.checksum ^= entry.compute_checksum(shard);
        Some(entry)
    }
}

impl ShardSize {
    pub(super) fn verify_byte_count(&self, tree_root: &Hash) -> Result<u64, VerifyError> {
        let proved = jesper_tree::verify_proof(tree_root, &Query::for_summary(), &self.proof);
        proved.map(|proved| proved.summary().byte_count).map_err(|_| VerifyError::RootMismatch("size proof"))
    }
}

fn get_metadata_key(shard: &ShardId) -> Vec<u8> {
    [METADATA_PREFIX, &shard.0].concat()
}

#[derive(BorshSerialize, BorshDeserialize)]
struct SizeEntry {
    owner: LabId,
    counter: Counter,
    byte_count: u64,
    /// `None` after a restart. Checksums omit such an entry, so that other nodes send its proof.
    #[borsh(skip)]
    size: Option<Spillable<ShardSize>>,
}

#[derive(Default)]
struct OwnerTotal {
    byte_count: u64,
    checksum: u64,
}

impl SizeEntry {
    fn compute_checksum(&self, shard: &ShardId) -> u64 {
        self.size.as_ref().map_or(0, |_| compute_checksum(&(shard, self.byte_count)))
    }
}
