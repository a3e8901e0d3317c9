//! New inner nodes that still need their hash.
//!
//! They are grouped by level: a node's level is above that of its unhashed children. The nodes of one
//! level are independent, so they are hashed in SIMD batches.

use super::nodes::{NodeId, Nodes};
use crate::Summary;
use crate::hashing::{BatchHasher, Commitment};
use crate::key_bits::BitIndex;

/// Keeps the preimages of one batch in the L1 cache.
const BATCH_NODE_COUNT: usize = 64;

/// One owned reference to a node whose hash may be pending.
#[derive(Clone, Copy)]
pub(super) struct Subtree {
    pub id: NodeId,
    /// The lowest level at which a parent of this node can be hashed.
    parent_level: u32,
}

#[derive(Default)]
pub(super) struct DirtyNodes {
    levels: Vec<Vec<DirtyNode>>,
    level_count: usize,
    node_count: usize,
    hasher: BatchHasher,
    leaf_commitments: Vec<Commitment>,
}

struct DirtyNode {
    id: NodeId,
    /// Identifies a key that has the node's prefix.
    key_index: u32,
}

impl Subtree {
    /// Wraps a leaf, or an inner node that has its hash.
    pub fn from_hashed(id: NodeId) -> Self {
        Self { id, parent_level: 0 }
    }
}

impl DirtyNodes {
    pub fn node_count(&self) -> usize {
        self.node_count
    }

    /// Creates the parent of `children` and schedules its hash.
    #[inline]
    pub fn join_children(
        &mut self,
        nodes: &mut Nodes,
        split_bit: BitIndex,
        children: [Subtree; 2],
        key_index: u32,
    ) -> Subtree {
        let id = nodes.create_inner(split_bit, [children[0].id, children[1].id]);
        let level = children[0].parent_level.max(children[1].parent_level);
        self.level_count = self.level_count.max(level as usize + 1);
        if self.levels.len() < self.level_count {
            self.levels.resize_with(self.level_count, Vec::new);
        }
        self.levels[level as usize].push(DirtyNode { id, key_index });
        self.node_count += 1;
        Subtree { id, parent_level: level + 1 }
    }

    /// Hashes all scheduled nodes. `keys` is indexed by the `key_index` of [`Self::join_children`].
    pub fn hash_nodes(&mut self, nodes: &mut Nodes, keys: &[&[u8]]) {
        let mut levels = std::mem::take(&mut self.levels);
        for level in &mut levels[..self.level_count] {
            for batch in level.chunks(BATCH_NODE_COUNT) {
                self.hash_leaf_children(nodes, batch);
                self.hash_parents(nodes, batch, keys);
            }
            level.clear();
        }
        self.levels = levels;
        self.level_count = 0;
        self.node_count = 0;
    }

    fn hash_leaf_children(&mut self, nodes: &Nodes, batch: &[DirtyNode]) {
        self.leaf_commitments.clear();
        for inner in batch.iter().filter_map(|node| nodes.get_inner(node.id)) {
            for &child in inner.children.iter().filter(|child| child.is_leaf()) {
                let leaf = nodes.get_leaf(child);
                self.hasher.add_leaf(nodes.get_key(child), &leaf);
                self.leaf_commitments.push(Commitment::new([0; 32], Summary::from(&leaf)));
            }
        }
        for (commitment, hash) in self.leaf_commitments.iter_mut().zip(self.hasher.hash_batch()) {
            commitment.hash = *hash;
        }
    }

    fn hash_parents(&mut self, nodes: &mut Nodes, batch: &[DirtyNode], keys: &[&[u8]]) {
        let mut leaf_commitments = self.leaf_commitments.iter();
        for node in batch {
            let inner = nodes.get_inner(node.id).expect("only inner nodes are scheduled");
            let mut get_commitment = |child| match nodes.get_inner(child) {
                Some(child) => &child.commitment,
                None => leaf_commitments.next().expect("every leaf child was hashed"),
            };
            let children = [get_commitment(inner.children[0]), get_commitment(inner.children[1])];
            self.hasher.add_inner(keys[node.key_index as usize], inner.split_bit(), children);
        }
        for (node, hash) in batch.iter().zip(self.hasher.hash_batch()) {
            nodes.set_hash(node.id, hash);
        }
    }
}
