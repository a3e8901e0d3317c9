//! One segment: a file that stores a range of log positions.
//!
//! A plain segment stores its range contiguously. A packed segment, which compaction writes, stores
//! an extent map followed by the extents that are still live, so positions never change.

use std::cell::Cell;
use std::fmt;
use std::ops::Range;

use super::frame::read_file_part;
use super::parity::{ParityLock, count_charged_parity_bytes};
use crate::{Disk, FileInfo, StoreError};

/// A range of log positions.
pub type Extent = Range<u64>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum SegmentName {
    Plain {
        start: u64,
    },
    /// `live_bytes` distinguishes successive compactions of one range.
    Packed {
        start: u64,
        end: u64,
        live_bytes: u64,
    },
}

impl SegmentName {
    pub fn parse(file_name: &str) -> Option<Self> {
        let fields = file_name.split_once('.')?.0.split('-').map(|field| u64::from_str_radix(field, 16).ok());
        let name = match fields.collect::<Option<Vec<_>>>()?[..] {
            [start] => Self::Plain { start },
            [start, end, live_bytes] => Self::Packed { start, end, live_bytes },
            _ => return None,
        };
        (name.to_string() == file_name).then_some(name)
    }

    pub fn get_start(&self) -> u64 {
        let (Self::Plain { start } | Self::Packed { start, .. }) = self;
        *start
    }
}

impl fmt::Display for SegmentName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Plain { start } => write!(formatter, "{start:016x}.segment"),
            Self::Packed { start, end, live_bytes } => {
                write!(formatter, "{start:016x}-{end:016x}-{live_bytes:x}.packed")
            }
        }
    }
}

pub(super) struct Segment {
    pub name: SegmentName,
    pub end: u64,
    pub file_length: u64,
    /// The charged part of its parity file. An old segment of format version 3 or earlier has none.
    pub parity_bytes: u64,
    pub parity_lock: ParityLock,
    /// The first position and the file offset of each extent of a packed segment.
    extent_map: Vec<(u64, u64)>,
    /// Stored extents that the durable checkpoint does not need, sorted and disjoint.
    pub garbage: Vec<Extent>,
    pub garbage_bytes: u64,
    /// The part of `garbage_bytes` that occupies no blocks.
    pub hole_bytes: u64,
    /// The location of a purged value in `garbage`. It forces compaction, however little that frees.
    pub purged_location: Option<u64>,
    /// The compactions that have failed to read this file since the log was opened.
    pub failed_copy_count: u64,
    /// The file offset of a read that has failed although its blocks do not count as corrupt.
    pub failed_read_offset: Cell<Option<u64>>,
    /// The read at `failed_read_offset` succeeds only if the parity file is readable too.
    pub needs_parity: Cell<bool>,
}

impl Segment {
    pub fn new_plain(start: u64, file_length: u64) -> Self {
        Self {
            name: SegmentName::Plain { start },
            end: start + file_length,
            file_length,
            parity_bytes: 0,
            parity_lock: ParityLock::default(),
            extent_map: Vec::new(),
            garbage: Vec::new(),
            garbage_bytes: 0,
            hole_bytes: 0,
            purged_location: None,
            failed_copy_count: 0,
            failed_read_offset: Cell::new(None),
            needs_parity: Cell::new(false),
        }
    }

    /// Describes a file that covers `range` and stores `extents` from `data_offset` on.
    pub fn new_packed(range: Extent, extents: &[Extent], data_offset: u64) -> Self {
        let mut segment = Self::new_plain(range.start, data_offset);
        segment.extent_map.reserve_exact(extents.len());
        for extent in extents {
            segment.extent_map.push((extent.start, segment.file_length));
            segment.file_length += extent.end - extent.start;
        }
        let live_bytes = segment.file_length - data_offset;
        let name = SegmentName::Packed { start: range.start, end: range.end, live_bytes };
        Self {
            name,
            end: range.end,
            parity_bytes: count_charged_parity_bytes(segment.file_length),
            ..segment
        }
    }

