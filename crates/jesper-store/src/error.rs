//! Errors of the store.

use std::io;
use std::path::PathBuf;

#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    #[error("the data directory is not formatted")]
    Empty,
    /// Synced data other than a value is missing or corrupt. The node quarantines the store.
    #[error("the data directory is damaged: {0}")]
    Damaged(String),
    /// The disk returns what was written, so a program is at fault, and every replica may have the same entry.
    #[error(
        "cannot decode {0}, although its checksums are valid; run the program version that wrote the data directory"
    )]
    Undecodable(String),
    #[error("data_directory is neither empty nor a node's data directory: it contains {0}")]
    ForeignFile(PathBuf),
    #[error(
        "data_directory {data_directory} {problem}; mount or restore the node's disk, and start the node again. Only if its data is lost for good, run `jesper node replace-disk --dir {node_directory}`"
    )]
    NoStore { data_directory: PathBuf, node_directory: PathBuf, problem: &'static str },
    #[error(
        "data_directory {data_directory} belongs to another node, or is not the store that this one last used; mount or restore the node's disk, and start the node again. If this is its disk, and it last ran without it, delete {node_directory}/store-id first. Only if its data is lost for good, put an empty directory there and run `jesper node replace-disk --dir {node_directory}`"
    )]
    OtherStore { data_directory: PathBuf, node_directory: PathBuf },
    #[error(
        "data_directory {data_directory} holds an older copy of the store that this node last used; mount the node's disk, and start the node again. Only if that store is lost for good, run `jesper node replace-disk --dir {node_directory}`, which keeps the copy's data"
    )]
    OlderStore { data_directory: PathBuf, node_directory: PathBuf },
    #[error(
        "{0} still holds a store, so nothing was changed; mount the new disk there or empty the directory first"
    )]
    NotEmpty(PathBuf),
    #[error("the data directory has format version {found}; this program supports versions 1 to {supported}")]
    UnsupportedVersion { found: u32, supported: u32 },
    #[error("data directory {0} is locked by another process")]
    Locked(PathBuf),
    #[error(
        "data_directory {0} was emptied, replaced, unmounted or mounted over while the node ran; put the node's store at that path, and start the node again"
    )]
    Detached(PathBuf),
    /// Only between `begin_deferral` and `end_deferral`.
    #[error("the log entry at position {position} is not in the page cache")]
    Deferred { position: u64 },
    #[error("disk I/O failed: {0}")]
    Io(#[from] io::Error),
}

/// A tree that was valid when it was stored can fail to rebuild from intact entries only if their format has changed.
impl From<jesper_tree::UpdateError> for StoreError {
    fn from(error: jesper_tree::UpdateError) -> Self {
        Self::Undecodable(format!("a stored tree ({error})"))
    }
}

#[derive(Debug, thiserror::Error)]
pub enum ReadError {
    #[error("the value is corrupt, removed or not kept on this node")]
    ValueUnavailable,
    #[error("the exported shard is no longer held, has no settled head or keeps no values")]
    ExportUnavailable,
    #[error("the walk of a version chain needs a further step, from log position {next}")]
    Unfinished { next: u64 },
    #[error(transparent)]
    Store(#[from] StoreError),
}

impl ReadError {
    pub fn is_deferred(&self) -> bool {
        matches!(self, Self::Store(StoreError::Deferred { .. }))
    }
}

/// Why a commit was refused. Nothing of it is stored.
#[derive(Debug, thiserror::Error)]
pub enum CommitError {
    #[error("mutation {index} is invalid: {reason}")]
    Mutation { index: usize, reason: String },
    #[error("the head's {0} differs from the result of replaying the commit")]
    Mismatch(&'static str),
    #[error(transparent)]
    Tree(jesper_tree::UpdateError),
    #[error(transparent)]
    Read(#[from] ReadError),
}

impl CommitError {
    /// Returns whether the same call, with the same [`crate::ExpiryWalks`], must be repeated.
    pub fn is_unfinished(&self) -> bool {
        matches!(self, Self::Read(ReadError::Unfinished { .. }))
    }
}

/// Why a state transfer was aborted. All but `NotStarted` and `Read` are the sender's fault.
#[derive(Debug, thiserror::Error)]
pub enum ImportError {
    #[error("no import is in progress")]
    NotStarted,
    #[error("the transferred head hashes do not match the target's log_root")]
    LogMismatch,
    #[error("a transferred term head is out of order or not in the log")]
    InvalidTermHeads,
    #[error("a transferred proof is invalid: {0}")]
    InvalidProof(#[from] jesper_tree::ProofError),
    #[error("a transferred record is not the next link of a proved version chain")]
    UnexpectedRecord,
    #[error("no sequence of mutations yields the {0} field of a transferred header")]
    InvalidHeader(&'static str),
    #[error("a transferred value is missing, surplus or does not match its header")]
    ValueMismatch,
    #[error("the transfer omits records")]
    Incomplete,
    #[error("the transferred records do not produce the target's tree_root")]
    TreeMismatch,
    #[error(transparent)]
    Read(#[from] ReadError),
}
