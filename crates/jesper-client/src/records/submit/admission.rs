//! Passes a write through its shard's circuit breaker and the congestion windows, and reports its outcome to them.

use jesper_types::{NodeId, Timestamp};

use super::Submission;
use crate::records::{Environment, SavedWrite, exchange::Exchange, window::WaitError};
use crate::{NodeOutcome, Result};

/// A shed write that has waited in the pool window for this fraction of its timeout makes that window shed too.
const POOL_WAIT_DIVISOR: u64 = 10;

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
        if !self.acquire_permits(deadline).await? {
            return Ok(None);
        }
        self.exchange.deadline = *deadline;
        self.skip_silent_target();
        // Only a write that the breaker has admitted can test the node.
        self.target = route.untested_writer.lock().take().or(self.target);
        let result = self.run_attempts().await;
        *deadline = self.exchange.deadline;
        if let Some(permit) = self.write_permit.take() {
            permit.record_end(self.exchange.now, &result);
        }
        if self.outage.is_some() && result.is_ok() {
            route.write_window.record_end_of_outage();
        }
        if has_value {
            route.write_breaker.record_result(&result);
        }
        result
    }

    pub(super) fn record_save(&self, writer: NodeId) {
        let Exchange { client, route, now, .. } = self.exchange;
        *route.last_writer.lock() = Some((writer, now));
        route.write_window.record_save(now);
        if self.write_permit.is_some() {
            client.view().get_health(writer).write_liveness.record_latency(now, now - self.attempted_at);
        }
    }

    /// Returns false if the write must be routed again.
    async fn acquire_permits(&mut self, deadline: &mut Timestamp) -> Result<bool> {
        let Exchange { client, route, .. } = self.exchange;
        let (window, environment) = (&route.write_window, client.environment());
        let arrived_at = environment.get_time();
        // Writes and reads enter the pool window in the order of their arrival, so it sheds an equal share of each.
        self.pool_permit =
            Some(client.acquire_pool_permit(deadline).await.map_err(|error| self.classify_error(error))?);
        let pool_wait_us = environment.get_time().saturating_sub(arrived_at);
        let has_value = self.get_value_size() > 0;
        let is_cancelled =
            |_| client.view().is_sealed(&route.shard.id) || has_value && route.write_breaker.is_open();
        // A write that waits for one slow group must not block the operations on the others.
        let release_pool_permit = || self.pool_permit = None;
        match window
            .acquire_permit(environment, client.get_timeout_us(), deadline, release_pool_permit, is_cancelled)
            .await
        {
            Ok(permit) => self.write_permit = Some(permit),
            Err(WaitError::Cancelled) => return Ok(false),
            Err(WaitError::Shed) => {
                // Writes that are shed here leave the pool window at once, so its queue can stay just too short to shed.
                if pool_wait_us > client.get_timeout_us() / POOL_WAIT_DIVISOR {
                    client.view().pool_window.window.start_shedding(environment.get_time());
                }
                return Err(self.create_error_with(NodeOutcome::Backlogged));
            }
            Err(WaitError::Deadline) => return Err(self.create_error()),
        }
        self.exchange.now = environment.get_time();
        Ok(true)
    }
}
