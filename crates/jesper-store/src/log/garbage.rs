//! Accounting of freed extents.
//!
//! A freed extent stays on disk until a checkpoint taken after the free is durable, because recovery
//! from an earlier checkpoint may still read it.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};

use super::SegmentLog;
use super::segment::{Extent, normalize_extents};

/// Freed extents within about one segment, which bounds the work of storing or releasing them.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Garbage {
    extents: Vec<Extent>,
    /// The starts of those extents that hold purged values.
    purged_locations: Vec<u64>,
}

/// What was freed since the last checkpoint began.
#[derive(Default)]
pub struct PendingGarbage {
    /// By position divided by `segment_bytes`.
    parts: BTreeMap<u64, Garbage>,
    pub byte_count: u64,
    pub has_purged_values: bool,
}

impl Garbage {
    pub fn extent_count(&self) -> usize {
        self.extents.len()
    }
}

impl SegmentLog {
    /// Frees whole entries. Freeing an entry twice is harmless.
    pub fn free_extent(&mut self, extent: Extent) {
        if extent.is_empty() {
            return;
        }
        self.pending_garbage.byte_count += extent.end - extent.start;
        let extents = &mut self.get_pending_part(extent.start).extents;
        match extents.last_mut() {
            Some(last) if last.end == extent.start => last.end = extent.end,
            _ => extents.push(extent),
        }
    }

    /// Frees an entry and has compaction remove its bytes, however little space that returns.
    pub fn erase_extent(&mut self, extent: Extent) {
        if !extent.is_empty() {
            self.mark_purged(extent.start);
            self.free_extent(extent);
        }
    }

    /// As [`Self::erase_extent`], but it causes no checkpoint. The next one, such as that of a purge, starts the compaction.
    pub fn erase_extent_lazily(&mut self, extent: Extent) {
        if !extent.is_empty() {
            self.get_pending_part(extent.start).purged_locations.push(extent.start);
            self.free_extent(extent);
        }
    }

    /// Returns whether a segment holds the durable `position`, as a live entry or as garbage.
    pub fn is_stored(&self, position: u64) -> bool {
        let segment = self.segments.get(self.find_segment_index(position));
        segment.is_some_and(|segment| segment.locate_position(position).is_some())
    }

    pub fn pending_garbage(&self) -> &PendingGarbage {
        &self.pending_garbage
    }

    /// Takes what was freed since the last checkpoint began. Pass it to `release_garbage` once the new
    /// checkpoint is durable, or to `restore_pending_garbage` if that checkpoint is abandoned.
    pub fn take_pending_garbage(&mut self) -> Vec<Garbage> {
        std::mem::take(&mut self.pending_garbage).parts.into_values().collect()
    }

    pub fn restore_pending_garbage(&mut self, garbage: Garbage) {
        garbage.purged_locations.into_iter().for_each(|location| self.mark_purged(location));
        garbage.extents.into_iter().for_each(|extent| self.free_extent(extent));
    }

    /// Returns the released garbage of the first segment from `next_index` on that stores any, and
    /// advances `next_index` past that segment.
    pub fn find_stored_garbage(&self, next_index: &mut usize) -> Option<Garbage> {
        *next_index +=
            1 + self.segments[*next_index..].iter().position(|segment| !segment.garbage.is_empty())?;
        let segment = &self.segments[*next_index - 1];
        Some(Garbage {
            extents: segment.garbage.clone(),
            purged_locations: Vec::from_iter(segment.purged_location),
        })
    }

    /// Allows compaction to remove `garbage`.
    pub fn release_garbage(&mut self, Garbage { mut extents, purged_locations }: Garbage) {
        self.last_empty_search = None;
        normalize_extents(&mut extents);
        let Some((first, last)) = extents.first().zip(extents.last()) else { return };
        let first_index = self.find_segment_index(first.start);
        let segments = self.segments[first_index..].iter_mut();
        for segment in segments.take_while(|segment| segment.name.get_start() < last.end) {
            let start = extents.partition_point(|extent| extent.end <= segment.name.get_start());
            let end = extents.partition_point(|extent| extent.start < segment.end);
            if start < end {
                segment.add_garbage(&extents[start..end]);
                self.unpunched_starts.insert(segment.name.get_start());
            }
        }
        for location in purged_locations {
            let index = self.find_segment_index(location);
            if self.segments[index].locate_position(location).is_some() {
                self.segments[index].purged_location = Some(location);
            }
        }
    }

    fn mark_purged(&mut self, location: u64) {
        self.pending_garbage.has_purged_values = true;
        self.get_pending_part(location).purged_locations.push(location);
    }

    fn get_pending_part(&mut self, position: u64) -> &mut Garbage {
        self.pending_garbage.parts.entry(position / self.config.segment_bytes).or_default()
    }
}
