//! A lab's signed, versioned list of its nodes and user keys.

use std::{cell::LazyCell, collections::BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use super::{MembershipError, Scope, hex_encoding};
use crate::{LabId, PoolId, PublicKey, SecretKey, Signable, Signature, Signed, Verifier, VerifyError};

/// The most nodes, retired ones included, that one lab can list.
pub const MAX_NODES_PER_LAB: usize = 2048;
pub const MAX_USERS_PER_LAB: usize = 2048;
pub const MAX_ROOT_ROTATIONS: usize = 64;
pub const MAX_NAME_BYTES: usize = 48;
pub const MAX_NODE_LIST_BYTES: usize = 512 << 10;
pub const DEFAULT_NODE_WEIGHT: u32 = 100;
/// The pool id under which a lab signs before it has joined a pool.
pub const NO_POOL: PoolId = PoolId([0; 32]);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeList {
    pub name: String,
    /// Determines the lab id.
    pub first_root_key: PublicKey,
    pub version: u64,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub rotations: Vec<RootRotation>,
    pub nodes: Vec<NodeEntry>,
    /// The valid user keys. A key is revoked by leaving it out of the next version.
    pub users: Vec<UserEntry>,
}

/// A root key's signature on its successor.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[serde(deny_unknown_fields)]
pub struct RootRotation {
    pub root_key: PublicKey,
    #[serde(with = "hex_encoding")]
    pub signature: Signature,
}

/// In TOML it is one string, `NAME ADDRESS WEIGHT STATE KEY`, because every command parses all of a pool's entries.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[serde(try_from = "String", into = "String")]
pub struct NodeEntry {
    /// Unique within the lab. The pool-wide name is `LAB.NAME`.
    pub name: String,
    pub key: PublicKey,
    /// The advertised `HOST:PORT`.
    pub address: String,
    /// The node's share of the shards is proportional to this.
    pub weight: u32,
    pub state: NodeState,
}

#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Serialize,
    Deserialize,
    BorshSerialize,
    BorshDeserialize,
    strum::Display,
    strum::EnumString,
)]
#[serde(rename_all = "lowercase")]
#[strum(serialize_all = "lowercase")]
pub enum NodeState {
    Active,
    /// Still joins quorums, while its shards move to other nodes.
    Draining,
    /// Never joins a quorum again. This is irreversible.
    Retired,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[serde(deny_unknown_fields)]
pub struct UserEntry {
    pub name: String,
    pub key: PublicKey,
    pub scope: Scope,
}

impl NodeList {
    pub fn new(name: String, first_root_key: PublicKey) -> Self {
        Self { name, first_root_key, version: 0, rotations: Vec::new(), nodes: Vec::new(), users: Vec::new() }
    }

    pub fn compute_lab_id(&self) -> LabId {
        LabId::from_root_key(&self.first_root_key)
    }

    /// Returns all root keys of the lab, oldest first.
    pub fn list_root_keys(&self) -> impl Iterator<Item = PublicKey> {
        std::iter::once(self.first_root_key).chain(self.rotations.iter().map(|rotation| rotation.root_key))
    }

    pub fn get_root_key(&self) -> PublicKey {
        self.rotations.last().map_or(self.first_root_key, |rotation| rotation.root_key)
    }

    /// Returns whether the root keys of this list start with those of `earlier`.
    pub fn continues_root_keys(&self, earlier: &Self) -> bool {
        self.list_root_keys().take(earlier.rotations.len() + 1).eq(earlier.list_root_keys())
    }

    /// Makes `next` the root key. `current` must be the secret of the present one.
    pub fn rotate_root_key(&mut self, current: &SecretKey, next: PublicKey) {
        let signature = current.sign(&NO_POOL, RotationPayload(self.first_root_key, next)).signature;
        self.rotations.push(RootRotation { root_key: next, signature });
    }

    /// Orders the lists of one lab. A newer root key outranks every version under an older one.
    pub fn get_precedence(&self) -> (u64, u64) {
        (self.rotations.len() as u64, self.version)
    }

    /// Checks names, addresses, uniqueness and size limits.
    pub fn validate(&self) -> Result<(), MembershipError> {
        validate_name("lab", &self.name)?;
        let sizes = [
            ("nodes", self.nodes.len(), MAX_NODES_PER_LAB),
            ("users", self.users.len(), MAX_USERS_PER_LAB),
            ("root key rotations", self.rotations.len(), MAX_ROOT_ROTATIONS),
            ("bytes", borsh::object_length(self).unwrap_or(usize::MAX), MAX_NODE_LIST_BYTES),
        ];
        MembershipError::check_list_sizes(&sizes)?;
        let (mut names, mut keys) = (BTreeSet::new(), BTreeSet::new());
        for (kind, name, key) in self.list_delegated_keys() {
            validate_name(kind, name)?;
            if !names.insert((kind, name)) || !keys.insert(key) {
                return Err(MembershipError::Duplicate { kind, name: name.into() });
            }
        }
        self.nodes.iter().try_for_each(NodeEntry::validate)
    }

