//! Sums of multiples of Ed25519 points, eight terms at a time, by Straus's method with signed 4-bit digits.
//!
//! The formulas are the extended-coordinate ones of RFC 8032, section 5.1. They are complete: no pair of curve
//! points needs a special case.

use std::arch::x86_64::*;

use super::field_lanes::{FieldLanes, LANE_COUNT, Limbs, pack_lanes};

/// A term's multiplier is `biased_multiplier - BIAS`, so each of its digits is a nibble minus 8.
pub(super) const BIAS: u128 = 0x8888_8888_8888_8888_8888_8888_8888_8888;
const DIGIT_BITS: usize = 4;
const DIGIT_COUNT: usize = 32;
const MAX_DIGIT_MAGNITUDE: usize = 8;
const COFACTOR_BITS: usize = 3;

const ZERO: Limbs = [0; 5];
const ONE: Limbs = [1, 0, 0, 0, 0];
/// `-121665 / 121666`
const CURVE_D: Limbs = [0x34dca135978a3, 0x1a8283b156ebd, 0x5e7a26001c029, 0x739c663a03cbb, 0x52036cee2b6ff];
const SQRT_MINUS_ONE: Limbs =
    [0x61b274a0ea0b0, 0xd5a5fc8f189d, 0x7ef5e9cbd0c60, 0x78595a6804c9e, 0x2b8324804fc1d];

#[derive(Clone, Copy, Debug)]
pub(super) struct Term {
    pub compressed_point: [u8; 32],
    pub biased_multiplier: u128,
}

/// Returns whether every term encodes a curve point, and their sum has small order.
#[target_feature(enable = "avx512ifma")]
pub(super) fn has_small_order_sum(terms: &[Term]) -> bool {
    let mut digit_sums = vec![PointLanes::create_identity(); DIGIT_COUNT];
    for chunk in terms.chunks(LANE_COUNT) {
        let mut lanes = [Term { biased_multiplier: BIAS, ..chunk[0] }; LANE_COUNT];
        lanes[..chunk.len()].copy_from_slice(chunk);
        let Some(points) = PointLanes::decompress(&lanes.map(|term| term.compressed_point)) else {
            return false;
        };
        let multiples = points.list_multiples();
        for (word_index, sums) in digit_sums.chunks_mut(64 / DIGIT_BITS).enumerate() {
            let mut word = pack_lanes(lanes.map(|term| (term.biased_multiplier >> (64 * word_index)) as i64));
            for sum in sums {
                let digits =
                    _mm512_sub_epi64(_mm512_and_si512(word, _mm512_set1_epi64(15)), _mm512_set1_epi64(8));
                sum.add_point(&Addend::select_multiples(&multiples, digits));
                word = _mm512_srli_epi64::<{ DIGIT_BITS as u32 }>(word);
            }
        }
    }
    let mut total = digit_sums[DIGIT_COUNT - 1];
    for sum in digit_sums[..DIGIT_COUNT - 1].iter().rev() {
        total.double_point(DIGIT_BITS);
        total.add_point(&sum.to_addend());
    }
    for distance in [1, 2, 4] {
        total.add_point(&Addend(total.to_addend().0.map(|coordinate| coordinate.swap_lanes(distance))));
    }
    total.double_point(COFACTOR_BITS);
    // No curve point has `z = 0`. The test keeps a degenerate value from passing as the identity.
    total.x.find_zero_lanes() & total.y.sub(total.z).find_zero_lanes() & !total.z.find_zero_lanes() == u8::MAX
}

/// The point `(x / z, y / z)`, with `t = x * y / z`.
#[derive(Clone, Copy)]
struct PointLanes {
    x: FieldLanes,
    y: FieldLanes,
    z: FieldLanes,
    t: FieldLanes,
}

/// A point as `[y - x, y + x, 2 * z, 2 * d * t]`.
#[derive(Clone, Copy)]
struct Addend([FieldLanes; 4]);

impl PointLanes {
    #[target_feature(enable = "avx512ifma")]
    fn create_identity() -> Self {
        let (zero, one) = (FieldLanes::from_limbs(ZERO), FieldLanes::from_limbs(ONE));
        Self { x: zero, y: one, z: one, t: zero }
    }

