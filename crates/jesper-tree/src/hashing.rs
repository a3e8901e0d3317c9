//! The hash format of tree nodes, and multi-buffer hashing of many nodes at once.
//!
//! A preimage is self-delimiting and zero-padded to whole BLAKE3 blocks, so that preimages of one
//! length fill the lanes of a SIMD register. The result is plain keyed BLAKE3 of the padded bytes.

use blake3::platform::{Platform, words_from_le_bytes_32};
use blake3::{BLOCK_LEN, CHUNK_LEN, IncrementCounter};

use crate::key_bits::{BitIndex, count_prefix_bytes, get_last_byte_mask};
use crate::leaf::{PackedSummary, encode_u48};
use crate::{Hash, Leaf, Summary};

const HASH_KEY: &[u8; 32] = b"jesper merkle tree node format 1";
const LEAF_TAG: u8 = 0;
const INNER_TAG: u8 = 1;
const ROOT_TAG: u8 = 2;
const MIN_PREIMAGE_BYTES: usize = 2 * BLOCK_LEN;
const LANE_COUNT: usize = 16;

// Flags of the compression function, from the BLAKE3 specification.
const CHUNK_START: u8 = 1;
const CHUNK_END: u8 = 2;
const ROOT: u8 = 8;
const KEYED_HASH: u8 = 16;

/// What a parent commits to for one child. The default value stands for the empty tree.
#[derive(Clone, Copy, Default)]
#[repr(C)]
pub(crate) struct Commitment {
    pub hash: Hash,
    pub summary: PackedSummary,
}

/// Collects preimages and hashes them together. Its buffers are reused.
#[derive(Default)]
pub(crate) struct BatchHasher {
    /// All bytes from `used_bytes` on are zero.
    preimages: Vec<u8>,
    used_bytes: usize,
    spans: Vec<Span>,
    hashes: Vec<Hash>,
}

struct Span {
    length: usize,
    offset: usize,
    index: usize,
}

/// Returns the root hash of the tree whose top node has `commitment`.
pub(crate) fn hash_root(commitment: &Commitment) -> Hash {
    let mut preimage = [0; MIN_PREIMAGE_BYTES];
    preimage[0] = ROOT_TAG;
    commitment.write_to(&mut preimage[1..53]);
    blake3::keyed_hash(HASH_KEY, &preimage).into()
}

impl Commitment {
    pub fn new(hash: Hash, summary: Summary) -> Self {
        Self { hash, summary: summary.pack() }
    }

    #[inline(always)]
    fn write_to(&self, output: &mut [u8]) {
        output[..32].copy_from_slice(&self.hash);
        output[32..].copy_from_slice(&self.summary);
    }
}

impl BatchHasher {
    pub fn add_leaf(&mut self, key: &[u8], leaf: &Leaf) {
        let (header, key_field) = self.add_preimage(48 + key.len()).split_at_mut(48);
        header[0] = LEAF_TAG;
        header[1] = leaf.is_live.into();
        header[2..4].copy_from_slice(&(key.len() as u16).to_le_bytes());
        header[4..10].copy_from_slice(&encode_u48(leaf.byte_count));
        header[10..16].copy_from_slice(&encode_u48(leaf.sequence));
        header[16..].copy_from_slice(&leaf.digest);
        key_field.copy_from_slice(key);
    }

    /// `key` is any key that shares its first `split_bit` bits with the keys under the node.
    pub fn add_inner(&mut self, key: &[u8], split_bit: BitIndex, children: [&Commitment; 2]) {
        let (header, prefix) = self.add_preimage(107 + count_prefix_bytes(split_bit)).split_at_mut(107);
        header[0] = INNER_TAG;
        header[1..3].copy_from_slice(&(split_bit as u16).to_le_bytes());
        children[0].write_to(&mut header[3..55]);
        children[1].write_to(&mut header[55..]);
        prefix.copy_from_slice(&key[..prefix.len()]);
        if let Some(last) = prefix.last_mut() {
            *last &= get_last_byte_mask(split_bit);
        }
    }

    /// Returns the hashes of the nodes added since the last call, in the order of addition.
    pub fn hash_batch(&mut self) -> &[Hash] {
        self.hashes.resize(self.spans.len(), Hash::default());
        self.spans.sort_unstable_by_key(|span| span.length);
        let groups = self.spans.chunk_by(|first, second| first.length == second.length);
        for spans in groups.flat_map(|group| group.chunks(LANE_COUNT)) {
            let hash_spans = match spans[0].length {
                128 => hash_lanes::<128>,
                192 => hash_lanes::<192>,
                256 => hash_lanes::<256>,
                320 => hash_lanes::<320>,
                _ => hash_serially,
            };
            hash_spans(&self.preimages, spans, &mut self.hashes);
        }
        self.preimages[..std::mem::take(&mut self.used_bytes)].fill(0);
        self.spans.clear();
        &self.hashes
    }

    /// Returns `byte_count` bytes to fill, which are followed by their zero padding.
    #[inline(always)]
    fn add_preimage(&mut self, byte_count: usize) -> &mut [u8] {
        let (offset, length) =
            (self.used_bytes, byte_count.next_multiple_of(BLOCK_LEN).max(MIN_PREIMAGE_BYTES));
        self.used_bytes += length;
        if self.preimages.len() < self.used_bytes {
            self.preimages.resize(self.used_bytes, 0);
        }
        self.spans.push(Span { length, offset, index: self.spans.len() });
        &mut self.preimages[offset..][..byte_count]
    }
}

fn hash_lanes<const LENGTH: usize>(preimages: &[u8], spans: &[Span], hashes: &mut [Hash]) {
    const { assert!(LENGTH <= CHUNK_LEN && LENGTH.is_multiple_of(BLOCK_LEN)) };
    let mut inputs = [&[0; LENGTH]; LANE_COUNT];
    for (input, span) in inputs.iter_mut().zip(spans) {
        *input = preimages[span.offset..].first_chunk().expect("span.length equals LENGTH");
    }
    let mut outputs = [Hash::default(); LANE_COUNT];
    // A SIMD pass takes the same time at any width, so one padded pass beats several narrower ones.
    let platform = Platform::detect();
    let pass_width =
        if spans.len() == 1 { 1 } else { spans.len().next_power_of_two().max(4).min(platform.simd_degree()) };
    platform.hash_many(
        &inputs[..spans.len().next_multiple_of(pass_width)],
        &words_from_le_bytes_32(HASH_KEY),
        0,
        IncrementCounter::No,
        KEYED_HASH,
        CHUNK_START,
        CHUNK_END | ROOT,
        outputs.as_flattened_mut(),
    );
    for (output, span) in outputs.iter().zip(spans) {
        hashes[span.index] = *output;
    }
}

fn hash_serially(preimages: &[u8], spans: &[Span], hashes: &mut [Hash]) {
    for span in spans {
        hashes[span.index] = blake3::keyed_hash(HASH_KEY, &preimages[span.offset..][..span.length]).into();
    }
}
