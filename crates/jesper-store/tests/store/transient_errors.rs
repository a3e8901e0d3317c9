//! An `EIO` that ends fails only the operations that meet it. It never counts as damage, and changes no intact byte.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use jesper_store::{Disk, MemoryDisk, StoreError};
use jesper_types::{Operation, ShardId, hash_value};

use crate::corrupt_records::repair_link;
use crate::failing_disk::{Call, FailingDisk};
use crate::harness::*;
use crate::parity::populate_store;
use crate::quarantine::read_files;

const FIRST_SEGMENT: &str = "0000000000000000.segment";
const VALUE_BYTES: usize = 3000;
/// The numbers of consecutive calls that fail.
const BURST_LENGTHS: [usize; 5] = [1, 2, 4, 9, usize::MAX];

/// Runs `check` on a copy of `original` for each call and burst length. `check` gets the function that starts the count.
fn check_each_burst(original: &MemoryDisk, check: impl Fn(&FailingDisk, &dyn Fn())) {
    for burst_length in BURST_LENGTHS {
        for first_index in 0.. {
            println!("{burst_length} calls fail from index {first_index}");
            let (disk, call_count) = (FailingDisk::from_copy(original), Arc::new(AtomicUsize::new(0)));
            let failed_indexes = first_index..burst_length.saturating_add(first_index);
            check(&disk, &|| {
                let (call_count, failed_indexes) = (call_count.clone(), failed_indexes.clone());
                disk.fail_calls(move |_, _| failed_indexes.contains(&call_count.fetch_add(1, Relaxed)));
            });
            if call_count.load(Relaxed) <= first_index {
                assert!(first_index > 0, "no call was counted");
                break;
            }
        }
    }
}

/// Runs the background work until an error stops the node.
fn run_until_error(node: &mut TestNode, seconds: u64) -> Result<(), StoreError> {
    for _ in 0..seconds * 10 {
        node.now += 100_000;
        while node.ledger.run_background_step(node.now) {}
        while node.write_batch()? {}
    }
    Ok(())
}

fn assert_no_damage<T>(result: &Result<T, StoreError>) {
    let error = result.as_ref().err();
    assert!(matches!(error, None | Some(StoreError::Io(_))), "{error:?}");
}

/// Returns a store whose first segment has the values of the keys `0` to `3`, and is not replayed.
fn create_store() -> (TestNode, ShardId) {
    let mut node = TestNode::with_parity(1);
    let shard_id = node.create_shard(0, true);
    for seeds in [0..4, 4..8] {
        let puts = seeds.map(|seed| create_put(&seed.to_string(), generate_value(seed, VALUE_BYTES)));
        node.commit(&shard_id, puts.collect());
        node.run_for_seconds(3);
    }
    (node, shard_id)
}

/// Returns the name of the file with the value of key `0`.
fn find_first_file(disk: &MemoryDisk) -> String {
    disk.list_files().unwrap().remove(0).name
}

fn corrupt_value(node: &TestNode, seed: u64) {
    let disk = node.disk.copy_disk();
    let (name, value) = (find_first_file(&disk), generate_value(seed, VALUE_BYTES));
    let bytes = read_files(&disk, "").remove(&name).unwrap();
    let offset = bytes.windows(value.len()).position(|window| window == value).unwrap();
    node.disk.open_file(&name).unwrap().write_at(&[0x55; 200], offset as u64).unwrap();
}

#[test]
fn errors_of_any_calls_of_a_start_discard_nothing() {
    let mut original = TestNode::with_parity(1);
    populate_store(&mut original);
    let expected = original.verify_contents();
    check_each_burst(&original.disk, |disk, start_failures| {
        start_failures();
        let result = disk.open_node();
        assert_no_damage(&result);
        disk.end_failures();
        let mut node = disk.open_node().unwrap();
        assert_eq!((node.ledger.incarnation(), node.ledger.list_quarantined_data().len()), (0, 0));
        assert!(node.verify_contents() == expected);
    });
}

