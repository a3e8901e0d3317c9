//! Proof generation. It copies cached hashes, and computes only those of pruned leaves.

use super::Proof;
use super::encoding::Encoder;
use super::page::{Edge, is_page_full};
use crate::forest::descent::MAX_PREFETCHED_LEAVES;
use crate::forest::nodes::{NodeId, Nodes};
use crate::hashing::BatchHasher;
use crate::key_bits::get_bit;
use crate::{Forest, Hash, Query, Root, Summary};

/// Holds a point proof of a large tree without reallocation.
const INITIAL_CAPACITY: usize = 1536;

impl Forest {
    /// Returns the proof of the first page of `query`'s answer in version `root`.
    pub fn prove(&self, root: Root, query: &Query) -> Proof {
        self.prove_with_locations(root, query).0
    }

    /// Like [`Self::prove`], and also returns the `location` of each entry of the page, in key order.
    pub fn prove_with_locations(&self, root: Root, query: &Query) -> (Proof, Vec<u64>) {
        let mut prover = Prover {
            nodes: &self.nodes,
            query,
            encoder: Encoder { bytes: Vec::with_capacity(INITIAL_CAPACITY) },
            locations: Vec::new(),
            needs_prefetch: query.limit > 1,
            leaf_hasher: BatchHasher::default(),
            leaf_hash_offsets: Vec::new(),
        };
        match root.0 {
            Some(id) => prover.write_subtree(id, Edge::for_top_node(&query.range), None),
            None => prover.encoder.write_pruned(&Summary::default(), &Hash::default()),
        }
        let mut bytes = prover.encoder.bytes;
        for (&offset, hash) in prover.leaf_hash_offsets.iter().zip(prover.leaf_hasher.hash_batch()) {
            bytes[offset..][..hash.len()].copy_from_slice(hash);
        }
        (Proof(bytes), prover.locations)
    }
}

struct Prover<'a> {
    nodes: &'a Nodes,
    query: &'a Query,
    encoder: Encoder,
    /// One per entry of the page.
    locations: Vec<u64>,
    /// False for a single entry, and within a subtree that is already prefetched.
    needs_prefetch: bool,
    /// Pruned leaves are hashed together at the end and written at `leaf_hash_offsets`.
    leaf_hasher: BatchHasher,
    leaf_hash_offsets: Vec<usize>,
}

impl<'a> Prover<'a> {
    /// `known_key` is a key under `id`, if an ancestor already found one.
    fn write_subtree(&mut self, id: NodeId, edge: Edge, known_key: Option<&'a [u8]>) {
        let summary = self.nodes.get_summary(id);
        if edge.is_outside_range
            || self.query.excludes_summary(&summary)
            || is_page_full(self.query, self.locations.len(), self.encoder.bytes.len())
        {
            return self.write_pruned(id, &summary);
        }
        let Some(inner) = self.nodes.get_inner(id) else {
            let (key, leaf) = (self.nodes.get_key(id), self.nodes.get_leaf(id));
            if self.query.range.contains(key) {
                self.locations.push(leaf.location);
            }
            return self.encoder.write_leaf(edge, key, &leaf);
        };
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
        let key_side = get_bit(key, split_bit);
        for (side, child_edge) in edge.split(&self.query.range, key, split_bit).into_iter().enumerate() {
            self.write_subtree(inner.children[side], child_edge, (side == key_side).then_some(key));
        }
        self.needs_prefetch = needs_prefetch;
    }

    fn write_pruned(&mut self, id: NodeId, summary: &Summary) {
        if let Some(inner) = self.nodes.get_inner(id) {
            return self.encoder.write_pruned(summary, &inner.commitment.hash);
        }
        self.encoder.write_pruned(summary, &Hash::default());
        self.leaf_hasher.add_leaf(self.nodes.get_key(id), &self.nodes.get_leaf(id));
        self.leaf_hash_offsets.push(self.encoder.bytes.len() - size_of::<Hash>());
    }
}
