//! Decides what fits within the disk limit and the file system.
//!
//! Freeing a value first takes space: for its key's tombstones, and then for a checkpoint. Each stored key reserves both.

use jesper_tree::LeafTotals;
use jesper_types::ShardId;

use super::{Ledger, TransferItem, TransferPage};
use crate::log::parity::count_charged_parity_bytes;

/// A tombstone's record, its mutation in the commit's event and its entry in the head log, without their keys.
const TOMBSTONE_BYTES: u64 = 256;
/// The record and the mutation each hold the key.
const KEYS_PER_TOMBSTONE: u64 = 2;
/// A leaf in a checkpoint, without its key.
const CHECKPOINT_LEAF_BYTES: u64 = 61;
const UNRESERVED_BYTES_KEY: &[u8] = b"unreserved-bytes";

impl Ledger {
    /// Returns whether `byte_count` more bytes fit within both the disk limit and the file system, besides the
    /// space that the removal of all stored keys needs, and the reservations of erased shards.
    pub fn has_space(&self, byte_count: u64) -> bool {
        self.has_space_ignoring_reservations(byte_count.saturating_add(self.sum_unused_reservations()))
    }

    /// As [`Self::has_space`], but a shard with an unused reservation ignores all reservations, so two cannot block each other.
    pub fn has_shard_space(&self, shard_id: &ShardId, byte_count: u64) -> bool {
        match self.count_unused_reservation(shard_id) {
            0 => self.has_space(byte_count),
            _ => self.has_space_ignoring_reservations(byte_count),
        }
    }

    fn has_space_ignoring_reservations(&self, byte_count: u64) -> bool {
        let (limit_bytes, file_system_bytes) = self.count_removal_bytes();
        let add_removal_bytes = |removal_bytes: u64| {
            byte_count.saturating_add(removal_bytes.saturating_sub(self.unreserved_bytes))
        };
        self.disk_bytes().saturating_add(add_removal_bytes(limit_bytes)) <= self.log.config().disk_limit_bytes
            && !self.background.is_copy_blocked
            && self.log.has_space(
                add_removal_bytes(file_system_bytes).saturating_add(self.get_min_checkpoint_space()),
            )
    }

    /// Returns the bytes that fit within both the disk limit and the file system, before any reservation.
    pub fn count_free_bytes(&self) -> u64 {
        u64::min(
            self.log.config().disk_limit_bytes.saturating_sub(self.disk_bytes()),
            self.log.get_spare_bytes().saturating_sub(self.get_min_checkpoint_space()),
        )
    }

    /// An earlier format set no space aside for removals, so its keys may take only half of the free space at the
    /// upgrade. The rest stays unreserved until a later start finds more free space. Returns whether that amount changed.
    pub(super) fn update_unreserved_bytes(&mut self, is_upgrade: bool) -> bool {
        let stored_bytes = self
            .get_metadata(UNRESERVED_BYTES_KEY)
            .and_then(|value| borsh::from_slice(value).ok())
            .unwrap_or(0);
        let (_, removal_bytes) = self.count_removal_bytes();
        let missing_bytes = removal_bytes.saturating_sub(self.count_free_bytes() / 2);
        self.unreserved_bytes = if is_upgrade { missing_bytes } else { missing_bytes.min(stored_bytes) };
        let is_changed = self.unreserved_bytes != stored_bytes;
        if is_changed {
            self.put_metadata(UNRESERVED_BYTES_KEY, self.unreserved_bytes.to_le_bytes().to_vec());
        }
        is_changed
    }

    /// Returns whether `byte_count` more bytes can become durable, if necessary from the reserve and by
    /// exceeding the disk limit by its size. It is for commits that were accepted while there was space.
    pub fn has_reserve_space(&self, byte_count: u64) -> bool {
        self.is_within_reserve_limit(byte_count) && self.can_become_durable(byte_count)
    }

    /// Returns whether a read barrier may be stored. Barriers ignore the disk limit, because checkpoints free them, and
    /// take up to half of `min_free_bytes`, but none of the space that removals need.
    pub fn has_barrier_space(&self) -> bool {
        let removal_bytes = self.count_removal_bytes().1.saturating_sub(self.unreserved_bytes);
        self.log.has_free_bytes(
            removal_bytes + self.get_min_checkpoint_space() + self.log.config().min_free_bytes / 2,
        )
    }

    /// Returns whether an import that frees at least as much as it adds may store `byte_count` more bytes. It may use
    /// the space of the tombstones and of the reserve, but not that of the checkpoint which then frees its garbage.
    pub fn has_shrinking_import_space(&self, byte_count: u64) -> bool {
        let config = self.log.config();
        // A finished or aborted import counts until its garbage is freed.
        let imported_bytes = self.appended_position() - self.background.reclaimed_position + byte_count;
        let needed_bytes = byte_count + self.estimate_checkpoint_bytes();
        // A node whose disk limit was lowered is already past it.
        if imported_bytes <= config.reserve_bytes {
            return self.can_become_durable(needed_bytes);
        }
        // A compaction cannot use the reserve. The margin is for a segment's last batch and the space allocated ahead.
        let compaction_bytes = config.segment_bytes * 3 / 2;
        self.is_within_reserve_limit(byte_count) && self.log.has_free_bytes(needed_bytes + compaction_bytes)
    }

