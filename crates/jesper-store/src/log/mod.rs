//! The segment log: one append-only sequence of checksummed entries for the whole node.
//!
//! An entry's location is its position, a virtual byte offset that survives compaction. An entry is
//! readable once appended, and durable once `durable_position` has passed it. A crash keeps a prefix
//! of the entries that includes all durable ones.

mod append;
mod batch;
mod cache_misses;
mod compaction;
mod entry_copy;
mod flipped_bits;
pub(crate) mod frame;
mod garbage;
mod holes;
pub(crate) mod identity;
mod operation;
pub(crate) mod parity;
pub(crate) mod quarantine;
mod read;
mod recovery;
mod replay;
mod segment;
mod space;
mod torn_tail;

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

pub use batch::{WriteBatch, WriteResult};
pub use cache_misses::{DiskRead, FinishedRead};
pub use compaction::Compaction;
pub use frame::{EntryKind, FRAME_HEADER_BYTES};
pub use garbage::{Garbage, PendingGarbage};
pub use holes::HolePunch;
pub use identity::{FORMAT_VERSION, IDENTITY_FILE, format_disk};
use jesper_types::status::QuarantinedData;
pub(crate) use operation::FileOperation;
pub use quarantine::quarantine_store;
pub(crate) use read::{describe_corrupt_entry, describe_undecodable_entry};
pub use replay::ReplayCursor;
pub use segment::Extent;
pub(crate) use segment::{SegmentName, normalize_extents, subtract_extents};

use crate::{Disk, StoreConfig};

pub struct SegmentLog {
    disk: Arc<dyn Disk>,
    config: StoreConfig,
    identity: identity::Identity,
    /// Contiguous from position 0 to `durable_position`.
    segments: Vec<segment::Segment>,
    /// Includes their parity files.
    segment_file_bytes: u64,
    /// The last segment's file, unless that segment is sealed.
    active_file: Option<append::ActiveFile>,
    /// Seals the last segment when `writing` is durable.
    is_seal_requested: bool,
    /// The `exceeds_free_space_threshold` of a search that found no segment to compact, until more garbage is released.
    last_empty_search: Option<bool>,
    /// The first positions of the segments whose garbage has grown since their holes were punched.
    unpunched_starts: BTreeSet<u64>,
    can_punch_holes: bool,
    open_files: RefCell<read::FileCache>,
    read_error_count: Cell<u64>,
    /// By position.
    corrected_bytes: RefCell<BTreeMap<u64, u8>>,
    /// The entries whose correction has failed since the last tick.
    uncorrectable_locations: RefCell<BTreeSet<u64>>,
    pub(crate) misses: cache_misses::CacheMisses,
    quarantine: quarantine::Quarantine,
    durable_position: u64,
    /// The bytes from `durable_position` on that a batch is writing, or that recovery must write again.
    writing: Arc<Vec<u8>>,
    /// The bytes after `writing`.
    buffer: Vec<u8>,
    mean_batch_bytes: usize,
    written_bytes: WrittenBytes,
    is_append_in_flight: bool,
    is_waiting_for_space: bool,
    is_stopped: bool,
    available_bytes: u64,
    reserve: space::ReserveState,
    queued_operation: Option<FileOperation>,
    operation_status: OperationStatus,
    /// Freed extents that recovery from the durable checkpoint may still read.
    pending_garbage: PendingGarbage,
}

/// The bytes written since the log was opened, by cause. The file system adds its own metadata.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct WrittenBytes {
    pub entries: u64,
    /// The rest of each batch's first and last block.
    pub padding: u64,
    pub zeros: u64,
    /// Checkpoints and extent maps.
    pub checkpoints: u64,
    pub compaction: u64,
}

/// The state of the last submitted [`FileOperation`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OperationStatus {
    Pending,
    Succeeded,
    /// The disk is full, or a source file is unreadable.
    Failed,
}

impl SegmentLog {
    pub fn generate_salt(&self) -> u64 {
        self.disk.generate_salt()
    }

    /// Returns the location of the next entry, which the caller must append. A batch starts with a sync marker.
    pub fn prepare_entry(&mut self) -> u64 {
        if self.buffer.is_empty() {
            let position = self.appended_position();
            frame::append_sync_marker(&mut self.buffer, position, self.identity.salt);
            self.free_extent(position..self.appended_position());
        }
        self.appended_position()
    }

    /// Appends an entry whose payload `write_payload` appends to its argument.
    pub fn append_entry(&mut self, kind: EntryKind, write_payload: impl FnOnce(&mut Vec<u8>)) -> Extent {
        let location = self.prepare_entry();
        frame::append_frame(&mut self.buffer, location, kind, write_payload);
        let extent = location..self.appended_position();
        if kind.is_event() {
            self.free_extent(extent.clone());
        }
        extent
    }

    /// The position after the last appended entry.
    pub fn appended_position(&self) -> u64 {
        self.durable_position + (self.writing.len() + self.buffer.len()) as u64
    }

    /// The position up to which entries survive a power loss. It never decreases, even across restarts.
    pub fn durable_position(&self) -> u64 {
        self.durable_position
    }

    pub(crate) fn check_attachment(&self) -> Result<(), crate::StoreError> {
        self.disk.check_attachment()
    }

    pub fn is_append_in_flight(&self) -> bool {
        self.is_append_in_flight
    }

    /// The reads that found an unreadable block or a flipped bit since the log was opened.
    pub fn read_error_count(&self) -> u64 {
        self.read_error_count.get()
    }

    pub fn list_quarantined_data(&self) -> impl Iterator<Item = &QuarantinedData> {
        self.quarantine.list_entries()
    }

    pub fn written_bytes(&self) -> WrittenBytes {
        self.written_bytes
    }

    pub fn config(&self) -> &StoreConfig {
        &self.config
    }

    pub fn operation_status(&self) -> OperationStatus {
        self.operation_status
    }

    /// Queues `operation` for `take_operation_batch`.
    pub(crate) fn submit_operation(&mut self, operation: FileOperation) {
        assert_ne!(self.operation_status, OperationStatus::Pending, "one file operation runs at a time");
        match &operation {
            FileOperation::WriteTemporary { bytes, .. } => {
                self.written_bytes.checkpoints += bytes.len() as u64
            }
            FileOperation::CopyToTemporary { ranges, .. } => {
                self.written_bytes.compaction +=
                    ranges.iter().map(|range| range.offsets.end - range.offsets.start).sum::<u64>();
            }
            _ => {}
        }
        self.queued_operation = Some(operation);
        self.operation_status = OperationStatus::Pending;
    }

    fn get_active_segment(&self) -> Option<&segment::Segment> {
        self.segments.last().filter(|_| self.active_file.is_some())
    }

    /// Returns the index of the segment that covers `position`, or the segment count if none does.
    fn find_segment_index(&self, position: u64) -> usize {
        self.segments.partition_point(|segment| segment.end <= position)
    }
}
