//! A data directory on a file system, locked against other processes.
//!
//! Every file is reached through the directory's descriptor, so a later mount or rename never mixes two stores.

use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind};
use std::os::fd::IntoRawFd;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use rustix::fs::{AtFlags, Dir, FileType, Mode, OFlags};
use rustix::io::Errno;

use super::data_file::DataFile;
use super::ownership::{LOCK_FILE, SUBDIRECTORY_MARKER, find_foreign_entry};
use super::{Disk, DiskFile, FileInfo, PositionFile, raise_generation};
use crate::StoreError;
use crate::log::IDENTITY_FILE;

/// With fewer, the file system counts as full. Purges, checkpoints and compactions create files before they free any.
const MIN_FREE_INODES: u64 = 8;

pub struct FileDisk {
    /// Where `directory` was opened.
    path: PathBuf,
    /// Locked too, which still excludes local processes if the lock file is deleted.
    directory: Arc<File>,
    lock_file: File,
    position_file: Mutex<Option<PositionFile>>,
}

impl FileDisk {
    /// Creates the directory `path` if necessary, and locks it. A directory of foreign files is refused.
    pub fn open(path: &Path) -> Result<Self, StoreError> {
        let path = std::path::absolute(path)?;
        let missing_count = path.ancestors().take_while(|ancestor| !ancestor.exists()).count();
        fs::DirBuilder::new().recursive(true).mode(0o700).create(&path)?;
        for parent in path.ancestors().skip(1).take(missing_count) {
            File::open(parent)?.sync_all()?;
        }
        Self::lock_directory(path, false)
    }

    /// As [`Self::open`], but fails with [`StoreError::Empty`] and creates nothing unless `path` is formatted.
    pub fn open_formatted(path: &Path) -> Result<Self, StoreError> {
        match Self::lock_directory(std::path::absolute(path)?, true) {
            Err(StoreError::Io(error)) if error.kind() == ErrorKind::NotFound => Err(StoreError::Empty),
            result => result,
        }
    }

    fn lock_directory(path: PathBuf, requires_identity: bool) -> Result<Self, StoreError> {
        let directory = File::open(&path)?;
        if let Some(entry) = find_foreign_entry(&path)? {
            return Err(StoreError::ForeignFile(entry));
        }
        if requires_identity {
            rustix::fs::statat(&directory, IDENTITY_FILE, AtFlags::empty()).map_err(io::Error::from)?;
        }
        let acquire_lock = |file: File| match file.try_lock() {
            Ok(()) => Ok(file),
            Err(TryLockError::WouldBlock) => Err(StoreError::Locked(path.clone())),
            Err(TryLockError::Error(error)) => Err(error.into()),
        };
        let directory = acquire_lock(directory)?;
        // NFS keeps the lock of a directory on the client, and locks only a file that is open for writing.
        let lock_file = acquire_lock(open_entry(&directory, LOCK_FILE, OFlags::WRONLY | OFlags::CREATE)?)?;
        // After an interrupted format, only the lock file shows that this is a data directory.
        directory.sync_all()?;
        Ok(Self { path, directory: Arc::new(directory), lock_file, position_file: Mutex::default() })
    }

    /// Returns a path that leads this process to the opened directory, whatever happens to the directory's own path.
    /// Its descriptor is never closed, because another directory could get that number.
    pub fn create_descriptor_path(&self) -> io::Result<PathBuf> {
        Ok(format!("/proc/self/fd/{}", self.open_directory("")?.into_raw_fd()).into())
    }

    /// Creates the subdirectory `name` for other state of the node, unless it exists.
    pub fn create_subdirectory(&self, name: &str) -> io::Result<()> {
        self.create_file(&format!("{name}/{SUBDIRECTORY_MARKER}")).map(drop)
    }

    /// Makes `file` receive the later log positions and the clean stop.
    pub(crate) fn set_position_file(&self, file: PositionFile) {
        *self.position_file.lock() = Some(file);
    }

    fn open_directory(&self, name: impl AsRef<Path>) -> io::Result<File> {
        open_entry(&self.directory, Path::new(".").join(name), OFlags::RDONLY | OFlags::DIRECTORY)
    }

    /// Lists the entries of the subdirectory `name` that have `file_type`, sorted by name.
    fn list_entries(&self, name: &str, file_type: FileType) -> io::Result<Vec<FileInfo>> {
        let (directory, mut entries) = (self.open_directory(name)?, Vec::new());
        for entry in Dir::read_from(&directory)? {
            let entry = entry?;
            let Some(name) = entry.file_name().to_str().ok().filter(|name| ![".", ".."].contains(name))
            else {
                continue;
            };
            let status = rustix::fs::statat(&directory, name, AtFlags::SYMLINK_NOFOLLOW)?;
            if FileType::from_raw_mode(status.st_mode) == file_type {
                entries.push(FileInfo { name: name.into(), length: status.st_size as u64 });
            }
        }
        entries.sort();
        Ok(entries)
    }

