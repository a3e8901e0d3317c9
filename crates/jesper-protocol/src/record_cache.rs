//! The records that this node has recently served in ranges. The records of a range are scattered over the log, so
//! each costs a system call and two checksums (journal/range-cost.md).
//!
//! A location never gets another record, and a read takes its locations from the tree, so no entry is ever outdated.
//! A full cache admits nothing until entries expire, so a long scan copies at most one cache's size per lifetime.

use std::collections::VecDeque;

use jesper_store::RecordLocation;
use jesper_types::{RECEIPTS_NAMESPACE, Timestamp, wire::Record};

use crate::SECOND;

/// Every lab's tally reads each new work receipt once, within one scan interval (journal/task-cost.md).
const LIFETIME: u64 = 25 * SECOND;
/// The limits for work receipts and for other records. They are separate, so that a scan does not displace receipts.
const MAX_BYTES: [usize; 2] = [8 << 20, 32 << 20];
/// Above this size, a record's system call costs little beside its bytes.
const MAX_ENTRY_BYTES: usize = 8 << 10;

#[derive(Default)]
pub(crate) struct RecordCache {
    records: foldhash::HashMap<RecordLocation, Box<Record>>,
    /// Oldest first.
    insertions: VecDeque<(RecordLocation, Timestamp)>,
    /// Parallel to [`MAX_BYTES`].
    byte_counts: [usize; 2],
}

impl RecordCache {
    pub fn get_record(&self, location: RecordLocation) -> Option<&Record> {
        self.records.get(&location).map(|record| &**record)
    }

    /// Ignores `record` unless it has its value, is small, and the cache has room.
    pub fn insert_record(&mut self, location: RecordLocation, record: &Record, now: Timestamp) {
        let Record { header, value: Some(value) } = record else { return };
        let (limit_index, byte_count) = measure_record(record);
        if byte_count <= MAX_ENTRY_BYTES
            && self.byte_counts[limit_index] + byte_count <= MAX_BYTES[limit_index]
            && !self.records.contains_key(&location)
        {
            // `value` shares a larger buffer.
            let value = Some(value.to_vec().into());
            self.records.insert(location, Box::new(Record { header: header.clone(), value }));
            self.insertions.push_back((location, now));
            self.byte_counts[limit_index] += byte_count;
        }
    }

    pub fn remove_expired(&mut self, now: Timestamp) {
        while let Some((location, _)) =
            self.insertions.pop_front_if(|(_, time)| now.abs_diff(*time) >= LIFETIME)
        {
            let record = self.records.remove(&location).expect("each insertion has a record");
            let (limit_index, byte_count) = measure_record(&record);
            self.byte_counts[limit_index] -= byte_count;
            if self.insertions.is_empty() {
                *self = Self::default();
            }
        }
    }
}

/// Returns the index of the limit that applies to `record`, and its approximate size in memory.
fn measure_record(Record { header, value }: &Record) -> (usize, usize) {
    let lengths = [
        header.key.as_bytes().len(),
        header.metadata.len(),
        size_of_val(&*header.removed),
        size_of_val(&*header.skip_hashes),
        value.as_ref().map_or(0, |value| value.len()),
    ];
    let byte_count = size_of::<Record>() + lengths.iter().sum::<usize>();
    (usize::from(!header.key.is_in_namespace(RECEIPTS_NAMESPACE)), byte_count)
}

#[cfg(test)]
mod tests {
    use jesper_types::{Key, Mutation, Operation};

    use super::*;

    fn create_record(namespace: &str, value_size: usize) -> Record {
        let value = bytes::Bytes::from(vec![7; value_size]);
        let operation = Operation::Put { value: value.clone(), metadata: Vec::new() };
        let (author, request_id, counter) = Default::default();
        let mutation = Mutation { key: Key::new(namespace, "key").unwrap(), operation, author, request_id };
        Record { header: mutation.derive_header(None, counter, 0).unwrap(), value: Some(value) }
    }

    #[test]
    fn ignores_large_records_and_those_without_values() {
        let mut cache = RecordCache::default();
        cache.insert_record(0, &create_record("raw", MAX_ENTRY_BYTES), 0);
        cache.insert_record(0, &Record { value: None, ..create_record("raw", 5) }, 0);
        assert_eq!(cache.get_record(0), None);
    }

    #[test]
    fn holds_a_bounded_size_of_each_kind_until_the_records_expire() {
        let mut cache = RecordCache::default();
        let [record, receipt] = ["raw", RECEIPTS_NAMESPACE].map(|namespace| create_record(namespace, 4000));
        let capacity = (MAX_BYTES[1] / measure_record(&record).1) as u64;
        (0..=capacity).for_each(|index| cache.insert_record(index, &record, index));
        cache.insert_record(u64::MAX, &receipt, capacity);
        cache.remove_expired(LIFETIME);
        cache.insert_record(capacity + 1, &record, LIFETIME);
        assert_eq!(
            [0, 1, capacity, capacity + 1, u64::MAX].map(|location| cache.get_record(location)),
            [None, Some(&record), None, Some(&record), Some(&receipt)]
        );
        cache.remove_expired(2 * LIFETIME);
        assert_eq!((cache.records.capacity(), cache.byte_counts), (0, [0, 0]));
    }
}
