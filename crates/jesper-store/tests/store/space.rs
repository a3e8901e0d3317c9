//! A store that is filled until `has_space` is false can still remove everything.

use std::sync::Arc;

use jesper_store::{Disk, Ledger, StoreConfig};
use jesper_types::{Operation, ShardId};

use crate::disks::VERSION_FRAMES;
use crate::harness::*;

const CAPACITY: u64 = 2_000_000;

fn format_long_name(index: u64) -> String {
    format!("{index:0>1000}")
}

/// Adds records until `has_space` is false, then deletes and purges them. Returns the highest `disk_bytes`.
fn fill_and_purge(node: &mut TestNode, shard_id: &ShardId) -> u64 {
    let (mut record_count, mut max_disk_bytes) = (0, 0);
    while node.ledger.has_space(2000) {
        node.commit(
            shard_id,
            vec![create_put(&format_long_name(record_count), generate_value(record_count, 16))],
        );
        node.flush();
        record_count += 1;
    }
    assert!(record_count > 200, "record_count is {record_count}");
    for operation in [Operation::Delete, Operation::Purge] {
        for index in 0..record_count {
            node.commit(shard_id, vec![create_mutation(&format_long_name(index), operation.clone())]);
            node.flush();
            assert_eq!(node.ledger.durable_position(), node.ledger.appended_position());
            max_disk_bytes = max_disk_bytes.max(node.ledger.disk_bytes());
        }
    }
    node.run_for_seconds(5);
    assert!((0..record_count).all(|index| !node.disk.contains_bytes(&generate_value(index, 16))));
    max_disk_bytes
}

#[test]
fn tombstones_and_checkpoints_fit_in_the_file_system() {
    let (mut node, shard_id) = TestNode::with_shard(true);
    node.disk.set_capacity(CAPACITY);
    fill_and_purge(&mut node, &shard_id);
}

#[test]
fn tombstones_and_checkpoints_fit_in_the_disk_limit() {
    let mut node = TestNode::new(0);
    let config = StoreConfig { disk_limit_bytes: CAPACITY, ..StoreConfig::for_simulation() };
    node.ledger = Ledger::open(Arc::new(node.disk.clone()), config).unwrap();
    let shard_id = node.create_shard(0, true);
    let max_disk_bytes = fill_and_purge(&mut node, &shard_id);
    assert!(max_disk_bytes <= CAPACITY, "max_disk_bytes is {max_disk_bytes}");
}

#[test]
fn background_steps_are_urgent_only_while_the_store_is_full() {
    for (disk_limit_bytes, is_full) in [(u64::MAX, false), (1, true)] {
        let mut node = TestNode::new(0);
        let config = StoreConfig { disk_limit_bytes, ..StoreConfig::for_simulation() };
        let value = generate_value(0, config.checkpoint_interval_bytes as usize);
        node.ledger = Ledger::open(Arc::new(node.disk.clone()), config).unwrap();
        let shard_id = node.create_shard(0, true);
        node.commit(&shard_id, vec![create_put("key", value)]);
        let log_batch = node.ledger.take_write_batch().unwrap();
        assert!(!log_batch.is_urgent);
        node.ledger.finish_write_batch(log_batch.execute()).unwrap();
        // The first call starts the checkpoint.
        let batch = (0..2).find_map(|_| node.ledger.take_background_batch()).unwrap();
        assert_eq!(batch.is_urgent, is_full);
    }
}

#[test]
fn the_reserve_works_if_freed_blocks_are_unavailable_and_leaves_no_purged_value() {
    for is_restarted in [false, true] {
        let (mut node, shard_id) = TestNode::with_shard(true);
        node.flush();
        // As on an ext4 file system in which root has taken its reserved blocks.
        node.disk.set_capacity(0);
        let value = generate_value(1, 10_000);
        node.commit(&shard_id, vec![create_put("key", value.clone())]);
        node.flush();
        assert_eq!(node.ledger.durable_position(), node.ledger.appended_position());
        if is_restarted {
            node.restart_after_power_loss();
        }
        assert_eq!(node.read_latest_value(&shard_id, "key").unwrap(), value);

        node.disk.set_capacity(u64::MAX);
        node.commit(&shard_id, vec![create_mutation("key", Operation::Purge)]);
        node.run_for_seconds(5);
        assert!(!node.disk.contains_bytes(&value[..16]));
    }
}

