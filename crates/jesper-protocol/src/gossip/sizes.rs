//! A directory node's table of certified shard sizes, with the total per owner. It is not persisted: after a
//! restart it is refilled by other directory nodes and by the shards' members.

use std::collections::BTreeMap;
use std::sync::Arc;

use jesper_types::{Counter, Hash, LabId, Query, ShardId, VerifyError};

use super::message::{ShardSize, compute_checksum};
use crate::context::Context;

#[derive(Default)]
pub(super) struct SizeTable {
    entries: foldhash::HashMap<ShardId, SizeEntry>,
    owners: BTreeMap<LabId, OwnerTotal>,
}

impl SizeTable {
    /// Verifies and stores `size` if it is newer than the stored one. Returns whether the byte count changed.
    /// The first size of a successor replaces that of its sealed ancestor.
    pub fn insert(&mut self, context: &Context, size: &Arc<ShardSize>) -> Result<bool, VerifyError> {
        if !self.is_newer_size(context, size) {
            return Ok(false);
        }
        let shard = context.directory.get_shard(&size.shard).ok_or(VerifyError::UnknownShard(size.shard))?;
        let root = shard.verify_head(&size.head, &context.membership, &context.verifier)?;
        let byte_count = size.verify_byte_count(&root)?;
        let total = self.owners.entry(shard.descriptor.owner).or_default();
        let get_parent =
            |id: &ShardId| context.directory.get_shard(id)?.descriptor.origin.map(|origin| origin.parent);
        let replaced =
            std::iter::successors(Some(size.shard), get_parent).find_map(|id| self.entries.remove(&id));
        if let Some(replaced) = &replaced {
            total.byte_count = total.byte_count.wrapping_sub(replaced.byte_count);
            total.checksum ^= replaced.compute_checksum();
        }
        let entry = SizeEntry { size: size.clone(), byte_count };
        total.byte_count = total.byte_count.wrapping_add(byte_count);
        total.checksum ^= entry.compute_checksum();
        self.entries.insert(size.shard, entry);
        Ok(replaced
            .is_none_or(|replaced| (replaced.size.shard, replaced.byte_count) != (size.shard, byte_count)))
    }

    /// Verifies the signatures of the newer `sizes` in one batch, so that [`Self::insert`] finds them cached.
    pub fn verify_signatures(&self, context: &Context, sizes: &[Arc<ShardSize>]) {
        let claims = sizes.iter().filter(|size| self.is_newer_size(context, size)).filter_map(|size| {
            let shard = context.directory.get_shard(&size.shard)?;
            shard.list_head_claims(&size.head, &context.membership, &context.verifier)
        });
        context.verifier.verify_batch(claims.flatten().collect());
    }

    pub fn get_counter(&self, shard: &ShardId) -> Option<Counter> {
        self.entries.get(shard).map(|entry| entry.size.head.head.counter)
    }

    pub fn get_byte_count(&self, shard: &ShardId) -> Option<u64> {
        self.entries.get(shard).map(|entry| entry.byte_count)
    }

    pub fn find_newer_size(&self, shard: &ShardId, counter: Option<Counter>) -> Option<Arc<ShardSize>> {
        self.entries.get(shard).filter(|_| self.get_counter(shard) > counter).map(|entry| entry.size.clone())
    }

    pub fn get_checksum(&self, owner: &LabId) -> u64 {
        self.owners.get(owner).map_or(0, |total| total.checksum)
    }

    pub fn list_totals(&self) -> impl Iterator<Item = (LabId, u64)> {
        self.owners.iter().map(|(owner, total)| (*owner, total.byte_count))
    }

    fn is_newer_size(&self, context: &Context, size: &ShardSize) -> bool {
        context.directory.get_succession(&size.shard).is_none()
            && self.get_counter(&size.shard) < Some(size.head.head.counter)
    }
}

impl ShardSize {
    pub(super) fn verify_byte_count(&self, tree_root: &Hash) -> Result<u64, VerifyError> {
        let proved = jesper_tree::verify_proof(tree_root, &build_size_query(), &self.proof);
        proved.map(|proved| proved.summary().byte_count).map_err(|_| VerifyError::RootMismatch("size proof"))
    }
}

/// Returns a query that selects no record, so that its proof holds only the root's summary.
pub(super) fn build_size_query() -> Query {
    Query { changed_since: Some(u64::MAX), ..Query::point([]) }
}

struct SizeEntry {
    size: Arc<ShardSize>,
    byte_count: u64,
}

#[derive(Default)]
struct OwnerTotal {
    byte_count: u64,
    checksum: u64,
}

impl SizeEntry {
    fn compute_checksum(&self) -> u64 {
        compute_checksum(&(self.size.shard, self.byte_count))
    }
}
