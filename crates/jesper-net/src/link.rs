//! The state that senders share with a connection's task: the send queue and the unanswered requests.
//!
//! A link exists before its connection does, so frames queue while it is dialed. Once closed it stays closed.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::pin::Pin;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use jesper_types::Level;
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::frame::{HEADER_BYTES, Kind, append_frame, measure_payload};
use crate::request_batching::RequestBatching;
use crate::statistics::Counters;
use crate::transfer_clock::ConnectionProgress;
use crate::{NetError, QueueLimits};

/// The most unanswered requests on one link.
const MAX_PENDING_REQUESTS: usize = 1 << 16;
/// Frames are appended to one buffer, and so written in one system call, up to this size. A longer request
/// can be cancelled while it is queued.
pub const SEGMENT_BYTES: usize = 256 << 10;

/// The response to a request that is already queued. It has no timeout; dropping it abandons the request,
/// and a large one that is still queued is then not sent.
#[must_use = "dropping a PendingResponse discards the response"]
pub struct PendingResponse {
    receiver: oneshot::Receiver<Result<Bytes, NetError>>,
    registration: Option<(Arc<Link>, u32)>,
    has_own_segment: bool,
}

impl PendingResponse {
    /// Removes a large request that is still queued. If it returns true, the request is never sent or answered.
    pub fn try_cancel(&self) -> bool {
        self.has_own_segment
            && self
                .registration
                .as_ref()
                .is_some_and(|(link, request_id)| link.remove_queued_request(*request_id))
    }

    pub(crate) fn from_error(error: NetError) -> Self {
        let (sender, receiver) = oneshot::channel();
        let _ = sender.send(Err(error));
        Self { receiver, registration: None, has_own_segment: false }
    }

    pub(crate) fn get_connection_progress(&self) -> Option<&[ConnectionProgress; 2]> {
        self.registration.as_ref().map(|(link, _)| &link.progress)
    }
}

impl Future for PendingResponse {
    type Output = Result<Bytes, NetError>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let result = ready!(Pin::new(&mut self.receiver).poll(context));
        self.registration = None;
        Poll::Ready(result.unwrap_or(Err(NetError::Dropped)))
    }
}

impl Drop for PendingResponse {
    fn drop(&mut self) {
        if let Some((link, request_id)) = &self.registration {
            link.state.lock().pending_requests.remove(request_id);
            self.try_cancel();
        }
    }
}

/// Answers one request, from any thread. If it is dropped, the requester gets [`NetError::Dropped`].
pub struct Responder {
    link: Arc<Link>,
    request_id: u32,
    is_answered: bool,
}

impl Responder {
    /// Queues the response. If it does not fit in the queue, the requester gets [`NetError::Dropped`].
    pub fn send_response(mut self, response: &impl BorshSerialize) {
        self.is_answered = self.link.send_frame(Kind::Response, self.request_id, response).is_ok();
    }

    pub(crate) fn new(link: Arc<Link>, request_id: u32) -> Self {
        Self { link, request_id, is_answered: false }
    }
}

impl Drop for Responder {
    fn drop(&mut self) {
        if !self.is_answered {
            // This fails only if the requester has disconnected or stopped reading.
            let _ = self.link.send_frame(Kind::Dropped, self.request_id, &());
        }
    }
}

pub(crate) struct Link {
    pub progress: [ConnectionProgress; 2],
    /// The remote endpoint's highest level, once its hello has arrived.
    pub remote_level: OnceLock<Level>,
    state: Mutex<State>,
    counters: Arc<Counters>,
}

#[derive(Default)]
struct State {
    full_segments: VecDeque<Bytes>,
    /// Follows `full_segments`. Small frames never touch that queue's own allocation.
    open_segment: Vec<u8>,
    queued_bytes: usize,
    pending_requests: foldhash::HashMap<u32, oneshot::Sender<Result<Bytes, NetError>>>,
    next_request_id: u32,
    last_request_at: Option<Instant>,
    /// Present from the first batched request on.
    batching: Option<Box<RequestBatching>>,
    task_waker: Option<Waker>,
    close_reason: Option<NetError>,
    /// Set once a dialed connection may have sent frames.
    is_connected: bool,
}

impl Link {
    pub fn new(counters: Arc<Counters>) -> Arc<Self> {
        Arc::new(Self {
            progress: Default::default(),
            remote_level: OnceLock::new(),
            state: Mutex::default(),
            counters,
        })
    }

    pub fn send_frame(
        &self,
        kind: Kind,
        request_id: u32,
        payload: &impl BorshSerialize,
    ) -> Result<(), NetError> {
        let mut state = self.state.lock();
        self.enqueue_frame(&mut state, kind, request_id, payload)?;
        flush_queue(state);
        Ok(())
    }

    pub fn send_encoded_frame(&self, frame: Bytes) -> Result<(), NetError> {
        let mut state = self.state.lock();
        self.reserve_frame(&mut state, Kind::Message, frame.len() - HEADER_BYTES)?;
        let open_segment = Bytes::from(std::mem::take(&mut state.open_segment));
        state.full_segments.extend([open_segment, frame].into_iter().filter(|segment| !segment.is_empty()));
        flush_queue(state);
        Ok(())
    }

