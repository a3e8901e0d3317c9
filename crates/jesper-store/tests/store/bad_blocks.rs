//! A block whose reads fail with `EIO` has the same results as one with a wrong checksum.

use jesper_store::{Disk, StoreError};
use jesper_types::{Operation, RecordHeader, ShardId};

use crate::corrupt_records::repair_link;
use crate::harness::*;

const VALUE_BYTES: usize = 9000;

/// Commits large values, so that some blocks hold the end of one and the start of the next.
fn commit_values(node: &mut TestNode, shard_id: &ShardId, seeds: std::ops::Range<u64>) {
    let puts = seeds.map(|seed| create_put(&seed.to_string(), generate_value(seed, VALUE_BYTES)));
    node.commit(shard_id, puts.collect());
}

/// Scrubs all values, repairs the corrupt ones, and returns their number.
fn repair_values(node: &mut TestNode) -> Result<usize, StoreError> {
    for _ in 0..4 {
        node.now += 1_000_000;
        node.ledger.run_background_step(node.now);
    }
    node.write_batch()?;
    let corrupt_values = node.ledger.take_corrupt_values();
    for (shard_id, header) in &corrupt_values {
        assert!((0..6).any(|seed| node.ledger.repair_value(
            shard_id,
            header,
            &generate_value(seed, VALUE_BYTES)
        )));
    }
    Ok(corrupt_values.len())
}

#[test]
fn every_bad_block_is_repaired_or_causes_a_new_incarnation() {
    let (mut original, shard_id) = TestNode::with_shard(true);
    commit_values(&mut original, &shard_id, 0..6);
    original.run_for_seconds(2);
    original.ledger.put_metadata(b"promise", vec![1; 5000]);
    original.flush();
    let expected = original.verify_contents();
    let (mut damage_count, mut rollback_count, mut max_repair_count) = (0, 0, 0);
    for file in original.disk.list_files().unwrap() {
        for offset in (0..file.length).step_by(4096) {
            let disk = original.disk.copy_disk();
            disk.add_bad_block(&file.name, offset).unwrap();
            match TestNode::open(disk).and_then(|mut node| Ok((repair_values(&mut node)?, node))) {
                Ok((repair_count, mut node)) => {
                    while repair_link(&mut node, &original, |_| ()) {}
                    node.restart_after_power_loss();
                    assert_eq!(node.verify_contents(), expected, "{} at {offset}", file.name);
                    assert!(node.ledger.get_metadata(b"promise").is_some() || node.ledger.incarnation() > 0);
                    rollback_count += usize::from(node.ledger.incarnation() > 0);
                    max_repair_count = max_repair_count.max(repair_count);
                }
                Err(StoreError::Damaged(_)) => damage_count += 1,
                Err(error) => panic!("{} at {offset}: {error}", file.name),
            }
        }
    }
    assert!(damage_count > 0 && rollback_count > 0);
    assert_eq!(max_repair_count, 2);
}

/// Returns a node that can read no block of the segment with key `0`, its shard, that key's header, and the segment's name and bytes.
fn create_unreadable_segment() -> (TestNode, ShardId, RecordHeader, String, Vec<u8>) {
    let (mut node, shard_id) = TestNode::with_shard(true);
    commit_values(&mut node, &shard_id, 0..3);
    node.run_for_seconds(3);
    commit_values(&mut node, &shard_id, 3..6);
    node.run_for_seconds(3);
    let header = node.ledger.find_header(&shard_id, &create_key("0")).unwrap().unwrap();
    let segment = node.disk.list_files().unwrap().remove(0);
    let mut bytes = vec![0; segment.length as usize];
    node.disk.open_file(&segment.name).unwrap().read_at(&mut bytes, 0).unwrap();
    (0..segment.length)
        .step_by(4096)
        .for_each(|offset| node.disk.add_bad_block(&segment.name, offset).unwrap());
    (node, shard_id, header, segment.name, bytes)
}

