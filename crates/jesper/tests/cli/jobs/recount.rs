//! Tallies and recounts over many pages and shards.

use std::{ops::Range, process::Command, time::Instant};

use futures::{StreamExt, stream};
use jesper_client::Error;
use jesper_jobs::{
    TallyReport, fetch_tally, fetch_tiers,
    protocol::{ServiceRequest, call_node},
    recount_receipts,
};
use jesper_types::{Key, RECEIPTS_NAMESPACE, encode};

use super::forced_seal::{accept_all_losses, wait_for_refused_tally};
use super::{JobPool, read_size};
use crate::harness::{EXECUTABLE, Output, run_command, wait_until};

#[test]
fn tally_stays_exact_across_pages_splits_and_restarts() {
    let pool = JobPool::start(|layout| layout.settings.limits.split_record_count = 1500);
    save_receipts(&pool, 1, 2000..3200);
    assert_eq!(pool.get_accepted_counts(), [240, 0, 240, 240, 240, 240]);
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| save_receipts(&pool, 1, 0..2000));
        while !writer.is_finished() {
            assert!(pool.runtime.block_on(fetch_tally(&pool.clients[0])).unwrap().get_total_count() <= 3200);
        }
    });
    let (client, range) = (&pool.clients[1], Key::get_namespace_range(RECEIPTS_NAMESPACE));
    wait_until("the shard has split", || {
        pool.runtime.block_on(client.list_shards(client.lab(), &range)).unwrap().len() > 1
    });
    pool.list_lab_nodes(0).for_each(|node| node.kill().unwrap());
    save_receipts(&pool, 1, 3200..3300);
    pool.start_all().unwrap();
    assert_eq!(pool.get_accepted_counts(), [660, 0, 660, 660, 660, 660]);
}

/// The second node has a new disk while no receipt is readable, so only a copy can give it the count.
#[test]
fn standby_continues_from_the_counts_of_the_first_directory_node() {
    let pool = JobPool::start(|layout| layout.node_counts[0] = 2);
    let nodes = Vec::from_iter(pool.list_lab_nodes(0));
    let get_count = |index: usize| {
        let request = ServiceRequest::GetTally { timeout_ms: 1000 };
        let report =
            pool.runtime.block_on(call_node::<TallyReport>(&pool.clients[0], nodes[index].id, &request));
        report.ok().map(|report| report.get_total_count())
    };
    save_receipts(&pool, 1, 0..50);
    wait_until("the first node has counted 50", || get_count(0) == Some(50));
    pool.nodes().iter().filter(|node| node.id != nodes[0].id).for_each(|node| node.kill().unwrap());
    nodes[1].wipe().unwrap();
    pool.start_nodes([nodes[1]]).unwrap();
    wait_until("the second node has copied 50", || get_count(1) == Some(50));
    pool.start_all().unwrap();
    save_receipts(&pool, 1, 50..80);
    wait_until("the second node has counted 80", || {
        get_count(1).inspect(|count| assert!(*count <= 80)) == Some(80)
    });
}

/// Nobody requests a count, so only background passes run. Each worker needs all of its receipts for the tier.
#[test]
fn background_scan_counts_all_receipts_of_a_requester_that_was_idle() {
    let pool = JobPool::start(|layout| {
        let table = &mut layout.settings.tier_table;
        (table.min_requesters, table.tiers[1].threshold) = (1, 20);
    });
    save_receipts(&pool, 1, 0..100);
    wait_until("five labs are in tier 1", || {
        pool.runtime.block_on(fetch_tiers(&pool.clients[0])).unwrap().len() == 5
    });
}

