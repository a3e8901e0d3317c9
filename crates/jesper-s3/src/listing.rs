//! ListObjects, ListObjectsV2 and ListMultipartUploads.
//!
//! A page says that it is the last only if proofs cover the rest of the range. If any shard refuses,
//! the whole request fails.

use futures::TryStreamExt;
use hyper::HeaderMap;
use jesper_client::{Group, ObjectInfo, scan_groups};
use jesper_types::{Key, KeyRange};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_encode};
use s3s::dto::{
    CommonPrefix, EncodingType, ListMultipartUploadsInput, ListMultipartUploadsOutput, ListObjectsInput,
    ListObjectsOutput, ListObjectsV2Input, ListObjectsV2Output, MultipartUpload, Object, ObjectStorageClass,
    Owner,
};
use s3s::{S3Result, s3_error};

use crate::attributes::{get_etag, get_header};
use crate::error::IntoS3Result;
use crate::gateway::Gateway;

const MAX_PAGE_ENTRIES: usize = 1000;
const INVALID_XML_TEXT: &str = "\u{1}";
/// Starts with a Unicode noncharacter, and precedes the hexadecimal form of a name.
const BINARY_MARKER_PREFIX: &str = "\u{fdd0}hex-";
const URL_ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'/').remove(b'-').remove(b'_').remove(b'.');

/// The parameters that all listings have.
struct Selection<'a> {
    prefix: &'a str,
    delimiter: &'a str,
    limit: usize,
    is_url_encoded: bool,
    /// Whether the client repeats a listing with URL encoding after an XML syntax error.
    retries_invalid_xml: bool,
}

/// Names in order, each with its item, or with `None` for a common prefix.
struct Page<T> {
    entries: Vec<(Vec<u8>, Option<T>)>,
    /// The last name, if more may follow.
    next_marker: Option<Vec<u8>>,
}

pub(crate) fn parse_page_limit(limit: Option<i32>) -> S3Result<usize> {
    match limit {
        None => Ok(MAX_PAGE_ENTRIES),
        Some(limit @ ..0) => Err(s3_error!(InvalidArgument, "the page limit {limit} is negative")),
        Some(limit) => Ok(MAX_PAGE_ENTRIES.min(limit as usize)),
    }
}

/// A request can carry only UTF-8, so the marker after any other name is opaque.
fn encode_marker(name: Vec<u8>) -> String {
    match std::str::from_utf8(&name) {
        Ok(text) if !text.starts_with(BINARY_MARKER_PREFIX) => text.into(),
        _ => format!("{BINARY_MARKER_PREFIX}{}", hex::encode(name)),
    }
}

fn build_bound(namespace: &str, name: &[u8]) -> Vec<u8> {
    [&Key::get_namespace_range(namespace).start, name].concat()
}

fn decode_marker(marker: &str) -> Vec<u8> {
    let name = marker.strip_prefix(BINARY_MARKER_PREFIX).and_then(|digits| hex::decode(digits).ok());
    name.unwrap_or_else(|| marker.into())
}

impl Gateway {
    pub async fn list_keys(
        &self,
        input: ListObjectsInput,
        headers: &HeaderMap,
    ) -> S3Result<ListObjectsOutput> {
        let selection =
            Selection::new(&input.prefix, &input.delimiter, input.max_keys, &input.encoding_type)?
                .with_user_agent(headers);
        let marker = input.marker.unwrap_or_default();
        let page = self.scan_bucket(&input.bucket, &selection, &decode_marker(&marker)).await?;
        Ok(ListObjectsOutput {
            name: Some(input.bucket),
            prefix: selection.encode_name(Some(selection.prefix))?,
            delimiter: selection.encode_name(input.delimiter.as_ref())?,
            marker: selection.encode_name(Some(marker))?,
            max_keys: Some(selection.limit as i32),
            contents: Some(selection.describe_objects(&page, None)?),
            common_prefixes: Some(selection.describe_prefixes(&page)?),
            is_truncated: Some(page.next_marker.is_some()),
            next_marker: selection.encode_name(page.next_marker.map(encode_marker))?,
            encoding_type: input.encoding_type,
            request_charged: None,
        })
    }

