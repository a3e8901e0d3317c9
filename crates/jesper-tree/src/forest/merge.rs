//! The structure of a new version: a breadth-first merge of the old trie with the trie of a batch's keys.
//!
//! The nodes of one level do not depend on each other, so the CPU overlaps their loads, and nearly all of them take
//! the same branches. A large batch is merged in groups, each of which is hashed while its nodes are in the L2 cache.

use std::ops::Range;

use super::descent::LOCKSTEP_KEY_COUNT;
use super::dirty::{BOTH_SIDES, Change, DirtyNode, Link};
use super::nodes::{NodeId, Nodes};
use super::writer::NodeWriter;
use crate::key_bits::{BitIndex, NO_DIVERGENCE, find_divergence, get_bit};

pub(super) struct Merger<'a, 'k> {
    pub nodes: &'a mut Nodes,
    pub writer: &'a mut NodeWriter,
    /// Each node follows its parent. The list is also the queue of the breadth-first search.
    pub dirty: &'a mut Vec<DirtyNode>,
    /// Sorted by key, without duplicates, and not empty.
    pub changes: &'a [Change<'k>],
}

/// A subtree of the new version that has changes and is not created yet.
struct Task {
    change_indices: Range<usize>,
    /// The subtree of the old version that has the same branch.
    old: Option<NodeId>,
    old_parent: Option<NodeId>,
    link: Link,
}

impl Merger<'_, '_> {
    /// Returns the top node of the version that results from `old`.
    pub fn merge_batch(&mut self, old: Option<NodeId>) -> NodeId {
        // A placeholder receives the top node as its left child.
        self.dirty.clear();
        self.dirty.push(DirtyNode::default());
        self.run_task(Task {
            change_indices: 0..self.changes.len(),
            old,
            old_parent: None,
            link: Link::new(0, 0),
        });
        let mut index = 1;
        while index < self.dirty.len() {
            self.run_child_tasks(index, Self::run_task);
            index += 1;
        }
        self.finish_nodes(1);
        self.dirty[0].children[0]
    }

    /// Merges the changes of `task` as one group if they are few enough, and otherwise creates only its top node.
    fn run_task(&mut self, task: Task) {
        let is_group = task.change_indices.len() <= LOCKSTEP_KEY_COUNT;
        if let Some(old) = task.old.filter(|&old| is_group || self.skips_bits(task.link, old)) {
            let changes = &self.changes[task.change_indices.clone()];
            let changes = if is_group { changes } else { &changes[..1] };
            self.nodes.visit_nearest_leaves(
                old,
                changes,
                |change| change.key,
                |change, leaf| {
                    change.divergence.set(find_divergence(change.key, self.nodes.get_key(leaf)));
                },
            );
        }
        let first_index = self.dirty.len();
        self.create_node(task);
        if is_group {
            let mut index = first_index;
            while let Some(next_index) = extend_paths(self.nodes, self.changes, self.dirty, index) {
                self.run_child_tasks(next_index, Self::create_node);
                index = next_index + 1;
            }
            self.finish_nodes(first_index);
        }
    }

    /// Whether the keys at `link` can differ from those under `old` before its split bit.
    fn skips_bits(&self, link: Link, old: NodeId) -> bool {
        let known_bit_count = match link.get_parent_index() {
            0 => 0,
            index => self.dirty[index].get_split_bit() + 1,
        };
        self.nodes.get_inner(old).is_none_or(|inner| inner.split_bit() > known_bit_count)
    }

    /// Calls `run_task` for each changed child of the dirty node at `index`.
    #[inline(always)]
    fn run_child_tasks(&mut self, index: usize, run_task: impl Fn(&mut Self, Task)) {
        let node = self.dirty[index];
        let Range { start, end } = node.get_change_indices();
        let create_task = |side: usize, change_indices| Task {
            change_indices,
            old: node.has_old_children[side].then_some(node.children[side]),
            old_parent: if node.is_replacement() { Some(node.slot) } else { node.old_parent },
            link: Link::new(index, side),
        };
        if let Some(side) = node.get_only_changed_side() {
            return run_task(self, create_task(side, start..end));
        }
        let is_left = |change: &Change| get_bit(change.key, node.get_split_bit()) == 0;
        let middle = start + 1 + self.changes[start + 1..end - 1].partition_point(is_left);
        run_task(self, create_task(0, start..middle));
        run_task(self, create_task(1, middle..end));
    }

