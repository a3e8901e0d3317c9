//! Parity files, from which a node rebuilds the damaged blocks of its own files.
//!
//! `NAME.parity` holds one frame per stripe of the file `NAME`. Parity is written after the bytes that it covers, and no
//! write waits for it or fails with it. It can therefore be missing or outdated, and a rebuilt frame counts only if its
//! own checksums are valid.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use crc_fast::crc32_iscsi;
use parking_lot::{Mutex, MutexGuard};

use super::frame::{FRAME_HEADER_BYTES, encode_file_part, read_intact_file_part};
use crate::disk::{self, is_out_of_space, read_with_filler};
use crate::{Disk, DiskFile, StoreError};

pub(crate) const PARITY_SUFFIX: &str = ".parity";
const BLOCK_BYTES: usize = disk::BLOCK_BYTES as usize;
const STRIPE_BYTES: u64 = 1 << 20;
/// Block `i` of a stripe belongs to column `i % COLUMN_COUNT`. One block per column can be rebuilt.
const COLUMN_COUNT: usize = 2;
/// The CRC-32C of [`BLOCK_BYTES`] zeros.
const ZERO_BLOCK_CRC: u32 = 0x98f9_4189;

/// Serializes the updates of a segment's stripes. Appends, hole punches and repairs run on different threads.
#[derive(Clone, Default)]
pub(crate) struct ParityLock(Arc<Mutex<u64>>);

/// Keeps the parity file of the active segment open and its last stripe in memory, so that a batch only writes it.
#[derive(Clone, Default)]
pub(super) struct ParityAppender(Arc<Mutex<Option<(u64, OpenStripe)>>>);

/// An incomplete stripe, as `parity_file` holds it.
struct OpenStripe {
    parity_file: Arc<dyn DiskFile>,
    stripe: Stripe,
    /// The offset in the covered file at which it ends.
    end: u64,
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Stripe {
    /// The covered bytes, from the start of the stripe.
    length: u32,
    /// The [`compute_checksum`] of each block.
    checksums: Vec<u32>,
    /// The XOR of the blocks of each column.
    parity: Vec<u8>,
}

impl ParityLock {
    /// The guard holds the number of acquisitions so far.
    pub fn lock(&self) -> MutexGuard<'_, u64> {
        let mut acquisition_count = self.0.lock();
        *acquisition_count += 1;
        acquisition_count
    }
}

impl ParityAppender {
    /// As [`append_parity`]. `lock` must be the segment's own, unless `offset` is 0.
    pub fn append_bytes(
        &self,
        disk: &dyn Disk,
        name: &str,
        file: &dyn DiskFile,
        offset: u64,
        bytes: &[u8],
        lock: &ParityLock,
    ) {
        let (acquisition_count, mut cached) = (lock.lock(), self.0.lock());
        // Any other holder of the lock may have changed the stripe.
        let open_stripe =
            cached.take().filter(|(count, open)| count + 1 == *acquisition_count && open.end == offset);
        let result = append_stripes(disk, name, file, offset, bytes, open_stripe.map(|(_, open)| open));
        *cached = result.ok().flatten().filter(|_| offset > 0).map(|open| (*acquisition_count, open));
    }
}

impl Stripe {
    /// A missing or corrupt frame covers nothing. After an error the frame may be intact, so it must not be replaced.
    fn load(parity_file: &dyn DiskFile, start: u64) -> io::Result<Self> {
        match read_intact_file_part(parity_file, PARITY_SUFFIX, &mut count_parity_bytes(start)) {
            Err(StoreError::Io(error)) => Err(error),
            result => Ok(result.unwrap_or_default()),
        }
    }

    fn store(&self, parity_file: &dyn DiskFile, start: u64) -> io::Result<()> {
        let offset = count_parity_bytes(start);
        parity_file.write_at(&encode_file_part(self, offset), offset)
    }

