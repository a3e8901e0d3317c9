//! Write batches: the blocking disk work that the driver runs off the node's main thread.
//!
//! One batch of log entries and one file operation of the background work can be in flight together,
//! and they may finish in either order.

use std::sync::Arc;

use super::append::{ActiveFile, AppendResult, SegmentAppend};
use super::frame::SYNC_MARKER_BYTES;
use super::operation::OperationError;
use super::parity::count_charged_parity_bytes;
use super::segment::Segment;
use super::space::{ReserveState, create_reserve_file};
use super::{FileOperation, OperationStatus, SegmentLog};
use crate::disk::is_out_of_space;
use crate::{Disk, StoreError};

/// A write buffer above this capacity is reused only while batches fill a good part of it.
const IDLE_BUFFER_BYTES: usize = 256 << 10;
/// About this many batches make up `mean_batch_bytes`.
const AVERAGED_BATCH_COUNT: usize = 16;

pub struct WriteBatch {
    disk: Arc<dyn Disk>,
    work: Work,
    /// A background step of a store that refuses values. The next step should follow without a pause.
    pub is_urgent: bool,
}

/// The outcome of [`WriteBatch::execute`], for `finish_write_batch`.
pub struct WriteResult {
    outcome: Outcome,
    available_bytes: Option<u64>,
}

enum Work {
    Append(SegmentAppend),
    CreateReserve { byte_count: u64 },
    Operation(FileOperation),
}

enum Outcome {
    Append(AppendResult),
    CreateReserve(ReserveState),
    Operation(Result<(), OperationError>),
}

impl WriteBatch {
    /// Writes and syncs the batch. Blocks on the disk.
    pub fn execute(self) -> WriteResult {
        let disk = &*self.disk;
        let (is_space_changed, outcome) = match self.work {
            Work::Append(append) => (append.allocates_space(), Outcome::Append(append.execute(disk))),
            Work::CreateReserve { byte_count } => {
                (true, Outcome::CreateReserve(create_reserve_file(disk, byte_count)))
            }
            Work::Operation(operation) => (true, Outcome::Operation(operation.execute(disk))),
        };
        let available_bytes = if is_space_changed { disk.get_available_bytes().ok() } else { None };
        WriteResult { outcome, available_bytes }
    }
}

impl SegmentLog {
    /// Returns everything appended since the last such batch, unless that one is still in flight.
    pub fn take_write_batch(&mut self) -> Option<WriteBatch> {
        if self.is_append_in_flight || self.is_waiting_for_space || self.is_stopped {
            return None;
        }
        if self.reserve == ReserveState::RenewalDue {
            self.is_append_in_flight = true;
            let work = Work::CreateReserve { byte_count: self.config.reserve_bytes };
            return Some(WriteBatch { disk: self.disk.clone(), work, is_urgent: false });
        }
        // Otherwise this is the retry of a write that found the disk full, and it goes to the same file.
        if self.writing.is_empty() {
            if self.buffer.is_empty() {
                return None;
            }
            std::mem::swap(Arc::make_mut(&mut self.writing), &mut self.buffer);
            let total_bytes = self.mean_batch_bytes * (AVERAGED_BATCH_COUNT - 1) + self.writing.len();
            self.mean_batch_bytes = total_bytes / AVERAGED_BATCH_COUNT;
        }
        self.is_append_in_flight = true;
        let append = self.plan_append();
        append.count_written_bytes(&mut self.written_bytes);
        Some(WriteBatch { disk: self.disk.clone(), work: Work::Append(append), is_urgent: false })
    }

