//! Write batches and the scheduling of background work.
//!
//! At most one checkpoint, compaction or copy runs at a time, as a sequence of bounded file operations. Those
//! are separate from the log's batches, so no commit waits for them.

use std::collections::BTreeSet;
use std::time::Duration;

use jesper_types::Timestamp;
use jesper_types::status::QuarantinedData;

use super::abandoned::QuarantineCopy;
use super::checkpoint::{CheckpointInfo, CheckpointWriter};
use super::{Ledger, ReadAccount, ReadTicket, RecordLocation};
use crate::log::{Compaction, FileOperation, HolePunch, OperationStatus, WrittenBytes};
use crate::{StoreError, WriteBatch, WriteResult};

/// The period of logging settled heads and of measuring the free space.
const TICK_INTERVAL: Duration = Duration::from_secs(1);
/// One step counts at most this much time, whatever the clock did.
const MAX_STEP_TIME: Duration = Duration::from_secs(1);
/// The pause after a checkpoint or compaction has failed.
const RETRY_DELAY: Duration = Duration::from_secs(3);
/// The log counts as busy for this long after a tick in which it grew by `busy_bytes_per_second`.
const BUSY_DURATION: Duration = Duration::from_secs(10);
/// Multiplies the minimum thresholds of a checkpoint while the log is busy.
const BUSY_THRESHOLD_FACTOR: u64 = 4;
/// A checkpoint is due when the log has grown by this multiple of the last one's size.
pub const LOG_BYTES_PER_CHECKPOINT_BYTE: u64 = 3;
/// Limits the average write rate of the checkpoints that only reclaim space.
const RECLAIM_BYTES_PER_MILLISECOND: u64 = 5000;
/// The same for expired values while space is ample. Retention produces those continuously, and promises no erasure.
const EXPIRY_BYTES_PER_MILLISECOND: u64 = 50;
/// Garbage is worth a checkpoint once it exceeds this fraction of the disk use.
const RECLAIM_DISK_DIVISOR: u64 = 32;
/// When space is short, this fraction of a segment is enough.
const RECLAIM_SEGMENT_DIVISOR: u64 = 8;
/// Each node lowers its minimum thresholds by up to this much, so that nodes that share a disk and a load
/// do not all write their checkpoints at once.
const MAX_JITTER_PERCENT: u64 = 60;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StoreStatistics {
    /// `"checkpoint"`, `"compaction"` or `"quarantine"` while one runs.
    pub running_task: Option<&'static str>,
    /// The log bytes that a restart would replay.
    pub replay_bytes: u64,
    /// The memory that all tree versions use.
    pub index_bytes: u64,
    /// Purges, expiries, trims and dropped shards whose records are not yet freed.
    pub queued_release_count: u64,
    pub checkpoint_count: u64,
    pub compaction_count: u64,
    pub scrub_pass_count: u64,
    pub repaired_value_count: u64,
    /// The reads that found an unreadable block.
    pub read_error_count: u64,
    /// The reads that missed the page cache and ran on another thread.
    pub deferred_read_count: u64,
    /// The reads that missed the page cache and blocked the caller.
    pub blocking_read_count: u64,
    /// The reads that found a corrupt record.
    pub failed_record_read_count: u64,
    pub written_bytes: WrittenBytes,
}

#[derive(Default)]
pub(super) struct Background {
    pub last_checkpoint: CheckpointInfo,
    /// Since the last checkpoint started, the release queue has erased values, or a record was found corrupt.
    pub needs_checkpoint: bool,
    /// A copy to the quarantine does not fit, so nothing can be freed.
    pub is_copy_blocked: bool,
    /// The log's end when no import ran and no garbage waited to be freed.
    pub reclaimed_position: u64,
    /// The next locations of the releases that had an I/O error in the current pass over the queue.
    pub failed_release_locations: BTreeSet<RecordLocation>,
    pub statistics: StoreStatistics,
    task: Option<Task>,
    scrub_ticket: Option<ReadTicket>,
    release_ticket: Option<ReadTicket>,
    jitter_percent: u64,
    /// Monotonic time since the ledger was opened.
    uptime: Duration,
    last_step_at: Option<Timestamp>,
    next_tick_at: Duration,
    last_tick_position: Option<u64>,
    busy_until: Duration,
    next_task_at: Duration,
    reclaimable_since: Option<Duration>,
    /// The first release of an expiry or a trim since the last checkpoint started.
    expired_since: Option<Duration>,
    is_reporting_damage: bool,
    has_compaction_failed: bool,
}

