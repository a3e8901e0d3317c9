//! Estimates how long a connection's datagrams wait in queues, so that a late one does not count as lost.
//!
//! A false loss moves the connection to TCP, which takes more packets and so lengthens the queues that caused it
//! (journal/congestion-collapse.md). Most connections carry too few datagrams to see a queue grow, so they also follow
//! the mean of their endpoint's connections.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use tokio::time::Instant;

/// A longer handshake has measured a busy node, not its distance.
const MAX_ROUND_TRIP: Duration = Duration::from_millis(400);
const PEAK_HALF_LIFE: Duration = Duration::from_secs(4);
const PEAK_FACTOR: u32 = 2;
const MEAN_FACTOR: u32 = 4;
/// The weight of one sample in the mean is the inverse of this.
const MEAN_SAMPLE_COUNT: u64 = 32;
/// Bounds the effect of one remote endpoint on the connections to others.
const MAX_MEAN_SAMPLE: Duration = Duration::from_millis(250);
/// The fixed margin of the timeout covers this much.
const ORDINARY_DELAY: Duration = Duration::from_millis(20);
pub(crate) const MAX_ALLOWANCE: Duration = Duration::from_millis(1500);

/// The smoothed queueing delay of all connections of one endpoint, in microseconds.
#[derive(Default)]
pub(crate) struct MeanDelay(AtomicU64);

pub(crate) struct QueueingDelay {
    /// The lowest round trip.
    round_trip: Duration,
    peak: Duration,
    peak_at: Instant,
    mean: Arc<MeanDelay>,
}

impl QueueingDelay {
    pub fn new(now: Instant, round_trip: Duration, mean: Arc<MeanDelay>) -> Self {
        Self { round_trip: round_trip.min(MAX_ROUND_TRIP), peak: Duration::ZERO, peak_at: now, mean }
    }

    pub fn get_round_trip(&self) -> Duration {
        self.round_trip
    }

    /// Returns the time by which a round trip can be expected to exceed the lowest one.
    pub fn compute_allowance(&self, now: Instant) -> Duration {
        let mean = Duration::from_micros(self.mean.0.load(Relaxed));
        let allowance = (PEAK_FACTOR * self.compute_peak(now)).max(MEAN_FACTOR * mean);
        allowance.saturating_sub(ORDINARY_DELAY).min(MAX_ALLOWANCE)
    }

    pub fn record_round_trip(&mut self, now: Instant, round_trip: Duration) {
        self.round_trip = self.round_trip.min(round_trip);
        let delay = round_trip - self.round_trip;
        (self.peak, self.peak_at) = (self.compute_peak(now).max(delay.min(MAX_ALLOWANCE)), now);
        let total = (MEAN_SAMPLE_COUNT - 1) * self.mean.0.load(Relaxed);
        self.mean
            .0
            .store((total + delay.min(MAX_MEAN_SAMPLE).as_micros() as u64) / MEAN_SAMPLE_COUNT, Relaxed);
    }

    fn compute_peak(&self, now: Instant) -> Duration {
        self.peak.mul_f64((-(now - self.peak_at).div_duration_f64(PEAK_HALF_LIFE)).exp2())
    }
}
