//! Measures the socket buffers and inodes of a native task, which procfs attributes to no process.

use std::{
    collections::HashMap,
    fs::{self, File},
    io,
    mem::MaybeUninit,
    os::{
        fd::AsRawFd,
        unix::fs::{FileTypeExt, MetadataExt, OpenOptionsExt},
    },
    sync::{Arc, Mutex},
};

use super::tracer::{duplicate_descriptor, open_pidfd};

/// The charge of a socket without a descriptor, whose data can still be queued: about Linux's default send buffer.
const UNREACHABLE_SOCKET_BYTES: u64 = 256 << 10;
/// A measurement duplicates descriptors, which can delay the effect of a task's `close`. Most tasks are spared that.
const MAX_UNMEASURED_SOCKETS: u64 = 8;
const MEMINFO_INDEXES: [libc::c_int; 4] = [
    libc::SK_MEMINFO_RMEM_ALLOC,
    libc::SK_MEMINFO_WMEM_ALLOC,
    libc::SK_MEMINFO_WMEM_QUEUED,
    libc::SK_MEMINFO_OPTMEM,
];

/// The approximate size of a tmpfs inode with its directory entry. The `size` of a tmpfs does not include it.
const INODE_BYTES: u64 = 1 << 10;

/// Held while a measurement lists, examines or duplicates the task's descriptors. Each of these holds a reference to
/// the socket, which keeps a closed socket's address in use.
pub(super) type SocketLock = Arc<Mutex<()>>;
/// The calls that would fail with `EADDRINUSE` because of such a reference. They wait for the [`SocketLock`].
pub(super) const BINDING_CALLS: [libc::c_long; 2] = [libc::SYS_bind, libc::SYS_listen];

/// `pids` are the task's processes, with parents before their children.
pub(super) fn measure_kernel_memory(pids: &[u32], tmpfs_paths: &[&str], socket_lock: &SocketLock) -> u64 {
    // Bubblewrap's two processes can still see the host's file systems.
    let count_inodes = |path| pids.iter().skip(2).find_map(|&pid| count_task_inodes(pid, path)).unwrap_or(0);
    tmpfs_paths.iter().copied().map(count_inodes).sum::<u64>() * INODE_BYTES
        + measure_socket_memory(pids, socket_lock)
}

/// Returns `None` if process `pid` has exited or sees the host's own `path`.
fn count_task_inodes(pid: u32, path: &str) -> Option<u64> {
    let task_path = format!("/proc/{pid}/root{path}");
    let directory = File::options().read(true).custom_flags(libc::O_PATH).open(task_path).ok()?;
    if Some(directory.metadata().ok()?.dev()) == fs::metadata(path).ok().map(|metadata| metadata.dev()) {
        return None;
    }
    let mut status = MaybeUninit::<libc::statvfs>::uninit();
    // SAFETY: `status` is valid for writes, and a successful call initializes it.
    let status = unsafe {
        (libc::fstatvfs(directory.as_raw_fd(), status.as_mut_ptr()) == 0).then(|| status.assume_init())
    }?;
    Some(status.f_files.saturating_sub(status.f_ffree))
}

fn measure_socket_memory(pids: &[u32], socket_lock: &SocketLock) -> u64 {
    let count_sockets = || pids.iter().find_map(|&pid| count_namespace_sockets(pid)).unwrap_or(0);
    let first_count = count_sockets();
    if first_count <= MAX_UNMEASURED_SOCKETS {
        return 0;
    }
    let mut bytes_by_inode = HashMap::new();
    let _guard = socket_lock.lock();
    // A process can exit or close a descriptor at any moment, so an error means no usage.
    for &pid in pids {
        for entry in fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten() {
            if let Ok(metadata) = fs::metadata(entry.path())
                && metadata.file_type().is_socket()
                && !bytes_by_inode.contains_key(&metadata.ino())
                && let Ok(descriptor) = entry.file_name().to_string_lossy().parse()
            {
                bytes_by_inode.extend(measure_socket(pid, descriptor));
            }
        }
    }
    let unreachable_count = first_count.min(count_sockets()).saturating_sub(bytes_by_inode.len() as u64);
    bytes_by_inode.values().sum::<u64>() + unreachable_count * UNREACHABLE_SOCKET_BYTES
}

/// Returns `None` for a process in the node's own network namespace, such as bubblewrap.
fn count_namespace_sockets(pid: u32) -> Option<u64> {
    if fs::read_link(format!("/proc/{pid}/ns/net")).ok()? == fs::read_link("/proc/self/ns/net").ok()? {
        return None;
    }
    let statistics = fs::read_to_string(format!("/proc/{pid}/net/sockstat")).ok()?;
    statistics.lines().find_map(|line| line.strip_prefix("sockets: used ")?.parse().ok())
}

/// Returns the socket's inode, and the bytes that the kernel has allocated for its queues.
fn measure_socket(pid: u32, descriptor: libc::c_int) -> io::Result<(u64, u64)> {
    let socket = File::from(duplicate_descriptor(&open_pidfd(pid as libc::pid_t)?, descriptor)?);
    let mut values = [0u32; libc::SK_MEMINFO_OPTMEM as usize + 1];
    let mut length = size_of_val(&values) as libc::socklen_t;
    let pointer = values.as_mut_ptr().cast();
    // SAFETY: `pointer` is valid for writes of `length` bytes.
    if unsafe {
        libc::getsockopt(socket.as_raw_fd(), libc::SOL_SOCKET, libc::SO_MEMINFO, pointer, &mut length)
    } != 0
    {
        return Err(io::Error::last_os_error());
    }
    let byte_count = MEMINFO_INDEXES.iter().map(|&index| u64::from(values[index as usize])).sum();
    Ok((socket.metadata()?.ino(), byte_count))
}
