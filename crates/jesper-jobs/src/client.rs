//! The user's side of jobs: submit, inspect, cancel and fetch results. It keeps no state, so a job
//! does not depend on the process that submitted it.

mod cancellation;
mod suspects;

use std::{
    collections::HashSet,
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::Bytes;
use futures::{
    StreamExt, TryStreamExt,
    future::join_all,
    stream::{self, BoxStream},
};
use jesper_client::{Address, Client};
use jesper_types::{JobId, Key, LabId, NodeId, Timestamp, WorkReceipt, get_system_time, wire::Condition};

pub(crate) use self::suspects::SkipOrigin;
use crate::{
    JobError, JobHeader, JobProgress, JobRequest, Result, TaskArray, TaskFailure,
    files::{DigestCheck, FileWriter},
    names::NamedJob,
    protocol::{ServiceRequest, call_node},
    scheduler::find_scheduler,
    spec::JobSpec,
    store::{JobOutcome, JobRecord, JobStore, JobSummary, QueueState},
    submit::{Predecessors, prepare_job},
};

const NOTIFICATION_TIMEOUT: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A wait fails once the job's records have been unavailable for this long.
const OUTAGE_TIMEOUT: Duration = Duration::from_secs(300);
const MAX_CONCURRENT_READS: usize = 16;
const MAX_CONCURRENT_LOG_READS: usize = 64;
/// How often a submission uploads its files if concurrent deletions remove them.
const MAX_UPLOAD_ATTEMPTS: u32 = 3;

/// The jobs of the client's own lab.
#[derive(Clone)]
pub struct JobClient {
    pub(crate) store: JobStore,
    /// That of the job whose output was last opened. A header never changes.
    cached_header: Arc<tokio::sync::Mutex<Option<JobHeader>>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::Display)]
#[strum(serialize_all = "lowercase")]
pub enum JobState {
    /// No task is on a worker at the moment.
    Queued,
    Running,
    Completed,
    Failed,
    Cancelled,
    Deleted,
}

#[derive(Clone, Debug)]
#[non_exhaustive]
pub struct JobStatus {
    pub id: JobId,
    pub name: String,
    pub state: JobState,
    /// It is 0 while a job with `--each` waits for the jobs that produce its inputs.
    pub task_count: u64,
    /// The tasks that `--skip-existing` did not run.
    pub skipped_count: u64,
    pub progress: JobProgress,
    pub submitted_at: Timestamp,
    pub scheduler: Option<NodeId>,
    /// Why the job failed. [`JobClient::get_first_failure`] has the task's own error.
    pub error: Option<String>,
}

/// A lab that returned a wrong output in a job.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ExcludedLab {
    pub lab: LabId,
    /// The number of its accepted results that no validator and no remaining lab has confirmed.
    pub unconfirmed_count: u64,
}

impl JobState {
    pub fn is_terminal(self) -> bool {
        !matches!(self, Self::Queued | Self::Running)
    }
}

impl JobClient {
    pub fn new(client: Client) -> Self {
        Self { store: JobStore { client }, cached_header: Arc::default() }
    }

    pub fn client(&self) -> &Client {
        &self.store.client
    }

    /// Saves the job and queues it. The same request gives the same id: a failed or cancelled job
    /// then continues with its unfinished tasks, and any other is left as it is. In every case the
    /// request's name then refers to this job.
    pub async fn submit_job(&self, request: &JobRequest) -> Result<JobId> {
        for _ in 0..MAX_UPLOAD_ATTEMPTS {
            if let Some(id) = self.queue_job(request).await? {
                self.store.assign_name(&request.name, id).await?;
                return Ok(id);
            }
        }
        Err(JobError::Unavailable("deletions of other jobs removed this job's files; submit it again".into()))
    }

