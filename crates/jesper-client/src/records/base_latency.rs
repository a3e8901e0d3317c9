//! Estimates the latency that a group's writes would have without queues, which slow disks or long paths raise.
//!
//! A client cannot tell those from a queue that many other clients keep full. The estimate therefore falls at once and
//! rises late, so that a lasting overload lengthens the queues only slowly (journal/overload.md).

use jesper_types::Timestamp;

/// The estimate rises to the lowest latency of a period in which every write exceeds it.
const PERIOD_US: u64 = 60_000_000;
/// A shorter period suffices if they all exceed it by this factor, which a window that limits its queue prevents.
const SHORT_PERIOD_US: u64 = 5_000_000;
const SHORT_PERIOD_FACTOR: u64 = 3;
/// Lower latencies count as this one.
const MIN_LATENCY_US: u64 = 500_000;

#[derive(Default)]
pub(super) struct BaseLatency {
    latency_us: Option<u64>,
    /// For each of the two periods, its start and its lowest latency.
    periods: [Option<(Timestamp, u64)>; 2],
}

impl BaseLatency {
    pub fn get_latency(&self) -> u64 {
        self.latency_us.unwrap_or(MIN_LATENCY_US)
    }

    pub fn record_latency(&mut self, now: Timestamp, latency_us: u64) {
        let latency_us = latency_us.max(MIN_LATENCY_US);
        let base_us = *self.latency_us.insert(self.latency_us.map_or(latency_us, |old| old.min(latency_us)));
        for (index, (duration, factor)) in
            [(PERIOD_US, 1), (SHORT_PERIOD_US, SHORT_PERIOD_FACTOR)].into_iter().enumerate()
        {
            let (started_at, min_us) = self.periods[index].unwrap_or((now, latency_us));
            self.periods[index] =
                (latency_us > factor * base_us).then_some((started_at, min_us.min(latency_us)));
            if let Some((_, min_us)) = self.periods[index].filter(|_| now >= started_at + duration) {
                *self = Self { latency_us: Some(min_us), ..Self::default() };
                return;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn estimate_falls_at_once_and_rises_after_a_minute_or_soon_after_a_large_step() {
        let mut base = BaseLatency::default();
        let samples =
            [(0, 100), (1, 1200), (60, 1100), (61, 1300), (62, 600), (63, 2000), (67, 1900), (68, 2100)];
        let estimates = samples.map(|(seconds, latency_ms)| {
            base.record_latency(seconds * 1_000_000, latency_ms * 1000);
            base.get_latency() / 1000
        });
        assert_eq!(estimates, [500, 500, 500, 1100, 600, 600, 600, 1900]);
    }
}
