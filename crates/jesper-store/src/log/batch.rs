//! Group commit: the blocking disk work that the driver runs off the node's main thread.

use std::io::{self, ErrorKind};
use std::sync::Arc;

use super::frame::{SYNC_MARKER_BYTES, append_sync_marker};
use super::identity::DAMAGE_FILE;
use super::segment::{Segment, SegmentName};
use super::{OperationStatus, SegmentLog};
use crate::{Disk, DiskFile, StoreError};

pub(super) const TEMPORARY_FILE: &str = "temporary";
/// Zeros are prewritten only if they have room for this many batches of the current size.
const MIN_BATCHES_PER_PREWRITE: usize = 8;
/// One large write of zeros would create large page cache folios, which every later batch dirties whole.
const ZERO_PAGE: [u8; 4096] = [0; 4096];
/// A write buffer above this capacity is reused only while batches fill a good part of it.
const IDLE_BUFFER_BYTES: usize = 256 << 10;

/// Entries to write and sync, and at most one file operation of the background work.
pub struct WriteBatch {
    disk: Arc<dyn Disk>,
    append: Option<SegmentAppend>,
    operation: Option<FileOperation>,
}

/// The outcome of [`WriteBatch::execute`], for `finish_write_batch`.
pub struct WriteResult {
    /// The active segment's file and its new length.
    append: Option<io::Result<(Arc<dyn DiskFile>, u64)>>,
    operation: Option<io::Result<()>>,
    available_bytes: Option<u64>,
}

impl WriteBatch {
    /// Writes and syncs the batch. Blocks on the disk.
    pub fn execute(self) -> WriteResult {
        let disk = &*self.disk;
        let is_overwrite = self.append.as_ref().is_some_and(|append| !append.extends_file());
        let append = self.append.map(|append| append.execute(disk));
        let operation = self.operation.map(|operation| {
            operation.execute(disk).inspect_err(|_| {
                // Returns the partial file's space. If this fails too, the next start-up removes it.
                let _ = disk.remove_file(TEMPORARY_FILE);
            })
        });
        let is_space_unchanged = is_overwrite && operation.is_none();
        let available_bytes = if is_space_unchanged { None } else { disk.get_available_bytes().ok() };
        WriteResult { append, operation, available_bytes }
    }

    /// Returns the number of log bytes in the batch.
    pub fn get_byte_count(&self) -> usize {
        self.append.as_ref().map_or(0, |append| append.bytes.len())
    }
}

impl SegmentLog {
    /// Returns everything appended since the last batch, unless a batch is still in flight.
    pub fn take_write_batch(&mut self) -> Option<WriteBatch> {
        if self.is_batch_in_flight {
            return None;
        }
        let append = self.prepare_append();
        let operation = self.queued_operation.take();
        self.is_batch_in_flight = append.is_some() || operation.is_some();
        self.is_batch_in_flight.then(|| WriteBatch { disk: self.disk.clone(), append, operation })
    }

    /// Advances the durable position. An error is fatal: the log issues no further batch.
    ///
    /// A full disk is not an error. The entries stay readable in memory, `has_space` is false, and
    /// the write is retried after `refresh_available_space`.
    pub fn finish_write_batch(&mut self, result: WriteResult) -> Result<(), StoreError> {
        match result.append {
            Some(Ok((file, file_length))) => self.finish_append(file, file_length),
            Some(Err(error)) if is_out_of_space(&error) => self.is_waiting_for_space = true,
            Some(Err(error)) => return Err(error.into()),
            None => {}
        }
        match result.operation {
            Some(Ok(())) => self.operation_status = OperationStatus::Succeeded,
            Some(Err(error)) if is_out_of_space(&error) => {
                self.operation_status = OperationStatus::OutOfSpace
            }
            Some(Err(error)) => return Err(error.into()),
            None => {}
        }
        self.available_bytes = result.available_bytes.unwrap_or(self.available_bytes);
        self.is_batch_in_flight = false;
        Ok(())
    }

    fn prepare_append(&mut self) -> Option<SegmentAppend> {
        if self.is_waiting_for_space {
            return None;
        }
        // Otherwise this is the retry of a write that found the disk full, and it goes to the same file.
        if self.writing.is_empty() {
            let active_bytes = self.segments.last().map_or(0, |last| last.end - last.name.get_start());
            if active_bytes >= self.config.segment_bytes {
                self.active_file = None;
            }
            if self.buffer.is_empty() {
                return None;
            }
            std::mem::swap(Arc::make_mut(&mut self.writing), &mut self.buffer);
        }
        let active = self.segments.last().filter(|_| self.active_file.is_some());
        Some(SegmentAppend {
            file: self.active_file.clone(),
            file_length: active.map_or(0, |segment| segment.file_length),
            segment_start: active.map_or(self.durable_position, |segment| segment.name.get_start()),
            position: self.durable_position,
            bytes: self.writing.clone(),
            salt: self.identity.salt,
            prewrite_bytes: self.config.prewrite_bytes,
        })
    }

