//! The clocks of other labs, from their summaries. They expose a local clock that is far ahead.

use std::collections::BTreeMap;

use jesper_types::{LabId, Timestamp};

const MAX_SAMPLE_AGE_ROUNDS: usize = 30;

/// Per lab, its latest reported time with the round in which that arrived.
#[derive(Default)]
pub(crate) struct PeerClocks(BTreeMap<LabId, (Timestamp, usize)>);

impl PeerClocks {
    /// Returns whether all labs have reported less than `time`. A single lab may lie, so it does not count.
    pub fn are_all_before(&self, time: Timestamp) -> bool {
        self.0.len() > 1 && self.0.values().all(|(reported, _)| *reported < time)
    }

    pub(super) fn add_sample(&mut self, lab: LabId, time: Timestamp, round: usize) {
        self.0.insert(lab, (time, round));
    }

    pub(super) fn remove_old_samples(&mut self, round: usize) {
        self.0.retain(|_, (_, sample_round)| round - *sample_round <= MAX_SAMPLE_AGE_ROUNDS);
    }
}
