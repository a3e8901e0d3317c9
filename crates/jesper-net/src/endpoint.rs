//! The table of links: dials on first use, backs off after failures, and adopts accepted connections.

use std::fmt::Display;
use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use borsh::BorshSerialize;
use jesper_types::Level;
use parking_lot::{Mutex, RwLock};
use socket2::SockRef;
use tokio::io::Interest;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::{JoinSet, unconstrained};
use tokio::time::{Instant, sleep, timeout};

use crate::connection::{DatagramSource, run_connection};
use crate::connection_limit::{ConnectionLimit, UnauthenticatedPermit};
use crate::datagram_socket::{DatagramSocket, DialerSockets};
use crate::dial_limit::{DialLimit, get_max_open_files};
use crate::frame::{EncodedMessage, Hello, Kind};
use crate::lab_buffers::LabBuffers;
use crate::link::Link;
use crate::resolver::Resolver;
use crate::routing::Route;
use crate::statistics::Counters;
use crate::stream::{configure_socket, connect_socket, create_socket, limit_unsent_bytes};
use crate::tls::TlsSession;
use crate::{
    ANY_LAB, Handler, Identity, KeyBytes, LabBytes, Lane, NetError, PeerId, PendingResponse, Routing,
    Statistics, TransferClock,
};

/// The time allowed for the TCP and TLS handshakes together.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// Further connections wait in the listen backlog.
const MAX_CONCURRENT_HANDSHAKES: usize = 1024;
const LISTEN_BACKLOG: u32 = 4096;
/// The backoff doubles with each consecutive failed dial, within these bounds.
const MIN_BACKOFF: Duration = Duration::from_millis(25);
const MAX_BACKOFF: Duration = Duration::from_secs(1);

/// A remote node: the id that it must present, and the `host:port` that is dialed if there is no link to it.
#[derive(Clone, Copy, Debug)]
pub struct Target<A> {
    pub peer: PeerId,
    /// It is formatted only for a dial.
    pub address: A,
}

/// One identity's links. Its methods need a tokio runtime. Dropping it closes the links.
pub struct Endpoint {
    shared: Arc<Shared>,
}

impl Endpoint {
    /// An endpoint that only sends requests.
    pub fn new_client(identity: Identity) -> Self {
        Self::new(identity, None)
    }

    /// An endpoint that also receives messages and requests, over dialed and accepted connections alike.
    pub fn new_node(identity: Identity, handler: Arc<dyn Handler>) -> Self {
        Self::new(identity, Some(handler))
    }

    /// Sets how addresses are dialed. It panics if the endpoint has been used.
    pub fn with_routing(mut self, routing: Routing) -> Self {
        Arc::get_mut(&mut self.shared).expect("no task uses the endpoint yet").routing = routing;
        self
    }

    /// Returns a client endpoint with this one's identity and routing, and its own links.
    pub fn create_client(&self) -> Self {
        Self::new_client(self.shared.identity.clone()).with_routing(self.shared.routing.clone())
    }

    /// Returns the key that the process at `address` proves, which says nothing about its membership.
    pub async fn fetch_node_key(&self, address: &str) -> Result<KeyBytes, NetError> {
        let route = self.shared.find_route(address)?;
        Ok(self.shared.dial_route(ANY_LAB, &route).await?.0.remote_key)
    }

    /// Returns the highest level of `peer`, if its hello has arrived on the link of `lane`.
    pub fn get_remote_level(&self, peer: PeerId, lane: Lane) -> Option<Level> {
        self.shared.slots.read().get(&(peer, lane))?.get_link()?.ok()?.remote_level.get().copied()
    }

    /// Queues a one-way message. A later loss is reported through [`Handler::handle_link_down`].
    pub fn send_message(
        &self,
        target: Target<impl Display>,
        lane: Lane,
        message: &impl BorshSerialize,
    ) -> Result<(), NetError> {
        self.get_or_dial_link(target, lane)?.send_frame(Kind::Message, 0, message)
    }

    /// As [`Self::send_message`], without a copy.
    pub fn send_encoded_message(
        &self,
        target: Target<impl Display>,
        lane: Lane,
        message: EncodedMessage,
    ) -> Result<(), NetError> {
        self.get_or_dial_link(target, lane)?.send_encoded_frame(message.0)
    }

