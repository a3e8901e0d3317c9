//! The requester's side of one lease: start it, renew it until the task ends, and fetch the output.

use std::{
    io::{self, Cursor},
    sync::atomic::{AtomicU32, Ordering},
    time::{Duration, Instant},
};

use borsh::BorshDeserialize;
use bytes::Bytes;
use jesper_client::RecordClient;
use jesper_types::{NodeId, Signed, WorkResult};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};

use crate::{
    JobError, Runtime,
    backoff::compute_backoff,
    files::DigestCheck,
    protocol::{LEASE_DURATION, Lease, LeaseReply, LeaseState, OUTPUT_PAGE_BYTES, ServiceRequest, call_node},
    revocation::run_with_worker,
    sandbox::{MAX_LOG_BYTES, TaskError},
    spool::{OutputSpool, SpoolEntry},
};

/// A run lasts at most this much longer than its time limits and the transfer of its inputs.
const LEASE_OVERHEAD: Duration = Duration::from_secs(60);
const MAX_RENEWAL_RETRIES: u32 = 2;
const EXTENSION_INTERVAL: Duration = Duration::from_secs(LEASE_DURATION.as_secs() / 3);
/// The rate at which a task's first lease must load its inputs. Each lost lease halves it.
const MIN_TRANSFER_BYTES_PER_SECOND: u64 = 1 << 20;
/// Bounds the time for which a worker can delay one page.
const MAX_TIMEOUT_DOUBLINGS: u32 = 6;

/// The timeout of one task's calls to workers. A reply can carry a page of output over a slow link, so each lease in
/// which a call times out doubles the timeout of the next lease.
#[derive(Default)]
pub(crate) struct CallTimeout {
    doubling_count: AtomicU32,
}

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
    /// The file has no checksum of its own, so each read repeats the check of the digest.
    File(SpoolEntry, DigestCheck),
    /// Only the digest is kept. The run that confirms it supplies the same bytes.
    Discarded,
}

#[derive(Clone, Copy)]
pub(crate) struct LeaseOptions<'a> {
    /// Whether a worker that is silent before its first reply loses the lease.
    pub cancels_on_silence: bool,
    /// The number of the task's lost leases since its last run.
    pub lost_lease_count: u32,
    pub call_timeout: &'a CallTimeout,
    /// Returns whether a result can be accepted without a further run. Others get no space in the spool, because
    /// they could take the space that their reruns need.
    pub needs_output: &'a (dyn Fn(&WorkResult) -> bool + Sync),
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
    /// Neither the worker nor the task is at fault.
    #[error("the requester's node cannot store an output of {byte_count} bytes: {error}")]
    Spool { byte_count: u64, error: io::Error },
    #[error("{error}")]
    TaskFailed { error: TaskError, log: Bytes },
}

/// Runs `lease` on `worker`, and shows its first reply to `on_first_reply`.
/// Dropping the future cancels the lease.
pub(crate) async fn run_lease(
    client: &RecordClient,
    worker: NodeId,
    lease: &Lease,
    spool: &OutputSpool,
    options: LeaseOptions<'_>,
    on_first_reply: impl FnOnce(&LeaseReply),
) -> Result<DeliveredResult, LeaseError> {
    let doubling_count = options.call_timeout.doubling_count.load(Ordering::Relaxed);
    let mut session = LeaseSession {
        client,
        worker,
        lease,
        spool,
        options,
        doubling_count,
        started_at: Instant::now(),
        is_open: true,
    };
    let run = async {
        let request = ServiceRequest::StartLease(Box::new(lease.clone()));
        let reply = tokio::select! {
            reply = session.call_once::<LeaseReply>(&request) => reply,
            () = client.wait_for_service_silence(worker), if options.cancels_on_silence => {
                return Err(LeaseError::NotStarted("the node does not answer probes".into()));
            }
        };
        session.is_open = reply.is_ok() || session.started_at.elapsed() >= client.timeout();
        let reply = reply.map_err(|error| LeaseError::NotStarted(error.to_string()))?;
        on_first_reply(&reply);
        let result = run_with_worker(client, worker, session.wait_for_result(reply.state)).await;
        result.unwrap_or_else(|| Err(describe_loss("the worker is retired")))
    };
    // With a doubled timeout, one call can outlast the lease. These replies wait behind its page, so none is awaited.
    let extend_lease = async {
        let request = ServiceRequest::ExtendLease { lease_id: lease.lease_id };
        let mut interval = tokio::time::interval(EXTENSION_INTERVAL);
        loop {
            interval.tick().await;
            let _ = tokio::time::timeout(EXTENSION_INTERVAL, call_node::<()>(client, worker, &request)).await;
        }
    };
    tokio::select! {
        result = run => result,
        result = extend_lease, if doubling_count > 0 => result,
    }
}

