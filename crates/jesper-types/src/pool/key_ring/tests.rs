//! Tests of who can decrypt a key ring, and of merging rings.

use std::sync::Arc;

use crate::*;

fn sign_ring(
    pool: &GeneratedPool,
    revoked_keys: &[&SecretKey],
    previous: &[&KeyRing],
) -> Arc<Signed<KeyRing>> {
    let (lab, revoked_keys) =
        (&pool.labs[0], revoked_keys.iter().map(|key| (key.public_key(), "user".into())).collect());
    let ring =
        KeyRing::build(&lab.list, revoked_keys, previous, &[], std::slice::from_ref(&lab.root_key), false);
    Arc::new(lab.root_key.sign(&pool.config.id, ring.unwrap().unwrap()))
}

fn apply_rings(pool: &GeneratedPool, rings: &[&Arc<Signed<KeyRing>>]) -> KeyRings {
    let updates = Vec::from_iter(rings.iter().map(|&ring| MembershipUpdate::KeyRing(ring.clone())));
    let mut membership = pool.membership.clone();
    membership.apply_updates(&updates, &Verifier::new(pool.config.id)).unwrap();
    membership.get_lab(&pool.labs[0].id).unwrap().key_rings.clone()
}

fn create_pool() -> GeneratedPool {
    GeneratedPool::new(1, &[2; 6], PoolSettings::default())
}

#[test]
fn each_key_decrypts_only_its_scope_and_a_revoked_key_nothing() {
    let (mut pool, scoped_key) = (create_pool(), SecretKey::from_seed([3; 32]));
    let scope = Scope { namespaces: Some(["raw".into()].into()), ..Scope::new_unrestricted() };
    pool.labs[0].list.users.push(UserEntry { name: "scoped".into(), key: scoped_key.public_key(), scope });
    let GeneratedLab { node_keys, user_key, .. } = &pool.labs[0];
    let first = sign_ring(&pool, &[user_key], &[]);
    let second = sign_ring(&pool, &[user_key, &node_keys[1]], &[&first]);
    let (old_rings, rings) = (apply_rings(&pool, &[&first]), apply_rings(&pool, &[&second]));
    let [old_id, id] = [&old_rings, &rings].map(|rings| rings.get_current_generation().unwrap().unwrap());

    let old_key = old_rings.decrypt_namespace_key(old_id, "raw", &node_keys[1]);
    let key = rings.decrypt_namespace_key(id, "raw", &node_keys[0]);
    assert!(old_key.is_some() && key.is_some() && key != old_key);
    assert_eq!(rings.decrypt_namespace_key(old_id, "raw", &scoped_key), old_key);
    assert_eq!(rings.decrypt_namespace_key(id, "raw", &scoped_key), key);
    for recipient in [&scoped_key, user_key, &node_keys[1], &pool.labs[1].node_keys[0]] {
        assert_eq!(rings.decrypt_namespace_key(id, "notes", recipient), None);
    }
    let unchanged = sign_ring(&pool, &[user_key, &node_keys[1]], &[&second]);
    assert_eq!(apply_rings(&pool, &[&unchanged]).get_current_generation(), Ok(Some(id)));
}

#[test]
fn divergent_rings_keep_both_revocations_and_select_no_generation_until_they_are_merged() {
    let mut pool = create_pool();
    let keys = [&pool.labs[0].user_key.clone(), &pool.labs[0].node_keys[1].clone()];
    let [first, second] = keys.map(|key| sign_ring(&pool, &[key], &[]));
    let rings = apply_rings(&pool, &[&first, &second]);
    assert_eq!(rings, apply_rings(&pool, &[&second, &first]));
    assert!(keys.iter().all(|key| rings.is_revoked(&key.public_key())));
    assert_eq!(rings.get_current_generation(), Err(AccessError::DivergentKeyRings));

    pool.labs[0].list.version += 1;
    let merged = sign_ring(&pool, &keys, &[&first, &second]);
    assert_eq!(merged.generations.len(), 3);
    assert_eq!(apply_rings(&pool, &[&first, &merged, &second]), apply_rings(&pool, &[&merged]));
}

