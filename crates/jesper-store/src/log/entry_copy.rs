//! Reads the entries that a compaction copies, and rebuilds the corrupt ones from the source's parity. That parity is
//! deleted with the source, and the packed segment's own covers whatever was copied.

use std::io;
use std::ops::Range;

use super::frame::FrameHeader;
use super::parity::repair_bytes;
use super::segment::Extent;
use crate::Disk;
use crate::disk::{is_confirmed_damage, read_with_filler};

/// The part of a live extent that one step copies. It can start and end inside an entry.
pub(crate) struct CopiedRange {
    /// The file offsets to copy.
    pub offsets: Range<u64>,
    /// The positions of the live extent, which consists of whole entries.
    pub extent: Extent,
    /// The file offset of `extent.start`.
    pub extent_offset: u64,
}

/// The same offsets of a file, without and with the use of its parity.
struct SourceBytes {
    stored: Vec<u8>,
    rebuilt: Vec<u8>,
    /// A read for the repair has failed, and may succeed later.
    parity_error: Option<io::Error>,
}

/// Returns the concatenated `ranges` of the file `name`. Corrupt or unreadable bytes that parity cannot rebuild are
/// copied as corrupt ones, so that they do not prevent all later compactions and checkpoints.
pub(super) fn read_ranges(disk: &dyn Disk, name: &str, ranges: &[CopiedRange]) -> io::Result<Vec<u8>> {
    let start = ranges.first().map_or(0, |range| range.offsets.start);
    let end = ranges.last().map_or(0, |range| range.offsets.end);
    let source = SourceBytes::read_file(disk, name, start, end - start)?;
    let mut output = Vec::new();
    for CopiedRange { offsets, extent, extent_offset } in ranges {
        let get_indexes = |base: u64| (offsets.start - base) as usize..(offsets.end - base) as usize;
        let stored = &source.stored[get_indexes(start)];
        if source.parity_error.is_none() && *stored == source.rebuilt[get_indexes(start)] {
            output.extend_from_slice(stored);
            continue;
        }
        match SourceBytes::read_file(disk, name, *extent_offset, extent.end - extent.start) {
            Ok(SourceBytes { stored, parity_error: Some(error), .. })
                if !are_frames_intact(&stored, extent.start) =>
            {
                return Err(error);
            }
            Ok(entries) => output.extend(&entries.repair_frames(extent.start)[get_indexes(*extent_offset)]),
            // The extent can exceed the limit of bad blocks per read although no step does.
            Err(error) if is_confirmed_damage(&error) => output.extend(stored),
            Err(error) => return Err(error),
        }
    }
    Ok(output)
}

/// The first frame of `bytes` is at position `start`.
fn are_frames_intact(bytes: &[u8], start: u64) -> bool {
    let mut index = 0;
    while let Some(header) = FrameHeader::decode_intact(&bytes[index..], start + index as u64) {
        index += header.get_frame_length();
    }
    index == bytes.len()
}

impl SourceBytes {
    fn read_file(disk: &dyn Disk, name: &str, offset: u64, length: u64) -> io::Result<Self> {
        let mut stored = vec![0; length as usize];
        read_with_filler(&*disk.open_file(name)?, &mut stored, offset)?;
        let mut rebuilt = stored.clone();
        // This also reads the parity file and the garbage of each stripe, whose damage must not fail the compaction.
        let parity_error =
            repair_bytes(disk, name, offset, &mut rebuilt).err().filter(|error| !is_confirmed_damage(error));
        Ok(Self { stored, rebuilt, parity_error })
    }

    /// Returns the frames, of which the first is at position `start`. Parity can be outdated, so a rebuilt frame is
    /// used only if it is intact and the stored one is not.
    fn repair_frames(self, start: u64) -> Vec<u8> {
        let (Self { mut stored, rebuilt, .. }, mut index) = (self, 0);
        while index < stored.len() {
            let (frame, position) = (&mut stored[index..], start + index as u64);
            if FrameHeader::decode_intact(frame, position).is_none()
                && let Some(header) = FrameHeader::decode_intact(&rebuilt[index..], position)
            {
                let length = header.get_frame_length();
                frame[..length].copy_from_slice(&rebuilt[index..index + length]);
            }
            // After a corrupt frame header, the next frame can start at any byte.
            index += FrameHeader::decode(frame, position).map_or(1, |header| header.get_frame_length());
        }
        stored
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::log::frame::{EntryKind, FRAME_HEADER_BYTES, append_frame};

    const POSITION: u64 = 1000;
    const FRAME_BYTES: usize = FRAME_HEADER_BYTES + 1;

    fn encode_frames(payloads: [u8; 3]) -> Vec<u8> {
        let mut bytes = Vec::new();
        for payload in payloads {
            let position = POSITION + bytes.len() as u64;
            append_frame(&mut bytes, position, EntryKind::Value, |buffer| buffer.push(payload));
        }
        bytes
    }

    #[test]
    fn outdated_parity_replaces_no_intact_frame() {
        let source = SourceBytes {
            stored: encode_frames([1, 2, 3]),
            rebuilt: encode_frames([1, 0, 3]),
            parity_error: None,
        };
        assert_eq!(source.repair_frames(POSITION), encode_frames([1, 2, 3]));
    }

    #[test]
    fn a_frame_after_an_unrepairable_one_is_repaired() {
        for corrupt_index in [0, FRAME_HEADER_BYTES] {
            let mut expected = encode_frames([1, 2, 3]);
            expected[corrupt_index] ^= 0xff;
            let mut source =
                SourceBytes { stored: expected.clone(), rebuilt: expected.clone(), parity_error: None };
            source.rebuilt[corrupt_index] ^= 1;
            source.stored[FRAME_BYTES..2 * FRAME_BYTES].fill(0x55);
            assert_eq!(source.repair_frames(POSITION), expected);
        }
    }
}
