//! A write through a shared memory mapping updates the file's timestamps only if it causes a page fault.

use std::fs::File;
use std::os::fd::AsRawFd;

use super::get_file_system_type;

/// The `libc` crate lacks these Linux constants.
const F_SETSIG: libc::c_int = 10;
const FS_IOC_FIEMAP: libc::Ioctl = libc::_IOWR::<[u64; 4]>(b'f' as u32, 11);
const FIEMAP_FLAG_SYNC: u32 = 1;

/// In memory file systems, a read maps a page as writable, so even a new mapping can write without a fault.
/// On an overlay, a lease misses a mapping whose descriptor is closed, so this also write-protects the dirty pages.
pub fn allows_untracked_writes(file: &File) -> bool {
    match get_file_system_type(file) {
        Some(libc::TMPFS_MAGIC | libc::HUGETLBFS_MAGIC) => true,
        Some(libc::OVERLAYFS_SUPER_MAGIC) => !flush_overlay_layer(file),
        _ => false,
    }
}

/// Writes back the dirty pages of `file` in its layer, which `sync_file_range` does not reach. Returns false for a
/// layer without `FIEMAP`, which no memory file system implements.
fn flush_overlay_layer(file: &File) -> bool {
    // A `struct fiemap` with a non-zero `fm_length` and no space for extents.
    let mut request: [u32; 8] = [0, 0, 1, 0, FIEMAP_FLAG_SYNC, 0, 0, 0];
    // SAFETY: the descriptor is open, and the kernel writes only the structure, because `fm_extent_count` is 0.
    unsafe { libc::ioctl(file.as_raw_fd(), FS_IOC_FIEMAP, request.as_mut_ptr()) == 0 }
}

/// Makes the next write through each mapping of `file` update its timestamps. Returns false if that is impossible.
pub fn ensure_timestamp_updates(file: &File) -> bool {
    if allows_untracked_writes(file) || get_file_system_type(file) == Some(libc::OVERLAYFS_SUPER_MAGIC) {
        return false;
    }
    // Writeback write-protects the dirty pages. Unlike fsync, it costs no I/O for a clean file.
    let flags =
        libc::SYNC_FILE_RANGE_WAIT_BEFORE | libc::SYNC_FILE_RANGE_WRITE | libc::SYNC_FILE_RANGE_WAIT_AFTER;
    // SAFETY: the descriptor is open, and the call takes no pointer.
    unsafe { libc::sync_file_range(file.as_raw_fd(), 0, 0, flags) == 0 }
}

/// The kernel grants a read lease only to the owner of a file that nobody has open for writing.
pub fn may_have_writer(file: &File) -> bool {
    // SAFETY: the descriptor is open, and these commands take an integer.
    let call_fcntl =
        |command, argument: libc::c_int| unsafe { libc::fcntl(file.as_raw_fd(), command, argument) == 0 };
    // A writer that opens the file during the lease raises this signal. The default, SIGIO, would end the process.
    !(call_fcntl(F_SETSIG, libc::SIGURG)
        && call_fcntl(libc::F_SETLEASE, libc::F_RDLCK)
        && call_fcntl(libc::F_SETLEASE, libc::F_UNLCK))
}
