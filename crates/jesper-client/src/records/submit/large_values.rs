//! Flow control for large values: byte credit from the writer, and a timeout that each sign of progress restarts.
//!
//! Progress is a byte that leaves this client, or a change of the counter in the writer's [`UploadStatus`]. The writer
//! belongs to the client's lab, and refuses a write that it cannot advance. A node gets a value only while it is known
//! to be the writer. Every other attempt is a preflight, so a redirect or a failover costs no upload.

use std::pin::pin;

use futures::future::{Either, select};
use jesper_types::{
    NodeId, Operation, Timestamp,
    wire::{Condition, LARGE_VALUE_BYTES, Refusal, Request, UploadStatus, WriteRequest},
};

use super::{
    Purpose, Submission,
    upload_credit::{CreditPermit, POLL_INTERVAL_US},
};
use crate::{
    NodeOutcome, Result,
    records::{Environment, SavedWrite, exchange::Exchange},
};

/// A write that waits for credit checks its route and its timeout this often.
const WAIT_INTERVAL_US: u64 = 500_000;
/// A lone value causes no poll before it has been in flight for this time.
const FIRST_POLL_DELAY_US: u64 = 250_000;
/// Sending a value again and again is no progress, so its timeout no longer restarts after this many failures.
const MAX_WASTED_UPLOADS: u32 = 3;

#[derive(Default)]
pub(super) struct Upload {
    pub permit: Option<CreditPermit>,
    /// The node that gets the value with its next attempt.
    pub confirmed_writer: Option<NodeId>,
    /// The `sent_at` of the value's latest call when it was last read. The exchange advances that while bytes leave.
    sent_at: Timestamp,
}

