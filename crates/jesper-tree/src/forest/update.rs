//! Batch updates by path copying.
//!
//! The keys are applied in order, and each one continues from the path of its predecessor. Groups of keys first
//! descend in lockstep, so that their cache misses overlap and the copying finds its nodes in the cache.

use std::cmp::Reverse;

use super::descent::LOCKSTEP_KEY_COUNT;
use super::dirty::{DirtyNodes, Step, Subtree};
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
        self.apply_changes(root, &sort_updates(updates))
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

    fn apply_changes(&mut self, root: Root, changes: &[Change]) -> Result<Root, UpdateError> {
        if changes.is_empty() {
            return Ok(self.retain(root));
        }
        changes.iter().try_for_each(Change::check_limits)?;
        if !self.nodes.has_capacity(changes.iter().map(|change| change.key.len())) {
            return Err(UpdateError::ForestFull);
        }
        self.nodes.process_due_releases(changes.len() * RELEASE_BUDGET_PER_KEY);

        let mut path =
            Path { nodes: &mut self.nodes, dirty: &mut self.dirty, steps: &mut self.steps, end: None };
        let result = changes.chunks(LOCKSTEP_KEY_COUNT).try_for_each(|group| path.apply_group(root, group));
        let new_root = Root(path.finish_steps(0).map(|top| top.id));
        self.dirty.hash_nodes(&mut self.nodes);
        result.map(|()| new_root).inspect_err(|_| self.release(new_root))
    }
}

struct Change<'a> {
    key: &'a [u8],
    leaf: Leaf,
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

/// The path from the top of the new version to the last applied key. All nodes left of it are finished.
struct Path<'a> {
    nodes: &'a mut Nodes,
    dirty: &'a mut DirtyNodes,
    steps: &'a mut Vec<Step>,
    /// The leaf and the key of the last applied change.
    end: Option<(NodeId, &'a [u8])>,
}

impl<'a> Path<'a> {
    /// After an error the path is still whole, so that releasing its top node frees every new node.
    fn apply_group(&mut self, old_root: Root, changes: &[Change<'a>]) -> Result<(), UpdateError> {
        if self.dirty.node_count() >= MAX_DIRTY_NODES {
            self.dirty.hash_nodes(self.nodes);
            self.steps.iter_mut().for_each(|step| step.sibling = Subtree::from_hashed(step.sibling.id));
        }
        let mut divergences = [0; LOCKSTEP_KEY_COUNT];
        if let Some(id) = old_root.0 {
            let leaves = self.nodes.find_nearest_leaves(id, changes, |change| change.key);
            for (index, change) in changes.iter().enumerate() {
                divergences[index] = find_divergence(change.key, self.nodes.get_key(leaves[index]));
            }
        }
        for (Change { key, leaf }, divergence) in changes.iter().zip(divergences) {
            if let Some((old_parent, id)) = self.branch_off(old_root, key) {
                self.copy_path(old_parent, id, key, divergence);
            }
            self.end = Some((self.nodes.create_leaf(key, leaf), key));
            let sibling_height = self.steps.last().map_or(0, |step| self.nodes.get_height(step.sibling.id));
            if self.steps.len() + sibling_height > MAX_DEPTH {
                return Err(UpdateError::TooDeep { key: key.to_vec() });
            }
        }
        Ok(())
    }

    /// Turns the path to the right where `key` leaves it. Returns the old subtree on that side, after its
    /// old parent, or `None` if no old key lies there.
    #[inline(always)]
    fn branch_off(&mut self, old_root: Root, key: &[u8]) -> Option<(Option<NodeId>, NodeId)> {
        let Some((_, previous_key)) = self.end else { return Some((None, old_root.0?)) };
        let split_bit = find_divergence(previous_key, key);
        let left = self.finish_steps(split_bit + 1)?;
        let Some(step) = self.steps.last_mut().filter(|step| step.split_bit == split_bit) else {
            let slot = self.nodes.allocate_inner();
            self.steps.push(Step { slot, split_bit, side: 1, sibling: left, old_parent: None });
            return None;
        };
        step.side = 1;
        let right = std::mem::replace(&mut step.sibling, left).id;
        // The old version still refers to `right`.
        self.nodes.subtract_reference(right);
        Some((step.old_parent, right))
    }

    /// Extends the path through the old subtree `id`. `divergence` is the first bit in which `key` differs
    /// from its nearest leaf there.
    #[inline(always)]
    fn copy_path(
        &mut self,
        mut old_parent: Option<NodeId>,
        mut id: NodeId,
        key: &[u8],
        divergence: BitIndex,
    ) {
        while let Some(inner) = self.nodes.get_inner(id).filter(|inner| inner.split_bit() < divergence) {
            let split_bit = inner.split_bit();
            let side = get_bit(key, split_bit);
            let (child, sibling) = (inner.children[side], inner.children[1 - side]);
            let (old_id, slot) = self.nodes.vacate_inner(old_parent, id);
            (old_parent, id) = (Some(old_id), child);
            let sibling = Subtree::from_hashed(self.nodes.retain(sibling));
            self.steps.push(Step { slot, split_bit, side: side as u32, sibling, old_parent });
        }
        if divergence == NO_DIVERGENCE {
            return self.nodes.vacate_leaf(old_parent, id);
        }
        let (slot, sibling) = (self.nodes.allocate_inner(), Subtree::from_hashed(self.nodes.retain(id)));
        let side = get_bit(key, divergence) as u32;
        self.steps.push(Step { slot, split_bit: divergence, side, sibling, old_parent });
    }

    /// Creates the nodes of the steps that split at `min_split_bit` or later, and returns the topmost one.
    fn finish_steps(&mut self, min_split_bit: BitIndex) -> Option<Subtree> {
        let (leaf, key) = self.end?;
        let steps = std::iter::from_fn(|| self.steps.pop_if(|step| step.split_bit >= min_split_bit));
        Some(self.dirty.create_path(self.nodes, Subtree::from_hashed(leaf), key, steps))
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
    order.into_iter().map(|(_, key, Reverse(index))| Change { key, leaf: updates[index].1 }).collect()
}
