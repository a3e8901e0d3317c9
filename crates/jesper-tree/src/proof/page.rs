//! The rules for pruning a subtree and for ending a page, which the prover and the verifier share.

use super::MAX_PAGE_BYTES;
use crate::key_bits::{BitIndex, count_whole_bytes, find_divergence, get_bit};
use crate::{KeyRange, Query};

/// What a node's ancestors determine about it.
pub(super) struct Edge {
    /// The parent's split bit and the node's side; `None` for the top node.
    pub branch: Option<(BitIndex, u8)>,
    pub depth: u16,
    /// The query's range excludes every key that this branch can hold.
    pub is_outside_range: bool,
    /// Whether the range's start, and its end, are keys that this branch can hold.
    holds_bound: [bool; 2],
}

impl Edge {
    pub fn for_top_node(range: &KeyRange) -> Self {
        Self {
            branch: None,
            depth: 0,
            is_outside_range: range.is_empty(),
            holds_bound: [true, range.end.is_some()],
        }
    }

    /// Returns the edges below the inner node whose prefix is the first `split_bit` bits of `key`.
    #[inline(always)]
    pub fn split(&self, range: &KeyRange, key: &[u8], split_bit: BitIndex) -> [Self; 2] {
        let [start, end] = self.get_bounds(range);
        let start = start.map_or(BEFORE_NODE, |start| locate_bound(start, key, split_bit));
        let end = end.map_or(AFTER_NODE, |end| locate_bound(end, key, split_bit));
        let create_edge = |side: i8| Self {
            branch: Some((split_bit, side as u8)),
            depth: self.depth + 1,
            is_outside_range: side < start || end < side,
            holds_bound: [start == side, end == side],
        };
        [create_edge(0), create_edge(1)]
    }

    pub fn holds_start(&self) -> bool {
        self.holds_bound[0]
    }

    /// Returns the start and the end of `range`, each only if this branch can hold it.
    #[inline(always)]
    pub fn get_bounds<'a>(&self, range: &'a KeyRange) -> [Option<&'a [u8]>; 2] {
        let [holds_start, holds_end] = self.holds_bound;
        [holds_start.then_some(&range.start), range.end.as_deref().filter(|_| holds_end)]
    }

    /// Returns the number of leading bits that all keys of this branch share.
    pub fn get_known_bit_count(&self) -> BitIndex {
        self.branch.map_or(0, |(split_bit, _)| split_bit + 1)
    }

    /// Returns the number of whole bytes in the parent's prefix.
    pub fn get_shared_byte_count(&self) -> usize {
        self.branch.map_or(0, |(split_bit, _)| count_whole_bytes(split_bit))
    }
}

/// Whether the node at byte `offset` of the proof, and every later one, must be pruned.
pub(super) fn is_page_full(query: &Query, entry_count: usize, offset: usize) -> bool {
    entry_count >= query.limit as usize || offset >= MAX_PAGE_BYTES
}

const BEFORE_NODE: i8 = -1;
const AFTER_NODE: i8 = 2;

/// Returns the side of the node that can hold `bound`, or [`BEFORE_NODE`] or [`AFTER_NODE`].
#[inline(always)]
fn locate_bound(bound: &[u8], key: &[u8], split_bit: BitIndex) -> i8 {
    let divergence = find_divergence(bound, key);
    if divergence < split_bit {
        [BEFORE_NODE, AFTER_NODE][get_bit(bound, divergence)]
    } else {
        get_bit(bound, split_bit) as i8
    }
}
