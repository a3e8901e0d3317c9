//! A write through a shared memory mapping updates the file's timestamps only if it causes a page fault.

use std::fs::File;
use std::os::fd::AsRawFd;

use super::get_file_system_type;

/// The `libc` crate lacks this Linux constant.
const F_SETSIG: libc::c_int = 10;

/// In memory file systems, a read maps a page as writable, so even a new mapping can write without a fault.
pub fn allows_untracked_writes(file: &File) -> bool {
    matches!(get_file_system_type(file), Some(libc::TMPFS_MAGIC | libc::HUGETLBFS_MAGIC))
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
