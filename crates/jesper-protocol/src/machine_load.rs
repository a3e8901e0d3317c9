//! Estimates how long input waits on this node's machine. Writers and replicas leave a machine where that is long
//! (journal/writer-placement.md).

use jesper_types::Timestamp;

use crate::{MILLISECOND, SECOND, message::MachineLoad, timer::has_elapsed};

/// A machine is slow from this expected delay on. A write waits for its writer's machine about four times.
pub(crate) const SLOW_DELAY: u64 = 8 * MILLISECOND;
/// A machine has room for more work up to this expected delay, which 73% CPU alone causes.
pub(crate) const MAX_TARGET_DELAY: u64 = SLOW_DELAY / 2;
/// From this expected delay on, every put is late. The share rises about linearly from [`SLOW_DELAY`].
const ALL_LATE_DELAY: u64 = 48 * MILLISECOND;
/// A commit waits for a replica's machine half as often as for its writer's.
const SLOW_REPLICA_DELAY: u64 = 2 * SLOW_DELAY;
/// A single stall has faded by then.
const MIN_SLOW_REPLICA_DURATION: u64 = 5 * SECOND;
/// A machine becomes busy at the first of these CPU utilizations. Being spared lowers that, so it stays busy until it has
/// been below the second for [`BUSY_HOLD_TIME`].
const BUSY_CPU_PERCENTS: [u8; 2] = [78, 68];
const BUSY_HOLD_TIME: u64 = 10 * SECOND;
/// The queueing delay at a CPU utilization of 50%.
const SERVICE_TIME: f64 = 1500.0;
/// A higher utilization says no more about the length of the queue.
const MAX_CPU_PERCENT: f64 = 97.0;
/// Single seconds vary by more than machines differ.
const CPU_AVERAGING_TIME: u64 = 3 * SECOND;
/// Up to this utilization the mean rises at once, so that saturating an idle machine shows as soon as any other.
const UNQUEUED_CPU_PERCENT: u8 = 50;
/// A younger process has not measured its machine yet.
const MIN_UPTIME: u64 = 4 * SECOND;
/// A writer's CPU time per commit and per update, in microseconds, including the kernel's time for the packets.
const COMMIT_CPU_TIME: u64 = 1500;
const UPDATE_CPU_TIME: u64 = 300;
const MAX_COMMITS_PER_SECOND: u64 = 25;
/// The bytes per second that an idle core may add to a transfer, and that each core sends however busy it is.
/// With tunnels, 25 MB/s took about one core.
const IDLE_CORE_TRANSFER_RATE: u64 = 25_000_000;
const MIN_CORE_TRANSFER_RATE: u64 = 2_000_000;
/// A machine counts as having no idle time from this utilization on.
const MAX_TRANSFER_CPU_PERCENT: u8 = 80;

pub(crate) struct MachineMonitor {
    /// The mean time by which the event loop wakes late, in microseconds.
    pub wake_delay: u64,
    pub core_count: u16,
    cpu_percent: u8,
    mean_cpu_percent: f64,
    started_at: Timestamp,
    ticked_at: Timestamp,
    is_slow: bool,
    /// When `is_slow` last changed.
    changed_at: Timestamp,
    busy_until: Timestamp,
    /// When the current utilization last gave a delay of at most [`SLOW_DELAY`].
    low_delay_at: Timestamp,
    /// The time since the machine became slow, weighted by the estimated share of late puts.
    late_time: u64,
}

impl MachineMonitor {
    pub fn new(now: Timestamp) -> Self {
        Self {
            cpu_percent: 0,
            wake_delay: 0,
            core_count: 1,
            mean_cpu_percent: 0.0,
            started_at: now,
            ticked_at: now,
            is_slow: false,
            changed_at: now,
            busy_until: 0,
            low_delay_at: now,
            late_time: 0,
        }
    }

    pub fn handle_tick(&mut self, now: Timestamp, cpu_percent: u8) {
        self.cpu_percent = cpu_percent;
        let elapsed = now.abs_diff(std::mem::replace(&mut self.ticked_at, now));
        let share = elapsed as f64 / (elapsed + CPU_AVERAGING_TIME) as f64;
        self.mean_cpu_percent += (f64::from(cpu_percent) - self.mean_cpu_percent) * share;
        self.mean_cpu_percent = self.mean_cpu_percent.max(f64::from(cpu_percent.min(UNQUEUED_CPU_PERCENT)));
        let is_slow = self.get_lasting_load().estimate_delay(0.0) >= SLOW_DELAY;
        if std::mem::replace(&mut self.is_slow, is_slow) != is_slow {
            self.changed_at = now;
        }
        let delay = self.build_load(cpu_percent).estimate_delay(0.0).clamp(SLOW_DELAY, ALL_LATE_DELAY);
        if delay == SLOW_DELAY {
            self.low_delay_at = now;
        }
        let added_time = elapsed * (delay - SLOW_DELAY) / (ALL_LATE_DELAY - SLOW_DELAY);
        self.late_time = if is_slow { self.late_time + added_time } else { 0 };
        if is_slow || cpu_percent >= BUSY_CPU_PERCENTS[usize::from(self.is_busy())] {
            self.busy_until = now + BUSY_HOLD_TIME;
        }
    }

    /// Returns whether clients and writers should prefer this node's fellow replicas.
    pub fn is_busy(&self) -> bool {
        self.ticked_at < self.busy_until
    }

    pub fn get_slow_since(&self) -> Option<Timestamp> {
        self.is_slow.then_some(self.changed_at)
    }

