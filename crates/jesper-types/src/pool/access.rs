//! Authenticates connections and authorizes requests. Each request is checked against the lab's current node
//! list, so a revocation also applies to connections that are already open.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use strum::VariantArray;

use super::{Membership, NamespaceSettings, RecordSalt, UserEntry, get_salt_generation};
use crate::{
    CHUNKS_NAMESPACE, Key, KeyRange, LabId, NAMESPACES_NAMESPACE, NodeId, Operation, PublicKey,
    RECEIPTS_NAMESPACE, SNAPSHOTS_NAMESPACE, UPLOADS_NAMESPACE, hash_object,
};

/// The reserved namespaces with this prefix hold job specs, programs, outputs and logs.
const JOB_NAMESPACE_PREFIX: &str = "_job";

/// The authenticated remote end of a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Principal {
    Node(NodeId),
    /// A user key or the lab's root key.
    User {
        lab: LabId,
        key: PublicKey,
    },
}

#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    Deserialize,
    BorshSerialize,
    BorshDeserialize,
    strum::Display,
    strum::EnumString,
    strum::VariantArray,
    strum::VariantNames,
)]
#[serde(rename_all = "lowercase")]
#[strum(serialize_all = "lowercase")]
pub enum Permission {
    Read,
    Write,
    Delete,
    /// Remove values irreversibly. With `Manage`, also set retention periods and delete snapshots.
    Purge,
    /// Create and delete namespaces, and create snapshots.
    Manage,
    /// Submit and cancel jobs.
    Jobs,
    /// Split and resume shards, expire old versions, and write to the other reserved namespaces.
    Admin,
}

/// What a user key may do.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[serde(deny_unknown_fields)]
pub struct Scope {
    pub permissions: BTreeSet<Permission>,
    /// The namespaces of the user's own lab to which the permissions apply; `None` means all.
    pub namespaces: Option<BTreeSet<String>>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AccessError {
    #[error("lab {0} is not a member of the pool")]
    NotMember(String),
    #[error("key {key:?} is not in the node list of lab {lab}: it is revoked, retired or not yet published")]
    UnknownKey { lab: String, key: PublicKey },
    #[error("user {user} does not have the {permission} permission")]
    MissingPermission { user: String, permission: Permission },
    #[error("namespace {namespace:?} is outside the scope of user {user}")]
    OutOfScope { user: String, namespace: String },
    #[error(
        "the snapshot is outside the scope of user {0}, who can read only snapshots of a single namespace in that scope"
    )]
    SnapshotOutOfScope(String),
    #[error(
        "a shard spans namespaces, so it is outside the scope of user {0}, who is restricted to some of them"
    )]
    ShardOutOfScope(String),
    #[error("the value is encrypted with a data key that its lab has replaced")]
    ReplacedDataKey,
    #[error("the value is encrypted with a data key that is not in the key ring of its lab")]
    UnknownDataKey,
    #[error(
        "two copies of the lab directory have revoked different keys; private writes resume after `jesper lab publish`"
    )]
    DivergentKeyRings,
}

impl Principal {
    pub fn lab(&self) -> LabId {
        let (Self::Node(NodeId { lab, .. }) | Self::User { lab, .. }) = self;
        *lab
    }

    pub fn key(&self) -> PublicKey {
        let (Self::Node(NodeId { key, .. }) | Self::User { key, .. }) = self;
        *key
    }

    pub fn node(&self) -> Option<NodeId> {
        match self {
            Self::Node(node) => Some(*node),
            Self::User { .. } => None,
        }
    }
}

impl Scope {
    pub fn new_unrestricted() -> Self {
        Self { permissions: Permission::VARIANTS.iter().copied().collect(), namespaces: None }
    }
}

impl Membership {
    /// Identifies the holder of `key`, which claims to belong to `lab`.
    pub fn authenticate(&self, lab: LabId, key: PublicKey) -> Result<Principal, AccessError> {
        let node = NodeId { lab, key };
        let principal =
            if self.is_known_node(&node) { Principal::Node(node) } else { Principal::User { lab, key } };
        self.find_restrictions(&principal).map(|_| principal)
    }

