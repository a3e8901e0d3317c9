//! Timers on the wall clock. A clock that jumps back also expires them.

use jesper_types::Timestamp;

/// Returns whether `duration` has passed between `start` and `now`.
pub(crate) fn has_elapsed(now: Timestamp, start: Timestamp, duration: u64) -> bool {
    now.abs_diff(start) >= duration
}

/// Returns whether `interval` has passed since `last_run`, and if so restarts the interval.
pub(crate) fn poll_interval(now: Timestamp, last_run: &mut Timestamp, interval: u64) -> bool {
    let is_due = has_elapsed(now, *last_run, interval);
    if is_due {
        *last_run = now;
    }
    is_due
}
