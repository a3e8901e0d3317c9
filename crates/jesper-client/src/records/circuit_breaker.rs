//! A circuit breaker for the reads or the writes of one shard.
//!
//! The operations that meet an outage retry until their deadlines. Once it has lasted, new operations are refused at
//! once with the same answers, so that they neither accumulate nor add retries. The breaker closes when no operation
//! retries any more, so a sequential caller always gets its whole timeout.

use std::{
    sync::{Arc, Weak},
    time::Duration,
};

use jesper_types::Timestamp;
use parking_lot::Mutex;

use crate::Answers;

/// An outage is lasting once it spans a new operation's timeout divided by this.
const TIMEOUT_DIVISOR: u32 = 5;

#[derive(Default)]
pub(super) struct CircuitBreaker(Mutex<Weak<Mutex<Outage>>>);

/// Keeps an outage current while an operation retries.
pub(super) type OutageGuard = Arc<Mutex<Outage>>;

pub(super) struct Outage {
    started_at: Timestamp,
    confirmed_at: Timestamp,
    answers: Answers,
}

impl CircuitBreaker {
    pub fn record_failure(&self, now: Timestamp, answers: Answers) -> OutageGuard {
        let mut current = self.0.lock();
        let Some(guard) = current.upgrade() else {
            let guard = Arc::new(Mutex::new(Outage { started_at: now, confirmed_at: now, answers }));
            *current = Arc::downgrade(&guard);
            return guard;
        };
        let mut outage = guard.lock();
        (outage.confirmed_at, outage.answers) = (now, answers);
        drop(outage);
        guard
    }

    pub fn record_success(&self) {
        *self.0.lock() = Weak::new();
    }

    /// Returns the latest answers of an outage that is lasting for an operation with `timeout`.
    pub fn find_outage(&self, timeout: Duration) -> Option<Answers> {
        let guard = self.0.lock().upgrade()?;
        let outage = guard.lock();
        let duration = Duration::from_micros(outage.confirmed_at.saturating_sub(outage.started_at));
        (duration >= timeout / TIMEOUT_DIVISOR).then(|| outage.answers.clone())
    }
}
