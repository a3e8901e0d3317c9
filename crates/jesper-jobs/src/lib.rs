//! Batch jobs and work accounting.
//!
//! [`JobClient`] submits and inspects jobs. [`JobService`] runs in every node: it executes other
//! labs' tasks, schedules its own lab's jobs and keeps the lab's tally. [`recount_receipts`] counts
//! all work from the signed bytes.

mod acceptor;
mod archive;
mod array;
mod attempt;
mod backoff;
mod client;
mod countersigner;
mod delete;
mod dispatch;
mod environment;
mod error;
mod export;
mod failover;
mod files;
mod identity;
mod inputs;
mod manifest;
mod names;
mod program;
pub mod protocol;
mod request;
mod results;
mod revocation;
pub mod sandbox;
mod scheduler;
mod service;
mod spec;
mod spool;
mod store;
mod submit;
mod tally;
mod worker;

pub use array::TaskArray;
pub use attempt::{Attempt, AttemptOutcome, run_attempt};
pub use client::{ExcludedLab, JobClient, JobState, JobStatus};
pub use error::{JobError, Result};
pub use files::SavedFile;
pub use inputs::JobInput;
pub use manifest::JobManifest;
pub use protocol::SERVICE_NAME;
pub use request::{JobDefinition, JobRequest, ProgramSource, Verification};
pub use results::TaskResult;
pub use service::{JobService, ServiceContext};
pub use spec::{JobHeader, PinnedArchive, PinnedFile, Program, Runtime, TaskDefinition};
pub use store::{JobProgress, SchedulingOptions, TaskFailure};
pub use tally::*;

/// Runs `function` on a blocking thread and propagates its panic.
async fn run_blocking<T: Send + 'static>(function: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(function).await.map_err(|error| error.try_into_panic()) {
        Ok(value) => value,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        // The runtime is shutting down and is about to drop the caller.
        Err(Err(_)) => std::future::pending().await,
    }
}
