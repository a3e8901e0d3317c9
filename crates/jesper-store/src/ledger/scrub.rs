//! Scrubbing: reading every retained record at a limited rate, and repairing corrupt values.
//! On request, a pass also erases the freed values of a shard without `keeps_values`.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::time::Duration;

use jesper_types::{Descriptor, RecordHeader, ShardId};

use super::{ChainLink, Ledger, RecordLocation, StoredRecord};
use crate::log::EntryKind;
use crate::{ReadError, StoreError};

/// Further corrupt values are reported by a later pass.
const MAX_CORRUPT_VALUES: usize = 1024;
/// Half of the link bytes that a lookup by address reads, so that the two kinds of repair overlap.
const DEEP_VALUE_BYTES: u64 = 2 << 20;
/// What a link costs beyond its value's size: two random disk reads.
const LINK_COST_BYTES: i64 = 8 << 10;
/// The budget for at most this time accumulates while the scrubber waits for the disk.
const MAX_SAVED_TIME: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct Scrubber {
    /// The shard and the first key that this pass has not reached. `None` between passes.
    cursor: Option<(ShardId, Vec<u8>)>,
    next_link: Option<RecordLocation>,
    /// Negative after a value that was larger than the remaining budget.
    budget_bytes: i64,
    paused_time: Duration,
    corrupt_values: RefCell<Vec<(ShardId, RecordHeader)>>,
    /// Per shard without `keeps_values`, the log position below which the next pass erases its values.
    erasure_ends: BTreeMap<ShardId, u64>,
}

impl Scrubber {
    /// Skips the rest of the current chain, which may be about to be freed.
    pub fn forget_chain(&mut self) {
        self.next_link = None;
    }

    /// As [`Self::forget_chain`], if the freed link at `location` is the next one.
    pub fn forget_link(&mut self, location: RecordLocation) {
        self.next_link.take_if(|next| *next == location);
    }

    /// As [`Self::forget_chain`], if the current chain is part of an erasure of the values of `shard_id`.
    pub fn forget_erased_chain(&mut self, shard_id: &ShardId) {
        if self.erasure_ends.contains_key(shard_id)
            && self.cursor.as_ref().is_some_and(|(id, _)| id == shard_id)
        {
            self.forget_chain();
        }
    }

    /// Moves an unfinished erasure of `parent_id` to its `successors`.
    pub fn move_erasure(&mut self, parent_id: &ShardId, successors: &[Descriptor]) {
        if let Some(end) = self.erasure_ends.remove(parent_id) {
            self.erasure_ends.extend(successors.iter().map(|successor| (successor.compute_id(), end)));
        }
    }
}

impl Ledger {
    /// As [`Self::erase_freed_values`], but in the next scrub pass, so that it delays no purge. It is not durable.
    pub fn scrub_freed_values(&mut self, shard_id: &ShardId) {
        if !self.state.shards[shard_id].keeps_values {
            self.scrubber.erasure_ends.insert(*shard_id, self.durable_position());
        }
    }

    /// Returns the name of a segment whose reads have failed and still do. It blocks on the disk if any have failed.
    pub fn find_unreadable_file(&self) -> Option<String> {
        self.log.find_unreadable_file()
    }

    /// Stops the node, whose next start moves the whole store to the quarantine.
    pub fn report_damage(&self, cause: String) {
        self.note_damage(&StoreError::Damaged(cause));
    }

    /// Returns whether the quarantine holds damaged data that is not being erased.
    pub fn has_erasable_quarantine(&self) -> bool {
        self.log.has_erasable_quarantine()
    }

    /// The caller must know that the damaged data in the quarantine holds no needed copy.
    pub fn start_quarantine_erasure(&mut self) -> std::io::Result<()> {
        self.log.start_quarantine_erasure()
    }

    /// Removes up to `file_count` files, if an erasure has started.
    pub fn continue_quarantine_erasure(&mut self, file_count: usize) -> std::io::Result<()> {
        self.log.continue_quarantine_erasure(file_count)
    }

    /// Returns the corrupt values found since the last call. Each pass reports those still unrepaired.
    pub fn take_corrupt_values(&mut self) -> Vec<(ShardId, RecordHeader)> {
        let mut corrupt_values = self.scrubber.corrupt_values.take();
        corrupt_values.retain(|(shard_id, _)| self.state.shards.contains_key(shard_id));
        corrupt_values
    }

    /// Overwrites the stored value of `header`'s version if `value` matches the stored header.
    /// Returns whether it did.
    pub fn repair_value(&mut self, shard_id: &ShardId, header: &RecordHeader, value: &[u8]) -> bool {
        let latest = self.get_shard(shard_id).and_then(|_| self.find_record(shard_id, &header.key).ok()?);
        let Some(latest) = latest.filter(|latest| !latest.header.is_trimmed(header.version)) else {
            return false;
        };
        let index = &self.state.shards[shard_id].chain_index;
        let start = index
            .find_oldest_link(&header.key, |link| link.version >= header.version)
            .map_or(latest.location(), |link| link.location);
        let link = self.find_link(Some(start), |link| !link.is_amendment && link.version <= header.version);
        let link = link.ok().flatten().filter(|link| link.header.matches_value(value));
        let Some(location) = link.and_then(|link| link.value_location) else { return false };
        let is_repaired = self.log.restore_entry(location, EntryKind::Value, value).unwrap_or(false);
        self.background.statistics.repaired_value_count += u64::from(is_repaired);
        is_repaired
    }

