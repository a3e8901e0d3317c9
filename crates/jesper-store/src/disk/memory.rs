//! A seeded in-memory disk with fault injection, for tests and the simulator.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::sync::Arc;

use parking_lot::Mutex;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::bad_blocks::BLOCK_BYTES;
use super::memory_file::{Inode, MemoryFile, SharedInode};
use super::{Disk, DiskFile, FileInfo};
use crate::log::parity::PARITY_SUFFIX;

/// Clones are handles to the same disk; [`MemoryDisk::copy_disk`] makes an independent one.
#[derive(Clone)]
pub struct MemoryDisk(Arc<Mutex<DiskState>>);

impl MemoryDisk {
    pub fn new(seed: u64) -> Self {
        Self(Arc::new(Mutex::new(DiskState {
            random: ChaCha8Rng::seed_from_u64(seed),
            files: Directory::new(),
            synced_files: Directory::new(),
            unsynced_changes: Vec::new(),
            capacity: u64::MAX,
            is_capacity_hidden: false,
            remaining_operations: None,
            fails_next_sync: false,
            fails_reads: false,
            allows_parity_files: false,
        })))
    }

    /// Simulates a power loss: each unsynced sector, file length and directory change is kept or lost.
    /// To simulate a process crash, reopen the disk without this call.
    pub fn crash(&self) {
        let state = &mut *self.0.lock();
        let survival_probability = [0.0, 0.5, 0.9][state.random.random_range(0..3)];
        let mut files = std::mem::take(&mut state.synced_files);
        for change in std::mem::take(&mut state.unsynced_changes) {
            if state.random.random_bool(survival_probability) {
                change.apply_to(&mut files);
            }
        }
        // New inodes detach the handles that were opened before the crash.
        for inode in files.values_mut() {
            let bytes = inode.lock().get_crashed_bytes(&mut state.random, survival_probability);
            let bad_blocks = inode.lock().bad_blocks.clone();
            *inode = Inode::new_shared(bytes, bad_blocks);
        }
        state.replace_files(files);
        state.remaining_operations = None;
    }

    /// Returns an independent copy of the current contents, like a backup.
    pub fn copy_disk(&self) -> Self {
        let mut state = self.0.lock();
        let copy = Self::new(state.random.random());
        let files = state.files.iter();
        let files = files.map(|(name, inode)| {
            let inode = inode.lock();
            (name.clone(), Inode::new_shared(inode.bytes.clone(), inode.bad_blocks.clone()))
        });
        copy.0.lock().replace_files(files.collect());
        copy.0.lock().allows_parity_files = state.allows_parity_files;
        copy
    }

    /// Flips one random bit, outside any file's trailing zeros. Returns false if there is no data.
    pub fn flip_random_bit(&self) -> bool {
        let state = &mut *self.0.lock();
        let bit_count: usize = state.files.values().map(|inode| inode.lock().count_data_bits()).sum();
        let mut bit_index = state.random.random_range(0..bit_count.max(1));
        for inode in state.files.values() {
            let mut inode = inode.lock();
            let Some(next_index) = bit_index.checked_sub(inode.count_data_bits()) else {
                inode.bytes[bit_index / 8] ^= 1 << (bit_index % 8);
                return true;
            };
            bit_index = next_index;
        }
        false
    }

    /// Flips one bit in the first occurrence of `pattern`. Returns false if there is none.
    pub fn corrupt_bytes(&self, pattern: &[u8]) -> bool {
        let Some((inode, offset)) = self.find_bytes(pattern) else { return false };
        inode.lock().bytes[offset + pattern.len() / 2] ^= 1;
        true
    }

    /// Overwrites `byte_count` bytes from the first occurrence of `pattern`. Returns false if there is none.
    pub fn overwrite_bytes(&self, pattern: &[u8], byte_count: usize) -> bool {
        let Some((inode, offset)) = self.find_bytes(pattern) else { return false };
        inode.lock().bytes[offset..].iter_mut().take(byte_count).for_each(|byte| *byte = 0x55);
        true
    }

    /// Until this call, the creation of a parity file fails as on a full disk. All damage then needs another replica, and
    /// the simulator's small segments do not double in size.
    pub fn allow_parity_files(&self) {
        self.0.lock().allows_parity_files = true;
    }

    /// Makes the block around `offset` of the file `name` fail with `EIO` until it is overwritten whole.
    pub fn add_bad_block(&self, name: &str, offset: u64) -> io::Result<()> {
        self.0.lock().get_inode(name)?.lock().bad_blocks.insert(offset / BLOCK_BYTES);
        Ok(())
    }

    /// Empties the page cache of the present files. Each sector stays outside it until `read_at` or a write reaches it.
    pub fn evict_page_cache(&self) {
        self.0.lock().files.values().for_each(|inode| inode.lock().evict_sectors());
    }

    /// Returns whether a file outside the subdirectories contains `pattern`.
    pub fn contains_bytes(&self, pattern: &[u8]) -> bool {
        self.find_bytes(pattern).is_some()
    }

    /// Makes writes fail with `StorageFull` when the files would total more than `capacity` bytes.
    pub fn set_capacity(&self, capacity: u64) {
        self.0.lock().capacity = capacity;
    }

    /// Makes the capacity act as a user quota, which `get_available_bytes` does not show.
    pub fn hide_capacity(&self) {
        self.0.lock().is_capacity_hidden = true;
    }

    pub(super) fn get_writable_bytes(&self) -> u64 {
        let state = self.0.lock();
        state.capacity.saturating_sub(state.get_used_bytes())
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.0.lock().get_used_bytes()
    }

    /// Lets `operation_count` more writes, syncs and directory changes succeed, and fails all later
    /// ones until the next [`MemoryDisk::crash`].
    pub fn fail_after(&self, operation_count: u64) {
        self.0.lock().remaining_operations = Some(operation_count);
    }