    /// Queues a request at once. The response returns on the same lane.
    pub fn send_request(
        &self,
        target: Target<impl Display>,
        lane: Lane,
        request: &impl BorshSerialize,
    ) -> PendingResponse {
        self.send_on_link(target, lane, |link| link.send_request(request))
    }

    /// As [`Self::send_request`], but in a steady stream of slow requests it waits up to 10 ms to share a packet.
    pub fn send_batched_request(
        &self,
        target: Target<impl Display>,
        lane: Lane,
        request: &impl BorshSerialize,
    ) -> PendingResponse {
        self.send_on_link(target, lane, |link| link.send_batched_request(request))
    }

    /// Starts a dial unless there is a link. A later frame reports its failure.
    pub fn prepare_link(&self, target: Target<impl Display>, lane: Lane) {
        drop(self.get_or_dial_link(target, lane));
    }

    /// Accepts connections until the future is dropped, which closes them. Their datagrams use the UDP port with the
    /// number of `listener`'s.
    pub fn accept_connections(&self, listener: TcpListener) -> impl Future<Output = ()> + Send + use<> {
        let shared = self.shared.clone();
        // The cooperative budget would allow only some tens of connections per iteration of a busy node's event loop.
        // The backlog would then outlast `HANDSHAKE_TIMEOUT`, and no dial would succeed (journal/scaling.md).
        unconstrained(async move {
            let datagram_socket = listener
                .local_addr()
                .and_then(DatagramSocket::bind)
                .inspect_err(|error| tracing::warn!(%error, "cannot bind the UDP port; accepted connections use only TCP"))
                .ok();
            let handshake_permits = Arc::new(Semaphore::new(MAX_CONCURRENT_HANDSHAKES));
            let mut tasks = JoinSet::new();
            while let Ok(permit) = handshake_permits.clone().acquire_owned().await {
                let socket_permit = shared.connection_limit.acquire_socket_permit().await;
                tokio::select! {
                    Some(_) = tasks.join_next() => {}
                    accepted = listener.accept() => match accepted {
                        Ok((socket, _)) => {
                            tasks.spawn(run_acceptor(shared.clone(), socket, datagram_socket.clone(), permit, socket_permit));
                        }
                        Err(error) => {
                            tracing::warn!(%error, "cannot accept a connection");
                            sleep(MAX_BACKOFF).await;
                        }
                    },
                }
            }
        })
    }

    /// Returns whether, since the last call, a connection yielded with more to read or write at once.
    pub fn take_has_backlog(&self) -> bool {
        self.shared.counters.has_backlog.swap(false, std::sync::atomic::Ordering::Relaxed)
    }

    /// Closes every link that this endpoint sends on. A later send dials again.
    pub fn close_links(&self) {
        let slots = std::mem::take(&mut *self.shared.slots.write());
        for link in slots.values().filter_map(Slot::get_link).flatten() {
            link.close(NetError::ConnectionLost("the local endpoint closed its links".into()));
        }
    }

    /// Returns the clock of this endpoint's transfers. It runs only on a client.
    pub fn transfer_clock(&self) -> &Arc<TransferClock> {
        &self.shared.transfer_clock
    }

    pub fn read_statistics(&self) -> Statistics {
        self.shared.counters.read_statistics()
    }

    fn new(identity: Identity, handler: Option<Arc<dyn Handler>>) -> Self {
        let (slots, counters, transfer_clock, version_mismatch_logged_at) = Default::default();
        let instance_id = rand::random();
        let shared = Shared {
            identity,
            dial_limit: handler.is_none().then(DialLimit::get_process_limit),
            handler,
            counters,
            lab_buffers: LabBuffers::default(),
            connection_limit: ConnectionLimit::new(get_max_open_files()),
            transfer_clock,
            version_mismatch_logged_at,
            dialer_sockets: DialerSockets::default(),
            mean_delay: Arc::default(),
            resolver: Resolver::default(),
            routing: Routing::default(),
            instance_id,
            slots,
        };
        Self { shared: Arc::new(shared) }
    }

    fn send_on_link(
        &self,
        target: Target<impl Display>,
        lane: Lane,
        send_request: impl Fn(Arc<Link>) -> Result<PendingResponse, NetError>,
    ) -> PendingResponse {
        let slot_key = (target.peer, lane);
        loop {
            let target = Target { peer: target.peer, address: &target.address };
            match self.get_or_dial_link(target, lane).and_then(&send_request) {
                // The evicted link's task has not run yet.
                Err(NetError::Evicted) => self.shared.remove_closed_link(slot_key),
                result => return result.unwrap_or_else(PendingResponse::from_error),
            }
        }
    }

