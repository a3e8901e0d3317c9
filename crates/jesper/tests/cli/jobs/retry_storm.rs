//! Every task is resubmitted five to ten times, concurrently and late, during an outage.

use std::{
    collections::{BTreeMap, HashMap},
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use futures::{StreamExt, future::join_all, stream};
use jesper_client::RecordClient;
use jesper_jobs::{Attempt, TallyReport, fetch_tally, recount_receipts, run_attempt};
use jesper_types::{Key, LabId, WorkReceipt};
use tokio::{task::JoinSet, time::sleep_until};

use super::{JobPool, create_client, read_size};
use crate::harness::wait_until;

const LAB_COUNT: usize = 10;
const LATE_ATTEMPT_DELAY: Duration = Duration::from_millis(400);
const PROBE_INTERVAL: Duration = Duration::from_millis(5);

#[test]
fn counts_are_exact_after_a_retry_storm_in_an_outage() {
    run_storm(1, 30, Duration::from_secs(2));
}

#[test]
#[ignore = "measurement"]
fn measure_retry_storm() {
    run_storm(
        3,
        read_size("TASK_RATE", 2000),
        Duration::from_secs(read_size("SECONDS_PER_PHASE", 10) as u64),
    );
}

/// What the clients have sent and received.
struct Storm {
    clients: Vec<RecordClient>,
    /// Every started task, with the receipt that its attempts returned.
    receipts: Mutex<HashMap<usize, Option<WorkReceipt>>>,
}

impl Storm {
    /// Returns whether the attempt was answered. All answers for one task must be the same receipt.
    async fn send_attempt(&self, task: usize, attempt_index: usize) -> bool {
        let worker_index = (task + 1 + (task / LAB_COUNT + attempt_index) % (LAB_COUNT - 1)) % LAB_COUNT;
        self.receipts.lock().unwrap().entry(task).or_default();
        let attempt = Attempt::new_trivial(task.to_string(), self.clients[worker_index].lab());
        let Ok(outcome) = run_attempt(&self.clients[task % LAB_COUNT], attempt).await else { return false };
        let previous = self.receipts.lock().unwrap().insert(task, Some(outcome.receipt.clone())).flatten();
        assert!(previous.is_none_or(|previous| previous == outcome.receipt), "task {task} has two receipts");
        true
    }

    /// Starts new tasks at `task_rate`, open loop. The first three attempts of a task are concurrent.
    async fn send_tasks(
        self: Arc<Self>,
        task_rate: usize,
        duration: Duration,
        count_attempts: fn(usize) -> usize,
    ) -> JoinSet<()> {
        let (first_task, started_at, mut attempts) =
            (self.receipts.lock().unwrap().len(), Instant::now(), JoinSet::new());
        for offset in 0..task_rate * duration.as_secs() as usize {
            let due_at = started_at + Duration::from_secs(offset as u64) / task_rate as u32;
            sleep_until(due_at.into()).await;
            for attempt_index in 0..count_attempts(offset) {
                let storm = self.clone();
                attempts.spawn(async move {
                    sleep_until(
                        (due_at + LATE_ATTEMPT_DELAY * attempt_index.saturating_sub(2) as u32).into(),
                    )
                    .await;
                    storm.send_attempt(first_task + offset, attempt_index).await;
                });
            }
        }
        attempts
    }

    fn list_unanswered_tasks(&self) -> Vec<usize> {
        self.receipts
            .lock()
            .unwrap()
            .iter()
            .filter(|(_, receipt)| receipt.is_none())
            .map(|(&task, _)| task)
            .collect()
    }

    fn compute_expected_counts(&self) -> BTreeMap<LabId, BTreeMap<LabId, u64>> {
        let mut counts = TallyReport::default().counts;
        for result in self.receipts.lock().unwrap().values().flatten().map(WorkReceipt::result) {
            *counts.entry(result.worker.lab).or_default().entry(result.task.requester).or_default() += 1;
        }
        counts
    }
}

/// Returns the p99 latency of open-loop 1 KiB writes.
async fn measure_write_p99(client: RecordClient, duration: Duration) -> Duration {
    let (started_at, mut writes) = (Instant::now(), JoinSet::new());
    for index in 0..duration.div_duration_f64(PROBE_INTERVAL) as u32 {
        let (client, due_at) = (client.clone(), started_at + PROBE_INTERVAL * index);
        sleep_until(due_at.into()).await;
        writes.spawn(async move {
            client.put(Key::new("probe", index.to_string()).unwrap(), vec![0; 1024]).await.unwrap();
            due_at.elapsed()
        });
    }
    let mut latencies = writes.join_all().await;
    latencies.sort();
    latencies[latencies.len() * 99 / 100]
}

fn run_storm(nodes_per_lab: usize, task_rate: usize, duration: Duration) {
    let pool = JobPool::start(|layout| layout.node_counts = vec![nodes_per_lab; LAB_COUNT]);
    let clients =
        pool.clients.iter().map(|client| client.clone().with_timeout(Duration::from_secs(3))).collect();
    let storm = Arc::new(Storm { clients, receipts: Mutex::default() });
    pool.runtime.block_on(join_all((0..LAB_COUNT * LAB_COUNT).map(|task| storm.send_attempt(task, 0))));

    // The outage takes the quorum of lab 0's shard.
    let killed_nodes = &pool.locate_replicas("lab-00:_receipts/0")[..3];
    let is_available = |lab_index: &usize| {
        let is_running =
            |node: &&jesper_admin::DevNode| killed_nodes.iter().all(|killed| killed.id != node.id);
        let replicas = pool.locate_replicas(&format!("lab-{lab_index:02}:_receipts/0"));
        replicas.into_iter().filter(is_running).count() >= 3
            && pool.list_lab_nodes(*lab_index).all(|node| is_running(&node))
    };
    let observer_index = (1..LAB_COUNT).find(is_available).unwrap();
    let observer = &pool.clients[observer_index];
    // The writer is another user, so it shares no thread or connection with the storm's clients.
    let (probe_runtime, probe_client) =
        (tokio::runtime::Runtime::new().unwrap(), create_client(&pool, observer_index));
    probe_runtime.block_on(measure_write_p99(probe_client.clone(), PROBE_INTERVAL * 10));
    killed_nodes.iter().for_each(|node| node.kill().unwrap());

    let mut outage_reports = Vec::new();
    for (phase, count_attempts) in
        [("no tasks", (|_| 0) as fn(usize) -> usize), ("one attempt", |_| 1), ("storm", |task| 6 + task % 6)]
    {
        pool.runtime.block_on(async {
            let load = tokio::spawn(storm.clone().send_tasks(task_rate, duration, count_attempts));
            let read_counts = async {
                tokio::time::sleep(duration / 2).await;
                <[_; 2]>::from(tokio::join!(fetch_tally(observer), recount_receipts(observer))).map(Result::unwrap)
            };
            let (write_p99, reports) = tokio::join!(probe_runtime.spawn(measure_write_p99(probe_client.clone(), duration)), read_counts);
let write_p99 = write_p99.unwrap();
            let unanswered_count = storm.list_unanswered_tasks().len();
            let answered_count = storm.receipts.lock().unwrap().len() - unanswered_count;
            println!("{phase}: write p99 {write_p99:.1?}; {answered_count} tasks answered and {unanswered_count} pending in total");
            outage_reports.extend(reports);
            load.await.unwrap().join_all().await;
        });
    }

    let recovered_at = Instant::now();
    pool.start_all().unwrap();
    wait_until("every task has a receipt", || {
        let attempts = stream::iter(storm.list_unanswered_tasks()).map(|task| storm.send_attempt(task, 0));
        pool.runtime.block_on(attempts.buffer_unordered(256).all(std::future::ready))
    });
    let expected = TallyReport { counts: storm.compute_expected_counts(), ..TallyReport::default() };
    for tally in pool.runtime.block_on(join_all(pool.clients.iter().map(fetch_tally))) {
        assert_eq!(tally.unwrap(), expected);
    }
    assert_eq!(pool.runtime.block_on(recount_receipts(observer)).unwrap(), expected);
    println!(
        "all tallies and a recount equal {} tasks {:.1?} after the restart",
        expected.get_total_count(),
        recovered_at.elapsed()
    );

    for report in outage_reports {
        assert!(
            report
                .unread_shards
                .iter()
                .any(|unread| unread.owner == pool.clients[0].lab() && unread.shard.is_some())
        );
        for (worker, counts) in &report.counts {
            assert!(counts.iter().all(|(requester, &count)| count <= expected.counts[worker][requester]));
        }
    }
}
