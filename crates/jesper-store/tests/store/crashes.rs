//! Seeded random operations with a crash at a random disk operation. Recovery must yield the state
//! after some operation that is not older than the last durable one. `JESPER_STORE_SEEDS` sets the
//! number of seeds.

use std::collections::BTreeMap;

use jesper_store::{Disk, Ledger, StoreError};
use jesper_types::{KeyRange, Mutation, Operation, REQUEST_ID_RETENTION_US, ShardId};
use rand::seq::IteratorRandom;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::commits::create_expiry;
use crate::harness::*;

const VALUE_BYTES: usize = 300;

#[test]
fn recovery_yields_a_prefix_that_includes_everything_durable() {
    check_recovery(TestNode::new);
}

#[test]
fn recovery_with_parity_files_yields_such_a_prefix_too() {
    check_recovery(TestNode::with_parity);
}

fn check_recovery(create_node: fn(u64) -> TestNode) {
    let seed_count = std::env::var("JESPER_STORE_SEEDS").map_or(40, |text| text.parse().unwrap());
    let mut compaction_count = 0;
    for seed in 0..seed_count {
        println!("seed {seed}");
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut node = create_node(seed);
        for _ in 0..10 {
            node.disk.fail_after(random.random_range(0..150));
            let candidates = run_until_failure(&mut node, &mut random);
            compaction_count += node.ledger.get_statistics().compaction_count;
            let durable_position = node.ledger.durable_position();
            restart_node(&mut node, &mut random);
            assert!(node.ledger.durable_position() >= durable_position);
            assert!(
                candidates.contains(&node.verify_contents()),
                "seed {seed} recovered an unexpected state"
            );
        }
        assert_nothing_leaks(node);
    }
    assert!(compaction_count > seed_count, "the runs exercise checkpoints and compaction");
}

/// Returns the states that recovery may yield.
fn run_until_failure(node: &mut TestNode, random: &mut ChaCha8Rng) -> Vec<BTreeMap<ShardId, ShardContents>> {
    let mut history = vec![(0, node.verify_contents())];
    loop {
        let result = run_operation(node, random);
        // Any logged change also logs the settled heads.
        node.ledger.put_metadata(b"filler", Vec::new());
        history.push((node.ledger.appended_position(), node.verify_contents()));
        assert_eq!(node.ledger.take_corrupt_values(), []);
        assert_eq!(node.ledger.get_statistics().failed_record_read_count, 0);
        if result.and_then(|()| run_driver(node, random)).is_err() {
            let durable_count =
                history.partition_point(|(position, _)| *position <= node.ledger.durable_position());
            return history.drain(durable_count - 1..).map(|(_, contents)| contents).collect();
        }
    }
}

fn restart_node(node: &mut TestNode, random: &mut ChaCha8Rng) {
    if random.random_bool(0.7) {
        node.disk.crash();
    }
    // This recovery may be interrupted too. If it is not, its result must survive a power loss.
    node.disk.fail_after(random.random_range(0..12));
    let recovered = TestNode::open(node.disk.clone()).map(|mut recovered| recovered.verify_contents());
    node.restart_after_power_loss();
    match recovered {
        Ok(contents) => assert_eq!(contents, node.verify_contents()),
        Err(error) => assert!(matches!(error, StoreError::Io(_)), "{error}"),
    }
}

pub fn assert_nothing_leaks(mut node: TestNode) {
    node.disk.set_capacity(u64::MAX);
    node.ledger.list_shards().iter().for_each(|shard_id| node.ledger.drop_shard(shard_id));
    node.run_for_seconds(5);
    // A little garbage does not trigger a checkpoint, so this adds enough.
    node.ledger.put_metadata(b"filler", vec![0; 4096]);
    node.run_for_seconds(2);
    assert_eq!(node.ledger.get_statistics().index_bytes, 0);
    let files = node.disk.list_files().unwrap();
    let mut segments = files.iter().filter(|file| file.name.trim_end_matches(".parity").contains('.'));
    assert!(
        segments.all(|file| file.name.trim_end_matches(".parity").ends_with("-0.packed")),
        "live bytes remain in {files:?}"
    );
}

fn run_driver(node: &mut TestNode, random: &mut ChaCha8Rng) -> Result<(), StoreError> {
    let is_nearly_full = random.random_bool(0.05);
    let spare_bytes = if is_nearly_full { random.random_range(0..2000) } else { 1 << 40 };
    node.disk.set_capacity(node.disk.get_used_bytes() + spare_bytes);
    node.now += if random.random_bool(0.05) { REQUEST_ID_RETENTION_US } else { 100_000 };
    node.ledger.run_background_step(node.now);
    // One batch stays in flight while several of the other kind finish.
    let mut take_batch = [Ledger::take_write_batch, Ledger::take_background_batch];
    take_batch.shuffle(random);
    let slow_batch = random.random_bool(0.8).then(|| take_batch[0](&mut node.ledger)).flatten();
    for _ in 0..random.random_range(0..6) {
        if let Some(batch) = take_batch[1](&mut node.ledger) {
            node.ledger.finish_write_batch(batch.execute())?;
        }
    }
    slow_batch.map_or(Ok(()), |batch| node.ledger.finish_write_batch(batch.execute()))
}

