//! A mark that only rises, for each part of the key space.

use std::{collections::BTreeMap, ops::Bound};

use borsh::{BorshDeserialize, BorshSerialize};
use jesper_types::KeyRange;

/// Each mark applies from its key up to the next key. `None` means never raised.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct RangeMarks<T>(BTreeMap<Vec<u8>, Option<T>>);

impl<T: Copy + Ord> RangeMarks<T> {
    pub fn get_mark(&self, key: &[u8]) -> Option<T> {
        *self.0.range::<[u8], _>((Bound::Unbounded, Bound::Included(key))).next_back()?.1
    }

    /// Returns the mark of each part of `range`, at least one.
    pub fn list_marks<'a>(&'a self, range: &'a KeyRange) -> impl Iterator<Item = Option<T>> {
        self.list_parts(range).map(|(_, mark)| mark)
    }

    /// Returns a copy whose marks are valid only within `range`.
    pub fn copy_range(&self, range: &KeyRange) -> Self {
        Self(self.list_parts(range).map(|(start, mark)| (start.clone(), mark)).collect())
    }

    pub fn get_min_mark(&self, range: &KeyRange) -> Option<T> {
        self.list_marks(range).min()?
    }

    /// Returns whether no key has a higher mark in `other`.
    pub fn covers(&self, other: &Self) -> bool {
        self.0.keys().chain(other.0.keys()).all(|key| self.get_mark(key) >= other.get_mark(key))
    }

    pub fn raise_mark(&mut self, range: &KeyRange, mark: T) {
        for bound in [&range.start].into_iter().chain(&range.end) {
            self.0.insert(bound.clone(), self.get_mark(bound));
        }
        let mut previous = None;
        self.0.retain(|key, current| {
            if range.contains(key) {
                *current = Some(mark).max(*current);
            }
            std::mem::replace(&mut previous, *current) != *current
        });
    }

    /// Returns the first key and the mark of each part of `range`, at least one.
    pub fn list_parts<'a>(&'a self, range: &'a KeyRange) -> impl Iterator<Item = (&'a Vec<u8>, Option<T>)> {
        let later = self.0.range::<[u8], _>((Bound::Excluded(&range.start[..]), Bound::Unbounded));
        let parts = later.take_while(|(start, _)| range.contains(start)).map(|(start, mark)| (start, *mark));
        std::iter::once((&range.start, self.get_mark(&range.start))).chain(parts)
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn marks_match_an_array_of_sequences() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let (mut marks, mut expected) = (RangeMarks::default(), [None; 32]);
        for step in 0..500_u64 {
            let start = rng.random_range(0..32);
            let end = rng.random_range(start + 1..=32);
            let range = KeyRange { start: vec![start], end: (end < 32).then(|| vec![end]) };
            let slice = &mut expected[usize::from(start)..usize::from(end)];
            assert_eq!(marks.get_min_mark(&range), *slice.iter().min().unwrap());
            let sequence = step + rng.random_range(0..20);
            let (earlier, is_raised) = (marks.clone(), marks.get_min_mark(&range) < Some(sequence));
            marks.raise_mark(&range, sequence);
            assert_eq!((marks.covers(&earlier), earlier.covers(&marks)), (true, !is_raised));
            slice.iter_mut().for_each(|current| *current = Some(sequence).max(*current));
            assert_eq!(std::array::from_fn(|key| marks.get_mark(&[key as u8])), expected);
        }
        marks.raise_mark(&KeyRange::full(), 1000);
        assert_eq!(marks.0.len(), 1);
    }
}
