//! The order-preserving, prefix-free bit encoding of keys.
//!
//! Each key byte becomes a 9-bit symbol: a 1, then the byte from its most significant bit. Zero bits
//! follow the last symbol without end. The encoding is never materialized.

/// An index into the encoding of a key.
pub(crate) type BitIndex = u32;

/// The result of [`find_divergence`] for equal keys. It is above every real index.
pub(crate) const NO_DIVERGENCE: BitIndex = BitIndex::MAX;

pub(crate) const SYMBOL_BITS: BitIndex = 9;

/// Returns the bit at `index`: 0 selects the left child and 1 the right child.
#[inline]
pub(crate) fn get_bit(key: &[u8], index: BitIndex) -> usize {
    usize::from(get_symbol(key, count_whole_bytes(index)) >> (8 - index % SYMBOL_BITS) & 1)
}

/// Returns the index of the first bit in which the encodings differ, or [`NO_DIVERGENCE`].
#[inline]
pub(crate) fn find_divergence(first: &[u8], second: &[u8]) -> BitIndex {
    let words = first.as_chunks::<8>().0.iter().zip(second.as_chunks::<8>().0);
    let mut offset = 8 * words.take_while(|(left, right)| left == right).count();
    offset += first[offset..].iter().zip(&second[offset..]).take_while(|(left, right)| left == right).count();
    match get_symbol(first, offset) ^ get_symbol(second, offset) {
        0 => NO_DIVERGENCE,
        difference => offset as BitIndex * SYMBOL_BITS + 8 - difference.ilog2(),
    }
}

/// Returns the number of key bytes that the first `bit_count` bits determine completely.
#[inline]
pub(crate) fn count_whole_bytes(bit_count: BitIndex) -> usize {
    (bit_count / SYMBOL_BITS) as usize
}

/// Returns the length of the prefix that [`append_prefix`] writes for `bit_count`.
#[inline]
pub(crate) const fn count_prefix_bytes(bit_count: BitIndex) -> usize {
    bit_count.div_ceil(SYMBOL_BITS) as usize
}

/// Returns the mask of the bits of a prefix's last byte that the first `bit_count` bits determine.
#[inline]
pub(crate) const fn get_last_byte_mask(bit_count: BitIndex) -> u8 {
    (0xff00_u16 >> ((bit_count + 8) % SYMBOL_BITS)) as u8
}

/// Appends the smallest key that shares its first `bit_count` bits with `key`, from byte `offset` on.
#[inline]
pub(crate) fn append_prefix(output: &mut Vec<u8>, key: &[u8], offset: usize, bit_count: BitIndex) {
    if let Some((last, whole_bytes)) = key[offset..count_prefix_bytes(bit_count)].split_last() {
        output.extend_from_slice(whole_bytes);
        output.push(last & get_last_byte_mask(bit_count));
    }
}

/// Returns the smallest key that child `side` can hold under a node with `key`'s first `split_bit` bits.
pub(crate) fn get_smallest_key(key: &[u8], split_bit: BitIndex, side: usize) -> Vec<u8> {
    let mut smallest = Vec::new();
    append_prefix(&mut smallest, key, 0, split_bit);
    if side == 1 {
        match split_bit % SYMBOL_BITS {
            0 => smallest.push(0),
            bit => smallest[count_whole_bytes(split_bit)] |= 1 << (8 - bit),
        }
    }
    smallest
}

#[inline]
fn get_symbol(key: &[u8], offset: usize) -> u16 {
    key.get(offset).map_or(0, |&byte| 0x100 | u16::from(byte))
}
