//! The encoding of summaries in a proof.
//!
//! Only the top node's summary is written whole. Each inner node then says how its own summary divides between
//! its children, as differences from an even division. Two children that combine to their parent's summary have
//! exactly one encoding, and other pairs have none.

use super::bits::{BitReader, BitWriter, check_range};
use crate::{MAX_BYTE_COUNT, MAX_SEQUENCE, ProofError, Summary};

const MAX_LEAF_COUNT: u64 = u32::MAX as u64;
const BYTE_COUNT_BITS: u32 = MAX_BYTE_COUNT.count_ones();

// The orders of the top node's numbers.
const LEAF_COUNT_ORDER: u32 = 16;
const TOMBSTONE_COUNT_ORDER: u32 = 0;
const BYTE_COUNT_ORDER: u32 = 28;
const SEQUENCE_ORDER: u32 = 20;

/// What an inner node's summary suggests about its children. The node has at least two leaves.
struct Prediction {
    mean_byte_count: u64,
    has_mixed_liveness: bool,
    /// A random division of n leaves deviates by about the square root of n.
    count_order: u32,
    byte_count_order: u32,
    /// The children's last updates are about as far apart as the later one is old.
    sequence_order: u32,
}

impl BitWriter {
    pub fn write_top_summary(&mut self, summary: &Summary) {
        self.write_number(summary.leaf_count, LEAF_COUNT_ORDER);
        self.write_number(summary.leaf_count - summary.live_count, TOMBSTONE_COUNT_ORDER);
        self.write_number(summary.byte_count, BYTE_COUNT_ORDER);
        self.write_number(summary.max_sequence, SEQUENCE_ORDER);
    }

    #[inline(always)]
    pub fn write_child_summaries(
        &mut self,
        parent: &Summary,
        [left, right]: &[Summary; 2],
        top_sequence: u64,
    ) {
        let prediction = Prediction::new(parent, top_sequence);
        if parent.leaf_count > 2 {
            self.write_number(
                encode_difference(left.leaf_count, parent.leaf_count / 2),
                prediction.count_order,
            );
        }
        if prediction.has_mixed_liveness {
            let difference = encode_difference(left.live_count, predict_live_count(parent, left.leaf_count));
            self.write_number(difference, prediction.count_order);
        }
        if parent.byte_count == MAX_BYTE_COUNT {
            self.write_bits(left.byte_count, BYTE_COUNT_BITS);
            self.write_bits(right.byte_count, BYTE_COUNT_BITS);
        } else {
            let difference = encode_difference(left.byte_count, prediction.mean_byte_count * left.leaf_count);
            self.write_flag(difference > 0);
            if difference > 0 {
                self.write_number(difference - 1, prediction.byte_count_order);
            }
        }
        self.write_number(
            encode_difference(left.max_sequence, right.max_sequence),
            prediction.sequence_order,
        );
    }
}

