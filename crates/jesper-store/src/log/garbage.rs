//! Accounting of freed extents.
//!
//! A freed extent stays on disk until a checkpoint taken after the free is durable, because recovery
//! from an earlier checkpoint may still read it.

use borsh::{BorshDeserialize, BorshSerialize};

use super::SegmentLog;
use super::segment::{Extent, normalize_extents};

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Garbage {
    extents: Vec<Extent>,
    /// The starts of those extents that hold purged values.
    purged_locations: Vec<u64>,
    #[borsh(skip)]
    byte_count: u64,
}

impl Garbage {
    pub fn byte_count(&self) -> u64 {
        self.byte_count
    }

    pub fn has_purged_values(&self) -> bool {
        !self.purged_locations.is_empty()
    }

    fn extend_from(&mut self, other: &Self) {
        self.extents.extend_from_slice(&other.extents);
        self.purged_locations.extend_from_slice(&other.purged_locations);
        self.byte_count += other.byte_count;
    }
}

impl SegmentLog {
    /// Frees whole entries. Freeing an entry twice is harmless.
    pub fn free_extent(&mut self, extent: Extent) {
        self.pending_garbage.byte_count += extent.end - extent.start;
        match self.pending_garbage.extents.last_mut() {
            Some(last) if last.end == extent.start => last.end = extent.end,
            _ if extent.is_empty() => {}
            _ => self.pending_garbage.extents.push(extent),
        }
    }

    /// Frees an entry and has compaction remove its bytes, however little space that returns.
    pub fn erase_extent(&mut self, extent: Extent) {
        self.pending_garbage.purged_locations.extend((!extent.is_empty()).then_some(extent.start));
        self.free_extent(extent);
    }

    pub fn pending_garbage(&self) -> &Garbage {
        &self.pending_garbage
    }

    /// Takes what was freed since the last checkpoint began. Pass it to `release_garbage` once the new
    /// checkpoint is durable, or to `restore_pending_garbage` if that checkpoint is abandoned.
    pub fn take_pending_garbage(&mut self) -> Garbage {
        std::mem::take(&mut self.pending_garbage)
    }

    pub fn restore_pending_garbage(&mut self, garbage: &Garbage) {
        self.pending_garbage.extend_from(garbage);
    }

    /// Returns what a checkpoint must record: `pending`, and the released garbage that is still stored.
    pub fn list_garbage(&self, pending: &Garbage) -> Garbage {
        let mut garbage = Garbage::default();
        for segment in &self.segments {
            garbage.extents.extend_from_slice(&segment.garbage);
            garbage.purged_locations.extend(segment.purged_location);
        }
        garbage.extend_from(pending);
        garbage
    }

    /// Allows compaction to remove `garbage`.
    pub fn release_garbage(&mut self, mut garbage: Garbage) {
        self.may_need_compaction = true;
        normalize_extents(&mut garbage.extents);
        for segment in &mut self.segments {
            let start = garbage.extents.partition_point(|extent| extent.end <= segment.name.get_start());
            let end = garbage.extents.partition_point(|extent| extent.start < segment.end);
            if start < end {
                segment.add_garbage(&garbage.extents[start..end]);
            }
        }
        for location in garbage.purged_locations {
            let index = self.find_segment_index(location);
            if self.segments[index].find_offsets(location).is_some() {
                self.segments[index].purged_location = Some(location);
            }
        }
    }
}
