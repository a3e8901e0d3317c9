//! Reads and opens files without waiting for the device. Where the system cannot do that, they block.

use std::fs::File;
use std::io::{self, ErrorKind, IoSliceMut};
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use rustix::fs::{Mode, OFlags, ResolveFlags};
use rustix::io::{Errno, ReadWriteFlags};

/// The same on x86-64 and AArch64, since Linux 6.5.
const SYS_CACHESTAT: libc::c_long = 451;

/// A node has one data directory, and so one file system.
static SUPPORTS_NOWAIT: AtomicBool = AtomicBool::new(true);

/// Returns `None` if the file system cannot read without waiting.
pub(super) fn read_cached_at(file: &File, buffer: &mut [u8], offset: u64) -> Option<io::Result<()>> {
    if SUPPORTS_NOWAIT.load(Relaxed) {
        match rustix::io::preadv2(file, &mut [IoSliceMut::new(buffer)], offset, ReadWriteFlags::NOWAIT) {
            Ok(length) if length == buffer.len() => return Some(Ok(())),
            Err(Errno::OPNOTSUPP | Errno::NOSYS | Errno::PERM) => SUPPORTS_NOWAIT.store(false, Relaxed),
            _ => return Some(Err(ErrorKind::WouldBlock.into())),
        }
    }
    None
}

pub(super) fn has_uncached_pages(file: &File, offsets: Range<u64>) -> bool {
    let range = [offsets.start, offsets.end - offsets.start];
    // The first of the counts is that of the cached pages.
    let mut page_counts = [0_u64; 5];
    // SAFETY: the descriptor is open, and the arrays have the layouts of `cachestat_range` and `cachestat`.
    let status = unsafe {
        libc::syscall(SYS_CACHESTAT, file.as_raw_fd(), range.as_ptr(), page_counts.as_mut_ptr(), 0)
    };
    let page_bytes = rustix::param::page_size() as u64;
    status == 0 && page_counts[0] < offsets.end.div_ceil(page_bytes) - offsets.start / page_bytes
}

pub(super) fn has_uncached_inode(directory: &File, name: &str) -> bool {
    let flags = OFlags::PATH | OFlags::CLOEXEC;
    rustix::fs::openat2(directory, name, flags, Mode::empty(), ResolveFlags::CACHED).err()
        == Some(Errno::AGAIN)
}
