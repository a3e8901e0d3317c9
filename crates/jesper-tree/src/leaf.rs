//! What the tree stores per key, and the totals that it commits to per subtree.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Hash, MAX_BYTE_COUNT};

/// The current version of one key.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Leaf {
    /// The hash of the record header.
    pub digest: Hash,
    /// The sequence of the commit that wrote this version.
    pub sequence: u64,
    /// The number of stored bytes that this key accounts for.
    pub byte_count: u64,
    /// False for a tombstone.
    pub is_live: bool,
    /// Where the local store keeps the record. It is never hashed or sent.
    pub location: u64,
}

/// Totals over the leaves of a subtree.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Summary {
    /// The number of leaves, tombstones included.
    pub leaf_count: u64,
    pub live_count: u64,
    /// The sum over all leaves, tombstones included, saturating at [`MAX_BYTE_COUNT`].
    pub byte_count: u64,
    /// 0 for an empty tree.
    pub max_sequence: u64,
}

impl Summary {
    /// Returns the summary of the union of two disjoint sets of leaves.
    pub fn combine(self, other: Self) -> Self {
        Self {
            leaf_count: self.leaf_count.saturating_add(other.leaf_count),
            live_count: self.live_count.saturating_add(other.live_count),
            byte_count: self.byte_count.saturating_add(other.byte_count).min(MAX_BYTE_COUNT),
            max_sequence: self.max_sequence.max(other.max_sequence),
        }
    }

    /// Encodes the summary as it is hashed and stored. Both counts must fit in 32 bits.
    #[inline(always)]
    pub(crate) fn pack(self) -> PackedSummary {
        // Whole words, because a load that spans several narrower stores stalls.
        let mut packed = [0; 20];
        packed[..8].copy_from_slice(&(self.leaf_count | self.live_count << 32).to_le_bytes());
        packed[8..16].copy_from_slice(&(self.byte_count | self.max_sequence << 48).to_le_bytes());
        packed[16..].copy_from_slice(&((self.max_sequence >> 16) as u32).to_le_bytes());
        packed
    }

    #[inline(always)]
    pub(crate) fn unpack(packed: &PackedSummary) -> Self {
        let middle_word = decode_integer(&packed[8..16]);
        Self {
            leaf_count: decode_integer(&packed[..4]),
            live_count: decode_integer(&packed[4..8]),
            byte_count: middle_word & MAX_BYTE_COUNT,
            max_sequence: middle_word >> 48 | decode_integer(&packed[16..]) << 16,
        }
    }
}

impl From<&Leaf> for Summary {
    fn from(leaf: &Leaf) -> Self {
        Self {
            leaf_count: 1,
            live_count: leaf.is_live.into(),
            byte_count: leaf.byte_count,
            max_sequence: leaf.sequence,
        }
    }
}

pub(crate) type PackedSummary = [u8; 20];

pub(crate) fn encode_u48(value: u64) -> [u8; 6] {
    let [low_bytes @ .., _, _] = value.to_le_bytes();
    low_bytes
}

/// Decodes a little-endian integer of at most 8 bytes.
#[inline(always)]
pub(crate) fn decode_integer(bytes: &[u8]) -> u64 {
    let mut padded = [0; 8];
    padded[..bytes.len()].copy_from_slice(bytes);
    u64::from_le_bytes(padded)
}
