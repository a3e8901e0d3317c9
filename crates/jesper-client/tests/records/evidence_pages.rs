//! Listing evidence that needs several pages, from nodes of which one may lie.

use std::collections::BTreeSet;

use jesper_client::Environment;
use jesper_types::{wire::*, *};

use crate::{driver::*, fake_pool::FakePool};

/// Returns a fork of the owner with a range end of 30,000 bytes.
fn create_padded_fork(pool: &FakePool, index: u32) -> Evidence {
    let range = KeyRange { start: index.to_be_bytes().into(), end: Some(vec![u8::MAX; 30_000]) };
    let descriptor = Descriptor { range, ..pool.shards[0].descriptor.clone() };
    let head = pool.get_head().head.payload.clone();
    let owner = pool.keys.labs.iter().find(|lab| lab.id == pool.owner()).unwrap();
    let key = owner.node_keys.iter().find(|key| key.public_key() == head.signer.node.key).unwrap();
    let branches = [0, 1].map(|timestamp| Branch {
        head: key.sign(&pool.pool_id, Head { shard: descriptor.compute_id(), timestamp, ..head.clone() }),
        descriptor: descriptor.clone(),
    });
    Evidence::new_fork(branches, Conflict::SameCounter)
}

fn create_pool_with_forks() -> (FakePool, Vec<Evidence>) {
    let mut pool = FakePool::new();
    pool.put("key", "value");
    let forks = Vec::from_iter((0..40).map(|index| create_padded_fork(&pool, index)));
    (pool, forks)
}

fn answer_page(forks: &[Evidence], known_ids: &[Hash]) -> Reaction {
    let missing = forks.iter().filter(|fork| !known_ids.contains(&fork.compute_id()));
    Response::Evidence(missing.take(EVIDENCE_PAGE_BYTES / 60_000 + 1).cloned().collect()).into()
}

/// Returns the ids of the listed items, and the duration in microseconds.
fn list_ids(pool: &FakePool, mut react: impl FnMut(NodeId, &Request) -> Reaction) -> (BTreeSet<Hash>, u64) {
    let client = create_client(pool);
    let started_at = client.environment().get_time();
    let items = run_operation(&client, client.list_evidence(), |node, request| match request {
        Request::Membership(_) => Response::Membership(Vec::new()).into(),
        request => react(node, request),
    });
    (
        items.unwrap().iter().map(|item| item.compute_id()).collect(),
        client.environment().get_time() - started_at,
    )
}

#[test]
fn a_listing_has_all_pages_although_the_first_node_omits_or_forges_them() {
    let (pool, forks) = create_pool_with_forks();
    let mut unsigned_forks = forks.clone();
    for evidence in &mut unsigned_forks {
        let Evidence::Fork(fork) = evidence else { unreachable!() };
        fork.branches[0].head.signature.bytes[0] ^= 1;
    }
    for lie in [Vec::new(), unsigned_forks] {
        let (mut liar, mut refusal_count) = (None, 0);
        let (ids, duration) = list_ids(&pool, |node, request| {
            let Request::MissingEvidence(known_ids) = request else { panic!("unexpected {request:?}") };
            if *liar.get_or_insert(node.lab) == node.lab {
                Response::Evidence(lie.clone()).into()
            } else if !known_ids.is_empty() && refusal_count < 200 {
                refusal_count += 1;
                // The honest nodes need longer than the time that a straggler gets.
                Response::Refused(Refusal::Overloaded { retry_after_ms: 100 }).into()
            } else {
                answer_page(&forks, known_ids)
            }
        });
        assert_eq!(ids, forks.iter().map(Evidence::compute_id).collect());
        assert!(duration > 1_000_000, "{duration}");
    }
}

#[test]
fn a_listing_ends_although_every_page_has_new_forks_of_one_lab() {
    let ((pool, _), mut fork_count, mut responder) = (create_pool_with_forks(), 0, None);
    let (ids, duration) = list_ids(&pool, |node, _| {
        if *responder.get_or_insert(node) != node {
            return Reaction::Disconnect { is_unsent: true };
        }
        fork_count += 18;
        Response::Evidence(
            (fork_count - 18..fork_count).map(|index| create_padded_fork(&pool, index)).collect(),
        )
        .into()
    });
    assert_eq!(ids.len(), 576);
    assert!(duration < 1_000_000, "{duration}");
}

#[test]
fn a_node_of_level_5_lists_its_evidence_at_once() {
    let (pool, forks) = create_pool_with_forks();
    let (ids, _) = list_ids(&pool, |_, request| match request {
        Request::ListEvidence => Response::Evidence(forks.clone()).into(),
        _ => Response::Refused(Refusal::UnknownRequest { level: 5 }).into(),
    });
    assert_eq!(ids.len(), forks.len());
}
