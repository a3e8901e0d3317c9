//! The canonical byte encoding of one proof node.
//!
//! A node starts with a varint whose two low bits are its kind. Keys and prefixes omit the whole
//! bytes that the parent's prefix determines.

use super::page::Edge;
use crate::key_bits::{BitIndex, SYMBOL_BITS, append_prefix, count_prefix_bytes, get_last_byte_mask};
use crate::{Hash, Leaf, MAX_BYTE_COUNT, MAX_KEY_BYTES, MAX_SEQUENCE, ProofError, Summary};

pub(super) const MAX_LEAF_COUNT: u64 = u32::MAX as u64;
const MAX_SPLIT_BIT: u64 = MAX_KEY_BYTES as u64 * SYMBOL_BITS as u64 - 1;
/// Enough for every field: the largest has 48 bits.
const MAX_VARINT_BYTES: usize = 7;

const KIND_BITS: u32 = 2;
const INNER: u64 = 0;
const LEAF: u64 = 1;
const PRUNED_ALL_LIVE: u64 = 2;
const PRUNED_WITH_TOMBSTONES: u64 = 3;

pub(super) enum ProofNode<'a> {
    Inner { split_bit: BitIndex, suffix: &'a [u8] },
    Leaf { leaf: Leaf, suffix: &'a [u8] },
    Pruned { hash: Hash, summary: Summary },
}

pub(super) struct Encoder {
    pub bytes: Vec<u8>,
}

pub(super) struct Decoder<'a> {
    pub remaining: &'a [u8],
}

impl Encoder {
    /// `key` is any key under the node.
    pub fn write_inner(&mut self, edge: Edge, key: &[u8], split_bit: BitIndex) {
        self.write_header(INNER, (split_bit - edge.get_known_bit_count()).into());
        append_prefix(&mut self.bytes, key, edge.get_shared_byte_count(), split_bit);
    }

    pub fn write_leaf(&mut self, edge: Edge, key: &[u8], leaf: &Leaf) {
        let suffix = &key[edge.get_shared_byte_count()..];
        self.write_header(LEAF, (suffix.len() as u64) << 1 | u64::from(leaf.is_live));
        self.bytes.extend_from_slice(suffix);
        self.write_trailer(leaf.byte_count, leaf.sequence, &leaf.digest);
    }

    /// `hash` occupies the last bytes written.
    pub fn write_pruned(&mut self, summary: &Summary, hash: &Hash) {
        if summary.live_count == summary.leaf_count {
            self.write_header(PRUNED_ALL_LIVE, summary.leaf_count);
        } else {
            self.write_header(PRUNED_WITH_TOMBSTONES, summary.leaf_count);
            self.write_varint(summary.live_count);
        }
        self.write_trailer(summary.byte_count, summary.max_sequence, hash);
    }

    fn write_header(&mut self, kind: u64, value: u64) {
        self.write_varint(value << KIND_BITS | kind);
    }

    fn write_trailer(&mut self, byte_count: u64, sequence: u64, hash: &Hash) {
        self.write_varint(byte_count);
        self.write_varint(sequence);
        self.bytes.extend_from_slice(hash);
    }

    fn write_varint(&mut self, mut value: u64) {
        while value >= 0x80 {
            self.bytes.push(value as u8 | 0x80);
            value >>= 7;
        }
        self.bytes.push(value as u8);
    }
}

impl<'a> Decoder<'a> {
    #[inline]
    pub fn read_node(&mut self, edge: Edge) -> Result<ProofNode<'a>, ProofError> {
        let header = self.read_varint("header", u64::MAX)?;
        let value = header >> KIND_BITS;
        match header & ((1 << KIND_BITS) - 1) {
            INNER => self.read_inner(edge, value),
            LEAF => self.read_leaf(edge, value >> 1, value & 1 == 1),
            kind => self.read_pruned(value, kind == PRUNED_WITH_TOMBSTONES),
        }
    }

    fn read_inner(&mut self, edge: Edge, skipped_bit_count: u64) -> Result<ProofNode<'a>, ProofError> {
        let split_bit = u64::from(edge.get_known_bit_count()) + skipped_bit_count;
        let split_bit = check_range("split_bit", split_bit, MAX_SPLIT_BIT)? as BitIndex;
        let suffix = self.read_bytes(count_prefix_bytes(split_bit) - edge.get_shared_byte_count())?;
        if suffix.last().is_some_and(|last| last & !get_last_byte_mask(split_bit) != 0) {
            return Err(ProofError::NonCanonical { field: "prefix" });
        }
        Ok(ProofNode::Inner { split_bit, suffix })
    }

    fn read_leaf(
        &mut self,
        edge: Edge,
        suffix_length: u64,
        is_live: bool,
    ) -> Result<ProofNode<'a>, ProofError> {
        check_range("key_length", edge.get_shared_byte_count() as u64 + suffix_length, MAX_KEY_BYTES as u64)?;
        let suffix = self.read_bytes(suffix_length as usize)?;
        let (byte_count, sequence, digest) = self.read_trailer()?;
        Ok(ProofNode::Leaf { leaf: Leaf { digest, sequence, byte_count, is_live, location: 0 }, suffix })
    }

    fn read_pruned(&mut self, leaf_count: u64, has_tombstones: bool) -> Result<ProofNode<'a>, ProofError> {
        check_range("leaf_count", leaf_count, MAX_LEAF_COUNT)?;
        let live_count =
            if has_tombstones { self.read_varint("live_count", leaf_count)? } else { leaf_count };
        if has_tombstones && live_count == leaf_count {
            return Err(ProofError::NonCanonical { field: "live_count" });
        }
        let (byte_count, max_sequence, hash) = self.read_trailer()?;
        Ok(ProofNode::Pruned { hash, summary: Summary { leaf_count, live_count, byte_count, max_sequence } })
    }

    #[inline(always)]
    fn read_trailer(&mut self) -> Result<(u64, u64, Hash), ProofError> {
        let byte_count = self.read_varint("byte_count", MAX_BYTE_COUNT)?;
        let sequence = self.read_varint("sequence", MAX_SEQUENCE)?;
        let hash =
            self.read_bytes(size_of::<Hash>())?.try_into().expect("the slice has the length of a hash");
        Ok((byte_count, sequence, hash))
    }

    #[inline(always)]
    fn read_bytes(&mut self, length: usize) -> Result<&'a [u8], ProofError> {
        self.remaining.split_off(..length).ok_or(ProofError::Truncated)
    }

    #[inline(always)]
    fn read_varint(&mut self, field: &'static str, maximum: u64) -> Result<u64, ProofError> {
        let mut value = 0;
        for index in 0..MAX_VARINT_BYTES {
            let byte = self.read_bytes(1)?[0];
            value |= u64::from(byte & 0x7f) << (7 * index);
            match byte {
                0 if index > 0 => return Err(ProofError::NonCanonical { field }),
                ..0x80 => return check_range(field, value, maximum),
                _ => {}
            }
        }
        Err(ProofError::OutOfRange { field })
    }
}

pub(super) fn check_range(field: &'static str, value: u64, maximum: u64) -> Result<u64, ProofError> {
    if value <= maximum { Ok(value) } else { Err(ProofError::OutOfRange { field }) }
}
