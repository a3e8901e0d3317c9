//! Prints the time per signature of Jesper's verifier, and of the library calls that it could use.
//!
//! Run with `cargo run --release`. journal/signature-cost.md discusses the results.

use std::{hint::black_box, time::Instant};

use aws_lc_rs::signature::{ED25519, UnparsedPublicKey};
use curve25519_dalek::{
    EdwardsPoint, Scalar,
    edwards::{EdwardsBasepointTable, VartimeEdwardsPrecomputation},
    scalar::HalfWidthScalar,
    traits::{BasepointTable, VartimeMultiscalarMul, VartimePrecomputedMultiscalarMul},
};
use jesper_types::{LabId, Member, NodeId, PoolId, ReceiptPayload, SecretKey, Signable, Signed, Verifier};

const KEY_COUNT: usize = 120;
const SIGNATURE_COUNT: usize = 4096;
/// Payloads under one signature, which gives a Merkle path of three hashes.
const PAYLOADS_PER_SIGNATURE: usize = 8;
const REPETITIONS: usize = 7;
const POOL: PoolId = PoolId([1; 32]);

fn main() {
    measure_verifier();
    measure_library_calls();
    measure_commonware();
    measure_hashes();
}

fn measure_verifier() {
    let secrets: Vec<_> = (0..KEY_COUNT).map(|_| SecretKey::generate()).collect();
    let receipts: Vec<_> = secrets.iter().cycle().take(SIGNATURE_COUNT).map(sign_receipt).collect();
    let create_claim = |verifier: &Verifier, receipt: &Signed<ReceiptPayload>| {
        verifier.create_claim(&receipt.member.node.key, &receipt.payload, &receipt.signature)
    };
    let verify = |verifier: &Verifier, receipt: &Signed<ReceiptPayload>| {
        verifier.verify(&receipt.member.node.key, receipt).expect("the receipt is valid")
    };
    let create_verifier = || {
        let verifier = Verifier::new(POOL);
        let warm_up_secrets = secrets.iter().cycle().take(4 * KEY_COUNT);
        warm_up_secrets.for_each(|secret| verify(&verifier, &sign_receipt(secret)));
        verifier
    };
    for batch_size in [1, 2, 3, 4, 16, 64, 256, 2048] {
        let name = format!("verifier: batch of {batch_size}, then each singly");
        print_time(&name, create_verifier, |verifier| {
            for batch in receipts.chunks(batch_size) {
                let claims = batch.iter().map(|receipt| create_claim(verifier, receipt));
                assert!(verifier.verify_batch(claims.collect()));
                batch.iter().for_each(|receipt| verify(verifier, receipt));
            }
        });
    }
    let verifier = create_verifier();
    print_call_time("verifier: create a claim", |index| create_claim(&verifier, &receipts[index]));
    print_call_time("verifier: cached signature", |index| verify(&verifier, &receipts[index % 16]));
    print_call_time("sign", |index| secrets[0].sign(&POOL, receipts[index].payload));
    print_call_time("aws-lc: verify", |index| {
        let Signed { payload, signature } = &receipts[index];
        let root = signature.compute_root(payload.compute_digest(&POOL));
        let key = UnparsedPublicKey::new(&ED25519, payload.member.node.key.0);
        key.verify(&root, &signature.bytes).expect("the receipt is valid")
    });
}

fn measure_library_calls() {
    let create_scalar = || Scalar::from_bytes_mod_order(rand::random());
    let scalars: Vec<_> = (0..=SIGNATURE_COUNT).map(|_| create_scalar()).collect();
    let halves: Vec<_> = (0..=SIGNATURE_COUNT).map(|_| HalfWidthScalar::from_bytes(rand::random())).collect();
    let points: Vec<_> = scalars.iter().map(EdwardsPoint::mul_base).collect();
    let encodings = EdwardsPoint::compress_batch_alloc(&points);
    print_call_time("dalek: decompress", |index| encodings[index].decompress());
    print_call_time("dalek: scalar product", |index| scalars[index] * scalars[index + 1]);
    print_call_time("dalek: two terms of 256 bits", |index| {
        EdwardsPoint::vartime_double_scalar_mul_basepoint(&scalars[index], &points[0], &scalars[index + 1])
    });
    print_call_time("dalek: four terms of 128 bits", |index| {
        let (low, high) = (&halves[index], &halves[index + 1]);
        EdwardsPoint::vartime_triple_scalar_mul_basepoint(low, &points[0], high, &points[1], &scalars[index])
    });
    let table = EdwardsBasepointTable::create(&points[0]);
    print_call_time("dalek: one term with a 30 KB table", |index| &table * &scalars[index]);
    for batch_size in [4, 16, 64] {
        let list_batches = || (0..SIGNATURE_COUNT).step_by(batch_size).map(|start| start..start + batch_size);
        for static_count in [0, batch_size] {
            let name = format!("dalek: sum for {batch_size} signatures, {static_count} precomputed keys");
            let precompute = || VartimeEdwardsPrecomputation::new(&points[..static_count]);
            print_time(&name, precompute, |tables| {
                for batch in list_batches() {
                    let weights = halves[batch.clone()].iter().map(HalfWidthScalar::as_scalar);
                    let (scalars, commitments) = (&scalars[batch.clone()], &points[batch]);
                    black_box(if tables.is_empty() {
                        let points = commitments.iter().chain(&points[..batch_size]);
                        EdwardsPoint::vartime_multiscalar_mul(weights.chain(scalars), points)
                    } else {
                        tables.vartime_mixed_multiscalar_mul(scalars, weights, commitments)
                    });
                }
            });
        }
    }
}

