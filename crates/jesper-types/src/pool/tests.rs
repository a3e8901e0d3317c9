//! Tests of membership merging, authorization, placement and the config files.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rand::SeedableRng;
use rand::seq::SliceRandom;

use crate::*;

fn create_pool() -> (GeneratedPool, Verifier) {
    let pool = GeneratedPool::new(1, &[2; 7], PoolSettings::default());
    let verifier = Verifier::new(pool.config.id);
    (pool, verifier)
}

fn create_level_5_pool() -> (GeneratedPool, Verifier) {
    let pool = create_pool().0.at_level(5);
    let verifier = Verifier::new(pool.config.id);
    (pool, verifier)
}

fn sign_decision(pool: &GeneratedPool, decision: &Decision, sponsor_count: usize) -> SponsorCertificate {
    let mut certificate = SponsorCertificate::new(decision.clone());
    for lab in &pool.labs[..sponsor_count] {
        certificate.add_signature(&pool.config.id, lab.id, &lab.root_key);
    }
    certificate
}

fn create_update(certificate: SponsorCertificate) -> MembershipUpdate {
    MembershipUpdate::Certificate(Arc::new(certificate))
}

fn propose_admission(pool: &GeneratedPool, lab: &GeneratedLab) -> Decision {
    pool.membership.propose_admission(lab.list.clone(), None, None).unwrap()
}

fn add_node(list: &mut NodeList, name: &str, key: PublicKey) {
    list.nodes.push(NodeEntry { name: name.into(), key, ..list.nodes[0].clone() });
}

#[test]
fn admission_needs_a_majority_of_valid_signatures_on_the_same_decision() {
    let (mut pool, verifier) = create_level_5_pool();
    let applicant = GeneratedLab::new(1, 7, 1);
    let decision = propose_admission(&pool, &applicant);
    let too_few = sign_decision(&pool, &decision, 3);
    let add_signature = |pool_id, sponsor, key| {
        let mut certificate = too_few.clone();
        certificate.add_signature(&pool_id, sponsor, key);
        certificate
    };
    let bad_signature = MembershipError::from(VerifyError::InvalidSignature("sponsor certificate"));
    let complete = sign_decision(&pool, &decision, 4);
    let cases = [
        (too_few.clone(), MembershipError::MissingSponsors { actual: 3, required: 4 }),
        (
            add_signature(pool.config.id, applicant.id, &applicant.root_key),
            MembershipError::UnknownLab(applicant.id),
        ),
        (add_signature(pool.config.id, pool.labs[3].id, &pool.labs[3].node_keys[0]), bad_signature.clone()),
        (add_signature(NO_POOL, pool.labs[3].id, &pool.labs[3].root_key), bad_signature.clone()),
        (
            SponsorCertificate { decision: Decision::Remove(pool.labs[6].id), ..complete.clone() },
            bad_signature,
        ),
    ];
    for (certificate, expected) in cases {
        assert_eq!(pool.membership.apply_update(&create_update(certificate), &verifier), Err(expected));
    }
    assert!(!pool.membership.is_known_node(&applicant.get_node(0)));
    assert_eq!(pool.membership.apply_update(&create_update(complete.clone()), &verifier), Ok(true));
    assert_eq!(pool.membership.apply_update(&create_update(complete), &verifier), Ok(false));
    assert!(pool.membership.is_active(&applicant.get_node(0)));
    assert_eq!(pool.membership.list_first_descriptors().count(), 8);
}

