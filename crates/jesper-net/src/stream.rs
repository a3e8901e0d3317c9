//! Moves bytes between a socket and its record layer with as few system calls and copies as possible.
//!
//! All connections of a thread share one large read buffer, so one `read` drains a socket, the buffer stays in
//! the CPU cache, and an idle connection stays small.

use std::cell::RefCell;
use std::io::{self, ErrorKind, IoSlice};
use std::net::SocketAddr;
use std::os::fd::AsRawFd;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream::FuturesUnordered};
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, ReadBuf};
use tokio::net::{TcpSocket, TcpStream};
use tokio::runtime::Handle;
use tokio::task::{JoinHandle, spawn_blocking};
use tokio::time::timeout;

use crate::NetError;
use crate::background_send::{BackgroundSend, MAX_BACKGROUND_BYTES, acquire_thread_permit};
use crate::records::{RecordDecrypter, RecordEncrypter, split_off_record};
use crate::statistics::Counters;
use crate::tls::TlsSession;

/// The most bytes that a connection reads, or encrypts, before the thread's other tasks run.
pub(crate) const IO_QUANTUM_BYTES: usize = 256 << 10;
const NEXT_ADDRESS_DELAY: Duration = Duration::from_millis(250);
/// A connection fails when sent data stays unacknowledged for this long, as in a partition.
#[cfg(target_os = "linux")]
const ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_secs(10);
/// The silence after which the kernel probes whether the remote host still has the connection. It is as long
/// as common NAT timeouts allow, because a machine has thousands of idle connections.
const KEEPALIVE_TIME: Duration = Duration::from_secs(200);
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(5);
#[cfg(target_os = "linux")]
const MAX_KERNEL_UNSENT_BYTES: u32 = 128 << 10;
#[cfg(target_os = "linux")]
const INITIAL_RECEIVE_WINDOW_BYTES: libc::c_int = 2 << 20;

thread_local! {
    static READ_BUFFER: RefCell<Vec<u8>> = RefCell::new(vec![0; IO_QUANTUM_BYTES]);
}

/// Connects to the first of `addresses` that accepts. An attempt stays open while the next ones start, because an
/// address can drop packets.
pub(crate) async fn connect_socket(mut addresses: impl Iterator<Item = SocketAddr>) -> io::Result<TcpStream> {
    let connect = |address| async move {
        let socket = create_socket(address)?;
        // Delayed acknowledgements share packets with the flights of the TLS handshake.
        #[cfg(target_os = "linux")]
        SockRef::from(&socket).set_tcp_quickack(false)?;
        widen_receive_window(&socket);
        socket.connect(address).await
    };
    let mut attempts = FuturesUnordered::new();
    let mut last_error = io::Error::other("the host name has no address");
    loop {
        attempts.extend(addresses.next().map(connect));
        match timeout(NEXT_ADDRESS_DELAY, attempts.next()).await {
            Ok(Some(Ok(socket))) => return configure_socket(&socket).map(|()| socket),
            Ok(Some(Err(error))) => last_error = error,
            Ok(None) => return Err(last_error),
            Err(_) => {}
        }
    }
}

/// Linux starts with a window of 64 KiB. With a large MTU it takes five round trips to widen that, and a sender with
/// BBR takes the pause for the path's limit. Unlike `SO_RCVBUF`, a low-water mark raises the buffer's limit and keeps
/// its automatic growth. It allocates nothing.
fn widen_receive_window(_socket: &impl AsRawFd) {
    #[cfg(target_os = "linux")]
    {
        set_option(_socket, libc::SOL_SOCKET, libc::SO_RCVLOWAT, INITIAL_RECEIVE_WINDOW_BYTES);
        set_option(_socket, libc::SOL_SOCKET, libc::SO_RCVLOWAT, 1);
        // Older kernels also set the clamp, from which a SYN derives a window scale that allows only 4 MiB.
        // A connected socket refuses this reset, and raises its clamp automatically.
        set_option(_socket, libc::IPPROTO_TCP, libc::TCP_WINDOW_CLAMP, 0);
    }
}

/// Ignores a failure.
#[cfg(target_os = "linux")]
fn set_option(socket: &impl AsRawFd, level: libc::c_int, name: libc::c_int, value: libc::c_int) {
    let length = size_of_val(&value) as libc::socklen_t;
    // SAFETY: the descriptor is open, and the pointer is to a `c_int` of `length` bytes.
    unsafe { libc::setsockopt(socket.as_raw_fd(), level, name, (&raw const value).cast(), length) };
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
    decrypter: RecordDecrypter,
    /// Absent while `background_send` runs, and after that has failed.
    encrypter: Option<RecordEncrypter>,
    background_send: Option<JoinHandle<io::Result<BackgroundSend>>>,
    /// Received ciphertext that is not decrypted yet: an incomplete record, or what followed the handshake.
    unread: Vec<u8>,
    unsent: UnsentRecords,
    /// The bytes that the socket has taken since [`Self::take_sent_byte_count`].
    sent_byte_count: usize,
    counters: Arc<Counters>,
}

/// The encrypted records of the last write, and how many of their bytes the socket has taken.
#[derive(Default)]
pub(crate) struct UnsentRecords {
    pub records: Vec<Vec<u8>>,
    sent_length: usize,
}

impl SecureStream {
    pub fn new(socket: TcpStream, session: TlsSession, counters: Arc<Counters>) -> Self {
        counters.open_connections.fetch_add(1, Relaxed);
        Self {
            socket,
            decrypter: session.records.decrypter,
            encrypter: Some(session.records.encrypter),
            background_send: None,
            unread: session.unread,
            unsent: Default::default(),
            sent_byte_count: 0,
            counters,
        }
    }

