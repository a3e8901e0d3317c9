//! Simulated time and the queue of future events. Events with equal times run in insertion order.

use std::collections::BTreeMap;

use jesper_types::Timestamp;

pub const MILLISECOND: u64 = 1000;
pub const SECOND: u64 = 1000 * MILLISECOND;
/// The wall-clock time at which every run starts.
pub const START_TIME: Timestamp = 1_800_000_000 * SECOND;

pub struct Scheduler<E> {
    pub now: Timestamp,
    pub event_count: u64,
    events: BTreeMap<(Timestamp, u64), E>,
}

impl<E> Scheduler<E> {
    pub fn new() -> Self {
        Self { now: START_TIME, event_count: 0, events: BTreeMap::new() }
    }

    pub fn schedule_at(&mut self, time: Timestamp, event: E) {
        self.event_count += 1;
        self.events.insert((time.max(self.now), self.event_count), event);
    }

    /// Advances to the next event and returns it, or advances to `deadline` if none is due by then.
    pub fn pop_event(&mut self, deadline: Timestamp) -> Option<E> {
        let entry = self.events.first_entry().filter(|entry| entry.key().0 <= deadline);
        self.now = entry.as_ref().map_or(deadline, |entry| entry.key().0);
        entry.map(|entry| entry.remove())
    }
}