#[test]
fn a_lab_with_many_users_takes_no_space_from_a_revocation_or_another_grant() {
    let mut pool = create_pool();
    let mut large_list = NodeList { version: 100, ..pool.labs[1].list.clone() };
    large_list.users.extend((1..MAX_USERS_PER_LAB).map(|index| UserEntry {
        name: format!("user-{index}"),
        key: SecretKey::from_seed(hash_object("user", &index)).public_key(),
        scope: Scope::new_unrestricted(),
    }));
    let update = MembershipUpdate::NodeList(pool.labs[1].root_key.sign(&pool.config.id, large_list).into());
    pool.membership.apply_update(&update, &Verifier::new(pool.config.id)).unwrap();
    let create_grant =
        |index: usize| NamespaceGrant { namespace: index.to_string(), lab: pool.labs[1 + index / 7].id };
    let grants = Vec::from_iter((0..8).map(create_grant));
    pool.labs[0].list.users.extend(grants.iter().map(NamespaceGrant::create_user));

    let (owner, first_keys) = (&pool.labs[0], DataKeys::derive_from_root(&[1; 32]));
    let mut ring = sign_ring(&pool, &[&owner.user_key], &[]).payload.clone();
    let root_keys = std::slice::from_ref(&owner.root_key);
    ring.add_namespace_grants(&owner.list, &pool.membership, &first_keys, root_keys).unwrap();
    assert!(grants.iter().any(|grant| ring.list_grant_recipients(grant).next().is_none()));
    let list_without_grants = NodeList { users: Vec::new(), ..owner.list.clone() };
    let has_former_recipient = |list| ring.has_former_recipient(list, &pool.membership);
    assert_eq!([&owner.list, &list_without_grants].map(has_former_recipient), [false, true]);
    let rings = apply_rings(&pool, &[&Arc::new(owner.root_key.sign(&pool.config.id, ring))]);
    assert!(rings.is_revoked(&owner.user_key.public_key()));

    let (id, reader) = (rings.get_current_generation().unwrap(), &pool.labs[2].user_key);
    assert_eq!(rings.decrypt_granted_key(None, &grants[7], reader), first_keys.get_namespace_key("7"));
    let expected = rings.decrypt_namespace_key(id.unwrap(), "7", &owner.node_keys[0]).unwrap();
    assert_eq!(rings.decrypt_granted_key(id, &grants[7], reader), Some(expected));
    for other in [&pool.labs[1].user_key, &pool.labs[2].node_keys[0], &pool.labs[3].user_key] {
        assert_eq!(rings.decrypt_granted_key(id, &grants[7], other), None);
    }
    assert_eq!(rings.decrypt_namespace_key(id.unwrap(), "7", reader), None);
}

#[test]
fn a_later_node_list_does_not_reinstate_a_revoked_key() {
    let mut pool = create_pool();
    let revocation = MembershipUpdate::KeyRing(sign_ring(&pool, &[&pool.labs[0].user_key], &[]));
    let outdated_list = pool.labs[0].update_list(&pool.config.id, |list| list.version = 100);
    pool.membership.apply_updates(&[revocation, outdated_list], &Verifier::new(pool.config.id)).unwrap();
    let result = pool.membership.authorize_admin(&pool.labs[0].get_user());
    assert!(matches!(result, Err(AccessError::UnknownKey { .. })));
}

#[test]
fn only_the_current_root_key_signs_a_ring() {
    let mut pool = create_pool();
    let (ring, verifier) = (sign_ring(&pool, &[&pool.labs[0].user_key], &[]), Verifier::new(pool.config.id));
    let forged = pool.labs[0].node_keys[0].sign(&pool.config.id, ring.payload.clone());
    assert!(pool.membership.apply_update(&MembershipUpdate::KeyRing(forged.into()), &verifier).is_err());

    let next_key = SecretKey::from_seed([4; 32]);
    let old_key = std::mem::replace(&mut pool.labs[0].root_key, next_key.clone());
    let rotation = pool.labs[0]
        .update_list(&pool.config.id, |list| list.rotate_root_key(&old_key, next_key.public_key()));
    pool.membership.apply_update(&rotation, &verifier).unwrap();
    assert_eq!(apply_rings(&pool, &[&ring]), KeyRings::default());
}

