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
    term_opened_at: Timestamp,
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
        self.excesses.get(owner).is_none_or(|excess| now.abs_diff(excess.term_opened_at) >= TERM_INTERVAL)
    }

    pub fn record_term(&mut self, owner: LabId, now: Timestamp) {
        self.excesses.entry(owner).and_modify(|excess| excess.term_opened_at = now);
    }
}

impl Context {
    /// `loads` holds each owner's disk bytes plus its weighted memory bytes.
    pub fn set_owner_loads(&mut self, loads: BTreeMap<LabId, u64>) {
        let spare_bytes = self.get_spare_load();
        let mut previous = std::mem::take(&mut self.owner_loads.excesses);
        for (&owner, &load) in loads.iter().filter(|(_, load)| **load > spare_bytes) {
            let limit = self.compute_load_limit(&owner);
            if load > limit {
                let mut excess = previous.remove(&owner).unwrap_or_default();
                let reserve_start =
                    *excess.reserve_start.insert(excess.reserve_start.unwrap_or(load).min(load));
                excess.is_reserve_used = load - reserve_start > limit / RESERVE_DIVISOR;
                self.owner_loads.excesses.insert(owner, excess);
            }
        }
        self.owner_loads.projected_loads = loads;
    }

    /// Returns whether a split that adds `added_load` keeps `owner` within its limit, and if so counts it.
    /// Splits can double a load many times between two measurements.
    pub fn admit_split(&mut self, owner: LabId, added_load: u64) -> bool {
        let limit = self.compute_load_limit(&owner);
        let load = self.owner_loads.projected_loads.entry(owner).or_default();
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
