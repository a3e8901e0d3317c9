//! Congestion control for the small writes of one process to one replica group, which share a writer and five replicas.
//!
//! Refusing a small write costs a node nearly as much as saving it, so the excess must never leave the client. There is
//! no limit until a write is late, which it is after the base latency. Each round trip then scales the limit by the target over the
//! latency and adds the lowest limit, so the busy clients of a saturated machine get equal rates (journal/overload.md).

use std::{
    collections::HashMap,
    ops::{Deref, RangeInclusive},
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use jesper_types::Timestamp;
use parking_lot::Mutex;

use super::{
    Environment,
    base_latency::BaseLatency,
    window::{MAX_LIMIT, Permit, WaitError, Window},
};
use crate::Error;

/// The limited groups of one process divide this lowest limit among themselves, within the following bounds.
const PROCESS_MIN_LIMIT: usize = 32;
const MIN_LIMITS: RangeInclusive<usize> = 2..=16;
/// A latency that raises the [`BaseLatency`] takes the limit below this multiple of the lowest one.
const LOW_LIMIT_FACTOR: f64 = 4.0;
/// The limit with which the backlog of an outage starts.
const MIN_LIMIT_AFTER_OUTAGE: f64 = 32.0;
/// The target latency is twice the [`BaseLatency`], up to this.
const MAX_TARGET_US: u64 = 3_000_000;
/// The limit ends this long after the last late write.
const LIMIT_DURATION_US: u64 = 2_000_000;
const TIMEOUT_POLL_INTERVAL_US: u64 = 100_000;
/// This many writes at once may look for a working writer. The others follow the first that is saved.
const MAX_SEARCHING_WRITES: usize = 2;

pub(super) struct WriteWindow {
    window: Window,
    pub searches: Window,
    state: Mutex<State>,
    limited_count: Arc<AtomicUsize>,
}

/// The write windows of one owner's groups.
#[derive(Default)]
pub(super) struct WriteWindows {
    by_group_id: HashMap<u64, Arc<WriteWindow>>,
    write_count: Arc<AtomicUsize>,
    /// The number of windows that have a limit.
    limited_count: Arc<AtomicUsize>,
}

struct State {
    limit: f64,
    base_latency: BaseLatency,
    /// One write in flight at a time is timed, so that the limit falls before any late write has ended.
    timed_write: Option<TimedWrite>,
    late_at: Timestamp,
    /// Whether the last write has ended without an answer.
    has_timeout: bool,
}

struct TimedWrite {
    sent_at: Timestamp,
    is_late: bool,
}

/// Counts as one write in flight until it is dropped.
pub(super) struct WritePermit<'a> {
    window: &'a WriteWindow,
    sent_at: Timestamp,
    is_timed: bool,
    /// Whether it was sent at a limit so low that this process adds little to any queue.
    has_low_limit: bool,
    _permit: Permit<'a>,
}

impl WriteWindows {
    /// A new window continues that of the `parent` group, which has divided and still has the same members. It would
    /// otherwise send its shards' whole backlog at once, and take the resulting latency for that of slow disks.
    pub fn get_or_create(&mut self, group_id: u64, parent: Option<&WriteWindow>) -> Arc<WriteWindow> {
        let create_window = || {
            let window = WriteWindow::new(self.limited_count.clone(), self.write_count.clone());
            parent.inspect(|parent| window.inherit_state(parent));
            Arc::new(window)
        };
        self.by_group_id.entry(group_id).or_insert_with(create_window).clone()
    }
}

impl WriteWindow {
    fn new(limited_count: Arc<AtomicUsize>, write_count: Arc<AtomicUsize>) -> Self {
        let (limit, base_latency) = (MAX_LIMIT as f64, BaseLatency::default());
        let state = State { limit, base_latency, timed_write: None, late_at: 0, has_timeout: false }.into();
        Self {
            window: Window::with_operation_count(MAX_LIMIT, write_count),
            searches: Window::new(MAX_SEARCHING_WRITES),
            state,
            limited_count,
        }
    }

    fn inherit_state(&self, parent: &Self) {
        let (parent_state, state) = (parent.state.lock(), &mut *self.state.lock());
        (state.base_latency, state.late_at) = (parent_state.base_latency, parent_state.late_at);
        self.set_limit(parent_state.limit, state);
        self.window.inherit_shedding(parent);
    }

