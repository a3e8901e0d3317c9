//! Measures how late the event loop wakes. Input waits as long for other processes, a hypervisor or a stalled machine,
//! of which the CPU utilization shows only a part.

use jesper_types::Timestamp;

use crate::{MILLISECOND, SECOND, Wait};

const AVERAGING_TIME: u64 = 3 * SECOND;
/// A longer delay gets only this weight, so that a single one fades within seconds.
const MAX_DELAY_WEIGHT: u64 = 100 * MILLISECOND;
/// A longer delay is a suspension.
const MAX_DELAY: u64 = 2 * SECOND;

pub struct WakeDelayMonitor {
    /// When the loop has asked to run again.
    due_at: Option<Timestamp>,
    sampled_at: Timestamp,
    mean_delay: f64,
}

impl WakeDelayMonitor {
    pub fn new(now: Timestamp) -> Self {
        Self { due_at: None, sampled_at: now, mean_delay: 0.0 }
    }

    /// Neither the loop's own work nor a deliberate pause counts as a delay.
    pub fn record_wait(&mut self, now: Timestamp, wait: Wait) {
        self.due_at = match wait {
            Wait::Backlog { start_at } => Some(start_at.max(now)),
            Wait::Input { not_before, deadline } => Some(deadline.max(not_before.unwrap_or(0)).max(now)),
            Wait::DiskWrite { .. } | Wait::Exit => None,
        };
    }

    /// Returns the mean delay in microseconds, including that of an iteration which starts at `now`.
    pub fn measure_delay(&mut self, now: Timestamp) -> u64 {
        if let Some(delay) = self.due_at.take().and_then(|due_at| now.checked_sub(due_at)) {
            let elapsed = now - std::mem::replace(&mut self.sampled_at, now);
            let weight = if delay > MAX_DELAY_WEIGHT { MAX_DELAY_WEIGHT } else { elapsed };
            let share = weight as f64 / (weight + AVERAGING_TIME) as f64;
            self.mean_delay += (delay.min(MAX_DELAY) as f64 - self.mean_delay) * share;
        }
        self.mean_delay as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the mean delay in milliseconds after `seconds` with a timer of 30 ms, and pauses of 50 ms.
    fn simulate_loop(seconds: u64, get_wake_time: fn(Timestamp) -> Timestamp) -> u64 {
        let (mut monitor, mut now, mut delay) = (WakeDelayMonitor::new(0), 0, 0);
        while now < seconds * SECOND {
            let not_before = now + 50 * MILLISECOND;
            monitor.record_wait(
                now,
                Wait::Input { not_before: Some(not_before), deadline: now + 30 * MILLISECOND },
            );
            now = get_wake_time(not_before);
            delay = monitor.measure_delay(now);
        }
        delay.div_ceil(MILLISECOND)
    }

    #[test]
    fn mean_covers_late_wakeups_and_stalls_but_no_deliberate_pause() {
        assert_eq!(simulate_loop(30, |due_at| due_at), 0);
        assert_eq!(simulate_loop(30, |due_at| due_at + 12 * MILLISECOND), 12);
        let stall_once =
            |due_at| if (SECOND..2500 * MILLISECOND).contains(&due_at) { 2500 * MILLISECOND } else { due_at };
        assert!(simulate_loop(5, stall_once) > 20);
        assert_eq!(simulate_loop(20, stall_once), 1);
    }
}
