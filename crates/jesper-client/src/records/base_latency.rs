//! Finds out whether a shard's slow writes wait in a queue, or for slow disks or links.
//!
//! Only a queue's latency grows with the writes in flight. Once two periods at the lowest limit are equally slow, the
//! limit therefore doubles each period for as long as the latency stays the same (journal/outages.md).

use super::window::MIN_LIMIT;

/// The periods at the lowest limit without a doubling, after a prompt write or a doubling that only lengthened a queue.
const BACKOFF_PERIOD_COUNT: u32 = 32;
/// A write within this time shows that neither disks nor links are slow.
const PROMPT_WRITE_US: u64 = 250_000;

#[derive(Clone, Copy, Default)]
pub(super) struct BaseLatency {
    /// The latency that no lower limit would reduce, or 0.
    pub latency_us: u64,
    /// A period is one limit's worth of saved writes.
    write_count: usize,
    total_us: u64,
    previous_mean_us: u64,
    skipped_period_count: u32,
}

impl BaseLatency {
    /// Records a saved write that was sent as the last of `in_flight_count`, and returns the new limit.
    pub fn record_write(&mut self, limit: usize, in_flight_count: usize, latency_us: u64) -> usize {
        // A write waits for between one and two fsyncs, so a shorter one shows that the disks are faster again.
        self.latency_us = self.latency_us.min(2 * latency_us);
        if latency_us < PROMPT_WRITE_US {
            (self.latency_us, self.skipped_period_count) = (0, BACKOFF_PERIOD_COUNT);
        }
        if (limit / 2 + 1..=limit).contains(&in_flight_count) {
            (self.write_count, self.total_us) = (self.write_count + 1, self.total_us + latency_us);
        }
        if self.write_count < limit { limit } else { self.finish_period(limit) }
    }

    fn finish_period(&mut self, limit: usize) -> usize {
        let mean_us = std::mem::take(&mut self.total_us) / std::mem::take(&mut self.write_count) as u64;
        let is_steady =
            std::mem::replace(&mut self.previous_mean_us, mean_us).abs_diff(mean_us) <= mean_us / 4;
        if limit == MIN_LIMIT {
            self.skipped_period_count = self.skipped_period_count.saturating_sub(1);
            self.latency_us = if is_steady && self.skipped_period_count == 0 { mean_us } else { 0 };
        }
        if self.latency_us == 0 {
            limit
        } else if mean_us <= self.latency_us * 3 / 2 {
            2 * limit
        } else if limit / 2 > MIN_LIMIT {
            limit / 2
        } else {
            (self.latency_us, self.skipped_period_count) = (0, BACKOFF_PERIOD_COUNT);
            MIN_LIMIT
        }
    }
}
