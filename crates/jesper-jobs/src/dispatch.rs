//! The requester's side of one lease: start it, renew it until the task ends, and fetch the output.

use std::{
    io::{self, Cursor},
    path::Path,
    time::Duration,
};

use bytes::Bytes;
use jesper_client::RecordClient;
use jesper_types::{NodeId, Signed, WorkResult};
use tempfile::{NamedTempFile, TempPath};
use tokio::io::{AsyncRead, AsyncWriteExt};

use crate::{
    Runtime,
    backoff::compute_backoff,
    protocol::{Lease, LeaseReply, LeaseState, ServiceRequest, call_node},
    sandbox::{MAX_LOG_BYTES, TaskError},
};

/// A lease lasts at most this much longer than its time limits and the transfer of its data.
const LEASE_OVERHEAD: Duration = Duration::from_secs(60);
const MAX_RENEWAL_RETRIES: u32 = 2;
const MIN_TRANSFER_BYTES_PER_SECOND: u64 = 1 << 20;

/// A worker's result for the leased task, with an output that matches it. The signature is unverified.
pub(crate) struct DeliveredResult {
    pub result: Signed<WorkResult>,
    pub output: Output,
    pub log: Bytes,
}

/// A result whose worker signature is valid. Only such a result can be accepted.
pub(crate) struct VerifiedResult(DeliveredResult);

/// An output of more than one page waits on disk, which bounds a scheduler's memory.
pub(crate) enum Output {
    Memory(Bytes),
    File(TempPath),
}

#[derive(Debug, thiserror::Error)]
pub(crate) enum LeaseError {
    #[error("all slots are busy")]
    Busy,
    /// The worker is unreachable or declined, so the task is not at fault.
    #[error("{0}")]
    NotStarted(String),
    /// The worker started the task, and then delivered no valid result.
    #[error("the lease was lost: {0}")]
    Lost(String),
    #[error("{error}")]
    TaskFailed { error: TaskError, log: Bytes },
}

/// Runs `lease` on `worker`, and shows its first reply to `on_first_reply`.
/// Dropping the future cancels the lease. With `cancels_on_silence`, so does a silent worker before that reply.
pub(crate) async fn run_lease(
    client: &RecordClient,
    worker: NodeId,
    lease: &Lease,
    scratch_directory: &Path,
    cancels_on_silence: bool,
    on_first_reply: impl FnOnce(&LeaseReply),
) -> Result<DeliveredResult, LeaseError> {
    let mut session = LeaseSession { client, worker, lease, is_open: true };
    let request = ServiceRequest::StartLease(Box::new(lease.clone()));
    let reply = tokio::select! {
        reply = call_node::<LeaseReply>(client, worker, &request) => reply,
        () = client.wait_for_service_silence(worker), if cancels_on_silence => {
            return Err(LeaseError::NotStarted("the node does not answer probes".into()));
        }
    };
    session.is_open = reply.is_ok();
    let reply = reply.map_err(|error| LeaseError::NotStarted(error.to_string()))?;
    on_first_reply(&reply);
    let delivery = session.wait_for_result(reply.state, scratch_directory);
    tokio::time::timeout(compute_lease_timeout(lease), delivery).await.map_err(describe_loss)?
}

impl DeliveredResult {
    pub fn verify_signature(self, client: &RecordClient) -> Result<VerifiedResult, LeaseError> {
        client.verifier().verify(&self.result.worker.key, &self.result).map_err(describe_loss)?;
        Ok(VerifiedResult(self))
    }
}

impl std::ops::Deref for VerifiedResult {
    type Target = DeliveredResult;

    fn deref(&self) -> &DeliveredResult {
        &self.0
    }
}

impl Output {
    pub async fn open_reader(&self) -> io::Result<Box<dyn AsyncRead + Send + Unpin>> {
        Ok(match self {
            Self::Memory(bytes) => Box::new(Cursor::new(bytes.clone())),
            Self::File(path) => Box::new(tokio::fs::File::open(path).await?),
        })
    }
}

struct LeaseSession<'a> {
    client: &'a RecordClient,
    worker: NodeId,
    lease: &'a Lease,
    /// Whether the worker may still hold the lease.
    is_open: bool,
}

