//! A store with parity files loses nothing to a damaged block in any of its files.

use std::sync::Arc;

use jesper_store::{Disk, Ledger, MemoryDisk, StoreConfig};
use jesper_types::{Operation, ShardId};

use crate::harness::*;

const BLOCK_BYTES: u64 = 4096;
const VALUE_BYTES: usize = 700;

/// Writes a checkpoint, packed and plain segments, a head block, an archive entry and events to replay.
pub fn populate_store(node: &mut TestNode) -> ShardId {
    let shard_id = node.create_shard(0, true);
    node.ledger.append_to_archive(b"first");
    for index in 0..270 {
        node.commit(&shard_id, vec![create_put(&index.to_string(), "value")]);
        node.flush();
    }
    node.run_for_seconds(3);
    for index in 0..5 {
        node.commit(&shard_id, vec![create_put("key", generate_value(index, VALUE_BYTES))]);
        node.ledger.put_metadata(b"promise", vec![index as u8]);
        node.flush();
    }
    let statistics = node.ledger.get_statistics();
    assert!(statistics.compaction_count > 0 && statistics.replay_bytes > BLOCK_BYTES);
    shard_id
}

fn overwrite_block(disk: &MemoryDisk, name: &str, offsets: std::ops::Range<u64>, byte: u8) {
    let (file, length) = (disk.open_file(name).unwrap(), BLOCK_BYTES.min(offsets.end - offsets.start));
    file.write_at(&vec![byte; length as usize], offsets.start).and_then(|()| file.sync()).unwrap();
}

#[test]
fn a_corrupt_zeroed_or_unreadable_block_loses_nothing() {
    let mut original = TestNode::with_parity(1);
    populate_store(&mut original);
    let (expected, files) = (original.verify_contents(), original.disk.list_files().unwrap());
    let last_name = &files.iter().rfind(|file| file.name.ends_with(".segment")).unwrap().name;
    let end_offset = original.ledger.durable_position() - u64::from_str_radix(&last_name[..16], 16).unwrap();
    for file in &files {
        for offset in (0..file.length).step_by(1500) {
            for byte in [Some(0x55), Some(0), None] {
                println!("{byte:?} at offset {offset} of {file:?}; {last_name} ends at {end_offset}");
                let disk = original.disk.copy_disk();
                match byte {
                    Some(byte) => overwrite_block(&disk, &file.name, offset..file.length, byte),
                    None => disk.add_bad_block(&file.name, offset).unwrap(),
                }
                let mut node = TestNode::open(disk).unwrap();
                for _ in 0..2 {
                    assert!(node.verify_contents() == expected);
                    assert_eq!(node.ledger.get_metadata(b"promise"), Some(&[4][..]));
                    node.ledger.run_background_step(0);
                    node.restart_after_power_loss();
                }
                // A later batch may have followed the last sync marker.
                let reaches_end = file.name == *last_name && offset + BLOCK_BYTES > end_offset;
                assert!(node.ledger.incarnation() == 0 || reaches_end);
            }
        }
    }
}

#[test]
fn a_compaction_repairs_the_entries_that_it_copies() {
    let mut original = TestNode::with_parity(1);
    let shard_id = original.create_shard(0, true);
    original.commit(&shard_id, vec![create_put("key", "value")]);
    // Only a restart reads archive entries. The longest one spans several steps of the compaction.
    let expected = [5000, 100, 15_000, 300, 5000].map(|length| generate_value(length as u64, length));
    expected.iter().for_each(|entry| original.ledger.append_to_archive(entry));
    original.flush();
    let name = "0000000000000000.segment";
    for offset in (BLOCK_BYTES..20_000).step_by(1500) {
        for byte in [Some(0x55), Some(0), None] {
            let mut node = TestNode::open(original.disk.copy_disk()).unwrap();
            match byte {
                Some(byte) => overwrite_block(&node.disk, name, offset..u64::MAX, byte),
                None => node.disk.add_bad_block(name, offset).unwrap(),
            }
            node.commit(&shard_id, vec![create_mutation("key", Operation::Purge)]);
            node.run_for_seconds(3);
            assert!(node.disk.open_file(name).is_err(), "{name} is not compacted");
            node.restart_after_power_loss();
            let entries = Vec::from_iter(node.ledger.read_archive().map(Result::unwrap));
            assert!(entries == expected, "{byte:?} at offset {offset}");
        }
    }
}