impl<E: Environment> Submission<'_, E> {
    pub(super) fn has_large_value(&self) -> bool {
        self.get_value_size() >= LARGE_VALUE_BYTES as u64
    }

    /// Waits for credit and then runs the attempts. Returns `None` if the write must be routed again.
    pub(super) async fn run_large_write(&mut self) -> Result<Option<SavedWrite>> {
        let Exchange { client, route, now, .. } = self.exchange;
        let get_last_writer = || route.last_writer.lock().map(|(node, _)| node);
        let last_writer = get_last_writer();
        self.skip_silent_target();
        // Only a write that the circuit breaker has admitted can test the node.
        self.target = route.untested_writer.lock().take().or(self.target);
        let Some(node) = self.target else { return self.run_attempts().await };
        let credit = client.view().get_health(node).upload_credit.clone();
        let mut acquisition = pin!(credit.acquire_permit(now, self.get_value_size()));
        while self.upload.permit.is_none() {
            let timer = client.environment().sleep_until(self.exchange.now + WAIT_INTERVAL_US);
            if let Either::Left((permit, _)) = select(&mut acquisition, timer).await {
                self.upload.permit = Some(permit);
            }
            self.exchange.now = client.environment().get_time();
            self.restart_timeout(credit.get_activity_time());
            if self.exchange.now >= self.exchange.deadline {
                return Err(self.create_error());
            }
            let has_other_writer = ![last_writer, Some(node)].contains(&get_last_writer());
            let is_blocked = self.upload.permit.is_none() && route.write_breaker.is_open();
            if has_other_writer || is_blocked || client.view().is_sealed(&route.shard.id) {
                return Ok(None);
            }
        }
        self.upload.confirmed_writer = (get_last_writer() == Some(node) || !credit.is_busy()).then_some(node);
        self.run_attempts().await
    }

    /// Sends the write or its preflight to `node`. A preflight has no value and never applies, so the writer answers it
    /// with a conflict, and every other node with the refusal that the write would get.
    pub(super) fn send_write(&mut self, node: NodeId) {
        let mut request =
            WriteRequest { searched_counter: self.attempts.searched_counter, ..self.request.clone() };
        if !self.has_large_value() || self.upload.confirmed_writer.take() == Some(node) {
            self.upload.sent_at = self.exchange.now;
            return self.exchange.send_request(node, Request::Write(request), Purpose::Attempt);
        }
        request.operation = Operation::Put { value: Default::default(), metadata: Vec::new() };
        request.condition = Condition::NEVER;
        // All preflights of a write have one id, by which a node sees that its redirect has failed.
        request.request_id.nonce = !request.request_id.nonce;
        self.exchange.send_request(node, Request::Write(request), Purpose::Preflight);
    }

    /// Handles the conflict with which the writer `node` has answered a preflight.
    pub(super) fn confirm_writer(&mut self, node: NodeId) {
        if self.target == Some(node) || self.find_value_call().is_none() {
            (self.target, self.upload.confirmed_writer) = (Some(node), Some(node));
            self.publish_writer(Some(node));
        }
    }

    /// Lets the other writes of the shard follow this one to `writer`.
    pub(super) fn publish_writer(&self, writer: Option<NodeId>) {
        if self.has_large_value() {
            *self.exchange.route.last_writer.lock() = writer.map(|node| (node, self.exchange.now));
        }
    }

    pub(super) fn record_upload_status(&self, node: NodeId, status: UploadStatus) {
        self.exchange.client.view().get_health(node).upload_credit.record_status(self.exchange.now, status);
    }

    pub(super) fn record_saved_value(&self, node: NodeId) {
        if self.has_large_value() {
            self.exchange.client.view().get_health(node).upload_credit.record_activity(self.exchange.now);
        }
    }

    /// Restarts the timeouts of the value in flight at its writer's last progress, and polls that node. Returns when
    /// to call it again.
    pub(super) fn track_upload(&mut self) -> Timestamp {
        // A shard without a quorum must not block its writer's other shards, nor live on their progress.
        if self.outage.is_some() {
            self.upload.permit = None;
        }
        let Some(index) = self.find_value_call().filter(|_| self.outage.is_none()) else {
            return Timestamp::MAX;
        };
        let Exchange { client, route, now, .. } = self.exchange;
        let call = &mut self.exchange.calls[index];
        let (node, credit) = (call.node, &client.view().get_health(call.node).upload_credit);
        if call.sent_at > self.upload.sent_at {
            credit.record_activity(now);
        }
        let needs_poll = credit.is_busy() || now >= call.sent_at + FIRST_POLL_DELAY_US;
        call.sent_at = call.sent_at.max(credit.get_activity_time()).min(now);
        self.upload.sent_at = call.sent_at;
        self.restart_timeout(credit.get_activity_time());
        // An older finding may be the node from which this write has failed over.
        if let Some((writer, found_at)) = *route.last_writer.lock()
            && (writer != node && index == 0 && found_at + 2 * POLL_INTERVAL_US >= now)
            && self.exchange.try_cancel_first_call()
        {
            self.target = Some(writer);
            return now;
        }
        if needs_poll
            && let Some(uploader_id) = credit.start_poll(now, || client.environment().generate_random())
        {
            self.exchange.send_request(node, Request::UploadStatus { uploader_id }, Purpose::Probe);
        }
        now + POLL_INTERVAL_US
    }

    /// Returns the index of the latest open call that carries a large value.
    fn find_value_call(&self) -> Option<usize> {
        let index = self.exchange.calls.iter().rposition(|call| call.purpose == Purpose::Attempt);
        index.filter(|_| self.has_large_value())
    }

    /// Counts an attempt that has failed with `answer`.
    pub(super) fn record_wasted_upload(&mut self, answer: &NodeOutcome) {
        self.attempts.wasted_upload_count += match answer {
            // The pauses between such attempts grow until they reach the timeout, and seals are finite.
            NodeOutcome::Refused(Refusal::Overloaded { .. } | Refusal::Moved(_)) => 0,
            // The writer has had the value, and only the condition's outcome is open.
            NodeOutcome::UnconfirmedConflict => MAX_WASTED_UPLOADS,
            _ => 1,
        };
    }

    fn restart_timeout(&mut self, active_at: Timestamp) {
        if self.attempts.wasted_upload_count >= MAX_WASTED_UPLOADS {
            return;
        }
        let timeout = u64::try_from(self.exchange.client.timeout().as_micros()).unwrap_or(u64::MAX);
        self.exchange.deadline = self.exchange.deadline.max(active_at.saturating_add(timeout));
    }
}
