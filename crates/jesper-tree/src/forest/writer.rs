//! The summaries and hashes of dirty nodes, which are computed and stored from the last node back.
//!
//! Consecutive nodes that are independent and have preimages of one length go straight into SIMD lanes. The others go through
//! a [`NodeHasher`], which costs more per node but handles dependencies and preimages of any length.

use std::hint::select_unpredictable;

use super::dirty::{Change, DirtyNode};
use super::nodes::{Inner, NodeId, Nodes};
use crate::hashing::compression::{LANE_COUNT, MAX_LANE_BLOCKS};
use crate::hashing::{
    Child, ChildHash, Commitment, InnerLanes, MIN_BLOCK_COUNT, NodeHasher, PendingHash, count_inner_blocks,
};
use crate::{Hash, Summary};

/// Fewer nodes than this do not repay an early end of the [`NodeHasher`]'s batch.
const MIN_LANE_NODES: usize = 3;
/// Bounds the [`NodeHasher`]'s buffers, so that they usually stay in the L2 cache.
const MAX_SCHEDULED_NODES: usize = 512;

#[derive(Default)]
pub(super) struct NodeWriter {
    /// The leaves among the children of the dirty nodes, each with its index among those children.
    leaf_ids: Vec<(NodeId, u32)>,
    /// The commitments of the leaves whose parents are not stored yet, as nodes of height 0. Leaves store no hash.
    leaves: Vec<Inner>,
    lanes: InnerLanes,
    hasher: NodeHasher,
    /// The contents of `hasher`: its leaves, until [`Self::hash_scheduled`] replaces them with its inner nodes.
    pending_hashes: Vec<PendingHash>,
    /// For each node that waits for `hasher`, its children that are in it.
    pending_children: Vec<[Option<PendingHash>; 2]>,
}

impl NodeWriter {
    /// Fills the slots of the nodes of `dirty` from `first_index` on.
    pub fn write_nodes(
        &mut self,
        nodes: &mut Nodes,
        changes: &[Change],
        dirty: &[DirtyNode],
        first_index: usize,
    ) {
        self.add_leaves(nodes, &dirty[first_index..]);
        if dirty[first_index].get_change_indices().len() < MIN_LANE_NODES {
            return self.hash_scheduled(nodes, changes, dirty, first_index);
        }
        self.hash_leaves();
        // The nodes from `end` to `written_start` wait for the hasher.
        let (mut end, mut written_start) = (dirty.len(), dirty.len());
        while end > first_index {
            let start = find_run_start(&dirty[..end], first_index);
            let run = &dirty[start..end];
            if let Some(block_count) = get_lane_block_count(run) {
                if end < written_start {
                    self.hash_scheduled(nodes, changes, &dirty[..written_start], end);
                }
                // The next run's nodes reach the L1 cache while this one is hashed.
                for node in &dirty[start.saturating_sub(LANE_COUNT).max(first_index)..start] {
                    node.children.iter().for_each(|&child| nodes.prefetch_header(child));
                }
                // The usual length is a constant, which removes its branches from the loop.
                match block_count {
                    MIN_BLOCK_COUNT => self.hash_run(nodes, changes, run, MIN_BLOCK_COUNT),
                    _ => self.hash_run(nodes, changes, run, block_count),
                }
                written_start = start;
            } else if written_start - start >= MAX_SCHEDULED_NODES {
                self.hash_scheduled(nodes, changes, &dirty[..written_start], start);
                written_start = start;
            }
            end = start;
        }
        self.hash_scheduled(nodes, changes, &dirty[..written_start], first_index);
    }

    /// Adds the leaves among the children of `parents` to `leaves` and to the hasher.
    #[inline(never)]
    fn add_leaves(&mut self, nodes: &Nodes, parents: &[DirtyNode]) {
        self.leaf_ids.resize(self.leaf_ids.len().max(2 * parents.len()), Default::default());
        let (leaf_ids, mut leaf_count) = (self.leaf_ids.as_mut_slice(), 0);
        for (offset, parent) in parents.iter().enumerate() {
            for (side, &id) in parent.children.iter().enumerate() {
                leaf_ids[leaf_count] = (id, (2 * offset + side) as u32);
                leaf_count += usize::from(id.is_leaf());
            }
        }
        for &(id, _) in &leaf_ids[..leaf_count] {
            let leaf = nodes.get_leaf(id);
            self.pending_hashes.push(self.hasher.add_leaf(nodes.get_key(id), &leaf));
            self.leaves.push(Inner::from_commitment(Commitment::new(Hash::default(), Summary::from(&leaf))));
        }
    }

    fn hash_leaves(&mut self) {
        self.hasher.hash_nodes();
        for (leaf, pending_hash) in self.leaves.iter_mut().zip(self.pending_hashes.drain(..)) {
            leaf.commitment.hash = *self.hasher.get_hash(pending_hash);
        }
        self.hasher.clear();
    }