#[test]
fn a_start_adds_the_missing_parity_of_the_checkpoint_and_the_replayed_log() {
    let mut node = TestNode::new(1);
    populate_store(&mut node);
    let expected = node.verify_contents();
    node.disk.allow_parity_files();
    node.restart_after_power_loss();
    overwrite_block(&node.disk, "checkpoint", 100..612, 0x55);
    assert!(node.disk.overwrite_bytes(&generate_value(1, VALUE_BYTES), 2 * VALUE_BYTES));
    let mut node = TestNode::open(node.disk).unwrap();
    assert!(node.verify_contents() == expected && node.ledger.incarnation() == 0);
}

#[test]
fn a_purge_removes_the_value_from_the_parity_files() {
    let (mut node, value) = (TestNode::with_parity(1), generate_value(0, VALUE_BYTES));
    let shard_id = node.create_shard(0, true);
    node.commit(&shard_id, vec![create_put("key", value.clone())]);
    node.flush();
    let parity_only = node.disk.copy_disk();
    parity_only.remove_file("0000000000000000.segment").unwrap();
    assert!(parity_only.contains_bytes(&value));
    node.commit(&shard_id, vec![create_mutation("key", Operation::Purge)]);
    node.run_for_seconds(3);
    assert!(!node.disk.contains_bytes(&value));
}

#[test]
fn a_rebuilt_sync_marker_after_unrepaired_blocks_costs_only_the_tail() {
    for byte in [0, 0x55] {
        let (disk, config) =
            (MemoryDisk::new(0), StoreConfig { segment_bytes: 1 << 20, ..StoreConfig::for_simulation() });
        disk.allow_parity_files();
        let mut node = TestNode::new(0);
        node.ledger = Ledger::format(Arc::new(disk.clone()), config.clone(), 0).unwrap();
        node.ledger.put_metadata(b"first", vec![1]);
        while node.ledger.durable_position() < 3 * BLOCK_BYTES + 1000 {
            node.ledger.put_metadata(b"later", vec![2; 200]);
            node.write_batch().unwrap();
        }
        // Parity rebuilds only block 2, because blocks 1 and 3 share a column.
        for index in 1..4 {
            overwrite_block(&disk, "0000000000000000.segment", index * BLOCK_BYTES..4 * BLOCK_BYTES, byte);
        }
        let ledger = Ledger::open(Arc::new(disk), config).unwrap();
        assert_eq!(ledger.get_metadata(b"first"), Some(&[1][..]));
        assert!(byte == 0 || ledger.incarnation() > 0);
    }
}

#[test]
fn parity_covers_a_lost_value_after_its_repair() {
    let ((mut source, shard_id), value) = (TestNode::with_shard(true), generate_value(0, VALUE_BYTES));
    source.commit(&shard_id, vec![create_put("key", value.clone())]);
    source.flush();
    assert!(source.disk.overwrite_bytes(&value, 8));
    let target = source.ledger.get_shard(&shard_id).unwrap().settled().unwrap().clone();
    let (mut export, mut node) = (source.ledger.begin_export(&shard_id, 0, true), TestNode::with_parity(1));
    export.allow_lost_values(u64::MAX);
    node.create_shard(0, true);
    node.import(&shard_id, &target, &[]).unwrap();
    node.ledger.allow_lost_values(&shard_id, u64::MAX);
    while !node.ledger.import_page(&shard_id, source.ledger.export_page(&mut export).unwrap()).unwrap() {}
    node.flush();
    let (_, header) = source.ledger.take_corrupt_values().remove(0);
    assert!(node.ledger.repair_value(&shard_id, &header, &value) && node.disk.overwrite_bytes(&value, 8));
    assert!(
        node.read_latest_value(&shard_id, "key") == Some(value),
        "parity does not cover the restored value"
    );
}

/// An open bug: journal/bugs/upgrade-parity-exceeds-disk-limit.md.
#[test]
#[should_panic(expected = "the added parity exceeds disk_limit_bytes")]
fn the_parity_that_a_start_adds_fits_in_the_disk_limit() {
    let mut node = TestNode::new(0);
    node.ledger.append_to_archive(&generate_value(0, 1 << 20));
    node.write_batch().unwrap();
    node.restart_after_power_loss();
    let disk_limit_bytes = node.ledger.disk_bytes();
    let config = StoreConfig { disk_limit_bytes, ..StoreConfig::for_simulation() };
    let measure_disk_bytes =
        || Ledger::open(Arc::new(node.disk.clone()), config.clone()).unwrap().disk_bytes();
    assert!(measure_disk_bytes() <= disk_limit_bytes);
    node.disk.allow_parity_files();
    assert!(measure_disk_bytes() <= disk_limit_bytes, "the added parity exceeds disk_limit_bytes");
}

