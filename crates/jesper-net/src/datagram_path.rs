//! Exchanges one connection's datagrams, while the network is known to pass them.
//!
//! The dialer sends a probe to the UDP port with the number of the TCP port, and uses datagrams once that is answered.
//! The acceptor uses them while it receives them. After a loss both return to the stream, until the dialer's next probe.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Waker;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tokio::time::Instant;

use crate::Rejection;
use crate::datagram_cipher::{DatagramCipher, DatagramSecrets, OVERHEAD_BYTES};
use crate::datagram_socket::{DatagramSocket, DialerSockets, Registration};
use crate::sequencer::{DatagramHeader, Sequencer};
use crate::statistics::Counters;
use crate::stream::SecureStream;

/// Earlier levels have another [`DatagramHeader`], so a connection with one of them uses only TCP.
pub(crate) const MIN_DATAGRAM_LEVEL: jesper_types::Level = 6;
/// A probe costs two packets, which a short-lived connection would not regain.
const STREAM_WRITES_BEFORE_PROBE: u32 = 3;
/// The time until the next probe doubles with each unanswered probe and each loss, within these bounds.
const MIN_PROBE_BACKOFF: Duration = Duration::from_millis(500);
const MAX_PROBE_BACKOFF: Duration = Duration::from_secs(64);
/// A loss after this long without one restarts the backoff.
const STABLE_PERIOD: Duration = Duration::from_secs(10);
/// NAT devices and firewalls commonly forget a silent UDP flow after 30 s.
const FLOW_LIFETIME: Duration = Duration::from_secs(25);
const MAX_DATAGRAM_FRAME_BYTES: usize = 32 << 10;

#[derive(BorshSerialize, BorshDeserialize)]
enum Content {
    Probe,
    ProbeResponse,
    /// The frames follow.
    Frames(DatagramHeader),
}

pub(crate) struct DatagramPath {
    role: Role,
    secrets: DatagramSecrets,
    /// A dialer opens it for its first probe.
    channel: Option<(Registration, DatagramCipher)>,
    /// Its IP address is that of the TCP connection, so no endpoint can direct datagrams to a third host.
    remote_address: SocketAddr,
    /// A datagram is no larger than a segment of the TCP connection, so it is not fragmented.
    max_frame_bytes: usize,
    /// When a dialer's probe was answered, or when an acceptor last received frames.
    confirmed_at: Option<Instant>,
    counters: Arc<Counters>,
}

enum Role {
    Dialer { stream_write_count: u32, next_probe_at: Instant, backoff: Duration },
    Acceptor,
}

impl DatagramPath {
    pub fn new_dialer(stream: &SecureStream, secrets: DatagramSecrets) -> Option<Self> {
        let role =
            Role::Dialer { stream_write_count: 0, next_probe_at: Instant::now(), backoff: MIN_PROBE_BACKOFF };
        Self::new(role, stream, secrets)
    }

    pub fn new_acceptor(
        stream: &SecureStream,
        secrets: DatagramSecrets,
        socket: Arc<DatagramSocket>,
    ) -> Option<Self> {
        let mut path = Self::new(Role::Acceptor, stream, secrets)?;
        path.open_channel(socket);
        Some(path)
    }

    /// Sends `frames`, or an acknowledgement that is due, if `sequencer` selects a datagram. Returns whether it did.
    pub fn try_send_frames(&mut self, now: Instant, sequencer: &mut Sequencer, frames: &Bytes) -> bool {
        if sequencer.take_loss() {
            self.handle_loss(now);
        }
        let is_current = |time| matches!(self.role, Role::Dialer { .. }) || now < time + FLOW_LIFETIME;
        if !self.confirmed_at.is_some_and(is_current) {
            return false;
        }
        let Some(header) = sequencer.start_datagram(now, frames, self.max_frame_bytes) else { return false };
        if !self.send_datagram(&Content::Frames(header), frames) {
            sequencer.record_loss();
        }
        true
    }

    /// Sends a probe if one is due. Its response wakes `waker`.
    pub fn record_stream_write(
        &mut self,
        now: Instant,
        waker: &Waker,
        stream: &SecureStream,
        sockets: &DialerSockets,
    ) {
        let Role::Dialer { stream_write_count, next_probe_at, backoff } = &mut self.role else { return };
        *stream_write_count = stream_write_count.saturating_add(1);
        if self.confirmed_at.is_some()
            || *stream_write_count < STREAM_WRITES_BEFORE_PROBE
            || now < *next_probe_at
        {
            return;
        }
        *backoff = MAX_PROBE_BACKOFF.min(2 * *backoff);
        *next_probe_at = now + *backoff;
        self.max_frame_bytes = compute_max_frame_bytes(stream);
        if self.channel.is_none() {
            match sockets.get_or_bind_socket(self.remote_address.ip()) {
                Ok(socket) => self.open_channel(socket),
                Err(error) => tracing::debug!(%error, "cannot open a UDP socket"),
            }
        }
        self.channel.iter().for_each(|(registration, _)| registration.register_waker(waker));
        self.send_datagram(&Content::Probe, &[]);
    }

