//! Mutations and the record versions that writers and replicas derive from them.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::{
    Counter, Hash, Key, PublicKey, RECEIPTS_NAMESPACE, SNAPSHOTS_NAMESPACE, Timestamp, TrimPoint, bounds,
    hash_object, hash_value,
};

pub const MAX_VALUE_BYTES: usize = 4 << 20;
pub const MAX_METADATA_BYTES: usize = 4096;
/// The metadata of a work receipt is a node proof, which has a key and a signature for each root rotation.
const MAX_RECEIPT_METADATA_BYTES: usize = 2048 + crate::MAX_ROOT_ROTATIONS * (32 + 64);
pub const MAX_REMOVED_RANGES: usize = 1024;
/// A writer may refuse a request once its id is this old, so its index needs no older links.
pub const REQUEST_ID_RETENTION_US: u64 = 600_000_000;
/// A writer refuses a request id that is further ahead of the pool's clocks.
pub const MAX_CLOCK_SKEW_US: u64 = 300_000_000;

/// Identifies one write across its retries.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct RequestId {
    pub created_at: Timestamp,
    pub nonce: u64,
}

/// An inclusive range of one key's versions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct VersionRange {
    pub first: u64,
    pub last: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Operation {
    /// `metadata` is opaque to nodes and appears in listings.
    Put {
        #[borsh(deserialize_with = "bounds::decode_large")]
        value: Bytes,
        #[borsh(deserialize_with = "bounds::decode_small")]
        metadata: Vec<u8>,
    },
    Delete,
    /// Writes a tombstone and removes the values of all earlier versions.
    Purge,
    /// Removes the values of old versions; `byte_count` is the sum of their `value_size`.
    Expire {
        #[borsh(deserialize_with = "bounds::decode_small")]
        versions: Vec<VersionRange>,
        byte_count: u64,
    },
    /// Frees the links of the oldest versions, whose values are already removed.
    Trim(TrimPoint),
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Mutation {
    pub key: Key,
    pub operation: Operation,
    pub author: PublicKey,
    pub request_id: RequestId,
}

/// A record's position in its shard's history.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct RecordCounter {
    pub commit: Counter,
    pub index: u32,
}

/// One link of a key's version chain. Its hash is the tree leaf's digest.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RecordHeader {
    pub key: Key,
    pub counter: RecordCounter,
    pub version: u64,
    pub previous: Option<Hash>,
    /// False for a tombstone.
    pub is_live: bool,
    /// An amendment repeats its predecessor's version and value, and only extends `removed` or raises `trim_point`.
    pub is_amendment: bool,
    pub value_hash: Hash,
    pub value_size: u32,
    pub metadata: Vec<u8>,
    pub author: PublicKey,
    pub request_id: RequestId,
    /// At least the creation time of every request id in the chain up to here, which bounds the search for a retry.
    pub timestamp: Timestamp,
    /// When this version was written, by its owner's clocks. Amendments keep it.
    pub modified_at: Timestamp,
    /// The sorted, disjoint versions whose values the owner has removed.
    pub removed: Vec<VersionRange>,
    /// The total `value_size` of the key's retained versions.
    pub retained_bytes: u64,
    /// The space that this header and all its predecessors take on a replica, trimmed ones included.
    pub chain_bytes: u64,
    /// The hash of an older link per skip level, lowest level first: see [`Self::get_skip_boundary`]. It is empty in
    /// a short chain, and in one that only format versions 1 to 4 have written.
    pub skip_hashes: Vec<Hash>,
    /// Where the chain starts, if the owner has trimmed it.
    pub trim_point: Option<TrimPoint>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum MutationError {
    #[error("the value has {0} bytes, but the limit is {MAX_VALUE_BYTES}")]
    ValueTooLarge(usize),
    #[error("the metadata has {0} bytes, but the limit is {1}")]
    MetadataTooLarge(usize, usize),
    #[error("the record is write-once")]
    WriteOnce,
    #[error(
        "expired versions must precede the current one, form at most {MAX_REMOVED_RANGES} ranges and match byte_count"
    )]
    InvalidExpiry,
    #[error(
        "a trim must name a link of a key outside the reserved namespaces that follows the trim point, precedes all retained versions, and is {} s older than request_id",
        REQUEST_ID_RETENTION_US / 1_000_000
    )]
    InvalidTrim,
}