    pub async fn list_keys_v2(
        &self,
        input: ListObjectsV2Input,
        headers: &HeaderMap,
    ) -> S3Result<ListObjectsV2Output> {
        let selection =
            Selection::new(&input.prefix, &input.delimiter, input.max_keys, &input.encoding_type)?
                .with_user_agent(headers);
        let marker = match input.continuation_token.as_deref() {
            None | Some("") => input.start_after.clone().unwrap_or_default().into_bytes(),
            Some(token) => hex::decode(token)
                .map_err(|_| s3_error!(InvalidArgument, "invalid continuation-token {token:?}"))?,
        };
        let page = self.scan_bucket(&input.bucket, &selection, &marker).await?;
        let owner = match input.fetch_owner {
            Some(true) => {
                let lab = self.open_view(&input.bucket).await?.0.owner;
                let name = self.client.records().get_membership().get_lab_name(&lab);
                Some(Owner { id: Some(name.clone()), display_name: Some(name) })
            }
            _ => None,
        };
        Ok(ListObjectsV2Output {
            name: Some(input.bucket),
            prefix: selection.encode_name(Some(selection.prefix))?,
            delimiter: selection.encode_name(input.delimiter.as_ref())?,
            start_after: selection.encode_name(input.start_after)?,
            continuation_token: input.continuation_token,
            max_keys: Some(selection.limit as i32),
            key_count: Some(page.entries.len() as i32),
            contents: Some(selection.describe_objects(&page, owner)?),
            common_prefixes: Some(selection.describe_prefixes(&page)?),
            is_truncated: Some(page.next_marker.is_some()),
            next_continuation_token: page.next_marker.map(hex::encode),
            encoding_type: input.encoding_type,
            request_charged: None,
        })
    }

    pub async fn list_uploads(
        &self,
        input: ListMultipartUploadsInput,
    ) -> S3Result<ListMultipartUploadsOutput> {
        let selection =
            Selection::new(&input.prefix, &input.delimiter, input.max_uploads, &input.encoding_type)?;
        let bucket = self.open_own_bucket(&input.bucket).await?;
        let mut pending = self.client.list_open_uploads(&bucket.namespace).await.map_s3_error()?;
        pending.retain(|upload| upload.key().name().starts_with(selection.prefix.as_bytes()));
        pending.sort_by_cached_key(|upload| (upload.key().clone(), upload.id().to_string()));
        let marker = &*decode_marker(input.key_marker.as_deref().unwrap_or_default());
        let mut page = Page { entries: Vec::new(), next_marker: None };
        for upload in &pending {
            let (name, id) = (upload.key().name(), upload.id().to_string());
            let is_after_marker = match selection.find_common_prefix(name) {
                Some(common_prefix) => common_prefix > marker,
                None => {
                    name > marker
                        || (name == marker
                            && input.upload_id_marker.as_ref().is_some_and(|marker| id > *marker))
                }
            };
            if is_after_marker {
                let (key, initiated) =
                    (selection.encode_name(Some(name))?, Some(upload.get_update_time().into()));
                selection.add_entry(
                    &mut page,
                    name,
                    MultipartUpload { key, initiated, upload_id: Some(id), ..Default::default() },
                );
            }
        }
        Ok(ListMultipartUploadsOutput {
            bucket: Some(input.bucket),
            prefix: selection.encode_name(Some(selection.prefix))?,
            delimiter: selection.encode_name(input.delimiter.as_ref())?,
            key_marker: selection.encode_name(Some(marker))?,
            upload_id_marker: input.upload_id_marker,
            max_uploads: Some(selection.limit as i32),
            common_prefixes: Some(selection.describe_prefixes(&page)?),
            is_truncated: Some(page.next_marker.is_some()),
            next_key_marker: selection.encode_name(page.next_marker.map(encode_marker))?,
            next_upload_id_marker: page
                .entries
                .last()
                .and_then(|(_, upload)| upload.as_ref()?.upload_id.clone()),
            uploads: Some(page.entries.into_iter().filter_map(|(_, upload)| upload).collect()),
            encoding_type: input.encoding_type,
            request_charged: None,
        })
    }

    /// Returns the objects and common prefixes after `marker`.
    async fn scan_bucket(
        &self,
        bucket_name: &str,
        selection: &Selection<'_>,
        marker: &[u8],
    ) -> S3Result<Page<ObjectInfo>> {
        let (bucket, view) = self.open_view(bucket_name).await?;
        let read_groups = |range, key_count: usize| {
            let to_group = |info: ObjectInfo| Group {
                keys: selection.build_group(&bucket.namespace, info.key().name()),
                item: info,
            };
            view.list(range, key_count as u64).map_ok(to_group).try_collect()
        };
        let range = selection.build_range(&bucket.namespace, marker);
        let scan = scan_groups(range, selection.limit, !selection.delimiter.is_empty(), read_groups)
            .await
            .map_s3_error()?;
        let mut page = Page { entries: Vec::new(), next_marker: None };
        for Group { item: info, .. } in scan.groups {
            selection.add_entry(&mut page, info.key().clone().name(), info);
        }
        if !scan.is_complete {
            page.mark_truncated();
        }
        Ok(page)
    }
}

