//! Runs one job to its outcome. It starts from the saved receipts and failures, so any directory
//! node can take over at any time.

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
    time::Duration,
};

use futures::TryStreamExt;
use jesper_types::{JobId, LabId, PublicKey, RecordHeader, Signed, WorkResult, wire::Condition};
use parking_lot::Mutex;
use tokio::{sync::Semaphore, task::JoinSet};

use super::{Scheduler, activity::JobActivity, workers::WorkerPool};
use crate::{
    JobClient, JobError, JobProgress, Result,
    backoff::compute_backoff,
    spec::{AcceptancePolicy, JobSpec},
    store::{JobOutcome, JobRecord, JobStore, JobSummary, get_result_range},
};

/// A queue record is kept this long for the summary of its submission, which is written after it.
const SUMMARY_TIMEOUT: Duration = Duration::from_secs(30);
/// A running job reads its summary this often, because a cancellation can be interrupted before it dequeues the job.
const SUMMARY_POLL_INTERVAL: Duration = Duration::from_secs(10);
const MAX_CONCURRENT_FILE_SAVES: usize = 64;

/// The state that a job's tasks share.
pub(super) struct JobRun {
    pub scheduler: Arc<Scheduler>,
    pub id: JobId,
    pub summary: JobSummary,
    pub summary_version: u64,
    pub spec: JobSpec,
    /// The keys on whose behalf the job runs.
    pub submitters: [PublicKey; 2],
    pub workers: WorkerPool,
    /// The outvoted result of each excluded lab that has no record yet.
    pub unsaved_exclusions: Mutex<HashMap<LabId, Signed<WorkResult>>>,
    /// The tasks on which labs disagreed under an earlier scheduler or submission.
    pub disputed_indexes: HashSet<u32>,
    /// The accepted results whose files an earlier scheduler has not finished saving.
    pub unsaved_results: HashMap<u32, WorkResult>,
    /// That of [`JobSpec::hash_common_settings`].
    pub common_hash: blake3::Hash,
    pub file_permits: Semaphore,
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
    is_stopping: bool,
    progress: Arc<Mutex<JobProgress>>,
    activity: Arc<JobActivity>,
) {
    let require_open_summary = || async {
        let summary = read_open_summary(&scheduler, id).await?;
        summary.map(drop).ok_or_else(|| JobError::Unavailable("the submission is in progress".into()))
    };
    if !is_stopping {
        let _ =
            tokio::time::timeout(SUMMARY_TIMEOUT, retry_until_success(&progress, require_open_summary)).await;
    }
    retry_until_success(&progress, || async {
        complete_job(&scheduler, id, (queue_version, is_stopping), &progress, &activity).await?;
        Ok(scheduler
            .store
            .client
            .delete_if(&JobRecord::Queue(id).to_key(), Condition::Version(queue_version))
            .await?)
    })
    .await;
    scheduler.reload_queue();
    // The notification makes this node drop the job's future.
    let jobs = JobClient::new(scheduler.store.client.clone());
    tokio::spawn(async move { jobs.notify_schedulers().await });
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

/// Returns the job's summary and its header, unless it has an outcome.
async fn read_open_summary(scheduler: &Scheduler, id: JobId) -> Result<Option<(JobSummary, RecordHeader)>> {
    let summary = scheduler.store.read_record_with_header::<JobSummary>(JobRecord::Summary(id)).await?;
    Ok(summary.filter(|(summary, _)| summary.outcome.is_none()))
}

async fn complete_job(
    scheduler: &Arc<Scheduler>,
    id: JobId,
    (queue_version, is_stopping): (u64, bool),
    progress: &Arc<Mutex<JobProgress>>,
    activity: &Arc<JobActivity>,
) -> Result<()> {
    let mut loading = Some(activity.start_operation());
    let store = &scheduler.store;
    let summary = store.read_record_with_header::<JobSummary>(JobRecord::Summary(id)).await?;
    let Some((summary, summary_header)) = summary else { return Ok(()) };
    let is_cancelled = summary.outcome.is_some();
    if let Some(outcome) = &summary.outcome {
        if !outcome.is_cancellation() || !store.has_unsaved_results(id).await? {
            return Ok(());
        }
        if !is_stopping {
            // The cancellation may be about to dequeue the job. Only one of both writes succeeds.
            return match store.mark_as_stopping(id, queue_version).await {
                Err(error) if error.is_quota_exceeded() => Ok(()),
                result => result.and(Err(JobError::Unavailable("the job is cancelled".into()))),
            };
        }
    }
    let (summary_version, submitter) = (summary_header.version, summary_header.author);
    let Some((spec, spec_header)) = store.read_record_with_header::<JobSpec>(JobRecord::Spec(id)).await?
    else {
        return Ok(());
    };
    let save_outcome = async |error| {
        // A cancellation at the quota only deletes the queue record.
        if is_cancelled || !store.read_queue_state(id).await?.is_queued {
            return Ok(());
        }
        let progress = JobProgress { running_count: 0, waiting_reason: None, ..*progress.lock() };
        let summary = JobSummary { outcome: Some(JobOutcome { progress, error }), ..summary.clone() };
        store.write_record(JobRecord::Summary(id), &summary, Condition::Version(summary_version)).await
    };
    if spec.extension.deferral.is_some() {
        // A job that waits counts as blocked, so that its predecessors can start.
        loading = None;
        activity.record_refusal();
    }
    // A resubmission keeps the specification unless that needs its author's permissions.
    let submitters = [submitter, if spec.needs_authorization() { spec_header.author } else { submitter }];
    let spec = match Box::pin(scheduler.prepare_spec(id, spec, spec_header.author, progress)).await {
        Err(error) if !error.is_transient() => return save_outcome(Some(error.to_string())).await,
        result => result?,
    };
    let loading = loading.unwrap_or_else(|| activity.start_operation());
    let (mut finished, unsaved_results) = list_accepted_tasks(store, id, &spec).await?;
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
        &spec.extension,
        store.list_excluded_labs(id).await?,
        has_reruns.then(|| (scheduler.candidates.clone(), id)),
    );
    let disputed_indexes = HashSet::from_iter(store.list_indexes(JobRecord::Dispute(id, 0)).await?);
    let run = Arc::new(JobRun {
        scheduler: scheduler.clone(),
        id,
        summary: summary.clone(),
        summary_version,
        unsaved_results,
        common_hash: spec.hash_common_settings(),
        file_permits: Semaphore::new(MAX_CONCURRENT_FILE_SAVES),
        spec,
        submitters,
        workers,
        unsaved_exclusions: Mutex::default(),
        disputed_indexes,
        progress: progress.clone(),
        activity: activity.clone(),
    });
    if is_cancelled {
        return Box::pin(run.save_remaining_files()).await;
    }
    if summary.skip_existing {
        finished.extend(store.list_indexes(JobRecord::Skipped(id, 0)).await?);
        let started_indexes = finished.iter().chain(run.unsaved_results.keys()).copied().collect();
        finished.extend(Box::pin(run.skip_current_tasks(&started_indexes)).await?);
    }
    drop(loading);
    let error = run_tasks(&run, finished).await.err().map(|abort| abort.0);
    let _saving = activity.start_operation();
    // An abort stops the tasks that were saving them.
    run.save_exclusions().await;
    if run.spec.extension.output_prefix.is_some() {
        match error {
            None => store.purge_range(id, get_result_range("output", id), false).await?,
            Some(_) => retry_until_success(progress, || Box::pin(run.save_remaining_files())).await,
        }
    }
    save_outcome(error).await
}

