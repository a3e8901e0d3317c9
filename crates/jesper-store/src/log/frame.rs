//! The checksummed frame around every stored entry.
//!
//! Layout: payload length (u32), kind (u8), payload CRC-64, header CRC-32C, payload. The header
//! checksum also covers the entry's position, so a misplaced or stale entry is never accepted.

use std::io::{self, Cursor, Read};

use borsh::{BorshDeserialize, BorshSerialize};
use crc_fast::{crc32_iscsi, crc64_nvme};

use super::parity::repair_bytes;
use crate::disk::{is_confirmed_damage, read_with_filler};
use crate::{Disk, DiskFile, StoreError};

pub const FRAME_HEADER_BYTES: usize = 17;
pub(crate) const SYNC_MARKER_BYTES: usize = FRAME_HEADER_BYTES + size_of::<u64>();
const CHECKED_HEADER_BYTES: usize = FRAME_HEADER_BYTES - size_of::<u32>();
/// A longer file part continues in the next frame, so no part is limited by `payload_length`.
const MAX_PART_FRAME_BYTES: usize = 1 << 20;
/// The bit-reflected polynomial of CRC-64/NVME.
const PAYLOAD_POLYNOMIAL: u64 = 0x9a6c_9329_ac4b_c9b5;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
pub enum EntryKind {
    /// States that all earlier entries were synced. Its payload is the store's salt.
    SyncMarker = 1,
    /// A state change. Recovery replays it, and the next checkpoint frees it.
    Event = 2,
    /// A record header, kept until it is freed.
    Record = 3,
    /// A record's value, kept until it is freed.
    Value = 4,
    /// A part of a file other than the log: the identity, a checkpoint or an extent map.
    FilePart = 5,
    /// A block of a shard's head log, kept until it is freed.
    HeadBlock = 6,
    /// An entry of the archive, which is never freed.
    Archived = 7,
    /// The most frequent event, in a shorter encoding.
    PutCommit = 8,
    /// Zeros in place of a value that the last copy has lost. It reads as a corrupt value, and a repair overwrites it.
    LostValue = 9,
}

impl EntryKind {
    pub(super) fn is_event(self) -> bool {
        matches!(self, Self::Event | Self::PutCommit)
    }
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct FrameHeader {
    pub payload_length: u32,
    pub kind: EntryKind,
    pub payload_checksum: u64,
}

impl FrameHeader {
    /// Decodes the header at the start of `bytes`. Returns `None` if it is incomplete or corrupt.
    pub fn decode(bytes: &[u8], position: u64) -> Option<Self> {
        let (fields, checksum) = bytes.get(..FRAME_HEADER_BYTES)?.split_at(CHECKED_HEADER_BYTES);
        (checksum == compute_header_checksum(fields, position)).then(|| borsh::from_slice(fields).ok())?
    }

    pub fn encode(&self, position: u64) -> [u8; FRAME_HEADER_BYTES] {
        let mut bytes = [0; FRAME_HEADER_BYTES];
        let (fields, checksum) = bytes.split_at_mut(CHECKED_HEADER_BYTES);
        self.serialize(&mut &mut *fields).expect("the fields fit in the frame header");
        checksum.copy_from_slice(&compute_header_checksum(fields, position));
        bytes
    }

    /// Like `decode`, but the payload must be complete and intact too.
    pub fn decode_intact(bytes: &[u8], position: u64) -> Option<Self> {
        Self::decode(bytes, position).filter(|header| header.check_payload(bytes).is_some())
    }

    pub fn get_frame_length(&self) -> usize {
        FRAME_HEADER_BYTES + self.payload_length as usize
    }

    /// Returns the payload of the frame at the start of `bytes`, if it is complete and intact.
    pub fn check_payload<'a>(&self, bytes: &'a [u8]) -> Option<&'a [u8]> {
        let payload = bytes.get(FRAME_HEADER_BYTES..self.get_frame_length())?;
        (crc64_nvme(payload) == self.payload_checksum).then_some(payload)
    }
}

