//! HTTP preconditions of reads, copies and writes.

use std::time::{Duration, SystemTime};

use hyper::HeaderMap;
use jesper_client::{ObjectError, ObjectInfo};
use jesper_types::Key;
use jesper_types::wire::Condition;
use s3s::dto::{ETagCondition, Timestamp, TimestampFormat};
use s3s::{S3Result, s3_error};

use crate::attributes::{get_etag, get_header};
use crate::error::IntoS3Result;
use crate::gateway::Gateway;

/// Evaluates the preconditions whose header names start with `prefix`. Returns whether the object
/// counts as modified, and fails if `If-Match` or `If-Unmodified-Since` does not hold.
pub(crate) fn check_read_conditions(headers: &HeaderMap, prefix: &str, info: &ObjectInfo) -> S3Result<bool> {
    let get_condition = |name| get_header(headers, &format!("{prefix}{name}"));
    // HTTP dates have whole seconds.
    let modified =
        SystemTime::UNIX_EPOCH + Duration::from_secs(Duration::from_micros(info.header.timestamp).as_secs());
    let is_modified_since = |name| {
        Some(
            Timestamp::from(modified)
                > Timestamp::parse(TimestampFormat::HttpDate, &get_condition(name)?).ok()?,
        )
    };
    let differs_from = |name| get_condition(name).map(|condition| !matches_etag(&condition, info));
    if differs_from("if-match").or(is_modified_since("if-unmodified-since")) == Some(true) {
        return Err(s3_error!(
            PreconditionFailed,
            "{prefix}if-match or {prefix}if-unmodified-since does not hold"
        ));
    }
    Ok(differs_from("if-none-match").or(is_modified_since("if-modified-since")).unwrap_or(true))
}

impl Gateway {
    /// Checks `If-Match` and `If-None-Match` now, and returns the compare-and-set that keeps the result valid.
    pub async fn resolve_write_condition(&self, key: &Key, headers: &HeaderMap) -> S3Result<Condition> {
        match (get_header(headers, "if-match"), get_header(headers, "if-none-match").as_deref()) {
            (None, None) => Ok(Condition::Always),
            (Some(etag), None) => self.resolve_etag_condition(key, &etag).await,
            (None, Some("*")) => match self.client.get_info(self.client.lab(), key).await {
                Err(ObjectError::Missing { .. }) => Ok(Condition::NotLive),
                Err(error) => Err(error).map_s3_error(),
                Ok(_) => Err(s3_error!(PreconditionFailed, "If-None-Match does not hold: the object exists")),
            },
            _ => Err(s3_error!(NotImplemented, "a write supports either If-Match or `If-None-Match: *`")),
        }
    }

    pub async fn resolve_etag_condition(&self, key: &Key, etag: &str) -> S3Result<Condition> {
        let info = self.client.get_info(self.client.lab(), key).await.map_s3_error()?;
        if !matches_etag(etag, &info) {
            return Err(s3_error!(PreconditionFailed, "the object's ETag is not {etag:?}"));
        }
        Ok(if etag == "*" { Condition::Live } else { Condition::Version(info.header.version) })
    }
}

fn matches_etag(condition: &str, info: &ObjectInfo) -> bool {
    let condition = condition.parse::<ETagCondition>();
    condition.is_ok_and(|condition| condition.as_etag().is_none_or(|etag| etag.weak_cmp(&get_etag(info))))
}
