//! A lab's signed key ring: its revoked keys, and its data keys encrypted for all other nodes and users.
//!
//! Each revocation, retirement and root key rotation starts a generation of data keys. The first data keys belong
//! to no generation and are in the config files, so a lab has no key ring until one of these happens, or it
//! grants a namespace to another lab.

mod grant;
mod namespace_grant;
mod removed_users;
mod salt;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
pub use namespace_grant::NamespaceGrant;
pub use salt::*;

use self::grant::{DATA_KEY_BYTES, Grant};
use super::{AccessError, Lab, Membership, MembershipError, NodeList};
use crate::{DataKey, DataKeys, Hash, LabId, PublicKey, SecretKey, Signable, Signed, encode, hash_object};

pub const MAX_KEY_RING_BYTES: usize = 1 << 20;
/// A lab has more than one only between a publication from an outdated lab directory and its next one.
const MAX_RETAINED_KEY_RINGS: usize = 4;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct KeyRing {
    pub lab: LabId,
    /// The signer.
    pub root_key: PublicKey,
    /// The precedence of the node list whose nodes and users receive the keys.
    pub precedence: (u64, u64),
    /// Each with the name of its user or node, so that the versions that it wrote keep their author.
    pub revoked_keys: BTreeMap<PublicKey, String>,
    /// The last one encrypts new values, and no key in `revoked_keys` has ever received it.
    generations: Vec<Generation>,
    grants: Vec<Grant>,
}

/// Its lab data key is derived from `id` and the lab's root key at `root_index`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Generation {
    pub id: GenerationId,
    pub root_index: u8,
}

/// The key rings of one lab and root key. That key is a replaced one until its successor has published a ring.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct KeyRings {
    /// Highest precedence first. No ring supersedes one after it.
    rings: Vec<Arc<Signed<KeyRing>>>,
    /// The last generation of the ring that supersedes all others.
    current_generation: Option<GenerationId>,
}

impl Signable for KeyRing {
    const DOMAIN: &'static str = "jesper.key-ring";
}

impl KeyRing {
    /// Returns the ring for `list` that supersedes all of `previous`, or `None` if the lab needs none.
    /// `revoked_keys` includes those of `previous`. `root_keys` holds the secrets of the root keys of `list`.
    /// `recovered_generations` can be in use although no ring of `previous` has them. With `starts_generation`, the
    /// ring has a new generation even if it revokes no further key.
    pub fn build(
        list: &NodeList,
        revoked_keys: BTreeMap<PublicKey, String>,
        previous: &[&KeyRing],
        recovered_generations: &[Generation],
        root_keys: &[SecretKey],
        starts_generation: bool,
    ) -> Result<Option<Self>, MembershipError> {
        // A ring can have been published without the list that has its grant.
        let has_ring = previous.iter().any(|ring| ring.root_key == list.get_root_key());
        if revoked_keys.is_empty()
            && list.rotations.is_empty()
            && list.list_grants().next().is_none()
            && !has_ring
        {
            return Ok(None);
        }
        let (root_key, root_index) = (list.get_root_key(), list.rotations.len() as u8);
        let mut generations = Vec::new();
        for generation in previous.iter().flat_map(|ring| &ring.generations) {
            if generation.root_index <= root_index && !generations.contains(generation) {
                generations.push(*generation);
            }
        }
        // These can come from a lying node, and must not hide the key of a known id.
        for recovered in recovered_generations {
            if recovered.root_index <= root_index && generations.iter().all(|known| known.id != recovered.id)
            {
                generations.push(*recovered);
            }
        }
        let unchanged = previous.iter().find(|ring| {
            !starts_generation && ring.root_key == root_key && ring.revoked_keys == revoked_keys
        });
        let current = unchanged.and_then(|ring| ring.generations.last().copied()).unwrap_or_else(|| {
            // A counter would repeat a key in a lab directory that is restored from a backup.
            let is_unused = |id: &GenerationId| generations.iter().all(|generation| generation.id != *id);
            let id = std::iter::repeat_with(rand::random).find(is_unused).expect("the iterator is infinite");
            Generation { id, root_index }
        });
        generations.retain(|generation| *generation != current);
        generations.push(current);

        let lab_keys = derive_lab_keys(&generations, list, root_keys)?;
        let grants = Grant::build_all(list, &revoked_keys, &lab_keys, 0);
        let (lab, precedence) = (list.compute_lab_id(), list.get_precedence());
        let mut ring = Self { lab, root_key, precedence, revoked_keys, generations, grants };

        // A revocation must succeed, so it can take the oldest generations from scoped users. No other change can.
        let max_omitted_count =
            unchanged.map_or(usize::MAX, |ring| ring.count_omitted_generations()).min(lab_keys.len() - 1);
        let excess_bytes = encode(&ring).len().saturating_sub(MAX_KEY_RING_BYTES);
        let generation_bytes = (ring.grants.len() - 1) * DATA_KEY_BYTES;
        if excess_bytes > 0 && generation_bytes > 0 {
            let omitted_count = excess_bytes.div_ceil(generation_bytes).min(max_omitted_count);
            ring.grants = Grant::build_all(list, &ring.revoked_keys, &lab_keys, omitted_count);
        }
        ring.validate().map(|()| Some(ring))
    }

