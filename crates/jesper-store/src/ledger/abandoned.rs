//! Copies records to the quarantine when the node drops them for a log that lacks them.
//!
//! The copy runs in background steps. Until it is durable, no checkpoint starts, so the dropped records stay in the log.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use jesper_types::{Counter, ShardId, encode};

use super::{Ledger, RecordLocation, StoredRecord};
use crate::log::quarantine::ARCHIVE_FILE;
use crate::log::{Extent, FileOperation};
use crate::{DiskFile, ReadError, StoreError};

/// Precedes the log position in the metadata key of each [`PendingCopy`].
const PENDING_COPY_PREFIX: &[u8] = b"abandoned/";
/// An upper bound for the tar headers and the padding of one record's three files, and for the archive's end.
const TAR_OVERHEAD_BYTES: u64 = 4096;

#[derive(BorshSerialize, BorshDeserialize)]
struct PendingCopy {
    /// An upper bound for the size of the archive.
    byte_count: u64,
    cause: String,
    locations: Vec<RecordLocation>,
}

/// A [`PendingCopy`] in progress.
pub(super) struct QuarantineCopy {
    metadata_key: Vec<u8>,
    cause: String,
    remaining_locations: std::vec::IntoIter<RecordLocation>,
    written_bytes: u64,
    is_published: bool,
}

impl Ledger {
    /// Schedules an archive in the quarantine of the retained versions whose counters satisfy `is_abandoned`, if any.
    /// `is_abandoned` must hold for a suffix of the log. If the records cannot be listed, the ledger writes no
    /// further change, and its next background batch stops the node.
    pub fn quarantine_records(
        &mut self,
        shard_id: &ShardId,
        cause: &str,
        is_abandoned: impl Fn(Counter) -> bool,
    ) {
        let load_record = |location| self.load_record(location).map(Some);
        let locations = self.list_abandoned_records(shard_id, is_abandoned, load_record);
        if let Err(error) = locations.and_then(|locations| self.schedule_copy(cause, locations)) {
            self.log.stop_writes();
            self.damage.get_or_init(|| error);
        }
    }

    pub(super) fn has_pending_copy(&self) -> bool {
        self.find_pending_copy().is_some()
    }

    /// Starts the oldest pending copy, if the file system has space for it.
    pub(super) fn start_quarantine_copy(&mut self) -> Result<Option<QuarantineCopy>, StoreError> {
        let Some((metadata_key, value)) = self.find_pending_copy() else { return Ok(None) };
        let PendingCopy { byte_count, cause, locations } = borsh::from_slice(value)?;
        if !self.log.has_free_bytes(byte_count) {
            return Ok(None);
        }
        let (metadata_key, remaining_locations) = (metadata_key.clone(), locations.into_iter());
        self.continue_quarantine_copy(QuarantineCopy {
            metadata_key,
            cause,
            remaining_locations,
            written_bytes: 0,
            is_published: false,
        })
    }

    /// Does the next step, after the previous file operation has succeeded. Returns `None` at the end.
    pub(super) fn continue_quarantine_copy(
        &mut self,
        mut copy: QuarantineCopy,
    ) -> Result<Option<QuarantineCopy>, StoreError> {
        if copy.is_published {
            self.delete_metadata(&copy.metadata_key);
            self.log.load_quarantine()?;
            return Ok(None);
        }
        if copy.remaining_locations.as_slice().is_empty() {
            let cause = copy.cause.clone();
            self.log.submit_operation(FileOperation::QuarantineTemporary { name: ARCHIVE_FILE, cause });
            return Ok(Some(QuarantineCopy { is_published: true, ..copy }));
        }
        let mut builder = tar::Builder::new(Vec::new());
        while builder.get_ref().len() < self.log.config().step_bytes
            && let Some(location) = copy.remaining_locations.next()
        {
            self.append_record_files(&mut builder, location)?;
        }
        let is_last = copy.remaining_locations.as_slice().is_empty();
        let bytes = if is_last { builder.into_inner()? } else { std::mem::take(builder.get_mut()) };
        let offset = copy.written_bytes;
        copy.written_bytes += bytes.len() as u64;
        self.log.submit_operation(FileOperation::WriteTemporary { offset, bytes });
        Ok(Some(copy))
    }

