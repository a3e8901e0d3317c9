//! The tiers that a node enforces. Counts are lower bounds, so any tally can raise a tier. Only a removal lowers one,
//! and only to the upper bound of a scan that started after it.

use borsh::{BorshDeserialize, BorshSerialize};
use jesper_types::{LabId, TierTable};

use super::{TallyReport, Tiers};

#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct EarnedTiers {
    pub tiers: Tiers,
    /// The number of removed labs without whose receipts `tiers` is known to hold.
    pub removal_count: u64,
}

impl EarnedTiers {
    /// Ignores `other` if it can include the receipts of a lab that `self` omits.
    pub fn raise_tiers(&mut self, other: &Self) {
        if other.removal_count < self.removal_count {
            return;
        }
        for (&lab, &tier) in &other.tiers {
            self.tiers.entry(lab).and_modify(|current| *current = tier.max(*current)).or_insert(tier);
        }
        if self.tiers == other.tiers {
            self.removal_count = other.removal_count;
        }
    }

    /// `report` is from a scan that started after `removal_count` removals, and omits those labs.
    pub fn apply_current_report(&mut self, report: &TallyReport, table: &TierTable, removal_count: u64) {
        if removal_count > self.removal_count {
            self.tiers.retain(|lab, tier| {
                *tier = compute_max_tier(report, table, lab).min(*tier);
                *tier > 0
            });
        }
        self.raise_tiers(&Self { tiers: report.compute_tiers(table), removal_count });
    }
}

/// Returns the tier that `lab` would have with any number of receipts from each requester with an unread shard.
pub(super) fn compute_max_tier(report: &TallyReport, table: &TierTable, lab: &LabId) -> usize {
    let mut counts = report.counts.get(lab).cloned().unwrap_or_default();
    let requesters = report.unread_shards.iter().map(|unread| unread.owner).filter(|owner| owner != lab);
    counts.extend(requesters.map(|owner| (owner, u64::MAX)));
    table.compute_tier(&Vec::from_iter(counts.into_values()))
}

#[cfg(test)]
mod tests {
    use jesper_types::{LabId, SecretKey, Tier};

    use super::*;
    use crate::tally::UnreadShard;

    fn generate_lab_id() -> LabId {
        LabId::from_root_key(&SecretKey::generate().public_key())
    }

    #[test]
    fn lower_bound_never_lowers_a_tier_and_outdated_tiers_never_raise_one() {
        let outdated = EarnedTiers { tiers: [(generate_lab_id(), 1)].into(), removal_count: 0 };
        let empty = EarnedTiers { tiers: Tiers::new(), removal_count: 1 };
        for (expected, other) in [(&outdated, &empty), (&empty, &outdated)] {
            let mut actual = expected.clone();
            actual.raise_tiers(other);
            assert_eq!(&actual, expected);
        }
    }

    #[test]
    fn removal_lowers_a_tier_only_if_unread_requesters_cannot_supply_it() {
        let [worker, first, second] = std::array::from_fn(|_| generate_lab_id());
        let tiers = [0, 10].map(|threshold| Tier { threshold, quota_bytes: 1, max_job_tasks: 1 });
        let table = TierTable { min_requesters: 2, tiers: tiers.into() };
        let apply_report = |counted: &[LabId], unread: &[LabId], removal_count| {
            let create_unread = |&owner| UnreadShard { owner, shard: None, cause: String::new() };
            let report = TallyReport {
                counts: [(worker, counted.iter().map(|&lab| (lab, 5)).collect())].into(),
                unread_shards: unread.iter().map(create_unread).collect(),
                invalid_count: 0,
            };
            let mut earned = EarnedTiers { tiers: [(worker, 1)].into(), removal_count: 0 };
            earned.apply_current_report(&report, &table, removal_count);
            (earned.tiers.get(&worker).copied(), earned.removal_count)
        };
        assert_eq!(apply_report(&[first, second], &[], 1), (Some(1), 1));
        assert_eq!(apply_report(&[first], &[second], 1), (Some(1), 0));
        assert_eq!(apply_report(&[first], &[], 1), (None, 1));
        assert_eq!(apply_report(&[first], &[first, worker], 1), (None, 1));
        assert_eq!(apply_report(&[], &[], 0), (Some(1), 0));
    }
}