fn run_operation(node: &mut TestNode, random: &mut ChaCha8Rng) -> Result<(), StoreError> {
    let Some(&shard_id) = node.ledger.list_shards().choose(random).filter(|_| random.random_bool(0.98))
    else {
        node.create_shard(random.random(), random.random_bool(0.7));
        return Ok(());
    };
    if random.random_bool(0.06) {
        return import_newer_state(node, &shard_id, random);
    }
    let mut batches_in_flight = [node.ledger.take_write_batch(), node.ledger.take_background_batch()];
    batches_in_flight.shuffle(random);
    let shard = node.ledger.get_shard(&shard_id).unwrap();
    let sequence = shard.next_sequence().saturating_sub(random.random_range(1..4));
    match random.random_range(0..100) {
        0..55 => drop(node.append(&shard_id, generate_mutations(node, &shard_id, random))),
        55..88 => {
            if let Some(certified) = shard.get_tail_head(sequence).map(certify_head) {
                node.ledger.settle(&shard_id, certified);
            }
        }
        88..94 => {
            node.term.number += 1;
            node.ledger.truncate_tail(&shard_id, sequence);
        }
        94..98 => {
            if let Some(successors) = node.plan_split(&shard_id) {
                node.ledger.derive_successors(&shard_id, &successors[random.random_range(0..2)..]);
            }
        }
        _ => node.ledger.drop_shard(&shard_id),
    }
    batches_in_flight
        .into_iter()
        .flatten()
        .try_for_each(|batch| node.ledger.finish_write_batch(batch.execute()))
}

fn generate_mutations(node: &TestNode, shard_id: &ShardId, random: &mut ChaCha8Rng) -> Vec<Mutation> {
    let range = &node.ledger.get_shard(shard_id).unwrap().descriptor().range;
    let mutations = (0..random.random_range(1..6)).map(|_| {
        let name = random.random_range(0..12).to_string();
        match (random.random_range(0..16), random.random_range(1..4)) {
            (0, _) => create_mutation(&name, Operation::Delete),
            (1, _) => create_mutation(&name, Operation::Purge),
            (2, version) => create_expiry(&name, version, version, VALUE_BYTES as u64),
            (3, _) => create_put(&name, ""),
            (4..8, _) => {
                let latest =
                    node.ledger.find_record(shard_id, &create_key(&name)).unwrap().map(|link| link.header);
                let versions =
                    latest.map(|latest| latest.get_first_version()..latest.find_retained_version(1));
                let first_version =
                    versions.and_then(|versions| versions.choose(random)).map(|version| version + 1);
                let trim = first_version.and_then(|version| node.create_trim(shard_id, &name, version));
                trim.unwrap_or_else(|| create_put(&name, generate_value(random.random(), VALUE_BYTES)))
            }
            _ => create_put(&name, generate_value(random.random(), VALUE_BYTES)),
        }
    });
    mutations.filter(|mutation| range.contains(mutation.key.as_bytes())).collect()
}

/// Copies the shard to a second node, commits there, and imports the result while the driver runs.
fn import_newer_state(
    node: &mut TestNode,
    shard_id: &ShardId,
    random: &mut ChaCha8Rng,
) -> Result<(), StoreError> {
    let shard = node.ledger.get_shard(shard_id).unwrap();
    if shard.settled().is_none_or(|settled| settled.head.shard != *shard_id) {
        return Ok(());
    }
    let mut source = TestNode::new(0);
    source.ledger.create_shard(shard.descriptor(), shard.keeps_values());
    let (target, pages) = node.export_to(&source, shard_id);
    assert!(source.import(shard_id, &target, &pages).unwrap());

    node.term.number += 1;
    (source.term, source.now) = (node.term, node.now);
    for _ in 0..random.random_range(1..8) {
        let _ = source.append(shard_id, generate_mutations(&source, shard_id, random));
        source.now += random.random_range(0..REQUEST_ID_RETENTION_US);
    }
    source.commit(shard_id, Vec::new());
    node.now = source.now;
    let (target, pages) = source.export_to(node, shard_id);
    node.ledger.begin_import(
        shard_id,
        target,
        source.ledger.compute_restricted_root(shard_id, &KeyRange::full()),
    );
    for page in pages {
        run_driver(node, random)?;
        node.ledger.import_page(shard_id, page).unwrap();
    }
    Ok(())
}