    pub fn get_remote_address(&self) -> io::Result<SocketAddr> {
        self.socket.peer_addr()
    }

    /// Returns 0 if the kernel does not report the size.
    pub fn get_max_segment_bytes(&self) -> usize {
        SockRef::from(&self.socket).tcp_mss().unwrap_or(0) as usize
    }

    /// A dialed socket already has a wide window. An accepted one must be authenticated first.
    pub fn widen_receive_window(&self) {
        widen_receive_window(&self.socket);
    }

    pub fn counters(&self) -> &Arc<Counters> {
        &self.counters
    }

    pub fn has_incomplete_record(&self) -> bool {
        !self.unread.is_empty()
    }

    pub fn is_flushed(&self) -> bool {
        self.unsent.records.is_empty() && self.background_send.is_none()
    }

    /// Returns the bytes that the socket has taken but not sent, or 0 if the kernel does not report them.
    pub fn count_kernel_backlog(&self) -> usize {
        #[cfg(target_os = "linux")]
        {
            let (descriptor, mut byte_count) = (self.socket.as_raw_fd(), 0 as libc::c_int);
            // SAFETY: the descriptor is open, and this request writes one `c_int`.
            if unsafe { libc::ioctl(descriptor, libc::SIOCOUTQNSD as _, &raw mut byte_count) } == 0 {
                return byte_count as usize;
            }
        }
        0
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
        let encrypter = self.encrypter.as_mut().ok_or_else(|| io::Error::from(ErrorKind::BrokenPipe))?;
        Ok(encrypter.encrypt_records(plaintext, &mut self.unsent.records)?)
    }

    /// Moves the start of `plaintext` to another thread, if it is large and the stream is flushed. Returns whether it did.
    pub fn start_background_send(&mut self, plaintext: &mut Bytes) -> bool {
        if plaintext.len() > IO_QUANTUM_BYTES
            && self.is_flushed()
            && let Some(permit) = acquire_thread_permit()
            && let Ok(socket) = SockRef::from(&self.socket).try_clone()
            && let Some(encrypter) = self.encrypter.take()
        {
            let part = plaintext.split_to(plaintext.len().min(MAX_BACKGROUND_BYTES));
            self.background_send = Some(spawn_blocking(move || {
                let _permit = permit;
                BackgroundSend::execute(encrypter, &socket, &part)
            }));
            return true;
        }
        false
    }

    pub fn poll_flush(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        if let Some(task) = &mut self.background_send {
            let result = ready!(Pin::new(task).poll(context));
            self.background_send = None;
            let BackgroundSend { encrypter, unsent, sent_byte_count } = result??;
            (self.encrypter, self.unsent) = (Some(encrypter), unsent);
            self.record_write(sent_byte_count);
        }
        while !self.unsent.records.is_empty() {
            ready!(self.socket.poll_write_ready(context))?;
            let result = self.unsent.write_records(|slices| match slices {
                // `send` skips the file layer that `writev` passes through.
                [slice] => self.socket.try_write(slice),
                _ => self.socket.try_write_vectored(slices),
            });
            match result {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                result => self.record_write(result?),
            }
        }
        Poll::Ready(Ok(()))
    }

    fn record_write(&mut self, length: usize) {
        self.sent_byte_count += length;
        self.counters.sent_bytes.fetch_add(length as u64, Relaxed);
        self.counters.write_calls.fetch_add(1, Relaxed);
    }

    fn decrypt_records(
        &mut self,
        mut ciphertext: &mut [u8],
        consume: &mut impl FnMut(&[u8]) -> Result<(), NetError>,
    ) -> Result<(), NetError> {
        while let Some(plaintext) = self.decrypter.decrypt_record(&mut ciphertext)? {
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

impl UnsentRecords {
    /// Passes the remaining bytes to one call of `write_slices`, and returns how many it took.
    pub fn write_records(
        &mut self,
        write_slices: impl FnOnce(&[IoSlice<'_>]) -> io::Result<usize>,
    ) -> io::Result<usize> {
        let length = if let [record] = &self.records[..] {
            write_slices(&[IoSlice::new(&record[self.sent_length..])])?
        } else {
            let mut slices = &mut *Vec::from_iter(self.records.iter().map(|record| IoSlice::new(record)));
            IoSlice::advance_slices(&mut slices, self.sent_length);
            write_slices(slices)?
        };
        self.sent_length += length;
        if self.sent_length == self.records.iter().map(Vec::len).sum() {
            *self = Self::default();
        }
        Ok(length)
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    fn get_option(socket: &TcpSocket, level: libc::c_int, name: libc::c_int) -> libc::c_int {
        let (mut value, mut length) = (-1, size_of::<libc::c_int>() as libc::socklen_t);
        // SAFETY: the descriptor is open, and the pointer is to a `c_int` of `length` bytes.
        unsafe { libc::getsockopt(socket.as_raw_fd(), level, name, (&raw mut value).cast(), &mut length) };
        value
    }

    #[test]
    fn widened_socket_keeps_no_low_water_mark_and_no_window_clamp() {
        let socket = TcpSocket::new_v4().unwrap();
        // On older kernels, the low-water mark has this effect.
        set_option(&socket, libc::IPPROTO_TCP, libc::TCP_WINDOW_CLAMP, INITIAL_RECEIVE_WINDOW_BYTES);
        widen_receive_window(&socket);
        assert_eq!(get_option(&socket, libc::SOL_SOCKET, libc::SO_RCVLOWAT), 1);
        assert_eq!(get_option(&socket, libc::IPPROTO_TCP, libc::TCP_WINDOW_CLAMP), 0);
    }
}
