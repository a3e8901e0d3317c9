//! Errors of the object layer.

use std::io;

use jesper_types::{ConfigError, Key, KeyError};

use super::{UploadId, format_key};
use crate::Error;

pub type ObjectResult<T> = Result<T, ObjectError>;

#[derive(Debug, thiserror::Error)]
pub enum ObjectError {
    /// A refusal, conflict, fork or verification failure. It never means that the object is absent.
    #[error(transparent)]
    Record(#[from] Error),
    /// A proof shows that there is no value. `version` is the deleted or removed one, and 0 if absent.
    /// With `is_stale`, the proof is from one replica, which can lack a saved write.
    #[error(
        "{} {state}{}",
        format_key(key),
        if *is_stale { " (this answer may be stale: no quorum confirmed it)" } else { "" }
    )]
    Missing { key: Key, state: MissingState, version: u64, is_stale: bool },
    /// The version was removed after the read selected it. The key has a value, so it is not missing.
    #[error(
        "version {version} of {} was replaced and removed during the read; read the key again",
        format_key(key)
    )]
    VersionRemoved { key: Key, version: u64 },
    /// A snapshot lists `version`, but the owner has removed its value. The key is not absent from the snapshot.
    #[error("{} is purged: the owner removed version {version}, which the snapshot lists", format_key(key))]
    PurgedFromSnapshot { key: Key, version: u64 },
    #[error("{} has no such earlier value; `jesper history` lists its versions", format_key(.0))]
    NoEarlierValue(Key),
    #[error(
        "cannot determine whether version {version} of {} was saved before that time, so the key keeps its state; give a time further from that version, select it by its number, or compare the dates of `jesper history` with --trust-dates (Python: trust_dates=True)",
        format_key(key)
    )]
    AmbiguousDate { key: Key, version: u64 },
    #[error("namespace {0:?} does not exist; create it with `jesper namespace create {0}`")]
    NamespaceNotFound(String),
    #[error("namespace {name:?} was created as {visibility}, and a name keeps its visibility")]
    VisibilityConflict { name: String, visibility: super::Visibility },
    #[error(
        "namespace {0:?} exists with another retention period; change it with `jesper namespace retention`"
    )]
    RetentionConflict(String),
    #[error("namespace {0:?} is not empty; delete its keys with `jesper rm --recursive` first")]
    NamespaceNotEmpty(String),
    #[error("snapshot {0:?} does not exist; `jesper snapshot list` lists the names")]
    SnapshotNotFound(String),
    /// The snapshot has existed, so its keys are not absent.
    #[error("snapshot {0:?} does not exist any more: the owner deleted it")]
    SnapshotDeleted(String),
    #[error("the snapshot name {0:?} is already used, and a name is never reused")]
    SnapshotExists(String),
    #[error(
        "snapshot {0:?} has lost data, so retention keeps every version that the lost part can list; `jesper snapshot delete` releases them"
    )]
    DamagedSnapshot(String),
    #[error(
        "retention of namespace {0:?} is suspended, because an accepted loss can have removed a longer period or a snapshot; `jesper namespace retention {0} PERIOD` resumes it"
    )]
    UnconfirmedRetention(String),
    #[error("upload {0} is not open: it is unknown, completed, aborted or expired; start a new upload")]
    UploadNotOpen(UploadId),
    /// A chunk is absent after a possible loss, or `cause` prevents its read.
    #[error(
        "a possible loss during the upload of {} can have removed one of its chunks; write the value again",
        format_key(key)
    )]
    LostChunk {
        key: Key,
        #[source]
        cause: Option<Box<Error>>,
    },
    #[error("{} is in a private namespace whose key this client does not have; use a key of its owner whose scope includes the namespace, or ask the owner to run `jesper namespace grant`; if the owner's admin gets this too, `jesper lab publish` restores the key", format_key(.0))]
    NoDataKey(Key),
    /// The purge has taken effect. [`super::Client::finish_purge`] or another purge removes the remaining chunks.
    #[error(
        "{} is purged, but some of its chunks are still stored; repeat the command to remove them",
        format_key(key)
    )]
    IncompletePurge {
        key: Key,
        #[source]
        cause: Box<ObjectError>,
    },
    /// The owner signed the record, but it is not a valid object.
    #[error("{} is not a valid object: {reason}", format_key(key))]
    Malformed { key: Key, reason: &'static str },
    #[error("{0}")]
    InvalidArgument(String),
    #[error(transparent)]
    Config(#[from] ConfigError),
    /// The caller's reader or writer failed.
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// Why a key or version provably has no value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum MissingState {
    #[error("is absent")]
    Absent,
    #[error("is deleted")]
    Deleted,
    #[error("is purged: the owner removed the value")]
    Purged,
    /// The version existed, as a value or as a tombstone.
    #[error("is trimmed: the owner removed that version from the history")]
    Trimmed,
}

impl ObjectError {
    /// Returns a [`Self::Missing`] that is not stale.
    pub fn from_missing_state(key: Key, state: MissingState, version: u64) -> Self {
        Self::Missing { key, state, version, is_stale: false }
    }

    /// Returns the error of a read whose selected `version` has been removed.
    pub(super) fn from_removed_version(key: Key, version: u64, is_key_live: bool) -> Self {
        if is_key_live {
            return Self::VersionRemoved { key, version };
        }
        Self::from_missing_state(key, MissingState::Purged, version)
    }

    /// Returns this error for a read from a snapshot, which has none of the key's later versions.
    pub(crate) fn into_snapshot_error(self) -> Self {
        match self {
            Self::VersionRemoved { key, version } | Self::Missing { key, version, .. } => {
                Self::PurgedFromSnapshot { key, version }
            }
            error => error,
        }
    }

    /// Returns the exit code that the `jesper` command uses for this error.
    pub fn get_exit_code(&self) -> u8 {
        match self {
            Self::Record(error) => error.get_exit_code(),
            Self::IncompletePurge { cause, .. } => cause.get_exit_code(),
            Self::Config(_) | Self::Io(_) | Self::NamespaceNotEmpty(_) | Self::AmbiguousDate { .. } => 1,
            Self::InvalidArgument(_) => 2,
            Self::Missing { .. }
            | Self::NoEarlierValue(_)
            | Self::NamespaceNotFound(_)
            | Self::PurgedFromSnapshot { .. }
            | Self::SnapshotNotFound(_)
            | Self::SnapshotDeleted(_) => 3,
            Self::UploadNotOpen(_)
            | Self::LostChunk { .. }
            | Self::VersionRemoved { .. }
            | Self::UnconfirmedRetention(_) => 4,
            Self::VisibilityConflict { .. } | Self::RetentionConflict(_) | Self::SnapshotExists(_) => 5,
            Self::Malformed { .. } | Self::DamagedSnapshot(_) => 6,
            Self::NoDataKey(_) => 8,
        }
    }
}

impl From<KeyError> for ObjectError {
    fn from(error: KeyError) -> Self {
        Self::InvalidArgument(error.to_string())
    }
}
