//! BLAKE3 of many short inputs at once, one input per SIMD lane.
//!
//! `blake3::hash` uses SIMD lanes only across the 1 KiB chunks of one input, so it processes a record
//! header or a small value one block at a time.

use blake3::{
    BLOCK_LEN, CHUNK_LEN, IncrementCounter,
    platform::{Platform, le_bytes_from_words_32, words_from_le_bytes_32},
};
use borsh::BorshSerialize;

use crate::{Hash, encoding::append_preimage, hash_value};

/// Fewer inputs do not fill the narrowest SIMD pass.
const MIN_BATCH_SIZE: usize = 4;

// The initialization vector and flags of the BLAKE3 specification.
const IV: [u32; 8] =
    [0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19];
const CHUNK_START: u8 = 1;
const CHUNK_END: u8 = 2;
const ROOT: u8 = 8;

/// Returns [`hash_value`] of each input.
pub fn hash_values(inputs: &[&[u8]]) -> Vec<Hash> {
    if inputs.len() < MIN_BATCH_SIZE {
        return inputs.iter().map(|input| hash_value(input)).collect();
    }
    let count_leading_blocks = |&index: &usize| inputs[index].len().saturating_sub(1) / BLOCK_LEN;
    let mut indexes = Vec::from_iter(0..inputs.len());
    indexes.sort_unstable_by_key(count_leading_blocks);
    let mut hashes = vec![Hash::default(); inputs.len()];
    for group in indexes.chunk_by(|first, second| count_leading_blocks(first) == count_leading_blocks(second))
    {
        macro_rules! hash_group {
            ($($block_count:literal)*) => {
                match count_leading_blocks(&group[0]) {
                    $($block_count => hash_lanes::<{ BLOCK_LEN * $block_count }>(inputs, group, &mut hashes),)*
                    _ => group.iter().for_each(|&index| hashes[index] = hash_value(inputs[index])),
                }
            };
        }
        hash_group!(1 2 3 4 5 6 7 8 9 10 11 12 13 14 15);
    }
    hashes
}

/// Returns [`hash_object`](crate::hash_object) of each value.
pub(crate) fn hash_objects<'a, T: BorshSerialize + 'a>(
    domain: &str,
    values: impl Iterator<Item = &'a T>,
) -> Vec<Hash> {
    let mut buffer = Vec::with_capacity(values.size_hint().0 * 4 * BLOCK_LEN);
    let append_value = |value| {
        let start = buffer.len();
        append_preimage(&mut buffer, domain, value);
        start..buffer.len()
    };
    let spans: Vec<_> = values.map(append_value).collect();
    hash_values(&spans.into_iter().map(|span| &buffer[span]).collect::<Vec<_>>())
}

/// Hashes the inputs at `indexes`, each of which has `LEADING_BYTES` before its last block.
fn hash_lanes<const LEADING_BYTES: usize>(inputs: &[&[u8]], indexes: &[usize], hashes: &mut [Hash]) {
    const { assert!(LEADING_BYTES < CHUNK_LEN) };
    let get_prefix =
        |&index: &usize| inputs[index].first_chunk::<LEADING_BYTES>().expect("inputs are grouped by length");
    let prefixes: Vec<_> = indexes.iter().map(get_prefix).collect();
    let (platform, mut states) = (Platform::detect(), vec![Hash::default(); indexes.len()]);
    platform.hash_many(&prefixes, &IV, 0, IncrementCounter::No, 0, CHUNK_START, 0, states.as_flattened_mut());
    for (&index, state) in indexes.iter().zip(&states) {
        let (tail, mut block) = (&inputs[index][LEADING_BYTES..], [0; BLOCK_LEN]);
        block[..tail.len()].copy_from_slice(tail);
        let mut words = words_from_le_bytes_32(state);
        platform.compress_in_place(&mut words, &block, tail.len() as u8, 0, CHUNK_END | ROOT);
        hashes[index] = le_bytes_from_words_32(&words);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn batch_equals_plain_blake3_at_every_length() {
        let bytes: Vec<u8> = (0..5000).map(|index| (index % 251) as u8).collect();
        let inputs: Vec<_> = (0..2200).map(|index| &bytes[index..][..index * 7 % 2200]).collect();
        let expected: Vec<_> = inputs.iter().map(|input| hash_value(input)).collect();
        for batch_size in [1, 5, 37, inputs.len()] {
            assert!(inputs.chunks(batch_size).flat_map(hash_values).eq(expected.iter().copied()));
        }
    }
}
