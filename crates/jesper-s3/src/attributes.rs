//! S3 attributes in an object's metadata. `Metadata::system` holds each under its HTTP header name.

use std::collections::BTreeMap;

use hyper::header::{HeaderName, HeaderValue};
use hyper::{HeaderMap, Uri};
use jesper_client::{Metadata, ObjectInfo};
use s3s::dto::{self, ETag};
use s3s::{S3Result, s3_error};

pub(crate) type Attributes = BTreeMap<String, String>;

pub(crate) const ETAG: &str = "etag";
pub(crate) const CHECKSUM_PREFIX: &str = "x-amz-checksum-";
const CONTENT_ENCODING: &str = "content-encoding";
const CONTENT_TYPE: &str = "content-type";
const CONTENT_HEADERS: [&str; 6] =
    ["cache-control", "content-disposition", CONTENT_ENCODING, "content-language", CONTENT_TYPE, "expires"];

/// As in HTTP, the values of a repeated header form one list.
pub(crate) fn get_header(headers: &HeaderMap, name: &str) -> Option<String> {
    let values =
        headers.get_all(name).iter().map(|value| String::from_utf8_lossy(value.as_bytes()).into_owned());
    values.reduce(|list, value| format!("{list},{value}"))
}

pub(crate) fn get_parameter(uri: &Uri, name: &str) -> Option<String> {
    let mut parameters = form_urlencoded::parse(uri.query()?.as_bytes());
    parameters.find(|(key, _)| key == name).map(|(_, value)| value.into())
}

/// Returns the metadata that a request asks to store.
pub(crate) fn collect_metadata(headers: &HeaderMap, user: Option<dto::Metadata>) -> Metadata {
    let mut system: Attributes =
        CONTENT_HEADERS.iter().filter_map(|&name| Some((name.into(), get_header(headers, name)?))).collect();
    // `aws-chunked` describes the request body, not the object.
    if let Some(encodings) = system.get_mut(CONTENT_ENCODING) {
        *encodings =
            encodings.split(',').filter(|name| name.trim() != "aws-chunked").collect::<Vec<_>>().join(",");
    }
    system.retain(|_, value| !value.is_empty());
    Metadata { user: user.into_iter().flatten().collect(), system }
}

/// Returns the stored content headers, with the `response-*` overrides in the request's `uri`.
pub(crate) fn build_content_headers(attributes: &Attributes, uri: &Uri) -> S3Result<HeaderMap> {
    let mut headers = build_headers(attributes, |name| CONTENT_HEADERS.contains(&name));
    headers.entry(CONTENT_TYPE).or_insert(HeaderValue::from_static("application/octet-stream"));
    for name in CONTENT_HEADERS {
        if let Some(text) = get_parameter(uri, &format!("response-{name}")) {
            let value = HeaderValue::try_from(&text).map_err(|_| {
                s3_error!(InvalidArgument, "response-{name} is {text:?}, which is invalid in a header")
            })?;
            headers.insert(name, value);
        }
    }
    Ok(headers)
}

pub(crate) fn build_checksum_headers(attributes: &Attributes) -> HeaderMap {
    build_headers(attributes, |name| name.starts_with(CHECKSUM_PREFIX))
}

/// Omits names that are not valid in a header, which the client library can store.
pub(crate) fn get_user_metadata(info: &ObjectInfo) -> dto::Metadata {
    info.metadata.user.clone().into_iter().filter(|(name, _)| HeaderName::try_from(name).is_ok()).collect()
}

/// An object that no gateway wrote has no MD5. Its ETag has the multipart form, which clients treat as opaque.
pub(crate) fn get_etag(info: &ObjectInfo) -> ETag {
    let is_valid = |etag: &&String| etag.bytes().all(|byte| byte.is_ascii_hexdigit() || byte == b'-');
    let stored = info.metadata.system.get(ETAG).filter(is_valid).cloned();
    ETag::Strong(stored.unwrap_or_else(|| format!("{}-1", hex::encode(&info.header.value_hash[..16]))))
}

pub(crate) fn get_stored_etag(attributes: &Attributes) -> Option<ETag> {
    attributes.get(ETAG).cloned().map(ETag::Strong)
}

/// Another lab may have written `attributes`, so invalid names and values are omitted.
fn build_headers(attributes: &Attributes, is_selected: impl Fn(&str) -> bool) -> HeaderMap {
    attributes
        .iter()
        .filter(|(name, _)| is_selected(name))
        .filter_map(|(name, value)| HeaderName::try_from(name).ok().zip(HeaderValue::try_from(value).ok()))
        .collect()
}