#[test]
fn a_full_ring_accepts_a_revocation_and_refuses_a_larger_scope() {
    let (mut pool, scoped_key) = (create_pool(), SecretKey::from_seed([3; 32]));
    let create_scope = |count| Scope {
        namespaces: Some((0..count).map(|index| format!("n{index}")).collect()),
        ..Scope::new_unrestricted()
    };
    let user = UserEntry { name: "scoped".into(), key: scoped_key.public_key(), scope: create_scope(64) };
    pool.labs[0].list.users.push(user);
    let GeneratedLab { node_keys, user_key, root_key, list, .. } = &pool.labs[0];
    let mut previous = sign_ring(&pool, &[user_key], &[]).payload.clone();
    previous.generations =
        (0..520_u32).map(|id| super::Generation { id: id.to_le_bytes(), root_index: 0 }).collect();
    let ring = sign_ring(&pool, &[user_key, &node_keys[1]], &[&previous]);
    let (rings, omitted_count) = (apply_rings(&pool, &[&ring]), ring.count_omitted_generations());
    assert!(rings.is_revoked(&node_keys[1].public_key()) && (1..32).contains(&omitted_count));
    for index in [0, omitted_count - 1, omitted_count, 520] {
        let decrypt_key =
            |recipient| rings.decrypt_namespace_key(ring.generations[index].id, "n0", recipient);
        let expected = decrypt_key(&node_keys[0]).unwrap();
        assert_eq!(decrypt_key(&scoped_key), (index >= omitted_count).then_some(expected));
    }

    let mut list = list.clone();
    let mut build_ring = |namespace_count| {
        list.users.last_mut().unwrap().scope = create_scope(namespace_count);
        KeyRing::build(&list, ring.revoked_keys.clone(), &[&ring], &[], std::slice::from_ref(root_key), false)
    };
    assert!(build_ring(65).is_err());
    assert_eq!(build_ring(32).unwrap().unwrap().count_omitted_generations(), 0);
}

#[test]
fn a_later_ring_with_only_the_last_generation_drops_no_other() {
    let mut pool = create_pool();
    let key = pool.labs[0].user_key.clone();
    let [first, second] = [(); 2].map(|()| sign_ring(&pool, &[&key], &[]));
    pool.labs[0].list.version += 1;
    let merged = sign_ring(&pool, &[&key], &[&first, &second]);
    pool.labs[0].list.version += 1;
    let outdated = sign_ring(&pool, &[&key], &[&first]);
    let rings = apply_rings(&pool, &[&merged, &outdated]);
    assert!(rings.has_generation(second.generations[0].id));
    assert_eq!(rings.get_current_generation(), Ok(Some(first.generations[0].id)));
}

#[test]
fn a_saved_ring_outlasts_its_root_key_until_the_successor_signs_one() {
    let mut pool = create_pool();
    let (founding, verifier) = (pool.membership.clone(), Verifier::new(pool.config.id));
    let old_ring = sign_ring(&pool, &[&pool.labs[0].user_key], &[]);
    let next_key = SecretKey::from_seed([4; 32]);
    let old_key = std::mem::replace(&mut pool.labs[0].root_key, next_key.clone());
    let rotation = pool.labs[0]
        .update_list(&pool.config.id, |list| list.rotate_root_key(&old_key, next_key.public_key()));
    let old_update = MembershipUpdate::KeyRing(old_ring.clone());
    pool.membership.apply_updates(&[old_update.clone(), rotation], &verifier).unwrap();
    let directory = tempfile::tempdir().unwrap();
    let (path, mut loaded) = (directory.path().join("pool.updates"), founding);
    pool.membership.save_updates(&path).unwrap();
    loaded.load_updates(&path).unwrap();
    assert!(loaded.authorize_admin(&pool.labs[0].get_user()).is_err());

    let root_keys = [old_key, next_key.clone()];
    let ring = KeyRing::build(
        &pool.labs[0].list,
        old_ring.revoked_keys.clone(),
        &[&old_ring],
        &[],
        &root_keys,
        false,
    );
    let ring = MembershipUpdate::KeyRing(next_key.sign(&pool.config.id, ring.unwrap().unwrap()).into());
    loaded.apply_confirmed_updates(&[ring, old_update], &verifier).unwrap();
    assert!(!loaded.get_lab(&pool.labs[0].id).unwrap().needs_new_key_ring());
}

#[test]
fn a_new_value_needs_the_current_generation() {
    let mut pool = create_pool();
    let ring = sign_ring(&pool, &[&pool.labs[0].node_keys[1]], &[]);
    let current_id = ring.generations[0].id;
    pool.membership.apply_update(&MembershipUpdate::KeyRing(ring), &Verifier::new(pool.config.id)).unwrap();
    for (generation, expected) in [
        (Some(current_id), Ok(())),
        (None, Err(AccessError::ReplacedDataKey)),
        (Some(current_id.map(|byte| !byte)), Err(AccessError::UnknownDataKey)),
    ] {
        let metadata = encode(&(ENVELOPE_TAG, 0_u64, None::<Salt>, Some(create_salt(generation, [0; 16]))));
        let (key, put) =
            (Key::new("raw", "a").unwrap(), Operation::Put { value: Default::default(), metadata });
        assert_eq!(pool.membership.authorize_write(&pool.labs[0].get_user(), &key, &put), expected);
    }
}