    /// Checks that `principal` may apply `operation` to `key` in its own lab's tree.
    pub fn authorize_write(
        &self,
        principal: &Principal,
        key: &Key,
        operation: &Operation,
    ) -> Result<(), AccessError> {
        let restrictions = self.find_restrictions(principal)?;
        self.require_current_data_key(&principal.lab(), key, operation)?;
        let Some(user) = restrictions else { return Ok(()) };
        let permission = match operation {
            // This cancels the manifest of an upload: it only uses up a request id, as a put does. Its reply repeats
            // the key's current header.
            Operation::Expire { versions, byte_count: 0 } if versions.is_empty() => {
                user.require_permission(Permission::Read)?;
                Permission::Write
            }
            // The writer cannot always check an expiry's byte count or a trim point, and a false one stalls the shard.
            Operation::Expire { .. } | Operation::Trim(_) => {
                user.require_permission(Permission::Admin)?;
                Permission::Purge
            }
            _ if key.namespace() == UPLOADS_NAMESPACE => Permission::Write,
            Operation::Put { .. } => Permission::Write,
            Operation::Delete if key.namespace() != CHUNKS_NAMESPACE => Permission::Delete,
            Operation::Delete | Operation::Purge => Permission::Purge,
        };
        let namespace = match key.namespace() {
            // The second path segment names the namespace of the value that the chunk belongs to.
            CHUNKS_NAMESPACE | UPLOADS_NAMESPACE => {
                String::from_utf8_lossy(key.name().split(|&byte| byte == b'/').nth(1).unwrap_or(b"_"))
            }
            namespace => namespace.into(),
        };
        match &*namespace {
            NAMESPACES_NAMESPACE => {
                user.require_permission(Permission::Manage)?;
                if !retains_all_versions(operation) {
                    user.require_permission(Permission::Purge)?;
                }
                user.require_namespace(&String::from_utf8_lossy(key.name()))
            }
            SNAPSHOTS_NAMESPACE if permission == Permission::Write => {
                user.require_permission(Permission::Manage)
            }
            // Deleting a snapshot is irreversible, and releases its versions to retention.
            SNAPSHOTS_NAMESPACE => {
                user.require_permission(Permission::Manage)?;
                user.require_permission(Permission::Purge).and(user.require_namespace(&namespace))
            }
            _ if namespace.starts_with(JOB_NAMESPACE_PREFIX) => {
                user.require_permission(Permission::Jobs)?;
                if permission == Permission::Purge { user.require_permission(permission) } else { Ok(()) }
            }
            _ if namespace.starts_with('_') => user.require_permission(Permission::Admin),
            _ => user.require_permission(permission).and(user.require_namespace(&namespace)),
        }
    }

    /// Checks that `principal` may read `range` of `owner`. A scope's namespaces restrict only reads of the
    /// user's own lab, including their chunks, upload markers and snapshots.
    pub fn authorize_read(
        &self,
        principal: &Principal,
        owner: &LabId,
        range: &KeyRange,
    ) -> Result<(), AccessError> {
        let Some(user) = self.find_restrictions(principal)? else { return Ok(()) };
        if user.scope.namespaces.is_none() && user.scope.permissions.contains(&Permission::Read) {
            return Ok(());
        }
        let namespace = find_enclosing_namespace(range).unwrap_or("*");
        // A writer must read a namespace's settings and its own upload markers.
        if ![NAMESPACES_NAMESPACE, UPLOADS_NAMESPACE].contains(&namespace) {
            user.require_permission(Permission::Read)?;
        }
        if *owner == principal.lab() { user.require_range(range) } else { Ok(()) }
    }

    /// A freshness vote shows whether `range` has a key. A user that cannot read needs those of single keys to write.
    pub fn authorize_vote(
        &self,
        principal: &Principal,
        owner: &LabId,
        range: &KeyRange,
    ) -> Result<(), AccessError> {
        self.authorize_read(principal, owner, range).or_else(|error| {
            match self.find_restrictions(principal)? {
                Some(user) if *owner == principal.lab() && *range == KeyRange::point(&range.start) => {
                    user.require_range(range)
                }
                _ => Err(error),
            }
        })
    }

    /// Checks that `principal` may split, resume or repair a shard. A shard spans namespaces, so the scope must have all.
    pub fn authorize_admin(&self, principal: &Principal) -> Result<(), AccessError> {
        self.authorize_permission(principal, Permission::Admin)?;
        match self.find_restrictions(principal)? {
            Some(user) if user.scope.namespaces.is_some() => {
                Err(AccessError::ShardOutOfScope(user.name.clone()))
            }
            _ => Ok(()),
        }
    }

    pub fn authorize_permission(
        &self,
        principal: &Principal,
        permission: Permission,
    ) -> Result<(), AccessError> {
        self.find_restrictions(principal)?.map_or(Ok(()), |user| user.require_permission(permission))
    }

    /// Refuses a new private value that a revoked key can decrypt, or that the key ring cannot.
    fn require_current_data_key(
        &self,
        lab: &LabId,
        key: &Key,
        operation: &Operation,
    ) -> Result<(), AccessError> {
        if let Some(salt) = RecordSalt::find_new_salt(key, operation)
            && let Some(rings) = self.get_lab(lab).map(|lab| &lab.key_rings)
            && let generation = get_salt_generation(&salt)
            && generation != rings.get_current_generation()?
        {
            let is_known = generation.is_none_or(|id| rings.has_generation(id));
            return Err(if is_known { AccessError::ReplacedDataKey } else { AccessError::UnknownDataKey });
        }
        Ok(())
    }