    /// Archives the records at `locations`, and the bytes of the log in `extents`. Blocks until that is durable.
    pub(super) fn quarantine_archive(
        &mut self,
        cause: &str,
        locations: &[RecordLocation],
        extents: &[Extent],
    ) -> Result<(), StoreError> {
        self.log.write_quarantine_file(ARCHIVE_FILE, cause, |file| {
            self.write_archive(file, locations, extents)
        })?;
        Ok(self.log.load_quarantine()?)
    }

    /// A chain ends where `load_record` returns `None`.
    pub(super) fn list_abandoned_records(
        &self,
        shard_id: &ShardId,
        is_abandoned: impl Fn(Counter) -> bool,
        load_record: impl Fn(RecordLocation) -> Result<Option<StoredRecord>, StoreError>,
    ) -> Result<Vec<RecordLocation>, StoreError> {
        let shard = &self.state.shards[shard_id];
        let find_counter = |sequence| {
            let index = shard.term_heads.partition_point(|head| head.counter.sequence < sequence);
            shard.term_heads.get(index).map(|head| Counter { sequence, ..head.counter })
        };
        let mut locations = Vec::new();
        let leaves = self.forest.iter_from(shard.get_last_root(), &[], None);
        for (_, leaf) in leaves.filter(|(_, leaf)| find_counter(leaf.sequence).is_none_or(&is_abandoned)) {
            let Some(latest) = load_record(leaf.location)? else { continue };
            let mut next = Some(latest.clone());
            while let Some(link) = next.filter(|link| is_abandoned(link.header.counter.commit)) {
                if !link.header.is_amendment && !latest.header.is_removed(link.header.version) {
                    locations.push(link.location());
                }
                next = link.get_previous(&latest.header).map(&load_record).transpose()?.flatten();
            }
        }
        Ok(locations)
    }

    fn schedule_copy(&mut self, cause: &str, locations: Vec<RecordLocation>) -> Result<(), StoreError> {
        let mut byte_count = 0;
        for &location in &locations {
            let header = self.load_record(location)?.header;
            byte_count += TAR_OVERHEAD_BYTES + 2 * header.count_link_bytes() + u64::from(header.value_size);
        }
        if byte_count > 0 {
            let key = [PENDING_COPY_PREFIX, &self.appended_position().to_be_bytes()].concat();
            self.put_metadata(&key, encode(&PendingCopy { byte_count, cause: cause.into(), locations }));
        }
        Ok(())
    }

    fn find_pending_copy(&self) -> Option<(&Vec<u8>, &Vec<u8>)> {
        self.iterate_metadata(PENDING_COPY_PREFIX).next()
    }

    fn append_record_files(
        &self,
        builder: &mut tar::Builder<Vec<u8>>,
        location: RecordLocation,
    ) -> Result<(), StoreError> {
        let record = self.load_record(location)?;
        let (counter, key) = (record.header.counter, &record.header.key);
        let mut append_file = |name: &str, bytes: &[u8]| {
            append_to_tar(builder, &format!("{}-{}/{name}", counter.commit.sequence, counter.index), bytes)
        };
        append_file("key", &[key.namespace().as_bytes(), b"/", key.name()].concat())?;
        append_file("header", &encode(&record.header))?;
        match self.read_value(&record) {
            Ok(value) if record.header.is_live => append_file("value", &value)?,
            Err(ReadError::Store(error)) => return Err(error),
            _ => {}
        }
        Ok(())
    }

    fn write_archive(
        &self,
        file: &dyn DiskFile,
        locations: &[RecordLocation],
        extents: &[Extent],
    ) -> Result<(), StoreError> {
        let (mut builder, mut offset) = (tar::Builder::new(Vec::new()), 0);
        for &location in locations {
            self.append_record_files(&mut builder, location)?;
            let bytes = std::mem::take(builder.get_mut());
            file.write_at(&bytes, offset)?;
            offset += bytes.len() as u64;
        }
        for extent in extents {
            let mut bytes = Vec::new();
            self.log.read_bytes(extent.start, (extent.end - extent.start) as usize, &mut bytes)?;
            append_to_tar(&mut builder, &format!("corrupt/{:016x}", extent.start), &bytes)?;
        }
        Ok(file.write_at(&builder.into_inner()?, offset)?)
    }
}

fn append_to_tar(builder: &mut tar::Builder<Vec<u8>>, path: &str, bytes: &[u8]) -> io::Result<()> {
    let mut header = tar::Header::new_gnu();
    header.set_size(bytes.len() as u64);
    header.set_mode(0o600);
    builder.append_data(&mut header, path, bytes)
}
