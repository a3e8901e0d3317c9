//! Tree keys: a namespace, a zero byte and the record's key. Byte order is `(namespace, key)` order.

use std::{fmt, io};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::KeyRange;

pub const MAX_KEY_BYTES: usize = 1024;
pub const MAX_NAMESPACE_BYTES: usize = 63;
/// Also the limit for a split key. It bounds the size of descriptors, and with them that of fork evidence.
pub const MAX_TREE_KEY_BYTES: usize = MAX_NAMESPACE_BYTES + 1 + MAX_KEY_BYTES;

pub const CHUNKS_NAMESPACE: &str = "_chunks";
pub const JOBS_NAMESPACE: &str = "_jobs";
pub const NAMESPACES_NAMESPACE: &str = "_namespaces";
/// Write-once: its records are never overwritten, deleted or purged.
pub const RECEIPTS_NAMESPACE: &str = "_receipts";
/// Write-once: its records can be deleted, but a name is never reused.
pub const SNAPSHOTS_NAMESPACE: &str = "_snapshots";
/// Holds the markers of unfinished uploads. Its keys have the same layout as chunk keys.
pub const UPLOADS_NAMESPACE: &str = "_uploads";
/// The first path segment of a chunk key with its slash. The second one is the namespace of the chunk's value.
const STRIPE_SEGMENT_BYTES: usize = 9;

/// A valid tree key.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize)]
pub struct Key(Vec<u8>);

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum KeyError {
    #[error("namespace {0:?} must have 1 to {MAX_NAMESPACE_BYTES} ASCII letters, digits, '-' or '_'")]
    InvalidNamespace(String),
    #[error("the key has {0} bytes, but the limit is {MAX_KEY_BYTES}")]
    TooLong(usize),
}

impl Key {
    pub fn new(namespace: &str, name: impl AsRef<[u8]>) -> Result<Self, KeyError> {
        Self::validate_parts(namespace.as_bytes(), name.as_ref())?;
        Ok(Self([namespace.as_bytes(), &[0], name.as_ref()].concat()))
    }

    pub fn from_bytes(bytes: Vec<u8>) -> Result<Self, KeyError> {
        let key = Self(bytes);
        let (namespace, name) = key.split_parts();
        Self::validate_parts(namespace, name).map(|()| key)
    }

    /// Returns the range of all keys of `namespace`.
    pub fn get_namespace_range(namespace: &str) -> KeyRange {
        let bound = |separator| [namespace.as_bytes(), &[separator]].concat();
        KeyRange { start: bound(0), end: Some(bound(1)) }
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    pub fn namespace(&self) -> &str {
        std::str::from_utf8(self.split_parts().0).expect("namespaces are ASCII")
    }

    pub fn is_in_namespace(&self, namespace: &str) -> bool {
        self.0.get(namespace.len()) == Some(&0) && self.0.starts_with(namespace.as_bytes())
    }

    /// Returns the prefix under which a user key for one namespace can choose tree keys freely.
    pub fn get_scope_prefix(&self) -> &[u8] {
        let name = self.name();
        let is_shared = self.is_in_namespace(CHUNKS_NAMESPACE) || self.is_in_namespace(UPLOADS_NAMESPACE);
        let mut lengths = name.split_inclusive(|&byte| byte == b'/').map(<[u8]>::len);
        let scope_length = match lengths.next().filter(|_| is_shared) {
            None => 0,
            Some(length) if length > STRIPE_SEGMENT_BYTES => STRIPE_SEGMENT_BYTES,
            Some(length) => length + lengths.next().unwrap_or(0),
        };
        &self.0[..self.0.len() - name.len() + scope_length]
    }

    /// Returns the key within its namespace.
    pub fn name(&self) -> &[u8] {
        self.split_parts().1
    }

    fn split_parts(&self) -> (&[u8], &[u8]) {
        match self.0.iter().position(|&byte| byte == 0) {
            Some(index) => (&self.0[..index], &self.0[index + 1..]),
            None => (&[], &[]),
        }
    }

    fn validate_parts(namespace: &[u8], name: &[u8]) -> Result<(), KeyError> {
        let is_allowed = |byte: &u8| byte.is_ascii_alphanumeric() || b"-_".contains(byte);
        if !(1..=MAX_NAMESPACE_BYTES).contains(&namespace.len()) || !namespace.iter().all(is_allowed) {
            return Err(KeyError::InvalidNamespace(String::from_utf8_lossy(namespace).into()));
        }
        if name.len() > MAX_KEY_BYTES { Err(KeyError::TooLong(name.len())) } else { Ok(()) }
    }
}

impl BorshDeserialize for Key {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Self::from_bytes(crate::bounds::decode_small(reader)?)
            .map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
    }
}

impl fmt::Debug for Key {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{}/{}", self.namespace(), self.name().escape_ascii())
    }
}