    /// Returns `None`, without queueing the job, if the deletion of another job has removed one of its files.
    async fn queue_job(&self, request: &JobRequest) -> Result<Option<JobId>> {
        let job = prepare_job(&self.store, request, self.resolve_predecessors(request).await?).await?;
        let header = self.store.resolve_header(&job.spec).await?;
        let id = header.compute_job_id();
        let mut skip_existing = request.skip_existing;
        let has_current_spec = match self.get_status(id).await {
            Ok(JobStatus { state: JobState::Failed | JobState::Cancelled, skipped_count, .. }) => {
                // A task that was skipped stays finished.
                skip_existing |= skipped_count > 0;
                self.restore_files(id, &job.spec).await?;
                // An empty log is not saved, so a task that now succeeds would keep the log of its failure.
                // A job can end between a task's log and its failure record.
                let accepted_indexes: HashSet<u32> = self
                    .list_receipts(id)
                    .map_ok(|receipt| receipt.result().task.index)
                    .try_collect()
                    .await?;
                let mut indexes = self.list_logs(id).await?;
                indexes.retain(|index| !accepted_indexes.contains(index));
                let clear_log = |index| async move {
                    self.client().put(&JobRecord::Log(id, index).to_key(), Bytes::new()).await.map(drop)
                };
                stream::iter(indexes)
                    .map(Ok)
                    .try_for_each_concurrent(MAX_CONCURRENT_READS, clear_log)
                    .await?;
                // The scheduler acts with the permissions of the key that has written the specification.
                !job.spec.needs_authorization() && self.store.has_current_spec(id).await?
            }
            Ok(JobStatus { state: JobState::Deleted, .. }) => return Err(create_deleted_error()),
            Ok(_) => return self.restore_files(id, &job.spec).await.map(|()| Some(id)),
            Err(JobError::NotFound(_)) => false,
            Err(error) => return Err(error),
        };
        if !has_current_spec && !self.store.save_spec(id, &job.upload_files(&self.store).await?).await? {
            return Ok(None);
        }
        // Another submission can have queued the job during the upload. A further queue record would restart it.
        match self.get_status(id).await.map(|status| status.state) {
            Ok(JobState::Queued | JobState::Running | JobState::Completed) => return Ok(Some(id)),
            Ok(JobState::Deleted) => return Err(create_deleted_error()),
            Ok(JobState::Failed | JobState::Cancelled) | Err(JobError::NotFound(_)) => {}
            Err(error) => return Err(error),
        }
        // A job that was submitted during the upload is earlier too.
        self.store.supersede_active_jobs(id, &job.spec).await?;
        let output_prefix = job.spec.extension.output_prefix.as_ref();
        let summary = JobSummary {
            skip_existing,
            has_current_bytecode: job.has_current_bytecode,
            has_open_array: job
                .spec
                .extension
                .deferral
                .is_some_and(|deferral| deferral.selection.has_open_array()),
            name: job.spec.name,
            header,
            options: request.options,
            submitted_at: get_system_time(),
            outcome: None,
            is_deleted: false,
            discard_files: request.discard_files,
        };
        // A summary without an outcome or a queue record means `cancelled`, so the queue record comes first. Its
        // second version restarts a scheduler that has read the previous summary.
        self.write_queue_record(id, output_prefix).await?;
        self.store.write_record(JobRecord::Summary(id), &summary, Condition::Always).await?;
        self.write_queue_record(id, output_prefix).await?;
        self.notify_schedulers().await;
        Ok(Some(id))
    }

    /// Makes the files of job `id` the latest versions of their keys again, except for suspect ones. An accepted task
    /// cannot run twice, so a resubmission would otherwise leave another job's files, or none, under the prefix.
    async fn restore_files(&self, id: JobId, spec: &JobSpec) -> Result<()> {
        let Some(prefix) = &spec.extension.output_prefix else { return Ok(()) };
        let has_superseded_job = self.store.supersede_active_jobs(id, spec).await?;
        let tasks = self.store.list_task_files(id).await?.into_iter().flatten();
        let suspect_indexes = self.list_suspect_indexes(id).await?;
        let tasks = tasks.filter(|task| !suspect_indexes.contains(&task.index));
        let mut files = Vec::from_iter(tasks.flat_map(|task| task.files));
        files.retain(|file| file.key.as_bytes().starts_with(prefix.as_bytes()));
        FileWriter::new(&self.store, id, prefix).restore_files(files, has_superseded_job).await
    }

    async fn resolve_predecessors(&self, request: &JobRequest) -> Result<Predecessors> {
        let mut predecessors = Predecessors { ids: Vec::new(), are_completed: true };
        for reference in &request.predecessors {
            let id = self.resolve_job(reference).await?;
            predecessors.are_completed &= self.check_predecessor(id).await?;
            predecessors.ids.push(id);
        }
        predecessors.ids.sort();
        predecessors.ids.dedup();
        Ok(predecessors)
    }