#[test]
fn a_crash_at_any_step_of_taking_the_reserve_keeps_the_durable_commits() {
    for (seed, operation_count) in (0..20).flat_map(|seed| (0..12).map(move |count| (seed, count))) {
        let mut node = TestNode::new(seed);
        let shard_id = node.create_shard(0, true);
        node.commit(&shard_id, vec![create_put("old", "one")]);
        node.flush();
        node.disk.set_capacity(0);
        node.disk.fail_after(operation_count);
        node.commit(&shard_id, vec![create_put("new", generate_value(1, 10_000))]);
        let is_durable =
            node.write_batch().is_ok() && node.ledger.durable_position() == node.ledger.appended_position();
        node.restart_after_power_loss();
        node.verify_contents();
        assert_eq!(node.read_latest_value(&shard_id, "old").unwrap(), "one");
        assert!(!is_durable || node.read_latest_value(&shard_id, "new").is_some());
        assert_eq!(node.ledger.incarnation(), 0);
    }
}

#[test]
fn an_exceeded_user_quota_counts_as_a_full_disk_until_it_is_raised() {
    let (mut node, shard_id) = TestNode::with_shard(true);
    node.disk.hide_capacity();
    node.disk.set_capacity(200_000);
    for index in 0.. {
        if !node.ledger.has_space(3000) {
            break;
        }
        node.commit(&shard_id, vec![create_put("key", generate_value(index, 3000))]);
        node.run_for_seconds(1);
        assert_eq!(node.ledger.durable_position(), node.ledger.appended_position());
    }
    node.run_for_seconds(3);
    assert!(!node.ledger.has_space(1) && node.ledger.has_reserve_space(3000));
    node.disk.set_capacity(u64::MAX);
    node.run_for_seconds(2);
    assert!(node.ledger.has_space(1 << 20) && node.disk.open_file("reserve").is_ok());
}

#[test]
fn an_upgraded_store_keeps_half_of_its_free_space_for_values() {
    for is_disk_limit in [false, true] {
        let (mut node, shard_id) = TestNode::with_shard(true);
        for index in 0..500 {
            node.commit(&shard_id, vec![create_put(&format_long_name(index), "1")]);
        }
        node.run_for_seconds(5);
        let (disk_bytes, file_bytes) = (node.ledger.disk_bytes(), node.disk.get_used_bytes());
        let open_with_free_bytes = |free_bytes: u64| {
            let mut config = StoreConfig::for_simulation();
            if is_disk_limit {
                config.disk_limit_bytes = disk_bytes + free_bytes;
            } else {
                node.disk.set_capacity(file_bytes + free_bytes);
            }
            Ledger::open(Arc::new(node.disk.clone()), config).unwrap()
        };
        assert!(!open_with_free_bytes(CAPACITY).has_space(1));

        let version_frame = hex::decode(VERSION_FRAMES[0]).unwrap();
        node.disk.open_file("identity").unwrap().write_at(&version_frame, 0).unwrap();
        for _ in 0..2 {
            let ledger = open_with_free_bytes(CAPACITY);
            assert!(ledger.has_space(CAPACITY / 8) && !ledger.has_space(CAPACITY * 3 / 4));
        }
        // A start with enough space sets all of it aside.
        assert!(open_with_free_bytes(10 * CAPACITY).has_space(CAPACITY));
        assert!(!open_with_free_bytes(CAPACITY).has_space(1));
    }
}

#[test]
fn a_store_that_restarts_past_its_disk_limit_accepts_a_shrinking_import() {
    let (mut node, shard_id) = TestNode::with_shard(true);
    for index in 0..100 {
        node.commit(&shard_id, vec![create_put("key", generate_value(index, 1000))]);
        node.flush();
    }
    let config = StoreConfig { disk_limit_bytes: 1000, ..StoreConfig::for_simulation() };
    node.ledger = Ledger::open(Arc::new(node.disk.clone()), config).unwrap();
    node.run_for_seconds(1);
    assert!(node.ledger.has_shrinking_import_space(1000) && !node.ledger.has_reserve_space(1000));
}

/// An open bug: the allowance of a shrinking import adds to that of the commits in flight.
#[test]
#[should_panic(expected = "exceeds the disk limit and the reserve")]
fn shrinking_import_stays_within_the_reserve() {
    let mut node = TestNode::new(0);
    let config = StoreConfig { disk_limit_bytes: 200_000, ..StoreConfig::for_simulation() };
    node.ledger = Ledger::open(Arc::new(node.disk.clone()), config).unwrap();
    let shard_id = node.create_shard(0, true);
    for index in 0.. {
        if !node.ledger.has_reserve_space(4000) {
            break;
        }
        node.commit(&shard_id, vec![create_put("key", generate_value(index, 3000))]);
        node.run_for_seconds(2);
    }
    assert!(
        !node.ledger.has_shrinking_import_space(8000),
        "an import of 8000 bytes exceeds the disk limit and the reserve"
    );
}