enum Task {
    Checkpoint(CheckpointWriter),
    Compaction(Compaction),
    HolePunch(HolePunch),
    Quarantine(QuarantineCopy),
}

impl Background {
    pub fn new(last_checkpoint: CheckpointInfo, random: u64) -> Self {
        Self { last_checkpoint, jitter_percent: random % MAX_JITTER_PERCENT, ..Self::default() }
    }
}

impl Ledger {
    /// Returns the unwritten changes, unless there are none or the previous ones are still in flight.
    pub fn take_write_batch(&mut self) -> Option<WriteBatch> {
        self.log.take_write_batch()
    }

    /// Returns whether a batch from `take_write_batch` is in flight.
    pub fn is_writing(&self) -> bool {
        self.log.is_append_in_flight()
    }

    /// Records where the log ends, unless a batch is in flight. No later change reaches the disk.
    pub fn close_log(&mut self) -> Result<(), StoreError> {
        Ok(self.log.close_active_file()?)
    }

    /// Frees the spare capacity that earlier batches needed.
    pub fn shrink_write_buffers(&mut self) {
        self.log.shrink_write_buffers();
    }

    /// Returns the next step of a checkpoint or a compaction, unless the previous one is still in flight.
    /// It may run concurrently with a batch from `take_write_batch`.
    pub fn take_background_batch(&mut self) -> Option<WriteBatch> {
        if self.log.operation_status() != OperationStatus::Pending && !self.background.is_reporting_damage {
            self.advance_task();
        }
        let mut batch = self.log.take_operation_batch()?;
        batch.is_urgent = !self.has_space(0);
        Some(batch)
    }

    /// Completes a batch of either kind. After an error the node must stop; a full disk is not an error.
    pub fn finish_write_batch(&mut self, result: WriteResult) -> Result<(), StoreError> {
        match self.log.finish_write_batch(result) {
            Err(error @ StoreError::Damaged(_)) => self.note_damage(&error),
            result => result?,
        }
        let is_due =
            self.background.is_reporting_damage && self.log.operation_status() != OperationStatus::Pending;
        if is_due { self.damage.take().map_or(Ok(()), Err) } else { Ok(()) }
    }

    /// Runs timers, the release queue and the scrubber. Returns whether more work is ready now.
    pub fn run_background_step(&mut self, now: Timestamp) -> bool {
        let previous = self.background.last_step_at.replace(now).unwrap_or(now);
        let elapsed = Duration::from_micros(now.saturating_sub(previous)).min(MAX_STEP_TIME);
        self.background.uptime += elapsed;
        if self.background.uptime >= self.background.next_tick_at {
            self.background.next_tick_at = self.background.uptime + TICK_INTERVAL;
            self.log_settles();
            if let Err(error) = self.log.check_attachment() {
                self.damage.get_or_init(|| error);
            }
            self.log.refresh_available_space();
            self.measure_log_growth();
            self.log.store_corrections();
            self.log.misses.handle_tick();
            self.deferred_reads.queue.handle_tick();
        }
        // Damage has been noted by the read. Any other read error is retried by a later step or pass.
        self.advance_scrub_clock(elapsed);
        if !ReadTicket::is_pending(&self.background.scrub_ticket) {
            self.begin_deferral();
            let _ = self.run_scrub_step();
            self.background.scrub_ticket = self.end_deferral(ReadAccount::Verification, None);
        }
        let mut has_more_work = false;
        if !ReadTicket::is_pending(&self.background.release_ticket) {
            self.begin_deferral();
            has_more_work =
                self.run_release_step().unwrap_or(false) | self.run_damage_search_step().unwrap_or(false);
            self.background.release_ticket = self.end_deferral(ReadAccount::Release, None);
        }
        if self.has_reclaimable_garbage() {
            self.background.reclaimable_since.get_or_insert(self.background.uptime);
        } else if self.background.task.is_none()
            && self.state.releases.is_empty()
            && self.state.import_extents.is_empty()
        {
            self.background.reclaimed_position = self.appended_position();
        }
        has_more_work
    }

