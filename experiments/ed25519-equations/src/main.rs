//! Prints the median time per signature of `equations.rs` and of ed25519-zebra, which alternate on the same batches.
//!
//! Run with `cargo run --release`. journal/signature-cost.md discusses the results.

mod equations;

use std::{collections::HashMap, time::Instant};

use ed25519_zebra::{Signature, SigningKey, VerificationKey, batch};
use equations::{Equation, KeyPoints, check_equations};

const KEY_COUNT: usize = 120;
const SIGNATURE_COUNT: usize = 10 << 10;

type Hash = [u8; 32];
type SignedMessage = (VerificationKey, Hash, Signature);

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct PublicKey([u8; 32]);

fn main() {
    let secrets = [(); KEY_COUNT].map(|()| SigningKey::new(rand::rng()));
    let keys = secrets.iter().map(|secret| PublicKey(VerificationKey::from(secret).into()));
    let key_points: HashMap<_, _> = keys.map(|key| (key, KeyPoints::new(&key))).collect();
    let items = Vec::from_iter(secrets.iter().cycle().take(SIGNATURE_COUNT).map(|secret| {
        let message: Hash = rand::random();
        (VerificationKey::from(secret), message, secret.sign(&message))
    }));
    let verify_with_equations = |items: &[SignedMessage]| {
        let parse_item = |&(key, message, signature): &SignedMessage| {
            Equation::parse(PublicKey(key.into()), &message, &signature.to_bytes())
        };
        let equations: Option<Vec<_>> = items.iter().map(parse_item).collect();
        equations.is_some_and(|equations| check_equations(&equations, |key| key_points[key]))
    };
    for batch_size in [1, 2, 4, 16, 64, 256] {
        let mut times = [Vec::new(), Vec::new()];
        for items in items.chunks(batch_size) {
            let started_at = Instant::now();
            assert!(verify_with_equations(items));
            times[0].push(started_at.elapsed());
            let started_at = Instant::now();
            assert!(verify_with_library(items));
            times[1].push(started_at.elapsed());
        }
        let [equations_time, library_time] = times.map(|mut times| {
            times.sort();
            times[times.len() / 2] / batch_size as u32
        });
        println!("batch of {batch_size:3}: equations {equations_time:.1?}, ed25519-zebra {library_time:.1?}");
    }
}

fn verify_with_library(items: &[SignedMessage]) -> bool {
    if let [(key, message, signature)] = items {
        return key.verify(signature, message).is_ok();
    }
    let mut verifier = batch::Verifier::new();
    items.iter().for_each(|&(key, message, signature)| verifier.queue((key.into(), signature, &message)));
    verifier.verify(rand::rng()).is_ok()
}
