//! An append-only Merkle log, for a shard's heads and for the records of one commit.
//!
//! The left subtree of every node is the largest perfect tree that leaves the right one non-empty.
//! The root hash commits to the size. Index and size fix the shape of a path, so an inner node cannot
//! pass as a leaf, and leaves enter the tree unhashed.

use std::fmt;
use std::ops::Range;

use crate::hashing::compression::hash_blocks;
use crate::{Hash, ProofError};

const NODE_KEY: &[u8; 32] = b"jesper merkle log node, format 1";
const ROOT_KEY: &[u8; 32] = b"jesper merkle log root, format 1";

/// A list of hashes in memory, with inclusion proofs.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct MerkleLog(PerfectSubtrees);

/// The hashes of all aligned perfect subtrees over a list of leaves, in post-order.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct PerfectSubtrees {
    nodes: Vec<Hash>,
    leaf_count: u64,
}

/// Checks that `leaf` is at `index` in the log that has `size` leaves and the root hash `root`.
pub fn verify_inclusion(
    leaf: &Hash,
    index: u64,
    size: u64,
    path: &[Hash],
    root: &Hash,
) -> Result<(), ProofError> {
    if compute_root(leaf, index, size, path)? == *root { Ok(()) } else { Err(ProofError::RootMismatch) }
}

/// Returns the root hash that `path` leads to. The caller must authenticate the result.
pub fn compute_root(leaf: &Hash, index: u64, size: u64, path: &[Hash]) -> Result<Hash, ProofError> {
    if index >= size {
        return Err(ProofError::IndexOutOfRange { index, size });
    }
    let expected = list_siblings(index, size).count();
    if path.len() != expected {
        return Err(ProofError::WrongPathLength { expected, actual: path.len() });
    }
    let top = list_siblings(index, size).zip(path).fold(*leaf, |hash, (leaves, sibling)| {
        if leaves.start < index { hash_node(sibling, &hash) } else { hash_node(&hash, sibling) }
    });
    Ok(hash_root(size, &top))
}

/// Returns the root hash at `size` of a log in the caller's storage.
///
/// `get_perfect_subtree(height, start)` must return the hash of the `2^height` leaves from index `start`.
pub fn compute_root_with(size: u64, mut get_perfect_subtree: impl FnMut(u32, u64) -> Hash) -> Hash {
    hash_root(
        size,
        &if size == 0 { Hash::default() } else { hash_subtree(0..size, &mut get_perfect_subtree) },
    )
}

/// Returns the sibling hashes from leaf `index` up to the root at `size`; none unless `index < size`.
///
/// `get_perfect_subtree` is as in [`compute_root_with`].
pub fn prove_inclusion_with(
    index: u64,
    size: u64,
    mut get_perfect_subtree: impl FnMut(u32, u64) -> Hash,
) -> Vec<Hash> {
    if index >= size {
        return Vec::new();
    }
    let mut path = Vec::with_capacity(list_siblings(index, size).count());
    path.extend(list_siblings(index, size).map(|leaves| hash_subtree(leaves, &mut get_perfect_subtree)));
    path
}

/// Returns the hash of an inner node of a log.
pub fn hash_node(left: &Hash, right: &Hash) -> Hash {
    hash_blocks(NODE_KEY, [*left, *right].as_flattened().as_chunks().0)
}

impl MerkleLog {
    pub fn new() -> Self {
        Self::default()
    }

