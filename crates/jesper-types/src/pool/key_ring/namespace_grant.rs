//! Shares one private namespace with the users of another lab.
//!
//! The owner's node list holds a grant as a user without permissions, whose secret key nobody keeps. Revoking the grant
//! revokes that user, so it starts a generation and survives every merge of lists and key rings as a user's revocation does.
//! The key ring encrypts the namespace's keys for the users that the other lab lists when the ring is signed.

use std::collections::{BTreeMap, BTreeSet};

use super::grant::Grant;
use super::{KeyRing, KeyRings, MAX_KEY_RING_BYTES, derive_lab_keys};
use crate::{
    DataKey, DataKeys, GenerationId, LabId, Membership, MembershipError, NodeList, Permission, PublicKey,
    Scope, SecretKey, UserEntry, encode, hash_object,
};

const USER_NAME_PREFIX: &str = "grant-";

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct NamespaceGrant {
    pub namespace: String,
    /// The lab that may read it.
    pub lab: LabId,
}

impl NamespaceGrant {
    /// Returns `None` for an ordinary user.
    pub fn from_user(user: &UserEntry) -> Option<Self> {
        let (lab, _) = user.name.strip_prefix(USER_NAME_PREFIX)?.split_once('-')?;
        let grant =
            Self { namespace: user.scope.namespaces.as_ref()?.first()?.clone(), lab: lab.parse().ok()? };
        (grant.get_user_name() == user.name && grant.build_scope() == user.scope).then_some(grant)
    }

    /// Returns a new entry for the owner's node list.
    pub fn create_user(&self) -> UserEntry {
        UserEntry {
            name: self.get_user_name(),
            key: SecretKey::generate().public_key(),
            scope: self.build_scope(),
        }
    }

    pub fn get_user_name(&self) -> String {
        let namespace_hash = hash_object("jesper.namespace-grant", &self.namespace);
        format!("{USER_NAME_PREFIX}{}-{}", self.lab, hex::encode(&namespace_hash[..4]))
    }

    /// Returns the keys of the lab's users who may read every namespace of their own lab.
    pub fn list_recipients(&self, membership: &Membership) -> BTreeSet<PublicKey> {
        let Some(lab) = membership.get_lab(&self.lab).filter(|lab| !lab.is_removed()) else {
            return BTreeSet::new();
        };
        let users = lab.get_current_list().users.iter().filter(|user| {
            user.scope.namespaces.is_none() && user.scope.permissions.contains(&Permission::Read)
        });
        users.map(|user| user.key).filter(|key| !lab.is_revoked(key)).collect()
    }

    /// Takes the place of the namespace in the key ring. No namespace has a slash.
    fn get_label(&self) -> String {
        format!("{}/{}", self.namespace, self.lab)
    }

    fn build_scope(&self) -> Scope {
        Scope { permissions: BTreeSet::new(), namespaces: Some([self.namespace.clone()].into()) }
    }
}

impl NodeList {
    pub fn list_grants(&self) -> impl Iterator<Item = NamespaceGrant> {
        self.users.iter().filter_map(NamespaceGrant::from_user)
    }
}

impl KeyRing {
    /// Encrypts the keys of each namespace that `list` grants: the one from `first_keys`, and one per generation.
    /// Another lab decides how many recipients it has, and must not prevent a revocation. So the grants only get the
    /// ring's remaining space, the smallest first.
    pub fn add_namespace_grants(
        &mut self,
        list: &NodeList,
        membership: &Membership,
        first_keys: &DataKeys,
        root_keys: &[SecretKey],
    ) -> Result<(), MembershipError> {
        let lab_keys = derive_lab_keys(&self.generations, list, root_keys)?;
        let build_grant = |grant: NamespaceGrant| {
            let later_keys = lab_keys.iter().map(|key| key.derive_namespace_key(&grant.namespace));
            let keys = first_keys.get_namespace_key(&grant.namespace).into_iter().chain(later_keys);
            Grant::build(Some(grant.get_label()), &grant.list_recipients(membership), keys.collect())
        };
        let mut grants = Vec::from_iter(list.list_grants().map(build_grant));
        grants.sort_by_cached_key(|grant| encode(grant).len());
        let mut byte_count = encode(self).len();
        self.grants.extend(grants.into_iter().take_while(|grant| {
            byte_count += encode(grant).len();
            byte_count <= MAX_KEY_RING_BYTES
        }));
        Ok(())
    }

    /// Returns whether this ring gives a namespace to a key that a ring for `list` would not, which needs a new generation.
    pub fn has_former_recipient(&self, list: &NodeList, membership: &Membership) -> bool {
        let recipients = BTreeMap::from_iter(
            list.list_grants().map(|grant| (grant.get_label(), grant.list_recipients(membership))),
        );
        self.grants.iter().any(|grant| match grant.namespace.as_ref().filter(|label| label.contains('/')) {
            Some(label) => grant
                .list_recipients()
                .any(|key| !recipients.get(label).is_some_and(|keys| keys.contains(key))),
            None => false,
        })
    }

    /// Returns the keys for which this ring encrypts the namespace of `grant`.
    pub fn list_grant_recipients(&self, grant: &NamespaceGrant) -> impl Iterator<Item = &PublicKey> {
        self.find_grant(grant).into_iter().flat_map(Grant::list_recipients)
    }

    /// Returns whether `key` is one of [`Self::list_grant_recipients`].
    pub fn has_grant_recipient(&self, grant: &NamespaceGrant, key: &PublicKey) -> bool {
        self.find_grant(grant).is_some_and(|found| found.has_recipient(key))
    }

    fn find_grant(&self, grant: &NamespaceGrant) -> Option<&Grant> {
        let label = grant.get_label();
        self.grants.iter().find(|found| found.namespace.as_ref() == Some(&label))
    }
}

impl KeyRings {
    /// Decrypts the key that these rings of another lab give to `recipient`. A `generation` of `None` selects the first key.
    pub fn decrypt_granted_key(
        &self,
        generation: Option<GenerationId>,
        grant: &NamespaceGrant,
        recipient: &SecretKey,
    ) -> Option<DataKey> {
        self.iter().find_map(|ring| {
            let index = generation.map_or(Some(ring.generations.len()), |id| ring.find_reverse_index(id))?;
            ring.find_grant(grant)?.decrypt_data_key(index, recipient)
        })
    }
}
