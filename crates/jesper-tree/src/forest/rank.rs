//! Operations that take O(depth) by using subtree summaries: selection, range totals and restriction.
//!
//! The rank of a key is the number of leaves, tombstones included, with a smaller key.

use std::ops::Range;

use super::nodes::NodeId;
use super::{Forest, Root};
use crate::hashing::{Child, NodeHasher};
use crate::key_bits::{NO_DIVERGENCE, find_divergence, get_bit};
use crate::{KeyRange, Leaf, Summary};

impl Forest {
    /// Returns a new version that holds only the leaves in `range`. `root` stays valid.
    pub fn restrict(&mut self, root: Root, range: &KeyRange) -> Root {
        let Some((id, ranks)) = self.find_ranks(root, range) else { return Root::EMPTY };
        // Every new node is an ancestor of the first or the last remaining leaf.
        let outer_keys = [ranks.start, ranks.end - 1]
            .map(|rank| self.select_by_index(root, rank).expect("rank is below leaf_count").0.to_vec());
        self.nodes.add_postponed_references(id);
        Root(self.restrict_subtree(id, 0, &ranks, &outer_keys, &mut NodeHasher::default()))
    }

    /// Returns the totals over the leaves in `range`.
    pub fn summarize_range(&self, root: Root, range: &KeyRange) -> Summary {
        let Some((id, ranks)) = self.find_ranks(root, range) else { return Summary::default() };
        self.summarize_subtree(id, 0, &ranks)
    }

    /// Returns the highest sequence in `range`, tombstones included, or `None` if it has no leaf.
    pub fn get_max_sequence(&self, root: Root, range: &KeyRange) -> Option<u64> {
        if range.end.as_ref().and_then(|end| end.strip_suffix(&[0])) == Some(&range.start) {
            return self.get(root, &range.start).map(|leaf| leaf.sequence);
        }
        let summary = self.summarize_range(root, range);
        (summary.leaf_count > 0).then_some(summary.max_sequence)
    }

    /// Returns the first key of the upper half of the leaves, or `None` if there are fewer than two.
    pub fn get_median_key(&self, root: Root) -> Option<&[u8]> {
        let rank = self.get_summary(root).leaf_count / 2;
        self.select_by_index(root, rank).filter(|_| rank > 0).map(|(key, _)| key)
    }

    /// Returns the leaf at `index` in key order, counting tombstones.
    pub fn select_by_index(&self, root: Root, index: u64) -> Option<(&[u8], Leaf)> {
        self.select_by_weight(root, index, |summary| summary.leaf_count).map(|(key, leaf, _)| (key, leaf))
    }

    /// Returns the live leaf at `index` in key order, skipping tombstones.
    pub fn select_by_live_index(&self, root: Root, index: u64) -> Option<(&[u8], Leaf)> {
        self.select_by_weight(root, index, |summary| summary.live_count).map(|(key, leaf, _)| (key, leaf))
    }

    /// Returns the leaf that holds byte `offset` of the concatenated leaves, and the offset within it.
    pub fn select_by_byte_offset(&self, root: Root, offset: u64) -> Option<(&[u8], Leaf, u64)> {
        self.select_by_weight(root, offset, |summary| summary.byte_count)
    }

    /// Divides the tree under `id` at `bound` into maximal subtrees. Calls `visit` for each, from the
    /// top, with whether its keys are less than `bound`.
    pub(super) fn partition_at(&self, mut id: NodeId, bound: &[u8], mut visit: impl FnMut(NodeId, bool)) {
        let divergence = find_divergence(bound, self.nodes.get_key(self.nodes.find_nearest_leaf(id, bound)));
        while let Some(inner) = self.nodes.get_inner(id).filter(|inner| inner.split_bit() < divergence) {
            let side = get_bit(bound, inner.split_bit());
            visit(inner.children[1 - side], side == 1);
            id = inner.children[side];
        }
        visit(id, divergence != NO_DIVERGENCE && get_bit(bound, divergence) == 1);
    }

