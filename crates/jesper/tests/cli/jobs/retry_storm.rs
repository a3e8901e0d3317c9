//! Every task is resubmitted five to ten times, concurrently and late, during an outage.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use bytes::Bytes;
use futures::{StreamExt, future::join_all, stream};
use jesper_client::RecordClient;
use jesper_jobs::{
    Attempt, AttemptOutcome, TallyReport, fetch_tally,
    protocol::{ServiceRequest, call_node},
    recount_receipts, run_attempt,
};
use jesper_types::{Key, LabId, Verifier, WorkReceipt};
use tokio::{task::JoinSet, time::sleep_until};

use super::{
    JobPool, create_client, read_size,
    wasi_sandbox::{create_module, format_sleep},
};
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

/// Each run outlasts the hedge delay, so all attempts deliver a result. They race within and between nodes.
#[test]
fn concurrent_results_on_several_requester_nodes_share_one_receipt() {
    let pool = JobPool::start(|layout| {
        layout.node_counts[0] = 3;
        layout.node_options.jobs.slots = Some(16);
    });
    let (client, nodes) = (&pool.clients[0], Vec::from_iter(pool.list_lab_nodes(0)));
    let module = Bytes::from(create_module(&format_sleep(Duration::from_millis(1500))));
    let send_attempt = async |task: usize, index: usize| {
        let worker_lab = pool.clients[1 + index % 5].lab();
        let attempt = Attempt { name: task.to_string(), module: module.clone(), worker_lab };
        let outcome: AttemptOutcome =
            call_node(client, nodes[index % 3].id, &ServiceRequest::RunAttempt(attempt)).await.unwrap();
        outcome
    };
    let tasks = (0..5).map(|task| join_all((0..9).map(|index| send_attempt(task, index))));
    let outcomes = pool.runtime.block_on(join_all(tasks));
    for outcomes in &outcomes {
        assert!(outcomes.iter().all(|outcome| outcome.receipt == outcomes[0].receipt));
        assert_eq!(outcomes.iter().filter(|outcome| !outcome.is_duplicate).count(), 1);
    }
    assert_eq!(pool.get_accepted_counts().iter().sum::<u64>(), 5);
}

#[test]
fn concurrent_results_share_countersignatures() {
    let pool = JobPool::start(|layout| layout.node_options.jobs.slots = Some(64));
    let attempts = (0..64).map(|task| Attempt::new_trivial(task.to_string(), pool.clients[1].lab()));
    let outcomes =
        pool.runtime.block_on(join_all(attempts.map(|attempt| run_attempt(&pool.clients[0], attempt))));
    let signatures = outcomes.into_iter().map(|outcome| outcome.unwrap().receipt.acceptance.signature.bytes);
    assert!(BTreeSet::from_iter(signatures).len() < 64);
    assert_eq!(pool.get_accepted_counts(), [0, 64, 0, 0, 0, 0]);
}

#[test]
fn consecutive_receipts_need_one_signature_check_per_signer() {
    let pool = JobPool::start(|_| {});
    let accept_task = |task: usize| {
        let attempt = Attempt::new_trivial(task.to_string(), pool.clients[1 + task % 2].lab());
        pool.runtime.block_on(run_attempt(&pool.clients[0], attempt)).unwrap().receipt
    };
    let (receipts, verifier) = (Vec::from_iter((0..10).map(accept_task)), Verifier::new(*pool.get_pool_id()));
    let signatures =
        Vec::from_iter(receipts.iter().flat_map(|receipt| receipt.list_signed_digests(verifier.pool())));
    assert!(verifier.verify_chained(&signatures));
    assert_eq!(signatures.iter().filter(|item| verifier.is_cached(&item.create_claim())).count(), 3);
}

/// The load of one part of a run.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Phase {
    NoTasks,
    OneAttempt,
    Storm,
    /// The attempts of a task go to all nodes of the requester in turn, which [`run_attempt`] avoids.
    ScatteredStorm,
}

impl Phase {
    fn count_attempts(self, task: usize) -> usize {
        match self {
            Self::NoTasks => 0,
            Self::OneAttempt => 1,
            Self::Storm | Self::ScatteredStorm => 6 + task % 6,
        }
    }
}

/// What the clients have sent and received.
struct Storm {
    clients: Vec<RecordClient>,
    /// Every started task, with the receipt that its attempts returned.
    receipts: Mutex<HashMap<usize, Option<WorkReceipt>>>,
}

