//! Chains that are long enough to have skip hashes and index entries.

use std::ops::Range;

use jesper_store::{Disk, ReadError, StoredRecord};
use jesper_tree::{Forest, Leaf, log::MerkleLog};
use jesper_types::{
    Commit, HistoryRange, Mutation, Operation, RecordCounter, RecordHeader, ShardId, VersionRange,
};

use crate::crashes::assert_nothing_leaks;
use crate::harness::*;

const VERSION_COUNT: u64 = 40_000;
/// A walk of all versions takes over 80,000.
const MAX_WORK_US: u64 = 3000;

fn put_versions(node: &mut TestNode, shard_id: &ShardId, versions: Range<u64>) {
    for batch in Vec::from_iter(versions).chunks(1000) {
        node.commit(
            shard_id,
            batch.iter().map(|version| create_put("key", version.to_le_bytes().to_vec())).collect(),
        );
        node.flush();
    }
}

fn create_expiry(first: u64, last: u64) -> Mutation {
    let versions = vec![VersionRange { first, last }];
    create_mutation("key", Operation::Expire { versions, byte_count: 8 * (last + 1 - first) })
}

/// Returns the links that prove `version`, after checking that each one names the next.
fn prove_version(node: &TestNode, shard_id: &ShardId, version: u64) -> Vec<StoredRecord> {
    let (ledger, range) = (&node.ledger, HistoryRange::from_version(version));
    let latest = ledger.find_record(shard_id, &create_key("key")).unwrap().unwrap();
    while let Err(error) = ledger.seek_link(shard_id, &latest, |link| link.version > version) {
        assert!(matches!(error, ReadError::Unfinished { .. }), "{error}");
    }
    let links = Vec::from_iter(std::iter::successors(Some(latest.clone()), |link| {
        let next = ledger
            .find_next_proof_link(shard_id, link, range)
            .filter(|_| !range.is_last_link(&latest.header, &link.header))?;
        Some(ledger.read_record(next).unwrap())
    }));
    for pair in links.windows(2) {
        let (RecordHeader { previous, skip_hashes, .. }, hash) =
            (&pair[0].header, pair[1].header.compute_hash());
        assert!(*previous == Some(hash) || skip_hashes.contains(&hash));
    }
    assert_eq!(ledger.read_value(links.last().unwrap()).unwrap(), version.to_le_bytes()[..]);
    links
}

/// A checkpoint lists the garbage at its time, so it shrinks only with the next one.
fn sum_log_bytes(node: &TestNode) -> u64 {
    let other_files = node.disk.list_files().unwrap().into_iter().filter(|file| !file.name.contains('.'));
    node.disk.get_used_bytes() - other_files.map(|file| file.length).sum::<u64>()
}

fn assert_bounded_work(node: &mut TestNode, operation: impl FnOnce(&mut TestNode)) {
    let start = node.ledger.get_total_work_us();
    operation(node);
    let work_us = node.ledger.get_total_work_us() - start;
    assert!(work_us < MAX_WORK_US, "work_us is {work_us}");
}

fn assert_short_proofs(node: &mut TestNode, shard_id: &ShardId) {
    for version in [200, 251, 20_000, 33_333, VERSION_COUNT] {
        assert_bounded_work(node, |node| assert!(prove_version(node, shard_id, version).len() < 400));
    }
}

#[test]
fn proofs_and_expiries_read_few_links_after_restarts_transfers_and_splits() {
    let (mut source, shard_id) = TestNode::with_shard(true);
    let (mut learner, _) = TestNode::with_shard(true);
    source.commit(&shard_id, vec![create_put("other", "value")]);
    for versions in [1..VERSION_COUNT / 2, VERSION_COUNT / 2..VERSION_COUNT + 1] {
        put_versions(&mut source, &shard_id, versions);
        let (target, pages) = source.export_to(&learner, &shard_id);
        assert!(learner.import(&shard_id, &target, &pages).unwrap());
    }
    for mut node in [source, learner] {
        assert_short_proofs(&mut node, &shard_id);
        // This logs the settled head.
        node.ledger.put_metadata(b"filler", Vec::new());
        // The first restart replays the log, and the second one loads a checkpoint.
        for _ in 0..2 {
            while let Some(batch) = node.ledger.take_write_batch() {
                node.ledger.finish_write_batch(batch.execute()).unwrap();
            }
            node.restart_after_power_loss();
            assert_short_proofs(&mut node, &shard_id);
            node.run_for_seconds(2);
        }
        let successors = node.plan_split(&shard_id).unwrap();
        node.ledger.derive_successors(&shard_id, &successors);
        let shard_id = successors[0].compute_id();
        assert_short_proofs(&mut node, &shard_id);
        assert_bounded_work(&mut node, |node| {
            node.commit(&shard_id, vec![create_expiry(1, 99)]);
            while node.ledger.get_statistics().queued_release_count > 0 {
                node.ledger.run_background_step(node.now);
            }
        });
        assert!(node.append(&shard_id, vec![create_expiry(99, 100)]).is_err());
        node.verify_contents();
    }
}

