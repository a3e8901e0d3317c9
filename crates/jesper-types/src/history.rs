//! The structure of a key's version chain, and the part of it that a history read returns.
//!
//! Besides `previous`, a header names a few older links by hash, as in a skip list. The proof of any version
//! therefore has a few hundred links, however long the chain is. The owner can trim the oldest links, and each later
//! header then says where the chain starts.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::fault_injection::{Rule, is_enforced};
use crate::{Hash, RecordHeader, Timestamp};

/// The targets of the lowest skip level are 2 to this power bytes of `chain_bytes` apart: about 230 links.
const FIRST_SKIP_BITS: u32 = 16;
pub const MIN_SKIP_BYTES: u64 = 1 << FIRST_SKIP_BITS;
/// Each further level multiplies that distance by 2 to this power.
const SKIP_LEVEL_BITS: u32 = 7;
pub const MAX_SKIP_LEVELS: usize = (u64::BITS - FIRST_SKIP_BITS).div_ceil(SKIP_LEVEL_BITS) as usize;

const IS_AMENDMENT: u8 = 1;
const HAS_SKIP_HASHES: u8 = 2;
const HAS_TRIM_POINT: u8 = 4;

/// The owner's statement that a key's links below `first_version` are freed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TrimPoint {
    pub first_version: u64,
    /// That of the newest trimmed link. The key's charge no longer includes it.
    pub chain_bytes: u64,
    /// That of the newest trimmed link, so no trimmed request id was created later.
    pub timestamp: Timestamp,
}
const ALL_FLAGS: u8 = IS_AMENDMENT | HAS_SKIP_HASHES | HAS_TRIM_POINT;

/// The versions whose original links a history holds, besides the links that lead to them from the latest one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HistoryRange {
    pub min_version: u64,
    /// The links above this version's original one may be skipped. With `u64::MAX`, none is.
    pub max_version: u64,
}

/// Identifies one link of a chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LinkId {
    pub hash: Hash,
    pub chain_bytes: u64,
}

impl TrimPoint {
    /// Returns the point that trims `link`, which is the last one of its version, and all older links.
    pub fn from_last_link(link: &RecordHeader) -> Self {
        Self {
            first_version: link.version.saturating_add(1),
            chain_bytes: link.chain_bytes,
            timestamp: link.timestamp,
        }
    }

    /// Returns whether this point trims more than `earlier`.
    pub fn follows(&self, earlier: Option<Self>) -> bool {
        let Self { first_version, chain_bytes, timestamp } =
            earlier.unwrap_or(Self { first_version: 1, chain_bytes: 0, timestamp: 0 });
        self.first_version > first_version && self.chain_bytes > chain_bytes && self.timestamp >= timestamp
    }
}

impl HistoryRange {
    /// Returns the range of all links from the latest down to `min_version`.
    pub fn from_min_version(min_version: u64) -> Self {
        Self { min_version, max_version: u64::MAX }
    }

    pub fn from_version(version: u64) -> Self {
        Self { min_version: version, max_version: version }
    }

    /// Returns whether the history from `latest` ends with `link`. If all its versions are trimmed, any link ends it.
    pub fn is_last_link(&self, latest: &RecordHeader, link: &RecordHeader) -> bool {
        link.previous.is_none()
            || link.version <= self.min_version && !link.is_amendment
            || latest.is_first_link(link)
            || latest.is_trimmed(self.max_version.max(self.min_version))
    }

    /// Returns whether a history may omit the links directly above a link of `version`.
    pub fn allows_skip_to(&self, version: u64) -> bool {
        version >= self.max_version.max(self.min_version) && self.max_version != u64::MAX
    }
}

impl RecordHeader {
    /// Returns the first version that is not trimmed, if any version is.
    pub fn get_trimmed_before(&self) -> Option<u64> {
        self.trim_point.map(|point| point.first_version)
    }

    pub fn get_first_version(&self) -> u64 {
        self.get_trimmed_before().unwrap_or(1)
    }

    pub fn is_trimmed(&self, version: u64) -> bool {
        self.trim_point.is_some_and(|point| version < point.first_version)
    }

    /// Returns whether this latest header has trimmed the predecessor of `link`. No walk from it may pass that link.
    pub fn is_first_link(&self, link: &Self) -> bool {
        self.is_trimmed(link.version.saturating_sub(u64::from(!link.is_amendment)))
    }

