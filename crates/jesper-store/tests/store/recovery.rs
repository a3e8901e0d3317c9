//! Damage, corrupt values, full disks and failed syncs.

use std::sync::Arc;

use jesper_store::{Disk, Ledger, MemoryDisk, ReadError, StoreConfig, StoreError};

use crate::harness::*;
use crate::quarantine::read_files;

/// Returns a node with a checkpoint, packed and plain segments, and events to replay.
pub fn create_populated_node() -> TestNode {
    let (mut node, shard_id) = TestNode::with_shard(true);
    node.ledger.append_to_archive(b"first");
    for index in 0..8 {
        node.commit(&shard_id, vec![create_put(&(index % 3).to_string(), generate_value(index, 40))]);
        node.run_for_seconds(u64::from(index == 4));
    }
    node.ledger.put_metadata(b"promise", vec![1]);
    node.flush();
    assert!(node.ledger.get_statistics().compaction_count > 0);
    node
}

pub fn flip_bit(disk: &MemoryDisk, file_name: &str, offset: u64) {
    let (file, mut byte) = (disk.open_file(file_name).unwrap(), [0]);
    file.read_at(&mut byte, offset).unwrap();
    file.write_at(&[byte[0] ^ 1 << (offset % 8)], offset).unwrap();
}

#[test]
fn no_flipped_bit_changes_the_state_unnoticed() {
    let mut original = create_populated_node();
    let expected = original.verify_contents();
    let (mut damage_count, mut corrupt_value_count) = (0, 0);
    for file in original.disk.list_files().unwrap().iter().filter(|file| file.name != "reserve") {
        for offset in 0..file.length {
            let disk = original.disk.copy_disk();
            flip_bit(&disk, &file.name, offset);
            let scrubbed = TestNode::open(disk.clone()).and_then(|mut node| {
                (0..4).for_each(|second| _ = node.ledger.run_background_step(second * 1_000_000));
                node.write_batch().map(|_| node)
            });
            let Ok(mut node) = scrubbed else {
                assert!(matches!(TestNode::open(disk), Err(StoreError::Damaged(_))));
                damage_count += 1;
                continue;
            };
            assert_eq!(node.ledger.get_metadata(b"promise"), Some(&[1][..]), "{} at {offset}", file.name);
            assert!(node.ledger.read_archive().map(Result::unwrap).eq(["first"]));
            for (shard_id, header) in node.ledger.take_corrupt_values() {
                assert!(!node.ledger.repair_value(&shard_id, &header, &generate_value(99, 40)));
                assert!(node.ledger.repair_value(
                    &shard_id,
                    &header,
                    &generate_value(header.counter.commit.sequence, 40)
                ));
                corrupt_value_count += 1;
            }
            assert_eq!(node.verify_contents(), expected, "{} at {offset}", file.name);
        }
    }
    assert!(damage_count > 0);
    assert!(corrupt_value_count >= 8 * 40, "a corrupt value alone is never damage");
}

#[test]
fn a_flipped_bit_is_repaired_in_a_synced_batch_whose_marker_was_lost() {
    let (mut original, shard_id) = TestNode::with_shard(true);
    original.append(&shard_id, vec![create_put("a", vec![0; 1200]), create_put("b", "two")]).unwrap();
    original.flush();
    let (expected, end_offset) = (original.verify_contents(), original.ledger.durable_position());
    let file_name = "0000000000000000.segment";
    original.disk.open_file(file_name).unwrap().write_at(&[0; 100], end_offset).unwrap();
    for offset in 0..end_offset {
        let disk = original.disk.copy_disk();
        flip_bit(&disk, file_name, offset);
        let mut node = TestNode::open(disk).unwrap();
        node.restart_after_power_loss();
        assert_eq!(node.verify_contents(), expected, "offset {offset}");
    }
}

