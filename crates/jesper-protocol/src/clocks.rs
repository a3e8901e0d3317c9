//! The wall clocks of other labs, from their summaries and reports. No single clock, not even this node's,
//! decides whether a request id has a plausible time.

use std::collections::BTreeMap;

use jesper_types::{LabId, MAX_CLOCK_SKEW_US, REQUEST_ID_RETENTION_US, RequestId, Timestamp, wire::Refusal};

use crate::SECOND;

const MAX_SAMPLE_AGE_ROUNDS: usize = 30;
const SAMPLE_RENEWAL_ROUNDS: usize = MAX_SAMPLE_AGE_ROUNDS / 2;
pub(crate) const MIN_SAMPLE_COUNT: usize = 2;

/// Per other lab, its latest reported time with the number of gossip rounds since then.
#[derive(Default)]
pub(crate) struct PeerClocks(BTreeMap<LabId, (Timestamp, usize)>);

impl PeerClocks {
    pub fn add_sample(&mut self, lab: LabId, time: Timestamp) {
        self.0.insert(lab, (time, 0));
    }

    /// Refuses an `id` that would give a record a wrong time, or need a long search for an earlier attempt.
    /// At-most-once execution does not depend on this check.
    pub fn check_request_id(
        &self,
        id: RequestId,
        now: Timestamp,
        head_timestamp: Timestamp,
    ) -> Result<(), Refusal> {
        if !self.is_confirmed(now, |time| id.created_at.saturating_sub(time) <= MAX_CLOCK_SKEW_US) {
            return Err(Refusal::Invalid(format!(
                "the client's clock is more than {} s ahead of the pool's clocks",
                MAX_CLOCK_SKEW_US / SECOND
            )));
        }
        let is_retained = |time: Timestamp| time.saturating_sub(id.created_at) <= REQUEST_ID_RETENTION_US;
        if !is_retained(head_timestamp) && !self.is_confirmed(now, is_retained) {
            return Err(Refusal::OutcomeUnknown(
                "the request id is older than the retained ids; check the client's clock".into(),
            ));
        }
        Ok(())
    }

    /// Returns whether too few samples would remain unless this node requests more in the gossip round `round`.
    pub fn needs_samples(&self, round: usize) -> bool {
        let recent_count = self.0.values().filter(|(_, age)| *age < SAMPLE_RENEWAL_ROUNDS).count();
        round >= SAMPLE_RENEWAL_ROUNDS && recent_count < MIN_SAMPLE_COUNT
    }

    pub fn advance_round(&mut self) {
        self.0.retain(|_, (_, age)| {
            *age += 1;
            *age <= MAX_SAMPLE_AGE_ROUNDS
        });
    }

    /// Returns whether the clocks of two labs satisfy `predicate`, or the local one while fewer than three are known.
    fn is_confirmed(&self, now: Timestamp, predicate: impl Fn(Timestamp) -> bool) -> bool {
        if self.0.len() < MIN_SAMPLE_COUNT {
            return predicate(now);
        }
        let times = std::iter::once(now).chain(self.0.values().map(|(time, _)| *time));
        times.filter(|time| predicate(*time)).nth(1).is_some()
    }
}
