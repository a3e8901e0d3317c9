//! Checks that run after s3s has verified a request's signature and before its operation.

use hyper::header::{AUTHORIZATION, HeaderName};
use hyper::{HeaderMap, Uri};
use s3s::access::{S3Access, S3AccessContext};
use s3s::{S3Result, s3_error};

use crate::attributes::get_header;

/// Ignoring a header with one of these prefixes would give the caller a false guarantee.
const UNSUPPORTED_HEADER_PREFIXES: [&str; 5] = [
    "x-amz-grant-",
    "x-amz-if-match-",
    "x-amz-object-lock-",
    "x-amz-server-side-encryption",
    "x-amz-write-offset-bytes",
];
/// These headers are supported only if they are empty or have one of the listed values.
const RESTRICTED_HEADERS: [(&str, &[&str]); 3] = [
    ("x-amz-acl", &["private", "bucket-owner-full-control"]),
    ("x-amz-bucket-object-lock-enabled", &["false"]),
    ("x-amz-tagging", &[]),
];

pub(crate) struct RequestFilter;

pub(crate) struct RequestHead<'a> {
    /// Whether s3s verified a signature.
    pub is_signed: bool,
    pub operation: &'a str,
    pub uri: &'a Uri,
    pub headers: &'a HeaderMap,
}

impl RequestHead<'_> {
    pub fn check_access(&self) -> S3Result<()> {
        require_signature(self)?;
        refuse_unsupported_features(self)
    }
}

#[async_trait::async_trait]
impl S3Access for RequestFilter {
    async fn check(&self, request: &mut S3AccessContext<'_>) -> S3Result<()> {
        let (is_signed, operation) = (request.credentials().is_some(), request.s3_op().name());
        RequestHead { is_signed, operation, uri: request.uri(), headers: request.headers() }.check_access()
    }
}

fn require_signature(request: &RequestHead<'_>) -> S3Result<()> {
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
        || get_parameter(request, "Signature").is_some()
        || authorization.as_ref().is_some_and(|value| !value.starts_with("AWS4-"))
    {
        return None;
    }
    if get_parameter(request, "X-Amz-Signature").is_some() {
        return get_parameter(request, "X-Amz-SignedHeaders");
    }
    authorization?.split([',', ' ']).find_map(|field| field.strip_prefix("SignedHeaders=")).map(String::from)
}

fn refuse_unsupported_features(request: &RequestHead<'_>) -> S3Result<()> {
    for (name, value) in request.headers {
        let is_restricted = |&(restricted, allowed): &(&str, &[&str])| {
            name == restricted && !allowed.iter().any(|text| value == text)
        };
        let is_unsupported =
            UNSUPPORTED_HEADER_PREFIXES.iter().any(|prefix| name.as_str().starts_with(prefix));
        if !value.is_empty() && (is_unsupported || RESTRICTED_HEADERS.iter().any(is_restricted)) {
            return Err(s3_error!(NotImplemented, "the gateway does not support the header {name}"));
        }
    }
    if matches!(request.operation, "GetObject" | "HeadObject")
        && get_parameter(request, "partNumber").is_some()
    {
        return Err(s3_error!(NotImplemented, "the gateway does not support reads by partNumber; use Range"));
    }
    refuse_version_id(get_parameter(request, "versionId").as_deref())
}

pub(crate) fn refuse_version_id(version_id: Option<&str>) -> S3Result<()> {
    match version_id {
        None | Some("null") => Ok(()),
        Some(_) => {
            Err(s3_error!(NotImplemented, "the gateway does not support versionId; use `jesper history`"))
        }
    }
}

fn get_parameter(request: &RequestHead<'_>, name: &str) -> Option<String> {
    let mut parameters = form_urlencoded::parse(request.uri.query()?.as_bytes());
    parameters.find(|(key, _)| key == name).map(|(_, value)| value.into())
}
