//! Key ranges, and the queries that a proof answers.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::Summary;
use crate::decoding;

/// The keys from `start` (inclusive) to `end` (exclusive; `None` is unbounded), in byte order.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct KeyRange {
    #[borsh(deserialize_with = "decoding::decode_range_key")]
    pub start: Vec<u8>,
    #[borsh(deserialize_with = "decoding::decode_range_key")]
    pub end: Option<Vec<u8>>,
}

/// Selects the first `limit` leaves of `range` that pass both filters.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Query {
    pub range: KeyRange,
    /// Selects only leaves whose sequence is greater than this value.
    pub changed_since: Option<u64>,
    pub include_deleted: bool,
    /// The maximum number of entries in the page; at least 1.
    pub limit: u32,
}

impl KeyRange {
    /// The range of all keys.
    pub fn full() -> Self {
        Self { start: Vec::new(), end: None }
    }

    /// The range that holds only `key`.
    pub fn point(key: impl AsRef<[u8]>) -> Self {
        let key = key.as_ref();
        Self { start: key.to_vec(), end: Some([key, &[0]].concat()) }
    }

    /// The range of all keys that start with `prefix`.
    pub fn prefix(prefix: impl AsRef<[u8]>) -> Self {
        let prefix = prefix.as_ref();
        let last_index = prefix.iter().rposition(|&byte| byte != u8::MAX);
        let end = last_index.map(|index| [&prefix[..index], &[prefix[index] + 1]].concat());
        Self { start: prefix.to_vec(), end }
    }

    pub fn is_empty(&self) -> bool {
        !self.ends_after(&self.start)
    }

    pub fn contains(&self, key: impl AsRef<[u8]>) -> bool {
        self.start.as_slice() <= key.as_ref() && self.ends_after(key.as_ref())
    }

    /// Whether some key is in both ranges.
    pub fn overlaps(&self, other: &Self) -> bool {
        let start = (&self.start).max(&other.start);
        self.ends_after(start) && other.ends_after(start)
    }

    /// Whether every key of `other` is in this range.
    pub fn covers(&self, other: &Self) -> bool {
        other.is_empty() || (self.start <= other.start && self.get_lower_end(other) == other.end.as_ref())
    }

    /// Returns the keys in both ranges. The result [`is_empty`](Self::is_empty) if they do not overlap.
    pub fn intersect(&self, other: &Self) -> Self {
        Self { start: (&self.start).max(&other.start).clone(), end: self.get_lower_end(other).cloned() }
    }

    fn ends_after(&self, key: &[u8]) -> bool {
        self.end.as_deref().is_none_or(|end| key < end)
    }

    fn get_lower_end<'a>(&'a self, other: &'a Self) -> Option<&'a Vec<u8>> {
        self.end.iter().chain(&other.end).min()
    }
}

impl Query {
    /// Returns a number of live leaves past which no page extends, unless the query is for changes or for one leaf.
    pub fn get_live_limit(&self) -> Option<u32> {
        (self.changed_since.is_none() && self.limit > 1).then_some(self.limit)
    }

    /// Selects the leaf of `key`, also if it is a tombstone.
    pub fn point(key: impl AsRef<[u8]>) -> Self {
        Self { range: KeyRange::point(key), changed_since: None, include_deleted: true, limit: 1 }
    }

    /// Selects no leaf, so that its proof holds only the tree's summary.
    pub fn for_summary() -> Self {
        Self { changed_since: Some(u64::MAX), ..Self::point([]) }
    }

    /// Whether `summary` shows that no leaf of its subtree passes the filters.
    pub(crate) fn excludes_summary(&self, summary: &Summary) -> bool {
        let candidate_count = if self.include_deleted { summary.leaf_count } else { summary.live_count };
        candidate_count == 0 || self.changed_since.is_some_and(|sequence| summary.max_sequence <= sequence)
    }
}