    fn append_bytes(&mut self, mut bytes: &[u8]) {
        let end = self.length as usize + bytes.len();
        self.checksums.resize(end.div_ceil(BLOCK_BYTES), 0);
        self.parity.resize(end.min(COLUMN_COUNT * BLOCK_BYTES), 0);
        while !bytes.is_empty() {
            let offset = end - bytes.len();
            let (part, rest) = bytes.split_at(bytes.len().min(BLOCK_BYTES - offset % BLOCK_BYTES));
            self.checksums[offset / BLOCK_BYTES] ^= compute_checksum(part, offset % BLOCK_BYTES);
            xor_bytes(&mut self.parity[offset % (COLUMN_COUNT * BLOCK_BYTES)..], part);
            bytes = rest;
        }
        self.length = end as u32;
    }

    /// Makes the stripe that starts at `offsets.start` of `file` cover exactly `offsets`.
    fn cover_offsets(&mut self, file: &dyn DiskFile, offsets: Range<u64>) -> io::Result<()> {
        if offsets.start + u64::from(self.length) > offsets.end {
            *self = Self::default();
        }
        let covered_end = offsets.start + u64::from(self.length);
        if covered_end < offsets.end {
            let mut bytes = vec![0; (offsets.end - covered_end) as usize];
            read_with_filler(file, &mut bytes, covered_end)?;
            self.append_bytes(&bytes);
        }
        Ok(())
    }

    /// Returns this stripe, which begins at `start` of `file`, with zeros in `holes`, or `None` if it already has them.
    fn exclude_holes(
        &self,
        file: &dyn DiskFile,
        start: u64,
        holes: &[Range<u64>],
    ) -> io::Result<Option<Self>> {
        let get_index = |offset: u64| offset.saturating_sub(start).min(self.length.into()) as usize;
        let holes = holes.iter().map(|hole| get_index(hole.start)..get_index(hole.end));
        let holes = Vec::from_iter(holes.filter(|hole| !hole.is_empty()));
        let is_in_hole =
            |offset: usize| holes.iter().any(|hole| hole.start <= offset && offset + BLOCK_BYTES <= hole.end);
        let list_blocks = || (0..).step_by(BLOCK_BYTES).zip(&self.checksums);
        if !list_blocks().any(|(offset, checksum)| is_in_hole(offset) && *checksum != 0) {
            return Ok(None);
        }
        let mut bytes = vec![0; self.length as usize];
        if !list_blocks().all(|(offset, _)| is_in_hole(offset)) {
            read_with_filler(file, &mut bytes, start)?;
            self.repair_blocks(&mut bytes);
            holes.iter().for_each(|hole| bytes[hole.clone()].fill(0));
        }
        let mut stripe = Self::default();
        stripe.append_bytes(&bytes);
        Ok(Some(stripe))
    }

    /// Accounts for a write of `bytes` at `offset` of `file`, in which this stripe begins at `start`. A block that is
    /// corrupt before that write keeps its parity.
    fn replace_bytes(
        &mut self,
        file: &dyn DiskFile,
        start: u64,
        offset: u64,
        bytes: &[u8],
    ) -> io::Result<()> {
        let (covered_end, end) = (start + u64::from(self.length), offset + bytes.len() as u64);
        for block_start in
            (start.max(offset - offset % disk::BLOCK_BYTES)..covered_end.min(end)).step_by(BLOCK_BYTES)
        {
            let mut block = vec![0; BLOCK_BYTES.min((covered_end - block_start) as usize)];
            read_with_filler(file, &mut block, block_start)?;
            let index = (block_start - start) as usize / BLOCK_BYTES;
            if compute_checksum(&block, 0) == self.checksums[index] {
                let parity = &mut self.parity[index % COLUMN_COUNT * BLOCK_BYTES..];
                xor_bytes(parity, &block);
                copy_overlap(&mut block, block_start, bytes, offset);
                xor_bytes(parity, &block);
                self.checksums[index] = compute_checksum(&block, 0);
            }
        }
        Ok(())
    }

