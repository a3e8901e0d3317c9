//! Turns unreadable blocks into corrupt bytes, so that checksums confine the loss to the entries in them.
//!
//! A bad sector fails a read with `EIO`, and so does one flipped bit on btrfs or ZFS. So does a device that is
//! briefly unreachable, and its blocks must not count as corrupt: a compaction or a quarantine would make that permanent.

use std::io::{self, ErrorKind};
use std::ops::Range;

use rustix::io::Errno;

use super::DiskFile;

/// The unit in which reads fail.
pub(crate) const BLOCK_BYTES: u64 = 4096;
/// Each failed read can take seconds, and more than this many in one range indicate a failed device.
const MAX_BAD_BLOCKS: usize = 64;
/// Not zero, which would pass for a torn write.
const FILLER_BYTE: u8 = 0xff;

/// The error of a read whose range has more than [`MAX_BAD_BLOCKS`] confirmed bad blocks.
#[derive(Debug, thiserror::Error)]
#[error("more than {MAX_BAD_BLOCKS} blocks are unreadable")]
struct TooManyBadBlocks;

/// Returns whether a bad block can cause `error`. So can an unreachable device, and any system call can return it.
pub(crate) fn is_media_error(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::IO | Errno::BADMSG | Errno::ILSEQ))
}

/// Returns whether `error` proves that stored bytes are lost. No other I/O error may count as damage.
pub(crate) fn is_confirmed_damage(error: &io::Error) -> bool {
    error.kind() == ErrorKind::UnexpectedEof
        || error.get_ref().is_some_and(|inner| inner.is::<TooManyBadBlocks>())
}

/// As [`DiskFile::read_at`], but fails with a media error only if that recurs between two successful device reads.
fn read_confirming_errors(file: &dyn DiskFile, buffer: &mut [u8], offset: u64) -> io::Result<()> {
    let mut read_and_test_device = || match file.read_at(buffer, offset) {
        Err(error) if is_media_error(&error) && !can_read_other_block(file, offset / BLOCK_BYTES) => {
            Err(io::Error::other(format!("no tested block of the file is readable: {error}")))
        }
        result => result,
    };
    match read_and_test_device() {
        Err(error) if is_media_error(&error) => read_and_test_device(),
        result => result,
    }
}

/// Fills `buffer` from `offset`, with [`FILLER_BYTE`] for unreadable blocks. Returns their indexes in `buffer`.
pub(crate) fn read_with_filler(
    file: &dyn DiskFile,
    buffer: &mut [u8],
    offset: u64,
) -> io::Result<Vec<Range<usize>>> {
    match file.read_at(buffer, offset) {
        Err(error) if is_media_error(&error) => read_each_block(file, buffer, offset),
        result => result.map(|()| Vec::new()),
    }
}

/// Overwrites the block around `offset` if it is unreadable, up to `file_length`. A write to a part of that block
/// would fail, because the kernel reads the rest first.
pub(crate) fn replace_bad_block(file: &dyn DiskFile, offset: u64, file_length: u64) -> io::Result<()> {
    let start = offset - offset % BLOCK_BYTES;
    let mut block = vec![0; BLOCK_BYTES.min(file_length.saturating_sub(start)) as usize];
    if read_with_filler(file, &mut block, start)?.is_empty() { Ok(()) } else { file.write_at(&block, start) }
}

/// Returns whether the device supplies a block of `file` other than that at `block_index`. If the tested ones hold no
/// data, a block of another file decides.
#[cold]
fn can_read_other_block(file: &dyn DiskFile, block_index: u64) -> bool {
    let indexes = [
        0,
        block_index / 2,
        block_index.saturating_sub(1),
        block_index + 1,
        block_index + 1 + MAX_BAD_BLOCKS as u64,
    ];
    let mut has_failed = false;
    for index in indexes.into_iter().filter(|index| *index != block_index) {
        match file.probe_block(index) {
            Ok(true) => return true,
            result => has_failed |= result.is_err(),
        }
    }
    !has_failed && file.probe_other_files()
}

#[cold]
fn read_each_block(file: &dyn DiskFile, buffer: &mut [u8], offset: u64) -> io::Result<Vec<Range<usize>>> {
    let (mut start, mut bad_blocks) = (0, Vec::new());
    while start < buffer.len() {
        let block_offset = offset + start as u64;
        let end = buffer.len().min(start + (BLOCK_BYTES - block_offset % BLOCK_BYTES) as usize);
        match read_confirming_errors(file, &mut buffer[start..end], block_offset) {
            Err(error) if is_media_error(&error) => {
                if bad_blocks.len() == MAX_BAD_BLOCKS {
                    return Err(io::Error::other(TooManyBadBlocks));
                }
                buffer[start..end].fill(FILLER_BYTE);
                bad_blocks.push(start..end);
            }
            result => result?,
        }
        start = end;
    }
    Ok(bad_blocks)
}