    /// As [`Window::acquire_permit`]. It calls `prepare_wait` if no permit is free.
    pub async fn acquire_permit(
        &self,
        environment: &impl Environment,
        timeout_us: u64,
        deadline: &mut Timestamp,
        prepare_wait: impl FnOnce(),
        is_cancelled: impl Fn(Timestamp) -> bool,
    ) -> Result<WritePermit<'_>, WaitError> {
        self.check_timed_write(environment.get_time());
        let permit = match self.try_acquire_permit() {
            Some(permit) => permit,
            None => {
                prepare_wait();
                Box::pin(self.wait_for_permit(environment, timeout_us, deadline, is_cancelled)).await?
            }
        };
        let (sent_at, mut state) = (environment.get_time(), self.state.lock());
        let is_timed = state.timed_write.is_none();
        state.timed_write.get_or_insert(TimedWrite { sent_at, is_late: false });
        let has_low_limit = state.limit <= LOW_LIMIT_FACTOR * self.get_min_limit();
        Ok(WritePermit { window: self, sent_at, is_timed, has_low_limit, _permit: permit })
    }

    pub fn record_save(&self, now: Timestamp) {
        self.window.record_success(now);
        self.state.lock().has_timeout = false;
    }

    /// Forgets the measured latencies, because the members that return from an outage may be slower.
    pub fn record_end_of_outage(&self) {
        let mut state = self.state.lock();
        state.base_latency = BaseLatency::default();
        self.set_limit(state.limit.max(MIN_LIMIT_AFTER_OUTAGE), &mut state);
    }

    /// Lowers the limit to one below the number of writes in flight.
    pub fn record_overload_refusal(&self, now: Timestamp) {
        let mut state = self.state.lock();
        state.late_at = now;
        self.set_limit(state.limit.min(self.count_in_flight() as f64) - 1.0, &mut state);
    }

    /// While the writes time out, each permit would go to the write that is nearest to its deadline and return at once,
    /// so the window would limit nothing. A write therefore leaves the second half of its timeout to later ones.
    async fn wait_for_permit(
        &self,
        environment: &impl Environment,
        timeout_us: u64,
        deadline: &mut Timestamp,
        is_cancelled: impl Fn(Timestamp) -> bool,
    ) -> Result<Permit<'_>, WaitError> {
        let min_remaining_us = deadline.saturating_sub(environment.get_time()) / 2;
        loop {
            let permit = self.window.acquire_permit(environment, timeout_us, deadline, &is_cancelled).await?;
            let mut now = environment.get_time();
            if now + min_remaining_us <= *deadline || !self.state.lock().has_timeout {
                return Ok(permit);
            }
            drop(permit);
            while self.state.lock().has_timeout {
                environment.sleep_until((now + TIMEOUT_POLL_INTERVAL_US).min(*deadline)).await;
                now = environment.get_time();
                if now >= *deadline || is_cancelled(now) {
                    return Err(if now >= *deadline { WaitError::Deadline } else { WaitError::Cancelled });
                }
            }
        }
    }

    fn check_timed_write(&self, now: Timestamp) {
        let state = &mut *self.state.lock();
        let late_us = state.get_late_latency();
        if let Some(write) = state.timed_write.as_mut().filter(|write| now > write.sent_at + late_us) {
            state.late_at = now;
            if !std::mem::replace(&mut write.is_late, true) {
                self.set_limit(state.limit.min(self.count_in_flight() as f64), state);
            }
        } else if now > state.late_at + LIMIT_DURATION_US && !self.has_waiters() {
            self.set_limit(MAX_LIMIT as f64, state);
        }
    }

    fn get_min_limit(&self) -> f64 {
        (PROCESS_MIN_LIMIT / self.limited_count.load(Relaxed).max(1))
            .clamp(*MIN_LIMITS.start(), *MIN_LIMITS.end()) as f64
    }

    fn set_limit(&self, limit: f64, state: &mut State) {
        // A few late writes lower an absent limit only slightly.
        match [state.limit, limit].map(|limit| limit < (MAX_LIMIT / 2) as f64) {
            [false, true] => drop(self.limited_count.fetch_add(1, Relaxed)),
            [true, false] => drop(self.limited_count.fetch_sub(1, Relaxed)),
            _ => {}
        }
        let limit = limit.clamp(self.get_min_limit(), MAX_LIMIT as f64);
        if std::mem::replace(&mut state.limit, limit) as usize != limit as usize {
            self.window.update_limit(|_, _| limit as usize);
        }
    }
}

impl WritePermit<'_> {
    /// Adjusts the limit to the latency of a write that ends at `now`.
    pub fn record_end<T>(self, now: Timestamp, result: &crate::Result<Option<T>>) {
        let (mut state, latency_us) = (self.window.state.lock(), now.saturating_sub(self.sent_at).max(1));
        state.has_timeout = matches!(result, Err(Error::Unavailable(_) | Error::OutcomeUnknown(_)));
        if matches!(result, Ok(None)) {
            self.window.record_success(now);
        }
        if matches!(result, Ok(Some(_)))
            && state.base_latency.record_latency(now, latency_us, self.has_low_limit)
        {
            return self.window.set_limit(MAX_LIMIT as f64, &mut state);
        }
        let target_us = state.get_target_latency();
        if latency_us > state.get_late_latency() {
            state.late_at = now;
            if state.limit == MAX_LIMIT as f64 {
                self.window.set_limit(self.window.count_in_flight() as f64, &mut state);
            }
        }
        let increase =
            (target_us as f64 / latency_us as f64 - 1.0 + self.window.get_min_limit() / state.limit).min(1.0);
        let increase = match result {
            _ if state.has_timeout => -1.0,
            // A write that is routed again may not have passed the queue.
            Ok(None) => increase.min(0.0),
            _ => increase,
        };
        self.window.set_limit(state.limit + increase, &mut state);
    }
}

