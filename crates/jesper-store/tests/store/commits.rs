//! Staging, appending, truncating and settling commits, the head log, and successors.

use jesper_store::CommitError;
use jesper_tree::log::MerkleLog;
use jesper_tree::verify_proof;
use jesper_types::{CommitBody, Head, Mutation, Operation, Query, TermStart, VersionRange};

use crate::harness::*;

pub fn create_expiry(name: &str, first: u64, last: u64, byte_count: u64) -> Mutation {
    create_mutation(name, Operation::Expire { versions: vec![VersionRange { first, last }], byte_count })
}

#[test]
fn a_replica_replays_commits_and_reads_them_back_after_a_restart() {
    let (mut writer, shard_id) = TestNode::with_shard(false);
    let (mut replica, _) = TestNode::with_shard(true);
    let with_metadata = create_mutation("c", Operation::Put { value: "x".into(), metadata: vec![1, 2] });
    let bodies = [
        CommitBody::Write(vec![
            create_put("a", "one"),
            create_put("b", ""),
            create_put("a", "three"),
            with_metadata,
        ]),
        CommitBody::Write(vec![create_mutation("b", Operation::Delete), create_expiry("a", 1, 1, 3)]),
        CommitBody::Write(vec![create_mutation("c", Operation::Purge)]),
        CommitBody::TermStart(TermStart {
            follows_seal: false,
            adopted: None,
            promises: Vec::new(),
            cited_evidence: vec![[3; 32]],
        }),
    ];
    let commits =
        bodies.map(|body| write_commit(&mut writer.ledger, &shard_id, writer.term, 5, body).unwrap().into());
    commits.iter().for_each(|commit: &std::sync::Arc<_>| replica.ledger.append_commit(commit).unwrap());
    replica.flush();
    replica.restart_after_power_loss();

    assert_eq!(replica.verify_contents()[&shard_id].tail, commits);
    assert_eq!(replica.verify_contents(), writer.verify_contents());
    assert_eq!(replica.read_latest_value(&shard_id, "a").unwrap(), "three");
    assert_eq!(replica.read_latest_value(&shard_id, "b"), None);
}

#[test]
fn a_commit_with_a_wrong_head_is_refused_and_not_stored() {
    let (mut writer, shard_id) = TestNode::with_shard(false);
    let (mut replica, _) = TestNode::with_shard(true);
    let commit = writer.append(&shard_id, vec![create_put("a", "one")]).unwrap();
    let position = replica.ledger.appended_position();
    let mut assert_refused = |expected: &str, forge_head: fn(&mut Head)| {
        let mut forged = commit.clone();
        forge_head(&mut forged.head.payload);
        assert!(
            matches!(replica.ledger.append_commit(&forged), Err(CommitError::Mismatch(field)) if field == expected)
        );
    };
    assert_refused("tree_root", |head| head.tree_root[0] ^= 1);
    assert_refused("batch_root", |head| head.batch_root[0] ^= 1);
    assert_refused("log_root", |head| head.log_root[0] ^= 1);
    assert_refused("sequence", |head| head.counter.sequence += 1);
    assert_refused("kind", |head| head.kind = jesper_types::HeadKind::Seal);
    assert_eq!(replica.ledger.appended_position(), position);
    assert_eq!(replica.ledger.get_statistics().index_bytes, 0);
}

#[test]
fn an_expiry_must_state_the_bytes_that_it_newly_removes() {
    for keeps_values in [true, false] {
        let (mut node, shard_id) = TestNode::with_shard(keeps_values);
        node.commit(&shard_id, vec![create_put("a", "1"), create_put("a", "22"), create_put("a", "4444")]);
        let result = node.append(&shard_id, vec![create_put("a", "new"), create_expiry("a", 2, 3, 5)]);
        assert!(matches!(result, Err(CommitError::Mutation { index: 1, .. })));
        node.commit(&shard_id, vec![create_put("a", "new"), create_expiry("a", 2, 3, 6)]);
        assert!(node.append(&shard_id, vec![create_expiry("a", 1, 1, 0)]).is_err());
        node.commit(&shard_id, vec![create_expiry("a", 1, 1, 1)]);
        let header = node.ledger.find_record(&shard_id, &create_key("a")).unwrap().unwrap().header;
        assert_eq!((header.retained_bytes, header.chain_bytes), (3, 6 * (256 + 6) + 2 * 16));
        assert_eq!(node.ledger.get_summary(&shard_id).byte_count, header.compute_charge());
    }
}

