//! A UDP socket that many connections share. Its task sorts the received datagrams by their connection ids, and each
//! connection authenticates its own.

use std::collections::hash_map::Entry;
use std::io::{self, ErrorKind};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::sync::{Arc, Weak};
use std::task::Waker;

use futures::task::AtomicWaker;
use parking_lot::Mutex;
use socket2::{Domain, Socket, Type};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::task::JoinSet;

use crate::datagram_cipher::ConnectionId;
use crate::sequencer::MAX_WINDOW_BYTES;

/// For each direction. The kernel lowers it to `net.core.rmem_max` or `wmem_max`. An overflow moves the affected connections to TCP for a while.
const SOCKET_BUFFER_BYTES: usize = 4 << 20;
const MAX_DATAGRAM_BYTES: usize = 1 << 16;
/// The most datagrams that the task reads before the thread's other tasks run.
const QUANTUM_DATAGRAM_COUNT: usize = 1024;
const MAX_QUEUED_DATAGRAMS: usize = 64;
const MAX_QUEUED_BYTES: usize = 2 * MAX_WINDOW_BYTES;

/// Dropping it ends its task.
pub(crate) struct DatagramSocket {
    receiver: Arc<Receiver>,
    _task: JoinSet<()>,
}

/// The sockets of an endpoint's dialed connections, for IPv4 and IPv6. Each is open while a connection uses it.
#[derive(Default)]
pub(crate) struct DialerSockets([Mutex<Weak<DatagramSocket>>; 2]);

/// One connection's use of a socket.
pub(crate) struct Registration {
    socket: Arc<DatagramSocket>,
    connection_id: ConnectionId,
    queue: Arc<Queue>,
}

struct Receiver {
    socket: AsyncFd<UdpSocket>,
    /// Locked from the read of a datagram until it is queued, which keeps the order.
    state: Mutex<ReceiverState>,
}

struct ReceiverState {
    buffer: Vec<u8>,
    queues: foldhash::HashMap<ConnectionId, Arc<Queue>>,
}

#[derive(Default)]
struct Queue {
    /// Each with its source.
    datagrams: Mutex<Vec<(Vec<u8>, SocketAddr)>>,
    waker: AtomicWaker,
}

impl DatagramSocket {
    /// The IP address `::` also receives IPv4.
    pub fn bind(address: SocketAddr) -> io::Result<Arc<Self>> {
        let socket = Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
        if address.ip() == Ipv6Addr::UNSPECIFIED {
            socket.set_only_v6(false)?;
        }
        socket.set_nonblocking(true)?;
        socket.set_recv_buffer_size(SOCKET_BUFFER_BYTES)?;
        socket.set_send_buffer_size(SOCKET_BUFFER_BYTES)?;
        socket.bind(&address.into())?;
        // An interest in writing, which tokio's own socket has, would wake the thread after every send.
        // SAFETY: A `UdpSocket` owns its descriptor and never replaces it.
        let socket = unsafe { AsyncFd::register_with_interest(UdpSocket::from(socket), Interest::READABLE) }?;
        let receiver = Arc::new(Receiver {
            socket,
            state: Mutex::new(ReceiverState {
                buffer: vec![0; MAX_DATAGRAM_BYTES],
                queues: Default::default(),
            }),
        });
        let mut task = JoinSet::new();
        task.spawn(receiver.clone().receive_datagrams());
        Ok(Arc::new(Self { receiver, _task: task }))
    }

    /// Returns `None` if another connection has `connection_id`.
    pub fn register_connection(self: Arc<Self>, connection_id: ConnectionId) -> Option<Registration> {
        let queue = match self.receiver.state.lock().queues.entry(connection_id) {
            Entry::Vacant(entry) => entry.insert(Arc::default()).clone(),
            Entry::Occupied(_) => return None,
        };
        Some(Registration { socket: self, connection_id, queue })
    }
}

impl DialerSockets {
    pub fn get_or_bind_socket(&self, remote_ip: IpAddr) -> io::Result<Arc<DatagramSocket>> {
        let (index, local_ip) = match remote_ip {
            IpAddr::V4(_) => (0, IpAddr::from(Ipv4Addr::UNSPECIFIED)),
            IpAddr::V6(_) => (1, Ipv6Addr::UNSPECIFIED.into()),
        };
        let mut current = self.0[index].lock();
        let socket = current.upgrade().map_or_else(|| DatagramSocket::bind((local_ip, 0).into()), Ok)?;
        *current = Arc::downgrade(&socket);
        Ok(socket)
    }
}

impl Registration {
    pub fn send_datagram(&self, datagram: &[u8], destination: SocketAddr) -> io::Result<usize> {
        self.socket.receiver.socket.get_ref().send_to(datagram, destination)
    }

    /// Has the connection's next datagram wake `waker`.
    pub fn register_waker(&self, waker: &Waker) {
        self.queue.waker.register(waker);
    }

    /// Removes the connection's unauthenticated datagrams.
    pub fn take_datagrams(&self) -> Vec<(Vec<u8>, SocketAddr)> {
        std::mem::take(&mut self.queue.datagrams.lock())
    }

    /// Reads the socket without waiting for its task.
    pub fn drain_socket(&self) {
        self.socket.receiver.read_quantum();
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        self.socket.receiver.state.lock().queues.remove(&self.connection_id);
    }
}

impl Receiver {
    async fn receive_datagrams(self: Arc<Self>) {
        while let Ok(mut readiness) = self.socket.readable().await {
            match self.read_quantum() {
                true => readiness.clear_ready(),
                false => tokio::task::yield_now().await,
            }
        }
    }

    /// Returns whether the socket is drained.
    fn read_quantum(&self) -> bool {
        (0..QUANTUM_DATAGRAM_COUNT)
            .any(|_| self.read_datagram().is_err_and(|error| error.kind() == ErrorKind::WouldBlock))
    }

    fn read_datagram(&self) -> io::Result<()> {
        let ReceiverState { buffer, queues } = &mut *self.state.lock();
        let (length, source) = self.socket.get_ref().recv_from(buffer)?;
        let Some(queue) = buffer[..length].first_chunk().and_then(|id: &ConnectionId| queues.get(id)) else {
            return Ok(());
        };
        let mut datagrams = queue.datagrams.lock();
        let queued_bytes: usize = datagrams.iter().map(|(datagram, _)| datagram.len()).sum();
        if datagrams.len() < MAX_QUEUED_DATAGRAMS && queued_bytes + length <= MAX_QUEUED_BYTES {
            datagrams.push((buffer[..length].to_vec(), source));
        }
        drop(datagrams);
        queue.waker.wake();
        Ok(())
    }
}
