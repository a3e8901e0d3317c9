//! A file of a [`MemoryDisk`]: its cached bytes, and how the device's bytes differ from those.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use rand::Rng;
use rand_chacha::ChaCha8Rng;
use rustix::io::Errno;

use super::bad_blocks::BLOCK_BYTES;
use super::{DiskFile, MemoryDisk, SECTOR_BYTES};
use crate::log::normalize_extents;

pub(super) type SharedInode = Arc<Mutex<Inode>>;

pub(super) struct Inode {
    pub bytes: Vec<u8>,
    synced_length: usize,
    /// The synced contents of each sector that has changed since, by file offset.
    synced_sectors: BTreeMap<usize, Vec<u8>>,
    /// The same for sectors that a failed sync marked as clean. No sync writes them unless they change again.
    unwritten_sectors: BTreeMap<usize, Vec<u8>>,
    /// The indexes of the blocks that fail reads and partial writes.
    pub bad_blocks: BTreeSet<u64>,
    /// Sorted and disjoint. A crash allocates them again.
    holes: Vec<Range<u64>>,
    /// The indexes of the sectors outside the page cache.
    evicted_sectors: BTreeSet<usize>,
}

impl Inode {
    pub fn new_shared(bytes: Vec<u8>, bad_blocks: BTreeSet<u64>) -> SharedInode {
        Arc::new(Mutex::new(Self {
            synced_length: bytes.len(),
            bytes,
            synced_sectors: BTreeMap::new(),
            unwritten_sectors: BTreeMap::new(),
            bad_blocks,
            holes: Vec::new(),
            evicted_sectors: BTreeSet::new(),
        }))
    }

    pub fn count_allocated_bytes(&self) -> u64 {
        self.bytes.len() as u64 - self.holes.iter().map(|hole| hole.end - hole.start).sum::<u64>()
    }

    pub fn count_data_bits(&self) -> usize {
        self.bytes.iter().rposition(|&byte| byte != 0).map_or(0, |index| (index + 1) * 8)
    }

    pub fn evict_sectors(&mut self) {
        self.evicted_sectors = list_sectors(0..self.bytes.len()).collect();
    }

    fn cache_sectors(&mut self, offsets: Range<usize>) {
        self.evicted_sectors.extract_if(list_sectors(offsets), |_| true).for_each(drop);
    }

    fn save_sectors(&mut self, changed: Range<usize>) {
        for start in (changed.start / SECTOR_BYTES * SECTOR_BYTES..changed.end).step_by(SECTOR_BYTES) {
            let end = (start + SECTOR_BYTES).min(self.bytes.len());
            self.synced_sectors.extend(self.unwritten_sectors.remove_entry(&start));
            self.synced_sectors.entry(start).or_insert_with(|| self.bytes[start.min(end)..end].to_vec());
        }
    }

    pub fn get_crashed_bytes(&self, random: &mut ChaCha8Rng, survival_probability: f64) -> Vec<u8> {
        let mut bytes = self.bytes.clone();
        if !random.random_bool(survival_probability) {
            let longest = self.synced_length.max(bytes.len());
            bytes.resize(random.random_range(self.synced_length..=longest), 0);
        }
        let lost_sectors =
            self.synced_sectors.range(..bytes.len()).filter(|_| !random.random_bool(survival_probability));
        for (&start, synced) in lost_sectors.chain(self.unwritten_sectors.range(..bytes.len())) {
            for (index, byte) in bytes[start..].iter_mut().take(SECTOR_BYTES).enumerate() {
                *byte = synced.get(index).copied().unwrap_or(0);
            }
        }
        bytes
    }

    /// Fails if a bad block overlaps `offsets`.
    fn check_blocks(&self, offsets: Range<u64>) -> io::Result<()> {
        let mut blocks =
            self.bad_blocks.range(offsets.start / BLOCK_BYTES..offsets.end.div_ceil(BLOCK_BYTES));
        if offsets.is_empty() || blocks.next().is_none() { Ok(()) } else { Err(Errno::IO.into()) }
    }

    /// Repairs the bad blocks whose bytes `offsets` covers, and fails if it covers a part of one.
    fn overwrite_blocks(&mut self, offsets: Range<u64>) -> io::Result<()> {
        let length = self.bytes.len() as u64;
        self.bad_blocks.retain(|index| {
            index * BLOCK_BYTES < offsets.start || offsets.end < length.min((index + 1) * BLOCK_BYTES)
        });
        self.check_blocks(offsets)
    }
}

pub(super) struct MemoryFile {
    pub disk: MemoryDisk,
    pub inode: SharedInode,
}

impl DiskFile for MemoryFile {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.disk.check_read()?;
        let mut inode = self.inode.lock();
        inode.check_blocks(offset..offset + buffer.len() as u64)?;
        inode.cache_sectors(offset as usize..offset as usize + buffer.len());
        let source = inode.bytes.get(offset as usize..offset as usize + buffer.len());
        buffer.copy_from_slice(source.ok_or(ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn read_cached_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        let sectors = list_sectors(offset as usize..offset as usize + buffer.len());
        if self.inode.lock().evicted_sectors.range(sectors).next().is_some() {
            return Err(ErrorKind::WouldBlock.into());
        }
        self.read_at(buffer, offset)
    }

    fn probe_block(&self, block_index: u64) -> io::Result<bool> {
        let offset = block_index * BLOCK_BYTES;
        let length = (self.inode.lock().bytes.len() as u64).saturating_sub(offset).min(BLOCK_BYTES);
        let mut block = vec![0; length as usize];
        Ok(length > 0 && self.read_at(&mut block, offset).map(|()| block.iter().any(|&byte| byte != 0))?)
    }

    fn probe_other_files(&self) -> bool {
        self.disk.check_read().is_ok()
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.disk.count_operation()?;
        let available_bytes = self.disk.get_writable_bytes() as usize;
        let mut inode = self.inode.lock();
        inode.overwrite_blocks(offset..offset + bytes.len() as u64)?;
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
            inode.cache_sectors(start..end);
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
        self.disk.count_operation()?;
        let mut inode = self.inode.lock();
        inode.overwrite_blocks(length..u64::MAX)?;
        let removed = length as usize..inode.bytes.len();
        inode.save_sectors(removed);
        inode.bytes.truncate(length as usize);
        Ok(())
    }

    fn preallocate(&self, offsets: Range<u64>) -> io::Result<()> {
        let available_bytes = self.disk.get_writable_bytes();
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
        self.disk.count_operation()?;
        let (mut inode, indexes) = (self.inode.lock(), offsets.start as usize..offsets.end as usize);
        inode.save_sectors(indexes.clone());
        inode.bytes[indexes].fill(0);
        inode.holes.push(offsets);
        normalize_extents(&mut inode.holes);
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        self.disk.count_operation()?;
        let mut inode = self.inode.lock();
        if self.disk.take_sync_failure() {
            let dirty_sectors = std::mem::take(&mut inode.synced_sectors);
            inode.unwritten_sectors.extend(dirty_sectors);
            return Err(Errno::IO.into());
        }
        inode.synced_length = inode.bytes.len();
        inode.synced_sectors.clear();
        Ok(())
    }
}

fn list_sectors(offsets: Range<usize>) -> Range<usize> {
    offsets.start / SECTOR_BYTES..offsets.end.div_ceil(SECTOR_BYTES)
}
