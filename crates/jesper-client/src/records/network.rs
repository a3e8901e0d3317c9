//! The production environment: tokio timers and mutually authenticated connections.

use std::{
    pin::Pin,
    sync::{Arc, LazyLock},
    task::{Context, Poll, ready},
    time::Duration,
};

use futures::{FutureExt, future::Either};
use jesper_net::{
    Direction, Endpoint, ExpectedTransfer, Identity, Lane, NetError, PeerId, PendingResponse, Rejection,
    Routing, Target, TransferClock, TransferTimer,
};
use jesper_types::{
    CHUNKS_NAMESPACE, ClientConfig, LabId, Membership, NodeId, Operation, PublicKey, SecretKey, Timestamp,
    Verifier, decode, get_system_time,
    wire::{Content, Refusal, Request, Response, WriteRequest},
};
use tokio::time::{Instant, Sleep};

use super::{
    Environment, LinkError, ManualEnvironment, RecordClient,
    manual::{ManualReply, ManualTimer},
};
use crate::{Error, Result};

/// Larger requests use the bulk connection, so that they do not delay votes and small writes.
const MAX_CONTROL_PAYLOAD_BYTES: usize = 128 << 10;
/// Reads of more values, or of more headers without values, use the bulk connection.
const MAX_CONTROL_PAGE_VALUES: u32 = 16;
const MAX_CONTROL_PAGE_HEADERS: u32 = 256;

/// All environments of a process have one clock, because their clients can share timestamps of nodes and routes.
static CLOCK_ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);

/// One identity's connections to the pool. Its methods need a tokio runtime.
pub struct NetEnvironment {
    backend: Backend,
    public_key: PublicKey,
}

enum Backend {
    Network(Endpoint),
    Manual(ManualEnvironment),
}

pub struct NetReply {
    /// `None` if the membership has no address for the node.
    pending: Option<PendingResponse>,
    timer: TransferTimer,
    _upload: Option<ExpectedTransfer>,
}

impl RecordClient {
    /// Creates a client that authenticates with `key`, a user, root or node key of `lab`.
    /// Connections open on first use.
    pub fn new(membership: Membership, lab: LabId, key: &SecretKey) -> Self {
        Self::new_with_routing(membership, lab, key, Routing::default())
    }

    /// As [`Self::new`], with the result of [`create_routing`].
    pub fn new_with_routing(membership: Membership, lab: LabId, key: &SecretKey, routing: Routing) -> Self {
        let endpoint = create_endpoint(&membership, lab, key).with_routing(routing);
        let verifier = Arc::new(Verifier::new(membership.pool_id()));
        Self::from_environment(
            NetEnvironment::from_endpoint(endpoint, key.public_key()),
            membership,
            lab,
            verifier,
        )
    }

    /// Returns a client with this one's key, routing and timeout that dials the addresses of `membership`. The two share no state.
    pub fn with_other_membership(&self, membership: Membership) -> Self {
        let (endpoint, key) = (self.environment().endpoint().create_client(), self.environment().public_key);
        let environment = NetEnvironment::from_endpoint(endpoint, key);
        let verifier = Arc::new(Verifier::new(membership.pool_id()));
        Self::from_environment(environment, membership, self.lab(), verifier).with_timeout(self.timeout)
    }

    /// Creates a client with the identity, routing, timeout and state directory of `config`.
    pub fn from_config(config: &ClientConfig) -> Result<Self> {
        let mut client = Self::new_with_routing(
            config.load_membership()?,
            config.lab,
            &config.secret_key,
            create_routing(config)?,
        );
        client.shared.config.get_or_init(|| config.clone());
        client.timeout = config.timeout.unwrap_or(client.timeout);
        match &config.state_directory {
            Some(path) => client.with_state_directory(path),
            None => Ok(client),
        }
    }

    /// Starts to connect to the likely writer of chunks, so that the handshakes overlap the reads before an upload.
    pub fn prepare_upload(&self) {
        let route = self.view().find_route(&self.lab(), CHUNKS_NAMESPACE.as_bytes());
        let membership = self.get_membership();
        let writer =
            route.and_then(|route| membership.list_writers(&route.shard.descriptor).first().copied());
        if let Backend::Network(endpoint) = &self.environment().backend
            && let Some(target) = writer.and_then(|writer| find_target(&membership, writer))
        {
            endpoint.prepare_link(target, Lane::Control);
            endpoint.prepare_link(target, Lane::Bulk);
        }
    }
}

impl NetEnvironment {
    pub fn new(membership: &Membership, lab: LabId, key: &SecretKey) -> Self {
        Self::from_endpoint(create_endpoint(membership, lab, key), key.public_key())
    }

    /// `endpoint` must be a client that presents `public_key`.
    pub fn from_endpoint(endpoint: Endpoint, public_key: PublicKey) -> Self {
        Self { backend: Backend::Network(endpoint), public_key }
    }

    pub fn public_key(&self) -> PublicKey {
        self.public_key
    }

    /// Delegates everything to `environment`, so that a simulator can run a [`crate::Client`].
    pub fn from_manual(environment: ManualEnvironment, public_key: PublicKey) -> Self {
        Self { backend: Backend::Manual(environment), public_key }
    }

    /// Panics for an environment from [`Self::from_manual`].
    pub fn endpoint(&self) -> &Endpoint {
        let Backend::Network(endpoint) = &self.backend else {
            panic!("a manual environment has no endpoint")
        };
        endpoint
    }

    fn as_manual(&self) -> Option<&ManualEnvironment> {
        if let Backend::Manual(environment) = &self.backend { Some(environment) } else { None }
    }
}

