//! The task of one established connection: exchanges hellos, dispatches received frames and writes the queue.

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use borsh::BorshSerialize;
use bytes::{Buf, Bytes};
use jesper_types::Level;
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio::task::JoinSet;
use tokio::time::{Instant, Sleep, sleep, sleep_until, timeout};

use crate::connection_limit::SharePermit;
use crate::datagram_cipher::DatagramSecrets;
use crate::datagram_path::{DatagramPath, MIN_DATAGRAM_LEVEL};
use crate::datagram_socket::DatagramSocket;
use crate::endpoint::LinkGuard;
use crate::frame::{
    Frame, FrameDecoder, FrameSink, HEADER_BYTES, Hello, Kind, MAX_HELLO_BYTES, append_frame, decode_payload,
    measure_payload, split_whole_frames,
};
use crate::lab_buffers::BufferCharge;
use crate::sequencer::{Resend, Sequencer};
use crate::stream::{IO_QUANTUM_BYTES, SecureStream};
use crate::tls::TlsSession;
use crate::{ANY_LAB, Direction, Lane, MAX_FRAME_BYTES, NetError, Rejection, Responder, Session};

/// A dialer closes a connection after one to two such periods without traffic. An acceptor waits three times
/// as long, so that its close does not race with a request.
const IDLE_PERIOD: Duration = Duration::from_secs(300);
/// The time allowed for the remote endpoint's hello.
const HELLO_TIMEOUT: Duration = Duration::from_secs(10);
/// The time allowed for the remote endpoint to read a final frame.
const LINGER_TIMEOUT: Duration = Duration::from_secs(2);
/// A socket becomes writable only after tens of kilobytes have left, so a client looks for progress this often.
const BACKLOG_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// An endpoint logs at most one version mismatch per interval, because anyone can cause one.
const VERSION_LOG_INTERVAL: Duration = Duration::from_secs(10);

/// The UDP socket that a connection can use.
pub(crate) enum DatagramSource {
    /// One of the endpoint's sockets for dialed connections.
    Dialer,
    Listener(Arc<DatagramSocket>),
}

/// Serves the connection until it fails or is closed. Without `datagram_source`, it uses only TCP.
pub(crate) async fn run_connection(
    socket: TcpStream,
    session: TlsSession,
    datagram_source: Option<DatagramSource>,
    guard: LinkGuard,
) {
    let is_dialer = guard.lane.is_some();
    let sequencer = Sequencer::new(Instant::now(), session.round_trip, guard.shared.mean_delay.clone());
    let mut connection = Connection {
        path_setup: datagram_source.map(|source| (session.datagram_secrets, source)),
        stream: SecureStream::new(socket, session, guard.shared.counters.clone()),
        path: None,
        sequencer_timer: None,
        decoder: FrameDecoder::default(),
        dispatcher: Dispatcher {
            guard,
            is_dialer,
            has_hello: false,
            is_control_lane: false,
            sequencer,
            session: None,
            charge: None,
            share_permit: None,
            next_runtime: None,
        },
        unsent: Bytes::new(),
        segment_bytes: 0,
        kernel_backlog: None,
        has_recent_traffic: false,
    };
    match connection.transfer_frames().await {
        Ok(runtime) => {
            // Dropping the set cancels the moved connection together with this task.
            let mut task = JoinSet::new();
            task.spawn_on(connection.run_after_move(), &runtime);
            task.join_next().await;
        }
        Err(reason) => connection.close(reason).await,
    }
}

struct Connection {
    stream: SecureStream,
    /// Present until the hello.
    path_setup: Option<(DatagramSecrets, DatagramSource)>,
    /// Only the control lane has one.
    path: Option<DatagramPath>,
    sequencer_timer: Option<Pin<Box<Sleep>>>,
    decoder: FrameDecoder,
    dispatcher: Dispatcher,
    /// The part of the current segment that is not encrypted yet.
    unsent: Bytes,
    /// The size of that whole segment, which stays allocated.
    segment_bytes: usize,
    /// From a client's blocked write until the kernel has sent it: the unsent bytes, and the timer for the next count.
    kernel_backlog: Option<(usize, Pin<Box<Sleep>>)>,
    has_recent_traffic: bool,
}

impl Connection {
    async fn run_after_move(mut self) {
        let reason = self.transfer_frames().await.expect_err("only the hello moves a connection");
        self.close(reason).await;
    }