    /// Returns whether a read for which [`Self::run_background_step`] waits has finished.
    pub fn can_resume_background_work(&self) -> bool {
        let tickets = [&self.background.scrub_ticket, &self.background.release_ticket];
        tickets.into_iter().any(|ticket| ticket.is_some() && !ReadTicket::is_pending(ticket))
    }

    /// The counts start at zero when the ledger is opened.
    pub fn get_statistics(&self) -> StoreStatistics {
        StoreStatistics {
            running_task: self.background.task.as_ref().map(|task| match task {
                Task::Checkpoint(_) => "checkpoint",
                Task::Compaction(_) | Task::HolePunch(_) => "compaction",
                Task::Quarantine(_) => "quarantine",
            }),
            replay_bytes: self.appended_position() - self.background.last_checkpoint.position,
            index_bytes: self.forest.get_used_bytes() as u64,
            queued_release_count: self.state.releases.len() as u64,
            read_error_count: self.log.read_error_count(),
            deferred_read_count: self.deferred_reads.started_count,
            blocking_read_count: self.log.misses.blocking_count.get(),
            written_bytes: self.log.written_bytes(),
            failed_record_read_count: self.damage_search.failed_read_count.get(),
            ..self.background.statistics
        }
    }

    pub fn list_quarantined_data(&self) -> Vec<QuarantinedData> {
        self.log.list_quarantined_data().cloned().collect()
    }

    pub(super) fn record_expired_garbage(&mut self) {
        self.background.expired_since.get_or_insert(self.background.uptime);
    }

    fn measure_log_growth(&mut self) {
        let position = self.appended_position();
        let previous = self.background.last_tick_position.replace(position).unwrap_or(position);
        if position - previous >= self.log.config().busy_bytes_per_second * TICK_INTERVAL.as_secs() {
            self.background.busy_until = self.background.uptime + BUSY_DURATION;
        }
    }

    fn advance_task(&mut self) {
        if let Some(error) = self.damage.get() {
            self.background.is_reporting_damage = true;
            return self.log.submit_operation(match error {
                StoreError::Damaged(cause) => FileOperation::MarkDamaged(cause.clone()),
                _ => FileOperation::NotifyDriver,
            });
        }
        self.background.task = self.background.task.take().and_then(|task| self.continue_task(task));
        let is_idle =
            self.background.task.is_none() && self.log.operation_status() != OperationStatus::Pending;
        if is_idle && self.background.uptime >= self.background.next_task_at {
            self.background.task = self.start_task();
        }
    }

    /// Compaction goes first: its work is finite until the next checkpoint, and it frees space for that.
    fn start_task(&mut self) -> Option<Task> {
        if self.has_pending_copy() {
            let result = self.start_quarantine_copy();
            self.background.is_copy_blocked = matches!(result, Ok(None));
            if self.background.is_copy_blocked {
                self.background.next_task_at = self.background.uptime + RETRY_DELAY;
            }
            return self.convert_copy_step(result);
        }
        if let Some(punch) = self.log.start_hole_punch() {
            return Some(Task::HolePunch(punch));
        }
        // A compaction that did not fit may fit once a checkpoint has released later garbage.
        let prefers_checkpoint =
            std::mem::take(&mut self.background.has_compaction_failed) && self.is_checkpoint_due();
        if !prefers_checkpoint
            && let Some(compaction) = self.log.start_compaction(self.exceeds_free_space_threshold())
        {
            return Some(Task::Compaction(compaction));
        }
        self.is_checkpoint_due().then(|| {
            self.background.needs_checkpoint = false;
            (self.background.reclaimable_since, self.background.expired_since) = (None, None);
            Task::Checkpoint(self.start_checkpoint())
        })
    }

