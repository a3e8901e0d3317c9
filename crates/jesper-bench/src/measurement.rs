//! One measured stretch of load on a pool: its history, its resource use and the recount of its tasks.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::FutureExt;
use jesper_jobs::{TallyReport, recount_receipts};

use crate::check::{Promise, Violation};
use crate::executor::PoolExecutor;
use crate::pool::Pool;
use crate::report::{Report, TaskCounts};
use crate::scheduler::{get_time_us, run_closed_loop, run_open_loop};
use crate::threads::ThreadAssignment;
use crate::trace::{Action, HistoryLine, TraceLine};

/// The time that the pool gets after the load to serve every shard again.
pub const RECOVERY_TIMEOUT: Duration = Duration::from_secs(30);
pub const RECOVERY_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// With a requested start, the first sample of the resource use begins this much earlier, and never delays the load.
const SAMPLING_LEAD_US: u64 = 30_000;

#[derive(Clone, Copy, Debug, Default, clap::Args)]
pub struct Pacing {
    /// Start at this Unix time in seconds, so that several machines start together
    #[arg(long, value_name = "SECONDS")]
    pub start_at: Option<u64>,
    /// Run in a closed loop with N open operations, ignoring the scheduled times
    #[arg(long, value_name = "N")]
    pub concurrency: Option<std::num::NonZeroU16>,
    /// The start if there is no `start_at`, in Unix microseconds.
    #[arg(skip)]
    pub warmup_end_us: Option<u64>,
}

impl Pacing {
    pub fn get_requested_start_us(&self) -> Option<u64> {
        self.start_at.map(|seconds| seconds.saturating_mul(1_000_000)).or(self.warmup_end_us)
    }
}

pub struct Measurement {
    pub start_us: u64,
    pub history: Vec<HistoryLine>,
    pub report: Report,
}

pub async fn measure_trace(
    executor: &Arc<PoolExecutor>,
    assignment: &ThreadAssignment,
    trace: impl Iterator<Item = TraceLine> + Send + 'static,
    pacing: Pacing,
) -> Measurement {
    let pool = &executor.pool;
    let requested_start_us = pacing.get_requested_start_us();
    sleep_until(requested_start_us.unwrap_or(0).saturating_sub(SAMPLING_LEAD_US)).await;
    let sampled_pool = pool.clone();
    let first_usage = tokio::task::spawn_blocking(move || sampled_pool.sample_usage());
    let first_usage = first_usage.map(|usage| usage.expect("sampling does not panic")).shared();
    if requested_start_us.is_none() {
        first_usage.clone().await;
    }
    let mut last_usage = Default::default();
    let start_us = requested_start_us.unwrap_or_else(get_time_us);
    let load = async {
        sleep_until(start_us).await;
        let history = match pacing.concurrency {
            Some(concurrency) => run_closed_loop(executor, trace, concurrency.get().into()).await,
            None => run_open_loop(executor, assignment, trace, start_us).await,
        };
        last_usage = pool.sample_usage();
        history
    };
    let history = executor.forks.measure_evidence(load).await;
    let first_usage = first_usage.await;
    let finish_us = history.iter().map(|entry| entry.finished_us).max().unwrap_or(start_us);
    let report = Report {
        duration_seconds: finish_us.saturating_sub(start_us).max(1) as f64 / 1e6,
        nodes: last_usage[0].compute_usage_since(&first_usage[0]),
        clients: last_usage[1].compute_usage_since(&first_usage[1]),
        shard_count: pool.fetch_routes().await.len(),
        ..Report::from_history(&history, start_us, pool.get_observer().timeout().as_micros() as u64)
    };
    Measurement { start_us, history, report }
}

/// Compares full recounts before and after the load with the tasks in its history.
pub struct TaskAudit {
    before: TallyReport,
}

impl TaskAudit {
    /// Returns `None` if the receipts that exist already cannot all be counted.
    pub async fn start(pool: &Pool) -> Option<Self> {
        let before =
            recount_receipts(pool.get_observer()).await.ok().filter(|tally| tally.unread_shards.is_empty());
        if before.is_none() {
            eprintln!("tasks are not recounted, because some shards are unavailable before the load");
        }
        Some(Self { before: before? })
    }

