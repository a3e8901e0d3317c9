//! Addresses of the form `OWNER:NAMESPACE/KEY`.

use std::fmt;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use jesper_types::{Key, KeyError};

use crate::ReadAddress;

/// A record or key prefix of one lab. `OWNER:NAMESPACE` has the empty key.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Address {
    /// The lab's name.
    pub owner: String,
    pub key: Key,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AddressError {
    #[error("expected OWNER:NAMESPACE/KEY, such as lab-00:raw/scan.tif")]
    Malformed,
    #[error("expected a snapshot name after the @, as in lab-00:raw@v1/scan.tif")]
    EmptySnapshotName,
    #[error("snapshot {0:?} is read-only and has no history; remove @{0} to use the current records")]
    UnexpectedSnapshot(String),
    #[error("the address names snapshot {0:?}, but the snapshot option names {1:?}")]
    ConflictingSnapshots(String, String),
    #[error(transparent)]
    Key(#[from] KeyError),
}

impl FromStr for Address {
    type Err = AddressError;

    fn from_str(text: &str) -> Result<Self, AddressError> {
        let ReadAddress { address, snapshot } = text.parse()?;
        snapshot.map_or(Ok(address), |name| Err(AddressError::UnexpectedSnapshot(name)))
    }
}

impl fmt::Display for Address {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}:{}", self.owner, format_key(&self.key))
    }
}

/// Formats `key` as `NAMESPACE/KEY`.
pub fn format_key(key: &Key) -> String {
    format!("{}/{}", key.namespace(), String::from_utf8_lossy(key.name()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_first_colon_and_slash_separate() {
        let address: Address = "lab-00:raw/a:b//ü ".parse().unwrap();
        assert_eq!((address.owner.as_str(), address.key.namespace()), ("lab-00", "raw"));
        assert_eq!(address.key.name(), "a:b//ü ".as_bytes());
        for text in ["raw/a", ":raw/a", "./a:b/c", "lab:/a", "lab:r w/a"] {
            assert!(text.parse::<Address>().is_err(), "{text}");
        }
    }
}