/// An open bug: an earlier format set no space aside for tombstones.
#[test]
#[should_panic(expected = "max_disk_bytes is")]
fn removals_from_an_upgraded_full_store_fit_in_the_disk_limit() {
    const RECORD_COUNT: u64 = 500;
    let (mut node, shard_id) = TestNode::with_shard(true);
    for index in 0..RECORD_COUNT {
        node.commit(&shard_id, vec![create_put(&format_long_name(index), "1")]);
    }
    node.run_for_seconds(5);
    let version_frame = hex::decode(VERSION_FRAMES[0]).unwrap();
    node.disk.open_file("identity").unwrap().write_at(&version_frame, 0).unwrap();
    let config = StoreConfig { disk_limit_bytes: node.ledger.disk_bytes(), ..StoreConfig::for_simulation() };
    let allowed_bytes = config.disk_limit_bytes + config.reserve_bytes;
    node.ledger = Ledger::open(Arc::new(node.disk.clone()), config).unwrap();
    let mut max_disk_bytes = 0;
    for index in 0..RECORD_COUNT {
        node.commit(&shard_id, vec![create_mutation(&format_long_name(index), Operation::Purge)]);
        node.flush();
        max_disk_bytes = max_disk_bytes.max(node.ledger.disk_bytes());
    }
    assert!(max_disk_bytes <= allowed_bytes, "max_disk_bytes is {max_disk_bytes}, above {allowed_bytes}");
}

#[test]
fn an_erased_shard_leaves_no_value_among_live_ones_after_a_restart() {
    let (mut node, shard_id) = TestNode::with_shard(true);
    let other_id = node.create_shard(1, true);
    for index in 0..20 {
        node.commit(&shard_id, vec![create_put(&format!("key-{}", index % 5), generate_value(index, 16))]);
        node.commit(&other_id, vec![create_put("key", generate_value(100 + index, 7000))]);
        node.flush();
    }
    node.ledger.erase_shard(&shard_id);
    node.write_batch().unwrap();
    node.restart_after_power_loss();
    node.run_for_seconds(5);
    assert_eq!(node.ledger.list_shards(), [other_id]);
    assert!((0..20).all(|index| !node.disk.contains_bytes(&generate_value(index, 16))));
    assert_eq!(node.read_latest_value(&other_id, "key").unwrap(), generate_value(119, 7000));
}

#[test]
fn a_replayed_erasure_covers_the_commits_after_the_checkpoint() {
    let ((mut node, shard_id), value) = (TestNode::with_shard(true), generate_value(0, 16));
    node.commit(&shard_id, vec![create_put("key", value.clone())]);
    node.ledger.erase_shard(&shard_id);
    node.create_shard(0, true);
    node.write_batch().unwrap();
    node.restart_after_power_loss();
    assert_eq!(node.ledger.get_summary(&shard_id).leaf_count, 0);
    node.run_for_seconds(5);
    assert!(!node.disk.contains_bytes(&value));
}

#[test]
fn an_erasure_leaves_other_shards_their_free_space_and_no_more() {
    for (key_count, value_bytes) in [(100, 10_000), (700, 10)] {
        let mut node = TestNode::new(0);
        let config = StoreConfig { disk_limit_bytes: CAPACITY, ..StoreConfig::for_simulation() };
        let open_ledger =
            |node: &TestNode| Ledger::open(Arc::new(node.disk.clone()), config.clone()).unwrap();
        node.ledger = open_ledger(&node);
        let shard_id = node.create_shard(0, true);
        for index in 0..key_count {
            node.commit(&shard_id, vec![create_put(&index.to_string(), vec![1; value_bytes])]);
            node.flush();
        }
        node.run_for_seconds(5);
        let measure_free_bytes =
            |node: &TestNode| (0..).step_by(1000).find(|bytes| !node.ledger.has_space(*bytes)).unwrap();
        let check_free_bytes = |node: &TestNode, expected: u64| {
            let actual = measure_free_bytes(node);
            assert!(
                actual.abs_diff(expected) < CAPACITY / 25,
                "expected about {expected} free bytes, got {actual}"
            );
        };
        let (free_bytes, successors) = (measure_free_bytes(&node), node.plan_split(&shard_id).unwrap());
        node.ledger.erase_shard(&shard_id);
        node.create_shard(0, true);
        while node.ledger.run_background_step(node.now) {}
        check_free_bytes(&node, free_bytes);
        node.run_for_seconds(5);
        node.ledger = open_ledger(&node);
        check_free_bytes(&node, free_bytes);
        assert!(node.ledger.has_shard_space(&shard_id, CAPACITY * 9 / 10));

        node.ledger.derive_successors(&shard_id, &successors);
        check_free_bytes(&node, free_bytes);
        let [first_id, second_id] = successors.map(|successor| successor.compute_id());
        assert!(node.ledger.has_shard_space(&first_id, CAPACITY * 9 / 10));
        node.ledger.release_reservation(&first_id);
        node.ledger.drop_shard(&second_id);
        node.flush();
        node.ledger = open_ledger(&node);
        check_free_bytes(&node, CAPACITY);
    }
}