    /// Requires that each worker gained one unit per accepted task, and at most one per refused task.
    /// `is_partial` states that tasks outside `history` may have added more.
    pub async fn finish(self, pool: &Pool, history: &[HistoryLine], is_partial: bool, report: &mut Report) {
        let deadline = Instant::now() + RECOVERY_TIMEOUT;
        let after = loop {
            match recount_receipts(pool.get_observer()).await {
                Ok(tally) if tally.unread_shards.is_empty() || Instant::now() > deadline => break tally,
                Err(error) if Instant::now() > deadline => {
                    return eprintln!("tasks are not recounted: {error}");
                }
                _ => tokio::time::sleep(RECOVERY_POLL_INTERVAL).await,
            }
        };
        let compute_gain =
            |&lab| after.get_accepted_count(lab) as i64 - self.before.get_accepted_count(lab) as i64;
        let labs = after.counts.keys().chain(self.before.counts.keys());
        let gains = labs.filter_map(|lab| Some((pool.find_lab_index(*lab)?, compute_gain(lab)))).collect();
        let (counts, messages) = compare_gains(history, &gains, after.unread_shards.len() as u64, is_partial);
        report.tasks = Some(counts);
        report.add_violations(
            messages
                .into_iter()
                .map(|message| Violation { promise: Promise::P4, line: None, message })
                .collect(),
        );
    }
}

async fn sleep_until(time_us: u64) {
    tokio::time::sleep(Duration::from_micros(time_us.saturating_sub(get_time_us()))).await;
}

/// `gains` holds the new work receipts by the worker's lab index. With unread shards they are lower bounds.
fn compare_gains(
    history: &[HistoryLine],
    gains: &BTreeMap<usize, i64>,
    unread_shards: u64,
    is_partial: bool,
) -> (TaskCounts, Vec<String>) {
    let mut credited_workers = HashMap::new();
    for entry in history {
        if let Action::Task { task, .. } = &entry.trace.action {
            let credited_worker = credited_workers.entry((entry.trace.lab, task)).or_insert(None);
            *credited_worker = credited_worker.or(entry.outcome.credited_worker);
        }
    }
    let mut accepted_counts = BTreeMap::<usize, i64>::new();
    credited_workers.values().flatten().for_each(|&worker| *accepted_counts.entry(worker).or_default() += 1);
    let (task_count, total_gain) = (credited_workers.len() as i64, gains.values().sum::<i64>());
    let mut messages = Vec::new();
    if total_gain > task_count && !is_partial {
        messages.push(format!("the recount gained {total_gain} results from {task_count} distinct tasks"));
    }
    for worker in BTreeSet::from_iter(accepted_counts.keys().chain(gains.keys())) {
        let [accepted, gain] =
            [&accepted_counts, gains].map(|counts| counts.get(worker).copied().unwrap_or(0));
        if gain < accepted && unread_shards == 0 {
            messages
                .push(format!("lab {worker} had {accepted} results accepted, but the recount gained {gain}"));
        }
    }
    let accepted = accepted_counts.values().sum::<i64>() as u64;
    (TaskCounts { accepted, recounted: total_gain.max(0) as u64, unread_shards }, messages)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::trace::Outcome;

    #[test]
    fn a_recount_may_add_only_refused_tasks_and_may_miss_only_unread_shards() {
        let create_attempt = |(task, credited_worker): (&str, _)| HistoryLine {
            trace: TraceLine {
                at_us: 0,
                client: 0,
                lab: 0,
                action: Action::Task { task: task.into(), worker: 1, attempt: 0 },
            },
            started_us: 0,
            finished_us: 0,
            outcome: Outcome { credited_worker, ..Outcome::default() },
        };
        let history = [("a", None), ("a", Some(1)), ("a", Some(1)), ("b", None)].map(create_attempt);
        let is_valid = |worker, gain, unread_shards| {
            compare_gains(&history, &[(worker, gain)].into(), unread_shards, false).1.is_empty()
        };
        assert!(is_valid(1, 1, 0) && is_valid(1, 2, 0) && is_valid(1, 0, 1));
        assert!(!is_valid(1, 3, 0) && !is_valid(1, 3, 1) && !is_valid(1, 0, 0) && !is_valid(2, 1, 0));
        let count_partial_violations = |gain| compare_gains(&history, &[(1, gain)].into(), 0, true).1.len();
        assert_eq!([0, 3].map(count_partial_violations), [1, 0]);
    }
}
