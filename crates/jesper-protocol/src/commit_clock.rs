//! Decides when a node commits its small writes. All of its shards commit at one *tick*, so the node signs and syncs once,
//! and each replica gets one packet, verifies one signature, syncs once and answers with one packet.
//!
//! A saturated node with distant replicas has one tick in flight at a time, so batches grow with the load and an idle node
//! commits at once. The next tick follows the certificates closely, and carries them (journal/ticks.md).

use std::collections::BTreeSet;

use jesper_types::{ShardId, Timestamp};

use crate::{MILLISECOND, SECOND};

/// The longest that a write waits for its tick, with spare CPU time and on a saturated machine. A round trip of 80 ms and a grace period
/// fit in the second.
const MAX_INTERVALS: [u64; 2] = [32 * MILLISECOND, 96 * MILLISECOND];
/// The machine's CPU utilizations at which the two apply. Longer ticks save CPU time, which only a busy machine lacks.
const CPU_PERCENTS: [u8; 2] = [65, 100];
/// From this utilization on, the interval counts from a tick's first write instead of the previous tick. The longest wait
/// stays the same, and a writer with few writes needs fewer ticks.
const MIN_GATHERING_CPU_PERCENT: u8 = 30;
/// Below this latency, the members' CPU time is much of it. Three ticks in flight then keep them all working.
const MIN_DISTANT_LATENCY: u64 = 24 * MILLISECOND;
const NEAR_TICKS_IN_FLIGHT: u64 = 3;
/// After a tick's certificates, its clients have this fraction of its latency to send their next writes.
const GRACE_DIVISOR: u64 = 20;
/// Timers are not more precise than this, so a shorter grace period is omitted.
const MIN_GRACE_PERIOD: u64 = MILLISECOND;
const MAX_GRACE_PERIOD: u64 = MAX_INTERVALS[1] / GRACE_DIVISOR;

#[derive(Default)]
pub(crate) struct CommitClock {
    /// 0 unless the node waits for a CPU.
    pub min_interval: u64,
    pub cpu_percent: u8,
    ticked_at: Timestamp,
    /// The commits of the last tick that have no certificate yet.
    uncertified_count: usize,
    /// When `uncertified_count` reached 0.
    certified_at: Timestamp,
    /// The writes answered since the last tick, minus those that have arrived after them.
    expected_write_count: usize,
    /// When the first write since the last tick arrived.
    first_write_at: Option<Timestamp>,
    /// Per replica group, the mean time from a commit to its certificate.
    group_latencies: foldhash::HashMap<u64, u64>,
    /// The highest of those among the groups that have been active since the last tick began.
    latency: u64,
    /// The shards with a certificate that their group's next commit carries.
    certified_shards: BTreeSet<(u64, ShardId)>,
}

impl CommitClock {
    /// Returns the mean time from a commit of `group` to its certificate, or 0 before the first one.
    pub fn get_latency(&self, group: u64) -> u64 {
        self.group_latencies.get(&group).copied().unwrap_or(0)
    }

    /// Returns the time of the next tick, which is `now` during one.
    pub fn get_tick_time(&self, now: Timestamp) -> Timestamp {
        if self.ticked_at == now { now } else { self.compute_due_time().max(now) }
    }

    /// Returns the time of the next tick, if writes wait for it and it is at most a grace period away.
    pub fn get_imminent_tick_time(&self, now: Timestamp) -> Option<Timestamp> {
        Some(self.get_tick_time(now))
            .filter(|&time| self.first_write_at.is_some() && time <= now + MAX_GRACE_PERIOD)
    }

    pub fn record_write(&mut self, now: Timestamp) {
        self.expected_write_count = self.expected_write_count.saturating_sub(1);
        self.first_write_at.get_or_insert(now);
    }

    /// Records a commit of `group` that has waited for the tick at `now`.
    pub fn record_tick_commit(&mut self, group: u64, now: Timestamp) {
        if self.ticked_at != now {
            (self.ticked_at, self.uncertified_count, self.latency) = (now, 0, 0);
            (self.expected_write_count, self.first_write_at) = (0, None);
        }
        self.uncertified_count += 1;
        self.latency = self.latency.max(self.get_latency(group));
    }

    /// Records the certificate of such a commit, which was signed at `signed_at` and answers `write_count` writes.
    pub fn record_tick_certificate(&mut self, signed_at: Timestamp, write_count: usize, now: Timestamp) {
        if signed_at == self.ticked_at {
            self.uncertified_count -= 1;
            self.expected_write_count += write_count;
            self.certified_at = now;
        }
    }

    /// Records the certificate of any commit of `shard`.
    pub fn record_certificate(&mut self, group: u64, shard: ShardId, latency: u64) {
        // A stall must not delay the commits after it, so the mean falls at once.
        let latency = latency.min(SECOND);
        let mean = self.group_latencies.entry(group).or_insert(latency);
        *mean = latency.min(mean.midpoint(latency));
        self.latency = self.latency.max(*mean);
        self.certified_shards.insert((group, shard));
    }

    /// Removes the shards whose certificates share the packets of a commit of `group`.
    pub fn take_certified_shards(&mut self, group: u64) -> impl Iterator<Item = ShardId> {
        let range = (group, ShardId([0; _]))..=(group, ShardId([u8::MAX; _]));
        self.certified_shards.extract_if(range, |_| true).map(|(_, shard)| shard)
    }

