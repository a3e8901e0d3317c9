//! Delivers a connection's frames once and in order, although some travel in datagrams and others in the TCP stream.
//! It does no I/O.
//!
//! TCP acknowledges the last message of every exchange with a packet of its own. Here a *reply*, the first datagram
//! after a received *initiating* one, is itself the acknowledgement and needs none: if it is lost, the initiator's
//! timer expires. Repairs use the stream. A [`Resend`] also precedes any other write to the stream while datagrams are
//! unacknowledged, so the stream never has to wait for a datagram (journal/datagrams.md).
//!
//! An offset counts the bytes of all frames in one direction. A resend frame counts as one byte, so that no later datagram
//! is delivered before it.

use std::collections::VecDeque;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tokio::time::Instant;

use crate::Rejection;

/// How long an acknowledgement waits for frames to share its datagram. It covers a write across sites.
const ACKNOWLEDGEMENT_DELAY: Duration = Duration::from_millis(200);
/// Added to that delay and the round trip before a datagram counts as lost.
const TIMEOUT_MARGIN: Duration = Duration::from_millis(60);
/// A longer handshake has measured a busy node, not its distance.
const MAX_ROUND_TRIP: Duration = Duration::from_millis(400);
/// Datagrams have no congestion window, so at most TCP's initial one is in flight: this many full segments.
const WINDOW_SEGMENT_COUNT: usize = 10;
pub(crate) const MAX_WINDOW_BYTES: usize = 128 << 10;
const MAX_WINDOW_DATAGRAMS: usize = 32;
/// After a resend, frames use the stream for this time per resent byte. Duplicates thus stay below 10 kB/s, plus a
/// fraction of the large writes that cause them.
const PAUSE_PER_RESENT_BYTE: Duration = Duration::from_micros(100);
/// A write may cause one resent byte per this many of its own without a pause.
const WRITTEN_BYTES_PER_FREE_DUPLICATE: usize = 4;

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct DatagramHeader {
    offset: u64,
    /// The offset after the sender's last write to the stream.
    stream_end: u64,
    acknowledged_offset: u64,
    is_initiating: bool,
}

/// The payload of a resend frame: all of the sender's unacknowledged frames, and an acknowledgement.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Resend {
    offset: u64,
    acknowledged_offset: u64,
    cause: ResendCause,
    frames: Vec<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
enum ResendCause {
    /// The sender awaited no reply.
    Unprompted,
    /// The sender has stopped its timer, so the receiver must resend its replies.
    StoppedTimer,
    /// As `StoppedTimer`, and a datagram was lost or late.
    Loss,
}

pub(crate) struct Sequencer {
    timeout: Duration,
    sent_offset: u64,
    stream_end: u64,
    /// The frames that end at `sent_offset`, each with the timeout of an initiating datagram.
    unacknowledged: VecDeque<(Bytes, Option<Instant>)>,
    unacknowledged_bytes: usize,
    paused_until: Instant,
    is_resend_requested: bool,
    /// The remote endpoint does not know of this loss yet.
    has_unreported_loss: bool,
    has_new_loss: bool,
    received_offset: u64,
    /// Set while an initiating datagram has no reply.
    acknowledgement_deadline: Option<Instant>,
    /// Datagrams that have overtaken the stream.
    early_datagrams: VecDeque<(DatagramHeader, Bytes)>,
    early_bytes: usize,
    /// The `stream_end` of the last datagram that followed a lost one. One resend repairs all with that value.
    gap_stream_end: Option<u64>,
}

impl Sequencer {
    pub fn new(now: Instant, round_trip: Duration) -> Self {
        Self {
            timeout: round_trip.min(MAX_ROUND_TRIP) + ACKNOWLEDGEMENT_DELAY + TIMEOUT_MARGIN,
            sent_offset: 0,
            stream_end: 0,
            unacknowledged: VecDeque::new(),
            unacknowledged_bytes: 0,
            paused_until: now,
            is_resend_requested: false,
            has_unreported_loss: false,
            has_new_loss: false,
            received_offset: 0,
            acknowledgement_deadline: None,
            early_datagrams: VecDeque::new(),
            early_bytes: 0,
            gap_stream_end: None,
        }
    }

    /// Returns when an acknowledgement or a resend is due.
    pub fn get_deadline(&self) -> Option<Instant> {
        self.get_loss_deadline().into_iter().chain(self.acknowledgement_deadline).min()
    }

    pub fn get_buffered_bytes(&self) -> usize {
        self.unacknowledged_bytes + self.early_bytes
    }

    /// Returns a header if `frames` go into a datagram, which holds up to `max_bytes` of them. Empty `frames` get one
    /// if an acknowledgement is due.
    pub fn start_datagram(
        &mut self,
        now: Instant,
        frames: &Bytes,
        max_bytes: usize,
    ) -> Option<DatagramHeader> {
        let is_eligible = match frames.len() {
            0 => self.acknowledgement_deadline.is_some_and(|deadline| deadline <= now),
            length => {
                length <= max_bytes
                    && self.unacknowledged_bytes + length
                        <= MAX_WINDOW_BYTES.min(WINDOW_SEGMENT_COUNT * max_bytes)
                    && self.unacknowledged.len() < MAX_WINDOW_DATAGRAMS
                    && self.paused_until <= now
            }
        };
        if !is_eligible || self.is_repair_due(now) {
            return None;
        }
        let header = DatagramHeader {
            offset: self.sent_offset,
            stream_end: self.stream_end,
            acknowledged_offset: self.received_offset,
            is_initiating: self.acknowledgement_deadline.take().is_none(),
        };
        if !frames.is_empty() {
            self.unacknowledged.push_back((frames.clone(), header.is_initiating.then(|| now + self.timeout)));
            self.unacknowledged_bytes += frames.len();
            self.sent_offset += frames.len() as u64;
        }
        Some(header)
    }

