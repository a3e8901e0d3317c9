//! Excludes from a write's timeouts the time in which its writer saves this client's earlier values. The writer sends
//! each value to five replicas, possibly on a much slower link than the client's.
//!
//! Only verified saves count, and the bytes that the client has in flight bound the excluded time.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use jesper_net::{Direction, TransferLimit};
use jesper_types::{NodeId, Timestamp};

use super::{Purpose, Submission};
use crate::records::Environment;

/// The large values that one node has saved for this client.
#[derive(Default)]
pub(in crate::records) struct SaveProgress {
    byte_count: AtomicU64,
    saved_at: AtomicU64,
}

#[derive(Default)]
pub(super) struct QueueTimer {
    pub excluded_us: u64,
    /// The time up to which saves have been counted.
    counted_until: Timestamp,
    max_expected_bytes: u64,
    /// The target, and its [`SaveProgress::byte_count`] when it was first read.
    initial_progress: Option<(NodeId, u64)>,
}

impl<E: Environment> Submission<'_, E> {
    pub(super) fn record_save_progress(&self, node: NodeId) {
        if self.is_large_transfer() {
            let progress = &self.exchange.client.view().get_health(node).save_progress;
            progress.byte_count.fetch_add(self.get_value_size(), Relaxed);
            progress.saved_at.fetch_max(self.exchange.now, Relaxed);
        }
    }

    /// Postpones the deadline and the open attempt up to the target's latest save.
    pub(super) fn exclude_queue_time(&mut self) {
        let (exchange, timer) = (&mut self.exchange, &mut self.queue_timer);
        let target = self.target.filter(|&node| self.attempts.find_failure(node).is_none());
        let Some((node, clock)) = target.zip(exchange.client.environment().transfer_clock()) else { return };
        let mut calls = exchange.calls.iter_mut();
        let Some(call) = calls.rfind(|call| (call.node, call.purpose) == (node, Purpose::Attempt)) else {
            return;
        };
        let progress = &exchange.client.view().get_health(node).save_progress;
        let (byte_count, saved_at) = (progress.byte_count.load(Relaxed), progress.saved_at.load(Relaxed));
        timer.initial_progress.take_if(|(earlier_node, _)| *earlier_node != node);
        let (_, initial_byte_count) = *timer.initial_progress.get_or_insert((node, byte_count));
        timer.max_expected_bytes = timer.max_expected_bytes.max(clock.get_expected_bytes(Direction::Upload));
        let limit = TransferLimit::from_expected_bytes(timer.max_expected_bytes);
        if byte_count - initial_byte_count <= limit.byte_count {
            let delay = saved_at
                .saturating_sub(timer.counted_until.max(call.sent_at))
                .min(limit.duration_us - timer.excluded_us);
            (timer.counted_until, timer.excluded_us) = (saved_at, timer.excluded_us + delay);
            call.sent_at = exchange.now.min(call.sent_at + delay);
            exchange.deadline = exchange.deadline.saturating_add(delay);
        }
    }
}
