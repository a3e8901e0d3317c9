//! The real disk, the simulated disk's faults, and the stored format.

use std::collections::BTreeSet;
use std::sync::Arc;

use jesper_store::{Disk, FileDisk, Ledger, MemoryDisk, StoreConfig, StoreError};
use jesper_types::{KeyRange, Operation};

use crate::harness::*;

const GOLDEN_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/store/format-1.hex");

#[test]
fn a_real_directory_is_locked_compacted_and_reopened() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("nested/data");
    let disk = Arc::new(FileDisk::open(&path).unwrap());
    assert!(matches!(FileDisk::open(&path), Err(StoreError::Locked(_))));
    assert!(matches!(Ledger::open(disk.clone(), StoreConfig::default()), Err(StoreError::Empty)));
    std::fs::write(path.join("notes.txt"), "not a file of the store").unwrap();

    let mut node =
        TestNode { ledger: Ledger::format(disk, StoreConfig::default(), 3).unwrap(), ..TestNode::new(0) };
    let shard_id = node.create_shard(0, true);
    node.commit(&shard_id, vec![create_put("kept", "one"), create_put("large", generate_value(1, 3 << 20))]);
    node.commit(&shard_id, vec![create_mutation("large", Operation::Purge)]);
    node.run_for_seconds(4);
    let expected = node.verify_contents();
    drop(node);

    let disk = Arc::new(FileDisk::open(&path).unwrap());
    assert!(sum_data_bytes(&*disk) < 1 << 20);
    let mut node =
        TestNode { ledger: Ledger::open(disk, StoreConfig::default()).unwrap(), ..TestNode::new(0) };
    assert_eq!((node.verify_contents(), node.ledger.incarnation()), (expected, 3));
    assert!(path.join("notes.txt").exists());
}

#[test]
fn a_power_loss_keeps_synced_bytes_and_any_subset_of_unsynced_sectors() {
    let read_after_crash = |seed| {
        let disk = MemoryDisk::new(seed);
        let file = disk.create_file("file").unwrap();
        file.write_at(&[1; 1536], 0).and_then(|()| file.sync()).and_then(|()| disk.sync_directory()).unwrap();
        file.write_at(&[2; 1024], 512).unwrap();
        disk.crash();
        let mut bytes = [0; 1536];
        disk.open_file("file").unwrap().read_at(&mut bytes, 0).unwrap();
        [bytes[0], bytes[512], bytes[1024]]
    };
    let outcomes: BTreeSet<_> = (0..100).map(read_after_crash).collect();
    assert_eq!(outcomes, [[1, 1, 1], [1, 1, 2], [1, 2, 1], [1, 2, 2]].into());
}

/// A change to these bytes needs a new `FORMAT_VERSION`. `UPDATE_GOLDEN=1` rewrites the file.
#[test]
fn the_stored_bytes_match_format_1() {
    let (mut node, shard_id) = TestNode::with_shard(true);
    node.commit(&shard_id, vec![create_put("a", "one"), create_put("b", "two")]);
    node.commit(&shard_id, vec![create_mutation("a", Operation::Purge)]);
    node.run_for_seconds(1);
    node.commit(&shard_id, vec![create_put("b", "three")]);
    node.ledger.derive_successors(&shard_id, &[create_descriptor(1, KeyRange::full())]);
    node.flush();

    let mut dump = String::new();
    for file in node.disk.list_files().unwrap() {
        let mut bytes = vec![0; file.length as usize];
        node.disk.open_file(&file.name).unwrap().read_at(&mut bytes, 0).unwrap();
        dump += &format!("{} {}\n", file.name, hex::encode(bytes).trim_end_matches("00"));
    }
    if std::env::var_os("UPDATE_GOLDEN").is_some() {
        std::fs::write(GOLDEN_PATH, &dump).unwrap();
    }
    assert!(dump == std::fs::read_to_string(GOLDEN_PATH).unwrap(), "the bytes differ from {GOLDEN_PATH}");
}
