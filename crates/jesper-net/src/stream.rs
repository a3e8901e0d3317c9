//! Moves bytes between a socket and its TLS state with as few system calls as possible.
//!
//! rustls reads about 4 KiB per call and keeps that buffer per connection. Here all connections of a thread
//! share one large read buffer instead, so one `read` drains a socket and an idle connection stays small.

use std::cell::RefCell;
use std::io::{self, BufRead, ErrorKind, IoSlice, Write};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, ReadBuf};
use tokio::net::TcpStream;
use tokio_rustls::TlsStream;

use crate::NetError;
use crate::statistics::Counters;

/// The most bytes that a connection reads, or encrypts, before the thread's other tasks run.
pub(crate) const IO_QUANTUM_BYTES: usize = 256 << 10;
/// A connection fails when sent data stays unacknowledged for this long, as in a partition.
#[cfg(target_os = "linux")]
const ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_secs(10);
/// The silence after which the kernel probes whether the remote host still has the connection.
const KEEPALIVE_TIME: Duration = Duration::from_secs(60);
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(5);

thread_local! {
    static READ_BUFFER: RefCell<Vec<u8>> = RefCell::new(vec![0; IO_QUANTUM_BYTES]);
}

pub(crate) fn configure_socket(socket: &TcpStream) -> io::Result<()> {
    socket.set_nodelay(true)?;
    let socket = SockRef::from(socket);
    #[cfg(target_os = "linux")]
    socket.set_tcp_user_timeout(Some(ACKNOWLEDGEMENT_TIMEOUT))?;
    socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE_TIME).with_interval(KEEPALIVE_INTERVAL))
}

pub(crate) struct SecureStream {
    socket: TcpStream,
    tls: rustls::Connection,
    counters: Arc<Counters>,
}

impl SecureStream {
    /// Boxed, because an async function stores each value that it moves once more.
    pub fn new(stream: TlsStream<TcpStream>, counters: Arc<Counters>) -> Box<Self> {
        let (socket, mut tls) = match stream {
            TlsStream::Client(stream) => {
                let (socket, tls) = stream.into_inner();
                (socket, rustls::Connection::from(tls))
            }
            TlsStream::Server(stream) => {
                let (socket, tls) = stream.into_inner();
                (socket, rustls::Connection::from(tls))
            }
        };
        // The caller encrypts one quantum at a time.
        tls.set_buffer_limit(None);
        counters.open_connections.fetch_add(1, Relaxed);
        Box::new(Self { socket, tls, counters })
    }

    /// Reads the socket once, passes the plaintext to `consume`, and returns the count of bytes read.
    pub fn poll_read(
        &mut self,
        context: &mut Context<'_>,
        mut consume: impl FnMut(&[u8]) -> Result<(), NetError>,
    ) -> Poll<Result<usize, NetError>> {
        // The handshake may already have read the first frames.
        self.drain_plaintext(&mut consume)?;
        ready!(self.socket.poll_read_ready(context))?;
        READ_BUFFER.with_borrow_mut(|buffer| {
            let mut buffer = ReadBuf::new(buffer);
            ready!(Pin::new(&mut self.socket).poll_read(context, &mut buffer))?;
            let mut ciphertext = buffer.filled();
            self.counters.received_bytes.fetch_add(ciphertext.len() as u64, Relaxed);
            loop {
                if self.tls.read_tls(&mut ciphertext)? == 0 {
                    return Poll::Ready(Err(NetError::ConnectionLost(
                        "closed by the remote endpoint".into(),
                    )));
                }
                self.tls.process_new_packets().map_err(io::Error::other)?;
                self.drain_plaintext(&mut consume)?;
                if ciphertext.is_empty() {
                    return Poll::Ready(Ok(buffer.filled().len()));
                }
            }
        })
    }

    /// Encrypts `plaintext` for the next [`Self::poll_flush`].
    pub fn write_plaintext(&mut self, plaintext: &[u8]) -> io::Result<()> {
        self.tls.writer().write_all(plaintext)
    }

    pub fn poll_flush(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        while self.tls.wants_write() {
            ready!(self.socket.poll_write_ready(context))?;
            match self.tls.write_tls(&mut SocketWriter(&self.socket)) {
                Ok(length) => {
                    self.counters.sent_bytes.fetch_add(length as u64, Relaxed);
                    self.counters.write_calls.fetch_add(1, Relaxed);
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                Err(error) => return Poll::Ready(Err(error)),
            }
        }
        Poll::Ready(Ok(()))
    }

    fn drain_plaintext(
        &mut self,
        consume: &mut impl FnMut(&[u8]) -> Result<(), NetError>,
    ) -> Result<(), NetError> {
        let mut reader = self.tls.reader();
        while let Ok(plaintext @ [_, ..]) = reader.fill_buf() {
            let length = plaintext.len();
            consume(plaintext)?;
            reader.consume(length);
        }
        Ok(())
    }
}

impl Drop for SecureStream {
    fn drop(&mut self) {
        self.counters.open_connections.fetch_sub(1, Relaxed);
    }
}

struct SocketWriter<'a>(&'a TcpStream);

impl Write for SocketWriter<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.try_write(bytes)
    }

    fn write_vectored(&mut self, slices: &[IoSlice<'_>]) -> io::Result<usize> {
        match slices {
            // `send` skips the file layer that `writev` passes through.
            [slice] => self.0.try_write(slice),
            _ => self.0.try_write_vectored(slices),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
