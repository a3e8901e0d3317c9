//! Writes one batch of entries to the active segment, with one sync.
//!
//! Space is allocated ahead of the entries, so that a sync allocates no blocks. While batches are small,
//! that space is also filled with zeros, so that a sync needs no file system journal commit either.
//! For larger batches, writing every block twice costs more than it saves (journal/storage.md).

use std::io;
use std::ops::Range;
use std::sync::Arc;

use super::frame::{SYNC_MARKER_BYTES, append_sync_marker};
use super::parity::{ParityAppender, ParityLock};
use super::segment::SegmentName;
use super::space::{RESERVE_FILE, ReserveState, create_reserve_file};
use super::{SegmentLog, WrittenBytes};
use crate::disk::{BLOCK_BYTES, is_out_of_space, make_fatal};
use crate::{Disk, DiskFile};

/// Zeros are prewritten only if they have room for this many batches of the mean size.
const MIN_BATCHES_PER_PREWRITE: usize = 16;
/// One allocation doubles the file, by at most `segment_bytes` divided by this.
const MAX_ALLOCATION_DIVISOR: u64 = 8;
/// One large write of zeros would create large page cache folios, which every later batch dirties whole.
const ZERO_PAGE: [u8; 4096] = [0; 4096];

/// The file of a segment that is not sealed.
#[derive(Clone)]
pub(super) struct ActiveFile {
    pub file: Arc<dyn DiskFile>,
    pub length: u64,
    zeros_end: u64,
    parity: ParityAppender,
}

impl ActiveFile {
    pub fn new(file: Arc<dyn DiskFile>, length: u64) -> Self {
        Self { file, length, zeros_end: 0, parity: ParityAppender::default() }
    }
}

pub(super) struct SegmentAppend {
    /// `None` starts a new segment.
    active_file: Option<ActiveFile>,
    segment_start: u64,
    parity_lock: ParityLock,
    offset: u64,
    bytes: Arc<Vec<u8>>,
    salt: u64,
    /// The file offsets to fill with zeros.
    zeros: Range<u64>,
    /// The file's new length, if the batch does not fit in it.
    allocated_length: Option<u64>,
    reserve_bytes: u64,
    reserve: ReserveState,
    creates_reserve_file: bool,
}

pub(super) struct AppendResult {
    pub active_file: io::Result<ActiveFile>,
    pub reserve: ReserveState,
    /// The new length of the former active file, if the reserve has replaced it.
    pub sealed_length: Option<u64>,
}

impl SegmentLog {
    /// Stops all writes, and cuts the active file off after its last sync marker. A later batch would have extended the
    /// file durably, so recovery then knows that a corrupt last sector hides none.
    pub(crate) fn close_active_file(&mut self) -> io::Result<()> {
        self.stop_writes();
        let record_result = self.disk.record_stop();
        // On a full file system, another program could take the space that is allocated ahead.
        let can_truncate = self.writing.is_empty() && self.reserve == ReserveState::Allocated;
        match self.active_file.as_ref().zip(self.get_active_segment()).filter(|_| can_truncate) {
            Some((active, segment)) => active
                .file
                .truncate(segment.get_stored_length() + SYNC_MARKER_BYTES as u64)
                .and(record_result),
            None => record_result,
        }
    }

    /// Plans the write of `self.writing`.
    pub(super) fn plan_append(&self) -> SegmentAppend {
        let segment_start =
            self.get_active_segment().map_or(self.durable_position, |segment| segment.name.get_start());
        let (length, zeros_end) =
            self.active_file.as_ref().map_or((0, 0), |active| (active.length, active.zeros_end));
        let offset = self.durable_position - segment_start;
        let end_offset = offset + (self.writing.len() + SYNC_MARKER_BYTES) as u64;

        let (prewrite_bytes, segment_bytes) = (self.config.prewrite_bytes, self.config.segment_bytes);
        let needs_zeros =
            end_offset > zeros_end && self.mean_batch_bytes * MIN_BATCHES_PER_PREWRITE <= prewrite_bytes;
        let zero_count = if needs_zeros { prewrite_bytes as u64 } else { 0 };
        let zeros = end_offset..end_offset + zero_count.min(segment_bytes.saturating_sub(end_offset));
        let grown_length = end_offset + offset.min(segment_bytes / MAX_ALLOCATION_DIVISOR);
        SegmentAppend {
            active_file: self.active_file.clone(),
            segment_start,
            parity_lock: self
                .get_active_segment()
                .map(|segment| segment.parity_lock.clone())
                .unwrap_or_default(),
            offset,
            bytes: self.writing.clone(),
            salt: self.identity.salt,
            allocated_length: (zeros.end > length).then(|| grown_length.min(segment_bytes).max(zeros.end)),
            zeros,
            reserve_bytes: self.config.reserve_bytes,
            reserve: self.reserve,
            creates_reserve_file: self.reserve == ReserveState::Absent && self.may_create_reserve(),
        }
    }
}

