//! The disk space of a native task with `--scratch`.
//!
//! An unprivileged node cannot set a quota on a directory, so it polls the usage. A task can hide files from that
//! measurement, so the free space of the whole file system is polled too.

use std::{
    collections::{HashMap, HashSet},
    fs, io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant},
};

use cap_std::{
    ambient_authority,
    fs::{Dir, MetadataExt as _},
};

use super::{
    TaskError,
    process_tree::{count_written_bytes, measure_process_tree},
    result_files::{MAX_DEPTH, WORKING_DIRECTORY},
    tree_removal::clear_directory,
};
use crate::{archive::ENTRY_OVERHEAD_BYTES, run_blocking};

/// The paths in the sandbox. Each is a subdirectory of the scratch directory.
pub(super) const SCRATCH_PATHS: [&str; 3] = [WORKING_DIRECTORY, "/tmp", "/scratch"];
/// Tasks leave this much of the file system to the node's records.
const MIN_FREE_BYTES: u64 = 2 << 30;
const MAX_ENTRIES: u64 = 100_000;
const FREE_SPACE_POLL_INTERVAL: Duration = Duration::from_millis(20);
const USAGE_POLL_INTERVAL: Duration = Duration::from_millis(100);
const BLOCK_BYTES: u64 = 512;
/// The task's processes can still create files just after they were killed.
const REMOVAL_RETRY_DELAY: Duration = Duration::from_secs(1);

/// Dropping it removes the directory.
#[derive(Debug)]
pub struct ScratchDirectory {
    path: PathBuf,
    pub(super) max_bytes: u64,
}

#[derive(Default)]
struct Usage {
    byte_count: u64,
    entry_count: u64,
    /// The files that `byte_count` includes. A file can have several names, descriptors and mappings.
    inodes: HashSet<u64>,
}

impl ScratchDirectory {
    /// Fails unless the file system of `parent` has `max_bytes` to spare.
    pub fn create(parent: &Path, max_bytes: u64) -> io::Result<Self> {
        if measure_free_bytes(parent)? < max_bytes.saturating_add(MIN_FREE_BYTES) {
            let message = format!("the node's disk cannot spare the {max_bytes} bytes of --scratch");
            return Err(io::Error::new(io::ErrorKind::StorageFull, message));
        }
        let directory = Self { path: tempfile::TempDir::new_in(parent.canonicalize()?)?.keep(), max_bytes };
        SCRATCH_PATHS.iter().try_for_each(|path| fs::create_dir(directory.get_host_path(path)))?;
        Ok(directory)
    }

    /// `guest_path` is one of [`SCRATCH_PATHS`].
    pub(super) fn get_host_path(&self, guest_path: &str) -> PathBuf {
        self.path.join(guest_path.trim_start_matches('/'))
    }

    /// Returns once the task of bubblewrap process `root_pid` uses too much, or the file system is nearly full.
    pub(super) async fn wait_for_excess(self: &Arc<Self>, root_pid: u32, max_threads: usize) -> TaskError {
        let watch_usage = async {
            loop {
                let started_at = Instant::now();
                if let Err(error) = self.check_usage(root_pid, max_threads).await {
                    return error;
                }
                tokio::time::sleep(USAGE_POLL_INTERVAL.max(started_at.elapsed() * 4)).await;
            }
        };
        let watch_free_space = async {
            while !measure_free_bytes(&self.path).is_ok_and(|free_bytes| free_bytes < MIN_FREE_BYTES) {
                tokio::time::sleep(FREE_SPACE_POLL_INTERVAL).await;
            }
            TaskError::ScratchLimit("the worker's disk is nearly full".into())
        };
        tokio::select! {
            error = watch_usage => error,
            error = watch_free_space => error,
        }
    }

    pub(super) async fn check_usage(
        self: &Arc<Self>,
        root_pid: u32,
        max_threads: usize,
    ) -> Result<(), TaskError> {
        let directory = self.clone();
        let byte_count = run_blocking(move || directory.measure_usage(root_pid, max_threads)).await;
        match byte_count.map_err(|error| TaskError::ScratchLimit(error.to_string()))? {
            byte_count if byte_count > self.max_bytes => Err(TaskError::ScratchLimit(format!(
                "the files take {byte_count} of {} bytes",
                self.max_bytes
            ))),
            _ => Ok(()),
        }
    }

