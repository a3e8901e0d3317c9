//! Batch updates by path copying.
//!
//! The sorted batch is merged into the old version from the top. Groups of keys first descend in
//! lockstep, so that their cache misses overlap and the merge finds its nodes in the cache.

use std::cmp::Reverse;

use super::descent::LOCKSTEP_KEY_COUNT;
use super::dirty::{DirtyNodes, Subtree};
use super::nodes::{NodeId, Nodes};
use super::{Forest, Root};
use crate::key_bits::{BitIndex, NO_DIVERGENCE, count_whole_bytes, find_divergence, get_bit};
use crate::leaf::decode_integer;
use crate::{Leaf, MAX_BYTE_COUNT, MAX_DEPTH, MAX_KEY_BYTES, MAX_SEQUENCE, UpdateError};

/// New nodes are hashed once this many are pending, while they are still in the L2 cache.
const MAX_DIRTY_NODES: usize = 1024;
/// The number of leaves that `build` buffers.
const BUILD_BATCH_LEAVES: usize = 4096;
/// Exceeds the references that an update of a typical key creates, so freeing keeps up with allocation.
const RELEASE_BUDGET_PER_KEY: usize = 128;

impl Forest {
    /// Returns a new version with `updates` inserted or overwritten. `root` stays valid.
    ///
    /// `updates` may be in any order. Of several with one key, the last applies.
    pub fn update<K: AsRef<[u8]>>(&mut self, root: Root, updates: &[(K, Leaf)]) -> Result<Root, UpdateError> {
        let mut changes = sort_updates(updates);
        if changes.is_empty() {
            return Ok(self.retain(root));
        }
        changes.iter().try_for_each(Change::check_limits)?;
        if !self.nodes.has_capacity(changes.iter().map(|change| change.key.len())) {
            return Err(UpdateError::ForestFull);
        }
        self.nodes.process_releases(changes.len() * RELEASE_BUDGET_PER_KEY);
        let keys: Vec<_> = changes.iter().map(|change| change.key).collect();

        let mut merge =
            Merge { nodes: &mut self.nodes, dirty: &mut self.dirty, keys: &keys, too_deep_key: None };
        let top = match root.0 {
            Some(id) => merge.merge_subtree(None, id, &mut changes, 0),
            None => merge.build_subtree(&changes, 0),
        };
        let too_deep_key = merge.too_deep_key;
        self.dirty.hash_nodes(&mut self.nodes, &keys);
        let new_root = Root(Some(top.id));
        if let Some(key) = too_deep_key {
            self.release(new_root);
            return Err(UpdateError::TooDeep { key: key.to_vec() });
        }
        Ok(new_root)
    }

    /// Builds a tree from a stream of leaves. Any order is correct; key order is fastest.
    pub fn build<K: AsRef<[u8]>>(
        &mut self,
        leaves: impl IntoIterator<Item = (K, Leaf)>,
    ) -> Result<Root, UpdateError> {
        let mut leaves = leaves.into_iter().peekable();
        let mut root = Root::EMPTY;
        while leaves.peek().is_some() {
            let batch: Vec<_> = leaves.by_ref().take(BUILD_BATCH_LEAVES).collect();
            let result = self.update(root, &batch);
            self.release(root);
            root = result?;
        }
        Ok(root)
    }
}

struct Change<'a> {
    key: &'a [u8],
    leaf: Leaf,
    /// The index among the sorted changes.
    index: u32,
    /// The first bit in which `key` differs from its nearest leaf in the old version, once known.
    divergence: Option<BitIndex>,
}

impl Change<'_> {
    fn check_limits(&self) -> Result<(), UpdateError> {
        let Leaf { sequence, byte_count, .. } = self.leaf;
        if self.key.len() > MAX_KEY_BYTES {
            return Err(UpdateError::KeyTooLong { key: self.key.to_vec() });
        }
        if sequence > MAX_SEQUENCE || byte_count > MAX_BYTE_COUNT {
            return Err(UpdateError::LeafOutOfRange { key: self.key.to_vec(), sequence, byte_count });
        }
        Ok(())
    }
}

struct Merge<'a, 'k> {
    nodes: &'a mut Nodes,
    dirty: &'a mut DirtyNodes,
    keys: &'a [&'k [u8]],
    /// Once set, the merge still completes, so that releasing its result frees every new node.
    too_deep_key: Option<&'k [u8]>,
}

