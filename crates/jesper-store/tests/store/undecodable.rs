//! An entry with valid checksums that this program cannot decode stops the ledger and changes no file.

use crc_fast::{crc32_iscsi, crc64_nvme};
use jesper_store::{Disk, MemoryDisk, StoreError};

use crate::harness::*;
use crate::quarantine::read_files;
use crate::recovery::create_populated_node;

const FIRST_SEGMENT: &str = "0000000000000000.segment";

/// Writes a frame at `position` of a file that starts at position 0, and returns the next position.
fn write_frame(disk: &MemoryDisk, name: &str, position: u64, kind: u8, payload: &[u8]) -> u64 {
    let fields =
        [&(payload.len() as u32).to_le_bytes()[..], &[kind], &crc64_nvme(payload).to_le_bytes()].concat();
    let checksum = crc32_iscsi(&[&fields[..], &position.to_le_bytes()].concat());
    let frame = [&fields[..], &checksum.to_le_bytes(), payload].concat();
    disk.open_file(name).unwrap().write_at(&frame, position).unwrap();
    position + frame.len() as u64
}

/// Also makes the disk one that a successful recovery would change: of version 1, and with an obsolete file.
#[track_caller]
fn assert_refused_and_unchanged(disk: &MemoryDisk) {
    write_frame(disk, "identity", 0, 5, &1_u32.to_le_bytes());
    disk.create_file("temporary").unwrap();
    let expected = read_files(disk, "");
    let error = TestNode::open(disk.clone()).err();
    assert!(matches!(error, Some(StoreError::Undecodable(_))), "{error:?}");
    assert!(read_files(disk, "") == expected && disk.list_subdirectories("").unwrap().is_empty());
}

#[test]
fn an_unknown_event_commit_or_kind_of_entry_is_refused() {
    for (kind, has_sync_marker) in [2, 8, 200].into_iter().flat_map(|kind| [(kind, false), (kind, true)]) {
        let (mut node, _) = TestNode::with_shard(true);
        node.flush();
        let end = write_frame(&node.disk, FIRST_SEGMENT, node.ledger.durable_position(), kind, &[250; 40]);
        if has_sync_marker {
            let identity = &read_files(&node.disk, "")["identity"];
            write_frame(&node.disk, FIRST_SEGMENT, end, 1, identity.last_chunk::<8>().unwrap());
        }
        assert_refused_and_unchanged(&node.disk);
    }
}

#[test]
fn an_unknown_checkpoint_or_extent_map_is_refused() {
    for (suffix, kind) in [("checkpoint", 5), ("checkpoint", 200), (".packed", 5)] {
        let disk = create_populated_node().disk;
        let name = read_files(&disk, "").into_keys().find(|name| name.ends_with(suffix)).unwrap();
        write_frame(&disk, &name, 0, kind, &[250; 3]);
        assert_refused_and_unchanged(&disk);
    }
}

#[test]
fn an_undecodable_record_stops_a_running_ledger_without_marking_damage() {
    let (mut node, shard_id) = TestNode::with_shard(true);
    node.commit(&shard_id, vec![create_put("key", "value")]);
    node.flush();
    let location = node.ledger.find_record(&shard_id, &create_key("key")).unwrap().unwrap().location();
    let payload_length = read_files(&node.disk, "")[FIRST_SEGMENT][location as usize];
    write_frame(&node.disk, FIRST_SEGMENT, location, 3, &vec![250; payload_length.into()]);
    node.ledger.read_record(location).unwrap_err();
    assert!(matches!(node.write_batch(), Err(StoreError::Undecodable(_))));
    assert_refused_and_unchanged(&node.disk);
}
