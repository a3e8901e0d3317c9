//! Authenticated encryption of the values, chunks and metadata of private records.
//!
//! A message is its AES-256-GCM ciphertext, tag and nonce. The nonce is random or a keyed hash of the plaintext, and
//! never depends on a position alone, because a resumed upload can encrypt different bytes at one position.

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use bytes::Bytes;
use jesper_types::{DataKey, Hash};

/// The bytes that encryption adds to a message: the tag and the nonce.
pub(crate) const ENCRYPTION_OVERHEAD: usize = 16 + NONCE_LEN;

/// The role of a message. It is authenticated, so a ciphertext decrypts in one role only.
#[derive(Clone, Copy)]
pub(crate) enum Purpose {
    Metadata = 0,
    Value = 1,
    Chunk = 2,
    ChunkKeys = 3,
}

/// Encrypts and decrypts under one record key. Without a key (a shared record) both are the identity.
#[derive(Clone, Debug)]
pub(crate) struct RecordCipher {
    pub(crate) record_key: Option<DataKey>,
}

impl RecordCipher {
    /// Encrypts in place if `plaintext` is unshared and has [`ENCRYPTION_OVERHEAD`] bytes of spare capacity.
    pub(crate) fn encrypt(&self, purpose: Purpose, plaintext: Bytes) -> Bytes {
        if self.record_key.is_none() {
            plaintext
        } else {
            self.encrypt_with_nonce(purpose, rand::random(), plaintext)
        }
    }

    /// As [`Self::encrypt`], but equal arguments give equal messages. Different `context`s hide that plaintexts are equal.
    pub(crate) fn encrypt_repeatably(&self, purpose: Purpose, context: &[u8], plaintext: Bytes) -> Bytes {
        let Some(key) = &self.record_key else { return plaintext };
        let nonce_key = key.derive_child("nonce", &[&[purpose as u8], context]);
        let nonce = blake3::keyed_hash(nonce_key.as_bytes(), &plaintext).as_bytes().as_chunks().0[0];
        self.encrypt_with_nonce(purpose, nonce, plaintext)
    }

    fn encrypt_with_nonce(&self, purpose: Purpose, nonce: [u8; NONCE_LEN], plaintext: Bytes) -> Bytes {
        let Some(key) = self.expand_key() else { return plaintext };
        let mut buffer = Vec::from(plaintext);
        buffer.reserve_exact(ENCRYPTION_OVERHEAD);
        key.seal_in_place_append_tag(
            Nonce::assume_unique_for_key(nonce),
            Aad::from([purpose as u8]),
            &mut buffer,
        )
        .expect("a record is shorter than the AES-GCM message limit");
        buffer.extend_from_slice(&nonce);
        buffer.into()
    }

    /// Returns `None` if `message` was not encrypted with this key for `purpose`.
    pub(crate) fn decrypt(&self, purpose: Purpose, message: Bytes) -> Option<Bytes> {
        let Some(key) = self.expand_key() else { return Some(message) };
        let mut buffer = Vec::from(message);
        let (ciphertext, nonce) = buffer.split_last_chunk_mut::<NONCE_LEN>()?;
        let nonce = Nonce::assume_unique_for_key(*nonce);
        let length = key.open_in_place(nonce, Aad::from([purpose as u8]), ciphertext).ok()?.len();
        buffer.truncate(length);
        Some(buffer.into())
    }

    /// Returns a public commitment to the key. AES-GCM alone lets an owner craft one ciphertext that
    /// decrypts to different values under two keys.
    pub(crate) fn compute_key_commitment(&self) -> Option<Hash> {
        Some(*self.record_key.as_ref()?.derive_child("commitment", &[]).as_bytes())
    }

    fn expand_key(&self) -> Option<LessSafeKey> {
        let key = UnboundKey::new(&AES_256_GCM, self.record_key.as_ref()?.as_bytes());
        Some(LessSafeKey::new(key.expect("a data key has the AES-256 key length")))
    }
}

pub(crate) fn compute_plaintext_size(message_size: u64, is_private: bool) -> Option<u64> {
    message_size.checked_sub(if is_private { ENCRYPTION_OVERHEAD as u64 } else { 0 })
}

#[cfg(test)]
mod tests {
    use jesper_types::DataKeys;

    use super::*;

    fn create_cipher(namespace: &str) -> RecordCipher {
        RecordCipher { record_key: DataKeys::derive_from_root(&[1; 32]).get_namespace_key(namespace) }
    }

    #[test]
    fn decryption_needs_the_key_the_purpose_and_every_byte() {
        let cipher = create_cipher("a");
        let plaintext = Bytes::from_static(b"patient 17");
        let message = cipher.encrypt(Purpose::Value, plaintext.clone());
        assert_eq!(message.len(), plaintext.len() + ENCRYPTION_OVERHEAD);
        assert_ne!(message, cipher.encrypt(Purpose::Value, plaintext.clone()));
        assert_eq!(cipher.decrypt(Purpose::Value, message.clone()), Some(plaintext));
        assert_eq!(cipher.decrypt(Purpose::Metadata, message.clone()), None);
        assert_eq!(create_cipher("b").decrypt(Purpose::Value, message.clone()), None);
        for index in 0..message.len() {
            let mut damaged = message.to_vec();
            damaged[index] ^= 1;
            assert_eq!(cipher.decrypt(Purpose::Value, damaged.into()), None);
            assert_eq!(cipher.decrypt(Purpose::Value, message.slice(..index)), None);
        }
    }
}
