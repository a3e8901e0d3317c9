//! Measures the socket buffers and inodes of a native task, which procfs attributes to no process.

use std::{
    collections::{HashMap, HashSet},
    ffi::{CStr, CString},
    fs::{self, File},
    io,
    mem::MaybeUninit,
    os::{
        fd::AsRawFd,
        unix::fs::{FileTypeExt, MetadataExt, OpenOptionsExt},
    },
};

use super::{
    native::WRITABLE_PATHS,
    tracer::{duplicate_descriptor, open_pidfd},
};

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

/// `pids` are the task's processes, with parents before their children.
pub(super) fn measure_kernel_memory(pids: &[u32]) -> u64 {
    // Bubblewrap's two processes can still see the host's file systems.
    let count_inodes = |path| pids.iter().skip(2).find_map(|&pid| count_task_inodes(pid, path)).unwrap_or(0);
    WRITABLE_PATHS.into_iter().map(count_inodes).sum::<u64>() * INODE_BYTES + measure_socket_memory(pids)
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

fn measure_socket_memory(pids: &[u32]) -> u64 {
    let count_sockets = || pids.iter().find_map(|&pid| count_namespace_sockets(pid)).unwrap_or(0);
    let first_count = count_sockets();
    if first_count <= MAX_UNMEASURED_SOCKETS {
        return 0;
    }
    let (mut bytes_by_inode, mut connections) = (HashMap::new(), HashMap::new());
    // A process can exit or close a descriptor at any moment, so an error means no usage.
    for &pid in pids {
        for entry in fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten() {
            if let Ok(metadata) = fs::metadata(entry.path())
                && metadata.file_type().is_socket()
                && !bytes_by_inode.contains_key(&metadata.ino())
                && let Ok(descriptor) = entry.file_name().to_string_lossy().parse()
            {
                // A listener has no buffers, and its duplicate would keep its address in use after a `close`.
                let can_be_listener = find_stream_table(pid, descriptor).is_some_and(|table| {
                    let inodes = connections.entry(table).or_insert_with(|| list_connections(pid, table));
                    !inodes.contains(&metadata.ino())
                });
                if can_be_listener {
                    bytes_by_inode.insert(metadata.ino(), 0);
                } else if fs::metadata(entry.path()).is_ok_and(|current| current.ino() == metadata.ino()) {
                    bytes_by_inode.extend(measure_socket(pid, descriptor));
                }
            }
        }
    }
    let unreachable_count = first_count.min(count_sockets()).saturating_sub(bytes_by_inode.len() as u64);
    bytes_by_inode.values().sum::<u64>() + unreachable_count * UNREACHABLE_SOCKET_BYTES
}

/// Returns the file of `/proc/PID/net` that lists the socket `descriptor`, if it is a stream socket.
fn find_stream_table(pid: u32, descriptor: libc::c_int) -> Option<&'static str> {
    let path = CString::new(format!("/proc/{pid}/fd/{descriptor}")).ok()?;
    let mut name = [0u8; 32];
    // SAFETY: both strings end in NUL, and `name` is valid for writes of its length. An error leaves it empty.
    unsafe {
        libc::getxattr(path.as_ptr(), c"system.sockprotoname".as_ptr(), name.as_mut_ptr().cast(), name.len())
    };
    match CStr::from_bytes_until_nul(&name).ok()?.to_bytes() {
        b"TCP" => Some("tcp"),
        b"TCPv6" => Some("tcp6"),
        b"UNIX-STREAM" => Some("unix"),
        _ => None,
    }
}

/// Returns the inodes of the connected sockets in `/proc/PID/net/TABLE`.
fn list_connections(pid: u32, table: &str) -> HashSet<u64> {
    const TCP_LISTEN: &str = "0A";
    const UNIX_CONNECTED: &str = "03";
    let parse_row = |row: &str| match (table, &Vec::from_iter(row.split_whitespace())[..]) {
        ("unix", [_, _, _, _, _, UNIX_CONNECTED, inode, ..]) => inode.parse().ok(),
        ("tcp" | "tcp6", [_, _, _, state, _, _, _, _, _, inode, ..]) if *state != TCP_LISTEN => {
            inode.parse().ok()
        }
        _ => None,
    };
    let contents = fs::read(format!("/proc/{pid}/net/{table}")).unwrap_or_default();
    String::from_utf8_lossy(&contents).lines().filter_map(parse_row).collect()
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

#[cfg(test)]
mod tests {
    use std::{
        net::{TcpListener, TcpStream},
        os::unix::net::{UnixListener, UnixStream},
    };

    use super::*;

    fn is_connection(socket: &impl AsRawFd) -> bool {
        let (pid, descriptor) = (std::process::id(), socket.as_raw_fd());
        let inode = fs::metadata(format!("/proc/{pid}/fd/{descriptor}")).unwrap().ino();
        let table = find_stream_table(pid, descriptor).unwrap();
        // A read of a table can skip a row while other processes close sockets.
        (0..20).any(|_| list_connections(pid, table).contains(&inode))
    }

    #[test]
    fn connections_are_measured_and_listeners_are_not() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        assert!(!is_connection(&listener));
        assert!(is_connection(&TcpStream::connect(listener.local_addr().unwrap()).unwrap()));
        let directory = tempfile::tempdir().unwrap();
        assert!(!is_connection(&UnixListener::bind(directory.path().join("socket")).unwrap()));
        assert!(is_connection(&UnixStream::pair().unwrap().0));
    }
}
