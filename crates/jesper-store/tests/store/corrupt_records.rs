//! A corrupt record is replaced by another replica's copy, and the store stays in use.

use jesper_store::Disk;
use jesper_types::wire::Record;
use jesper_types::{Operation, ShardId, hash_value};

use crate::harness::*;
use crate::quarantine::read_files;

const VERSION_COUNT: u64 = 40;
/// From a record's value hash, this many bytes reach past its links.
const LONG_DAMAGE_BYTES: usize = 110;

/// Returns two equal replicas.
fn create_replicas() -> (TestNode, TestNode, ShardId) {
    let (mut node, shard_id) = TestNode::with_shard(true);
    for index in 0..VERSION_COUNT {
        node.commit(&shard_id, vec![create_put("key", generate_value(index, 400))]);
    }
    node.run_for_seconds(3);
    (TestNode::open(node.disk.copy_disk()).unwrap(), node, shard_id)
}

fn damage_version(node: &TestNode, index: u64, byte_count: usize) {
    assert!(node.disk.overwrite_bytes(&hash_value(&generate_value(index, 400)), byte_count));
}

/// Answers the next request of `node`, if it has one. Returns whether `node` stored anything.
pub fn repair_link(node: &mut TestNode, source: &TestNode, change_links: fn(&mut Vec<Record>)) -> bool {
    node.run_for_seconds(4);
    let Some(link) = node.ledger.select_damaged_link() else { return false };
    let (mut cursor, mut links) = (None, Vec::new());
    while links.is_empty() {
        links = source.ledger.read_links(&link.shard_id, &link.key, &link.hash, true, &mut cursor).unwrap();
    }
    change_links(&mut links);
    node.ledger.restore_links(&link.shard_id, links)
}

#[test]
fn a_corrupt_link_is_restored_in_place_or_copied_with_its_predecessors_across_restarts() {
    for (index, byte_count) in [(0, 8), (20, 8), (39, 8), (20, LONG_DAMAGE_BYTES), (39, LONG_DAMAGE_BYTES)] {
        let (mut node, mut source, _) = create_replicas();
        let position = node.ledger.appended_position();
        damage_version(&node, index, byte_count);
        while repair_link(&mut node, &source, |_| ()) {
            node.flush();
            node = TestNode::open(node.disk).unwrap();
        }
        assert_eq!(node.verify_contents(), source.verify_contents());
        assert_eq!(node.ledger.appended_position() > position, byte_count == LONG_DAMAGE_BYTES);
        assert_eq!(node.ledger.incarnation(), 0);
    }
}

#[test]
fn false_links_and_values_are_not_stored_and_prevent_no_repair() {
    let (mut node, mut source, _) = create_replicas();
    damage_version(&node, 30, LONG_DAMAGE_BYTES);
    assert!(!repair_link(&mut node, &source, |links| links[0].header.timestamp += 1));
    let falsify_links = |links: &mut Vec<Record>| {
        links[0].value = Some(generate_value(99, 400));
        links.push(links[0].clone());
        links[1].header.timestamp += 1;
    };
    assert!(repair_link(&mut node, &source, falsify_links), "the first header is authentic");
    node.flush();
    node.restart_after_power_loss();
    while repair_link(&mut node, &source, |_| ()) {}
    assert_eq!(node.verify_contents(), source.verify_contents());
}

#[test]
fn a_purge_passes_a_corrupt_link_after_its_repair() {
    let (mut node, mut source, shard_id) = create_replicas();
    damage_version(&node, 20, 8);
    for replica in [&mut node, &mut source] {
        replica.commit(&shard_id, vec![create_mutation("key", Operation::Purge)]);
        replica.run_for_seconds(3);
    }
    assert_eq!([5, 30].map(|index| node.disk.contains_bytes(&generate_value(index, 400))), [true, false]);
    assert!(repair_link(&mut node, &source, |links| assert!(links.iter().all(|link| link.value.is_none()))));
    node.run_for_seconds(3);
    assert!(!(0..VERSION_COUNT).any(|index| node.disk.contains_bytes(&generate_value(index, 400))));
}

#[test]
fn a_restart_corrects_a_flipped_bit_in_a_replayed_record() {
    let (mut node, shard_id) = TestNode::with_shard(true);
    node.append(&shard_id, vec![create_put("key", "value")]).unwrap();
    node.flush();
    node.ledger.put_metadata(b"a later batch", Vec::new());
    node.flush();
    let expected = node.verify_contents();
    assert!(node.disk.corrupt_bytes(&hash_value(b"value")));
    node.restart_after_power_loss();
    assert_eq!((node.verify_contents(), node.ledger.incarnation()), (expected, 0));
    node.run_for_seconds(1);
    assert!(node.disk.contains_bytes(&hash_value(b"value")));
}

#[test]
fn a_corrupt_replayed_record_costs_only_its_own_shard() {
    for (is_settled, is_split) in [(false, false), (true, false), (true, true)] {
        let (mut node, intact_id) = TestNode::with_shard(true);
        node.commit(&intact_id, vec![create_put("key", "unrelated")]);
        let expected = node.verify_contents();
        let damaged_id = node.create_shard(1, true);
        node.commit(&damaged_id, vec![create_put("first", "earlier value")]);
        let mutations = vec![create_put("second", "corrupt header"), create_put("third", "intact header")];
        let commit = node.append(&damaged_id, mutations).unwrap();
        if is_settled {
            node.ledger.settle(&damaged_id, certify_head(&commit.head));
        }
        if is_split {
            node.ledger.derive_successors(&damaged_id, &node.plan_split(&damaged_id).unwrap());
        }
        node.flush();
        node.ledger.put_metadata(b"a later batch", Vec::new());
        node.flush();
        assert!(node.disk.overwrite_bytes(&hash_value(b"corrupt header"), 8));

        node.restart_after_power_loss();
        let incarnation = node.ledger.incarnation();
        assert!(incarnation > 0);
        let directories = node.disk.list_subdirectories("quarantine").unwrap();
        let archives = directories.iter().map(|name| read_files(&node.disk, &format!("quarantine/{name}")));
        let bytes = Vec::from_iter(archives.flat_map(|files| files["records.tar"].clone()));
        for value in ["earlier value", "corrupt header", "intact header"] {
            assert!(bytes.windows(value.len()).any(|window| window == value.as_bytes()), "{value}");
        }
        for seconds in [0, 5] {
            node.run_for_seconds(seconds);
            node.restart_after_power_loss();
            assert_eq!((&node.verify_contents(), node.ledger.incarnation()), (&expected, incarnation));
        }
    }
}

#[test]
fn a_corrupt_value_far_back_in_its_chain_is_fetched_with_its_link() {
    let (mut node, shard_id) = TestNode::with_shard(true);
    node.commit(&shard_id, vec![create_put("key", generate_value(0, 400))]);
    for _ in 0..10 {
        let operation = Operation::Put { value: "later".into(), metadata: vec![0; 4000] };
        node.commit(&shard_id, vec![create_mutation("key", operation); 60]);
    }
    node.run_for_seconds(3);
    let mut source = TestNode::open(node.disk.copy_disk()).unwrap();
    assert!(node.disk.overwrite_bytes(&generate_value(0, 400), 8));
    node.run_for_seconds(20);
    assert!(!repair_link(&mut node, &source, |links| links[0].value = Some(generate_value(1, 400))));
    assert!(repair_link(&mut node, &source, |_| ()));
    assert_eq!(node.verify_contents(), source.verify_contents());
}
