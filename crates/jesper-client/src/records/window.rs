//! An adjustable limit on the operations in flight, with a queue in arrival order and load shedding.
//!
//! An operation that waits in a socket still costs a node CPU time after its deadline. One that waits here can
//! expire or take a new route at no cost to any node.

use std::{
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
};

use futures::future::{Either, select};
use jesper_net::Direction;
use jesper_types::Timestamp;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};

use super::{Environment, transfer_time::BusyTimer};

/// Stands for no limit.
pub(super) const MAX_LIMIT: usize = 1 << 24;
/// Shedding starts when an operation has used half its timeout, and waits in a queue that does not shrink. It ends
/// this long after the last refusal.
const SHEDDING_DURATION_US: u64 = 2_000_000;
const MAX_POLL_INTERVAL_US: u64 = 500_000;
const MIN_POLLS_PER_WAIT: u64 = 5;
/// The operations of callers with a fixed concurrency vary by less than this fraction.
const GROWTH_DIVISOR: usize = 16;
/// A window that an outage has closed opens within this time.
const MIN_TREND_DURATION_US: u64 = 1_000_000;

pub(super) struct Window {
    permits: Semaphore,
    limit: Mutex<usize>,
    /// The held permits beyond the limit. They are not reissued.
    excess_count: AtomicUsize,
    waiting_count: AtomicUsize,
    /// The operations that wait or are in flight, here and in the windows that share the count.
    operation_count: Arc<AtomicUsize>,
    /// Until this time, the queue is limited to one window.
    shedding_until: AtomicU64,
    succeeded_at: AtomicU64,
}

/// Counts as one operation in flight until it is dropped.
pub struct Permit<'a>(&'a Window);

#[derive(Debug, PartialEq)]
pub(super) enum WaitError {
    /// The queue is too long for the operation to finish before its deadline.
    Shed,
    Deadline,
    Cancelled,
}

/// Counts as one waiting operation until it is dropped.
struct Waiter<'a>(&'a Window);

#[derive(Clone, Copy)]
struct Backlog {
    time: Timestamp,
    waiting_count: usize,
    operation_count: usize,
}

impl Window {
    pub fn new(limit: usize) -> Self {
        Self::with_operation_count(limit, Arc::default())
    }

    pub fn with_operation_count(limit: usize, operation_count: Arc<AtomicUsize>) -> Self {
        let (excess_count, waiting_count, shedding_until, succeeded_at) = Default::default();
        let (permits, limit) = (Semaphore::new(limit), Mutex::new(limit));
        Self { permits, limit, excess_count, waiting_count, operation_count, shedding_until, succeeded_at }
    }