impl<'k> Merge<'_, 'k> {
    /// Merges the sorted `changes`, whose keys all descend to `id`, into that subtree. `parent` is
    /// the parent of `id` in the old version.
    #[inline(always)]
    fn merge_subtree(
        &mut self,
        parent: Option<NodeId>,
        id: NodeId,
        changes: &mut [Change<'k>],
        depth: usize,
    ) -> Subtree {
        if changes.is_empty() || self.too_deep_key.is_some() {
            return Subtree::from_hashed(self.nodes.retain(id));
        }
        self.merge_changes(parent, id, changes, depth)
    }

    fn merge_changes(
        &mut self,
        parent: Option<NodeId>,
        id: NodeId,
        changes: &mut [Change<'k>],
        depth: usize,
    ) -> Subtree {
        let divergence = self.get_divergence(id, changes);
        let Some(inner) = self.nodes.get_inner(id) else {
            let is_overwrite = divergence == NO_DIVERGENCE && changes.len() == 1;
            return if is_overwrite {
                self.nodes.vacate_slot(parent, id);
                self.build_subtree(changes, depth)
            } else {
                self.insert_above(parent, id, changes, depth)
            };
        };
        let (split_bit, [left, right]) = (inner.split_bit(), inner.children);
        if divergence < split_bit
            || matches!(changes, [first, .., last] if find_divergence(first.key, last.key) < split_bit)
        {
            return self.insert_above(parent, id, changes, depth);
        }
        let (left_changes, right_changes) = changes.split_at_mut(count_left_changes(changes, split_bit));
        let left = self.merge_subtree(Some(id), left, left_changes, depth + 1);
        let right = self.merge_subtree(Some(id), right, right_changes, depth + 1);
        self.nodes.vacate_slot(parent, id);
        self.join_children(split_bit, [left, right], changes[0].index)
    }

    /// Merges `changes` of which at least one lacks the prefix of `id`, and so needs a new parent for it.
    fn insert_above(
        &mut self,
        parent: Option<NodeId>,
        id: NodeId,
        changes: &mut [Change<'k>],
        depth: usize,
    ) -> Subtree {
        // The subtree covers an interval of keys, so the first or the last key leaves it earliest.
        let [first, last] =
            [0, changes.len() - 1].map(|index| (self.get_divergence(id, &mut changes[index..]), index));
        let (split_bit, outermost_index) = first.min(last);
        let new_key = changes[outermost_index].key;
        if depth + 1 + self.nodes.get_height(id) > MAX_DEPTH {
            self.too_deep_key.get_or_insert(new_key);
        }
        let (left, right) = changes.split_at_mut(count_left_changes(changes, split_bit));
        let children = match get_bit(new_key, split_bit) {
            0 => [self.build_subtree(left, depth + 1), self.merge_subtree(parent, id, right, depth + 1)],
            _ => [self.merge_subtree(parent, id, left, depth + 1), self.build_subtree(right, depth + 1)],
        };
        self.join_children(split_bit, children, changes[0].index)
    }

    /// Builds a subtree that holds only the sorted, non-empty `changes`.
    fn build_subtree(&mut self, changes: &[Change<'k>], depth: usize) -> Subtree {
        let first = &changes[0];
        if let [_, .., last] = changes {
            if depth < MAX_DEPTH {
                let split_bit = find_divergence(first.key, last.key);
                let (left, right) = changes.split_at(count_left_changes(changes, split_bit));
                let children = [self.build_subtree(left, depth + 1), self.build_subtree(right, depth + 1)];
                return self.join_children(split_bit, children, first.index);
            }
            self.too_deep_key.get_or_insert(last.key);
        }
        Subtree::from_hashed(self.nodes.create_leaf(first.key, &first.leaf))
    }

    #[inline(always)]
    fn join_children(&mut self, split_bit: BitIndex, children: [Subtree; 2], key_index: u32) -> Subtree {
        if self.dirty.node_count() >= MAX_DIRTY_NODES {
            self.dirty.hash_nodes(self.nodes, self.keys);
        }
        self.dirty.join_children(self.nodes, split_bit, children, key_index)
    }

    /// Returns the divergence of the first of `changes`.
    #[inline(always)]
    fn get_divergence(&self, id: NodeId, changes: &mut [Change<'k>]) -> BitIndex {
        if changes[0].divergence.is_none() {
            let group_length = changes.len().min(LOCKSTEP_KEY_COUNT);
            self.find_divergences(id, &mut changes[..group_length]);
        }
        changes[0].divergence.expect("find_divergences sets divergence")
    }

    #[inline(never)]
    fn find_divergences(&self, id: NodeId, changes: &mut [Change<'k>]) {
        let leaves = self.nodes.find_nearest_leaves(id, changes, |change| change.key);
        for (change, &leaf) in changes.iter_mut().zip(&leaves) {
            change.divergence = Some(find_divergence(change.key, self.nodes.get_key(leaf)));
        }
    }
}

/// Returns the last update of each key, in key order.
fn sort_updates<K: AsRef<[u8]>>(updates: &[(K, Leaf)]) -> Vec<Change<'_>> {
    let get_key = |index: usize| updates[index].0.as_ref();
    let shared_bit_count = (1..updates.len()).map(|index| find_divergence(get_key(0), get_key(index))).min();
    let shared_byte_count = count_whole_bytes(shared_bit_count.unwrap_or(0));
    // The eight bytes after the shared prefix decide most comparisons without a memory access.
    let abbreviate_key = |index| {
        let suffix = get_key(index).get(shared_byte_count..).unwrap_or_default();
        decode_integer(&suffix[..suffix.len().min(8)]).swap_bytes()
    };
    let mut order: Vec<_> =
        (0..updates.len()).map(|index| (abbreviate_key(index), get_key(index), Reverse(index))).collect();
    order.sort_unstable();
    order.dedup_by_key(|&mut (abbreviation, key, _)| (abbreviation, key));
    let create_change = |((_, key, Reverse(source)), index)| {
        let (_, leaf) = updates[source];
        Change { key, leaf, index, divergence: None }
    };
    order.into_iter().zip(0..).map(create_change).collect()
}

/// The keys of `changes` must be sorted and share all bits before `split_bit`.
#[inline(always)]
fn count_left_changes(changes: &[Change<'_>], split_bit: BitIndex) -> usize {
    changes.partition_point(|change| get_bit(change.key, split_bit) == 0)
}