#[test]
fn an_admitted_lab_starts_on_the_current_incarnations() {
    let (mut pool, verifier) = create_level_5_pool();
    let applicant = GeneratedLab::new(1, 7, 1);
    let mut decisions = vec![propose_admission(&pool, &applicant)];
    let Decision::Admit(admission) = decisions[0].clone() else { panic!("all incarnations are 0") };
    for node in &admission.first_replicas[..2] {
        let notice = Incarnation { member: Member { node: *node, incarnation: u64::MAX } };
        let notice = pool.get_node_key(node).sign(&pool.config.id, notice);
        pool.membership.apply_update(&MembershipUpdate::Incarnation(notice.into()), &verifier).unwrap();
        decisions.push(propose_admission(&pool, &applicant));
    }
    let check_replicas = |decision| pool.membership.check_first_replicas(&admission, decision);
    assert_eq!(check_replicas(&decisions[1]), Ok(()));
    assert_eq!(check_replicas(&decisions[0]), Err(MembershipError::OutdatedFirstReplicas));

    let text = toml::to_string(&sign_decision(&pool, &decisions[2], 4)).unwrap();
    pool.membership.apply_update(&create_update(toml::from_str(&text).unwrap()), &verifier).unwrap();
    let replicas = pool.membership.get_lab(&applicant.id).unwrap().first_descriptor.replicas;
    assert_eq!(replicas, admission.first_replicas.map(|node| pool.membership.get_member(&node)));
}

#[test]
fn first_replicas_must_be_in_the_selected_labs() {
    let (pool, _) = create_pool();
    let decision = propose_admission(&pool, &GeneratedLab::new(1, 7, 1));
    let Decision::Admit(mut admission) = decision.clone() else { panic!("all incarnations are 0") };
    assert_eq!(pool.membership.check_first_replicas(&admission, &decision), Ok(()));
    let is_unselected =
        |node: &NodeId| admission.first_replicas.iter().all(|replica| replica.lab != node.lab);
    admission.first_replicas[4] = pool.membership.list_nodes().find(is_unselected).unwrap();
    assert_eq!(
        pool.membership.check_first_replicas(&admission, &decision),
        Err(MembershipError::OutdatedFirstReplicas)
    );
}

#[test]
fn amendments_converge_in_any_order_and_keep_the_lease_period() {
    let (pool, verifier) = create_level_5_pool();
    let create_amendment = |number, repair_grace_ms, sponsor_count| {
        let mut amendment = Amendment { number, ..pool.membership.settings().clone() };
        amendment.limits.repair_grace_ms = repair_grace_ms;
        amendment.weight_caps.extend((number == 1).then_some((pool.labs[0].id, 1)));
        create_update(sign_decision(&pool, &Decision::Amend(amendment.into()), sponsor_count))
    };
    let mut first = pool.membership.clone();
    assert!(matches!(
        first.apply_update(&create_amendment(1, 1000, 3), &verifier),
        Err(MembershipError::MissingSponsors { .. })
    ));
    assert!(matches!(
        first.apply_update(&create_amendment(1, 0, 4), &verifier),
        Err(MembershipError::InvalidSettings(_))
    ));
    assert_eq!(first.apply_update(&create_amendment(0, 1000, 4), &verifier), Ok(false));
    assert_eq!(first.apply_update(&create_amendment(1, 1000, 4), &verifier), Ok(true));
    assert_eq!((first.get_lab(&pool.labs[0].id).unwrap().weight, first.limits().repair_grace_ms), (1, 1000));
    assert_eq!(first.get_lease_period_us(), pool.membership.get_lease_period_us());

    let mut second = pool.membership.clone();
    first.apply_update(&create_amendment(2, 2000, 4), &verifier).unwrap();
    second.apply_updates(&[create_amendment(2, 3000, 4), create_amendment(1, 1000, 4)], &verifier).unwrap();
    first.apply_updates(&second.list_missing_updates(&first.compute_digest()), &verifier).unwrap();
    second.apply_updates(&first.list_missing_updates(&second.compute_digest()), &verifier).unwrap();
    assert_eq!((first.settings(), first.count_certificates()), (second.settings(), 2));
    assert_eq!(first.list_missing_updates(&second.compute_digest()), []);
    let get_weight = |membership: &Membership| membership.get_lab(&pool.labs[0].id).unwrap().weight;
    assert_eq!(get_weight(&first), get_weight(&pool.membership));
}

#[test]
fn pool_id_covers_the_founding_level() {
    let (pool, _) = create_pool();
    let earlier = pool.clone().at_level(5);
    assert_eq!([&earlier, &pool].map(|pool| pool.membership.get_active_level()), [5, 6]);
    let parse =
        |config: &PoolConfig| PoolConfig::parse(&toml::to_string(config).unwrap(), "pool.toml".as_ref());
    assert_eq!(parse(&earlier.config).unwrap(), earlier.config);
    assert_eq!(parse(&pool.config).unwrap(), pool.config);
    assert!(parse(&PoolConfig { id: pool.config.id, ..earlier.config }).is_err());
}

