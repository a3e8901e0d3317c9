//! An append-only Merkle log, for a shard's heads and for the records of one commit.
//!
//! The left subtree of every node is the largest perfect tree that leaves the right one non-empty.
//! The root hash commits to the size. Index and size fix the shape of a path, so an inner node cannot
//! pass as a leaf, and leaves enter the tree unhashed.

use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use crate::{Hash, ProofError};

const NODE_KEY: &[u8; 32] = b"jesper merkle log node, format 1";
const ROOT_KEY: &[u8; 32] = b"jesper merkle log root, format 1";

const CHUNK_HEIGHT: u32 = 8;
const CHUNK_LEAF_COUNT: u64 = 1 << CHUNK_HEIGHT;
/// A full chunk recomputes inner nodes below this height, which makes it 40 bytes per leaf, not 64.
const STORED_HEIGHT: u32 = 3;

/// A list of hashes with inclusion proofs. A clone takes O(1) and shares the full chunks.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct MerkleLog {
    full_chunks: Arc<FullChunks>,
    /// The last 1 to [`CHUNK_LEAF_COUNT`] leaves; empty only in an empty log.
    tail: Arc<PerfectSubtrees>,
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

impl MerkleLog {
    pub fn new() -> Self {
        Self::default()
    }

    pub fn len(&self) -> u64 {
        self.get_tail_start() + self.tail.leaf_count
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn push(&mut self, leaf: Hash) {
        if self.tail.leaf_count == CHUNK_LEAF_COUNT {
            let tail = std::mem::take(&mut self.tail);
            let full_chunks = Arc::make_mut(&mut self.full_chunks);
            full_chunks.upper_nodes.push(tail.get_node(CHUNK_HEIGHT, 0));
            full_chunks.chunks.push(Arc::new(Chunk {
                leaves: tail.list_nodes(0).collect(),
                upper_nodes: tail.list_nodes(STORED_HEIGHT).collect(),
            }));
        }
        Arc::make_mut(&mut self.tail).push(leaf);
    }

    /// Keeps the first `size` leaves. Does nothing if the log is not longer than that.
    pub fn truncate(&mut self, size: u64) {
        if size >= self.len() {
            return;
        }
        let tail_index = size.saturating_sub(1) / CHUNK_LEAF_COUNT;
        let tail_length = size - tail_index * CHUNK_LEAF_COUNT;
        let Some(chunk) = self.full_chunks.chunks.get(tail_index as usize) else {
            return Arc::make_mut(&mut self.tail).truncate(tail_length);
        };
        self.tail = Arc::new(chunk.leaves[..tail_length as usize].iter().copied().collect());
        let full_chunks = Arc::make_mut(&mut self.full_chunks);
        full_chunks.chunks.truncate(tail_index as usize);
        full_chunks.upper_nodes.truncate(tail_index);
    }

    pub fn get_leaf(&self, index: u64) -> Option<Hash> {
        (index < self.len()).then(|| self.get_perfect_subtree(0, index))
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
        hash_root(size, &if size == 0 { Hash::default() } else { self.hash_subtree(0..size) })
    }

    /// Returns the sibling hashes from leaf `index` up to the root at `size`.
    ///
    /// Unless `index < size <= len()`, the path is empty and proves nothing.
    pub fn prove_inclusion(&self, index: u64, size: u64) -> Vec<Hash> {
        if index >= size || size > self.len() {
            return Vec::new();
        }
        let mut path = Vec::with_capacity(size.ilog2() as usize + 1);
        path.extend(list_siblings(index, size).map(|leaves| self.hash_subtree(leaves)));
        path
    }

    fn get_tail_start(&self) -> u64 {
        self.full_chunks.chunks.len() as u64 * CHUNK_LEAF_COUNT
    }

    fn hash_subtree(&self, leaves: Range<u64>) -> Hash {
        let height = (leaves.end - leaves.start).ilog2();
        let left = self.get_perfect_subtree(height, leaves.start);
        let right_leaves = leaves.start + (1 << height)..leaves.end;
        if right_leaves.is_empty() { left } else { hash_node(&left, &self.hash_subtree(right_leaves)) }
    }

    /// Returns the hash of the `2^height` leaves from index `start`.
    fn get_perfect_subtree(&self, height: u32, start: u64) -> Hash {
        let tail_start = self.get_tail_start();
        if start >= tail_start {
            return self.tail.get_node(height, (start - tail_start) >> height);
        }
        let chunk = &self.full_chunks.chunks[(start / CHUNK_LEAF_COUNT) as usize];
        let offset = start % CHUNK_LEAF_COUNT;
        match height {
            0 => chunk.leaves[offset as usize],
            STORED_HEIGHT..CHUNK_HEIGHT => {
                chunk.upper_nodes.get_node(height - STORED_HEIGHT, offset >> height)
            }
            CHUNK_HEIGHT.. if start + (1 << height) <= tail_start => {
                self.full_chunks.upper_nodes.get_node(height - CHUNK_HEIGHT, start >> height)
            }
            _ => hash_node(
                &self.get_perfect_subtree(height - 1, start),
                &self.get_perfect_subtree(height - 1, start + (1 << (height - 1))),
            ),
        }
    }
}

impl FromIterator<Hash> for MerkleLog {
    fn from_iter<I: IntoIterator<Item = Hash>>(leaves: I) -> Self {
        let mut log = Self::new();
        leaves.into_iter().for_each(|leaf| log.push(leaf));
        log
    }
}

impl fmt::Debug for MerkleLog {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "MerkleLog({} leaves)", self.len())
    }
}

#[derive(Clone, Default, PartialEq, Eq)]
struct FullChunks {
    chunks: Vec<Arc<Chunk>>,
    /// The nodes from [`CHUNK_HEIGHT`] up.
    upper_nodes: PerfectSubtrees,
}

#[derive(PartialEq, Eq)]
struct Chunk {
    leaves: Box<[Hash]>,
    /// The nodes from [`STORED_HEIGHT`] up.
    upper_nodes: PerfectSubtrees,
}

/// The hashes of all aligned perfect subtrees over a list of leaves, in post-order.
#[derive(Clone, Default, PartialEq, Eq)]
struct PerfectSubtrees {
    nodes: Vec<Hash>,
    leaf_count: u64,
}

impl PerfectSubtrees {
    fn push(&mut self, mut hash: Hash) {
        self.nodes.push(hash);
        for height in 0..self.leaf_count.trailing_ones() {
            hash = hash_node(&self.get_node(height, (self.leaf_count >> height) - 1), &hash);
            self.nodes.push(hash);
        }
        self.leaf_count += 1;
    }

    fn truncate(&mut self, leaf_count: u64) {
        self.nodes.truncate(count_nodes(leaf_count));
        self.leaf_count = leaf_count;
    }

    fn get_node(&self, height: u32, index: u64) -> Hash {
        let last_leaf_index = ((index + 1) << height) - 1;
        self.nodes[count_nodes(last_leaf_index) + height as usize]
    }

    fn list_nodes(&self, height: u32) -> impl Iterator<Item = Hash> {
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

fn hash_node(left: &Hash, right: &Hash) -> Hash {
    blake3::keyed_hash(NODE_KEY, [*left, *right].as_flattened()).into()
}

fn hash_root(size: u64, top: &Hash) -> Hash {
    let mut preimage = [0; 40];
    preimage[..8].copy_from_slice(&size.to_le_bytes());
    preimage[8..].copy_from_slice(top);
    blake3::keyed_hash(ROOT_KEY, &preimage).into()
}
