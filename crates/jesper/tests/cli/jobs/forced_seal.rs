//! A requester whose node keeps running through a forced seal that loses commits which that node has seen.

use jesper_client::RecordClient;
use jesper_jobs::{Attempt, TallyReport, fetch_tally, recount_receipts, run_attempt};
use jesper_types::LabId;

use super::JobPool;
use crate::harness::wait_until;

/// Waits until the tally and a recount of `client` report the loss of `requester`. The tally must keep `expected_count`.
pub(super) fn wait_for_refused_tally(
    pool: &JobPool,
    client: &RecordClient,
    requester: LabId,
    expected_count: u64,
) {
    let reports_loss = |report: &TallyReport| {
        report
            .unread_shards
            .iter()
            .any(|shard| shard.owner == requester && shard.cause.contains("jesper accept-loss"))
    };
    wait_until("the tally and a recount report the loss", || {
        let tally = pool.runtime.block_on(fetch_tally(client)).unwrap();
        assert_eq!(tally.get_total_count(), expected_count);
        reports_loss(&tally)
            && reports_loss(&pool.runtime.block_on(recount_receipts(&client.new_session())).unwrap())
    });
}

/// The destroyed nodes were replicas of other labs' shards too.
pub(super) fn accept_all_losses(pool: &JobPool, client: &RecordClient) {
    wait_until("every lab has accepted its loss", || {
        (0..pool.clients.len()).for_each(|lab_index| drop(pool.run(lab_index, &["accept-loss"])));
        pool.runtime.block_on(recount_receipts(&client.new_session())).unwrap().unread_shards.is_empty()
    });
}

/// Two replicas miss a receipt, and the other three lose their disks.
#[test]
fn requester_runs_tasks_and_jobs_after_losing_a_receipt() {
    let pool = JobPool::start(|_| {});
    let (client, replicas) = (&pool.clients[0], pool.locate_replicas("lab-00:_receipts/0"));
    let run_task =
        |name| pool.runtime.block_on(run_attempt(client, Attempt::new_trivial(name, pool.clients[1].lab())));
    let wait_for_count = |expected_count| {
        wait_until(&format!("the requester's tally and a recount are {expected_count}"), || {
            let tally = pool.runtime.block_on(fetch_tally(client)).unwrap();
            (tally.get_total_count(), tally.unread_shards.len()) == (expected_count, 0)
                && tally == pool.runtime.block_on(recount_receipts(&client.new_session())).unwrap()
        })
    };
    let (worker, others): (Vec<_>, Vec<_>) =
        replicas.into_iter().partition(|node| node.id.lab == pool.clients[1].lab());
    // With two other replicas paused, the first two must save this receipt.
    others[2..].iter().for_each(|node| node.pause().unwrap());
    run_task("kept").unwrap();
    others[2..].iter().for_each(|node| node.resume().unwrap());
    wait_for_count(1);
    others[..2].iter().for_each(|node| node.kill().unwrap());
    run_task("lost").unwrap();
    wait_for_count(2);

    others[2..].iter().chain(&worker).for_each(|node| node.kill().and_then(|()| node.wipe()).unwrap());
    pool.start_all().unwrap();
    wait_for_refused_tally(&pool, client, client.lab(), 2);
    accept_all_losses(&pool, client);
    wait_for_count(1);
    assert!(
        String::from_utf8_lossy(&pool.run_line("status").stdout)
            .contains("may have lost writes saved after 20")
    );
    assert!(run_task("kept").unwrap().is_duplicate);
    assert!(!run_task("lost").unwrap().is_duplicate, "the node returned a receipt that no replica holds");
    pool.write_file("task.py", "print(1)");
    pool.run_line("job submit task.py --array 0-1").assert_success();
    wait_for_count(4);
}