impl SegmentAppend {
    pub fn allocates_space(&self) -> bool {
        self.allocated_length.is_some() || self.creates_reserve_file
    }

    pub fn count_written_bytes(&self, totals: &mut WrittenBytes) {
        let length = self.bytes.len() as u64;
        totals.entries += length;
        totals.padding += (self.offset % BLOCK_BYTES + length).next_multiple_of(BLOCK_BYTES) - length;
        totals.zeros += self.zeros.end - self.zeros.start;
    }

    pub fn execute(mut self, disk: &dyn Disk) -> AppendResult {
        let reserve = if self.creates_reserve_file {
            create_reserve_file(disk, self.reserve_bytes)
        } else {
            self.reserve
        };
        let mut result = AppendResult { active_file: self.write_entries(disk), reserve, sealed_length: None };
        if reserve == ReserveState::Allocated && result.active_file.as_ref().is_err_and(is_out_of_space) {
            result.reserve = ReserveState::Exhausted;
            result.active_file = self.seal_active_file(&mut result.sealed_length).and_then(|()| {
                self.take_reserve(disk)?;
                self.write_entries(disk)
            });
        }
        result
    }

    /// Cuts off the part of the batch that was written, which no purge would find.
    fn seal_active_file(&mut self, sealed_length: &mut Option<u64>) -> io::Result<()> {
        if let Some(ActiveFile { file, .. }) = self.active_file.take() {
            let length = self.offset + SYNC_MARKER_BYTES as u64;
            file.truncate(length)?;
            file.sync().map_err(make_fatal)?;
            *sealed_length = Some(length);
        }
        self.segment_start += std::mem::take(&mut self.offset);
        let end_offset = (self.bytes.len() + SYNC_MARKER_BYTES) as u64;
        self.zeros = end_offset..end_offset;
        self.allocated_length = Some(end_offset.max(self.reserve_bytes));
        Ok(())
    }

    /// Makes the reserve the active file. Blocks that an unlink frees can go to root or to another process instead.
    fn take_reserve(&mut self, disk: &dyn Disk) -> io::Result<()> {
        let name = SegmentName::Plain { start: self.segment_start }.to_string();
        let reserve =
            disk.list_files().unwrap_or_default().into_iter().find(|file| file.name == RESERVE_FILE);
        if disk.rename_file(RESERVE_FILE, &name).is_err() {
            // The directory needs a block for the name, or an operator has deleted the reserve.
            let _ = disk.remove_file(RESERVE_FILE);
            return Ok(());
        }
        // A reserve that a crash restores must hold no entries.
        disk.sync_directory().map_err(make_fatal)?;
        self.active_file =
            Some(ActiveFile::new(disk.open_file(&name)?, reserve.map_or(0, |file| file.length)));
        Ok(())
    }

    fn write_entries(&self, disk: &dyn Disk) -> io::Result<ActiveFile> {
        let is_new_segment = self.active_file.is_none();
        let name = SegmentName::Plain { start: self.segment_start }.to_string();
        let mut active = match self.active_file.clone() {
            Some(active) => active,
            None => ActiveFile::new(disk.create_file(&name)?, 0),
        };
        let file = &*active.file;
        if let Some(length) = self.allocated_length {
            let is_allocated = file.preallocate(self.offset..length).is_ok();
            active.length = active.length.max(self.zeros.end).max(if is_allocated { length } else { 0 });
        }
        file.write_at(&self.bytes, self.offset)?;
        for offset in self.zeros.clone().step_by(ZERO_PAGE.len()) {
            let length = ZERO_PAGE.len().min((self.zeros.end - offset) as usize);
            write_if_space(file, &ZERO_PAGE[..length], offset)?;
        }
        active.zeros_end = active.zeros_end.max(self.zeros.end);
        file.sync().map_err(make_fatal)?;
        if is_new_segment {
            disk.sync_directory().map_err(make_fatal)?;
        }
        let end_offset = self.offset + self.bytes.len() as u64;
        disk.record_log_position(self.segment_start + end_offset);
        write_sync_marker(file, self.segment_start, end_offset, self.salt)?;
        active.parity.append_bytes(disk, &name, file, self.offset, &self.bytes, &self.parity_lock);
        Ok(active)
    }
}

/// Records, without another sync, that the file is durable up to `offset`. The next batch starts with
/// the same bytes. Without the marker, corruption of the last batch could pass for a torn write.
pub(super) fn write_sync_marker(
    file: &dyn DiskFile,
    segment_start: u64,
    offset: u64,
    salt: u64,
) -> io::Result<()> {
    let mut marker = Vec::with_capacity(SYNC_MARKER_BYTES);
    append_sync_marker(&mut marker, segment_start + offset, salt);
    write_if_space(file, &marker, offset)
}

fn write_if_space(file: &dyn DiskFile, bytes: &[u8], offset: u64) -> io::Result<()> {
    file.write_at(bytes, offset).or_else(|error| if is_out_of_space(&error) { Ok(()) } else { Err(error) })
}