#[test]
fn each_tail_sequence_has_its_own_tree_and_truncation_restores_it() {
    let (mut node, shard_id) = TestNode::with_shard(true);
    let mut commits = vec![node.commit(&shard_id, vec![create_put("a", "0")])];
    commits.push(node.append(&shard_id, vec![create_put("a", "1")]).unwrap());
    let expected = node.verify_contents();
    node.term.number += 1;
    commits.push(node.append(&shard_id, vec![create_put("a", "2")]).unwrap());
    assert_eq!(node.ledger.get_shard(&shard_id).unwrap().term_heads().len(), 2);

    let query = Query::point(create_key("a").as_bytes());
    for (sequence, commit) in (0..).zip(&commits) {
        let (proof, locations) = node.ledger.prove(&shard_id, sequence, &query);
        verify_proof(&commit.head.tree_root, &query, &proof).unwrap();
        let record = node.ledger.read_record(locations[0]).unwrap();
        assert_eq!(node.ledger.read_value(&record).unwrap(), sequence.to_string());
    }
    node.ledger.truncate_tail(&shard_id, 2);
    assert_eq!(node.verify_contents(), expected);
    node.ledger.truncate_tail(&shard_id, 0);
    assert_eq!(node.read_latest_value(&shard_id, "a").unwrap(), "0");
}

#[test]
fn settling_causes_no_sync_but_becomes_durable() {
    let (mut node, shard_id) = TestNode::with_shard(true);
    let commit = node.append(&shard_id, vec![create_put("a", "one")]).unwrap();
    node.flush();
    node.ledger.settle(&shard_id, certify_head(&commit.head));
    assert!(node.ledger.take_write_batch().is_none());
    node.run_for_seconds(1);
    node.restart_after_power_loss();
    assert_eq!(node.verify_contents()[&shard_id].settled, Some(certify_head(&commit.head)));
}

#[test]
fn a_head_log_on_disk_proves_like_one_in_memory() {
    let (mut node, parent_id) = TestNode::with_shard(true);
    let mut expected = MerkleLog::new();
    for index in 0..2100 {
        let mutations = Vec::from_iter((index < 2).then(|| create_put(&index.to_string(), "x")));
        let head = node.commit(&parent_id, mutations).head;
        assert_eq!(head.log_root, expected.get_root());
        expected.push(head.compute_hash());
    }
    let (mut learner, _) = TestNode::with_shard(true);
    let (target, pages) = node.export_to(&learner, &parent_id);
    assert!(learner.import(&parent_id, &target, &pages).unwrap());
    let successors = node.plan_split(&parent_id).unwrap();
    node.ledger.derive_successors(&parent_id, &successors);
    node.ledger.drop_shard(&successors[0].compute_id());

    for (mut node, shard_id) in [(node, successors[1].compute_id()), (learner, parent_id)] {
        node.run_for_seconds(2);
        node.restart_after_power_loss();
        for sequence in (0..2100).step_by(17) {
            assert_eq!(node.ledger.get_head_hash(&shard_id, sequence), expected.get_leaf(sequence));
            for size in [sequence + 1, 256, 777, 1024, 2048, 2100] {
                assert_eq!(
                    node.ledger.prove_head(&shard_id, sequence, size),
                    expected.prove_inclusion(sequence, size)
                );
            }
        }
        node.ledger.drop_shard(&shard_id);
        node.run_for_seconds(3);
        assert!(sum_data_bytes(&node.disk) < 8 << 10, "the last holder frees the shared blocks");
    }
}

