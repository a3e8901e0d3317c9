//! The job queue of a lab. Each directory node reads the queue and starts each job that no other one
//! runs. If two run a job, the one that ranks lower for it stops. Until then they waste work but are
//! safe, because a task has one receipt key.

mod activity;
mod candidates;
mod job;
mod start;
mod task;
mod task_files;
mod workers;

use std::{
    collections::HashMap,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::{Duration, Instant},
};

use futures::{
    FutureExt, StreamExt,
    future::{RemoteHandle, join_all},
    stream,
};
use jesper_client::RecordClient;
use jesper_types::{JobId, NodeId, hash_object};
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore};

use self::{activity::JobActivity, candidates::CandidateTable};
use crate::{
    JobProgress, Result,
    acceptor::Acceptor,
    protocol::{ServiceRequest, call_node},
    spool::OutputSpool,
    store::JobStore,
    worker::Executor,
};

/// The queue is read this often while it holds a job. This bounds the time of a failover.
const ACTIVE_POLL_INTERVAL: Duration = Duration::from_secs(2);
/// An empty queue is read this often, in case a submitter's notification was lost.
const IDLE_POLL_INTERVAL: Duration = Duration::from_secs(30);
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(2);
/// Later jobs wait in the queue. Blocked jobs do not count.
const MAX_RUNNING_JOBS: usize = 32;
/// Includes blocked jobs, which keep offering their tasks.
const MAX_SCHEDULED_JOBS: usize = 256;
/// A waiting job can replace one that has been blocked for this long.
const ADMISSION_TIMEOUT: Duration = Duration::from_secs(15);
const MAX_CONCURRENT_VALIDATORS: usize = 4;

pub(crate) struct Scheduler {
    pub store: JobStore,
    pub acceptor: Acceptor,
    pub spool: OutputSpool,
    node: NodeId,
    executor: Arc<Executor>,
    validator_slots: Semaphore,
    running_jobs: Mutex<HashMap<JobId, RunningJob>>,
    candidates: Arc<CandidateTable>,
    /// The time at which each queued job was last replaced by another one.
    suspension_times: Mutex<HashMap<JobId, Instant>>,
    queue_changed: Notify,
    /// Wakes the jobs that wait for their predecessors.
    job_ended: Notify,
    has_queue_read_failed: AtomicBool,
}

struct RunningJob {
    queue_version: u64,
    progress: Arc<Mutex<JobProgress>>,
    activity: Arc<JobActivity>,
    /// Dropping it stops the job and cancels its leases.
    _task: RemoteHandle<()>,
}

/// Returns the first of `nodes` that schedules `job`, with its progress.
pub(crate) async fn find_scheduler(
    client: &RecordClient,
    nodes: &[NodeId],
    job: JobId,
) -> Option<(NodeId, JobProgress)> {
    let (client, request) = (client.clone().with_timeout(PROGRESS_TIMEOUT), ServiceRequest::GetProgress(job));
    let replies =
        join_all(nodes.iter().map(|&node| call_node::<Option<JobProgress>>(&client, node, &request))).await;
    nodes.iter().zip(replies).find_map(|(&node, reply)| Some((node, reply.ok()??)))
}

impl Scheduler {
    pub fn new(
        store: JobStore,
        acceptor: Acceptor,
        node: NodeId,
        executor: Arc<Executor>,
        spool: OutputSpool,
    ) -> Arc<Self> {
        Arc::new(Self {
            store,
            acceptor,
            spool,
            node,
            executor,
            validator_slots: Semaphore::new(MAX_CONCURRENT_VALIDATORS),
            running_jobs: Mutex::default(),
            candidates: Arc::default(),
            suspension_times: Mutex::default(),
            queue_changed: Notify::new(),
            job_ended: Notify::new(),
            has_queue_read_failed: AtomicBool::new(false),
        })
    }

    pub async fn watch_queue(self: &Arc<Self>) {
        let mut queue = Vec::new();
        loop {
            let is_idle = self.reconcile_jobs(&mut queue).await.is_ok() && queue.is_empty();
            let interval = if is_idle { IDLE_POLL_INTERVAL } else { ACTIVE_POLL_INTERVAL };
            tokio::select! {
                () = self.queue_changed.notified() => {}
                () = tokio::time::sleep(interval) => {}
            }
        }
    }

    pub fn reload_queue(&self) {
        self.queue_changed.notify_one();
        self.job_ended.notify_waiters();
    }

    /// Starts each running job again from its saved receipts.
    pub fn restart_jobs(&self) {
        self.running_jobs.lock().clear();
        self.reload_queue();
    }