impl LeaseSession<'_> {
    async fn wait_for_result(
        &mut self,
        mut state: LeaseState,
        scratch_directory: &Path,
    ) -> Result<DeliveredResult, LeaseError> {
        let truncate_log = |log: Bytes| log.slice(log.len().saturating_sub(MAX_LOG_BYTES)..);
        let outcome = loop {
            match state {
                LeaseState::Running => state = self.renew_lease().await?.state,
                LeaseState::Busy => break Err(LeaseError::Busy),
                LeaseState::Declined(reason) => break Err(LeaseError::NotStarted(reason)),
                LeaseState::Failed { error, log } => {
                    break Err(LeaseError::TaskFailed { error, log: truncate_log(log) });
                }
                LeaseState::Succeeded { result, output, log } => {
                    let output = self.fetch_output(&result, output, scratch_directory).await?;
                    break Ok(DeliveredResult { result: *result, output, log: truncate_log(log) });
                }
            }
        };
        self.is_open = false;
        outcome
    }

    /// One broken connection must not end a long task.
    async fn renew_lease(&self) -> Result<LeaseReply, LeaseError> {
        let renewal = ServiceRequest::RenewLease { lease_id: self.lease.lease_id };
        let mut failure_count = 0;
        loop {
            match call_node(self.client, self.worker, &renewal).await {
                Err(_) if failure_count < MAX_RENEWAL_RETRIES => failure_count += 1,
                result => return result.map_err(describe_loss),
            }
            tokio::time::sleep(compute_backoff(failure_count)).await;
        }
    }

    async fn fetch_output(
        &self,
        result: &WorkResult,
        first_page: Bytes,
        scratch_directory: &Path,
    ) -> Result<Output, LeaseError> {
        if (result.task, result.worker) != (self.lease.get_task_id(self.client.lab()), self.worker)
            || result.output_size > self.lease.definition.limits.output_bytes
        {
            return Err(describe_loss("the result does not match the lease"));
        }
        let mut hasher = self.lease.job.create_output_hasher(self.lease.index);
        let output = if hasher.update(&first_page).count() >= result.output_size {
            Output::Memory(first_page)
        } else {
            let (file, path) = NamedTempFile::new_in(scratch_directory).map_err(describe_loss)?.into_parts();
            let mut file = tokio::fs::File::from_std(file);
            file.write_all(&first_page).await.map_err(describe_loss)?;
            while hasher.count() < result.output_size {
                let request =
                    ServiceRequest::ReadOutput { lease_id: self.lease.lease_id, offset: hasher.count() };
                let page: Vec<u8> =
                    call_node(self.client, self.worker, &request).await.map_err(describe_loss)?;
                if page.is_empty() {
                    break;
                }
                hasher.update(&page);
                file.write_all(&page).await.map_err(describe_loss)?;
            }
            file.flush().await.map_err(describe_loss)?;
            Output::File(path)
        };
        if (hasher.count(), *hasher.finalize().as_bytes()) != (result.output_size, result.output_digest) {
            return Err(describe_loss("the output does not match the signed digest"));
        }
        Ok(output)
    }
}

impl Drop for LeaseSession<'_> {
    fn drop(&mut self) {
        if self.is_open
            && let Ok(runtime) = tokio::runtime::Handle::try_current()
        {
            let (client, worker, lease_id) = (self.client.clone(), self.worker, self.lease.lease_id);
            // If this message is lost, the lease expires.
            runtime.spawn(async move {
                call_node::<()>(&client, worker, &ServiceRequest::CancelLease { lease_id }).await
            });
        }
    }
}

fn describe_loss(cause: impl ToString) -> LeaseError {
    LeaseError::Lost(cause.to_string())
}

fn compute_lease_timeout(lease: &Lease) -> Duration {
    let definition = &lease.definition;
    let files = definition.program.files.iter().chain(&definition.inputs).chain(&lease.task_input);
    let sizes = files
        .map(|file| file.size)
        .chain(definition.environment.iter().map(|archive| archive.unpacked_bytes));
    let byte_count = sizes.fold(definition.limits.output_bytes, u64::saturating_add);
    let is_compiled = definition.program.runtime != Runtime::Native;
    definition.limits.get_timeout()
        + definition.limits.get_compiler_timeout() * u32::from(is_compiled)
        + LEASE_OVERHEAD
        + Duration::from_secs(byte_count / MIN_TRANSFER_BYTES_PER_SECOND)
}