    pub fn send_request(self: Arc<Self>, payload: &impl BorshSerialize) -> Result<PendingResponse, NetError> {
        self.enqueue_request(payload, false)
    }

    pub fn send_batched_request(
        self: Arc<Self>,
        payload: &impl BorshSerialize,
    ) -> Result<PendingResponse, NetError> {
        self.enqueue_request(payload, true)
    }

    fn enqueue_request(
        self: Arc<Self>,
        payload: &impl BorshSerialize,
        is_batched: bool,
    ) -> Result<PendingResponse, NetError> {
        let (sender, receiver) = oneshot::channel();
        let mut state = self.state.lock();
        if state.pending_requests.len() >= MAX_PENDING_REQUESTS {
            return Err(NetError::QueueFull);
        }
        // Ids never repeat on a connection: a late response must not answer a newer request.
        let request_id = state.next_request_id;
        let Some(next_request_id) = request_id.checked_add(1) else {
            drop(state);
            return Err(self.close(NetError::ConnectionLost("request ids are exhausted".into())));
        };
        state.next_request_id = next_request_id;
        let (now, starts_batch) = (Instant::now(), is_batched && state.queued_bytes == 0);
        self.enqueue_frame(&mut state, Kind::Request, request_id, payload)?;
        state.pending_requests.insert(request_id, sender);
        state.last_request_at = Some(now);
        let has_own_segment = state.open_segment.len() > SEGMENT_BYTES;
        let due_at = starts_batch.then(|| state.start_batch(now, request_id)).flatten();
        match is_batched && state.is_holding_batch() {
            true => drop(state),
            false => flush_queue(state),
        }
        if let Some(due_at) = due_at {
            let link = self.clone();
            tokio::spawn(async move {
                tokio::time::sleep_until(due_at).await;
                wake_task(link.state.lock());
            });
        }
        Ok(PendingResponse { receiver, registration: Some((self, request_id)), has_own_segment })
    }

    /// Binds the queue to the connection that was dialed for it. Returns false if the link is closed.
    pub fn mark_connected(&self) -> bool {
        let mut state = self.state.lock();
        state.is_connected = true;
        state.close_reason.is_none()
    }

    /// Moves the queue and the requests of `dialing` to this unused link, and closes `dialing`. Returns false, and
    /// changes nothing, if `dialing` is connected or closed.
    pub fn take_over_queue(&self, dialing: &Self) -> bool {
        let mut source = dialing.state.lock();
        if source.is_connected || source.close_reason.is_some() {
            return false;
        }
        let close_reason = Some(NetError::ConnectionLost("an accepted connection replaced the dial".into()));
        // The waker is that of the dial's task, which must not stand in for the task of this link.
        let task_waker = source.task_waker.take();
        *self.state.lock() =
            std::mem::replace(&mut *source, State { close_reason, task_waker, ..State::default() });
        wake_task(source);
        true
    }

    pub fn complete_request(&self, request_id: u32, result: Result<Bytes, NetError>) {
        let mut state = self.state.lock();
        state.batching.iter_mut().for_each(|batching| batching.record_response(Instant::now()));
        let sender = state.pending_requests.remove(&request_id);
        drop(state);
        if let Some(sender) = sender {
            let _ = sender.send(result);
        }
    }

    pub fn get_queued_bytes(&self) -> usize {
        self.state.lock().queued_bytes
    }

    pub fn is_open(&self) -> bool {
        self.state.lock().close_reason.is_none()
    }

    /// Only the link's task may call this.
    pub async fn wait_for_close(&self) -> NetError {
        poll_fn(|context| self.register_waker(context.waker()).err().map_or(Poll::Pending, Poll::Ready)).await
    }

    pub fn has_pending_requests(&self) -> bool {
        !self.state.lock().pending_requests.is_empty()
    }

    /// Has the next frame or close wake the connection's task. Fails if the link is closed.
    pub fn register_waker(&self, waker: &Waker) -> Result<(), NetError> {
        let mut state = self.state.lock();
        state.task_waker.get_or_insert_with(|| waker.clone());
        state.close_reason.clone().map_or(Ok(()), Err)
    }

    /// Removes the oldest buffer of whole frames, unless they wait for the end of their batch.
    pub fn take_segment(&self) -> Option<Bytes> {
        let mut state =
            Some(self.state.lock()).filter(|state| state.queued_bytes > 0 && !state.is_holding_batch())?;
        let segment =
            state.full_segments.pop_front().unwrap_or_else(|| std::mem::take(&mut state.open_segment).into());
        state.queued_bytes -= segment.len();
        self.counters.queued_bytes.fetch_sub(segment.len() as u64, Relaxed);
        Some(segment)
    }

    /// Discards the queue and fails every unanswered request. Returns the reason of the first call.
    pub fn close(&self, reason: NetError) -> NetError {
        self.close_locked(self.state.lock(), reason)
    }

