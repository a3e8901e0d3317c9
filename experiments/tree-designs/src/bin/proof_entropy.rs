//! Prints the size that an ideal entropy coder would give the deepest point proof of the second tree of `proof_sizes`.
//!
//! `cargo run --release --bin proof_entropy -- --leaves 30000000`; see `journal/proof-size.md`.

use std::f64::consts::{E, LOG2_E, TAU};

use clap::Parser;
use tree_designs::{LEAF_BYTE_COUNT, Options, TOMBSTONE_SHARE, list_sorted_keys};

fn main() {
    let options = Options::parse();
    let keys = list_sorted_keys(options.leaves);
    let prefixes: Vec<_> = keys.iter().map(|key| u128::from_be_bytes(*key.first_chunk().unwrap())).collect();
    let divisions = find_deepest_path(&prefixes);
    let hash_bytes = (divisions.len() + 1) * size_of::<jesper_tree::Hash>();
    println!("{} levels: {hash_bytes} bytes of hashes and the digest", divisions.len());
    let mut total_bytes = hash_bytes as f64;
    for (index, field) in ["leaf_count", "live_count", "byte_count", "max_sequence"].into_iter().enumerate() {
        let bit_counts = divisions.iter().map(|&counts| estimate_bits(counts, options.leaves as f64)[index]);
        let byte_count = bit_counts.sum::<f64>() / 8.0;
        println!("{field}: {byte_count:.0} bytes");
        total_bytes += byte_count;
    }
    println!("total without the top summary and the split bits: {total_bytes:.0} bytes");
}

/// Returns the leaf counts of the children of each inner node on the longest path.
fn find_deepest_path(keys: &[u128]) -> Vec<[f64; 2]> {
    let [first, .., last] = keys else { return Vec::new() };
    let (left, right) = keys.split_at(keys.partition_point(|key| key >> (first ^ last).ilog2() & 1 == 0));
    let mut path = std::cmp::max_by_key(find_deepest_path(left), find_deepest_path(right), Vec::len);
    path.push([left.len() as f64, right.len() as f64]);
    path
}

/// Returns the information in each field of one division. Sums are approximated as normal, and ages as exponential.
fn estimate_bits([left, right]: [f64; 2], sequence_count: f64) -> [f64; 4] {
    let leaf_count = left + right;
    let compute_sum_entropy =
        |leaf_variance: f64| (TAU * E * leaf_variance * left * right / leaf_count).log2().max(0.0) / 2.0;
    // A child has the parent's highest sequence with a probability in proportion to its leaves.
    let compute_gap_entropy = |newer: f64, older: f64| {
        newer / leaf_count * (leaf_count / newer * E * sequence_count / older).log2()
    };
    [
        ((TAU * leaf_count / 4.0).log2() + (left - right).powi(2) / leaf_count * LOG2_E) / 2.0,
        compute_sum_entropy(TOMBSTONE_SHARE * (1.0 - TOMBSTONE_SHARE)),
        compute_sum_entropy((2.0 * LEAF_BYTE_COUNT as f64).powi(2) / 12.0),
        compute_gap_entropy(left, right) + compute_gap_entropy(right, left),
    ]
}
