//! Short scans that read several shards concurrently.

use futures::TryStreamExt;
use jesper_client::*;
use jesper_types::*;

use crate::{driver::*, fake_pool::*};

/// Scans `limit` records after point reads that find the routes. Returns the counts of records, round trips and requests.
fn measure_scan(pool: &mut FakePool, limit: u64) -> (usize, u64, usize) {
    let client = create_client(pool);
    for name in ["a", "c"] {
        read_value(&client, name, ReadOptions::default(), |_, request| pool.respond(request)).unwrap();
    }
    let (started_at, mut request_count) = (client.environment().get_time(), 0);
    let pages = client.scan_range(pool.owner(), KeyRange::full(), limit, ReadOptions::default());
    let pages = run_operation(&client, pages.try_collect::<Vec<_>>(), |_, request| {
        request_count += 1;
        pool.respond(request)
    });
    let record_count = pages.unwrap().iter().map(|page| page.records.len()).sum();
    (record_count, (client.environment().get_time() - started_at) / ROUND_TRIP_US, request_count)
}

#[test]
fn scan_over_three_small_shards_takes_one_round_trip() {
    let mut pool = FakePool::new();
    pool.split("b");
    pool.split("c");
    assert_eq!(measure_scan(&mut pool, 3), (3, 1, 3 * QUORUM_SIZE));
}

#[test]
fn scan_in_a_large_shard_prefetches_nothing() {
    let mut pool = FakePool::new();
    pool.split("c");
    (0..200).for_each(|index| pool.put(&format!("a{index}"), ""));
    assert_eq!(measure_scan(&mut pool, 1), (1, 1, QUORUM_SIZE));
}
