//! Decoders that limit the length of a list, or the encoded size of a value.

use std::io::{Error, ErrorKind, Read, Result};

use borsh::BorshDeserialize;

/// A list reserves at most this much memory before its items arrive.
const MAX_RESERVED_BYTES: usize = 1 << 20;
/// Exceeds any argument or HTTP request, so a user's long prefix gets a refusal, and closes no shared connection.
const MAX_RANGE_KEY_BYTES: usize = 2 << 20;
/// Exceeds [`crate::MAX_PROOF_BYTES`], so that the verifier names the error of a slightly larger proof.
const MAX_ENCODED_PROOF_BYTES: usize = 2 << 20;

/// Fails every read past `limit` bytes.
struct BoundedReader<'a, R> {
    reader: &'a mut R,
    limit: usize,
    read_count: usize,
}

/// Decodes a list of at most `MAX_LENGTH` items. Nodes keep some messages unverified, so padding them must fail.
pub fn decode_bounded_list<const MAX_LENGTH: usize, T: BorshDeserialize, L: From<Vec<T>>>(
    reader: &mut impl Read,
) -> Result<L> {
    let length = u32::deserialize_reader(reader)? as usize;
    if length > MAX_LENGTH {
        let message = format!("a list has {length} items, but its limit is {MAX_LENGTH}");
        return Err(Error::new(ErrorKind::InvalidData, message));
    }
    let mut items = Vec::with_capacity(length.min(MAX_RESERVED_BYTES / size_of::<T>().max(1)));
    for _ in 0..length {
        items.push(T::deserialize_reader(reader)?);
    }
    Ok(items.into())
}

/// Runs `decode_value` on at most `limit` bytes, which bounds all lists and byte strings inside the value.
pub fn decode_with_byte_limit<R: Read, T>(
    reader: &mut R,
    limit: usize,
    decode_value: impl FnOnce(&mut dyn Read) -> Result<T>,
) -> Result<T> {
    decode_value(&mut BoundedReader { reader, limit, read_count: 0 })
}

/// Decodes a value whose encoding has at most `MAX_BYTES`.
#[inline]
pub fn decode_bounded_value<const MAX_BYTES: usize, T: BorshDeserialize>(
    reader: &mut impl Read,
) -> Result<T> {
    T::deserialize_reader(&mut BoundedReader { reader, limit: MAX_BYTES, read_count: 0 })
}

pub(crate) fn decode_range_key<T: BorshDeserialize>(reader: &mut impl Read) -> Result<T> {
    decode_bounded_value::<MAX_RANGE_KEY_BYTES, T>(reader)
}

pub(crate) fn decode_proof_part<T: BorshDeserialize>(reader: &mut impl Read) -> Result<T> {
    decode_bounded_value::<MAX_ENCODED_PROOF_BYTES, T>(reader)
}

impl<R> BoundedReader<'_, R> {
    #[inline]
    fn check_length(&self, length: usize) -> Result<()> {
        if length > self.limit - self.read_count { Err(create_limit_error(self.limit)) } else { Ok(()) }
    }
}

/// A decoder asks only for bytes that belong to its value, so the size of `buffer` shows an excess.
impl<R: Read> Read for BoundedReader<'_, R> {
    #[inline]
    fn read(&mut self, buffer: &mut [u8]) -> Result<usize> {
        self.check_length(buffer.len())?;
        self.reader.read(buffer).inspect(|length| self.read_count += length)
    }

    #[inline]
    fn read_exact(&mut self, buffer: &mut [u8]) -> Result<()> {
        self.check_length(buffer.len())?;
        self.read_count += buffer.len();
        self.reader.read_exact(buffer)
    }
}

#[cold]
fn create_limit_error(limit: usize) -> Error {
    Error::new(ErrorKind::InvalidData, format!("a field has more than {limit} bytes, which is its limit"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_value_decodes_up_to_its_limit() {
        let decode_text = |length| {
            let bytes = borsh::to_vec(&Some("x".repeat(length))).unwrap();
            decode_bounded_value::<15, Option<String>>(&mut &bytes[..]).map_err(|error| error.to_string())
        };
        assert_eq!(decode_text(10), Ok(Some("x".repeat(10))));
        assert_eq!(decode_text(11), Err("a field has more than 15 bytes, which is its limit".into()));
    }
}
