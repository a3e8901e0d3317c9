//! Quorums, hedging, routing, ranges, histories and change scans.

use std::{collections::BTreeSet, sync::Arc};

use futures::TryStreamExt;
use jesper_client::*;
use jesper_types::{wire::*, *};

use crate::{driver::*, fake_pool::*};

#[test]
fn fresh_read_asks_four_members_in_one_round_trip() {
    let mut pool = FakePool::new();
    let client = create_client(&pool);
    let mut route_request_count = 0;
    // The second read also measures the fifth replica.
    for (name, expected, node_count) in [("a", Some("a"), 4), ("b", Some("b"), 5), ("missing", None, 4)] {
        let (started_at, mut nodes) = (client.environment().get_time(), Vec::new());
        let value = read_value(&client, name, ReadOptions::default(), |node, request| {
            match request {
                Request::Routes { .. } => route_request_count += 1,
                _ => nodes.push(node),
            }
            pool.respond(request)
        });
        assert_eq!(value.unwrap().as_deref(), expected);
        assert_eq!((nodes.len(), BTreeSet::from_iter(&nodes).len()), (node_count, node_count));
        assert_eq!(route_request_count, 1, "only the first read of a shard asks for its routes");
        assert_eq!(client.environment().get_time() - started_at, ROUND_TRIP_US);
    }
}

#[test]
fn silent_replica_is_hedged_and_then_avoided() {
    let mut pool = FakePool::new();
    for silent_index in 0..REPLICA_COUNT {
        let client = create_client(&pool);
        let mut measure_read = || {
            let started_at = client.environment().get_time();
            let react = |node, request: &Request| {
                if pool.get_member_index(node) == silent_index {
                    Reaction::Ignore
                } else {
                    pool.respond(request).into()
                }
            };
            read_value(&client, "a", ReadOptions::default(), react).unwrap();
            client.environment().get_time() - started_at
        };
        let delayed: Vec<_> =
            (0..1000).map(|_| measure_read()).filter(|&latency| latency > ROUND_TRIP_US).collect();
        assert!(
            delayed.len() < 10 && delayed.iter().all(|&latency| latency <= 4 * ROUND_TRIP_US),
            "{delayed:?}"
        );
    }
}

#[test]
fn silent_replicas_delay_only_the_first_reads_and_serve_again_after_answering_probes() {
    let mut pool = FakePool::new();
    for silent_count in [1, 2] {
        let client = create_client(&pool);
        // Returns the number of delayed reads, and of the requests for a vote and for a page to replica 0.
        let mut run_reads = |read_count, silent_count| {
            let (mut delayed_count, mut request_counts) = (0, [0; 2]);
            for _ in 0..read_count {
                let started_at = client.environment().get_time();
                let react = |node, request: &Request| {
                    let index = pool.get_member_index(node);
                    request_counts[usize::from(matches!(request, Request::Read(_)))] += u32::from(index == 0);
                    if index < silent_count { Reaction::Ignore } else { pool.respond(request).into() }
                };
                read_value(&client, "a", ReadOptions::default(), react).unwrap();
                delayed_count += u32::from(client.environment().get_time() - started_at > ROUND_TRIP_US);
            }
            (delayed_count, request_counts)
        };
        assert!(run_reads(20, silent_count).0 > 0);
        let (delayed_count, [probe_count, page_count]) = run_reads(1000, silent_count);
        assert_eq!((delayed_count, page_count), (0, 0));
        assert!((1..10).contains(&probe_count), "{probe_count}");
        let (delayed_count, [_, page_count]) = run_reads(700, 0);
        assert!(delayed_count == 0 && page_count > 0, "{delayed_count} delayed reads, {page_count} pages");
    }
}

#[test]
fn inflated_vote_cannot_block_reads() {
    let mut pool = FakePool::new();
    for liar_index in 0..REPLICA_COUNT {
        let value =
            read_value(&create_client(&pool), "a", ReadOptions::default(), |node, request| {
                match pool.respond(request) {
                    response if pool.get_member_index(node) != liar_index => response.into(),
                    Response::Freshness(mut vote) => {
                        vote.counter.sequence = u64::MAX;
                        Response::Freshness(vote).into()
                    }
                    _ => Reaction::Ignore,
                }
            });
        assert_eq!(value.unwrap().unwrap(), "a");
    }
}

