//! The one verifier of tree proofs.
//!
//! A top-down pass checks the structure: each opened node lies inside its parent's range, and a node
//! is pruned exactly if the query excludes it or the page is full. A bottom-up pass then recomputes
//! the root hash. Nothing is returned before both succeed.

use super::encoding::{Decoder, MAX_LEAF_COUNT, ProofNode, check_range};
use super::page::{Edge, is_page_full};
use super::{MAX_PROOF_BYTES, Proof};
use crate::hashing::{BatchHasher, Commitment, hash_root};
use crate::key_bits::{BitIndex, find_divergence, get_bit, get_smallest_key};
use crate::{Hash, Leaf, MAX_DEPTH, ProofError, Query, Summary};
use std::ops::Range;

/// A leaf that a proof showed to be in the tree.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct ProvedEntry {
    pub key: Vec<u8>,
    pub digest: Hash,
    pub sequence: u64,
    pub byte_count: u64,
    pub is_live: bool,
}

/// One verified page of a query's answer. Only [`verify_proof`] creates it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ProvedRange {
    entries: Vec<ProvedEntry>,
    resume_key: Option<Vec<u8>>,
    summary: Summary,
}

impl ProvedRange {
    /// All leaves that match the query and precede the resume key, in key order.
    pub fn entries(&self) -> &[ProvedEntry] {
        &self.entries
    }

    pub fn into_entries(self) -> Vec<ProvedEntry> {
        self.entries
    }

    /// The `range.start` of the next page, or `None` if this page covers the whole range.
    ///
    /// It is an arbitrary byte string inside the query's range, greater than its start and than every
    /// entry. A page with fewer than `limit` entries can have one: see [`MAX_PAGE_BYTES`](crate::MAX_PAGE_BYTES).
    pub fn resume_key(&self) -> Option<&[u8]> {
        self.resume_key.as_deref()
    }

    /// The summary of the whole tree.
    pub fn summary(&self) -> Summary {
        self.summary
    }
}

/// Checks that `proof` answers `query` completely in the tree with `root_hash`.
///
/// The caller must take `root_hash` from a certified head, and `query` from its own request.
pub fn verify_proof(root_hash: &Hash, query: &Query, proof: &Proof) -> Result<ProvedRange, ProofError> {
    let bytes = proof.as_bytes();
    if query.limit == 0 {
        return Err(ProofError::ZeroLimit);
    }
    if bytes.len() > MAX_PROOF_BYTES {
        return Err(ProofError::TooLarge { byte_count: bytes.len() });
    }
    let mut verifier = Verifier::new(query, bytes);
    let top = verifier.read_subtree(Edge::for_top_node(&query.range), 0..0)?;
    if !verifier.decoder.remaining.is_empty() {
        return Err(ProofError::TrailingBytes { byte_count: verifier.decoder.remaining.len() });
    }
    verifier.hash_opened_nodes();
    if hash_root(&verifier.commitments[top.index]) != *root_hash {
        return Err(ProofError::RootMismatch);
    }
    let resume_key = verifier.resume_key.filter(|key| query.range.end.as_ref().is_none_or(|end| key < end));
    Ok(ProvedRange { entries: verifier.entries, resume_key, summary: top.summary })
}

struct Verifier<'a> {
    query: &'a Query,
    decoder: Decoder<'a>,
    proof_length: usize,
    entries: Vec<ProvedEntry>,
    resume_key: Option<Vec<u8>>,
    /// The concatenated keys and prefixes of the opened nodes.
    key_bytes: Vec<u8>,
    /// One per node. An opened node gets its hash in `hash_opened_nodes`.
    commitments: Vec<Commitment>,
    /// The index in `commitments` of each leaf that was added to `hasher`.
    leaf_indices: Vec<usize>,
    inners: Vec<OpenedInner>,
    hasher: BatchHasher,
}

struct OpenedInner {
    index: usize,
    child_indices: [usize; 2],
    prefix: Range<usize>,
    split_bit: BitIndex,
    height: u32,
}

struct Subtree {
    /// The index in `commitments`.
    index: usize,
    /// The height within the proof.
    height: u32,
    summary: Summary,
}

impl<'a> Verifier<'a> {
    fn new(query: &'a Query, bytes: &'a [u8]) -> Self {
        // Every node without children holds a hash, and those outnumber the inner nodes by one.
        let max_inner_count = bytes.len() / size_of::<Hash>();
        Self {
            query,
            decoder: Decoder { remaining: bytes },
            proof_length: bytes.len(),
            entries: Vec::new(),
            resume_key: None,
            key_bytes: Vec::with_capacity(bytes.len()),
            commitments: Vec::with_capacity(2 * max_inner_count),
            leaf_indices: Vec::new(),
            inners: Vec::with_capacity(max_inner_count),
            hasher: BatchHasher::default(),
        }
    }

