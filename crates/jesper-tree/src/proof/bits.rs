//! The bit section of a proof. Bits fill each byte from its least significant one.
//!
//! A number is an exponential Golomb code: with `order` k it takes k + 1 bits below 2^k, and two more each time
//! it doubles. Each number has exactly one code per order.

use crate::ProofError;
use crate::leaf::decode_integer;

/// The widest field. It fits in one word at any bit offset, and every valid field is narrower.
const MAX_WIDTH: u32 = 56;

pub(super) struct BitWriter {
    bytes: Vec<u8>,
    /// The bits that do not fill a word yet.
    word: u64,
    word_bit_count: u32,
}

pub(super) struct BitReader<'a> {
    bytes: &'a [u8],
    bit_offset: usize,
}

impl BitWriter {
    pub fn with_capacity(byte_count: usize) -> Self {
        Self { bytes: Vec::with_capacity(byte_count), word: 0, word_bit_count: 0 }
    }

    pub fn count_whole_bytes(&self) -> usize {
        self.bytes.len() + self.word_bit_count as usize / 8
    }

    #[inline(always)]
    pub fn write_flag(&mut self, flag: bool) {
        self.write_bits(flag.into(), 1);
    }

    /// `value` must be less than 2^`width`.
    #[inline(always)]
    pub fn write_bits(&mut self, value: u64, width: u32) {
        self.word |= value << self.word_bit_count;
        self.word_bit_count += width;
        if self.word_bit_count >= u64::BITS {
            self.bytes.extend_from_slice(&self.word.to_le_bytes());
            self.word_bit_count -= u64::BITS;
            self.word = value >> (width - self.word_bit_count);
        }
    }

    #[inline(always)]
    pub fn write_number(&mut self, value: u64, order: u32) {
        let biased = value + (1 << order);
        let width = biased.ilog2();
        self.write_bits(1 << (width - order), width - order + 1);
        self.write_bits(biased - (1 << width), width);
    }

    /// Appends all bits to `output`, padded with zeros to a whole byte.
    pub fn append_to(&self, output: &mut Vec<u8>) {
        output.extend_from_slice(&self.bytes);
        output.extend_from_slice(&self.word.to_le_bytes()[..self.word_bit_count.div_ceil(8) as usize]);
    }
}

impl<'a> BitReader<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self { bytes, bit_offset: 0 }
    }

    pub fn count_whole_bytes(&self) -> usize {
        self.bit_offset / 8
    }

    #[inline(always)]
    pub fn read_flag(&mut self) -> Result<bool, ProofError> {
        Ok(self.read_bits(1)? == 1)
    }

    #[inline(always)]
    pub fn read_bits(&mut self, width: u32) -> Result<u64, ProofError> {
        let value = self.peek_bits() & ((1 << width) - 1);
        self.skip_bits(width)?;
        Ok(value)
    }

    #[inline(always)]
    pub fn read_number(&mut self, field: &'static str, order: u32, maximum: u64) -> Result<u64, ProofError> {
        let zero_count = self.peek_bits().trailing_zeros().min(MAX_WIDTH);
        self.skip_bits(zero_count + 1)?;
        let width = check_range(field, (order + zero_count).into(), u64::from(MAX_WIDTH) - 1)? as u32;
        check_range(field, (1 << width) + self.read_bits(width)? - (1 << order), maximum)
    }

    /// Checks the padding of the last byte that was read, and returns the number of bytes after it.
    pub fn finish_reading(mut self) -> Result<usize, ProofError> {
        match self.read_bits((self.bit_offset.next_multiple_of(8) - self.bit_offset) as u32)? {
            0 => Ok(self.bytes.len() - self.count_whole_bytes()),
            _ => Err(ProofError::NonCanonical { field: "padding" }),
        }
    }

    /// Returns more than [`MAX_WIDTH`] bits. Those past the end are zero.
    #[inline(always)]
    fn peek_bits(&self) -> u64 {
        let remaining = &self.bytes[self.count_whole_bytes()..];
        let word = remaining
            .first_chunk()
            .map_or_else(|| decode_integer(remaining), |&word| u64::from_le_bytes(word));
        word >> (self.bit_offset % 8)
    }

    #[inline(always)]
    fn skip_bits(&mut self, bit_count: u32) -> Result<(), ProofError> {
        let bit_offset = self.bit_offset + bit_count as usize;
        if bit_offset > 8 * self.bytes.len() {
            return Err(ProofError::Truncated);
        }
        self.bit_offset = bit_offset;
        Ok(())
    }
}

#[inline(always)]
pub(super) fn check_range(field: &'static str, value: u64, maximum: u64) -> Result<u64, ProofError> {
    if value <= maximum { Ok(value) } else { Err(ProofError::OutOfRange { field }) }
}
