//! The Ed25519 verification equation under the ZIP 215 rules, which give single and batch
//! verification the same result, so evidence transfers. Keys of small order are also rejected.

use std::sync::LazyLock;

use curve25519_dalek::{
    EdwardsPoint, Scalar,
    constants::ED25519_BASEPOINT_POINT,
    edwards::{CompressedEdwardsY, VartimeEdwardsPrecomputation},
    scalar::HalfWidthScalar,
    traits::{VartimeMultiscalarMul, VartimePrecomputedMultiscalarMul},
};
use sha2::{Digest, Sha512};

use crate::{Hash, PublicKey};

/// From this many terms on, curve25519-dalek sums by Pippenger's method, which needs no tables.
const MIN_PIPPENGER_TERMS: usize = 190;
/// With more terms, cache misses on their lookup tables cost more than the doublings of a second sum.
const MAX_STRAUS_TERMS: usize = 64;

static BASEPOINT_TABLE: LazyLock<VartimeEdwardsPrecomputation> =
    LazyLock::new(|| VartimeEdwardsPrecomputation::new([ED25519_BASEPOINT_POINT]));

/// A public key `A` as a curve point.
#[derive(Clone, Copy)]
pub(crate) struct KeyPoints {
    point: EdwardsPoint,
    /// `2^128 * A`, which halves the doublings of a single verification.
    shifted_point: EdwardsPoint,
}

/// The terms of one signature's equation `8 * (R + k * A - s * B) = 0`.
pub(crate) struct Equation {
    key: PublicKey,
    /// `R`
    commitment: EdwardsPoint,
    /// `k`
    challenge: Scalar,
    /// `s`
    response: Scalar,
}

impl PublicKey {
    /// Returns false for encodings that are no curve point and for small-order keys, which accept forgeries.
    pub fn is_valid(&self) -> bool {
        self.decompress().is_some()
    }

    fn decompress(&self) -> Option<EdwardsPoint> {
        CompressedEdwardsY(self.0).decompress().filter(|point| !point.is_small_order())
    }
}

impl KeyPoints {
    /// Returns `None` unless `key` is valid.
    pub fn new(key: &PublicKey) -> Option<Self> {
        let point = key.decompress()?;
        let half = HalfWidthScalar::from_bytes((1u128 << 127).to_le_bytes());
        let shifted_point =
            EdwardsPoint::vartime_triple_scalar_mul_basepoint(&half, &point, &half, &point, &Scalar::ZERO);
        Some(Self { point, shifted_point })
    }
}

impl Equation {
    /// Returns `None` if `R` is no curve point or `s` is not canonical.
    pub fn parse(key: PublicKey, message: &Hash, signature: &[u8; 64]) -> Option<Self> {
        let commitment = CompressedEdwardsY(*signature.first_chunk()?);
        let response = Option::from(Scalar::from_canonical_bytes(*signature.last_chunk()?))?;
        let hash = Sha512::new().chain_update(commitment.0).chain_update(key.0).chain_update(message);
        let challenge = Scalar::from_bytes_mod_order_wide(&hash.finalize().into());
        Some(Self { key, commitment: commitment.decompress()?, challenge, response })
    }

    fn compute_residual(&self, key: &KeyPoints) -> EdwardsPoint {
        let halves = self.challenge.as_bytes().as_chunks().0;
        self.commitment
            + EdwardsPoint::vartime_triple_scalar_mul_basepoint(
                &HalfWidthScalar::from_bytes(halves[0]),
                &key.point,
                &HalfWidthScalar::from_bytes(halves[1]),
                &key.shifted_point,
                &-self.response,
            )
    }
}

/// Returns whether all `equations` hold. Adjacent equations with one key share its term.
pub(crate) fn check_equations(
    equations: &[Equation],
    get_key_points: impl Fn(&PublicKey) -> Option<KeyPoints>,
) -> bool {
    let residual = match equations {
        [] => return true,
        [equation] => get_key_points(&equation.key).map(|key| equation.compute_residual(&key)),
        _ => sum_weighted_residuals(equations, get_key_points),
    };
    residual.is_some_and(|residual| residual.is_small_order())
}

