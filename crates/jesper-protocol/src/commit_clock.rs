//! The commit clock of one replica group on its writer. All of the group's shards commit at a tick, so each replica
//! gets one packet, verifies one signature, syncs once and answers with one packet.
//!
//! The clock follows the group's own certification latency, which keeps about two ticks in flight. It prefers to tick
//! when a certificate forms, because that then leaves with the next commits. An idle group commits at once.

use jesper_types::{ShardId, Timestamp};

use crate::{MILLISECOND, SECOND};

const MAX_INTERVAL: u64 = 100 * MILLISECOND;

#[derive(Default)]
pub(crate) struct CommitClock {
    ticked_at: Timestamp,
    certified_at: Timestamp,
    /// The mean time from a commit to its certificate.
    latency: u64,
    /// The shards with a certificate that the next tick sends.
    certified_shards: Vec<ShardId>,
}

impl CommitClock {
    pub fn latency(&self) -> u64 {
        self.latency
    }

    /// Returns the time of the next tick, which is `now` during one.
    pub fn get_tick_time(&self, now: Timestamp) -> Timestamp {
        let thirds = if self.certified_at == now { 1 } else { 2 };
        let interval = MAX_INTERVAL.min(thirds * self.latency / 3);
        let is_waiting = (self.ticked_at + 1..self.ticked_at + interval).contains(&now);
        if is_waiting { self.ticked_at + interval } else { now }
    }

    /// Returns the shards whose certificates must leave with this tick.
    pub fn record_tick(&mut self, now: Timestamp) -> Vec<ShardId> {
        self.ticked_at = now;
        std::mem::take(&mut self.certified_shards)
    }

    pub fn record_certificate(&mut self, shard: ShardId, signed_at: Timestamp, now: Timestamp) {
        if std::mem::replace(&mut self.certified_at, now) != now {
            // A stall must not delay the commits after it, so the mean falls at once.
            let latency = now.saturating_sub(signed_at).min(SECOND);
            self.latency = latency.min((self.latency + latency) / 2);
        }
        self.certified_shards.push(shard);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn busy_clock_ticks_with_a_certificate_or_after_two_thirds_of_the_latency() {
        let (mut clock, shard) = (CommitClock { latency: 90, ..CommitClock::default() }, ShardId::default());
        assert_eq!(clock.get_tick_time(1000), 1000);
        clock.record_tick(1000);
        assert_eq!([1000, 1010, 1070].map(|now| clock.get_tick_time(now)), [1000, 1060, 1070]);
        for (now, expected) in [(1010, 1030), (1040, 1040)] {
            clock.record_certificate(shard, now - 90, now);
            assert_eq!(clock.get_tick_time(now), expected);
        }
        assert_eq!(clock.record_tick(1040), [shard; 2]);
    }
}
