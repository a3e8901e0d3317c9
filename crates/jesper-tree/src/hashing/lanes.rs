//! The hashing of independent inner nodes whose preimages have one length, without any scheduling.

use blake3::BLOCK_LEN;

use super::compression::{Block, LANE_COUNT, MAX_LANE_BLOCKS, compress_lanes};
use super::{Child, Commitment, HASH_KEY, INNER_HEADER_BYTES, write_inner_fields, write_inner_preimage};
use crate::Hash;
use crate::key_bits::{BitIndex, SYMBOL_BITS, count_prefix_bytes, get_last_byte_mask};

/// The highest split bit whose prefix fits in the first block.
const MAX_SHORT_PREFIX_BITS: BitIndex = MAX_SHORT_PREFIX_BYTES as BitIndex * SYMBOL_BITS;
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
pub(crate) struct InnerLanes([Block; MAX_LANE_BLOCKS * LANE_COUNT]);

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
    /// `block_count` is the length of the preimage of every lane.
    #[inline(always)]
    pub fn write_lane(
        &mut self,
        lane: usize,
        block_count: usize,
        (key, key_head): (&[u8], &KeyHead),
        split_bit: BitIndex,
        [left, right]: [&Commitment; 2],
    ) {
        let blocks = &mut self.0[lane * block_count..][..block_count];
        let children = [Child::from(left), Child::from(right)];
        let [first_block, last_block] = blocks else {
            blocks[..block_count - 1].fill([0; BLOCK_LEN]);
            return write_inner_preimage(blocks, key, split_bit, children, 0);
        };
        let mask = &PREFIX_MASKS[split_bit as usize];
        let words = key_head.0.as_chunks().0.iter().zip(mask.as_chunks().0);
        for (output, (&word, &mask)) in
            first_block[BLOCK_LEN - HEAD_BYTES..].as_chunks_mut().0.iter_mut().zip(words)
        {
            *output = (u64::from_ne_bytes(word) & u64::from_ne_bytes(mask)).to_ne_bytes();
        }
        write_inner_fields(first_block, last_block, split_bit, children, 0);
    }

    /// Returns the hashes of the first `lane_count` lanes, followed by padding.
    #[inline(always)]
    pub fn hash_lanes(&self, lane_count: usize, block_count: usize) -> [Hash; LANE_COUNT] {
        let offsets = (0..lane_count).map(|lane| lane * block_count);
        compress_lanes(HASH_KEY, &self.0, offsets, block_count, true)
    }
}

impl Default for InnerLanes {
    fn default() -> Self {
        Self([[0; BLOCK_LEN]; _])
    }
}
