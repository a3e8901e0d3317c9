//! Single attempts, for programs that do their own scheduling: one small WASI task on a chosen lab.

use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use jesper_client::RecordClient;
use jesper_types::{LabId, WorkReceipt, hash_value};
use rand::seq::SliceRandom;

use crate::{
    JobError, Result, TaskArray, TaskDefinition,
    acceptor::Acceptor,
    dispatch::{DeliveredResult, LeaseError, run_lease},
    protocol::{Lease, ServiceRequest, call_any_node},
    spec::{AcceptancePolicy, JobSpec},
    store::JobStore,
};

/// An attempt tries at most this many nodes of the requester, and of the worker's lab.
const MAX_TRIED_NODES: usize = 4;
/// The binary form of `(module (func (export "_start")))`.
const TRIVIAL_MODULE: &[u8] =
    b"\0asm\x01\0\0\0\x01\x04\x01\x60\0\0\x03\x02\x01\0\x07\x0a\x01\x06_start\0\0\x0a\x04\x01\x02\0\x0b";

/// One run of the one-task job that `name` and `module` identify. Its result is accepted without a rerun.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Attempt {
    pub name: String,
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

/// Has a node of the client's lab lease `attempt` and accept its result.
pub async fn run_attempt(client: &RecordClient, attempt: Attempt) -> Result<AttemptOutcome> {
    // All attempts of one task prefer the same node, which answers the duplicates from memory.
    let hash = hash_value(attempt.name.as_bytes());
    let mut nodes = client
        .get_membership()
        .rank_lab_nodes(&client.lab(), u64::from_le_bytes(std::array::from_fn(|index| hash[index])));
    nodes.truncate(MAX_TRIED_NODES);
    call_any_node(client, nodes, &ServiceRequest::RunAttempt(attempt)).await
}

impl Attempt {
    /// Creates an attempt whose program exits at once without output.
    pub fn new_trivial(name: impl Into<String>, worker_lab: LabId) -> Self {
        Self { name: name.into(), module: Bytes::from_static(TRIVIAL_MODULE), worker_lab }
    }
}

pub(crate) async fn handle_attempt(
    store: &JobStore,
    acceptor: &Acceptor,
    scratch_directory: &Path,
    attempt: Attempt,
) -> Result<AttemptOutcome> {
    let spec = JobSpec {
        name: attempt.name,
        array: TaskArray::from_last_index(0),
        definition: TaskDefinition::from_module(attempt.module),
        task_inputs: Vec::new(),
        policy: AcceptancePolicy::Rerun { percent: 0 },
    };
    let job = spec.create_header(&store.get_namespace_key()?);
    let lease =
        Lease { lease_id: rand::random(), job, index: 0, definition: spec.definition, task_input: None };
    let client = store.client.records();
    let describe_error = |error: LeaseError| match error {
        LeaseError::TaskFailed { error, .. } => JobError::Invalid(error.to_string()),
        error => JobError::Unavailable(format!("no node of the worker's lab delivered a result: {error}")),
    };
    let delivered =
        run_on_lab(client, attempt.worker_lab, &lease, scratch_directory).await.map_err(describe_error)?;
    if let Some(receipt) = acceptor.find_receipt(delivered.result.task).await {
        return Ok(AttemptOutcome { receipt, is_duplicate: true });
    }
    let verified = delivered.verify_signature(client).map_err(describe_error)?;
    acceptor.save_output(&verified).await?;
    acceptor.save_receipt(&verified, false).await
}

async fn run_on_lab(
    client: &RecordClient,
    lab: LabId,
    lease: &Lease,
    scratch_directory: &Path,
) -> Result<DeliveredResult, LeaseError> {
    let mut nodes = client.get_membership().list_lab_nodes(&lab);
    nodes.shuffle(&mut rand::rng());
    let mut result = Err(LeaseError::NotStarted("the lab has no node".into()));
    for node in nodes.into_iter().take(MAX_TRIED_NODES) {
        result = run_lease(client, node, lease, scratch_directory, |_| {}).await;
        if matches!(result, Ok(_) | Err(LeaseError::TaskFailed { .. })) {
            break;
        }
    }
    result
}
