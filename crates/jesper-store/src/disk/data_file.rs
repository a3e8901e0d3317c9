//! An open file of a [`super::FileDisk`].

use std::fs::File;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use rustix::fs::{FallocateFlags, OFlags};

use super::file::open_entry;
use super::{BLOCK_BYTES, DiskFile};
use crate::log::identity::{CHECKPOINT_FILE, IDENTITY_FILE};
use crate::log::parity::get_parity_name;

pub(super) struct DataFile {
    pub file: File,
    /// The data directory, whose other files show whether the device is reachable.
    pub directory: Arc<File>,
}

/// A buffer for `O_DIRECT`.
#[repr(align(4096))]
struct AlignedBlock([u8; BLOCK_BYTES as usize]);

impl DataFile {
    /// Opens the file again with `O_DIRECT`. A duplicate descriptor would share that flag with all other reads.
    fn open_direct(&self) -> io::Result<File> {
        #[cfg(target_os = "linux")]
        return open_entry(
            &self.directory,
            format!("/proc/self/fd/{}", self.file.as_raw_fd()),
            OFlags::RDONLY | OFlags::DIRECT,
        );
        #[cfg(not(target_os = "linux"))]
        Err(ErrorKind::InvalidInput.into())
    }
}

impl DiskFile for DataFile {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        // A raw system call avoids the C library's cancellation point, which is a tenth of a cached read.
        let length = rustix::io::pread(&self.file, &mut *buffer, offset).unwrap_or(0);
        match self.file.read_exact_at(&mut buffer[length..], offset + length as u64) {
            // Callers take `UnexpectedEof` for a truncated file, so its length must confirm that.
            Err(error)
                if error.kind() == ErrorKind::UnexpectedEof
                    && self.file.metadata()?.len() >= offset + buffer.len() as u64 =>
            {
                Err(io::Error::other(format!("the read at offset {offset} ended before the end of the file")))
            }
            result => result,
        }
    }

    fn probe_block(&self, block_index: u64) -> io::Result<bool> {
        // Eviction leaves dirty pages in the cache, so it suffices only where `O_DIRECT` is not supported.
        self.evict_pages();
        let (mut block, offset) = (AlignedBlock([0; _]), block_index * BLOCK_BYTES);
        let length = match self.open_direct().and_then(|file| file.read_at(&mut block.0, offset)) {
            Err(error) if matches!(error.kind(), ErrorKind::InvalidInput | ErrorKind::NotFound) => {
                self.file.read_at(&mut block.0, offset)?
            }
            result => result?,
        };
        Ok(block.0[..length].iter().any(|&byte| byte != 0))
    }

    fn probe_other_files(&self) -> bool {
        let probe_file = |name: &str| {
            let file = open_entry(&self.directory, name, OFlags::RDONLY | OFlags::NONBLOCK)?;
            Self { file, directory: self.directory.clone() }.probe_block(0)
        };
        // One of these differs from this file, and has data at its start.
        [IDENTITY_FILE, &get_parity_name(IDENTITY_FILE), CHECKPOINT_FILE]
            .into_iter()
            .any(|name| probe_file(name).unwrap_or(false))
    }

    #[cfg(target_os = "linux")]
    fn read_cached_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        super::page_cache::read_cached_at(&self.file, buffer, offset)
            .unwrap_or_else(|| self.read_at(buffer, offset))
    }

    #[cfg(target_os = "linux")]
    fn has_uncached_pages(&self, offsets: Range<u64>) -> bool {
        super::page_cache::has_uncached_pages(&self.file, offsets)
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.file.write_all_at(bytes, offset)
    }

    fn truncate(&self, length: u64) -> io::Result<()> {
        self.file.set_len(length)
    }

    fn sync(&self) -> io::Result<()> {
        self.file.sync_data()
    }

    fn preallocate(&self, offsets: Range<u64>) -> io::Result<()> {
        let length = offsets.end - offsets.start;
        Ok(rustix::fs::fallocate(&self.file, FallocateFlags::empty(), offsets.start, length)?)
    }

    #[cfg(target_os = "linux")]
    fn punch_hole(&self, offsets: Range<u64>) -> io::Result<()> {
        let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        Ok(rustix::fs::fallocate(&self.file, flags, offsets.start, offsets.end - offsets.start)?)
    }

    #[cfg(target_os = "linux")]
    fn evict_pages(&self) {
        let _ = rustix::fs::fadvise(&self.file, 0, None, rustix::fs::Advice::DontNeed);
    }

    #[cfg(target_os = "linux")]
    fn write_back(&self) -> io::Result<()> {
        let flags = libc::SYNC_FILE_RANGE_WRITE | libc::SYNC_FILE_RANGE_WAIT_AFTER;
        // SAFETY: the descriptor is open and the call takes no pointers.
        if unsafe { libc::sync_file_range(self.file.as_raw_fd(), 0, 0, flags) } == 0 {
            return Ok(());
        }
        // The call consumes a write error, so a later `sync` would not report it.
        let error = io::Error::last_os_error();
        if error.kind() == io::ErrorKind::Unsupported { Ok(()) } else { Err(error) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Disk, FileDisk};

    #[test]
    fn only_a_block_with_data_shows_a_working_device() {
        let directory = tempfile::tempdir().unwrap();
        let disk = FileDisk::open(directory.path()).unwrap();
        let file = disk.create_file("data").unwrap();
        file.preallocate(0..2 * BLOCK_BYTES).unwrap();
        [100, 3 * BLOCK_BYTES].into_iter().for_each(|offset| file.write_at(&[1], offset).unwrap());
        // The blocks are written, preallocated, a hole, the partial last one, and past the end.
        assert_eq!(
            [0, 1, 2, 3, 4].map(|index| file.probe_block(index).unwrap()),
            [true, false, false, true, false]
        );
        assert!(!file.probe_other_files());
        disk.create_file(IDENTITY_FILE).unwrap().write_at(&[1], 0).unwrap();
        assert!(file.probe_other_files());
    }
}