/// Returns whether the header at the start of `bytes` has a valid checksum and a kind that this program lacks.
pub(crate) fn has_unknown_kind(bytes: &[u8], position: u64) -> bool {
    bytes.get(..FRAME_HEADER_BYTES).is_some_and(|header| {
        let (fields, checksum) = header.split_at(CHECKED_HEADER_BYTES);
        // Unwritten space has a valid checksum at one position in 2^32.
        header != [0; FRAME_HEADER_BYTES]
            && checksum == compute_header_checksum(fields, position)
            && FrameHeader::decode(bytes, position).is_none()
    })
}

/// Returns the payload of the frame at the start of `bytes`, if that is complete, intact and of `kind`.
pub(crate) fn decode_payload(bytes: &[u8], position: u64, kind: EntryKind) -> Option<&[u8]> {
    FrameHeader::decode(bytes, position).filter(|header| header.kind == kind)?.check_payload(bytes)
}

/// Appends to `buffer` a frame for `position` whose payload `write_payload` appends.
pub(crate) fn append_frame(
    buffer: &mut Vec<u8>,
    position: u64,
    kind: EntryKind,
    write_payload: impl FnOnce(&mut Vec<u8>),
) {
    let start = buffer.len();
    buffer.extend_from_slice(&[0; FRAME_HEADER_BYTES]);
    write_payload(buffer);
    let (header_bytes, payload) = buffer[start..].split_at_mut(FRAME_HEADER_BYTES);
    let payload_length = u32::try_from(payload.len()).expect("an entry is shorter than 4 GiB");
    let header = FrameHeader { payload_length, kind, payload_checksum: crc64_nvme(payload) };
    header_bytes.copy_from_slice(&header.encode(position));
}

/// Makes the invalid frame at the start of `bytes` intact, if flipping one bit does that. Returns the
/// index of the changed byte. A torn payload of n bits passes for repairable with probability n / 2^64.
pub(crate) fn repair_flipped_bit(bytes: &mut [u8], position: u64) -> Option<usize> {
    let flip_bit = |bytes: &mut [u8], bit_index: usize| bytes[bit_index / 8] ^= 1 << (bit_index % 8);
    let candidates = match FrameHeader::decode(bytes.get(..FRAME_HEADER_BYTES)?, position) {
        None => 0..8 * FRAME_HEADER_BYTES,
        Some(header) => {
            let payload = bytes.get(FRAME_HEADER_BYTES..header.get_frame_length())?;
            let bit_index = 8 * FRAME_HEADER_BYTES + locate_flipped_bit(payload, header.payload_checksum)?;
            bit_index..bit_index + 1
        }
    };
    for bit_index in candidates {
        flip_bit(bytes, bit_index);
        if FrameHeader::decode_intact(bytes, position).is_some() {
            return Some(bit_index / 8);
        }
        flip_bit(bytes, bit_index);
    }
    None
}

/// Returns whether the corrupt frame at the start of `bytes` had `payload`: it has kept the checksum, or only its
/// header is corrupt.
pub(crate) fn is_original_payload(bytes: &[u8], position: u64, payload: &[u8]) -> bool {
    let Some((header, rest)) = bytes.split_at_checked(FRAME_HEADER_BYTES) else { return false };
    header[..CHECKED_HEADER_BYTES].ends_with(&crc64_nvme(payload).to_le_bytes())
        || rest.starts_with(payload) && FrameHeader::decode(header, position).is_none()
}

pub(crate) fn append_sync_marker(buffer: &mut Vec<u8>, position: u64, salt: u64) {
    append_frame(buffer, position, EntryKind::SyncMarker, |payload| append_encoded(payload, &salt));
}

pub(crate) fn append_encoded(buffer: &mut Vec<u8>, value: &impl BorshSerialize) {
    value.serialize(buffer).expect("writing to a Vec cannot fail");
}