#[test]
fn other_damage_in_a_synced_batch_whose_marker_was_lost_changes_the_incarnation_once() {
    let (mut original, shard_id) = TestNode::with_shard(true);
    original.flush();
    let (earlier, start_offset) = (original.verify_contents(), original.ledger.durable_position());
    original
        .append(&shard_id, vec![create_put("a", generate_value(1, 1200)), create_put("b", "two")])
        .unwrap();
    original.flush();
    let (file_name, end_offset) = ("0000000000000000.segment", original.ledger.durable_position());
    original.disk.open_file(file_name).unwrap().write_at(&[0; 100], end_offset).unwrap();
    let complete = original.verify_contents();
    for offset in start_offset..end_offset - 1 {
        let disk = original.disk.copy_disk();
        (offset..offset + 2).for_each(|offset| flip_bit(&disk, file_name, offset));
        // A crash interrupts the first recovery.
        disk.open_file(file_name).unwrap().sync().unwrap();
        disk.fail_after(offset % 14);
        drop(TestNode::open(disk.clone()));
        disk.crash();
        let mut node = TestNode::open(disk).unwrap();
        let incarnation = node.ledger.incarnation();
        node.restart_after_power_loss();
        assert_eq!(node.ledger.incarnation(), incarnation, "offset {offset}");
        // One flipped bit in each of two entries is repaired.
        let expected = if incarnation == 0 { &complete } else { &earlier };
        assert_eq!(node.verify_contents(), *expected, "offset {offset}");
    }
}

#[test]
fn a_page_reader_handles_uneven_sizes_and_refuses_a_corrupt_value() {
    let (mut node, shard_id) = TestNode::with_shard(true);
    let values = Vec::from_iter(
        (0..).zip([900, 900, 5000, 0, 20, 30_000, 20]).map(|(seed, size)| generate_value(seed, size)),
    );
    let names = Vec::from_iter((0..values.len()).map(|index| index.to_string().repeat(1 + index % 3 * 400)));
    node.commit(
        &shard_id,
        names.iter().zip(&values).map(|(name, value)| create_put(name, value.clone())).collect(),
    );
    let expected = node.verify_contents();
    node.flush();
    assert_eq!(node.verify_contents(), expected);

    assert!(node.disk.corrupt_bytes(&values[0]));
    let location = node.ledger.find_record(&shard_id, &create_key("0")).unwrap().unwrap().location();
    assert!(matches!(
        node.ledger.create_page_reader(1).read_with_value(location),
        Err(ReadError::ValueUnavailable)
    ));
}

#[test]
fn a_missing_checkpoint_or_old_segment_is_damage() {
    let original = create_populated_node();
    for suffix in ["checkpoint", ".packed"] {
        let disk = original.disk.copy_disk();
        let file = disk.list_files().unwrap().into_iter().find(|file| file.name.ends_with(suffix)).unwrap();
        disk.remove_file(&file.name).unwrap();
        assert!(matches!(TestNode::open(disk.clone()), Err(StoreError::Damaged(_))), "{}", file.name);
        let ledger = Ledger::format(Arc::new(disk), StoreConfig::for_simulation(), 9).unwrap();
        assert_eq!((ledger.incarnation(), ledger.list_shards()), (9, Vec::new()));
    }
}

#[test]
fn a_store_without_its_last_segment_keeps_the_earlier_entries() {
    let mut node = create_populated_node();
    let segment_bytes = StoreConfig::for_simulation().segment_bytes as usize;
    for byte_count in [segment_bytes, 1] {
        node.ledger.put_metadata(b"padding", vec![1; byte_count]);
        node.flush();
    }
    node.ledger.put_metadata(b"last", vec![1]);
    node.flush();
    let disk = node.disk.copy_disk();
    let segment = disk.list_files().unwrap().into_iter().rfind(|file| file.name.ends_with(".segment"));
    disk.remove_file(&segment.unwrap().name).unwrap();
    let ledger = TestNode::open(disk).unwrap().ledger;
    assert_eq!((ledger.get_metadata(b"last"), ledger.get_metadata(b"promise")), (None, Some(&[1][..])));
}