    /// Rebuilds each block of the covered `bytes` that held zeros, or is the only other corrupt one of its column.
    fn repair_blocks(&self, bytes: &mut [u8]) {
        for (column_index, parity) in self.parity.chunks(BLOCK_BYTES).enumerate() {
            let (mut rebuilt, mut corrupt_blocks) = (parity.to_vec(), Vec::new());
            let blocks = bytes.chunks_mut(BLOCK_BYTES).zip(&self.checksums);
            for (block, checksum) in blocks.skip(column_index).step_by(COLUMN_COUNT) {
                if compute_checksum(block, 0) == *checksum {
                    xor_bytes(&mut rebuilt, block);
                } else if *checksum == 0 {
                    block.fill(0);
                } else {
                    corrupt_blocks.push(block);
                }
            }
            if let [block] = &mut corrupt_blocks[..] {
                block.iter_mut().zip(rebuilt).for_each(|(byte, original)| *byte = original);
            }
        }
    }
}

pub(crate) fn get_parity_name(name: &str) -> String {
    format!("{name}{PARITY_SUFFIX}")
}

/// Returns the parity of the whole stripes of `file_length` bytes, which counts towards the disk limit.
pub(crate) fn count_charged_parity_bytes(file_length: u64) -> u64 {
    count_parity_bytes(file_length - file_length % STRIPE_BYTES)
}

/// Returns the length of the parity file for `file_length` bytes.
fn count_parity_bytes(file_length: u64) -> u64 {
    let count_frame_bytes = |length: u64| {
        let field_bytes = (3 + (length as usize).div_ceil(BLOCK_BYTES)) * size_of::<u32>();
        (FRAME_HEADER_BYTES + field_bytes + (length as usize).min(COLUMN_COUNT * BLOCK_BYTES)) as u64
    };
    let last_length = file_length % STRIPE_BYTES;
    file_length / STRIPE_BYTES * count_frame_bytes(STRIPE_BYTES)
        + if last_length > 0 { count_frame_bytes(last_length) } else { 0 }
}

/// Covers `bytes`, which were appended at `offset` of `file`, whose name is `name`.
pub(super) fn append_parity(disk: &dyn Disk, name: &str, file: &dyn DiskFile, offset: u64, bytes: &[u8]) {
    let _ = append_stripes(disk, name, file, offset, bytes, None);
}

/// `open_stripe` ends at `offset`. After a failure, such as on a full disk, the next update or start covers the missing bytes.
fn append_stripes(
    disk: &dyn Disk,
    name: &str,
    file: &dyn DiskFile,
    mut offset: u64,
    mut bytes: &[u8],
    open_stripe: Option<OpenStripe>,
) -> io::Result<Option<OpenStripe>> {
    let (parity_file, mut last_stripe) = match open_stripe {
        Some(OpenStripe { parity_file, stripe, .. }) => (parity_file, Some(stripe)),
        None => (open_parity_file(disk, name, offset == 0)?, None),
    };
    while !bytes.is_empty() {
        let start = offset - offset % STRIPE_BYTES;
        let (part, rest) = bytes.split_at(bytes.len().min((start + STRIPE_BYTES - offset) as usize));
        let mut stripe = match last_stripe {
            Some(stripe) => stripe,
            None if offset == start => Stripe::default(),
            None => Stripe::load(&*parity_file, start)?,
        };
        stripe.cover_offsets(file, start..offset)?;
        stripe.append_bytes(part);
        stripe.store(&*parity_file, start)?;
        (offset, bytes) = (offset + part.len() as u64, rest);
        last_stripe = (!offset.is_multiple_of(STRIPE_BYTES)).then_some(stripe);
    }
    Ok(last_stripe.map(|stripe| OpenStripe { parity_file, stripe, end: offset }))
}

/// Covers exactly the first `length` bytes of the file `name`, after a crash, a truncation or an upgrade.
pub(crate) fn complete_parity(disk: &dyn Disk, name: &str, length: u64) {
    let Ok(file) = disk.open_file(name) else { return };
    // After a failure, such as on a full disk, the next update or start covers the missing bytes.
    let _ = open_parity_file(disk, name, false).and_then(|parity_file| {
        let parity_file = &*parity_file;
        let mut is_truncated = parity_file.read_at(&mut [0], count_parity_bytes(length)).is_ok();
        if is_truncated {
            parity_file.truncate(count_parity_bytes(length))?;
        }
        for start in list_stripe_starts(0..length) {
            let (mut stripe, end) = (Stripe::load(parity_file, start)?, length.min(start + STRIPE_BYTES));
            let covered_end = start + u64::from(stripe.length);
            if covered_end != end {
                is_truncated |= covered_end > end;
                stripe.cover_offsets(&*file, start..end)?;
                stripe.store(parity_file, start)?;
            }
        }
        // Otherwise an entry that was cut off could replace a later one at its position.
        if is_truncated { parity_file.sync() } else { Ok(()) }
    });
}