    /// Advances the durable position or the operation status. An I/O error is fatal: the log issues
    /// no further batch of that kind.
    ///
    /// A full disk is not an error. The entries stay readable in memory, `has_space` is false, and
    /// the write is retried after `refresh_available_space`.
    pub fn finish_write_batch(&mut self, result: WriteResult) -> Result<(), StoreError> {
        self.available_bytes = result.available_bytes.unwrap_or(self.available_bytes);
        match result.outcome {
            Outcome::Append(result) => {
                if self.reserve != ReserveState::RenewalDue {
                    self.reserve = result.reserve;
                }
                result.sealed_length.inspect(|&length| self.finish_early_seal(length));
                match result.active_file {
                    Ok(active_file) => self.finish_append(active_file),
                    Err(error) if is_out_of_space(&error) => self.is_waiting_for_space = true,
                    Err(error) => return Err(error.into()),
                }
                self.is_append_in_flight = false;
            }
            Outcome::CreateReserve(reserve) => (self.reserve, self.is_append_in_flight) = (reserve, false),
            Outcome::Operation(Ok(())) => self.operation_status = OperationStatus::Succeeded,
            Outcome::Operation(Err(OperationError::Write(error))) if !is_out_of_space(&error) => {
                return Err(error.into());
            }
            Outcome::Operation(Err(error)) => {
                self.operation_status = OperationStatus::Failed;
                match error {
                    OperationError::Read { error: error @ StoreError::Damaged(_), .. } => return Err(error),
                    OperationError::Read { source, .. } => self.record_failed_copy(&source),
                    _ => {}
                }
            }
        }
        Ok(())
    }

    /// Keeps all entries that are not yet in a batch from reaching the disk.
    pub(crate) fn stop_writes(&mut self) {
        self.is_stopped = true;
    }

    pub fn shrink_write_buffers(&mut self) {
        self.buffer.shrink_to_fit();
        if self.writing.is_empty() {
            self.writing = Arc::default();
        }
    }

    /// Returns the operation that was last submitted, once.
    pub(crate) fn take_operation_batch(&mut self) -> Option<WriteBatch> {
        let operation = self.queued_operation.take()?;
        Some(WriteBatch { disk: self.disk.clone(), work: Work::Operation(operation), is_urgent: false })
    }

    /// Makes later entries go to a new segment, as soon as the current write has succeeded.
    pub(super) fn seal_active_segment(&mut self) {
        self.is_seal_requested = !self.writing.is_empty() && self.active_file.is_some();
        if self.writing.is_empty() {
            self.active_file = None;
        }
    }

    /// Seals the active segment, whose file was cut to `file_length`. The next segment takes the name of an empty one.
    fn finish_early_seal(&mut self, file_length: u64) {
        (self.active_file, self.is_seal_requested) = (None, false);
        let sealed = self.segments.last_mut().expect("the active segment exists");
        self.segment_file_bytes += file_length;
        self.segment_file_bytes -= std::mem::replace(&mut sealed.file_length, file_length);
        if let Some(empty) = self.segments.pop_if(|sealed| sealed.end == sealed.name.get_start()) {
            self.open_files.get_mut().close_file(empty.name);
        }
    }

    fn finish_append(&mut self, active_file: ActiveFile) {
        let file_length = active_file.length;
        if self.active_file.replace(active_file).is_none() {
            self.segments.push(Segment::new_plain(self.durable_position, 0));
        }
        self.durable_position += self.writing.len() as u64;
        let written = Arc::make_mut(&mut self.writing);
        let retained_capacity = IDLE_BUFFER_BYTES.max(written.len().max(self.mean_batch_bytes) * 8);
        written.clear();
        written.shrink_to(retained_capacity.next_power_of_two());

        let active = self.segments.last_mut().expect("the active segment exists");
        self.segment_file_bytes += file_length - active.file_length;
        active.file_length = file_length;
        active.end = self.durable_position;
        let parity_bytes = count_charged_parity_bytes(active.get_stored_length());
        self.segment_file_bytes += parity_bytes;
        self.segment_file_bytes -= std::mem::replace(&mut active.parity_bytes, parity_bytes);
        // A segment that has taken the reserve uses it up first.
        let max_bytes = self.config.segment_bytes.max(file_length.saturating_sub(SYNC_MARKER_BYTES as u64));
        if self.is_seal_requested || active.end - active.name.get_start() >= max_bytes {
            self.seal_active_segment();
        }
    }
}
