//! Maps client errors to S3 errors. Only proved absence becomes 404, because zarr and other clients
//! read 404 as an empty value.

use hyper::StatusCode;
use jesper_client::{Error, ObjectError};
use s3s::{S3Error, S3ErrorCode, S3Result};

pub(crate) trait IntoS3Result<T> {
    fn map_s3_error(self) -> S3Result<T>;
}

impl<T, E: Into<ObjectError>> IntoS3Result<T> for Result<T, E> {
    fn map_s3_error(self) -> S3Result<T> {
        self.map_err(|error| convert_error(error.into()))
    }
}

/// An error that several requests can return.
#[derive(Clone)]
pub(crate) struct SharedError(S3ErrorCode, String);

impl From<ObjectError> for SharedError {
    fn from(error: ObjectError) -> Self {
        let error = convert_error(error);
        Self(error.code().clone(), error.message().unwrap_or_default().into())
    }
}

impl From<SharedError> for S3Error {
    fn from(SharedError(code, message): SharedError) -> Self {
        Self::with_message(code, message)
    }
}

fn convert_error(error: ObjectError) -> S3Error {
    let message = error.to_string().replace(char::is_control, " ");
    let code = match error {
        // An error of the request body passes through the client as an I/O error.
        ObjectError::Io(error) => return error.downcast().unwrap_or_else(S3Error::internal_error),
        ObjectError::Missing { .. } => S3ErrorCode::NoSuchKey,
        ObjectError::PurgedFromSnapshot { .. } | ObjectError::SnapshotDeleted(_) => {
            S3ErrorCode::InvalidObjectState
        }
        ObjectError::NamespaceNotFound(_) | ObjectError::SnapshotNotFound(_) => S3ErrorCode::NoSuchBucket,
        ObjectError::UploadNotOpen(_) => S3ErrorCode::NoSuchUpload,
        ObjectError::NamespaceNotEmpty(_) => S3ErrorCode::BucketNotEmpty,
        ObjectError::VisibilityConflict { .. } => S3ErrorCode::BucketAlreadyExists,
        ObjectError::InvalidArgument(_) | ObjectError::Record(Error::InvalidArgument(_)) => {
            S3ErrorCode::InvalidArgument
        }
        ObjectError::NoDataKey(_) | ObjectError::Record(Error::PermissionDenied(_)) => {
            S3ErrorCode::AccessDenied
        }
        ObjectError::Record(Error::Conflict { .. }) => S3ErrorCode::PreconditionFailed,
        ObjectError::Record(Error::QuotaExceeded(_)) => {
            let mut error = S3Error::with_message(S3ErrorCode::Custom("QuotaExceeded".into()), message);
            error.set_status_code(StatusCode::FORBIDDEN);
            return error;
        }
        ObjectError::Record(_) | ObjectError::VersionRemoved { .. } | ObjectError::LostChunk { .. } => {
            S3ErrorCode::ServiceUnavailable
        }
        _ => S3ErrorCode::InternalError,
    };
    if code.status_code().is_some_and(|status| status.is_server_error()) {
        tracing::warn!("{message}");
    }
    S3Error::with_message(code, message)
}
