//! Reads the records of one page with their values, into shared buffers.
//!
//! A replica stores a small value directly before its record, so one disk read usually returns both.
//! Neighbouring keys tend to have similar sizes, so each record's sizes are the guess for the next one.
//! Keys that were written in order are also neighbours in the log, and one read then returns many of them.

use bytes::{Bytes, BytesMut};

use super::record::{MAX_ADJACENT_VALUE_BYTES, RECORD_FRAME_HINT};
use super::{Ledger, RecordLocation, StoredRecord};
use crate::ReadError;
use crate::log::frame::decode_payload;
use crate::log::{EntryKind, FRAME_HEADER_BYTES};

const INITIAL_VALUE_HINT: usize = 1536;
/// Added to each guess.
const HINT_MARGIN_BYTES: usize = 48;
/// Below the size from which allocators map memory for each allocation.
const MAX_BUFFER_BYTES: usize = 32 << 10;

pub struct PageReader<'a> {
    ledger: &'a Ledger,
    /// The unused rest of the current buffer.
    buffer: BytesMut,
    remaining_count: usize,
    value_hint: usize,
    record_hint: usize,
    /// What all walks past amendments may still read.
    walk_budget_bytes: u64,
    /// The result of the last read, with its position.
    window: (u64, Bytes),
    previous_location: RecordLocation,
    /// The number of consecutive records that have each directly followed the previous one.
    run_length: usize,
}

impl Ledger {
    /// Returns a reader for about `record_count` records.
    pub fn create_page_reader(&self, record_count: usize) -> PageReader<'_> {
        PageReader {
            ledger: self,
            buffer: BytesMut::new(),
            remaining_count: record_count,
            value_hint: INITIAL_VALUE_HINT,
            record_hint: RECORD_FRAME_HINT,
            walk_budget_bytes: self.get_walk_budget(),
            window: Default::default(),
            previous_location: 0,
            run_length: 0,
        }
    }
}

impl PageReader<'_> {
    /// Returns [`Ledger::read_record`] of `location`, with [`Ledger::read_value`] if the record is live.
    pub fn read_with_value(
        &mut self,
        location: RecordLocation,
    ) -> Result<(StoredRecord, Option<Bytes>), ReadError> {
        let ledger = self.ledger;
        // After a failure, the separate reads below report it for the entry that it concerns.
        let (window_start, window) = self.read_window(location).unwrap_or_default();
        let find_payload = |position: u64, kind| {
            decode_payload(window.get(position.checked_sub(window_start)? as usize..)?, position, kind)
        };
        let record = find_payload(location, EntryKind::Record)
            .and_then(|payload| ledger.decode_record(location, payload))
            .map_or_else(|| ledger.read_record(location), Ok)?;
        let value_size = record.header.value_size as usize;
        self.record_hint = (record.extent.end - location) as usize + HINT_MARGIN_BYTES;
        self.value_hint = match value_size {
            0..=MAX_ADJACENT_VALUE_BYTES => FRAME_HEADER_BYTES + value_size + HINT_MARGIN_BYTES,
            _ => 0,
        };
        let value = match record.value_location.and_then(|position| find_payload(position, EntryKind::Value))
        {
            _ if !record.header.is_live => None,
            Some(value) => Some(window.slice_ref(value)),
            None => Some(ledger.read_value_within(&record, &mut self.walk_budget_bytes)?),
        };
        Ok((record, value))
    }

    /// Returns the bytes around `location`, with their position.
    fn read_window(&mut self, location: RecordLocation) -> Option<(u64, Bytes)> {
        let record_length = self.value_hint + self.record_hint;
        let page_length = (record_length * self.remaining_count).min(MAX_BUFFER_BYTES).max(record_length);
        self.remaining_count = self.remaining_count.saturating_sub(1);
        let distance = location.wrapping_sub(std::mem::replace(&mut self.previous_location, location));
        self.run_length = if distance <= 2 * record_length as u64 { self.run_length + 1 } else { 0 };
        let (start, bytes) = &self.window;
        if start + self.value_hint as u64 <= location
            && location + self.record_hint as u64 <= start + bytes.len() as u64
        {
            return Some(self.window.clone());
        }
        // The read-ahead is no longer than the run so far, which bounds the waste.
        let length = page_length.min(record_length * (1 + self.run_length));
        if self.buffer.len() < length {
            self.buffer = BytesMut::zeroed(page_length);
        }
        let Ok(extent) = self.ledger.log.read_around(location, self.value_hint, &mut self.buffer[..length])
        else {
            self.run_length = 0;
            return None;
        };
        self.window = (extent.start, self.buffer.split_to((extent.end - extent.start) as usize).freeze());
        Some(self.window.clone())
    }
}