#[test]
fn a_purge_of_an_unreadable_record_commits_and_blocks_no_later_erasure() {
    let (mut node, shard_id, header, name, bytes) = create_unreadable_segment();
    let create_purge = |key| vec![create_mutation(key, Operation::Purge)];
    assert!(node.append(&shard_id, create_purge("0")).is_err());
    assert!(node.ledger.get_statistics().read_error_count > 0);
    assert_eq!(node.ledger.select_missing_link().map(|link| link.hash), Some(header.compute_hash()));
    assert!(!node.ledger.cache_header(&RecordHeader { version: 7, ..header.clone() }));
    assert!(node.ledger.cache_header(&header));
    assert_eq!(node.ledger.select_missing_link(), None);
    node.commit(&shard_id, create_purge("0"));
    node.commit(&shard_id, create_purge("4"));
    node.run_for_seconds(4);
    assert!(!node.disk.contains_bytes(&generate_value(4, VALUE_BYTES)), "the later purge is blocked");

    // Writing the same bytes ends the error.
    let file = node.disk.open_file(&name).unwrap();
    file.write_at(&bytes, 0).and_then(|()| file.sync()).unwrap();
    node.run_for_seconds(4);
    assert!(!node.disk.contains_bytes(&generate_value(0, VALUE_BYTES)));
    let expected = node.verify_contents();
    node.restart_after_power_loss();
    assert_eq!((node.verify_contents(), node.ledger.incarnation()), (expected, 0));
}

#[test]
fn a_bad_block_does_not_stop_the_compaction_after_a_purge() {
    let (mut node, shard_id) = TestNode::with_shard(true);
    commit_values(&mut node, &shard_id, 0..3);
    node.run_for_seconds(2);
    let segment = node.disk.list_files().unwrap().into_iter().max_by_key(|file| file.length).unwrap();
    node.disk.add_bad_block(&segment.name, 4096).unwrap();
    assert_eq!(node.read_latest_value(&shard_id, "0"), None);
    assert!(node.ledger.get_statistics().read_error_count > 0);
    node.commit(&shard_id, vec![create_mutation("2", Operation::Purge)]);
    node.run_for_seconds(4);
    assert!(!node.disk.contains_bytes(&generate_value(2, VALUE_BYTES)));
    assert_eq!(repair_values(&mut node).unwrap(), 1);
    assert_eq!(node.read_latest_value(&shard_id, "0"), Some(generate_value(0, VALUE_BYTES)));
}

#[test]
fn an_unreadable_segment_with_a_purged_value_blocks_no_other_compaction() {
    let (mut node, shard_id) = TestNode::with_shard(true);
    commit_values(&mut node, &shard_id, 0..3);
    node.run_for_seconds(3);
    commit_values(&mut node, &shard_id, 3..6);
    node.run_for_seconds(3);
    let segment = node.disk.list_files().unwrap().remove(0);
    let (file, mut bytes) = (node.disk.open_file(&segment.name).unwrap(), vec![0; segment.length as usize]);
    file.read_at(&mut bytes, 0).unwrap();
    // The release frees these values before the error, so their segment has the most garbage.
    node.commit(&shard_id, Vec::from(["0", "1"].map(|key| create_mutation(key, Operation::Purge))));
    while node.ledger.run_background_step(node.now) {}
    for offset in (0..segment.length).step_by(4096) {
        node.disk.add_bad_block(&segment.name, offset).unwrap();
    }
    node.commit(&shard_id, vec![create_mutation("4", Operation::Purge)]);
    node.run_for_seconds(10);
    let has_value = |node: &TestNode, seed| node.disk.contains_bytes(&generate_value(seed, VALUE_BYTES));
    assert_eq!([0, 4].map(|seed| has_value(&node, seed)), [true, false]);

    file.write_at(&bytes, 0).and_then(|()| file.sync()).unwrap();
    node.run_for_seconds(10);
    assert!(!has_value(&node, 0), "the compaction is not retried after the error");
    let expected = node.verify_contents();
    node.restart_after_power_loss();
    assert_eq!((node.verify_contents(), node.ledger.incarnation()), (expected, 0));
}

#[test]
fn an_unreadable_record_blocks_no_other_key_of_an_erased_shard() {
    let (mut node, shard_id, _, name, bytes) = create_unreadable_segment();
    node.ledger.erase_shard(&shard_id);
    node.run_for_seconds(10);
    let has_value = |node: &TestNode, seed| node.disk.contains_bytes(&generate_value(seed, VALUE_BYTES));
    assert_eq!([0, 3, 4, 5].map(|seed| has_value(&node, seed)), [true, false, false, false]);

    let file = node.disk.open_file(&name).unwrap();
    file.write_at(&bytes, 0).and_then(|()| file.sync()).unwrap();
    node.run_for_seconds(10);
    assert!(!(0..3).any(|seed| has_value(&node, seed)), "the erasure is not retried after the error");
    assert_eq!(node.ledger.get_statistics().queued_release_count, 0);
}
