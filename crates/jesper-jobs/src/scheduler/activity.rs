//! Tells a job that makes progress from one that only waits for a worker. The latter is blocked, and lets other jobs start.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// It exceeds the longest backoff between two leases of a job.
const INACTIVITY_TIMEOUT: Duration = Duration::from_secs(15);

#[derive(Default)]
pub(super) struct JobActivity(Mutex<ActivityState>);

#[derive(Default)]
struct ActivityState {
    operation_count: usize,
    has_admitted_lease: bool,
    /// The time from which the job is blocked. It is `None` while the job loads, and during an operation.
    blocked_at: Option<Instant>,
}

/// An admitted lease, or the check or the save of a result.
pub(super) struct ActiveOperation<'a>(&'a JobActivity);

impl JobActivity {
    pub fn start_operation(&self) -> ActiveOperation<'_> {
        let mut state = self.0.lock();
        state.operation_count += 1;
        state.blocked_at = None;
        ActiveOperation(self)
    }

    /// Records that a worker runs a lease, or would if it had a free slot.
    pub fn record_admission(&self) -> ActiveOperation<'_> {
        self.0.lock().has_admitted_lease = true;
        self.start_operation()
    }

    /// A job of which no worker has admitted a lease is blocked at once.
    pub fn record_refusal(&self) {
        let (mut state, now) = (self.0.lock(), Instant::now());
        if !state.has_admitted_lease {
            state.blocked_at = state.blocked_at.map(|blocked_at| blocked_at.min(now));
        }
    }

    /// Returns for how long the job has been blocked, if it is.
    pub fn get_blocked_duration(&self) -> Option<Duration> {
        Instant::now().checked_duration_since(self.0.lock().blocked_at?)
    }
}

impl Drop for ActiveOperation<'_> {
    fn drop(&mut self) {
        let mut state = self.0.0.lock();
        state.operation_count -= 1;
        state.blocked_at = (state.operation_count == 0).then(|| Instant::now() + INACTIVITY_TIMEOUT);
    }
}
