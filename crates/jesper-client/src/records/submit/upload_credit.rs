//! The byte credit that one node grants this process for large values, and the time of its last progress with them.

use std::sync::Arc;

use jesper_types::{Timestamp, wire::UploadStatus};
use parking_lot::Mutex;
use tokio::sync::Notify;

/// Applies until the node has answered a poll, and again once that answer is [`CREDIT_LIFETIME_US`] old.
const INITIAL_CREDIT_BYTES: u64 = 2 << 20;
const CREDIT_LIFETIME_US: u64 = 2_000_000;
pub(super) const POLL_INTERVAL_US: u64 = 100_000;

#[derive(Default)]
pub(in crate::records) struct UploadCredit {
    state: Mutex<State>,
    /// Orders the waiting writes. Its holder waits for `change`.
    queue: tokio::sync::Mutex<()>,
    change: Notify,
}

#[derive(Default)]
struct State {
    in_flight_bytes: u64,
    status: Option<UploadStatus>,
    next_poll_at: Timestamp,
    active_at: Timestamp,
    uploader_id: Option<u64>,
}

/// Counts a value as in flight until it is dropped.
pub(super) struct CreditPermit {
    credit: Arc<UploadCredit>,
    byte_count: u64,
}

impl UploadCredit {
    /// Waits in arrival order until `byte_count` fits the credit. One value may always be in flight.
    pub(super) async fn acquire_permit(self: &Arc<Self>, now: Timestamp, byte_count: u64) -> CreditPermit {
        let _turn = self.queue.lock().await;
        while !self.state.lock().try_reserve_bytes(now, byte_count) {
            self.change.notified().await;
        }
        CreditPermit { credit: self.clone(), byte_count }
    }

    pub(super) fn get_activity_time(&self) -> Timestamp {
        self.state.lock().active_at
    }

    pub(super) fn record_activity(&self, now: Timestamp) {
        let mut state = self.state.lock();
        state.active_at = state.active_at.max(now);
    }

    /// Returns whether further values may soon need more than the initial credit.
    pub(super) fn is_busy(&self) -> bool {
        self.state.lock().in_flight_bytes >= INITIAL_CREDIT_BYTES / 2
    }

    /// Returns the id that the next poll carries, if one is due.
    pub(super) fn start_poll(&self, now: Timestamp, generate_id: impl FnOnce() -> u64) -> Option<u64> {
        let mut state = self.state.lock();
        (now >= state.next_poll_at).then(|| {
            state.next_poll_at = now + POLL_INTERVAL_US;
            *state.uploader_id.get_or_insert_with(generate_id)
        })
    }

    pub(super) fn record_status(&self, now: Timestamp, status: UploadStatus) {
        let previous = self.state.lock().status.replace(status);
        if previous.is_some_and(|previous| previous.progress_count != status.progress_count) {
            self.record_activity(now);
        }
        self.change.notify_one();
    }
}

impl State {
    fn try_reserve_bytes(&mut self, now: Timestamp, byte_count: u64) -> bool {
        self.status.take_if(|_| now > self.next_poll_at + CREDIT_LIFETIME_US);
        let credit_bytes = self.status.map_or(INITIAL_CREDIT_BYTES, |status| status.credit_bytes);
        let has_room = self.in_flight_bytes == 0 || self.in_flight_bytes + byte_count <= credit_bytes;
        if has_room {
            self.in_flight_bytes += byte_count;
        }
        has_room
    }
}

impl Drop for CreditPermit {
    fn drop(&mut self) {
        self.credit.state.lock().in_flight_bytes -= self.byte_count;
        self.credit.change.notify_one();
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn values_wait_in_order_for_the_granted_credit_which_expires() {
        let credit = Arc::new(UploadCredit::default());
        let acquire = |now, byte_count| Box::pin(credit.acquire_permit(now, byte_count));
        let _first = acquire(0, INITIAL_CREDIT_BYTES - 1).now_or_never().unwrap();
        let (mut second, mut third) = (acquire(0, 2), acquire(0, 1));
        assert!((&mut second).now_or_never().is_none() && (&mut third).now_or_never().is_none());
        credit.record_status(0, UploadStatus { credit_bytes: 2 * INITIAL_CREDIT_BYTES, progress_count: 0 });
        let permits = [second.now_or_never(), third.now_or_never()];
        assert!(permits.iter().all(Option::is_some));
        assert!(acquire(CREDIT_LIFETIME_US + 1, 1).now_or_never().is_none());
    }
}