    fn open_with_flags(&self, name: &str, flags: OFlags) -> io::Result<Arc<dyn DiskFile>> {
        let file = open_entry(&self.directory, name, OFlags::RDWR | flags)?;
        // Otherwise the first read after each write updates the inode. Only the file's owner may set it.
        #[cfg(target_os = "linux")]
        let _ = rustix::fs::fcntl_setfl(&file, OFlags::NOATIME);
        Ok(Arc::new(DataFile { file, directory: self.directory.clone() }))
    }
}

pub(super) fn open_entry(directory: &File, name: impl AsRef<Path>, flags: OFlags) -> io::Result<File> {
    Ok(rustix::fs::openat(directory, name.as_ref(), flags | OFlags::CLOEXEC, Mode::RUSR | Mode::WUSR)?.into())
}

impl Drop for FileDisk {
    /// A child process that another thread is starting shares the descriptors, so closing them would keep the locks.
    fn drop(&mut self) {
        let _ = (self.lock_file.unlock(), self.directory.unlock());
    }
}

impl Disk for FileDisk {
    fn list_files_in(&self, directory: &str) -> io::Result<Vec<FileInfo>> {
        self.list_entries(directory, FileType::RegularFile)
    }

    fn list_subdirectories(&self, directory: &str) -> io::Result<Vec<String>> {
        match self.list_entries(directory, FileType::Directory) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
            result => Ok(result?.into_iter().map(|entry| entry.name).collect()),
        }
    }

    fn create_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        for (index, _) in name.match_indices('/') {
            match rustix::fs::mkdirat(&self.directory, &name[..index], Mode::RWXU) {
                Err(Errno::EXIST) => {}
                result => result?,
            }
        }
        self.open_with_flags(name, OFlags::CREATE | OFlags::TRUNC)
    }

    fn open_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.open_with_flags(name, OFlags::empty()).map_err(|error| {
            // Callers take `NotFound` for a lost file, so a second system call must confirm it.
            let is_unconfirmed = error.kind() == ErrorKind::NotFound
                && rustix::fs::statat(&self.directory, name, AtFlags::empty()).err() != Some(Errno::NOENT);
            if is_unconfirmed { io::Error::other(format!("cannot open {name}: {error}")) } else { error }
        })
    }

    #[cfg(target_os = "linux")]
    fn open_cached_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        if super::page_cache::has_uncached_inode(&self.directory, name) {
            return Err(io::ErrorKind::WouldBlock.into());
        }
        self.open_file(name)
    }

    fn rename_file(&self, source: &str, destination: &str) -> io::Result<()> {
        Ok(rustix::fs::renameat(&self.directory, source, &self.directory, destination)?)
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        Ok(rustix::fs::unlinkat(&self.directory, name, AtFlags::empty())?)
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.directory.sync_all()
    }

    fn sync_subdirectory(&self, directory: &str) -> io::Result<()> {
        Path::new(directory).ancestors().try_for_each(|path| self.open_directory(path)?.sync_all())
    }

    fn get_available_bytes(&self) -> io::Result<u64> {
        let statistics = rustix::fs::fstatvfs(&self.directory)?;
        // A file system without a fixed number of inodes reports 0 for both.
        let lacks_inodes = statistics.f_files > 0 && statistics.f_favail < MIN_FREE_INODES;
        Ok(if lacks_inodes { 0 } else { statistics.f_bavail.saturating_mul(statistics.f_frsize) })
    }

    fn check_attachment(&self) -> Result<(), StoreError> {
        let get_inode = |metadata: fs::Metadata| (metadata.dev(), metadata.ino());
        let is_attached = || -> io::Result<bool> {
            rustix::fs::statat(&self.directory, IDENTITY_FILE, AtFlags::empty())?;
            Ok(get_inode(fs::metadata(&self.path)?) == get_inode(self.directory.metadata()?))
        };
        // Any other error shows no change, and the store's own reads and writes report it.
        let is_missing = |error: io::Error| {
            matches!(
                error.kind(),
                ErrorKind::NotFound | ErrorKind::NotADirectory | ErrorKind::StaleNetworkFileHandle
            )
        };
        match is_attached().unwrap_or_else(|error| !is_missing(error)) {
            true => Ok(()),
            false => Err(StoreError::Detached(self.path.clone())),
        }
    }

    fn record_log_position(&self, position: u64) {
        if let Some(file) = &mut *self.position_file.lock() {
            // After a failure the file keeps an earlier position, until the next batch replaces that.
            let _ = file.set_log_position(position);
        }
    }

    fn record_stop(&self) -> io::Result<()> {
        match &mut *self.position_file.lock() {
            Some(file) => file.set_generation(raise_generation(self, 0)?),
            None => Ok(()),
        }
    }

    fn generate_salt(&self) -> u64 {
        rand::random()
    }
}
