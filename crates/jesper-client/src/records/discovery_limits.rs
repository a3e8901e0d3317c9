//! Limits how often a process asks other nodes whether a failing shard or the membership has changed.
//!
//! With a tenth of the nodes down, four shards in ten have an unreachable replica. A limit per shard alone would then
//! have every client connect to every lab.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use jesper_types::Timestamp;

/// The interval for one shard doubles within these bounds.
const MIN_SHARD_INTERVAL_US: u64 = 200_000;
const MAX_SHARD_INTERVAL_US: u64 = 1_600_000;
/// The mean interval for all shards together, while the discoveries find nothing.
const PROCESS_INTERVAL_US: u64 = 3_000_000;
/// The bursts for a failed member, for a shard that keeps blocking operations, and for a shard that starts to do so.
const MAX_BURST_COUNTS: [u64; 3] = [4, 20, 36];

/// The state of one shard.
#[derive(Default)]
pub(super) struct DiscoveryBackoff {
    next_at: Timestamp,
    interval: u64,
}

/// A token bucket for all shards, as the time at which it is full again.
#[derive(Default)]
pub(super) struct DiscoveryBudget(AtomicU64);

#[derive(Clone, Copy, PartialEq)]
pub(super) enum DiscoveryCause {
    /// One member has failed, and the others may still answer.
    FailedMember,
    BlockedOperation,
    /// A member has answered that it lacks the shard.
    OutdatedRoute,
}

impl DiscoveryBackoff {
    pub fn try_start(&mut self, now: Timestamp, cause: DiscoveryCause, budget: &DiscoveryBudget) -> bool {
        if now < self.next_at {
            return false;
        }
        let is_repeated = self.interval > 0 && now < self.next_at + MAX_SHARD_INTERVAL_US;
        let is_permitted = match cause {
            DiscoveryCause::OutdatedRoute => true,
            DiscoveryCause::FailedMember => budget.try_spend(now, MAX_BURST_COUNTS[0]),
            DiscoveryCause::BlockedOperation => {
                budget.try_spend(now, MAX_BURST_COUNTS[if is_repeated { 1 } else { 2 }])
            }
        };
        if is_permitted || is_repeated {
            let interval = if is_repeated { 2 * self.interval } else { 0 };
            self.interval = interval.clamp(MIN_SHARD_INTERVAL_US, MAX_SHARD_INTERVAL_US);
            self.next_at = now + self.interval;
        }
        is_permitted
    }
}

impl DiscoveryBudget {
    /// Call it when a discovery has found successors, because other shards then probably have some too.
    pub fn refill(&self) {
        self.0.store(0, Relaxed);
    }

    fn try_spend(&self, now: Timestamp, max_burst_count: u64) -> bool {
        let limit = now + max_burst_count * PROCESS_INTERVAL_US;
        let charge =
            |full_at: u64| Some(full_at.max(now) + PROCESS_INTERVAL_US).filter(|&time| time <= limit);
        self.0.fetch_update(Relaxed, Relaxed, charge).is_ok()
    }
}

#[cfg(test)]
mod tests {
    use super::{DiscoveryCause::*, *};

    #[test]
    fn failing_shards_share_one_budget_and_leave_a_reserve_for_blocked_operations() {
        let budget = DiscoveryBudget::default();
        let count_discoveries = |now, cause| {
            (0..100).filter(|_| DiscoveryBackoff::default().try_start(now, cause, &budget)).count()
        };
        assert_eq!([0, 6_000_000].map(|now| count_discoveries(now, FailedMember)), [4, 2]);
        assert_eq!(
            [BlockedOperation, OutdatedRoute].map(|cause| count_discoveries(6_000_000, cause)),
            [32, 100]
        );
        budget.refill();
        assert_eq!(count_discoveries(6_000_000, FailedMember), 4);
    }
}
