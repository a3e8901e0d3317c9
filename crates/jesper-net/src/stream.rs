//! Moves bytes between a socket and its record layer with as few system calls and copies as possible.
//!
//! All connections of a thread share one large read buffer, so one `read` drains a socket, the buffer stays in
//! the CPU cache, and an idle connection stays small.

use std::cell::RefCell;
use std::io::{self, ErrorKind, IoSlice};
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, ReadBuf};
use tokio::net::{TcpSocket, TcpStream, lookup_host};
use tokio::runtime::Handle;

use crate::NetError;
use crate::records::{RecordLayer, split_off_record};
use crate::statistics::Counters;
use crate::tls::TlsSession;

/// The most bytes that a connection reads, or encrypts, before the thread's other tasks run.
pub(crate) const IO_QUANTUM_BYTES: usize = 256 << 10;
/// A connection fails when sent data stays unacknowledged for this long, as in a partition.
#[cfg(target_os = "linux")]
const ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_secs(10);
/// The silence after which the kernel probes whether the remote host still has the connection. It is as long
/// as common NAT timeouts allow, because a machine has thousands of idle connections.
const KEEPALIVE_TIME: Duration = Duration::from_secs(200);
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(5);
#[cfg(target_os = "linux")]
const MAX_KERNEL_UNSENT_BYTES: u32 = 128 << 10;

thread_local! {
    static READ_BUFFER: RefCell<Vec<u8>> = RefCell::new(vec![0; IO_QUANTUM_BYTES]);
}

/// Connects to the first address of the `host:port` in `address` that accepts.
pub(crate) async fn connect_socket(address: &str) -> io::Result<TcpStream> {
    let mut last_error = io::Error::other("the host name has no address");
    for address in lookup_host(address).await? {
        let connect = async {
            let socket = create_socket(address)?;
            // Delayed acknowledgements share packets with the flights of the TLS handshake.
            #[cfg(target_os = "linux")]
            SockRef::from(&socket).set_tcp_quickack(false)?;
            socket.connect(address).await
        };
        match connect.await {
            Ok(socket) => return configure_socket(&socket).map(|()| socket),
            Err(error) => last_error = error,
        }
    }
    Err(last_error)
}

pub(crate) fn create_socket(address: SocketAddr) -> io::Result<TcpSocket> {
    if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }
}

pub(crate) fn configure_socket(socket: &TcpStream) -> io::Result<()> {
    socket.set_nodelay(true)?;
    let socket = SockRef::from(socket);
    #[cfg(target_os = "linux")]
    socket.set_tcp_user_timeout(Some(ACKNOWLEDGEMENT_TIMEOUT))?;
    socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE_TIME).with_interval(KEEPALIVE_INTERVAL))
}

/// Keeps the kernel from accepting megabytes at once, so that a write shows the progress of an upload.
pub(crate) fn limit_unsent_bytes(_socket: &TcpStream) {
    // Without the option, the progress is only coarser.
    #[cfg(target_os = "linux")]
    let _ = SockRef::from(_socket).set_tcp_notsent_lowat(MAX_KERNEL_UNSENT_BYTES);
}

pub(crate) struct SecureStream {
    socket: TcpStream,
    records: RecordLayer,
    /// Received ciphertext that is not decrypted yet: an incomplete record, or what followed the handshake.
    unread: Vec<u8>,
    /// The encrypted records of the last write, and how many of their bytes the socket has taken.
    unsent: (Vec<Vec<u8>>, usize),
    /// The bytes that the socket has taken since [`Self::take_sent_byte_count`].
    sent_byte_count: usize,
    counters: Arc<Counters>,
}

impl SecureStream {
    pub fn new(socket: TcpStream, session: TlsSession, counters: Arc<Counters>) -> Self {
        counters.open_connections.fetch_add(1, Relaxed);
        Self {
            socket,
            records: session.records,
            unread: session.unread,
            unsent: Default::default(),
            sent_byte_count: 0,
            counters,
        }
    }

    pub fn get_remote_address(&self) -> io::Result<SocketAddr> {
        self.socket.peer_addr()
    }

