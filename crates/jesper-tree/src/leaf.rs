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

impl Leaf {
    /// Returns the leaf whose summary is `summary`, without a location.
    pub(crate) fn from_summary(digest: Hash, summary: &Summary) -> Self {
        let Summary { live_count, byte_count, max_sequence: sequence, .. } = *summary;
        Self { digest, sequence, byte_count, is_live: live_count > 0, location: 0 }
    }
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

    /// Both counts must fit in 32 bits, and the other fields in 48.
    #[inline(always)]
    pub(crate) fn pack(self) -> PackedSummary {
        PackedSummary {
            counts: self.leaf_count | self.live_count << 32,
            middle_word: self.byte_count | self.max_sequence << 48,
            sequence_high_bits: (self.max_sequence >> 16) as u32,
        }
    }

    #[inline(always)]
    pub(crate) fn unpack(packed: &PackedSummary) -> Self {
        Self {
            leaf_count: packed.counts & u64::from(u32::MAX),
            live_count: packed.counts >> 32,
            byte_count: packed.middle_word & MAX_BYTE_COUNT,
            max_sequence: packed.middle_word >> 48 | u64::from(packed.sequence_high_bits) << 16,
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

/// A summary as it is hashed and stored, in words that stay in registers.
#[derive(Clone, Copy, Default)]
#[repr(C, packed(4))]
pub(crate) struct PackedSummary {
    counts: u64,
    middle_word: u64,
    sequence_high_bits: u32,
}

pub(crate) const SUMMARY_BYTES: usize = size_of::<PackedSummary>();

impl PackedSummary {
    pub fn from_bytes(bytes: &[u8; SUMMARY_BYTES]) -> Self {
        Self {
            counts: decode_integer(&bytes[..8]),
            middle_word: decode_integer(&bytes[8..16]),
            sequence_high_bits: decode_integer(&bytes[16..]) as u32,
        }
    }

    #[inline(always)]
    pub fn to_bytes(self) -> [u8; SUMMARY_BYTES] {
        let mut bytes = [0; SUMMARY_BYTES];
        bytes[..8].copy_from_slice(&self.counts.to_le_bytes());
        bytes[8..16].copy_from_slice(&self.middle_word.to_le_bytes());
        bytes[16..].copy_from_slice(&self.sequence_high_bits.to_le_bytes());
        bytes
    }

    /// Like [`Summary::combine`]. The sum of the leaf counts must fit in 32 bits.
    #[inline(always)]
    pub fn combine(self, other: Self) -> Self {
        Self {
            counts: self.counts.wrapping_add(other.counts),
            ..Summary::unpack(&self).combine(Summary::unpack(&other)).pack()
        }
    }
}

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
