//! "Changed since" scans with a cursor that survives paging, splits and restarts.

use std::{collections::BTreeMap, ops::Bound};

use borsh::{BorshDeserialize, BorshSerialize};
use jesper_types::{KeyRange, LabId, Query, wire::Record};

use super::{Environment, ProvedPage, ReadOptions, RecordClient};
use crate::{Result, Verified};

/// For each key range of one owner, the sequence up to which the caller has seen every change.
/// Sequences continue across splits, so a cursor stays valid when shards change.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ChangeCursor {
    /// Each sequence applies from its key up to the next key. `None` means never scanned.
    sequences: BTreeMap<Vec<u8>, Option<u64>>,
}

impl<E: Environment> RecordClient<E> {
    /// Reads the first page of the records in `range` that may have changed since `cursor`.
    /// Pass it to [`ChangeCursor::advance`], and continue at its `next_start`.
    pub async fn read_changes(
        &self,
        owner: LabId,
        range: &KeyRange,
        cursor: &ChangeCursor,
        limit: u32,
        options: ReadOptions,
    ) -> Result<Verified<ProvedPage>> {
        // Shards only shrink, so the minimum over the known shard also holds for its successors.
        let route = self.find_route(owner, &range.start).await?;
        let changed_since = cursor.get_min_sequence(&range.intersect(&route.shard.descriptor.range));
        let query =
            Query { range: range.clone(), changed_since, include_deleted: options.include_deleted, limit };
        self.read_query(owner, query, options).await
    }
}

impl ChangeCursor {
    /// Marks the range that `page` covers as seen, and returns its records that were not seen before.
    ///
    /// # Panics
    /// If `page` omits changes that this cursor has not seen, because it was read with another cursor.
    pub fn advance<'a>(&mut self, page: &'a Verified<ProvedPage>) -> Vec<&'a Record> {
        assert!(
            page.query.changed_since <= self.get_min_sequence(&page.covered),
            "the page was read with a later cursor"
        );
        let is_new = |record: &&Record| {
            Some(record.header.counter.commit.sequence) > self.get_sequence(record.header.key.as_bytes())
        };
        let records = page.records.iter().filter(is_new).collect();
        self.raise_sequence(&page.covered, page.head.head.counter.sequence);
        records
    }

    fn get_sequence(&self, key: &[u8]) -> Option<u64> {
        *self.sequences.range::<[u8], _>((Bound::Unbounded, Bound::Included(key))).next_back()?.1
    }

    fn get_min_sequence(&self, range: &KeyRange) -> Option<u64> {
        let segments = self.sequences.range(range.start.clone()..).take_while(|(key, _)| range.contains(key));
        segments.map(|(_, sequence)| *sequence).fold(self.get_sequence(&range.start), Ord::min)
    }

    fn raise_sequence(&mut self, range: &KeyRange, sequence: u64) {
        for bound in [&range.start].into_iter().chain(&range.end) {
            self.sequences.insert(bound.clone(), self.get_sequence(bound));
        }
        let mut previous = None;
        self.sequences.retain(|key, current| {
            if range.contains(key) {
                *current = Some(sequence).max(*current);
            }
            std::mem::replace(&mut previous, *current) != *current
        });
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn cursor_matches_an_array_of_sequences() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let (mut cursor, mut expected) = (ChangeCursor::default(), [None; 32]);
        for step in 0..500 {
            let start = rng.random_range(0..32);
            let end = rng.random_range(start + 1..=32);
            let range = KeyRange { start: vec![start], end: (end < 32).then(|| vec![end]) };
            let slice = &mut expected[usize::from(start)..usize::from(end)];
            assert_eq!(cursor.get_min_sequence(&range), *slice.iter().min().unwrap());
            let sequence = step + rng.random_range(0..20);
            cursor.raise_sequence(&range, sequence);
            slice.iter_mut().for_each(|current| *current = Some(sequence).max(*current));
            assert_eq!(std::array::from_fn(|key| cursor.get_sequence(&[key as u8])), expected);
        }
        cursor.raise_sequence(&KeyRange::full(), 1000);
        assert_eq!(cursor.sequences.len(), 1);
    }
}
