//! A private record's salt names the generation of the data keys that encrypt it.

use borsh::BorshDeserialize;

use crate::{Key, Operation, UPLOADS_NAMESPACE, Visibility};

/// Starts every envelope in a record header's metadata; the last byte is the format version.
pub const ENVELOPE_TAG: [u8; 3] = *b"JO\x01";
/// Precedes the generation's id in a salt. A salt without it selects the first data keys.
const GENERATION_TAG: [u8; 4] = *b"JKG\x02";

pub type GenerationId = [u8; 4];
/// The input from which a private record's key is derived. A private upload's id is its salt.
pub type Salt = [u8; 16];

/// The salt in the metadata of a private object or upload marker.
pub struct RecordSalt {
    pub salt: Salt,
    /// False for the records that end an upload, whose salt was selected when it began.
    pub is_new: bool,
}

impl RecordSalt {
    /// Returns the salt of the private value or upload that `operation` begins.
    pub fn find_new_salt(key: &Key, operation: &Operation) -> Option<Salt> {
        let Operation::Put { metadata, .. } = operation else { return None };
        Self::find(key, metadata).filter(|found| found.is_new).map(|found| found.salt)
    }

    /// Decodes only the leading fields of the object layer's envelope or marker.
    pub fn find(key: &Key, mut metadata: &[u8]) -> Option<Self> {
        if key.is_in_namespace(UPLOADS_NAMESPACE) {
            let (salt, _, visibility, _, state) =
                <(Salt, Key, Visibility, bool, u8)>::deserialize(&mut metadata).ok()?;
            return (visibility == Visibility::Private).then_some(Self { salt, is_new: state == 0 });
        }
        let mut envelope = metadata.strip_prefix(&ENVELOPE_TAG)?;
        let (_, upload_id, salt) = <(u64, Option<Salt>, Option<Salt>)>::deserialize(&mut envelope).ok()?;
        Some(Self { salt: salt?, is_new: upload_id.is_none() })
    }
}

/// Returns `random_bytes`, changed so that they name `generation`.
pub fn create_salt(generation: Option<GenerationId>, mut random_bytes: [u8; 16]) -> Salt {
    match generation {
        Some(id) => random_bytes[..8].copy_from_slice([GENERATION_TAG, id].as_flattened()),
        None => random_bytes[0] ^= u8::from(random_bytes.starts_with(&GENERATION_TAG)),
    }
    random_bytes
}

/// Returns `None` for a salt of the first data keys.
pub fn get_salt_generation(salt: &Salt) -> Option<GenerationId> {
    salt.strip_prefix(&GENERATION_TAG)?.first_chunk().copied()
}
