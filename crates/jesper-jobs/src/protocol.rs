//! The messages of the `jobs` service. They travel in `Request::Service` on authenticated connections.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use jesper_client::RecordClient;
use jesper_types::{JobId, LabId, NodeId, Signed, TaskId, WorkResult, bounds, decode, encode};

use crate::{
    Attempt, JobError, JobHeader, PinnedFile, Result, TaskArray, TaskDefinition,
    failover::call_with_failover,
    sandbox::{TaskError, TaskResources},
};

/// The `name` of this crate's `Request::Service`.
pub const SERVICE_NAME: &str = "jobs";
/// Output travels in pages of this size.
pub const OUTPUT_PAGE_BYTES: usize = 256 << 10;
/// A worker answers a lease after at most this time, with `Running` if the task has not ended.
pub(crate) const LEASE_POLL_INTERVAL: Duration = Duration::from_secs(3);
/// A worker stops a task whose lease has not been renewed for this time.
pub(crate) const LEASE_DURATION: Duration = Duration::from_secs(30);

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum ServiceRequest {
    /// From a node of another lab. It returns a [`LeaseReply`].
    StartLease(Box<Lease>),
    /// Extends a lease. It returns a [`LeaseReply`].
    RenewLease {
        lease_id: u64,
    },
    /// Returns the page of a finished task's output at `offset`. The last page ends the lease.
    ReadOutput {
        lease_id: u64,
        offset: u64,
    },
    CancelLease {
        lease_id: u64,
    },
    /// This request and the next five are only for the node's own lab.
    RunAttempt(Attempt),
    /// Tells a directory node that the job queue has changed.
    ReloadQueue,
    /// Returns the job's progress if this node schedules it.
    GetProgress(JobId),
    /// Returns the tally after scanning for at most `timeout_ms`.
    GetTally {
        timeout_ms: u32,
    },
    GetTiers,
    ListPenalizedLabs,
    /// From the node that holds the lease. Unlike `RenewLease` it returns nothing, so it repeats no page of output.
    ExtendLease {
        lease_id: u64,
    },
    /// From the node's own lab. Returns the tiers and the number of removed labs that they omit, and starts no scan.
    GetEarnedTiers,
    /// From the node's own lab. Returns the counts and cursors that are past these positions, and starts no scan.
    CopyTally(#[borsh(deserialize_with = "bounds::decode_payload")] crate::TallyPositions),
}

/// A requester's request to run one task. It is soft state on both sides.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Lease {
    pub lease_id: u64,
    pub job: JobHeader,
    pub index: u32,
    #[borsh(deserialize_with = "bounds::decode_medium")]
    pub definition: TaskDefinition,
    /// Mounted at `/task`.
    #[borsh(deserialize_with = "bounds::decode_small")]
    pub task_input: Option<PinnedFile>,
    /// Whether the task succeeds although it leaves files in its working directory.
    pub discard_files: bool,
    /// Whether the output is an archive of the working directory, and standard output is part of the log.
    pub saves_files: bool,
    pub resources: TaskResources,
    /// The array that the task's variables describe, if that of `job` is only a bound.
    pub pinned_array: Option<TaskArray>,
    /// Whether the Python bytecode in the environment matches its sources, whatever their times in the archive.
    pub has_current_bytecode: bool,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct LeaseReply {
    /// The number of tasks that the worker runs at once.
    pub slot_count: u32,
    pub state: LeaseState,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum LeaseState {
    /// No slot became free.
    Busy,
    /// The worker does not run this task, for the given reason.
    Declined(#[borsh(deserialize_with = "bounds::decode_medium")] String),
    Running,
    Failed {
        error: TaskError,
        #[borsh(deserialize_with = "bounds::decode_medium")]
        log: Bytes,
    },
    /// `output` is the first page.
    Succeeded {
        result: Box<Signed<WorkResult>>,
        #[borsh(deserialize_with = "bounds::decode_payload")]
        output: Bytes,
        #[borsh(deserialize_with = "bounds::decode_medium")]
        log: Bytes,
    },
}

impl Lease {
    /// Creates a lease with a random id, one CPU and no task input, whose output is the task's standard output.
    pub fn new(job: JobHeader, index: u32, definition: TaskDefinition) -> Self {
        Self {
            lease_id: rand::random(),
            job,
            index,
            definition,
            task_input: None,
            discard_files: false,
            saves_files: false,
            resources: TaskResources::default(),
            pinned_array: None,
            has_current_bytecode: false,
        }
    }

    pub fn get_task_id(&self, requester: LabId) -> TaskId {
        TaskId { requester, job: self.job.compute_job_id(), index: self.index }
    }
}

/// Sends `request` to `node` once.
pub async fn call_node<T: BorshDeserialize>(
    client: &RecordClient,
    node: NodeId,
    request: &ServiceRequest,
) -> Result<T> {
    let reply = client.call_service(node, SERVICE_NAME, encode(request)).await?;
    decode(&reply)
        .map_err(|error| JobError::Unavailable(format!("node {node:?} sent a malformed reply: {error}")))
}

/// Sends `request` to each of `nodes` in turn until one is available. Silent nodes come last.
pub(crate) async fn call_any_node<T: BorshDeserialize>(
    client: &RecordClient,
    mut nodes: Vec<NodeId>,
    request: &ServiceRequest,
) -> Result<T> {
    nodes.sort_by_cached_key(|&node| client.check_service_silence(node));
    let start_call = |node| call_node(client, node, request);
    let result = call_with_failover(client, nodes, start_call, |error| !error.is_transient()).await;
    result.unwrap_or_else(|| Err(JobError::Unavailable("no node of the lab is reachable".into())))
}
