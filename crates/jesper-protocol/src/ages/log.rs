//! When a node first knew each of a shard's commits as certified, in logarithmic space.
//!
//! Every operation can only lower the age that the log reports for a commit below its true age.

use borsh::{BorshDeserialize, BorshSerialize};
use jesper_types::Counter;

use crate::message::AgeSample;

/// Downsampling lowers a commit's age by at most that age divided by this.
const PRECISION_DIVISOR: u64 = 32;

/// Microseconds of a node's uptime. It is negative for a commit that peers have held for longer.
pub(super) type Uptime = i64;

/// Samples of the certified counter. Times and counters both ascend.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct AgeLog(Vec<(Uptime, Counter)>);

impl AgeLog {
    /// Records that `counter` is certified at `now`. Returns whether the log has changed.
    pub fn record_counter(&mut self, now: Uptime, counter: Counter) -> bool {
        let is_new = self.push_sample(now, counter);
        if is_new {
            self.reduce_samples(now);
        }
        is_new
    }

    /// Returns the highest counter that has been certified for at least `min_age`.
    pub fn find_counter(&self, now: Uptime, min_age: u64) -> Option<Counter> {
        let cutoff = now.checked_sub_unsigned(min_age)?;
        self.0[..self.0.partition_point(|(time, _)| *time <= cutoff)].last().map(|(_, counter)| *counter)
    }

    pub fn list_samples(&self, now: Uptime) -> Vec<AgeSample> {
        self.0.iter().map(|&(time, counter)| AgeSample { age: compute_age(now, time), counter }).collect()
    }

    /// Raises the age of each commit to the highest one that `min_report_count` of `reports` reach.
    pub fn merge_reports(&mut self, now: Uptime, reports: &[&[AgeSample]], min_report_count: usize) {
        let own = std::mem::take(&mut self.0).into_iter().map(|(time, counter)| (time, counter, None));
        let reported = reports.iter().enumerate().flat_map(|(index, samples)| {
            samples
                .iter()
                .map(move |sample| (now.saturating_sub_unsigned(sample.age), sample.counter, Some(index)))
        });
        let mut samples = Vec::from_iter(own.chain(reported));
        samples.sort_unstable();
        let mut reported_counters = vec![None; reports.len()];
        for (time, counter, report_index) in samples {
            let confirmed = match report_index {
                None => Some(counter),
                Some(index) => {
                    reported_counters[index] = reported_counters[index].max(Some(counter));
                    Counter::select_attested(&reported_counters, min_report_count)
                }
            };
            if let Some(counter) = confirmed {
                self.push_sample(time, counter);
            }
        }
        self.reduce_samples(now);
    }

    /// Returns the log of a successor. A forced seal can have discarded commits above its `base`.
    pub fn derive_successor(&self, base: Counter) -> Self {
        Self(self.0.iter().copied().take_while(|(_, counter)| *counter <= base).collect())
    }

    fn push_sample(&mut self, time: Uptime, counter: Counter) -> bool {
        let is_new = self.0.last().is_none_or(|(_, last)| *last < counter);
        if is_new {
            self.0.push((time, counter));
        }
        is_new
    }

    /// Removes samples whose neighbours are close for their age. Their commits take the next sample's time.
    fn reduce_samples(&mut self, now: Uptime) {
        let mut kept_count = 0;
        for index in 0..self.0.len() {
            let sample = self.0[index];
            let max_gap = compute_age(now, sample.0) / PRECISION_DIVISOR;
            if kept_count < 2 || compute_age(sample.0, self.0[kept_count - 2].0) > max_gap {
                kept_count += 1;
            }
            self.0[kept_count - 1] = sample;
        }
        self.0.truncate(kept_count);
    }
}

pub(super) fn compute_age(now: Uptime, time: Uptime) -> u64 {
    now.saturating_sub(time).try_into().unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use jesper_types::{Term, encode};

    use super::*;
    use crate::SECOND;

    fn create_counter(sequence: u64) -> Counter {
        Counter { term: Term { number: 1, nonce: 2 }, sequence }
    }

    #[test]
    fn ages_are_never_too_high_and_at_most_one_part_in_32_too_low() {
        let (mut log, mut now, mut times) = (AgeLog::default(), 0, Vec::new());
        // Ten years with a commit every hour, and then six hours with one every second.
        for (commit_count, interval) in [(87_600, 3600 * SECOND), (21_600, SECOND)] {
            for _ in 0..commit_count {
                now += interval as Uptime;
                log.record_counter(now, create_counter(times.len() as u64));
                times.push(now);
            }
        }
        assert!(log.0.len() < 1000, "the log has {} samples", log.0.len());
        for (sequence, time) in (0..).zip(times) {
            let (age, counter) = (compute_age(now, time), Some(create_counter(sequence)));
            assert!(log.find_counter(now, age + 1) < counter);
            assert!(log.find_counter(now, age - age / PRECISION_DIVISOR) >= counter);
        }
        assert_eq!(log.find_counter(now, u64::MAX), None);
    }

    #[test]
    fn two_false_reports_neither_raise_nor_lower_an_age() {
        let create_sample = |age, sequence| AgeSample { age, counter: create_counter(sequence) };
        let honest = [create_sample(900, 1), create_sample(500, 2)];
        for false_report in [vec![create_sample(0, 0), create_sample(u64::MAX, u64::MAX)], Vec::new()] {
            let mut log = AgeLog::default();
            log.record_counter(0, create_counter(3));
            log.merge_reports(10, &[&false_report, &honest, &false_report, &honest, &honest], 3);
            assert_eq!(log.list_samples(10), [honest[0], honest[1], create_sample(10, 3)]);
        }
    }

    #[test]
    fn a_successor_has_no_age_for_counters_above_its_base() {
        let log = AgeLog(vec![(1, create_counter(4)), (2, create_counter(9))]);
        assert_eq!(log.derive_successor(create_counter(6)).find_counter(5, 0), Some(create_counter(4)));
    }

    #[test]
    fn the_stored_encoding_is_stable() {
        let fields = [-5i64, 1, 2, 3].map(i64::to_le_bytes);
        let expected = [[1, 0, 0, 0].as_slice(), fields.as_flattened()].concat();
        assert_eq!(encode(&AgeLog(vec![(-5, create_counter(3))])), expected);
    }
}
