//! Tests of the certificates of level 6.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::*;

fn create_pool(lab_count: usize, level: Level) -> (GeneratedPool, Verifier) {
    let pool = GeneratedPool::new(1, &vec![3; lab_count], PoolSettings::default()).at_level(level);
    let verifier = Verifier::new(pool.config.id);
    (pool, verifier)
}

fn sign_level_5_certificate(pool: &GeneratedPool, decision: Decision) -> MembershipUpdate {
    let mut certificate = SponsorCertificate::new(decision);
    pool.labs.iter().for_each(|lab| certificate.add_signature(&pool.config.id, lab.id, &lab.root_key));
    MembershipUpdate::Certificate(certificate.into())
}

fn sponsor_removal(pool: &GeneratedPool, lab_index: usize) -> SponsoredProposal {
    pool.sponsor_decision(Decision::Remove(pool.labs[lab_index].id), None)
}

#[test]
fn certificate_needs_valid_confirmations_by_two_labs() {
    let (pool, verifier) = create_pool(7, 6);
    let (sponsored, other) = (sponsor_removal(&pool, 6), sponsor_removal(&pool, 5));
    let sign_confirmation = |signed: &SponsoredProposal, lab_index: usize, index| {
        let lab = &pool.labs[lab_index];
        pool.membership.sign_confirmation(&signed.proposal, lab.get_node(index), &lab.node_keys[index])
    };
    let apply_certificate = |confirmations| {
        let confirmed = ConfirmedProposal { sponsored: sponsored.clone(), confirmations };
        pool.membership
            .clone()
            .apply_update(&MembershipUpdate::ConfirmedProposal(confirmed.into()), &verifier)
    };
    let own = sign_confirmation(&sponsored, 0, 0);
    let unlisted_node = NodeId { lab: pool.labs[1].id, ..own.node };
    let cases = [
        (sign_confirmation(&sponsored, 0, 1), Err(MembershipError::MissingConfirmations(1))),
        (
            sign_confirmation(&other, 1, 0),
            Err(VerifyError::InvalidSignature("jesper.proposal-confirmation").into()),
        ),
        (
            Confirmation { node: unlisted_node, ..own.clone() },
            Err(VerifyError::UnknownSigner(unlisted_node).into()),
        ),
        (sign_confirmation(&sponsored, 1, 0), Ok(true)),
    ];
    for (second, expected) in cases {
        assert_eq!(apply_certificate(vec![own.clone(), second]), expected);
    }
    assert_eq!(apply_certificate(Vec::new()), Err(MembershipError::MissingConfirmations(0)));
}

#[test]
fn votes_count_only_for_their_proposal_and_base_and_by_most_directory_nodes() {
    let (pool, verifier) = create_pool(7, 6);
    let (proposal, base) = (sponsor_removal(&pool, 6).proposal, pool.membership.compute_decision_hash());
    let verify_votes = |lab_count: usize, node_count: usize, proposal_id, base| {
        let nodes =
            pool.labs[..lab_count].iter().flat_map(|lab| (0..node_count).map(|index| lab.get_node(index)));
        let sign_vote = |node| {
            (node, pool.get_node_key(&node).sign(&pool.config.id, Vote { proposal_id, base }).signature)
        };
        pool.membership.verify_votes(&proposal, &BTreeMap::from_iter(nodes.map(sign_vote)), &verifier)
    };
    let create_error = |actual| Err(MembershipError::MissingVotes { actual, required: 5 });
    assert_eq!(verify_votes(5, 2, proposal.compute_id(), base), Ok(()));
    assert_eq!(verify_votes(4, 3, proposal.compute_id(), base), create_error(4));
    assert_eq!(verify_votes(7, 1, proposal.compute_id(), base), create_error(0));
    assert_eq!(verify_votes(7, 3, proposal.compute_id(), Hash::default()), create_error(0));
    assert_eq!(verify_votes(7, 3, sponsor_removal(&pool, 5).proposal.compute_id(), base), create_error(0));
}

#[test]
fn admission_needs_the_applicants_signature_on_its_list_and_rotations() {
    let (pool, verifier) = create_pool(7, 6);
    let (applicant, forger) = (GeneratedLab::new(1, 7, 1), GeneratedLab::new(1, 8, 1));
    let check_admission = |list: &NodeList, signer: Option<&GeneratedLab>| {
        let sponsored = pool
            .sponsor_decision(pool.membership.propose_admission(list.clone(), None, None).unwrap(), signer);
        let result = pool.membership.check_proposal(&sponsored, &verifier);
        assert_eq!(
            pool.membership.clone().apply_update(&pool.confirm_proposal(sponsored), &verifier).map(drop),
            result
        );
        result
    };
    let replaced_keys = NodeList { nodes: forger.list.nodes.clone(), ..applicant.list.clone() };
    let mut forged_rotation = GeneratedLab { list: replaced_keys.clone(), ..forger.clone() };
    forged_rotation.list.rotate_root_key(&forger.root_key, forger.root_key.public_key());
    let expected = Err(MembershipError::UnsignedApplication("lab-07".into()));
    assert_eq!(check_admission(&applicant.list, None), expected);
    assert_eq!(check_admission(&replaced_keys, Some(&applicant)), expected);
    assert_eq!(check_admission(&forged_rotation.list, Some(&forged_rotation)), expected);
    assert_eq!(check_admission(&applicant.list, Some(&applicant)), Ok(()));
}

