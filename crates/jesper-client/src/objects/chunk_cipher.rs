//! The keys that encrypt the chunks of one version.
//!
//! An upload's chunk key is derived from its record key, so a later version can list it without revealing anything else
//! of the earlier version. Such a version lists only keys whose chunks are all part of its own value.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use jesper_types::{DataKey, decode, encode};

use super::cipher::{Purpose, RecordCipher};
use super::manifest::{ChunkName, ChunkReference, find_encrypted_keys};
use super::{ObjectError, ObjectInfo, ObjectResult};

#[derive(Clone, Debug)]
pub(crate) enum ChunkCiphers {
    /// The chunks are shared, or the record key encrypts them, as it did before manifest version 3.
    Record(RecordCipher),
    Derived(DerivedKeys),
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct DerivedKeys {
    first_upload: DataKey,
    /// By `part_id`.
    appends: BTreeMap<u64, DataKey>,
}

impl ChunkCiphers {
    /// Returns the ciphers of an upload with the record `cipher`.
    pub fn derive(cipher: &RecordCipher) -> Self {
        let Some(record_key) = &cipher.record_key else { return Self::Record(cipher.clone()) };
        Self::Derived(DerivedKeys { first_upload: derive_chunk_key(record_key), appends: BTreeMap::new() })
    }

    /// Returns the ciphers of the version `info`, whose value is `manifest`.
    pub fn from_manifest(info: &ObjectInfo, manifest: &[u8]) -> ObjectResult<Self> {
        let cipher = info.cipher.as_ref().ok_or_else(|| ObjectError::NoDataKey(info.key().clone()))?;
        match find_encrypted_keys(manifest).filter(|_| cipher.record_key.is_some()) {
            None => Ok(Self::Record(cipher.clone())),
            Some(keys) if keys.is_empty() => Ok(Self::derive(cipher)),
            Some(keys) => cipher
                .decrypt(Purpose::ChunkKeys, keys.into())
                .and_then(|keys| decode(&keys).ok())
                .map(Self::Derived)
                .ok_or_else(|| info.create_malformed_error("the keys in its manifest do not decrypt")),
        }
    }

    /// Returns whether another version may have these keys.
    pub fn is_inheritable(&self) -> bool {
        !matches!(self, Self::Record(RecordCipher { record_key: Some(_) }))
    }

    /// Adds the part of an append with the record `cipher`.
    pub fn add_part(&mut self, part_id: u64, cipher: &RecordCipher) {
        if let (Self::Derived(keys), Some(record_key)) = (self, &cipher.record_key) {
            keys.appends.insert(part_id, derive_chunk_key(record_key));
        }
    }

    /// Returns what a manifest with the record `cipher` holds besides its references. `None` selects version 2.
    pub fn encrypt_keys(&self, cipher: &RecordCipher) -> Option<Bytes> {
        let (Self::Derived(keys), Some(record_key)) = (self, &cipher.record_key) else { return None };
        let is_implied = keys.first_upload == derive_chunk_key(record_key);
        Some(if is_implied {
            Bytes::new()
        } else {
            cipher.encrypt_repeatably(Purpose::ChunkKeys, &[], encode(keys).into())
        })
    }

    /// The result depends only on the arguments and the key, so its hash shows whether a saved chunk has `plaintext`.
    pub fn encrypt_chunk(&self, part_id: u64, index: u32, plaintext: Bytes) -> Bytes {
        self.get_cipher(part_id).encrypt_repeatably(Purpose::Chunk, &encode(&(part_id, index)), plaintext)
    }

    pub fn decrypt_chunk(
        &self,
        info: &ObjectInfo,
        reference: &ChunkReference,
        stored: Bytes,
    ) -> ObjectResult<Bytes> {
        info.decrypt_with(&self.get_cipher(reference.name.part_id), Purpose::Chunk, stored, reference.size)
    }

    /// Returns whether the data chunk of `reference` has `plaintext`. It is false for a private chunk with a random nonce.
    pub fn matches_chunk(&self, reference: &ChunkReference, plaintext: Bytes) -> bool {
        let ChunkName { part_id, index, .. } = reference.name;
        plaintext.len() as u64 == reference.size
            && jesper_types::hash_value(&self.encrypt_chunk(part_id, index, plaintext)) == reference.hash
    }

    fn get_cipher(&self, part_id: u64) -> RecordCipher {
        match self {
            Self::Record(cipher) => cipher.clone(),
            Self::Derived(keys) => RecordCipher {
                record_key: Some(keys.appends.get(&part_id).unwrap_or(&keys.first_upload).clone()),
            },
        }
    }
}

fn derive_chunk_key(record_key: &DataKey) -> DataKey {
    record_key.derive_child("chunks", &[])
}

#[cfg(test)]
mod tests {
    use jesper_types::DataKeys;

    use super::*;

    #[test]
    fn a_chunk_key_decrypts_no_metadata_and_equal_chunks_differ_by_position() {
        let create_cipher =
            |name| RecordCipher { record_key: DataKeys::derive_from_root(&[1; 32]).get_namespace_key(name) };
        let (first, second) = (create_cipher("first"), create_cipher("second"));
        let earlier = ChunkCiphers::derive(&first);
        let mut later = earlier.clone();
        later.add_part(7, &second);
        let encrypt =
            |ciphers: &ChunkCiphers, part_id, index| ciphers.encrypt_chunk(part_id, index, "chunk".into());
        assert_eq!(encrypt(&earlier, 1, 0), encrypt(&later, 1, 0));
        assert_ne!(encrypt(&later, 1, 0), encrypt(&later, 1, 1));
        assert_eq!(earlier.get_cipher(7).decrypt(Purpose::Chunk, encrypt(&later, 7, 0)), None);
        let metadata = first.encrypt(Purpose::Metadata, "tag".into());
        assert_eq!(later.get_cipher(1).decrypt(Purpose::Metadata, metadata), None);
    }
}