/// Returns the tasks that are accepted and saved, and the accepted results whose files are not saved yet.
async fn list_accepted_tasks(
    store: &JobStore,
    id: JobId,
    spec: &JobSpec,
) -> Result<(HashSet<u32>, HashMap<u32, WorkResult>)> {
    let saved_indexes = match spec.extension.output_prefix {
        Some(_) => Some(HashSet::<u32>::from_iter(store.list_indexes(JobRecord::Files(id, 0)).await?)),
        None => None,
    };
    let (mut indexes, mut unsaved_results, mut receipts) =
        (HashSet::new(), HashMap::new(), store.list_receipts(id));
    while let Some(receipt) = receipts.try_next().await? {
        let index = receipt.result().task.index;
        if saved_indexes.as_ref().is_none_or(|saved_indexes| saved_indexes.contains(&index)) {
            indexes.insert(index);
        } else {
            unsaved_results.insert(index, *receipt.result());
        }
    }
    // The files of an outvoted lab could replace verified ones.
    if !unsaved_results.is_empty() {
        let suspect_indexes = JobClient::new(store.client.clone()).list_suspect_indexes(id).await?;
        indexes.extend(suspect_indexes.into_iter().filter(|index| unsaved_results.remove(index).is_some()));
    }
    Ok((indexes, unsaved_results))
}

/// No task runs after it has returned.
async fn run_tasks(run: &Arc<JobRun>, finished: HashSet<u32>) -> Result<(), JobAbort> {
    let mut tasks = JoinSet::new();
    let result = tokio::select! {
        result = spawn_tasks(run, finished, &mut tasks) => result,
        () = wait_for_summary_change(run) => Err(JobAbort("the job has ended, or was submitted again".into())),
    };
    tasks.shutdown().await;
    result
}

async fn wait_for_summary_change(run: &JobRun) {
    let key = JobRecord::Summary(run.id).to_key();
    loop {
        tokio::time::sleep(SUMMARY_POLL_INTERVAL).await;
        if let Ok(Some(info)) = Box::pin(run.scheduler.store.find_info(&key)).await
            && info.header.version != run.summary_version
        {
            return;
        }
    }
}

async fn spawn_tasks(
    run: &Arc<JobRun>,
    finished: HashSet<u32>,
    tasks: &mut JoinSet<Result<(), JobAbort>>,
) -> Result<(), JobAbort> {
    let options = run.summary.options;
    let mut pending = run.spec.array.list_indexes().filter(move |index| !finished.contains(index));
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
