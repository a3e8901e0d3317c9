//! Limits the part of this node's disk and memory that one other lab occupies.
//!
//! A quota limits only an owner's total. An owner that neither splits nor moves its shards could put all of it on
//! five nodes, and keys and terms cost memory, which is scarcer than disk space. For an owner past its limit this
//! node acts as if its disk were full, and it keeps serving the others.

use std::collections::BTreeMap;

use jesper_types::{LabId, Timestamp};

use crate::{SECOND, context::Context};

/// One byte of memory counts as this many bytes of disk space.
pub(crate) const MEMORY_WEIGHT: u64 = 100;
/// An owner may occupy this multiple of the share of its quota that placement gives to this node,
const SHARE_FACTOR: f64 = 4.0;
/// and this many full shards more, because a split leaves both halves on the parent's replicas.
const SPARE_SHARD_COUNT: u64 = 8;
/// Commits in flight may add the limit divided by this.
const RESERVE_DIVISOR: u64 = 4;
/// An owner past its limit needs a writer to free space, so it may still open one term in this time.
/// A restart of its node needs a term in each shard, so a burst of that size is allowed.
const TERM_INTERVAL: u64 = 10 * SECOND;

#[derive(Default)]
pub(crate) struct OwnerLoads {
    /// The owners that were past their limits at the last measurement.
    excesses: BTreeMap<LabId, Excess>,
    /// Each owner's measured load, plus that of the splits approved since.
    projected_loads: BTreeMap<LabId, u64>,
}

#[derive(Default)]
struct Excess {
    /// The lowest load that was measured past the limit. A burst or a lost tier can put that far above it.
    reserve_start: Option<u64>,
    is_reserve_used: bool,
    shard_count: u64,
    /// The terms that counted against the burst at `term_opened_at`.
    term_count: u64,
    term_opened_at: Timestamp,
}

impl Excess {
    fn count_recent_terms(&self, now: Timestamp) -> u64 {
        self.term_count.saturating_sub(now.abs_diff(self.term_opened_at) / TERM_INTERVAL)
    }
}

impl OwnerLoads {
    pub fn is_past_limit(&self, owner: &LabId) -> bool {
        self.excesses.contains_key(owner)
    }

    pub fn list_owners_past_limit(&self) -> Vec<LabId> {
        self.excesses.keys().copied().collect()
    }

    pub fn has_reserve(&self, owner: &LabId) -> bool {
        self.excesses.get(owner).is_none_or(|excess| !excess.is_reserve_used)
    }

    pub fn admits_term(&self, owner: &LabId, now: Timestamp) -> bool {
        self.excesses.get(owner).is_none_or(|excess| excess.count_recent_terms(now) < excess.shard_count)
    }

    pub fn record_term(&mut self, owner: LabId, now: Timestamp) {
        if let Some(excess) = self.excesses.get_mut(&owner) {
            (excess.term_count, excess.term_opened_at) = (excess.count_recent_terms(now) + 1, now);
        }
    }

    /// `owners` has one entry per shard on this node.
    pub fn set_shard_counts(&mut self, owners: &[LabId]) {
        for (owner, excess) in &mut self.excesses {
            excess.shard_count = owners.iter().filter(|other| *other == owner).count() as u64;
        }
    }
}

impl Context {
    /// `loads` holds each owner's disk bytes plus its weighted memory bytes.
    pub fn set_owner_loads(&mut self, loads: BTreeMap<LabId, u64>) {
        let spare_bytes = self.get_spare_load();
        let mut previous = std::mem::take(&mut self.budgets.owner_loads.excesses);
        for (&owner, &load) in loads.iter().filter(|(_, load)| **load > spare_bytes) {
            let limit = self.compute_load_limit(&owner);
            if load > limit {
                let mut excess = previous.remove(&owner).unwrap_or_default();
                let reserve_start =
                    *excess.reserve_start.insert(excess.reserve_start.unwrap_or(load).min(load));
                excess.is_reserve_used = load - reserve_start > limit / RESERVE_DIVISOR;
                self.budgets.owner_loads.excesses.insert(owner, excess);
            }
        }
        self.budgets.owner_loads.projected_loads = loads;
    }

    /// Returns whether a split that adds `added_load` keeps `owner` within its limit, and if so counts it.
    /// Splits can double a load many times between two measurements.
    pub fn admit_split(&mut self, owner: LabId, added_load: u64) -> bool {
        let limit = self.compute_load_limit(&owner);
        let load = self.budgets.owner_loads.projected_loads.entry(owner).or_default();
        let new_load = load.saturating_add(added_load);
        if new_load <= limit {
            *load = new_load;
        }
        new_load <= limit
    }

    fn compute_load_limit(&self, owner: &LabId) -> u64 {
        let share = SHARE_FACTOR * self.membership.estimate_replica_share(&self.me.node);
        self.get_spare_load().saturating_add((self.get_quota(owner) as f64 * share) as u64)
    }

    fn get_spare_load(&self) -> u64 {
        self.membership.limits().split_byte_count.saturating_mul(SPARE_SHARD_COUNT)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn owner_past_its_limit_opens_one_term_per_shard_and_then_one_per_interval() {
        let owner = LabId([1; 16]);
        let mut loads = OwnerLoads::default();
        loads.excesses.insert(owner, Excess::default());
        loads.set_shard_counts(&[owner, owner, LabId([2; 16]), owner]);
        for (seconds, expected_count) in [(100, 3), (109, 0), (110, 1), (130, 2), (9000, 3)] {
            let mut term_count = 0;
            while loads.admits_term(&owner, seconds * SECOND) {
                loads.record_term(owner, seconds * SECOND);
                term_count += 1;
            }
            assert_eq!(term_count, expected_count, "at {seconds} seconds");
        }
    }
}
