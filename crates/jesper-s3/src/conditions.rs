//! HTTP preconditions of reads, copies and writes.

use std::time::{Duration, SystemTime};

use hyper::HeaderMap;
use jesper_client::{Consistency, ObjectError, ObjectInfo};
use jesper_types::wire::Condition;
use jesper_types::{Key, RecordHeader};
use s3s::dto::{ETag, Timestamp, TimestampFormat};
use s3s::{S3ErrorCode, S3Result, s3_error};

use crate::attributes::{get_etag, get_header};
use crate::error::IntoS3Result;
use crate::gateway::Gateway;

type Comparison = fn(&ETag, &ETag) -> bool;

/// Evaluates the preconditions whose header names start with `prefix`. Returns whether the object
/// counts as modified, and fails if `If-Match` or `If-Unmodified-Since` does not hold.
pub(crate) fn check_read_conditions(headers: &HeaderMap, prefix: &str, info: &ObjectInfo) -> S3Result<bool> {
    let get_condition = |name| get_header(headers, &format!("{prefix}{name}"));
    let is_modified_since =
        |name| Some(get_http_date(&info.header) > parse_http_date(&get_condition(name)?)?);
    let differs_from = |name, compare: Comparison| Some(!matches_etag(&get_condition(name)?, info, compare));
    if differs_from("if-match", ETag::strong_cmp).or(is_modified_since("if-unmodified-since")) == Some(true) {
        return Err(s3_error!(
            PreconditionFailed,
            "{prefix}if-match or {prefix}if-unmodified-since does not hold"
        ));
    }
    Ok(differs_from("if-none-match", ETag::weak_cmp)
        .or(is_modified_since("if-modified-since"))
        .unwrap_or(true))
}

impl Gateway {
    /// Returns whether `If-Range` is absent or identifies the version `info`. Otherwise `Range` must be ignored.
    pub async fn check_range_condition(&self, headers: &HeaderMap, info: &ObjectInfo) -> S3Result<bool> {
        let Some(condition) = get_header(headers, "if-range") else { return Ok(true) };
        let Some(date) = parse_http_date(&condition) else {
            return Ok(condition.parse().is_ok_and(|etag| get_etag(info).strong_cmp(&etag)));
        };
        let (is_equal, previous_version) =
            (date == get_http_date(&info.header), info.header.version.saturating_sub(1));
        if !is_equal || previous_version == 0 {
            return Ok(is_equal);
        }
        // A date identifies a version only if no other was written in the same second.
        let history =
            self.client.records().get_history(info.owner, info.key(), previous_version, Consistency::Saved);
        let history = Box::pin(history).await.map_s3_error()?;
        Ok(history
            .find_version(previous_version)
            .is_some_and(|previous| get_http_date(&previous.header) < date))
    }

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
        if !matches_etag(etag, &info, ETag::strong_cmp) {
            return Err(s3_error!(PreconditionFailed, "the object's ETag is not {etag:?}"));
        }
        Ok(if etag == "*" { Condition::Live } else { Condition::Version(info.header.version) })
    }
}

/// Calls `save` with the condition for a value that was copied from `source_version` of its own key, if that is set.
/// Such a copy must not restore its source over a concurrent write.
pub(crate) async fn save_copy<T, F: Future<Output = S3Result<T>>>(
    condition: Condition,
    source_version: Option<u64>,
    save: impl FnOnce(Condition) -> F,
) -> S3Result<T> {
    let (Some(version), Condition::Always | Condition::Live) = (source_version, condition) else {
        return save(condition).await;
    };
    save(Condition::Version(version)).await.map_err(|error| match error.code() {
        S3ErrorCode::PreconditionFailed => {
            s3_error!(OperationAborted, "the object changed while it was copied onto itself")
        }
        _ => error,
    })
}

/// `condition` is `*` or a list of ETags. A comma between quotes belongs to its ETag.
fn matches_etag(condition: &str, info: &ObjectInfo, compare: Comparison) -> bool {
    let (actual, mut is_quoted) = (get_etag(info), false);
    let mut members = condition.split(|character| {
        is_quoted ^= character == '"';
        character == ',' && !is_quoted
    });
    condition == "*" || members.any(|member| member.trim().parse().is_ok_and(|etag| compare(&etag, &actual)))
}

/// Returns `Last-Modified`, which has whole seconds.
fn get_http_date(header: &RecordHeader) -> Timestamp {
    (SystemTime::UNIX_EPOCH + Duration::from_secs(Duration::from_micros(header.modified_at).as_secs())).into()
}

fn parse_http_date(text: &str) -> Option<Timestamp> {
    Timestamp::parse(TimestampFormat::HttpDate, text).ok()
}
