//! Compaction: copies the live extents of adjacent sealed segments into one packed segment.
//!
//! It changes no position. The packed file replaces its sources when it is
//! renamed; recovery deletes any source that a crash left behind.

use std::cmp::Reverse;
use std::ops::Range;

use super::entry_copy::CopiedRange;
use super::frame::encode_file_part;
use super::segment::{Extent, Segment, normalize_extents};
use super::{FileOperation, SegmentLog};

/// While space is short, a segment is compacted when it holds at most this many live bytes per byte of garbage.
const MAX_LIVE_BYTES_PER_GARBAGE_BYTE: u64 = 7;
/// The same limit otherwise, or while all segments together hold less than `tolerated_garbage_bytes`.
const CHEAP_LIVE_BYTES_PER_GARBAGE_BYTE: u64 = 1;
/// Less than `segment_bytes` divided by this is too little to compact, and always cheap enough to merge.
const NEGLIGIBLE_SIZE_DIVISOR: u64 = 64;
/// One step reads at most this multiple of `step_bytes`, garbage included.
const MAX_READ_STEP_MULTIPLE: u64 = 4;

/// A compaction in progress. No garbage may be released until it ends.
pub struct Compaction {
    source_indexes: Range<usize>,
    /// The extents still to copy, the next one last. None spans two source segments.
    remaining: Vec<Extent>,
    /// The bytes of the next extent that earlier steps have copied.
    copied_bytes: u64,
    output: Segment,
    written_bytes: u64,
    is_published: bool,
}

impl SegmentLog {
    /// Starts to compact the segment with the most garbage, if any segment needs it.
    pub fn start_compaction(&mut self, exceeds_free_space_threshold: bool) -> Option<Compaction> {
        if self
            .last_empty_search
            .is_some_and(|had_ample_space| exceeds_free_space_threshold || !had_ample_space)
        {
            return None;
        }
        let source_indexes = self.select_sources(exceeds_free_space_threshold)?;
        let sources = &self.segments[source_indexes.clone()];
        let mut remaining: Vec<Extent> = sources.iter().flat_map(Segment::list_live_extents).collect();
        let mut extents = remaining.clone();
        normalize_extents(&mut extents);
        remaining.reverse();
        let bytes = encode_file_part(&extents, 0);
        let written_bytes = bytes.len() as u64;
        let range = sources[0].name.get_start()..sources[sources.len() - 1].end;
        let output = Segment::new_packed(range, &extents, written_bytes);
        self.submit_operation(FileOperation::WriteTemporary { offset: 0, bytes });
        Some(Compaction {
            source_indexes,
            remaining,
            copied_bytes: 0,
            output,
            written_bytes,
            is_published: false,
        })
    }

    /// Does the next step, after the previous file operation has succeeded. Returns `None` at the end.
    pub fn continue_compaction(&mut self, mut compaction: Compaction) -> Option<Compaction> {
        if compaction.is_published {
            self.replace_sources(compaction);
            return None;
        }
        let operation = self.plan_copy(&mut compaction).unwrap_or_else(|| {
            compaction.is_published = true;
            FileOperation::PublishTemporary(compaction.output.name.to_string())
        });
        self.submit_operation(operation);
        Some(compaction)
    }

    /// Keeps the unreadable file `source` from blocking other compactions: it is selected last, and merged into none.
    pub(super) fn record_failed_copy(&mut self, source: &str) {
        if let Some(segment) = self.segments.iter_mut().find(|segment| segment.name.to_string() == source) {
            segment.failed_copy_count += 1;
            segment.needs_parity.set(true);
        }
    }