#[test]
fn three_outdated_replicas_cannot_hide_a_saved_write_from_a_new_client() {
    let mut pool = FakePool::new();
    let mut outdated = pool.clone();
    pool.put("a", "new");
    for offset in 0..REPLICA_COUNT {
        let value = read_value(&create_client(&pool), "a", ReadOptions::default(), |node, request| {
            let index = pool.get_member_index(node);
            if index < REPLICA_COUNT && (index + offset) % REPLICA_COUNT < 3 {
                outdated.respond(request)
            } else {
                pool.respond(request)
            }
        });
        assert_eq!(value.unwrap().unwrap(), "new");
    }
}

#[test]
fn signer_replaces_a_replica_unless_a_voter_promised_a_later_term_or_lost_its_disk() {
    let mut pool = FakePool::new();
    let mut read_with_edited_vote = |edited_index, edit: fn(&mut Freshness)| {
        read_value(&create_client(&pool), "a", ReadOptions::default(), |node, request| {
            let (index, mut response) = (pool.get_member_index(node), pool.respond(request));
            match &mut response {
                _ if index < 2 => return Reaction::Disconnect { is_unsent: true },
                Response::Freshness(vote) if index == edited_index => edit(vote),
                Response::Page(page) if index == edited_index => edit(page.freshness.as_mut().unwrap()),
                _ => {}
            }
            let must_wait = matches!(request, Request::Read(read) if read.min_counter.term > pool.term);
            if must_wait { Reaction::Ignore } else { response.into() }
        })
    };
    assert_eq!(read_with_edited_vote(2, |_| ()).unwrap().unwrap(), "a");
    for index in 2..=REPLICA_COUNT {
        assert!(matches!(
            read_with_edited_vote(index, |vote| vote.promised_term.number += 1),
            Err(Error::Unavailable(_))
        ));
        assert!(matches!(
            read_with_edited_vote(index, |vote| vote.incarnation += 1),
            Err(Error::Unavailable(_))
        ));
    }
}

#[test]
fn three_dead_replicas_are_named_and_never_reported_as_absence() {
    let mut pool = FakePool::new();
    let (client, replicas) = (create_client(&pool), pool.shards[0].descriptor.replicas);
    let mut react = |node, request: &Request| {
        if pool.get_member_index(node) < 3 { Reaction::Ignore } else { pool.respond(request).into() }
    };
    let immutable = ReadOptions { consistency: Consistency::Immutable, ..ReadOptions::default() };
    for options in [ReadOptions::default(), immutable] {
        let error = read_value(&client, "missing", options, &mut react).unwrap_err();
        assert_eq!(error.get_exit_code(), 4);
        for replica in &replicas[..3] {
            let expected = format!("{}: no reply", client.get_membership().get_node_name(&replica.node));
            assert!(error.to_string().contains(&expected), "{error}");
        }
    }
    assert_eq!(read_value(&client, "a", immutable, &mut react).unwrap().unwrap(), "a");
    assert!(
        run_operation(&client, client.get(client.lab(), &create_key("a"), ALLOW_STALE), &mut react)
            .unwrap()
            .is_stale
    );
}

#[test]
fn head_of_a_new_node_refreshes_the_membership() {
    let mut pool = FakePool::new();
    let (client, key) = (create_client(&pool), SecretKey::from_seed([9; 32]));
    let keys = Arc::make_mut(&mut pool.keys);
    let entry = NodeEntry {
        name: "new".into(),
        key: key.public_key(),
        address: "new.invalid:1".into(),
        ..keys.labs[0].list.nodes[0].clone()
    };
    let update = keys.labs[0].update_list(&pool.pool_id, |list| list.nodes.push(entry));
    keys.membership.apply_update(&update, client.verifier()).unwrap();
    pool.signer.node.key = key.public_key();
    keys.labs[0].node_keys.push(key);
    pool.start_term();
    assert_eq!(
        read_value(&client, "a", ReadOptions::default(), |_, request| pool.respond(request))
            .unwrap()
            .unwrap(),
        "a"
    );
    assert!(client.get_membership().is_known_node(&pool.signer.node));
}

