//! One lab gives each node other key rings, which fill every response to a membership request.

use std::collections::BTreeMap;

use jesper_types::{wire::*, *};

use crate::driver::{Reaction, create_client, run_operation};
use crate::fake_pool::FakePool;

fn sign_key_ring(pool: &FakePool, lab: &GeneratedLab, name_bytes: usize) -> MembershipUpdate {
    let revoked_keys = [(SecretKey::generate().public_key(), "x".repeat(name_bytes))].into();
    let ring = KeyRing::build(&lab.list, revoked_keys, &[], &[], std::slice::from_ref(&lab.root_key), true);
    MembershipUpdate::KeyRing(lab.root_key.sign(&pool.pool_id, ring.unwrap().unwrap()).into())
}

#[test]
fn a_client_fetches_the_updates_that_follow_padded_key_rings() {
    let pool = FakePool::new();
    let ids = Vec::from_iter(pool.keys.membership.list_all_labs().map(|lab| lab.id));
    let [liar, honest_lab] =
        [ids[0], ids[1]].map(|id| pool.keys.labs.iter().find(|lab| lab.id == id).unwrap());
    let MembershipUpdate::KeyRing(empty_ring) = sign_key_ring(&pool, liar, 0) else { unreachable!() };
    let padding_bytes = MAX_KEY_RING_BYTES - encode(&empty_ring.payload).len();
    let revocation = sign_key_ring(&pool, honest_lab, 3);
    let memberships = BTreeMap::from_iter(ids.iter().map(|id| {
        let mut updates = Vec::from_iter((0..4).map(|_| sign_key_ring(&pool, liar, padding_bytes)));
        updates.push(revocation.clone());
        let mut membership = pool.keys.membership.clone();
        membership.apply_updates(&updates, &Verifier::new(pool.pool_id)).unwrap();
        (*id, membership)
    }));
    // The nodes truncate as those of level 5 do, in the order of the labs.
    let react = |node: NodeId, request: &Request| -> Reaction {
        let Request::Membership(digest) = request else { panic!("unexpected {request:?}") };
        let (mut updates, mut byte_count) = (memberships[&node.lab].list_missing_updates(digest), 0);
        updates.retain(|update| {
            let has_space = byte_count < MAX_MEMBERSHIP_RESPONSE_BYTES;
            byte_count += encode(update).len();
            has_space
        });
        Response::Membership(updates).into()
    };
    let client = create_client(&pool);
    let membership = run_operation(&client, client.fetch_published_membership(&ids), react).unwrap();
    assert_eq!(membership.get_lab(&honest_lab.id).unwrap().count_revoked_keys(), 1);
    assert_eq!(client.get_membership().get_lab(&honest_lab.id).unwrap().count_revoked_keys(), 1);
}
