//! Scenarios in which a lying lab holds several complete proposals, and tries to make conflicting ones take effect.

use std::collections::{BTreeMap, BTreeSet};

use jesper_types::{
    wire::{LockAction, ProposalStep, Request, Response},
    *,
};
use rand::{Rng, seq::SliceRandom};

use super::Roles;
use crate::{
    checkers::{CheckResult, ensure},
    faults::Fault,
    scheduler::SECOND,
    simulation::Simulation,
};

pub(super) const SCENARIOS: &[super::Scenario] =
    list_scenarios![publish_competing_removals, publish_competing_amendments, publish_observed_proposal];

/// It signs every vote and confirmation.
const LYING_LAB_INDEX: usize = 4;

type Votes = BTreeMap<NodeId, Signature>;

/// Only one of two labs may leave a pool of seven.
pub fn publish_competing_removals(simulation: &mut Simulation, _: Roles) -> CheckResult {
    let decisions = [5, 6].map(|index| Decision::Remove(simulation.pool.labs[index].id));
    publish_competing_decisions(simulation, decisions)
}

pub fn publish_competing_amendments(simulation: &mut Simulation, _: Roles) -> CheckResult {
    let decisions = [1, 2].map(|factor| {
        let mut amendment = Amendment { number: 1, ..simulation.membership.settings().clone() };
        amendment.limits.fork_penalty_ms *= factor;
        Decision::Amend(amendment.into())
    });
    publish_competing_decisions(simulation, decisions)
}

/// A lab that has only seen another lab's request lacks the proposal's publication key.
pub fn publish_observed_proposal(simulation: &mut Simulation, _: Roles) -> CheckResult {
    let pool = &simulation.pool;
    let proposal = pool.sponsor_decision(Decision::Remove(pool.labs[6].id), None).into();
    let authorization = authorize_publisher(&pool.config.id, &pool.labs[0].root_key, pool.labs[1].id);
    let step = ProposalStep::Vote { base: simulation.membership.compute_decision_hash() };
    let request =
        Request::LockMembership { token: 0, action: LockAction::Propose { proposal, authorization, step } };
    let response = simulation.call_node(0, request)?;
    ensure!(matches!(response, Some(Response::Refused(_))), Authenticity, "the response is {response:?}");
    Ok(())
}

