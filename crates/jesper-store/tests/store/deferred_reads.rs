//! Reads that miss the page cache.

use std::time::Duration;

use jesper_store::{PrefetchStep, ReadAccount, ReadTicket};
use jesper_types::{KeyRange, Operation, Query, ShardId};

use crate::harness::*;

fn create_node() -> (TestNode, ShardId) {
    let (mut node, shard_id) = TestNode::with_shard(true);
    for index in 0..600 {
        let value = generate_value(index, if index % 50 == 0 { 20_000 } else { 300 });
        node.commit(&shard_id, vec![create_put(&format!("key-{}", index.max(200)), value)]);
    }
    node.run_for_seconds(1);
    (node, shard_id)
}

/// Returns the shards that can continue.
fn execute_reads(node: &mut TestNode) -> Vec<ShardId> {
    let mut shard_ids = Vec::new();
    while let Some(read) = node.ledger.take_disk_read() {
        shard_ids.extend(node.ledger.finish_disk_read(read.execute(), Duration::ZERO));
    }
    shard_ids
}

fn prefetch_long_chain(node: &mut TestNode, shard_id: ShardId) -> Option<ReadTicket> {
    node.disk.evict_page_cache();
    node.ledger.begin_deferral();
    node.ledger.prefetch_key(&shard_id, create_key("key-200").as_bytes(), |_| PrefetchStep::ReadPredecessor);
    node.ledger.end_deferral(ReadAccount::Release, Some(shard_id))
}

#[test]
fn a_cold_export_has_the_same_pages_and_blocks_only_if_loaded_pages_are_evicted() {
    let (mut node, shard_id) = create_node();
    let (_, expected) = node.export_to(&TestNode::with_shard(true).0, &shard_id);
    for evicts_loaded_pages in [false, true] {
        node.run_for_seconds(3);
        node.disk.evict_page_cache();
        let (mut export, mut pages) = (node.ledger.begin_export(&shard_id, 0, true), Vec::new());
        while pages.len() < expected.len() {
            node.ledger.begin_deferral();
            let result = node.ledger.export_page(&mut export);
            let ticket = node.ledger.end_deferral(ReadAccount::Release, Some(shard_id));
            assert_eq!(execute_reads(&mut node), Vec::from_iter(ticket.map(|_| shard_id)));
            pages.extend(result.inspect_err(|error| assert!(error.is_deferred(), "{error}")));
            if evicts_loaded_pages {
                node.disk.evict_page_cache();
            }
        }
        node.ledger.end_export(export);
        assert_eq!(pages, expected);
        assert_eq!(node.ledger.take_corrupt_values(), []);
        assert_eq!(node.ledger.get_statistics().blocking_read_count > 0, evicts_loaded_pages);
    }
}

#[test]
fn scrubbing_and_purging_cold_records_do_not_block() {
    let (mut node, shard_id) = create_node();
    node.commit(&shard_id, vec![create_mutation("key-200", Operation::Purge)]);
    assert!(node.disk.corrupt_bytes(&generate_value(300, 20_000)));
    node.disk.evict_page_cache();
    for _ in 0..300 {
        node.run_for_seconds(1);
        execute_reads(&mut node);
    }
    let corrupt_keys =
        Vec::from_iter(node.ledger.take_corrupt_values().into_iter().map(|(_, header)| header.key));
    assert_eq!(corrupt_keys, [create_key("key-300")]);
    assert!(!node.disk.contains_bytes(&generate_value(1, 300)));
    let statistics = node.ledger.get_statistics();
    assert!(statistics.deferred_read_count > 0 && statistics.blocking_read_count == 0, "{statistics:?}");
}

#[test]
fn a_prefetch_loads_a_whole_chain_unless_its_ticket_is_dropped() {
    let (mut node, shard_id) = create_node();
    drop(prefetch_long_chain(&mut node, shard_id));
    assert!(node.ledger.take_disk_read().is_none());

    let ticket = prefetch_long_chain(&mut node, shard_id);
    assert!(ReadTicket::is_pending(&ticket));
    assert_eq!(execute_reads(&mut node), [shard_id]);
    assert!(!ReadTicket::is_pending(&ticket));
    let latest = node.ledger.find_record(&shard_id, &create_key("key-200")).unwrap();
    let links = std::iter::successors(latest, |link| node.ledger.read_record(link.previous?).ok());
    assert_eq!((links.count(), node.ledger.get_statistics().blocking_read_count), (201, 0));
}

#[test]
fn a_prefetch_of_a_freed_chain_is_no_damage() {
    let (mut node, shard_id) = create_node();
    let _ticket = prefetch_long_chain(&mut node, shard_id);
    let read = node.ledger.take_disk_read().unwrap();
    node.verify_contents();
    node.ledger.drop_shard(&shard_id);
    node.run_for_seconds(20);
    assert!(!node.disk.contains_bytes(b"key-200"));
    assert_eq!(node.ledger.finish_disk_read(read.execute(), Duration::ZERO), Some(shard_id));
    node.run_for_seconds(1);
    node.restart_after_power_loss();
}

#[test]
fn records_that_were_written_in_key_order_share_reads() {
    for (step, expected_counts) in [(1, 1..=12), (37, 100..=100)] {
        let (mut node, shard_id) = TestNode::with_shard(true);
        let indexes = (0..100).map(|index| index * step % 100);
        let puts = indexes.map(|index| create_put(&format!("key-{index:03}"), generate_value(index, 1000)));
        let sequence = node.commit(&shard_id, puts.collect()).head.counter.sequence;
        node.run_for_seconds(1);
        let query =
            Query { range: KeyRange::full(), changed_since: None, include_deleted: false, limit: 100 };
        let (_, locations) = node.ledger.prove(&shard_id, sequence, &query);
        let mut reader = node.ledger.create_page_reader(locations.len());
        for (index, location) in (0..).zip(locations) {
            // Every read then counts as blocking.
            node.disk.evict_page_cache();
            assert_eq!(reader.read_with_value(location).unwrap().1.unwrap(), generate_value(index, 1000));
        }
        let read_count = node.ledger.get_statistics().blocking_read_count;
        assert!(expected_counts.contains(&read_count), "{read_count} reads");
    }
}
