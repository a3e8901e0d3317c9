//! Arithmetic modulo `p = 2^255 - 19` on eight independent elements, one per AVX-512 lane.
//!
//! An element is five limbs in radix `2^51`. Every operation ends with one round of carries, so every limb is
//! below `2^51 + 2^18`. That fits the 52-bit inputs of the IFMA instructions. All inputs are public.

use std::arch::x86_64::*;

pub(super) const LANE_COUNT: usize = 8;
const LIMB_COUNT: usize = 5;
const LIMB_BITS: u32 = 51;
const LIMB_MASK: i64 = (1 << LIMB_BITS) - 1;
/// `2^255` modulo `p`.
const WRAP_FACTOR: i64 = 19;

pub(super) type Limbs = [i64; LIMB_COUNT];

#[derive(Clone, Copy)]
pub(super) struct FieldLanes([__m512i; LIMB_COUNT]);

/// The low and the high 52 bits of a product's terms, summed by the terms' limb position.
struct Product {
    low: [__m512i; 2 * LIMB_COUNT],
    high: [__m512i; 2 * LIMB_COUNT],
}

impl FieldLanes {
    /// Returns `limbs`, each of which is below `2^51`, in every lane.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn from_limbs(limbs: Limbs) -> Self {
        Self(limbs.map(|limb| _mm512_set1_epi64(limb)))
    }

    /// Reads the low 255 bits of each little-endian encoding.
    #[target_feature(enable = "avx512ifma")]
    pub fn from_encodings(encodings: &[[u8; 32]; LANE_COUNT]) -> Self {
        Self(std::array::from_fn(|index| {
            let first_bit = index * LIMB_BITS as usize;
            let offset = (first_bit / 8).min(24);
            pack_lanes(encodings.map(|encoding| {
                let word = i64::from_le_bytes(std::array::from_fn(|byte| encoding[offset + byte]));
                (word >> (first_bit - 8 * offset)) & LIMB_MASK
            }))
        }))
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn add(mut self, other: Self) -> Self {
        for (limb, addend) in self.0.iter_mut().zip(other.0) {
            *limb = _mm512_add_epi64(*limb, addend);
        }
        self.carry_limbs()
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn sub(mut self, other: Self) -> Self {
        for (index, limb) in self.0.iter_mut().enumerate() {
            // Adding `2 * p` keeps the limb positive.
            let offset = 2 * if index == 0 { LIMB_MASK + 1 - WRAP_FACTOR } else { LIMB_MASK };
            *limb = _mm512_sub_epi64(_mm512_add_epi64(*limb, _mm512_set1_epi64(offset)), other.0[index]);
        }
        self.carry_limbs()
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn mul(self, other: Self) -> Self {
        let mut product = Product::new();
        for first in 0..LIMB_COUNT {
            for second in 0..LIMB_COUNT {
                product.add_term(first + second, self.0[first], other.0[second]);
            }
        }
        product.reduce_terms()
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn square(self) -> Self {
        let mut product = Product::new();
        for first in 0..LIMB_COUNT {
            for second in first + 1..LIMB_COUNT {
                product.add_term(first + second, self.0[first], self.0[second]);
            }
        }
        for position in 0..2 * LIMB_COUNT {
            product.low[position] = _mm512_slli_epi64::<1>(product.low[position]);
            product.high[position] = _mm512_slli_epi64::<1>(product.high[position]);
        }
        for index in 0..LIMB_COUNT {
            product.add_term(2 * index, self.0[index], self.0[index]);
        }
        product.reduce_terms()
    }

    /// Returns `self^((p - 5) / 8)`, the power from which square roots follow. The exponent is `2^252 - 3`.
    #[target_feature(enable = "avx512ifma")]
    pub fn compute_root_power(self) -> Self {
        // The exponent of `ones_N` is N one bits.
        let ones_2 = self.append_exponent(1, self);
        let ones_5 = ones_2.append_exponent(2, ones_2).append_exponent(1, self);
        let ones_10 = ones_5.append_exponent(5, ones_5);
        let ones_25 = ones_10.append_exponent(10, ones_10).append_exponent(5, ones_5);
        let ones_50 = ones_25.append_exponent(25, ones_25);
        let ones_125 = ones_50.append_exponent(50, ones_50).append_exponent(25, ones_25);
        ones_125.append_exponent(125, ones_125).append_exponent(2, self)
    }

    /// Returns `other` in the lanes of `mask`, and `self` in the rest.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn replace_lanes(mut self, mask: u8, other: Self) -> Self {
        for (limb, replacement) in self.0.iter_mut().zip(other.0) {
            *limb = _mm512_mask_blend_epi64(mask, *limb, replacement);
        }
        self
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn negate_lanes(self, mask: u8) -> Self {
        self.replace_lanes(mask, Self::from_limbs([0; LIMB_COUNT]).sub(self))
    }

    /// Exchanges each lane with the one whose index differs in the bit `distance`.
    #[target_feature(enable = "avx512ifma")]
    pub fn swap_lanes(self, distance: i64) -> Self {
        let indexes = pack_lanes(std::array::from_fn(|index| index as i64 ^ distance));
        Self(self.0.map(|limb| _mm512_permutexvar_epi64(indexes, limb)))
    }

    #[target_feature(enable = "avx512ifma")]
    pub fn find_zero_lanes(self) -> u8 {
        self.to_canonical().into_iter().fold(u8::MAX, |mask, limb| mask & _mm512_testn_epi64_mask(limb, limb))
    }

    #[target_feature(enable = "avx512ifma")]
    pub fn find_odd_lanes(self) -> u8 {
        _mm512_test_epi64_mask(self.to_canonical()[0], _mm512_set1_epi64(1))
    }

    /// Returns `self^(2^bit_count) * factor`.
    #[target_feature(enable = "avx512ifma")]
    fn append_exponent(mut self, bit_count: usize, factor: Self) -> Self {
        for _ in 0..bit_count {
            self = self.square();
        }
        self.mul(factor)
    }

    /// Returns the limbs of the representative below `p`.
    #[target_feature(enable = "avx512ifma")]
    fn to_canonical(mut self) -> [__m512i; LIMB_COUNT] {
        // The value is below `2 * p`, so its quotient by `p` is bit 255 of the value plus 19.
        let wrap_factor = _mm512_set1_epi64(WRAP_FACTOR);
        let mut quotient = wrap_factor;
        for limb in self.0 {
            quotient = _mm512_srli_epi64::<LIMB_BITS>(_mm512_add_epi64(limb, quotient));
        }
        let mut carry = _mm512_mul_epu32(quotient, wrap_factor);
        for limb in &mut self.0 {
            let sum = _mm512_add_epi64(*limb, carry);
            carry = _mm512_srli_epi64::<LIMB_BITS>(sum);
            *limb = _mm512_and_si512(sum, _mm512_set1_epi64(LIMB_MASK));
        }
        self.0
    }

    /// Accepts any unsigned 64-bit limbs.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn carry_limbs(self) -> Self {
        let mut limbs = self.0;
        for (index, limb) in limbs.iter_mut().enumerate() {
            let remainder = _mm512_and_si512(*limb, _mm512_set1_epi64(LIMB_MASK));
            let carry = _mm512_srli_epi64::<LIMB_BITS>(self.0[(index + LIMB_COUNT - 1) % LIMB_COUNT]);
            *limb = match index {
                0 => _mm512_madd52lo_epu64(remainder, carry, _mm512_set1_epi64(WRAP_FACTOR)),
                _ => _mm512_add_epi64(remainder, carry),
            };
        }
        Self(limbs)
    }
}

#[inline]
#[target_feature(enable = "avx512ifma")]
pub(super) fn pack_lanes(lanes: [i64; LANE_COUNT]) -> __m512i {
    _mm512_setr_epi64(lanes[0], lanes[1], lanes[2], lanes[3], lanes[4], lanes[5], lanes[6], lanes[7])
}

impl Product {
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn new() -> Self {
        let zeros = [_mm512_setzero_si512(); 2 * LIMB_COUNT];
        Self { low: zeros, high: zeros }
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn add_term(&mut self, position: usize, first: __m512i, second: __m512i) {
        self.low[position] = _mm512_madd52lo_epu64(self.low[position], first, second);
        self.high[position + 1] = _mm512_madd52hi_epu64(self.high[position + 1], first, second);
    }

    /// A position has at most five terms, so its sum is below `15 * 2^52`, and 20 such sums fit in 64 bits.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn reduce_terms(mut self) -> FieldLanes {
        for (sum, high) in self.low.iter_mut().zip(self.high) {
            // A high part has the weight `2^52`, which is twice the radix.
            *sum = _mm512_add_epi64(*sum, _mm512_slli_epi64::<1>(high));
        }
        let mut limbs = [_mm512_setzero_si512(); LIMB_COUNT];
        for (index, limb) in limbs.iter_mut().enumerate() {
            let wrapped = self.low[index + LIMB_COUNT];
            let times_18 = _mm512_add_epi64(_mm512_slli_epi64::<4>(wrapped), _mm512_slli_epi64::<1>(wrapped));
            *limb = _mm512_add_epi64(_mm512_add_epi64(self.low[index], wrapped), times_18);
        }
        FieldLanes(limbs).carry_limbs()
    }
}