    pub fn load(disk: &dyn Disk, name: SegmentName, file: &FileInfo) -> Result<Self, StoreError> {
        let SegmentName::Packed { start, end, .. } = name else {
            return Ok(Self::new_plain(name.get_start(), file.length));
        };
        let mut data_offset = 0;
        let extents: Vec<Extent> =
            read_file_part(disk, &*disk.open_file(&file.name)?, &file.name, &mut data_offset)?;
        let segment = Self::new_packed(start..end, &extents, data_offset);
        if segment.name != name || segment.file_length != file.length {
            return Err(StoreError::Damaged(format!("segment {name} does not match its extent map")));
        }
        Ok(segment)
    }

    /// Returns the stored extent that contains `position`, and the file offset of `position`.
    pub fn locate_position(&self, position: u64) -> Option<(Extent, u64)> {
        let (extent, offset) = match self.name {
            SegmentName::Plain { start } => (start..self.end, 0),
            SegmentName::Packed { .. } => {
                let index =
                    self.extent_map.partition_point(|&(start, _)| start <= position).checked_sub(1)?;
                let (start, offset) = self.extent_map[index];
                (start..start + self.get_end_offset(index) - offset, offset)
            }
        };
        let offset = offset + (position - extent.start);
        extent.contains(&position).then_some((extent, offset))
    }

    /// Returns the length of the file without the space that is allocated ahead, where a batch may be writing.
    pub fn get_stored_length(&self) -> u64 {
        match self.name {
            SegmentName::Plain { start } => self.end - start,
            SegmentName::Packed { .. } => self.file_length,
        }
    }

    pub fn list_live_extents(&self) -> Vec<Extent> {
        subtract_extents(&self.list_stored_extents(), &self.garbage)
    }

    pub fn get_live_bytes(&self) -> u64 {
        match self.name {
            SegmentName::Plain { start } => self.end - start - self.garbage_bytes,
            SegmentName::Packed { live_bytes, .. } => live_bytes - self.garbage_bytes,
        }
    }

    pub fn get_reclaimable_bytes(&self) -> u64 {
        self.garbage_bytes - self.hole_bytes
    }

    /// Adds the stored parts of `freed` (sorted and disjoint) to the garbage. Repeating it is harmless.
    pub fn add_garbage(&mut self, freed: &[Extent]) {
        let live = subtract_extents(&self.list_live_extents(), freed);
        self.garbage = subtract_extents(&self.list_stored_extents(), &live);
        self.garbage.shrink_to_fit();
        self.garbage_bytes = self.garbage.iter().map(|extent| extent.end - extent.start).sum();
    }

    fn get_end_offset(&self, extent_index: usize) -> u64 {
        self.extent_map.get(extent_index + 1).map_or(self.file_length, |&(_, offset)| offset)
    }

    fn list_stored_extents(&self) -> Vec<Extent> {
        if let SegmentName::Plain { start } = self.name {
            return std::iter::once(start..self.end).collect();
        }
        let entries = self.extent_map.iter().enumerate();
        entries.map(|(index, &(start, offset))| start..start + self.get_end_offset(index) - offset).collect()
    }
}

/// Sorts `extents` and merges those that overlap or touch.
pub(crate) fn normalize_extents(extents: &mut Vec<Extent>) {
    extents.sort_by_key(|extent| extent.start);
    extents.dedup_by(|next, previous| {
        let is_joined = next.start <= previous.end;
        if is_joined {
            previous.end = previous.end.max(next.end);
        }
        is_joined
    });
}

/// Returns the parts of `extents` outside `removed`. Both are sorted and disjoint.
pub(crate) fn subtract_extents(extents: &[Extent], removed: &[Extent]) -> Vec<Extent> {
    let mut remainder = Vec::new();
    for extent in extents {
        let mut start = extent.start;
        let first_index = removed.partition_point(|gap| gap.end <= start);
        for gap in removed[first_index..].iter().take_while(|gap| gap.start < extent.end) {
            remainder.extend((start < gap.start).then_some(start..gap.start));
            start = gap.end;
        }
        remainder.extend((start < extent.end).then_some(start..extent.end));
    }
    remainder
}