    /// Fails the next sync of a file as Linux does: its dirty sectors stay readable, and no later sync writes them.
    pub fn fail_next_sync(&self) {
        self.0.lock().fails_next_sync = true;
    }

    /// While `fails_reads` is true, every read fails with an error that is no media error.
    pub fn set_read_failure(&self, fails_reads: bool) {
        self.0.lock().fails_reads = fails_reads;
    }

    pub(super) fn check_read(&self) -> io::Result<()> {
        if self.0.lock().fails_reads { Err(ErrorKind::OutOfMemory.into()) } else { Ok(()) }
    }

    pub(super) fn take_sync_failure(&self) -> bool {
        std::mem::take(&mut self.0.lock().fails_next_sync)
    }

    pub(super) fn count_operation(&self) -> io::Result<()> {
        self.0.lock().count_operation()
    }

    /// Lists the files at any depth below `directory`, by their paths from it.
    fn list_descendants(&self, directory: &str) -> Vec<FileInfo> {
        let prefix = if directory.is_empty() { String::new() } else { format!("{directory}/") };
        let describe_file = |(name, inode): (&String, &SharedInode)| {
            Some(FileInfo {
                name: name.strip_prefix(&prefix)?.into(),
                length: inode.lock().bytes.len() as u64,
            })
        };
        self.0.lock().files.iter().filter_map(describe_file).collect()
    }

    fn find_bytes(&self, pattern: &[u8]) -> Option<(SharedInode, usize)> {
        self.0.lock().files.iter().filter(|(name, _)| !name.contains('/')).find_map(|(_, inode)| {
            let offset = memchr::memmem::find(&inode.lock().bytes, pattern)?;
            Some((inode.clone(), offset))
        })
    }
}

impl Disk for MemoryDisk {
    fn list_files_in(&self, directory: &str) -> io::Result<Vec<FileInfo>> {
        Ok(self.list_descendants(directory).into_iter().filter(|file| !file.name.contains('/')).collect())
    }

    fn list_subdirectories(&self, directory: &str) -> io::Result<Vec<String>> {
        let files = self.list_descendants(directory);
        let names = BTreeSet::from_iter(files.iter().filter_map(|file| Some(file.name.split_once('/')?.0)));
        Ok(names.into_iter().map(Into::into).collect())
    }

    fn create_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        if name.ends_with(PARITY_SUFFIX) && !self.0.lock().allows_parity_files {
            return Err(ErrorKind::StorageFull.into());
        }
        let added = Some((name.into(), Inode::new_shared(Vec::new(), BTreeSet::new())));
        self.0.lock().change_directory(DirectoryChange { removed: None, added })?;
        self.open_file(name)
    }

    fn open_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        Ok(Arc::new(MemoryFile { disk: self.clone(), inode: self.0.lock().get_inode(name)? }))
    }

    fn rename_file(&self, source: &str, destination: &str) -> io::Result<()> {
        let mut state = self.0.lock();
        let added = Some((destination.into(), state.get_inode(source)?));
        state.change_directory(DirectoryChange { removed: Some(source.into()), added })
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        let mut state = self.0.lock();
        state.get_inode(name)?;
        state.change_directory(DirectoryChange { removed: Some(name.into()), added: None })
    }

    fn sync_directory(&self) -> io::Result<()> {
        let mut state = self.0.lock();
        state.count_operation()?;
        let files = state.files.clone();
        state.replace_files(files);
        Ok(())
    }

    fn sync_subdirectory(&self, _directory: &str) -> io::Result<()> {
        self.sync_directory()
    }

    fn get_available_bytes(&self) -> io::Result<u64> {
        let is_capacity_hidden = self.0.lock().is_capacity_hidden;
        Ok(if is_capacity_hidden { u64::MAX } else { self.get_writable_bytes() })
    }

    fn generate_salt(&self) -> u64 {
        self.0.lock().random.random()
    }
}

type Directory = BTreeMap<String, SharedInode>;

struct DiskState {
    random: ChaCha8Rng,
    files: Directory,
    synced_files: Directory,
    unsynced_changes: Vec<DirectoryChange>,
    capacity: u64,
    is_capacity_hidden: bool,
    remaining_operations: Option<u64>,
    fails_next_sync: bool,
    fails_reads: bool,
    allows_parity_files: bool,
}

impl DiskState {
    fn count_operation(&mut self) -> io::Result<()> {
        if let Some(remaining) = &mut self.remaining_operations {
            *remaining = remaining.checked_sub(1).ok_or_else(|| io::Error::other("injected disk failure"))?;
        }
        Ok(())
    }

    fn get_inode(&self, name: &str) -> io::Result<SharedInode> {
        self.files.get(name).cloned().ok_or_else(|| ErrorKind::NotFound.into())
    }

    fn get_used_bytes(&self) -> u64 {
        self.files.values().map(|inode| inode.lock().count_allocated_bytes()).sum()
    }

    fn change_directory(&mut self, change: DirectoryChange) -> io::Result<()> {
        self.count_operation()?;
        change.apply_to(&mut self.files);
        self.unsynced_changes.push(change);
        Ok(())
    }

    fn replace_files(&mut self, files: Directory) {
        self.synced_files = files.clone();
        self.files = files;
        self.unsynced_changes.clear();
    }
}

/// An atomic creation, removal or rename.
struct DirectoryChange {
    removed: Option<String>,
    added: Option<(String, SharedInode)>,
}

impl DirectoryChange {
    fn apply_to(&self, files: &mut Directory) {
        if let Some(name) = &self.removed {
            files.remove(name);
        }
        files.extend(self.added.clone());
    }
}