#[test]
fn a_log_that_is_truncated_at_a_batch_boundary_keeps_the_earlier_entries() {
    let mut node = create_populated_node();
    node.ledger.put_metadata(b"padding", vec![1; StoreConfig::for_simulation().segment_bytes as usize]);
    node.flush();
    node.ledger.put_metadata(b"first", vec![1]);
    node.flush();
    let boundary = node.ledger.durable_position();
    node.ledger.put_metadata(b"last", vec![1]);
    node.flush();
    let disk = node.disk.copy_disk();
    let segment =
        disk.list_files().unwrap().into_iter().rfind(|file| file.name.ends_with(".segment")).unwrap();
    let start = u64::from_str_radix(segment.name.trim_end_matches(".segment"), 16).unwrap();
    assert!(start < boundary);
    disk.open_file(&segment.name).unwrap().truncate(boundary - start).unwrap();
    let ledger = TestNode::open(disk).unwrap().ledger;
    assert_eq!((ledger.get_metadata(b"last"), ledger.get_metadata(b"first")), (None, Some(&[1][..])));
}

#[test]
fn metadata_the_archive_and_the_incarnation_survive_replay_and_checkpoints() {
    for run_seconds in [0, 2] {
        let mut node = create_populated_node();
        ["a/2", "a/1", "a/3", "b"].iter().for_each(|key| node.ledger.put_metadata(key.as_bytes(), vec![7]));
        node.ledger.delete_metadata(b"a/3");
        node.ledger.append_to_archive(b"second");
        let incarnation = node.ledger.raise_incarnation(1 << 40);
        assert!(incarnation > 1 << 40);
        node.flush();
        node.run_for_seconds(run_seconds);
        node.restart_after_power_loss();
        assert_eq!(
            node.ledger.list_metadata(b"a/"),
            [(b"a/1".to_vec(), vec![7]), (b"a/2".to_vec(), vec![7])]
        );
        assert!(node.ledger.read_archive().map(Result::unwrap).eq(["first", "second"]));
        assert_eq!(node.ledger.incarnation(), incarnation);
    }
}

#[test]
fn a_full_disk_serves_reads_and_resumes_when_space_returns() {
    let (mut node, shard_id) = TestNode::with_shard(true);
    node.commit(&shard_id, vec![create_put("old", "one")]);
    node.flush();
    node.disk.set_capacity(node.disk.get_used_bytes() + 100);
    node.commit(&shard_id, vec![create_put("new", generate_value(1, 50_000))]);
    node.run_for_seconds(3);
    assert!(!node.ledger.has_space(1));
    assert!(node.ledger.durable_position() < node.ledger.appended_position());
    assert_eq!(node.read_latest_value(&shard_id, "old").unwrap(), "one");
    let full_copy = node.disk.copy_disk();
    full_copy.set_capacity(0);
    assert_eq!(TestNode::open(full_copy).unwrap().read_latest_value(&shard_id, "old").unwrap(), "one");

    node.disk.set_capacity(u64::MAX);
    node.run_for_seconds(2);
    assert!(node.ledger.has_space(1 << 20));
    node.restart_after_power_loss();
    assert_eq!(node.read_latest_value(&shard_id, "new").unwrap(), generate_value(1, 50_000));
}

#[test]
fn the_reserve_makes_commits_durable_on_a_full_disk_and_is_renewed() {
    let (mut node, shard_id) = TestNode::with_shard(true);
    for _ in 0..2 {
        node.disk.set_capacity(u64::MAX);
        node.run_for_seconds(2);
        node.commit(&shard_id, Vec::new());
        node.flush();
        for index in 0..4 {
            // Another process takes all free space again.
            node.disk.set_capacity(node.disk.get_used_bytes());
            assert!(node.ledger.has_reserve_space(3000));
            node.commit(&shard_id, vec![create_put("key", generate_value(index, 3000))]);
            node.flush();
            assert_eq!(node.ledger.durable_position(), node.ledger.appended_position());
        }
        assert!(!node.ledger.has_space(1) && !node.ledger.has_reserve_space(10_000));
    }
}

#[test]
fn the_reserve_directly_follows_the_entries_after_a_failed_allocation() {
    let mut node = TestNode::new(0);
    // The second batch leaves no room for the zeros after it, and the third one needs the reserve.
    for (free_bytes, value_bytes) in [(1 << 20, 10), (500, 4200), (0, 3000), (0, 3000)] {
        node.disk.set_capacity(node.disk.get_used_bytes() + free_bytes);
        for _ in 0..value_bytes / 60 + 1 {
            node.ledger.put_metadata(b"key", vec![1; 6]);
            node.flush();
        }
        assert_eq!(node.ledger.durable_position(), node.ledger.appended_position());
    }
    assert!(node.disk.open_file("reserve").is_err(), "the reserve was not needed");
}