#[test]
fn range_pages_tile_shards_and_end_before_a_missing_value() {
    let mut pool = FakePool::new();
    ["d", "e", "f"].iter().for_each(|name| pool.put(name, ""));
    pool.apply(create_key("b"), Operation::Delete, RequestId::default());
    ["b", "bb"].iter().for_each(|name| pool.split(name));
    let (client, range) = (create_client(&pool), Key::get_namespace_range("data"));
    let mut scan = |limit| {
        let pages = client
            .scan_range(pool.owner(), range.clone(), limit, ReadOptions::default())
            .try_collect::<Vec<_>>();
        run_operation(&client, pages, |_, request| {
            let mut response = pool.respond(request);
            if let Response::Page(page) = &mut response {
                page.records.iter_mut().skip(2).for_each(|record| record.value = None);
            }
            response
        })
        .unwrap()
    };
    let pages = scan(u64::MAX);
    assert_eq!(list_names(pages.iter().flat_map(|page| &page.records)), ["a", "c", "d", "e", "f"]);
    assert!(pages.iter().flat_map(|page| &page.records).all(|record| record.value.is_some()));
    assert!(pages.windows(2).all(|pair| pair[0].covered.end.as_ref() == Some(&pair[1].covered.start)));
    assert_eq!(list_names(scan(2).iter().flat_map(|page| &page.records)), ["a", "c"]);

    let started_at = client.environment().get_time();
    let tail = KeyRange { start: create_key("b").as_bytes().into(), ..range.clone() };
    let prefetched = client.scan_range(pool.owner(), tail, 1, ReadOptions::default()).try_collect::<Vec<_>>();
    assert_eq!(run_operation(&client, prefetched, |_, request| pool.respond(request)).unwrap().len(), 2);
    assert_eq!(client.environment().get_time() - started_at, ROUND_TRIP_US);

    let proof = RangeProof {
        range: range.clone(),
        limit: None,
        pages: pages.iter().map(|page| client.export_page(page)).collect(),
    };
    assert_eq!(ProofVerifier::new(pool.keys.membership.clone()).verify_range(proof).unwrap().covered, range);
}

#[test]
fn history_spans_pages_and_distinguishes_removed_from_missing_values() {
    let mut pool = FakePool::new();
    (2..=8).for_each(|version| pool.put("a", &version.to_string()));
    let (client, owner, key) = (create_client(&pool), pool.owner(), create_key("a"));
    let history =
        run_operation(&client, client.get_history(owner, &key, 1, Consistency::Fresh), |_, request| {
            pool.respond(request)
        })
        .unwrap();
    assert!(history.records.iter().map(|link| link.header.version).eq((1..=8).rev()));
    let header = &history.find_version(2).unwrap().header;

    let withheld = run_operation(&client, client.get_value_of(owner, header), |_, request| {
        let mut response = pool.respond(request);
        if let Response::Page(page) = &mut response {
            page.records.iter_mut().for_each(|record| record.value = None);
        }
        response
    });
    assert!(matches!(withheld, Err(Error::Unavailable(_))), "{withheld:?}");

    for expected in [Some("2".into()), None] {
        let page = run_operation(
            &client,
            client.get_version(owner, &key, 2, ReadOptions::default()),
            |_, request| pool.respond(request),
        );
        assert_eq!(page.unwrap().find_version(2).unwrap().value, expected);
        let value =
            run_operation(&client, client.get_value_of(owner, header), |_, request| pool.respond(request));
        assert_eq!(value.unwrap().map(Verified::into_inner), expected);
        pool.apply(key.clone(), Operation::Purge, RequestId::default());
    }
}

