//! The object layer's use of a record header's `metadata` field.
//!
//! Listings return headers, so they yield each object's size and metadata without reading a value.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use jesper_types::{DataKey, ENVELOPE_TAG, Hash, Key, LabId, RecordHeader, Salt, decode, encode};

use super::cipher::{Purpose, RecordCipher, compute_plaintext_size};
use super::error::{ObjectError, ObjectResult};
use super::manifest::UploadId;

/// The most bytes of one object's encoded [`Metadata`]. Each entry takes 8 bytes plus its name and value.
pub const MAX_OBJECT_METADATA_BYTES: usize = 3968;

/// Small attributes of one version. They are encrypted in a private namespace.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Metadata {
    pub user: BTreeMap<String, String>,
    /// Attributes that tools set, such as checksums, the ETag and the content type.
    pub system: BTreeMap<String, String>,
}

/// One proved version of an object, without its value.
#[derive(Clone, Debug)]
pub struct ObjectInfo {
    pub owner: LabId,
    pub header: RecordHeader,
    /// The length of the plaintext value. For a chunked one it is the owner's declaration, which reads check.
    pub size: u64,
    /// Empty if the object is private and the client lacks its key.
    pub metadata: Metadata,
    /// Set if the record's value is a manifest of chunks.
    pub(crate) upload_id: Option<UploadId>,
    /// `None` if the object is private and the client lacks its key.
    pub(crate) cipher: Option<RecordCipher>,
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Envelope {
    pub(crate) size: u64,
    pub(crate) upload_id: Option<UploadId>,
    /// For a private record: the salt and the key commitment.
    pub(crate) encryption: Option<(Salt, Hash)>,
    /// The output of [`Metadata::encrypt`].
    pub(crate) metadata: Bytes,
}

impl Metadata {
    /// Returns the stored form, which is empty for empty metadata.
    pub(crate) fn encrypt(&self, cipher: &RecordCipher) -> ObjectResult<Bytes> {
        if *self == Self::default() {
            return Ok(Bytes::new());
        }
        let encoded = encode(self);
        if encoded.len() > MAX_OBJECT_METADATA_BYTES {
            return Err(ObjectError::InvalidArgument(format!(
                "the metadata has {} bytes, but the limit is {MAX_OBJECT_METADATA_BYTES}",
                encoded.len()
            )));
        }
        Ok(cipher.encrypt(Purpose::Metadata, encoded.into()))
    }

    pub(crate) fn decrypt(stored: Bytes, cipher: &RecordCipher) -> Option<Self> {
        if stored.is_empty() {
            return Some(Self::default());
        }
        decode(&cipher.decrypt(Purpose::Metadata, stored)?).ok()
    }
}

impl ObjectInfo {
    pub fn key(&self) -> &Key {
        &self.header.key
    }

    /// Returns the time of the commit that wrote this version, by the writer's clock.
    pub fn get_modified_time(&self) -> SystemTime {
        SystemTime::UNIX_EPOCH + Duration::from_micros(self.header.modified_at)
    }

    /// Returns whether the record's value is a manifest of chunks.
    pub fn is_chunked(&self) -> bool {
        self.upload_id.is_some()
    }

    pub fn is_private(&self) -> bool {
        self.cipher.as_ref().is_none_or(|cipher| cipher.record_key.is_some())
    }

    /// Returns the key that decrypts this version and nothing else, or `None` for a shared object.
    pub fn get_record_key(&self) -> Option<DataKey> {
        self.cipher.as_ref()?.record_key.clone()
    }

    /// Returns the plaintext of this object's inline value, which must have `size` bytes.
    pub(crate) fn decrypt(&self, purpose: Purpose, stored: Bytes, size: u64) -> ObjectResult<Bytes> {
        let cipher = self.cipher.as_ref().ok_or_else(|| ObjectError::NoDataKey(self.key().clone()))?;
        self.decrypt_with(cipher, purpose, stored, size)
    }

