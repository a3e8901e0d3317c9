//! The directories that tasks mount: pinned records, read with proofs and shared between tasks.
//! The cache is bounded in size and starts empty with each node process.

use std::{
    collections::{HashMap, HashSet},
    fs::Permissions,
    io,
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::{Duration, Instant},
};

use borsh::BorshSerialize;
use filetime::FileTime;
use futures::{StreamExt, TryStreamExt, stream};
use jesper_client::{Client, GetOptions};
use jesper_types::{Hash, encode, hash_value};
use parking_lot::Mutex;
use tempfile::TempDir;
use tokio::{fs, io::AsyncWriteExt, sync::OnceCell};

use crate::{
    JobError, PinnedArchive, PinnedFile, Result,
    archive::{ENTRY_OVERHEAD_BYTES, unpack_archive},
    environment::restore_bytecode,
    error::is_out_of_space,
    run_blocking,
    sandbox::{FIXED_FILE_TIME_SECONDS, MountIndex, ScratchDirectory},
    spec::validate_paths,
};

const MAX_CONCURRENT_DOWNLOADS: usize = 8;
/// Unused inputs, which can be private, are removed after this time.
const FILE_RETENTION: Duration = Duration::from_secs(60);
const ENVIRONMENT_RETENTION: Duration = Duration::from_secs(24 * 3600);

