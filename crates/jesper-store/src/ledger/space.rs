//! Decides what fits within the disk limit and the file system.
//!
//! Freeing a value first takes space: for its key's tombstones, and then for a checkpoint. Each stored key reserves both.

use jesper_tree::LeafTotals;

use super::{Ledger, TransferItem, TransferPage};

/// A tombstone's record, its mutation in the commit's event and its entry in the head log, without their keys.
const TOMBSTONE_BYTES: u64 = 256;
/// The record and the mutation each hold the key.
const KEYS_PER_TOMBSTONE: u64 = 2;
/// A leaf in a checkpoint, without its key.
const CHECKPOINT_LEAF_BYTES: u64 = 61;

impl Ledger {
    /// Returns whether `byte_count` more bytes fit within both the disk limit and the file system, besides the
    /// space that the removal of all stored keys needs.
    pub fn has_space(&self, byte_count: u64) -> bool {
        let tombstone_bytes =
            [false, true].map(|is_live| count_tombstone_bytes(self.forest.get_leaf_totals(is_live), is_live));
        let checkpoint_bytes = self.estimate_checkpoint_bytes();
        let needed_bytes = byte_count.saturating_add(tombstone_bytes.iter().sum::<u64>() + checkpoint_bytes);
        self.log.get_used_bytes().saturating_add(needed_bytes) <= self.log.config().disk_limit_bytes
            && !self.background.is_copy_blocked
            // A checkpoint is written beside the previous one.
            && self.log.has_space(needed_bytes.saturating_add(checkpoint_bytes))
    }

    /// Returns whether `byte_count` more bytes can become durable, if necessary from the reserve and by
    /// exceeding the disk limit by its size. It is for commits that were accepted while there was space.
    pub fn has_reserve_space(&self, byte_count: u64) -> bool {
        self.is_within_reserve_limit(byte_count) && self.can_become_durable(byte_count)
    }

    /// Returns whether an import that frees at least as much as it adds may store `byte_count` more bytes. It may use
    /// the space of the tombstones and of the reserve, but not that of the checkpoint which then frees its garbage.
    pub fn has_shrinking_import_space(&self, byte_count: u64) -> bool {
        let (config, extents) = (self.log.config(), self.state.import_extents.values().flatten());
        let imported_bytes = extents.map(|extent| extent.end - extent.start).sum::<u64>() + byte_count;
        let needed_bytes = byte_count + self.estimate_checkpoint_bytes();
        // A node whose disk limit was lowered is already past it.
        if imported_bytes <= config.reserve_bytes {
            return self.can_become_durable(needed_bytes);
        }
        self.is_within_reserve_limit(byte_count)
            && self.can_become_durable(needed_bytes + config.segment_bytes)
    }

    /// Returns whether the file system and the reserve can take `byte_count` more bytes, whatever the disk limit.
    pub fn can_become_durable(&self, byte_count: u64) -> bool {
        self.log.has_reserve_space(byte_count)
    }

    /// The size of the data directory, without the space that is allocated ahead.
    pub fn disk_bytes(&self) -> u64 {
        self.log.get_used_bytes() + self.background.last_checkpoint.byte_count
    }

    fn is_within_reserve_limit(&self, byte_count: u64) -> bool {
        let config = self.log.config();
        self.disk_bytes().saturating_add(byte_count)
            <= config.disk_limit_bytes.saturating_add(config.reserve_bytes)
    }

    fn estimate_checkpoint_bytes(&self) -> u64 {
        let leaf_bytes =
            [false, true].map(|is_live| count_checkpoint_bytes(self.forest.get_leaf_totals(is_live)));
        self.background.last_checkpoint.byte_count.max(leaf_bytes.iter().sum())
    }
}

impl TransferPage {
    /// Returns at most how much space this page's new keys set aside, besides their records.
    pub fn count_reserved_bytes(&self) -> u64 {
        let mut leaves = LeafTotals::default();
        for item in &self.items {
            if let TransferItem::Link(record) = item
                && record.header.previous.is_none()
            {
                leaves.leaf_count += 1;
                leaves.key_bytes += record.header.key.as_bytes().len() as u64;
            }
        }
        count_tombstone_bytes(leaves, true) + count_checkpoint_bytes(leaves)
    }
}

/// A live key can be deleted and then purged. A leaf does not show whether its tombstone is already the purge.
fn count_tombstone_bytes(leaves: LeafTotals, is_live: bool) -> u64 {
    (1 + u64::from(is_live)) * (leaves.leaf_count * TOMBSTONE_BYTES + leaves.key_bytes * KEYS_PER_TOMBSTONE)
}

fn count_checkpoint_bytes(leaves: LeafTotals) -> u64 {
    leaves.leaf_count * CHECKPOINT_LEAF_BYTES + leaves.key_bytes
}
