//! Errors of administrative operations.

use std::io;
use std::path::{Path, PathBuf};

use jesper_store::StoreError;
use jesper_types::{ConfigError, MembershipError};

#[derive(Debug, thiserror::Error)]
pub enum AdminError {
    #[error(transparent)]
    Config(#[from] ConfigError),
    #[error(transparent)]
    Membership(#[from] MembershipError),
    #[error("cannot format the data directory: {0}")]
    Store(StoreError),
    #[error("cannot {action} {}: {error}", path.display())]
    Io { action: &'static str, path: PathBuf, error: io::Error },
    #[error("{} already exists; it was left unchanged", .0.display())]
    AlreadyExists(PathBuf),
    #[error(
        "cannot replace {}: {error}; lab.toml has the unpublished change, so copy {} over that file and run `jesper lab publish`",
        path.display(), temporary_path.display()
    )]
    ConfigNotReplaced { temporary_path: PathBuf, path: PathBuf, error: io::Error },
    #[error("another command has added a root key to {}, so nothing was changed", .0.display())]
    RootFileChanged(PathBuf),
    #[error("lab {lab} has no {kind} named {name:?}")]
    NotFound { lab: String, kind: &'static str, name: String },
    #[error("node {0} is retired, which is irreversible; add a node under a new name")]
    NodeRetired(String),
    #[error("lab {0} has not joined a pool; run `jesper lab join --pool POOL_TOML` first")]
    NotJoined(String),
    #[error("lab {0} has already joined another pool")]
    JoinedOtherPool(String),
    #[error("lab {0} is neither a founder of this pool nor admitted to it")]
    NotMember(String),
    #[error(
        "the pool lists other nodes or keys for lab {0} than its lab.toml; found the pool or admit the lab from the current lab.toml"
    )]
    ListMismatch(String),
    /// A `lab.toml` of an earlier release does not show which of its differences from the pool are changes.
    #[error("{0}")]
    AmbiguousLabFile(String),
    #[error("root.toml does not hold the current root key of lab {0}")]
    WrongRootKey(String),
    #[error("{} holds no pool; create one with `jesper dev up` in an empty directory", .0.display())]
    NotDevPool(PathBuf),
    #[error("the pool directory has no node named {0:?}; `jesper dev status` lists the names")]
    UnknownDevNode(String),
    #[error("the nodes are running, but a shard is not readable")]
    NotReadable(#[source] jesper_client::Error),
    #[error("invalid pool layout: {0}")]
    InvalidLayout(String),
    #[error("node {node} {failure}; the end of {} is:\n{log_tail}", log_path.display())]
    NodeProcess { node: String, failure: &'static str, log_path: PathBuf, log_tail: String },
}

impl AdminError {
    /// Returns a function for `map_err` that adds `action` and `path` to an I/O error.
    pub(crate) fn wrap_io(action: &'static str, path: &Path) -> impl FnOnce(io::Error) -> Self {
        move |error| Self::Io { action, path: path.into(), error }
    }

    pub fn require_absent(path: &Path) -> Result<(), Self> {
        if path.symlink_metadata().is_ok() { Err(Self::AlreadyExists(path.into())) } else { Ok(()) }
    }
}
