//! Errors of jobs and tallies.

use std::io;

use jesper_client::{Error, ObjectError};
use jesper_types::wire::Refusal;

pub type Result<T, E = JobError> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error)]
pub enum JobError {
    #[error(transparent)]
    Pool(#[from] ObjectError),
    /// The caller's mistake.
    #[error("{0}")]
    Invalid(String),
    #[error("{0}")]
    NotFound(String),
    #[error("{0}")]
    Unavailable(String),
    /// A tier limit, a missing permission or missing consent.
    #[error("{0}")]
    Denied(String),
    /// A result is from an excluded lab, and no other lab has confirmed it.
    #[error("{0}")]
    Unconfirmed(String),
    /// An output differs from its signed digest, or from that of an exported job.
    #[error("{0}")]
    Mismatch(String),
    /// A later job has saved a file that the caller expects to be this job's.
    #[error("{0}")]
    Superseded(String),
    #[error(transparent)]
    Io(#[from] io::Error),
}

impl JobError {
    /// Returns the exit code that the `jesper` command uses for this error.
    pub fn get_exit_code(&self) -> u8 {
        match self {
            Self::Pool(error) => error.get_exit_code(),
            Self::Io(_) => 1,
            Self::Invalid(_) => 2,
            Self::NotFound(_) => 3,
            Self::Unavailable(_) => 4,
            Self::Superseded(_) => 5,
            Self::Unconfirmed(_) | Self::Mismatch(_) => 6,
            Self::Denied(_) => 8,
        }
    }

    /// Returns whether a local file has failed, also as the source of a put.
    pub(crate) fn is_local_io(&self) -> bool {
        matches!(self, Self::Io(_) | Self::Pool(ObjectError::Io(_)))
    }

    /// Returns whether a conditional write has found another version.
    pub(crate) fn is_conflict(&self) -> bool {
        matches!(self, Self::Pool(ObjectError::Record(Error::Conflict { .. })))
    }

    pub(crate) fn is_quota_exceeded(&self) -> bool {
        matches!(self, Self::Pool(ObjectError::Record(Error::QuotaExceeded(_))))
    }

    /// Returns whether the same call can succeed later or on another node.
    pub fn is_transient(&self) -> bool {
        matches!(
            self,
            Self::Unavailable(_)
                | Self::Pool(ObjectError::Record(
                    Error::Unavailable(_)
                        | Error::OutcomeUnknown(_)
                        | Error::Verification(_)
                        | Error::PossibleLoss { .. }
                ))
        )
    }
}

pub(crate) fn is_out_of_space(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

impl From<Error> for JobError {
    fn from(error: Error) -> Self {
        Self::Pool(error.into())
    }
}

impl From<JobError> for Refusal {
    fn from(error: JobError) -> Self {
        match error {
            JobError::Invalid(message) => Self::Invalid(message),
            JobError::Denied(message) => Self::PermissionDenied(message),
            error => Self::Unavailable(error.to_string()),
        }
    }
}
