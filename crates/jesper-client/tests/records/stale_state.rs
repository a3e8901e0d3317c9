//! A client whose membership or routes are outdated, on a healthy pool.

use std::sync::Arc;

use futures::TryFutureExt;
use jesper_client::*;
use jesper_types::{wire::*, *};

use crate::{driver::*, fake_pool::*};

/// Adds a node to lab 0 in the membership of `pool`.
fn add_node(pool: &mut FakePool) -> NodeId {
    let (keys, secret_key) = (Arc::make_mut(&mut pool.keys), SecretKey::from_seed([9; 32]));
    let (lab, key) = (&mut keys.labs[0], secret_key.public_key());
    let entry = NodeEntry { name: "new".into(), key, ..lab.list.nodes[0].clone() };
    let update = lab.update_list(&pool.pool_id, |list| list.nodes.push(entry));
    lab.node_keys.push(secret_key);
    keys.membership.apply_update(&update, &Verifier::new(pool.pool_id)).unwrap();
    NodeId { lab: lab.id, key }
}

fn create_failure(is_silent: bool) -> Reaction {
    if is_silent { Reaction::Ignore } else { Reaction::Disconnect { is_unsent: true } }
}

fn read_from(client: &TestClient, pool: &mut FakePool) -> Result<Option<String>> {
    read_value(client, "a", ReadOptions::default(), |_, request| pool.respond(request))
}

#[test]
fn a_seal_from_another_process_adds_its_signer_to_the_membership() {
    let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
    let (_guard, directory) = (runtime.enter(), tempfile::tempdir().unwrap());
    let open_client = |pool: &FakePool| create_client(pool).with_state_directory(directory.path()).unwrap();
    let mut pool = FakePool::new();
    let (running_client, founding_signer) = (open_client(&pool), pool.signer);
    let new_node = add_node(&mut pool);
    pool.signer.node = new_node;
    pool.split("b");
    pool.signer = founding_signer;
    pool.put("a", "new");
    read_from(&open_client(&pool), &mut pool).unwrap();

    read_from(&running_client, &mut pool).unwrap();
    assert!(running_client.get_membership().is_known_node(&new_node));
}

#[test]
fn a_refresh_reaches_nodes_other_than_the_directory_nodes() {
    for is_silent in [false, true] {
        let mut pool = FakePool::with_lab_size(0, 20);
        let client = create_client(&pool);
        let live_nodes = Vec::from_iter(pool.keys.labs.iter().map(|lab| lab.get_node(10)));
        let new_node = add_node(&mut pool);
        let react = |node, request: &Request| match live_nodes.contains(&node) {
            true => pool.respond(request).into(),
            false => create_failure(is_silent),
        };
        run_operation(&client, client.refresh_membership(), react).unwrap();
        assert!(client.get_membership().is_known_node(&new_node));
    }
}

#[test]
fn a_read_accepts_a_node_list_from_two_labs_but_not_from_one() {
    for (is_silent, lab_count) in [(false, 1), (false, 2), (true, 1), (true, 2)] {
        let mut pool = FakePool::new();
        let client = create_client(&pool);
        let new_node = add_node(&mut pool);
        let live_nodes = pool.shards[0].descriptor.replicas.map(|replica| replica.node);
        let _ = read_value(&client, "a", ReadOptions::default(), |node, request| {
            match live_nodes[..lab_count].contains(&node) {
                true => pool.respond(request).into(),
                false => create_failure(is_silent),
            }
        });
        assert_eq!(
            client.get_membership().is_known_node(&new_node),
            lab_count == 2,
            "is_silent: {is_silent}"
        );
    }
}

#[test]
fn a_forced_seal_replaces_a_lost_split_but_not_its_watermark() {
    let (mut lost, mut pool) = (FakePool::new(), FakePool::new());
    let client = create_client(&pool);
    lost.put("a", "lost");
    lost.split("b");
    lost.put("a", "also lost");
    read_from(&client, &mut lost).unwrap();
    pool.start_term();
    pool.force_split("c");
    (0..3).for_each(|_| pool.put("b", "new"));
    (0..3).for_each(|_| pool.put("a", "new"));

    let lost_shard = lost.shards[1].descriptor.compute_id();
    let mut read_stale = |client: &TestClient| {
        read_value(client, "a", ALLOW_STALE, |_, request| match request {
            Request::Read(read) if read.shard == lost_shard => Response::Refused(Refusal::UnknownShard),
            Request::Routes { shard, .. } if *shard == lost_shard => Response::Routes(Vec::new()),
            _ => pool.respond(request),
        })
    };
    assert!(matches!(read_stale(&client), Err(Error::PossibleLoss { .. })));
    assert_eq!(read_stale(&client.new_session()).unwrap().unwrap(), "new");

    // The replaced seal and its descendants never return.
    lost.split("aa");
    let range = KeyRange::full();
    let listing = client.list_shards(pool.owner(), &range).map_ok(|shards| shards[0].id);
    let first_shard = run_operation(&client, listing, |_, request| lost.respond(request));
    assert_eq!(first_shard.unwrap(), pool.shards[1].descriptor.compute_id());
    assert_eq!(client.get_lineage(&lost_shard), [lost.shards[0].succession.clone().unwrap()]);
}

#[test]
fn a_new_process_reaches_the_last_of_80_writers() {
    let mut pool = FakePool::with_lab_size(0, 80);
    let client = create_client(&pool);
    let writers = pool.keys.membership.list_writers(&pool.shards[0].descriptor);
    let react = |node, request: &Request| match writers[..79].contains(&node) {
        true => Reaction::Ignore,
        false => pool.respond(request).into(),
    };
    run_operation(&client, client.put(create_key("a"), "new"), react).unwrap();
}