#[test]
fn activations_need_the_sponsors_and_merge_by_maximum() {
    let (pool, verifier) = create_level_5_pool();
    let create_activation =
        |level, sponsor_count| create_update(sign_decision(&pool, &Decision::Activate(level), sponsor_count));
    let [mut first, mut second] = [(); 2].map(|()| pool.membership.clone());
    assert!(matches!(
        first.apply_update(&create_activation(6, 3), &verifier),
        Err(MembershipError::MissingSponsors { .. })
    ));
    assert_eq!(first.apply_update(&create_activation(5, 4), &verifier), Ok(false));
    assert_eq!(first.apply_update(&create_activation(6, 4), &verifier), Ok(true));
    second.apply_updates(&[create_activation(7, 4), create_activation(6, 4)], &verifier).unwrap();
    assert_eq!([&pool.membership, &first, &second].map(Membership::get_active_level), [5, 6, 7]);

    assert_eq!(first.list_missing_updates(&second.compute_digest()), []);
    first.apply_updates(&second.list_missing_updates(&first.compute_digest()), &verifier).unwrap();
    assert_eq!((first.get_active_level(), first.compute_digest()), (7, second.compute_digest()));
    assert_eq!(first.count_certificates(), 0, "an activation must void no reservation");
}

#[test]
fn the_longest_erasure_period_of_a_removed_lab_applies_in_any_order() {
    let (pool, verifier) = create_level_5_pool();
    let lab = pool.labs[6].id;
    let [short, long] = [10, 20].map(|period_seconds| Decision::RemoveAndErase { lab, period_seconds });
    let updates = [Decision::Remove(lab), short, long]
        .map(|decision| create_update(sign_decision(&pool, &decision, 4)));
    let [mut first, mut second] = [(); 2].map(|()| pool.membership.clone());
    for (update, expected) in updates.iter().zip([None, Some(10), Some(20)]) {
        first.apply_update(update, &verifier).unwrap();
        second.apply_updates(&first.list_missing_updates(&second.compute_digest()), &verifier).unwrap();
        assert_eq!(second.get_lab(&lab).unwrap().get_erasure_period(), expected);
    }
    assert_eq!(second.apply_updates(&updates, &verifier), Ok(false));
    assert_eq!((second.get_lab(&lab).unwrap().is_removed(), second.count_certificates()), (true, 1));
}

#[test]
fn removal_retires_nodes_and_revokes_users_for_good() {
    let (mut pool, verifier) = create_level_5_pool();
    let removal = create_update(sign_decision(&pool, &Decision::Remove(pool.labs[6].id), 4));
    let later_list = pool.labs[6].update_list(&pool.config.id, |_| {});
    pool.membership.apply_updates(&[removal, later_list], &verifier).unwrap();
    let lab = &pool.labs[6];
    assert!(pool.membership.is_retired(&lab.get_node(0)) && pool.membership.is_known_node(&lab.get_node(0)));
    assert_eq!(
        pool.membership.authorize_admin(&lab.get_user()),
        Err(AccessError::NotMember("lab-06".into()))
    );
}

#[test]
fn node_list_with_a_wrong_signer_or_a_small_order_key_is_rejected() {
    let (mut pool, verifier) = create_pool();
    let mut impostor = GeneratedLab { root_key: pool.labs[0].user_key.clone(), ..pool.labs[0].clone() };
    let forged = impostor.update_list(&pool.config.id, |_| {});
    assert!(matches!(
        pool.membership.apply_update(&forged, &verifier),
        Err(MembershipError::Verification(_))
    ));
    let weak = pool.labs[0].update_list(&pool.config.id, |list| add_node(list, "weak", PublicKey([0; 32])));
    assert!(matches!(pool.membership.apply_update(&weak, &verifier), Err(MembershipError::WeakKey { .. })));
}