    /// Creates the top node of `task`: a leaf, or a dirty node.
    #[inline(always)]
    fn create_node(&mut self, Task { change_indices, old, old_parent, link }: Task) {
        let changes = &self.changes[change_indices.clone()];
        let first = &changes[0];
        let divergence = old.map_or(NO_DIVERGENCE, |_| first.divergence.get());
        let fork_bit = changes[1..].last().map_or(NO_DIVERGENCE, |last| find_divergence(first.key, last.key));
        let old_inner = old.and_then(|id| Some((id, self.nodes.get_inner(id)?)));
        let split_bit =
            old_inner.map_or(NO_DIVERGENCE, |(_, inner)| inner.split_bit()).min(fork_bit).min(divergence);
        if split_bit == NO_DIVERGENCE {
            if let Some(id) = old {
                self.nodes.vacate_leaf(old_parent, id);
            }
            return link.set_child(self.dirty, self.nodes.create_leaf(first.key, &first.leaf));
        }

        let side = get_bit(first.key, split_bit);
        let (slot, children, has_old_children) = match old_inner {
            Some((id, inner)) if inner.split_bit() == split_bit => (id, inner.children, [true; 2]),
            _ => {
                let old_leaf_count = old.map_or(0, |id| self.nodes.get_summary(id).leaf_count);
                let slot = self.nodes.allocate_inner(old_leaf_count + changes.len() as u64);
                link.set_child(self.dirty, slot);
                let old_side = old.map(|_| side ^ usize::from(split_bit == divergence));
                (slot, [old.unwrap_or_default(); 2], [old_side == Some(0), old_side == Some(1)])
            }
        };
        self.dirty.push(DirtyNode {
            slot,
            children,
            has_old_children,
            old_parent,
            link,
            split_bit: split_bit as u16,
            path_end_bit: fork_bit.min(divergence).min(BitIndex::from(u16::MAX)) as u16,
            side: if split_bit == fork_bit { BOTH_SIDES } else { side as u8 },
            change_bounds: [change_indices.start as u32, change_indices.end as u32],
        });
    }

    /// Stores and removes the dirty nodes from `first_index` on, which form one subtree.
    fn finish_nodes(&mut self, first_index: usize) {
        if first_index < self.dirty.len() {
            self.nodes.vacate_inners(self.dirty, first_index);
            self.nodes
                .share_nodes(self.dirty[first_index..].iter().filter_map(DirtyNode::get_unchanged_child));
            self.writer.write_nodes(self.nodes, self.changes, self.dirty, first_index);
            self.dirty.truncate(first_index);
        }
    }
}

/// The usual case of [`Merger::create_node`]: all changes of a dirty node lie on one side of one of its old children.
/// Handles the nodes from `index` on, and returns the index of the first one that is different.
#[inline(never)]
fn extend_paths(
    nodes: &Nodes,
    changes: &[Change],
    dirty: &mut Vec<DirtyNode>,
    mut index: usize,
) -> Option<usize> {
    loop {
        let parent = dirty.get(index)?;
        let Some(side) = parent.get_only_changed_side().filter(|_| parent.is_replacement()) else {
            return Some(index);
        };
        let slot = parent.children[side];
        let Some(inner) =
            nodes.get_inner(slot).filter(|inner| inner.split_bit() < parent.path_end_bit.into())
        else {
            return Some(index);
        };
        dirty.push(DirtyNode {
            slot,
            children: inner.children,
            old_parent: Some(parent.slot),
            link: Link::new(index, side),
            split_bit: inner.split_bit() as u16,
            side: get_bit(changes[parent.get_change_indices().start].key, inner.split_bit()) as u8,
            ..*parent
        });
        index += 1;
    }
}