    /// Returns the bytes per second at which a transfer that is not urgent leaves time for commits and reads.
    pub fn compute_spare_transfer_rate(&self) -> u64 {
        let idle_percent = u64::from(MAX_TRANSFER_CPU_PERCENT.saturating_sub(self.cpu_percent));
        u64::from(self.core_count.max(1))
            * (MIN_CORE_TRANSFER_RATE + IDLE_CORE_TRANSFER_RATE * idle_percent / 100)
    }

    /// Returns for how long the current utilization, unlike the mean, has given a delay above [`SLOW_DELAY`].
    pub fn get_high_delay_duration(&self) -> u64 {
        self.ticked_at.abs_diff(self.low_delay_at)
    }

    pub fn late_time(&self) -> u64 {
        self.late_time
    }

    /// Returns the load with the lower of the current and the mean utilization, so that work leaves only a lasting one.
    pub fn get_lasting_load(&self) -> MachineLoad {
        self.build_load(self.cpu_percent.min(self.mean_cpu_percent as u8))
    }

    /// Returns the load with the higher of the two, which decides whether this node gets work.
    pub fn get_reported_load(&self) -> Option<MachineLoad> {
        let load = self.build_load(self.cpu_percent.max(self.mean_cpu_percent as u8));
        let is_slow_replica = load.estimate_delay(0.0) >= SLOW_REPLICA_DELAY;
        has_elapsed(self.ticked_at, self.started_at, MIN_UPTIME)
            .then_some(MachineLoad { is_slow_replica, ..load })
    }

    /// Returns the load for writers that have not asked. They have noticed no delay, so only a lasting one counts.
    pub fn get_unsolicited_load(&self) -> Option<MachineLoad> {
        let is_lasting = |since| has_elapsed(self.ticked_at, since, MIN_SLOW_REPLICA_DURATION);
        let is_slow_replica = self.get_slow_since().is_some_and(is_lasting)
            && self.get_lasting_load().estimate_delay(0.0) >= SLOW_REPLICA_DELAY;
        self.get_reported_load().map(|load| MachineLoad { is_slow_replica, ..load })
    }

    fn build_load(&self, cpu_percent: u8) -> MachineLoad {
        MachineLoad {
            cpu_percent,
            core_count: self.core_count,
            wake_delay: self.wake_delay.try_into().unwrap_or(u32::MAX),
            healthy_duration: if self.is_slow { 0 } else { self.ticked_at.abs_diff(self.changed_at) },
            is_busy: self.is_busy(),
            is_slow_replica: false,
        }
    }
}

impl MachineLoad {
    /// Returns the expected delay of an input in microseconds, once the machine's load has grown by `added_cores`.
    pub(crate) fn estimate_delay(&self, added_cores: f64) -> u64 {
        let added_percent = 100.0 * added_cores / f64::from(self.core_count.max(1));
        let percent = (f64::from(self.cpu_percent) + added_percent).clamp(0.0, MAX_CPU_PERCENT);
        u64::from(self.wake_delay) + (SERVICE_TIME * percent / (100.0 - percent)) as u64
    }
}

/// Returns the cores that the writer of a group with `update_rate` uses. A node uses at most one.
pub(crate) fn estimate_writer_cores(update_rate: u32) -> f64 {
    let update_rate = u64::from(update_rate);
    let cpu_time = update_rate.min(MAX_COMMITS_PER_SECOND) * COMMIT_CPU_TIME + update_rate * UPDATE_CPU_TIME;
    cpu_time.min(SECOND) as f64 / SECOND as f64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn machine_is_slow_with_a_lasting_high_utilization_or_with_late_wakeups() {
        for (cpu_percent, wake_delay_ms, seconds, expected) in
            [(100, 0, 3, false), (100, 0, 7, true), (80, 1, 60, false), (10, 9, 1, true), (70, 5, 60, true)]
        {
            let mut monitor = MachineMonitor::new(0);
            monitor.wake_delay = wake_delay_ms * MILLISECOND;
            (1..=10 * seconds).for_each(|tick| monitor.handle_tick(tick * SECOND / 10, cpu_percent));
            let is_slow = monitor.get_slow_since().is_some();
            assert_eq!(is_slow, expected, "{cpu_percent}% and {wake_delay_ms} ms for {seconds} s");
        }
    }

    #[test]
    fn late_time_grows_with_the_delay_and_ends_with_the_slowdown() {
        for (cpu_percent, expected_ms) in [(86, 30), (90, 137), (100, 1000)] {
            let mut monitor = MachineMonitor::new(0);
            (1..=60).for_each(|second| monitor.handle_tick(second * SECOND, cpu_percent));
            let earlier_time = monitor.late_time();
            monitor.handle_tick(61 * SECOND, cpu_percent);
            assert_eq!((monitor.late_time() - earlier_time) / MILLISECOND, expected_ms);
            monitor.handle_tick(62 * SECOND, 50);
            assert_eq!(monitor.late_time(), 0);
        }
    }

    #[test]
    fn machine_stays_busy_until_its_utilization_has_fallen_well_below_the_threshold() {
        let (mut monitor, mut now) = (MachineMonitor::new(0), 0);
        for (cpu_percent, seconds, expected) in
            [(75, 30, false), (80, 1, true), (70, 30, true), (65, 9, true), (65, 1, false), (75, 30, false)]
        {
            for _ in 0..seconds {
                now += SECOND;
                monitor.handle_tick(now, cpu_percent);
            }
            assert_eq!(monitor.is_busy(), expected, "{cpu_percent}% for {seconds} s");
        }
    }

    #[test]
    fn a_group_saturates_only_a_machine_with_few_cores() {
        let delays = [1, 16].map(|core_count| {
            let load = MachineLoad { cpu_percent: 40, core_count, ..MachineLoad::default() };
            load.estimate_delay(estimate_writer_cores(5000)) >= SLOW_DELAY
        });
        assert_eq!(delays, [true, false]);
    }
}