#[test]
fn lab_cannot_disown_or_reactivate_a_node_in_any_delivery_order() {
    let (mut pool, verifier) = create_pool();
    let (pool_id, lab) = (pool.config.id, &mut pool.labs[0]);
    let signer = NodeId { lab: lab.id, key: SecretKey::from_seed([9; 32]).public_key() };
    let notice = lab.node_keys[0]
        .sign(&pool_id, Incarnation { member: Member { node: lab.get_node(0), incarnation: 3 } });
    let mut updates = [
        lab.update_list(&pool_id, |list| add_node(list, "signer", signer.key)),
        lab.update_list(&pool_id, |list| list.nodes.truncate(2)),
        lab.update_list(&pool_id, |list| list.nodes[1].state = NodeState::Retired),
        lab.clone().update_list(&pool_id, |list| list.nodes[0].weight = 7),
        lab.update_list(&pool_id, |list| list.nodes[1].state = NodeState::Active),
        MembershipUpdate::Incarnation(notice.into()),
    ];
    let mut digests = Vec::new();
    for seed in 0..50 {
        updates.shuffle(&mut rand::rngs::StdRng::seed_from_u64(seed));
        let (mut first, mut second) = (pool.membership.clone(), pool.membership.clone());
        first.apply_updates(&updates[..3], &verifier).unwrap();
        second.apply_updates(&updates[3..], &verifier).unwrap();
        first.apply_updates(&second.list_missing_updates(&first.compute_digest()), &verifier).unwrap();
        second.apply_updates(&first.list_missing_updates(&second.compute_digest()), &verifier).unwrap();
        for membership in [first, second] {
            assert!(membership.is_known_node(&signer) && !membership.is_active(&signer));
            assert!(membership.is_retired(&lab.get_node(1)));
            assert_eq!(membership.get_member(&lab.get_node(0)).incarnation, 3);
            assert_eq!(membership.list_missing_updates(&membership.compute_digest()), []);
            digests.push(membership.compute_digest());
        }
    }
    assert!(digests.iter().all(|digest| *digest == digests[0]));
}

#[test]
fn digests_select_each_list_of_a_tie() {
    let (pool, verifier) = create_pool();
    let mut updates = [1, 2, 3, 4, 5].map(|weight| {
        pool.labs[0].clone().update_list(&pool.config.id, |list| list.nodes[0].weight = weight)
    });
    for seed in 0..50 {
        updates.shuffle(&mut rand::rngs::StdRng::seed_from_u64(seed));
        let (mut first, mut second) = (pool.membership.clone(), pool.membership.clone());
        first.apply_updates(&updates[..3], &verifier).unwrap();
        second.apply_updates(&updates[2..], &verifier).unwrap();
        first.apply_updates(&second.list_missing_updates(&first.compute_digest()), &verifier).unwrap();
        second.apply_updates(&first.list_missing_updates(&second.compute_digest()), &verifier).unwrap();
        let list_updates = |membership: &Membership| membership.list_missing_updates(&Default::default());
        assert_eq!(list_updates(&first), list_updates(&second), "seed {seed}");
        assert_eq!(first.compute_digest(), second.compute_digest(), "seed {seed}");
    }
}

#[test]
fn replaced_root_key_can_neither_sign_lists_nor_rotate_again() {
    let (mut pool, verifier) = create_pool();
    let old_key = pool.labs[0].root_key.clone();
    let rotate_to = |seed| {
        let next_key = SecretKey::from_seed([seed; 32]);
        let mut lab = GeneratedLab { root_key: next_key.clone(), ..pool.labs[0].clone() };
        lab.update_list(&pool.config.id, |list| list.rotate_root_key(&old_key, next_key.public_key()))
    };
    let (rotation, competing_rotation) = (rotate_to(1), rotate_to(2));
    assert_eq!(pool.membership.apply_update(&rotation, &verifier), Ok(true));
    let expected = MembershipError::ConflictingRootKey("lab-00".into());
    assert_eq!(pool.membership.apply_update(&competing_rotation, &verifier), Err(expected));
    let stale = pool.labs[0].update_list(&pool.config.id, |list| list.version = 1000);
    assert_eq!(pool.membership.apply_update(&stale, &verifier), Ok(false));
    assert!(pool.membership.authenticate(pool.labs[0].id, old_key.public_key()).is_err());
}