pub fn check_metadata_size(key: &Key, metadata: &[u8]) -> Result<(), MutationError> {
    let max_bytes =
        if key.namespace() == RECEIPTS_NAMESPACE { MAX_RECEIPT_METADATA_BYTES } else { MAX_METADATA_BYTES };
    match metadata.len() > max_bytes {
        true => Err(MutationError::MetadataTooLarge(metadata.len(), max_bytes)),
        false => Ok(()),
    }
}

impl Mutation {
    /// Returns the value that this mutation stores, which is empty except for a put.
    pub fn value(&self) -> &[u8] {
        match &self.operation {
            Operation::Put { value, .. } => value,
            _ => &[],
        }
    }

    /// Returns the time of this mutation in a commit with `head_timestamp`. Head timestamps never decrease, so a
    /// `previous_head_timestamp` far past the request's own time stems from an earlier wrong clock.
    pub fn select_timestamp(
        &self,
        previous_head_timestamp: Timestamp,
        head_timestamp: Timestamp,
    ) -> Timestamp {
        let created_at = self.request_id.created_at;
        let is_head_ahead = previous_head_timestamp.saturating_sub(created_at) > REQUEST_ID_RETENTION_US;
        if is_head_ahead { created_at } else { head_timestamp }
    }

    /// Returns the header that results from applying this mutation to `current`, the key's latest
    /// header with its hash.
    pub fn derive_header(
        &self,
        current: Option<(&RecordHeader, Hash)>,
        counter: RecordCounter,
        timestamp: Timestamp,
    ) -> Result<RecordHeader, MutationError> {
        self.derive_header_with_hash(hash_value(self.value()), current, counter, timestamp)
    }

    /// Like [`Self::derive_header`], for a caller that has hashed many values at once.
    pub fn derive_header_with_hash(
        &self,
        value_hash: Hash,
        current: Option<(&RecordHeader, Hash)>,
        counter: RecordCounter,
        timestamp: Timestamp,
    ) -> Result<RecordHeader, MutationError> {
        let previous = current.map(|(_, hash)| hash);
        let skip_hashes = current.map_or_else(Vec::new, |(header, hash)| header.derive_skip_hashes(hash));
        let current = current.map(|(header, _)| header);
        let is_put = matches!(self.operation, Operation::Put { .. });
        match self.key.namespace() {
            RECEIPTS_NAMESPACE if current.is_some() || !is_put => return Err(MutationError::WriteOnce),
            SNAPSHOTS_NAMESPACE if current.is_some() && is_put => return Err(MutationError::WriteOnce),
            _ => {}
        }
        let value = self.value();
        if value.len() > MAX_VALUE_BYTES {
            return Err(MutationError::ValueTooLarge(value.len()));
        }
        let modified_at = timestamp;
        let timestamp = current.map_or(0, |header| header.timestamp).max(modified_at);
        let mut header = RecordHeader {
            key: self.key.clone(),
            counter,
            version: current.map_or(1, |header| header.version + 1),
            previous,
            is_live: is_put,
            is_amendment: false,
            value_hash,
            value_size: value.len() as u32,
            metadata: Vec::new(),
            author: self.author,
            request_id: self.request_id,
            timestamp,
            modified_at,
            removed: current.map_or_else(Vec::new, |header| header.removed.clone()),
            retained_bytes: current.map_or(0, |header| header.retained_bytes) + value.len() as u64,
            chain_bytes: current.map_or(0, |header| header.chain_bytes),
            skip_hashes,
            trim_point: current.and_then(|header| header.trim_point),
        };
        match &self.operation {
            Operation::Put { metadata, .. } => {
                check_metadata_size(&self.key, metadata)?;
                header.metadata.clone_from(metadata);
            }
            Operation::Delete => {}
            Operation::Purge => {
                header.removed =
                    Vec::from_iter(current.map(|old| VersionRange { first: 1, last: old.version }));
                header.retained_bytes = 0;
            }
            Operation::Expire { versions, byte_count } => {
                header = header.into_amendment(current.ok_or(MutationError::InvalidExpiry)?);
                header.expire_versions(versions, *byte_count).ok_or(MutationError::InvalidExpiry)?;
            }
            Operation::Trim(point) => {
                let is_old =
                    point.timestamp.saturating_add(REQUEST_ID_RETENTION_US) <= self.request_id.created_at;
                let current = current.filter(|current| {
                    is_old && point.follows(current.trim_point) && current.allows_trim_point(point)
                });
                header = header.into_amendment(current.ok_or(MutationError::InvalidTrim)?);
                header.trim_point = Some(*point);
            }
        }
        header.chain_bytes += header.count_link_bytes();
        Ok(header)
    }
}

