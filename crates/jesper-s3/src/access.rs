//! Checks that run after s3s has verified a request's signature and before its operation.

use hyper::header::{AUTHORIZATION, HeaderName};
use hyper::{HeaderMap, Uri};
use s3s::access::{S3Access, S3AccessContext};
use s3s::{S3Result, s3_error};

use crate::allowlist::check_request;
use crate::attributes::{get_header, get_parameter};

pub(crate) struct RequestFilter {
    /// False only behind a route that has checked the signature.
    pub requires_signature: bool,
}

pub(crate) struct RequestHead<'a> {
    /// Whether s3s verified a signature.
    pub is_signed: bool,
    pub operation: &'a str,
    pub uri: &'a Uri,
    pub headers: &'a HeaderMap,
}

#[async_trait::async_trait]
impl S3Access for RequestFilter {
    async fn check(&self, request: &mut S3AccessContext<'_>) -> S3Result<()> {
        let (is_signed, operation) = (request.credentials().is_some(), request.s3_op().name());
        let (uri, headers) = (request.uri(), request.headers());
        if self.requires_signature {
            require_signature(&RequestHead { is_signed, operation, uri, headers })?;
        }
        check_request(operation, uri.query().unwrap_or_default(), headers)
    }
}

pub(crate) fn require_signature(request: &RequestHead<'_>) -> S3Result<()> {
    let signed_headers = find_signed_headers(request).filter(|_| request.is_signed).ok_or_else(|| {
        s3_error!(
            AccessDenied,
            "the gateway requires a SigV4 signature in the Authorization header or in the URL"
        )
    })?;
    // Otherwise the holder of a presigned PUT could add x-amz-copy-source and copy any object.
    let is_unsigned = |name: &&str| {
        name.starts_with("x-amz-")
            && *name != "x-amz-content-sha256"
            && !signed_headers.split(';').any(|signed| signed == *name)
    };
    match request.headers.keys().map(HeaderName::as_str).find(is_unsigned) {
        Some(name) => Err(s3_error!(AccessDenied, "the signature does not cover the header {name}")),
        None => Ok(()),
    }
}

/// Returns `None` unless the signature that s3s verified is SigV4. The order of the cases is that of s3s.
fn find_signed_headers(request: &RequestHead<'_>) -> Option<String> {
    let authorization = get_header(request.headers, AUTHORIZATION.as_str());
    if request.operation == "PostObject"
        || get_parameter(request.uri, "Signature").is_some()
        || authorization.as_ref().is_some_and(|value| !value.starts_with("AWS4-"))
    {
        return None;
    }
    if get_parameter(request.uri, "X-Amz-Signature").is_some() {
        return get_parameter(request.uri, "X-Amz-SignedHeaders");
    }
    authorization?.split([',', ' ']).find_map(|field| field.strip_prefix("SignedHeaders=")).map(String::from)
}

pub(crate) fn refuse_version_id(version_id: Option<&str>) -> S3Result<()> {
    match version_id {
        None | Some("null") => Ok(()),
        Some(_) => {
            Err(s3_error!(NotImplemented, "the gateway does not support versionId; use `jesper history`"))
        }
    }
}