    /// Returns the number of oldest generations that only nodes and users without a namespace scope can decrypt.
    pub fn count_omitted_generations(&self) -> usize {
        let granted_count = self.grants.iter().map(Grant::count_generations).min();
        granted_count.map_or(0, |count| self.generations.len().saturating_sub(count))
    }

    pub fn generations(&self) -> &[Generation] {
        &self.generations
    }

    /// Returns whether this ring holds all generations and revoked keys of `other`.
    pub fn supersedes(&self, other: &Self) -> bool {
        let generations = BTreeSet::from_iter(&self.generations);
        other.generations.iter().all(|generation| generations.contains(generation))
            && other.revoked_keys.keys().all(|key| self.revoked_keys.contains_key(key))
    }

    /// Returns 0 for the last generation.
    fn find_reverse_index(&self, id: GenerationId) -> Option<usize> {
        self.generations.iter().rev().position(|generation| generation.id == id)
    }

    fn validate(&self) -> Result<(), MembershipError> {
        if self.generations.is_empty() {
            return Err(MembershipError::InvalidKeyRing("it has no generation"));
        }
        let byte_count = borsh::object_length(self).unwrap_or(usize::MAX);
        MembershipError::check_list_sizes(&[("bytes in its key ring", byte_count, MAX_KEY_RING_BYTES)])
    }
}

fn derive_lab_keys(
    generations: &[Generation],
    list: &NodeList,
    root_keys: &[SecretKey],
) -> Result<Vec<DataKey>, MembershipError> {
    let derive_key = |generation: &Generation| {
        let public_key = list.list_root_keys().nth(generation.root_index.into());
        let secret_key = root_keys.iter().find(|key| Some(key.public_key()) == public_key)?;
        Some(DataKeys::derive_generation_key(secret_key.seed(), &generation.id))
    };
    let lab_keys: Option<Vec<_>> = generations.iter().map(derive_key).collect();
    lab_keys.ok_or(MembershipError::InvalidKeyRing("an earlier root key is missing"))
}

impl KeyRings {
    pub fn iter(&self) -> impl Iterator<Item = &Arc<Signed<KeyRing>>> {
        self.rings.iter()
    }

    pub fn is_revoked(&self, key: &PublicKey) -> bool {
        self.iter().any(|ring| ring.revoked_keys.contains_key(key))
    }

    pub fn has_generation(&self, id: GenerationId) -> bool {
        self.iter().any(|ring| ring.generations.iter().rev().any(|generation| generation.id == id))
    }

