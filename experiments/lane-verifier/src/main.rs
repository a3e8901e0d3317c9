//! Times a batch verifier with its own curve arithmetic. The product does not use it: see
//! `journal/task-cost.md`. Run `cargo run --release` on a CPU with AVX-512 IFMA.

mod field_lanes;
mod lane_batch;
mod point_lanes;

use std::{collections::HashMap, time::Instant};

use curve25519_dalek::{Scalar, edwards::CompressedEdwardsY};
use ed25519_zebra::{SigningKey, VerificationKeyBytes, batch};
use sha2::{Digest, Sha512};

const REPETITION_COUNT: usize = 101;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct PublicKey([u8; 32]);

#[derive(Clone, Copy)]
struct KeyPoints {
    /// `2^128 * A`
    compressed_shifted_point: CompressedEdwardsY,
}

/// The terms of `8 * (R + k * A - s * B) = 0`.
struct Equation {
    key: PublicKey,
    commitment: CompressedEdwardsY,
    challenge: Scalar,
    response: Scalar,
}

fn main() {
    assert!(is_x86_feature_detected!("avx512ifma"), "the CPU lacks AVX-512 IFMA");
    for (batch_size, key_count) in [(4, 4), (16, 16), (64, 64), (256, 120), (800, 60)] {
        let cases = Vec::from_iter((0..batch_size).map(|index| {
            let secret = SigningKey::from([(index * key_count / batch_size) as u8; 32]);
            let message: [u8; 32] = rand::random();
            (PublicKey(VerificationKeyBytes::from(&secret).into()), message, secret.sign(&message))
        }));
        let points: HashMap<_, _> = cases.iter().map(|(key, ..)| (*key, KeyPoints::new(key))).collect();
        let lane_us = measure_median_us(|| {
            let equations = Vec::from_iter(cases.iter().map(|&(key, message, signature)| {
                let hash = Sha512::digest([*signature.r_bytes(), key.0, message].as_flattened());
                Equation {
                    key,
                    commitment: CompressedEdwardsY(*signature.r_bytes()),
                    challenge: Scalar::from_bytes_mod_order_wide(&hash.into()),
                    response: Scalar::from_canonical_bytes(*signature.s_bytes()).unwrap(),
                }
            }));
            // SAFETY: the CPU has the feature.
            unsafe { lane_batch::check_in_lanes(&equations, |key| points[key]) }
        });
        let zebra_us = measure_median_us(|| {
            let mut verifier = batch::Verifier::new();
            for (key, message, signature) in &cases {
                verifier.queue((key.0.into(), *signature, message));
            }
            verifier.verify(rand_core::OsRng).is_ok()
        });
        let [lane_us, zebra_us] = [lane_us, zebra_us].map(|total_us| total_us / batch_size as f64);
        println!(
            "{batch_size} signatures of {key_count} keys: lanes {lane_us:.1}, zebra {zebra_us:.1} µs each"
        );
    }
}

impl KeyPoints {
    fn new(key: &PublicKey) -> Option<Self> {
        let shifted_point = CompressedEdwardsY(key.0).decompress()? * (Scalar::from(u128::MAX) + Scalar::ONE);
        Some(Self { compressed_shifted_point: shifted_point.compress() })
    }
}

fn measure_median_us(verify_batch: impl Fn() -> bool) -> f64 {
    let mut durations = [(); REPETITION_COUNT].map(|()| {
        let started_at = Instant::now();
        assert!(verify_batch(), "a valid batch was rejected");
        started_at.elapsed()
    });
    durations.sort_unstable();
    durations[REPETITION_COUNT / 2].as_secs_f64() * 1e6
}
