//! One data directory, real or simulated. A file's name is its path within that directory.
//!
//! File contents are durable after [`DiskFile::sync`]. Creations, renames and removals are durable
//! after [`Disk::sync_directory`].

mod bad_blocks;
mod data_file;
mod file;
mod generation;
mod memory;
mod memory_file;
mod ownership;
#[cfg(target_os = "linux")]
mod page_cache;
mod position_file;

use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;

pub(crate) use bad_blocks::{
    BLOCK_BYTES, is_confirmed_damage, is_media_error, read_with_filler, replace_bad_block,
};
pub use file::FileDisk;
pub(crate) use generation::{raise_generation, read_generation};
pub use memory::MemoryDisk;
pub use ownership::open_lock_file;
pub(crate) use position_file::{PositionFile, StorePosition};

use crate::StoreError;

/// The unit that a power loss keeps or loses whole.
pub(crate) const SECTOR_BYTES: usize = 512;

pub trait Disk: Send + Sync {
    /// Lists the files outside subdirectories, sorted by name.
    fn list_files(&self) -> io::Result<Vec<FileInfo>> {
        self.list_files_in("")
    }
    /// Lists the files of `directory` by their names in it, sorted.
    fn list_files_in(&self, directory: &str) -> io::Result<Vec<FileInfo>>;
    /// Lists the names of the subdirectories of `directory`, which need not exist, sorted.
    fn list_subdirectories(&self, directory: &str) -> io::Result<Vec<String>>;
    /// Creates an empty file and its missing parents, replacing any file named `name`.
    fn create_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>>;
    fn open_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>>;
    /// As `open_file`, but may fail with `WouldBlock` instead of waiting for the device.
    fn open_cached_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.open_file(name)
    }
    /// Atomically replaces `destination` with `source`.
    fn rename_file(&self, source: &str, destination: &str) -> io::Result<()>;
    fn remove_file(&self, name: &str) -> io::Result<()>;
    fn sync_directory(&self) -> io::Result<()>;
    /// Like `sync_directory`, for `directory` and then each of its parents.
    fn sync_subdirectory(&self, directory: &str) -> io::Result<()>;
    /// Returns the free space of the file system.
    fn get_available_bytes(&self) -> io::Result<u64>;
    /// Fails if the store is no longer at the path where it was opened, so that a restart would not find it.
    fn check_attachment(&self) -> Result<(), StoreError> {
        Ok(())
    }
    /// Records outside this disk that the log is durable up to `position`, so that an earlier copy is recognized.
    fn record_log_position(&self, _position: u64) {}
    /// Records a clean stop, after which the node refuses every earlier copy of this disk.
    fn record_stop(&self) -> io::Result<()> {
        Ok(())
    }
    /// Returns a number that the authors of stored values cannot predict.
    fn generate_salt(&self) -> u64;
}

pub trait DiskFile: Send + Sync {
    /// Fills `buffer`, or fails with `UnexpectedEof`.
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()>;
    /// As `read_at`, but may fail with `WouldBlock` instead of waiting for the device.
    fn read_cached_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.read_at(buffer, offset)
    }
    /// Returns whether `offsets` is known to have pages outside the page cache. It starts no I/O.
    fn has_uncached_pages(&self, _offsets: Range<u64>) -> bool {
        false
    }
    /// Reads the block at `block_index` past the page cache, and returns whether that shows a working device. Zeros do
    /// not, because a hole or preallocated space supplies them without a device request.
    fn probe_block(&self, block_index: u64) -> io::Result<bool>;
    /// Returns whether [`Self::probe_block`] succeeds for any file of this file's disk.
    fn probe_other_files(&self) -> bool;
    /// Writes all of `bytes`. A full disk fails with `StorageFull`, possibly after writing a prefix.
    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()>;
    fn truncate(&self, length: u64) -> io::Result<()>;
    fn sync(&self) -> io::Result<()>;
    /// Allocates the missing blocks of `offsets`, which read as zeros. Not every file system supports it.
    fn preallocate(&self, offsets: Range<u64>) -> io::Result<()>;
    /// Frees the blocks of `offsets`, which then read as zeros. Not every file system supports it.
    fn punch_hole(&self, _offsets: Range<u64>) -> io::Result<()> {
        Err(ErrorKind::Unsupported.into())
    }
    /// Writes the dirty pages to the device, which shortens a later `sync`. Nothing becomes durable.
    fn write_back(&self) -> io::Result<()> {
        Ok(())
    }
    /// Frees the cached pages that are not dirty.
    fn evict_pages(&self) {}
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct FileInfo {
    pub name: String,
    pub length: u64,
}

pub(crate) fn is_out_of_space(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
}

/// A failed sync may have discarded dirty pages, so it is never retried, whatever its cause.
pub(crate) fn make_fatal(error: io::Error) -> io::Error {
    io::Error::other(format!("fsync failed: {error}"))
}
