//! Limits the bytes of the pieces that have not reached three replicas yet.
//!
//! TCP alone fills the queue of the lab's uplink, in which small commits then wait. Announcements pass the same queue,
//! so the window shrinks while their answers are late. It also shrinks while pieces take long, which keeps the pieces
//! small and their progress visible on a slow link.

use jesper_types::Timestamp;

use crate::{MILLISECOND, SECOND, timer::has_elapsed};

/// It takes one second at 1 Mbit/s.
const MIN_BYTES: usize = 128 << 10;
const MAX_BYTES: usize = 64 << 20;
/// Other traffic also delays answers, and cannot shrink the window below this.
const MIN_YIELDING_BYTES: usize = 2 << 20;
const MIN_PIECE_BYTES: usize = 16 << 10;
const MAX_PIECE_BYTES: usize = 1 << 20;
/// A relay forwards only whole pieces, so fewer and larger ones would leave the links idle in turn.
const PIECES_PER_WINDOW: usize = 32;
/// After a pause, pieces go at once for one part in this of the latency.
const BURST_DIVISOR: u64 = 16;
pub(super) const MAX_DIRECT_BYTES: usize = 256 << 10;
/// Answers that are late for this time show a queue, and not only jitter.
const MIN_QUEUE_DURATION: u64 = 60 * MILLISECOND;
const MAX_LATENCY: u64 = 1500 * MILLISECOND;
const INITIAL_LATENCY: u64 = SECOND;
/// The window doubles per latency until its first decrease. After each decrease it grows by 1/16 in the next latency,
/// and then by 1/8 per latency.
const GROWTH_SHIFTS: std::ops::Range<u64> = 3..4;
/// Below [`MIN_YIELDING_BYTES`], a new window quadruples while pieces take less than this, and so less than
/// [`MAX_LATENCY`] afterwards.
const MAX_FAST_START_LATENCY: u64 = MAX_LATENCY / 8;
/// The link's rate is unknown again after this time without a large value.
const IDLE_TIMEOUT: u64 = 60 * SECOND;

pub(super) struct Window {
    limit_bytes: usize,
    pub in_flight_bytes: usize,
    /// The smoothed time in which a piece reaches three replicas.
    pub latency: Option<u64>,
    late_since: Option<Timestamp>,
    decreased_at: Option<Timestamp>,
    used_at: Timestamp,
    next_send_at: Timestamp,
}

impl Window {
    pub fn limit_bytes(&self) -> usize {
        self.limit_bytes
    }

    pub fn get_latency(&self) -> u64 {
        self.latency.unwrap_or(INITIAL_LATENCY)
    }

    /// Returns when the next piece may be sent, unless the window is full.
    pub fn get_send_time(&self) -> Option<Timestamp> {
        (self.in_flight_bytes < self.limit_bytes).then_some(self.next_send_at)
    }

    /// Spreads a window's pieces over one latency, because a burst would fill the queue of an otherwise idle link.
    pub fn record_send(&mut self, now: Timestamp, byte_count: usize) {
        let latency = self.latency.unwrap_or(0);
        let duration = latency * byte_count as u64 / self.limit_bytes as u64;
        let duration = if self.decreased_at.is_some() { duration } else { duration / 2 };
        self.next_send_at = self.next_send_at.max(now - latency / BURST_DIVISOR) + duration;
        self.in_flight_bytes += byte_count;
    }

    /// Returns the size of the next piece of a value of which `remaining_bytes` are left.
    pub fn select_piece_size(&self, remaining_bytes: usize) -> usize {
        let piece_bytes = (self.limit_bytes / PIECES_PER_WINDOW).clamp(MIN_PIECE_BYTES, MAX_PIECE_BYTES);
        if remaining_bytes < piece_bytes * 3 / 2 { remaining_bytes } else { piece_bytes }
    }

    /// Returns how many bytes of large values may be in flight inside commits, which saves them 1.5 round trips.
    pub fn get_direct_limit(&self) -> usize {
        MAX_DIRECT_BYTES.min(self.limit_bytes / 2)
    }

    pub fn record_use(&mut self, now: Timestamp) {
        if self.in_flight_bytes == 0 && has_elapsed(now, self.used_at, IDLE_TIMEOUT) {
            *self = Self::default();
        }
        self.used_at = now;
    }

    /// Records whether most replicas have answered an announcement late.
    pub fn record_answers(&mut self, now: Timestamp, are_late: bool) {
        self.late_since = are_late.then(|| self.late_since.unwrap_or(now));
        // Late answers already stop the growth, so only the first overshoot needs a fast decrease.
        let duration = MIN_QUEUE_DURATION.max(self.decreased_at.map_or(0, |_| 2 * self.get_latency()));
        if self.late_since.is_some_and(|since| has_elapsed(now, since, duration)) {
            // The first growth doubles the window, and has overshot further.
            let eighths = if self.decreased_at.is_some() { 7 } else { 6 };
            self.decrease_limit(now, (self.limit_bytes / 8 * eighths).max(MIN_YIELDING_BYTES));
        }
    }

