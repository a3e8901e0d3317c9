//! The entry point for a node process: it starts the worker, scheduler and tally, and authorizes
//! and routes their requests.

use std::{
    fs, io,
    os::unix::fs::{DirBuilderExt, PermissionsExt},
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use jesper_client::Client;
use jesper_types::{NodeId, Permission, Principal, SecretKey, WorkerSettings, decode, encode, wire::Refusal};

use crate::{
    JobError, Result, Tiers,
    acceptor::Acceptor,
    attempt::AttemptRunner,
    error::is_out_of_space,
    protocol::ServiceRequest,
    revocation::run_for_submitters,
    scheduler::Scheduler,
    spool::OutputSpool,
    store::JobStore,
    tally::TallyService,
    worker::{Executor, Worker},
};

/// The mean time between two polls of the lab's tiers.
const TICK_INTERVAL: Duration = Duration::from_secs(5);

pub struct ServiceContext {
    /// Authenticates with `key` and has the lab's data key.
    pub client: Client,
    /// The node key.
    pub key: SecretKey,
    /// A directory that only this service uses. Everything in it can be recomputed.
    pub state_directory: PathBuf,
    /// The node's setting, which also bounds the outputs that wait to be saved.
    pub disk_limit_bytes: Option<u64>,
    pub settings: WorkerSettings,
    /// The node's key and data paths. Native tasks are refused if the sandbox would expose one.
    pub protected_paths: Vec<PathBuf>,
    /// The node's store may be younger than its lab, and so may never have held the lab's tier.
    pub has_new_disk: bool,
    /// Receives all earned tiers, and whether the own lab's is only a lower bound, at the start and after each change.
    /// It must not block.
    pub on_tiers: Box<dyn Fn(Tiers, bool) + Send + Sync>,
    /// Runs the tally's scans, whose pages would delay leases.
    pub scan_runtime: tokio::runtime::Handle,
}

#[derive(Clone)]
pub struct JobService {
    worker: Arc<Worker>,
    scheduler: Arc<Scheduler>,
    attempts: Arc<AttemptRunner>,
    tally: Arc<TallyService>,
    /// Present if the node offers native commands.
    native_executor: Option<Arc<Executor>>,
}

impl JobService {
    pub fn new(context: ServiceContext) -> io::Result<Self> {
        let ServiceContext {
            client,
            key,
            state_directory,
            disk_limit_bytes,
            settings,
            protected_paths,
            has_new_disk,
            on_tiers,
            scan_runtime,
        } = context;
        let scratch_directory = std::path::absolute(state_directory.join("scratch"))?;
        // Other labs chose the contents, so they must not stop the node. New files get random names.
        if scratch_directory.exists()
            && let Err(error) = clear_scratch_directory(&scratch_directory)
        {
            tracing::warn!("cannot clear {}: {error}", scratch_directory.display());
        }
        match fs::DirBuilder::new().recursive(true).mode(0o700).create(&scratch_directory) {
            // A node on a full file system must still serve reads and purges.
            Err(error) if is_out_of_space(&error) => {
                let path = scratch_directory.display();
                tracing::warn!("cannot create {path}: {error}; jobs need free space and a restart");
            }
            result => result?,
        }
        let node = NodeId { lab: client.lab(), key: key.public_key() };
        let tally =
            TallyService::new(client.records(), node, state_directory, has_new_disk, on_tiers, scan_runtime);
        let executor = Arc::new(Executor::new(
            client.clone(),
            settings.clone(),
            scratch_directory.clone(),
            protected_paths,
        ));
        let worker =
            Worker::new(client.records().clone(), key.clone(), &settings, executor.clone(), tally.clone());
        let store = JobStore { client };
        let scheduler = Scheduler::new(
            store.clone(),
            Acceptor::new(store, key),
            node,
            executor.clone(),
            OutputSpool::new(scratch_directory, disk_limit_bytes),
        );
        let attempts = AttemptRunner::new(scheduler.clone());
        Ok(Self {
            worker,
            scheduler,
            attempts,
            tally,
            native_executor: settings.allow_native.then_some(executor),
        })
    }

    /// Does the background work. It never returns.
    pub async fn run(self) {
        if let Some(executor) = &self.native_executor
            && let Err(error) = executor.get_native_sandbox().await
        {
            tracing::warn!("allow_native is set, but {error}");
        }
        let run_ticks = async {
            loop {
                self.worker.remove_expired_state();
                self.attempts.remove_unused_locks();
                self.tally.poll_tiers().await;
                tokio::time::sleep(TICK_INTERVAL.mul_f64(rand::random_range(0.8..1.2))).await;
            }
        };
        tokio::join!(self.scheduler.watch_queue(), run_ticks);
    }

    /// Continues from the lab's stored state after a forced seal, which may have lost records that this node has seen.
    pub fn handle_possible_loss(&self) {
        self.scheduler.store.client.accept_data_loss();
        self.scheduler.acceptor.clear_recent_tasks();
        self.scheduler.restart_jobs();
    }

    /// Answers a `Request::Service` whose name is [`crate::SERVICE_NAME`].
    pub async fn handle_call(&self, principal: Principal, payload: Bytes) -> Result<Bytes, Refusal> {
        let request =
            decode(&payload).map_err(|error| Refusal::Invalid(format!("malformed jobs request: {error}")))?;
        Ok(self.route_request(&principal, request).await?.into())
    }

    async fn route_request(&self, principal: &Principal, request: ServiceRequest) -> Result<Vec<u8>> {
        let store = &self.scheduler.store;
        let membership = store.client.records().get_membership();
        let require_node = || {
            let node = principal.node().filter(|node| !membership.is_retired(node));
            node.ok_or_else(|| JobError::Denied("only a node of the pool may lease tasks".into()))
        };
        Ok(match request {
            ServiceRequest::StartLease(lease) => {
                encode(&Box::pin(self.worker.start_lease(require_node()?, *lease)).await?)
            }
            ServiceRequest::RenewLease { lease_id } => {
                encode(&self.worker.renew_lease((require_node()?, lease_id)).await?)
            }
            ServiceRequest::ReadOutput { lease_id, offset } => {
                encode(&self.worker.read_output((require_node()?, lease_id), offset)?)
            }
            ServiceRequest::ExtendLease { lease_id } => {
                encode(&self.worker.handle_extension((require_node()?, lease_id))?)
            }
            ServiceRequest::CancelLease { lease_id } => {
                self.worker.cancel_lease((require_node()?, lease_id));
                Vec::new()
            }
            _ if principal.lab() != store.client.lab() => {
                return Err(JobError::Denied("the request is only for the node's own lab".into()));
            }
            ServiceRequest::RunAttempt(attempt) => {
                membership
                    .authorize_permission(principal, Permission::Jobs)
                    .map_err(|error| JobError::Denied(error.to_string()))?;
                let (keys, attempt) = ([principal.key()], self.attempts.handle_attempt(attempt));
                let outcome = run_for_submitters(store.client.records(), &keys, attempt).await;
                encode(&outcome.ok_or_else(|| JobError::Denied("the caller's key is revoked".into()))??)
            }
            ServiceRequest::ReloadQueue => {
                self.scheduler.reload_queue();
                Vec::new()
            }
            ServiceRequest::GetProgress(job) => encode(&self.scheduler.get_progress(job)),
            ServiceRequest::GetTally { timeout_ms } => {
                encode(&self.tally.create_current_report(Duration::from_millis(timeout_ms.into())).await?)
            }
            ServiceRequest::GetTiers => encode(&self.tally.handle_poll()?),
            ServiceRequest::GetEarnedTiers => encode(&self.tally.get_earned_tiers()),
            ServiceRequest::CopyTally(positions) => encode(&self.tally.copy_later_counts(&positions)),
            ServiceRequest::ListPenalizedLabs => encode(&self.tally.list_penalized_labs().await?),
        })
    }
}

/// The directory itself stays, because a full file system may be unable to create it again.
fn clear_scratch_directory(path: &Path) -> io::Result<()> {
    if !path.symlink_metadata()?.is_dir() {
        return fs::remove_file(path);
    }
    fs::set_permissions(path, fs::Permissions::from_mode(0o700))?;
    crate::sandbox::tree_removal::clear_directory(path)
}