/// Appends `value` as the frames to be stored from `offset` of a file.
pub(crate) fn append_file_part(buffer: &mut Vec<u8>, value: &impl BorshSerialize, offset: u64) {
    let start = buffer.len();
    for bytes in jesper_types::encode(value).chunks(MAX_PART_FRAME_BYTES) {
        let position = offset + (buffer.len() - start) as u64;
        append_frame(buffer, position, EntryKind::FilePart, |payload| payload.extend_from_slice(bytes));
    }
}

pub(crate) fn encode_file_part(value: &impl BorshSerialize, offset: u64) -> Vec<u8> {
    let mut frame = Vec::new();
    append_file_part(&mut frame, value, offset);
    frame
}

/// Fills a buffer from an offset of a file.
type ReadBytes<'a> = &'a dyn Fn(&mut [u8], u64) -> io::Result<()>;

/// Decodes the part at `offset` of the file `name`, if necessary with its parity, and advances `offset` past it.
pub(crate) fn read_file_part<T: BorshDeserialize>(
    disk: &dyn Disk,
    file: &dyn DiskFile,
    name: &str,
    offset: &mut u64,
) -> Result<T, StoreError> {
    let start = *offset;
    match read_intact_file_part(file, name, offset) {
        Err(StoreError::Damaged(_)) => *offset = start,
        result => return result,
    }
    let read_repaired_bytes = |bytes: &mut [u8], offset| {
        read_with_filler(file, bytes, offset)?;
        repair_bytes(disk, name, offset, bytes)
    };
    decode_file_part(&read_repaired_bytes, name, offset)
}

/// As [`read_file_part`], without parity.
pub(crate) fn read_intact_file_part<T: BorshDeserialize>(
    file: &dyn DiskFile,
    name: &str,
    offset: &mut u64,
) -> Result<T, StoreError> {
    decode_file_part(&|bytes, offset| read_with_filler(file, bytes, offset).map(drop), name, offset)
}

fn decode_file_part<T: BorshDeserialize>(
    read_bytes: ReadBytes,
    name: &str,
    offset: &mut u64,
) -> Result<T, StoreError> {
    let start = *offset;
    let payload = Cursor::new(read_part_frame(read_bytes, name, offset)?);
    let mut reader = PartReader { read_bytes, name, offset, payload, error: None };
    match T::deserialize_reader(&mut reader) {
        Ok(value) if reader.is_frame_consumed() => Ok(value),
        _ => Err(reader.error.unwrap_or_else(|| describe_undecodable_part(name, start))),
    }
}

/// The concatenated payloads of one file part.
struct PartReader<'a> {
    read_bytes: ReadBytes<'a>,
    name: &'a str,
    offset: &'a mut u64,
    payload: Cursor<Vec<u8>>,
    error: Option<StoreError>,
}

impl PartReader<'_> {
    fn is_frame_consumed(&self) -> bool {
        self.payload.position() == self.payload.get_ref().len() as u64
    }
}

impl Read for PartReader<'_> {
    fn read(&mut self, output: &mut [u8]) -> io::Result<usize> {
        if self.is_frame_consumed() && self.payload.get_ref().len() == MAX_PART_FRAME_BYTES {
            match read_part_frame(self.read_bytes, self.name, self.offset) {
                Ok(payload) => self.payload = Cursor::new(payload),
                Err(error) => self.error = Some(error),
            }
        }
        self.payload.read(output)
    }
}

fn describe_undecodable_part(name: &str, offset: u64) -> StoreError {
    StoreError::Undecodable(format!("file {name} at offset {offset}"))
}