/// Returns a node whose last two batches each end with a promise in the second block of its only segment.
fn create_two_promises() -> TestNode {
    let mut node = TestNode::with_parity(1);
    node.ledger.put_metadata(b"padding", vec![1; BLOCK_BYTES as usize]);
    for promise in [1, 2] {
        node.ledger.put_metadata(b"promise", vec![promise]);
        node.flush();
    }
    node
}

#[test]
fn a_damaged_last_block_after_a_clean_stop_keeps_the_incarnation() {
    let mut original = create_two_promises();
    let (name, end_offset) = ("0000000000000000.segment", original.ledger.durable_position());
    original.ledger.close_log().unwrap();
    original.disk.open_file(name).unwrap().sync().unwrap();
    let length = original.disk.list_files().unwrap().remove(0).length;
    for offset in [BLOCK_BYTES, end_offset - 1, end_offset] {
        for (is_unreadable, operation_count) in (0..24).flat_map(|count| [(false, count), (true, count)]) {
            let disk = original.disk.copy_disk();
            match is_unreadable {
                true => disk.add_bad_block(name, offset).unwrap(),
                false => overwrite_block(&disk, name, offset..length, 0x55),
            }
            // A power loss interrupts the first recovery.
            disk.fail_after(operation_count);
            drop(TestNode::open(disk.clone()));
            disk.crash();
            let ledger = TestNode::open(disk).unwrap().ledger;
            assert_eq!(
                (ledger.get_metadata(b"promise"), ledger.incarnation()),
                (Some(&[2][..]), 0),
                "offset {offset}, is_unreadable {is_unreadable}, operation_count {operation_count}"
            );
        }
    }
}

/// A power loss drops the updates of the unsynced files, so only the damaged bytes show the second batch.
#[test]
fn damage_that_hides_a_synced_batch_changes_the_incarnation() {
    let mut node = TestNode::with_parity(1);
    let name = "0000000000000000.segment";
    node.ledger.put_metadata(b"promise", vec![1]);
    node.flush();
    node.ledger.close_log().unwrap();
    let (earlier, start_offset) = (node.disk.copy_disk(), node.ledger.durable_position());
    let mut node = TestNode::open(node.disk).unwrap();
    node.ledger.put_metadata(b"promise", vec![2]);
    node.flush();
    let length = node.disk.list_files().unwrap().remove(0).length;
    let mut bytes = vec![0; length as usize];
    node.disk.open_file(name).unwrap().read_at(&mut bytes, 0).unwrap();
    bytes[node.ledger.durable_position() as usize..].fill(0);
    for end_offset in start_offset + 2..=node.ledger.durable_position() {
        for has_zeros_after_damage in [false, true] {
            let disk = earlier.copy_disk();
            disk.open_file(name).unwrap().write_at(&bytes, 0).unwrap();
            if has_zeros_after_damage {
                overwrite_block(&disk, name, end_offset..length, 0);
            }
            overwrite_block(&disk, name, start_offset..end_offset, 0x55);
            let incarnation = TestNode::open(disk).unwrap().ledger.incarnation();
            assert_ne!(
                incarnation, 0,
                "end_offset {end_offset}, has_zeros_after_damage {has_zeros_after_damage}"
            );
        }
    }
}

/// Recovery truncates the segment, which must not make a second recovery take the crash for a clean stop.
#[test]
fn a_damaged_sync_marker_after_a_crash_changes_the_incarnation_also_if_recovery_is_interrupted() {
    let mut original = TestNode::with_parity(1);
    let (name, config) = ("0000000000000000.segment", StoreConfig::default());
    original.ledger = Ledger::format(Arc::new(original.disk.clone()), config, 0).unwrap();
    original.ledger.put_metadata(b"promise", vec![1]);
    original.flush();
    let end_offset = original.ledger.durable_position();
    overwrite_block(&original.disk, name, end_offset..end_offset + 10, 0x55);
    original.disk.open_file(name).unwrap().sync().unwrap();
    for operation_count in 0..40 {
        let disk = original.disk.copy_disk();
        disk.fail_after(operation_count);
        drop(TestNode::open(disk.clone()));
        disk.crash();
        let ledger = TestNode::open(disk).unwrap().ledger;
        assert_eq!(ledger.get_metadata(b"promise"), Some(&[1][..]));
        assert_ne!(ledger.incarnation(), 0, "operation_count {operation_count}");
    }
}

#[test]
fn closing_the_log_keeps_a_batch_in_flight() {
    let mut node = create_two_promises();
    node.ledger.put_metadata(b"promise", vec![3]);
    let _result = node.ledger.take_write_batch().unwrap().execute();
    node.ledger.close_log().unwrap();
    assert_eq!(TestNode::open(node.disk).unwrap().ledger.get_metadata(b"promise"), Some(&[3][..]));
}
