//! Removal of expired versions and abandoned uploads. It runs in the owner's lab as an ordinary client.
//!
//! Every step is a conditional write, so passes can be interrupted, repeated or run concurrently.

mod retention;
mod service;

use std::time::Duration;

use jesper_types::{Timestamp, get_system_time};
pub use service::run_maintenance_service;

use crate::{Client, ObjectResult};

/// How long an upload may go without a new chunk before it counts as abandoned.
pub const DEFAULT_UPLOAD_IDLE_TIMEOUT: Duration = Duration::from_secs(24 * 60 * 60);

/// What one retention pass removed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RetentionReport {
    pub version_count: u64,
    /// Stored bytes, including chunks.
    pub byte_count: u64,
    /// The pass stopped early because a snapshot is being created.
    pub is_suspended: bool,
}

impl Client {
    /// Removes the chunks of this lab's uploads that are aborted or have been idle for `idle_timeout`.
    /// Returns the bytes removed. An upload that fails does not stop the others.
    pub async fn collect_uploads(&self, idle_timeout: Duration) -> ObjectResult<u64> {
        let mut results = Vec::new();
        for upload in self.list_uploads(None).await? {
            results.push(self.collect_upload(&upload, compute_cutoff(idle_timeout)).await);
        }
        results.into_iter().sum()
    }
}

fn compute_cutoff(age: Duration) -> Timestamp {
    get_system_time().saturating_sub(age.as_micros().try_into().unwrap_or(u64::MAX))
}
