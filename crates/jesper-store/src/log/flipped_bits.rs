//! Corrects an entry from its parity file, one flipped bit from its checksums, and a corrupt frame header from its
//! payload. Recovery must not write, so a correction first applies to reads only, and a later tick stores it.

use crc_fast::{CrcAlgorithm, Digest};

use super::frame::{EntryKind, FRAME_HEADER_BYTES, FrameHeader, has_unknown_kind, repair_flipped_bit};
use super::parity::repair_bytes;
use super::read::{describe_read_error, is_disk_error};
use super::{Extent, SegmentLog};
use crate::StoreError;

/// The longest entry whose frame header can be corrected.
const MAX_FRAME_BYTES: usize = 5 << 20;
/// The 96 checksum bits of a corrupt payload are this close to the stored ones with a probability of 2^-59.
const MAX_FLIPPED_HEADER_BITS: u32 = 8;
/// A value can imitate any number of frame headers.
const MAX_FRAME_END_COUNT: usize = 16;
const KIND_OFFSET: usize = size_of::<u32>();
const HEADER_CHECKSUM_OFFSET: usize = FRAME_HEADER_BYTES - size_of::<u32>();

impl SegmentLog {
    /// Returns `error` unless it concerns the entry at `location` and that entry is now intact.
    #[cold]
    pub(super) fn correct_entry(&self, location: u64, error: StoreError) -> Result<(), StoreError> {
        self.correct_frame(location, MAX_FRAME_BYTES, error, |frame| {
            repair_flipped_bit(frame, location).is_some() || rebuild_frame_header(frame, location)
        })
    }

    /// As [`Self::correct_entry`], but only from parity. Another replica is cheaper than a search for a flipped bit.
    #[cold]
    pub(super) fn correct_value(
        &self,
        location: u64,
        value_size: usize,
        error: StoreError,
    ) -> Result<(), StoreError> {
        self.correct_frame(location, FRAME_HEADER_BYTES + value_size, error, |_| false)
    }

    fn correct_frame(
        &self,
        location: u64,
        max_length: usize,
        error: StoreError,
        repair_from_checksums: impl FnOnce(&mut [u8]) -> bool,
    ) -> Result<(), StoreError> {
        if !matches!(error, StoreError::Damaged(_))
            || self.uncorrectable_locations.borrow().contains(&location)
        {
            return Err(error);
        }
        let mut stored = Vec::new();
        self.read_bytes(location, FRAME_HEADER_BYTES, &mut stored)?;
        let header = match FrameHeader::decode(&stored, location) {
            None => FrameHeader::decode(&self.repair_from_parity(location, &stored)?, location),
            header => header,
        };
        self.read_bytes(
            location,
            header.map_or(max_length, |header| header.get_frame_length()),
            &mut stored,
        )?;
        let mut frame =
            if header.is_some() { self.repair_from_parity(location, &stored)? } else { Vec::new() };
        if FrameHeader::decode_intact(&frame, location).is_none() {
            frame.clone_from(&stored);
            if !repair_from_checksums(&mut frame) {
                self.uncorrectable_locations.borrow_mut().insert(location);
                return Err(error);
            }
            tracing::warn!(position = location, "corrected a damaged log entry by its checksums");
        }
        let mut corrections = self.corrected_bytes.borrow_mut();
        let previous_count = corrections.len();
        let changes = (location..).zip(frame).zip(stored).filter(|((_, new), old)| new != old);
        corrections.extend(changes.map(|(correction, _)| correction));
        if corrections.len() == previous_count {
            return Err(error);
        }
        self.read_error_count.update(|count| count + 1);
        Ok(())
    }

    /// Returns the `stored` bytes from `position` on, with their damaged blocks rebuilt where possible.
    fn repair_from_parity(&self, position: u64, stored: &[u8]) -> Result<Vec<u8>, StoreError> {
        let mut bytes = stored.to_vec();
        if let Some(segment) = self.segments.get(self.find_segment_index(position))
            && let Some((_, offset)) = segment.locate_position(position)
        {
            let name = segment.name.to_string();
            repair_bytes(&*self.disk, &name, offset, &mut bytes).map_err(|error| {
                if is_disk_error(&error) {
                    segment.failed_read_offset.set(Some(offset));
                    segment.needs_parity.set(true);
                }
                describe_read_error(&name, error)
            })?;
        }
        Ok(bytes)
    }

    /// `bytes` are those of `extent`.
    pub(super) fn apply_corrections(&self, extent: &Extent, bytes: &mut [u8]) {
        for (position, byte) in self.corrected_bytes.borrow().range(extent.clone()) {
            bytes[(position - extent.start) as usize] = *byte;
        }
    }

