//! Removal of expired versions and abandoned uploads. It runs in the owner's lab as an ordinary client.
//!
//! Every step is a conditional write, so passes can be interrupted, repeated or run concurrently. Every age is
//! attested by a quorum, and none is derived from a timestamp.

mod link_window;
mod pacing;
mod retention;
mod service;
pub(crate) mod trimming;

use std::time::Duration;

pub use service::run_maintenance_service;

/// How long an upload may go without a new chunk before it counts as abandoned.
pub const DEFAULT_UPLOAD_IDLE_TIMEOUT: Duration = Duration::from_secs(24 * 60 * 60);

/// What one retention pass removed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RetentionReport {
    pub version_count: u64,
    /// Stored bytes, including chunks.
    pub byte_count: u64,
    /// Versions whose headers it freed.
    pub trimmed_count: u64,
    /// Expired values that stay, because the header of their key cannot list another removed range.
    pub deferred_count: u64,
    /// The pass stopped early because a snapshot is being created.
    pub is_suspended: bool,
}
