//! The one verifier of tree proofs.
//!
//! A top-down pass checks the structure: each opened node lies inside its parent's range, and a node
//! is pruned exactly if the query excludes it or the page is full. A bottom-up pass then recomputes
//! the root hash. Nothing is returned before both succeed.

use std::ops::Range;

use super::encoding::Decoder;
use super::page::{Edge, is_page_full};
use super::{MAX_PROOF_BYTES, Proof};
use crate::hashing::{Child, ChildHash, Commitment, NodeHasher, PendingHash, hash_root};
use crate::key_bits::{find_divergence, get_bit, get_smallest_key};
use crate::{Hash, Leaf, MAX_DEPTH, ProofError, Query, Summary};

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
    let mut decoder = Decoder::new(bytes, &query.range.start)?;
    let summary = decoder.bits.read_top_summary()?;
    let mut verifier = Verifier {
        query,
        decoder,
        top_sequence: summary.max_sequence,
        entries: Vec::new(),
        resume_key: None,
        key_bytes: Vec::with_capacity(bytes.len()),
        // Every node without children holds a hash, and those outnumber the inner nodes by one.
        hasher: NodeHasher::with_capacity(2 * (bytes.len() / size_of::<Hash>())),
    };
    let top_hash = verifier.read_subtree(&summary, &Edge::for_top_node(&query.range), 0..0)?;
    verifier.decoder.finish_reading()?;
    verifier.hasher.hash_nodes();
    let top_hash = match top_hash {
        ChildHash::Known(hash) => hash,
        ChildHash::Pending(pending_hash) => verifier.hasher.get_hash(pending_hash),
    };
    if hash_root(&Commitment::new(*top_hash, summary)) != *root_hash {
        return Err(ProofError::RootMismatch);
    }
    let resume_key = verifier.resume_key.filter(|key| query.range.end.as_ref().is_none_or(|end| key < end));
    Ok(ProvedRange { entries: verifier.entries, resume_key, summary })
}

struct Verifier<'a> {
    query: &'a Query,
    decoder: Decoder<'a>,
    top_sequence: u64,
    entries: Vec<ProvedEntry>,
    resume_key: Option<Vec<u8>>,
    /// The concatenated prefixes of the current node's ancestors.
    key_bytes: Vec<u8>,
    hasher: NodeHasher,
}

impl<'a> Verifier<'a> {
    /// `summary` is what the parent's hash, or the root hash, commits to for this node.
    #[inline(always)]
    fn read_subtree(
        &mut self,
        summary: &Summary,
        edge: &Edge,
        parent_prefix: Range<usize>,
    ) -> Result<ChildHash<'a>, ProofError> {
        let is_full = is_page_full(self.query, self.entries.len(), self.decoder.get_offset());
        if !self.decoder.read_opening()? {
            self.check_pruned(edge, parent_prefix, summary, is_full)?;
            return self.decoder.read_hash().map(ChildHash::Known);
        }
        if edge.is_outside_range || is_full || self.query.excludes_summary(summary) {
            return Err(ProofError::SurplusNode);
        }
        // Every query excludes an empty tree, so an inner node has at least two leaves.
        let pending_hash = match summary.leaf_count {
            1 => self.open_leaf(summary, edge, parent_prefix)?,
            _ => self.open_inner(summary, edge, parent_prefix)?,
        };
        Ok(ChildHash::Pending(pending_hash))
    }

    /// The completeness rule. The first subtree that is pruned only because the page is full sets the
    /// resume key.
    fn check_pruned(
        &mut self,
        edge: &Edge,
        parent_prefix: Range<usize>,
        summary: &Summary,
        is_full: bool,
    ) -> Result<(), ProofError> {
        if edge.is_outside_range || self.query.excludes_summary(summary) {
            return Ok(());
        }
        let (split_bit, side) = edge.branch.filter(|_| is_full).ok_or(ProofError::Incomplete)?;
        let prefix = &self.key_bytes[parent_prefix];
        self.resume_key.get_or_insert_with(|| get_smallest_key(prefix, split_bit, side.into()));
        Ok(())
    }

    fn open_leaf(
        &mut self,
        summary: &Summary,
        edge: &Edge,
        parent_prefix: Range<usize>,
    ) -> Result<PendingHash, ProofError> {
        let offset = self.copy_shared_bytes(edge, &parent_prefix);
        self.key_bytes.extend_from_slice(self.decoder.read_key_suffix(edge)?);
        self.check_branch(edge, parent_prefix, offset)?;
        let (key, &digest) = (&self.key_bytes[offset..], self.decoder.read_hash()?);
        let leaf @ Leaf { sequence, byte_count, is_live, .. } = Leaf::from_summary(digest, summary);
        // A leaf outside the range only shows where the range's leaves end.
        if self.query.range.contains(key) {
            self.entries.push(ProvedEntry { key: key.to_vec(), digest, sequence, byte_count, is_live });
        }
        let pending_hash = self.hasher.add_leaf(key, &leaf);
        self.key_bytes.truncate(offset);
        Ok(pending_hash)
    }

    fn open_inner(
        &mut self,
        summary: &Summary,
        edge: &Edge,
        parent_prefix: Range<usize>,
    ) -> Result<PendingHash, ProofError> {
        if usize::from(edge.depth) >= MAX_DEPTH {
            return Err(ProofError::TooDeep);
        }
        let offset = self.copy_shared_bytes(edge, &parent_prefix);
        let split_bit = self.decoder.read_prefix(edge, &mut self.key_bytes)?;
        self.check_branch(edge, parent_prefix, offset)?;
        let prefix = offset..self.key_bytes.len();
        let [left, right] = self.decoder.bits.read_child_summaries(summary, self.top_sequence)?;
        let edges = edge.split(&self.query.range, &self.key_bytes[offset..], split_bit);
        let children = [
            Child { hash: self.read_subtree(&left, &edges[0], prefix.clone())?, summary: left.pack() },
            Child { hash: self.read_subtree(&right, &edges[1], prefix)?, summary: right.pack() },
        ];
        let pending_hash = self.hasher.add_inner(&self.key_bytes[offset..], split_bit, children, 0);
        self.key_bytes.truncate(offset);
        Ok(pending_hash)
    }

    /// Starts a node's key or prefix at the end of `key_bytes`, and returns its offset.
    fn copy_shared_bytes(&mut self, edge: &Edge, parent_prefix: &Range<usize>) -> usize {
        let offset = self.key_bytes.len();
        self.key_bytes
            .extend_from_within(parent_prefix.start..parent_prefix.start + edge.get_shared_byte_count());
        offset
    }

    /// Checks that the key or prefix from `offset` of `key_bytes` on lies on its branch.
    #[inline(always)]
    fn check_branch(
        &self,
        edge: &Edge,
        parent_prefix: Range<usize>,
        offset: usize,
    ) -> Result<(), ProofError> {
        let key = &self.key_bytes[offset..];
        if let Some((split_bit, side)) = edge.branch
            && (find_divergence(key, &self.key_bytes[parent_prefix]) < split_bit
                || get_bit(key, split_bit) != usize::from(side))
        {
            return Err(ProofError::OutsideParent);
        }
        Ok(())
    }
}