#[test]
fn a_truncated_tail_leaves_no_index_entry() {
    let (mut node, shard_id) = TestNode::with_shard(true);
    put_versions(&mut node, &shard_id, 1..1000);
    let abandoned = node.append(&shard_id, vec![create_put("key", "abandoned"); 1000]).unwrap();
    node.ledger.truncate_tail(&shard_id, abandoned.head.counter.sequence);
    put_versions(&mut node, &shard_id, 1000..3000);
    node.run_for_seconds(2);
    assert!(prove_version(&node, &shard_id, 1100).len() < 300);
}

/// Returns the first commit of `shard_id` as format versions 1 to 4 derived it, without skip hashes.
fn create_legacy_commit(shard_id: &ShardId, version_count: u64) -> Commit {
    let mutations =
        Vec::from_iter((1..=version_count).map(|version| create_put("key", version.to_le_bytes().to_vec())));
    let mut commit = TestNode::with_shard(true).0.append(shard_id, mutations.clone()).unwrap();
    let mut headers = Vec::<RecordHeader>::new();
    for (index, mutation) in (0..).zip(&mutations) {
        let current = headers.last().map(|header| (header, header.compute_hash()));
        let counter = RecordCounter { commit: commit.head.counter, index };
        headers.push(RecordHeader {
            skip_hashes: Vec::new(),
            ..mutation.derive_header(current, counter, 0).unwrap()
        });
    }
    let (latest, mut forest) = (headers.last().unwrap(), Forest::new());
    let leaf = Leaf {
        digest: latest.compute_hash(),
        sequence: 0,
        byte_count: latest.compute_charge(),
        is_live: true,
        location: 0,
    };
    let root = forest.build([(latest.key.as_bytes(), leaf)]).unwrap();
    commit.head.payload.tree_root = forest.get_root_hash(root);
    commit.head.payload.batch_root =
        MerkleLog::from_iter(headers.iter().map(RecordHeader::compute_hash)).get_root();
    commit
}

#[test]
fn a_commit_without_skip_hashes_is_replayed_transferred_and_continued() {
    let (mut node, shard_id) = TestNode::with_shard(true);
    let commit = create_legacy_commit(&shard_id, 1000);
    node.ledger.append_commit(&commit).unwrap();
    node.ledger.settle(&shard_id, certify_head(&commit.head));
    assert_eq!(prove_version(&node, &shard_id, 1).len(), 1000);
    put_versions(&mut node, &shard_id, 1001..5000);
    let (mut learner, _) = TestNode::with_shard(true);
    let (target, pages) = node.export_to(&learner, &shard_id);
    assert!(learner.import(&shard_id, &target, &pages).unwrap());
    assert!(prove_version(&learner, &shard_id, 1).len() < 1300);
    assert_eq!(learner.verify_contents(), node.verify_contents());
}