    fn get_or_dial_link(&self, target: Target<impl Display>, lane: Lane) -> Result<Arc<Link>, NetError> {
        let slot_key = (target.peer, lane);
        if let Some(result) = self.shared.slots.read().get(&slot_key).and_then(Slot::get_link) {
            return result;
        }
        let mut slots = self.shared.slots.write();
        let previous = slots.get(&slot_key);
        if let Some(result) = previous.and_then(Slot::get_link) {
            return result;
        }
        let backoff = match previous {
            Some(Slot::Failed { backoff, .. }) => (*backoff * 2).min(MAX_BACKOFF),
            _ => MIN_BACKOFF,
        };
        let link = Link::new(self.shared.counters.clone());
        link.send_frame(Kind::Hello, 0, &self.shared.build_hello(lane))?;
        slots.insert(slot_key, Slot::Dialing { link: link.clone(), backoff });
        drop(slots);
        let guard = LinkGuard {
            shared: self.shared.clone(),
            link: link.clone(),
            peer: target.peer,
            lane: Some(lane),
            unauthenticated_permit: None,
        };
        tokio::spawn(run_dialer(guard, target.address.to_string(), lane));
        Ok(link)
    }
}

impl Drop for Endpoint {
    fn drop(&mut self) {
        self.close_links();
    }
}

/// Binds a listener that a restarted process can bind again at once.
/// The IP address `::` also accepts IPv4, and only IPv4 on a system without IPv6.
pub fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let is_dual_stack = address.ip() == Ipv6Addr::UNSPECIFIED;
    let socket = match create_socket(address) {
        Err(_) if is_dual_stack => return bind_listener((Ipv4Addr::UNSPECIFIED, address.port()).into()),
        result => result?,
    };
    if is_dual_stack {
        SockRef::from(&socket).set_only_v6(false)?;
    }
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}

pub(crate) struct Shared {
    pub identity: Identity,
    pub handler: Option<Arc<dyn Handler>>,
    pub counters: Arc<Counters>,
    pub lab_buffers: LabBuffers,
    pub connection_limit: ConnectionLimit,
    pub transfer_clock: Arc<TransferClock>,
    pub version_mismatch_logged_at: Mutex<Option<Instant>>,
    pub dialer_sockets: DialerSockets,
    pub mean_delay: Arc<crate::queueing_delay::MeanDelay>,
    /// Only a client has one.
    dial_limit: Option<Arc<DialLimit>>,
    resolver: Resolver,
    routing: Routing,
    instance_id: u64,
    slots: RwLock<foldhash::HashMap<(PeerId, Lane), Slot>>,
}

impl Shared {
    pub fn build_hello(&self, lane: Lane) -> Hello {
        Hello {
            level: *self.identity.levels.end(),
            min_level: *self.identity.levels.start(),
            pool_id: self.identity.pool_id,
            lane,
            instance_id: self.handler.is_some().then_some(self.instance_id),
            lab: self.identity.lab,
        }
    }

    fn find_route(&self, address: &str) -> Result<Route, NetError> {
        let result = self.routing.find_route(address);
        result.map_err(|error| NetError::Unreachable { address: address.into(), cause: error.to_string() })
    }

    /// `lab` is charged for the lookup of a host name.
    async fn dial_route(&self, lab: LabBytes, route: &Route) -> Result<(TlsSession, TcpStream), NetError> {
        let addresses = self.resolver.resolve_address(lab, route.get_first_hop()).await;
        let handshake = async {
            let mut socket = route.open_tunnel(connect_socket(addresses?.into_iter()).await?).await?;
            if self.handler.is_none() {
                limit_unsent_bytes(&socket);
            }
            Ok((self.identity.connect_tls(&mut socket).await?, socket))
        };
        let result = limit_handshake(handshake).await;
        result.map_err(|error| NetError::Unreachable { address: route.to_string(), cause: error.to_string() })
    }

    fn remove_closed_link(&self, slot_key: (PeerId, Lane)) {
        let mut slots = self.slots.write();
        if slots
            .get(&slot_key)
            .and_then(Slot::get_link)
            .is_some_and(|link| !link.is_ok_and(|link| link.is_open()))
        {
            slots.remove(&slot_key);
        }
    }
}

