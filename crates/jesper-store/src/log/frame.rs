//! The checksummed frame around every stored entry.
//!
//! Layout: payload length (u32), kind (u8), payload CRC-64, header CRC-32C, payload. The header
//! checksum also covers the entry's position, so a misplaced or stale entry is never accepted.

use borsh::{BorshDeserialize, BorshSerialize};
use crc_fast::{crc32_iscsi, crc64_nvme};

use crate::disk::is_media_error;
use crate::{DiskFile, StoreError};

pub const FRAME_HEADER_BYTES: usize = 17;
pub(crate) const SYNC_MARKER_BYTES: usize = FRAME_HEADER_BYTES + size_of::<u64>();
const CHECKED_HEADER_BYTES: usize = FRAME_HEADER_BYTES - size_of::<u32>();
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
    payload_checksum: u64,
}

impl FrameHeader {
    /// Decodes the header at the start of `bytes`. Returns `None` if it is incomplete or corrupt.
    pub fn decode(bytes: &[u8], position: u64) -> Option<Self> {
        let (fields, checksum) = bytes.get(..FRAME_HEADER_BYTES)?.split_at(CHECKED_HEADER_BYTES);
        (checksum == compute_header_checksum(fields, position)).then(|| borsh::from_slice(fields).ok())?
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
    let (fields, checksum) = header_bytes.split_at_mut(CHECKED_HEADER_BYTES);
    header.serialize(&mut &mut *fields).expect("the fields fit in the frame header");
    checksum.copy_from_slice(&compute_header_checksum(fields, position));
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

/// Appends `value` as a frame to be stored at `offset` of a file.
pub(crate) fn append_file_part(buffer: &mut Vec<u8>, value: &impl BorshSerialize, offset: u64) {
    append_frame(buffer, offset, EntryKind::FilePart, |payload| append_encoded(payload, value));
}

pub(crate) fn encode_file_part(value: &impl BorshSerialize, offset: u64) -> Vec<u8> {
    let mut frame = Vec::new();
    append_file_part(&mut frame, value, offset);
    frame
}

/// Decodes the frame at `offset` of the file `name`, and advances `offset` past it.
pub(crate) fn read_file_part<T: BorshDeserialize>(
    file: &dyn DiskFile,
    name: &str,
    offset: &mut u64,
) -> Result<T, StoreError> {
    let start = *offset;
    let describe_damage = || StoreError::Damaged(format!("file {name} is corrupt at offset {start}"));
    let describe_format_error = || StoreError::Undecodable(format!("file {name} at offset {start}"));
    let read_bytes = |length| {
        let mut bytes = vec![0; length];
        match file.read_at(&mut bytes, start) {
            Err(error) if error.kind() == std::io::ErrorKind::UnexpectedEof || is_media_error(&error) => {
                Err(describe_damage())
            }
            result => Ok(result.map(|()| bytes)?),
        }
    };
    let header_bytes = read_bytes(FRAME_HEADER_BYTES)?;
    if has_unknown_kind(&header_bytes, start) {
        return Err(describe_format_error());
    }
    let header = FrameHeader::decode(&header_bytes, start).ok_or_else(describe_damage)?;
    let frame = read_bytes(header.get_frame_length())?;
    *offset += frame.len() as u64;
    let payload = header.check_payload(&frame).ok_or_else(describe_damage)?;
    borsh::from_slice(payload).map_err(|_| describe_format_error())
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