    fn continue_task(&mut self, task: Task) -> Option<Task> {
        match (task, self.log.operation_status()) {
            (Task::Checkpoint(writer), OperationStatus::Succeeded) => {
                let writer = self.continue_checkpoint(writer);
                self.background.statistics.checkpoint_count += u64::from(writer.is_none());
                return writer.map(Task::Checkpoint);
            }
            (Task::Compaction(compaction), OperationStatus::Succeeded) => {
                let compaction = self.log.continue_compaction(compaction);
                self.background.statistics.compaction_count += u64::from(compaction.is_none());
                return compaction.map(Task::Compaction);
            }
            (Task::Quarantine(copy), OperationStatus::Succeeded) => {
                let result = self.continue_quarantine_copy(copy);
                return self.convert_copy_step(result);
            }
            (Task::HolePunch(punch), status) => {
                self.log.finish_hole_punch(punch, status == OperationStatus::Succeeded);
                return None;
            }
            (Task::Checkpoint(writer), _) => {
                self.background.needs_checkpoint = true;
                self.abort_checkpoint(writer);
            }
            (Task::Quarantine(_), _) => self.background.is_copy_blocked = true,
            (Task::Compaction(_), _) => self.background.has_compaction_failed = true,
        }
        self.background.next_task_at = self.background.uptime + RETRY_DELAY;
        None
    }

    /// An error stops the node, with the records still in its log.
    fn convert_copy_step(&self, result: Result<Option<QuarantineCopy>, StoreError>) -> Option<Task> {
        result.map_err(|error| self.damage.get_or_init(|| error)).ok()?.map(Task::Quarantine)
    }

    /// Returns whether disk bandwidth is scarcer than space, so that reclaiming should wait.
    fn is_busy(&self) -> bool {
        self.background.uptime < self.background.busy_until && self.exceeds_free_space_threshold()
    }

    fn exceeds_free_space_threshold(&self) -> bool {
        self.has_space(self.disk_bytes() / 2)
    }

    fn scale_threshold(&self, byte_count: u64) -> u64 {
        let jittered = byte_count - byte_count / 100 * self.background.jitter_percent;
        if self.is_busy() { jittered.saturating_mul(BUSY_THRESHOLD_FACTOR) } else { jittered }
    }

    fn has_reclaimable_garbage(&self) -> bool {
        let garbage = self.log.pending_garbage();
        let config = self.log.config();
        let tolerated_bytes = if self.has_space(config.segment_bytes) {
            self.scale_threshold(config.tolerated_garbage_bytes).max(self.disk_bytes() / RECLAIM_DISK_DIVISOR)
        } else {
            config.segment_bytes / RECLAIM_SEGMENT_DIVISOR
        };
        self.background.needs_checkpoint
            || self.background.expired_since.is_some() && !self.exceeds_free_space_threshold()
            || garbage.has_purged_values
            || garbage.byte_count > tolerated_bytes
    }

    fn is_checkpoint_due(&self) -> bool {
        let (config, last) = (self.log.config(), self.background.last_checkpoint);
        let interval_bytes = self
            .scale_threshold(config.checkpoint_interval_bytes)
            .max(last.byte_count * LOG_BYTES_PER_CHECKPOINT_BYTE);
        let has_waited = |since: Option<Duration>, bytes_per_millisecond: u64| {
            let delay = config.reclaim_delay + Duration::from_millis(last.byte_count / bytes_per_millisecond);
            since.is_some_and(|since| self.background.uptime >= since + delay)
        };
        self.appended_position() - last.position >= interval_bytes
            || has_waited(self.background.reclaimable_since, RECLAIM_BYTES_PER_MILLISECOND)
            || has_waited(self.background.expired_since, EXPIRY_BYTES_PER_MILLISECOND)
    }
}
