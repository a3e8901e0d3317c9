//! Copies from buckets whose names break Amazon's rules, such as `raw_data`.
//!
//! s3s applies those rules to `x-amz-copy-source` whatever its name validation is. The header is signed, so
//! a route escapes it after the signature check and passes the request to a service that checks none.

use hyper::header::{AUTHORIZATION, HeaderValue};
use hyper::http::Extensions;
use hyper::{HeaderMap, Method, Uri};
use s3s::dto::{CopySource, ParseCopySourceError};
use s3s::header::X_AMZ_COPY_SOURCE;
use s3s::route::S3Route;
use s3s::service::S3Service;
use s3s::{Body, HttpRequest, S3Error, S3ErrorCode, S3Request, S3Response, S3Result, s3_error};

use crate::access::{RequestHead, refuse_version_id, require_signature};
use crate::allowlist::SIGNATURE_PARAMETERS;
use crate::attributes::get_header;

/// Valid for Amazon but not for Jesper. The key of an escaped source is `BUCKET/KEY`.
const ESCAPE_BUCKET: &str = "escaped.copy.source";

pub(crate) struct EscapingRoute {
    pub unauthenticated_service: S3Service,
}

/// Returns the bucket name and the key of `source`.
pub(crate) fn parse_copy_source(source: &CopySource) -> S3Result<(&str, &str)> {
    let create_error = || s3_error!(InvalidArgument, "x-amz-copy-source must have the form BUCKET/KEY");
    let CopySource::Bucket { bucket, key, version_id } = source else { return Err(create_error()) };
    refuse_version_id(version_id.as_deref())?;
    if &**bucket == ESCAPE_BUCKET { key.split_once('/').ok_or_else(create_error) } else { Ok((bucket, key)) }
}

#[async_trait::async_trait]
impl S3Route for EscapingRoute {
    fn is_match(&self, method: &Method, _: &Uri, headers: &HeaderMap, _: &mut Extensions) -> bool {
        let source = get_header(headers, X_AMZ_COPY_SOURCE.as_str()).map(|text| CopySource::parse(&text));
        method == Method::PUT && matches!(source, Some(Err(ParseCopySourceError::InvalidBucketName)))
    }

    async fn check_access(&self, request: &mut S3Request<Body>) -> S3Result<()> {
        let S3Request { credentials, uri, headers, .. } = request;
        require_signature(&RequestHead {
            is_signed: credentials.is_some(),
            operation: "CopyObject",
            uri,
            headers,
        })
    }

    async fn call(&self, request: S3Request<Body>) -> S3Result<S3Response<Body>> {
        let S3Request { input, method, uri, mut headers, extensions, .. } = request;
        let source = get_header(&headers, X_AMZ_COPY_SOURCE.as_str()).unwrap_or_default();
        let escaped = HeaderValue::try_from(format!("{ESCAPE_BUCKET}/{}", source.trim_start_matches('/')));
        headers.insert(X_AMZ_COPY_SOURCE, escaped.map_err(S3Error::internal_error)?);
        headers.remove(AUTHORIZATION);
        let parameters = uri.query().unwrap_or_default().split('&').filter(|parameter| {
            !parameter.split_once('=').is_some_and(|(name, _)| SIGNATURE_PARAMETERS.contains(&name))
        });
        let uri = format!("{}?{}", uri.path(), parameters.collect::<Vec<_>>().join("&"));
        let (mut head, ()) = HttpRequest::new(()).into_parts();
        (head.method, head.uri, head.headers, head.extensions) =
            (method, uri.parse().map_err(S3Error::internal_error)?, headers, extensions);

        let result = self.unauthenticated_service.call(HttpRequest::from_parts(head, input)).await;
        let (head, body) = result
            .map_err(|error| S3Error::with_source(S3ErrorCode::InternalError, error.into()))?
            .into_parts();
        Ok(S3Response { headers: head.headers, ..S3Response::with_status(body, head.status) })
    }
}