    /// Returns the user entry that restricts a valid `principal`, or `None` for a node or root key.
    fn find_restrictions(&self, principal: &Principal) -> Result<Option<&UserEntry>, AccessError> {
        let lab = self.get_lab(&principal.lab()).filter(|lab| !lab.is_removed());
        let lab = lab.ok_or_else(|| AccessError::NotMember(self.get_lab_name(&principal.lab())))?;
        let key = principal.key();
        let restrictions = match principal {
            Principal::Node(_) => lab.get_node(&key).filter(|node| !node.is_retired()).map(|_| None),
            Principal::User { .. } if key == lab.get_current_list().get_root_key() => Some(None),
            Principal::User { .. } => lab.find_user(&key).map(Some),
        };
        restrictions.ok_or_else(|| AccessError::UnknownKey { lab: lab.name.clone(), key })
    }
}

impl UserEntry {
    fn require_permission(&self, permission: Permission) -> Result<(), AccessError> {
        if self.scope.permissions.contains(&permission) {
            return Ok(());
        }
        Err(AccessError::MissingPermission { user: self.name.clone(), permission })
    }

    fn require_namespace(&self, namespace: &str) -> Result<(), AccessError> {
        if self.scope.namespaces.as_ref().is_none_or(|namespaces| namespaces.contains(namespace)) {
            return Ok(());
        }
        Err(AccessError::OutOfScope { user: self.name.clone(), namespace: namespace.into() })
    }

    /// Checks that `range` of the user's own lab is in its scope.
    fn require_range(&self, range: &KeyRange) -> Result<(), AccessError> {
        let namespace = find_enclosing_namespace(range).unwrap_or("*");
        match namespace {
            // These records hold no key name or value of any namespace.
            NAMESPACES_NAMESPACE | RECEIPTS_NAMESPACE | SNAPSHOTS_NAMESPACE => Ok(()),
            CHUNKS_NAMESPACE | UPLOADS_NAMESPACE => match find_enclosing_segment(range, 1).unwrap_or("*") {
                SNAPSHOTS_NAMESPACE if namespace == UPLOADS_NAMESPACE => Ok(()),
                SNAPSHOTS_NAMESPACE => self.require_snapshot_part(find_enclosing_segment(range, 3)),
                value_namespace => self.require_namespace(value_namespace),
            },
            _ => self.require_namespace(namespace),
        }
    }

    /// `part_id` is the hexadecimal path segment of a snapshot's chunk key.
    fn require_snapshot_part(&self, part_id: Option<&str>) -> Result<(), AccessError> {
        let part_id = part_id.and_then(|text| u64::from_str_radix(text, 16).ok());
        let has_part_id = |namespace: &String| part_id == Some(compute_snapshot_part_id(Some(namespace)));
        if self.scope.namespaces.as_ref().is_none_or(|namespaces| namespaces.iter().any(has_part_id)) {
            return Ok(());
        }
        Err(AccessError::SnapshotOutOfScope(self.name.clone()))
    }
}

/// Returns the `part_id` in the chunk keys of a snapshot of `namespace`, or of all namespaces. A replica holds
/// only some of a snapshot's records, so it can authorize the read of a chunk only by its key.
pub fn compute_snapshot_part_id(namespace: Option<&str>) -> u64 {
    u64::from_be_bytes(hash_object("jesper.snapshot-part", &namespace).as_chunks().0[0])
}

/// Returns whether `operation` saves namespace settings without a retention period.
fn retains_all_versions(operation: &Operation) -> bool {
    let Operation::Put { value, .. } = operation else { return false };
    NamespaceSettings::from_bytes(value).is_some_and(|settings| settings.retention_seconds.is_none())
}

/// Returns the path segment at `index` if the names of all keys in `range` are equal up to the slash after it.
fn find_enclosing_segment(range: &KeyRange, index: usize) -> Option<&str> {
    let segments = || range.start.split_inclusive(|&byte| byte == b'/');
    let segment = segments().nth(index)?.strip_suffix(b"/")?;
    let prefix_length = segments().take(index + 1).map(<[u8]>::len).sum();
    KeyRange::prefix(&range.start[..prefix_length]).covers(range).then_some(str::from_utf8(segment).ok()?)
}

/// Returns the namespace that holds all of `range`, if there is one.
fn find_enclosing_namespace(range: &KeyRange) -> Option<&str> {
    let length = range.start.iter().position(|&byte| byte == 0)?;
    let namespace = std::str::from_utf8(&range.start[..length]).ok()?;
    (range.end.is_some() && range.end <= Key::get_namespace_range(namespace).end).then_some(namespace)
}
