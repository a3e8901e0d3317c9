//! Copies records to the quarantine before the node drops them for a log that lacks them.

use std::io;

use jesper_types::{Counter, ShardId, encode};

use super::{Ledger, RecordLocation, StoredRecord};
use crate::log::Extent;
use crate::{DiskFile, ReadError, StoreError};

const ARCHIVE_FILE: &str = "records.tar";

impl Ledger {
    /// Writes the retained versions whose counters satisfy `is_abandoned`, if any, to an archive in the quarantine.
    /// `is_abandoned` must hold for a suffix of the log. The call blocks until the archive is durable. After a
    /// failure the ledger writes no further change, and its next background batch stops the node.
    pub fn quarantine_records(
        &mut self,
        shard_id: &ShardId,
        cause: &str,
        is_abandoned: impl Fn(Counter) -> bool,
    ) {
        let load_record = |location| self.load_record(location).map(Some);
        let result = self.list_abandoned_records(shard_id, is_abandoned, load_record).and_then(|locations| {
            if locations.is_empty() { Ok(()) } else { self.quarantine_archive(cause, &locations, &[]) }
        });
        if let Err(error) = result {
            self.log.stop_writes();
            self.damage.get_or_init(|| error);
        }
    }

    /// Archives the records at `locations`, and the bytes of the log in `extents`.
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
                next = link.previous.map(&load_record).transpose()?.flatten();
            }
        }
        Ok(locations)
    }

    fn write_archive(
        &self,
        file: &dyn DiskFile,
        locations: &[RecordLocation],
        extents: &[Extent],
    ) -> Result<(), StoreError> {
        let (mut builder, mut offset) = (tar::Builder::new(Vec::new()), 0);
        for &location in locations {
            let record = self.load_record(location)?;
            let (counter, key) = (record.header.counter, &record.header.key);
            let mut append_file = |name: &str, bytes: &[u8]| {
                append_to_tar(
                    &mut builder,
                    &format!("{}-{}/{name}", counter.commit.sequence, counter.index),
                    bytes,
                )
            };
            append_file("key", &[key.namespace().as_bytes(), b"/", key.name()].concat())?;
            append_file("header", &encode(&record.header))?;
            match self.read_value(&record) {
                Ok(value) if record.header.is_live => append_file("value", &value)?,
                Err(ReadError::Store(error)) => return Err(error),
                _ => {}
            }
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
