//! Purged, expired and settled values leave the disk.

use std::os::unix::fs::MetadataExt;
use std::sync::Arc;

use jesper_store::{FileDisk, Ledger, StoreConfig};
use jesper_types::{LabId, NodeId, Operation, REQUEST_ID_RETENTION_US, ShardId};

use crate::commits::create_expiry;
use crate::harness::*;

#[test]
fn a_purge_erases_even_a_small_value_and_survives_a_restart() {
    for keeps_values in [true, false] {
        let (mut node, shard_id) = TestNode::with_shard(keeps_values);
        let secrets = [1, 2].map(|seed| generate_value(seed, 16));
        node.commit(
            &shard_id,
            vec![create_put("secret", secrets[0].clone()), create_put("kept", generate_value(3, 6000))],
        );
        node.run_for_seconds(2);
        node.commit(&shard_id, vec![create_put("secret", secrets[1].clone())]);
        node.commit(&shard_id, vec![create_mutation("secret", Operation::Purge)]);
        node.ledger.put_metadata(b"logs the settled head", Vec::new());
        node.flush();
        node.restart_after_power_loss();
        assert!(node.disk.contains_bytes(&secrets[1]));

        node.run_for_seconds(2);
        assert!(!secrets.iter().any(|secret| node.disk.contains_bytes(secret)));
        assert_eq!(node.read_latest_value(&shard_id, "kept"), keeps_values.then(|| generate_value(3, 6000)));
    }
}

#[test]
fn an_unsettled_purge_removes_nothing() {
    let (mut node, shard_id) = TestNode::with_shard(true);
    node.commit(&shard_id, vec![create_put("a", generate_value(1, 30_000))]);
    node.append(&shard_id, vec![create_mutation("a", Operation::Purge)]).unwrap();
    node.run_for_seconds(3);
    node.ledger.truncate_tail(&shard_id, 1);
    assert_eq!(node.read_latest_value(&shard_id, "a").unwrap(), generate_value(1, 30_000));
}

#[test]
fn an_expiry_frees_exactly_its_versions() {
    let (mut node, shard_id) = TestNode::with_shard(true);
    let values = [1, 2, 3, 4].map(|seed| generate_value(seed, 5000));
    node.commit(&shard_id, values.iter().map(|value| create_put("a", value.clone())).collect());
    node.commit(&shard_id, vec![create_expiry("a", 2, 3, 10_000)]);
    node.run_for_seconds(5);
    assert_eq!(values.each_ref().map(|value| node.disk.contains_bytes(value)), [true, false, false, true]);
    assert_eq!(node.read_latest_value(&shard_id, "a").unwrap(), values[3]);
    assert_eq!(node.ledger.take_corrupt_values(), []);
}

#[test]
fn steady_expiries_cause_few_checkpoints_of_a_large_index() {
    let (mut node, shard_id) = TestNode::with_shard(true);
    node.commit(&shard_id, (0..16_000).map(|index| create_put(&index.to_string(), "v")).collect());
    node.commit(&shard_id, (0..10).map(|index| create_put(&index.to_string(), "w")).collect());
    node.run_for_seconds(30);
    let first_count = node.ledger.get_statistics().checkpoint_count;
    for index in 0..10 {
        node.commit(&shard_id, vec![create_expiry(&index.to_string(), 1, 1, 1)]);
        node.run_for_seconds(4);
    }
    let checkpoint_count = node.ledger.get_statistics().checkpoint_count - first_count;
    assert!((1..=3).contains(&checkpoint_count), "checkpoint_count is {checkpoint_count}");
}

#[test]
fn a_writer_keeps_only_its_index_in_few_files_and_then_goes_idle() {
    let (mut node, shard_id) = TestNode::with_shard(false);
    for index in 0..200 {
        node.commit(&shard_id, vec![create_put(&index.to_string(), generate_value(index, 10_000))]);
        node.flush();
    }
    node.run_for_seconds(3);
    assert!(sum_data_bytes(&node.disk) < 200 * 600, "{} bytes", sum_data_bytes(&node.disk));
    assert!(node.ledger.disk_bytes().abs_diff(sum_data_bytes(&node.disk)) < 100);
    assert!(jesper_store::Disk::list_files(&node.disk).unwrap().len() < 25);

    node.disk.fail_after(0);
    node.run_for_seconds(10);
    assert_eq!(node.verify_contents()[&shard_id].chains.len(), 200);
}

