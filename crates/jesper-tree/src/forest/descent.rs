//! Descents that prefetch nodes, so that their cache misses overlap.

use super::nodes::{NodeId, Nodes};
use crate::Summary;

/// The maximum number of keys that descend in lockstep.
pub(super) const LOCKSTEP_KEY_COUNT: usize = 64;
/// A scan prefetches each largest subtree that has at most this many leaves.
pub(crate) const MAX_PREFETCHED_LEAVES: u64 = 64;

impl Nodes {
    /// Returns a leaf under `id` that shares the longest bit prefix with `key`.
    #[inline]
    pub fn find_nearest_leaf(&self, mut id: NodeId, key: &[u8]) -> NodeId {
        while let Some(inner) = self.get_inner(id) {
            // Most callers read the siblings of this path next.
            inner.children.iter().for_each(|&child| self.prefetch_node(child));
            id = inner.select_child(key);
        }
        id
    }

    /// Returns the nearest leaf of each of `items`, padded to [`LOCKSTEP_KEY_COUNT`] elements. The keys
    /// descend in lockstep, so that their cache misses overlap.
    pub fn find_nearest_leaves<T>(
        &self,
        id: NodeId,
        items: &[T],
        get_key: impl Fn(&T) -> &[u8],
    ) -> [NodeId; LOCKSTEP_KEY_COUNT] {
        let mut cursors = [id; LOCKSTEP_KEY_COUNT];
        let mut active_indices: [u8; LOCKSTEP_KEY_COUNT] = std::array::from_fn(|index| index as u8);
        let mut children = [[id; 2]; LOCKSTEP_KEY_COUNT];
        let mut active_count = items.len();
        while let level_width @ 1.. = std::mem::take(&mut active_count) {
            for position in 0..level_width {
                let index = usize::from(active_indices[position]);
                let Some(inner) = self.get_inner(cursors[index]) else { continue };
                children[position] = inner.children;
                cursors[index] = inner.select_child(get_key(&items[index]));
                active_indices[active_count] = index as u8;
                active_count += usize::from(!cursors[index].is_leaf());
            }
            children[..level_width].as_flattened().iter().for_each(|&child| self.prefetch_node(child));
        }
        cursors
    }

    /// Loads the nodes under `id` level by level, so that their cache misses overlap. It skips the nodes
    /// below those that `is_excluded` selects. `id` must have at most [`MAX_PREFETCHED_LEAVES`] leaves.
    pub fn prefetch_subtree(&self, id: NodeId, is_excluded: impl Fn(&Summary) -> bool) {
        let mut queue = [id; 2 * MAX_PREFETCHED_LEAVES as usize];
        let mut level = 0..1;
        while !level.is_empty() {
            let mut end = level.end;
            for index in level.clone() {
                if let Some(inner) = self.get_inner(queue[index])
                    && !is_excluded(&Summary::unpack(&inner.commitment.summary))
                {
                    queue[end..][..2].copy_from_slice(&inner.children);
                    end += 2;
                }
            }
            level = level.end..end;
            queue[level.clone()].iter().for_each(|&child| self.prefetch_node(child));
        }
    }
}
