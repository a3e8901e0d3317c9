//! The position of a change feed, and its file format.

use borsh::{BorshDeserialize, BorshSerialize};
use jesper_types::{Counter, FileFormat, Hash, KeyRange, LabId, PoolId, decode, hash_object};

use crate::{ObjectError, ObjectResult, range_marks::RangeMarks};

const CURSOR_FORMAT: FileFormat = FileFormat { magic: b"jesper-cursor\0", version: 1 };
const CHECKSUM_DOMAIN: &str = "jesper.watch-cursor";

/// For each part of a watched range, the head up to which every change has been reported. It names no shard and no
/// node, so it stays valid across splits, moves and failovers, and in any client of the pool.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct WatchCursor {
    pub(super) pool: PoolId,
    pub(super) owner: LabId,
    pub(super) range: KeyRange,
    /// The feed started with [`super::WatchStart::Now`], which still applies to the parts without a head.
    pub(super) skips_existing_keys: bool,
    pub(super) heads: RangeMarks<SeenHead>,
}

/// A forced seal or a restored backup can reuse a sequence, so only the hash identifies the head.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(super) struct SeenHead {
    pub counter: Counter,
    pub hash: Hash,
}

impl WatchCursor {
    pub fn to_bytes(&self) -> Vec<u8> {
        CURSOR_FORMAT.encode_file(&(self, hash_object(CHECKSUM_DOMAIN, self)))
    }

    pub fn from_bytes(bytes: &[u8]) -> ObjectResult<Self> {
        let body = CURSOR_FORMAT.strip_header(bytes);
        let body = body.map_err(|error| ObjectError::InvalidArgument(error.to_string()))?;
        match body.map(decode::<(Self, Hash)>) {
            Some(Ok((cursor, checksum))) if checksum == hash_object(CHECKSUM_DOMAIN, &cursor) => Ok(cursor),
            _ => Err(ObjectError::InvalidArgument("the data is not a watch cursor, or is damaged".into())),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn encoding_matches_the_golden_bytes_and_any_damage_is_refused() {
        let (range, heads) = (KeyRange::prefix("a"), RangeMarks::default());
        let mut cursor = WatchCursor {
            pool: PoolId([1; 32]),
            owner: LabId([2; 16]),
            range,
            skips_existing_keys: false,
            heads,
        };
        let counter = Counter { sequence: 7, ..Counter::default() };
        cursor.heads.raise_mark(&KeyRange::prefix("a"), SeenHead { counter, hash: [3; 32] });
        let bytes = cursor.to_bytes();
        let expected = [
            "6a65737065722d637572736f720001",
            &"01".repeat(32),
            &"02".repeat(16),
            "01000000610101000000620002000000010000006101",
            &"00".repeat(16),
            "0700000000000000",
            &"03".repeat(32),
            "010000006200",
        ];
        assert_eq!(hex::encode(&bytes[..bytes.len() - 32]), expected.concat());
        assert_eq!(WatchCursor::from_bytes(&bytes).unwrap(), cursor);
        for index in 0..bytes.len() {
            let mut damaged = bytes.clone();
            damaged[index] ^= 4;
            assert!(
                WatchCursor::from_bytes(&damaged).is_err()
                    && WatchCursor::from_bytes(&bytes[..index]).is_err()
            );
        }
    }
}
