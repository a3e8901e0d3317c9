//! Decides how long the event loop sleeps between iterations, so that input accumulates in the sockets.
//!
//! An iteration has fixed costs: a signature, an fsync, a wake-up and a system call per peer. A node that saturates its
//! own core forms large iterations by itself, but nodes that share cores only preempt each other. The interval therefore
//! grows while the thread waits for a CPU, and falls to zero when it does not (journal/main-job-performance.md).

use std::time::Duration;

use jesper_types::{PublicKey, Timestamp};

const MEASUREMENT_WINDOW: Duration = Duration::from_millis(100);
/// The interval grows while the thread spends more than this share of the time runnable without a CPU: the first on
/// a machine with idle time, where waits are short and harmless, and the second on a busy one.
const TOLERATED_WAIT_SHARES: [f64; 2] = [0.25, 0.02];
/// The machine's CPU utilizations at which the two shares apply.
const CPU_PERCENTS: [f64; 2] = [50.0, 80.0];
/// Beyond this interval, the first share grows in proportion, so that a brief wait causes no long iteration intervals.
const SHORT_ITERATION_INTERVAL: Duration = Duration::from_micros(750);
const MAX_IDLE_SHARE_FACTOR: f64 = 2.5;
const MAX_GROWTH_PER_WINDOW: f64 = 2.0;
const MAX_DECAY_PER_WINDOW: f64 = 0.85;
/// Lets multiplicative growth start from a zero interval, and decay reach it.
const INTERVAL_OFFSET: Duration = Duration::from_micros(500);
/// The interval that a slight CPU contention causes. Longer ones need more, because they add to every latency.
pub const CONTENDED_ITERATION_INTERVAL: Duration = Duration::from_millis(12);
const MAX_ITERATION_INTERVAL: Duration = Duration::from_millis(20);
const ITERATIONS_PER_COMMIT: u32 = 8;
/// Beyond [`CONTENDED_ITERATION_INTERVAL`], the tolerated wait share grows with this power of the interval.
const WAIT_SHARE_EXPONENT: i32 = 3;
/// The allowed interval rises from zero to its maximum between these event rates per second.
const EVENT_RATES: [f64; 2] = [300.0, 1920.0];
/// Sleeping gathers nothing from one sequential client and the members of its shard, which are fewer senders.
const MIN_SENDER_COUNT: u32 = 8;
/// Above this mean size, the cost per byte outweighs the cost per iteration.
const MAX_BYTES_PER_EVENT: u64 = 16 << 10;

pub struct BatchPacer {
    /// False on a machine with one core, where the thread waits only for the node's other threads.
    is_enabled: bool,
    window_started_at: Timestamp,
    event_count: u64,
    /// One bit per sender, chosen by its key. Collisions only underestimate the count.
    sender_bits: u128,
    /// At the start of the window. A quiet node does not read them.
    totals: Option<Totals>,
    iteration_interval: Duration,
}

/// Cumulative figures of the event loop's thread.
#[derive(Clone, Copy, Default)]
pub struct Totals {
    pub cpu_wait: Duration,
    pub network_bytes: u64,
}

impl BatchPacer {
    pub fn new(now: Timestamp, core_count: usize) -> Self {
        Self {
            is_enabled: core_count > 1,
            window_started_at: now,
            event_count: 0,
            sender_bits: 0,
            totals: None,
            iteration_interval: Duration::ZERO,
        }
    }

    pub fn record_event(&mut self, sender: &PublicKey) {
        self.event_count += 1;
        self.sender_bits |= 1 << (sender.0[0] % 128);
    }