impl DeliveredResult {
    pub fn verify_signature(self, client: &RecordClient) -> Result<VerifiedResult, LeaseError> {
        client.verifier().verify(&self.result.worker.key, &self.result).map_err(describe_loss)?;
        Ok(VerifiedResult(self))
    }
}

impl VerifiedResult {
    pub fn copy_without_output(&self) -> Self {
        Self(DeliveredResult {
            result: self.result.clone(),
            output: Output::Discarded,
            log: self.log.clone(),
        })
    }

    /// Takes the output of `confirmation`, which has the same digest.
    pub fn restore_output(self, confirmation: Self) -> Self {
        Self(DeliveredResult { output: confirmation.0.output, ..self.0 })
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
            Self::File(entry, check) => {
                Box::new(check.clone().wrap_reader(tokio::fs::File::open(entry.get_path()).await?))
            }
            Self::Discarded => {
                return Err(io::Error::other("the output of an unconfirmed result is not kept"));
            }
        })
    }
}

struct LeaseSession<'a> {
    client: &'a RecordClient,
    worker: NodeId,
    lease: &'a Lease,
    spool: &'a OutputSpool,
    options: LeaseOptions<'a>,
    /// That of `options.call_timeout` at the start of the lease.
    doubling_count: u32,
    started_at: Instant,
    /// Whether the worker may still hold the lease.
    is_open: bool,
}

