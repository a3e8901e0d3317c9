//! The value of a record in `_namespaces`. Nodes decode it only to authorize a change.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Timestamp, decode};

const SETTINGS_FORMAT_VERSION: u8 = 1;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Visibility {
    /// Clients encrypt values and metadata. Key names and sizes stay visible to the pool.
    #[default]
    Private,
    /// Every pool member can read it.
    Shared,
}

#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct NamespaceSettings {
    pub format_version: u8,
    pub visibility: Visibility,
    pub retention_seconds: Option<u64>,
    pub created_at: Timestamp,
    /// The record outlives its namespace, because a name keeps its visibility. It has no effect while a key is live.
    pub is_deleted: bool,
}

impl NamespaceSettings {
    pub fn new(visibility: Visibility, created_at: Timestamp) -> Self {
        Self {
            format_version: SETTINGS_FORMAT_VERSION,
            visibility,
            retention_seconds: None,
            created_at,
            is_deleted: false,
        }
    }

    /// Returns `None` if `value` is malformed or has another format version.
    pub fn from_bytes(value: &[u8]) -> Option<Self> {
        decode::<Self>(value).ok().filter(|settings| settings.format_version == SETTINGS_FORMAT_VERSION)
    }
}

impl fmt::Display for Visibility {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(if *self == Self::Shared { "shared" } else { "private" })
    }
}
