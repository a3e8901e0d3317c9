//! An environment without I/O, for simulators and tests.
//!
//! The driver sets the time or supplies a response, polls its [`PendingOperation`]s, and then drains
//! [`ManualEnvironment::poll_request`]. Equal seeds and inputs give equal outputs.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::{Context, Poll, Wake, Waker},
};

use futures::{FutureExt, future::BoxFuture};
use jesper_net::{
    ConnectionProgress, Direction, ExpectedTransfer, Lane, SEGMENT_BYTES, TransferClock, TransferTimer,
};
use jesper_types::{
    Membership, NodeId, Timestamp,
    wire::{Request, Response},
};
use parking_lot::Mutex;
use rand::{RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{Environment, LinkError, network::expect_upload, select_request_lane};

/// Queues requests for a driver, which supplies the time and the responses. Clones share the state.
#[derive(Clone)]
pub struct ManualEnvironment {
    state: Arc<Mutex<State>>,
    transfer_clock: Option<Arc<TransferClock>>,
}

/// An operation on a [`ManualEnvironment`]. Poll it after every input, which is cheap unless that input concerns it.
pub struct PendingOperation<T> {
    future: BoxFuture<'static, T>,
    is_woken: Arc<WakeFlag>,
}

struct WakeFlag(AtomicBool);

pub struct ManualReply {
    environment: ManualEnvironment,
    token: u64,
    connection: (NodeId, Lane),
    timer: Option<TransferTimer>,
    _upload: Option<ExpectedTransfer>,
}

pub struct ManualTimer {
    environment: ManualEnvironment,
    /// The expiry time and a unique token.
    key: (Timestamp, u64),
}

struct State {
    now: Timestamp,
    clock_offset: i64,
    rng: ChaCha8Rng,
    last_token: u64,
    requests: VecDeque<(u64, NodeId, Request)>,
    /// Has an entry for each request that an operation still awaits.
    responses: BTreeMap<u64, Option<Result<Response, LinkError>>>,
    reply_wakers: BTreeMap<u64, Waker>,
    timers: BTreeMap<(Timestamp, u64), Option<Waker>>,
    connections: BTreeMap<(NodeId, Lane), [ConnectionProgress; 2]>,
    /// The large requests that the driver has queued and not started to send.
    cancellable_requests: BTreeSet<u64>,
}

impl ManualEnvironment {
    pub fn new(seed: u64, now: Timestamp) -> Self {
        let (requests, responses, reply_wakers, timers, connections, cancellable_requests) =
            Default::default();
        let rng = ChaCha8Rng::seed_from_u64(seed);
        let state = State {
            now,
            clock_offset: 0,
            rng,
            last_token: 0,
            requests,
            responses,
            reply_wakers,
            timers,
            connections,
            cancellable_requests,
        };
        Self { state: Arc::new(Mutex::new(state)), transfer_clock: None }
    }

    /// For a driver whose links have a bandwidth, and which calls [`Self::record_transfer`].
    pub fn with_transfer_clock(self) -> Self {
        let clock = TransferClock::default();
        clock.set_time(self.get_time());
        Self { transfer_clock: Some(Arc::new(clock)), ..self }
    }

    /// Records that `connection` transfers `byte_count` bytes at `now`, and whether they end within a frame.
    pub fn record_transfer(
        &self,
        now: Timestamp,
        connection: (NodeId, Lane),
        direction: Direction,
        byte_count: usize,
        is_incomplete: bool,
    ) {
        let Some(clock) = &self.transfer_clock else { return };
        clock.set_time(now);
        let mut state = self.state.lock();
        clock.record_transfer(
            state.connections.entry(connection).or_default(),
            direction,
            byte_count,
            is_incomplete,
        );
    }

    /// Records that the frame of request `token` waits in a send queue. Call [`Self::start_request`] before sending it.
    pub fn record_queued_request(&self, token: u64, frame_length: usize) {
        if frame_length > SEGMENT_BYTES {
            self.state.lock().cancellable_requests.insert(token);
        }
    }

    /// Returns false if the queued request `token` was cancelled, and must not be sent.
    pub fn start_request(&self, token: u64, frame_length: usize) -> bool {
        frame_length <= SEGMENT_BYTES || self.state.lock().cancellable_requests.remove(&token)
    }

    pub fn set_time(&self, now: Timestamp) {
        let mut state = self.state.lock();
        state.now = now;
        self.transfer_clock.iter().for_each(|clock| clock.set_time(now));
        state
            .timers
            .range_mut(..=(now, u64::MAX))
            .filter_map(|(_, waker)| waker.take())
            .for_each(Waker::wake);
    }

    /// Sets the microseconds by which the wall clock is ahead of the time.
    pub fn set_clock_offset(&self, offset: i64) {
        self.state.lock().clock_offset = offset;
    }

    /// Returns the next request to deliver, with its token and destination.
    pub fn poll_request(&self) -> Option<(u64, NodeId, Request)> {
        self.state.lock().requests.pop_front()
    }

    /// Supplies the result of request `token`. The result of an abandoned request is discarded.
    pub fn handle_response(&self, token: u64, result: Result<Response, LinkError>) {
        let mut state = self.state.lock();
        if let Some(slot) = state.responses.get_mut(&token) {
            slot.get_or_insert(result);
        }
        if let Some(waker) = state.reply_wakers.remove(&token) {
            waker.wake();
        }
    }

    /// Returns the earliest time at which an operation must be polled again.
    pub fn next_timeout(&self) -> Option<Timestamp> {
        // An expired timer stays registered while its operation awaits something else.
        let state = self.state.lock();
        state.timers.keys().map(|&(time, _)| time).find(|&time| time > state.now)
    }
}

impl<T> PendingOperation<T> {
    pub fn new(operation: impl Future<Output = T> + Send + 'static) -> Self {
        Self { future: operation.fuse().boxed(), is_woken: Arc::new(WakeFlag(true.into())) }
    }

    /// Advances the operation as far as its inputs allow. Returns its result once.
    pub fn poll_result(&mut self) -> Option<T> {
        if !self.is_woken() {
            return None;
        }
        self.is_woken.0.store(false, Relaxed);
        match self.future.poll_unpin(&mut Context::from_waker(&self.is_woken.clone().into())) {
            Poll::Ready(result) => Some(result),
            Poll::Pending => None,
        }
    }

    /// Returns whether an input, or another operation, has woken it since the last poll.
    pub fn is_woken(&self) -> bool {
        self.is_woken.0.load(Relaxed)
    }
}

impl Wake for WakeFlag {
    fn wake(self: Arc<Self>) {
        self.0.store(true, Relaxed);
    }
}

impl State {
    fn allocate_token(&mut self) -> u64 {
        self.last_token += 1;
        self.last_token
    }
}

impl Environment for ManualEnvironment {
    type Reply = ManualReply;
    type Timer = ManualTimer;

    fn get_time(&self) -> Timestamp {
        self.state.lock().now
    }

    fn get_wall_time(&self) -> Timestamp {
        let state = self.state.lock();
        state.now.saturating_add_signed(state.clock_offset)
    }

    fn generate_random(&self) -> u64 {
        self.state.lock().rng.next_u64()
    }

    fn send_request(&self, _membership: &Membership, node: NodeId, request: Request) -> ManualReply {
        let mut state = self.state.lock();
        let token = state.allocate_token();
        let reply = ManualReply {
            environment: self.clone(),
            token,
            connection: (node, select_request_lane(&request)),
            _upload: self.transfer_clock.as_ref().and_then(|clock| expect_upload(clock, &request)),
            timer: self.transfer_clock.as_ref().map(|clock| clock.start_timer()),
        };
        state.requests.push_back((token, node, request));
        state.responses.insert(token, None);
        reply
    }

    fn take_transfer_time(&self, reply: &mut ManualReply) -> u64 {
        reply.take_transfer_time()
    }

    fn try_cancel_request(&self, reply: &ManualReply) -> bool {
        reply.try_cancel()
    }

    fn transfer_clock(&self) -> Option<&Arc<TransferClock>> {
        self.transfer_clock.as_ref()
    }

    fn sleep_until(&self, time: Timestamp) -> ManualTimer {
        let mut state = self.state.lock();
        let key = (time, state.allocate_token());
        state.timers.insert(key, None);
        ManualTimer { environment: self.clone(), key }
    }

    async fn yield_now(&self) {}
}

impl ManualReply {
    pub(super) fn take_transfer_time(&mut self) -> u64 {
        let (Some(clock), Some(timer)) = (&self.environment.transfer_clock, &mut self.timer) else {
            return 0;
        };
        let mut state = self.environment.state.lock();
        clock.take_connection_delay(timer, state.connections.entry(self.connection).or_default())
    }

    pub(super) fn try_cancel(&self) -> bool {
        self.environment.state.lock().cancellable_requests.remove(&self.token)
    }
}

impl Future for ManualReply {
    type Output = Result<Response, LinkError>;

    fn poll(self: Pin<&mut Self>, context: &mut Context) -> Poll<Self::Output> {
        let mut state = self.environment.state.lock();
        state.reply_wakers.insert(self.token, context.waker().clone());
        let result = state.responses.get_mut(&self.token).and_then(Option::take);
        result.map_or(Poll::Pending, Poll::Ready)
    }
}

impl Drop for ManualReply {
    fn drop(&mut self) {
        let mut state = self.environment.state.lock();
        state.responses.remove(&self.token);
        state.reply_wakers.remove(&self.token);
        state.cancellable_requests.remove(&self.token);
    }
}

impl Future for ManualTimer {
    type Output = ();

    fn poll(self: Pin<&mut Self>, context: &mut Context) -> Poll<()> {
        let mut state = self.environment.state.lock();
        if state.now >= self.key.0 {
            return Poll::Ready(());
        }
        state.timers.insert(self.key, Some(context.waker().clone()));
        Poll::Pending
    }
}

impl Drop for ManualTimer {
    fn drop(&mut self) {
        self.environment.state.lock().timers.remove(&self.key);
    }
}
