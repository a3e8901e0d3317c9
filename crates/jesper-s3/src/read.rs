//! GetObject, HeadObject and the source of a copy.

use std::ops::Range;

use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use hyper::header::{CACHE_CONTROL, ETAG, EXPIRES};
use hyper::{HeaderMap, Uri};
use jesper_client::{Object, ObjectInfo};
use jesper_types::Key;
use s3s::dto::{
    self, CopySource, GetObjectInput, GetObjectOutput, HeadObjectInput, HeadObjectOutput, StreamingBlob,
};
use s3s::{S3Error, S3Request, S3Response, S3Result, s3_error};
use sync_wrapper::SyncStream;

use crate::attributes::{
    build_checksum_headers, build_content_headers, get_etag, get_parameter, get_user_metadata,
};
use crate::binary_keys::get_key_name;
use crate::buckets::is_snapshot_name;
use crate::conditions::check_read_conditions;
use crate::copy_source::parse_copy_source;
use crate::error::IntoS3Result;
use crate::gateway::Gateway;

const CHECKSUM_MODE: &str = "x-amz-checksum-mode";

impl Gateway {
    pub async fn read_object(
        &self,
        request: S3Request<GetObjectInput>,
    ) -> S3Result<S3Response<GetObjectOutput>> {
        let object = self
            .open_object(&request.input.bucket, get_key_name(&request.extensions, &request.input.key))
            .await?;
        let (response, bytes) = self
            .build_head_response(&request.headers, &request.uri, request.input.range, &object.info)
            .await?;
        jesper_types::test_hooks::reach_pause_point("before-s3-value-read");
        let mut pieces = stream_bytes(&object, bytes);
        // A refusal of the first chunk can still become a 503. A later one aborts the connection.
        let first_piece = pieces.try_next().await?;
        let body = StreamingBlob::wrap(SyncStream::new(stream::iter(first_piece.map(Ok)).chain(pieces)));
        Ok(response.map_output(|head| GetObjectOutput {
            body: Some(body),
            accept_ranges: head.accept_ranges,
            content_length: head.content_length,
            content_range: head.content_range,
            e_tag: head.e_tag,
            last_modified: head.last_modified,
            metadata: head.metadata,
            ..Default::default()
        }))
    }

    pub async fn describe_object(
        &self,
        request: S3Request<HeadObjectInput>,
    ) -> S3Result<S3Response<HeadObjectOutput>> {
        let info = self
            .get_object_info(&request.input.bucket, get_key_name(&request.extensions, &request.input.key))
            .await?;
        Ok(self.build_head_response(&request.headers, &request.uri, request.input.range, &info).await?.0)
    }

    pub async fn open_copy_source(&self, source: &CopySource, headers: &HeaderMap) -> S3Result<Object> {
        let (bucket, key) = parse_copy_source(source)?;
        let object = self.open_object(bucket, key.as_bytes()).await?;
        if !check_read_conditions(headers, "x-amz-copy-source-", &object.info)? {
            return Err(s3_error!(PreconditionFailed, "the source of the copy is not modified"));
        }
        Ok(object)
    }

    /// Returns the version that a copy to `key` has read, if `object` was that key's current value.
    pub fn find_in_place_version(&self, source: &CopySource, object: &Object, key: &Key) -> Option<u64> {
        let is_current = parse_copy_source(source).is_ok_and(|(bucket, _)| !is_snapshot_name(bucket));
        let is_in_place = is_current && (object.info.owner, object.info.key()) == (self.client.lab(), key);
        is_in_place.then_some(object.info.header.version)
    }

    pub async fn get_object_info(&self, bucket_name: &str, name: &[u8]) -> S3Result<ObjectInfo> {
        let (bucket, view) = self.open_view(bucket_name).await?;
        view.get_info(&bucket.build_key(name)?).await.map_s3_error()
    }

    /// Checks the preconditions of a request. Returns its response headers and the selected bytes.
    async fn build_head_response(
        &self,
        request_headers: &HeaderMap,
        uri: &Uri,
        range: Option<dto::Range>,
        info: &ObjectInfo,
    ) -> S3Result<(S3Response<HeadObjectOutput>, Range<u64>)> {
        if !check_read_conditions(request_headers, "", info)? {
            return Err(create_not_modified_error(info, uri)?);
        }
        let range = match range {
            Some(range) if self.check_range_condition(request_headers, info).await? => Some(range),
            _ => None,
        };
        let bytes = range.map_or(Ok(0..info.size), |range| range.check(info.size))?;
        let is_partial = range.is_some() && !bytes.is_empty();
        let mut headers = build_content_headers(&info.metadata.system, uri)?;
        if !is_partial
            && (request_headers.contains_key(CHECKSUM_MODE) || get_parameter(uri, CHECKSUM_MODE).is_some())
        {
            headers.extend(build_checksum_headers(&info.metadata.system));
        }
        let output = HeadObjectOutput {
            accept_ranges: Some("bytes".into()),
            content_length: Some((bytes.end - bytes.start) as i64),
            content_range: is_partial
                .then(|| format!("bytes {}-{}/{}", bytes.start, bytes.end - 1, info.size)),
            e_tag: Some(get_etag(info)),
            last_modified: Some(info.get_modified_time().into()),
            metadata: Some(get_user_metadata(info)),
            ..Default::default()
        };
        Ok((S3Response::with_headers(output, headers), bytes))
    }

    async fn open_object(&self, bucket_name: &str, name: &[u8]) -> S3Result<Object> {
        let (bucket, view) = self.open_view(bucket_name).await?;
        view.get(&bucket.build_key(name)?).await.map_s3_error()
    }
}

/// A 304 response repeats the headers with which a cache updates its copy (RFC 9110, section 15.4.5).
fn create_not_modified_error(info: &ObjectInfo, uri: &Uri) -> S3Result<S3Error> {
    let mut stored = build_content_headers(&info.metadata.system, uri)?;
    let cache_headers =
        [CACHE_CONTROL, EXPIRES].into_iter().filter_map(|name| Some((name.clone(), stored.remove(name)?)));
    let etag = get_etag(info).to_http_header().map_err(S3Error::internal_error)?;
    let mut error = s3_error!(NotModified);
    error.set_headers(cache_headers.chain([(ETAG, etag)]).collect());
    Ok(error)
}

pub(crate) fn stream_bytes(object: &Object, bytes: Range<u64>) -> BoxStream<'static, S3Result<Bytes>> {
    object.stream_range(bytes).map(IntoS3Result::map_s3_error).boxed()
}
