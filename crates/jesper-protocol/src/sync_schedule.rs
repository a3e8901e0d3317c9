//! Decides when a node syncs its log. A commit's certificate waits for distant replicas, so the writer and the replicas near
//! it have time to spare. They use half of it to wait for a sync that the node needs anyway (journal/deferred-syncs.md).
//!
//! Only the start of a sync moves. A statement is still signed only after the sync that covers it.

use std::collections::VecDeque;

use borsh::{BorshDeserialize, BorshSerialize};
use jesper_types::{REPLICA_COUNT, Timestamp};

use crate::MILLISECOND;

/// A shorter delay rarely meets another sync, and costs a wake-up.
const MIN_DELAY: u64 = 10 * MILLISECOND;
/// It also limits what another lab can ask for.
const MAX_DELAY: u64 = 50 * MILLISECOND;
/// A larger write gains little from sharing its sync.
const MAX_DEFERRED_BYTES: u64 = 256 << 10;
/// The replicas that a certificate needs besides the writer.
pub(crate) const REQUIRED_REPLICA_COUNT: usize = 3;

/// Per replica, the milliseconds for which it may defer the sync of a commit.
#[derive(Clone, Copy, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct SyncDelays([u8; REPLICA_COUNT]);

/// The times from a commit to one replica's receipt, without the delays that it was granted.
#[derive(Clone, Copy)]
pub(crate) struct ReceiptLatency {
    pub minimum: u64,
    pub recent: u64,
}

#[derive(Default)]
pub(crate) struct SyncSchedule {
    /// The log positions that statements wait for, each with the time at which its sync must start.
    awaited_positions: VecDeque<(u64, Timestamp)>,
    /// Of the sync in flight.
    started_at: Option<Timestamp>,
    recent_latency: u64,
}

impl SyncDelays {
    /// Returns the delay of the writer and those of the replicas, whose `latencies` are `None` until measured.
    pub(crate) fn plan(latencies: [Option<ReceiptLatency>; REPLICA_COUNT]) -> (u64, Self) {
        let quorum_latency = compute_quorum_latency(latencies);
        let delay = Some(MAX_DELAY.min(quorum_latency / 2)).filter(|&delay| delay >= MIN_DELAY).unwrap_or(0);
        let is_near = |latency: ReceiptLatency| latency.recent < quorum_latency / 4;
        let delay_ms = (delay / MILLISECOND) as u8;
        (delay, Self(latencies.map(|latency| if latency.is_some_and(is_near) { delay_ms } else { 0 })))
    }

    pub(crate) fn get_delay(&self, replica_index: usize) -> u64 {
        self.0.get(replica_index).map_or(0, |&delay_ms| MAX_DELAY.min(u64::from(delay_ms) * MILLISECOND))
    }
}

impl SyncSchedule {
    /// Records that a statement waits for `position`, whose sync may be deferred until `due_at`. A slow disk starts earlier.
    pub fn record_statement(&mut self, position: u64, due_at: Timestamp) {
        self.awaited_positions.push_back((position, due_at.saturating_sub(2 * self.recent_latency)));
    }

    /// Returns the time after `now` until which the next sync waits, if it does.
    pub fn get_deferral_end(
        &self,
        now: Timestamp,
        durable_position: u64,
        appended_position: u64,
    ) -> Option<Timestamp> {
        let mut awaited = self.awaited_positions.iter().filter(|(position, _)| *position > durable_position);
        let due_at = awaited.try_fold(Timestamp::MAX, |earliest, &(_, due_at)| {
            (due_at > now).then_some(earliest.min(due_at))
        })?;
        (due_at != Timestamp::MAX && appended_position - durable_position <= MAX_DEFERRED_BYTES)
            .then_some(due_at)
    }

