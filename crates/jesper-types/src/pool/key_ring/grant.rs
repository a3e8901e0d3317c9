//! Encrypts a lab's data keys for the Ed25519 keys of its nodes and users.
//!
//! A random grant key encrypts the data keys once. Each recipient gets the grant key, encrypted under the X25519
//! secret that its key, in Montgomery form, shares with the grant's ephemeral key.

use std::collections::{BTreeMap, BTreeSet};

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use borsh::{BorshDeserialize, BorshSerialize};
use curve25519_dalek::{MontgomeryPoint, edwards::CompressedEdwardsY};
use sha2::{Digest, Sha512};

use crate::{DataKey, NodeList, PublicKey, SecretKey, decode, encode};

pub(super) const DATA_KEY_BYTES: usize = 32;
/// Every key in this module encrypts exactly one message.
const NONCE: [u8; NONCE_LEN] = [0; NONCE_LEN];

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Grant {
    /// `None` for the lab data keys. For another lab, it is the label of a [`super::NamespaceGrant`].
    pub(super) namespace: Option<String>,
    ephemeral_key: [u8; 32],
    encrypted_grant_keys: BTreeMap<PublicKey, Vec<u8>>,
    /// One data key for each generation of the ring. The grant of a namespace can omit the oldest ones.
    /// That for another lab starts with the first data key.
    encrypted_data_keys: Vec<u8>,
}

impl Grant {
    /// Returns the grants that give each unrevoked node and user of `list` exactly the keys of its scope.
    /// Those of namespaces omit the first `omitted_count` generations.
    pub(super) fn build_all(
        list: &NodeList,
        revoked_keys: &BTreeMap<PublicKey, String>,
        lab_keys: &[DataKey],
        omitted_count: usize,
    ) -> Vec<Self> {
        let mut recipients =
            BTreeMap::from([(None, BTreeSet::from_iter(list.nodes.iter().map(|node| node.key)))]);
        for user in &list.users {
            let namespaces = user.scope.namespaces.as_ref();
            for namespace in namespaces.map_or(vec![None], |names| names.iter().map(Some).collect()) {
                recipients.entry(namespace).or_default().insert(user.key);
            }
        }
        let build_grant = |(namespace, mut keys): (Option<&String>, BTreeSet<_>)| {
            keys.retain(|key| !revoked_keys.contains_key(key));
            let first_index = if namespace.is_some() { omitted_count } else { 0 };
            let restrict_key =
                |key: &DataKey| namespace.map_or_else(|| key.clone(), |name| key.derive_namespace_key(name));
            Self::build(namespace.cloned(), &keys, lab_keys[first_index..].iter().map(restrict_key).collect())
        };
        recipients.into_iter().map(build_grant).collect()
    }

    pub(super) fn has_recipient(&self, key: &PublicKey) -> bool {
        self.encrypted_grant_keys.contains_key(key)
    }

    pub(super) fn list_recipients(&self) -> impl Iterator<Item = &PublicKey> {
        self.encrypted_grant_keys.keys()
    }

    pub(super) fn count_generations(&self) -> usize {
        // The length prefix and the tag together are shorter than a key.
        self.encrypted_data_keys.len() / DATA_KEY_BYTES
    }

    /// `reverse_index` is 0 for the last generation.
    pub(super) fn decrypt_namespace_key(
        &self,
        reverse_index: usize,
        namespace: &str,
        recipient: &SecretKey,
    ) -> Option<DataKey> {
        if self.namespace.as_ref().is_some_and(|name| name != namespace) {
            return None;
        }
        let key = self.decrypt_data_key(reverse_index, recipient)?;
        Some(if self.namespace.is_some() { key } else { key.derive_namespace_key(namespace) })
    }

    pub(super) fn decrypt_data_key(&self, reverse_index: usize, recipient: &SecretKey) -> Option<DataKey> {
        let encrypted_grant_key = self.encrypted_grant_keys.get(&recipient.public_key())?;
        // The first half of this hash is the secret scalar of an Ed25519 key.
        let scalar = *Sha512::digest(recipient.seed()).first_chunk()?;
        let shared_secret = MontgomeryPoint(self.ephemeral_key).mul_clamped(scalar);
        let wrapping_key = derive_wrapping_key(shared_secret, &self.ephemeral_key, &recipient.public_key());
        let grant_key = decrypt_message(&wrapping_key, encrypted_grant_key)?.try_into().ok()?;
        let data_keys: Vec<DataKey> =
            decode(&decrypt_message(&grant_key, &self.encrypted_data_keys)?).ok()?;
        data_keys.into_iter().nth_back(reverse_index)
    }

    pub(super) fn build(
        namespace: Option<String>,
        recipients: &BTreeSet<PublicKey>,
        data_keys: Vec<DataKey>,
    ) -> Self {
        let (ephemeral_scalar, grant_key): ([u8; 32], [u8; 32]) = rand::random();
        let ephemeral_key = MontgomeryPoint::mul_base_clamped(ephemeral_scalar).0;
        let encrypt_grant_key = |recipient: &PublicKey| {
            let point =
                CompressedEdwardsY(recipient.0).decompress().filter(|point| !point.is_small_order())?;
            let shared_secret = point.to_montgomery().mul_clamped(ephemeral_scalar);
            let wrapping_key = derive_wrapping_key(shared_secret, &ephemeral_key, recipient);
            Some((*recipient, encrypt_message(&wrapping_key, grant_key.to_vec())))
        };
        Self {
            namespace,
            ephemeral_key,
            encrypted_grant_keys: recipients.iter().filter_map(encrypt_grant_key).collect(),
            encrypted_data_keys: encrypt_message(&grant_key, encode(&data_keys)),
        }
    }
}

fn derive_wrapping_key(
    shared_secret: MontgomeryPoint,
    ephemeral_key: &[u8; 32],
    recipient: &PublicKey,
) -> [u8; 32] {
    blake3::derive_key(
        "jesper 2 grant wrapping key",
        &[shared_secret.0, *ephemeral_key, recipient.0].concat(),
    )
}

fn encrypt_message(key: &[u8; 32], mut message: Vec<u8>) -> Vec<u8> {
    expand_key(key)
        .seal_in_place_append_tag(Nonce::assume_unique_for_key(NONCE), Aad::empty(), &mut message)
        .expect("a grant is shorter than the AES-GCM message limit");
    message
}

fn decrypt_message(key: &[u8; 32], ciphertext: &[u8]) -> Option<Vec<u8>> {
    let (nonce, mut buffer) = (Nonce::assume_unique_for_key(NONCE), ciphertext.to_vec());
    Some(expand_key(key).open_in_place(nonce, Aad::empty(), &mut buffer).ok()?.to_vec())
}

fn expand_key(key: &[u8; 32]) -> LessSafeKey {
    LessSafeKey::new(UnboundKey::new(&AES_256_GCM, key).expect("the key has the AES-256 key length"))
}
