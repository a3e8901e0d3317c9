//! Descents that prefetch nodes, so that their cache misses overlap.

use super::nodes::{NodeId, Nodes};
use crate::Summary;

/// The maximum number of keys that descend in lockstep.
pub(super) const LOCKSTEP_KEY_COUNT: usize = 128;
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

    /// Calls `visit` with each of `items` and its nearest leaf under `id`.
    #[inline(always)]
    pub fn visit_nearest_leaves<T>(
        &self,
        id: NodeId,
        items: &[T],
        get_key: impl Fn(&T) -> &[u8],
        mut visit: impl FnMut(&T, NodeId),
    ) {
        for group in items.chunks(LOCKSTEP_KEY_COUNT) {
            if let [item] = group {
                visit(item, self.find_nearest_leaf(id, get_key(item)));
                continue;
            }
            let mut cursors = [id; LOCKSTEP_KEY_COUNT];
            self.descend_in_lockstep(&mut cursors[..group.len()], |index| get_key(&group[index]));
            group.iter().zip(&cursors).for_each(|(item, &leaf)| visit(item, leaf));
        }
    }

    /// Moves each of `cursors` to the nearest leaf of its key, one level at a time, so that their cache misses overlap.
    #[inline(never)]
    fn descend_in_lockstep<'k>(&self, cursors: &mut [NodeId], get_key: impl Fn(usize) -> &'k [u8]) {
        let mut active_indices: [u8; LOCKSTEP_KEY_COUNT] = std::array::from_fn(|index| index as u8);
        let mut children = [[NodeId::default(); 2]; LOCKSTEP_KEY_COUNT];
        let mut active_count = cursors.len();
        while let level_width @ 1.. = std::mem::take(&mut active_count) {
            // Short loops without data-dependent stores let the CPU run many iterations at once.
            for (&index, children) in active_indices[..level_width].iter().zip(&mut children) {
                let cursor = &mut cursors[usize::from(index)];
                let Some(inner) = self.get_inner(*cursor) else { continue };
                (*cursor, *children) = (inner.select_child(get_key(index.into())), inner.children);
            }
            children[..level_width].as_flattened().iter().for_each(|&child| self.prefetch_node(child));
            for position in 0..level_width {
                let index = active_indices[position];
                active_indices[active_count] = index;
                active_count += usize::from(!cursors[usize::from(index)].is_leaf());
            }
        }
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