/// The first weight is 1, which saves a term: its residual can cancel only against a randomly weighted one.
fn sum_weighted_residuals(
    equations: &[Equation],
    get_key_points: impl Fn(&PublicKey) -> Option<KeyPoints>,
) -> Option<EdwardsPoint> {
    let mut weights =
        std::iter::once(1).chain(std::iter::repeat_with(rand::random::<u128>)).map(Scalar::from);
    let mut scalars = Vec::with_capacity(2 * equations.len());
    let mut points = Vec::with_capacity(2 * equations.len());
    let mut basepoint_scalar = Scalar::ZERO;
    for group in equations.chunk_by(|first, second| first.key == second.key) {
        let mut key_scalar = Scalar::ZERO;
        for (equation, weight) in group.iter().zip(&mut weights) {
            basepoint_scalar -= weight * equation.response;
            key_scalar += weight * equation.challenge;
            scalars.push(weight);
            points.push(equation.commitment);
        }
        scalars.push(key_scalar);
        points.push(get_key_points(&group[0].key)?.point);
    }
    Some(points[0] + sum_terms(basepoint_scalar, &scalars[1..], &points[1..]))
}

fn sum_terms(basepoint_scalar: Scalar, scalars: &[Scalar], points: &[EdwardsPoint]) -> EdwardsPoint {
    if scalars.len() >= MIN_PIPPENGER_TERMS {
        return EdwardsPoint::vartime_multiscalar_mul(
            scalars.iter().chain([&basepoint_scalar]),
            points.iter().chain([&ED25519_BASEPOINT_POINT]),
        );
    }
    if scalars.len() <= MAX_STRAUS_TERMS {
        return BASEPOINT_TABLE.vartime_mixed_multiscalar_mul([basepoint_scalar], scalars, points);
    }
    let middle = scalars.len() / 2;
    sum_terms(basepoint_scalar, &scalars[..middle], &points[..middle])
        + sum_terms(Scalar::ZERO, &scalars[middle..], &points[middle..])
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::constants::EIGHT_TORSION;

    use super::*;

    const MESSAGE: Hash = [7; 32];
    /// Reach the single equation, one table sum, a divided table sum and Pippenger's method.
    const BATCH_SIZES: [usize; 4] = [1, 2, MAX_STRAUS_TERMS, MIN_PIPPENGER_TERMS];

    type Case = (PublicKey, [u8; 64]);

    /// Signs with the key `secret * B + torsion`. `commitment` is `nonce * B` plus any torsion point.
    fn sign_message(secret: u64, torsion: EdwardsPoint, nonce: Scalar, commitment: [u8; 32]) -> Case {
        let secret = Scalar::from(secret).invert();
        let key = PublicKey((EdwardsPoint::mul_base(&secret) + torsion).compress().0);
        let hash = Sha512::digest([commitment, key.0, MESSAGE].as_flattened());
        let response = nonce + Scalar::from_bytes_mod_order_wide(&hash.into()) * secret;
        (key, [commitment, response.to_bytes()].as_flattened().try_into().unwrap())
    }

    fn create_valid_case(secret: u64) -> Case {
        sign_message(secret, EIGHT_TORSION[0], Scalar::ONE, ED25519_BASEPOINT_POINT.compress().0)
    }

    fn add_to_response((key, mut signature): Case, offset: Scalar) -> Case {
        let response = signature.last_chunk_mut().unwrap();
        *response = (Scalar::from_bytes_mod_order(*response) + offset).to_bytes();
        (key, signature)
    }

    fn verify_cases(cases: &[Case]) -> bool {
        let equations: Option<Vec<_>> =
            cases.iter().map(|(key, signature)| Equation::parse(*key, &MESSAGE, signature)).collect();
        equations.is_some_and(|equations| check_equations(&equations, KeyPoints::new))
    }

    /// Verifies `case` with ed25519-zebra, and as the first and the last of each of `batch_sizes`.
    fn assert_result(case: Case, expected: bool, batch_sizes: &[usize]) {
        let reference_result = ed25519_zebra::VerificationKey::try_from(case.0.0)
            .and_then(|key| key.verify(&case.1.into(), &MESSAGE));
        assert_eq!(reference_result.is_ok(), expected);
        for &batch_size in batch_sizes {
            let mut cases: Vec<_> =
                (2..=batch_size as u64).map(|index| create_valid_case(index / 2)).collect();
            cases.push(case);
            assert_eq!(verify_cases(&cases), expected, "last of batch_size {batch_size}");
            cases.reverse();
            assert_eq!(verify_cases(&cases), expected, "first of batch_size {batch_size}");
        }
    }

    #[test]
    fn every_bit_flip_is_rejected() {
        assert_result(create_valid_case(1), true, &BATCH_SIZES);
        for bit in 0..768 {
            let (mut key, mut signature) = create_valid_case(1);
            *key.0.iter_mut().chain(&mut signature).nth(bit / 8).unwrap() ^= 1 << (bit % 8);
            assert_result((key, signature), false, &BATCH_SIZES[..if bit % 128 == 0 { 4 } else { 2 }]);
        }
    }

    #[test]
    fn torsion_in_the_key_and_commitment_is_accepted() {
        for key_torsion in EIGHT_TORSION {
            for commitment_torsion in EIGHT_TORSION {
                let commitment = (ED25519_BASEPOINT_POINT + commitment_torsion).compress().0;
                let case = sign_message(3, key_torsion, Scalar::ONE, commitment);
                let batch_sizes = &BATCH_SIZES[..if key_torsion == commitment_torsion { 4 } else { 2 }];
                assert_result(case, true, batch_sizes);
                assert_result(add_to_response(case, Scalar::ONE), false, batch_sizes);
            }
        }
    }

    #[test]
    fn small_order_and_non_canonical_commitments_are_accepted() {
        let create_encoding = |first_byte, middle_byte, last_byte| {
            let mut encoding = [middle_byte; 32];
            (encoding[0], encoding[31]) = (first_byte, last_byte);
            encoding
        };
        // y = p, y = p + 1, and the identity with a negative zero as x.
        let non_canonical = [
            create_encoding(0xed, 0xff, 0x7f),
            create_encoding(0xee, 0xff, 0x7f),
            create_encoding(1, 0, 0x80),
        ];
        for commitment in EIGHT_TORSION.map(|point| point.compress().0).into_iter().chain(non_canonical) {
            assert_result(
                sign_message(3, EIGHT_TORSION[0], Scalar::ZERO, commitment),
                true,
                &BATCH_SIZES[..2],
            );
        }
    }

    #[test]
    fn non_canonical_response_is_rejected() {
        let (key, mut signature) = create_valid_case(1);
        // Adds the group order, which is one more than the scalar -1.
        let mut carry = true;
        for (byte, addend) in signature[32..].iter_mut().zip((-Scalar::ONE).to_bytes()) {
            (*byte, carry) = byte.carrying_add(addend, carry);
        }
        assert_result((key, signature), false, &BATCH_SIZES[..2]);
        assert_result(add_to_response((key, signature), Scalar::ZERO), true, &BATCH_SIZES[..2]);
    }

    #[test]
    fn opposite_errors_do_not_cancel_in_a_batch() {
        let [first, second] =
            [Scalar::ONE, -Scalar::ONE].map(|error| add_to_response(create_valid_case(1), error));
        assert!(!verify_cases(&[first, second]));
        assert!(!verify_cases(&[create_valid_case(2), first, second]));
    }

    #[test]
    fn small_order_keys_are_rejected() {
        let forgery = [ED25519_BASEPOINT_POINT.compress().0, Scalar::ONE.to_bytes()];
        for point in EIGHT_TORSION {
            let case = (PublicKey(point.compress().0), forgery.as_flattened().try_into().unwrap());
            assert!(!verify_cases(&[case]) && !verify_cases(&[case, create_valid_case(1)]));
        }
    }
}