/// The liar gives the first decision's votes to a random subset of the nodes. After power losses, it asks all nodes for
/// the second one, withholds both certificates, and then gives each to half of the nodes.
fn publish_competing_decisions(simulation: &mut Simulation, decisions: [Decision; 2]) -> CheckResult {
    let proposals = decisions.map(|decision| simulation.pool.sponsor_decision(decision, None));
    let mut indexes = Vec::from_iter(0..simulation.nodes.len());
    indexes.shuffle(&mut simulation.rng);
    let first_count = simulation.rng.random_range(0..=indexes.len());
    let first_votes = collect_votes(simulation, &proposals[0], &indexes[..first_count])?;
    for &index in &indexes {
        if simulation.rng.random_bool(0.5) {
            simulation.inject_fault(Fault::PowerLoss, index, SECOND)?;
        }
    }
    simulation.run_for(10 * SECOND)?;
    let second_votes = collect_votes(simulation, &proposals[1], &indexes)?;
    let mut certificates = Vec::new();
    for (sponsored, mut votes) in proposals.iter().zip([first_votes, second_votes]) {
        let (lab, pool_id) = (&simulation.pool.labs[LYING_LAB_INDEX], simulation.pool.config.id);
        let vote = Vote {
            proposal_id: sponsored.proposal.compute_id(),
            base: simulation.membership.compute_decision_hash(),
        };
        votes.insert(lab.get_node(0), lab.node_keys[0].sign(&pool_id, vote).signature);
        let has_quorum =
            simulation.membership.verify_votes(&sponsored.proposal, &votes, &simulation.verifier).is_ok();
        let certificate = confirm_with_votes(simulation, sponsored, &votes, &indexes)?;
        ensure!(certificate.is_some() || !has_quorum, Convergence, "the votes of a quorum are not confirmed");
        certificates.extend(certificate);
    }
    ensure!(certificates.len() <= 1, Authenticity, "both decisions have a certificate");

    // The sponsors' signatures with the liar's confirmation alone, and in the format of level 5.
    let lab = &simulation.pool.labs[LYING_LAB_INDEX];
    let mut updates = certificates.clone();
    for sponsored in proposals {
        let confirmation =
            simulation.membership.sign_confirmation(&sponsored.proposal, lab.get_node(0), &lab.node_keys[0]);
        let mut certificate = SponsorCertificate::new(sponsored.proposal.decision.clone());
        simulation
            .pool
            .labs
            .iter()
            .for_each(|lab| certificate.add_signature(&simulation.pool.config.id, lab.id, &lab.root_key));
        let confirmed = ConfirmedProposal { sponsored, confirmations: vec![confirmation; 2] };
        updates.extend([
            MembershipUpdate::Certificate(certificate.into()),
            MembershipUpdate::ConfirmedProposal(confirmed.into()),
        ]);
    }
    for &index in &indexes {
        updates.shuffle(&mut simulation.rng);
        simulation.submit_request(index, Request::PublishMembership(updates.clone()));
    }
    simulation.run_for(10 * SECOND)?;
    let mut expected = (*simulation.membership).clone();
    expected
        .apply_updates(&certificates, &simulation.verifier)
        .expect("nodes have confirmed the certificate");
    let hashes = BTreeSet::from_iter(
        simulation.list_cores().map(|(_, core)| core.membership().compute_decision_hash()),
    );
    ensure!(
        hashes == [expected.compute_decision_hash()].into(),
        Authenticity,
        "the nodes hold {} sets of decisions",
        hashes.len()
    );
    Ok(())
}

pub(super) fn collect_votes(
    simulation: &mut Simulation,
    sponsored: &SponsoredProposal,
    indexes: &[usize],
) -> CheckResult<Votes> {
    let (step, mut votes) =
        (ProposalStep::Vote { base: simulation.membership.compute_decision_hash() }, Votes::new());
    for &index in indexes {
        if let Some(Response::Vote(signature)) = request_step(simulation, index, sponsored, step.clone())? {
            votes.insert(simulation.nodes[index].id, signature);
        }
    }
    Ok(votes)
}

/// Returns the certificate, if nodes of two labs among `indexes` confirm `votes`.
pub(super) fn confirm_with_votes(
    simulation: &mut Simulation,
    sponsored: &SponsoredProposal,
    votes: &Votes,
    indexes: &[usize],
) -> CheckResult<Option<MembershipUpdate>> {
    let step =
        ProposalStep::Confirm { base: simulation.membership.compute_decision_hash(), votes: votes.clone() };
    let mut by_lab = BTreeMap::new();
    for &index in indexes {
        if let Some(Response::Confirmation(confirmation)) =
            request_step(simulation, index, sponsored, step.clone())?
        {
            by_lab.insert(confirmation.node.lab, *confirmation);
        }
        if by_lab.len() == MIN_CONFIRMATION_COUNT {
            let confirmed = ConfirmedProposal {
                sponsored: sponsored.clone(),
                confirmations: by_lab.into_values().collect(),
            };
            return Ok(Some(MembershipUpdate::ConfirmedProposal(confirmed.into())));
        }
    }
    Ok(None)
}

fn request_step(
    simulation: &mut Simulation,
    index: usize,
    sponsored: &SponsoredProposal,
    step: ProposalStep,
) -> CheckResult<Option<Response>> {
    let pool = &simulation.pool;
    let authorization = authorize_publisher(&pool.config.id, &pool.labs[0].root_key, pool.labs[0].id);
    let action = LockAction::Propose { proposal: sponsored.clone().into(), authorization, step };
    simulation.call_node(index, Request::LockMembership { token: 0, action })
}