#[test]
fn a_trim_frees_the_charge_and_the_disk_of_every_copy() {
    let (mut source, shard_id) = TestNode::with_shard(true);
    let commit = create_legacy_commit(&shard_id, 1000);
    source.ledger.append_commit(&commit).unwrap();
    source.ledger.settle(&shard_id, certify_head(&commit.head));
    let copy_state = |source: &mut TestNode, receiver: &mut TestNode| {
        let (target, pages) = source.export_to(receiver, &shard_id);
        assert!(receiver.import(&shard_id, &target, &pages).unwrap());
    };
    // These copies end below the trim point, end above it, and are empty.
    let mut receivers = [(); 3].map(|()| TestNode::with_shard(true).0);
    copy_state(&mut source, &mut receivers[0]);
    put_versions(&mut source, &shard_id, 1001..5000);
    copy_state(&mut source, &mut receivers[1]);
    let (charge, disk_bytes) = (source.ledger.get_summary(&shard_id).byte_count, sum_log_bytes(&source));

    let trim = source.create_trim(&shard_id, "key", 4900).unwrap();
    assert!(source.append(&shard_id, vec![trim.clone()]).is_err(), "the versions are retained");
    source.commit(&shard_id, vec![create_expiry(1, 4950)]);
    let recent_trim = Mutation { request_id: Default::default(), ..trim.clone() };
    assert!(source.append(&shard_id, vec![recent_trim]).is_err(), "the links can have current request ids");
    source.commit(&shard_id, vec![trim.clone()]);
    assert!(source.append(&shard_id, vec![trim]).is_err(), "the point only rises");
    receivers.iter_mut().for_each(|receiver| copy_state(&mut source, receiver));

    let expected = source.verify_contents();
    assert_eq!(expected[&shard_id].chains[0].len(), 102);
    for mut node in receivers.into_iter().chain([source]) {
        node.run_for_seconds(10);
        assert!(node.ledger.get_summary(&shard_id).byte_count < charge / 30);
        assert!(sum_log_bytes(&node) < disk_bytes / 30);
        assert_eq!(node.ledger.get_statistics().failed_record_read_count, 0);
        node.restart_after_power_loss();
        assert_eq!(node.verify_contents(), expected);
        assert_nothing_leaks(node);
    }
}

#[test]
fn an_export_keeps_the_links_of_a_later_trim() {
    let (mut source, shard_id) = TestNode::with_shard(true);
    put_versions(&mut source, &shard_id, 1..500);
    source.commit(&shard_id, vec![create_expiry(1, 400)]);
    let target = source.ledger.get_shard(&shard_id).unwrap().settled().unwrap().clone();
    let mut export = source.ledger.begin_export(&shard_id, 0, true);
    source.commit(&shard_id, vec![source.create_trim(&shard_id, "key", 401).unwrap()]);
    source.run_for_seconds(5);
    let mut pages = vec![source.ledger.export_page(&mut export).unwrap()];
    while !pages[pages.len() - 1].is_last {
        pages.push(source.ledger.export_page(&mut export).unwrap());
    }
    source.ledger.end_export(export);
    assert!(TestNode::with_shard(true).0.import(&shard_id, &target, &pages).unwrap());
}

#[test]
fn a_search_below_the_first_link_reads_no_trimmed_link() {
    let (mut node, shard_id) = TestNode::with_shard(true);
    put_versions(&mut node, &shard_id, 1..5000);
    node.commit(&shard_id, vec![create_expiry(1, 4900)]);
    node.commit(&shard_id, vec![node.create_trim(&shard_id, "key", 4901).unwrap()]);
    node.run_for_seconds(10);
    let latest = node.ledger.find_record(&shard_id, &create_key("key")).unwrap().unwrap();
    // Any reader can name this start of a history, which lies between the trim point and the first link.
    let chain_bytes = latest.header.trim_point.unwrap().chain_bytes + 1;
    let result = node.ledger.seek_link(&shard_id, &latest, |link| link.chain_bytes > chain_bytes);
    assert!(matches!(result, Ok(None)), "{result:?}");
    assert_eq!(node.ledger.get_statistics().failed_record_read_count, 0);
}

#[test]
fn a_transfer_needs_no_corrupt_link_that_its_source_has_trimmed() {
    let (mut source, shard_id) = TestNode::with_shard(true);
    let (mut receiver, _) = TestNode::with_shard(true);
    put_versions(&mut source, &shard_id, 1..7);
    let (target, pages) = source.export_to(&receiver, &shard_id);
    assert!(receiver.import(&shard_id, &target, &pages).unwrap());
    receiver.run_for_seconds(10);
    let latest = receiver.ledger.find_record(&shard_id, &create_key("key")).unwrap().unwrap();
    assert!(receiver.disk.overwrite_bytes(&latest.header.value_hash, 8));
    assert!(receiver.ledger.find_record(&shard_id, &create_key("key")).is_err());

    source.commit(&shard_id, vec![create_mutation("key", Operation::Purge)]);
    source.commit(&shard_id, vec![source.create_trim(&shard_id, "key", 7).unwrap()]);
    let (target, pages) = source.export_to(&receiver, &shard_id);
    assert!(receiver.import(&shard_id, &target, &pages).unwrap());
    receiver.run_for_seconds(10);
    receiver.restart_after_power_loss();
    assert_eq!(receiver.verify_contents(), source.verify_contents());
}
