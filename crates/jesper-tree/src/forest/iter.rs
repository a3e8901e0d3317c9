//! Iteration in key order.

use super::descent::MAX_PREFETCHED_LEAVES;
use super::nodes::{NodeId, Nodes};
use super::{Forest, Root};
use crate::{Leaf, Summary};

/// The iterator that [`Forest::iter_from`] returns.
pub struct Iter<'a> {
    nodes: &'a Nodes,
    /// Unvisited subtrees; the last has the smallest keys.
    stack: Vec<NodeId>,
    /// The subtrees from this index of `stack` on are prefetched.
    prefetched_index: Option<usize>,
    changed_since: Option<u64>,
}

impl Forest {
    /// Iterates over the leaves, tombstones included, whose key is at least `start`.
    ///
    /// With `changed_since`, it yields only leaves of a greater sequence and skips other subtrees whole.
    pub fn iter_from(&self, root: Root, start: &[u8], changed_since: Option<u64>) -> Iter<'_> {
        let mut stack = Vec::new();
        if let Some(id) = root.0 {
            self.partition_at(id, start, |subtree, is_less| stack.extend((!is_less).then_some(subtree)));
        }
        Iter { nodes: &self.nodes, stack, prefetched_index: None, changed_since }
    }
}

impl<'a> Iterator for Iter<'a> {
    type Item = (&'a [u8], Leaf);

    fn next(&mut self) -> Option<Self::Item> {
        let changed_since = self.changed_since;
        let is_excluded =
            |summary: &Summary| changed_since.is_some_and(|sequence| summary.max_sequence <= sequence);
        loop {
            let id = self.stack.pop()?;
            self.prefetched_index.take_if(|index| *index > self.stack.len());
            let summary = self.nodes.get_summary(id);
            if is_excluded(&summary) {
                continue;
            }
            let Some(inner) = self.nodes.get_inner(id) else {
                return Some((self.nodes.get_key(id), self.nodes.get_leaf(id)));
            };
            if self.prefetched_index.is_none() && summary.leaf_count <= MAX_PREFETCHED_LEAVES {
                self.prefetched_index = Some(self.stack.len());
                self.nodes.prefetch_subtree(id, is_excluded);
            }
            self.stack.extend(inner.children.iter().rev());
        }
    }
}
