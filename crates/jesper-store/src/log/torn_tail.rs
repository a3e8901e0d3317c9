//! Finds the end of the log after a crash.
//!
//! Only entries after the last sync marker can be torn, and they are cut off at the first invalid one. A power loss
//! can also drop the marker of a synced batch, so such an entry may instead be damaged. One flipped bit is repaired.
//! Other damage differs from a torn write in that it leaves no unwritten sector, which would read as zeros.

use super::frame::{EntryKind, FRAME_HEADER_BYTES, FrameHeader, repair_flipped_bit};
use crate::disk::SECTOR_BYTES;

pub(super) struct TailScan {
    /// The offset of the last sync marker, or 0. Later bytes may exist only in the page cache.
    pub synced_offset: usize,
    /// The offset after the last entry to keep.
    pub end_offset: usize,
    /// The offset of the first invalid entry, which a sync marker can separate from `end_offset`.
    pub invalid_offset: usize,
    /// No crash explains the first invalid entry, so it may have been synced.
    pub is_damaged: bool,
}

/// Scans the rest of the last segment: `bytes`, which begin at position `start` and at `file_offset`.
/// Repairs flipped bits in `bytes`.
pub(super) fn scan_tail(bytes: &mut [u8], start: u64, file_offset: u64, salt: u64) -> TailScan {
    let last_marker_offset = memchr::memmem::rfind_iter(bytes, &salt.to_le_bytes())
        .filter_map(|salt_offset| salt_offset.checked_sub(FRAME_HEADER_BYTES))
        .find(|&offset| {
            FrameHeader::decode_intact(&bytes[offset..], start + offset as u64)
                .is_some_and(|header| header.kind == EntryKind::SyncMarker)
        });
    scan_frames(bytes, start, file_offset, last_marker_offset.unwrap_or(0))
}

/// As [`scan_tail`], but validates every frame from `synced_offset` on, also before a later sync marker.
pub(super) fn scan_frames(bytes: &mut [u8], start: u64, file_offset: u64, synced_offset: usize) -> TailScan {
    let (mut offset, mut end_offset) = (synced_offset, synced_offset);
    loop {
        if let Some(header) = FrameHeader::decode_intact(&bytes[offset..], start + offset as u64) {
            offset += header.get_frame_length();
            if header.kind != EntryKind::SyncMarker {
                end_offset = offset;
            }
        } else if repair_flipped_bit(&mut bytes[offset..], start + offset as u64).is_none() {
            let is_damaged =
                !may_be_torn(&bytes[offset..], start + offset as u64, file_offset + offset as u64);
            return TailScan { synced_offset, end_offset, invalid_offset: offset, is_damaged };
        }
    }
}

/// Returns whether the invalid frame at the start of `bytes` has an unwritten sector or passes the end of the file.
fn may_be_torn(bytes: &[u8], position: u64, file_offset: u64) -> bool {
    let frame_length =
        FrameHeader::decode(bytes, position).map_or(FRAME_HEADER_BYTES, |header| header.get_frame_length());
    let is_zero = |bytes: &[u8]| bytes.iter().all(|&byte| byte == 0);
    let find_sector_end = |length: usize| {
        let end = (file_offset + length as u64).next_multiple_of(SECTOR_BYTES as u64);
        bytes.len().min((end - file_offset) as usize)
    };
    let (first_sector, later_sectors) = bytes[..find_sector_end(frame_length)].split_at(find_sector_end(1));
    is_zero(first_sector) || later_sectors.chunks(SECTOR_BYTES).any(is_zero) || bytes.len() < frame_length
}
