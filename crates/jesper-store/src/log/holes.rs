//! Returns the space of large garbage extents by punching holes, which copies nothing.
//!
//! A writer's certified values are a sixth of all logs, so compaction would write most of a bulk load twice. Punching
//! is idempotent and need not be durable: a restart punches every hole again.

use std::ops::Range;

use super::segment::Segment;
use super::{FileOperation, SegmentLog};

/// Holes are aligned to `min_hole_bytes` divided by this, which is a file system block.
const HOLE_ALIGNMENT_DIVISOR: u64 = 16;

/// The punching of one segment's holes, in progress.
pub struct HolePunch {
    segment_index: usize,
    hole_bytes: u64,
}

impl SegmentLog {
    /// Starts to punch the holes of a sealed segment that has new ones.
    pub fn start_hole_punch(&mut self) -> Option<HolePunch> {
        let sealed_count = self.segments.len() - usize::from(self.active_file.is_some());
        loop {
            let segment_index = self.find_segment_index(*self.unpunched_starts.first()?);
            let segment = self.segments[..sealed_count].get(segment_index)?;
            self.unpunched_starts.pop_first();
            let holes = segment.list_holes(self.config.min_hole_bytes);
            let hole_bytes = holes.iter().map(|hole| hole.end - hole.start).sum();
            if self.can_punch_holes && hole_bytes > segment.hole_bytes && segment.purged_location.is_none() {
                self.submit_operation(FileOperation::PunchHoles {
                    name: segment.name.to_string(),
                    holes,
                    parity_lock: segment.parity_lock.clone(),
                });
                return Some(HolePunch { segment_index, hole_bytes });
            }
        }
    }

    /// After a failure, such as on a file system without holes, compaction returns the space instead.
    pub fn finish_hole_punch(&mut self, punch: HolePunch, has_succeeded: bool) {
        self.can_punch_holes = has_succeeded;
        if has_succeeded {
            let segment = &mut self.segments[punch.segment_index];
            self.segment_file_bytes -= punch.hole_bytes - segment.hole_bytes;
            segment.hole_bytes = punch.hole_bytes;
        }
    }
}

impl Segment {
    /// Returns the file offsets of the whole blocks in each garbage extent of at least `min_hole_bytes`.
    fn list_holes(&self, min_hole_bytes: u64) -> Vec<Range<u64>> {
        let alignment = min_hole_bytes / HOLE_ALIGNMENT_DIVISOR;
        let large_extents = self.garbage.iter().filter(|extent| extent.end - extent.start >= min_hole_bytes);
        let holes = large_extents.map(|extent| {
            let (_, start) = self.locate_position(extent.start).expect("garbage is stored");
            start.next_multiple_of(alignment)..(start + extent.end - extent.start) / alignment * alignment
        });
        holes.collect()
    }
}