#[test]
fn change_scan_returns_each_change_once_across_a_split() {
    let mut pool = FakePool::new();
    let (client, mut cursor) = (create_client(&pool), ChangeCursor::default());
    let mut scan = |pool: &mut FakePool| {
        let (mut names, mut next_start) = (Vec::new(), Some(Vec::new()));
        while let Some(start) = next_start {
            let range = KeyRange { start, end: None };
            let read = client.read_changes(pool.owner(), &range, &cursor, 2, ReadOptions::default());
            let page = run_operation(&client, read, |_, request| pool.respond(request)).unwrap();
            names.extend(list_names(cursor.advance(&page)));
            next_start = page.next_start.clone();
        }
        names
    };
    assert_eq!(scan(&mut pool), ["a", "b", "c"]);
    pool.put("a", "changed");
    pool.split("b");
    pool.put("d", "added");
    assert_eq!(scan(&mut pool), ["a", "d"]);
    assert_eq!(scan(&mut pool), [""; 0]);
}

#[test]
fn busy_replica_is_left_out_of_the_quorum() {
    let mut pool = FakePool::new();
    let client = create_client(&pool);
    let mut request_counts = [0; REPLICA_COUNT];
    for _ in 0..20 {
        let value = read_value(&client, "a", ReadOptions::default(), |node, request| {
            let (index, mut response) = (pool.get_member_index(node), pool.respond(request));
            if !matches!(response, Response::Routes(_)) {
                request_counts[index] += 1;
            }
            match &mut response {
                Response::Freshness(vote) => vote.is_busy = index == 0,
                Response::Page(page) => page.freshness.as_mut().unwrap().is_busy = index == 0,
                _ => {}
            }
            response
        });
        assert_eq!(value.unwrap().as_deref(), Some("a"));
    }
    assert_eq!(request_counts[0], 1);
}

#[test]
fn prefetched_page_is_cut_at_the_limit() {
    let mut pool = FakePool::new();
    pool.split("b");
    let client = create_client(&pool);
    read_value(&client, "a", ReadOptions::default(), |_, request| pool.respond(request)).unwrap();
    let pages =
        client.scan_range(pool.owner(), KeyRange::full(), 2, ReadOptions::default()).try_collect::<Vec<_>>();
    let pages = run_operation(&client, pages, |_, request| pool.respond(request)).unwrap();
    assert_eq!(list_names(pages.iter().flat_map(|page| &page.records)), ["a", "b"]);
    assert_eq!(list_names(&client.export_page(&pages[1]).excess_records), ["c"]);
    assert_eq!(pages[1].next_start.as_deref(), Some(create_key("c").as_bytes()));
}

#[test]
fn a_new_identity_shares_lineages_and_only_within_its_lab_heads() {
    let mut pool = FakePool::new();
    pool.split("b");
    let client = create_client(&pool);
    read_value(&client, "a", ReadOptions::default(), |_, request| pool.respond(request)).unwrap();
    for lab in [pool.owner(), FakePool::for_lab(1).owner()] {
        let other = client.new_identity(client.environment().clone(), lab);
        let key = create_key("a");
        let react = |_, request: &Request| {
            if let Request::Read(read) = request {
                assert_ne!(read.shard, pool.shards[0].descriptor.compute_id());
                assert_eq!((read.known_head.is_some(), read.watermark_sequence), (lab == client.lab(), None));
            }
            pool.respond(request)
        };
        run_operation(&other, other.get(client.lab(), &key, ReadOptions::default()), react).unwrap();
    }
}

#[test]
fn second_page_comes_from_the_distant_replica_that_reported_the_commit() {
    let mut stale = FakePool::new();
    let mut current = stale.clone();
    current.put("a", "new");
    let (client, mut recipients) = (create_client(&stale), Vec::new());
    // Each read has expired estimates and so a random order, and together they measure every replica.
    for _ in 0..10 {
        client.environment().set_time(client.environment().get_time() + 20_000_000);
        read_value(&client, "a", ReadOptions::default(), |_, request| stale.respond(request)).unwrap();
    }
    let value = read_value(&client, "a", ReadOptions::default(), |node, request| {
        recipients.push(node);
        if recipients.len() >= QUORUM_SIZE { &mut current } else { &mut stale }.respond(request)
    });
    assert_eq!(value.unwrap().unwrap(), "new");
    assert_eq!(recipients[QUORUM_SIZE..], [recipients[QUORUM_SIZE - 1]]);
}
