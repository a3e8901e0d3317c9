//! The hash format of tree nodes.
//!
//! A node's hash is plain keyed BLAKE3 of a self-delimiting preimage of whole blocks, so that preimages of one
//! length fill the lanes of a SIMD register. The last block of an inner node holds its children's hashes and
//! nothing else, so that only one compression per node has to wait for them.

pub(crate) mod compression;
mod lanes;
mod schedule;

use blake3::BLOCK_LEN;

use self::compression::{Block, hash_blocks};
pub(crate) use self::lanes::{InnerLanes, KeyHead};
pub(crate) use self::schedule::{NodeHasher, PendingHash};
use crate::key_bits::{BitIndex, count_prefix_bytes, get_bit, get_last_byte_mask};
use crate::leaf::{PackedSummary, SUMMARY_BYTES, encode_u48};
use crate::{Hash, Leaf, Summary};

const HASH_KEY: &[u8; 32] = b"jesper merkle tree node format 1";
const LEAF_TAG: u8 = 0;
const INNER_TAG: u8 = 1;
const ROOT_TAG: u8 = 2;
pub(crate) const MIN_BLOCK_COUNT: usize = 2;
const LEAF_HEADER_BYTES: usize = 48;
const INNER_HEADER_BYTES: usize = 3 + 2 * SUMMARY_BYTES;

/// What a parent commits to for one child. The default value stands for the empty tree.
#[derive(Clone, Copy, Default)]
#[repr(C)]
pub(crate) struct Commitment {
    pub hash: Hash,
    pub summary: PackedSummary,
}

/// A commitment whose hash may not be computed yet.
#[derive(Clone, Copy)]
pub(crate) struct Child<'a> {
    pub hash: ChildHash<'a>,
    pub summary: PackedSummary,
}

#[derive(Clone, Copy)]
pub(crate) enum ChildHash<'a> {
    Known(&'a Hash),
    Pending(PendingHash),
}

/// Returns the root hash of the tree whose top node has `commitment`.
pub(crate) fn hash_root(commitment: &Commitment) -> Hash {
    let mut blocks: [Block; MIN_BLOCK_COUNT] = [[0; BLOCK_LEN]; MIN_BLOCK_COUNT];
    blocks[0][0] = ROOT_TAG;
    blocks[0][1..33].copy_from_slice(&commitment.hash);
    blocks[0][33..][..SUMMARY_BYTES].copy_from_slice(&commitment.summary.to_bytes());
    hash_blocks(HASH_KEY, &blocks)
}

pub(crate) fn commit_leaf(key: &[u8], leaf: &Leaf) -> Commitment {
    Commitment::new(hash_node(|hasher| hasher.add_leaf(key, leaf)), leaf.into())
}

/// Returns the commitment of the parent of `sibling` and of `child`, which holds `key`.
pub(crate) fn commit_inner(
    key: &[u8],
    split_bit: BitIndex,
    child: Commitment,
    sibling: Commitment,
) -> Commitment {
    let children = [&child, &sibling].map(Child::from);
    let hash = hash_node(|hasher| hasher.add_inner(key, split_bit, children, get_bit(key, split_bit)));
    Commitment { hash, summary: child.summary.combine(sibling.summary) }
}

impl Commitment {
    pub fn new(hash: Hash, summary: Summary) -> Self {
        Self { hash, summary: summary.pack() }
    }
}

impl NodeHasher {
    #[inline]
    pub fn add_leaf(&mut self, key: &[u8], leaf: &Leaf) -> PendingHash {
        let block_count = (LEAF_HEADER_BYTES + key.len()).div_ceil(BLOCK_LEN).max(MIN_BLOCK_COUNT);
        let (pending_hash, blocks) = self.add_preimage(block_count, [None; 2], 0);
        let (header, key_field) = blocks.as_flattened_mut().split_at_mut(LEAF_HEADER_BYTES);
        header[0] = LEAF_TAG;
        header[1] = leaf.is_live.into();
        header[2..4].copy_from_slice(&(key.len() as u16).to_le_bytes());
        header[4..10].copy_from_slice(&encode_u48(leaf.byte_count));
        header[10..16].copy_from_slice(&encode_u48(leaf.sequence));
        header[16..].copy_from_slice(&leaf.digest);
        key_field[..key.len()].copy_from_slice(key);
        pending_hash
    }