impl Environment for NetEnvironment {
    type Reply = Either<NetReply, ManualReply>;
    type Timer = Either<Pin<Box<Sleep>>, ManualTimer>;

    fn get_time(&self) -> Timestamp {
        self.as_manual().map_or_else(|| CLOCK_ORIGIN.elapsed().as_micros() as u64, Environment::get_time)
    }

    fn get_wall_time(&self) -> Timestamp {
        self.as_manual().map_or_else(get_system_time, Environment::get_wall_time)
    }

    fn generate_random(&self) -> u64 {
        self.as_manual().map_or_else(rand::random, Environment::generate_random)
    }

    fn send_request(&self, membership: &Membership, node: NodeId, request: Request) -> Self::Reply {
        if let Some(environment) = self.as_manual() {
            return Either::Right(environment.send_request(membership, node, request));
        }
        let target = find_target(membership, node);
        let clock = self.endpoint().transfer_clock();
        let upload = expect_upload(clock, &request);
        let pending = target.map(|target| match (&request, select_request_lane(&request)) {
            // A write waits for its writer's tick anyway.
            (Request::Write(_), lane @ Lane::Control) => {
                self.endpoint().send_batched_request(target, lane, &request)
            }
            (_, lane) => self.endpoint().send_request(target, lane, &request),
        });
        Either::Left(NetReply { pending, timer: clock.start_timer(), _upload: upload })
    }

    fn take_transfer_time(&self, reply: &mut Self::Reply) -> u64 {
        match reply {
            Either::Left(NetReply { pending: Some(pending), timer, .. }) => {
                self.endpoint().transfer_clock().take_response_delay(timer, pending)
            }
            Either::Left(_) => 0,
            Either::Right(reply) => reply.take_transfer_time(),
        }
    }

    fn try_cancel_request(&self, reply: &Self::Reply) -> bool {
        match reply {
            Either::Left(reply) => reply.pending.as_ref().is_some_and(PendingResponse::try_cancel),
            Either::Right(reply) => reply.try_cancel(),
        }
    }

    fn transfer_clock(&self) -> Option<&Arc<TransferClock>> {
        self.as_manual().map_or_else(|| Some(self.endpoint().transfer_clock()), Environment::transfer_clock)
    }

    fn sleep_until(&self, time: Timestamp) -> Self::Timer {
        match self.as_manual() {
            Some(environment) => Either::Right(environment.sleep_until(time)),
            None => {
                Either::Left(Box::pin(tokio::time::sleep_until(*CLOCK_ORIGIN + Duration::from_micros(time))))
            }
        }
    }

    async fn yield_now(&self) {
        if self.as_manual().is_none() {
            tokio::task::yield_now().await;
        }
    }
}

impl Future for NetReply {
    type Output = Result<Response, LinkError>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Self::Output> {
        let Some(pending) = &mut self.pending else {
            return Poll::Ready(Err(LinkError {
                cause: "the membership has no address for the node".into(),
                is_unsent: true,
            }));
        };
        Poll::Ready(match ready!(pending.poll_unpin(context)) {
            Ok(bytes) => decode(&bytes).map_err(|error| LinkError {
                cause: format!("malformed response, or one of a later release, for which this client needs an upgrade: {error}"),
                is_unsent: false,
            }),
            Err(NetError::Rejected(Rejection::NotMember(reason))) => {
                Ok(Response::Refused(Refusal::PermissionDenied(reason)))
            }
            Err(error) => Err(LinkError { cause: error.to_string(), is_unsent: error.is_unsent() }),
        })
    }
}

/// Returns the `proxy`, `no_proxy` and `addresses` of `config`.
pub fn create_routing(config: &ClientConfig) -> Result<Routing> {
    let result = Routing::new(config.proxy.as_deref(), &config.no_proxy, config.addresses.clone());
    result.map_err(|error| Error::InvalidArgument(format!("invalid client config: {error}")))
}

fn create_endpoint(membership: &Membership, lab: LabId, key: &SecretKey) -> Endpoint {
    Endpoint::new_client(Identity::new(key.seed(), membership.pool_id().0, lab.0))
}

fn find_target(membership: &Membership, node: NodeId) -> Option<Target<&str>> {
    let peer = PeerId { lab: node.lab.0, key: node.key.0 };
    membership.get_node_address(&node).map(|address| Target { peer, address })
}

/// Announces the value of `request`, if it has one.
pub(super) fn expect_upload(clock: &Arc<TransferClock>, request: &Request) -> Option<ExpectedTransfer> {
    let Request::Write(WriteRequest { operation: Operation::Put { value, .. }, .. }) = request else {
        return None;
    };
    Some(clock.expect_transfer(Direction::Upload, value.len() as u64))
}

/// Returns the lane of `request` and of its response.
pub fn select_request_lane(request: &Request) -> Lane {
    let is_bulk = match request {
        Request::Write(write) => {
            matches!(&write.operation, Operation::Put { value, .. } if value.len() > MAX_CONTROL_PAYLOAD_BYTES)
        }
        Request::Read(read) if read.content == Content::Headers => {
            read.query.limit > MAX_CONTROL_PAGE_HEADERS
        }
        Request::Read(read) => {
            read.query.limit > MAX_CONTROL_PAGE_VALUES
                || read.query.range.start.starts_with(CHUNKS_NAMESPACE.as_bytes())
        }
        Request::Service { .. } => return Lane::Service,
        _ => false,
    };
    if is_bulk { Lane::Bulk } else { Lane::Control }
}
