//! Reads the events that recovery replays.

use super::SegmentLog;
use super::frame::{EntryKind, FRAME_HEADER_BYTES, FrameHeader};
use super::read::{decode_frame, decode_header};
use super::segment::Extent;
use crate::StoreError;

const REPLAY_BLOCK_BYTES: usize = 128 << 10;

type ReplayedEvent<'a> = (Extent, EntryKind, &'a [u8]);

/// Iterates over the events from a position to the end of the log.
pub struct ReplayCursor {
    position: u64,
    block: Vec<u8>,
    block_start: u64,
}

impl ReplayCursor {
    pub fn new(position: u64) -> Self {
        Self { position, block: Vec::new(), block_start: position }
    }

    /// Returns the next event's extent, kind and payload. Frees events and sync markers, as appending them did.
    pub fn read_next(&mut self, log: &mut SegmentLog) -> Result<Option<ReplayedEvent<'_>>, StoreError> {
        while self.position < log.appended_position() {
            let location = self.position;
            let header = self.check_entry(log).or_else(|error| {
                log.correct_entry(location, error)?;
                self.block.clear();
                self.check_entry(log)
            })?;
            self.position += header.get_frame_length() as u64;
            let extent = location..self.position;
            if header.kind == EntryKind::SyncMarker || header.kind.is_event() {
                log.free_extent(extent.clone());
            }
            if header.kind.is_event() {
                let frame = self.load_bytes(log, location, header.get_frame_length())?;
                return Ok(Some((
                    extent,
                    header.kind,
                    &frame[FRAME_HEADER_BYTES..header.get_frame_length()],
                )));
            }
        }
        Ok(None)
    }

    fn check_entry(&mut self, log: &SegmentLog) -> Result<FrameHeader, StoreError> {
        let location = self.position;
        let header = decode_header(self.load_bytes(log, location, FRAME_HEADER_BYTES)?, location)?;
        if header.kind.is_event() {
            decode_frame(self.load_bytes(log, location, header.get_frame_length())?, location, |_| true)?;
        }
        Ok(header)
    }

    fn load_bytes(&mut self, log: &SegmentLog, position: u64, length: usize) -> Result<&[u8], StoreError> {
        if (position - self.block_start) as usize + length > self.block.len() {
            log.read_bytes(position, length.max(REPLAY_BLOCK_BYTES), &mut self.block)?;
            self.block_start = position;
        }
        Ok(&self.block[(position - self.block_start) as usize..])
    }
}
