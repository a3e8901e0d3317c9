//! A circuit breaker for the reads or the writes of one shard.
//!
//! The operations that meet an outage retry until their deadlines. Once it has lasted, the breaker is open: new
//! operations wait without sending a request or holding a permit, except for a few probes. The first success releases
//! them all, so an operation whose timeout outlasts the outage succeeds.

use std::{
    pin::pin,
    sync::{Arc, Weak},
};

use futures::future::{Either, select};
use jesper_types::Timestamp;
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use super::{Environment, RecordClient};
use crate::{Error, NodeOutcomes, Result};

/// The breaker opens once failures span this time.
const MIN_OUTAGE_US: u64 = 500_000;
/// An open breaker admits one operation per interval.
const PROBE_INTERVAL_US: u64 = 500_000;
/// Beyond this many waiting or retrying operations per second of the client's timeout, new ones are refused at once.
const MAX_OPERATIONS_PER_SECOND: u64 = 2048;
const MIN_COUNTED_TIMEOUT_SECONDS: u64 = 4;
const MAX_COUNTED_TIMEOUT_SECONDS: u64 = 60;

#[derive(Default)]
pub(super) struct CircuitBreaker(Mutex<Weak<Outage>>);

/// Keeps an outage current while an operation waits or retries.
pub(super) type OutageGuard = Arc<Outage>;

pub(super) struct Outage {
    started_at: Timestamp,
    state: Mutex<OutageState>,
    /// It has no permits, and is closed when the outage ends.
    end: Semaphore,
}

struct OutageState {
    confirmed_at: Timestamp,
    next_probe_at: Timestamp,
    answers: NodeOutcomes,
}

impl CircuitBreaker {
    /// Waits until an operation may send requests. At `deadline` it fails with the outage's latest answers.
    pub async fn wait_for_admission(
        &self,
        client: &RecordClient<impl Environment>,
        deadline: Timestamp,
    ) -> Result<()> {
        match self.find_lasting_outage() {
            Some(outage) => Box::pin(outage.wait_for_end_or_probe(client, deadline)).await,
            None => Ok(()),
        }
    }

    pub fn is_open(&self) -> bool {
        self.find_lasting_outage().is_some()
    }

    pub fn record_failure(&self, now: Timestamp, answers: NodeOutcomes) -> OutageGuard {
        let mut current = self.0.lock();
        let Some(outage) = current.upgrade() else {
            let state = Mutex::new(OutageState { confirmed_at: now, next_probe_at: now, answers });
            let outage = Arc::new(Outage { started_at: now, state, end: Semaphore::new(0) });
            *current = Arc::downgrade(&outage);
            return outage;
        };
        let mut state = outage.state.lock();
        (state.confirmed_at, state.answers) = (now, answers);
        drop(state);
        outage
    }

    /// Ends the outage if `result` is a definite answer, such as a success, a redirect or a conflict.
    pub fn record_result<T>(&self, result: &Result<T>) {
        if !matches!(result, Err(Error::Unavailable(_) | Error::OutcomeUnknown(_) | Error::Verification(_)))
            && let Some(outage) = std::mem::take(&mut *self.0.lock()).upgrade()
        {
            outage.end.close();
        }
    }

    fn find_lasting_outage(&self) -> Option<OutageGuard> {
        let outage = self.0.lock().upgrade();
        outage.filter(|outage| outage.state.lock().confirmed_at >= outage.started_at + MIN_OUTAGE_US)
    }
}

impl Outage {
    async fn wait_for_end_or_probe(
        self: Arc<Self>,
        client: &RecordClient<impl Environment>,
        deadline: Timestamp,
    ) -> Result<()> {
        let timeout_seconds =
            client.timeout().as_secs().clamp(MIN_COUNTED_TIMEOUT_SECONDS, MAX_COUNTED_TIMEOUT_SECONDS);
        let is_full = Arc::strong_count(&self) as u64 > timeout_seconds * MAX_OPERATIONS_PER_SECOND;
        let environment = client.environment();
        let mut now = environment.get_time();
        let mut end = pin!(self.end.acquire());
        while !self.try_start_probe(now) {
            if !is_full {
                let timer = environment.sleep_until(deadline.min(now + PROBE_INTERVAL_US));
                if let Either::Left(_) = select(&mut end, timer).await {
                    break;
                }
                now = environment.get_time();
            }
            if is_full || now >= deadline {
                return Err(Error::Unavailable(self.state.lock().answers.clone()));
            }
        }
        Ok(())
    }

    fn try_start_probe(&self, now: Timestamp) -> bool {
        let mut state = self.state.lock();
        let is_due = now >= state.next_probe_at;
        if is_due {
            state.next_probe_at = now + PROBE_INTERVAL_US;
        }
        is_due
    }
}
