//! Decides when a link's writes wait for later ones, so that they share a packet. It does no I/O.
//!
//! Only a steady stream of slow requests waits. A caller that sends its next request when the last one is answered
//! never does (journal/client-packets.md).

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

/// The time between two batches, and so the longest wait.
const BATCH_INTERVAL: Duration = Duration::from_millis(10);
/// Requests wait only while an earlier one has been unanswered for this long, which makes the wait small beside their latency.
const MIN_PENDING_TIME: Duration = Duration::from_millis(40);
/// The requests within this time of a response are probably those of the answered callers, for which the writer waits.
const RESPONSE_GRACE_PERIOD: Duration = Duration::from_millis(4);
/// A batch of this size leaves at once, so that it usually fits into a datagram.
const MAX_BATCH_BYTES: usize = 24 << 10;
/// A request that is never answered would otherwise keep an entry for each later one.
const MAX_TRACKED_BATCHES: usize = 64;

#[derive(Default)]
pub(crate) struct RequestBatching {
    /// The id of each batch's first request, and when the batch leaves. The oldest come first.
    batches: VecDeque<(u32, Instant)>,
    answered_at: Option<Instant>,
    held_until: Option<Instant>,
}

impl RequestBatching {
    /// Records a request that is the only frame in the queue. Returns the time until which it must wait, if any.
    pub fn start_batch(
        &mut self,
        now: Instant,
        request_id: u32,
        is_pending: impl Fn(u32) -> bool,
    ) -> Option<Instant> {
        let due_at = self.batches.back().map_or(now, |&(_, sent_at)| now.max(sent_at + BATCH_INTERVAL));
        while self.batches.pop_front_if(|(id, _)| !is_pending(*id)).is_some() {}
        let may_wait = self.batches.front().is_some_and(|&(_, sent_at)| sent_at + MIN_PENDING_TIME <= now)
            && self.answered_at.is_none_or(|time| time + RESPONSE_GRACE_PERIOD <= now);
        self.held_until = (may_wait && now < due_at).then(|| due_at.min(now + BATCH_INTERVAL));
        self.batches.truncate(MAX_TRACKED_BATCHES - 1);
        self.batches.push_back((request_id, self.held_until.unwrap_or(now)));
        self.held_until
    }

    pub fn record_response(&mut self, now: Instant) {
        self.answered_at = Some(now);
    }

    /// Ends the wait, for a frame that must leave at once.
    pub fn release_batch(&mut self) {
        self.held_until = None;
    }

    /// Returns whether the `queued_bytes` must still wait.
    pub fn is_holding(&self, now: Instant, queued_bytes: usize) -> bool {
        queued_bytes < MAX_BATCH_BYTES && self.held_until.is_some_and(|time| now < time)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;
    use crate::link::Link;

    /// Sends a request in each millisecond of one second that `is_sending` selects. The remote endpoint answers
    /// a request after `latency_ms`, at the next multiple of 50 ms. Returns the packet count and the longest wait.
    fn send_requests(latency_ms: u32, is_sending: impl Fn(u32) -> bool) -> (usize, Duration) {
        let (start, mut batching) = (Instant::now(), RequestBatching::default());
        let (mut response_times, mut packet_count, mut max_wait) = (BTreeMap::new(), 0, Duration::ZERO);
        for time_ms in 0..1000 {
            let now = start + Duration::from_millis(time_ms.into());
            if response_times.extract_if(.., |_, due_ms| *due_ms <= time_ms).count() > 0 {
                batching.record_response(now);
            }
            if !is_sending(time_ms) {
                continue;
            }
            if !batching.is_holding(now, 0) {
                let due_at = batching.start_batch(now, time_ms, |id| response_times.contains_key(&id));
                (packet_count, max_wait) = (packet_count + 1, max_wait.max(due_at.unwrap_or(now) - now));
            }
            response_times.insert(time_ms, (time_ms + latency_ms).next_multiple_of(latency_ms.min(50)));
        }
        (packet_count, max_wait)
    }

    #[test]
    fn a_steady_stream_of_slow_requests_shares_packets() {
        let (packet_count, max_wait) = send_requests(100, |time_ms| time_ms % 2 == 0);
        assert!(packet_count < 170, "500 requests took {packet_count} packets");
        assert!(max_wait <= BATCH_INTERVAL, "{max_wait:?}");
    }

    #[test]
    fn fast_rare_and_closed_loop_requests_never_wait() {
        assert_eq!(send_requests(15, |_| true), (1000, Duration::ZERO));
        assert_eq!(send_requests(100, |time_ms| time_ms % 10 == 0), (100, Duration::ZERO));
        // Eight callers in lockstep, and then two groups of callers that send within 3 ms of their responses.
        assert_eq!(send_requests(100, |time_ms| time_ms % 150 < 8).1, Duration::ZERO);
        let follows_response = |time_ms| time_ms % 50 < if time_ms < 100 { 1 } else { 3 };
        assert_eq!(send_requests(90, follows_response).1, Duration::ZERO);
    }

    #[tokio::test(start_paused = true)]
    async fn a_batch_leaves_at_its_time_at_its_size_or_with_another_request() {
        let link = Link::new(Default::default());
        let send_write = |length: usize| link.clone().send_batched_request(&vec![0u8; length]).unwrap();
        let mut responses = vec![send_write(1)];
        assert!(link.take_segment().is_some());
        tokio::time::sleep(MIN_PENDING_TIME).await;
        responses.push(send_write(1));
        let frame_length = link.take_segment().unwrap().len();

        let started_at = Instant::now();
        responses.extend([send_write(1), send_write(1)]);
        let wait_for_segment = std::future::poll_fn(|context| {
            link.register_waker(context.waker()).unwrap();
            link.take_segment().map_or(std::task::Poll::Pending, std::task::Poll::Ready)
        });
        assert_eq!((wait_for_segment.await.len(), started_at.elapsed()), (2 * frame_length, BATCH_INTERVAL));

        let send_read = || link.clone().send_request(&()).unwrap();
        for send_next in [&send_read as &dyn Fn() -> _, &|| send_write(MAX_BATCH_BYTES)] {
            responses.push(send_write(1));
            assert!(link.take_segment().is_none());
            responses.push(send_next());
            assert!(link.take_segment().is_some_and(|segment| segment.len() > frame_length));
        }
    }
}
