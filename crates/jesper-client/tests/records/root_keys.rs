//! A new client, and a lying lab that serves what a replaced root key has signed.

use std::sync::Arc;

use jesper_client::*;
use jesper_types::{wire::*, *};

use crate::driver::{Reaction, create_client, read_value, run_operation};
use crate::fake_pool::FakePool;

/// Returns a list of lab 0 with a new node, after `rotation_count` rotations. `seed` selects all new keys.
fn sign_list(pool: &FakePool, seed: u8, rotation_count: u8) -> (MembershipUpdate, NodeId) {
    let mut lab = pool.keys.labs[0].clone();
    for index in 1..=rotation_count {
        let next_key = SecretKey::from_seed([seed + index; 32]);
        lab.list.rotate_root_key(&lab.root_key, next_key.public_key());
        lab.root_key = next_key;
    }
    let key = SecretKey::from_seed([seed; 32]).public_key();
    let entry = NodeEntry { name: "new".into(), key, ..lab.list.nodes[0].clone() };
    (lab.update_list(&pool.pool_id, |list| list.nodes.push(entry)), NodeId { lab: lab.id, key })
}

#[test]
fn a_replaced_root_key_adds_no_node_on_a_new_client() {
    let founding_pool = FakePool::new();
    let mut pool = founding_pool.clone();
    let (rotation, honest_node) = sign_list(&pool, 10, 1);
    Arc::make_mut(&mut pool.keys).membership.apply_update(&rotation, &Verifier::new(pool.pool_id)).unwrap();
    for (rotation_count, is_refresh) in (0..3).flat_map(|count| [(count, true), (count, false)]) {
        let (client, (forged_list, forged_node)) =
            (create_client(&founding_pool), sign_list(&pool, 20, rotation_count));
        let mut lying_lab = None;
        for is_partitioned in [true, false] {
            // The first lab that is asked lies. During the partition, no other lab is reachable.
            let react = |node: NodeId, request: &Request| match request {
                Request::Membership(_) if *lying_lab.get_or_insert(node.lab) == node.lab => {
                    Response::Membership(vec![forged_list.clone()]).into()
                }
                Request::Membership(_) if !is_partitioned => pool.respond(request).into(),
                _ => Reaction::Disconnect { is_unsent: true },
            };
            if is_refresh {
                run_operation(&client, client.refresh_membership(), react).unwrap();
            } else {
                read_value(&client, "a", ReadOptions::default(), react).unwrap_err();
            }
            assert!(!client.get_membership().is_known_node(&forged_node));
            assert_eq!(client.get_membership().is_known_node(&honest_node), !is_partitioned);
        }
    }
}

#[test]
fn a_conflicting_rotation_in_a_proof_file_is_skipped() {
    let pool = FakePool::new();
    let ((published, _), (abandoned, abandoned_node)) = (sign_list(&pool, 10, 1), sign_list(&pool, 20, 1));
    let mut membership = pool.keys.membership.clone();
    membership.apply_update(&published, &Verifier::new(pool.pool_id)).unwrap();
    let claim = ProofClaim::Extension { kind: String::new(), payload: Vec::new() };
    let file = ProofFile { pool: pool.pool_id, membership_updates: vec![abandoned], claim };
    let verifier = ProofVerifier::for_file(membership, &file).unwrap();
    assert!(!verifier.membership().is_known_node(&abandoned_node));
}

#[test]
fn a_proof_file_adds_no_certificate_by_keys_that_the_verifier_knows_as_replaced() {
    for level in [5, 6] {
        let pool = GeneratedPool::new(1, &[1; 7], PoolSettings::default()).at_level(level);
        let decision = Decision::Amend(Amendment { number: 1, ..pool.membership.settings().clone() }.into());
        let mut certificate = SponsorCertificate::new(decision.clone());
        pool.labs.iter().for_each(|lab| certificate.add_signature(&pool.config.id, lab.id, &lab.root_key));
        let amendment = match level {
            5 => MembershipUpdate::Certificate(certificate.into()),
            _ => pool.confirm_proposal(pool.sponsor_decision(decision, None)),
        };
        let rotations = Vec::from_iter(pool.labs[..4].iter().cloned().zip(1..).map(|(mut lab, seed)| {
            let next_key = SecretKey::from_seed([seed; 32]);
            lab.list.rotate_root_key(&lab.root_key, next_key.public_key());
            lab.root_key = next_key;
            lab.update_list(&pool.config.id, |_| {})
        }));
        let membership_updates = [&rotations[..], std::slice::from_ref(&amendment)].concat();
        let claim = ProofClaim::Extension { kind: String::new(), payload: Vec::new() };
        let file =
            ProofFile::from_bytes(&ProofFile { pool: pool.config.id, membership_updates, claim }.to_bytes())
                .unwrap();
        assert_eq!(Level::from(file.to_bytes()[PROOF_FILE_FORMAT.magic.len()]), level);
        let get_amendment_number = |known_updates: &[MembershipUpdate]| {
            let mut membership = pool.membership.clone();
            membership.apply_updates(known_updates, &Verifier::new(pool.config.id)).unwrap();
            ProofVerifier::for_file(membership, &file).map(|verifier| verifier.membership().settings().number)
        };
        assert_eq!(get_amendment_number(&[]), Ok(1));
        assert_eq!(get_amendment_number(&file.membership_updates), Ok(1));
        let error = get_amendment_number(&rotations).unwrap_err().to_string();
        assert!(error.contains("replaced its root key"), "{error}");
    }
}