#[test]
fn the_disk_limit_bounds_has_space() {
    let config = StoreConfig { disk_limit_bytes: 10_000, ..StoreConfig::for_simulation() };
    let mut ledger = Ledger::format(Arc::new(MemoryDisk::new(0)), config, 0).unwrap();
    assert!(ledger.has_space(10_000) && !ledger.has_space(10_001));
    ledger.put_metadata(b"key", vec![0; 6000]);
    assert!(ledger.has_space(3000) && !ledger.has_space(4000));
    assert!(ledger.has_reserve_space(20_000) && !ledger.has_reserve_space(21_000));
}

#[test]
fn a_failed_sync_is_fatal() {
    let mut node = create_populated_node();
    let position = node.ledger.durable_position();
    node.ledger.put_metadata(b"key", vec![1; 1000]);
    node.disk.fail_after(1);
    assert!(node.write_batch().unwrap_err().to_string().contains("fsync failed"));
    assert!(node.ledger.take_write_batch().is_none());
    assert_eq!(node.ledger.durable_position(), position);
}

#[test]
fn entries_recovered_after_a_failed_sync_survive_a_power_loss() {
    let mut node = create_populated_node();
    let value = generate_value(1, 3000).to_vec();
    node.ledger.put_metadata(b"key", value.clone());
    node.disk.fail_next_sync();
    node.write_batch().unwrap_err();

    let mut node = TestNode::open(node.disk).unwrap();
    assert_eq!(node.ledger.get_metadata(b"key"), Some(&value[..]));
    assert_eq!(node.ledger.durable_position(), node.ledger.appended_position());
    node.restart_after_power_loss();
    assert_eq!(node.ledger.get_metadata(b"key"), Some(&value[..]));
}

#[test]
fn an_entry_with_a_zeroed_sector_counts_as_a_torn_write() {
    let mut node = create_populated_node();
    node.ledger.put_metadata(b"last", vec![0x5a; 2000]);
    node.disk.fail_after(1);
    node.write_batch().unwrap_err();
    let disk = node.disk.copy_disk();
    let name = disk.list_files().unwrap().into_iter().rfind(|file| file.name.ends_with(".segment")).unwrap();
    let (file, mut bytes) = (disk.open_file(&name.name).unwrap(), vec![0; name.length as usize]);
    file.read_at(&mut bytes, 0).unwrap();
    let value_offset = bytes.windows(2000).position(|window| window == [0x5a; 2000]).unwrap();
    file.write_at(&[0; 512], value_offset.next_multiple_of(512) as u64).unwrap();

    let recovered = TestNode::open(disk).unwrap();
    assert_eq!(recovered.ledger.get_metadata(b"last"), None);
    assert_eq!(recovered.ledger.incarnation(), node.ledger.incarnation());
}

#[test]
fn intact_entries_after_a_torn_one_are_removed() {
    let mut node = create_populated_node();
    let [torn, intact] = [1, 2].map(|seed| generate_value(100 + seed, 1000).to_vec());
    node.ledger.put_metadata(b"torn", torn.clone());
    node.ledger.put_metadata(b"intact", intact.clone());
    node.disk.fail_after(1);
    node.write_batch().unwrap_err();
    let disk = node.disk.copy_disk();
    assert!(torn.chunks(500).all(|half| disk.corrupt_bytes(half)) && disk.contains_bytes(&intact));

    let recovered = TestNode::open(disk).unwrap();
    assert_eq!(recovered.ledger.list_metadata(b""), [(b"promise".to_vec(), vec![1])]);
    assert!(!recovered.disk.contains_bytes(&intact));
    let quarantined = read_files(&recovered.disk, "quarantine/1");
    assert!(quarantined.values().any(|bytes| bytes.windows(intact.len()).any(|window| window == intact)));
}
