//! Runs one job to its outcome. It starts from the saved receipts and failures, so any directory
//! node can take over at any time.

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
    time::Duration,
};

use futures::TryStreamExt;
use jesper_types::{JobId, LabId, Signed, WorkResult, wire::Condition};
use parking_lot::Mutex;
use tokio::task::JoinSet;

use super::{Scheduler, activity::JobActivity, workers::WorkerPool};
use crate::{
    JobError, JobProgress, Result,
    backoff::compute_backoff,
    spec::{AcceptancePolicy, JobSpec},
    store::{JobOutcome, JobRecord, JobSummary},
};

/// A queue record is kept this long for the summary of its submission, which is written after it.
const SUMMARY_TIMEOUT: Duration = Duration::from_secs(30);

/// The state that a job's tasks share.
pub(super) struct JobRun {
    pub scheduler: Arc<Scheduler>,
    pub id: JobId,
    pub summary: JobSummary,
    pub spec: JobSpec,
    pub workers: WorkerPool,
    /// The outvoted result of each excluded lab that has no record yet.
    pub unsaved_exclusions: Mutex<HashMap<LabId, Signed<WorkResult>>>,
    /// The tasks on which labs disagreed under an earlier scheduler or submission.
    pub disputed_indexes: HashSet<u32>,
    pub progress: Arc<Mutex<JobProgress>>,
    pub activity: Arc<JobActivity>,
}

/// Stops the whole job, with the given reason.
pub(super) struct JobAbort(pub String);

/// Returns once the job has left the queue. The scheduler drops this future if that happens elsewhere.
pub(super) async fn run_job(
    scheduler: Arc<Scheduler>,
    id: JobId,
    queue_version: u64,
    progress: Arc<Mutex<JobProgress>>,
    activity: Arc<JobActivity>,
) {
    let require_open_summary = || async {
        let summary = read_open_summary(&scheduler, id).await?;
        summary.map(drop).ok_or_else(|| JobError::Unavailable("the submission is in progress".into()))
    };
    let _ = tokio::time::timeout(SUMMARY_TIMEOUT, retry_until_success(&progress, require_open_summary)).await;
    retry_until_success(&progress, || async {
        complete_job(&scheduler, id, &progress, &activity).await?;
        Ok(scheduler
            .store
            .client
            .delete_if(&JobRecord::Queue(id).to_key(), Condition::Version(queue_version))
            .await?)
    })
    .await;
    scheduler.reload_queue();
}

/// Retries `operation` with backoff, and shows its last error as the job's waiting reason.
pub(super) async fn retry_until_success<T, F: Future<Output = Result<T>>>(
    progress: &Mutex<JobProgress>,
    operation: impl Fn() -> F,
) -> T {
    let mut failure_count = 0u32;
    loop {
        match operation().await {
            Ok(value) => return value,
            Err(error) => progress.lock().waiting_reason = Some(error.to_string()),
        }
        tokio::time::sleep(compute_backoff(failure_count)).await;
        failure_count = failure_count.saturating_add(1);
    }
}

/// Returns the job's summary and its version, unless it has an outcome.
async fn read_open_summary(scheduler: &Scheduler, id: JobId) -> Result<Option<(JobSummary, u64)>> {
    let summary = scheduler.store.read_record::<JobSummary>(JobRecord::Summary(id)).await?;
    Ok(summary.filter(|(summary, _)| summary.outcome.is_none()))
}

async fn complete_job(
    scheduler: &Arc<Scheduler>,
    id: JobId,
    progress: &Arc<Mutex<JobProgress>>,
    activity: &Arc<JobActivity>,
) -> Result<()> {
    let loading = activity.start_operation();
    let store = &scheduler.store;
    let Some((summary, summary_version)) = read_open_summary(scheduler, id).await? else {
        return Ok(());
    };
    let Some((spec, _)) = store.read_record::<JobSpec>(JobRecord::Spec(id)).await? else { return Ok(()) };
    let mut finished: HashSet<u32> =
        store.list_receipts(id).map_ok(|receipt| receipt.result().task.index).try_collect().await?;
    let accepted_count = finished.len() as u64;
    finished.extend(
        store
            .list_indexes(JobRecord::Failure { job: id, submitted_at: summary.submitted_at, index: 0 })
            .await?,
    );
    *progress.lock() = JobProgress {
        accepted_count,
        failed_count: finished.len() as u64 - accepted_count,
        ..Default::default()
    };

    scheduler.candidates.remove_tasks(|task| {
        task.job == id && (task.submitted_at != summary.submitted_at || finished.contains(&task.index))
    });
    let has_reruns = matches!(spec.policy, AcceptancePolicy::Rerun { percent: 1.. });
    let workers = WorkerPool::new(
        store.client.records().clone(),
        summary.options.max_parallel,
        store.list_excluded_labs(id).await?,
        has_reruns.then(|| (scheduler.candidates.clone(), id)),
    );
    let disputed_indexes = HashSet::from_iter(store.list_indexes(JobRecord::Dispute(id, 0)).await?);
    let run = Arc::new(JobRun {
        scheduler: scheduler.clone(),
        id,
        summary,
        spec,
        workers,
        unsaved_exclusions: Mutex::default(),
        disputed_indexes,
        progress: progress.clone(),
        activity: activity.clone(),
    });
    drop(loading);
    let error = run_tasks(&run, finished).await.err().map(|abort| abort.0);
    let _saving = activity.start_operation();
    // An abort stops the tasks that were saving them.
    run.save_exclusions().await;
    let final_progress = JobProgress { running_count: 0, waiting_reason: None, ..*progress.lock() };
    let summary =
        JobSummary { outcome: Some(JobOutcome { progress: final_progress, error }), ..run.summary.clone() };
    store.write_record(JobRecord::Summary(id), &summary, Condition::Version(summary_version)).await
}

async fn run_tasks(run: &Arc<JobRun>, finished: HashSet<u32>) -> Result<(), JobAbort> {
    let options = run.summary.options;
    let mut pending = run.spec.array.list_indexes().filter(move |index| !finished.contains(index));
    let mut tasks = JoinSet::new();
    loop {
        let failed_count = run.progress.lock().failed_count;
        if failed_count >= options.max_failures {
            return Err(JobAbort(format!(
                "the job stopped after {failed_count} failed tasks (--max-failures)"
            )));
        }
        for index in pending.by_ref().take(options.max_parallel as usize - tasks.len()) {
            tasks.spawn(run.clone().run_task(index));
        }
        match tasks.join_next().await {
            Some(Ok(result)) => result?,
            // The runtime is shutting down, which is no outcome of the job.
            Some(Err(error)) if error.is_cancelled() => std::future::pending().await,
            Some(Err(error)) => return Err(JobAbort(error.to_string())),
            None if failed_count == 0 => return Ok(()),
            None => {
                return Err(JobAbort(format!(
                    "{failed_count} of {} tasks failed",
                    run.spec.array.count_tasks()
                )));
            }
        }
    }
}