    pub fn len(&self) -> u64 {
        self.0.leaf_count
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn push(&mut self, leaf: Hash) {
        self.0.push(leaf);
    }

    /// Keeps at most the first `size` leaves.
    pub fn truncate(&mut self, size: u64) {
        self.0.truncate(size);
    }

    pub fn get_leaf(&self, index: u64) -> Option<Hash> {
        (index < self.len()).then(|| self.0.get_node(0, index))
    }

    pub fn get_root(&self) -> Hash {
        self.get_root_at(self.len())
    }

    /// Returns the root hash that the log had with `size` leaves.
    ///
    /// # Panics
    /// If `size` exceeds the length.
    pub fn get_root_at(&self, size: u64) -> Hash {
        assert!(size <= self.len(), "size {size} exceeds the log length {}", self.len());
        compute_root_with(size, |height, start| self.0.get_node(height, start >> height))
    }

    /// Returns the sibling hashes from leaf `index` up to the root at `size`; none unless
    /// `index < size <= len()`.
    pub fn prove_inclusion(&self, index: u64, size: u64) -> Vec<Hash> {
        if size > self.len() {
            return Vec::new();
        }
        prove_inclusion_with(index, size, |height, start| self.0.get_node(height, start >> height))
    }
}

impl FromIterator<Hash> for MerkleLog {
    fn from_iter<I: IntoIterator<Item = Hash>>(leaves: I) -> Self {
        Self(leaves.into_iter().collect())
    }
}

impl PerfectSubtrees {
    pub fn leaf_count(&self) -> u64 {
        self.leaf_count
    }

    pub fn push(&mut self, mut hash: Hash) {
        self.nodes.push(hash);
        for height in 0..self.leaf_count.trailing_ones() {
            hash = hash_node(&self.get_node(height, (self.leaf_count >> height) - 1), &hash);
            self.nodes.push(hash);
        }
        self.leaf_count += 1;
    }

    /// Keeps at most the first `leaf_count` leaves.
    pub fn truncate(&mut self, leaf_count: u64) {
        self.leaf_count = self.leaf_count.min(leaf_count);
        self.nodes.truncate(count_nodes(self.leaf_count));
    }

    /// Returns the hash of the `2^height` leaves from leaf `index << height`, which must all exist.
    pub fn get_node(&self, height: u32, index: u64) -> Hash {
        let last_leaf_index = ((index + 1) << height) - 1;
        self.nodes[count_nodes(last_leaf_index) + height as usize]
    }

    pub fn list_nodes(&self, height: u32) -> impl Iterator<Item = Hash> {
        (0..self.leaf_count >> height).map(move |index| self.get_node(height, index))
    }
}

impl FromIterator<Hash> for PerfectSubtrees {
    fn from_iter<I: IntoIterator<Item = Hash>>(leaves: I) -> Self {
        let mut subtrees = Self::default();
        leaves.into_iter().for_each(|leaf| subtrees.push(leaf));
        subtrees
    }
}

impl fmt::Debug for PerfectSubtrees {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} leaves", self.leaf_count)
    }
}

fn count_nodes(leaf_count: u64) -> usize {
    2 * leaf_count as usize - leaf_count.count_ones() as usize
}

/// Returns the leaves under each sibling on the path from leaf `index` to the top. Needs `index < size`.
fn list_siblings(index: u64, size: u64) -> impl Iterator<Item = Range<u64>> {
    (0..u64::BITS - (size - 1).leading_zeros()).filter_map(move |height| {
        let start = (index >> height ^ 1) << height;
        (start < size).then(|| start..size.min(start.saturating_add(1 << height)))
    })
}

fn hash_root(size: u64, top: &Hash) -> Hash {
    let mut preimage = [0; 40];
    preimage[..8].copy_from_slice(&size.to_le_bytes());
    preimage[8..].copy_from_slice(top);
    blake3::keyed_hash(ROOT_KEY, &preimage).into()
}

fn hash_subtree(leaves: Range<u64>, get_perfect_subtree: &mut impl FnMut(u32, u64) -> Hash) -> Hash {
    let height = (leaves.end - leaves.start).ilog2();
    let left = get_perfect_subtree(height, leaves.start);
    let right_leaves = leaves.start + (1 << height)..leaves.end;
    if right_leaves.is_empty() {
        left
    } else {
        hash_node(&left, &hash_subtree(right_leaves, get_perfect_subtree))
    }
}
