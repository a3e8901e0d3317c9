//! Keeps large values from being sent to a node that would only redirect them.

use jesper_net::Direction;
use jesper_types::{
    NodeId, Operation, Timestamp,
    wire::{Condition, WriteRequest},
};

use super::{Submission, admission::LARGE_VALUE_BYTES};
use crate::records::Environment;

/// With this many bytes to upload, a redirect would cost more than a preflight's round trip.
const MIN_PREFLIGHT_BYTES: u64 = 1 << 20;
/// A queued value learns of another write's redirect within this time.
const REDIRECT_POLL_INTERVAL_US: u64 = 50_000;

impl<E: Environment> Submission<'_, E> {
    /// Returns the request of the next attempt. A preflight has no value and never applies, so the writer answers it
    /// with a conflict, and every other node with the refusal that the write would get.
    pub(super) fn build_attempt(&self) -> WriteRequest {
        let mut request =
            WriteRequest { searched_counter: self.attempts.searched_counter, ..self.request.clone() };
        if self.is_preflight {
            request.operation = Operation::Put { value: Default::default(), metadata: Vec::new() };
            request.condition = Condition::NEVER;
            // All preflights of a write have one id, by which a node sees that its redirect has failed.
            request.request_id.nonce = !request.request_id.nonce;
        }
        request
    }

    pub(super) fn needs_preflight(&self) -> bool {
        let (value_size, clock) =
            (self.get_value_size(), self.exchange.client.environment().transfer_clock());
        value_size >= LARGE_VALUE_BYTES
            && self.exchange.route.last_writer.lock().is_none()
            && clock.is_some_and(|clock| {
                clock.get_expected_bytes(Direction::Upload) + value_size >= MIN_PREFLIGHT_BYTES
            })
    }

    /// Lets the other writes of the shard follow a redirect to `hint`.
    pub(super) fn publish_redirect(&self, hint: Option<NodeId>) {
        if self.is_large_transfer() {
            *self.exchange.route.last_writer.lock() = hint.map(|node| (node, self.exchange.now));
        }
    }

    /// Cancels a queued attempt if another write has just found a different writer. An older finding may be the
    /// node from which this write has failed over.
    pub(super) fn follow_published_redirect(&mut self, waiting_since: Timestamp) {
        if self.is_large_transfer()
            && let Some((writer, found_at)) = *self.exchange.route.last_writer.lock()
            && found_at + REDIRECT_POLL_INTERVAL_US >= waiting_since
            && self.exchange.calls.iter().all(|call| call.node != writer)
            && self.exchange.try_cancel_first_call()
        {
            self.target = Some(writer);
        }
    }

    pub(super) fn limit_wake_time(&self, wake_at: Timestamp) -> Timestamp {
        if self.is_large_transfer() {
            wake_at.min(self.exchange.now + REDIRECT_POLL_INTERVAL_US)
        } else {
            wake_at
        }
    }

    pub(super) fn is_large_transfer(&self) -> bool {
        self.get_value_size() >= LARGE_VALUE_BYTES
            && self.exchange.client.environment().transfer_clock().is_some()
    }
}