fn measure_commonware() {
    use commonware_codec::DecodeExt;
    use commonware_cryptography::{BatchEntry, BatchVerifier};
    use commonware_cryptography_curve25519::signing::{SigningKey, VerifyingKey};

    let create_secret =
        |_| SigningKey::decode(rand::random::<[u8; 32]>().to_vec()).expect("seeds have 32 bytes");
    let secrets: Vec<_> = (0..KEY_COUNT).map(create_secret).collect();
    let sign_message = |secret: &SigningKey| {
        let message: [u8; 32] = rand::random();
        (secret.verifying_key(), message, secret.sign(b"", &message))
    };
    let items: Vec<_> = secrets.iter().cycle().take(SIGNATURE_COUNT).map(sign_message).collect();
    print_call_time("commonware: sign", |index| secrets[0].sign(b"", &items[index].1));
    print_call_time("commonware: verify", |index| {
        let (key, message, signature) = &items[index];
        assert!(key.verify(b"", message, signature));
    });
    for batch_size in [1, 2, 3, 4, 8, 16, 64, 256, 2048] {
        print_time(
            &format!("commonware: batch of {batch_size}"),
            || (),
            |()| {
                for batch in items.chunks(batch_size) {
                    assert!(VerifyingKey::verify_batch(
                        &mut rand::rng(),
                        batch,
                        |_, (public_key, message, signature)| BatchEntry {
                            namespace: b"",
                            message,
                            public_key,
                            signature
                        },
                        &commonware_parallel::Sequential,
                    ));
                }
            },
        );
    }
}

/// Times dependent hashes, as on a Merkle path.
fn measure_hashes() {
    use blake3::platform::Platform;
    use sha2::{Digest, Sha256};

    let print_chain_time = |name: String, length, hash: &dyn Fn(&[u8]) -> [u8; 32]| {
        print_time(
            &name,
            || (),
            |()| {
                let mut input = vec![0; length];
                for _ in 0..SIGNATURE_COUNT {
                    let output = hash(&input);
                    input[..32].copy_from_slice(&output);
                }
                black_box(input);
            },
        )
    };
    for length in [55, 119, 247, 1024] {
        print_chain_time(format!("BLAKE3: {length} bytes"), length, &|input| blake3::hash(input).into());
        print_chain_time(format!("SHA-256: {length} bytes"), length, &|input| Sha256::digest(input).into());
    }
    for platform in [Platform::detect(), Platform::portable()] {
        print_chain_time(format!("BLAKE3: one block, {platform:?}"), 64, &|input| {
            let mut words = [0; 8];
            platform.compress_in_place(&mut words, input.try_into().expect("length is 64"), 64, 0, 0);
            blake3::platform::le_bytes_from_words_32(&words)
        });
    }
}

fn sign_receipt(secret: &SecretKey) -> Signed<ReceiptPayload> {
    let node = NodeId { lab: LabId(rand::random()), key: secret.public_key() };
    let payload = ReceiptPayload { head_hash: rand::random(), member: Member { node, incarnation: 1 } };
    let mut digests: [_; PAYLOADS_PER_SIGNATURE] = rand::random();
    digests[0] = payload.compute_digest(&POOL);
    Signed { payload, signature: secret.sign_digests(&digests).swap_remove(0) }
}

fn print_call_time<T>(name: &str, call: impl Fn(usize) -> T) {
    print_time(name, || (), |()| (0..SIGNATURE_COUNT).for_each(|index| drop(black_box(call(index)))));
}

/// Prints the median time of `run`, divided by `SIGNATURE_COUNT`. `prepare` is not timed.
fn print_time<T>(name: &str, prepare: impl Fn() -> T, run: impl Fn(&T)) {
    let mut times = [(); REPETITIONS].map(|()| {
        let (state, start) = (prepare(), Instant::now());
        run(&state);
        start.elapsed() / SIGNATURE_COUNT as u32
    });
    times.sort();
    println!("{name:<56} {:>10.2?}", times[REPETITIONS / 2]);
}