    /// Returns the order in which [`Self::evict`] should close links, or `None` if it would not close this one.
    pub fn get_eviction_rank(&self, min_busy_age: Option<Duration>) -> Option<(bool, Option<Instant>)> {
        let state = self.state.lock();
        state.is_evictable(min_busy_age).then(|| (!state.pending_requests.is_empty(), state.last_request_at))
    }

    /// Closes the link if it has no unanswered request, or its latest request has `min_busy_age`. Returns whether it did.
    pub fn evict(&self, min_busy_age: Option<Duration>) -> bool {
        let state = self.state.lock();
        state.is_evictable(min_busy_age).then(|| self.close_locked(state, NetError::Evicted)).is_some()
    }

    fn close_locked(&self, mut state: MutexGuard<'_, State>, reason: NetError) -> NetError {
        let reason = state.close_reason.get_or_insert(reason).clone();
        (state.full_segments, state.open_segment) = Default::default();
        self.counters.queued_bytes.fetch_sub(std::mem::take(&mut state.queued_bytes) as u64, Relaxed);
        let pending_requests = std::mem::take(&mut state.pending_requests);
        wake_task(state);
        for sender in pending_requests.into_values() {
            let _ = sender.send(Err(reason.clone()));
        }
        reason
    }

    /// Removes a request that has a segment of its own, unless the connection's task has taken that.
    fn remove_queued_request(&self, request_id: u32) -> bool {
        let state = &mut *self.state.lock();
        let is_request = |segment: &[u8]| {
            <(u32, Kind, u32)>::deserialize(&mut &*segment)
                .is_ok_and(|(_, kind, id)| (kind, id) == (Kind::Request, request_id))
        };
        let segment = match state.full_segments.iter().position(|segment| is_request(segment)) {
            Some(index) => state.full_segments.remove(index),
            None => is_request(&state.open_segment).then(|| std::mem::take(&mut state.open_segment).into()),
        };
        let byte_count = segment.map_or(0, |segment| segment.len());
        state.queued_bytes -= byte_count;
        self.counters.queued_bytes.fetch_sub(byte_count as u64, Relaxed);
        byte_count > 0
    }

    fn enqueue_frame(
        &self,
        state: &mut State,
        kind: Kind,
        request_id: u32,
        payload: &impl BorshSerialize,
    ) -> Result<(), NetError> {
        let payload_length = measure_payload(payload)?;
        self.reserve_frame(state, kind, payload_length)?;
        if !state.open_segment.is_empty()
            && state.open_segment.len() + HEADER_BYTES + payload_length > SEGMENT_BYTES
        {
            state.full_segments.push_back(std::mem::take(&mut state.open_segment).into());
        }
        append_frame(&mut state.open_segment, kind, request_id, payload_length, payload);
        Ok(())
    }

    /// Counts a frame that the caller then queues, unless the link is closed or full.
    fn reserve_frame(&self, state: &mut State, kind: Kind, payload_length: usize) -> Result<(), NetError> {
        if let Some(reason) = &state.close_reason {
            return Err(reason.clone());
        }
        let (limits, endpoint_bytes) = (QueueLimits::DEFAULT, self.counters.queued_bytes.load(Relaxed));
        let has_room = match kind {
            // These frames report a full queue, so they need room beyond it.
            Kind::Dropped => state.queued_bytes <= 2 * limits.link_bytes,
            // A writer's credit for large values can exceed the limit for messages.
            Kind::Request => QueueLimits { link_bytes: 2 * limits.link_bytes, ..limits }.has_room(
                payload_length,
                state.queued_bytes,
                endpoint_bytes as usize,
            ),
            _ => limits.has_room(payload_length, state.queued_bytes, endpoint_bytes as usize),
        };
        if !has_room {
            return Err(NetError::QueueFull);
        }
        let frame_length = HEADER_BYTES + payload_length;
        state.queued_bytes += frame_length;
        self.counters.queued_bytes.fetch_add(frame_length as u64, Relaxed);
        Ok(())
    }
}

impl State {
    fn start_batch(&mut self, now: Instant, request_id: u32) -> Option<Instant> {
        let is_pending = |id| self.pending_requests.contains_key(&id);
        self.batching.get_or_insert_default().start_batch(now, request_id, is_pending)
    }

    fn is_holding_batch(&self) -> bool {
        self.batching.as_ref().is_some_and(|batching| batching.is_holding(Instant::now(), self.queued_bytes))
    }

    fn is_evictable(&self, min_busy_age: Option<Duration>) -> bool {
        let has_age = |(time, age): (Instant, Duration)| time.elapsed() >= age;
        self.close_reason.is_none()
            && (self.pending_requests.is_empty()
                || self.last_request_at.zip(min_busy_age).is_some_and(has_age))
    }
}

fn flush_queue(mut state: MutexGuard<'_, State>) {
    state.batching.iter_mut().for_each(|batching| batching.release_batch());
    wake_task(state);
}

fn wake_task(mut state: MutexGuard<'_, State>) {
    let waker = state.task_waker.take();
    drop(state);
    if let Some(waker) = waker {
        waker.wake();
    }
}
