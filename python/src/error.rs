//! The mapping from the client's errors to the classes in `jesper.errors`.

use std::fmt::Display;
use std::io;
use std::path::{Path, PathBuf};

use jesper_client::{Error, MissingState, ObjectError, Violation};
use jesper_types::{ConfigError, KeyError};

use pyo3::prelude::*;

pub type Result<T, E = Failure> = std::result::Result<T, E>;

/// A Python exception that can be created, cloned and dropped without the GIL.
#[derive(Clone, Debug)]
pub struct Failure {
    pub class: ErrorClass,
    pub message: String,
}

#[derive(Clone, Debug)]
pub enum ErrorClass {
    NotFound {
        state: &'static str,
        version: u64,
        is_stale: bool,
    },
    Conflict {
        version: Option<u64>,
    },
    Unavailable,
    OutcomeUnknown,
    PossibleLoss,
    CursorExpired,
    Verification,
    Fork,
    QuotaExceeded,
    PermissionDenied,
    InvalidArgument,
    Config,
    /// The base class `JesperError`.
    Other,
    /// A local file's error, which is a built-in `OSError`.
    Os {
        kind: io::ErrorKind,
        errno: Option<i32>,
        path: Option<PathBuf>,
    },
}

impl Failure {
    pub fn new(class: ErrorClass, message: impl Display) -> Self {
        Self { class, message: message.to_string() }
    }

    pub fn from_invalid_argument(message: impl Display) -> Self {
        Self::new(ErrorClass::InvalidArgument, message)
    }

    /// Names the local file of an `OSError`.
    pub fn with_path(mut self, file_path: &Path) -> Self {
        if let ErrorClass::Os { path, .. } = &mut self.class {
            path.get_or_insert_with(|| file_path.into());
        }
        self
    }

    fn create_exception(self, py: Python) -> PyResult<Bound<PyAny>> {
        let (errors, message) = (py.import("jesper.errors")?, self.message);
        let name = match self.class {
            ErrorClass::NotFound { state, version, is_stale } => {
                return errors.call_method1("NotFoundError", (message, state, version, is_stale));
            }
            ErrorClass::Conflict { version } => {
                return errors.call_method1("ConflictError", (message, version));
            }
            ErrorClass::Os { kind, errno, path } => {
                let class = PyErr::from(io::Error::from(kind)).get_type(py);
                return match (errno, path) {
                    (None, None) => class.call1((message,)),
                    (None, Some(path)) => class.call1((format!("{}: {message}", path.display()),)),
                    (errno, path) => class.call1((errno, message, path.map(PathBuf::into_os_string))),
                };
            }
            ErrorClass::Unavailable => "UnavailableError",
            ErrorClass::OutcomeUnknown => "OutcomeUnknownError",
            ErrorClass::PossibleLoss => "PossibleLossError",
            ErrorClass::Verification => "VerificationError",
            ErrorClass::Fork => "ForkError",
            ErrorClass::CursorExpired => "CursorExpiredError",
            ErrorClass::QuotaExceeded => "QuotaExceededError",
            ErrorClass::PermissionDenied => "PermissionDeniedError",
            ErrorClass::InvalidArgument => "InvalidArgumentError",
            ErrorClass::Config => "ConfigError",
            ErrorClass::Other => "JesperError",
        };
        errors.call_method1(name, (message,))
    }
}

/// Only Python threads may use this conversion.
impl From<Failure> for PyErr {
    fn from(failure: Failure) -> Self {
        Python::attach(|py| failure.create_exception(py).map_or_else(|error| error, PyErr::from_value))
    }
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        let class = match &error {
            Error::Conflict { version } => ErrorClass::Conflict { version: Some(*version) },
            Error::OutcomeUnknown(_) => ErrorClass::OutcomeUnknown,
            Error::PossibleLoss { .. } => ErrorClass::PossibleLoss,
            Error::CursorExpired { .. } => ErrorClass::CursorExpired,
            Error::QuotaExceeded(_) => ErrorClass::QuotaExceeded,
            _ => classify_exit_code(error.get_exit_code()),
        };
        Self::new(class, error)
    }
}

impl From<ObjectError> for Failure {
    fn from(error: ObjectError) -> Self {
        let class = match error {
            ObjectError::Record(error) => return error.into(),
            ObjectError::Io(error) => return error.into(),
            ObjectError::Missing { state, version, is_stale, .. } => {
                let state = match state {
                    MissingState::Absent => "absent",
                    MissingState::Deleted => "deleted",
                    MissingState::Purged => "purged",
                    MissingState::Trimmed => "trimmed",
                };
                ErrorClass::NotFound { state, version, is_stale }
            }
            ObjectError::NamespaceNotFound(_) => {
                ErrorClass::NotFound { state: "no_namespace", version: 0, is_stale: false }
            }
            ObjectError::PurgedFromSnapshot { version, .. } => {
                ErrorClass::NotFound { state: "purged", version, is_stale: false }
            }
            ObjectError::SnapshotNotFound(_) | ObjectError::SnapshotDeleted(_) => {
                ErrorClass::NotFound { state: "no_snapshot", version: 0, is_stale: false }
            }
            ObjectError::NoEarlierValue(_) => {
                ErrorClass::NotFound { state: "absent", version: 0, is_stale: false }
            }
            ObjectError::AmbiguousDate { .. } => ErrorClass::Other,
            ObjectError::NamespaceNotEmpty(_) => ErrorClass::Conflict { version: None },
            _ => classify_exit_code(error.get_exit_code()),
        };
        Self::new(class, error)
    }
}

impl From<io::Error> for Failure {
    fn from(error: io::Error) -> Self {
        Self::new(ErrorClass::Os { kind: error.kind(), errno: error.raw_os_error(), path: None }, error)
    }
}

/// The errors of `jesper_local_files`.
impl From<anyhow::Error> for Failure {
    fn from(error: anyhow::Error) -> Self {
        error.downcast::<ObjectError>().map(Self::from).unwrap_or_else(|error| {
            let errno = error.downcast_ref().and_then(io::Error::raw_os_error);
            let kind = error.downcast_ref().map_or(io::ErrorKind::Other, io::Error::kind);
            Self::new(ErrorClass::Os { kind, errno, path: None }, format!("{error:#}"))
        })
    }
}

impl From<tokio::task::JoinError> for Failure {
    fn from(error: tokio::task::JoinError) -> Self {
        io::Error::from(error).into()
    }
}

impl From<KeyError> for Failure {
    fn from(error: KeyError) -> Self {
        Error::from(error).into()
    }
}

impl From<ConfigError> for Failure {
    fn from(error: ConfigError) -> Self {
        Error::from(error).into()
    }
}

impl From<Violation> for Failure {
    fn from(violation: Violation) -> Self {
        Error::from(violation).into()
    }
}

pub fn classify_exit_code(exit_code: u8) -> ErrorClass {
    match exit_code {
        2 => ErrorClass::InvalidArgument,
        4 => ErrorClass::Unavailable,
        5 => ErrorClass::Conflict { version: None },
        6 => ErrorClass::Verification,
        7 => ErrorClass::Fork,
        8 => ErrorClass::PermissionDenied,
        _ => ErrorClass::Config,
    }
}