#[test]
fn errors_of_any_calls_of_a_purge_only_delay_its_erasure() {
    let (mut original, shard_id) = create_store();
    original.commit(&shard_id, vec![create_put("0", "second")]);
    original.run_for_seconds(3);
    original.commit(&shard_id, vec![create_mutation("0", Operation::Purge)]);
    original.ledger.run_background_step(original.now + 1_000_000);
    let result = original.ledger.take_write_batch().unwrap().execute();
    original.ledger.finish_write_batch(result).unwrap();
    let (expected, value) = (original.verify_contents(), generate_value(0, VALUE_BYTES));
    assert!(original.disk.contains_bytes(&value));
    check_each_burst(&original.disk, |disk, start_failures| {
        let mut node = disk.open_node().unwrap();
        start_failures();
        let result = run_until_error(&mut node, 2);
        assert_no_damage(&result);
        disk.end_failures();
        if result.is_err() {
            node = disk.open_node().unwrap();
        }
        node.run_for_seconds(8);
        assert!(!node.disk.contains_bytes(&value), "the purged value is still stored");
        assert_eq!(node.ledger.get_statistics().failed_record_read_count, 0);
        node.restart_after_power_loss();
        assert!(node.ledger.incarnation() == 0 && node.verify_contents() == expected);
    });
}

#[test]
fn a_purge_erases_the_value_in_a_segment_that_did_not_open() {
    let (mut original, shard_id) = create_store();
    original.commit(&shard_id, vec![create_put("0", "second")]);
    original.commit(&shard_id, vec![create_mutation("7", Operation::Purge)]);
    original.run_for_seconds(3);
    let (disk, name) = (FailingDisk::from_copy(&original.disk), find_first_file(&original.disk));
    let (mut node, value) = (disk.open_node().unwrap(), generate_value(0, VALUE_BYTES));
    disk.fail_calls(move |call, other| call == Call::Open && other == name);
    node.commit(&shard_id, vec![create_mutation("0", Operation::Purge)]);
    node.run_for_seconds(7);
    assert!(node.disk.contains_bytes(&value) && node.ledger.get_statistics().read_error_count > 0);
    assert_eq!(node.ledger.select_damaged_link(), None);
    disk.end_failures();
    node.run_for_seconds(7);
    assert!(!node.disk.contains_bytes(&value), "the purged value is still stored");
}

#[test]
fn preallocated_space_does_not_confirm_the_errors_of_an_unreachable_device() {
    let mut original = TestNode::with_parity(1);
    let shard_id = original.create_shard(0, true);
    original.commit(&shard_id, vec![create_put("key", "value")]);
    original.ledger.run_background_step(0);
    original.flush();
    let disk = FailingDisk::from_copy(&original.disk);
    let mut node = disk.open_node().unwrap();
    node.disk.open_file(FIRST_SEGMENT).unwrap().preallocate(0..1 << 20).unwrap();
    let (expected, header) = (
        read_files(&node.disk, ""),
        node.ledger.find_header(&shard_id, &create_key("key")).unwrap().unwrap(),
    );
    // Writes succeed, because they only reach the page cache.
    disk.fail_calls(|call, _| call == Call::Read);
    assert!(node.ledger.find_record(&shard_id, &header.key).is_err());
    assert!(!repair_link(&mut node, &original, |_| ()));
    assert_eq!(node.ledger.get_statistics().failed_record_read_count, 0);
    assert!(read_files(&node.disk, "")[FIRST_SEGMENT] == expected[FIRST_SEGMENT]);
}

#[test]
fn a_repair_during_errors_of_the_parity_file_keeps_that_parity() {
    let (original, shard_id) = create_store();
    let disk = FailingDisk::from_copy(&original.disk);
    let mut node = disk.open_node().unwrap();
    disk.fail_calls(|call, name| call == Call::Read && name.ends_with(".parity"));
    corrupt_value(&node, 0);
    let header = node.ledger.find_header(&shard_id, &create_key("0")).unwrap().unwrap();
    assert!(node.ledger.repair_value(&shard_id, &header, &generate_value(0, VALUE_BYTES)));
    disk.end_failures();
    corrupt_value(&node, 2);
    assert_eq!(node.read_latest_value(&shard_id, "2"), Some(generate_value(2, VALUE_BYTES)));
}

#[test]
fn a_compaction_copies_no_corrupt_entry_while_its_parity_is_unreadable() {
    for failed_call in [Call::Open, Call::Read] {
        let (original, shard_id) = create_store();
        let disk = FailingDisk::from_copy(&original.disk);
        let mut node = disk.open_node().unwrap();
        let parity_name = find_first_file(&node.disk) + ".parity";
        disk.fail_calls(move |call, name| call == failed_call && name == parity_name);
        corrupt_value(&node, 2);
        node.commit(&shard_id, vec![create_mutation("0", Operation::Purge)]);
        node.run_for_seconds(5);
        assert_eq!(node.ledger.find_unreadable_file(), Some(find_first_file(&node.disk)));
        disk.end_failures();
        node.run_for_seconds(5);
        assert!(!node.disk.contains_bytes(&generate_value(0, VALUE_BYTES)));
        assert_eq!(node.read_latest_value(&shard_id, "2"), Some(generate_value(2, VALUE_BYTES)));
    }
}

