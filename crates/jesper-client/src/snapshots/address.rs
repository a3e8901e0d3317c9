//! Addresses of the form `OWNER:NAMESPACE@SNAPSHOT/KEY`.

use std::fmt;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use jesper_types::Key;

use crate::{Address, AddressError};

/// An address that can be in a snapshot. It is a separate type, so that no write can ignore the snapshot.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReadAddress {
    pub address: Address,
    pub snapshot: Option<String>,
}

impl FromStr for ReadAddress {
    type Err = AddressError;

    fn from_str(text: &str) -> Result<Self, AddressError> {
        let (owner, path) = text.split_once(':').ok_or(AddressError::Malformed)?;
        if owner.is_empty() || owner.contains('/') {
            return Err(AddressError::Malformed);
        }
        let (namespace, name) = path.split_once('/').unwrap_or((path, ""));
        let (namespace, snapshot) = match namespace.split_once('@') {
            Some((_, "")) => return Err(AddressError::EmptySnapshotName),
            Some((namespace, snapshot)) => (namespace, Some(snapshot.to_owned())),
            None => (namespace, None),
        };
        Ok(Self { address: Address { owner: owner.to_owned(), key: Key::new(namespace, name)? }, snapshot })
    }
}

impl ReadAddress {
    /// Combines the address with a separate snapshot option. If both name a snapshot, the names must be equal.
    pub fn with_snapshot(self, snapshot: Option<String>) -> Result<Self, AddressError> {
        match (self.snapshot, snapshot) {
            (Some(own), Some(other)) if own != other => Err(AddressError::ConflictingSnapshots(own, other)),
            (own, other) => Ok(Self { address: self.address, snapshot: own.or(other) }),
        }
    }
}

impl From<Address> for ReadAddress {
    fn from(address: Address) -> Self {
        Self { address, snapshot: None }
    }
}

impl fmt::Display for ReadAddress {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Some(snapshot) = &self.snapshot else { return self.address.fmt(formatter) };
        let Address { owner, key } = &self.address;
        write!(formatter, "{owner}:{}@{snapshot}/{}", key.namespace(), String::from_utf8_lossy(key.name()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_read_address_names_a_snapshot() {
        let text = "lab-00:raw@v1.0/a@b";
        let parsed: ReadAddress = text.parse().unwrap();
        assert_eq!((parsed.snapshot.as_deref(), parsed.address.key.name()), (Some("v1.0"), &b"a@b"[..]));
        assert_eq!(parsed.to_string(), text);
        assert!(parsed.with_snapshot(Some("v2".into())).is_err());
        assert_eq!(text.parse::<Address>(), Err(AddressError::UnexpectedSnapshot("v1.0".into())));
        assert_eq!("lab-00:raw@/a".parse::<ReadAddress>(), Err(AddressError::EmptySnapshotName));
    }
}
