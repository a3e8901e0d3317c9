//! Congestion control for the writes of one process to one shard.
//!
//! A write that waits in a socket still costs the writer CPU time after its deadline or after the shard's seal.
//! A write that waits in the client can expire or take a new route at no cost to the writer.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};

/// This many writes may always be in flight.
const MIN_LIMIT: usize = 32;
/// A write that is saved within this time raises the limit by one.
const FAST_WRITE_US: u64 = 500_000;
/// A write that is in flight for longer lowers the limit to the number of writes that remain in flight.
const SLOW_WRITE_US: u64 = 1_000_000;
/// Stands for no limit.
const MAX_LIMIT: usize = 1 << 24;

/// Limits the writes in flight, and starts the others in arrival order. There is no limit until a write is slow
/// or is refused for overload.
pub(super) struct WriteWindow {
    permits: Semaphore,
    /// The available and the held permits together.
    limit: Mutex<usize>,
    waiting_count: AtomicUsize,
    /// A write has waited too long, and the queue has not been empty since.
    is_shedding: AtomicBool,
}

/// Counts as one write in flight until it is dropped.
pub(super) struct WritePermit<'a> {
    window: &'a WriteWindow,
    permit: SemaphorePermit<'a>,
}

/// Counts as one waiting write until it is dropped.
struct Waiter<'a>(&'a AtomicUsize);

impl WriteWindow {
    /// A successor starts with the limit of `ancestor`, because it starts with the same writer.
    pub fn new(ancestor: Option<&Self>) -> Self {
        let limit = ancestor.map_or(MAX_LIMIT, |window| *window.limit.lock());
        let (waiting_count, is_shedding) = Default::default();
        Self { permits: Semaphore::new(limit), limit: Mutex::new(limit), waiting_count, is_shedding }
    }

    pub fn try_acquire_permit(&self) -> Option<WritePermit<'_>> {
        let permit = self.permits.try_acquire().ok()?;
        self.is_shedding.store(false, Relaxed);
        Some(WritePermit { window: self, permit })
    }

    pub async fn acquire_permit(&self) -> WritePermit<'_> {
        self.waiting_count.fetch_add(1, Relaxed);
        let _waiter = Waiter(&self.waiting_count);
        WritePermit {
            window: self,
            permit: self.permits.acquire().await.expect("the semaphore is never closed"),
        }
    }

    pub fn start_shedding(&self) {
        self.is_shedding.store(true, Relaxed);
    }

    /// Returns whether a new write must be refused at once. Only a lasting overload limits the queue, to one window.
    pub fn is_queue_full(&self) -> bool {
        self.is_shedding.load(Relaxed) && self.waiting_count.load(Relaxed) >= *self.limit.lock()
    }

    /// Lowers the limit to the number of writes in flight.
    pub fn record_overload(&self) {
        let mut limit = self.limit.lock();
        *limit -= self.permits.forget_permits(*limit - MIN_LIMIT);
    }
}

impl WritePermit<'_> {
    pub fn record_outcome(self, latency_us: u64, is_saved: bool) {
        if latency_us > SLOW_WRITE_US {
            return self.record_congestion();
        }
        let mut limit = self.window.limit.lock();
        if is_saved && latency_us < FAST_WRITE_US && *limit < MAX_LIMIT {
            *limit += 1;
            self.window.permits.add_permits(1);
        }
    }

    /// Lowers the limit to the number of writes that remain in flight.
    pub fn record_congestion(self) {
        self.window.record_overload();
        let mut limit = self.window.limit.lock();
        if *limit > MIN_LIMIT {
            *limit -= 1;
            self.permit.forget();
        }
    }
}

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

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
    fn overload_stops_new_writes_and_a_waiting_write_precedes_them() {
        let window = WriteWindow::new(None);
        let mut permits = acquire_permits(&window);
        window.record_overload();
        let mut waiting = Box::pin(window.acquire_permit());
        assert!((&mut waiting).now_or_never().is_none());
        permits.pop();
        assert!(window.try_acquire_permit().is_none() && waiting.now_or_never().is_some());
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