    /// If a write fails or is lost, the next read corrects the entry again.
    pub(crate) fn store_corrections(&mut self) {
        self.uncorrectable_locations.take();
        let corrections = Vec::from_iter(self.corrected_bytes.take());
        let is_adjacent = |(first, _): &(u64, u8), (second, _): &(u64, u8)| {
            first + 1 == *second
                && self.find_stored_extent(*first).is_some_and(|extent| extent.contains(second))
        };
        for run in corrections.chunk_by(is_adjacent) {
            let _ = self.overwrite_bytes(run[0].0, &Vec::from_iter(run.iter().map(|(_, byte)| *byte)));
        }
    }

    fn find_stored_extent(&self, position: u64) -> Option<Extent> {
        Some(self.segments.get(self.find_segment_index(position))?.locate_position(position)?.0)
    }
}

/// Replaces the corrupt frame header at the start of `bytes` by the nearest one that fits the bytes up to a later
/// frame header or the end. Returns false if none is near, or has the stored header checksum.
fn rebuild_frame_header(bytes: &mut [u8], position: u64) -> bool {
    if FrameHeader::decode(bytes, position).is_some() || has_unknown_kind(bytes, position) {
        return false;
    }
    let decode_kind = |byte: u8| borsh::from_slice::<EntryKind>(&[byte]).ok();
    let kinds: [_; 256] = std::array::from_fn(|byte| decode_kind(byte as u8));
    let is_frame_end = |&offset: &usize| {
        offset == bytes.len()
            || bytes.get(offset + KIND_OFFSET).is_some_and(|&byte| kinds[usize::from(byte)].is_some())
                && FrameHeader::decode(&bytes[offset..], position + offset as u64).is_some()
    };
    let mut candidates = Vec::new();
    let (mut digest, mut hashed_end) = (Digest::new(CrcAlgorithm::Crc64Nvme), FRAME_HEADER_BYTES);
    for end in (FRAME_HEADER_BYTES..=bytes.len()).filter(is_frame_end).take(MAX_FRAME_END_COUNT) {
        digest.update(&bytes[std::mem::replace(&mut hashed_end, end)..end]);
        let (payload_length, payload_checksum) = ((end - FRAME_HEADER_BYTES) as u32, digest.finalize());
        for kind in kinds.into_iter().flatten() {
            let header = FrameHeader { payload_length, kind, payload_checksum }.encode(position);
            let distance: u32 = header.iter().zip(&*bytes).map(|(new, old)| (new ^ old).count_ones()).sum();
            if distance <= MAX_FLIPPED_HEADER_BITS
                || bytes[HEADER_CHECKSUM_OFFSET..].starts_with(&header[HEADER_CHECKSUM_OFFSET..])
            {
                candidates.push((distance, header));
            }
        }
    }
    let Some((_, header)) = candidates.into_iter().min() else { return false };
    bytes[..FRAME_HEADER_BYTES].copy_from_slice(&header);
    true
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::log::frame::append_frame;

    const POSITION: u64 = 1000;

    /// Returns a value that imitates a frame, and an event after it.
    fn create_frames() -> Vec<u8> {
        let mut bytes = Vec::new();
        let append_event = |buffer: &mut Vec<u8>| {
            append_frame(buffer, POSITION + buffer.len() as u64, EntryKind::Event, |payload| payload.push(7))
        };
        append_frame(&mut bytes, POSITION, EntryKind::Value, append_event);
        append_event(&mut bytes);
        bytes
    }

    #[test]
    fn any_two_flipped_bits_and_overwritten_fields_of_a_frame_header_are_corrected() {
        let expected = create_frames();
        let check_correction = |mut bytes: Vec<u8>| {
            assert!(rebuild_frame_header(&mut bytes, POSITION));
            assert_eq!(bytes, expected);
        };
        for first_index in 0..8 * FRAME_HEADER_BYTES {
            for second_index in 0..first_index {
                let mut bytes = expected.clone();
                [first_index, second_index].iter().for_each(|index| bytes[index / 8] ^= 1 << (index % 8));
                check_correction(bytes);
            }
        }
        check_correction([&[0xff; HEADER_CHECKSUM_OFFSET], &expected[HEADER_CHECKSUM_OFFSET..]].concat());
    }

    #[test]
    fn frame_header_is_not_rebuilt_over_a_corrupt_payload() {
        for index in FRAME_HEADER_BYTES..=2 * FRAME_HEADER_BYTES {
            let mut bytes = create_frames();
            bytes[0] ^= 3;
            bytes[index] ^= 1;
            assert!(!rebuild_frame_header(&mut bytes, POSITION));
        }
    }
}
