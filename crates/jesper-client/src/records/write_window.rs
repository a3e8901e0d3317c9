//! Congestion control for the writes of one process to one shard.
//!
//! A write that waits in a socket still costs the writer CPU time after its deadline or after the shard's seal.
//! A write that waits in the client can expire or take a new route at no cost to the writer.

use parking_lot::Mutex;

/// This many writes may always be in flight.
const MIN_LIMIT: usize = 32;
/// A write that is saved within this time raises the limit by one.
const FAST_WRITE_US: u64 = 500_000;
/// A write that is in flight for longer lowers the limit to the number of writes that remain in flight.
const SLOW_WRITE_US: u64 = 1_000_000;

/// Limits the writes in flight. There is no limit until a write is slow.
pub(super) struct WriteWindow(Mutex<State>);

/// Counts as one write in flight until it is dropped.
pub(super) struct WritePermit<'a>(&'a WriteWindow);

struct State {
    in_flight_count: usize,
    limit: usize,
}

impl WriteWindow {
    /// A successor starts with the limit of `ancestor`, because it starts with the same writer.
    pub fn new(ancestor: Option<&Self>) -> Self {
        let limit = ancestor.map_or(usize::MAX, |window| window.0.lock().limit);
        Self(Mutex::new(State { in_flight_count: 0, limit }))
    }

    pub fn try_acquire_permit(&self) -> Option<WritePermit<'_>> {
        let mut state = self.0.lock();
        (state.in_flight_count < state.limit).then(|| {
            state.in_flight_count += 1;
            WritePermit(self)
        })
    }
}

impl WritePermit<'_> {
    pub fn record_outcome(self, latency_us: u64, is_saved: bool) {
        let mut state = self.0.0.lock();
        if latency_us > SLOW_WRITE_US {
            state.limit = state.limit.min(state.in_flight_count - 1).max(MIN_LIMIT);
        } else if is_saved && latency_us < FAST_WRITE_US {
            state.limit = state.limit.saturating_add(1);
        }
    }
}

impl Drop for WritePermit<'_> {
    fn drop(&mut self) {
        self.0.0.lock().in_flight_count -= 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const OFFERED_COUNT: usize = 1000;

    fn acquire_permits(window: &WriteWindow) -> Vec<WritePermit<'_>> {
        (0..OFFERED_COUNT).map_while(|_| window.try_acquire_permit()).collect()
    }

    /// Returns the number of admitted writes.
    fn run_round(window: &WriteWindow, latency_us: u64, is_saved: bool) -> usize {
        let permits = acquire_permits(window);
        let permit_count = permits.len();
        permits.into_iter().for_each(|permit| permit.record_outcome(latency_us, is_saved));
        permit_count
    }

    #[test]
    fn slow_writes_lower_the_limit_and_only_fast_saved_writes_raise_it() {
        let window = WriteWindow::new(None);
        assert_eq!(run_round(&window, SLOW_WRITE_US, true), OFFERED_COUNT);
        assert_eq!(run_round(&window, SLOW_WRITE_US + 1, true), OFFERED_COUNT);
        assert_eq!(run_round(&window, FAST_WRITE_US, true), MIN_LIMIT);
        assert_eq!(run_round(&window, 0, false), MIN_LIMIT);
        assert_eq!(run_round(&window, 0, true), MIN_LIMIT);
        assert_eq!(run_round(&window, 0, true), 2 * MIN_LIMIT);
    }

    #[test]
    fn successor_inherits_the_limit_and_cancelled_writes_release_their_permits() {
        let parent = WriteWindow::new(None);
        run_round(&parent, SLOW_WRITE_US + 1, false);
        let permits = acquire_permits(&parent);
        assert_eq!(acquire_permits(&WriteWindow::new(Some(&parent))).len(), MIN_LIMIT);
        drop(permits);
        assert_eq!(acquire_permits(&parent).len(), MIN_LIMIT);
    }
}
