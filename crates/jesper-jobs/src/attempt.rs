//! Single attempts, for programs that do their own scheduling: one small WASI task on a chosen lab.

use std::{collections::HashMap, pin::pin, sync::Arc, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use jesper_client::{DEFAULT_TIMEOUT, RecordClient};
use jesper_types::{LabId, NodeId, TaskId, WorkReceipt, bounds, hash_value};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use crate::{
    JobError, Result, TaskArray, TaskDefinition,
    backoff::compute_backoff,
    dispatch::{CallTimeout, DeliveredResult, LeaseError, LeaseOptions, run_lease},
    failover::call_with_failover,
    protocol::{Lease, ServiceRequest, call_any_node},
    scheduler::Scheduler,
    spec::{AcceptancePolicy, JobSpec},
    spool::OutputSpool,
};

/// An attempt tries at most this many nodes of the requester, and of the worker's lab.
const MAX_TRIED_NODES: usize = 4;
/// An attempt waits this long for a concurrent attempt of its task before it leases the task too.
const HEDGE_DELAY: Duration = Duration::from_secs(1);
/// A longer call waits for an outage or for its program, so it no longer counts against the pool window.
const MAX_PERMIT_DURATION: Duration = Duration::from_secs(2);
/// The backoff between the calls of one attempt grows from at most 0.4 s to at most 1.6 s.
const MIN_RETRY_DOUBLINGS: u32 = 2;
const MAX_RETRY_DOUBLINGS: u32 = 4;
/// The binary form of `(module (func (export "_start")))`.
const TRIVIAL_MODULE: &[u8] =
    b"\0asm\x01\0\0\0\x01\x04\x01\x60\0\0\x03\x02\x01\0\x07\x0a\x01\x06_start\0\0\x0a\x04\x01\x02\0\x0b";

/// One run of the one-task job that `name` and `module` identify. Its result is accepted without a rerun.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Attempt {
    #[borsh(deserialize_with = "bounds::decode_small")]
    pub name: String,
    #[borsh(deserialize_with = "bounds::decode_payload")]
    pub module: Bytes,
    pub worker_lab: LabId,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct AttemptOutcome {
    /// The task's saved receipt.
    pub receipt: WorkReceipt,
    /// Whether `receipt` is that of another attempt.
    pub is_duplicate: bool,
}

/// Has a node of the client's lab lease `attempt` and accept its result. While either lab or the receipt's shard is
/// unavailable, it retries until the client's timeout.
pub async fn run_attempt(client: &RecordClient, attempt: Attempt) -> Result<AttemptOutcome> {
    let (request, mut last_error) = (ServiceRequest::RunAttempt(attempt), None);
    let retry_call = async {
        let mut doubling_count = MIN_RETRY_DOUBLINGS;
        loop {
            let permit = client.admit_operation().await?;
            // A lab's attempts prefer one node, which batches their receipts and answers duplicates from memory.
            let mut call = pin!(call_any_node(client, select_nodes(client, client.lab()), &request));
            let early_result = timeout(MAX_PERMIT_DURATION, &mut call).await;
            drop(permit);
            let result = if let Ok(result) = early_result { result } else { call.await };
            match result {
                Err(error) if error.is_transient() => last_error = Some(error),
                result => return result,
            }
            sleep(compute_backoff(doubling_count)).await;
            doubling_count = MAX_RETRY_DOUBLINGS.min(doubling_count + 1);
        }
    };
    let result = timeout(client.timeout(), retry_call).await;
    result.unwrap_or_else(|_| {
        let message = format!("the attempt has no result within the timeout of {:?}", client.timeout());
        Err(last_error.unwrap_or(JobError::Unavailable(message)))
    })
}

impl Attempt {
    /// Creates an attempt whose program exits at once without output.
    pub fn new_trivial(name: impl Into<String>, worker_lab: LabId) -> Self {
        Self { name: name.into(), module: Bytes::from_static(TRIVIAL_MODULE), worker_lab }
    }
}

/// The requester node's side of [`run_attempt`].
pub(crate) struct AttemptRunner {
    scheduler: Arc<Scheduler>,
    /// The attempt that runs a task holds its lock.
    task_locks: Mutex<HashMap<TaskId, Arc<tokio::sync::Mutex<()>>>>,
}

impl AttemptRunner {
    pub fn new(scheduler: Arc<Scheduler>) -> Arc<Self> {
        Arc::new(Self { scheduler, task_locks: Mutex::default() })
    }

    pub async fn handle_attempt(&self, attempt: Attempt) -> Result<AttemptOutcome> {
        let Scheduler { store, acceptor, .. } = &*self.scheduler;
        let spec = JobSpec {
            name: attempt.name,
            array: TaskArray::from_last_index(0),
            definition: TaskDefinition::from_module(attempt.module),
            task_inputs: Vec::new(),
            policy: AcceptancePolicy::Rerun { percent: 0 },
            extension: Default::default(),
        };
        let job = spec.create_header(&store.get_namespace_key()?);
        let lease = Lease::new(job, 0, spec.definition);
        let task = lease.get_task_id(store.client.lab());
        if let Some(receipt) = limit_save_wait(acceptor.find_recent_receipt(task)).await? {
            return Ok(AttemptOutcome { receipt, is_duplicate: true });
        }
        let task_lock = self.task_locks.lock().entry(task).or_default().clone();
        let _guard = timeout(HEDGE_DELAY, task_lock.lock()).await;
        match limit_save_wait(acceptor.find_recent_receipt(task)).await? {
            Some(receipt) => Ok(AttemptOutcome { receipt, is_duplicate: true }),
            None => Box::pin(self.lease_and_accept(task, &lease, attempt.worker_lab)).await,
        }
    }

    pub fn remove_unused_locks(&self) {
        self.task_locks.lock().retain(|_, lock| Arc::strong_count(lock) > 1);
    }

    async fn lease_and_accept(&self, task: TaskId, lease: &Lease, lab: LabId) -> Result<AttemptOutcome> {
        let Scheduler { store, acceptor, spool, .. } = &*self.scheduler;
        let client = store.client.records();
        let result = acceptor.load_receipt_during(task, run_on_lab(client, lab, lease, spool)).await;
        if let Some(receipt) = limit_save_wait(acceptor.find_recent_receipt(task)).await? {
            return Ok(AttemptOutcome { receipt, is_duplicate: true });
        }
        let verified =
            result.and_then(|delivered| delivered.verify_signature(client)).map_err(|error| match error {
                LeaseError::TaskFailed { error, .. } => JobError::Invalid(error.to_string()),
                error => {
                    JobError::Unavailable(format!("no node of the worker's lab delivered a result: {error}"))
                }
            })?;
        acceptor.save_output(&verified).await?;
        limit_save_wait(acceptor.save_receipt(&verified, false)).await?
    }
}

/// A save continues in the background. The calls that wait for one without a quorum would otherwise use up their
/// lab's limit of open calls.
async fn limit_save_wait<T>(save: impl Future<Output = T>) -> Result<T> {
    timeout(DEFAULT_TIMEOUT, save)
        .await
        .map_err(|_| JobError::Unavailable(format!("the receipt is not saved after {DEFAULT_TIMEOUT:?}")))
}

/// Returns the nodes of `lab` to try, without silent ones. The order is fixed per pair of labs, to reuse connections.
fn select_nodes(client: &RecordClient, lab: LabId) -> Vec<NodeId> {
    let hash = hash_value(&client.lab().0);
    let slot_id = u64::from_le_bytes(std::array::from_fn(|index| hash[index]));
    let nodes = client.get_membership().rank_lab_nodes(&lab, slot_id).into_iter();
    nodes.filter(|&node| !client.check_service_silence(node)).take(MAX_TRIED_NODES).collect()
}

async fn run_on_lab(
    client: &RecordClient,
    lab: LabId,
    lease: &Lease,
    spool: &OutputSpool,
) -> Result<DeliveredResult, LeaseError> {
    let options = LeaseOptions {
        cancels_on_silence: false,
        lost_lease_count: 0,
        call_timeout: &CallTimeout::default(),
        needs_output: &|_| true,
    };
    let start_lease = |node| run_lease(client, node, lease, spool, options, |_| {});
    let is_final = |error: &LeaseError| matches!(error, LeaseError::TaskFailed { .. });
    let result = call_with_failover(client, select_nodes(client, lab), start_lease, is_final).await;
    result.unwrap_or_else(|| Err(LeaseError::NotStarted("none is reachable".into())))
}