/// Two replicas miss 50 receipts, and the other four members lose their disks.
#[test]
fn tally_is_exact_after_a_forced_seal_that_loses_counted_receipts() {
    let mut pool = JobPool::start(|layout| layout.node_counts = vec![1; 7]);
    let replicas = pool.locate_replicas("lab-01:_receipts/0");
    let is_member = |index: &usize| replicas.iter().any(|node| node.id.lab == pool.clients[*index].lab());
    let observer = pool.clients[(0..7).find(|index| *index != 1 && !is_member(index)).unwrap()].clone();
    let wait_for_count = |pool: &JobPool, expected_count| {
        wait_until(&format!("the tally and a recount are {expected_count}"), || {
            let tally = pool.runtime.block_on(fetch_tally(&observer)).unwrap();
            assert!(tally.get_total_count() <= 150, "a task was counted twice: {tally:?}");
            (tally.get_total_count(), tally.unread_shards.len()) == (expected_count, 0)
                && tally == pool.runtime.block_on(recount_receipts(&observer.new_session())).unwrap()
        })
    };
    save_receipts(&pool, 1, 0..99);
    // With two other replicas paused, the first two must save this receipt and all earlier ones.
    replicas[3..].iter().for_each(|node| node.pause().unwrap());
    save_receipts(&pool, 1, 99..100);
    replicas[3..].iter().for_each(|node| node.resume().unwrap());
    replicas[..2].iter().for_each(|node| node.kill().unwrap());
    save_receipts(&pool, 1, 100..150);
    wait_for_count(&pool, 150);

    replicas[2..]
        .iter()
        .copied()
        .chain(pool.list_lab_nodes(1))
        .for_each(|node| node.kill().and_then(|()| node.wipe()).unwrap());
    pool.start_all().unwrap();
    // The old session has seen the lost commits, so it refuses the shard.
    pool.clients[1] = pool.clients[1].new_session();
    let key = Key::new("raw", "key").unwrap();
    wait_until("the shard accepts writes", || {
        pool.runtime.block_on(pool.clients[1].put(key.clone(), vec![])).is_ok()
    });
    wait_for_refused_tally(&pool, &observer, pool.clients[1].lab(), 150);
    let lost_key = pool.sign_receipt(1, 0, 100).result().task.get_receipt_key();
    let result = pool.runtime.block_on(pool.clients[1].put(lost_key, vec![]));
    assert!(matches!(result, Err(jesper_client::Error::PossibleLoss { .. })), "{result:?}");
    accept_all_losses(&pool, &observer);
    wait_for_count(&pool, 100);
    save_receipts(&pool, 1, 100..150);
    wait_for_count(&pool, 150);
}

#[test]
#[ignore = "measurement"]
fn measure_recount() {
    let receipt_count = read_size("RECEIPT_COUNT", 300_000);
    let pool = &JobPool::start(|_| {});
    std::thread::scope(|scope| {
        for lab_index in 0..6 {
            scope.spawn(move || save_receipts(pool, lab_index, 0..receipt_count as u32 / 6));
        }
    });
    for core_count in [1, 2, 4, 8].repeat(read_size("ROUND_COUNT", 3)) {
        let (output, seconds) = time_command(pool, core_count, "tier --recount --json");
        println!(
            "{core_count} cores: {:.0} receipts/s; {}",
            receipt_count as f64 / seconds,
            output.stderr.trim()
        );
        let counts = output.parse_json_lines().into_iter().map(|row| row["accepted_count"].as_u64().unwrap());
        assert_eq!(counts.sum::<u64>(), receipt_count as u64);
    }
    for command_line in ["tier", "tier --export claim", "verify claim --pool pool/pool.toml"] {
        let (output, seconds) = time_command(pool, 1, command_line);
        println!("{command_line}: {seconds:.1} s; {}", output.stderr.trim());
    }
    println!("the claim has {} bytes", pool.get_path("claim").metadata().unwrap().len());
}

/// Runs `command_line` as lab 0 on `core_count` cores. Returns its output and its wall time in seconds.
fn time_command(pool: &JobPool, core_count: usize, command_line: &str) -> (Output, f64) {
    let mut command = Command::new("taskset");
    command.args(["-c", &format!("0-{}", core_count - 1)]);
    command.args(["/usr/bin/time", "-f", "%U + %S CPU s, %M KB", EXECUTABLE]).args(command_line.split(' '));
    command.current_dir(pool.get_path("")).env("JESPER_CONFIG", pool.get_client_config_path(0));
    let started_at = Instant::now();
    (run_command(&mut command, &[]).assert_success(), started_at.elapsed().as_secs_f64())
}

/// Saves receipts of one requester that credit the other five labs in turn.
fn save_receipts(pool: &JobPool, requester_index: usize, task_indexes: Range<u32>) {
    pool.runtime.block_on(stream::iter(task_indexes).for_each_concurrent(256, |index| async move {
        let receipt =
            pool.sign_receipt(requester_index, (requester_index + 1 + index as usize % 5) % 6, index);
        let save_receipt =
            || pool.clients[requester_index].put(receipt.result().task.get_receipt_key(), encode(&receipt));
        if save_receipt().await.is_err() {
            let retry = save_receipt().await;
            assert!(matches!(retry, Ok(_) | Err(Error::Conflict { .. })), "{retry:?}");
        }
    }));
}
