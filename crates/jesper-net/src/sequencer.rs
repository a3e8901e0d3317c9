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
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tokio::time::Instant;

use crate::Rejection;
use crate::queueing_delay::{MeanDelay, QueueingDelay};

/// How long an acknowledgement waits for frames to share its datagram. It covers a write across sites. Queues slow
/// writes too, so the initiator adds its allowance for them.
const ACKNOWLEDGEMENT_DELAY: Duration = Duration::from_millis(200);
/// Added to that delay, the round trip and the allowance for queues before a datagram counts as lost.
const TIMEOUT_MARGIN: Duration = Duration::from_millis(60);
/// Datagrams have no congestion window, so at most TCP's initial one is in flight: this many full segments.
const WINDOW_SEGMENT_COUNT: usize = 10;
pub(crate) const MAX_WINDOW_BYTES: usize = 128 << 10;
const MAX_WINDOW_DATAGRAMS: usize = 32;
/// After a resend, frames use the stream for this time per resent byte. Duplicates thus stay below 10 kB/s, plus a
/// fraction of the other bytes.
const PAUSE_PER_RESENT_BYTE: Duration = Duration::from_micros(100);
/// One byte is resent without a pause per this many of the write that causes it, or of acknowledged datagrams.
const WRITTEN_BYTES_PER_FREE_DUPLICATE: usize = 4;

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct DatagramHeader {
    offset: u64,
    /// The offset after the sender's last write to the stream.
    stream_end: u64,
    acknowledged_offset: u64,
    kind: DatagramKind,
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
enum DatagramKind {
    /// The receiver must reply within `max_delay_ms`.
    Initiating { max_delay_ms: u16 },
    /// The first initiating datagram that it acknowledges arrived `delay_ms` ago.
    Reply { delay_ms: u16 },
}

/// The wait for a reply, on either side.
#[derive(Clone, Copy)]
struct Timer {
    started_at: Instant,
    deadline: Instant,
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
    queueing_delay: QueueingDelay,
    sent_offset: u64,
    stream_end: u64,
    /// The frames that end at `sent_offset`, each with the timer of an initiating datagram.
    unacknowledged: VecDeque<(Bytes, Option<Timer>)>,
    unacknowledged_bytes: usize,
    paused_until: Instant,
    /// Earned by acknowledged datagrams, so that a rare large write does not move a steady sender to the stream.
    free_duplicate_bytes: usize,
    is_resend_requested: bool,
    /// The remote endpoint does not know of this loss yet.
    has_unreported_loss: bool,
    has_new_loss: bool,
    received_offset: u64,
    /// Set while an initiating datagram has no reply.
    acknowledgement_timer: Option<Timer>,
    /// Datagrams that have overtaken the stream.
    early_datagrams: VecDeque<(DatagramHeader, Bytes)>,
    early_bytes: usize,
    /// The `stream_end` of the last datagram that followed a lost one. One resend repairs all with that value.
    gap_stream_end: Option<u64>,
}

impl Sequencer {
    pub fn new(now: Instant, round_trip: Duration, mean_delay: Arc<MeanDelay>) -> Self {
        Self {
            queueing_delay: QueueingDelay::new(now, round_trip, mean_delay),
            sent_offset: 0,
            stream_end: 0,
            unacknowledged: VecDeque::new(),
            unacknowledged_bytes: 0,
            paused_until: now,
            free_duplicate_bytes: 0,
            is_resend_requested: false,
            has_unreported_loss: false,
            has_new_loss: false,
            received_offset: 0,
            acknowledgement_timer: None,
            early_datagrams: VecDeque::new(),
            early_bytes: 0,
            gap_stream_end: None,
        }
    }

    /// Returns when an acknowledgement or a resend is due.
    pub fn get_deadline(&self) -> Option<Instant> {
        self.get_loss_timer().into_iter().chain(self.acknowledgement_timer).map(|timer| timer.deadline).min()
    }

    pub fn is_reply_overdue(&self, now: Instant) -> bool {
        self.get_loss_timer().is_some_and(|timer| timer.deadline <= now)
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
            0 => self.acknowledgement_timer.is_some_and(|timer| timer.deadline <= now),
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
        let (kind, timer) = match self.acknowledgement_timer.take() {
            Some(timer) => {
                (DatagramKind::Reply { delay_ms: convert_to_milliseconds(now - timer.started_at) }, None)
            }
            None => {
                let allowance = self.queueing_delay.compute_allowance(now);
                let max_delay = ACKNOWLEDGEMENT_DELAY + allowance;
                let deadline =
                    now + self.queueing_delay.get_round_trip() + max_delay + TIMEOUT_MARGIN + allowance;
                let max_delay_ms = convert_to_milliseconds(max_delay);
                (DatagramKind::Initiating { max_delay_ms }, Some(Timer { started_at: now, deadline }))
            }
        };
        let header = DatagramHeader {
            offset: self.sent_offset,
            stream_end: self.stream_end,
            acknowledged_offset: self.received_offset,
            kind,
        };
        if !frames.is_empty() {
            self.unacknowledged.push_back((frames.clone(), timer));
            self.unacknowledged_bytes += frames.len();
            self.sent_offset += frames.len() as u64;
        }
        Some(header)
    }

    /// Counts `length` bytes of frames, possibly none, that the caller writes to the stream after the returned resend.
    pub fn start_stream_write(&mut self, now: Instant, length: usize) -> Option<Resend> {
        let is_acknowledging =
            self.acknowledgement_timer.is_some_and(|timer| length > 0 || timer.deadline <= now);
        let needs_resend =
            self.is_repair_due(now) || is_acknowledging || length > 0 && !self.unacknowledged.is_empty();
        // The reply's delay will stay unknown, and is at least this long.
        if let Some(timer) = self.get_loss_timer().filter(|timer| timer.deadline <= now) {
            self.queueing_delay.record_round_trip(now, timer.deadline - timer.started_at);
        }
        let resend = needs_resend.then(|| self.build_resend());
        if let Some(resend) = &resend {
            let byte_count = resend.frames.len().saturating_sub(length / WRITTEN_BYTES_PER_FREE_DUPLICATE);
            let charged_bytes = byte_count.saturating_sub(self.free_duplicate_bytes);
            self.free_duplicate_bytes -= byte_count - charged_bytes;
            self.paused_until = self.paused_until.max(now + PAUSE_PER_RESENT_BYTE * charged_bytes as u32);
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
        self.acknowledgement_timer = None;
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
                let stopped_timer = self.handle_acknowledgement(header.acknowledged_offset)?;
                self.received_offset += frames.len() as u64;
                match (header.kind, stopped_timer) {
                    (DatagramKind::Initiating { max_delay_ms }, _) => {
                        let deadline = now + Duration::from_millis(max_delay_ms.into());
                        self.acknowledgement_timer.get_or_insert(Timer { started_at: now, deadline });
                    }
                    (DatagramKind::Reply { delay_ms }, Some(timer)) => {
                        let delay = Duration::from_millis(delay_ms.into());
                        self.queueing_delay
                            .record_round_trip(now, (now - timer.started_at).saturating_sub(delay));
                    }
                    (DatagramKind::Reply { .. }, None) => {}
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

    fn get_loss_timer(&self) -> Option<Timer> {
        self.unacknowledged.iter().find_map(|(_, timer)| *timer)
    }

    fn is_repair_due(&mut self, now: Instant) -> bool {
        if self.is_reply_overdue(now) {
            self.record_loss();
        }
        self.has_unreported_loss || self.is_resend_requested
    }

    fn build_resend(&mut self) -> Resend {
        let cause = match self.get_loss_timer() {
            _ if self.has_unreported_loss => ResendCause::Loss,
            Some(_) => ResendCause::StoppedTimer,
            None => ResendCause::Unprompted,
        };
        let mut frames = Vec::with_capacity(std::mem::take(&mut self.unacknowledged_bytes));
        self.unacknowledged.drain(..).for_each(|(part, _)| frames.extend_from_slice(&part));
        (self.has_unreported_loss, self.is_resend_requested) = (false, false);
        self.acknowledgement_timer = None;
        let offset = self.sent_offset - frames.len() as u64;
        Resend { offset, acknowledged_offset: self.received_offset, cause, frames }
    }

    /// Returns the first timer that the acknowledgement has stopped.
    fn handle_acknowledgement(&mut self, offset: u64) -> Result<Option<Timer>, Rejection> {
        let missing_bytes = self.sent_offset.checked_sub(offset).ok_or_else(|| {
            Rejection::Malformed(format!(
                "offset {offset} is acknowledged, but {} was sent",
                self.sent_offset
            ))
        })?;
        let mut stopped_timer = None;
        while let Some((frames, timer)) = self
            .unacknowledged
            .pop_front_if(|(frames, _)| (self.unacknowledged_bytes - frames.len()) as u64 >= missing_bytes)
        {
            self.unacknowledged_bytes -= frames.len();
            let earned_bytes = frames.len() / WRITTEN_BYTES_PER_FREE_DUPLICATE;
            self.free_duplicate_bytes = MAX_WINDOW_BYTES.min(self.free_duplicate_bytes + earned_bytes);
            stopped_timer = stopped_timer.or(timer);
        }
        Ok(stopped_timer)
    }
}

fn convert_to_milliseconds(duration: Duration) -> u16 {
    duration.as_millis().try_into().unwrap_or(u16::MAX)
}

#[cfg(test)]
mod tests;
