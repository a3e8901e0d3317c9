//! The query parameters, headers and XML elements that each operation implements. Any other is refused.
//!
//! s3s ignores what it does not know, so it would run a newer subresource, such as `PUT ?annotation`, as the
//! plain verb. Headers outside [`is_significant_header`] are not checked, because proxies add their own.

use hyper::HeaderMap;
use s3s::{S3Result, s3_error};

/// Each rule is `NAME` for any value, `NAME=VALUE` for one value, or `PREFIX*` for all names with that prefix.
type Rules = &'static [&'static str];

/// s3s verifies these in a presigned URL.
pub(crate) const SIGNATURE_PARAMETERS: Rules = &[
    "X-Amz-Algorithm",
    "X-Amz-Credential",
    "X-Amz-Date",
    "X-Amz-Expires",
    "X-Amz-Security-Token",
    "X-Amz-Signature",
    "X-Amz-SignedHeaders",
];
const COMMON_PARAMETERS: Rules = &["X-Amz-Content-Sha256=UNSIGNED-PAYLOAD"];
const CURRENT_VERSION: Rules = &["versionId=null"];
const LISTING_PARAMETERS: Rules = &["delimiter", "encoding-type", "prefix"];
const PART_PARAMETERS: Rules = &["partNumber", "uploadId"];
const RESPONSE_OVERRIDES: Rules = &[
    "response-cache-control",
    "response-content-disposition",
    "response-content-encoding",
    "response-content-language",
    "response-content-type",
    "response-expires",
];
const CHECKSUM_MODE: Rules = &["x-amz-checksum-mode=ENABLED", "x-amz-checksum-mode=enabled"];

/// The headers of the signature, and those that demand nothing. The MD5 is that of an empty body.
const COMMON_HEADERS: Rules = &[
    "content-md5=1B2M2Y8AsgTpgAmY7PhCfg==",
    "x-amz-api-version=2006-03-01",
    "x-amz-content-sha256",
    "x-amz-date",
    "x-amz-request-payer=requester",
    "x-amz-security-token",
    "x-amz-te",
    "x-amz-user-agent",
];
const ACL: Rules = &["x-amz-acl=private", "x-amz-acl=bucket-owner-full-control"];
const NEW_BUCKET: Rules = &[
    "x-amz-bucket-object-lock-enabled=false",
    "x-amz-bucket-object-lock-enabled=False",
    "x-amz-object-ownership=BucketOwnerEnforced",
];
const NEW_OBJECT: Rules = &["x-amz-meta-*", "x-amz-storage-class=STANDARD"];
const CONTENT_MD5: Rules = &["content-md5"];
const CHECKSUMS: Rules = &crate::checksums::ALGORITHMS;
const CHECKSUM_ALGORITHM: Rules = &["x-amz-checksum-algorithm", "x-amz-sdk-checksum-algorithm"];
const STREAMED_BODY: Rules = &["content-md5", "x-amz-decoded-content-length", "x-amz-trailer"];
const ETAG_CONDITIONS: Rules = &["if-match", "if-none-match"];
const READ_HEADERS: Rules = &["if-modified-since", "if-range", "if-unmodified-since", "range"];
const COPY_SOURCE: Rules = &[
    "x-amz-copy-source",
    "x-amz-copy-source-if-match",
    "x-amz-copy-source-if-modified-since",
    "x-amz-copy-source-if-none-match",
    "x-amz-copy-source-if-unmodified-since",
];
/// No object has tags or annotations, so each of their directives holds.
const COPY_DIRECTIVES: Rules = &[
    "x-amz-metadata-directive",
    "x-amz-object-annotation-directive=COPY",
    "x-amz-object-annotation-directive=EXCLUDE",
    "x-amz-tagging-directive=COPY",
    "x-amz-tagging-directive=REPLACE",
];
/// No object is archived, so none has a restore status.
const LISTING_HEADERS: Rules = &["x-amz-optional-object-attributes=RestoreStatus"];

pub(crate) const BUCKET_ELEMENTS: &[&str] = &["CreateBucketConfiguration", "LocationConstraint"];
/// An unsupported condition or version fails only its own key.
pub(crate) const DELETE_ELEMENTS: &[&str] =
    &["Delete", "Quiet", "Object", "Key", "ETag", "LastModifiedTime", "Size", "VersionId"];
pub(crate) const COMPLETION_ELEMENTS: &[&str] = &[
    "CompleteMultipartUpload",
    "Part",
    "PartNumber",
    "ETag",
    "ChecksumCRC32",
    "ChecksumCRC32C",
    "ChecksumCRC64NVME",
    "ChecksumSHA1",
    "ChecksumSHA256",
];

