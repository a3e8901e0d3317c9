//! Passes a write through its shard's circuit breaker and the congestion windows, and reports its outcome to them.

use jesper_types::Timestamp;

use super::Submission;
use crate::records::{Environment, SavedWrite, exchange::Exchange, window::WaitError};
use crate::{NodeOutcome, Result};

impl<E: Environment> Submission<'_, E> {
    /// Returns the saved write, or `None` if it must be routed again. Transfers postpone `deadline`.
    pub async fn run(mut self, deadline: &mut Timestamp) -> Result<Option<SavedWrite>> {
        let Exchange { client, route, .. } = self.exchange;
        // A full disk still accepts deletes and purges.
        let has_value = self.get_value_size() > 0;
        if has_value {
            let admission = route.write_breaker.wait_for_admission(client, *deadline).await;
            admission.map_err(|error| self.classify_error(error))?;
        }
        if self.has_large_value() {
            self.exchange.now = client.environment().get_time();
            let result = Box::pin(self.run_large_write()).await;
            *deadline = self.exchange.deadline;
            // A write that was routed again without an attempt says nothing about the outage.
            if !matches!(result, Ok(None)) || client.view().is_sealed(&route.shard.id) {
                route.write_breaker.record_result(&result);
            }
            return result;
        }
        let is_cancelled =
            |_| client.view().is_sealed(&route.shard.id) || has_value && route.write_breaker.is_open();
        let window = &route.write_window;
        let _permit = match window.acquire_permit(client.environment(), deadline, is_cancelled).await {
            Ok(permit) => permit,
            Err(WaitError::Cancelled) => return Ok(None),
            Err(WaitError::Shed) => return Err(self.create_error_with(NodeOutcome::Backlogged)),
            Err(WaitError::Deadline) => return Err(self.create_error()),
        };
        self.pool_permit =
            Some(client.acquire_pool_permit(deadline).await.map_err(|error| self.classify_error(error))?);
        let started_at = client.environment().get_time();
        let in_flight_count = window.count_in_flight();
        (self.exchange.now, self.exchange.deadline) = (started_at, *deadline);
        self.skip_silent_target();
        // Only a write that the breaker has admitted can test the node.
        self.target = route.untested_writer.lock().take().or(self.target);
        let result = self.run_attempts().await;
        let (now, is_saved) = (self.exchange.now, matches!(result, Ok(Some(_))));
        let transfer_time = self.exchange.deadline - std::mem::replace(deadline, self.exchange.deadline);
        let latency = now.saturating_sub(started_at + transfer_time);

        if self.outage.is_some() && result.is_ok() {
            for window in [&**window, &client.view().pool_window.window] {
                window.suspend_shedding(client.compute_deadline());
            }
        }
        if has_value {
            route.write_breaker.record_result(&result);
        }
        if is_saved {
            window.record_success(now);
        }
        match self.is_refused_for_overload {
            true => window.lower_limit(1),
            false => window.record_outcome(in_flight_count, latency, is_saved),
        }
        if self.outage.is_some() {
            window.record_outage();
        }
        result
    }
}
