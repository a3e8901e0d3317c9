//! The canonical encoding of proof nodes.
//!
//! A proof is the length of its byte section, that section with the hashes and keys, and a bit section with
//! everything else. Keys and prefixes omit the whole bytes that the parent's prefix determines, and are left out
//! where they match the start of the query's range.

use super::bits::{BitReader, BitWriter, check_range};
use super::page::Edge;
use crate::key_bits::{
    BitIndex, SYMBOL_BITS, append_prefix, count_prefix_bytes, find_divergence, get_last_byte_mask,
};
use crate::leaf::decode_integer;
use crate::{Hash, MAX_KEY_BYTES, ProofError};

const HEADER_BYTES: usize = 3;
const MAX_SPLIT_BIT: u64 = MAX_KEY_BYTES as u64 * SYMBOL_BITS as u64 - 1;
const SKIPPED_BITS_ORDER: u32 = 0;
const SUFFIX_LENGTH_ORDER: u32 = 5;
// These hold a point proof of a large tree without reallocation.
const INITIAL_PROOF_BYTES: usize = 1280;
const INITIAL_BIT_SECTION_BYTES: usize = 256;

pub(super) struct Encoder<'a> {
    pub bits: BitWriter,
    /// The header and the byte section.
    bytes: Vec<u8>,
    start: &'a [u8],
}

pub(super) struct Decoder<'a> {
    pub bits: BitReader<'a>,
    byte_section_length: usize,
    /// The unread part of the byte section.
    remaining: &'a [u8],
    start: &'a [u8],
}

impl<'a> Encoder<'a> {
    /// `start` is the start of the query's range.
    pub fn new(start: &'a [u8]) -> Self {
        let mut bytes = Vec::with_capacity(INITIAL_PROOF_BYTES);
        bytes.resize(HEADER_BYTES, 0);
        Self { bits: BitWriter::with_capacity(INITIAL_BIT_SECTION_BYTES), bytes, start }
    }

    /// Returns the number of whole bytes in both sections.
    pub fn get_offset(&self) -> usize {
        self.bytes.len() - HEADER_BYTES + self.bits.count_whole_bytes()
    }

    /// `key` is any key under the node. The summaries of the children must follow.
    #[inline(always)]
    pub fn write_inner(&mut self, edge: &Edge, key: &[u8], split_bit: BitIndex) {
        let matches_start = self.write_opening(edge, |start| find_divergence(start, key) >= split_bit);
        self.bits.write_number((split_bit - edge.get_known_bit_count()).into(), SKIPPED_BITS_ORDER);
        if !matches_start {
            append_prefix(&mut self.bytes, key, edge.get_shared_byte_count(), split_bit);
        }
    }

    #[inline(always)]
    pub fn write_leaf(&mut self, edge: &Edge, key: &[u8], digest: &Hash) {
        if !self.write_opening(edge, |start| start == key) {
            let suffix = &key[edge.get_shared_byte_count()..];
            self.bits.write_number(suffix.len() as u64, SUFFIX_LENGTH_ORDER);
            self.bytes.extend_from_slice(suffix);
        }
        self.bytes.extend_from_slice(digest);
    }

    /// Returns the offset of `hash` in the proof.
    #[inline(always)]
    pub fn write_pruned(&mut self, hash: &Hash) -> usize {
        self.bits.write_flag(false);
        self.bytes.extend_from_slice(hash);
        self.bytes.len() - hash.len()
    }

    pub fn into_bytes(mut self) -> Vec<u8> {
        let byte_section_length = self.bytes.len() - HEADER_BYTES;
        self.bytes[..HEADER_BYTES].copy_from_slice(&byte_section_length.to_le_bytes()[..HEADER_BYTES]);
        self.bits.append_to(&mut self.bytes);
        self.bytes
    }

    /// Marks a node as opened, and returns whether it matches the start.
    #[inline(always)]
    fn write_opening(&mut self, edge: &Edge, is_match: impl FnOnce(&[u8]) -> bool) -> bool {
        self.bits.write_flag(true);
        if !edge.holds_start() {
            return false;
        }
        let matches_start = is_match(self.start);
        self.bits.write_flag(matches_start);
        matches_start
    }
}