    fn measure_usage(&self, root_pid: u32, max_threads: usize) -> io::Result<u64> {
        let mut usage = Usage::default();
        for path in SCRATCH_PATHS {
            usage.add_directory(&Dir::open_ambient_dir(self.get_host_path(path), ambient_authority())?, 1)?;
        }
        let (device, pids) =
            (fs::metadata(&self.path)?.dev(), measure_process_tree(root_pid, max_threads).pids);
        let list_descriptors = |pid| fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten();
        let descriptors = pids.iter().flat_map(list_descriptors);
        for file in descriptors.filter_map(|descriptor| fs::metadata(descriptor.path()).ok()) {
            if file.dev() == device && file.nlink() == 0 {
                usage.byte_count += usage.count_new_bytes(file.ino(), file.blocks() * BLOCK_BYTES);
            }
        }
        // Only root can read the size of a file that has neither a name nor a descriptor.
        let mut mapped_lengths = HashMap::<u64, u64>::new();
        for pid in &pids {
            let maps = fs::read(format!("/proc/{pid}/maps")).unwrap_or_default();
            for (inode, length) in String::from_utf8_lossy(&maps).lines().filter_map(parse_unlinked_mapping) {
                let known_length = mapped_lengths.entry(inode).or_default();
                *known_length = length.max(*known_length);
            }
        }
        let lengths = mapped_lengths.into_iter().map(|(inode, length)| usage.count_new_bytes(inode, length));
        // A mapping can be far longer than its file.
        let mapped_bytes = lengths.fold(0, u64::saturating_add).min(count_written_bytes(&pids));
        Ok(usage.byte_count.saturating_add(mapped_bytes))
    }
}

/// Returns the inode and the end offset of a line of `/proc/PID/maps`, if it maps an unlinked scratch file.
fn parse_unlinked_mapping(line: &str) -> Option<(u64, u64)> {
    let mut fields = line.strip_suffix(" (deleted)")?.split_ascii_whitespace();
    let [range, _, offset, _, inode, path] = [(); 6].map(|()| fields.next().unwrap_or_default());
    SCRATCH_PATHS.iter().find(|parent| Path::new(path).starts_with(parent))?;
    let parse_hex = |text| u64::from_str_radix(text, 16).ok();
    let (start, end) = range.split_once('-')?;
    Some((inode.parse().ok()?, parse_hex(offset)?.saturating_add(parse_hex(end)? - parse_hex(start)?)))
}

impl Usage {
    /// Returns `byte_count` at the first call for `inode`, and 0 afterwards.
    fn count_new_bytes(&mut self, inode: u64, byte_count: u64) -> u64 {
        if self.inodes.insert(inode) { byte_count } else { 0 }
    }

    fn add_directory(&mut self, directory: &Dir, depth: usize) -> io::Result<()> {
        if depth > MAX_DEPTH {
            return Err(io::Error::other(format!("directories are nested more than {MAX_DEPTH} deep")));
        }
        for entry in directory.entries()? {
            self.entry_count += 1;
            if self.entry_count > MAX_ENTRIES {
                return Err(io::Error::other(format!(
                    "there are more than {MAX_ENTRIES} files and directories"
                )));
            }
            let result = entry.and_then(|entry| {
                let metadata = entry.metadata()?;
                let byte_count = self.count_new_bytes(metadata.ino(), metadata.blocks() * BLOCK_BYTES);
                self.byte_count += byte_count.max(ENTRY_OVERHEAD_BYTES);
                if metadata.is_dir() { self.add_directory(&entry.open_dir()?, depth + 1) } else { Ok(()) }
            });
            // The task can remove or replace an entry at any moment.
            match result {
                Err(error)
                    if matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::NotADirectory) => {}
                result => result?,
            }
        }
        Ok(())
    }
}

impl Drop for ScratchDirectory {
    fn drop(&mut self) {
        let path = std::mem::take(&mut self.path);
        let remove_directory = move || clear_directory(&path).and_then(|()| fs::remove_dir(&path));
        // If this fails, the node's next start removes the directory.
        let _ = std::thread::Builder::new().name("scratch-removal".into()).spawn(move || {
            remove_directory().or_else(|_| {
                std::thread::sleep(REMOVAL_RETRY_DELAY);
                remove_directory()
            })
        });
    }
}

fn measure_free_bytes(path: &Path) -> io::Result<u64> {
    let status = rustix::fs::statvfs(path)?;
    Ok(status.f_bavail.saturating_mul(status.f_frsize))
}