    /// Returns the least time from the start of this iteration, `now`, to the start of the next one.
    pub fn compute_iteration_interval(
        &mut self,
        now: Timestamp,
        cpu_percent: u8,
        read_totals: impl FnOnce() -> Totals,
    ) -> Duration {
        let elapsed = Duration::from_micros(now - self.window_started_at);
        if !self.is_enabled || elapsed < MEASUREMENT_WINDOW {
            return self.iteration_interval;
        }
        let event_rate = self.event_count as f64 / elapsed.as_secs_f64();
        let load = interpolate_linearly(event_rate, EVENT_RATES, [0.0, 1.0]);
        let totals = (load > 0.0 && self.sender_bits.count_ones() >= MIN_SENDER_COUNT).then(read_totals);
        let mut iteration_interval = Duration::ZERO;
        if let Some((first, last)) = self.totals.zip(totals)
            && last.network_bytes - first.network_bytes <= self.event_count * MAX_BYTES_PER_EVENT
        {
            let wait_share = last.cpu_wait.saturating_sub(first.cpu_wait).div_duration_f64(elapsed);
            let [idle_share, busy_share] = TOLERATED_WAIT_SHARES;
            let idle_share = idle_share
                * self
                    .iteration_interval
                    .div_duration_f64(SHORT_ITERATION_INTERVAL)
                    .clamp(1.0, MAX_IDLE_SHARE_FACTOR);
            let tolerated_share =
                interpolate_linearly(cpu_percent.into(), CPU_PERCENTS, [idle_share, busy_share]);
            let excess = self.iteration_interval.div_duration_f64(CONTENDED_ITERATION_INTERVAL).max(1.0);
            let tolerated_share = tolerated_share * excess.powi(WAIT_SHARE_EXPONENT);
            let factor =
                (wait_share / tolerated_share).sqrt().clamp(MAX_DECAY_PER_WINDOW, MAX_GROWTH_PER_WINDOW);
            let scaled =
                (self.iteration_interval + INTERVAL_OFFSET).mul_f64(factor).saturating_sub(INTERVAL_OFFSET);
            iteration_interval = scaled.min(MAX_ITERATION_INTERVAL.mul_f64(load));
        }
        *self = Self {
            window_started_at: now,
            event_count: 0,
            sender_bits: 0,
            totals,
            iteration_interval,
            ..*self
        };
        iteration_interval
    }
}

/// Returns the least time between the commits of a node whose iterations are `iteration_interval` apart.
pub fn compute_commit_interval(iteration_interval: Duration) -> Duration {
    iteration_interval.min(CONTENDED_ITERATION_INTERVAL) * ITERATIONS_PER_COMMIT
}

/// Maps `input` linearly from the range `inputs`, to which it is clamped, to the range `outputs`.
fn interpolate_linearly(input: f64, inputs: [f64; 2], outputs: [f64; 2]) -> f64 {
    outputs[0] + (outputs[1] - outputs[0]) * ((input - inputs[0]) / (inputs[1] - inputs[0])).clamp(0.0, 1.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn machine_with_one_core_adds_no_delay() {
        for (core_count, expected) in [(1, Duration::ZERO), (2, MAX_ITERATION_INTERVAL)] {
            let mut pacer = BatchPacer::new(0, core_count);
            for elapsed in (1..30).map(|index| MEASUREMENT_WINDOW * index) {
                (0..=u8::MAX).for_each(|byte| pacer.record_event(&PublicKey([byte; 32])));
                let totals = Totals { cpu_wait: elapsed / 2, network_bytes: 0 };
                pacer.compute_iteration_interval(elapsed.as_micros() as u64, 100, || totals);
            }
            assert_eq!(pacer.iteration_interval, expected, "core_count {core_count}");
        }
    }

    #[test]
    fn only_frequent_small_events_from_many_senders_on_a_contended_cpu_add_delay() {
        let (mut now, mut totals) = (0, Totals::default());
        let mut pacer = BatchPacer::new(now, 2);
        let mut run_windows =
            |event_count: u64, sender_count: u64, event_bytes: u64, cpu_wait_ms: u64, cpu_percent: u8| {
                for _ in 0..30 {
                    (0..event_count)
                        .for_each(|index| pacer.record_event(&PublicKey([(index % sender_count) as u8; 32])));
                    now += MEASUREMENT_WINDOW.as_micros() as u64;
                    totals.cpu_wait += Duration::from_millis(cpu_wait_ms);
                    totals.network_bytes += event_count * event_bytes;
                    pacer.compute_iteration_interval(now, cpu_percent, || totals);
                }
                pacer.iteration_interval
            };
        for (events, senders, bytes, wait_ms, cpu_percent) in [
            (20, 20, 100, 9, 90),
            (1000, 6, 100, 9, 90),
            (1000, 50, 1 << 20, 9, 90),
            (1000, 50, 100, 1, 90),
            (1000, 50, 100, 9, 50),
        ] {
            assert_eq!(run_windows(1000, 50, 100, 20, 90), MAX_ITERATION_INTERVAL);
            assert_eq!(run_windows(events, senders, bytes, wait_ms, cpu_percent), Duration::ZERO);
        }
        assert_eq!(run_windows(1000, 50, 100, 5, 90).as_millis(), 16);
        assert_eq!(run_windows(1000, 50, 100, 25, 65).as_millis(), 1);
    }
}
