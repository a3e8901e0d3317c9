//! Scenarios in which a lying lab holds several complete proposals, and tries to make conflicting ones take effect.

use std::collections::{BTreeMap, BTreeSet};

use jesper_protocol::{PeerMessage, gossip::GossipMessage};
use jesper_types::{
    wire::{LockAction, ProposalStep, Request, Response, VersionClaim},
    *,
};
use rand::{Rng, seq::SliceRandom};

use super::Roles;
use crate::{
    checkers::{CheckResult, ensure},
    config::Config,
    faults::Fault,
    network::{Endpoint, Packet, Payload},
    scheduler::SECOND,
    simulation::Simulation,
};

pub(super) const SCENARIOS: &[super::Scenario] = list_scenarios![
    publish_competing_removals,
    publish_competing_amendments,
    publish_observed_proposal,
    reserve_unordered_decisions after found_at_level_5,
    spread_certificate_after_activation after found_at_level_5
];

/// It signs every vote and confirmation.
const LYING_LAB_INDEX: usize = 4;

type Votes = BTreeMap<NodeId, Signature>;

fn found_at_level_5(config: &mut Config) {
    config.founding_level = 5;
    config.node_counts.resize(8, 1);
}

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
        updates.push(sign_level_5_certificate(simulation, sponsored.proposal.decision.clone()));
        let confirmed = ConfirmedProposal { sponsored, confirmations: vec![confirmation; 2] };
        updates.push(MembershipUpdate::ConfirmedProposal(confirmed.into()));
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
    require_decisions(simulation, &expected)
}

/// The publication of an activation or of a removed lab's period would not end its reservation.
pub fn reserve_unordered_decisions(simulation: &mut Simulation, _: Roles) -> CheckResult {
    let lab = simulation.pool.labs[7].id;
    publish_certificate(simulation, sign_level_5_certificate(simulation, Decision::Remove(lab)))?;
    let later_removal = Decision::Remove(simulation.pool.labs[6].id);
    let mut response = None;
    for decision in
        [Decision::RemoveAndErase { lab, period_seconds: 1000 }, Decision::Activate(6), later_removal]
    {
        let claim = VersionClaim::Signed(sign_level_5_certificate(simulation, decision));
        let action = LockAction::Reserve { base_version: 1, claim };
        response = simulation.call_node(0, Request::LockMembership { token: 0, action })?;
    }
    ensure!(
        matches!(response, Some(Response::Done)),
        Convergence,
        "the removal's reservation gets {response:?}"
    );
    Ok(())
}

/// A certificate of level 5 stays valid if it was published before the activation, also for a node that has missed
/// everything. The liar cannot publish another one afterwards.
pub fn spread_certificate_after_activation(simulation: &mut Simulation, _: Roles) -> CheckResult {
    let decisions = [7, 6].map(|index| Decision::Remove(simulation.pool.labs[index].id));
    let [published, refused] = decisions.map(|decision| sign_level_5_certificate(simulation, decision));
    simulation.crash_node(2, true);
    publish_certificate(simulation, published)?;
    publish_certificate(simulation, sign_level_5_certificate(simulation, Decision::Activate(6)))?;
    let amendment = Amendment { number: 1, ..simulation.membership.settings().clone() };
    let sponsored = simulation.pool.sponsor_decision(Decision::Amend(amendment.into()), None);
    let indexes = Vec::from_iter(0..simulation.nodes.len() - 1);
    let votes = collect_votes(simulation, &sponsored, &indexes)?;
    let certificate = confirm_with_votes(simulation, &sponsored, &votes, &indexes)?;
    ensure!(certificate.is_some(), Convergence, "the amendment has no certificate");
    certificate.into_iter().try_for_each(|certificate| publish_certificate(simulation, certificate))?;
    simulation.start_node(2)?;
    simulation.run_for(20 * SECOND)?;

    let source = Endpoint::Node(simulation.node_indexes[&simulation.pool.labs[LYING_LAB_INDEX].get_node(0)]);
    for index in indexes {
        simulation.submit_request(index, Request::PublishMembership(vec![refused.clone()]));
        let payload = Payload::Peer(PeerMessage::Gossip(GossipMessage::Membership(vec![refused.clone()])));
        simulation.send_packet(Packet { source, destination: Endpoint::Node(index), payload });
    }
    simulation.run_for(10 * SECOND)?;
    require_decisions(simulation, &simulation.membership)
}

fn sign_level_5_certificate(simulation: &Simulation, decision: Decision) -> MembershipUpdate {
    let (mut certificate, pool) = (SponsorCertificate::new(decision), &simulation.pool);
    pool.labs.iter().for_each(|lab| certificate.add_signature(&pool.config.id, lab.id, &lab.root_key));
    MembershipUpdate::Certificate(certificate.into())
}

fn publish_certificate(simulation: &mut Simulation, update: MembershipUpdate) -> CheckResult {
    let membership = std::sync::Arc::make_mut(&mut simulation.membership);
    membership.apply_update(&update, &simulation.verifier).expect("the certificate is valid");
    simulation.submit_request(0, Request::PublishMembership(vec![update]));
    simulation.run_for(10 * SECOND)
}

/// Requires that the nodes of all labs that `expected` has not removed hold exactly its decisions.
fn require_decisions(simulation: &Simulation, expected: &Membership) -> CheckResult {
    let cores =
        simulation.list_cores().filter(|(index, _)| !expected.is_retired(&simulation.nodes[*index].id));
    let hashes = BTreeSet::from_iter(cores.map(|(_, core)| core.membership().compute_decision_hash()));
    ensure!(
        hashes == [expected.compute_decision_hash()].into(),
        Authenticity,
        "the nodes hold other decisions, in {} sets",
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