    /// Returns whether job `id` has completed. It fails if the job has ended in another way, or with suspect results.
    pub(crate) async fn check_predecessor(&self, id: JobId) -> Result<bool> {
        let queue = self.store.read_queue_state(id).await?;
        let (summary, state) = self.resolve_state(self.read_summary(id).await?, queue).await?;
        let description = format!("--after needs job {id:.12} ({})", summary.name);
        match state {
            JobState::Queued | JobState::Running => Ok(false),
            JobState::Completed if self.list_suspect_indexes(id).await?.is_empty() => Ok(true),
            JobState::Completed => Err(JobError::Unconfirmed(format!(
                "{description}, which has unconfirmed results from an excluded lab"
            ))),
            state => Err(JobError::Invalid(format!("{description} to complete, but its state is {state}"))),
        }
    }

    /// Fails if the job has been deleted since its status was read.
    async fn write_queue_record(&self, id: JobId, output_prefix: Option<&Key>) -> Result<()> {
        if self.store.enqueue_job(id, output_prefix).await?.is_deleted {
            self.client().delete(&JobRecord::Queue(id).to_key()).await?;
            return Err(create_deleted_error());
        }
        Ok(())
    }

    /// Returns the job that was last submitted with the name `reference`, preferably by this client's user,
    /// or else the job whose id starts with `reference`.
    pub async fn resolve_job(&self, reference: &str) -> Result<JobId> {
        if let Ok(Ok(hash)) = hex::decode(reference).map(TryInto::try_into) {
            return Ok(JobId(hash));
        }
        let named_job = self.store.find_named_job(reference).await?;
        if let Some(NamedJob { id, is_own: true }) = named_job {
            return Ok(id);
        }
        // Jobs of version 0.1.0 have no name record.
        let (lab_id, summaries) = (named_job.map(|job| job.id), self.read_summaries().await?);
        let named_summaries = summaries.iter().filter(|summary| summary.name == reference);
        let named_ids = Vec::from_iter(named_summaries.map(|summary| summary.header.compute_job_id()));
        if let Some(id) =
            self.store.find_last_own_job(&named_ids).await?.or(lab_id).or(named_ids.last().copied())
        {
            return Ok(id);
        }
        let ids = summaries.iter().map(|summary| summary.header.compute_job_id());
        match Vec::from_iter(ids.filter(|id| !reference.is_empty() && id.to_string().starts_with(reference)))
            [..]
        {
            [id] => Ok(id),
            [] => Err(JobError::NotFound(format!("no job has the name or id {reference:?}"))),
            _ => Err(JobError::Invalid(format!("several job ids start with {reference:?}"))),
        }
    }

    pub async fn get_status(&self, id: JobId) -> Result<JobStatus> {
        // A scheduler saves the outcome before it dequeues the job, so the queue is read first.
        let queue = self.store.read_queue_state(id).await?;
        self.describe_job(self.read_summary(id).await?, queue).await
    }

    /// Returns the job's status once it is terminal or `is_expected`. It retries during an outage.
    pub async fn wait_for_status(
        &self,
        id: JobId,
        mut is_expected: impl FnMut(&JobStatus) -> bool,
    ) -> Result<JobStatus> {
        let (started_at, mut answered_at) = (Instant::now(), Instant::now());
        loop {
            match self.get_status(id).await {
                Ok(status) if is_expected(&status) || status.state.is_terminal() => return Ok(status),
                Ok(_) => answered_at = Instant::now(),
                Err(error) if error.is_transient() && answered_at.elapsed() < OUTAGE_TIMEOUT => {}
                Err(error) => return Err(error),
            }
            tokio::time::sleep((started_at.elapsed() / 50).clamp(POLL_INTERVAL, POLL_INTERVAL * 5)).await;
        }
    }

    /// Returns all jobs, oldest first.
    pub async fn list_jobs(&self) -> Result<Vec<JobStatus>> {
        let queue_states = self.store.list_queue_states().await?;
        let statuses = stream::iter(self.read_summaries().await?).map(|summary| {
            let queue = queue_states.get(&summary.header.compute_job_id()).copied().unwrap_or_default();
            self.describe_job(summary, queue)
        });
        statuses.buffered(MAX_CONCURRENT_READS).try_collect().await
    }