#[test]
fn node_proof_holds_only_for_its_node_lab_and_root_keys() {
    let (mut pool, verifier) = create_pool();
    let [node_key, next_key] = [[1; 32], [2; 32]].map(SecretKey::from_seed);
    let (node, old_key) =
        (NodeId { lab: pool.labs[0].id, key: node_key.public_key() }, pool.labs[0].root_key.clone());
    pool.labs[0].root_key = next_key.clone();
    let update = pool.labs[0].update_list(&pool.config.id, |list| {
        list.rotate_root_key(&old_key, next_key.public_key());
        list.nodes.push(NodeEntry { name: "added".into(), key: node.key, ..list.nodes[0].clone() });
    });
    pool.membership.apply_update(&update, &verifier).unwrap();
    assert_eq!(pool.membership.prove_node(&pool.labs[0].get_node(0)), None);
    let proof = pool.membership.prove_node(&node).unwrap();
    assert_eq!(proof.verify(&node, &verifier), Ok(()));
    assert!(proof.verify(&NodeId { key: next_key.public_key(), ..node }, &verifier).is_err());
    let other_node = NodeId { lab: pool.labs[1].id, ..node };
    assert!(proof.verify(&other_node, &verifier).is_err());
    let with_other_root = NodeProof { first_root_key: pool.labs[1].root_key.public_key(), ..proof.clone() };
    assert!(with_other_root.verify(&other_node, &verifier).is_err());
    let mut with_forged_rotation = proof;
    with_forged_rotation.rotations[0].signature.bytes[0] ^= 1;
    assert!(with_forged_rotation.verify(&node, &verifier).is_err());
}

#[test]
fn scope_limits_namespaces_and_operations_until_revocation_ends_both() {
    let (mut pool, verifier) = create_pool();
    let scope = Scope {
        permissions: [Permission::Read, Permission::Write].into(),
        namespaces: Some(["raw".into()].into()),
    };
    let restriction = pool.labs[0].update_list(&pool.config.id, |list| list.users[0].scope = scope);
    pool.membership.apply_update(&restriction, &verifier).unwrap();
    let (user, lab_id) = (pool.labs[0].get_user(), pool.labs[0].id);
    assert_eq!(pool.membership.authenticate(lab_id, user.key()), Ok(user));
    assert!(pool.membership.authenticate(pool.labs[1].id, user.key()).is_err());

    let put = Operation::Put { value: "value".into(), metadata: Vec::new() };
    let writes = [
        ("raw", "a", &put, true),
        ("_chunks", "0a1b2c3d/raw/upload/0", &put, true),
        ("raw", "a", &Operation::Delete, false),
        ("raw", "a", &Operation::Purge, false),
        ("raw2", "a", &put, false),
        ("_chunks", "0a1b2c3d/notes/upload/0", &put, false),
        ("_chunks", "raw", &put, false),
        ("_chunks", "0a1b2c3d/raw/upload/0", &Operation::Purge, false),
        ("_namespaces", "raw", &put, false),
        ("_jobs", "a", &put, false),
        ("_receipts", "a", &put, false),
    ];
    for (namespace, name, operation, expected) in writes {
        let key = Key::new(namespace, name).unwrap();
        assert_eq!(
            pool.membership.authorize_write(&user, &key, operation).is_ok(),
            expected,
            "{key:?} {operation:?}"
        );
    }
    let can_read = |owner, range| pool.membership.authorize_read(&user, &owner, &range).is_ok();
    assert!(
        can_read(lab_id, Key::get_namespace_range("raw"))
            && can_read(pool.labs[1].id, Key::get_namespace_range("notes"))
    );
    assert!(!can_read(lab_id, Key::get_namespace_range("notes")));
    assert!(!can_read(lab_id, KeyRange { end: None, ..Key::get_namespace_range("raw") }));

    let revocation = pool.labs[0].update_list(&pool.config.id, |list| list.users.clear());
    pool.membership.apply_update(&revocation, &verifier).unwrap();
    let result = pool.membership.authorize_write(&user, &Key::new("raw", "a").unwrap(), &put);
    assert!(matches!(result, Err(AccessError::UnknownKey { .. })));
}