/// The link used for sending to one peer on one lane. When two nodes dial each other simultaneously, each sends
/// on its own connection and receives on both.
enum Slot {
    Dialing { link: Arc<Link>, backoff: Duration },
    Established { link: Arc<Link>, instance_id: u64 },
    Failed { error: NetError, retry_at: Instant, backoff: Duration },
}

impl Slot {
    /// `None` means that it is time to dial again.
    fn get_link(&self) -> Option<Result<Arc<Link>, NetError>> {
        match self {
            Self::Dialing { link, .. } | Self::Established { link, .. } => Some(Ok(link.clone())),
            Self::Failed { error, retry_at, .. } => (Instant::now() < *retry_at).then(|| Err(error.clone())),
        }
    }
}

/// A task's ownership of a link. However the task ends, the link is closed and leaves the table.
pub(crate) struct LinkGuard {
    pub shared: Arc<Shared>,
    pub link: Arc<Link>,
    /// An accepted connection learns the lab from the hello.
    pub peer: PeerId,
    /// Set while the link may be in the table: from the start if dialed, from a node's hello if accepted.
    pub lane: Option<Lane>,
    /// An accepted connection holds it until a member's hello arrives.
    pub unauthenticated_permit: Option<UnauthenticatedPermit>,
}

impl LinkGuard {
    /// Makes this accepted link replace an unfinished dial to the same node, whose queue starts with a hello.
    /// A busy node thus gets answers on its own connections, however long its listen backlog is.
    pub fn replace_dial(&mut self, lane: Lane, instance_id: u64) -> bool {
        let mut slots = self.shared.slots.write();
        let Some(slot) = slots.get_mut(&(self.peer, lane)) else { return false };
        let is_replaced = matches!(slot, Slot::Dialing { link, .. } if self.link.take_over_queue(link));
        if is_replaced {
            (*slot, self.lane) = (Slot::Established { link: self.link.clone(), instance_id }, Some(lane));
        }
        is_replaced
    }

    /// Makes this the link for sending, unless another link to the same process already is.
    pub fn register_established(&mut self, lane: Lane, instance_id: u64) {
        let slot_key = (self.peer, *self.lane.get_or_insert(lane));
        let mut slots = self.shared.slots.write();
        match slots.get(&slot_key) {
            _ if !self.link.is_open() => return,
            Some(Slot::Dialing { link, .. }) if !Arc::ptr_eq(link, &self.link) => return,
            Some(Slot::Established { instance_id: current_id, .. }) if *current_id == instance_id => return,
            _ => {}
        }
        let previous = slots.insert(slot_key, Slot::Established { link: self.link.clone(), instance_id });
        // The node is reachable again, so the other lane's backoff ends too.
        for lane in [Lane::Control, Lane::Bulk, Lane::Service] {
            if matches!(slots.get(&(self.peer, lane)), Some(Slot::Failed { .. })) {
                slots.remove(&(self.peer, lane));
            }
        }
        drop(slots);
        if let Some(Slot::Established { link, .. }) = previous {
            self.report_link_down(&link.close(NetError::ConnectionLost("the remote node restarted".into())));
        }
    }

    /// Returns the reason for which the link was first closed.
    pub fn close(&mut self, reason: NetError) -> NetError {
        // The table changes first, so that a requester that retries at once does not find the closed link.
        let was_registered = self.lane.take().is_some_and(|lane| self.unregister_link(lane, &reason));
        let reason = self.link.close(reason);
        if was_registered && reason != NetError::Idle {
            self.report_link_down(&reason);
        }
        reason
    }

    fn unregister_link(&self, lane: Lane, reason: &NetError) -> bool {
        let slot_key = (self.peer, lane);
        let mut slots = self.shared.slots.write();
        match slots.get(&slot_key) {
            Some(&Slot::Dialing { ref link, backoff })
                if Arc::ptr_eq(link, &self.link) && *reason != NetError::Evicted =>
            {
                let retry_at = Instant::now() + backoff.mul_f64(rand::random_range(0.5..1.0));
                slots.insert(slot_key, Slot::Failed { error: reason.clone(), retry_at, backoff });
            }
            Some(Slot::Dialing { link, .. } | Slot::Established { link, .. })
                if Arc::ptr_eq(link, &self.link) =>
            {
                slots.remove(&slot_key);
            }
            _ => return false,
        }
        true
    }