    /// Passes the authentic datagrams to `sequencer`, and returns their size. The next one wakes `waker`.
    pub fn receive_datagrams(
        &mut self,
        waker: &Waker,
        stream: &SecureStream,
        sequencer: &mut Sequencer,
    ) -> Result<usize, Rejection> {
        let Some((registration, _)) = &self.channel else { return Ok(0) };
        registration.register_waker(waker);
        let mut byte_count = 0;
        for (datagram, source) in registration.take_datagrams() {
            let length = datagram.len();
            let Some(plaintext) = self.authenticate_datagram(datagram, source) else { continue };
            let mut frames = &*plaintext;
            let content =
                Content::deserialize(&mut frames).map_err(|error| Rejection::Malformed(error.to_string()))?;
            byte_count += length;
            match (content, &self.role) {
                (Content::Probe, Role::Acceptor) => {
                    self.max_frame_bytes = compute_max_frame_bytes(stream);
                    self.send_datagram(&Content::ProbeResponse, &[]);
                }
                (Content::ProbeResponse, Role::Dialer { .. }) => self.confirmed_at = Some(Instant::now()),
                (Content::Frames(header), role) => {
                    if matches!(role, Role::Acceptor) {
                        self.confirmed_at = Some(Instant::now());
                    }
                    sequencer.receive_datagram(header, plaintext.slice_ref(frames));
                }
                _ => {
                    return Err(Rejection::Malformed(
                        "a probe or its response has the wrong direction".into(),
                    ));
                }
            }
        }
        self.counters.received_bytes.fetch_add(byte_count as u64, Relaxed);
        Ok(byte_count)
    }

    /// Makes the datagrams that the kernel has received available to [`Self::receive_datagrams`].
    pub fn drain_socket(&self) {
        self.channel.iter().for_each(|(registration, _)| registration.drain_socket());
    }

    fn new(role: Role, stream: &SecureStream, secrets: DatagramSecrets) -> Option<Self> {
        Some(Self {
            role,
            secrets,
            channel: None,
            remote_address: stream.get_remote_address().ok()?,
            max_frame_bytes: 0,
            confirmed_at: None,
            counters: stream.counters().clone(),
        })
    }

    fn open_channel(&mut self, socket: Arc<DatagramSocket>) {
        let registration = socket.register_connection(self.secrets.connection_id);
        self.channel = registration.map(|registration| (registration, DatagramCipher::new(&self.secrets)));
    }

    /// An acceptor follows a change of the dialer's port. A dialer accepts any source, because a host with several
    /// addresses can answer from another one.
    fn authenticate_datagram(&mut self, datagram: Vec<u8>, source: SocketAddr) -> Option<Bytes> {
        let is_acceptor = matches!(self.role, Role::Acceptor);
        if is_acceptor && source.ip() != self.remote_address.ip() {
            return None;
        }
        let plaintext = self.channel.as_mut()?.1.decrypt_datagram(datagram)?;
        if is_acceptor {
            self.remote_address = source;
        }
        Some(plaintext)
    }

    fn send_datagram(&mut self, content: &Content, frames: &[u8]) -> bool {
        let Some((registration, cipher)) = &mut self.channel else { return false };
        let datagram = cipher.encrypt_datagram(content, frames);
        let Ok(length) = registration.send_datagram(&datagram, self.remote_address) else { return false };
        self.counters.sent_bytes.fetch_add(length as u64, Relaxed);
        self.counters.sent_datagrams.fetch_add(1, Relaxed);
        true
    }

    fn handle_loss(&mut self, now: Instant) {
        let Some(confirmed_at) = self.confirmed_at.take() else { return };
        self.counters.datagram_fallbacks.fetch_add(1, Relaxed);
        if let Role::Dialer { next_probe_at, backoff, .. } = &mut self.role {
            if now >= confirmed_at + STABLE_PERIOD {
                *backoff = MIN_PROBE_BACKOFF;
            }
            *next_probe_at = now + *backoff;
        }
    }
}

fn compute_max_frame_bytes(stream: &SecureStream) -> usize {
    stream.get_max_segment_bytes().saturating_sub(OVERHEAD_BYTES).min(MAX_DATAGRAM_FRAME_BYTES)
}
