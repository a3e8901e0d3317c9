//! The work receipts that this node has recently served. Every lab's tally reads each new receipt once, within
//! one scan interval, and a receipt never changes (journal/task-cost.md).

use std::collections::VecDeque;

use jesper_store::RecordLocation;
use jesper_types::{RECEIPTS_NAMESPACE, Timestamp, wire::Record};

use crate::SECOND;

/// About 8 MB.
const MAX_ENTRIES: usize = 8192;
const LIFETIME: u64 = 25 * SECOND;

#[derive(Default)]
pub(crate) struct ReceiptCache {
    records: foldhash::HashMap<RecordLocation, Record>,
    /// Oldest first.
    insertions: VecDeque<(RecordLocation, Timestamp)>,
}

impl ReceiptCache {
    pub fn get_record(&self, location: RecordLocation) -> Option<&Record> {
        self.records.get(&location)
    }

    /// Ignores `record` unless it is a work receipt with its value and without metadata, and the cache has room.
    pub fn insert_record(&mut self, location: RecordLocation, record: &Record, now: Timestamp) {
        let Record { header, value: Some(value) } = record else { return };
        if self.insertions.len() < MAX_ENTRIES
            && header.key.namespace() == RECEIPTS_NAMESPACE
            && header.metadata.is_empty()
        {
            // `value` shares a larger buffer.
            let value = Some(value.to_vec().into());
            self.records.insert(location, Record { header: header.clone(), value });
            self.insertions.push_back((location, now));
        }
    }

    pub fn remove_expired(&mut self, now: Timestamp) {
        while let Some((location, _)) =
            self.insertions.pop_front_if(|(_, time)| now.abs_diff(*time) >= LIFETIME)
        {
            self.records.remove(&location);
            if self.insertions.is_empty() {
                *self = Self::default();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use jesper_types::{Key, Mutation, Operation};

    use super::*;

    fn create_record(namespace: &str) -> Record {
        let operation = Operation::Put { value: "value".into(), metadata: Vec::new() };
        let (author, request_id, counter) = Default::default();
        let mutation = Mutation { key: Key::new(namespace, "key").unwrap(), operation, author, request_id };
        Record { header: mutation.derive_header(None, counter, 0).unwrap(), value: Some("value".into()) }
    }

    #[test]
    fn holds_a_bounded_number_of_complete_receipts_until_they_expire() {
        let (mut cache, receipt) = (ReceiptCache::default(), create_record(RECEIPTS_NAMESPACE));
        cache.insert_record(0, &create_record("raw"), 0);
        cache.insert_record(0, &Record { value: None, ..receipt.clone() }, 0);
        assert_eq!(cache.get_record(0), None);
        (0..=MAX_ENTRIES as u64).for_each(|index| cache.insert_record(index, &receipt, index));
        cache.remove_expired(LIFETIME);
        assert_eq!(
            [0, 1, MAX_ENTRIES as u64].map(|index| cache.get_record(index)),
            [None, Some(&receipt), None]
        );
        cache.remove_expired(2 * LIFETIME);
        assert_eq!(cache.records.capacity(), 0);
    }
}
