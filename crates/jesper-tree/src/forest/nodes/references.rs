//! Reference counts, and the freeing of nodes in bursts.
//!
//! The path that one small commit replaced has left the cache by the time of its release, and each of its nodes
//! leads to the next. Releases therefore wait for each other, so that the cache misses of many paths overlap.

use std::collections::HashMap;
use std::collections::hash_map::Entry;

use super::{Inner, NodeId, Nodes, PREFETCH_BURST, WORD_BYTES, count_leaf_words};

const MAX_UNSATURATED_COUNT: u8 = u8::MAX - 1;
/// A smaller forest stays in the cache, so its releases never wait.
const MIN_DEFERRING_FOREST_BYTES: usize = 1 << 20;
// Releases wait until either limit is reached.
const MAX_DEFERRED_RELEASES: usize = 32;
const MAX_DEFERRED_GROWTH_BYTES: usize = 32 << 10;

#[derive(Default)]
pub(super) struct References {
    /// References beyond the 255 that a node counts itself.
    overflow_counts: HashMap<NodeId, u64>,
    /// References that were given up and are not subtracted yet.
    released: Vec<NodeId>,
    /// The forest's size when `released` was last emptied, or 0 while a release is unfinished.
    collected_bytes: usize,
}

impl Nodes {
    #[inline(always)]
    pub fn retain(&mut self, id: NodeId) -> NodeId {
        match self.get_reference_count_mut(id) {
            count @ 1..=MAX_UNSATURATED_COUNT => *count += 1,
            _ => self.add_overflow_reference(id),
        }
        id
    }

    /// Gives up one reference. It takes effect in [`Self::process_releases`].
    pub(super) fn queue_release(&mut self, id: NodeId) {
        self.references.released.push(id);
    }

    /// Calls [`Self::process_releases`] unless the queued releases can still wait.
    pub fn process_due_releases(&mut self, budget: usize) {
        if self.used_bytes < MIN_DEFERRING_FOREST_BYTES
            || self.used_bytes >= self.references.collected_bytes + MAX_DEFERRED_GROWTH_BYTES
            || self.references.released.len() >= MAX_DEFERRED_RELEASES
        {
            self.process_releases(budget);
        }
    }

    /// Subtracts at most `budget` queued references.
    pub fn process_releases(&mut self, mut budget: usize) {
        let [mut inners, mut leaves] = [[NodeId::default(); PREFETCH_BURST]; 2];
        while let burst_length @ 1.. = self.references.released.len().min(PREFETCH_BURST).min(budget) {
            budget -= burst_length;
            // A branch on a node's kind, or on whether a reference is the last one, would be unpredictable.
            let mut leaf_count = 0;
            let start = self.references.released.len() - burst_length;
            for (index, id) in self.references.released.drain(start..).enumerate() {
                (inners[index - leaf_count], leaves[leaf_count]) = (id, id);
                leaf_count += usize::from(id.is_leaf());
            }
            let (inners, leaves) = (&mut inners[..burst_length - leaf_count], &mut leaves[..leaf_count]);
            inners.iter().for_each(|id| self.inners.prefetch(id.index(), 0));
            leaves.iter().for_each(|id| self.leaf_words.prefetch(id.index(), 0));
            self.release_nodes(inners);
            self.release_nodes(leaves);
        }
        self.references.collected_bytes =
            if self.references.released.is_empty() { self.used_bytes } else { 0 };
    }

    #[inline(always)]
    fn release_nodes(&mut self, ids: &mut [NodeId]) {
        let mut freed_count = 0;
        for index in 0..ids.len() {
            let id = ids[index];
            ids[freed_count] = id;
            freed_count += usize::from(self.subtract_reference(id));
        }
        for &id in &ids[..freed_count] {
            self.free_node(id);
        }
    }

    /// Returns whether that was the last reference.
    #[inline(always)]
    fn subtract_reference(&mut self, id: NodeId) -> bool {
        let count @ 1..=MAX_UNSATURATED_COUNT = self.get_reference_count_mut(id) else {
            self.subtract_overflow_reference(id);
            return false;
        };
        *count -= 1;
        *count == 0
    }

    #[cold]
    fn add_overflow_reference(&mut self, id: NodeId) {
        assert!(*self.get_reference_count_mut(id) > 0, "{id:?} is retained after its last release");
        *self.references.overflow_counts.entry(id).or_default() += 1;
    }

    #[cold]
    fn subtract_overflow_reference(&mut self, id: NodeId) {
        assert!(*self.get_reference_count_mut(id) > 0, "{id:?} is released more often than it was retained");
        match self.references.overflow_counts.entry(id) {
            Entry::Vacant(_) => *self.get_reference_count_mut(id) -= 1,
            Entry::Occupied(entry) if *entry.get() == 1 => drop(entry.remove()),
            Entry::Occupied(entry) => *entry.into_mut() -= 1,
        }
    }

    #[inline(always)]
    fn free_node(&mut self, id: NodeId) {
        if let Some(&Inner { children, .. }) = self.get_inner(id) {
            self.references.released.extend_from_slice(&children);
            self.free_inners.push(id);
            self.used_bytes -= size_of::<Inner>();
        } else {
            self.free_leaf(id);
        }
    }

    #[inline(always)]
    pub(super) fn free_leaf(&mut self, id: NodeId) {
        let (key_length, is_live) = (self.get_key(id).len(), self.get_leaf(id).is_live);
        let totals = &mut self.leaf_totals[usize::from(is_live)];
        totals.leaf_count -= 1;
        totals.key_bytes -= key_length as u64;
        let word_count = count_leaf_words(key_length);
        self.get_free_leaves(word_count).push(id);
        self.used_bytes -= word_count * WORD_BYTES;
    }
}
