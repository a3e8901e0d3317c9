//! Reads of entries, from the write buffers or the segment files.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::sync::Arc;

use bytes::Bytes;

use super::SegmentLog;
use super::frame::{EntryKind, FRAME_HEADER_BYTES, FrameHeader, append_frame, has_unknown_kind};
use super::parity::{overwrite_with_parity, repair_bytes};
use super::segment::{Extent, SegmentName};
use crate::disk::{is_confirmed_damage, is_media_error, read_with_filler, replace_bad_block};
use crate::{DiskFile, StoreError};

const MAX_OPEN_SEGMENTS: usize = 256;
/// A deferred read of a record also loads the value before it, and the rest of a long header.
const DEFERRED_LOOKBACK_BYTES: u64 = 9 << 10;
const DEFERRED_LOOKAHEAD_BYTES: u64 = 2 << 10;

impl SegmentLog {
    /// Returns the checked payload of the entry at `location`. It takes one disk read if the payload
    /// is at most `length_hint` bytes long.
    pub fn read_entry(
        &self,
        location: u64,
        kind: EntryKind,
        length_hint: usize,
    ) -> Result<Bytes, StoreError> {
        match self.read_intact_entry(location, kind, length_hint) {
            Err(error @ StoreError::Damaged(_)) => {
                match kind {
                    EntryKind::Value => self.correct_value(location, length_hint, error)?,
                    _ => self.correct_entry(location, error)?,
                }
                self.read_intact_entry(location, kind, length_hint)
            }
            result => result,
        }
    }

    fn read_intact_entry(
        &self,
        location: u64,
        kind: EntryKind,
        length_hint: usize,
    ) -> Result<Bytes, StoreError> {
        let mut frame = Vec::new();
        self.read_bytes(location, FRAME_HEADER_BYTES + length_hint, &mut frame)?;
        let header = decode_header(&frame, location)?;
        if header.kind != kind {
            return Err(describe_undecodable_entry(location));
        }
        if frame.len() < header.get_frame_length() {
            self.read_bytes(location, header.get_frame_length(), &mut frame)?;
        }
        header.check_payload(&frame).ok_or_else(|| describe_corrupt_entry(location))?;
        Ok(Bytes::from(frame).slice(FRAME_HEADER_BYTES..header.get_frame_length()))
    }

    /// Decodes the entries of `kind` among the adjacent ones that fill `extent`, with one disk read.
    pub fn read_entries<T>(
        &self,
        extent: Extent,
        kind: EntryKind,
        decode_entry: impl Fn(u64, &[u8]) -> Option<T>,
    ) -> Result<Vec<T>, StoreError> {
        let mut bytes = Vec::new();
        self.read_bytes(extent.start, (extent.end - extent.start) as usize, &mut bytes)?;
        let mut entries = Vec::new();
        let mut location = extent.start;
        while location < extent.end {
            let frame = bytes.get((location - extent.start) as usize..).unwrap_or_default();
            let (header, payload) = match decode_frame(frame, location, |other| other == kind) {
                Ok(decoded) => decoded,
                Err(error) => {
                    self.correct_entry(location, error)?;
                    self.apply_corrections(&(extent.start..extent.start + bytes.len() as u64), &mut bytes);
                    continue;
                }
            };
            if let Some(payload) = payload {
                entries.push(
                    decode_entry(location, payload).ok_or_else(|| describe_undecodable_entry(location))?,
                );
            }
            location += header.get_frame_length() as u64;
        }
        Ok(entries)
    }

    /// Returns the locations of the entries of `kind` among those that fill `extent`. It checks only frame headers.
    pub(crate) fn list_entry_locations(
        &self,
        extent: Extent,
        kind: EntryKind,
    ) -> Result<Vec<u64>, StoreError> {
        let (mut location, mut locations, mut frame) = (extent.start, Vec::new(), Vec::new());
        while location < extent.end {
            self.read_bytes(location, FRAME_HEADER_BYTES, &mut frame)?;
            let header = decode_header(&frame, location)?;
            locations.extend((header.kind == kind).then_some(location));
            location += header.get_frame_length() as u64;
        }
        Ok(locations)
    }

