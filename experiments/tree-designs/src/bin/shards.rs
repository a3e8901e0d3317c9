//! Times the tree calls of a node: many shards in one forest, small commits, retained versions and point proofs.
//!
//! `cargo run --release --bin shards -- --leaves 3000000`; see `journal/tree.md`.

use std::collections::VecDeque;

use clap::Parser;
use jesper_tree::{Forest, Hash, Leaf, Query, Root, verify_proof};
use tree_designs::{Options, derive_key, measure_calls};

const SHARD_LEAF_COUNTS: [u64; 3] = [1_000, 30_000, 1_000_000];
const COMMIT_SIZES: [usize; 3] = [1, 3, 10];
const LOAD_COMMIT_SIZE: u64 = 10;
const RETAINED_VERSION_COUNT: usize = 8;
const CALL_COUNT: usize = 50_000;

struct Node {
    forest: Forest,
    /// The retained versions of each shard, from the oldest.
    shards: Vec<VecDeque<Root>>,
    sequence: u64,
}

fn main() {
    let options = Options::parse();
    for leaf_count in SHARD_LEAF_COUNTS {
        let shard_count = options.leaves.div_ceil(leaf_count) as usize;
        println!("{shard_count} shards of {leaf_count} leaves");
        let mut node = Node::load(shard_count, leaf_count);
        let draw_key = || format_key(rand::random_range(0..leaf_count));
        let draw_shard_indices = || (0..CALL_COUNT).map(|_| rand::random_range(0..shard_count));

        for commit_size in COMMIT_SIZES {
            let draw_keys = || Vec::from_iter((0..commit_size).map(|_| draw_key()));
            let commits: Vec<_> = draw_shard_indices().map(|index| (index, draw_keys())).collect();
            let name = format!("  commit of {commit_size}");
            measure_calls(&name, &commits, |(index, keys)| node.apply_commit(*index, keys));
        }

        let reads = draw_shard_indices().map(|index| (node.get_root(index), Query::point(draw_key())));
        let reads: Vec<_> =
            reads.map(|(root, query)| (root, node.forest.get_root_hash(root), query)).collect();
        measure_calls("  prove", &reads, |(root, _, query)| node.forest.prove(*root, query).as_bytes().len());
        let proofs: Vec<_> = reads.iter().map(|(root, _, query)| node.forest.prove(*root, query)).collect();
        measure_calls("  verify", reads.iter().zip(&proofs), |((_, root_hash, query), proof)| {
            assert_eq!(verify_proof(root_hash, query, proof).unwrap().entries()[0].key, query.range.start);
        });
    }
}

impl Node {
    /// Interleaves small commits of all shards, which scatters each tree over the forest's memory.
    fn load(shard_count: usize, leaf_count: u64) -> Self {
        let mut node =
            Self { forest: Forest::new(), shards: vec![[Root::EMPTY].into(); shard_count], sequence: 0 };
        for start in (0..leaf_count).step_by(LOAD_COMMIT_SIZE as usize) {
            let keys: Vec<_> = (start..start + LOAD_COMMIT_SIZE).map(format_key).collect();
            for shard_index in 0..shard_count {
                node.apply_commit(shard_index, &keys);
            }
        }
        node
    }

    fn get_root(&self, shard_index: usize) -> Root {
        *self.shards[shard_index].back().unwrap()
    }

    /// Makes the calls that the ledger makes to stage, append and settle a commit.
    fn apply_commit(&mut self, shard_index: usize, keys: &[Vec<u8>]) -> Hash {
        self.sequence += 1;
        let previous_root = self.get_root(shard_index);
        let create_leaf = |previous: Option<Leaf>| Leaf {
            digest: derive_key(self.sequence),
            sequence: self.sequence,
            byte_count: previous.map_or(0, |leaf| leaf.byte_count) + 1024,
            is_live: true,
            location: 0,
        };
        let leaves = self.forest.get_many(previous_root, keys).into_iter().map(create_leaf);
        let root = self.forest.update(previous_root, &Vec::from_iter(keys.iter().zip(leaves))).unwrap();
        assert!(keys.iter().all(|key| self.forest.set_location(root, key, self.sequence)));
        let versions = &mut self.shards[shard_index];
        versions.push_back(root);
        if versions.len() > RETAINED_VERSION_COUNT {
            self.forest.release(versions.pop_front().unwrap());
        }
        self.forest.get_root_hash(root)
    }
}

fn format_key(index: u64) -> Vec<u8> {
    let number = u64::from_le_bytes(*derive_key(index).first_chunk().unwrap());
    format!("samples\0run/{number:016x}").into_bytes()
}
