//! New inner nodes that still need their hash.

use super::nodes::{NodeId, Nodes};
use crate::hashing::{Child, ChildHash, NodeHasher, PendingHash};
use crate::key_bits::BitIndex;
use crate::{Hash, Summary};

/// One owned reference to a node whose hash may be pending.
#[derive(Clone, Copy)]
pub(super) struct Subtree {
    pub id: NodeId,
    /// Valid until the next [`DirtyNodes::hash_nodes`].
    pending_hash: Option<PendingHash>,
}

/// An inner node of a new version that waits for its child on a path.
pub(super) struct Step {
    pub slot: NodeId,
    pub split_bit: BitIndex,
    /// The side on which the path continues.
    pub side: u32,
    pub sibling: Subtree,
    /// The parent of `sibling` in the old version.
    pub old_parent: Option<NodeId>,
}

#[derive(Default)]
pub(super) struct DirtyNodes {
    hasher: NodeHasher,
    nodes: Vec<(NodeId, PendingHash)>,
}

impl Subtree {
    /// Wraps a leaf, or an inner node that has its hash.
    pub fn from_hashed(id: NodeId) -> Self {
        Self { id, pending_hash: None }
    }
}

impl DirtyNodes {
    pub fn node_count(&self) -> usize {
        self.nodes.len()
    }

    /// Creates the ancestors of `subtree`, from the bottom, schedules their hashes and returns the topmost one.
    /// `key` has their prefixes.
    #[inline(never)]
    pub fn create_path(
        &mut self,
        nodes: &mut Nodes,
        mut subtree: Subtree,
        key: &[u8],
        steps: impl Iterator<Item = Step>,
    ) -> Subtree {
        let (child, mut height) = self.describe_child(nodes, subtree);
        let mut summary = child.summary;
        let mut known_hash = Hash::default();
        match child.hash {
            ChildHash::Known(hash) => known_hash = *hash,
            ChildHash::Pending(pending_hash) => subtree.pending_hash = Some(pending_hash),
        }
        for Step { slot, split_bit, side, sibling, .. } in steps {
            let (sibling_child, sibling_height) = self.describe_child(nodes, sibling);
            let hash = subtree.pending_hash.map_or(ChildHash::Known(&known_hash), ChildHash::Pending);
            let children = [Child { hash, summary }, sibling_child];
            let pending_hash = self.hasher.add_inner(key, split_bit, children, side as usize);
            (summary, height) = (summary.combine(sibling_child.summary), 1 + height.max(sibling_height));
            let ids = std::hint::select_unpredictable(
                side == 0,
                [subtree.id, sibling.id],
                [sibling.id, subtree.id],
            );
            nodes.write_inner(slot, split_bit, ids, summary, height);
            self.nodes.push((slot, pending_hash));
            subtree = Subtree { id: slot, pending_hash: Some(pending_hash) };
        }
        subtree
    }

    /// Hashes all scheduled nodes.
    pub fn hash_nodes(&mut self, nodes: &mut Nodes) {
        self.hasher.hash_nodes();
        for (id, pending_hash) in self.nodes.drain(..) {
            nodes.set_hash(id, self.hasher.get_hash(pending_hash));
        }
        self.hasher.clear();
    }

    /// Returns what a parent commits to for `subtree`, and its height.
    #[inline(always)]
    fn describe_child<'a>(&mut self, nodes: &'a Nodes, subtree: Subtree) -> (Child<'a>, usize) {
        let Some(inner) = nodes.get_inner(subtree.id) else {
            std::hint::cold_path();
            let leaf = nodes.get_leaf(subtree.id);
            let hash = ChildHash::Pending(
                subtree
                    .pending_hash
                    .unwrap_or_else(|| self.hasher.add_leaf(nodes.get_key(subtree.id), &leaf)),
            );
            return (Child { hash, summary: Summary::from(&leaf).pack() }, 0);
        };
        let hash = subtree.pending_hash.map_or(ChildHash::Known(&inner.commitment.hash), ChildHash::Pending);
        (Child { hash, summary: inner.commitment.summary }, inner.height())
    }
}
