//! Reserves the version of a membership change at a quorum of labs, and publishes the change under that reservation.

use std::collections::BTreeMap;

use jesper_types::wire::{LockAction, Refusal, Request, Response, VersionClaim, VersionReservation};
use jesper_types::{LabId, MembershipUpdate};

use super::lock::list_accepting_nodes;
use super::{NodeResult, Publisher, count_voting_labs};
use crate::Answer;

/// How the labs have answered a reservation, or a publication under it.
#[derive(Debug)]
pub struct ReservationOutcome {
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

    fn summarize_results(&self, results: Vec<NodeResult>) -> ReservationOutcome {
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
                Err(Answer::Refused(Refusal::Invalid(reason))) => refusal = Some(reason),
                _ => {}
            }
        }
        let mut conflicts = Vec::from_iter(conflicts.into_values());
        conflicts.sort_by_key(|granted| std::cmp::Reverse(granted.version));
        let (accepting_lab_count, quorum) =
            (count_voting_labs(&self.voters, &nodes), self.voters.compute_lab_quorum());
        ReservationOutcome { accepting_lab_count, quorum, conflicts, is_outdated, refusal }
    }
}