    /// `key` is any key that shares its first `split_bit` bits with the keys under the node. `first` is on side
    /// `first_side`, which spares a caller that follows a path an unpredictable branch.
    #[inline(always)]
    pub fn add_inner(
        &mut self,
        key: &[u8],
        split_bit: BitIndex,
        [first, second]: [Child; 2],
        first_side: usize,
    ) -> PendingHash {
        let block_count = count_inner_blocks(split_bit);
        let (pending_hash, blocks) =
            self.add_preimage(block_count, [first.hash.get_pending(), second.hash.get_pending()], first_side);
        write_inner_preimage(blocks, key, split_bit, [first, second], first_side);
        pending_hash
    }
}

impl<'a> From<&'a Commitment> for Child<'a> {
    #[inline(always)]
    fn from(commitment: &'a Commitment) -> Self {
        Self { hash: ChildHash::Known(&commitment.hash), summary: commitment.summary }
    }
}

impl Child<'_> {
    #[inline(always)]
    fn write_to(self, header: &mut [u8], last_block: &mut Block, side: usize) {
        header[3 + side * SUMMARY_BYTES..][..SUMMARY_BYTES].copy_from_slice(&self.summary.to_bytes());
        if let ChildHash::Known(hash) = self.hash {
            last_block.as_chunks_mut().0[side] = *hash;
        }
    }
}

impl ChildHash<'_> {
    #[inline(always)]
    fn get_pending(self) -> Option<PendingHash> {
        match self {
            Self::Known(_) => None,
            Self::Pending(pending_hash) => Some(pending_hash),
        }
    }
}

#[inline(always)]
pub(crate) fn count_inner_blocks(split_bit: BitIndex) -> usize {
    (INNER_HEADER_BYTES + count_prefix_bytes(split_bit)).div_ceil(BLOCK_LEN) + 1
}

/// Writes an inner node's preimage, without its pending hashes, to the zeroed `blocks`.
#[inline(always)]
fn write_inner_preimage(
    blocks: &mut [Block],
    key: &[u8],
    split_bit: BitIndex,
    children: [Child; 2],
    first_side: usize,
) {
    let (last_block, leading_blocks) = blocks.split_last_mut().expect("a preimage has at least 2 blocks");
    let (header, prefix) = leading_blocks.as_flattened_mut().split_at_mut(INNER_HEADER_BYTES);
    write_inner_fields(header, last_block, split_bit, children, first_side);
    if let Some((last, whole_bytes)) = key[..count_prefix_bytes(split_bit)].split_last() {
        prefix[..whole_bytes.len()].copy_from_slice(whole_bytes);
        prefix[whole_bytes.len()] = last & get_last_byte_mask(split_bit);
    }
}

/// Writes all of an inner node's preimage but its prefix and its pending hashes.
#[inline(always)]
fn write_inner_fields(
    header: &mut [u8],
    last_block: &mut Block,
    split_bit: BitIndex,
    [first, second]: [Child; 2],
    first_side: usize,
) {
    header[0] = INNER_TAG;
    header[1..3].copy_from_slice(&(split_bit as u16).to_le_bytes());
    first.write_to(header, last_block, first_side & 1);
    second.write_to(header, last_block, !first_side & 1);
}

fn hash_node(add_node: impl FnOnce(&mut NodeHasher) -> PendingHash) -> Hash {
    let mut hasher = NodeHasher::default();
    let pending_hash = add_node(&mut hasher);
    hasher.hash_nodes();
    *hasher.get_hash(pending_hash)
}