    /// Counts `length` bytes of frames, possibly none, that the caller writes to the stream after the returned resend.
    pub fn start_stream_write(&mut self, now: Instant, length: usize) -> Option<Resend> {
        let is_acknowledging = self.acknowledgement_deadline.is_some_and(|time| length > 0 || time <= now);
        let needs_resend =
            self.is_repair_due(now) || is_acknowledging || length > 0 && !self.unacknowledged.is_empty();
        let resend = needs_resend.then(|| self.build_resend());
        if let Some(resend) = &resend {
            let byte_count = resend.frames.len().saturating_sub(length / WRITTEN_BYTES_PER_FREE_DUPLICATE);
            self.paused_until = self.paused_until.max(now + PAUSE_PER_RESENT_BYTE * byte_count as u32);
        }
        if needs_resend || length > 0 {
            self.sent_offset += length as u64 + u64::from(needs_resend);
            self.stream_end = self.sent_offset;
        }
        resend
    }

    pub fn record_loss(&mut self) {
        (self.has_unreported_loss, self.has_new_loss) = (true, true);
    }

    /// Returns whether either endpoint has noticed a loss since the last call.
    pub fn take_loss(&mut self) -> bool {
        std::mem::take(&mut self.has_new_loss)
    }

    /// Counts a received frame of the stream, other than a resend frame.
    pub fn record_stream_frame(&mut self, length: usize) {
        self.received_offset += length as u64;
    }

    /// Returns those frames of `resend` that no datagram has delivered.
    pub fn receive_resend<'a>(&mut self, resend: &'a Resend) -> Result<&'a [u8], Rejection> {
        let known_length = self.received_offset.checked_sub(resend.offset).ok_or_else(|| {
            Rejection::Malformed(format!(
                "a resend starts at offset {}, past the received frames",
                resend.offset
            ))
        })?;
        let frames = resend.frames.get(known_length as usize..).unwrap_or_default();
        self.received_offset += frames.len() as u64 + 1;
        self.handle_acknowledgement(resend.acknowledged_offset)?;
        self.acknowledgement_deadline = None;
        self.is_resend_requested |=
            resend.cause != ResendCause::Unprompted && !self.unacknowledged.is_empty();
        self.has_new_loss |= resend.cause == ResendCause::Loss;
        Ok(frames)
    }

    /// Queues a datagram for [`Self::take_frames`]. It must have been sent after all earlier ones.
    pub fn receive_datagram(&mut self, header: DatagramHeader, frames: Bytes) {
        // The sender resends what is dropped here, unless it ignores its window.
        if self.early_datagrams.len() < 2 * MAX_WINDOW_DATAGRAMS && self.early_bytes <= MAX_WINDOW_BYTES {
            self.early_bytes += frames.len();
            self.early_datagrams.push_back((header, frames));
        }
    }

    /// Returns the frames of the next datagram, if all earlier frames have been delivered.
    pub fn take_frames(&mut self, now: Instant) -> Result<Option<Bytes>, Rejection> {
        while let Some((header, frames)) =
            self.early_datagrams.pop_front_if(|(header, _)| header.stream_end <= self.received_offset)
        {
            self.early_bytes -= frames.len();
            if header.offset == self.received_offset {
                self.handle_acknowledgement(header.acknowledged_offset)?;
                self.received_offset += frames.len() as u64;
                if header.is_initiating {
                    self.acknowledgement_deadline.get_or_insert(now + ACKNOWLEDGEMENT_DELAY);
                }
                return Ok(Some(frames));
            }
            if header.offset > self.received_offset
                && self.gap_stream_end.replace(header.stream_end) != Some(header.stream_end)
            {
                self.record_loss();
            }
        }
        Ok(None)
    }

    fn get_loss_deadline(&self) -> Option<Instant> {
        self.unacknowledged.iter().find_map(|(_, deadline)| *deadline)
    }

    fn is_repair_due(&mut self, now: Instant) -> bool {
        if self.get_loss_deadline().is_some_and(|deadline| deadline <= now) {
            self.record_loss();
        }
        self.has_unreported_loss || self.is_resend_requested
    }

    fn build_resend(&mut self) -> Resend {
        let cause = match self.get_loss_deadline() {
            _ if self.has_unreported_loss => ResendCause::Loss,
            Some(_) => ResendCause::StoppedTimer,
            None => ResendCause::Unprompted,
        };
        let mut frames = Vec::with_capacity(std::mem::take(&mut self.unacknowledged_bytes));
        self.unacknowledged.drain(..).for_each(|(part, _)| frames.extend_from_slice(&part));
        (self.has_unreported_loss, self.is_resend_requested) = (false, false);
        self.acknowledgement_deadline = None;
        let offset = self.sent_offset - frames.len() as u64;
        Resend { offset, acknowledged_offset: self.received_offset, cause, frames }
    }

    fn handle_acknowledgement(&mut self, offset: u64) -> Result<(), Rejection> {
        let missing_bytes = self.sent_offset.checked_sub(offset).ok_or_else(|| {
            Rejection::Malformed(format!(
                "offset {offset} is acknowledged, but {} was sent",
                self.sent_offset
            ))
        })?;
        while let Some((frames, _)) = self
            .unacknowledged
            .pop_front_if(|(frames, _)| (self.unacknowledged_bytes - frames.len()) as u64 >= missing_bytes)
        {
            self.unacknowledged_bytes -= frames.len();
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests;