#[test]
fn expiry_needs_the_admin_permission() {
    let (mut pool, verifier) = create_pool();
    let (user, key) = (pool.labs[0].get_user(), Key::new("_jobs", "a").unwrap());
    let expiry = Operation::Expire { versions: Vec::new(), byte_count: 1 };
    assert_eq!(pool.membership.authorize_write(&user, &key, &expiry), Ok(()));
    let restriction = pool.labs[0].update_list(&pool.config.id, |list| {
        list.users[0].scope.permissions.remove(&Permission::Admin);
    });
    pool.membership.apply_update(&restriction, &verifier).unwrap();
    let expected = AccessError::MissingPermission { user: "admin".into(), permission: Permission::Admin };
    assert_eq!(pool.membership.authorize_write(&user, &key, &expiry), Err(expected));
}

#[test]
fn a_cancellation_needs_the_read_permission() {
    let (mut pool, verifier) = create_pool();
    let (user, key) = (pool.labs[0].get_user(), Key::new("data", "key").unwrap());
    let cancellation = Operation::Expire { versions: Default::default(), byte_count: 0 };
    for (permissions, is_allowed) in
        [(vec![Permission::Write], false), (vec![Permission::Read, Permission::Write], true)]
    {
        let restriction = pool.labs[0].update_list(&pool.config.id, |list| {
            list.users[0].scope.permissions = permissions.into_iter().collect()
        });
        pool.membership.apply_update(&restriction, &verifier).unwrap();
        assert_eq!(pool.membership.authorize_write(&user, &key, &cancellation).is_ok(), is_allowed);
    }
}

fn place_slots(membership: &Membership, owner: &LabId, slot_count: u64) -> Vec<Vec<NodeId>> {
    (0..slot_count)
        .map(|id| membership.place_replicas(owner, ReplicaGroupId { id, depth: 0 }, &|_| false))
        .collect()
}

#[test]
fn placement_uses_five_other_labs_and_balances_uneven_labs() {
    let node_counts: Vec<_> = (0..60).map(|index| 2 + index % 7).collect();
    let pool = GeneratedPool::new(3, &node_counts, PoolSettings::default());
    let mut shard_counts = BTreeMap::<NodeId, u32>::new();
    for replicas in place_slots(&pool.membership, &pool.labs[0].id, 20_000) {
        let labs: BTreeSet<_> = replicas.iter().map(|node| node.lab).collect();
        assert!(labs.len() == REPLICA_COUNT && !labs.contains(&pool.labs[0].id));
        replicas.into_iter().for_each(|node| *shard_counts.entry(node).or_default() += 1);
    }
    let mean = 100_000.0 / shard_counts.len() as f64;
    assert!(shard_counts.values().all(|&count| (0.75..1.25).contains(&(f64::from(count) / mean))));
}

#[test]
fn placement_skips_a_lab_only_if_its_first_three_nodes_are_excluded_and_another_lab_is_free() {
    for (lab_count, expects_skip) in [(7, true), (6, false)] {
        let pool = GeneratedPool::new(3, &vec![20; lab_count], PoolSettings::default());
        let place_replicas = |excluded: &[NodeId]| {
            pool.membership.place_replicas(&pool.labs[0].id, ReplicaGroupId::from_group(1), &|node| {
                excluded.contains(node)
            })
        };
        let (placed, mut excluded) = (place_replicas(&[]), Vec::new());
        let find_replica =
            |excluded: &[NodeId]| place_replicas(excluded).into_iter().find(|node| node.lab == placed[0].lab);
        for _ in 0..3 {
            excluded.push(find_replica(&excluded).unwrap());
        }
        assert_eq!(find_replica(&excluded).is_none(), expects_skip);
        assert_eq!(place_replicas(&excluded).len(), REPLICA_COUNT);

        let mut other_nodes = pool.membership.list_lab_nodes(&placed[0].lab);
        other_nodes.retain(|node| *node != placed[0]);
        assert_eq!(place_replicas(&other_nodes), placed);
    }
}

