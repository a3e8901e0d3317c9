//! Reserves the version of a membership change at a quorum of labs, and publishes the change under that reservation.

use std::collections::{BTreeMap, BTreeSet};

use jesper_types::wire::{LockAction, Refusal, Request, Response, VersionClaim, VersionReservation};
use jesper_types::{LabId, MembershipUpdate, NodeId, RESERVED_VERSION_STEP};

use super::lock::list_accepting_nodes;
use super::{NodeResult, Publisher};
use crate::NodeOutcome;

/// Bounds how many versions a command skips for the reservation that a single lab reports.
const MAX_SKIPPED_VERSIONS: u64 = 1000 * RESERVED_VERSION_STEP;

/// How the labs have answered a reservation, or a publication under it.
#[derive(Debug)]
pub struct ReservationOutcome {
    pub accepting_nodes: BTreeSet<NodeId>,
    pub accepting_lab_count: usize,
    pub quorum: usize,
    /// The highest reservation of each lab that has granted one to another change, highest first. One can be a lie.
    pub conflicts: Vec<VersionReservation>,
    /// Whether a node holds a change that the request does not follow.
    pub is_outdated: bool,
    /// The reason of a node that finds the request invalid.
    pub refusal: Option<String>,
}

impl ReservationOutcome {
    pub fn has_quorum(&self) -> bool {
        self.accepting_lab_count >= self.quorum
    }

    /// Returns the version that the next attempt must exceed, if one of `conflicts` is at least `requested_version`.
    pub fn find_taken_version(&self, requested_version: u64) -> Option<u64> {
        let highest = self.conflicts.first().filter(|granted| granted.version >= requested_version)?;
        let credible_version =
            self.conflicts.get(1).map_or(0, |granted| granted.version).max(requested_version);
        Some(highest.version.min(credible_version.saturating_add(MAX_SKIPPED_VERSIONS)))
    }
}

impl Publisher {
    /// `base_version` is that of the published list from which the change is derived, or the number of certificates.
    pub async fn reserve_version(&self, base_version: u64, claim: VersionClaim) -> ReservationOutcome {
        let request =
            Request::LockMembership { token: 0, action: LockAction::Reserve { base_version, claim } };
        self.summarize_results(self.call_quorum(&request, false).await)
    }

    /// Publishes a certificate, or a node list with its key ring. A quorum confirms the change.
    pub async fn publish_reserved_updates(&self, updates: Vec<MembershipUpdate>) -> ReservationOutcome {
        let request = Request::LockMembership { token: 0, action: LockAction::Publish(updates) };
        self.summarize_results(self.call_all_nodes(&request).await)
    }

    pub(super) fn summarize_results(&self, results: Vec<NodeResult>) -> ReservationOutcome {
        let nodes = list_accepting_nodes(&results).collect();
        let (mut conflicts, mut is_outdated, mut refusal) =
            (BTreeMap::<LabId, VersionReservation>::new(), false, None);
        for (node, result) in results {
            match result {
                Ok(Response::VersionReserved(granted)) => {
                    let highest = conflicts.entry(node.lab).or_default();
                    if granted.version >= highest.version {
                        *highest = granted;
                    }
                }
                Ok(Response::LockConflict) => is_outdated = true,
                Err(NodeOutcome::Refused(Refusal::Invalid(reason))) => refusal = Some(reason),
                _ => {}
            }
        }
        let mut conflicts = Vec::from_iter(conflicts.into_values());
        conflicts.sort_by_key(|granted| std::cmp::Reverse(granted.version));
        let (accepting_lab_count, quorum) =
            (self.voters.count_voting_labs(&nodes), self.voters.compute_lab_quorum());
        ReservationOutcome {
            accepting_nodes: nodes,
            accepting_lab_count,
            quorum,
            conflicts,
            is_outdated,
            refusal,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_lab_cannot_exhaust_the_versions() {
        let find_taken_version = |versions: &[u64]| {
            let conflicts = versions
                .iter()
                .map(|&version| VersionReservation { version, ..Default::default() })
                .collect();
            ReservationOutcome {
                accepting_nodes: BTreeSet::new(),
                accepting_lab_count: 0,
                quorum: 4,
                conflicts,
                is_outdated: false,
                refusal: None,
            }
            .find_taken_version(10)
        };
        assert_eq!(find_taken_version(&[9]), None);
        assert_eq!(find_taken_version(&[30, 20]), Some(30));
        assert_eq!(find_taken_version(&[u64::MAX]), Some(10 + MAX_SKIPPED_VERSIONS));
        assert_eq!(find_taken_version(&[u64::MAX, 20]), Some(20 + MAX_SKIPPED_VERSIONS));
    }
}
