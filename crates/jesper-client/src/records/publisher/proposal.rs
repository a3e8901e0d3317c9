//! Collects the nodes' votes for a proposal, and then the confirmations that make it a certificate.

use std::collections::BTreeMap;
use std::sync::Arc;

use jesper_types::wire::{LockAction, ProposalStep, Request, Response};
use jesper_types::{
    ConfirmedProposal, MAX_CONFIRMATION_COUNT, MIN_CONFIRMATION_COUNT, MembershipUpdate, NodeId, Signature,
    SponsoredProposal, Vote,
};

use super::{Publisher, ReservationOutcome};

/// A proposal with the signature of its publication key for the caller's lab.
#[derive(Clone)]
pub struct ProposalRequest {
    pub proposal: Arc<SponsoredProposal>,
    pub authorization: Signature,
}

impl ProposalRequest {
    pub fn create_action(&self, step: ProposalStep) -> LockAction {
        LockAction::Propose {
            proposal: self.proposal.clone(),
            authorization: self.authorization.clone(),
            step,
        }
    }
}

impl Publisher {
    /// Asks for votes on `request` as the next decision of the voters' membership. The outcome counts the valid ones.
    pub async fn collect_votes(
        &self,
        request: &ProposalRequest,
    ) -> (ReservationOutcome, BTreeMap<NodeId, Signature>) {
        let (proposal_id, base) =
            (request.proposal.proposal.compute_id(), self.voters.compute_decision_hash());
        let action = request.create_action(ProposalStep::Vote { base });
        let results = self.call_quorum(&Request::LockMembership { token: 0, action }, false).await;
        let (vote, verifier) = (Vote { proposal_id, base }, self.clients[0].verifier());
        let votes = BTreeMap::from_iter(results.iter().filter_map(|(node, result)| match result {
            Ok(Response::Vote(signature))
                if verifier.verify_detached(&node.key, &vote, signature).is_ok() =>
            {
                Some((*node, signature.clone()))
            }
            _ => None,
        }));
        let accepting_lab_count = self.voters.count_voting_labs(&votes.keys().copied().collect());
        (ReservationOutcome { accepting_lab_count, ..self.summarize_results(results) }, votes)
    }

    /// Returns a certificate, which is valid if the outcome has its quorum.
    pub async fn collect_confirmations(
        &self,
        request: &ProposalRequest,
        votes: BTreeMap<NodeId, Signature>,
    ) -> (ReservationOutcome, MembershipUpdate) {
        let action =
            request.create_action(ProposalStep::Confirm { base: self.voters.compute_decision_hash(), votes });
        let results = self.call_quorum(&Request::LockMembership { token: 0, action }, false).await;
        let (proposal, verifier) = (&request.proposal.proposal, self.clients[0].verifier());
        let by_lab = BTreeMap::from_iter(results.iter().filter_map(|(node, result)| match result {
            Ok(Response::Confirmation(confirmation))
                if confirmation.node == *node
                    && self.voters.verify_confirmation(proposal, confirmation, verifier).is_ok() =>
            {
                Some((node.lab, (**confirmation).clone()))
            }
            _ => None,
        }));
        let mut confirmations = Vec::from_iter(by_lab.into_values());
        confirmations
            .sort_by_key(|confirmation| Some(confirmation.node.lab) == proposal.decision.get_removed_lab());
        confirmations.truncate(MAX_CONFIRMATION_COUNT);
        let outcome = ReservationOutcome {
            accepting_lab_count: confirmations.len(),
            quorum: MIN_CONFIRMATION_COUNT,
            ..self.summarize_results(results)
        };
        let confirmed = ConfirmedProposal { sponsored: (*request.proposal).clone(), confirmations };
        (outcome, MembershipUpdate::ConfirmedProposal(confirmed.into()))
    }
}