#[test]
fn admission_moves_shards_only_to_the_new_lab_and_its_weight_is_capped() {
    let (mut pool, verifier) = create_pool();
    let mut applicant = GeneratedLab::new(1, 7, 1);
    let before = place_slots(&pool.membership, &pool.labs[0].id, 500);
    let admission =
        pool.confirm_proposal(pool.sponsor_decision(propose_admission(&pool, &applicant), Some(&applicant)));
    let inflation = applicant.update_list(&pool.config.id, |list| list.nodes[0].weight = u32::MAX);
    pool.membership.apply_updates(&[admission, inflation], &verifier).unwrap();
    let after = place_slots(&pool.membership, &pool.labs[0].id, 500);
    let moved: Vec<_> = before
        .iter()
        .zip(&after)
        .flat_map(|(old, new)| new.iter().filter(|node| !old.contains(node)))
        .collect();
    assert!(moved.iter().all(|node| node.lab == applicant.id));
    // At its cap the new lab equals the six other candidates, so it is in 5 of 7 shards.
    assert!((320..400).contains(&moved.len()), "{} replicas moved", moved.len());
}

#[test]
fn pool_id_and_placement_match_golden_values() {
    let (pool, _) = create_pool();
    assert_eq!(hex::encode(&pool.config.id.0[..8]), "b5f8be3a3db62809");
    let pool = pool.at_level(5);
    let placement_hash = hash_object("test", &place_slots(&pool.membership, &pool.labs[0].id, 1000));
    assert_eq!(
        [&pool.config.id.0, &placement_hash].map(|hash| hex::encode(&hash[..8])),
        ["b04f2041084a2165", "3bafd6deb0cec17e"]
    );
}

#[test]
fn pool_config_accepts_windows_text_and_rejects_edits() {
    let (pool, _) = create_pool();
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("pool.toml");
    pool.config.save(&path).unwrap();
    let text = std::fs::read_to_string(&path).unwrap();
    let load_text = |text: String| {
        std::fs::write(&path, text).unwrap();
        PoolConfig::load(&path).map_err(|error| error.to_string())
    };
    assert_eq!(load_text(format!("\u{feff}\r\n{}", text.replace('\n', "\r\n"))), Ok(pool.config));
    assert!(
        load_text(text.replacen(" 100 active", " 101 active", 1))
            .unwrap_err()
            .contains("do not match its pool id")
    );
    assert!(load_text(format!("colour = 1\n{text}")).unwrap_err().contains("line 1: unknown field `colour`"));
}

#[test]
fn config_cache_is_used_only_if_current_intact_and_authentic() {
    use std::{fs, os::unix::fs::MetadataExt};

    let directory = tempfile::tempdir().unwrap();
    let (path, cache_path) = (directory.path().join("pool.toml"), directory.path().join("state/pool.cache"));
    let [first, second] =
        [1, 2].map(|seed| GeneratedPool::new(seed, &[1; 6], PoolSettings::default()).config);
    // Returns the config and whether the cache file was replaced.
    let load_config = |key_byte| {
        let get_inode = || fs::metadata(&cache_path).ok().map(|metadata| metadata.ino());
        let inode = get_inode();
        let config =
            PoolConfig::load_cached(&path, &cache_path, &crate::SecretKey::from_seed([key_byte; 32]));
        (config.unwrap(), get_inode() != inode)
    };
    first.save(&path).unwrap();
    assert_eq!(load_config(1), (first.clone(), true));
    assert_eq!(load_config(1), (first.clone(), false));
    assert_eq!(load_config(2), (first.clone(), true));

    fs::write(&cache_path, [&fs::read(&cache_path).unwrap()[..32], &crate::encode(&second)].concat())
        .unwrap();
    assert_eq!(load_config(2), (first, true));
    second.save(&path).unwrap();
    assert_eq!(load_config(2), (second.clone(), true));

    fs::remove_file(&cache_path).unwrap();
    fs::create_dir(&cache_path).unwrap();
    assert_eq!(load_config(2), (second, false));
}
