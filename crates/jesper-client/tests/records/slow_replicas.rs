//! Which replicas a read asks, when they differ in distance and speed. A client reads from one shard three times a second,
//! as it does from each replica group of a large pool.

use std::{collections::BTreeMap, pin::pin};

use futures::FutureExt;
use jesper_client::*;
use jesper_types::{wire::*, *};

use crate::{driver::*, fake_pool::*};

const READ_COUNT: usize = 2000;
const READ_INTERVAL_US: u64 = 333_000;
const LOCAL_US: u64 = 1_000;
const DISTANT_US: u64 = 80_000;
/// The connection's two handshakes precede the first request to a node.
const FIRST_REQUEST_FACTOR: u64 = 3;

#[derive(Debug, Default)]
struct Totals {
    latencies: Vec<u64>,
    request_count: usize,
    page_counts: [usize; REPLICA_COUNT],
}

/// `get_latency` takes the indexes of a replica and of the read, and a random number.
fn run_reads(get_latency: impl Fn(usize, usize, u64) -> u64) -> Totals {
    let mut pool = FakePool::new();
    run_client_reads(&create_client(&pool), &mut pool, get_latency)
}

fn run_client_reads(
    client: &TestClient,
    pool: &mut FakePool,
    get_latency: impl Fn(usize, usize, u64) -> u64,
) -> Totals {
    let (mut totals, key) = (Totals::default(), create_key("a"));
    let (environment, mut connected_at) = (client.environment(), [None; REPLICA_COUNT]);
    for read_index in 0..READ_COUNT {
        let (started_at, mut responses) = (environment.get_time(), BTreeMap::new());
        let mut read = pin!(client.get(client.lab(), &key, ReadOptions::default()));
        while read.as_mut().now_or_never().map(Result::unwrap).is_none() {
            let now = environment.get_time();
            while let Some((token, node, request)) = environment.poll_request() {
                let index = pool.get_member_index(node);
                if index < REPLICA_COUNT && !matches!(request, Request::Routes { .. }) {
                    let latency = get_latency(index, read_index, environment.generate_random());
                    let sent_at =
                        connected_at[index].get_or_insert(now + (FIRST_REQUEST_FACTOR - 1) * latency);
                    responses.insert((now.max(*sent_at) + latency, token), pool.respond(&request));
                    totals.request_count += 1;
                    totals.page_counts[index] += usize::from(matches!(request, Request::Read(_)));
                }
            }
            let arrival = responses.first_key_value().map(|((time, _), _)| *time);
            environment
                .set_time(arrival.into_iter().chain(environment.next_timeout()).min().unwrap().max(now));
            if arrival <= Some(environment.get_time())
                && let Some(((_, token), response)) = responses.pop_first()
            {
                environment.handle_response(token, Ok(response));
            }
        }
        totals.latencies.push(environment.get_time() - started_at);
        environment.set_time(environment.get_time().max(started_at + READ_INTERVAL_US));
    }
    totals
}

/// Replica 0 is in the client's site.
fn get_normal_latency(index: usize, _: usize, random: u64) -> u64 {
    random % 3_000 + if index == 0 { LOCAL_US } else { DISTANT_US }
}

#[test]
fn reads_do_not_wait_for_a_replica_on_a_slow_machine() {
    for slow_index in 1..REPLICA_COUNT {
        let totals = run_reads(|index, read_index, random| {
            get_normal_latency(index, read_index, random)
                + if index == slow_index && read_index >= 100 { random % 61_000 } else { 0 }
        });
        let slow_count = totals.latencies.iter().filter(|&&latency| latency > DISTANT_US + 10_000).count();
        println!(
            "{slow_count} slow reads, {} requests, pages {:?}",
            totals.request_count, totals.page_counts
        );
        assert!(slow_count < READ_COUNT / 200, "{slow_count} reads were slow");
        assert!(totals.request_count < READ_COUNT * 405 / 100, "{} requests", totals.request_count);
    }
}

#[test]
fn the_near_replica_serves_the_pages_and_few_votes_are_hedged() {
    let totals = run_reads(get_normal_latency);
    println!(
        "{} requests, pages {:?}, {:?}",
        totals.request_count,
        totals.page_counts,
        &totals.latencies[..4]
    );
    assert!(totals.page_counts[0] >= READ_COUNT - 3, "{:?}", totals.page_counts);
    assert!(totals.request_count < READ_COUNT * 404 / 100, "{} requests", totals.request_count);
}

#[test]
fn the_last_two_replicas_serve_pages_only_if_they_are_near() {
    let totals = run_reads(|_, _, random| DISTANT_US + random % 3_000);
    assert!(totals.page_counts[3..].iter().sum::<usize>() <= 3, "{:?}", totals.page_counts);
    let totals = run_reads(|index, _, _| if index == 4 { LOCAL_US } else { DISTANT_US });
    assert!(totals.page_counts[4] >= READ_COUNT - 3, "{:?}", totals.page_counts);
}

#[test]
fn only_the_first_read_waits_for_a_connection() {
    let totals = run_reads(|_, _, _| DISTANT_US);
    assert_eq!(totals.latencies[0], FIRST_REQUEST_FACTOR * DISTANT_US);
    assert_eq!(totals.latencies[1..].iter().max(), Some(&DISTANT_US));
}

#[test]
fn concurrent_ranges_go_to_all_near_replicas_but_to_no_distant_one() {
    for (other_latency, expected) in [(3 * LOCAL_US, [10; REPLICA_COUNT]), (DISTANT_US, [50, 0, 0, 0, 0])] {
        let (mut pool, range) = (FakePool::new(), KeyRange::full());
        let client = create_client(&pool);
        run_client_reads(&client, &mut pool, |index, _, _| if index == 0 { LOCAL_US } else { other_latency });
        let start_read = |_| Box::pin(client.read_range(client.lab(), &range, 100, ReadOptions::default()));
        let (mut reads, mut page_counts) = (Vec::from_iter((0..50).map(start_read)), [0; REPLICA_COUNT]);
        assert!(reads.iter_mut().all(|read| read.now_or_never().is_none()));
        while let Some((_, node, request)) = client.environment().poll_request() {
            page_counts[pool.get_member_index(node)] += usize::from(matches!(request, Request::Read(_)));
        }
        assert_eq!(page_counts, expected, "other_latency {other_latency}");
    }
}
