//! Keyed BLAKE3 of whole blocks, through the library's compression function and its multi-buffer variant.

use std::sync::LazyLock;

use blake3::platform::{Platform, le_bytes_from_words_32, words_from_le_bytes_32};
use blake3::{BLOCK_LEN, CHUNK_LEN, IncrementCounter};

use crate::Hash;

pub(crate) const LANE_COUNT: usize = 16;
/// The length of the longest input of [`compress_lanes`].
pub(crate) const MAX_LANE_BLOCKS: usize = 5;

// Flags of the compression function, from the BLAKE3 specification.
const CHUNK_START: u8 = 1;
const CHUNK_END: u8 = 2;
const ROOT: u8 = 8;
const KEYED_HASH: u8 = 16;

/// The implementation with the lowest latency for one input.
static SERIAL_PLATFORM: LazyLock<Platform> =
    LazyLock::new(|| if has_slow_vector_latency() { Platform::portable() } else { Platform::detect() });

pub(crate) type Block = [u8; BLOCK_LEN];

/// Returns keyed BLAKE3 of the non-empty `blocks`.
#[inline]
pub(crate) fn hash_blocks(key: &[u8; 32], blocks: &[Block]) -> Hash {
    if size_of_val(blocks) > CHUNK_LEN {
        return blake3::keyed_hash(key, blocks.as_flattened()).into();
    }
    compress_blocks(key, blocks, CHUNK_START)
}

/// Returns the hash of an input whose blocks before `last_block` yielded `chaining_value`.
#[inline]
pub(super) fn finish_hash(chaining_value: &Hash, last_block: &Block) -> Hash {
    compress_blocks(chaining_value, std::slice::from_ref(last_block), 0)
}

/// Compresses the `block_count` blocks at each of at most [`LANE_COUNT`] `offsets`. The outputs are hashes if
/// `is_whole_input`, and otherwise chaining values for [`finish_hash`].
#[inline(always)]
pub(super) fn compress_lanes(
    key: &[u8; 32],
    blocks: &[Block],
    offsets: impl ExactSizeIterator<Item = usize>,
    block_count: usize,
    is_whole_input: bool,
) -> [Hash; LANE_COUNT] {
    let inputs = offsets.map(|offset| blocks[offset..].as_flattened());
    let end_flags = if is_whole_input { CHUNK_END | ROOT } else { 0 };
    match block_count {
        1 => compress_inputs::<BLOCK_LEN>(key, inputs, end_flags),
        2 => compress_inputs::<{ 2 * BLOCK_LEN }>(key, inputs, end_flags),
        3 => compress_inputs::<{ 3 * BLOCK_LEN }>(key, inputs, end_flags),
        4 => compress_inputs::<{ 4 * BLOCK_LEN }>(key, inputs, end_flags),
        5 => compress_inputs::<{ 5 * BLOCK_LEN }>(key, inputs, end_flags),
        _ => panic!("block_count is {block_count}; expected 1 to {MAX_LANE_BLOCKS}"),
    }
}

#[inline]
fn compress_blocks(chaining_value: &Hash, blocks: &[Block], mut start_flags: u8) -> Hash {
    let mut words = words_from_le_bytes_32(chaining_value);
    for (index, block) in blocks.iter().enumerate() {
        let end_flags = if index + 1 == blocks.len() { CHUNK_END | ROOT } else { 0 };
        let flags = KEYED_HASH | std::mem::take(&mut start_flags) | end_flags;
        SERIAL_PLATFORM.compress_in_place(&mut words, block, BLOCK_LEN as u8, 0, flags);
    }
    le_bytes_from_words_32(&words)
}

fn compress_inputs<'a, const LENGTH: usize>(
    key: &[u8; 32],
    inputs: impl ExactSizeIterator<Item = &'a [u8]>,
    end_flags: u8,
) -> [Hash; LANE_COUNT] {
    const { assert!(LENGTH <= CHUNK_LEN && LENGTH.is_multiple_of(BLOCK_LEN)) };
    let input_count = inputs.len();
    let mut lanes = [&[0; LENGTH]; LANE_COUNT];
    for (lane, input) in lanes.iter_mut().zip(inputs) {
        *lane = input.first_chunk().expect("each input has LENGTH bytes");
    }
    // A SIMD pass takes the same time at any width, so one padded pass beats several narrower ones.
    let platform = if input_count == 1 { *SERIAL_PLATFORM } else { Platform::detect() };
    let pass_width =
        if input_count == 1 { 1 } else { input_count.next_power_of_two().max(4).min(platform.simd_degree()) };
    let mut outputs = [Hash::default(); LANE_COUNT];
    platform.hash_many(
        &lanes[..input_count.next_multiple_of(pass_width)],
        &words_from_le_bytes_32(key),
        0,
        IncrementCounter::No,
        KEYED_HASH,
        CHUNK_START,
        end_flags,
        outputs.as_flattened_mut(),
    );
    outputs
}

/// On AMD's family 0x1A (Zen 5) every vector instruction takes at least two cycles, so scalar code compresses
/// one block sooner.
#[cfg(target_arch = "x86_64")]
fn has_slow_vector_latency() -> bool {
    use std::arch::x86_64::__cpuid;
    let signature = __cpuid(1).eax;
    __cpuid(0).ebx.to_le_bytes() == *b"Auth" && (signature >> 8 & 0xf) + (signature >> 20 & 0xff) == 0x1a
}

#[cfg(not(target_arch = "x86_64"))]
fn has_slow_vector_latency() -> bool {
    false
}