impl<'a> Selection<'a> {
    fn new(
        prefix: &'a Option<String>,
        delimiter: &'a Option<String>,
        limit: Option<i32>,
        encoding: &Option<EncodingType>,
    ) -> S3Result<Self> {
        if let Some(encoding) =
            encoding.as_ref().map(EncodingType::as_str).filter(|&name| name != EncodingType::URL)
        {
            return Err(s3_error!(InvalidArgument, "encoding-type is {encoding:?}; expected url"));
        }
        Ok(Self {
            prefix: prefix.as_deref().unwrap_or_default(),
            delimiter: delimiter.as_deref().unwrap_or_default(),
            limit: parse_page_limit(limit)?,
            is_url_encoded: encoding.is_some(),
            retries_invalid_xml: false,
        })
    }

    /// Amazon sends a name that XML cannot carry as invalid XML. rclone depends on that, and gives up after an error.
    fn with_user_agent(self, headers: &HeaderMap) -> Self {
        let retries_invalid_xml =
            get_header(headers, "user-agent").is_some_and(|agent| agent.starts_with("rclone/"));
        Self { retries_invalid_xml, ..self }
    }

    /// Returns the selected keys that follow `marker` and its common prefix.
    fn build_range(&self, namespace: &str, marker: &[u8]) -> KeyRange {
        let start = self.build_group(namespace, marker).end.expect("a range inside a namespace is bounded");
        KeyRange::prefix(build_bound(namespace, self.prefix.as_bytes()))
            .intersect(&KeyRange { start, end: None })
    }

    /// Returns the keys that are listed as one entry with `name`.
    fn build_group(&self, namespace: &str, name: &[u8]) -> KeyRange {
        match self.find_common_prefix(name) {
            Some(common_prefix) => KeyRange::prefix(build_bound(namespace, common_prefix)),
            None => KeyRange::point(build_bound(namespace, name)),
        }
    }

    fn find_common_prefix<'n>(&self, name: &'n [u8]) -> Option<&'n [u8]> {
        let suffix = name.strip_prefix(self.prefix.as_bytes()).filter(|_| !self.delimiter.is_empty())?;
        let offset =
            suffix.windows(self.delimiter.len()).position(|window| window == self.delimiter.as_bytes())?;
        Some(&name[..self.prefix.len() + offset + self.delimiter.len()])
    }

    fn add_entry<T>(&self, page: &mut Page<T>, name: &[u8], item: T) {
        let entry = match self.find_common_prefix(name) {
            Some(common_prefix) if page.entries.last().is_some_and(|(last, _)| last == common_prefix) => {
                return;
            }
            Some(common_prefix) => (common_prefix.to_vec(), None),
            None => (name.to_vec(), Some(item)),
        };
        if page.entries.len() < self.limit { page.entries.push(entry) } else { page.mark_truncated() }
    }

    fn describe_objects(&self, page: &Page<ObjectInfo>, owner: Option<Owner>) -> S3Result<Vec<Object>> {
        let describe_object = |info: &ObjectInfo| {
            Ok(Object {
                key: self.encode_name(Some(info.key().name()))?,
                size: Some(info.size as i64),
                e_tag: Some(get_etag(info)),
                owner: owner.clone(),
                last_modified: Some(info.get_modified_time().into()),
                storage_class: Some(ObjectStorageClass::from_static(ObjectStorageClass::STANDARD)),
                ..Default::default()
            })
        };
        page.entries.iter().filter_map(|(_, info)| info.as_ref()).map(describe_object).collect()
    }

    fn describe_prefixes<T>(&self, page: &Page<T>) -> S3Result<Vec<CommonPrefix>> {
        let entries = page.entries.iter().filter(|(_, item)| item.is_none());
        entries.map(|(name, _)| Ok(CommonPrefix { prefix: self.encode_name(Some(name))? })).collect()
    }

    /// A name that XML cannot carry fails the listing, because omitting or altering it would be a wrong answer.
    fn encode_name(&self, name: Option<impl AsRef<[u8]>>) -> S3Result<Option<String>> {
        let Some(name) = name.as_ref().map(AsRef::as_ref) else { return Ok(None) };
        if self.is_url_encoded {
            return Ok(Some(percent_encode(name, URL_ESCAPED).to_string()));
        }
        let is_xml_character =
            |character| matches!(character, '\t' | '\n' | '\r' | ' '..='\u{fffd}' | '\u{10000}'..);
        match std::str::from_utf8(name) {
            Ok(text) if text.chars().all(is_xml_character) => Ok(Some(text.into())),
            _ if self.retries_invalid_xml => Ok(Some(INVALID_XML_TEXT.into())),
            _ => Err(s3_error!(
                InvalidArgument,
                "key \"{}\" is not valid in XML; list with encoding-type=url",
                name.escape_ascii()
            )),
        }
    }
}

impl<T> Page<T> {
    fn mark_truncated(&mut self) {
        self.next_marker = self.entries.last().map(|(name, _)| name.clone());
    }
}