    fn compute_due_time(&self) -> Timestamp {
        let is_gathering =
            self.latency >= MIN_DISTANT_LATENCY && self.cpu_percent >= MIN_GATHERING_CPU_PERCENT;
        let started_at = self.first_write_at.filter(|_| is_gathering).unwrap_or(self.ticked_at);
        let latest_time = started_at + self.compute_max_interval();
        if self.uncertified_count > 0 {
            return latest_time;
        }
        // Clients that wait for their answers have nothing more to send.
        if self.expected_write_count == 0 {
            return self.certified_at.min(latest_time);
        }
        let grace_period = (self.certified_at - self.ticked_at) / GRACE_DIVISOR;
        let grace_end = self.certified_at + if grace_period < MIN_GRACE_PERIOD { 0 } else { grace_period };
        grace_end.max(self.ticked_at + self.min_interval).min(latest_time)
    }

    /// Spare CPU time buys latency for the callers that miss a grace period.
    fn compute_max_interval(&self) -> u64 {
        if self.latency < MIN_DISTANT_LATENCY {
            return self.min_interval.max(self.latency / NEAR_TICKS_IN_FLIGHT);
        }
        let ([idle_percent, busy_percent], [idle_interval, busy_interval]) = (CPU_PERCENTS, MAX_INTERVALS);
        let excess_percent = u64::from(self.cpu_percent.clamp(idle_percent, busy_percent) - idle_percent);
        let increase =
            (busy_interval - idle_interval) * excess_percent / u64::from(busy_percent - idle_percent);
        self.min_interval.max(idle_interval + increase)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_values::START_TIME;

    const LATENCY: u64 = 80 * MILLISECOND;
    const GRACE_PERIOD: u64 = LATENCY / GRACE_DIVISOR;

    /// Returns the clock of a busy machine, whose tick at [`START_TIME`] has two commits in flight.
    fn create_busy_clock() -> CommitClock {
        let mut clock = CommitClock { cpu_percent: 100, ..CommitClock::default() };
        clock.record_certificate(0, ShardId::default(), LATENCY);
        (0..2).for_each(|group| clock.record_tick_commit(group, START_TIME));
        clock
    }

    #[test]
    fn tick_waits_for_all_certificates_and_a_grace_period() {
        let (mut clock, now) = (create_busy_clock(), START_TIME + LATENCY);
        assert_eq!(clock.get_tick_time(START_TIME), START_TIME);
        clock.record_tick_certificate(START_TIME, 1, now);
        clock.record_tick_certificate(START_TIME - 1, 1, now);
        assert_eq!(clock.get_tick_time(now), START_TIME + MAX_INTERVALS[1]);
        clock.record_tick_certificate(START_TIME, 1, now);
        assert_eq!(clock.get_imminent_tick_time(now), None);
        clock.record_write(now);
        assert_eq!(clock.get_imminent_tick_time(now), Some(now + GRACE_PERIOD));
    }

    #[test]
    fn tick_does_not_wait_once_every_answered_client_has_written_again() {
        let (mut clock, now) = (create_busy_clock(), START_TIME + LATENCY);
        clock.min_interval = 90 * MILLISECOND;
        (0..2).for_each(|_| clock.record_tick_certificate(START_TIME, 1, now));
        for expected in [START_TIME + clock.min_interval, now] {
            clock.record_write(now);
            assert_eq!(clock.get_tick_time(now), expected);
        }
    }

    #[test]
    fn machine_with_spare_cpu_time_has_several_ticks_in_flight() {
        let intervals = [0, 65, 80, 90, 100].map(|cpu_percent| {
            CommitClock { cpu_percent, ..create_busy_clock() }.get_tick_time(START_TIME + 1) - START_TIME
        });
        assert_eq!(intervals.map(|interval| interval / MILLISECOND), [32, 32, 59, 77, 96]);
    }

    #[test]
    fn interval_counts_from_the_first_write_unless_the_machine_is_idle() {
        for (cpu_percent, expected_ms) in [(29, 32), (30, 52)] {
            let mut clock = CommitClock { cpu_percent, ..create_busy_clock() };
            [20, 30]
                .into_iter()
                .for_each(|offset_ms| clock.record_write(START_TIME + offset_ms * MILLISECOND));
            assert_eq!(
                clock.get_tick_time(START_TIME + 30 * MILLISECOND),
                START_TIME + expected_ms * MILLISECOND
            );
        }
    }

    #[test]
    fn only_ticks_of_near_groups_overlap_on_a_busy_machine() {
        let (mut clock, now) = (create_busy_clock(), START_TIME + SECOND);
        clock.record_certificate(1, ShardId::default(), 3 * MILLISECOND);
        for (group, expected) in [(1, MILLISECOND), (0, MAX_INTERVALS[1])] {
            clock.record_tick_commit(group, now);
            assert_eq!(clock.get_tick_time(now + 1), now + expected);
        }
    }

    #[test]
    fn commit_takes_only_the_certificates_of_its_group() {
        let mut clock = CommitClock::default();
        let [first, second] = [0, u8::MAX].map(|byte| ShardId([byte; _]));
        for (group, shard) in [(1, first), (1, second), (1, first), (2, first)] {
            clock.record_certificate(group, shard, LATENCY);
        }
        assert_eq!(Vec::from_iter(clock.take_certified_shards(1)), [first, second]);
        assert_eq!([1, 2].map(|group| clock.take_certified_shards(group).count()), [0, 1]);
    }
}
