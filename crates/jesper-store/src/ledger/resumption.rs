//! Resumes an interrupted import, from any source and up to any later head.
//!
//! Keys arrive in order. For those that the receiver already has, it asks only for the changes since the earlier target.

use borsh::{BorshDeserialize, BorshSerialize};
use jesper_types::bounds::{decode_bounded_list, decode_with_byte_limit};

/// An import that is interrupted more often without passing its earlier progress starts again.
const MAX_RANGE_COUNT: usize = 32;
/// Exceeds the size of that many ranges that end at the longest keys.
const MAX_RANGE_BYTES: usize = 64 << 10;

/// What the interrupted transfers of a shard have stored. It is untrusted on the source.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ResumePoint {
    /// The sequence of the latest target. The receiver has all earlier head hashes.
    pub sequence: u64,
    /// Adjacent key ranges from the lowest key on: each one's end, and the first sequence whose changes it lacks.
    #[borsh(deserialize_with = "decode_ranges")]
    pub ranges: Vec<(Vec<u8>, u64)>,
}

fn decode_ranges(reader: &mut impl std::io::Read) -> std::io::Result<Vec<(Vec<u8>, u64)>> {
    decode_with_byte_limit(reader, MAX_RANGE_BYTES, |mut reader| {
        decode_bounded_list::<MAX_RANGE_COUNT, _, _>(&mut reader)
    })
}

impl ResumePoint {
    /// Returns whether a transfer up to `target_sequence` continues from here. Both sides decide in the same way.
    pub(super) fn is_usable(&self, next_sequence: u64, target_sequence: u64) -> bool {
        let starts = std::iter::once(&[][..]).chain(self.ranges.iter().map(|(end, _)| &end[..]));
        (next_sequence..=target_sequence).contains(&self.sequence)
            && self.ranges.len() < MAX_RANGE_COUNT
            && starts.is_sorted_by(|earlier, later| earlier < later)
    }

    /// Records that the keys up to `last_key` are complete at `sequence`.
    pub(super) fn add_progress(&mut self, last_key: &[u8]) {
        let end = [last_key, &[0]].concat();
        self.ranges.retain(|(other_end, _)| *other_end > end);
        self.ranges.insert(0, (end, self.sequence.saturating_add(1)));
    }
}
