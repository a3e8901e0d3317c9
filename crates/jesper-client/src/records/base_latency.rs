//! Estimates the latency that a group's writes would have without queues, which slow disks or long paths raise.
//!
//! A client cannot tell those from a queue that many other clients keep full. All of them see such a queue and lower their
//! limits, so the estimate rises only to a latency that persists at a low limit (journal/busy-owner.md).

use jesper_types::Timestamp;

/// The estimate rises to the lowest latency of a period in which every write has a low limit, and exceeds the estimate
/// by the following factor.
const PERIOD_US: u64 = 4_000_000;
const MIN_RISE_FACTOR: u64 = 3;
/// Lower latencies count as this one.
const MIN_LATENCY_US: u64 = 500_000;

#[derive(Clone, Copy, Default)]
pub(super) struct BaseLatency {
    latency_us: Option<u64>,
    /// Its start and its lowest latency.
    period: Option<(Timestamp, u64)>,
}

impl BaseLatency {
    pub fn get_latency(&self) -> u64 {
        self.latency_us.unwrap_or(MIN_LATENCY_US)
    }

    /// Returns whether the estimate has risen.
    pub fn record_latency(&mut self, now: Timestamp, latency_us: u64, has_low_limit: bool) -> bool {
        let latency_us = latency_us.max(MIN_LATENCY_US);
        let base_us = *self.latency_us.insert(self.latency_us.map_or(latency_us, |old| old.min(latency_us)));
        let (started_at, min_us) = self.period.unwrap_or((now, latency_us));
        let is_high = has_low_limit && latency_us > MIN_RISE_FACTOR * base_us;
        self.period = is_high.then_some((started_at, min_us.min(latency_us)));
        let Some((_, min_us)) = self.period.take_if(|_| now >= started_at + PERIOD_US) else { return false };
        self.latency_us = Some(min_us);
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn estimate_falls_at_once_and_rises_only_after_a_large_step() {
        let mut base = BaseLatency::default();
        let samples =
            [(0, 100), (1, 1200), (60, 1100), (61, 1300), (63, 2000), (66, 1900), (68, 2100), (69, 600)];
        let estimates = samples.map(|(seconds, latency_ms)| {
            base.record_latency(seconds * 1_000_000, latency_ms * 1000, true);
            base.get_latency() / 1000
        });
        assert_eq!(estimates, [500, 500, 500, 500, 500, 500, 1900, 600]);
    }
}
