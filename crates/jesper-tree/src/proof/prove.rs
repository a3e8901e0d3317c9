//! Proof generation. It copies cached hashes, and computes only those of pruned leaves.

use super::Proof;
use super::encoding::Encoder;
use super::page::{Edge, is_page_full};
use crate::forest::descent::MAX_PREFETCHED_LEAVES;
use crate::forest::nodes::{Inner, NodeId, Nodes};
use crate::hashing::{NodeHasher, PendingHash};
use crate::key_bits::get_bit;
use crate::{Forest, Hash, Query, Root, Summary};

impl Forest {
    /// Returns the proof of the first page of `query`'s answer in version `root`.
    pub fn prove(&self, root: Root, query: &Query) -> Proof {
        self.prove_with_locations(root, query).0
    }

    /// Like [`Self::prove`], and also returns the `location` of each entry of the page, in key order.
    pub fn prove_with_locations(&self, root: Root, query: &Query) -> (Proof, Vec<u64>) {
        let summary = self.get_summary(root);
        let mut prover = Prover {
            nodes: &self.nodes,
            query,
            encoder: Encoder::new(&query.range.start),
            top_sequence: summary.max_sequence,
            locations: Vec::new(),
            needs_prefetch: query.limit > 1,
            leaf_hasher: NodeHasher::default(),
            leaf_hash_offsets: Vec::new(),
        };
        prover.encoder.bits.write_top_summary(&summary);
        match root.0 {
            Some(id) => prover.write_subtree(id, &summary, &Edge::for_top_node(&query.range), None),
            None => _ = prover.encoder.write_pruned(&Hash::default()),
        }
        let mut bytes = prover.encoder.into_bytes();
        prover.leaf_hasher.hash_nodes();
        for (pending_hash, offset) in prover.leaf_hash_offsets {
            let hash = prover.leaf_hasher.get_hash(pending_hash);
            bytes[offset..][..hash.len()].copy_from_slice(hash);
        }
        (Proof(bytes), prover.locations)
    }
}

struct Prover<'a> {
    nodes: &'a Nodes,
    query: &'a Query,
    encoder: Encoder<'a>,
    top_sequence: u64,
    /// One per entry of the page.
    locations: Vec<u64>,
    /// False for a single entry, and within a subtree that is already prefetched.
    needs_prefetch: bool,
    /// Pruned leaves are hashed together at the end and written at `leaf_hash_offsets`.
    leaf_hasher: NodeHasher,
    leaf_hash_offsets: Vec<(PendingHash, usize)>,
}

impl<'a> Prover<'a> {
    /// `known_key` is a key under `id`, if an ancestor already found one.
    #[inline(always)]
    fn write_subtree(&mut self, id: NodeId, summary: &Summary, edge: &Edge, known_key: Option<&'a [u8]>) {
        if edge.is_outside_range
            || self.query.excludes_summary(summary)
            || is_page_full(self.query, self.locations.len(), self.encoder.get_offset())
        {
            return self.write_pruned(id);
        }
        let Some(inner) = self.nodes.get_inner(id) else {
            let (key, leaf) = (self.nodes.get_key(id), self.nodes.get_leaf(id));
            if matches!(edge.get_bounds(&self.query.range), [None, None]) || self.query.range.contains(key) {
                self.locations.push(leaf.location);
            }
            return self.encoder.write_leaf(edge, key, &leaf.digest);
        };
        self.write_inner(id, inner, summary, edge, known_key);
    }

    fn write_inner(
        &mut self,
        id: NodeId,
        inner: &Inner,
        summary: &Summary,
        edge: &Edge,
        known_key: Option<&'a [u8]>,
    ) {
        let needs_prefetch = self.needs_prefetch;
        if needs_prefetch && summary.leaf_count <= MAX_PREFETCHED_LEAVES {
            self.nodes.prefetch_subtree(id, |summary| self.query.excludes_summary(summary));
            self.needs_prefetch = false;
        }
        let key = known_key.unwrap_or_else(|| {
            // This descent also prefetches the nodes that the proof opens next.
            let [start, _] = edge.get_bounds(&self.query.range);
            self.nodes.get_key(self.nodes.find_nearest_leaf(id, start.unwrap_or_default()))
        });
        let split_bit = inner.split_bit();
        self.encoder.write_inner(edge, key, split_bit);
        let summaries =
            [self.nodes.get_summary(inner.children[0]), self.nodes.get_summary(inner.children[1])];
        self.encoder.bits.write_child_summaries(summary, &summaries, self.top_sequence);
        let key_side = get_bit(key, split_bit);
        let [left_edge, right_edge] = edge.split(&self.query.range, key, split_bit);
        self.write_subtree(inner.children[0], &summaries[0], &left_edge, (key_side == 0).then_some(key));
        self.write_subtree(inner.children[1], &summaries[1], &right_edge, (key_side == 1).then_some(key));
        self.needs_prefetch = needs_prefetch;
    }

    fn write_pruned(&mut self, id: NodeId) {
        if let Some(inner) = self.nodes.get_inner(id) {
            self.encoder.write_pruned(&inner.commitment.hash);
            return;
        }
        let pending_hash = self.leaf_hasher.add_leaf(self.nodes.get_key(id), &self.nodes.get_leaf(id));
        self.leaf_hash_offsets.push((pending_hash, self.encoder.write_pruned(&Hash::default())));
    }
}
