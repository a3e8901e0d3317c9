//! Congestion control for the writes of one process to one shard.

use std::ops::Deref;

use parking_lot::Mutex;

use super::{
    base_latency::BaseLatency,
    window::{MAX_LIMIT, Window},
};

/// A write that is saved within this time raises the limit by one.
const FAST_WRITE_US: u64 = 500_000;
/// A write that is in flight for longer lowers the limit to what the shard then saved in [`FAST_WRITE_US`].
/// A [`BaseLatency`] extends both of these times.
const SLOW_WRITE_US: u64 = 1_000_000;

/// There is no limit until a write is slow or is refused for overload.
pub(super) struct WriteWindow {
    window: Window,
    base_latency: Mutex<BaseLatency>,
}

impl WriteWindow {
    /// A successor starts with the limit of `ancestor`, because it starts with the same writer.
    pub fn new(ancestor: Option<&Self>) -> Self {
        Self {
            window: Window::new(ancestor.map_or(MAX_LIMIT, |window| window.get_limit())),
            base_latency: ancestor.map(|window| *window.base_latency.lock()).unwrap_or_default().into(),
        }
    }

    /// Adjusts the limit for a write that was sent as the last of `in_flight_count`.
    pub fn record_outcome(&self, in_flight_count: usize, latency_us: u64, is_saved: bool) {
        self.update_limit(|mut limit, _| {
            let mut base = self.base_latency.lock();
            if is_saved {
                limit = base.record_write(limit, in_flight_count, latency_us);
            }
            if latency_us > SLOW_WRITE_US + base.latency_us {
                limit.min((in_flight_count as u64 * (FAST_WRITE_US + base.latency_us) / latency_us) as usize)
            } else {
                limit + usize::from(is_saved && latency_us < FAST_WRITE_US)
            }
        });
    }

    /// Forgets the measured latencies, because the members that return from an outage may be slower.
    pub fn record_outage(&self) {
        *self.base_latency.lock() = BaseLatency::default();
    }

    /// Lowers the limit to `decrement` below the number of writes in flight.
    pub fn lower_limit(&self, decrement: usize) {
        self.update_limit(|limit, in_flight_count| limit.min(in_flight_count).saturating_sub(decrement));
    }
}

impl Default for WriteWindow {
    fn default() -> Self {
        Self::new(None)
    }
}

impl Deref for WriteWindow {
    type Target = Window;

    fn deref(&self) -> &Window {
        &self.window
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::records::window::{MIN_LIMIT, Permit};

    const OFFERED_COUNT: usize = 1000;

    fn acquire_permits(window: &WriteWindow) -> Vec<Permit<'_>> {
        (0..OFFERED_COUNT).map_while(|_| window.try_acquire_permit()).collect()
    }

    /// Returns the number of admitted writes.
    fn run_period(window: &WriteWindow, latency_us: u64, is_saved: bool) -> usize {
        let permit_count = acquire_permits(window).len();
        (0..permit_count).for_each(|_| window.record_outcome(permit_count, latency_us, is_saved));
        permit_count
    }

    #[test]
    fn slow_writes_lower_the_limit_in_proportion_and_only_fast_saved_writes_raise_it() {
        let window = WriteWindow::new(None);
        assert_eq!(run_period(&window, SLOW_WRITE_US, true), OFFERED_COUNT);
        let counts = [0; 4].map(|_| run_period(&window, 4 * FAST_WRITE_US, true));
        assert_eq!(counts, [1000, 250, 62, MIN_LIMIT]);
        assert_eq!(run_period(&window, FAST_WRITE_US, true), MIN_LIMIT);
        assert_eq!(run_period(&window, 0, false), MIN_LIMIT);
        assert_eq!(run_period(&window, 0, true), MIN_LIMIT);
        assert_eq!(run_period(&window, 0, true), 2 * MIN_LIMIT);
    }

    #[test]
    fn slow_writes_raise_the_limit_only_if_their_latency_does_not_grow_with_it() {
        let [slow_disk, queue] = [0; 2].map(|_| WriteWindow::new(None));
        let counts = [0; 10].map(|_| run_period(&slow_disk, 4 * FAST_WRITE_US, true));
        assert_eq!(counts, [1000, 250, 62, 32, 32, 64, 128, 256, 512, 1000]);
        run_period(&slow_disk, 0, true);
        assert_eq!(
            [0; 6].map(|_| run_period(&slow_disk, 4 * FAST_WRITE_US, true)),
            [1000, 250, 62, 32, 32, 32]
        );
        slow_disk.record_outage();
        assert_eq!([0; 3].map(|_| run_period(&slow_disk, 4 * FAST_WRITE_US, true)), [32, 32, 64]);

        queue.lower_limit(0);
        let counts = [0; 8].map(|_| run_period(&queue, 20_000 * queue.get_limit() as u64, true));
        assert_eq!(counts, [32, 32, 64, 32, 32, 32, 32, 32]);
    }

    #[test]
    fn successor_inherits_the_limit_and_cancelled_writes_release_their_permits() {
        let parent = WriteWindow::new(None);
        parent.lower_limit(0);
        let permits = acquire_permits(&parent);
        assert_eq!(acquire_permits(&WriteWindow::new(Some(&parent))).len(), MIN_LIMIT);
        drop(permits);
        assert_eq!(acquire_permits(&parent).len(), MIN_LIMIT);
    }
}
