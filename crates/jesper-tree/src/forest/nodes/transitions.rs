//! Updates whose reference counts are postponed, because the release of the old version will cancel them.
//!
//! An update adds a reference to each sibling of its paths, and freeing the replaced nodes subtracts it again. If only
//! the old version has those nodes, neither is needed: its release puts them on the free lists without reading them.
//!
//! Until then the siblings' counts are one too low. No third version can free or move a sibling, because its
//! replaced parent still counts. Every other change that starts from either version first adds the references.

use super::{Inner, NodeId, Nodes};

/// Bounds the search of each release. Later updates add their references at once.
const MAX_POSTPONED_TRANSITIONS: usize = 16;
/// A smaller update saves less than its lists cost.
const MIN_POSTPONED_CHANGES: usize = 16;

#[derive(Default)]
pub(super) struct Transitions {
    /// That of the running update. Between updates it is empty, and kept only for its buffers.
    pub current: Transition,
    /// Becomes false when the running update replaces a node that has several references.
    pub can_postpone: bool,
    /// Each follows the top nodes of its old and its new version.
    postponed: Vec<([NodeId; 2], Transition)>,
}

#[derive(Default)]
pub(super) struct Transition {
    /// Children precede their parents.
    pub replaced_inners: Vec<NodeId>,
    pub replaced_leaves: Vec<NodeId>,
    /// The old nodes that lack the reference of their new parent.
    shared: Vec<NodeId>,
}

impl Nodes {
    /// Starts the transition of an update of `change_count` keys in the version `old_top`.
    pub fn begin_update(&mut self, old_top: Option<NodeId>, change_count: usize) {
        old_top.into_iter().for_each(|id| self.add_postponed_references(id));
        self.transitions.can_postpone = change_count >= MIN_POSTPONED_CHANGES
            && self.transitions.postponed.len() < MAX_POSTPONED_TRANSITIONS;
    }

    /// Adds a reference to each of the old nodes `ids`, now or later.
    #[inline(never)]
    pub fn share_nodes(&mut self, ids: impl Iterator<Item = NodeId>) {
        if self.transitions.can_postpone {
            self.transitions.current.shared.extend(ids);
        } else {
            ids.for_each(|id| _ = self.retain(id));
        }
    }

    /// Postpones the transition if it can. That excludes one whose new version contains `old_top` itself.
    pub fn finish_update(&mut self, old_top: Option<NodeId>, new_top: NodeId) {
        let transition = std::mem::take(&mut self.transitions.current);
        match old_top
            .filter(|id| self.transitions.can_postpone && transition.replaced_inners.last() == Some(id))
        {
            Some(old_top) => self.transitions.postponed.push(([old_top, new_top], transition)),
            None => self.add_references(transition),
        }
    }

    /// Makes the reference counts under the top node `id` exact enough to derive a version from it.
    pub fn add_postponed_references(&mut self, id: NodeId) {
        if let Some((_, transition)) = self.transitions.remove_postponed(id) {
            self.add_references(transition);
        }
    }

    /// Gives up one reference to the top node `id`.
    pub fn release_version(&mut self, id: NodeId) {
        if let Some(([old_top, _], transition)) = self.transitions.remove_postponed(id) {
            if id == old_top && *self.get_reference_count_mut(id) == 1 {
                *self.get_reference_count_mut(id) = 0;
                return self.free_replaced_nodes(transition);
            }
            self.add_references(transition);
        }
        self.queue_release(id);
    }

    fn add_references(&mut self, transition: Transition) {
        transition.shared.iter().for_each(|&id| _ = self.retain(id));
        self.transitions.reuse_buffers(transition);
    }

    fn free_replaced_nodes(&mut self, transition: Transition) {
        // The next update takes the slots in the same order, which the CPU's prefetcher can follow.
        self.free_inners.extend(transition.replaced_inners.iter().rev());
        self.used_bytes -= transition.replaced_inners.len() * size_of::<Inner>();
        transition.replaced_leaves.iter().rev().for_each(|&id| self.free_leaf(id));
        self.transitions.reuse_buffers(transition);
    }
}

impl Transitions {
    /// A version takes part in at most one postponed transition.
    fn remove_postponed(&mut self, top: NodeId) -> Option<([NodeId; 2], Transition)> {
        let index = self.postponed.iter().position(|(tops, _)| tops.contains(&top))?;
        Some(self.postponed.swap_remove(index))
    }

    fn reuse_buffers(&mut self, mut transition: Transition) {
        transition.replaced_inners.clear();
        transition.replaced_leaves.clear();
        transition.shared.clear();
        self.current = transition;
    }
}

#[cfg(test)]
mod tests {
    use super::MIN_POSTPONED_CHANGES;
    use crate::{Forest, Leaf};

    #[test]
    fn references_are_postponed_only_if_no_other_version_has_a_replaced_node() {
        let leaves = Vec::from_iter((0..=u8::MAX).map(|key| ([key], Leaf::default())));
        let updates = &leaves[..MIN_POSTPONED_CHANGES];
        let mut forest = Forest::new();
        let first = forest.build(leaves.clone()).unwrap();
        let second = forest.update(first, updates).unwrap();
        assert_eq!(forest.nodes.transitions.postponed.len(), 1);
        forest.update(second, &leaves[128..]).unwrap();
        assert_eq!(forest.nodes.transitions.postponed.len(), 0);
    }
}