    /// Returns the runtime on which the connection must continue, or the reason for closing it.
    async fn transfer_frames(&mut self) -> Result<Handle, NetError> {
        let idle_period = if self.dispatcher.is_dialer { IDLE_PERIOD } else { 3 * IDLE_PERIOD };
        let mut timer = pin!(sleep(HELLO_TIMEOUT));
        loop {
            tokio::select! {
                biased;
                result = poll_fn(|context| self.poll_quantum(context)) => {
                    result?;
                    if let Some(runtime) = self.dispatcher.next_runtime.take() {
                        self.stream.move_to_runtime(&runtime)?;
                        return Ok(runtime);
                    }
                    self.dispatcher.guard.shared.counters.has_backlog.store(true, Relaxed);
                    tokio::task::yield_now().await;
                }
                () = &mut timer => {
                    if !self.dispatcher.has_hello {
                        return Err(NetError::ConnectionLost(format!("no hello within {HELLO_TIMEOUT:?}")));
                    }
                    if !self.has_recent_traffic && !self.dispatcher.guard.link.has_pending_requests() {
                        return Err(NetError::Idle);
                    }
                    self.has_recent_traffic = false;
                    timer.as_mut().reset(Instant::now() + idle_period);
                }
            }
        }
    }

    /// Reads and writes until both would block. Ready means that work remains after a quantum or before a move.
    fn poll_quantum(&mut self, context: &mut Context<'_>) -> Poll<Result<(), NetError>> {
        let (mut read_bytes, had_hello) = (0, self.dispatcher.has_hello);
        while read_bytes < IO_QUANTUM_BYTES {
            let consume = |plaintext: &[u8]| self.decoder.decode_input(plaintext, &mut self.dispatcher);
            let Poll::Ready(length) = self.stream.poll_read(context, consume)? else { break };
            read_bytes += length;
        }
        if self.dispatcher.has_hello
            && !(had_hello || self.dispatcher.is_dialer || self.dispatcher.is_control_lane)
        {
            self.stream.widen_receive_window();
        }
        if self.dispatcher.next_runtime.is_some() {
            return Poll::Ready(Ok(()));
        }

        read_bytes += self.receive_datagrams(context.waker())?;

        // The link would keep this task's waker, and the hello can move an accepted connection to another task.
        if self.dispatcher.is_dialer || self.dispatcher.has_hello {
            self.dispatcher.guard.link.register_waker(context.waker())?;
        }
        let mut written_bytes = 0;
        while self.stream.poll_flush(context)?.is_ready() && written_bytes < IO_QUANTUM_BYTES {
            if self.unsent.is_empty() {
                let length = self.start_segment(context.waker())?;
                written_bytes += length;
                if length > 0 && self.unsent.is_empty() {
                    continue;
                }
            }
            // A client's runtime has several threads already.
            if self.dispatcher.session.is_some() && self.stream.start_background_send(&mut self.unsent) {
                continue;
            }
            let length = self.unsent.len().min(IO_QUANTUM_BYTES);
            if length == 0 {
                break;
            }
            self.stream.write_plaintext(&self.unsent[..length])?;
            self.unsent.advance(length);
            written_bytes += length;
        }
        self.arm_sequencer_timer(context);

        if let Some(charge) = &mut self.dispatcher.charge {
            charge.set_buffered_bytes(
                self.decoder.get_buffer_capacity()
                    + self.segment_bytes
                    + self.dispatcher.guard.link.get_queued_bytes()
                    + self.dispatcher.sequencer.get_buffered_bytes(),
            )?;
        }
        if self.dispatcher.guard.shared.handler.is_none() {
            self.record_transfers(context, read_bytes);
        }
        self.has_recent_traffic |= read_bytes + written_bytes > 0;
        if read_bytes.max(written_bytes) < IO_QUANTUM_BYTES { Poll::Pending } else { Poll::Ready(Ok(())) }
    }

    /// Dispatches the frames of the datagrams that are next in order, and returns the count of bytes received.
    fn receive_datagrams(&mut self, waker: &Waker) -> Result<usize, NetError> {
        if let Some((secrets, source)) = self.path_setup.take_if(|_| self.dispatcher.has_hello)
            && self.dispatcher.is_control_lane
            && self.dispatcher.guard.link.remote_level.get() >= Some(&MIN_DATAGRAM_LEVEL)
        {
            self.path = match source {
                DatagramSource::Dialer => DatagramPath::new_dialer(&self.stream, secrets),
                DatagramSource::Listener(socket) => DatagramPath::new_acceptor(&self.stream, secrets, socket),
            };
        }
        let Some(path) = &mut self.path else { return Ok(0) };
        let now = Instant::now();
        // After a pause of this process, the timer can run before the task that reads the socket.
        if self.dispatcher.sequencer.is_reply_overdue(now) {
            path.drain_socket();
        }
        let byte_count = path.receive_datagrams(waker, &self.stream, &mut self.dispatcher.sequencer)?;
        while let Some(frames) = self.dispatcher.sequencer.take_frames(now)? {
            self.dispatcher.dispatch_whole_frames(&frames)?;
        }
        Ok(byte_count)
    }