    fn finish_append(&mut self, file: Arc<dyn DiskFile>, file_length: u64) {
        if self.active_file.replace(file).is_none() {
            self.segments.push(Segment::new_plain(self.durable_position, 0));
        }
        self.durable_position += self.writing.len() as u64;
        let active = self.segments.last_mut().expect("the active segment exists");
        self.segment_file_bytes += file_length - active.file_length;
        active.file_length = file_length;
        active.end = self.durable_position;
        let written = Arc::make_mut(&mut self.writing);
        let retained_capacity = IDLE_BUFFER_BYTES.max(written.len() * 8);
        written.clear();
        written.shrink_to(retained_capacity);
    }
}

pub(crate) enum FileOperation {
    /// Writes to the temporary file. Offset 0 creates it.
    WriteTemporary {
        offset: u64,
        bytes: Vec<u8>,
    },
    /// Makes the temporary file durable under this name.
    PublishTemporary(String),
    Remove(Vec<String>),
    /// Makes every later `open` fail with `Damaged`.
    MarkDamaged,
}

impl FileOperation {
    pub fn execute(self, disk: &dyn Disk) -> io::Result<()> {
        match self {
            Self::WriteTemporary { offset, bytes } => {
                let file = if offset == 0 {
                    disk.create_file(TEMPORARY_FILE)?
                } else {
                    disk.open_file(TEMPORARY_FILE)?
                };
                file.write_at(&bytes, offset)?;
                file.start_writeback();
                return Ok(());
            }
            Self::PublishTemporary(name) => {
                disk.open_file(TEMPORARY_FILE)?.sync().map_err(make_fatal)?;
                disk.rename_file(TEMPORARY_FILE, &name)?;
            }
            Self::MarkDamaged => drop(disk.create_file(DAMAGE_FILE)?),
            Self::Remove(names) => names.iter().try_for_each(|name| disk.remove_file(name))?,
        }
        disk.sync_directory().map_err(make_fatal)
    }
}

struct SegmentAppend {
    /// `None` starts a new segment.
    file: Option<Arc<dyn DiskFile>>,
    file_length: u64,
    segment_start: u64,
    position: u64,
    bytes: Arc<Vec<u8>>,
    salt: u64,
    prewrite_bytes: usize,
}

impl SegmentAppend {
    fn get_end_offset(&self) -> u64 {
        self.position - self.segment_start + self.bytes.len() as u64
    }

    fn extends_file(&self) -> bool {
        self.get_end_offset() + SYNC_MARKER_BYTES as u64 > self.file_length
    }

    fn execute(self, disk: &dyn Disk) -> io::Result<(Arc<dyn DiskFile>, u64)> {
        let file = match &self.file {
            Some(file) => file.clone(),
            None => disk.create_file(&SegmentName::Plain { start: self.segment_start }.to_string())?,
        };
        file.write_at(&self.bytes, self.position - self.segment_start)?;
        let end_offset = self.get_end_offset();
        let mut file_length = self.file_length.max(end_offset + SYNC_MARKER_BYTES as u64);
        if self.extends_file() && self.bytes.len() * MIN_BATCHES_PER_PREWRITE <= self.prewrite_bytes {
            file_length = end_offset + self.prewrite_bytes as u64;
            for offset in (end_offset..file_length).step_by(ZERO_PAGE.len()) {
                write_if_space(
                    &*file,
                    &ZERO_PAGE[..ZERO_PAGE.len().min((file_length - offset) as usize)],
                    offset,
                )?;
            }
        }
        file.sync().map_err(make_fatal)?;
        if self.file.is_none() {
            disk.sync_directory().map_err(make_fatal)?;
        }
        write_sync_marker(&*file, self.segment_start, end_offset, self.salt)?;
        Ok((file, file_length))
    }
}

/// Records, without another sync, that the file is durable up to `offset`. The next batch starts with
/// the same bytes. Without the marker, corruption of the last batch would pass for a torn write.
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

fn is_out_of_space(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
}

/// A failed sync may have discarded dirty pages, so it is never retried, whatever its cause.
fn make_fatal(error: io::Error) -> io::Error {
    io::Error::other(format!("fsync failed: {error}"))
}