impl State {
    fn get_late_latency(&self) -> u64 {
        MAX_TARGET_US.min(self.base_latency.get_latency())
    }

    fn get_target_latency(&self) -> u64 {
        MAX_TARGET_US.min(2 * self.base_latency.get_latency())
    }
}

impl Drop for WritePermit<'_> {
    fn drop(&mut self) {
        if self.is_timed {
            self.window.state.lock().timed_write = None;
        }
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
    use futures::FutureExt;

    use super::*;
    use crate::ManualEnvironment;

    const OFFERED_COUNT: usize = 1000;

    struct Group {
        window: Arc<WriteWindow>,
        environment: ManualEnvironment,
    }

    impl Group {
        /// Creates one of 100 groups. `limited_count` includes this one, which has no limit yet.
        fn new(limited_count: u64) -> Self {
            let mut windows = WriteWindows::default();
            let mut others = Vec::from_iter((0..100).map(|id| windows.get_or_create(id, None)));
            let window = others.pop().unwrap();
            others[..limited_count as usize - 1].iter().for_each(|other| other.record_overload_refusal(0));
            let group = Self { window, environment: ManualEnvironment::new(1, 1) };
            group.run_round_trip(|_| 100_000);
            group
        }

        fn acquire_permits(&self) -> Vec<WritePermit<'_>> {
            let mut deadline = Timestamp::MAX / 2;
            let acquire_permit = |_| {
                self.window
                    .acquire_permit(&self.environment, deadline, &mut deadline, || (), |_| false)
                    .now_or_never()?
                    .ok()
            };
            (0..OFFERED_COUNT).map_while(acquire_permit).collect()
        }

        /// Returns the number of admitted writes, from which `compute_latency` gives their latency.
        fn run_round_trip(&self, compute_latency: impl Fn(u64) -> u64) -> usize {
            let permits = self.acquire_permits();
            let (count, now) =
                (permits.len(), self.environment.get_time() + compute_latency(permits.len() as u64));
            self.environment.set_time(now);
            self.window.check_timed_write(now);
            permits.into_iter().for_each(|permit| permit.record_end(now, &Ok(Some(()))));
            count
        }
    }

    #[test]
    fn late_write_stops_new_ones_before_any_has_ended() {
        let group = Group::new(1);
        let _permits = group.acquire_permits();
        for (delay_us, expected_count) in [(500_000, OFFERED_COUNT), (1, 0)] {
            group.environment.set_time(group.environment.get_time() + delay_us);
            assert_eq!(group.acquire_permits().len(), expected_count);
        }
    }

    #[test]
    fn queue_settles_at_the_target_latency_plus_the_lowest_limit_and_the_limit_ends_with_it() {
        for (limited_count, expected_count) in [(1, 266), (100, 252)] {
            let group = Group::new(limited_count);
            let counts = [0; 3].map(|_| group.run_round_trip(|count| 4000 * count));
            assert!(counts[0] == OFFERED_COUNT && counts[2].abs_diff(expected_count) <= 8, "{counts:?}");
            assert_eq!([0; 3].map(|_| group.run_round_trip(|_| 100_000))[2], OFFERED_COUNT);
        }
    }

    #[test]
    fn only_slow_group_keeps_a_larger_window_than_one_of_many() {
        let counts = [1, 100].map(|limited_count| {
            let group = Group::new(limited_count);
            [0; 40].map(|_| group.run_round_trip(|_| 1_400_000))[39]
        });
        assert!(counts[0] >= 50 && counts[1] <= 8, "{counts:?}");
    }

    #[test]
    fn queue_that_drains_slowly_is_not_taken_for_slow_disks() {
        let group = Group::new(1);
        let counts = [2_000_000, 1_900_000, 1_800_000, 1_700_000, 1_000_000, 1_000_000]
            .map(|latency_us| group.run_round_trip(|_| latency_us));
        assert!(counts[5] < counts[4] + 20, "{counts:?}");
    }

    #[test]
    fn divided_group_keeps_the_limit() {
        let parent = Group::new(1);
        let counts = [0; 3].map(|_| parent.run_round_trip(|count| 4000 * count));
        let window = WriteWindows::default().get_or_create(1, Some(&parent.window));
        assert!(Group { window, ..parent }.acquire_permits().len().abs_diff(counts[2]) <= 8, "{counts:?}");
    }

    #[test]
    fn disks_that_become_slow_limit_the_writes_only_briefly() {
        let group = Group::new(1);
        let counts = [0; 10].map(|_| group.run_round_trip(|_| 2_000_000));
        assert!(counts[3] < OFFERED_COUNT / 4 && counts[9] == OFFERED_COUNT, "{counts:?}");
    }
}