#[test]
fn successors_start_from_the_settled_state_of_their_range() {
    let (mut node, parent_id) = TestNode::with_shard(true);
    let base = node.commit(&parent_id, ["a", "b", "c", "d"].map(|name| create_put(name, name)).into());
    let successors = node.plan_split(&parent_id).unwrap();
    let roots = successors
        .each_ref()
        .map(|successor| node.ledger.compute_restricted_root(&parent_id, &successor.range));
    node.append(&parent_id, vec![create_put("a", "unsettled")]).unwrap();
    node.ledger.derive_successors(&parent_id, &successors);

    assert!(node.ledger.get_shard(&parent_id).is_none());
    for (successor, root) in successors.iter().zip(roots) {
        assert_eq!(node.ledger.compute_restricted_root(&successor.compute_id(), &successor.range), root);
        let settled = node.verify_contents()[&successor.compute_id()].settled.clone().unwrap();
        assert_eq!((&settled.head, settled.receipts.len()), (&base.head, 0));
    }
    let lower_id = successors[0].compute_id();
    assert_eq!(node.read_latest_value(&lower_id, "a").unwrap(), "a");
    assert_eq!(node.read_latest_value(&lower_id, "d"), None);
    let result = node.append(&lower_id, vec![create_put("a", "x"), create_put("d", "x")]);
    assert!(matches!(result, Err(CommitError::Mutation { index: 1, .. })));
}

#[test]
fn the_keys_of_one_namespace_leave_tree_depth_for_the_others() {
    for (namespace, prefix, other_key) in [
        ("data", "", ("other", "")),
        ("_uploads", "to/data/", ("_uploads", "to/other/")),
        ("_chunks", "", ("_chunks", "0/other/")),
    ] {
        let (mut node, shard_id) = TestNode::with_shard(true);
        let mut put_key = |(namespace, name): (&str, &str)| {
            let key = jesper_types::Key::new(namespace, name).unwrap();
            node.append(&shard_id, vec![Mutation { key, ..create_put("", "value") }]).map(drop)
        };
        // Each key moves all earlier ones down by one level.
        let names =
            Vec::from_iter((0..600).rev().map(|length| format!("{prefix}{}/data/", "a".repeat(length))));
        let accepted_count = names.iter().filter(|name| put_key((namespace, name)).is_ok()).count();
        put_key(other_key).unwrap();
        put_key((namespace, &names[0])).unwrap();
        assert!((353..400).contains(&accepted_count), "{accepted_count} keys in {namespace}");
    }
}

#[test]
fn an_expiry_of_old_versions_is_checked_in_bounded_steps() {
    let (mut writer, shard_id) = TestNode::with_shard(true);
    let (mut replica, _) = TestNode::with_shard(true);
    let puts = writer.commit(&shard_id, vec![create_put("key", "abc"); 1000]);
    replica.ledger.append_commit(&puts).unwrap();
    let wrong_size = writer.append(&shard_id, vec![create_expiry("key", 1, 500, 1499)]);
    assert!(matches!(wrong_size, Err(jesper_store::CommitError::Mutation { index: 0, .. })));

    let expiries = vec![create_expiry("key", 1, 500, 1500), create_expiry("key", 501, 600, 300)];
    let commit = writer.commit(&shard_id, expiries);
    let (mut walks, mut step_work_us) = (Default::default(), Vec::new());
    while replica.ledger.get_shard(&shard_id).unwrap().last_head() != Some(&commit.head) {
        let start_us = replica.ledger.get_total_work_us();
        let error = replica.ledger.append_commit_stepwise(&commit, &mut walks).err();
        assert!(error.is_none_or(|error| error.is_unfinished()));
        step_work_us.push(replica.ledger.get_total_work_us() - start_us);
    }
    let total_us: u64 = step_work_us.iter().sum();
    assert!(step_work_us.iter().all(|work_us| *work_us < total_us / 50), "{step_work_us:?}");
}
