//! The invariants that every header derived from a mutation has. Recovery, staging, the release queue and quotas
//! depend on them. An import checks them, because a tree root authenticates any header that its signer chose.

use jesper_types::fault_injection::{Rule, is_enforced};
use jesper_types::{Hash, MAX_REMOVED_RANGES, MAX_VALUE_BYTES, RecordHeader, TrimPoint, check_metadata_size};

use crate::ImportError;

/// The charge omits trimmed links, so its limit does not keep the `chain_bytes` and `version` of later links from overflowing.
const MAX_CHAIN_BYTES: u64 = u64::MAX / 2;

/// Checks `header` as a link of the chain of `key`, in the tree of the head at `head_sequence`.
pub(super) fn validate_link(
    header: &RecordHeader,
    key: &[u8],
    head_sequence: u64,
) -> Result<(), ImportError> {
    let RecordHeader { version, removed, .. } = header;
    let has_valid_ranges = removed.len() <= MAX_REMOVED_RANGES
        && removed.iter().all(|range| range.first <= range.last && range.last < *version)
        && removed.is_sorted_by(|first, second| first.last < second.first);
    check_fields([
        ("key", header.key.as_bytes() == key),
        ("counter", header.counter.commit.sequence <= head_sequence),
        ("version", (1..=header.chain_bytes).contains(version)),
        ("value_size", header.value_size as usize <= MAX_VALUE_BYTES),
        ("metadata", check_metadata_size(&header.key, &header.metadata).is_ok()),
        ("removed", has_valid_ranges),
        ("trim_point", header.trim_point.is_none_or(|point| header.allows_trim_point(&point))),
        ("skip_hashes", header.skip_hashes.is_empty() || header.previous.is_some()),
        ("chain_bytes", (header.count_link_bytes()..=MAX_CHAIN_BYTES).contains(&header.chain_bytes)),
    ])
}

/// Checks that the trim point of `latest` frees no more of the charge than the links before `link` had.
pub(super) fn validate_first_link(latest: &RecordHeader, link: &RecordHeader) -> Result<(), ImportError> {
    let point = latest.trim_point.filter(|_| latest.is_first_link(link));
    check_fields([(
        "trim_point",
        point.is_none_or(|point| point.chain_bytes == link.get_previous_chain_bytes()),
    )])
}

/// Checks that `older` can be the predecessor of `newer`.
pub(super) fn validate_predecessor(newer: &LinkSummary, older: &RecordHeader) -> Result<(), ImportError> {
    let is_legacy = newer.skip_hashes.is_empty() && older.skip_hashes.is_empty();
    check_fields([
        ("counter", (older.counter.commit.sequence, older.counter.index) < newer.position),
        ("version", older.version == newer.previous_version),
        ("chain_bytes", older.chain_bytes == newer.previous_chain_bytes),
        (
            "trim_point",
            newer.trim_point == older.trim_point
                || newer.trim_point.is_some_and(|point| point.follows(older.trim_point)),
        ),
        ("skip_hashes", is_legacy || newer.skip_hashes == older.derive_skip_hashes(newer.previous_hash)),
    ])
}

/// What a valid link states about its predecessor.
pub(super) struct LinkSummary {
    /// The link's own sequence, and its index in that commit.
    position: (u64, u32),
    previous_version: u64,
    pub previous_chain_bytes: u64,
    previous_hash: Hash,
    skip_hashes: Vec<Hash>,
    trim_point: Option<TrimPoint>,
}

impl LinkSummary {
    /// `header` must have passed [`validate_link`].
    pub fn new(header: &RecordHeader) -> Self {
        Self {
            position: (header.counter.commit.sequence, header.counter.index),
            previous_version: header.version - u64::from(!header.is_amendment),
            previous_chain_bytes: header.get_previous_chain_bytes(),
            previous_hash: header.previous.unwrap_or_default(),
            skip_hashes: header.skip_hashes.clone(),
            trim_point: header.trim_point,
        }
    }
}

pub(super) fn check_fields<const N: usize>(checks: [(&'static str, bool); N]) -> Result<(), ImportError> {
    match checks.into_iter().find(|(_, is_valid)| !is_valid && is_enforced(Rule::ValidateTransfer)) {
        Some((field, _)) => Err(ImportError::InvalidHeader(field)),
        None => Ok(()),
    }
}