/// The contents of one mount. The cache key covers the record keys, so a lab that lacks them
/// cannot obtain another lab's cached plaintext.
#[derive(Clone, Copy, BorshSerialize)]
pub(super) enum Content<'a> {
    Files(&'a [PinnedFile]),
    Archive { archive: &'a PinnedArchive, has_current_bytecode: bool },
}

pub(super) struct MountCache {
    client: Client,
    directory: PathBuf,
    max_bytes: u64,
    entries: Arc<Mutex<Entries>>,
}

/// Each mount with the time at which it expires.
type Entries = HashMap<Hash, (Arc<Mount>, Instant)>;

/// A cached directory. It is not removed while a task holds it.
pub(super) struct Mount {
    directory: OnceCell<TempDir>,
    index: OnceCell<Arc<MountIndex>>,
    byte_count: u64,
    /// The space of the directories that an archive does not list. It grows while the archive is unpacked.
    implicit_bytes: AtomicU64,
}

impl MountCache {
    /// `directory` must be empty.
    pub fn new(client: Client, directory: PathBuf, max_bytes: u64) -> Self {
        Self { client, directory, max_bytes, entries: Arc::default() }
    }

    /// Returns the path of a directory that holds `content`, and the handle that keeps it.
    pub async fn prepare_mount(&self, content: Content<'_>) -> Result<(PathBuf, Arc<Mount>)> {
        let mount = self.reserve_mount(content)?;
        let create_directory = || async {
            let directory = self.download_content(content, mount.clone()).await?;
            let keeps_file_times = matches!(content, Content::Archive { .. });
            let normalize =
                move || normalize_metadata(directory.path(), keeps_file_times).map(|()| directory);
            run_blocking(normalize).await.map_err(JobError::from)
        };
        // A sandbox is another process, and cannot follow a path through this one's descriptors.
        let path = mount.directory.get_or_try_init(create_directory).await?.path().canonicalize()?;
        Ok((path, mount))
    }

    /// Returns an empty directory, and the handle that reserves its `byte_count` bytes of the cache.
    pub fn create_scratch(&self, byte_count: u64) -> Result<(ScratchDirectory, Arc<Mount>)> {
        let reservation = self.reserve_space(rand::random(), byte_count, Duration::ZERO).map_err(|_| {
            JobError::Unavailable(format!(
                "--scratch of {byte_count} bytes does not fit in the free part of max_cache_bytes = {}",
                self.max_bytes
            ))
        })?;
        Ok((ScratchDirectory::create(&self.directory, byte_count)?, reservation))
    }

    pub fn remove_expired(&self) {
        let now = Instant::now();
        self.entries
            .lock()
            .retain(|_, (mount, expires_at)| *expires_at > now || Arc::strong_count(mount) > 1);
    }

    fn reserve_mount(&self, content: Content) -> Result<Arc<Mount>> {
        let (byte_count, retention) = match content {
            Content::Files(files) => {
                let parents: HashSet<_> =
                    files.iter().filter_map(|file| Path::new(&file.path).parent()).collect();
                let directory_bytes = parents.into_iter().flatten().count() as u64 * ENTRY_OVERHEAD_BYTES;
                (
                    files.iter().map(|file| file.size).fold(directory_bytes, u64::saturating_add),
                    FILE_RETENTION,
                )
            }
            Content::Archive { archive, .. } => {
                (archive.file.size.saturating_add(archive.unpacked_bytes), ENVIRONMENT_RETENTION)
            }
        };
        self.reserve_space(hash_value(&encode(&content)), byte_count, retention)
    }

    fn reserve_space(&self, cache_key: Hash, byte_count: u64, retention: Duration) -> Result<Arc<Mount>> {
        let new_expiry = Instant::now() + retention;
        let mut entries = self.entries.lock();
        if let Some((mount, expires_at)) = entries.get_mut(&cache_key) {
            *expires_at = new_expiry;
            return Ok(mount.clone());
        }
        if !self
            .max_bytes
            .checked_sub(byte_count)
            .is_some_and(|max_other_bytes| evict_mounts(&mut entries, max_other_bytes))
        {
            return Err(JobError::Unavailable(describe_excess(byte_count, self.max_bytes)));
        }
        let mount = Arc::new(Mount {
            directory: OnceCell::new(),
            index: OnceCell::new(),
            byte_count,
            implicit_bytes: AtomicU64::new(0),
        });
        entries.insert(cache_key, (mount.clone(), new_expiry));
        Ok(mount)
    }

    async fn download_content(&self, content: Content<'_>, mount: Arc<Mount>) -> Result<TempDir> {
        let (archive, has_current_bytecode) = match content {
            Content::Files(files) => return self.download_files(files).await,
            Content::Archive { archive, has_current_bytecode } => (archive.clone(), has_current_bytecode),
        };
        let download = self.download_files(std::slice::from_ref(&archive.file)).await?;
        let unpacked = TempDir::new_in(&self.directory)?;
        let (entries, max_bytes) = (self.entries.clone(), self.max_bytes);
        run_blocking(move || {
            let reserve_directory = || {
                let implicit_bytes = mount.implicit_bytes.fetch_add(ENTRY_OVERHEAD_BYTES, Ordering::Relaxed);
                let byte_count = mount.byte_count + implicit_bytes + ENTRY_OVERHEAD_BYTES;
                if byte_count > max_bytes {
                    Err(io::Error::other(describe_excess(byte_count, max_bytes)))
                } else if evict_mounts(&mut entries.lock(), max_bytes) {
                    Ok(())
                } else {
                    Err(io::Error::new(io::ErrorKind::StorageFull, describe_excess(byte_count, max_bytes)))
                }
            };
            let path = download.path().join(archive.file.path);
            mount.implicit_bytes.store(0, Ordering::Relaxed);
            match unpack_archive(&path, unpacked.path(), archive.unpacked_bytes, reserve_directory) {
                Ok(()) if has_current_bytecode => Ok(restore_bytecode(unpacked.path()).map(|()| unpacked)?),
                Ok(()) => Ok(unpacked),
                Err(error) if is_out_of_space(&error) => Err(error.into()),
                Err(error) => Err(JobError::Invalid(format!("cannot unpack the environment: {error}"))),
            }
        })
        .await
    }

    async fn download_files(&self, files: &[PinnedFile]) -> Result<TempDir> {
        validate_paths(files)?;
        let directory = TempDir::new_in(&self.directory)?;
        let download = |index: usize| self.download_file(&files[index], directory.path());
        stream::iter(0..files.len())
            .map(Ok)
            .try_for_each_concurrent(MAX_CONCURRENT_DOWNLOADS, download)
            .await?;
        Ok(directory)
    }

    async fn download_file(&self, file: &PinnedFile, directory: &Path) -> Result<()> {
        let options = GetOptions {
            version: Some(file.version),
            record_key: file.record_key.clone(),
            ..Default::default()
        };
        // The hash pins the value, and the node's watermark can be a head that an accepted loss has removed.
        let object = self.client.new_session().get_with(file.owner, &file.key, options).await?;
        if (object.info.header.value_hash, object.info.size) != (file.value_hash, file.size) {
            return Err(JobError::Invalid(format!(
                "version {} of {:?} is not the pinned value",
                file.version, file.key
            )));
        }
        let path = directory.join(&file.path);
        fs::create_dir_all(path.parent().unwrap_or(directory)).await?;
        let mut destination =
            fs::OpenOptions::new().write(true).create_new(true).mode(0o555).open(&path).await?;
        let mut pieces = object.stream_all();
        while let Some(piece) = pieces.try_next().await? {
            destination.write_all(&piece).await?;
        }
        Ok(destination.flush().await?)
    }
}

/// Removes unused mounts until all take at most `max_bytes`. Returns false if those in use take more.
fn evict_mounts(entries: &mut Entries, max_bytes: u64) -> bool {
    let count_bytes = |mount: &Mount| mount.byte_count + mount.implicit_bytes.load(Ordering::Relaxed);
    while entries.values().map(|(mount, _)| count_bytes(mount)).sum::<u64>() > max_bytes {
        let unused = entries.iter().filter(|(_, (mount, _))| Arc::strong_count(mount) == 1);
        let Some((&evicted_key, _)) = unused.min_by_key(|(_, (_, expires_at))| expires_at) else {
            return false;
        };
        entries.remove(&evicted_key);
    }
    true
}

fn describe_excess(byte_count: u64, max_bytes: u64) -> String {
    format!("{byte_count} bytes of inputs do not fit in max_cache_bytes = {max_bytes}")
}

/// Replaces the modes and times that depend on the node's umask and on the time of the download. The times of an
/// archive's files are the same on every node, and Python's bytecode caches depend on them.
fn normalize_metadata(directory: &Path, keeps_file_times: bool) -> io::Result<()> {
    let fixed_time = FileTime::from_unix_time(FIXED_FILE_TIME_SECONDS.into(), 0);
    for entry in walkdir::WalkDir::new(directory) {
        let entry = entry?;
        let (path, metadata) = (entry.path(), entry.metadata()?);
        if !metadata.is_symlink() {
            let owner_bits = metadata.permissions().mode() & 0o700;
            let shared_bits = owner_bits & 0o500;
            std::fs::set_permissions(
                path,
                Permissions::from_mode(owner_bits | shared_bits >> 3 | shared_bits >> 6),
            )?;
        }
        if !(keeps_file_times && metadata.is_file()) {
            filetime::set_symlink_file_times(path, fixed_time, fixed_time)?;
        }
    }
    Ok(())
}

impl Mount {
    /// `path` is this mount's directory.
    pub async fn load_index(&self, path: PathBuf) -> io::Result<Arc<MountIndex>> {
        let scan = || run_blocking(move || MountIndex::scan_directory(&path).map(Arc::new));
        self.index.get_or_try_init(scan).await.cloned()
    }
}

impl Drop for Mount {
    fn drop(&mut self) {
        // Removing a large environment takes seconds.
        if let (Some(directory), Ok(runtime)) = (self.directory.take(), tokio::runtime::Handle::try_current())
        {
            runtime.spawn_blocking(|| drop(directory));
        }
    }
}