    /// As ZIP 215 requires, it accepts a `y` of `p` or more, and a set sign bit with `x = 0`.
    #[target_feature(enable = "avx512ifma")]
    fn decompress(encodings: &[[u8; 32]; LANE_COUNT]) -> Option<Self> {
        let (y, one) = (FieldLanes::from_encodings(encodings), FieldLanes::from_limbs(ONE));
        let y_squared = y.square();
        // `x^2 = numerator / denominator`
        let (numerator, denominator) =
            (y_squared.sub(one), y_squared.mul(FieldLanes::from_limbs(CURVE_D)).add(one));
        let candidate = numerator.mul(numerator.mul(denominator).compute_root_power());
        let product = candidate.square().mul(denominator);
        let is_root = product.sub(numerator).find_zero_lanes();
        if is_root | product.add(numerator).find_zero_lanes() != u8::MAX {
            return None;
        }
        let x = candidate.replace_lanes(!is_root, candidate.mul(FieldLanes::from_limbs(SQRT_MINUS_ONE)));
        let sign_bits = encodings.iter().rev().fold(0, |mask, encoding| mask << 1 | encoding[31] >> 7);
        let x = x.negate_lanes(x.find_odd_lanes() ^ sign_bits);
        Some(Self { x, y, z: one, t: x.mul(y) })
    }

    /// Returns the point times each index.
    #[target_feature(enable = "avx512ifma")]
    fn list_multiples(mut self) -> [Addend; MAX_DIGIT_MAGNITUDE + 1] {
        let addend = self.to_addend();
        let mut multiples = [addend; MAX_DIGIT_MAGNITUDE + 1];
        multiples[0] = Self::create_identity().to_addend();
        for multiple in &mut multiples[2..] {
            self.add_point(&addend);
            *multiple = self.to_addend();
        }
        multiples
    }

    #[target_feature(enable = "avx512ifma")]
    fn to_addend(self) -> Addend {
        let Self { x, y, z, t } = self;
        Addend([y.sub(x), y.add(x), z.add(z), t.add(t).mul(FieldLanes::from_limbs(CURVE_D))])
    }

    #[target_feature(enable = "avx512ifma")]
    fn add_point(&mut self, Addend(other): &Addend) {
        let (a, b) = (self.y.sub(self.x).mul(other[0]), self.y.add(self.x).mul(other[1]));
        let (c, d) = (self.t.mul(other[3]), self.z.mul(other[2]));
        let (e, f, g, h) = (b.sub(a), d.sub(c), d.add(c), b.add(a));
        *self = Self { x: e.mul(f), y: g.mul(h), z: f.mul(g), t: e.mul(h) };
    }

    #[target_feature(enable = "avx512ifma")]
    fn double_point(&mut self, doubling_count: usize) {
        for remaining_count in (0..doubling_count).rev() {
            let (a, b, z_squared) = (self.x.square(), self.y.square(), self.z.square());
            let (g, h) = (a.sub(b), a.add(b));
            let (e, f) = (h.sub(self.x.add(self.y).square()), z_squared.add(z_squared).add(g));
            (self.x, self.y, self.z) = (e.mul(f), g.mul(h), f.mul(g));
            // A doubling does not read `t`.
            if remaining_count == 0 {
                self.t = e.mul(h);
            }
        }
    }
}

impl Addend {
    /// Returns, in each lane, the multiple of that lane's signed digit.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn select_multiples(multiples: &[Self; MAX_DIGIT_MAGNITUDE + 1], digits: __m512i) -> Self {
        let (mut selected, magnitudes) = (multiples[0].0, _mm512_abs_epi64(digits));
        for (magnitude, multiple) in (1..).zip(&multiples[1..]) {
            let mask = _mm512_cmpeq_epi64_mask(magnitudes, _mm512_set1_epi64(magnitude));
            for (coordinate, replacement) in selected.iter_mut().zip(&multiple.0) {
                *coordinate = coordinate.replace_lanes(mask, *replacement);
            }
        }
        let is_negative = _mm512_cmplt_epi64_mask(digits, _mm512_setzero_si512());
        let [difference, sum, z, t] = selected;
        Self([
            difference.replace_lanes(is_negative, sum),
            sum.replace_lanes(is_negative, difference),
            z,
            t.negate_lanes(is_negative),
        ])
    }
}