#[test]
fn confirmations_neither_leave_five_labs_nor_duplicate_a_name() {
    let (mut pool, verifier) = create_pool(7, 6);
    let admissions = [1, 2].map(|seed| {
        let applicant = GeneratedLab::new(seed, 7, 1);
        let decision = pool.membership.propose_admission(applicant.list.clone(), None, None).unwrap();
        pool.confirm_proposal(pool.sponsor_decision(decision, Some(&applicant)))
    });
    let removals = [6, 5].map(|index| pool.confirm_proposal(sponsor_removal(&pool, index)));
    let mut late_membership = pool.membership.clone();
    assert_eq!(
        pool.membership.apply_updates(&removals, &verifier),
        Err(MembershipError::TooFewRemainingLabs(5))
    );
    let result = pool.membership.apply_updates(&admissions, &verifier);
    assert_eq!(result, Err(MembershipError::Duplicate { kind: "lab", name: "lab-07".into() }));
    assert_eq!(pool.membership.apply_updates(&removals, &verifier), Ok(true));
    late_membership
        .apply_updates(&pool.membership.list_missing_updates(&Default::default()), &verifier)
        .unwrap();
    assert_eq!(late_membership.compute_decision_hash(), pool.membership.compute_decision_hash());
}

#[test]
fn forced_proposal_is_valid_only_at_its_base() {
    let (mut pool, verifier) = create_pool(8, 6);
    let forced_base = Some(pool.membership.compute_decision_hash());
    let forced = pool.sponsor_proposal(Proposal { forced_base, ..sponsor_removal(&pool, 6).proposal });
    assert_eq!(pool.membership.check_proposal(&forced, &verifier), Ok(()));
    pool.membership.apply_update(&pool.confirm_proposal(sponsor_removal(&pool, 7)), &verifier).unwrap();
    assert_eq!(pool.membership.check_proposal(&forced, &verifier), Err(MembershipError::OutdatedForcedBase));
    assert_eq!(pool.membership.check_proposal(&sponsor_removal(&pool, 6), &verifier), Ok(()));
}

#[test]
fn level_5_certificate_is_new_only_before_level_6() {
    let (mut pool, verifier) = create_pool(8, 6);
    let removal = sign_level_5_certificate(&pool, Decision::Remove(pool.labs[7].id));
    assert_eq!(
        pool.membership.apply_update(&removal, &verifier),
        Err(MembershipError::UnconfirmedCertificate)
    );

    let (mut pool, verifier) = create_pool(8, 5);
    let mut late_membership = pool.membership.clone();
    let [published, unpublished] =
        [7, 6].map(|index| sign_level_5_certificate(&pool, Decision::Remove(pool.labs[index].id)));
    let sponsored = sponsor_removal(&pool, 6);
    assert_eq!(pool.membership.check_proposal(&sponsored, &verifier), Err(MembershipError::InactiveLevel(6)));
    let downgraded =
        SponsorCertificate { signatures: sponsored.signatures, decision: sponsored.proposal.decision };
    assert!(
        pool.membership
            .apply_update(&MembershipUpdate::Certificate(Arc::new(downgraded)), &verifier)
            .is_err()
    );

    let activation = sign_level_5_certificate(&pool, Decision::Activate(6));
    pool.membership.apply_updates(&[published.clone(), activation], &verifier).unwrap();
    assert_eq!(pool.membership.check_new_update(&published, &verifier), Ok(()));
    assert_eq!(
        pool.membership.check_new_update(&unpublished, &verifier),
        Err(MembershipError::UnconfirmedCertificate)
    );
    assert!(pool.membership.identify_undated_update(&unpublished, &verifier).is_some());
    late_membership
        .apply_updates(&pool.membership.list_missing_updates(&Default::default()), &verifier)
        .unwrap();
    assert_eq!(late_membership.compute_digest(), pool.membership.compute_digest());
}

#[test]
fn confirmations_of_retired_nodes_need_reports() {
    let (mut pool, verifier) = create_pool(7, 6);
    let removal = pool.confirm_proposal(sponsor_removal(&pool, 6));
    for (index, lab) in pool.labs[..4].iter_mut().enumerate() {
        assert_eq!(pool.membership.check_new_update(&removal, &verifier), Ok(()), "{index} retirements");
        let list = lab.update_list(&pool.config.id, |list| list.nodes[0].state = NodeState::Retired);
        pool.membership.apply_update(&list, &verifier).unwrap();
    }
    assert_eq!(
        pool.membership.check_new_update(&removal, &verifier),
        Err(MembershipError::RetiredConfirmations)
    );
    assert_eq!(pool.membership.apply_update(&removal, &verifier), Ok(true));
}
