//! Prints the sizes of the point proofs of all keys of a tree.
//!
//! `cargo run --release --bin proof_sizes -- --leaves 30000000`; see `journal/tree.md`.

use clap::Parser;
use jesper_tree::{Forest, Leaf, Query};
use tree_designs::{JesperTree, Key, LEAF_BYTE_COUNT, Options, TOMBSTONE_SHARE, list_sorted_keys};

const TARGET_BYTES: usize = 1200;

fn main() {
    let options = Options::parse();
    let keys = list_sorted_keys(options.leaves);
    let JesperTree { forest, root, .. } = JesperTree::build(&keys);
    print_sizes("the tree of the update benchmark", &keys, move |query| {
        forest.prove(root, query).as_bytes().len()
    });

    // Equal sizes and close sequences shorten proofs, so this tree has neither.
    let create_leaf = |digest| Leaf {
        digest,
        sequence: rand::random_range(0..options.leaves),
        byte_count: rand::random_range(0..2 * LEAF_BYTE_COUNT),
        is_live: !rand::random_bool(TOMBSTONE_SHARE),
        location: 0,
    };
    let mut forest = Forest::new();
    let root = forest.build(keys.iter().map(|key| (key, create_leaf(*key)))).unwrap();
    let name = "random sizes, tombstones and one update per commit";
    print_sizes(name, &keys, |query| forest.prove(root, query).as_bytes().len());
}

fn print_sizes(name: &str, keys: &[Key], measure_proof: impl Fn(&Query) -> usize) {
    let sizes: Vec<_> = keys.iter().map(|key| measure_proof(&Query::point(key))).collect();
    let (mean_size, max_size) = (sizes.iter().sum::<usize>() / sizes.len(), sizes.iter().max().unwrap());
    let excess_count = sizes.iter().filter(|&&size| size > TARGET_BYTES).count();
    println!("{name}: mean {mean_size} bytes, maximum {max_size}, {excess_count} above {TARGET_BYTES}");
}
