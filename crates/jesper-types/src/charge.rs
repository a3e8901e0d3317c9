//! The bytes that a key counts against its owner's quota, and the sizes by which nodes limit commits.
//!
//! A key's charge covers all that a replica keeps for it, and prepays the links that remove it. Freeing values
//! therefore never raises the charge, so an owner above its quota needs no exemption for that.

use crate::{Commit, CommitBody, Key, Mutation, Operation, RecordHeader, UPLOADS_NAMESPACE, VersionRange};

/// A stored header without its key, metadata and removed ranges, and its commit's entry in the head log.
const LINK_BYTES: usize = 256;
/// A leaf in memory and in a checkpoint, without the key that each of the two holds.
const LEAF_BYTES: usize = 192;
/// The metadata that an upload marker gains when it is closed.
const CLOSED_MARKER_BYTES: u64 = 16;
/// A signed head with the longest signature path.
pub const MAX_HEAD_BYTES: usize = 544;

impl RecordHeader {
    /// Returns the `byte_count` of the leaf whose latest header this is.
    pub fn compute_charge(&self) -> u64 {
        let is_purged = self.retained_bytes == 0 && self.is_removed(self.version.saturating_sub(1));
        let tombstone_count = if self.is_live { 2 } else { usize::from(!is_purged) };
        let tombstone_bytes = count_link_bytes(&self.key, &[], self.removed.len() + 1);
        // A second version aborts an upload, which must precede the removal of its chunks.
        let is_open_marker = self.is_live && self.version == 1 && self.key.is_in_namespace(UPLOADS_NAMESPACE);
        let marker_bytes = if is_open_marker { self.count_link_bytes() + CLOSED_MARKER_BYTES } else { 0 };
        let key_bytes = LEAF_BYTES + 2 * self.key.as_bytes().len() + tombstone_count * tombstone_bytes;
        let chain_bytes =
            self.chain_bytes.saturating_sub(self.trim_point.map_or(0, |point| point.chain_bytes));
        self.retained_bytes.saturating_add(chain_bytes).saturating_add(key_bytes as u64 + marker_bytes)
    }

    /// Returns what this header adds to `chain_bytes`.
    pub fn count_link_bytes(&self) -> u64 {
        count_link_bytes(&self.key, &self.metadata, self.removed.len()) as u64
    }
}

impl Mutation {
    /// Returns an upper bound for the size of this mutation, encoded or in memory.
    pub fn count_bytes(&self) -> usize {
        match &self.operation {
            Operation::Put { value, metadata } => count_link_bytes(&self.key, metadata, 0) + value.len(),
            Operation::Expire { versions, .. } => count_link_bytes(&self.key, &[], versions.len()),
            Operation::Delete | Operation::Purge | Operation::Trim(_) => count_link_bytes(&self.key, &[], 0),
        }
    }
}

impl Commit {
    /// Returns about the size of this commit, encoded or in memory.
    pub fn count_bytes(&self) -> usize {
        let body_bytes = match &self.body {
            CommitBody::Write(mutations) => mutations.iter().map(Mutation::count_bytes).sum(),
            control => borsh::object_length(control).expect("counting bytes cannot fail"),
        };
        MAX_HEAD_BYTES + body_bytes
    }
}

fn count_link_bytes(key: &Key, metadata: &[u8], range_count: usize) -> usize {
    LINK_BYTES + key.as_bytes().len() + metadata.len() + range_count * size_of::<VersionRange>()
}
