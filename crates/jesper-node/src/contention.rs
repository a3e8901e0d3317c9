//! Lengthens the interval between a shard's pipelined commits while the node waits for a CPU.
//!
//! A commit costs ten messages whatever its size. With a long round trip, a busy shard has several commits in
//! flight, and on a small machine those messages use most of the CPU (journal/scaling.md).

use std::time::{Duration, Instant};

use crate::batching::read_cpu_wait;

const MEASUREMENT_WINDOW: Duration = Duration::from_millis(500);
/// The interval grows while the thread spends more than this share of the time runnable without a CPU.
const TOLERATED_WAIT_SHARE: f64 = 0.12;
const INTERVAL_STEP: Duration = Duration::from_millis(10);
const MAX_COMMIT_INTERVAL: Duration = Duration::from_millis(90);

pub struct CommitPacer {
    window_started_at: Instant,
    cpu_wait: Duration,
    interval: Duration,
}

impl CommitPacer {
    pub fn new(now: Instant) -> Self {
        Self { window_started_at: now, cpu_wait: read_cpu_wait(), interval: Duration::ZERO }
    }

    /// Returns the least time between two commits of one shard that are in flight together.
    pub fn compute_commit_interval(&mut self, now: Instant) -> Duration {
        let elapsed = now - self.window_started_at;
        if elapsed >= MEASUREMENT_WINDOW {
            let next = Self::new(now);
            let wait_share = next.cpu_wait.saturating_sub(self.cpu_wait).div_duration_f64(elapsed);
            let interval = if wait_share > TOLERATED_WAIT_SHARE {
                (self.interval + 3 * INTERVAL_STEP).min(MAX_COMMIT_INTERVAL)
            } else {
                self.interval.saturating_sub(INTERVAL_STEP)
            };
            *self = Self { interval, ..next };
        }
        self.interval
    }
}
