//! Iteration in key order.

use super::nodes::{NodeId, Nodes};
use super::{Forest, Root};
use crate::Leaf;

/// The iterator that [`Forest::iter_from`] returns.
pub struct Iter<'a> {
    nodes: &'a Nodes,
    /// Unvisited subtrees; the last has the smallest keys.
    stack: Vec<NodeId>,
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
        Iter { nodes: &self.nodes, stack, changed_since }
    }
}

impl<'a> Iterator for Iter<'a> {
    type Item = (&'a [u8], Leaf);

    fn next(&mut self) -> Option<Self::Item> {
        loop {
            let id = self.stack.pop()?;
            if self.changed_since.is_some_and(|sequence| self.nodes.get_summary(id).max_sequence <= sequence)
            {
                continue;
            }
            let Some(inner) = self.nodes.get_inner(id) else {
                return Some((self.nodes.get_key(id), self.nodes.get_leaf(id)));
            };
            self.nodes.prefetch_children(inner);
            self.stack.extend(inner.children.iter().rev());
        }
    }
}