impl LeaseSession<'_> {
    async fn wait_for_result(&mut self, mut state: LeaseState) -> Result<DeliveredResult, LeaseError> {
        let truncate_log = |log: Bytes| log.slice(log.len().saturating_sub(MAX_LOG_BYTES)..);
        let (replied_at, timeout) =
            (Instant::now(), compute_lease_timeout(self.lease, self.options.lost_lease_count));
        let outcome = loop {
            match state {
                LeaseState::Running if replied_at.elapsed() > timeout => {
                    return Err(describe_loss(format!("the worker has no result after {timeout:?}")));
                }
                LeaseState::Running => state = self.renew_lease().await?.state,
                LeaseState::Busy => break Err(LeaseError::Busy),
                LeaseState::Declined(reason) => break Err(LeaseError::NotStarted(reason)),
                LeaseState::Failed { error, log } => {
                    break Err(LeaseError::TaskFailed { error, log: truncate_log(log) });
                }
                LeaseState::Succeeded { result, output, log } => {
                    let output = self.fetch_output(&result, output).await?;
                    break Ok(DeliveredResult { result: *result, output, log: truncate_log(log) });
                }
            }
        };
        self.is_open = false;
        outcome
    }

    async fn renew_lease(&self) -> Result<LeaseReply, LeaseError> {
        self.call_worker(ServiceRequest::RenewLease { lease_id: self.lease.lease_id }).await
    }

    async fn renew_until_lost(&self) -> LeaseError {
        loop {
            tokio::time::sleep(EXTENSION_INTERVAL).await;
            if let Err(error) = self.renew_lease().await {
                return error;
            }
        }
    }

    async fn call_once<T: BorshDeserialize>(&self, request: &ServiceRequest) -> Result<T, JobError> {
        let timeout = self.client.timeout() * (1 << self.doubling_count);
        // The client's own timeout must not expire first, because its error does not tell a timeout from a refusal.
        let client = self.client.clone().with_timeout(timeout * 2);
        tokio::time::timeout(timeout, call_node(&client, self.worker, request)).await.unwrap_or_else(|_| {
            let doubling_count = MAX_TIMEOUT_DOUBLINGS.min(self.doubling_count + 1);
            self.options.call_timeout.doubling_count.store(doubling_count, Ordering::Relaxed);
            Err(JobError::Unavailable(format!("the worker sent no reply within {timeout:?}")))
        })
    }

    /// One broken connection must not end a long task.
    async fn call_worker<T: BorshDeserialize>(&self, request: ServiceRequest) -> Result<T, LeaseError> {
        let mut failure_count = 0;
        loop {
            match self.call_once(&request).await {
                Err(_) if failure_count < MAX_RENEWAL_RETRIES => failure_count += 1,
                result => return result.map_err(describe_loss),
            }
            tokio::time::sleep(compute_backoff(failure_count)).await;
        }
    }

    async fn fetch_output(&self, result: &WorkResult, first_page: Bytes) -> Result<Output, LeaseError> {
        if (result.task, result.worker) != (self.lease.get_task_id(self.client.lab()), self.worker)
            || result.output_size > self.lease.definition.limits.output_bytes
        {
            return Err(describe_loss("the result does not match the lease"));
        }
        let mut hasher = self.lease.job.create_output_hasher(self.lease.index);
        let output = if hasher.update(&first_page).count() >= result.output_size {
            Output::Memory(first_page)
        } else {
            let describe_error = |error| LeaseError::Spool { byte_count: result.output_size, error };
            let (mut writer, output): (Box<dyn AsyncWrite + Send + Unpin>, _) = if (self.options.needs_output)(
                result,
            ) {
                // The wait occupies the worker's slot, so it ends once a new run would have been cheaper.
                let stall_timeout = self.started_at.elapsed().max(LEASE_DURATION);
                let (file, entry) = tokio::select! {
                    created = self.spool.create_file(result.output_size, stall_timeout) => created.map_err(describe_error)?,
                    error = self.renew_until_lost() => return Err(error),
                };
                (
                    Box::new(tokio::fs::File::from_std(file)),
                    Output::File(entry, DigestCheck::for_output(&self.lease.job, result)),
                )
            } else {
                (Box::new(tokio::io::sink()), Output::Discarded)
            };
            writer.write_all(&first_page).await.map_err(describe_error)?;
            while hasher.count() < result.output_size {
                let request =
                    ServiceRequest::ReadOutput { lease_id: self.lease.lease_id, offset: hasher.count() };
                let page: Vec<u8> = self.call_worker(request).await?;
                hasher.update(&page);
                writer.write_all(&page).await.map_err(describe_error)?;
                // Each call has a timeout, so full pages bound the duration of the transfer.
                if page.len() < OUTPUT_PAGE_BYTES {
                    break;
                }
            }
            writer.flush().await.map_err(describe_error)?;
            output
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

fn compute_lease_timeout(lease: &Lease, lost_lease_count: u32) -> Duration {
    let definition = &lease.definition;
    let files = definition.program.files.iter().chain(&definition.inputs).chain(&lease.task_input);
    let sizes = files
        .map(|file| file.size)
        .chain(definition.environment.iter().map(|archive| archive.unpacked_bytes));
    let byte_count = sizes.fold(0, u64::saturating_add);
    let is_compiled = definition.program.runtime != Runtime::Native;
    definition.limits.get_timeout()
        + definition.limits.get_compiler_timeout() * u32::from(is_compiled)
        + LEASE_OVERHEAD
        + Duration::from_secs(byte_count / (MIN_TRANSFER_BYTES_PER_SECOND >> lost_lease_count))
}