    /// Records that a piece has reached three replicas. `latency` is `None` if it was sent again.
    pub fn record_delivery(
        &mut self,
        now: Timestamp,
        byte_count: usize,
        latency: Option<u64>,
        is_limiting: bool,
    ) {
        self.used_at = now;
        if let Some(sample) = latency {
            // The first samples include the handshakes of new connections, and would slow the pacing.
            let previous =
                self.latency.filter(|&smoothed| self.decreased_at.is_some() || smoothed < 2 * sample);
            self.latency = Some(previous.map_or(sample, |smoothed| (7 * smoothed + sample) / 8));
        }
        if self.get_latency() > MAX_LATENCY {
            self.decrease_limit(now, self.limit_bytes / 2);
        } else if (is_limiting || self.limit_bytes < 2 * MAX_DIRECT_BYTES)
            && latency.is_some_and(|sample| sample < MAX_LATENCY / 2)
            && (self.late_since.is_none() || self.limit_bytes < MIN_YIELDING_BYTES)
        {
            let count_rounds = |since: Timestamp| (now - since) / self.get_latency().max(1);
            let shift = self.decreased_at.map_or(0, |since| {
                GROWTH_SHIFTS.end.saturating_sub(count_rounds(since)).max(GROWTH_SHIFTS.start)
            });
            let is_fast_start = self.decreased_at.is_none()
                && self.limit_bytes < MIN_YIELDING_BYTES
                && latency.is_some_and(|sample| sample < MAX_FAST_START_LATENCY);
            let added_bytes = if is_fast_start { 3 * byte_count } else { byte_count >> shift };
            self.limit_bytes = MAX_BYTES.min(self.limit_bytes + added_bytes);
        }
    }

    pub fn record_timeout(&mut self, now: Timestamp) {
        self.decrease_limit(now, self.limit_bytes / 2);
    }

    /// Takes effect once per latency, because the pieces in flight still show the earlier limit.
    fn decrease_limit(&mut self, now: Timestamp, limit_bytes: usize) {
        if limit_bytes < self.limit_bytes
            && self.decreased_at.is_none_or(|time| has_elapsed(now, time, self.get_latency()))
        {
            (self.limit_bytes, self.decreased_at) = (limit_bytes.max(MIN_BYTES), Some(now));
        }
    }
}

impl Default for Window {
    fn default() -> Self {
        let (latency, late_since, decreased_at) = Default::default();
        Self {
            limit_bytes: MIN_BYTES,
            in_flight_bytes: 0,
            latency,
            late_since,
            decreased_at,
            used_at: 0,
            next_send_at: 0,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the limit after each round trip in which a whole window is delivered with `latency`.
    fn list_limits<const N: usize>(window: &mut Window, latency: u64) -> [usize; N] {
        std::array::from_fn(|_| {
            for _ in 0..window.limit_bytes / MIN_PIECE_BYTES {
                window.record_delivery(SECOND, MIN_PIECE_BYTES, Some(latency), true);
            }
            window.limit_bytes >> 10
        })
    }

    #[test]
    fn new_window_quadruples_only_while_it_is_small_and_pieces_are_fast() {
        assert_eq!(list_limits(&mut Window::default(), 125 * MILLISECOND), [512, 2048, 4096]);
        assert_eq!(list_limits(&mut Window::default(), 400 * MILLISECOND), [256, 512, 1024]);
    }

    #[test]
    fn latency_forgets_the_handshakes() {
        let mut window = Window::default();
        for latency in [450 * MILLISECOND, 125 * MILLISECOND] {
            window.record_delivery(SECOND, MIN_PIECE_BYTES, Some(latency), true);
        }
        assert_eq!(window.get_latency(), 125 * MILLISECOND);
    }

    #[test]
    fn only_the_first_decrease_follows_a_brief_delay() {
        let mut window =
            Window { limit_bytes: 32 << 20, latency: Some(125 * MILLISECOND), ..Window::default() };
        let limits = [(SECOND, 100), (2 * SECOND, 100), (3 * SECOND, 250)].map(|(start, duration_ms)| {
            for (now, are_late) in [(start, false), (start, true), (start + duration_ms * MILLISECOND, true)]
            {
                window.record_answers(now, are_late);
            }
            window.limit_bytes >> 20
        });
        assert_eq!(limits, [24, 24, 21]);
    }
}
