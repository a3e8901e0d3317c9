//! A damaged store moves to the quarantine, and no byte of it is lost.

use std::collections::BTreeMap;
use std::sync::Arc;

use jesper_store::{Disk, Ledger, MemoryDisk, StoreConfig, StoreError};

use crate::harness::*;
use crate::recovery::{create_populated_node, flip_bit};

/// Returns the contents of each file in `directory`.
pub fn read_files(disk: &MemoryDisk, directory: &str) -> BTreeMap<String, Vec<u8>> {
    let files = disk.list_files_in(directory).unwrap().into_iter().map(|file| {
        let mut bytes = vec![0; file.length as usize];
        let path = format!("{directory}/{}", file.name);
        disk.open_file(path.trim_start_matches('/')).unwrap().read_at(&mut bytes, 0).unwrap();
        (file.name, bytes)
    });
    files.collect()
}

fn start_ledger(disk: &MemoryDisk) -> Result<Ledger, StoreError> {
    match TestNode::open(disk.clone()) {
        Err(StoreError::Empty | StoreError::Damaged(_)) => {
            Ledger::format(Arc::new(disk.clone()), StoreConfig::for_simulation(), 9)
        }
        result => result.map(|node| node.ledger),
    }
}

#[test]
fn a_damaged_store_is_quarantined_whole_despite_a_crash_at_any_step() {
    let faults: [fn(&MemoryDisk); 3] = [
        |disk| flip_bit(disk, "checkpoint", 30),
        |disk| flip_bit(disk, "identity", 30),
        |disk| disk.remove_file("identity").unwrap(),
    ];
    for inject_fault in faults {
        let damaged = create_populated_node().disk;
        inject_fault(&damaged);
        for run_index in 0..300 {
            let disk = damaged.copy_disk();
            disk.fail_after(run_index / 10);
            assert!(start_ledger(&disk).is_ok() || run_index < 290, "the last runs are not interrupted");
            disk.crash();
            let ledger = start_ledger(&disk).unwrap();
            assert_eq!((ledger.incarnation(), ledger.list_shards()), (9, Vec::new()));
            let entries = ledger.list_quarantined_data();
            let kept = Vec::from_iter(entries.iter().flat_map(|entry| read_files(&disk, &entry.directory)));
            for file in read_files(&damaged, "").into_iter().filter(|(name, _)| name != "reserve") {
                assert!(kept.contains(&file), "run {run_index} lost {}", file.0);
            }
        }
    }
}

#[test]
fn abandoned_records_are_archived_or_else_not_dropped() {
    let (mut node, shard_id) = TestNode::with_shard(true);
    node.commit(&shard_id, vec![create_put("a", "adopted"), create_put("b", "adopted")]);
    node.commit(&shard_id, vec![create_put("a", "settled"), create_put("c", "purged")]);
    node.append(
        &shard_id,
        vec![create_put("a", "tail"), create_mutation("c", jesper_types::Operation::Purge)],
    )
    .unwrap();
    node.run_for_seconds(2);
    // A checkpoint and a compaction would fit, but the archive does not.
    node.disk.set_capacity(node.disk.get_used_bytes() + 4000);
    node.ledger.quarantine_records(&shard_id, "test", |counter| counter.sequence > 0);
    node.ledger.drop_shard(&shard_id);
    // Enough garbage for a checkpoint to be due.
    node.ledger.put_metadata(b"garbage", vec![0; 1500]);
    node.ledger.delete_metadata(b"garbage");
    for _ in 0..2 {
        node.run_for_seconds(5);
        assert!(node.ledger.list_quarantined_data().is_empty() && node.disk.contains_bytes(b"settled"));
        node.restart_after_power_loss();
    }

    node.disk.set_capacity(u64::MAX);
    for operation_count in 0..20 {
        node.disk.fail_after(operation_count);
        let _ = (0..10).try_for_each(|_| node.write_batch().map(drop));
        node.restart_after_power_loss();
    }
    node.run_for_seconds(5);
    assert!(node.ledger.has_space(1) && !node.disk.contains_bytes(b"settled"));
    let files = read_files(&node.disk, &node.ledger.list_quarantined_data().pop().unwrap().directory);
    let mut archive = tar::Archive::new(&files["records.tar"][..]);
    let values = archive
        .entries()
        .unwrap()
        .map(Result::unwrap)
        .filter(|entry| entry.path().unwrap().ends_with("value"));
    assert_eq!(
        Vec::from_iter(values.map(|entry| std::io::read_to_string(entry).unwrap())),
        ["tail", "settled"]
    );
    erase_quarantine(&mut node.ledger);
    assert_eq!(read_files(&node.disk, &node.ledger.list_quarantined_data().pop().unwrap().directory), files);
}

fn erase_quarantine(ledger: &mut Ledger) {
    ledger.start_quarantine_erasure().unwrap();
    ledger.continue_quarantine_erasure(usize::MAX).unwrap();
}

#[test]
fn an_interrupted_erasure_of_a_damaged_store_is_repeated() {
    let mut node = create_populated_node();
    flip_bit(&node.disk, "checkpoint", 30);
    node.ledger = start_ledger(&node.disk).unwrap();
    node.ledger.start_quarantine_erasure().unwrap();
    node.ledger.continue_quarantine_erasure(1).unwrap();
    node.restart_after_power_loss();
    assert!(node.ledger.has_erasable_quarantine());
    erase_quarantine(&mut node.ledger);
    assert!(
        read_files(&node.disk, "quarantine/1").is_empty() && node.ledger.list_quarantined_data().is_empty()
    );
}

#[test]
fn a_full_disk_is_quarantined_and_counts_as_used_until_it_is_deleted() {
    let mut node = create_populated_node();
    flip_bit(&node.disk, "checkpoint", 30);
    node.disk.set_capacity(node.disk.get_used_bytes());
    let byte_count = sum_data_bytes(&node.disk);
    node.ledger = start_ledger(&node.disk).unwrap();
    node.run_for_seconds(5);
    assert!(node.ledger.disk_bytes() >= byte_count);

    for name in read_files(&node.disk, "quarantine/1").keys() {
        node.disk.remove_file(&format!("quarantine/1/{name}")).unwrap();
    }
    node.run_for_seconds(2);
    assert_eq!((node.ledger.disk_bytes(), node.ledger.list_quarantined_data().len()), (0, 0));
}
