//! Decides how long the event loop sleeps between rounds, so that input accumulates in the sockets.
//!
//! A round has fixed costs: a signature, an fsync, a wake-up and a system call per peer. A node that receives
//! many events from many senders therefore runs fewer, larger rounds. A quiet node never sleeps, and neither
//! does one that serves a single sequential client, whose next request cannot arrive before the reply.

use std::time::{Duration, Instant};

use jesper_types::PublicKey;

const MEASUREMENT_WINDOW: Duration = Duration::from_millis(100);
/// One client and the other members of its shard are fewer senders than this.
const MIN_SENDER_COUNT: u32 = 8;
/// The round interval grows linearly from zero to its maximum between these event rates per second.
const MIN_EVENT_RATE: f64 = 500.0;
const FULL_EVENT_RATE: f64 = 2500.0;
const MAX_ROUND_INTERVAL: Duration = Duration::from_millis(5);

pub struct BatchPacer {
    window_started_at: Instant,
    event_count: u32,
    /// One bit per sender, chosen by its key. Collisions only underestimate the count.
    sender_bits: u128,
    round_interval: Duration,
}

impl BatchPacer {
    pub fn new(now: Instant) -> Self {
        Self { window_started_at: now, event_count: 0, sender_bits: 0, round_interval: Duration::ZERO }
    }

    pub fn record_event(&mut self, sender: &PublicKey) {
        self.event_count += 1;
        self.sender_bits |= 1 << (sender.0[0] % 128);
    }

    /// Returns the least time from the start of this round, `now`, to the start of the next one.
    pub fn compute_round_interval(&mut self, now: Instant) -> Duration {
        let elapsed = now - self.window_started_at;
        if elapsed >= MEASUREMENT_WINDOW {
            let event_rate = f64::from(self.event_count) / elapsed.as_secs_f64();
            let load = ((event_rate - MIN_EVENT_RATE) / (FULL_EVENT_RATE - MIN_EVENT_RATE)).clamp(0.0, 1.0);
            let load = if self.sender_bits.count_ones() < MIN_SENDER_COUNT { 0.0 } else { load };
            *self = Self { round_interval: MAX_ROUND_INTERVAL.mul_f64(load), ..Self::new(now) };
        }
        self.round_interval
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_frequent_events_from_many_senders_add_delay() {
        let mut now = Instant::now();
        let mut pacer = BatchPacer::new(now);
        let mut run_window = |event_count: u32, sender_count: u32| {
            (0..event_count)
                .for_each(|index| pacer.record_event(&PublicKey([(index % sender_count) as u8; 32])));
            now += MEASUREMENT_WINDOW;
            pacer.compute_round_interval(now)
        };
        assert_eq!(run_window(1000, 50), MAX_ROUND_INTERVAL);
        assert_eq!(run_window(20, 20), Duration::ZERO);
        assert_eq!(run_window(1000, 6), Duration::ZERO);
    }
}
