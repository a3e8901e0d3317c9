//! Timers on the monotonic clock. Its readings exceed every duration, so a timer that starts at 0 has expired.

use jesper_types::Timestamp;

/// Simultaneous readings of a machine's clocks.
#[derive(Clone, Copy, Debug)]
pub struct ClockReadings {
    /// Never decreases within a process, and includes the time for which the machine was suspended.
    pub monotonic: Timestamp,
    pub wall: Timestamp,
}

impl ClockReadings {
    pub(crate) fn get_wall_clock_offset(self) -> i64 {
        self.wall.wrapping_sub(self.monotonic) as i64
    }
}

/// Returns whether `duration` has passed between `start` and `now`.
pub(crate) fn has_elapsed(now: Timestamp, start: Timestamp, duration: u64) -> bool {
    now.saturating_sub(start) >= duration
}

/// Returns whether `interval` has passed since `last_run`, and if so restarts the interval.
pub(crate) fn poll_interval(now: Timestamp, last_run: &mut Timestamp, interval: u64) -> bool {
    let is_due = has_elapsed(now, *last_run, interval);
    if is_due {
        *last_run = now;
    }
    is_due
}