    fn read_subtree(&mut self, edge: Edge, parent_prefix: Range<usize>) -> Result<Subtree, ProofError> {
        let offset = self.proof_length - self.decoder.remaining.len();
        let is_full = is_page_full(self.query, self.entries.len(), offset);
        let subtree = match self.decoder.read_node(edge)? {
            ProofNode::Pruned { hash, summary } => {
                self.check_pruned(edge, parent_prefix, &summary, is_full)?;
                return Ok(self.add_commitment(hash, summary, 0));
            }
            _ if edge.is_outside_range || is_full => return Err(ProofError::SurplusNode),
            ProofNode::Leaf { leaf, suffix } => {
                let key = self.restore_key(edge, parent_prefix, suffix)?;
                self.open_leaf(key, &leaf)
            }
            ProofNode::Inner { split_bit, suffix } => {
                let prefix = self.restore_key(edge, parent_prefix, suffix)?;
                self.open_inner(edge, prefix, split_bit)?
            }
        };
        if self.query.excludes_summary(&subtree.summary) {
            return Err(ProofError::SurplusNode);
        }
        Ok(subtree)
    }

    /// The completeness rule. The first subtree that is pruned only because the page is full sets the
    /// resume key.
    fn check_pruned(
        &mut self,
        edge: Edge,
        parent_prefix: Range<usize>,
        summary: &Summary,
        is_full: bool,
    ) -> Result<(), ProofError> {
        if summary.leaf_count == 0 && edge.branch.is_some() {
            return Err(ProofError::OutOfRange { field: "leaf_count" });
        }
        if edge.is_outside_range || self.query.excludes_summary(summary) {
            return Ok(());
        }
        let (split_bit, side) = edge.branch.filter(|_| is_full).ok_or(ProofError::Incomplete)?;
        let prefix = &self.key_bytes[parent_prefix];
        self.resume_key.get_or_insert_with(|| get_smallest_key(prefix, split_bit, side.into()));
        Ok(())
    }

    /// Appends a node's whole key or prefix to `key_bytes`, and checks that it lies on its branch.
    fn restore_key(
        &mut self,
        edge: Edge,
        parent_prefix: Range<usize>,
        suffix: &[u8],
    ) -> Result<Range<usize>, ProofError> {
        let offset = self.key_bytes.len();
        self.key_bytes
            .extend_from_within(parent_prefix.start..parent_prefix.start + edge.get_shared_byte_count());
        self.key_bytes.extend_from_slice(suffix);
        let key = &self.key_bytes[offset..];
        if let Some((split_bit, side)) = edge.branch
            && (find_divergence(key, &self.key_bytes[parent_prefix]) < split_bit
                || get_bit(key, split_bit) != usize::from(side))
        {
            return Err(ProofError::OutsideParent);
        }
        Ok(offset..self.key_bytes.len())
    }

    fn open_leaf(&mut self, key: Range<usize>, leaf: &Leaf) -> Subtree {
        let key = &self.key_bytes[key];
        self.hasher.add_leaf(key, leaf);
        self.leaf_indices.push(self.commitments.len());
        // A leaf outside the range only shows where the range's leaves end.
        if self.query.range.contains(key) {
            let Leaf { digest, sequence, byte_count, is_live, .. } = *leaf;
            self.entries.push(ProvedEntry { key: key.to_vec(), digest, sequence, byte_count, is_live });
        }
        self.add_commitment(Hash::default(), leaf.into(), 0)
    }

    fn open_inner(
        &mut self,
        edge: Edge,
        prefix: Range<usize>,
        split_bit: BitIndex,
    ) -> Result<Subtree, ProofError> {
        if usize::from(edge.depth) >= MAX_DEPTH {
            return Err(ProofError::TooDeep);
        }
        let [left_edge, right_edge] =
            edge.split(&self.query.range, &self.key_bytes[prefix.clone()], split_bit);
        let left = self.read_subtree(left_edge, prefix.clone())?;
        let right = self.read_subtree(right_edge, prefix.clone())?;
        let summary = left.summary.combine(right.summary);
        check_range("leaf_count", summary.leaf_count, MAX_LEAF_COUNT)?;
        let (index, height) = (self.commitments.len(), 1 + left.height.max(right.height));
        self.inners.push(OpenedInner {
            index,
            child_indices: [left.index, right.index],
            prefix,
            split_bit,
            height,
        });
        Ok(self.add_commitment(Hash::default(), summary, height))
    }

    fn add_commitment(&mut self, hash: Hash, summary: Summary, height: u32) -> Subtree {
        self.commitments.push(Commitment::new(hash, summary));
        Subtree { index: self.commitments.len() - 1, height, summary }
    }

    /// Hashes the leaves, then the inner nodes in batches of equal height.
    fn hash_opened_nodes(&mut self) {
        for (&index, hash) in self.leaf_indices.iter().zip(self.hasher.hash_batch()) {
            self.commitments[index].hash = *hash;
        }
        self.inners.sort_unstable_by_key(|inner| inner.height);
        for level in self.inners.chunk_by(|first, second| first.height == second.height) {
            for inner in level {
                let children = inner.child_indices.map(|index| &self.commitments[index]);
                self.hasher.add_inner(&self.key_bytes[inner.prefix.clone()], inner.split_bit, children);
            }
            for (inner, hash) in level.iter().zip(self.hasher.hash_batch()) {
                self.commitments[inner.index].hash = *hash;
            }
        }
    }
}
