//! The batch equation on CPUs with AVX-512 IFMA. It follows the ZIP 215 rules.

use std::sync::LazyLock;

use curve25519_dalek::{Scalar, constants::ED25519_BASEPOINT_COMPRESSED};

use super::{
    Equation, KeyPoints,
    point_lanes::{BIAS, Term, has_small_order_sum},
};
use crate::PublicKey;

const BASEPOINT: PublicKey = PublicKey(ED25519_BASEPOINT_COMPRESSED.0);

static BASEPOINT_POINTS: LazyLock<KeyPoints> =
    LazyLock::new(|| KeyPoints::new(&BASEPOINT).expect("the base point has prime order"));

/// Returns whether a randomly weighted sum of the residuals of `equations` has small order.
#[target_feature(enable = "avx512ifma")]
pub(super) fn check_in_lanes(
    equations: &[Equation],
    get_key_points: impl Fn(&PublicKey) -> Option<KeyPoints>,
) -> bool {
    let mut terms = Vec::with_capacity(3 * equations.len() + 2);
    let mut basepoint_scalar = Scalar::ZERO;
    for group in equations.chunk_by(|first, second| first.key == second.key) {
        let mut key_scalar = Scalar::ZERO;
        for equation in group {
            let biased_multiplier = rand::random::<u128>();
            let weight = Scalar::from(biased_multiplier) - Scalar::from(BIAS);
            basepoint_scalar -= weight * equation.response;
            key_scalar += weight * equation.challenge;
            terms.push(Term { compressed_point: equation.commitment.0, biased_multiplier });
        }
        let Some(points) = get_key_points(&group[0].key) else { return false };
        terms.extend(split_term(key_scalar, &group[0].key, &points));
    }
    terms.extend(split_term(basepoint_scalar, &BASEPOINT, &BASEPOINT_POINTS));
    has_small_order_sum(&terms)
}

/// Returns two 128-bit terms whose sum is `scalar * key`.
fn split_term(scalar: Scalar, key: &PublicKey, points: &KeyPoints) -> [Term; 2] {
    let halves = scalar.as_bytes().as_chunks().0;
    let (low, has_carry) = u128::from_le_bytes(halves[0]).overflowing_add(BIAS);
    // A scalar is below `2^253`, so this cannot overflow.
    let high = u128::from_le_bytes(halves[1]) + BIAS + u128::from(has_carry);
    [
        Term { compressed_point: key.0, biased_multiplier: low },
        Term { compressed_point: points.compressed_shifted_point.0, biased_multiplier: high },
    ]
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::{EdwardsPoint, edwards::CompressedEdwardsY};

    use super::*;

    /// Compares with curve25519-dalek: the sum of `terms` must cancel against its result and no other point.
    #[target_feature(enable = "avx512ifma")]
    fn assert_sum(terms: &[Term]) {
        let compute_product = |term: &Term| {
            let multiplier = Scalar::from(term.biased_multiplier) - Scalar::from(BIAS);
            Some(multiplier * CompressedEdwardsY(term.compressed_point).decompress()?)
        };
        let Some(sum) = terms.iter().map(compute_product).sum::<Option<EdwardsPoint>>() else {
            let zero_terms =
                Vec::from_iter(terms.iter().map(|&term| Term { biased_multiplier: BIAS, ..term }));
            return assert!(!has_small_order_sum(&zero_terms), "accepted an invalid point in {terms:?}");
        };
        for (point, expected) in [(sum, true), (sum + EdwardsPoint::mul_base(&Scalar::ONE), false)] {
            let negation = Term { compressed_point: point.compress().0, biased_multiplier: BIAS - 1 };
            assert_eq!(has_small_order_sum(&[terms, &[negation]].concat()), expected, "{terms:?}");
        }
    }

    /// Half of the results are runs of zero and one bits, which reach the extremes of limbs and digits.
    fn generate_bytes<const LENGTH: usize>() -> [u8; LENGTH] {
        let (is_uniform, filler) = (rand::random(), [0, 0x88, 0xff, 0xff][rand::random_range(0..4)]);
        std::array::from_fn(|_| if is_uniform || rand::random_ratio(1, 16) { rand::random() } else { filler })
    }

    #[test]
    fn sums_and_rejected_encodings_equal_those_of_dalek() {
        if !is_x86_feature_detected!("avx512ifma") {
            return eprintln!("skipped: the CPU lacks AVX-512 IFMA");
        }
        let mut terms = std::iter::repeat_with(|| Term {
            compressed_point: generate_bytes(),
            biased_multiplier: u128::from_le_bytes(generate_bytes()),
        });
        let mut cases = Vec::from_iter(terms.by_ref().take(3000).map(|term| vec![term]));
        let mut valid_terms =
            terms.filter(|term| CompressedEdwardsY(term.compressed_point).decompress().is_some());
        for term_count in 0..=40 {
            let case = Vec::from_iter(valid_terms.by_ref().take(term_count));
            // No curve point has `y = 2`.
            let invalid_term = Term { compressed_point: Scalar::from(2u8).to_bytes(), biased_multiplier: 0 };
            cases.extend([[&case[..], &[invalid_term]].concat(), case]);
        }
        // SAFETY: the CPU has the feature.
        cases.iter().for_each(|case| unsafe { assert_sum(case) });
    }
}