/// Returns the payload of the frame at `offset` of the file `name`, and advances `offset` past it.
fn read_part_frame(read_bytes: ReadBytes, name: &str, offset: &mut u64) -> Result<Vec<u8>, StoreError> {
    let header = read_part_header(read_bytes, name, *offset)?;
    let frame = read_part_bytes(read_bytes, name, *offset, header.get_frame_length())?;
    let payload = header.check_payload(&frame).ok_or_else(|| describe_corrupt_part(name, *offset))?;
    *offset += frame.len() as u64;
    Ok(payload.to_vec())
}

fn read_part_header(read_bytes: ReadBytes, name: &str, offset: u64) -> Result<FrameHeader, StoreError> {
    let bytes = read_part_bytes(read_bytes, name, offset, FRAME_HEADER_BYTES)?;
    if has_unknown_kind(&bytes, offset) {
        return Err(describe_undecodable_part(name, offset));
    }
    FrameHeader::decode(&bytes, offset).ok_or_else(|| describe_corrupt_part(name, offset))
}

fn read_part_bytes(
    read_bytes: ReadBytes,
    name: &str,
    offset: u64,
    length: usize,
) -> Result<Vec<u8>, StoreError> {
    let mut bytes = vec![0; length];
    match read_bytes(&mut bytes, offset) {
        Err(error) if is_confirmed_damage(&error) => Err(describe_corrupt_part(name, offset)),
        result => Ok(result.map(|()| bytes)?),
    }
}

fn describe_corrupt_part(name: &str, offset: u64) -> StoreError {
    StoreError::Damaged(format!("file {name} is corrupt at offset {offset}"))
}

/// A CRC is linear, so the change that one bit causes depends only on that bit's distance from the end.
fn locate_flipped_bit(payload: &[u8], expected_checksum: u64) -> Option<usize> {
    let syndrome = crc64_nvme(payload) ^ expected_checksum;
    let mut change = 1_u64;
    (0..8 * payload.len()).rfind(|_| {
        change = (change >> 1) ^ ((change & 1) * PAYLOAD_POLYNOMIAL);
        change == syndrome
    })
}

fn compute_header_checksum(fields: &[u8], position: u64) -> [u8; 4] {
    let mut input = [0; CHECKED_HEADER_BYTES + size_of::<u64>()];
    input[..CHECKED_HEADER_BYTES].copy_from_slice(fields);
    input[CHECKED_HEADER_BYTES..].copy_from_slice(&position.to_le_bytes());
    crc32_iscsi(&input).to_le_bytes()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Disk, MemoryDisk};

    fn read_two_parts(mut bytes: Vec<u8>) -> Result<(Vec<u8>, u8), StoreError> {
        bytes.extend(encode_file_part(&9_u8, bytes.len() as u64));
        let (file, mut offset) = (MemoryDisk::new(0).create_file("parts")?, 0);
        file.write_at(&bytes, 0)?;
        Ok((
            read_intact_file_part(&*file, "parts", &mut offset)?,
            read_intact_file_part(&*file, "parts", &mut offset)?,
        ))
    }

    #[test]
    fn a_long_file_part_spans_bounded_frames() {
        for length in
            [1, 2].into_iter().flat_map(|count| [5, 4, 3].map(|gap| count * MAX_PART_FRAME_BYTES - gap))
        {
            let mut bytes = encode_file_part(&vec![7_u8; length], 0);
            assert!(FrameHeader::decode(&bytes, 0).unwrap().payload_length as usize <= MAX_PART_FRAME_BYTES);
            assert!(read_two_parts(bytes.clone()).unwrap() == (vec![7; length], 9));
            *bytes.last_mut().unwrap() ^= 3;
            assert!(matches!(read_two_parts(bytes), Err(StoreError::Damaged(_))));
        }
    }

    #[test]
    fn a_long_frame_of_format_2_is_readable() {
        let (expected, mut bytes) = (vec![7_u8; 3 * MAX_PART_FRAME_BYTES], Vec::new());
        append_frame(&mut bytes, 0, EntryKind::FilePart, |payload| append_encoded(payload, &expected));
        assert!(read_two_parts(bytes).unwrap() == (expected, 9));
    }
}