#[test]
fn a_writers_values_between_replicated_ones_become_holes_without_a_compaction() {
    let directory = tempfile::tempdir().unwrap();
    let config =
        StoreConfig { segment_bytes: 2 << 20, tolerated_garbage_bytes: 1 << 20, ..StoreConfig::default() };
    let open_disk = || Arc::new(FileDisk::open(directory.path()).unwrap());
    let mut node =
        TestNode { ledger: Ledger::format(open_disk(), config.clone(), 0).unwrap(), ..TestNode::new(0) };
    let shard_ids = [node.create_shard(0, false), node.create_shard(1, true)];
    for index in 0..40 {
        node.commit(
            &shard_ids[index % 2],
            vec![create_put(&index.to_string(), generate_value(index as u64, 256 << 10))],
        );
        node.flush();
    }
    let expected = node.verify_contents();
    // A restart finds the same holes.
    for _ in 0..2 {
        node.run_for_seconds(15);
        assert_eq!(node.ledger.get_statistics().compaction_count, 0);
        assert!(node.ledger.disk_bytes() < 6 << 20, "{} bytes", node.ledger.disk_bytes());
        assert_eq!(node.verify_contents(), expected);
        drop(node);
        node = TestNode { ledger: Ledger::open(open_disk(), config.clone()).unwrap(), ..TestNode::new(0) };
    }
    let files = std::fs::read_dir(&directory).unwrap().flatten().filter(|file| file.file_name() != "reserve");
    assert!(files.map(|file| file.metadata().unwrap().blocks() * 512).sum::<u64>() < 6 << 20);
}

#[test]
fn a_dropped_shard_triggers_a_checkpoint_only_if_it_has_values() {
    for (value_bytes, expected_count) in [(0, 0), (10, 1), (5000, 1)] {
        let (mut node, shard_id) = TestNode::with_shard(true);
        node.commit(&shard_id, vec![create_put("a", generate_value(1, value_bytes))]);
        node.run_for_seconds(2);
        let initial_count = node.ledger.get_statistics().checkpoint_count;
        node.ledger.drop_shard(&shard_id);
        node.run_for_seconds(2);
        assert_eq!(node.ledger.get_statistics().checkpoint_count - initial_count, expected_count);
        assert!(node.ledger.disk_bytes() < 5000);
    }
}

#[test]
fn a_costly_compaction_waits_until_space_is_short() {
    for is_space_short in [false, true] {
        let (mut node, shard_id) = TestNode::with_shard(true);
        let write_for_one_second = |node: &mut TestNode| {
            for index in 0..10 {
                node.commit(&shard_id, vec![create_put("kept", generate_value(index, 7000))]);
                node.ledger.put_metadata(b"garbage", vec![0; 2000]);
                node.flush();
            }
            node.run_for_seconds(1);
        };
        node.run_for_seconds(1);
        write_for_one_second(&mut node);
        let initial_count = node.ledger.get_statistics().compaction_count;
        (0..4).for_each(|_| write_for_one_second(&mut node));
        assert_eq!(node.ledger.get_statistics().compaction_count, initial_count);

        let busy_bytes = node.ledger.disk_bytes();
        if is_space_short {
            node.disk.set_capacity(node.disk.get_used_bytes() + 100_000);
        }
        node.run_for_seconds(if is_space_short { 2 } else { 12 });
        assert_eq!(node.ledger.disk_bytes() < busy_bytes - 40 * 2000, is_space_short);
        let written = node.ledger.get_statistics().written_bytes;
        assert_eq!(written.entries, node.ledger.durable_position());
        assert_eq!(written.compaction > 40 * 7000, is_space_short);
    }
}

/// Returns a node on which version 1 of "secret" is too small a part of its segment for a compaction.
fn create_node_with_secret(keeps_values: bool) -> (TestNode, ShardId, Vec<u8>) {
    let (mut node, shard_id) = TestNode::with_shard(keeps_values);
    let secret = generate_value(1, 16).to_vec();
    let commit = node.append(&shard_id, vec![create_put("secret", secret.clone())]).unwrap();
    node.flush();
    node.ledger.settle(&shard_id, certify_head(&commit.head));
    node.commit(&shard_id, (0..40).map(|index| create_put(&format!("kept-{index}"), "")).collect());
    (node, shard_id, secret)
}

fn transfer_state(source: &mut TestNode, receiver: &mut TestNode, shard_id: &ShardId) {
    let (target, pages) = source.export_to(receiver, shard_id);
    assert!(receiver.import(shard_id, &target, &pages).unwrap());
}