    /// Takes the link's next segment, and sends it in a datagram or leaves it in `unsent`. Also sends what the sequencer
    /// has due. Returns the count of bytes that it has sent or encrypted.
    fn start_segment(&mut self, waker: &Waker) -> Result<usize, NetError> {
        let Dispatcher { guard, sequencer, .. } = &mut self.dispatcher;
        let (mut segment, now, mut byte_count) =
            (guard.link.take_segment().unwrap_or_default(), Instant::now(), 0);
        if let Some(path) = &mut self.path {
            if path.try_send_frames(now, sequencer, &segment) {
                byte_count = std::mem::take(&mut segment).len();
            } else if !segment.is_empty() {
                path.record_stream_write(now, waker, &self.stream, &guard.shared.dialer_sockets);
            }
        }
        if let Some(resend) = sequencer.start_stream_write(now, segment.len()) {
            let mut frame = Vec::new();
            append_frame(&mut frame, Kind::Resend, 0, measure_payload(&resend)?, &resend);
            self.stream.write_plaintext(&frame)?;
            byte_count += frame.len();
        }
        (self.segment_bytes, self.unsent) = (segment.len(), segment);
        Ok(byte_count)
    }

    /// A blocked stream needs no timer, because it wakes the task before anything else can be written.
    fn arm_sequencer_timer(&mut self, context: &mut Context<'_>) {
        let deadline = self.dispatcher.sequencer.get_deadline().filter(|_| self.stream.is_flushed());
        self.sequencer_timer.take_if(|timer| Some(timer.deadline()) != deadline);
        if let Some(deadline) = deadline {
            let timer = self.sequencer_timer.get_or_insert_with(|| Box::pin(sleep_until(deadline)));
            if timer.as_mut().poll(context).is_ready() {
                context.waker().wake_by_ref();
            }
        }
    }

    fn record_transfers(&mut self, context: &mut Context<'_>, read_bytes: usize) {
        let LinkGuard { shared, link, .. } = &self.dispatcher.guard;
        let is_reading = self.stream.has_incomplete_record() || self.decoder.has_incomplete_frame();
        shared.transfer_clock.record_transfer(&link.progress, Direction::Download, read_bytes, is_reading);
        let is_blocked = !self.stream.is_flushed() || !self.unsent.is_empty();
        let previous = self.kernel_backlog.take().map(|(byte_count, _)| byte_count);
        let backlog = if is_blocked || previous.is_some() { self.stream.count_kernel_backlog() } else { 0 };
        let sent_bytes = (self.stream.take_sent_byte_count() + previous.unwrap_or(0)).saturating_sub(backlog);
        shared.transfer_clock.record_transfer(
            &link.progress,
            Direction::Upload,
            sent_bytes,
            is_blocked || backlog > 0,
        );
        if backlog > 0 {
            let (_, timer) = self.kernel_backlog.insert((backlog, Box::pin(sleep(BACKLOG_POLL_INTERVAL))));
            let _ = timer.as_mut().poll(context);
        }
    }

    async fn close(&mut self, reason: NetError) {
        // The end of the stream can overtake the remote endpoint's last datagrams.
        if let Some(path) = self.path.as_ref().filter(|_| !matches!(reason, NetError::Violation(_))) {
            path.drain_socket();
            let _ = self.receive_datagrams(Waker::noop());
        }
        let reason = self.dispatcher.guard.close(reason);
        if let NetError::IncompatibleVersion { remote, .. }
        | NetError::Violation(Rejection::UnsupportedVersion { received: remote, .. }) = reason
        {
            self.log_version_mismatch(remote);
        }
        let _ = match reason {
            NetError::Violation(rejection) => {
                tracing::debug!(%rejection, "rejected a connection");
                self.dispatcher.guard.shared.counters.rejected_connections.fetch_add(1, Relaxed);
                timeout(LINGER_TIMEOUT, self.send_final_frame(Kind::Reject, rejection)).await
            }
            NetError::Idle => timeout(LINGER_TIMEOUT, self.send_final_frame(Kind::IdleClose, ())).await,
            _ => return,
        };
    }

    fn log_version_mismatch(&self, remote_level: Level) {
        let mut logged_at = self.dispatcher.guard.shared.version_mismatch_logged_at.lock();
        if logged_at.is_none_or(|time| time.elapsed() >= VERSION_LOG_INTERVAL) {
            *logged_at = Some(Instant::now());
            let remote_address = self.stream.get_remote_address().ok().map(tracing::field::display);
            tracing::warn!(remote_address, "{}", self.dispatcher.create_version_error(remote_level));
        }
    }

    async fn send_final_frame(&mut self, kind: Kind, payload: impl BorshSerialize) -> Result<(), NetError> {
        poll_fn(|context| self.stream.poll_flush(context)).await?;
        let mut plaintext = Vec::from(std::mem::take(&mut self.unsent));
        append_frame(&mut plaintext, kind, 0, measure_payload(&payload)?, &payload);
        self.stream.write_plaintext(&plaintext)?;
        poll_fn(|context| self.stream.poll_flush(context)).await?;
        // Closing a socket with unread input resets the connection, which can discard the final frame.
        Ok(self.stream.discard_input().await?)
    }
}