    pub fn try_acquire_permit(&self) -> Option<Permit<'_>> {
        Some(self.adopt_permit(self.permits.try_acquire().ok()?))
    }

    /// While the operation waits, `is_cancelled` is called at least every [`MAX_POLL_INTERVAL_US`], and uploads
    /// in progress postpone `deadline`. `timeout_us` is the whole operation's.
    pub async fn acquire_permit(
        &self,
        environment: &impl Environment,
        timeout_us: u64,
        deadline: &mut Timestamp,
        is_cancelled: impl Fn(Timestamp) -> bool,
    ) -> Result<Permit<'_>, WaitError> {
        if let Some(permit) = self.try_acquire_permit() {
            return Ok(permit);
        }
        let now = environment.get_time();
        if self.is_shedding(now) && self.waiting_count.load(Relaxed) >= self.get_limit() {
            return Err(self.shed_operation(now));
        }
        Box::pin(self.wait_for_permit(environment, timeout_us, deadline, is_cancelled)).await
    }

    /// Only a window whose operations succeed or are redirected sheds the waiting ones.
    pub fn record_success(&self, now: Timestamp) {
        self.succeeded_at.store(now, Relaxed);
    }

    pub fn start_shedding(&self, now: Timestamp) {
        self.shedding_until.store(now + SHEDDING_DURATION_US, Relaxed);
    }

    pub fn inherit_shedding(&self, parent: &Self) {
        self.shedding_until.store(parent.shedding_until.load(Relaxed), Relaxed);
    }

    pub fn get_limit(&self) -> usize {
        *self.limit.lock()
    }

    pub fn count_in_flight(&self) -> usize {
        let limit = self.limit.lock();
        (*limit + self.excess_count.load(Relaxed)).saturating_sub(self.permits.available_permits())
    }

    pub fn has_waiters(&self) -> bool {
        self.waiting_count.load(Relaxed) > 0
    }

    /// Sets the limit to `compute_limit(limit, in_flight_count)`, at most [`MAX_LIMIT`].
    pub fn update_limit(&self, compute_limit: impl FnOnce(usize, usize) -> usize) {
        let mut limit = self.limit.lock();
        let permit_count = *limit + self.excess_count.swap(0, Relaxed);
        let in_flight_count = permit_count - self.permits.available_permits();
        *limit = compute_limit(*limit, in_flight_count).min(MAX_LIMIT);
        if *limit >= permit_count {
            return self.permits.add_permits(*limit - permit_count);
        }
        let surplus_count = permit_count - *limit;
        self.excess_count.store(surplus_count - self.permits.forget_permits(surplus_count), Relaxed);
    }

    async fn wait_for_permit(
        &self,
        environment: &impl Environment,
        timeout_us: u64,
        deadline: &mut Timestamp,
        is_cancelled: impl Fn(Timestamp) -> bool,
    ) -> Result<Permit<'_>, WaitError> {
        self.waiting_count.fetch_add(1, Relaxed);
        self.operation_count.fetch_add(1, Relaxed);
        let _waiter = Waiter(self);
        let mut now = environment.get_time();
        let poll_interval =
            deadline.saturating_sub(now).div_ceil(MIN_POLLS_PER_WAIT).min(MAX_POLL_INTERVAL_US);
        let mut upload_timer = BusyTimer::start(environment, Direction::Upload);
        let mut acquisition = pin!(self.permits.acquire());
        let mut baseline = None;
        loop {
            let input =
                select(&mut acquisition, environment.sleep_until((now + poll_interval).min(*deadline))).await;
            now = environment.get_time();
            let current = self.read_backlog(now);
            let is_stalled = now.saturating_sub(self.succeeded_at.load(Relaxed)) > timeout_us / 4;
            let first = if is_stalled { *baseline.insert(current) } else { *baseline.get_or_insert(current) };
            // A slow link explains a long queue, but not a growing one.
            let upload_time = upload_timer.take_busy_time();
            if current.operation_count <= first.operation_count + first.operation_count / GROWTH_DIVISOR {
                *deadline = deadline.saturating_add(upload_time);
            }
            // The backlog of a stall or an outage shrinks once operations succeed again.
            let is_overloaded =
                now >= first.time + MIN_TREND_DURATION_US && current.waiting_count >= first.waiting_count;
            match input {
                _ if now >= *deadline => return Err(WaitError::Deadline),
                _ if is_cancelled(now) => return Err(WaitError::Cancelled),
                Either::Left((permit, _)) => {
                    return Ok(self.adopt_permit(permit.expect("the semaphore is never closed")));
                }
                // Every operation would otherwise start too late to finish before its deadline.
                _ if is_overloaded && *deadline - now < timeout_us / 2 => {
                    return Err(self.shed_operation(now));
                }
                // The backlog from before the shedding would otherwise outlast the overload.
                _ if self.is_shedding(now) && current.waiting_count > 2 * self.get_limit() => {
                    return Err(self.shed_operation(now));
                }
                _ => {}
            }
        }
    }

    fn read_backlog(&self, time: Timestamp) -> Backlog {
        let [waiting_count, operation_count] =
            [&self.waiting_count, &*self.operation_count].map(|count| count.load(Relaxed));
        Backlog { time, waiting_count, operation_count }
    }

    fn is_shedding(&self, now: Timestamp) -> bool {
        now < self.shedding_until.load(Relaxed)
    }

    fn shed_operation(&self, now: Timestamp) -> WaitError {
        self.start_shedding(now);
        WaitError::Shed
    }

    fn adopt_permit(&self, permit: SemaphorePermit) -> Permit<'_> {
        permit.forget();
        self.operation_count.fetch_add(1, Relaxed);
        Permit(self)
    }
}

impl Drop for Permit<'_> {
    fn drop(&mut self) {
        self.0.operation_count.fetch_sub(1, Relaxed);
        if self.0.excess_count.fetch_update(Relaxed, Relaxed, |count| count.checked_sub(1)).is_err() {
            self.0.permits.add_permits(1);
        }
    }
}

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        self.0.waiting_count.fetch_sub(1, Relaxed);
        self.0.operation_count.fetch_sub(1, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;
    use crate::ManualEnvironment;

    #[test]
    fn a_lower_limit_withholds_released_permits_and_a_waiting_operation_precedes_new_ones() {
        let (window, environment) = (Window::new(100), ManualEnvironment::new(1, 0));
        let mut permits = Vec::from_iter(std::iter::from_fn(|| window.try_acquire_permit()));
        window.update_limit(|_, in_flight_count| in_flight_count / 2);
        let mut deadline = 1000;
        let mut waiting = Box::pin(window.acquire_permit(&environment, 1000, &mut deadline, |_| false));
        permits.truncate(50);
        assert!((&mut waiting).now_or_never().is_none());
        permits.pop();
        assert!(window.try_acquire_permit().is_none() && matches!(waiting.now_or_never(), Some(Ok(_))));
    }
}
