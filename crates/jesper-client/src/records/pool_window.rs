//! Congestion control for all operations of one lab in one process.
//!
//! The signal is the median queueing delay of the reads' votes, so a minority of saturated machines sets no limit.
//! Reads, writes and tasks wait in one queue, so an overloaded pool sheds an equal share of each (journal/overload.md).

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use jesper_types::Timestamp;
use parking_lot::Mutex;

use super::{
    Environment, RecordClient,
    window::{MAX_LIMIT, Permit, Window},
};
use crate::{Error, NodeOutcome, NodeOutcomes, Result};

/// The limit falls while the median delay is above this, and rises while it is below.
const TARGET_DELAY_US: u64 = 150_000;
/// A light client is not the cause of an overload, so it keeps this many operations in flight.
const MIN_LIMIT: usize = 16;
/// The factor per adjustment without any delay. Twice the target delay divides the limit by it.
const MAX_GROWTH_FACTOR: f64 = 1.4;
/// Each adjustment adds this, so that the limits of all busy clients converge.
const ADDITIVE_INCREASE: usize = 4;
/// A longer delay counts as this one.
const MAX_DELAY_US: u64 = 3 * TARGET_DELAY_US;
/// A process that is late by less than this may only lack a CPU at times, which fewer operations would not change.
/// A queue of its own grows beyond it.
const MAX_PAUSE_US: u64 = 1_000_000;
/// An interval ends after the first of these times if it has [`MIN_SAMPLE_COUNT`] samples. Otherwise it ends after the
/// second, and counts as one without delay.
const MIN_INTERVAL_US: u64 = 250_000;
const MAX_INTERVAL_US: u64 = 1_000_000;
const MIN_SAMPLE_COUNT: usize = 4;
/// A shorter congestion is a pause of this process or of its network, and sets no limit.
const MIN_CONGESTED_INTERVALS: u32 = 2;
/// A delay comes from a longer network path if every vote has it for the first number of intervals, or if it lasts for the second.
const MAX_UNIFORM_INTERVALS: u32 = 12;
const MAX_CONGESTED_INTERVALS: u32 = 240;

pub(super) struct PoolWindow {
    pub window: Window,
    interval: Mutex<Interval>,
    reset_at: AtomicU64,
}

#[derive(Default)]
struct Interval {
    started_at: Timestamp,
    delays_us: Vec<u64>,
    /// The number of consecutive congested intervals before this one.
    congested_count: u32,
    /// The number of those since the last vote that had less than half of the target delay.
    uniform_count: u32,
}

impl<E: Environment> RecordClient<E> {
    /// Waits until an overloaded pool can take one more operation of this process, or refuses it. Reads and writes
    /// do this themselves. The operation counts as in flight until the permit is dropped.
    pub async fn admit_operation(&self) -> Result<Permit<'_>> {
        self.acquire_pool_permit(&mut self.compute_deadline()).await
    }

    pub(super) async fn acquire_pool_permit(&self, deadline: &mut Timestamp) -> Result<Permit<'_>> {
        let pool_window = &self.view().pool_window;
        // Operations that wait for a failed shard yield no samples, and the limit must still rise.
        let adjust_limit = |now| {
            pool_window.adjust_limit(&mut pool_window.interval.lock(), now);
            false
        };
        let permit = pool_window
            .window
            .acquire_permit(self.environment(), self.get_timeout_us(), deadline, adjust_limit)
            .await;
        permit
            .map_err(|_| Error::Unavailable(NodeOutcomes(vec![("the pool".into(), NodeOutcome::Backlogged)])))
    }
}

impl PoolWindow {
    /// Returns the time before which no round trip counts as the one without queueing.
    pub fn get_reset_time(&self) -> Timestamp {
        self.reset_at.load(Relaxed)
    }

    /// `is_late` means that `delay_us` includes a delay of this process.
    pub fn record_delay(&self, now: Timestamp, delay_us: u64, is_late: bool) {
        self.window.record_success(now);
        let mut interval = self.interval.lock();
        self.adjust_limit(&mut interval, now);
        if is_late && delay_us < MAX_PAUSE_US {
            return;
        }
        if delay_us < TARGET_DELAY_US / 2 {
            interval.uniform_count = 0;
        }
        interval.delays_us.push(delay_us.min(MAX_DELAY_US));
    }

    fn adjust_limit(&self, interval: &mut Interval, now: Timestamp) {
        let sample_count = interval.delays_us.len();
        let has_samples = sample_count >= MIN_SAMPLE_COUNT;
        if now < interval.started_at + if has_samples { MIN_INTERVAL_US } else { MAX_INTERVAL_US } {
            return;
        }
        let delay_us =
            if has_samples { *interval.delays_us.select_nth_unstable(sample_count / 2).1 } else { 0 };
        let relative_delay = delay_us as f64 / TARGET_DELAY_US as f64;
        let [congested_count, uniform_count] = [interval.congested_count, interval.uniform_count]
            .map(|count| if relative_delay > 1.0 { count + 1 } else { 0 });
        *interval = Interval { started_at: now, congested_count, uniform_count, ..Interval::default() };
        let scale_count = |count: usize| {
            (count as f64 * MAX_GROWTH_FACTOR.powf(1.0 - relative_delay)).round() as usize + ADDITIVE_INCREASE
        };
        if congested_count == 0 {
            self.window.update_limit(|limit, _| scale_count(limit));
        } else if uniform_count > MAX_UNIFORM_INTERVALS || congested_count > MAX_CONGESTED_INTERVALS {
            (interval.congested_count, interval.uniform_count) = (0, 0);
            self.reset_at.store(now, Relaxed);
        } else if congested_count >= MIN_CONGESTED_INTERVALS || self.window.has_waiters() {
            // The operations in flight have caused the delay, also while they exceed an earlier limit.
            self.window.update_limit(|limit, in_flight_count| {
                scale_count(in_flight_count).min(limit + ADDITIVE_INCREASE).max(MIN_LIMIT)
            });
        }
    }
}

impl Default for PoolWindow {
    fn default() -> Self {
        Self { window: Window::new(MAX_LIMIT), interval: Mutex::default(), reset_at: 0.into() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_majority_of_delayed_votes_sets_a_limit() {
        for (delayed_count, expected_limit) in [(4, MAX_LIMIT), (6, MIN_LIMIT)] {
            let pool_window = PoolWindow::default();
            for index in 0..1000 {
                let delay_us = if index % 10 < delayed_count { 2_000_000 } else { 50_000 };
                pool_window.record_delay(index * 5000, delay_us, false);
            }
            assert_eq!(pool_window.window.get_limit(), expected_limit);
        }
    }
}