    #[inline(always)]
    fn hash_run(&mut self, nodes: &mut Nodes, changes: &[Change], run: &[DirtyNode], block_count: usize) {
        let mut leaves = self.leaves.as_slice();
        for (lane, node) in run.iter().enumerate().rev() {
            let [left, right] = node.take_children(nodes, &mut leaves);
            let Change { key, key_head, .. } = &changes[node.get_change_indices().start];
            self.lanes.write_lane(
                lane,
                block_count,
                (key, key_head),
                node.get_split_bit(),
                [&left.commitment, &right.commitment],
            );
            let (summary, height) = left.combine(right);
            nodes.write_inner(node.slot, node.get_split_bit(), node.children, summary, height);
        }
        self.leaves.truncate(leaves.len());
        for (node, hash) in run.iter().zip(&self.lanes.hash_lanes(run.len(), block_count)) {
            nodes.set_hash(node.slot, hash);
        }
    }

    /// Stores the nodes of `dirty` from `first_index` on through the [`NodeHasher`].
    fn hash_scheduled(
        &mut self,
        nodes: &mut Nodes,
        changes: &[Change],
        dirty: &[DirtyNode],
        first_index: usize,
    ) {
        let (dirty, mut leaves) = (&dirty[first_index..], self.leaves.as_slice());
        self.pending_children.clear();
        self.pending_children.resize(dirty.len(), [None; 2]);
        for (pending_hash, &(_, index)) in self.pending_hashes.drain(..).zip(&self.leaf_ids) {
            self.pending_children.as_flattened_mut()[index as usize] = Some(pending_hash);
        }
        for (offset, node) in dirty.iter().enumerate().rev() {
            let [left, right] = node.take_children(nodes, &mut leaves);
            // The changed child of a path comes first, which keeps the hasher's branches predictable.
            let first_side = usize::from(node.side % 2);
            let get_child = |side: usize| {
                let Commitment { ref hash, summary } =
                    select_unpredictable(side == 0, left, right).commitment;
                let pending_hash = self.pending_children[offset][side];
                Child { hash: pending_hash.map_or(ChildHash::Known(hash), ChildHash::Pending), summary }
            };
            let children = [get_child(first_side), get_child(1 - first_side)];
            let key = changes[node.get_change_indices().start].key;
            let pending_hash = self.hasher.add_inner(key, node.get_split_bit(), children, first_side);
            if let Some(parent_offset) = node.link.get_parent_index().checked_sub(first_index) {
                self.pending_children[parent_offset][node.link.get_side()] = Some(pending_hash);
            }
            self.pending_hashes.push(pending_hash);
            let (summary, height) = left.combine(right);
            nodes.write_inner(node.slot, node.get_split_bit(), node.children, summary, height);
        }
        self.leaves.truncate(leaves.len());
        self.hasher.hash_nodes();
        for (node, pending_hash) in dirty.iter().rev().zip(self.pending_hashes.drain(..)) {
            nodes.set_hash(node.slot, self.hasher.get_hash(pending_hash));
        }
        self.hasher.clear();
    }
}

impl DirtyNode {
    /// Returns the children. Those that are leaves are removed from the end of `leaves`.
    #[inline(always)]
    fn take_children<'a, 'b: 'a>(&self, nodes: &'a Nodes, leaves: &mut &'b [Inner]) -> [&'a Inner; 2] {
        let mut take_child = |id: NodeId| {
            let leaf_index = leaves.len() - usize::from(id.is_leaf());
            let (array, index) =
                select_unpredictable(id.is_leaf(), (*leaves, leaf_index), nodes.locate_inner(id));
            *leaves = &leaves[..leaf_index];
            &array[index]
        };
        let right = take_child(self.children[1]);
        [take_child(self.children[0]), right]
    }
}

/// Returns the start of the longest run at the end of `dirty` that fits the lanes and has no node with its parent.
#[inline(always)]
fn find_run_start(dirty: &[DirtyNode], first_index: usize) -> usize {
    let (mut start, mut min_start) = (dirty.len(), dirty.len().saturating_sub(LANE_COUNT).max(first_index));
    while start > min_start {
        start -= 1;
        min_start = min_start.max(dirty[start].link.get_parent_index() + 1);
    }
    start
}

/// Returns the length of the preimages of `run`, if it can go straight into the lanes.
#[inline(always)]
fn get_lane_block_count(run: &[DirtyNode]) -> Option<usize> {
    let split_bits = run.iter().map(DirtyNode::get_split_bit);
    let [shortest, longest] = [split_bits.clone().min()?, split_bits.max()?].map(count_inner_blocks);
    (run.len() >= MIN_LANE_NODES && shortest == longest && longest <= MAX_LANE_BLOCKS).then_some(longest)
}
