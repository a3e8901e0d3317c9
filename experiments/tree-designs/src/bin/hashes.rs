//! SHA-256 against BLAKE3 on inputs of the size of tree nodes, one at a time and several at once.
//!
//! `cargo run --release --bin hashes`; see `journal/tree.md`.

use std::hint::black_box;

use blake3::IncrementCounter;
use blake3::platform::Platform;
use commonware_cryptography::Hasher;
use commonware_parallel::Sequential;
use jesper_tree::Hash;
use sha2::{Digest, Sha256};
use tree_designs::get_cpu_seconds;

const INPUT_COUNT: usize = 64;
const REPEAT_COUNT: usize = 20_000;
const RUN_COUNT: usize = 3;
/// SHA-256 needs this much of its last block for padding.
const SHA_PADDING_BYTES: usize = 9;

type HashFunction<const LENGTH: usize> = fn(&[&[u8; LENGTH]], &mut [Hash]);

fn main() {
    compare_functions::<128>();
    compare_functions::<192>();
}

fn compare_functions<const LENGTH: usize>() {
    let inputs: Vec<[u8; LENGTH]> = (0..INPUT_COUNT).map(|_| rand::random()).collect();
    let inputs: Vec<_> = inputs.iter().collect();
    // Each case has a name, a lane count, the function and its reference.
    let cases: &[(&str, usize, HashFunction<LENGTH>, HashFunction<LENGTH>)] = &[
        ("SHA-256", 1, hash_sha256, hash_sha256),
        ("SHA-256 multi-buffer", 2, hash_sha256_lanes, hash_sha256),
        ("SHA-256 multi-buffer", 16, hash_sha256_lanes, hash_sha256),
        ("BLAKE3", 1, hash_blake3, hash_blake3),
        ("BLAKE3 multi-buffer", 1, hash_blake3_lanes, hash_blake3),
        ("BLAKE3 multi-buffer", 4, hash_blake3_lanes, hash_blake3),
        ("BLAKE3 multi-buffer", 8, hash_blake3_lanes, hash_blake3),
        ("BLAKE3 multi-buffer", 16, hash_blake3_lanes, hash_blake3),
    ];
    let mut costs = vec![Vec::new(); cases.len()];
    for _ in 0..RUN_COUNT {
        for (&(_, lane_count, function, reference), costs) in cases.iter().zip(&mut costs) {
            let [mut hashes, mut expected] = [[Hash::default(); INPUT_COUNT]; 2];
            let start = get_cpu_seconds();
            for _ in 0..REPEAT_COUNT {
                for (inputs, hashes) in inputs.chunks(lane_count).zip(hashes.chunks_mut(lane_count)) {
                    function(black_box(inputs), black_box(hashes));
                }
            }
            costs.push((get_cpu_seconds() - start) * 1e9 / (REPEAT_COUNT * INPUT_COUNT) as f64);
            reference(&inputs, &mut expected);
            assert_eq!(hashes, expected);
        }
    }
    for ((name, lane_count, ..), costs) in cases.iter().zip(costs) {
        println!("{} blocks, {name}, {lane_count} at once: {costs:.1?} ns per node", LENGTH / 64);
    }
}

fn hash_sha256<const LENGTH: usize>(inputs: &[&[u8; LENGTH]], hashes: &mut [Hash]) {
    for (input, hash) in inputs.iter().zip(hashes) {
        *hash = Sha256::digest(&input[SHA_PADDING_BYTES..]).into();
    }
}

fn hash_sha256_lanes<const LENGTH: usize>(inputs: &[&[u8; LENGTH]], hashes: &mut [Hash]) {
    let inputs: Vec<_> = inputs.iter().map(|input| &input[SHA_PADDING_BYTES..]).collect();
    for (digest, hash) in commonware_cryptography::Sha256::hash_many(&inputs, &Sequential).iter().zip(hashes)
    {
        *hash = digest.0;
    }
}

fn hash_blake3<const LENGTH: usize>(inputs: &[&[u8; LENGTH]], hashes: &mut [Hash]) {
    for (input, hash) in inputs.iter().zip(hashes) {
        *hash = blake3::keyed_hash(&[0; 32], *input).into();
    }
}

fn hash_blake3_lanes<const LENGTH: usize>(inputs: &[&[u8; LENGTH]], hashes: &mut [Hash]) {
    let (keyed_hash, chunk_start, chunk_end_and_root) = (16, 1, 2 | 8);
    let (counter, output) = (IncrementCounter::No, hashes.as_flattened_mut());
    Platform::detect().hash_many(
        inputs,
        &[0; 8],
        0,
        counter,
        keyed_hash,
        chunk_start,
        chunk_end_and_root,
        output,
    );
}
