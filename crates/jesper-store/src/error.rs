//! Errors of the store.

use std::io;
use std::path::PathBuf;

#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    #[error("the data directory is not formatted")]
    Empty,
    /// Synced data other than a value is missing or corrupt. The node needs a new incarnation.
    #[error("the data directory is damaged: {0}")]
    Damaged(String),
    #[error("the data directory has format version {found}; this program supports version {supported}")]
    UnsupportedVersion { found: u32, supported: u32 },
    #[error("data directory {0} is locked by another process")]
    Locked(PathBuf),
    #[error("disk I/O failed: {0}")]
    Io(#[from] io::Error),
}