    /// Returns the generation for new values, or `None` for the first data keys.
    pub fn get_current_generation(&self) -> Result<Option<GenerationId>, AccessError> {
        match self.current_generation {
            None if !self.rings.is_empty() => Err(AccessError::DivergentKeyRings),
            generation => Ok(generation),
        }
    }

    /// Decrypts the key of `namespace` in generation `id`. Returns `None` if no ring grants it to `recipient`.
    pub fn decrypt_namespace_key(
        &self,
        id: GenerationId,
        namespace: &str,
        recipient: &SecretKey,
    ) -> Option<DataKey> {
        self.iter().find_map(|ring| {
            let index = ring.find_reverse_index(id)?;
            ring.grants.iter().find_map(|grant| grant.decrypt_namespace_key(index, namespace, recipient))
        })
    }

    /// Returns these rings with `ring`, which their root key or a later one has signed.
    pub(super) fn merge_ring(&self, ring: &Arc<Signed<KeyRing>>) -> Result<Self, MembershipError> {
        ring.validate()?;
        let mut candidates =
            Vec::from_iter(self.iter().filter(|known| known.root_key == ring.root_key).chain([ring]));
        candidates.sort_by_cached_key(|ring| std::cmp::Reverse((ring.precedence, encode(ring.as_ref()))));
        let mut rings = Vec::<Arc<Signed<KeyRing>>>::new();
        for candidate in candidates {
            if !rings.iter().any(|kept| kept.supersedes(candidate)) {
                rings.push(candidate.clone());
            }
        }
        MembershipError::check_list_sizes(&[("divergent key rings", rings.len(), MAX_RETAINED_KEY_RINGS)])?;
        // A ring that supersedes all others leaves none after it.
        let current_generation = rings
            .split_last()
            .filter(|(last, others)| others.iter().all(|other| last.supersedes(other)))
            .and_then(|(last, _)| Some(last.generations.last()?.id));
        Ok(Self { rings, current_generation })
    }

    /// A verified signature identifies its ring, and is much shorter.
    pub(super) fn compute_hash(&self) -> Option<Hash> {
        let signatures = Vec::from_iter(self.iter().map(|ring| &ring.signature));
        (!signatures.is_empty()).then(|| hash_object("jesper.key-rings", &signatures))
    }
}

impl Lab {
    /// Returns whether the root key is replaced, and its successor has not yet published a key ring.
    pub fn has_replaced_key_ring(&self) -> bool {
        self.key_rings.iter().any(|ring| ring.root_key != self.get_current_list().get_root_key())
    }

    /// Returns whether the key rings diverge, or lack a grant for a listed node or user.
    pub fn needs_new_key_ring(&self) -> bool {
        let (list, rings) = (self.get_current_list(), &self.key_rings);
        let [ring] = &rings.rings[..] else { return !rings.rings.is_empty() };
        let recipients = BTreeSet::from_iter(ring.grants.iter().flat_map(Grant::list_recipients));
        let users =
            list.users.iter().filter(|user| !user.scope.namespaces.as_ref().is_some_and(BTreeSet::is_empty));
        let mut keys = list.nodes.iter().map(|node| &node.key).chain(users.map(|user| &user.key));
        self.has_replaced_key_ring() || keys.any(|key| !recipients.contains(key) && !rings.is_revoked(key))
    }
}

impl Membership {
    /// Removes the key rings of `lab` if they are older than its user `key`, who then fetches the published ones.
    pub(super) fn remove_key_rings_before_user(&mut self, lab: &LabId, key: &PublicKey) {
        if let Some(lab) = self.get_lab(lab).filter(|lab| !lab.key_rings.rings.is_empty())
            && !lab.key_rings.iter().flat_map(|ring| &ring.grants).any(|grant| grant.has_recipient(key))
        {
            let mut lab = lab.clone();
            lab.key_rings = KeyRings::default();
            self.store_lab(lab);
        }
    }
}