    pub(super) fn decrypt_with(
        &self,
        cipher: &RecordCipher,
        purpose: Purpose,
        stored: Bytes,
        size: u64,
    ) -> ObjectResult<Bytes> {
        let plaintext = cipher.decrypt(purpose, stored).filter(|plaintext| plaintext.len() as u64 == size);
        plaintext.ok_or_else(|| self.create_malformed_error("its bytes do not decrypt to the declared size"))
    }

    /// Returns whether a stored value or chunk of `stored_size` bytes has a plaintext of `size` bytes.
    pub(crate) fn matches_stored_size(&self, size: u64, stored_size: u64) -> bool {
        compute_plaintext_size(stored_size, self.is_private()) == Some(size)
    }

    pub(crate) fn create_malformed_error(&self, reason: &'static str) -> ObjectError {
        ObjectError::Malformed { key: self.key().clone(), reason }
    }

    /// Interprets a verified `header`. `find_key` returns the key of a private record.
    pub fn from_header(
        owner: LabId,
        header: RecordHeader,
        find_key: impl FnOnce(&Key, &Salt) -> Option<DataKey>,
    ) -> Self {
        let Envelope { size, upload_id, encryption, metadata } = Envelope::from_header(&header);
        let cipher = match encryption {
            None => Some(RecordCipher { record_key: None }),
            Some((salt, commitment)) => Some(RecordCipher { record_key: find_key(&header.key, &salt) })
                .filter(|cipher| cipher.compute_key_commitment() == Some(commitment)),
        };
        let metadata = cipher.as_ref().and_then(|cipher| Metadata::decrypt(metadata, cipher));
        Self { owner, header, size, metadata: metadata.unwrap_or_default(), upload_id, cipher }
    }
}

impl Envelope {
    /// Reads the envelope of `header`. A record without one is a shared inline value without metadata.
    pub(crate) fn from_header(header: &RecordHeader) -> Self {
        let envelope = header.metadata.strip_prefix(&ENVELOPE_TAG).and_then(|bytes| decode(bytes).ok());
        let mut envelope: Self = envelope.unwrap_or_default();
        // Replicas check `value_size`, but not the size that the owner declares.
        if envelope.upload_id.is_none() {
            envelope.size =
                compute_plaintext_size(header.value_size.into(), envelope.encryption.is_some()).unwrap_or(0);
        }
        envelope
    }

    pub(crate) fn encode(&self) -> Vec<u8> {
        if self.upload_id.is_none() && self.encryption.is_none() && self.metadata.is_empty() {
            return Vec::new();
        }
        encode(&(ENVELOPE_TAG, self))
    }
}

pub(crate) fn derive_record_key(namespace_key: &DataKey, key: &Key, salt: &Salt) -> DataKey {
    namespace_key.derive_child("record", &[key.name(), salt])
}

#[cfg(test)]
mod tests {
    use jesper_types::{DataKeys, MAX_METADATA_BYTES};

    use super::*;

    #[test]
    fn encoding_matches_the_golden_bytes() {
        let envelope = Envelope {
            size: 258,
            upload_id: None,
            encryption: Some(([7; 16], [8; 32])),
            metadata: Bytes::from("m"),
        };
        let expected = format!("4a4f0102010000000000000001{}{}010000006d", "07".repeat(16), "08".repeat(32));
        assert_eq!(hex::encode(envelope.encode()), expected);
    }

    #[test]
    fn largest_metadata_fits_a_record_header() {
        let cipher = RecordCipher { record_key: DataKeys::derive_from_root(&[1; 32]).get_namespace_key("a") };
        let encrypt = |length| {
            let user = BTreeMap::from([(String::new(), "x".repeat(length))]);
            Metadata { user, ..Metadata::default() }.encrypt(&cipher)
        };
        assert!(encrypt(MAX_OBJECT_METADATA_BYTES - 15).is_err());
        let metadata = encrypt(MAX_OBJECT_METADATA_BYTES - 16).unwrap();
        let envelope = Envelope {
            size: 0,
            upload_id: Some(UploadId([0; 16])),
            encryption: Some(([0; 16], [0; 32])),
            metadata,
        };
        assert!(envelope.encode().len() <= MAX_METADATA_BYTES);
    }
}
