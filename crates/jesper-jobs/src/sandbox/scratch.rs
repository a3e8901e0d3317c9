//! The disk space of a native task with `--scratch`.
//!
//! An unprivileged node cannot set a quota on a directory, so it polls the usage. A task can hide files from that
//! measurement, so the free space of the whole file system is polled too.

use std::{
    collections::HashSet,
    fs, io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    process::{Command, Stdio},
    sync::Arc,
    time::{Duration, Instant},
};

use cap_std::{
    ambient_authority,
    fs::{Dir, MetadataExt as _},
};

use super::{
    TaskError,
    process_tree::measure_process_tree,
    result_files::{MAX_DEPTH, WORKING_DIRECTORY},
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
/// These programs remove a tree of any depth and with any modes, and follow no link.
const REMOVAL_SCRIPT: &str = r#"rm -rf -- "$0" || { sleep 1; chmod -R u+rwx -- "$0"; rm -rf -- "$0"; }"#;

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
        let (device, mut inodes) = (fs::metadata(&self.path)?.dev(), HashSet::new());
        let list_descriptors = |pid| fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten();
        let descriptors =
            measure_process_tree(root_pid, max_threads).pids.into_iter().flat_map(list_descriptors);
        let unlinked_files = descriptors
            .filter_map(|descriptor| fs::metadata(descriptor.path()).ok())
            .filter(|file| file.dev() == device && file.nlink() == 0 && inodes.insert(file.ino()));
        Ok(usage.byte_count + unlinked_files.map(|file| file.blocks() * BLOCK_BYTES).sum::<u64>())
    }
}

impl Usage {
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
                self.byte_count += (metadata.blocks() * BLOCK_BYTES).max(ENTRY_OVERHEAD_BYTES);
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
        let mut command = Command::new("/bin/sh");
        command.args(["-c", REMOVAL_SCRIPT]).arg(&self.path).stdin(Stdio::null()).stderr(Stdio::null());
        // If this fails, the node's next start removes the directory.
        let _ = std::thread::Builder::new().name("scratch-removal".into()).spawn(move || command.status());
    }
}

fn measure_free_bytes(path: &Path) -> io::Result<u64> {
    let status = rustix::fs::statvfs(path)?;
    Ok(status.f_bavail.saturating_mul(status.f_frsize))
}