    /// Overwrites a corrupt entry with its original `payload`. Returns false if no file holds it.
    /// The write is not synced: if it is lost, the corruption is found again.
    pub fn restore_entry(&self, location: u64, kind: EntryKind, payload: &[u8]) -> std::io::Result<bool> {
        let mut frame = Vec::new();
        append_frame(&mut frame, location, kind, |buffer| buffer.extend_from_slice(payload));
        self.overwrite_bytes(location, &frame)
    }

    /// Returns false if no file holds `position`.
    pub(crate) fn overwrite_bytes(&self, position: u64, bytes: &[u8]) -> std::io::Result<bool> {
        let Some(segment) = self.segments.get(self.find_segment_index(position)) else { return Ok(false) };
        let Some((_, offset)) = segment.locate_position(position) else { return Ok(false) };
        let mut open_files = self.open_files.borrow_mut();
        let file = open_files.open_file(segment.name, |name| self.disk.open_file(name))?;
        for edge_offset in [offset, offset + bytes.len() as u64 - 1] {
            replace_bad_block(file, edge_offset, segment.get_stored_length())?;
        }
        let _guard = segment.parity_lock.lock();
        overwrite_with_parity(&*self.disk, &segment.name.to_string(), file, offset, bytes)?;
        Ok(true)
    }

    /// Fills `output` with the bytes from `lookback_bytes` before `position`, and returns their extent. That
    /// is cut off at the bounds of a buffer or a stored extent, which are always bounds of entries.
    pub(crate) fn read_around(
        &self,
        position: u64,
        lookback_bytes: usize,
        output: &mut [u8],
    ) -> Result<Extent, StoreError> {
        self.read_stored_bytes(position, lookback_bytes, output)
            .inspect(|extent| self.apply_corrections(extent, output))
    }

    fn read_stored_bytes(
        &self,
        position: u64,
        lookback_bytes: usize,
        output: &mut [u8],
    ) -> Result<Extent, StoreError> {
        let window =
            position.saturating_sub(lookback_bytes as u64)..position + (output.len() - lookback_bytes) as u64;
        let clamp_window = |stored: Extent| window.start.max(stored.start)..window.end.min(stored.end);
        let buffer_start = self.durable_position + self.writing.len() as u64;
        for (start, bytes) in [(self.durable_position, &*self.writing), (buffer_start, &self.buffer)] {
            let buffered = start..start + bytes.len() as u64;
            if buffered.contains(&position) {
                let extent = clamp_window(buffered);
                let source = &bytes[(extent.start - start) as usize..(extent.end - start) as usize];
                output[..source.len()].copy_from_slice(source);
                return Ok(extent);
            }
        }
        let segment = self.segments.get(self.find_segment_index(position));
        let (name, (stored, offset)) = segment
            .and_then(|segment| Some((segment.name, segment.locate_position(position)?)))
            .ok_or_else(|| describe_corrupt_entry(position))?;
        let extent = clamp_window(stored.clone());
        let output = &mut output[..(extent.end - extent.start) as usize];
        let find_offset = |other: u64| offset + other.clamp(stored.start, stored.end) - position;
        let start_offset = find_offset(extent.start);
        match self.read_cached(position, name, output, start_offset) {
            Ok(()) => return Ok(extent),
            Err(error) if error.kind() == ErrorKind::WouldBlock => {
                let offsets = find_offset(position.saturating_sub(DEFERRED_LOOKBACK_BYTES)).min(start_offset)
                    ..find_offset(extent.end + DEFERRED_LOOKAHEAD_BYTES);
                if self.defer_miss(position, name, offsets) {
                    return Err(StoreError::Deferred { position });
                }
            }
            Err(_) => {}
        }
        let mut open_files = self.open_files.borrow_mut();
        let file = open_files.open_file(name, |name| self.disk.open_file(name));
        let result = file.and_then(|file| read_with_filler(file, output, start_offset));
        if result.as_ref().is_err_and(is_disk_error) {
            segment.inspect(|segment| segment.failed_read_offset.set(Some(start_offset)));
        }
        if result.as_ref().map_or_else(is_disk_error, |bad_blocks| !bad_blocks.is_empty()) {
            self.read_error_count.set(self.read_error_count.get() + 1);
        }
        result.map_err(|error| describe_read_error(&name.to_string(), error))?;
        Ok(extent)
    }

