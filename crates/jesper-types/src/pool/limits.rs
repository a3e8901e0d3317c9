//! A pool's limits and its tier table.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

const TERABYTE: u64 = 1_000_000_000_000;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    /// A shard splits at this many records.
    pub split_record_count: u64,
    /// A shard splits at this many retained bytes.
    pub split_byte_count: u64,
    /// A shard splits at this update rate.
    pub split_updates_per_second: u64,
    pub max_shards_per_owner: u64,
    /// An unreachable replica is replaced after this time. Its value at the founding also determines
    /// [`super::Membership::get_lease_period_us`].
    pub repair_grace_ms: u64,
    /// The bandwidth that one node spends on repair.
    pub repair_bytes_per_second: u64,
    /// The time between two audits by one node.
    pub audit_interval_ms: u64,
    /// A lab stays in the base tier for this time after a fork.
    pub fork_penalty_ms: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[serde(default, deny_unknown_fields)]
pub struct TierTable {
    /// One requester supplies at most `threshold / min_requesters` of a tier's results.
    pub min_requesters: u64,
    /// Sorted by threshold. The first is the base tier, with threshold 0.
    pub tiers: Vec<Tier>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[serde(deny_unknown_fields)]
pub struct Tier {
    /// The number of accepted results that earns this tier.
    pub threshold: u64,
    pub quota_bytes: u64,
    pub max_job_tasks: u64,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            split_record_count: 1_000_000,
            split_byte_count: 16 << 30,
            split_updates_per_second: 5000,
            max_shards_per_owner: 16_384,
            repair_grace_ms: 600_000,
            repair_bytes_per_second: 200_000_000,
            audit_interval_ms: 5000,
            fork_penalty_ms: 30 * 86_400_000,
        }
    }
}

impl Default for TierTable {
    fn default() -> Self {
        let tiers = vec![
            Tier { threshold: 0, quota_bytes: 10 * TERABYTE, max_job_tasks: 10_000 },
            Tier { threshold: 100_000, quota_bytes: 30 * TERABYTE, max_job_tasks: 100_000 },
            Tier { threshold: 1_000_000, quota_bytes: 100 * TERABYTE, max_job_tasks: 1_000_000 },
        ];
        Self { min_requesters: 5, tiers }
    }
}

impl Limits {
    /// Returns how long a replica keeps voting after most directory nodes last confirmed that it is not retired.
    /// The lower bound leaves a busy machine time for the renewal.
    pub(super) fn get_lease_period_us(&self) -> u64 {
        self.repair_grace_ms.clamp(15_000, 600_000) * 1000
    }

    /// Returns how long a forced seal waits for such a lease. The margin covers clocks that run at different rates.
    pub(super) fn get_lease_wait_us(&self) -> u64 {
        self.get_lease_period_us() * 11 / 10
    }

    pub(super) fn validate(&self) -> Result<(), String> {
        // Durations are converted to microseconds and added to timestamps, which must not overflow.
        const MAX_DURATION_MS: u64 = 1 << 42;
        let bounds = [
            ("split_record_count", self.split_record_count, 2..=u64::MAX),
            ("split_byte_count", self.split_byte_count, 1..=u64::MAX),
            ("split_updates_per_second", self.split_updates_per_second, 1..=u64::MAX),
            ("max_shards_per_owner", self.max_shards_per_owner, 1..=1 << 20),
            ("repair_grace_ms", self.repair_grace_ms, 1..=MAX_DURATION_MS),
            ("repair_bytes_per_second", self.repair_bytes_per_second, 1..=u64::MAX),
            ("audit_interval_ms", self.audit_interval_ms, 1..=MAX_DURATION_MS),
            ("fork_penalty_ms", self.fork_penalty_ms, 0..=MAX_DURATION_MS),
        ];
        match bounds.into_iter().find(|(_, value, range)| !range.contains(value)) {
            Some((name, value, range)) => Err(format!("{name} is {value}, outside the range {range:?}")),
            None => Ok(()),
        }
    }
}

impl TierTable {
    /// Returns tier `index`, or the highest tier if there are fewer.
    pub fn get_tier(&self, index: usize) -> &Tier {
        &self.tiers[index.min(self.tiers.len() - 1)]
    }

    pub(super) fn validate(&self) -> Result<(), String> {
        if self.min_requesters == 0 {
            return Err("min_requesters must be at least 1".into());
        }
        let thresholds: Vec<_> = self.tiers.iter().map(|tier| tier.threshold).collect();
        if thresholds.first() != Some(&0) || !thresholds.is_sorted_by(|lower, higher| lower < higher) {
            return Err(format!("tier thresholds must start at 0 and increase, but are {thresholds:?}"));
        }
        Ok(())
    }
}