#[test]
fn errors_during_the_repair_of_a_record_cause_no_relocation() {
    let (mut source, shard_id) = TestNode::with_shard(true);
    for index in 0..40 {
        source.commit(&shard_id, vec![create_put("key", generate_value(index, 400))]);
    }
    source.run_for_seconds(3);
    let (expected, damaged_disk) = (source.verify_contents(), source.disk.copy_disk());
    assert!(damaged_disk.overwrite_bytes(&hash_value(&generate_value(39, 400)), 8));
    check_each_burst(&damaged_disk, |disk, start_failures| {
        let mut node = disk.open_node().unwrap();
        node.run_for_seconds(4);
        let (link, position) = (node.ledger.select_damaged_link().unwrap(), node.ledger.appended_position());
        let links = source.ledger.read_links(&shard_id, &link.key, &link.hash, true, &mut None).unwrap();
        start_failures();
        node.ledger.restore_links(&shard_id, links);
        disk.end_failures();
        while repair_link(&mut node, &source, |_| ()) {}
        assert!(node.ledger.appended_position() == position && node.verify_contents() == expected);
    });
}

#[test]
fn errors_during_the_copy_of_abandoned_records_omit_no_value() {
    let (mut original, shard_id) = TestNode::with_shard(true);
    original.commit(&shard_id, vec![create_put("key", "the last copy")]);
    original.run_for_seconds(2);
    check_each_burst(&original.disk, |disk, start_failures| {
        let mut node = disk.open_node().unwrap();
        node.ledger.quarantine_records(&shard_id, "test", |_| true);
        let result = node.ledger.take_write_batch().unwrap().execute();
        node.ledger.finish_write_batch(result).unwrap();
        start_failures();
        assert_no_damage(&run_until_error(&mut node, 1));
        disk.end_failures();
        let mut node = disk.open_node().unwrap();
        node.run_for_seconds(1);
        let files = read_files(&node.disk, &node.ledger.list_quarantined_data().pop().unwrap().directory);
        assert!(files["records.tar"].windows(13).any(|window| window == b"the last copy"));
    });
}

#[test]
fn errors_during_an_import_replace_no_held_value_by_a_lost_one() {
    let (mut source, shard_id) = TestNode::with_shard(true);
    let value = generate_value(0, VALUE_BYTES);
    source.commit(&shard_id, vec![create_put("key", value.clone())]);
    source.run_for_seconds(2);
    let receiver_disk = source.disk.copy_disk();
    assert!(source.disk.overwrite_bytes(&value, 100));
    let mut export = source.ledger.begin_export(&shard_id, 0, true);
    export.allow_lost_values(u64::MAX);
    let mut pages = vec![source.ledger.export_page(&mut export).unwrap()];
    while !pages.last().unwrap().is_last {
        pages.push(source.ledger.export_page(&mut export).unwrap());
    }
    let target = source.ledger.get_shard(&shard_id).unwrap().settled().unwrap();
    check_each_burst(&receiver_disk, |disk, start_failures| {
        let mut node = disk.open_node().unwrap();
        node.ledger.begin_replacing_import(&shard_id, target.clone(), target.head.tree_root);
        node.ledger.allow_lost_values(&shard_id, u64::MAX);
        start_failures();
        let _ = pages.iter().try_for_each(|page| node.ledger.import_page(&shard_id, page.clone()).map(drop));
        disk.end_failures();
        assert_eq!(node.read_latest_value(&shard_id, "key"), Some(value.clone()));
    });
}

#[test]
fn only_damage_makes_a_tail_commit_corrupt() {
    let ((mut original, shard_id), value) = (TestNode::with_shard(true), generate_value(0, VALUE_BYTES));
    let sequence =
        original.append(&shard_id, vec![create_put("key", value.clone())]).unwrap().head.counter.sequence;
    original.flush();
    check_each_burst(&original.disk, |disk, start_failures| {
        let node = disk.open_node().unwrap();
        start_failures();
        assert!(!node.ledger.is_commit_corrupt(&shard_id, sequence));
    });
    assert!(original.disk.overwrite_bytes(&value, 100));
    assert!(original.ledger.is_commit_corrupt(&shard_id, sequence));
}