    /// A node that cannot read the queue may be cut off, so it lets another one start its jobs. It keeps running
    /// them, because the queue may be unreadable for all nodes.
    pub fn get_progress(&self, job: JobId) -> Option<JobProgress> {
        if self.has_queue_read_failed.load(Ordering::Relaxed) {
            return None;
        }
        self.running_jobs.lock().get(&job).map(|running| running.progress.lock().clone())
    }

    /// Starts and stops jobs to match the queue, which replaces `queue`.
    async fn reconcile_jobs(self: &Arc<Self>, queue: &mut Vec<(JobId, u64)>) -> Result<()> {
        let nodes = self.store.client.records().get_membership().list_directory_nodes(&self.node.lab);
        let entries = if nodes.contains(&self.node) {
            let result = self.store.list_queue().await;
            // After an outage of the queue, the current schedulers get one poll interval to read it too.
            if self.has_queue_read_failed.swap(result.is_err(), Ordering::Relaxed) && result.is_ok() {
                tokio::time::sleep(ACTIVE_POLL_INTERVAL).await;
                self.store.list_queue().await?
            } else {
                result?
            }
        } else {
            Vec::new()
        };
        let mut current = Vec::from_iter(entries.iter().map(|entry| (entry.id, entry.version)));
        let stopping_jobs =
            Vec::from_iter(entries.iter().filter(|entry| entry.is_stopping).map(|entry| entry.id));
        let previous = std::mem::replace(queue, current.clone());
        self.running_jobs.lock().retain(|&job, running| current.contains(&(job, running.queue_version)));
        // A new queue version is a resubmission, which another scheduler may run.
        self.candidates.remove_tasks(|task| {
            let index = current.binary_search_by_key(&task.job, |entry| entry.0);
            !index.is_ok_and(|index| previous.binary_search(&current[index]).is_ok())
        });
        {
            let mut suspension_times = self.suspension_times.lock();
            suspension_times.retain(|job, _| current.binary_search_by_key(job, |entry| entry.0).is_ok());
            current.sort_by_key(|(job, _)| suspension_times.get(job).copied());
        }
        let reconcile = |entry| {
            self.reconcile_job(
                entry,
                nodes.clone(),
                previous.binary_search(&entry).is_err(),
                stopping_jobs.contains(&entry.0),
            )
        };
        stream::iter(current).for_each_concurrent(MAX_RUNNING_JOBS, reconcile).await;
        Ok(())
    }

    async fn reconcile_job(
        self: &Arc<Self>,
        (job, queue_version): (JobId, u64),
        mut nodes: Vec<NodeId>,
        is_new: bool,
        is_stopping: bool,
    ) {
        let compute_rank = |node: &NodeId| hash_object("jesper.scheduler", &(job, node));
        let ranks_higher = |node: &NodeId| compute_rank(node) > compute_rank(&self.node);
        // A node that comes back does not take its job back, because that would restart the running tasks.
        let is_running = self.running_jobs.lock().contains_key(&job);
        nodes.retain(|node| if is_running { ranks_higher(node) } else { *node != self.node });
        // The higher nodes get one poll interval to start a new job.
        if (is_new && nodes.iter().any(ranks_higher))
            || find_scheduler(self.store.client.records(), &nodes, job).await.is_some()
        {
            self.running_jobs.lock().remove(&job);
            return;
        }
        let mut running_jobs = self.running_jobs.lock();
        if running_jobs.contains_key(&job) {
            return;
        }
        let blocked_jobs = Vec::from_iter(
            running_jobs
                .iter()
                .filter_map(|(&job, running)| Some((running.activity.get_blocked_duration()?, job))),
        );
        // A cancellation waits for its stopping job, which runs no task.
        if !is_stopping && running_jobs.len() - blocked_jobs.len() >= MAX_RUNNING_JOBS {
            return;
        }
        if running_jobs.len() >= MAX_SCHEDULED_JOBS
            && self.suspension_times.lock().get(&job).is_none_or(|time| time.elapsed() > ADMISSION_TIMEOUT)
            && let Some(&(blocked_duration, oldest_job)) = blocked_jobs.iter().max()
            && blocked_duration > ADMISSION_TIMEOUT
        {
            running_jobs.remove(&oldest_job);
            self.suspension_times.lock().insert(oldest_job, Instant::now());
        }
        if is_stopping || running_jobs.len() < MAX_SCHEDULED_JOBS {
            let (progress, activity) = (Arc::<Mutex<JobProgress>>::default(), Arc::<JobActivity>::default());
            let (task, handle) = job::run_job(
                self.clone(),
                job,
                queue_version,
                is_stopping,
                progress.clone(),
                activity.clone(),
            )
            .remote_handle();
            let store = self.store.clone();
            tokio::spawn(async move {
                task.await;
                store.purge_late_results(job).await;
            });
            running_jobs.insert(job, RunningJob { queue_version, progress, activity, _task: handle });
        }
    }
}