impl RecordHeader {
    const DOMAIN: &str = "jesper.record";

    pub fn compute_hash(&self) -> Hash {
        hash_object(Self::DOMAIN, self)
    }

    /// Returns [`Self::compute_hash`] of each header, faster than one at a time.
    pub fn compute_hashes<'a>(headers: impl Iterator<Item = &'a Self>) -> Vec<Hash> {
        crate::batch_hash::hash_objects(Self::DOMAIN, headers)
    }

    /// Returns whether this header states that the owner removed the value of `version`.
    pub fn is_removed(&self, version: u64) -> bool {
        self.removed.iter().any(|range| (range.first..=range.last).contains(&version))
    }

    /// Returns the lowest version from `version` on that is not removed.
    pub fn find_retained_version(&self, version: u64) -> u64 {
        let range = self.removed.iter().find(|range| (range.first..=range.last).contains(&version));
        range.map_or(version, |range| range.last.saturating_add(1))
    }

    /// Returns whether the key is live or retains the bytes of an old version.
    pub fn has_values(&self) -> bool {
        self.is_live || self.retained_bytes > 0
    }

    /// Returns whether this is the tombstone of a purge, which alone removes its predecessor.
    pub fn is_purge(&self) -> bool {
        !self.is_live && !self.is_amendment && self.is_removed(self.version.saturating_sub(1))
    }

    pub fn matches_value(&self, value: &[u8]) -> bool {
        value.len() == self.value_size as usize && hash_value(value) == self.value_hash
    }

    /// Returns the amendment of `current` that takes this link's place in the chain.
    fn into_amendment(self, current: &Self) -> Self {
        let Self { counter, previous, request_id, timestamp, skip_hashes, .. } = self;
        Self { counter, previous, is_amendment: true, request_id, timestamp, skip_hashes, ..current.clone() }
    }

    fn expire_versions(&mut self, versions: &[VersionRange], byte_count: u64) -> Option<()> {
        if versions.iter().any(|range| range.first > range.last || range.last >= self.version) {
            return None;
        }
        self.removed.extend(versions);
        self.removed.sort_unstable();
        if !self.removed.is_sorted_by(|first, second| first.last < second.first) {
            return None;
        }
        self.removed.dedup_by(|next, merged| {
            let is_adjacent = next.first <= merged.last + 1;
            if is_adjacent {
                merged.last = merged.last.max(next.last);
            }
            is_adjacent
        });
        self.retained_bytes = self.retained_bytes.checked_sub(byte_count)?;
        (self.removed.len() <= MAX_REMOVED_RANGES && self.retained_bytes >= self.value_size.into())
            .then_some(())
    }
}

impl std::fmt::Display for RecordCounter {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(formatter, "{}.{}.{}", self.commit.term.number, self.commit.sequence, self.index)
    }
}
