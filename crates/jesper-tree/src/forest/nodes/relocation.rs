//! The slots of the nodes that an update replaces.
//!
//! If only its parent refers to an old node, it moves to a free slot and leaves its own to the replacement. Updates
//! thus keep the tree's memory locality, and the nodes that a release frees occupy the same few slots every time.

use super::{Inner, NodeId, Nodes, count_leaf_words};
use crate::forest::dirty::DirtyNode;

impl Nodes {
    /// Finds a slot for each replacement among the nodes of `dirty` from `first_index` on.
    #[inline(never)]
    pub(in crate::forest) fn vacate_inners(&mut self, dirty: &mut [DirtyNode], first_index: usize) {
        let count = dirty[first_index..].iter().filter(|node| node.is_replacement()).count();
        while self.free_inners.len() < count {
            let slot = self.take_unused_inner(0);
            self.free_inners.push(slot);
        }
        self.used_bytes += count * size_of::<Inner>();
        let replaced = &mut self.transitions.current.replaced_inners;
        let start = replaced.len();
        replaced.extend(self.free_inners.drain(self.free_inners.len() - count..).rev());
        replaced[start..].iter().for_each(|slot| self.inners.prefetch(slot.index(), 0));
        // Each of these entries ends up as the id of an old node: it moves there, or the two ids are swapped.
        let (mut free_slots, inners) = (replaced[start..].iter_mut(), &mut *self.inners);
        // Children come first, so that each parent is still in its slot.
        for index in (first_index..dirty.len()).rev() {
            let node = &mut dirty[index];
            if !node.is_replacement() {
                continue;
            }
            let (free_slot, old) =
                (free_slots.next().expect("count slots were taken"), &inners[node.slot.index()]);
            if let Some(parent) = node.old_parent.filter(|_| old.reference_count == 1) {
                inners.copy_within(node.slot.index()..node.slot.index() + 1, free_slot.index());
                inners[parent.index()].replace_child(node.slot, *free_slot);
            } else {
                self.transitions.can_postpone &= old.reference_count == 1;
                std::mem::swap(free_slot, &mut node.slot);
                let (link, slot) = (node.link, node.slot);
                link.set_child(dirty, slot);
            }
        }
    }

    /// Like [`Self::vacate_inners`]. The next leaf of the same size takes the vacated slot.
    pub fn vacate_leaf(&mut self, parent: Option<NodeId>, mut id: NodeId) {
        let is_exclusive = *self.get_reference_count_mut(id) == 1;
        if let Some(parent) = parent.filter(|_| is_exclusive) {
            let word_count = count_leaf_words(self.get_key(id).len());
            let free_slot = self.allocate_leaf(word_count);
            self.leaf_words.copy_within(id.index()..id.index() + word_count, free_slot.index());
            self.get_free_leaves(word_count).push(id);
            self.inners[parent.index()].replace_child(id, free_slot);
            id = free_slot;
        }
        self.transitions.can_postpone &= is_exclusive;
        self.transitions.current.replaced_leaves.push(id);
    }
}
