//! Headers that are fetched in place of unreadable records stay in memory for as long as a retry can need them.

use std::collections::BTreeSet;

use jesper_store::Disk;
use jesper_types::{Hash, ShardId};

use crate::harness::*;

fn commit_keys(node: &mut TestNode, shard_id: &ShardId, key_count: usize, value: &'static str) {
    for indexes in Vec::from_iter(0..key_count).chunks(500) {
        node.commit(
            shard_id,
            indexes.iter().map(|index| create_put(&format!("{index:05}"), value)).collect(),
        );
    }
}

/// Returns a source, a replica with the same `key_count` keys in unreadable files, and their shard.
fn create_unreadable_replica(key_count: usize) -> (TestNode, TestNode, ShardId) {
    let (mut source, shard_id) = TestNode::with_shard(true);
    let (mut replica, _) = TestNode::with_shard(true);
    commit_keys(&mut source, &shard_id, key_count, "first");
    let (target, pages) = source.export_to(&replica, &shard_id);
    assert!(replica.import(&shard_id, &target, &pages).unwrap());
    replica.run_for_seconds(3);
    for file in replica.disk.list_files().unwrap() {
        for offset in (0..file.length).step_by(4096) {
            replica.disk.add_bad_block(&file.name, offset).unwrap();
        }
    }
    (source, replica, shard_id)
}

/// Answers all requests of `replica`, and asserts that none is for one of `fetched_hashes`.
fn fetch_headers(replica: &mut TestNode, source: &TestNode, fetched_hashes: &mut BTreeSet<Hash>) {
    while let Some(link) = replica.ledger.select_missing_link() {
        assert!(fetched_hashes.insert(link.hash), "the header of {:?} is requested again", link.key);
        let latest = source.ledger.find_record(&link.shard_id, &link.key).unwrap().unwrap();
        let replaced = source.ledger.read_record(latest.previous.unwrap()).unwrap();
        assert!(replica.ledger.cache_header(&replaced.header));
    }
}

#[test]
fn a_transfer_fetches_each_unreadable_header_once_and_then_evicts_it() {
    const KEY_COUNT: usize = 6000;
    let (mut source, mut replica, shard_id) = create_unreadable_replica(KEY_COUNT);
    commit_keys(&mut source, &shard_id, KEY_COUNT, "second");
    let (target, pages) = source.export_to(&replica, &shard_id);
    let mut fetched_hashes = BTreeSet::new();
    while let Err(error) = replica.import(&shard_id, &target, &pages) {
        let previous_count = fetched_hashes.len();
        fetch_headers(&mut replica, &source, &mut fetched_hashes);
        assert!(fetched_hashes.len() > previous_count, "no header is requested after: {error}");
    }
    assert_eq!(fetched_hashes.len(), KEY_COUNT);
    assert_eq!(replica.ledger.get_shard(&shard_id).unwrap().settled(), Some(&target));

    (0..KEY_COUNT).for_each(|_| assert_eq!(replica.ledger.select_missing_link(), None));
    assert_eq!(replica.ledger.count_cached_headers(), 0);
}
