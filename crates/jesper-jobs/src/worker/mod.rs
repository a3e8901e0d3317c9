//! The worker: it admits other labs' leases, runs their tasks and signs the results. All of its
//! state is soft. A task stops when its lease is cancelled or is not renewed.

mod cache;
mod credit;
mod executor;
mod slot_share;

use std::{
    collections::HashMap,
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::Bytes;
use futures::{
    FutureExt,
    future::{RemoteHandle, Shared},
};
use jesper_client::{Consistency, ReadOptions, RecordClient};
use jesper_types::{
    LabId, NodeId, SecretKey, Signable, SignatureChain, Signed, WorkResult, WorkerSettings, encode,
    hash_value,
};
use parking_lot::Mutex;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::timeout,
};

pub(crate) use executor::Executor;

use self::credit::{CreditAccount, WorkId};
use crate::{
    JobError, Result,
    protocol::{LEASE_DURATION, LEASE_POLL_INTERVAL, Lease, LeaseReply, LeaseState, OUTPUT_PAGE_BYTES},
    sandbox::Execution,
    tally::TallyService,
};

/// A lease waits this long for a free slot, in arrival order.
const SLOT_TIMEOUT: Duration = Duration::from_secs(1);

pub(crate) struct Worker {
    client: RecordClient,
    key: SecretKey,
    executor: Arc<Executor>,
    tally: Arc<TallyService>,
    slot_count: u32,
    slots: Arc<Semaphore>,
    max_unaccepted_results: u32,
    accounts: Mutex<HashMap<LabId, CreditAccount>>,
    /// One per requester, because a tally verifies one requester's receipts together.
    chains: Mutex<HashMap<LabId, SignatureChain>>,
    leases: Mutex<HashMap<LeaseKey, ActiveLease>>,
}

/// The requesting node and its lease id.
type LeaseKey = (NodeId, u64);

struct ActiveLease {
    /// Dropping the last clone stops the task.
    run: Shared<RemoteHandle<Arc<FinishedRun>>>,
    expires_at: Instant,
}

struct FinishedRun {
    state: LeaseState,
    output: Bytes,
    /// The slot stays taken while an output of several pages is in memory.
    _slot: Option<OwnedSemaphorePermit>,
}

impl Worker {
    pub fn new(
        client: RecordClient,
        key: SecretKey,
        settings: &WorkerSettings,
        executor: Arc<Executor>,
        tally: Arc<TallyService>,
    ) -> Arc<Self> {
        let count_default_slots = || {
            let core_count = std::thread::available_parallelism().map_or(1, usize::from);
            let node = NodeId { lab: client.lab(), key: key.public_key() };
            slot_share::count_slots(&client.get_membership(), &node, core_count)
        };
        let slot_count = settings.slots.unwrap_or_else(count_default_slots);
        Arc::new(Self {
            client,
            key,
            executor,
            tally,
            slot_count,
            slots: Arc::new(Semaphore::new(slot_count as usize)),
            max_unaccepted_results: settings.max_unaccepted_results,
            accounts: Mutex::default(),
            chains: Mutex::default(),
            leases: Mutex::default(),
        })
    }

    pub async fn start_lease(self: &Arc<Self>, requester: NodeId, lease: Lease) -> Result<LeaseReply> {
        if let Err(error) = self.check_admission(requester.lab, &lease).await {
            return Ok(self.create_reply(LeaseState::Declined(error.to_string())));
        }
        let slots = self.slots.clone().acquire_many_owned(lease.resources.cpu_count);
        let Ok(Ok(slot)) = timeout(SLOT_TIMEOUT, slots).await else {
            return Ok(self.create_reply(LeaseState::Busy));
        };
        let lease_key = (requester, lease.lease_id);
        let (task, run) = self.clone().run_task(requester.lab, lease, slot).remote_handle();
        tokio::spawn(task);
        self.leases.lock().insert(
            lease_key,
            ActiveLease { run: run.shared(), expires_at: Instant::now() + LEASE_DURATION },
        );
        self.renew_lease(lease_key).await
    }

    /// Extends the lease, and waits briefly for its task to end.
    pub async fn renew_lease(&self, lease_key: LeaseKey) -> Result<LeaseReply> {
        let Ok(finished) = timeout(LEASE_POLL_INTERVAL, self.extend_lease(lease_key)?).await else {
            return Ok(self.create_reply(LeaseState::Running));
        };
        if finished.output.len() <= OUTPUT_PAGE_BYTES {
            self.cancel_lease(lease_key);
        }
        Ok(self.create_reply(finished.state.clone()))
    }

    pub fn read_output(&self, lease_key: LeaseKey, offset: u64) -> Result<Bytes> {
        let run = self.extend_lease(lease_key)?;
        let finished = run.peek().filter(|finished| offset < finished.output.len() as u64);
        let finished = finished
            .ok_or_else(|| JobError::Invalid(format!("the task has no output at offset {offset}")))?;
        let mut page = finished.output.slice(offset as usize..);
        if page.len() <= OUTPUT_PAGE_BYTES {
            self.cancel_lease(lease_key);
        }
        page.truncate(OUTPUT_PAGE_BYTES);
        Ok(page)
    }