#[test]
fn a_purge_erases_expired_values_also_through_a_transfer() {
    let (mut source, shard_id, secret) = create_node_with_secret(true);
    let (mut learner, _, _) = create_node_with_secret(true);
    for node in [&mut source, &mut learner] {
        for index in 0..30 {
            node.commit(
                &shard_id,
                vec![create_put(&format!("large-{index}"), generate_value(50 + index, 6000))],
            );
            node.flush();
        }
        node.commit(&shard_id, vec![create_put("secret", "second")]);
        node.commit(&shard_id, vec![create_expiry("secret", 1, 1, 16)]);
        node.run_for_seconds(5);
        assert!(node.disk.contains_bytes(&secret));
    }
    source.commit(&shard_id, vec![create_mutation("secret", Operation::Purge)]);
    transfer_state(&mut source, &mut learner, &shard_id);
    let holds_secret = [&mut source, &mut learner].map(|node| {
        node.run_for_seconds(5);
        node.disk.contains_bytes(&secret)
    });
    assert_eq!(holds_secret, [false, false]);
    assert_eq!(learner.verify_contents(), source.verify_contents());
}

#[test]
fn an_index_transfer_erases_the_values_of_a_replaced_chain() {
    let (mut source, shard_id, secret) = create_node_with_secret(true);
    let (mut writer, _, _) = create_node_with_secret(false);
    writer.run_for_seconds(5);
    assert!(writer.disk.contains_bytes(&secret));
    source.commit(&shard_id, vec![create_put("secret", "second")]);
    source.commit(&shard_id, vec![create_mutation("secret", Operation::Purge)]);
    source.now += 2 * REQUEST_ID_RETENTION_US;
    source.commit(&shard_id, vec![create_put("later", "")]);
    transfer_state(&mut source, &mut writer, &shard_id);
    writer.run_for_seconds(5);
    assert!(!writer.disk.contains_bytes(&secret));
}

#[test]
fn an_erasure_of_freed_values_survives_a_restart_and_keeps_records_and_tail() {
    for keeps_values in [false, true] {
        let ((mut node, shard_id), name) = (TestNode::with_shard(keeps_values), "k".repeat(1000));
        let create_puts = |indexes: std::ops::Range<u64>| {
            indexes.map(|index| create_put(&name, generate_value(index, 16))).collect()
        };
        node.commit(&shard_id, create_puts(0..5));
        node.append(&shard_id, create_puts(5..6)).unwrap();
        let expected = node.verify_contents();
        node.ledger.erase_freed_values(&shard_id);
        // Any logged change also logs the settled head.
        node.ledger.put_metadata(b"filler", Vec::new());
        node.write_batch().unwrap();
        node.restart_after_power_loss();
        node.run_for_seconds(5);
        assert!(node.verify_contents() == expected);
        assert!((0..5).all(|index| node.disk.contains_bytes(&generate_value(index, 16)) == keeps_values));
    }
}

#[test]
fn an_index_erases_only_the_settled_values_of_other_signers_also_after_a_restart() {
    for (keeps_values, is_signer) in [(false, false), (false, true), (true, false)] {
        let (mut node, shard_id) = TestNode::with_shard(keeps_values);
        let create_puts = |seed| vec![create_put(&"k".repeat(1000), generate_value(seed, 16)); 3];
        let signer = node.commit(&shard_id, create_puts(1)).head.signer.node;
        node.append(&shard_id, create_puts(2)).unwrap();
        node.ledger.put_metadata(b"logs the settled head", Vec::new());
        node.write_batch().unwrap();
        let expected = node.verify_contents();
        node.disk.crash();
        let node_id =
            if is_signer { signer } else { NodeId { lab: LabId(signer.lab.0.map(|byte| !byte)), ..signer } };
        let config = StoreConfig { node: Some(node_id), ..StoreConfig::for_simulation() };
        node.ledger = Ledger::open(Arc::new(node.disk.clone()), config).unwrap();
        node.run_for_seconds(5);
        assert!(node.verify_contents() == expected);
        assert_eq!(node.disk.contains_bytes(&generate_value(1, 16)), keeps_values || is_signer);
    }
}

#[test]
fn a_scrub_of_freed_values_continues_in_successors_and_keeps_records_and_retained_values() {
    for keeps_values in [false, true] {
        let (mut node, shard_id) = TestNode::with_shard(keeps_values);
        let puts = (0..5).map(|index| create_put(&index.to_string().repeat(1000), generate_value(index, 16)));
        node.commit(&shard_id, puts.collect());
        node.flush();
        node.ledger.scrub_freed_values(&shard_id);
        let successors = node.plan_split(&shard_id).unwrap();
        node.ledger.derive_successors(&shard_id, &successors);
        let expected = node.verify_contents();
        node.run_for_seconds(8);
        assert!(node.verify_contents() == expected);
        assert!((0..5).all(|index| node.disk.contains_bytes(&generate_value(index, 16)) == keeps_values));

        let checkpoint_count = node.ledger.get_statistics().checkpoint_count;
        successors.iter().for_each(|successor| node.ledger.scrub_freed_values(&successor.compute_id()));
        node.run_for_seconds(8);
        assert_eq!(node.ledger.get_statistics().checkpoint_count, checkpoint_count);
    }
}