    fn select_sources(&mut self, exceeds_free_space_threshold: bool) -> Option<Range<usize>> {
        let negligible_bytes = self.config.segment_bytes / NEGLIGIBLE_SIZE_DIVISOR;
        let garbage_bytes: u64 = self.segments.iter().map(Segment::get_reclaimable_bytes).sum();
        let is_tolerated =
            exceeds_free_space_threshold || garbage_bytes < self.config.tolerated_garbage_bytes;
        let max_ratio =
            if is_tolerated { CHEAP_LIVE_BYTES_PER_GARBAGE_BYTE } else { MAX_LIVE_BYTES_PER_GARBAGE_BYTE };
        let needs_compaction = |segment: &Segment| {
            let is_worthwhile = segment.garbage_bytes > negligible_bytes
                && segment.get_reclaimable_bytes() >= segment.get_live_bytes() / max_ratio;
            segment.purged_location.is_some() || is_worthwhile
        };
        if self.segments.last().is_some_and(needs_compaction) {
            self.seal_active_segment();
        }
        let sealed = &self.segments[..self.segments.len() - usize::from(self.active_file.is_some())];
        self.last_empty_search =
            (!self.segments.iter().any(needs_compaction)).then_some(exceeds_free_space_threshold);
        let candidates = sealed.iter().enumerate().filter(|(_, segment)| needs_compaction(segment));
        let (index, selected) = candidates.max_by_key(|(_, segment)| {
            (Reverse(segment.failed_copy_count), segment.purged_location.is_some(), segment.garbage_bytes)
        })?;

        // Merging only neighbours of comparable size copies each byte a logarithmic number of times.
        let mut live_bytes = selected.get_live_bytes();
        let mut try_merge = |neighbour: &&Segment| {
            let added_bytes = neighbour.get_live_bytes();
            let is_merged = neighbour.failed_copy_count == 0
                && added_bytes <= live_bytes.max(negligible_bytes)
                && live_bytes + added_bytes <= self.config.segment_bytes;
            live_bytes += if is_merged { added_bytes } else { 0 };
            is_merged
        };
        let earlier_count = sealed[..index].iter().rev().take_while(&mut try_merge).count();
        let later_count = sealed[index + 1..].iter().take_while(&mut try_merge).count();
        Some(index - earlier_count..index + 1 + later_count)
    }

    /// Returns the copy of the next live bytes of one source file, if any remain.
    fn plan_copy(&self, compaction: &mut Compaction) -> Option<FileOperation> {
        let Compaction { remaining, copied_bytes, written_bytes, .. } = compaction;
        let first_position = remaining.last()?.start + *copied_bytes;
        let segment = &self.segments[self.find_segment_index(first_position)];
        let find_offset = |position| segment.locate_position(position).expect("a live extent is stored").1;
        let (offset, step_bytes) = (*written_bytes, self.config.step_bytes as u64);
        let block_end = find_offset(first_position) + MAX_READ_STEP_MULTIPLE * step_bytes;
        let mut ranges = Vec::new();
        while let Some(extent) = remaining.last().filter(|extent| extent.start < segment.end) {
            let extent_offset = find_offset(extent.start);
            let (start, extent_end) =
                (extent_offset + *copied_bytes, extent_offset + (extent.end - extent.start));
            let end = block_end.min(extent_end).min(start + (offset + step_bytes - *written_bytes));
            if start >= end {
                break;
            }
            ranges.push(CopiedRange { offsets: start..end, extent: extent.clone(), extent_offset });
            *written_bytes += end - start;
            *copied_bytes += end - start;
            if end == extent_end {
                remaining.pop();
                *copied_bytes = 0;
            }
        }
        Some(FileOperation::CopyToTemporary { offset, source: segment.name.to_string(), ranges })
    }

    fn replace_sources(&mut self, compaction: Compaction) {
        self.segment_file_bytes += compaction.output.file_length + compaction.output.parity_bytes;
        let mut names = Vec::new();
        for source in self.segments.splice(compaction.source_indexes, [compaction.output]) {
            self.segment_file_bytes -= source.file_length + source.parity_bytes - source.hole_bytes;
            // Closing before the unlink leaves the slow release of the blocks to the background thread.
            self.open_files.get_mut().close_file(source.name);
            names.push(source.name.to_string());
        }
        self.submit_operation(FileOperation::Remove(names));
    }
}
