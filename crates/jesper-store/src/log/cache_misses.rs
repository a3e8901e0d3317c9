//! Turns a read that misses the page cache into a [`DiskRead`] for another thread.
//!
//! That thread only fills the page cache, and the caller then repeats its read. A second miss of one position blocks,
//! so every read ends under any memory pressure, and read errors are handled in one place.

use std::cell::{Cell, RefCell};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;

use foldhash::HashSet;

use super::{SegmentLog, SegmentName};
use crate::Disk;

/// The cache counts as cold for this many ticks after a miss.
const COLD_TICK_COUNT: u8 = 10;

/// A read that fills the page cache.
pub struct DiskRead {
    pub(crate) id: u64,
    pub(crate) position: u64,
    /// `None` only makes a long walk of cached entries yield.
    pub(super) source: Option<(Arc<dyn Disk>, SegmentName, Range<u64>)>,
}

/// Identifies an executed [`DiskRead`], for `finish_disk_read`.
pub struct FinishedRead {
    pub(crate) id: u64,
    pub(crate) position: u64,
    pub(crate) has_used_disk: bool,
}

#[derive(Default)]
pub(crate) struct CacheMisses {
    pub is_deferring: bool,
    /// The misses since `is_deferring` was set.
    pub reads: RefCell<Vec<DiskRead>>,
    /// The misses that blocked the caller.
    pub blocking_count: Cell<u64>,
    /// The positions whose reads have finished in this tick and in the previous one.
    loaded_positions: [HashSet<u64>; 2],
    cold_tick_count: Cell<u8>,
}

impl DiskRead {
    pub(crate) fn new_yield(position: u64) -> Self {
        Self { id: 0, position, source: None }
    }

    /// Blocks on the disk. The repeated read reports any error.
    pub fn execute(self) -> FinishedRead {
        if let Some((disk, name, offsets)) = &self.source {
            let mut buffer = vec![0; (offsets.end - offsets.start) as usize];
            let _ =
                disk.open_file(&name.to_string()).and_then(|file| file.read_at(&mut buffer, offsets.start));
        }
        FinishedRead { id: self.id, position: self.position, has_used_disk: self.source.is_some() }
    }
}

impl CacheMisses {
    pub fn is_cold(&self) -> bool {
        self.cold_tick_count.get() > 0
    }

    pub fn record_load(&mut self, position: u64) {
        self.loaded_positions[0].insert(position);
    }

    pub fn handle_tick(&mut self) {
        self.loaded_positions[1] = std::mem::take(&mut self.loaded_positions[0]);
        self.cold_tick_count.update(|count| count.saturating_sub(1));
    }

    fn can_defer(&self, position: u64) -> bool {
        self.is_deferring && !self.loaded_positions.iter().any(|loaded| loaded.contains(&position))
    }
}

impl SegmentLog {
    /// Fills `output` from `offset` of segment `name` unless that needs the disk. It is for the entry at `position`.
    pub(super) fn read_cached(
        &self,
        position: u64,
        name: SegmentName,
        output: &mut [u8],
        offset: u64,
    ) -> io::Result<()> {
        let mut open_files = self.open_files.borrow_mut();
        let file = open_files.open_file(name, |name| self.disk.open_cached_file(name))?;
        // A failed `read_cached_at` can start the device's read, which would bypass the queue's fair shares.
        if self.misses.is_cold()
            && self.misses.can_defer(position)
            && file.has_uncached_pages(offset..offset + output.len() as u64)
        {
            return Err(ErrorKind::WouldBlock.into());
        }
        file.read_cached_at(output, offset)
    }

    /// Records a miss of the entry at `position`. Returns whether a [`DiskRead`] of `offsets` handles it.
    #[cold]
    pub(super) fn defer_miss(&self, position: u64, name: SegmentName, offsets: Range<u64>) -> bool {
        self.misses.cold_tick_count.set(COLD_TICK_COUNT);
        if !self.misses.can_defer(position) {
            self.misses.blocking_count.update(|count| count + 1);
            return false;
        }
        let mut reads = self.misses.reads.borrow_mut();
        if reads.last().is_none_or(|last| last.position != position) {
            reads.push(DiskRead { id: 0, position, source: Some((self.disk.clone(), name, offsets)) });
        }
        true
    }
}