/// Saves `value` under "secret" in a segment that the values of shard `filler_id` keep from being compacted.
fn put_between_large_values(node: &mut TestNode, shard_id: &ShardId, filler_id: &ShardId, value: &[u8]) {
    node.commit(shard_id, vec![create_put("secret", value.to_vec())]);
    for index in 0..30 {
        node.commit(filler_id, vec![create_put(&format!("large-{index}"), generate_value(50 + index, 6000))]);
        node.flush();
    }
}

#[test]
fn a_dropped_shard_leaves_no_expired_settled_or_unsettled_value_also_after_a_restart() {
    let (mut node, shard_id) = TestNode::with_shard(true);
    let filler_id = node.create_shard(1, true);
    let secrets = [1, 2, 3, 4].map(|seed| generate_value(seed, 16));
    secrets[..3].iter().for_each(|secret| put_between_large_values(&mut node, &shard_id, &filler_id, secret));
    node.commit(&shard_id, vec![create_expiry("secret", 1, 1, 16)]);
    node.append(&shard_id, vec![create_put("secret", secrets[3].clone())]).unwrap();
    node.commit(&filler_id, vec![create_put("last", generate_value(5, 6000))]);
    node.run_for_seconds(5);
    assert_eq!(secrets.each_ref().map(|secret| node.disk.contains_bytes(secret)), [true; 4]);
    node.ledger.drop_shard(&shard_id);
    node.write_batch().unwrap();
    node.restart_after_power_loss();
    node.run_for_seconds(5);
    assert_eq!(secrets.each_ref().map(|secret| node.disk.contains_bytes(secret)), [false; 4]);
    assert_eq!(node.read_latest_value(&filler_id, "large-0").unwrap(), generate_value(50, 6000));
}

#[test]
fn a_trimmed_value_is_erased_on_a_replica_and_on_a_writer_also_through_a_transfer() {
    for keeps_values in [true, false] {
        let secret = generate_value(1, 16);
        let [(mut source, shard_id), (mut learner, _)] = [keeps_values, true].map(|keeps_values| {
            let (mut node, shard_id) = TestNode::with_shard(keeps_values);
            let filler_id = node.create_shard(1, true);
            put_between_large_values(&mut node, &shard_id, &filler_id, &secret);
            node.commit(&shard_id, vec![create_put("secret", "second")]);
            node.commit(&shard_id, vec![create_expiry("secret", 1, 1, 16)]);
            node.run_for_seconds(5);
            assert!(node.disk.contains_bytes(&secret));
            (node, shard_id)
        });
        let trim = source.create_trim(&shard_id, "secret", 2).unwrap();
        source.commit(&shard_id, vec![trim]);
        if keeps_values {
            transfer_state(&mut source, &mut learner, &shard_id);
        }
        for mut node in [source].into_iter().chain(keeps_values.then_some(learner)) {
            node.run_for_seconds(5);
            assert!(!node.disk.contains_bytes(&secret));
            assert_eq!(node.read_latest_value(&shard_id, "secret"), keeps_values.then(|| "second".into()));
        }
    }
}

#[test]
fn a_purge_erases_a_trimmed_value_before_the_checkpoint_of_the_trim_is_due() {
    let (mut node, shard_id) = TestNode::with_shard(true);
    let secret = generate_value(1, 16);
    node.commit(&shard_id, (0..16_000).map(|index| create_put(&index.to_string(), "v")).collect());
    put_between_large_values(&mut node, &shard_id, &shard_id, &secret);
    node.commit(&shard_id, vec![create_put("secret", "")]);
    node.run_for_seconds(30);
    node.commit(&shard_id, vec![create_expiry("secret", 1, 1, 16)]);
    let trim = node.create_trim(&shard_id, "secret", 2).unwrap();
    node.commit(&shard_id, vec![trim]);
    node.run_for_seconds(4);
    assert!(node.disk.contains_bytes(&secret));
    node.commit(&shard_id, vec![create_mutation("secret", Operation::Purge)]);
    node.run_for_seconds(4);
    assert!(!node.disk.contains_bytes(&secret));
}
