//! Keeps rarely used values in an unnamed temporary file instead of memory. Nothing in it survives the process.
//! The file holds each page twice, so that one corrupt or unreadable page stops no node.

use std::{
    collections::BTreeMap, fs::File, hash::BuildHasher, io, ops::Range, os::unix::fs::FileExt, path::Path,
    sync::Arc, time::Duration,
};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{decode, encode};

/// Values occupy whole blocks, so that a freed extent fits later values of a similar size.
const BLOCK_BYTES: u32 = 256;
const PAGE_BYTES: u64 = 4096;
const COPY_COUNT: u64 = 2;
/// A caller waits this long for failed reads to succeed, as it does for a slow disk. A restart then rebuilds the file.
const READ_TIMEOUT: Duration = Duration::from_secs(120);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(1);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(100);

/// The default has no file, and keeps every value in memory.
#[derive(Default)]
pub struct SpillFile {
    file: Option<File>,
    block_count: u32,
    /// The first blocks of the freed extents, by their block count.
    free_extents: BTreeMap<u32, Vec<u32>>,
}

/// A value that one [`SpillFile`] has stored.
pub enum Spillable<T> {
    Resident(Arc<T>),
    Spilled { first_block: u32, byte_count: u32, checksum: u32 },
}

impl SpillFile {
    /// If no file can be created in `directory`, values stay in memory.
    pub fn new(directory: &Path) -> Self {
        Self { file: tempfile::tempfile_in(directory).ok(), ..Self::default() }
    }

    /// On a full disk, `value` stays in memory.
    pub fn store_value<T: BorshSerialize>(&mut self, value: &Arc<T>) -> Spillable<T> {
        self.write_value(&**value).unwrap_or_else(|| Spillable::Resident(value.clone()))
    }

    /// # Panics
    /// If no copy of the value is intact. It was verified only once, so the process must not continue.
    pub fn load_value<T: BorshDeserialize>(&self, stored: &Spillable<T>) -> Arc<T> {
        match *stored {
            Spillable::Resident(ref value) => value.clone(),
            Spillable::Spilled { first_block, byte_count, checksum } => {
                let mut bytes = vec![0; byte_count as usize];
                let file = self.file.as_ref().expect("a spilled value has a file");
                let intact_index = read_intact_copy(file, first_block, checksum, &mut bytes);
                if intact_index.expect("the spill file is corrupt or unreadable") > 0 {
                    // If this fails, the next read uses the second copy again.
                    let _ = write_copy(file, first_block, &bytes, 0);
                }
                Arc::new(decode(&bytes).expect("the spill file holds the encoded value"))
            }
        }
    }

    pub fn free_value<T>(&mut self, stored: Spillable<T>) {
        if let Spillable::Spilled { first_block, byte_count, .. } = stored {
            self.free_extents.entry(byte_count.div_ceil(BLOCK_BYTES)).or_default().push(first_block);
        }
    }

    fn write_value<T: BorshSerialize>(&mut self, value: &T) -> Option<Spillable<T>> {
        let file = self.file.as_ref()?;
        let bytes = encode(value);
        let byte_count = u32::try_from(bytes.len()).ok()?;
        let block_count = byte_count.div_ceil(BLOCK_BYTES);
        let first_block =
            self.free_extents.get_mut(&block_count).and_then(Vec::pop).unwrap_or(self.block_count);
        let end_block = first_block.checked_add(block_count)?;
        (0..COPY_COUNT).try_for_each(|copy_index| write_copy(file, first_block, &bytes, copy_index)).ok()?;
        self.block_count = self.block_count.max(end_block);
        Some(Spillable::Spilled { first_block, byte_count, checksum: compute_checksum(&bytes) })
    }
}