    /// Returns whether this header may have `point`, as far as that shows without the trimmed links.
    pub fn allows_trim_point(&self, point: &TrimPoint) -> bool {
        // Work receipts, the ids of old jobs and upload markers rely on complete histories.
        (!self.key.namespace().starts_with('_') || !is_enforced(Rule::KeepReservedHistory))
            && (point.first_version <= self.find_retained_version(1)
                || !is_enforced(Rule::TrimOnlyRemovedVersions))
            && (2..=self.version).contains(&point.first_version)
            && point.chain_bytes <= self.get_previous_chain_bytes()
            && point.timestamp <= self.timestamp
    }

    pub fn compute_link_id(&self) -> LinkId {
        LinkId { hash: self.compute_hash(), chain_bytes: self.chain_bytes }
    }

    /// Returns the number of skip levels at which later links name this one. It is 0 for most links.
    pub fn count_skip_levels(&self) -> usize {
        let bit_count = u64::BITS - (self.get_previous_chain_bytes() ^ self.chain_bytes).leading_zeros();
        bit_count.saturating_sub(FIRST_SKIP_BITS).div_ceil(SKIP_LEVEL_BITS) as usize
    }

    /// Returns the `skip_hashes` of this link's successor. `hash` is this link's.
    pub fn derive_skip_hashes(&self, hash: Hash) -> Vec<Hash> {
        let level_count = self.count_skip_levels();
        std::iter::repeat_n(hash, level_count)
            .chain(self.skip_hashes.iter().skip(level_count).copied())
            .collect()
    }

    /// `skip_hashes[level]` names the oldest link whose `chain_bytes` is at least the result.
    pub fn get_skip_boundary(&self, level: usize) -> u64 {
        let bit_count = FIRST_SKIP_BITS + SKIP_LEVEL_BITS * level.min(MAX_SKIP_LEVELS - 1) as u32;
        self.get_previous_chain_bytes() >> bit_count << bit_count
    }

    pub fn get_previous_chain_bytes(&self) -> u64 {
        self.chain_bytes.saturating_sub(self.count_link_bytes())
    }
}

/// The byte of `is_amendment` also says which optional fields follow, so a header without them has the encoding of
/// format versions 1 to 4.
impl BorshSerialize for RecordHeader {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let has_skip_hashes = !self.skip_hashes.is_empty();
        let flags = u8::from(self.is_amendment) * IS_AMENDMENT
            + u8::from(has_skip_hashes) * HAS_SKIP_HASHES
            + u8::from(self.trim_point.is_some()) * HAS_TRIM_POINT;
        (&self.key, self.counter, self.version, &self.previous, self.is_live, flags).serialize(writer)?;
        (&self.value_hash, self.value_size, &self.metadata, &self.author).serialize(writer)?;
        (self.request_id, self.timestamp, self.modified_at).serialize(writer)?;
        (&self.removed, self.retained_bytes, self.chain_bytes).serialize(writer)?;
        if has_skip_hashes {
            self.skip_hashes.serialize(writer)?;
        }
        self.trim_point.map_or(Ok(()), |point| point.serialize(writer))
    }
}

impl BorshDeserialize for RecordHeader {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (key, counter, version, previous, is_live, flags): (_, _, _, _, _, u8) =
            BorshDeserialize::deserialize_reader(reader)?;
        if flags & !ALL_FLAGS != 0 {
            return Err(create_flags_error());
        }
        let (value_hash, value_size) = BorshDeserialize::deserialize_reader(reader)?;
        let metadata = crate::bounds::decode_small(reader)?;
        let (author, request_id, timestamp, modified_at) = BorshDeserialize::deserialize_reader(reader)?;
        let removed = crate::bounds::decode_small(reader)?;
        let (retained_bytes, chain_bytes) = BorshDeserialize::deserialize_reader(reader)?;
        let has_skip_hashes = flags & HAS_SKIP_HASHES != 0;
        let skip_hashes = match has_skip_hashes {
            true => crate::decode_bounded_list::<MAX_SKIP_LEVELS, Hash, _>(reader)?,
            false => Vec::new(),
        };
        let trim_point =
            (flags & HAS_TRIM_POINT != 0).then(|| TrimPoint::deserialize_reader(reader)).transpose()?;
        if has_skip_hashes == skip_hashes.is_empty() {
            return Err(create_flags_error());
        }
        Ok(Self {
            key,
            counter,
            version,
            previous,
            is_live,
            is_amendment: flags & IS_AMENDMENT != 0,
            value_hash,
            value_size,
            metadata,
            author,
            request_id,
            timestamp,
            modified_at,
            removed,
            retained_bytes,
            chain_bytes,
            skip_hashes,
            trim_point,
        })
    }
}

fn create_flags_error() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "a record header has invalid flags")
}
