//! The hashing of independent inner nodes whose preimages have the minimum length, without any scheduling.

use blake3::BLOCK_LEN;

use super::compression::{Block, LANE_COUNT, compress_lanes};
use super::{Child, Commitment, HASH_KEY, INNER_HEADER_BYTES, MIN_BLOCK_COUNT, write_inner_fields};
use crate::Hash;
use crate::key_bits::{BitIndex, SYMBOL_BITS, count_prefix_bytes, get_last_byte_mask};

/// The highest split bit whose prefix fits in the first block.
pub(crate) const MAX_SHORT_PREFIX_BITS: BitIndex = MAX_SHORT_PREFIX_BYTES as BitIndex * SYMBOL_BITS;
const MAX_SHORT_PREFIX_BYTES: usize = BLOCK_LEN - INNER_HEADER_BYTES;
const HEAD_BYTES: usize = MAX_SHORT_PREFIX_BYTES.next_multiple_of(size_of::<u64>());
const PREFIX_OFFSET: usize = HEAD_BYTES - MAX_SHORT_PREFIX_BYTES;

/// For each split bit, the bits of a [`KeyHead`] that belong to the prefix.
static PREFIX_MASKS: [[u8; HEAD_BYTES]; MAX_SHORT_PREFIX_BITS as usize + 1] = {
    let mut masks = [[0; HEAD_BYTES]; _];
    let mut split_bit = 1;
    while split_bit <= MAX_SHORT_PREFIX_BITS {
        let mut mask = masks[split_bit as usize - 1];
        mask[PREFIX_OFFSET + count_prefix_bytes(split_bit) - 1] = get_last_byte_mask(split_bit);
        masks[split_bit as usize] = mask;
        split_bit += 1;
    }
    masks
};

/// The first bytes of a key, at their offset in the last words of an inner node's first block.
#[derive(Clone, Copy)]
pub(crate) struct KeyHead([u8; HEAD_BYTES]);

#[repr(align(64))]
pub(crate) struct InnerLanes([[Block; MIN_BLOCK_COUNT]; LANE_COUNT]);

impl KeyHead {
    #[inline]
    pub fn new(key: &[u8]) -> Self {
        let mut head = [0; HEAD_BYTES];
        match key.first_chunk::<MAX_SHORT_PREFIX_BYTES>() {
            Some(bytes) => head[PREFIX_OFFSET..].copy_from_slice(bytes),
            None => head[PREFIX_OFFSET..][..key.len()].copy_from_slice(key),
        }
        Self(head)
    }
}

impl InnerLanes {
    /// `split_bit` must be at most [`MAX_SHORT_PREFIX_BITS`].
    #[inline(always)]
    pub fn write_lane(
        &mut self,
        lane: usize,
        key_head: &KeyHead,
        split_bit: BitIndex,
        [left, right]: [&Commitment; 2],
    ) {
        let [first_block, last_block] = &mut self.0[lane];
        let mask = &PREFIX_MASKS[split_bit as usize];
        let words = key_head.0.as_chunks().0.iter().zip(mask.as_chunks().0);
        for (output, (&word, &mask)) in
            first_block[BLOCK_LEN - HEAD_BYTES..].as_chunks_mut().0.iter_mut().zip(words)
        {
            *output = (u64::from_ne_bytes(word) & u64::from_ne_bytes(mask)).to_ne_bytes();
        }
        write_inner_fields(first_block, last_block, split_bit, [Child::from(left), Child::from(right)], 0);
    }

    /// Returns the hashes of the first `lane_count` lanes, followed by padding.
    #[inline(always)]
    pub fn hash_lanes(&self, lane_count: usize) -> [Hash; LANE_COUNT] {
        let offsets = (0..lane_count).map(|lane| lane * MIN_BLOCK_COUNT);
        compress_lanes(HASH_KEY, self.0.as_flattened(), offsets, MIN_BLOCK_COUNT, true)
    }
}

impl Default for InnerLanes {
    fn default() -> Self {
        Self([[[0; BLOCK_LEN]; MIN_BLOCK_COUNT]; LANE_COUNT])
    }
}