    pub fn has_incomplete_record(&self) -> bool {
        !self.unread.is_empty()
    }

    pub fn is_flushed(&self) -> bool {
        self.unsent.0.is_empty()
    }

    pub fn take_sent_byte_count(&mut self) -> usize {
        std::mem::take(&mut self.sent_byte_count)
    }

    /// Registers the socket with `runtime` instead, so that its input wakes only that runtime's thread.
    pub fn move_to_runtime(&mut self, runtime: &Handle) -> io::Result<()> {
        let _context = runtime.enter();
        self.socket = TcpStream::from_std(SockRef::from(&self.socket).try_clone()?.into())?;
        Ok(())
    }

    /// Reads the socket once, passes the plaintext to `consume`, and returns the count of bytes read.
    pub fn poll_read(
        &mut self,
        context: &mut Context<'_>,
        mut consume: impl FnMut(&[u8]) -> Result<(), NetError>,
    ) -> Poll<Result<usize, NetError>> {
        // The handshake may already have read whole records.
        if split_off_record(&mut &mut *self.unread)?.is_some() {
            let mut ciphertext = std::mem::take(&mut self.unread);
            self.decrypt_records(&mut ciphertext, &mut consume)?;
        }
        ready!(self.socket.poll_read_ready(context))?;
        READ_BUFFER.with_borrow_mut(|buffer| {
            let mut buffer = ReadBuf::new(buffer);
            buffer.put_slice(&self.unread);
            ready!(Pin::new(&mut self.socket).poll_read(context, &mut buffer))?;
            let length = buffer.filled().len() - self.unread.len();
            if length == 0 {
                return Poll::Ready(Err(NetError::ConnectionLost("closed by the remote endpoint".into())));
            }
            self.counters.received_bytes.fetch_add(length as u64, Relaxed);
            Poll::Ready(self.decrypt_records(buffer.filled_mut(), &mut consume).map(|()| length))
        })
    }

    /// Reads and discards input until the remote endpoint closes the connection.
    pub async fn discard_input(&mut self) -> io::Result<()> {
        tokio::io::copy(&mut self.socket, &mut tokio::io::sink()).await.map(drop)
    }

    /// Encrypts `plaintext` for the next [`Self::poll_flush`].
    pub fn write_plaintext(&mut self, plaintext: &[u8]) -> Result<(), NetError> {
        Ok(self.records.encrypt_records(plaintext, &mut self.unsent.0)?)
    }

    pub fn poll_flush(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let (records, sent_length) = &mut self.unsent;
        while *sent_length < records.iter().map(Vec::len).sum() {
            ready!(self.socket.poll_write_ready(context))?;
            match write_records(&self.socket, records, *sent_length) {
                Ok(length) => {
                    *sent_length += length;
                    self.sent_byte_count += length;
                    self.counters.sent_bytes.fetch_add(length as u64, Relaxed);
                    self.counters.write_calls.fetch_add(1, Relaxed);
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                Err(error) => return Poll::Ready(Err(error)),
            }
        }
        self.unsent = Default::default();
        Poll::Ready(Ok(()))
    }

    fn decrypt_records(
        &mut self,
        mut ciphertext: &mut [u8],
        consume: &mut impl FnMut(&[u8]) -> Result<(), NetError>,
    ) -> Result<(), NetError> {
        while let Some(plaintext) = self.records.decrypt_record(&mut ciphertext)? {
            consume(plaintext)?;
        }
        self.unread = ciphertext.to_vec();
        Ok(())
    }
}

impl Drop for SecureStream {
    fn drop(&mut self) {
        self.counters.open_connections.fetch_sub(1, Relaxed);
    }
}

/// Writes `records`, without their first `offset` bytes, in one system call.
fn write_records(socket: &TcpStream, records: &[Vec<u8>], offset: usize) -> io::Result<usize> {
    if let [record] = records {
        // `send` skips the file layer that `writev` passes through.
        return socket.try_write(&record[offset..]);
    }
    let mut slices = &mut *Vec::from_iter(records.iter().map(|record| IoSlice::new(record)));
    IoSlice::advance_slices(&mut slices, offset);
    socket.try_write_vectored(slices)
}
