//! A seeded in-memory disk with fault injection, for tests and the simulator.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{Disk, DiskFile, FileInfo, SECTOR_BYTES};
use crate::log::normalize_extents;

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
            remaining_operations: None,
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
            *inode = Inode::new_shared(bytes);
        }
        state.replace_files(files);
        state.remaining_operations = None;
    }

    /// Returns an independent copy of the current contents, like a backup.
    pub fn copy_disk(&self) -> Self {
        let mut state = self.0.lock();
        let copy = Self::new(state.random.random());
        let files = state.files.iter();
        let files = files.map(|(name, inode)| (name.clone(), Inode::new_shared(inode.lock().bytes.clone())));
        copy.0.lock().replace_files(files.collect());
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

    pub fn contains_bytes(&self, pattern: &[u8]) -> bool {
        self.find_bytes(pattern).is_some()
    }

    /// Makes writes fail with `StorageFull` when the files would total more than `capacity` bytes.
    pub fn set_capacity(&self, capacity: u64) {
        self.0.lock().capacity = capacity;
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.0.lock().get_used_bytes()
    }

    /// Lets `operation_count` more writes, syncs and directory changes succeed, and fails all later
    /// ones until the next [`MemoryDisk::crash`].
    pub fn fail_after(&self, operation_count: u64) {
        self.0.lock().remaining_operations = Some(operation_count);
    }

    fn find_bytes(&self, pattern: &[u8]) -> Option<(SharedInode, usize)> {
        self.0.lock().files.values().find_map(|inode| {
            let offset = memchr::memmem::find(&inode.lock().bytes, pattern)?;
            Some((inode.clone(), offset))
        })
    }
}

impl Disk for MemoryDisk {
    fn list_files(&self) -> io::Result<Vec<FileInfo>> {
        let describe_file = |(name, inode): (&String, &SharedInode)| FileInfo {
            name: name.clone(),
            length: inode.lock().bytes.len() as u64,
        };
        Ok(self.0.lock().files.iter().map(describe_file).collect())
    }

    fn create_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        let added = Some((name.into(), Inode::new_shared(Vec::new())));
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

    fn get_available_bytes(&self) -> io::Result<u64> {
        let state = self.0.lock();
        Ok(state.capacity.saturating_sub(state.get_used_bytes()))
    }

    fn generate_salt(&self) -> u64 {
        self.0.lock().random.random()
    }
}

type SharedInode = Arc<Mutex<Inode>>;
type Directory = BTreeMap<String, SharedInode>;

struct DiskState {
    random: ChaCha8Rng,
    files: Directory,
    synced_files: Directory,
    unsynced_changes: Vec<DirectoryChange>,
    capacity: u64,
    remaining_operations: Option<u64>,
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

struct Inode {
    bytes: Vec<u8>,
    synced_length: usize,
    /// The synced contents of each sector that has changed since, by file offset.
    synced_sectors: BTreeMap<usize, Vec<u8>>,
    /// Sorted and disjoint. A crash allocates them again.
    holes: Vec<Range<u64>>,
}

impl Inode {
    fn new_shared(bytes: Vec<u8>) -> SharedInode {
        Arc::new(Mutex::new(Self {
            synced_length: bytes.len(),
            bytes,
            synced_sectors: BTreeMap::new(),
            holes: Vec::new(),
        }))
    }

    fn count_allocated_bytes(&self) -> u64 {
        self.bytes.len() as u64 - self.holes.iter().map(|hole| hole.end - hole.start).sum::<u64>()
    }

    fn count_data_bits(&self) -> usize {
        self.bytes.iter().rposition(|&byte| byte != 0).map_or(0, |index| (index + 1) * 8)
    }

    fn save_sectors(&mut self, changed: Range<usize>) {
        for start in (changed.start / SECTOR_BYTES * SECTOR_BYTES..changed.end).step_by(SECTOR_BYTES) {
            let end = (start + SECTOR_BYTES).min(self.bytes.len());
            self.synced_sectors.entry(start).or_insert_with(|| self.bytes[start.min(end)..end].to_vec());
        }
    }

    fn get_crashed_bytes(&self, random: &mut ChaCha8Rng, survival_probability: f64) -> Vec<u8> {
        let mut bytes = self.bytes.clone();
        if !random.random_bool(survival_probability) {
            let longest = self.synced_length.max(bytes.len());
            bytes.resize(random.random_range(self.synced_length..=longest), 0);
        }
        for (&start, synced) in self.synced_sectors.range(..bytes.len()) {
            if !random.random_bool(survival_probability) {
                for (index, byte) in bytes[start..].iter_mut().take(SECTOR_BYTES).enumerate() {
                    *byte = synced.get(index).copied().unwrap_or(0);
                }
            }
        }
        bytes
    }
}

struct MemoryFile {
    disk: MemoryDisk,
    inode: SharedInode,
}

impl DiskFile for MemoryFile {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        let inode = self.inode.lock();
        let source = inode.bytes.get(offset as usize..offset as usize + buffer.len());
        buffer.copy_from_slice(source.ok_or(ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.disk.0.lock().count_operation()?;
        let available_bytes = self.disk.get_available_bytes()? as usize;
        let mut inode = self.inode.lock();
        let start = offset as usize;
        let max_end = inode.bytes.len().saturating_add(available_bytes);
        // A file system allocates whole blocks, so a write that finds it full ends at a sector boundary.
        let end = if start + bytes.len() <= max_end {
            start + bytes.len()
        } else {
            max_end - max_end % SECTOR_BYTES
        };
        if start < end {
            inode.save_sectors(start..end);
            if inode.bytes.len() < end {
                inode.bytes.resize(end, 0);
            }
            inode.bytes[start..end].copy_from_slice(&bytes[..end - start]);
        }
        if end < start + bytes.len() {
            return Err(ErrorKind::StorageFull.into());
        }
        Ok(())
    }

    fn truncate(&self, length: u64) -> io::Result<()> {
        self.disk.0.lock().count_operation()?;
        let mut inode = self.inode.lock();
        let removed = length as usize..inode.bytes.len();
        inode.save_sectors(removed);
        inode.bytes.truncate(length as usize);
        Ok(())
    }

    fn preallocate(&self, offsets: Range<u64>) -> io::Result<()> {
        let available_bytes = self.disk.get_available_bytes()?;
        let bytes = &mut self.inode.lock().bytes;
        assert!(
            offsets.start <= bytes.len() as u64,
            "{offsets:?} leaves a hole, which a full disk cannot fill"
        );
        if offsets.end.saturating_sub(bytes.len() as u64) > available_bytes {
            return Err(ErrorKind::StorageFull.into());
        }
        bytes.resize(bytes.len().max(offsets.end as usize), 0);
        Ok(())
    }

    fn punch_hole(&self, offsets: Range<u64>) -> io::Result<()> {
        self.disk.0.lock().count_operation()?;
        let (mut inode, indexes) = (self.inode.lock(), offsets.start as usize..offsets.end as usize);
        inode.save_sectors(indexes.clone());
        inode.bytes[indexes].fill(0);
        inode.holes.push(offsets);
        normalize_extents(&mut inode.holes);
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        self.disk.0.lock().count_operation()?;
        let mut inode = self.inode.lock();
        inode.synced_length = inode.bytes.len();
        inode.synced_sectors.clear();
        Ok(())
    }
}
