//! Congestion control for all operations of one lab in one process.
//!
//! The signal is the queueing delay of each read's first vote, which one or two slow members cannot raise. Reads,
//! writes and tasks wait in one queue, so an overloaded pool sheds an equal share of each (journal/overload.md).

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use jesper_types::Timestamp;
use parking_lot::Mutex;

use super::{
    Environment, RecordClient,
    window::{MAX_LIMIT, Permit, Window},
};
use crate::{Error, NodeOutcome, NodeOutcomes, Result};

/// The limit falls while the mean delay is above this, and rises while it is below.
const TARGET_DELAY_US: u64 = 150_000;
/// A light client is not the cause of an overload, so it keeps this many operations in flight.
const MIN_LIMIT: usize = 256;
const ADJUSTMENT_INTERVAL_US: u64 = 250_000;
/// The factor per adjustment without any delay. Twice the target delay divides the limit by it.
const MAX_GROWTH_FACTOR: f64 = 1.2;
/// An interval with fewer samples counts as one without delay.
const MIN_SAMPLE_COUNT: u64 = 8;
/// A shorter congestion is a pause of this process or of its network, and sets no limit.
const MIN_CONGESTED_INTERVALS: u32 = 4;

pub(super) struct PoolWindow {
    pub window: Window,
    interval: Mutex<Interval>,
    reset_at: AtomicU64,
}

#[derive(Default)]
struct Interval {
    started_at: Timestamp,
    sample_count: u64,
    total_delay_us: u64,
    /// The number of consecutive congested intervals before this one.
    congested_count: u32,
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
        let permit = pool_window.window.acquire_permit(self.environment(), deadline, adjust_limit).await;
        permit
            .map_err(|_| Error::Unavailable(NodeOutcomes(vec![("the pool".into(), NodeOutcome::Backlogged)])))
    }
}

impl PoolWindow {
    /// Returns the time before which no round trip counts as the one without queueing.
    pub fn get_reset_time(&self) -> Timestamp {
        self.reset_at.load(Relaxed)
    }

    pub fn record_delay(&self, now: Timestamp, delay_us: u64) {
        self.window.record_success(now);
        let mut interval = self.interval.lock();
        self.adjust_limit(&mut interval, now);
        interval.sample_count += 1;
        interval.total_delay_us += delay_us.min(2 * TARGET_DELAY_US);
    }

    fn adjust_limit(&self, interval: &mut Interval, now: Timestamp) {
        if now < interval.started_at + ADJUSTMENT_INTERVAL_US {
            return;
        }
        let relative_delay = match interval.sample_count {
            count @ MIN_SAMPLE_COUNT.. => interval.total_delay_us as f64 / (count * TARGET_DELAY_US) as f64,
            _ => 0.0,
        };
        let congested_count =
            if relative_delay > 1.0 { interval.congested_count.saturating_add(1) } else { 0 };
        *interval = Interval { started_at: now, congested_count, ..Interval::default() };
        let scale_count =
            |count: usize| (count as f64 * MAX_GROWTH_FACTOR.powf(1.0 - relative_delay)).round() as usize;
        if congested_count == 0 {
            self.window.update_limit(|limit, _| scale_count(limit));
        } else if congested_count > MIN_CONGESTED_INTERVALS && self.window.get_limit() == MIN_LIMIT {
            // A delay that persists at the lowest limit comes from a longer network path or from other traffic.
            self.reset_at.store(now, Relaxed);
        } else if congested_count >= MIN_CONGESTED_INTERVALS || self.window.has_waiters() {
            self.window.update_limit(|limit, in_flight_count| {
                scale_count(limit.min(in_flight_count)).max(MIN_LIMIT)
            });
        }
    }
}

impl Default for PoolWindow {
    fn default() -> Self {
        Self { window: Window::new(MAX_LIMIT), interval: Mutex::default(), reset_at: AtomicU64::new(0) }
    }
}
