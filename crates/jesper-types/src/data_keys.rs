//! The symmetric keys that encrypt private namespaces.
//!
//! Each key is derived from the one above it: root signing key, lab data key, namespace key, record key.
//! The root key alone therefore recovers all data, and no key reveals its parent or its siblings.

use std::collections::BTreeMap;
use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

/// A 256-bit secret. Configs hold it as hex; `Debug` never prints it.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[serde(try_from = "String", into = "String")]
pub struct DataKey([u8; 32]);

/// The first data keys, as one config file holds them: the lab data key, or the keys of single namespaces.
#[derive(Clone, Debug, Default, Eq, Serialize, Deserialize, BorshSerialize)]
#[serde(try_from = "StoredDataKeys", into = "StoredDataKeys")]
pub struct DataKeys {
    lab: Option<DataKey>,
    namespaces: BTreeMap<String, DataKey>,
    #[borsh(skip)]
    lacks_checksum: bool,
}

impl PartialEq for DataKeys {
    fn eq(&self, other: &Self) -> bool {
        self.lab == other.lab && self.namespaces == other.namespaces
    }
}

/// A damaged key would encrypt values that no other config decrypts.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct StoredDataKeys {
    lab: Option<DataKey>,
    /// Configs of format version 1 lack it.
    checksum: Option<String>,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    namespaces: BTreeMap<String, DataKey>,
}

impl DataKeys {
    /// Derives the lab data key from the secret seed of the lab's first root key.
    pub fn derive_from_root(root_seed: &[u8; 32]) -> Self {
        Self::from_lab_key(DataKey::derive_from_root(root_seed))
    }

    pub fn from_lab_key(key: DataKey) -> Self {
        Self { lab: Some(key), ..Self::default() }
    }

    /// Derives the lab data key of a later generation, which a [`crate::KeyRing`] distributes.
    pub fn derive_generation_key(root_seed: &[u8; 32], id: &crate::GenerationId) -> DataKey {
        DataKey(blake3::derive_key("jesper 2 lab data key", &[&root_seed[..], id].concat()))
    }

    /// Returns the keys for a user whose scope is `namespaces`, without the lab data key.
    pub fn restrict_to<'a>(&self, namespaces: impl IntoIterator<Item = &'a str>) -> Self {
        let namespaces = namespaces
            .into_iter()
            .filter_map(|name| Some((name.to_owned(), self.get_namespace_key(name)?)))
            .collect();
        Self { lab: None, namespaces, lacks_checksum: self.lacks_checksum }
    }

    /// Returns the key of `namespace`, or `None` if these keys do not cover it.
    pub fn get_namespace_key(&self, namespace: &str) -> Option<DataKey> {
        match &self.lab {
            Some(lab) => Some(lab.derive_namespace_key(namespace)),
            None => self.namespaces.get(namespace).cloned(),
        }
    }

    /// Returns whether these keys are from a config in which nothing would show their damage.
    pub fn lacks_checksum(&self) -> bool {
        self.lacks_checksum
    }

    fn compute_checksum(&self) -> String {
        hex::encode(&crate::hash_object("jesper.data-keys", self)[..8])
    }
}

impl TryFrom<StoredDataKeys> for DataKeys {
    type Error = &'static str;

    fn try_from(StoredDataKeys { lab, checksum, namespaces }: StoredDataKeys) -> Result<Self, Self::Error> {
        let keys = Self { lab, namespaces, lacks_checksum: checksum.is_none() };
        if checksum.is_some_and(|checksum| checksum != keys.compute_checksum()) {
            return Err("data_keys does not match its checksum; restore this file, or have a new key issued");
        }
        Ok(keys)
    }
}

impl From<DataKeys> for StoredDataKeys {
    fn from(keys: DataKeys) -> Self {
        Self {
            checksum: (!keys.lacks_checksum).then(|| keys.compute_checksum()),
            lab: keys.lab,
            namespaces: keys.namespaces,
        }
    }
}

impl DataKey {
    /// Derives the first lab data key from the secret seed of the lab's first root key.
    pub fn derive_from_root(root_seed: &[u8; 32]) -> Self {
        Self(blake3::derive_key("jesper 1 lab data key", root_seed))
    }

    /// Derives an independent key for each distinct `(purpose, inputs)`.
    pub fn derive_child(&self, purpose: &str, inputs: &[&[u8]]) -> Self {
        let mut hasher = blake3::Hasher::new_keyed(&self.0);
        for input in std::iter::once(&purpose.as_bytes()).chain(inputs) {
            hasher.update(&(input.len() as u32).to_le_bytes()).update(input);
        }
        Self(hasher.finalize().into())
    }

    pub fn derive_namespace_key(&self, namespace: &str) -> Self {
        self.derive_child("namespace", &[namespace.as_bytes()])
    }

    pub fn as_bytes(&self) -> &[u8; 32] {
        &self.0
    }
}

impl fmt::Debug for DataKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("DataKey(..)")
    }
}

impl TryFrom<String> for DataKey {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        let mut bytes = [0; 32];
        hex::decode_to_slice(text, &mut bytes).map_err(|_| "a data key must be 64 hexadecimal digits")?;
        Ok(Self(bytes))
    }
}

impl From<DataKey> for String {
    fn from(key: DataKey) -> Self {
        hex::encode(key.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn restricted_keys_cover_only_their_namespaces() {
        let lab_keys = DataKeys::derive_from_root(&[7; 32]);
        let user_keys = lab_keys.restrict_to(["raw"]);
        assert!(user_keys.get_namespace_key("raw").is_some());
        assert_eq!(user_keys.get_namespace_key("raw"), lab_keys.get_namespace_key("raw"));
        assert_eq!(user_keys.get_namespace_key("notes"), None);
        assert_ne!(lab_keys.get_namespace_key("raw"), lab_keys.get_namespace_key("notes"));
    }

    #[test]
    fn no_flipped_bit_in_stored_keys_gives_another_key() {
        let lab_keys = DataKeys::derive_from_root(&[7; 32]);
        for keys in [lab_keys.restrict_to(["raw"]), lab_keys] {
            let text = toml::to_string_pretty(&keys).unwrap();
            assert_eq!(toml::from_str::<DataKeys>(&text).unwrap(), keys);
            for bit_index in 0..8 * text.len() {
                let mut damaged = text.clone().into_bytes();
                damaged[bit_index / 8] ^= 1 << (bit_index % 8);
                let parsed = toml::from_str::<DataKeys>(&String::from_utf8_lossy(&damaged));
                assert!(parsed.ok().is_none_or(|parsed| parsed == keys), "bit {bit_index}");
            }
        }
    }

    #[test]
    fn input_boundaries_change_the_child_key() {
        let key = DataKey([1; 32]);
        assert_ne!(key.derive_child("record", &[b"ab", b"c"]), key.derive_child("record", &[b"a", b"bc"]));
    }
}