    /// Estimates whether a state whose summary has `byte_count` fits within the disk limit once the shard is erased.
    pub fn has_space_after_erasure(&self, shard_id: &ShardId, byte_count: u64) -> bool {
        let (removal_bytes, _) = self.count_removal_bytes();
        (self.disk_bytes() + removal_bytes.saturating_sub(self.unreserved_bytes))
            .saturating_add(self.sum_unused_reservations() - self.count_unused_reservation(shard_id))
            .saturating_sub(add_parity_bytes(self.get_summary(shard_id).byte_count))
            .saturating_add(add_parity_bytes(byte_count))
            <= self.log.config().disk_limit_bytes
    }

    /// Returns whether an import is unfinished, or recent entries may still free space.
    pub fn may_reclaim_space(&self) -> bool {
        self.background.reclaimed_position < self.appended_position()
    }

    /// Returns whether the file system and the reserve can take `byte_count` more bytes, whatever the disk limit.
    pub fn can_become_durable(&self, byte_count: u64) -> bool {
        self.log.has_reserve_space(byte_count)
    }

    /// The size of the data directory, without the space that is allocated ahead.
    pub fn disk_bytes(&self) -> u64 {
        let checkpoint_bytes = self.background.last_checkpoint.byte_count;
        self.log.get_used_bytes() + checkpoint_bytes + count_charged_parity_bytes(checkpoint_bytes)
    }

    fn is_within_reserve_limit(&self, byte_count: u64) -> bool {
        let config = self.log.config();
        self.disk_bytes().saturating_add(byte_count)
            <= config.disk_limit_bytes.saturating_add(config.reserve_bytes)
    }

    /// Returns what tombstones and the checkpoint's growth need within the disk limit, and in the file system.
    fn count_removal_bytes(&self) -> (u64, u64) {
        let tombstone_bytes =
            [false, true].map(|is_live| count_tombstone_bytes(self.forest.get_leaf_totals(is_live), is_live));
        let growth_bytes = self.estimate_checkpoint_bytes() - self.background.last_checkpoint.byte_count;
        let limit_bytes = tombstone_bytes.iter().sum::<u64>() + growth_bytes;
        [limit_bytes, limit_bytes + growth_bytes]
            .map(|bytes| bytes + count_charged_parity_bytes(bytes))
            .into()
    }

    /// Returns the space that the shard's keys set aside for their tombstones and their leaves in a checkpoint.
    pub(super) fn count_shard_removal_bytes(&self, shard_id: &ShardId) -> u64 {
        let leaves = self.forest.iter_from(self.state.shards[shard_id].get_last_root(), &[], None);
        let byte_counts = leaves.map(|(key, leaf)| {
            let totals = LeafTotals { leaf_count: 1, key_bytes: key.len() as u64 };
            count_tombstone_bytes(totals, leaf.is_live) + count_checkpoint_bytes(totals)
        });
        byte_counts.sum()
    }

    /// A checkpoint is written beside the previous one.
    fn get_min_checkpoint_space(&self) -> u64 {
        2 * self.background.last_checkpoint.byte_count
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
        let (mut leaves, mut last_key) = (LeafTotals::default(), None);
        for item in &self.items {
            // No link of a trimmed chain shows whether its key is new.
            if let TransferItem::Link(record) = item
                && (record.header.previous.is_none() || record.header.trim_point.is_some())
                && last_key.replace(&record.header.key) != Some(&record.header.key)
            {
                leaves.leaf_count += 1;
                leaves.key_bytes += record.header.key.as_bytes().len() as u64;
            }
        }
        count_tombstone_bytes(leaves, true) + count_checkpoint_bytes(leaves)
    }
}

pub(super) fn add_parity_bytes(byte_count: u64) -> u64 {
    byte_count.saturating_add(count_charged_parity_bytes(byte_count))
}

/// A live key can be deleted and then purged. A leaf does not show whether its tombstone is already the purge.
fn count_tombstone_bytes(leaves: LeafTotals, is_live: bool) -> u64 {
    (1 + u64::from(is_live)) * (leaves.leaf_count * TOMBSTONE_BYTES + leaves.key_bytes * KEYS_PER_TOMBSTONE)
}

fn count_checkpoint_bytes(leaves: LeafTotals) -> u64 {
    leaves.leaf_count * CHECKPOINT_LEAF_BYTES + leaves.key_bytes
}