/// Fills `bytes` from the first intact copy, and returns its index. Waits while a copy is unreadable.
fn read_intact_copy(file: &File, first_block: u32, checksum: u32, bytes: &mut [u8]) -> Option<u64> {
    let mut waited = Duration::ZERO;
    loop {
        let mut has_read_error = false;
        for copy_index in 0..COPY_COUNT {
            let result = list_parts(first_block, bytes.len(), copy_index)
                .try_for_each(|(range, offset)| file.read_exact_at(&mut bytes[range], offset));
            if result.is_ok() && compute_checksum(bytes) == checksum {
                return Some(copy_index);
            }
            has_read_error |= result.is_err();
        }
        // Wrong bytes can be transient too.
        if waited >= if has_read_error { READ_TIMEOUT } else { MAX_RETRY_DELAY } {
            return None;
        }
        let delay = waited.clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY);
        std::thread::sleep(delay);
        waited += delay;
    }
}

fn write_copy(file: &File, first_block: u32, bytes: &[u8], copy_index: u64) -> io::Result<()> {
    list_parts(first_block, bytes.len(), copy_index)
        .try_for_each(|(range, offset)| file.write_all_at(&bytes[range], offset))
}

/// Splits a value at page boundaries. Returns each part's range in the value, and its offset in the file.
fn list_parts(
    first_block: u32,
    byte_count: usize,
    copy_index: u64,
) -> impl Iterator<Item = (Range<usize>, u64)> {
    let start = u64::from(first_block) * u64::from(BLOCK_BYTES);
    let end = start + byte_count as u64;
    (start / PAGE_BYTES..end.div_ceil(PAGE_BYTES)).map(move |page| {
        let part = start.max(page * PAGE_BYTES)..end.min((page + 1) * PAGE_BYTES);
        let offset = (page * COPY_COUNT + copy_index) * PAGE_BYTES + part.start % PAGE_BYTES;
        ((part.start - start) as usize..(part.end - start) as usize, offset)
    })
}

fn compute_checksum(bytes: &[u8]) -> u32 {
    foldhash::quality::FixedState::default().hash_one(bytes) as u32
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replaced_values_reuse_their_blocks() {
        let mut spill_file = SpillFile::new(&std::env::temp_dir());
        let kept = spill_file.store_value(&Arc::new(vec![7u8; 300]));
        for index in 0..100u8 {
            let value = Arc::new(vec![index; 300 + usize::from(index)]);
            let stored = spill_file.store_value(&value);
            assert_eq!((Arc::strong_count(&value), spill_file.load_value(&stored)), (1, value));
            spill_file.free_value(stored);
        }
        assert_eq!((spill_file.block_count, &*spill_file.load_value(&kept)), (4, &vec![7; 300]));
    }

    #[test]
    fn value_stays_in_memory_if_the_file_is_missing_or_not_writable() {
        let path = tempfile::NamedTempFile::new().unwrap();
        let read_only = SpillFile { file: File::open(&path).ok(), ..SpillFile::default() };
        for mut spill_file in [SpillFile::new(path.path()), read_only] {
            let stored = spill_file.store_value(&Arc::new(7u32));
            assert!(matches!(stored, Spillable::Resident(_)));
            assert_eq!(*spill_file.load_value(&stored), 7);
        }
    }

    #[test]
    fn any_corrupt_page_is_replaced_by_its_copy() {
        let values =
            [300, 9000, 5000].map(|length| Arc::new(Vec::from_iter((0..length).map(|index| index as u8))));
        for page in 0..8 {
            let mut spill_file = SpillFile::new(&std::env::temp_dir());
            let stored = values.each_ref().map(|value| spill_file.store_value(value));
            // A read restores the first copy, which must then suffice.
            for corrupt_page in [page, page | 1] {
                let file = spill_file.file.as_ref().unwrap();
                file.write_all_at(&[1; PAGE_BYTES as usize], corrupt_page * PAGE_BYTES).unwrap();
                assert_eq!(stored.each_ref().map(|stored| spill_file.load_value(stored)), values);
            }
        }
    }

    #[test]
    #[should_panic(expected = "the spill file is corrupt")]
    fn corrupt_value_is_not_returned() {
        let mut spill_file = SpillFile::new(&std::env::temp_dir());
        let stored = spill_file.store_value(&Arc::new(7u32));
        for offset in [0, PAGE_BYTES] {
            spill_file.file.as_ref().unwrap().write_all_at(&[8], offset).unwrap();
        }
        spill_file.load_value(&stored);
    }
}