impl<'a> Decoder<'a> {
    pub fn new(proof: &'a [u8], start: &'a [u8]) -> Result<Self, ProofError> {
        let (header, sections) = proof.split_at_checked(HEADER_BYTES).ok_or(ProofError::Truncated)?;
        let byte_section_length = decode_integer(header) as usize;
        let (remaining, bits) =
            sections.split_at_checked(byte_section_length).ok_or(ProofError::Truncated)?;
        Ok(Self { bits: BitReader::new(bits), byte_section_length, remaining, start })
    }

    /// Returns the number of whole bytes that were read from both sections.
    pub fn get_offset(&self) -> usize {
        self.byte_section_length - self.remaining.len() + self.bits.count_whole_bytes()
    }

    /// Returns whether the next node is opened. If not, its hash follows.
    #[inline(always)]
    pub fn read_opening(&mut self) -> Result<bool, ProofError> {
        self.bits.read_flag()
    }

    /// Returns an inner node's split bit, and appends its prefix without the shared bytes to `output`.
    #[inline(always)]
    pub fn read_prefix(&mut self, edge: &Edge, output: &mut Vec<u8>) -> Result<BitIndex, ProofError> {
        let matches_start = edge.holds_start() && self.bits.read_flag()?;
        let skipped_bit_count = self.bits.read_number("split_bit", SKIPPED_BITS_ORDER, u64::MAX)?;
        let split_bit = u64::from(edge.get_known_bit_count()) + skipped_bit_count;
        let split_bit = check_range("split_bit", split_bit, MAX_SPLIT_BIT)? as BitIndex;
        let (shared_length, prefix_length) = (edge.get_shared_byte_count(), count_prefix_bytes(split_bit));
        if matches_start {
            check_range("split_bit", prefix_length as u64, self.start.len() as u64)?;
            append_prefix(output, self.start, shared_length, split_bit);
            return Ok(split_bit);
        }
        let suffix = self.read_bytes(prefix_length - shared_length)?;
        let suffix_bit_count = split_bit - shared_length as BitIndex * SYMBOL_BITS;
        if suffix.last().is_some_and(|last| last & !get_last_byte_mask(split_bit) != 0)
            || self
                .get_start_suffix(edge)
                .is_some_and(|start| find_divergence(start, suffix) >= suffix_bit_count)
        {
            return Err(ProofError::NonCanonical { field: "prefix" });
        }
        output.extend_from_slice(suffix);
        Ok(split_bit)
    }

    /// Returns a leaf's key without the shared bytes. Its digest follows.
    #[inline(always)]
    pub fn read_key_suffix(&mut self, edge: &Edge) -> Result<&'a [u8], ProofError> {
        let max_length = (MAX_KEY_BYTES - edge.get_shared_byte_count()) as u64;
        let start_suffix = self.get_start_suffix(edge);
        if let Some(suffix) = start_suffix
            && self.bits.read_flag()?
        {
            return check_range("key_length", suffix.len() as u64, max_length).map(|_| suffix);
        }
        let length = self.bits.read_number("key_length", SUFFIX_LENGTH_ORDER, max_length)?;
        let suffix = self.read_bytes(length as usize)?;
        if start_suffix == Some(suffix) {
            return Err(ProofError::NonCanonical { field: "key" });
        }
        Ok(suffix)
    }

    #[inline(always)]
    pub fn read_hash(&mut self) -> Result<&'a Hash, ProofError> {
        Ok(self.read_bytes(size_of::<Hash>())?.try_into().expect("the slice has the length of a hash"))
    }

    /// Checks that both sections were read completely.
    pub fn finish_reading(self) -> Result<(), ProofError> {
        match self.remaining.len() + self.bits.finish_reading()? {
            0 => Ok(()),
            byte_count => Err(ProofError::TrailingBytes { byte_count }),
        }
    }

    /// Returns the start without the shared bytes, if the branch holds it. Its shared bytes then equal the parent's.
    fn get_start_suffix(&self, edge: &Edge) -> Option<&'a [u8]> {
        edge.holds_start().then(|| &self.start[edge.get_shared_byte_count()..])
    }

    #[inline(always)]
    fn read_bytes(&mut self, length: usize) -> Result<&'a [u8], ProofError> {
        self.remaining.split_off(..length).ok_or(ProofError::Truncated)
    }
}