impl Storm {
    /// Returns whether the attempt was answered. All answers for one task must be the same receipt.
    async fn send_attempt(&self, task: usize, attempt_index: usize, phase: Phase) -> bool {
        let worker_index = (task + 1 + (task / LAB_COUNT + attempt_index) % (LAB_COUNT - 1)) % LAB_COUNT;
        self.receipts.lock().unwrap().entry(task).or_default();
        let attempt = Attempt::new_trivial(task.to_string(), self.clients[worker_index].lab());
        let client = &self.clients[task % LAB_COUNT];
        let result = if phase == Phase::ScatteredStorm {
            let nodes = client.get_membership().list_lab_nodes(&client.lab());
            call_node(client, nodes[attempt_index % nodes.len()], &ServiceRequest::RunAttempt(attempt)).await
        } else {
            run_attempt(client, attempt).await
        };
        let Ok(outcome) = result else { return false };
        let previous = self.receipts.lock().unwrap().insert(task, Some(outcome.receipt.clone())).flatten();
        assert!(previous.is_none_or(|previous| previous == outcome.receipt), "task {task} has two receipts");
        true
    }

    /// Starts new tasks at `task_rate`, open loop. The first three attempts of a task are concurrent.
    async fn send_tasks(self: Arc<Self>, task_rate: usize, duration: Duration, phase: Phase) -> JoinSet<()> {
        let (first_task, started_at, mut attempts) =
            (self.receipts.lock().unwrap().len(), Instant::now(), JoinSet::new());
        for offset in 0..task_rate * duration.as_secs() as usize {
            let due_at = started_at + Duration::from_secs(offset as u64) / task_rate as u32;
            sleep_until(due_at.into()).await;
            for attempt_index in 0..phase.count_attempts(offset) {
                let storm = self.clone();
                attempts.spawn(async move {
                    sleep_until(
                        (due_at + LATE_ATTEMPT_DELAY * attempt_index.saturating_sub(2) as u32).into(),
                    )
                    .await;
                    storm.send_attempt(first_task + offset, attempt_index, phase).await;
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

/// Returns the p50 and p99 latency of open-loop 1 KiB writes.
async fn measure_write_latency(client: RecordClient, duration: Duration) -> [Duration; 2] {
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
    let maxima =
        latencies.chunks(latencies.len().div_ceil(20)).map(|chunk| chunk.iter().max().unwrap().as_millis());
    println!("slowest write per twentieth of the time, in ms: {:?}", Vec::from_iter(maxima));
    latencies.sort();
    [50, 99].map(|percentile| latencies[latencies.len() * percentile / 100])
}

fn run_storm(nodes_per_lab: usize, task_rate: usize, duration: Duration) {
    let pool = JobPool::start(|layout| layout.node_counts = vec![nodes_per_lab; LAB_COUNT]);
    let clients =
        pool.clients.iter().map(|client| client.clone().with_timeout(Duration::from_secs(3))).collect();
    let storm = Arc::new(Storm { clients, receipts: Mutex::default() });
    pool.runtime.block_on(join_all(
        (0..LAB_COUNT * LAB_COUNT).map(|task| storm.send_attempt(task, 0, Phase::OneAttempt)),
    ));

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
    probe_runtime.block_on(measure_write_latency(probe_client.clone(), PROBE_INTERVAL * 10));
    killed_nodes.iter().for_each(|node| node.kill().unwrap());

    let mut outage_reports = Vec::new();
    for phase in [Phase::NoTasks, Phase::OneAttempt, Phase::Storm, Phase::ScatteredStorm] {
        pool.runtime.block_on(async {
            let load = tokio::spawn(storm.clone().send_tasks(task_rate, duration, phase));
            let read_counts = async {
                tokio::time::sleep(duration / 2).await;
                <[_; 2]>::from(tokio::join!(fetch_tally(observer), recount_receipts(observer)))
                    .map(Result::unwrap)
            };
            let probe = probe_runtime.spawn(measure_write_latency(probe_client.clone(), duration));
            let (latencies, reports) = tokio::join!(probe, read_counts);
            let [p50, p99] = latencies.unwrap();
            let unanswered_count = storm.list_unanswered_tasks().len();
            let answered_count = storm.receipts.lock().unwrap().len() - unanswered_count;
            println!("{phase:?}: write p50 {p50:.1?}, p99 {p99:.1?}");
            println!("  {answered_count} tasks answered and {unanswered_count} pending in total");
            outage_reports.extend(reports);
            load.await.unwrap().join_all().await;
        });
    }

    let recovered_at = Instant::now();
    pool.start_all().unwrap();
    wait_until("every task has a receipt", || {
        let attempts = stream::iter(storm.list_unanswered_tasks())
            .map(|task| storm.send_attempt(task, 0, Phase::OneAttempt));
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
