//! An environment without I/O, for simulators and tests.
//!
//! The driver sets the time or supplies a response, polls its [`PendingOperation`]s, and then drains
//! [`ManualEnvironment::poll_request`]. Equal seeds and inputs give equal outputs.

use std::{
    collections::{BTreeMap, VecDeque},
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, Waker},
};

use futures::{FutureExt, future::BoxFuture};
use jesper_types::{
    Membership, NodeId, Timestamp,
    wire::{Request, Response},
};
use parking_lot::Mutex;
use rand::{RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{Environment, LinkError};

/// Queues requests for a driver, which supplies the time and the responses. Clones share the state.
#[derive(Clone)]
pub struct ManualEnvironment(Arc<Mutex<State>>);

/// An operation on a [`ManualEnvironment`]. Poll it after every input; nothing wakes it.
pub struct PendingOperation<T>(BoxFuture<'static, T>);

pub struct ManualReply {
    environment: ManualEnvironment,
    token: u64,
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
}

impl ManualEnvironment {
    pub fn new(seed: u64, now: Timestamp) -> Self {
        let (requests, responses, reply_wakers, timers) = Default::default();
        let rng = ChaCha8Rng::seed_from_u64(seed);
        Self(Arc::new(Mutex::new(State {
            now,
            clock_offset: 0,
            rng,
            last_token: 0,
            requests,
            responses,
            reply_wakers,
            timers,
        })))
    }

    pub fn set_time(&self, now: Timestamp) {
        let mut state = self.0.lock();
        state.now = now;
        state
            .timers
            .range_mut(..=(now, u64::MAX))
            .filter_map(|(_, waker)| waker.take())
            .for_each(Waker::wake);
    }

    /// Sets the microseconds by which the wall clock is ahead of the time.
    pub fn set_clock_offset(&self, offset: i64) {
        self.0.lock().clock_offset = offset;
    }

    /// Returns the next request to deliver, with its token and destination.
    pub fn poll_request(&self) -> Option<(u64, NodeId, Request)> {
        self.0.lock().requests.pop_front()
    }

    /// Supplies the result of request `token`. The result of an abandoned request is discarded.
    pub fn handle_response(&self, token: u64, result: Result<Response, LinkError>) {
        let mut state = self.0.lock();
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
        let state = self.0.lock();
        state.timers.keys().map(|&(time, _)| time).find(|&time| time > state.now)
    }
}

impl<T> PendingOperation<T> {
    pub fn new(operation: impl Future<Output = T> + Send + 'static) -> Self {
        Self(operation.fuse().boxed())
    }

    /// Advances the operation as far as its inputs allow. Returns its result once.
    pub fn poll_result(&mut self) -> Option<T> {
        (&mut self.0).now_or_never()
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
        self.0.lock().now
    }

    fn get_wall_time(&self) -> Timestamp {
        let state = self.0.lock();
        state.now.saturating_add_signed(state.clock_offset)
    }

    fn generate_random(&self) -> u64 {
        self.0.lock().rng.next_u64()
    }

    fn send_request(&self, _membership: &Membership, node: NodeId, request: Request) -> ManualReply {
        let mut state = self.0.lock();
        let token = state.allocate_token();
        state.requests.push_back((token, node, request));
        state.responses.insert(token, None);
        ManualReply { environment: self.clone(), token }
    }

    fn sleep_until(&self, time: Timestamp) -> ManualTimer {
        let mut state = self.0.lock();
        let key = (time, state.allocate_token());
        state.timers.insert(key, None);
        ManualTimer { environment: self.clone(), key }
    }

    async fn yield_now(&self) {}
}

impl Future for ManualReply {
    type Output = Result<Response, LinkError>;

    fn poll(self: Pin<&mut Self>, context: &mut Context) -> Poll<Self::Output> {
        let mut state = self.environment.0.lock();
        state.reply_wakers.insert(self.token, context.waker().clone());
        let result = state.responses.get_mut(&self.token).and_then(Option::take);
        result.map_or(Poll::Pending, Poll::Ready)
    }
}

impl Drop for ManualReply {
    fn drop(&mut self) {
        let mut state = self.environment.0.lock();
        state.responses.remove(&self.token);
        state.reply_wakers.remove(&self.token);
    }
}

impl Future for ManualTimer {
    type Output = ();

    fn poll(self: Pin<&mut Self>, context: &mut Context) -> Poll<()> {
        let mut state = self.environment.0.lock();
        if state.now >= self.key.0 {
            return Poll::Ready(());
        }
        state.timers.insert(self.key, Some(context.waker().clone()));
        Poll::Pending
    }
}

impl Drop for ManualTimer {
    fn drop(&mut self) {
        self.environment.0.lock().timers.remove(&self.key);
    }
}