/// Punches `holes` in `file`, whose name is `name`, and removes their former contents from its parity.
pub(super) fn punch_holes(
    disk: &dyn Disk,
    name: &str,
    file: &dyn DiskFile,
    holes: &[Range<u64>],
    parity_lock: &ParityLock,
) -> io::Result<()> {
    // Rebuilding a corrupt block needs either the contents of the holes or the new stripe, so that is durable first.
    if let Some(parity_file) = find_parity_file(disk, name)? {
        // A copy-on-write file system needs space for the update, and the holes are what frees it.
        let ignore_full_disk = |error| if is_out_of_space(&error) { Ok(()) } else { Err(error) };
        for start in BTreeSet::from_iter(holes.iter().cloned().flat_map(list_stripe_starts)) {
            let _guard = parity_lock.lock();
            if let Some(stripe) = Stripe::load(&*parity_file, start)?.exclude_holes(file, start, holes)? {
                stripe.store(&*parity_file, start).or_else(ignore_full_disk)?;
            }
        }
        parity_file.sync().or_else(ignore_full_disk)?;
    }
    holes.iter().try_for_each(|hole| file.punch_hole(hole.clone()))
}

/// Writes `bytes` at `offset` of `file`, whose name is `name`. Its parity may cover the replaced bytes instead of the
/// original ones: the zeros of a lost value, or damage that a compaction has copied.
pub(super) fn overwrite_with_parity(
    disk: &dyn Disk,
    name: &str,
    file: &dyn DiskFile,
    offset: u64,
    bytes: &[u8],
) -> io::Result<()> {
    if let Ok(parity_file) = disk.open_file(&get_parity_name(name)) {
        for start in list_stripe_starts(offset..offset + bytes.len() as u64) {
            let _ = Stripe::load(&*parity_file, start).and_then(|mut stripe| {
                stripe.replace_bytes(file, start, offset, bytes)?;
                if stripe.length > 0 { stripe.store(&*parity_file, start) } else { Ok(()) }
            });
        }
    }
    file.write_at(bytes, offset)
}

/// Rebuilds what it can of `bytes`, which were read from `offset` of the file `name`.
#[cold]
pub(super) fn repair_bytes(disk: &dyn Disk, name: &str, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
    if bytes.is_empty() {
        return Ok(());
    }
    let name_file = |error| io::Error::other(format!("cannot read {}: {error}", get_parity_name(name)));
    let Some(parity_file) = find_parity_file(disk, name).map_err(name_file)? else { return Ok(()) };
    let file = disk.open_file(name)?;
    for start in list_stripe_starts(offset..offset + bytes.len() as u64) {
        let stripe = Stripe::load(&*parity_file, start).map_err(name_file)?;
        let mut covered = vec![0; stripe.length as usize];
        match read_with_filler(&*file, &mut covered, start) {
            Err(error) if error.kind() == ErrorKind::UnexpectedEof => continue,
            result => result?,
        };
        let stored = covered.clone();
        stripe.repair_blocks(&mut covered);
        if let Some(index) = covered.iter().zip(&stored).position(|(rebuilt, stored)| rebuilt != stored) {
            tracing::warn!(file = name, offset = start + index as u64, "rebuilt damaged data from parity");
        }
        copy_overlap(bytes, offset, &covered, start);
    }
    Ok(())
}

/// Returns whether the file `name` had a parity file.
pub(super) fn remove_parity(disk: &dyn Disk, name: &str) -> io::Result<bool> {
    match disk.remove_file(&get_parity_name(name)) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(false),
        result => result.map(|()| true),
    }
}

