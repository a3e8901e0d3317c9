//! Turns unreadable blocks into corrupt bytes, so that checksums confine the loss to the entries in them.
//!
//! A bad sector fails a read with `EIO`, and so does one flipped bit on btrfs or ZFS. So does a device that is
//! briefly unreachable, and its blocks must not count as corrupt: a compaction or a quarantine would make that permanent.

use std::io;
use std::ops::Range;

use rustix::io::Errno;

use super::DiskFile;

/// The unit in which reads fail.
pub(crate) const BLOCK_BYTES: u64 = 4096;
/// Each failed read can take seconds, and more than this many in one range indicate a failed device.
const MAX_BAD_BLOCKS: usize = 64;
/// Not zero, which would pass for a torn write.
const FILLER_BYTE: u8 = 0xff;

/// Returns whether `error` of a read means that the stored bytes are lost.
pub(crate) fn is_media_error(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::IO | Errno::BADMSG | Errno::ILSEQ))
}

/// As [`DiskFile::read_at`], but fails with a media error only if that recurs after another block of `file` was read.
fn read_confirming_errors(file: &dyn DiskFile, buffer: &mut [u8], offset: u64) -> io::Result<()> {
    match file.read_at(buffer, offset) {
        Err(error) if is_media_error(&error) => match can_read_other_block(file, offset / BLOCK_BYTES) {
            true => file.read_at(buffer, offset),
            false => Err(io::Error::other(format!("no tested block of the file is readable: {error}"))),
        },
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

/// Also returns true if `file` has no block but that at `block_index`.
#[cold]
fn can_read_other_block(file: &dyn DiskFile, block_index: u64) -> bool {
    // A cached block says nothing about the device.
    file.evict_pages();
    let indexes = [0, block_index / 2, block_index + 1, block_index + 1 + MAX_BAD_BLOCKS as u64];
    let mut has_other_block = false;
    for index in indexes.into_iter().filter(|index| *index != block_index) {
        match file.read_at(&mut [0], index * BLOCK_BYTES) {
            Ok(()) => return true,
            Err(error) => has_other_block |= error.kind() != io::ErrorKind::UnexpectedEof,
        }
    }
    !has_other_block
}

#[cold]
fn read_each_block(file: &dyn DiskFile, buffer: &mut [u8], offset: u64) -> io::Result<Vec<Range<usize>>> {
    let (mut start, mut bad_blocks) = (0, Vec::new());
    while start < buffer.len() {
        let block_offset = offset + start as u64;
        let end = buffer.len().min(start + (BLOCK_BYTES - block_offset % BLOCK_BYTES) as usize);
        match read_confirming_errors(file, &mut buffer[start..end], block_offset) {
            Err(error) if is_media_error(&error) && bad_blocks.len() < MAX_BAD_BLOCKS => {
                buffer[start..end].fill(FILLER_BYTE);
                bad_blocks.push(start..end);
            }
            result => result?,
        }
        start = end;
    }
    Ok(bad_blocks)
}
