//! Free space, and the reserve that lets accepted commits become durable on a full file system.
//!
//! The reserve is a file that only occupies blocks. A write that finds the disk full renames it to the
//! next segment.

use std::io;

use super::SegmentLog;
use crate::disk::is_out_of_space;
use crate::{Disk, StoreError};

pub(super) const RESERVE_FILE: &str = "reserve";

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum ReserveState {
    /// No creation has been tried since the log was opened.
    Absent,
    Allocated,
    /// The file system has refused an allocation. A user quota does that whatever the free space, which therefore
    /// counts as zero until a new reserve exists.
    Exhausted,
    /// As `Exhausted`, and the next batch tries to create the reserve.
    RenewalDue,
}

impl SegmentLog {
    /// Returns the size of all segments, the entries that are not yet written, and the quarantine.
    pub fn get_used_bytes(&self) -> u64 {
        let quarantined_bytes: u64 = self.list_quarantined_data().map(|entry| entry.byte_count).sum();
        self.segment_file_bytes - self.get_preallocated_bytes()
            + self.get_unwritten_bytes()
            + quarantined_bytes
    }

    /// Returns whether the file system can take `byte_count` more bytes and keep `min_free_bytes`.
    pub fn has_space(&self, byte_count: u64) -> bool {
        self.has_free_bytes(byte_count.saturating_add(self.config.min_free_bytes))
    }

    /// Returns the file system's free space above `min_free_bytes`.
    pub(crate) fn get_spare_bytes(&self) -> u64 {
        self.get_usable_bytes().saturating_sub(self.config.min_free_bytes)
    }

    pub(crate) fn has_free_bytes(&self, byte_count: u64) -> bool {
        self.can_write(byte_count, self.get_usable_bytes())
    }

    /// Returns whether `byte_count` more bytes fit in the free space and the reserve together.
    pub fn has_reserve_space(&self, byte_count: u64) -> bool {
        let reserve_bytes =
            if self.reserve == ReserveState::Allocated { self.config.reserve_bytes } else { 0 };
        // One batch goes to one file.
        let allocated_bytes = reserve_bytes.max(self.get_preallocated_bytes());
        self.can_write(byte_count, self.get_usable_bytes().saturating_add(allocated_bytes))
    }

    /// Measures the free space again, and allows one retry of a write that found the disk full.
    pub fn refresh_available_space(&mut self) {
        self.available_bytes = self.disk.get_available_bytes().unwrap_or(self.available_bytes);
        self.is_waiting_for_space = false;
        if self.reserve == ReserveState::Exhausted && self.may_create_reserve() {
            self.reserve = ReserveState::RenewalDue;
        }
        self.quarantine.remove_deleted_entries(&*self.disk);
    }

    pub(super) fn may_create_reserve(&self) -> bool {
        self.can_write(self.config.reserve_bytes + self.config.min_free_bytes, self.available_bytes)
    }

    fn get_usable_bytes(&self) -> u64 {
        match self.reserve {
            // Free space that is too small for a new reserve explains the refusal, so it is real.
            ReserveState::Exhausted | ReserveState::RenewalDue if self.may_create_reserve() => 0,
            _ => self.available_bytes,
        }
    }

    fn can_write(&self, byte_count: u64, capacity: u64) -> bool {
        !self.is_waiting_for_space && byte_count.saturating_add(self.get_unwritten_bytes()) <= capacity
    }

    fn get_unwritten_bytes(&self) -> u64 {
        self.appended_position() - self.durable_position
    }

    /// Returns the size of the active file beyond its last entry.
    fn get_preallocated_bytes(&self) -> u64 {
        self.get_active_segment()
            .map_or(0, |active| active.file_length - (active.end - active.name.get_start()))
    }
}

/// Runs `write_files`, and if the disk is full, runs it again with the space of the reserve.
pub(super) fn write_with_reserve(
    disk: &dyn Disk,
    write_files: impl Fn() -> Result<(), StoreError>,
) -> Result<(), StoreError> {
    match write_files() {
        Err(StoreError::Io(error)) if is_out_of_space(&error) && disk.remove_file(RESERVE_FILE).is_ok() => {
            write_files()
        }
        result => result,
    }
}

/// On a file system that cannot preallocate, the file stays empty.
pub(super) fn create_reserve_file(disk: &dyn Disk, byte_count: u64) -> ReserveState {
    match disk.create_file(RESERVE_FILE).and_then(|file| file.preallocate(0..byte_count)) {
        Err(error) if is_out_of_space(&error) => {
            // A partial allocation would take the last free blocks from the log.
            let _ = disk.remove_file(RESERVE_FILE);
            ReserveState::Exhausted
        }
        Err(error) if error.kind() != io::ErrorKind::Unsupported => ReserveState::Absent,
        _ => ReserveState::Allocated,
    }
}