struct Dispatcher {
    guard: LinkGuard,
    is_dialer: bool,
    has_hello: bool,
    is_control_lane: bool,
    sequencer: Sequencer,
    /// Absent on a client endpoint, which receives only responses.
    session: Option<Box<dyn Session>>,
    /// Present with `session`.
    charge: Option<BufferCharge>,
    share_permit: Option<SharePermit>,
    /// Set from the hello until the connection has moved.
    next_runtime: Option<Handle>,
}

impl Dispatcher {
    fn handle_hello(&mut self, payload: &[u8]) -> Result<(), NetError> {
        let shared = &self.guard.shared;
        let hello = Hello::decode(payload, &shared.identity.pool_id, &shared.identity.levels)?;
        if !self.is_dialer {
            self.guard.peer.lab = hello.lab;
        } else if hello.lab != self.guard.peer.lab
            && (shared.handler.is_some() || self.guard.peer.lab != ANY_LAB)
        {
            return Err(Rejection::NotMember("the node belongs to another lab".into()).into());
        }
        if let Some(handler) = &shared.handler {
            self.session.insert(handler.authorize(&self.guard.peer)?).set_remote_level(hello.level);
            self.charge = Some(shared.lab_buffers.create_charge(hello.lab));
        }
        if !self.is_dialer {
            let is_node = hello.instance_id.is_some();
            self.share_permit = Some(shared.connection_limit.acquire_share_permit(hello.lab, is_node)?);
            self.next_runtime = self.session.as_mut().and_then(|session| session.bind_lane(hello.lane));
            if !hello.instance_id.is_some_and(|id| self.guard.replace_dial(hello.lane, id)) {
                self.guard.link.send_frame(Kind::Hello, 0, &self.guard.shared.build_hello(hello.lane))?;
            }
        }
        self.guard.link.remote_level.get_or_init(|| hello.level);
        if let Some(instance_id) = hello.instance_id {
            self.guard.register_established(hello.lane, instance_id);
        }
        (self.has_hello, self.guard.unauthenticated_permit) = (true, None);
        self.is_control_lane = hello.lane == Lane::Control;
        Ok(())
    }

    fn create_version_error(&self, remote: Level) -> NetError {
        NetError::IncompatibleVersion { local: *self.guard.shared.identity.levels.end(), remote }
    }

    /// Dispatches the frames of a datagram or a resend.
    fn dispatch_whole_frames(&mut self, frames: &[u8]) -> Result<(), NetError> {
        split_whole_frames(frames).try_for_each(|frame| self.dispatch_frame(frame?))
    }

    fn dispatch_frame(&mut self, frame: Frame<'_>) -> Result<(), NetError> {
        let (kind, request_id, payload) = (frame.kind, frame.request_id, frame.payload());
        self.guard.shared.counters.received_frames.fetch_add(1, Relaxed);
        let link = &self.guard.link;
        match (kind, &mut self.session) {
            (Kind::Hello, _) if !self.has_hello => self.handle_hello(payload)?,
            (Kind::Message, Some(session)) => session.handle_message(payload)?,
            (Kind::Request, Some(session)) => {
                session.handle_request(payload, Responder::new(link.clone(), request_id))?;
            }
            (Kind::Response, _) if self.has_hello => {
                link.complete_request(request_id, Ok(frame.into_payload()))
            }
            (Kind::Dropped, _) if self.has_hello => link.complete_request(request_id, Err(NetError::Dropped)),
            (Kind::Reject, _) => {
                return Err(match decode_payload(payload)? {
                    Rejection::UnsupportedVersion { expected, .. } => self.create_version_error(expected),
                    rejection => NetError::Rejected(rejection),
                });
            }
            (Kind::IdleClose, _) => return Err(NetError::Idle),
            _ => return Err(Rejection::Malformed(format!("unexpected {kind:?} frame")).into()),
        }
        Ok(())
    }
}

impl FrameSink for Dispatcher {
    fn get_payload_limit(&self) -> usize {
        if self.has_hello { MAX_FRAME_BYTES } else { MAX_HELLO_BYTES }
    }

    fn handle_frame(&mut self, frame: Frame<'_>) -> Result<(), NetError> {
        if frame.kind == Kind::Resend && self.has_hello {
            let resend: Resend = decode_payload(frame.payload())?;
            let frames = self.sequencer.receive_resend(&resend)?;
            return self.dispatch_whole_frames(frames);
        }
        self.sequencer.record_stream_frame(HEADER_BYTES + frame.payload().len());
        self.dispatch_frame(frame)
    }
}
