//! Stored records: a header with the locations of its predecessor and its value.

use bytes::Bytes;
use jesper_tree::{Hash, Leaf};
use jesper_types::RecordHeader;

use super::Ledger;
use super::encoding::{decode_record, encode_record};
use crate::log::frame::decode_payload;
use crate::log::{
    EntryKind, Extent, FRAME_HEADER_BYTES, SegmentLog, describe_corrupt_entry, describe_undecodable_entry,
};
use crate::{ReadError, StoreError};

/// Covers a record with a key and metadata of about 250 bytes. A longer one takes a second read.
pub(super) const RECORD_FRAME_HINT: usize = 496;
const LONG_RECORD_HINT: usize = 2 << 10;
/// Up to this mean size, a replica stores each value of a commit directly before its record.
pub(super) const MAX_ADJACENT_VALUE_BYTES: usize = 8 << 10;

pub type RecordLocation = u64;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StoredRecord {
    pub header: RecordHeader,
    /// `None` for a key's first link, and where the imported chain of an index-only shard ends. It may be
    /// freed if the key's latest header has trimmed it: see [`Self::get_previous`].
    pub previous: Option<RecordLocation>,
    /// `None` for an empty value, an amendment, and a value that was never stored here.
    pub(super) value_location: Option<u64>,
    pub(super) extent: Extent,
}

impl StoredRecord {
    pub fn location(&self) -> RecordLocation {
        self.extent.start
    }

    /// Returns the location of the predecessor, unless the key's `latest` header has trimmed it.
    pub fn get_previous(&self, latest: &RecordHeader) -> Option<RecordLocation> {
        self.previous.filter(|_| !latest.is_first_link(&self.header))
    }

    pub(super) fn get_value_extent(&self) -> Option<Extent> {
        let frame_length = FRAME_HEADER_BYTES as u64 + u64::from(self.header.value_size);
        self.value_location.map(|location| location..location + frame_length)
    }
}

impl Ledger {
    /// Reads the record at `location`, which must come from a version or chain that is still held.
    pub fn read_record(&self, location: RecordLocation) -> Result<StoredRecord, ReadError> {
        Ok(self.load_record(location)?)
    }

    /// Returns the checksummed value. A removed value may stay readable until compaction, so the
    /// caller checks the key's latest header. After [`ReadError::Unfinished`], the record at `next` has the same value.
    pub fn read_value(&self, record: &StoredRecord) -> Result<Bytes, ReadError> {
        self.read_value_within(record, &mut self.get_walk_budget())
    }

    pub(super) fn read_value_within(
        &self,
        record: &StoredRecord,
        budget_bytes: &mut u64,
    ) -> Result<Bytes, ReadError> {
        let value_size = record.header.value_size as usize;
        if value_size == 0 {
            return Ok(Bytes::new());
        }
        let location = if record.header.is_amendment {
            let original =
                self.find_link_within(record.previous, budget_bytes, |link| !link.header.is_amendment)?;
            original.and_then(|link| link.value_location)
        } else {
            record.value_location
        };
        self.work_meter.add_read(value_size);
        match location.map(|location| self.log.read_entry(location, EntryKind::Value, value_size)) {
            Some(result @ (Ok(_) | Err(StoreError::Deferred { .. } | StoreError::Io(_)))) => Ok(result?),
            _ => Err(ReadError::ValueUnavailable),
        }
    }

    pub(super) fn load_record(&self, location: RecordLocation) -> Result<StoredRecord, StoreError> {
        self.read_record_entry(location).inspect_err(|error| match error {
            StoreError::Damaged(_) => self.damage_search.report_location(location),
            error => self.note_damage(error),
        })
    }

    /// As [`Self::load_record`], but an error does not count as damage.
    pub(super) fn read_record_entry(&self, location: RecordLocation) -> Result<StoredRecord, StoreError> {
        let location = self.relocations.get(&location).copied().unwrap_or(location);
        let mut frame = [0; RECORD_FRAME_HINT];
        if self.log.read_around(location, 0, &mut frame).is_ok()
            && let Some(payload) = decode_payload(&frame, location, EntryKind::Record)
            && let Some(record) = self.decode_record(location, payload)
        {
            return Ok(record);
        }
        let payload = self.log.read_entry(location, EntryKind::Record, LONG_RECORD_HINT)?;
        let describe_error =
            if payload.is_empty() { describe_corrupt_entry } else { describe_undecodable_entry };
        self.decode_record(location, &payload).ok_or_else(|| describe_error(location))
    }

    /// Reads the records of one commit.
    pub(super) fn load_records(&self, extent: &Extent) -> Result<Vec<StoredRecord>, StoreError> {
        self.read_record_entries(extent).inspect_err(|error| self.note_damage(error))
    }

    /// As [`Self::load_records`], but an error does not count as damage.
    pub(super) fn read_record_entries(&self, extent: &Extent) -> Result<Vec<StoredRecord>, StoreError> {
        if extent.is_empty() {
            return Ok(Vec::new());
        }
        self.log.read_entries(extent.clone(), EntryKind::Record, |location, payload| {
            self.decode_record(location, payload)
        })
    }

    pub(super) fn decode_record(&self, location: RecordLocation, payload: &[u8]) -> Option<StoredRecord> {
        self.work_meter.add_read(payload.len());
        let mut record = decode_record(location, payload)?;
        record.previous = record.previous.or_else(|| self.state.deferred_links.get(&location).copied());
        record.previous.inspect(|previous| self.damage_search.get_successor_slot(*previous).set(location));
        Some(record)
    }
}

/// Appends `value` unless it is empty.
pub(super) fn append_value(log: &mut SegmentLog, value: &[u8]) -> Option<u64> {
    (!value.is_empty())
        .then(|| log.append_entry(EntryKind::Value, |buffer| buffer.extend_from_slice(value)).start)
}

pub(super) fn append_record(
    log: &mut SegmentLog,
    header: &RecordHeader,
    previous: Option<RecordLocation>,
    value_location: Option<u64>,
) -> RecordLocation {
    let location = log.prepare_entry();
    log.append_entry(EntryKind::Record, |buffer| {
        encode_record(buffer, location, header, [previous, value_location])
    });
    location
}

pub(super) fn create_leaf(header: &RecordHeader, digest: Hash, location: RecordLocation) -> Leaf {
    let sequence = header.counter.commit.sequence;
    Leaf { digest, sequence, byte_count: header.compute_charge(), is_live: header.is_live, location }
}