    /// Reads a value that the shard must hold, and reports it as corrupt if that fails.
    pub(super) fn read_retained_value(
        &self,
        shard_id: &ShardId,
        record: &StoredRecord,
    ) -> Result<bytes::Bytes, ReadError> {
        self.read_value(record).inspect_err(|error| {
            if !error.is_deferred() {
                self.report_deep_value(shard_id, record);
            }
            let mut corrupt_values = self.scrubber.corrupt_values.borrow_mut();
            let report = (*shard_id, record.header.clone());
            if !error.is_deferred()
                && corrupt_values.len() < MAX_CORRUPT_VALUES
                && !corrupt_values.contains(&report)
            {
                corrupt_values.push(report);
            }
        })
    }

    /// A repair by a value's address searches only the recent links, so an older value is fetched with its link.
    fn report_deep_value(&self, shard_id: &ShardId, record: &StoredRecord) {
        let location = self.locate_settled_record(shard_id, record.header.key.as_bytes());
        let latest = location.and_then(|location| self.read_record_entry(location).ok());
        let distance_bytes =
            latest.and_then(|latest| latest.header.chain_bytes.checked_sub(record.header.chain_bytes));
        if record.value_location.is_some() && distance_bytes >= Some(DEEP_VALUE_BYTES) {
            self.damage_search.report_link(ChainLink {
                shard_id: *shard_id,
                key: record.header.key.clone(),
                hash: record.header.compute_hash(),
                location: record.location(),
            });
        }
    }

    /// Ends the pause between two passes, or adds the budget for `elapsed`.
    pub(super) fn advance_scrub_clock(&mut self, elapsed: Duration) {
        if self.scrubber.cursor.is_none() {
            self.scrubber.paused_time += elapsed;
            if self.scrubber.paused_time < self.log.config().scrub_pause {
                return;
            }
            self.scrubber.paused_time = Duration::ZERO;
            self.select_scrubbed_shard(None);
        }
        let [added_bytes, max_bytes] = [elapsed, elapsed.max(MAX_SAVED_TIME)]
            .map(|time| (self.log.config().scrub_bytes_per_second as f64 * time.as_secs_f64()) as i64);
        self.scrubber.budget_bytes = max_bytes.min(self.scrubber.budget_bytes + added_bytes);
    }

    /// Reads as much as the budget allows.
    pub(super) fn run_scrub_step(&mut self) -> Result<(), ReadError> {
        while self.scrubber.budget_bytes > 0
            && let Some((shard_id, next_key)) = &mut self.scrubber.cursor
        {
            let shard_id = *shard_id;
            let root = self.state.shards.get(&shard_id).map(|shard| shard.settled_root).unwrap_or_default();
            if let Some(location) = self.scrubber.next_link.take() {
                let result = self.scrub_link(&shard_id, location);
                if result.as_ref().is_err_and(ReadError::is_deferred) {
                    self.scrubber.next_link = Some(location);
                } else {
                    self.scrubber.budget_bytes -= LINK_COST_BYTES;
                }
                result?;
            } else if let Some((key, leaf)) = self.forest.iter_from(root, next_key, None).next() {
                *next_key = [key, &[0]].concat();
                self.scrubber.next_link = Some(leaf.location);
            } else {
                self.select_scrubbed_shard(Some(shard_id));
            }
        }
        Ok(())
    }

    fn select_scrubbed_shard(&mut self, previous: Option<ShardId>) {
        let erasure_ends = &mut self.scrubber.erasure_ends;
        if let Some(previous) = &previous {
            erasure_ends.remove(previous);
        }
        let shards = self
            .state
            .shards
            .iter()
            .filter(|(id, shard)| shard.keeps_values || erasure_ends.contains_key(id));
        let next = shards.map(|(shard_id, _)| *shard_id).filter(|&shard_id| Some(shard_id) > previous).min();
        self.scrubber.cursor = next.map(|shard_id| (shard_id, Vec::new()));
        self.background.statistics.scrub_pass_count += u64::from(next.is_none());
    }

    fn scrub_link(&mut self, shard_id: &ShardId, location: RecordLocation) -> Result<(), ReadError> {
        let link = self.read_record(location)?;
        let latest = self.find_record(shard_id, &link.header.key)?.map(|latest| latest.header);
        self.scrubber.next_link = latest.as_ref().and_then(|latest| link.get_previous(latest));
        if let Some(&end) = self.scrubber.erasure_ends.get(shard_id) {
            let extent = link
                .get_value_extent()
                .filter(|extent| extent.start < end && self.log.is_stored(extent.start));
            self.log.erase_extent(extent.unwrap_or_default());
            return Ok(());
        }
        if link.value_location.is_none() {
            if link.location() != location && self.lacks_retained_value(shard_id, &link) {
                self.damage_search.report_location(location);
            }
            return Ok(());
        }
        if latest.is_some_and(|latest| !latest.is_removed(link.header.version)) {
            match self.read_retained_value(shard_id, &link) {
                Err(error) if error.is_deferred() => return Err(error),
                _ => self.scrubber.budget_bytes -= i64::from(link.header.value_size),
            }
        }
        Ok(())
    }
}