    fn select_by_weight(
        &self,
        root: Root,
        mut offset: u64,
        get_weight: impl Fn(Summary) -> u64,
    ) -> Option<(&[u8], Leaf, u64)> {
        let mut id = root.0.filter(|&id| offset < get_weight(self.nodes.get_summary(id)))?;
        while let Some(inner) = self.nodes.get_inner(id) {
            let [left, right] = inner.children;
            (id, offset) = match offset.checked_sub(get_weight(self.nodes.get_summary(left))) {
                Some(remainder) => (right, remainder),
                None => (left, offset),
            };
        }
        Some((self.nodes.get_key(id), self.nodes.get_leaf(id), offset))
    }

    /// Returns the top node and the ranks of the leaves in `range`, unless there are none.
    fn find_ranks(&self, root: Root, range: &KeyRange) -> Option<(NodeId, Range<u64>)> {
        let id = root.0?;
        let end = range.end.as_ref().map_or_else(|| self.count_leaves(id), |end| self.get_rank(id, end));
        let ranks = self.get_rank(id, &range.start)..end;
        (!ranks.is_empty()).then_some((id, ranks))
    }

    fn get_rank(&self, id: NodeId, key: &[u8]) -> u64 {
        let mut rank = 0;
        self.partition_at(id, key, |subtree, is_less| {
            if is_less {
                rank += self.count_leaves(subtree);
            }
        });
        rank
    }

    fn count_leaves(&self, id: NodeId) -> u64 {
        self.nodes.get_summary(id).leaf_count
    }

    fn classify_subtree(&self, id: NodeId, first_rank: u64, ranks: &Range<u64>) -> Overlap {
        let end_rank = first_rank + self.count_leaves(id);
        if end_rank <= ranks.start || ranks.end <= first_rank {
            return Overlap::Disjoint;
        }
        match self.nodes.get_inner(id) {
            Some(inner) if first_rank < ranks.start || ranks.end < end_rank => {
                let [left, right] = inner.children;
                Overlap::Partial([(left, first_rank), (right, first_rank + self.count_leaves(left))])
            }
            _ => Overlap::Contained,
        }
    }

    fn summarize_subtree(&self, id: NodeId, first_rank: u64, ranks: &Range<u64>) -> Summary {
        match self.classify_subtree(id, first_rank, ranks) {
            Overlap::Disjoint => Summary::default(),
            Overlap::Contained => self.nodes.get_summary(id),
            Overlap::Partial(children) => {
                let [left, right] = children.map(|(child, rank)| self.summarize_subtree(child, rank, ranks));
                left.combine(right)
            }
        }
    }

    fn restrict_subtree(
        &mut self,
        id: NodeId,
        first_rank: u64,
        ranks: &Range<u64>,
        outer_keys: &[Vec<u8>; 2],
        hasher: &mut NodeHasher,
    ) -> Option<NodeId> {
        let children = match self.classify_subtree(id, first_rank, ranks) {
            Overlap::Disjoint => return None,
            Overlap::Contained => return Some(self.nodes.retain(id)),
            Overlap::Partial(children) => children,
        };
        match children.map(|(child, rank)| self.restrict_subtree(child, rank, ranks, outer_keys, hasher)) {
            [Some(left), Some(right)] => {
                let split_bit = self.nodes.get_inner(id)?.split_bit();
                let key = &outer_keys[usize::from(first_rank > ranks.start)];
                let commitments = [left, right].map(|child| self.compute_commitment(child));
                let pending_hash =
                    hasher.add_inner(key, split_bit, commitments.each_ref().map(Child::from), 0);
                hasher.hash_nodes();
                let slot = self.nodes.allocate_inner(self.count_leaves(id));
                let summary = commitments[0].summary.combine(commitments[1].summary);
                let height = 1 + self.nodes.get_height(left).max(self.nodes.get_height(right));
                self.nodes.write_inner(slot, split_bit, [left, right], summary, height);
                self.nodes.set_hash(slot, hasher.get_hash(pending_hash));
                hasher.clear();
                Some(slot)
            }
            [left, right] => left.or(right),
        }
    }
}

/// How the leaves of a subtree relate to a range of ranks.
enum Overlap {
    Disjoint,
    Contained,
    /// Each child with the rank of its first leaf.
    Partial([(NodeId, u64); 2]),
}