    /// Call it after every flush. `is_syncing` tells whether a sync is in flight.
    pub fn record_progress(&mut self, now: Timestamp, durable_position: u64, is_syncing: bool) {
        while self.awaited_positions.pop_front_if(|(position, _)| *position <= durable_position).is_some() {}
        if let Some(started_at) = self.started_at.take_if(|_| !is_syncing) {
            self.recent_latency = update_recent_latency(self.recent_latency, now - started_at);
        }
    }

    pub fn record_sync_start(&mut self, now: Timestamp) {
        self.started_at = Some(now);
    }
}

/// Returns the distance of the farthest replica that a certificate needs. An unmeasured replica counts as near.
pub(crate) fn compute_quorum_latency(latencies: [Option<ReceiptLatency>; REPLICA_COUNT]) -> u64 {
    // The minimums show distance. Queues would make a near quorum look distant.
    let mut minimums = latencies.map(|latency| latency.map_or(0, |latency| latency.minimum));
    minimums.sort_unstable();
    minimums[REQUIRED_REPLICA_COUNT - 1]
}

/// Returns an estimate that rises at once and falls by at most a quarter per sample.
pub(crate) fn update_recent_latency(estimate: u64, sample: u64) -> u64 {
    sample.max(estimate - estimate / 4)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_values::START_TIME;

    const DUE_AT: Timestamp = START_TIME + 40 * MILLISECOND;

    #[test]
    fn only_members_that_are_far_ahead_of_a_distant_quorum_get_a_delay() {
        let create_latency = |(minimum, recent): (u64, u64)| {
            (recent > 0)
                .then_some(ReceiptLatency { minimum: minimum * MILLISECOND, recent: recent * MILLISECOND })
        };
        let [near, distant, busy, unmeasured] = [(1, 2), (80, 85), (1, 60), (0, 0)];
        for (latencies, writer_delay_ms, expected) in [
            ([near, distant, distant, near, distant], 40, [40, 0, 0, 40, 0]),
            ([busy, distant, distant, unmeasured, distant], 40, [0; 5]),
            ([near, (300, 300), (300, 300), (100, 100), (300, 300)], 50, [50, 0, 0, 0, 0]),
            ([near, near, near, distant, distant], 0, [0; 5]),
            ([near, near, unmeasured, distant, distant], 0, [0; 5]),
            ([near, busy, busy, busy, busy], 0, [0; 5]),
        ] {
            let expected = (writer_delay_ms * MILLISECOND, SyncDelays(expected));
            assert_eq!(SyncDelays::plan(latencies.map(create_latency)), expected, "{latencies:?}");
        }
        assert_eq!([0, 5].map(|index| SyncDelays([u8::MAX; 5]).get_delay(index)), [MAX_DELAY, 0]);
    }

    #[test]
    fn sync_waits_only_while_every_statement_can_and_the_write_is_small() {
        let mut schedule = SyncSchedule::default();
        assert_eq!(schedule.get_deferral_end(START_TIME, 0, 10), None);
        schedule.record_statement(10, DUE_AT);
        schedule.record_statement(20, DUE_AT + 1);
        assert_eq!(schedule.get_deferral_end(START_TIME, 0, 20), Some(DUE_AT));
        assert_eq!(schedule.get_deferral_end(DUE_AT, 0, 20), None);
        assert_eq!(schedule.get_deferral_end(START_TIME, 0, MAX_DEFERRED_BYTES + 1), None);
        schedule.record_statement(30, START_TIME);
        schedule.record_statement(40, DUE_AT);
        assert_eq!(
            [20, 30].map(|durable| schedule.get_deferral_end(START_TIME, durable, 40)),
            [None, Some(DUE_AT)]
        );
    }

    #[test]
    fn slow_disk_defers_nothing() {
        let mut schedule = SyncSchedule::default();
        schedule.record_sync_start(START_TIME - 20 * MILLISECOND);
        schedule.record_progress(START_TIME, 10, false);
        schedule.record_statement(20, DUE_AT);
        assert_eq!(schedule.get_deferral_end(START_TIME, 10, 20), None);
    }
}