fn find_parity_file(disk: &dyn Disk, name: &str) -> io::Result<Option<Arc<dyn DiskFile>>> {
    match disk.open_file(&get_parity_name(name)) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

fn open_parity_file(disk: &dyn Disk, name: &str, is_new: bool) -> io::Result<Arc<dyn DiskFile>> {
    let name = get_parity_name(name);
    match if is_new { Err(ErrorKind::NotFound.into()) } else { disk.open_file(&name) } {
        Err(error) if error.kind() == ErrorKind::NotFound => disk.create_file(&name),
        result => result,
    }
}

fn list_stripe_starts(offsets: Range<u64>) -> impl Iterator<Item = u64> {
    (offsets.start - offsets.start % STRIPE_BYTES..offsets.end).step_by(STRIPE_BYTES as usize)
}

/// Returns the checksum of a block with `bytes` at `offset` and zeros elsewhere. It is 0 for zeros and linear, so a
/// block's checksum is the XOR of those of its parts.
fn compute_checksum(bytes: &[u8], offset: usize) -> u32 {
    if bytes.len() == BLOCK_BYTES {
        return crc32_iscsi(bytes) ^ ZERO_BLOCK_CRC;
    }
    let mut block = [0; BLOCK_BYTES];
    block[offset..offset + bytes.len()].copy_from_slice(bytes);
    compute_checksum(&block, 0)
}

/// Copies the bytes at the file offsets that `target` and `source` share.
fn copy_overlap(target: &mut [u8], target_offset: u64, source: &[u8], source_offset: u64) {
    let target = target.iter_mut().skip(source_offset.saturating_sub(target_offset) as usize);
    let source = source.iter().skip(target_offset.saturating_sub(source_offset) as usize);
    target.zip(source).for_each(|(byte, other)| *byte = *other);
}

fn xor_bytes(target: &mut [u8], source: &[u8]) {
    target.iter_mut().zip(source).for_each(|(byte, other)| *byte ^= other);
}

#[cfg(test)]
mod tests {
    use rand::{Rng, RngCore, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::MemoryDisk;

    const LENGTH: usize = 2 * STRIPE_BYTES as usize + 10_000;

    /// Returns a disk with the file `data`, which was appended in parts of random sizes, and its contents.
    fn create_disk(random: &mut ChaCha8Rng) -> (MemoryDisk, Vec<u8>) {
        let (disk, mut contents, mut offset) = (MemoryDisk::new(0), vec![0; LENGTH], 0);
        random.fill_bytes(&mut contents);
        disk.allow_parity_files();
        let file = disk.create_file("data").unwrap();
        while offset < LENGTH {
            let part = &contents[offset..LENGTH.min(offset + random.random_range(1..20_000))];
            file.write_at(part, offset as u64).unwrap();
            // A start covers the bytes whose update a crash has skipped.
            if random.random_bool(0.9) {
                append_parity(&disk, "data", &*file, offset as u64, part);
            } else {
                complete_parity(&disk, "data", (offset + part.len()) as u64);
            }
            offset += part.len();
        }
        (disk, contents)
    }

    fn read_after_damage(disk: &MemoryDisk, offsets: &[usize]) -> Vec<u8> {
        let (disk, mut bytes) = (disk.copy_disk(), vec![0; LENGTH]);
        let file = disk.open_file("data").unwrap();
        offsets.iter().for_each(|offset| file.write_at(&[7; BLOCK_BYTES], *offset as u64).unwrap());
        file.read_at(&mut bytes, 0).unwrap();
        let (first, second) = bytes.split_at_mut(offsets[0] + 100);
        repair_bytes(&disk, "data", first.len() as u64, second).unwrap();
        repair_bytes(&disk, "data", 0, first).unwrap();
        bytes
    }

    #[test]
    fn one_block_per_column_is_rebuilt_at_any_offset() {
        let mut random = ChaCha8Rng::seed_from_u64(0);
        let (disk, expected) = create_disk(&mut random);
        assert_eq!(disk.get_used_bytes(), LENGTH as u64 + count_parity_bytes(LENGTH as u64));
        let offsets = Vec::from_iter((0..20).map(|_| random.random_range(0..LENGTH - BLOCK_BYTES)));
        for offset in offsets.into_iter().chain([0, STRIPE_BYTES as usize - 1, LENGTH - BLOCK_BYTES]) {
            assert!(read_after_damage(&disk, &[offset]) == expected, "offset {offset}");
        }
        assert!(read_after_damage(&disk, &[0, 2 * BLOCK_BYTES]).starts_with(&[7; BLOCK_BYTES]));
    }

    #[test]
    fn an_append_keeps_the_changes_of_a_hole_punch_to_its_stripe() {
        let (disk, mut expected) = (MemoryDisk::new(0), vec![0; LENGTH]);
        ChaCha8Rng::seed_from_u64(0).fill_bytes(&mut expected);
        disk.allow_parity_files();
        let (file, appender, lock) =
            (disk.create_file("data").unwrap(), ParityAppender::default(), ParityLock::default());
        for offset in (0..LENGTH).step_by(50_000) {
            let part = &expected[offset..LENGTH.min(offset + 50_000)];
            file.write_at(part, offset as u64).unwrap();
            appender.append_bytes(&disk, "data", &*file, offset as u64, part, &lock);
            if offset == 200_000 {
                expected[65_536..131_072].fill(0);
                punch_holes(&disk, "data", &*file, std::slice::from_ref(&(65_536..131_072)), &lock).unwrap();
            }
        }
        assert!(read_after_damage(&disk, &[100, STRIPE_BYTES as usize + 100_000]) == expected);
    }

    #[test]
    fn a_stripe_with_a_hole_stays_repairable() {
        let (disk, mut expected) = create_disk(&mut ChaCha8Rng::seed_from_u64(1));
        let (file, hole) = (disk.open_file("data").unwrap(), 65_536..STRIPE_BYTES + 65_536);
        expected[hole.start as usize..hole.end as usize].fill(0);
        punch_holes(&disk, "data", &*file, &[hole], &ParityLock::default()).unwrap();
        assert!(read_after_damage(&disk, &[100, LENGTH - 100_000]) == expected);
    }

    #[test]
    fn a_block_that_was_corrupt_before_a_hole_punch_stays_repairable() {
        let (disk, mut expected) = create_disk(&mut ChaCha8Rng::seed_from_u64(1));
        let (file, holes) = (disk.open_file("data").unwrap(), [65_536..131_072, 262_144..2 * STRIPE_BYTES]);
        file.write_at(&[7; BLOCK_BYTES], 100).unwrap();
        holes.iter().for_each(|hole| expected[hole.start as usize..hole.end as usize].fill(0));
        // A restart punches every hole again.
        for _ in 0..2 {
            punch_holes(&disk, "data", &*file, &holes, &ParityLock::default()).unwrap();
            assert!(read_after_damage(&disk, &[100]) == expected);
        }
    }

    #[test]
    fn a_corrupt_block_stays_repairable_after_a_crash_at_any_step_of_a_hole_punch() {
        let (original, mut expected) = create_disk(&mut ChaCha8Rng::seed_from_u64(1));
        let holes = [65_536..131_072, 262_144..2 * STRIPE_BYTES];
        original.open_file("data").unwrap().write_at(&[7; BLOCK_BYTES], 100).unwrap();
        holes.iter().for_each(|hole| expected[hole.start as usize..hole.end as usize].fill(0));
        for (operation_count, attempt) in (0..8).flat_map(|count| (0..4).map(move |attempt| (count, attempt)))
        {
            let disk = original.copy_disk();
            let punch_all =
                || punch_holes(&disk, "data", &*disk.open_file("data")?, &holes, &ParityLock::default());
            disk.fail_after(operation_count);
            let _ = punch_all();
            // Attempt 0 is a process crash, and the others are power losses.
            if attempt == 0 {
                disk.fail_after(1000)
            } else {
                disk.crash()
            }
            // A power loss before the sync can tear the stripe's frame, which then covers nothing.
            if Stripe::load(&*disk.open_file("data.parity").unwrap(), 0).unwrap().length == 0 {
                assert!(
                    attempt > 0 && operation_count < 3,
                    "operation_count {operation_count} tore a stripe"
                );
                continue;
            }
            assert!(
                read_after_damage(&disk, &[100])[..65_536] == expected[..65_536],
                "operation_count {operation_count}"
            );
            punch_all().unwrap();
            assert!(read_after_damage(&disk, &[100]) == expected, "operation_count {operation_count}");
        }
    }
}
