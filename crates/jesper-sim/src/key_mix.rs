//! The keys and reads of a [`Load`](crate::load::Load).

use jesper_types::{Key, KeyRange};
use rand::{Rng, distr::weighted::WeightedIndex};

use crate::{client::Read, workload::create_key};

/// These four are those of the workload `peak` of `jesper-bench`.
const HOT_KEY_EXPONENT: f64 = 0.99;
const APPEND_SHARE: f64 = 0.4;
const RANGE_SHARE: f64 = 0.05;
const RANGE_LIMIT: u32 = 100;
/// A prime, so that the hot keys are scattered over the key space.
const KEY_STRIDE: usize = 1_000_003;

pub enum KeyMix {
    /// Puts and gets of equally frequent keys.
    Uniform,
    /// Keys with Zipf frequencies, appends to several ascending sequences after them, and ranges.
    Peak { key_ranks: WeightedIndex<f64>, stream_count: usize, append_count: usize },
}

impl KeyMix {
    pub fn new_peak(key_count: usize, stream_count: usize) -> Self {
        let weights = (1..=key_count).map(|rank| (rank as f64).powf(-HOT_KEY_EXPONENT));
        let key_ranks = WeightedIndex::new(weights).expect("key_count is positive");
        Self::Peak { key_ranks, stream_count, append_count: 0 }
    }

    /// Returns one of the `key_count` preloaded keys.
    pub fn sample_key(&self, rng: &mut impl Rng, key_count: usize) -> Key {
        create_key(match self {
            Self::Uniform => rng.random_range(0..key_count),
            Self::Peak { key_ranks, .. } => rng.sample(key_ranks) * KEY_STRIDE % key_count,
        })
    }

    /// Returns a get of `key`, or a range that starts at it.
    pub fn sample_read(&self, rng: &mut impl Rng, key: Key) -> Read {
        match self {
            Self::Peak { .. } if rng.random_bool(RANGE_SHARE) => Read::Range {
                range: KeyRange { start: key.as_bytes().to_vec(), end: None },
                limit: RANGE_LIMIT,
            },
            _ => Read::Get(key),
        }
    }

    /// Returns `key`, or a new key to append.
    pub fn sample_written_key(&mut self, rng: &mut impl Rng, key: Key) -> Key {
        match self {
            Self::Peak { stream_count, append_count, .. } if rng.random_bool(APPEND_SHARE) => {
                *append_count += 1;
                create_append_key(rng.random_range(0..*stream_count), *append_count)
            }
            _ => key,
        }
    }
}

/// Returns a key after all those of [`create_key`], which ascends with `index` within its stream.
pub fn create_append_key(stream_index: usize, index: usize) -> Key {
    Key::new(create_key(0).namespace(), format!("log/{stream_index:02}/{index:010}"))
        .expect("the key is short")
}
