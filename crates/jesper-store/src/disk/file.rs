//! A data directory on a file system, locked against other processes.

use std::fs::{self, File, OpenOptions, TryLockError};
use std::io;
use std::ops::Range;
use std::os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rustix::fs::FallocateFlags;

use super::ownership::{LOCK_FILE, SUBDIRECTORY_MARKER, find_foreign_entry, open_lock_file};
use super::{Disk, DiskFile, FileInfo};
use crate::StoreError;

/// With fewer, the file system counts as full. Purges, checkpoints and compactions create files before they free any.
const MIN_FREE_INODES: u64 = 8;

pub struct FileDisk {
    path: PathBuf,
    /// Locked too, which still excludes local processes if the lock file is deleted.
    directory: File,
    _lock_file: File,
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
        if let Some(entry) = find_foreign_entry(&path)? {
            return Err(StoreError::ForeignFile(entry));
        }
        let acquire_lock = |file: File| match file.try_lock() {
            Ok(()) => Ok(file),
            Err(TryLockError::WouldBlock) => Err(StoreError::Locked(path.clone())),
            Err(TryLockError::Error(error)) => Err(error.into()),
        };
        let directory = acquire_lock(File::open(&path)?)?;
        let lock_file = acquire_lock(open_lock_file(&path.join(LOCK_FILE))?)?;
        // After an interrupted format, only the lock file shows that this is a data directory.
        directory.sync_all()?;
        Ok(Self { path, directory, _lock_file: lock_file })
    }

    /// Creates the subdirectory `name` for other state of the node, unless it exists.
    pub fn create_subdirectory(&self, name: &str) -> io::Result<()> {
        self.create_file(&format!("{name}/{SUBDIRECTORY_MARKER}")).map(drop)
    }

    /// Lists the entries of `directory` whose metadata satisfies `is_selected`, sorted by name.
    fn list_entries(
        &self,
        directory: &str,
        is_selected: fn(&fs::Metadata) -> bool,
    ) -> io::Result<Vec<FileInfo>> {
        let mut entries = Vec::new();
        for entry in fs::read_dir(self.path.join(directory))? {
            let entry = entry?;
            let metadata = entry.metadata()?;
            if let (true, Ok(name)) = (is_selected(&metadata), entry.file_name().into_string()) {
                entries.push(FileInfo { name, length: metadata.len() });
            }
        }
        entries.sort();
        Ok(entries)
    }

    fn open_with_mode(&self, name: &str, is_new: bool) -> io::Result<Arc<dyn DiskFile>> {
        let mut options = OpenOptions::new();
        options.read(true).write(true).create(is_new).truncate(is_new).mode(0o600);
        let file = options.open(self.path.join(name))?;
        // Otherwise the first read after each write updates the inode. Only the file's owner may set it.
        #[cfg(target_os = "linux")]
        let _ = rustix::fs::fcntl_setfl(&file, rustix::fs::OFlags::NOATIME);
        Ok(Arc::new(file))
    }
}

impl Disk for FileDisk {
    fn list_files_in(&self, directory: &str) -> io::Result<Vec<FileInfo>> {
        self.list_entries(directory, fs::Metadata::is_file)
    }

    fn list_subdirectories(&self, directory: &str) -> io::Result<Vec<String>> {
        if !self.path.join(directory).exists() {
            return Ok(Vec::new());
        }
        Ok(self.list_entries(directory, fs::Metadata::is_dir)?.into_iter().map(|entry| entry.name).collect())
    }

    fn create_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        if let Some((parent, _)) = name.rsplit_once('/') {
            fs::DirBuilder::new().recursive(true).mode(0o700).create(self.path.join(parent))?;
        }
        self.open_with_mode(name, true)
    }

    fn open_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.open_with_mode(name, false)
    }

    #[cfg(target_os = "linux")]
    fn open_cached_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        if super::page_cache::has_uncached_inode(&self.directory, name) {
            return Err(io::ErrorKind::WouldBlock.into());
        }
        self.open_file(name)
    }

    fn rename_file(&self, source: &str, destination: &str) -> io::Result<()> {
        fs::rename(self.path.join(source), self.path.join(destination))
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        fs::remove_file(self.path.join(name))
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.directory.sync_all()
    }

    fn sync_subdirectory(&self, directory: &str) -> io::Result<()> {
        Path::new(directory).ancestors().try_for_each(|path| File::open(self.path.join(path))?.sync_all())
    }

    fn get_available_bytes(&self) -> io::Result<u64> {
        let statistics = rustix::fs::fstatvfs(&self.directory)?;
        // A file system without a fixed number of inodes reports 0 for both.
        let lacks_inodes = statistics.f_files > 0 && statistics.f_favail < MIN_FREE_INODES;
        Ok(if lacks_inodes { 0 } else { statistics.f_bavail.saturating_mul(statistics.f_frsize) })
    }

    fn generate_salt(&self) -> u64 {
        rand::random()
    }
}

impl DiskFile for File {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        // A raw system call avoids the C library's cancellation point, which is a tenth of a cached read.
        let length = rustix::io::pread(self, &mut *buffer, offset).unwrap_or(0);
        self.read_exact_at(&mut buffer[length..], offset + length as u64)
    }

    #[cfg(target_os = "linux")]
    fn read_cached_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        super::page_cache::read_cached_at(self, buffer, offset)
    }

    #[cfg(target_os = "linux")]
    fn has_uncached_pages(&self, offsets: Range<u64>) -> bool {
        super::page_cache::has_uncached_pages(self, offsets)
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.write_all_at(bytes, offset)
    }

    fn truncate(&self, length: u64) -> io::Result<()> {
        self.set_len(length)
    }

    fn sync(&self) -> io::Result<()> {
        self.sync_data()
    }

    fn preallocate(&self, offsets: Range<u64>) -> io::Result<()> {
        let length = offsets.end - offsets.start;
        Ok(rustix::fs::fallocate(self, FallocateFlags::empty(), offsets.start, length)?)
    }

    #[cfg(target_os = "linux")]
    fn punch_hole(&self, offsets: Range<u64>) -> io::Result<()> {
        let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        Ok(rustix::fs::fallocate(self, flags, offsets.start, offsets.end - offsets.start)?)
    }

    #[cfg(target_os = "linux")]
    fn evict_pages(&self) {
        let _ = rustix::fs::fadvise(self, 0, None, rustix::fs::Advice::DontNeed);
    }

    #[cfg(target_os = "linux")]
    fn write_back(&self) -> io::Result<()> {
        use std::os::fd::AsRawFd;
        let flags = libc::SYNC_FILE_RANGE_WRITE | libc::SYNC_FILE_RANGE_WAIT_AFTER;
        // SAFETY: the descriptor is open and the call takes no pointers.
        if unsafe { libc::sync_file_range(self.as_raw_fd(), 0, 0, flags) } == 0 {
            return Ok(());
        }
        // The call consumes a write error, so a later `sync` would not report it.
        let error = io::Error::last_os_error();
        if error.kind() == io::ErrorKind::Unsupported { Ok(()) } else { Err(error) }
    }
}