/// Fails unless the gateway implements `operation` with every parameter of `query` and every one of `headers`.
pub(crate) fn check_request(operation: &str, query: &str, headers: &HeaderMap) -> S3Result<()> {
    let (parameter_rules, header_rules) = get_rules(operation)
        .ok_or_else(|| s3_error!(NotImplemented, "the gateway does not support {operation}"))?;
    let mut parameter_names = Vec::new();
    for (name, value) in form_urlencoded::parse(query.as_bytes()) {
        let rules = parameter_rules.iter().chain(&[SIGNATURE_PARAMETERS, COMMON_PARAMETERS]);
        // Some SDKs name the intended operation in `x-id`.
        if !(is_allowed(rules, &name, &value) || (name == "x-id" && value == operation)) {
            return Err(s3_error!(
                NotImplemented,
                "{operation} does not support the query parameter {name:?} with the value {value:?}"
            ));
        }
        if parameter_names.contains(&name) {
            return Err(s3_error!(InvalidRequest, "the query parameter {name:?} is repeated"));
        }
        parameter_names.push(name);
    }
    for (name, value) in headers.iter().filter(|(name, _)| is_significant_header(name.as_str())) {
        let (name, value) = (name.as_str(), String::from_utf8_lossy(value.as_bytes()));
        // Some clients send an unset option as an empty header.
        let is_unset = value.is_empty() && name.starts_with("x-amz-");
        if !is_unset && !is_allowed(header_rules.iter().chain(&[COMMON_HEADERS]), name, &value) {
            // The value can be an encryption key, so the message omits it.
            return Err(s3_error!(
                NotImplemented,
                "{operation} does not support the header {name}, or its value"
            ));
        }
        if headers.get_all(name).iter().nth(1).is_some() {
            return Err(s3_error!(InvalidRequest, "the header {name} is repeated"));
        }
    }
    Ok(())
}

/// Returns the rules for the query parameters and those for the headers.
fn get_rules(operation: &str) -> Option<(&'static [Rules], &'static [Rules])> {
    Some(match operation {
        "CreateBucket" => (&[], &[ACL, NEW_BUCKET, CONTENT_MD5]),
        "HeadBucket" | "DeleteBucket" => (&[], &[]),
        "GetBucketLocation" => (&[&["location"]], &[]),
        "GetBucketVersioning" => (&[&["versioning"]], &[]),
        "ListBuckets" => (&[&["continuation-token", "max-buckets", "prefix"]], &[]),
        "ListObjects" => (&[LISTING_PARAMETERS, &["marker", "max-keys"]], &[LISTING_HEADERS]),
        "ListObjectsV2" => (
            &[
                LISTING_PARAMETERS,
                &["list-type=2", "continuation-token", "fetch-owner", "max-keys", "start-after"],
            ],
            &[LISTING_HEADERS],
        ),
        "GetObject" | "HeadObject" => (
            &[CURRENT_VERSION, RESPONSE_OVERRIDES, CHECKSUM_MODE],
            &[ETAG_CONDITIONS, READ_HEADERS, CHECKSUM_MODE],
        ),
        "GetObjectTagging" => (&[&["tagging"], CURRENT_VERSION], &[]),
        "PutObject" => {
            (&[], &[ACL, NEW_OBJECT, ETAG_CONDITIONS, STREAMED_BODY, CHECKSUMS, CHECKSUM_ALGORITHM])
        }
        "CopyObject" => {
            (&[], &[ACL, NEW_OBJECT, ETAG_CONDITIONS, COPY_SOURCE, COPY_DIRECTIVES, CHECKSUM_ALGORITHM])
        }
        "DeleteObject" => (&[CURRENT_VERSION], &[&["if-match"]]),
        "DeleteObjects" => (&[&["delete"]], &[CONTENT_MD5, CHECKSUMS, CHECKSUM_ALGORITHM]),
        "CreateMultipartUpload" => {
            (&[&["uploads"]], &[ACL, NEW_OBJECT, &["x-amz-checksum-algorithm", "x-amz-checksum-type"]])
        }
        "UploadPart" => (&[PART_PARAMETERS], &[STREAMED_BODY, CHECKSUMS, CHECKSUM_ALGORITHM]),
        "UploadPartCopy" => (&[PART_PARAMETERS], &[COPY_SOURCE, &["x-amz-copy-source-range"]]),
        "CompleteMultipartUpload" => (
            &[&["uploadId"]],
            &[ETAG_CONDITIONS, CONTENT_MD5, CHECKSUMS, &["x-amz-checksum-type", "x-amz-mp-object-size"]],
        ),
        "AbortMultipartUpload" => (&[&["uploadId"]], &[]),
        "ListParts" => (&[&["uploadId", "max-parts", "part-number-marker"]], &[]),
        "ListMultipartUploads" => {
            (&[LISTING_PARAMETERS, &["uploads", "key-marker", "max-uploads", "upload-id-marker"]], &[])
        }
        _ => return None,
    })
}

/// Returns whether the header `name` can change what a request does. Other content headers are only stored.
fn is_significant_header(name: &str) -> bool {
    name.starts_with("x-amz-")
        || name.starts_with("if-")
        || matches!(name, "content-md5" | "content-range" | "range")
}

fn is_allowed<'a>(rules: impl Iterator<Item = &'a Rules>, name: &str, value: &str) -> bool {
    rules.copied().flatten().any(|rule| match (rule.split_once('='), rule.strip_suffix('*')) {
        (Some(expected), _) => expected == (name, value),
        (None, Some(prefix)) => name.len() > prefix.len() && name.starts_with(prefix),
        (None, None) => *rule == name,
    })
}