    /// Returns the failed task with the lowest index.
    pub async fn get_first_failure(&self, status: &JobStatus) -> Result<Option<TaskFailure>> {
        let range = JobRecord::Failure { job: status.id, submitted_at: status.submitted_at, index: 0 }
            .get_sibling_range();
        Ok(self.store.read_records(range, 1).await?.pop())
    }

    pub async fn list_excluded_labs(&self, id: JobId) -> Result<Vec<ExcludedLab>> {
        let suspect_tasks = self.list_suspect_tasks(id).await?.into_iter();
        Ok(suspect_tasks
            .map(|(lab, indexes)| ExcludedLab { lab, unconfirmed_count: indexes.len() as u64 })
            .collect())
    }

    /// Returns the receipts of the accepted tasks by ascending index.
    pub fn list_receipts(&self, id: JobId) -> BoxStream<'static, Result<WorkReceipt>> {
        self.store.list_receipts(id)
    }

    /// Returns the record that holds the output that `receipt` accepted. An empty output has none.
    pub fn get_output_address(&self, receipt: &WorkReceipt) -> Option<Address> {
        let owner = self.client().records().get_membership().get_lab_name(&self.client().lab());
        (receipt.result().output_size > 0)
            .then(|| Address { owner, key: JobRecord::Output(*receipt.result()).to_key() })
    }

    /// Returns the pieces of the output that `receipt` accepted. An error replaces the last one if they do not have
    /// the receipt's digest.
    pub async fn open_output(&self, receipt: &WorkReceipt) -> Result<BoxStream<'static, Result<Bytes>>> {
        let Some(address) = self.get_output_address(receipt) else { return Ok(stream::empty().boxed()) };
        let result = receipt.result();
        let check = DigestCheck::for_output(&self.get_header(result.task.job).await?, result);
        let object = self.client().get(self.client().lab(), &address.key).await?;
        Ok(check.stream_object(&object, format!("the stored output of task {}", result.task.index)))
    }

    /// Returns the header whose [`JobHeader::create_output_hasher`] checks copies of the job's outputs.
    pub async fn get_header(&self, id: JobId) -> Result<JobHeader> {
        let mut cached_header = self.cached_header.lock().await;
        match &*cached_header {
            Some(header) if header.compute_job_id() == id => Ok(header.clone()),
            _ => Ok(cached_header.insert(self.read_summary(id).await?.header).clone()),
        }
    }

    /// Returns the index and the log of each finished task of `selection`, or of the job, by ascending index.
    pub async fn read_logs(
        &self,
        id: JobId,
        selection: Option<&TaskArray>,
    ) -> Result<BoxStream<'static, Result<(u32, Bytes)>>> {
        let (jobs, mut indexes) = (self.clone(), self.list_logs(id).await?);
        indexes.retain(|&index| selection.is_none_or(|array| array.contains(index)));
        let reads = stream::iter(indexes).map(move |index| {
            let jobs = jobs.clone();
            async move { Ok((index, jobs.read_log(id, index).await?)) }
        });
        Ok(reads.buffered(MAX_CONCURRENT_LOG_READS).boxed())
    }

    async fn list_logs(&self, id: JobId) -> Result<Vec<u32>> {
        self.store.list_indexes(JobRecord::Log(id, 0)).await
    }

    pub async fn read_log(&self, id: JobId, index: u32) -> Result<Bytes> {
        Ok(self
            .client()
            .get(self.client().lab(), &JobRecord::Log(id, index).to_key())
            .await?
            .read_all()
            .await?)
    }

    pub(crate) async fn read_summary(&self, id: JobId) -> Result<JobSummary> {
        let summary = self.store.read_record(JobRecord::Summary(id)).await?;
        Ok(summary.ok_or_else(|| JobError::NotFound(format!("no job has the id {id}")))?.0)
    }

    async fn read_summaries(&self) -> Result<Vec<JobSummary>> {
        let range = JobRecord::Summary(JobId([0; 32])).get_sibling_range();
        let mut summaries: Vec<JobSummary> = self.store.read_records(range, u64::MAX).await?;
        summaries.sort_by_key(|summary| summary.submitted_at);
        Ok(summaries)
    }

    /// Returns the summary from which the state follows. It is never `Running`. `queue` was read before `summary`.
    async fn resolve_state(
        &self,
        mut summary: JobSummary,
        mut queue: QueueState,
    ) -> Result<(JobSummary, JobState)> {
        // The job is cancelled only if its queue record was absent between two reads of the same submission.
        let mut previous_submission = None;
        while !queue.is_queued
            && !queue.is_deleted
            && summary.outcome.is_none()
            && !summary.is_deleted
            && previous_submission.replace(summary.submitted_at) != Some(summary.submitted_at)
        {
            let id = summary.header.compute_job_id();
            queue = self.store.read_queue_state(id).await?;
            summary = self.read_summary(id).await?;
        }
        let state = match &summary.outcome {
            _ if summary.is_deleted || queue.is_deleted => JobState::Deleted,
            Some(outcome) if outcome.is_cancellation() => JobState::Cancelled,
            Some(JobOutcome { error: Some(_), .. }) => JobState::Failed,
            Some(_) => JobState::Completed,
            None if queue.is_queued => JobState::Queued,
            None => JobState::Cancelled,
        };
        Ok((summary, state))
    }

    /// `queue` was read before `summary`.
    async fn describe_job(&self, summary: JobSummary, queue: QueueState) -> Result<JobStatus> {
        let (summary, state) = self.resolve_state(summary, queue).await?;
        let JobSummary { name, header, submitted_at, outcome, skip_existing, has_open_array, .. } = summary;
        let id = header.compute_job_id();
        let mut status = JobStatus {
            id,
            name,
            state,
            task_count: header.array.count_tasks(),
            skipped_count: 0,
            progress: JobProgress::default(),
            submitted_at,
            scheduler: None,
            error: None,
        };
        if has_open_array {
            status.task_count = self.store.read_pinned_task_count(id).await?;
        }
        if state == JobState::Deleted {
            return Ok(status);
        }
        if skip_existing {
            status.skipped_count = self.store.list_indexes(JobRecord::Skipped(id, 0)).await?.len() as u64;
        }
        if let Some(JobOutcome { progress, error }) = outcome.filter(|outcome| !outcome.is_cancellation()) {
            return Ok(JobStatus { progress, error, ..status });
        }
        if state == JobState::Queued
            && let Some((node, progress)) =
                find_scheduler(self.client().records(), &self.list_directory_nodes(), id).await
        {
            let is_waiting = progress.running_count == 0 && progress.waiting_reason.is_some();
            let state = if is_waiting { JobState::Queued } else { JobState::Running };
            return Ok(JobStatus { state, progress, scheduler: Some(node), ..status });
        }
        status.progress.accepted_count = self.count_finished_results(id).await?;
        status.progress.failed_count =
            self.store.list_indexes(JobRecord::Failure { job: id, submitted_at, index: 0 }).await?.len()
                as u64;
        Ok(status)
    }

    /// Counts the accepted tasks, but in a job that saves files only those whose files are saved.
    async fn count_finished_results(&self, id: JobId) -> Result<u64> {
        let receipt_count =
            self.list_receipts(id).try_fold(0, |count, _| std::future::ready(Ok(count + 1))).await?;
        if receipt_count == 0 {
            return Ok(0);
        }
        let saved_count = self.store.list_indexes(JobRecord::Files(id, 0)).await?.len() as u64;
        Ok(if saved_count > 0 || self.store.saves_files(id).await? { saved_count } else { receipt_count })
    }

    fn list_directory_nodes(&self) -> Vec<NodeId> {
        self.client().records().get_membership().list_directory_nodes(&self.client().lab())
    }

    /// A node that misses the notification finds the change when it next reads the queue.
    pub(crate) async fn notify_schedulers(&self) {
        let (client, request) =
            (self.client().records().clone().with_timeout(NOTIFICATION_TIMEOUT), ServiceRequest::ReloadQueue);
        join_all(
            self.list_directory_nodes().into_iter().map(|node| call_node::<()>(&client, node, &request)),
        )
        .await;
    }
}

fn create_deleted_error() -> JobError {
    JobError::Invalid(
        "this job was deleted, and its tasks cannot be accepted twice; use another --name".into(),
    )
}