    fn list_delegated_keys(&self) -> impl Iterator<Item = (&'static str, &str, &PublicKey)> {
        let nodes = self.nodes.iter().map(|node| ("node", node.name.as_str(), &node.key));
        nodes.chain(self.users.iter().map(|user| ("user", user.name.as_str(), &user.key)))
    }
}

impl Signed<NodeList> {
    /// Validates the list and verifies its keys, its root key chain and its signature in the verifier's pool.
    pub fn verify(&self, verifier: &Verifier) -> Result<(), MembershipError> {
        self.validate()?;
        verifier.verify(&self.get_root_key(), self)?;
        verify_rotations(self.first_root_key, &self.rotations)?;
        match self.list_delegated_keys().find(|(_, _, key)| !key.is_valid()) {
            Some((kind, name, _)) => Err(MembershipError::WeakKey { kind, name: name.into() }),
            None => Ok(()),
        }
    }
}

impl NodeEntry {
    pub fn is_active(&self) -> bool {
        self.state == NodeState::Active
    }

    pub fn is_retired(&self) -> bool {
        self.state == NodeState::Retired
    }

    fn validate(&self) -> Result<(), MembershipError> {
        parse_address(&self.address)?;
        if self.weight == 0 { Err(MembershipError::ZeroWeight(self.name.clone())) } else { Ok(()) }
    }
}

impl From<NodeEntry> for String {
    fn from(NodeEntry { name, key, address, weight, state }: NodeEntry) -> Self {
        format!("{name} {address} {weight} {state} {key}")
    }
}

impl TryFrom<String> for NodeEntry {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        let parse_fields = || {
            let [name, address, weight, state, key] = Vec::from_iter(text.split(' ')).try_into().ok()?;
            let (weight, state, key) = (weight.parse().ok()?, state.parse().ok()?, key.parse().ok()?);
            Some(Self { name: name.into(), key, address: address.into(), weight, state })
        };
        parse_fields().ok_or("a node must have the form \"NAME ADDRESS WEIGHT STATE KEY\"")
    }
}

/// Splits `HOST:PORT`, where the host is a DNS name, an IPv4 address or an IPv6 address in brackets.
pub fn parse_address(address: &str) -> Result<(&str, u16), MembershipError> {
    let is_host_name = |host: &str| {
        (1..=253).contains(&host.len())
            && host.bytes().all(|byte| byte.is_ascii_alphanumeric() || b".-_".contains(&byte))
    };
    let is_valid_host = |host| match address.parse::<std::net::SocketAddr>() {
        Ok(socket_address) => !socket_address.ip().is_unspecified(),
        Err(_) => is_host_name(host),
    };
    let parts = address.rsplit_once(':').and_then(|(host, port)| Some((host, port.parse().ok()?)));
    parts
        .filter(|&(host, port)| port != 0 && is_valid_host(host))
        .ok_or_else(|| MembershipError::InvalidAddress(address.into()))
}

/// Checks the name of a lab, node or user. Names appear in addresses, bucket names and paths.
pub fn validate_name(kind: &'static str, name: &str) -> Result<(), MembershipError> {
    let is_allowed = |byte: u8| byte.is_ascii_lowercase() || byte.is_ascii_digit() || byte == b'-';
    if (1..=MAX_NAME_BYTES).contains(&name.len()) && name.bytes().all(is_allowed) && !name.starts_with('-') {
        return Ok(());
    }
    Err(MembershipError::InvalidName { kind, name: name.chars().take(2 * MAX_NAME_BYTES).collect() })
}

/// Verifies that each root key has signed the next one, and returns the last.
pub(super) fn verify_rotations(
    first_root_key: PublicKey,
    rotations: &[RootRotation],
) -> Result<PublicKey, VerifyError> {
    let verifier = LazyCell::new(|| Verifier::new(NO_POOL));
    rotations.iter().try_fold(first_root_key, |signer, rotation| {
        let payload = RotationPayload(first_root_key, rotation.root_key);
        verifier.verify_detached(&signer, &payload, &rotation.signature).map(|()| rotation.root_key)
    })
}

/// The lab's first root key and its next one.
#[derive(BorshSerialize)]
struct RotationPayload(PublicKey, PublicKey);

impl Signable for RotationPayload {
    const DOMAIN: &'static str = "jesper.root-rotation";
}