    fn report_link_down(&self, reason: &NetError) {
        if let Some(handler) = &self.shared.handler {
            handler.handle_link_down(&self.peer, reason);
        }
    }
}

impl Drop for LinkGuard {
    fn drop(&mut self) {
        self.close(NetError::ConnectionLost("the connection's task was cancelled".into()));
    }
}

async fn run_dialer(mut guard: LinkGuard, address: String, lane: Lane) {
    let _dial_permit = match &guard.shared.dial_limit {
        Some(limit) => match limit.acquire_permit(&guard.link, lane).await {
            None => return drop(guard.close(NetError::Evicted)),
            permit => permit,
        },
        None => None,
    };
    let dial = async {
        let route = guard.shared.find_route(&address)?;
        Ok((guard.shared.dial_route(guard.peer.lab, &route).await?, route.has_proxy()))
    };
    let result = tokio::select! {
        result = dial => result,
        reason = guard.link.wait_for_close() => return drop(guard.close(reason)),
    };
    let reason = match result {
        Ok(_) if !guard.link.mark_connected() => return,
        Ok(((session, socket), has_proxy)) if session.remote_key == guard.peer.key => {
            return run_connection(socket, session, (!has_proxy).then_some(DatagramSource::Dialer), guard)
                .await;
        }
        Ok(_) => NetError::WrongKey { address },
        Err(error) => error,
    };
    guard.close(reason);
}

async fn run_acceptor(
    shared: Arc<Shared>,
    mut socket: TcpStream,
    datagram_socket: Option<Arc<DatagramSocket>>,
    permit: OwnedSemaphorePermit,
    _socket_permit: OwnedSemaphorePermit,
) {
    let handshake = async {
        configure_socket(&socket)?;
        // Handshakes with dialers that have timed out would keep the backlog full, so that every later one does too.
        if socket.ready(Interest::READABLE).await?.is_read_closed() {
            return Err(io::ErrorKind::ConnectionAborted.into());
        }
        Ok((shared.identity.accept_tls(&mut socket).await?, socket))
    };
    let result = limit_handshake(handshake).await;
    drop(permit);
    match result {
        Ok((session, socket)) => {
            let link = Link::new(shared.counters.clone());
            let (permit, eviction) = shared.connection_limit.acquire_unauthenticated_permit();
            let peer = PeerId { lab: [0; 16], key: session.remote_key };
            let guard = LinkGuard { shared, link, peer, lane: None, unauthenticated_permit: Some(permit) };
            tokio::select! {
                () = run_connection(socket, session, datagram_socket.map(DatagramSource::Listener), guard) => {}
                Ok(()) = eviction => tracing::debug!("closed the oldest connection without a valid hello"),
            }
        }
        Err(error) => tracing::debug!(%error, "an incoming TLS handshake failed"),
    }
}

/// Adds the timeout, and boxes the handshake so that its large state is freed when it ends.
fn limit_handshake<T>(handshake: impl Future<Output = io::Result<T>>) -> impl Future<Output = io::Result<T>> {
    Box::pin(async { timeout(HANDSHAKE_TIMEOUT, handshake).await? })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::stream::SecureStream;

    #[tokio::test]
    async fn connections_without_a_hello_cannot_take_every_socket() {
        let create_identity = |seed| Identity::new(&[seed; 32], [0; 32], [0; 16]);
        let mut endpoint = Endpoint::new_client(create_identity(1));
        Arc::get_mut(&mut endpoint.shared).unwrap().connection_limit = ConnectionLimit::new(64);
        let listener = bind_listener((Ipv4Addr::LOCALHOST, 0).into()).unwrap();
        let (address, mut sockets) = (listener.local_addr().unwrap(), Vec::new());
        tokio::spawn(endpoint.accept_connections(listener));
        for _ in 0..100 {
            let mut socket = TcpStream::connect(address).await.unwrap();
            let session = create_identity(2).connect_tls(&mut socket).await.unwrap();
            let mut stream = SecureStream::new(socket, session, Arc::default());
            std::future::poll_fn(|context| stream.poll_flush(context)).await.unwrap();
            sockets.push(stream);
            let connection_count = endpoint.read_statistics().open_connections;
            assert!(connection_count <= 16, "{connection_count} of 32 sockets wait for a hello");
        }
    }
}