impl BitReader<'_> {
    pub fn read_top_summary(&mut self) -> Result<Summary, ProofError> {
        let leaf_count = self.read_number("leaf_count", LEAF_COUNT_ORDER, MAX_LEAF_COUNT)?;
        Ok(Summary {
            leaf_count,
            live_count: leaf_count - self.read_number("live_count", TOMBSTONE_COUNT_ORDER, leaf_count)?,
            byte_count: self.read_number("byte_count", BYTE_COUNT_ORDER, MAX_BYTE_COUNT)?,
            max_sequence: self.read_number("sequence", SEQUENCE_ORDER, MAX_SEQUENCE)?,
        })
    }

    /// Returns two valid, non-empty summaries that combine to `parent`.
    #[inline(always)]
    pub fn read_child_summaries(
        &mut self,
        parent: &Summary,
        top_sequence: u64,
    ) -> Result<[Summary; 2], ProofError> {
        let prediction = Prediction::new(parent, top_sequence);
        let leaf_counts = self.read_leaf_counts(parent, &prediction)?;
        let live_counts = self.read_live_counts(parent, &prediction, leaf_counts)?;
        let byte_counts = self.read_byte_counts(parent, &prediction, leaf_counts[0])?;
        let difference = decode_difference(self.read_number(
            "sequence",
            prediction.sequence_order,
            2 * parent.max_sequence,
        )?);
        let sequence_gaps = [difference.min(0).unsigned_abs(), difference.max(0).unsigned_abs()];
        let create_child = |side: usize| Summary {
            leaf_count: leaf_counts[side],
            live_count: live_counts[side],
            byte_count: byte_counts[side],
            max_sequence: parent.max_sequence - sequence_gaps[side],
        };
        Ok([create_child(0), create_child(1)])
    }

    #[inline(always)]
    fn read_leaf_counts(
        &mut self,
        parent: &Summary,
        prediction: &Prediction,
    ) -> Result<[u64; 2], ProofError> {
        let mut left = parent.leaf_count / 2;
        if parent.leaf_count > 2 {
            left = add_difference(left, self.read_number("leaf_count", prediction.count_order, u64::MAX)?);
        }
        if !(1..parent.leaf_count).contains(&left) {
            return Err(ProofError::OutOfRange { field: "leaf_count" });
        }
        Ok([left, parent.leaf_count - left])
    }

    #[inline(always)]
    fn read_live_counts(
        &mut self,
        parent: &Summary,
        prediction: &Prediction,
        leaf_counts: [u64; 2],
    ) -> Result<[u64; 2], ProofError> {
        if !prediction.has_mixed_liveness {
            return Ok(if parent.live_count == 0 { [0; 2] } else { leaf_counts });
        }
        let difference = self.read_number("live_count", prediction.count_order, u64::MAX)?;
        let left = add_difference(predict_live_count(parent, leaf_counts[0]), difference);
        check_range("live_count", left, parent.live_count.min(leaf_counts[0]))?;
        Ok([left, check_range("live_count", parent.live_count - left, leaf_counts[1])?])
    }

    #[inline(always)]
    fn read_byte_counts(
        &mut self,
        parent: &Summary,
        prediction: &Prediction,
        left_leaf_count: u64,
    ) -> Result<[u64; 2], ProofError> {
        if parent.byte_count == MAX_BYTE_COUNT {
            // A saturated sum does not determine one term from the other.
            let [left, right] = [self.read_bits(BYTE_COUNT_BITS)?, self.read_bits(BYTE_COUNT_BITS)?];
            let is_saturated = left + right >= MAX_BYTE_COUNT;
            return is_saturated
                .then_some([left, right])
                .ok_or(ProofError::OutOfRange { field: "byte_count" });
        }
        let mut left = prediction.mean_byte_count * left_leaf_count;
        if self.read_flag()? {
            left = add_difference(
                left,
                1 + self.read_number("byte_count", prediction.byte_count_order, u64::MAX)?,
            );
        }
        Ok([left, parent.byte_count - check_range("byte_count", left, parent.byte_count)?])
    }
}

impl Prediction {
    #[inline(always)]
    fn new(parent: &Summary, top_sequence: u64) -> Self {
        let (mean_byte_count, count_order) =
            (parent.byte_count / parent.leaf_count, parent.leaf_count.ilog2() / 2);
        Self {
            mean_byte_count,
            has_mixed_liveness: (1..parent.leaf_count).contains(&parent.live_count),
            count_order,
            byte_count_order: (mean_byte_count + 1).ilog2() + count_order,
            sequence_order: (2 * (top_sequence - parent.max_sequence) + 1).ilog2(),
        }
    }
}

fn predict_live_count(parent: &Summary, leaf_count: u64) -> u64 {
    parent.live_count * leaf_count / parent.leaf_count
}

/// Maps the differences 0, -1, 1, -2 and so on to 0, 1, 2, 3.
fn encode_difference(value: u64, base: u64) -> u64 {
    let difference = value as i64 - base as i64;
    (difference << 1 ^ difference >> 63) as u64
}

fn decode_difference(encoded: u64) -> i64 {
    (encoded >> 1) as i64 ^ -((encoded & 1) as i64)
}

/// A negative result wraps to a value above every limit.
fn add_difference(base: u64, encoded: u64) -> u64 {
    base.wrapping_add_signed(decode_difference(encoded))
}