    /// Repeats the reads that have failed, and returns the name of a segment that is still unreadable.
    pub(crate) fn find_unreadable_file(&self) -> Option<String> {
        self.segments.iter().find_map(|segment| {
            let offset = segment.failed_read_offset.take().or((segment.failed_copy_count > 0).then_some(0))?;
            let (name, needs_parity) = (segment.name.to_string(), segment.needs_parity.take());
            let result = self.disk.open_file(&name).and_then(|file| {
                file.evict_pages();
                read_with_filler(&*file, &mut [0], offset)?;
                if needs_parity { repair_bytes(&*self.disk, &name, offset, &mut [0]) } else { Ok(()) }
            });
            result.err().filter(is_disk_error)?;
            segment.failed_read_offset.set(Some(offset));
            segment.needs_parity.set(needs_parity);
            Some(name)
        })
    }

    /// Replaces `output` with up to `max_length` bytes from `position`.
    pub(crate) fn read_bytes(
        &self,
        position: u64,
        max_length: usize,
        output: &mut Vec<u8>,
    ) -> Result<(), StoreError> {
        output.resize(max_length, 0);
        let extent = self.read_around(position, 0, output)?;
        output.truncate((extent.end - position) as usize);
        Ok(())
    }
}

/// `Other` is a failed read that counts for no single block. No system call returns that kind.
pub(super) fn is_disk_error(error: &std::io::Error) -> bool {
    is_media_error(error) || error.kind() == ErrorKind::Other
}

/// Only confirmed damage becomes [`StoreError::Damaged`]. Any other error fails just the operation.
pub(super) fn describe_read_error(segment_name: &str, error: std::io::Error) -> StoreError {
    match error.kind() {
        ErrorKind::UnexpectedEof | ErrorKind::NotFound => {
            StoreError::Damaged(format!("segment {segment_name} is truncated or missing"))
        }
        _ if is_confirmed_damage(&error) => {
            StoreError::Damaged(format!("segment {segment_name} is unreadable: {error}"))
        }
        kind => std::io::Error::new(kind, format!("segment {segment_name}: {error}")).into(),
    }
}

/// Decodes the frame at the start of `bytes`. Checks and returns its payload only if its kind `is_needed`.
pub(super) fn decode_frame(
    bytes: &[u8],
    location: u64,
    is_needed: impl Fn(EntryKind) -> bool,
) -> Result<(FrameHeader, Option<&[u8]>), StoreError> {
    let header = decode_header(bytes, location)?;
    let check_payload = || header.check_payload(bytes).ok_or_else(|| describe_corrupt_entry(location));
    Ok((header, is_needed(header.kind).then(check_payload).transpose()?))
}

pub(super) fn decode_header(bytes: &[u8], location: u64) -> Result<FrameHeader, StoreError> {
    FrameHeader::decode(bytes, location).ok_or_else(|| match has_unknown_kind(bytes, location) {
        true => describe_undecodable_entry(location),
        false => describe_corrupt_entry(location),
    })
}

pub(crate) fn describe_undecodable_entry(location: u64) -> StoreError {
    StoreError::Undecodable(format!("the log entry at position {location}"))
}

pub(crate) fn describe_corrupt_entry(location: u64) -> StoreError {
    StoreError::Damaged(format!("the log entry at position {location} is corrupt or missing"))
}

/// The most recently used segment files, by start position, each with the time of its last use.
#[derive(Default)]
pub(super) struct FileCache {
    files: BTreeMap<u64, (Arc<dyn DiskFile>, u64)>,
    use_count: u64,
}

impl FileCache {
    pub fn close_file(&mut self, name: SegmentName) {
        self.files.remove(&name.get_start());
    }

    pub fn open_file(
        &mut self,
        name: SegmentName,
        open_by_name: impl FnOnce(&str) -> std::io::Result<Arc<dyn DiskFile>>,
    ) -> std::io::Result<&dyn DiskFile> {
        let start = name.get_start();
        if !self.files.contains_key(&start) {
            if self.files.len() >= MAX_OPEN_SEGMENTS
                && let Some((&oldest, _)) = self.files.iter().min_by_key(|(_, (_, last_use))| *last_use)
            {
                self.files.remove(&oldest);
            }
            self.files.insert(start, (open_by_name(&name.to_string())?, 0));
        }
        self.use_count += 1;
        let (file, last_use) = self.files.get_mut(&start).expect("the file is open");
        *last_use = self.use_count;
        Ok(&**file)
    }
}
