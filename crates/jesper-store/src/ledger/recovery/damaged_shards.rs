//! A restart cannot rebuild the tree of a shard with a corrupt record among those that it replays. It then quarantines
//! and drops that shard only, so that no other shard loses a copy.

use std::collections::{BTreeMap, BTreeSet};

use jesper_types::{Descriptor, ShardId};

use crate::StoreError;
use crate::disk::is_out_of_space;
use crate::ledger::shard::TailCommit;
use crate::ledger::{Ledger, StoredRecord};
use crate::log::quarantine::DAMAGED_SHARD_PREFIX;
use crate::log::{EntryKind, Extent};

/// Per shard, the log positions of the commits or records that are corrupt.
#[derive(Default)]
pub(in crate::ledger) struct DamagedShards(BTreeMap<ShardId, BTreeSet<(u64, u64)>>);

impl DamagedShards {
    pub fn contains(&self, shard_id: &ShardId) -> bool {
        self.0.contains_key(shard_id)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns `None` and marks the shard if `result` is a corrupt record of `commit`.
    pub fn filter_damage(
        &mut self,
        shard_id: &ShardId,
        commit: &TailCommit,
        result: Result<StoredRecord, StoreError>,
    ) -> Result<Option<StoredRecord>, StoreError> {
        self.filter_damage_in(
            shard_id,
            commit.values.start.min(commit.records.start)..commit.records.end,
            result,
        )
    }

    /// As [`Self::filter_damage`], for a record in `extent`.
    pub fn filter_damage_in(
        &mut self,
        shard_id: &ShardId,
        extent: Extent,
        result: Result<StoredRecord, StoreError>,
    ) -> Result<Option<StoredRecord>, StoreError> {
        if let Err(StoreError::Damaged(_)) = result {
            self.0.entry(*shard_id).or_default().insert((extent.start, extent.end));
            return Ok(None);
        }
        result.map(Some)
    }

    /// The corrupt record's key is unknown, so every successor inherits the damage.
    pub fn replace_shard(&mut self, parent_id: &ShardId, successors: &[Descriptor]) {
        let Some(extents) = self.0.remove(parent_id) else { return };
        for successor in successors {
            self.0.entry(successor.compute_id()).or_default().extend(&extents);
        }
    }
}

impl Ledger {
    /// Returns the intact records of `commit`.
    pub(super) fn load_intact_records(
        &self,
        shard_id: &ShardId,
        commit: &TailCommit,
        damaged: &mut DamagedShards,
    ) -> Result<Vec<StoredRecord>, StoreError> {
        match self.read_record_entries(&commit.records) {
            Err(StoreError::Damaged(_)) => {}
            result => return result,
        }
        let mut records = Vec::new();
        for location in self.log.list_entry_locations(commit.records.clone(), EntryKind::Record)? {
            records.extend(damaged.filter_damage(shard_id, commit, self.read_record_entry(location))?);
        }
        Ok(records)
    }

    /// Copies the readable versions and the corrupt commits of each damaged shard to the quarantine.
    pub(super) fn quarantine_damaged_shards(&mut self, damaged: &DamagedShards) -> Result<(), StoreError> {
        for (shard_id, extents) in &damaged.0 {
            let extents = Vec::from_iter(extents.iter().map(|&(start, end)| start..end));
            let cause = format!(
                "{DAMAGED_SHARD_PREFIX}{shard_id} has a corrupt record near log position {}",
                extents[0].start
            );
            let locations = self.list_abandoned_records(
                shard_id,
                |_| true,
                |location| match self.read_record_entry(location) {
                    Err(StoreError::Damaged(_)) => Ok(None),
                    result => result.map(Some),
                },
            )?;
            // Moving the whole store to the quarantine needs no space.
            self.quarantine_archive(&cause, &locations, &extents).map_err(|error| match error {
                StoreError::Io(error) if !is_out_of_space(&error) => error.into(),
                _ => StoreError::Damaged(cause),
            })?;
        }
        Ok(())
    }

    pub(super) fn drop_damaged_shards(&mut self, damaged: DamagedShards) {
        damaged.0.keys().for_each(|shard_id| self.drop_shard(shard_id));
    }
}
