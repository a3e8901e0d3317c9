//! The bounded disk space in which a requester's node keeps large outputs until they are saved. An output that
//! the disk cannot hold waits in bounded memory instead, so a full disk stops no job.

use std::{
    fs::File,
    io,
    os::fd::{AsRawFd, FromRawFd},
    path::PathBuf,
    sync::Arc,
    time::Duration,
};

use tempfile::{NamedTempFile, TempPath};
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};

use crate::{backoff::compute_backoff, error::is_out_of_space, run_blocking};

const MAX_SPOOL_BYTES: u64 = u32::MAX as u64;
/// The spool takes at most this fraction of the node's `disk_limit_bytes`.
const DISK_LIMIT_DIVISOR: u64 = 8;
const MAX_MEMORY_BYTES: u64 = 256 << 20;
/// The semaphore is FIFO, so a task without an output delays smaller outputs for this long in each poll.
const POLL_RESERVATION_TIMEOUT: Duration = Duration::from_secs(1);

pub(crate) struct OutputSpool {
    directory: PathBuf,
    max_bytes: u64,
    /// One permit per byte.
    free_bytes: Arc<Semaphore>,
    free_memory_bytes: Arc<Semaphore>,
    file_created: Notify,
}

/// Dropping it removes the file and then frees its space.
pub(crate) struct SpoolEntry {
    storage: Storage,
    _permit: OwnedSemaphorePermit,
}

enum Storage {
    Disk(TempPath),
    Memory { file: File, _permit: OwnedSemaphorePermit },
}

impl SpoolEntry {
    pub fn get_path(&self) -> PathBuf {
        match &self.storage {
            Storage::Disk(path) => path.to_path_buf(),
            Storage::Memory { file, .. } => format!("/proc/self/fd/{}", file.as_raw_fd()).into(),
        }
    }
}

impl OutputSpool {
    pub fn new(directory: PathBuf, disk_limit_bytes: Option<u64>) -> Self {
        let max_bytes = (disk_limit_bytes.unwrap_or(u64::MAX) / DISK_LIMIT_DIVISOR).clamp(1, MAX_SPOOL_BYTES);
        let free_bytes = Arc::new(Semaphore::new(max_bytes as usize));
        let free_memory_bytes = Arc::new(Semaphore::new(MAX_MEMORY_BYTES as usize));
        Self { directory, max_bytes, free_bytes, free_memory_bytes, file_created: Notify::new() }
    }

    /// Waits for `byte_count` bytes in the spool, on disk or in memory. An output above the limit gets the whole
    /// spool. It fails once no caller has obtained a file for `stall_timeout`.
    pub async fn create_file(
        &self,
        byte_count: u64,
        stall_timeout: Duration,
    ) -> io::Result<(File, SpoolEntry)> {
        let mut last_error =
            io::Error::other(format!("unsaved outputs take up its limit of {} bytes", self.max_bytes));
        let create = async {
            let mut failure_count = 0u32;
            loop {
                match self.try_create_file(byte_count).await {
                    Ok(created) => return created,
                    Err(error) => last_error = error,
                }
                tokio::time::sleep(compute_backoff(failure_count)).await;
                failure_count = failure_count.saturating_add(1);
            }
        };
        let wait_for_stall = async {
            while tokio::time::timeout(stall_timeout, self.file_created.notified()).await.is_ok() {}
        };
        tokio::select! {
            created = create => {
                self.file_created.notify_waiters();
                Ok(created)
            }
            () = wait_for_stall => Err(last_error),
        }
    }

    /// Polls until `byte_count` bytes are free. The delay before the first poll covers other disk errors.
    pub async fn wait_for_space(&self, byte_count: u64) {
        loop {
            tokio::time::sleep(compute_backoff(u32::MAX)).await;
            let reserve = self.free_bytes.acquire_many(byte_count.min(self.max_bytes) as u32);
            if let Ok(_permit) = tokio::time::timeout(POLL_RESERVATION_TIMEOUT, reserve).await
                && self.allocate_storage(byte_count).await.is_ok()
            {
                return;
            }
        }
    }

    /// A failure frees the reservation, so an output that fits neither on disk nor in memory delays no smaller one.
    async fn try_create_file(&self, byte_count: u64) -> io::Result<(File, SpoolEntry)> {
        let permit = self.free_bytes.clone().acquire_many_owned(byte_count.min(self.max_bytes) as u32).await;
        let (file, storage) = self.allocate_storage(byte_count).await?;
        Ok((file, SpoolEntry { storage, _permit: permit.expect("the semaphore is never closed") }))
    }

    /// An output above [`MAX_MEMORY_BYTES`] gets memory only while no other one has any.
    async fn allocate_storage(&self, byte_count: u64) -> io::Result<(File, Storage)> {
        let directory = self.directory.clone();
        let disk_error = match run_blocking(move || allocate_file(directory, byte_count)).await {
            Ok((file, path)) => return Ok((file, Storage::Disk(path))),
            Err(error) => error,
        };
        let permit =
            self.free_memory_bytes.clone().try_acquire_many_owned(byte_count.min(MAX_MEMORY_BYTES) as u32);
        let (permit, file) = (permit.map_err(|_| disk_error)?, create_memory_file()?);
        Ok((file.try_clone()?, Storage::Memory { file, _permit: permit }))
    }
}

fn create_memory_file() -> io::Result<File> {
    // SAFETY: The name is a C string.
    match unsafe { libc::memfd_create(c"jesper-output".as_ptr(), libc::MFD_CLOEXEC) } {
        -1 => Err(io::Error::last_os_error()),
        // SAFETY: The descriptor is new, so nothing else owns it.
        descriptor => Ok(unsafe { File::from_raw_fd(descriptor) }),
    }
}

fn allocate_file(directory: PathBuf, byte_count: u64) -> io::Result<(File, TempPath)> {
    let file = NamedTempFile::new_in(directory)?;
    // SAFETY: The call takes no pointer, and `file` keeps the descriptor open.
    let code = unsafe { libc::posix_fallocate(file.as_raw_fd(), 0, byte_count as libc::off_t) };
    // A file system without preallocation reports a lack of space at the write.
    match io::Error::from_raw_os_error(code) {
        error if is_out_of_space(&error) => Err(error),
        _ => Ok(file.into_parts()),
    }
}
