//! The real disk, the simulated disk's faults, and the stored format.

use std::collections::BTreeSet;
use std::sync::Arc;

use jesper_store::{Disk, FileDisk, Ledger, MemoryDisk, StoreConfig, StoreError};
use jesper_types::{CommitBody, KeyRange, Operation};

use crate::harness::*;
use crate::quarantine::read_files;

const FORMAT_1_FILES: &str = include_str!("format-1.hex");
/// The first frame of the identity file, in versions 1 and 5.
pub const VERSION_FRAMES: [&str; 2] =
    ["04000000052233231b9905a9ef7668ac3b01000000", "0400000005ec99e941cd185f8eb161837805000000"];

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

/// A process on another NFS client holds only the lock of the file, because the directory's lock is local.
#[test]
fn the_lock_file_alone_excludes_a_second_process() {
    let directory = tempfile::tempdir().unwrap();
    let lock_file = jesper_store::open_lock_file(&directory.path().join("jesper.lock")).unwrap();
    lock_file.lock().unwrap();
    assert!(matches!(FileDisk::open(directory.path()), Err(StoreError::Locked(_))));
    lock_file.unlock().unwrap();
    let _disk = FileDisk::open(directory.path()).unwrap();
    assert!(lock_file.try_lock().is_err());
}

#[test]
fn a_directory_with_a_foreign_file_is_refused_and_unchanged() {
    for name in ["checkpoint", "identity", "temporary", "reserve", "jobs/scratch/result.csv", "notes.txt"] {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join(name);
        std::fs::create_dir_all(path.parent().unwrap()).unwrap();
        std::fs::write(&path, "foreign").unwrap();
        assert!(matches!(FileDisk::open(directory.path()), Err(StoreError::ForeignFile(_))), "{name}");
        assert_eq!(std::fs::read_dir(directory.path()).unwrap().count(), 1);
        assert_eq!(std::fs::read(path).unwrap(), b"foreign");
    }
    let mount_point = tempfile::tempdir().unwrap();
    ["lost+found", ".snapshot"]
        .iter()
        .for_each(|name| std::fs::create_dir(mount_point.path().join(name)).unwrap());
    FileDisk::open(mount_point.path()).unwrap();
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

/// These bytes are released and never change. Version 2 only adds kinds of entries.
#[test]
fn the_stored_bytes_match_format_1_and_opening_them_raises_only_the_version() {
    let (mut node, shard_id) = TestNode::with_shard(true);
    node.commit(&shard_id, vec![create_put("a", "one"), create_put("b", "two")]);
    node.commit(&shard_id, vec![create_mutation("a", Operation::Purge)]);
    node.run_for_seconds(1);
    // `TestNode::commit` would change the pinned request id.
    let body = CommitBody::Write(vec![create_put("b", "three")]);
    let commit = write_commit(&mut node.ledger, &shard_id, node.term, node.now, body).unwrap();
    node.ledger.settle(&shard_id, certify_head(&commit.head));
    node.ledger.derive_successors(&shard_id, &[create_descriptor(1, KeyRange::full())]);
    node.flush();

    let (expected, files) = (node.verify_contents(), read_files(&node.disk, ""));
    assert_eq!(hex::encode(&files["identity"][..21]), VERSION_FRAMES[1]);
    node.disk.open_file("identity").unwrap().write_at(&hex::decode(VERSION_FRAMES[0]).unwrap(), 0).unwrap();
    assert!(dump_files(&node.disk) == FORMAT_1_FILES, "the bytes differ from format-1.hex");

    assert_eq!(TestNode::open(node.disk.clone()).unwrap().verify_contents(), expected);
    assert!(dump_files(&node.disk) == FORMAT_1_FILES.replace(VERSION_FRAMES[0], VERSION_FRAMES[1]));
}

fn dump_files(disk: &MemoryDisk) -> String {
    let files = read_files(disk, "").into_iter();
    files.map(|(name, bytes)| format!("{name} {}\n", hex::encode(bytes).trim_end_matches("00"))).collect()
}
