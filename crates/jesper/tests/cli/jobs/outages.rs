//! Tasks while nodes are paused. Like a machine without power, a paused node neither answers nor refuses.

use std::time::Duration;

use jesper_client::RecordClient;
use jesper_jobs::{Attempt, AttemptOutcome, run_attempt};
use tokio::task::JoinHandle;

use super::JobPool;
use crate::harness::wait_until;

/// Exceeds the timeout of `wait_until`, so an attempt that waits for a paused node fails the test.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(3600);

fn start_attempt(pool: &JobPool, name: &str, worker: &RecordClient) -> JoinHandle<AttemptOutcome> {
    let (client, attempt) =
        (pool.clients[0].clone().with_timeout(ATTEMPT_TIMEOUT), Attempt::new_trivial(name, worker.lab()));
    pool.runtime.spawn(async move { run_attempt(&client, attempt).await.unwrap() })
}

fn wait_for_outcome(pool: &JobPool, attempt: JoinHandle<AttemptOutcome>) -> AttemptOutcome {
    wait_until("the attempt has an outcome", || attempt.is_finished());
    pool.runtime.block_on(attempt).unwrap()
}

#[test]
fn attempts_bypass_a_paused_requester_node_and_worker_node() {
    let pool = JobPool::start(|layout| layout.node_counts[..2].fill(2));
    let run_task = |name| {
        let receipt = wait_for_outcome(&pool, start_attempt(&pool, name, &pool.clients[1])).receipt;
        [receipt.acceptance.acceptor, receipt.result().worker]
    };
    let paused_ids = run_task("before the pause");
    pool.nodes().iter().filter(|node| paused_ids.contains(&node.id)).for_each(|node| node.pause().unwrap());
    for name in ["first in the pause", "second in the pause"] {
        assert!(run_task(name).iter().all(|node| !paused_ids.contains(node)));
    }
}

#[test]
fn attempts_outlast_an_outage_of_the_worker_lab() {
    let pool = JobPool::start(|_| {});
    pool.list_lab_nodes(1).for_each(|node| node.kill().unwrap());
    let [waiting, resubmitted] =
        ["waiting", "resubmitted"].map(|name| start_attempt(&pool, name, &pool.clients[1]));
    let expected = wait_for_outcome(&pool, start_attempt(&pool, "resubmitted", &pool.clients[2])).receipt;
    assert_eq!(wait_for_outcome(&pool, resubmitted).receipt, expected);
    assert!(!waiting.is_finished());
    pool.start_all().unwrap();
    assert_eq!(wait_for_outcome(&pool, waiting).receipt.result().worker.lab, pool.clients[1].lab());
    assert_eq!(pool.get_accepted_counts(), [0, 1, 1, 0, 0, 0]);
}

/// The job runs one task at a time, so each lease to the paused node would stop it until that call times out.
#[test]
fn job_sends_no_further_lease_to_a_paused_worker() {
    let pool = JobPool::start(|_| {});
    pool.write_file("task.wasm", Attempt::new_trivial("", pool.clients[1].lab()).module);
    pool.list_lab_nodes(1).for_each(|node| node.pause().unwrap());
    pool.run_line("job submit task.wasm --array 0-199%1").assert_success();
    wait_until("all tasks are accepted", || pool.get_job_status("task.wasm")["accepted_count"] == 200);
}
