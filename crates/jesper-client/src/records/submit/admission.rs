//! Passes a write through its shard's circuit breaker and the congestion windows, and reports its outcome to them.

use jesper_types::Timestamp;

use super::Submission;
use crate::records::{Environment, SavedWrite, exchange::Exchange, window::WaitError};
use crate::{NodeOutcome, Result};

/// Values of this size also count against their writer's window.
pub(super) const LARGE_VALUE_BYTES: u64 = 32 << 10;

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
        let is_cancelled =
            |_| client.view().is_sealed(&route.shard.id) || has_value && route.write_breaker.is_open();
        // One writer has many shards, and their windows together would hold more bytes than it can queue.
        let writer = self.target.filter(|_| self.get_value_size() >= LARGE_VALUE_BYTES);
        let writer = writer.map(|node| client.view().get_health(node));
        let windows = [Some(&route.write_window), writer.as_ref().map(|health| &health.large_value_window)];
        let mut permits = [None, None];
        for (window, permit) in windows.iter().flatten().zip(&mut permits) {
            *permit = match window.acquire_permit(client.environment(), deadline, is_cancelled).await {
                Ok(permit) => Some(permit),
                Err(WaitError::Cancelled) => return Ok(None),
                Err(WaitError::Shed) => return Err(self.create_error_with(NodeOutcome::Backlogged)),
                Err(WaitError::Deadline) => return Err(self.create_error()),
            };
        }
        self.pool_permit =
            Some(client.acquire_pool_permit(deadline).await.map_err(|error| self.classify_error(error))?);
        let started_at = client.environment().get_time();
        let windows = windows.map(|window| window.map(|window| (window, window.count_in_flight())));
        (self.exchange.now, self.exchange.deadline) = (started_at, *deadline);
        self.skip_silent_target();
        // Only a write that the breaker has admitted can test the node.
        self.target = route.untested_writer.lock().take().or(self.target);
        self.is_preflight = self.needs_preflight();
        let result = self.run_attempts(permits[1].take()).await;
        let (now, is_saved) = (self.exchange.now, matches!(result, Ok(Some(_))));
        let transfer_time = self.exchange.deadline - std::mem::replace(deadline, self.exchange.deadline);
        // The windows must shrink while writes wait behind each other on the writer.
        let latency = (now + self.queue_timer.excluded_us).saturating_sub(started_at + transfer_time);

        if self.outage.is_some() && result.is_ok() {
            let write_windows = windows.iter().flatten().map(|&(window, _)| &**window);
            for window in write_windows.chain([&client.view().pool_window.window]) {
                window.suspend_shedding(client.compute_deadline());
            }
        }
        if has_value {
            route.write_breaker.record_result(&result);
        }
        let window_count = if self.outage.is_some() { 1 } else { windows.len() };
        for (window, in_flight_count) in windows.into_iter().take(window_count).flatten() {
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
        }
        result
    }
}
