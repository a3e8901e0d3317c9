//! The canonical encoding (borsh) and domain-separated hashing.

use std::cell::RefCell;

use borsh::{BorshDeserialize, BorshSerialize};
pub use jesper_tree::decoding::decode_bounded_list;
use sha2::{Digest, Sha256};

use crate::Hash;

/// The version of every signed and hashed format.
pub const FORMAT_VERSION: u8 = 1;

/// Returns the canonical encoding of `value`.
pub fn encode<T: BorshSerialize + ?Sized>(value: &T) -> Vec<u8> {
    borsh::to_vec(value).expect("encoding to memory cannot fail")
}

/// Decodes `bytes`, which must be consumed entirely.
pub fn decode<T: BorshDeserialize>(bytes: &[u8]) -> std::io::Result<T> {
    borsh::from_slice(bytes)
}

/// Returns BLAKE3 of `domain`, a zero byte, the format version and the encoding of `value`.
pub fn hash_object<T: BorshSerialize + ?Sized>(domain: &str, value: &T) -> Hash {
    hash_preimage(domain, value, hash_value)
}

/// Like [`hash_object`], with SHA-256. Heads and signed payloads are short and hashed one at a time,
/// which takes half of BLAKE3's time on a CPU with SHA instructions (journal/signature-cost.md).
pub(crate) fn hash_statement<T: BorshSerialize + ?Sized>(domain: &str, value: &T) -> Hash {
    hash_preimage(domain, value, |preimage| Sha256::digest(preimage).into())
}

/// Returns the plain BLAKE3 hash of a record's value.
pub fn hash_value(value: &[u8]) -> Hash {
    blake3::hash(value).into()
}

pub(crate) fn append_preimage<T: BorshSerialize + ?Sized>(buffer: &mut Vec<u8>, domain: &str, value: &T) {
    buffer.extend_from_slice(domain.as_bytes());
    buffer.extend_from_slice(&[0, FORMAT_VERSION]);
    value.serialize(buffer).expect("encoding to memory cannot fail");
}

fn hash_preimage<T: BorshSerialize + ?Sized>(domain: &str, value: &T, hash: fn(&[u8]) -> Hash) -> Hash {
    thread_local!(static BUFFER: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) });
    BUFFER.with_borrow_mut(|buffer| {
        buffer.clear();
        append_preimage(buffer, domain, value);
        hash(buffer)
    })
}