    pub fn handle_extension(&self, lease_key: LeaseKey) -> Result<()> {
        self.extend_lease(lease_key).map(drop)
    }

    pub fn cancel_lease(&self, lease_key: LeaseKey) {
        self.leases.lock().remove(&lease_key);
    }

    pub fn remove_expired_state(&self) {
        let now = Instant::now();
        self.leases.lock().retain(|_, lease| lease.expires_at > now);
        self.executor.remove_expired_mounts();
    }

    fn create_reply(&self, state: LeaseState) -> LeaseReply {
        LeaseReply { slot_count: self.slot_count, state }
    }

    fn extend_lease(&self, lease_key: LeaseKey) -> Result<Shared<RemoteHandle<Arc<FinishedRun>>>> {
        let mut leases = self.leases.lock();
        let lease = leases
            .get_mut(&lease_key)
            .ok_or_else(|| JobError::NotFound("the worker does not hold the lease".into()))?;
        lease.expires_at = Instant::now() + LEASE_DURATION;
        Ok(lease.run.clone())
    }

    async fn check_admission(self: &Arc<Self>, requester: LabId, lease: &Lease) -> Result<()> {
        if self.slot_count == 0 || requester == self.client.lab() {
            return Err(JobError::Denied("the node offers no task slots to this lab".into()));
        }
        if !(1..=self.slot_count).contains(&lease.resources.cpu_count) {
            return Err(JobError::Unavailable(format!(
                "--cpus is {}, but the node has {} slots",
                lease.resources.cpu_count, self.slot_count
            )));
        }
        if !lease.job.array.contains(lease.index) {
            return Err(JobError::Invalid(format!("index {} is not in the job's array", lease.index)));
        }
        self.tally.check_job_size(requester, lease.job.array.count_tasks()).await?;
        self.executor.check_support(&lease.definition).await?;
        let (samples, is_exhausted) = self.update_account(requester, |account| {
            (account.select_samples(Instant::now()), account.is_exhausted())
        });
        for sample in samples {
            tokio::spawn(self.clone().check_receipt(sample));
        }
        if is_exhausted {
            return Err(JobError::Denied("the requester has too much unaccepted work on this node".into()));
        }
        Ok(())
    }

    async fn check_receipt(self: Arc<Self>, sample @ WorkId { task, .. }: WorkId) {
        let options =
            ReadOptions { consistency: Consistency::AllowStale, headers_only: true, ..Default::default() };
        // A watermark adds nothing to a proof of existence, and a forced seal can abandon its head.
        if let Ok(page) =
            self.client.new_session().get(task.requester, &task.get_receipt_key(), options).await
            && let Some(record) = page.get_live()
        {
            let created_at = record.header.request_id.created_at;
            self.update_account(task.requester, |account| account.settle_sample(sample, created_at));
        }
    }

    fn update_account<T>(&self, requester: LabId, update: impl FnOnce(&mut CreditAccount) -> T) -> T {
        update(
            self.accounts
                .lock()
                .entry(requester)
                .or_insert_with(|| CreditAccount::new(self.max_unaccepted_results)),
        )
    }

    fn sign_result(&self, payload: WorkResult) -> Signed<WorkResult> {
        let (verifier, mut chains) = (self.client.verifier(), self.chains.lock());
        let (chain, digest) =
            (chains.entry(payload.task.requester).or_default(), payload.compute_digest(verifier.pool()));
        Signed { payload, signature: chain.sign_digests(verifier, &self.key, &[digest]).remove(0) }
    }

    async fn run_task(
        self: Arc<Self>,
        requester: LabId,
        lease: Lease,
        slot: OwnedSemaphorePermit,
    ) -> Arc<FinishedRun> {
        let (task, started_at) = (lease.get_task_id(requester), Instant::now());
        let record_run = |work| {
            self.update_account(requester, |account| {
                account.record_run(work, started_at.elapsed(), Instant::now())
            })
        };
        let (state, output) = match self.executor.execute_task(&lease, Bytes::new()).await {
            Err(error) => (LeaseState::Declined(format!("cannot prepare the task: {error}")), Bytes::new()),
            Ok(Execution { output: Err(error), log }) => {
                record_run(None);
                (LeaseState::Failed { error, log }, Bytes::new())
            }
            Ok(Execution { output: Ok(output), log }) => {
                let definition_hash = hash_value(&encode(&(&lease.definition, &lease.task_input)));
                record_run(Some(WorkId { task, definition_hash }));
                let result = WorkResult {
                    task,
                    worker: NodeId { lab: self.client.lab(), key: self.key.public_key() },
                    output_digest: lease
                        .job
                        .create_output_hasher(task.index)
                        .update(&output)
                        .finalize()
                        .into(),
                    output_size: output.len() as u64,
                };
                let result = Box::new(self.sign_result(result));
                (
                    LeaseState::Succeeded {
                        result,
                        output: output.slice(..output.len().min(OUTPUT_PAGE_BYTES)),
                        log,
                    },
                    output,
                )
            }
        };
        Arc::new(FinishedRun { _slot: (output.len() > OUTPUT_PAGE_BYTES).then_some(slot), state, output })
    }
}
