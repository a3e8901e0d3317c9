//! Attributes the charge of each of a lab's records to a namespace or a directory.
//!
//! A chunk's key names its namespace, but only a hash of its value's key. So the chunks are summed per upload first,
//! and each version then claims its upload. The memory grows with the large values, and not with the keys.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::iter::Sum;
use std::ops::AddAssign;

use futures::{StreamExt, TryStreamExt, stream};
use jesper_types::{CHUNKS_NAMESPACE, Key, KeyRange, RecordHeader, UPLOADS_NAMESPACE};

use super::manifest::ChunkKeys;
use super::{Client, Envelope, ObjectResult, PendingUpload, UploadId};
use crate::Consistency;

const MAX_HISTORY_READS_IN_FLIGHT: usize = 64;
/// The row of a whole namespace for the records of large values that no retained version names.
const REMAINDER_NAME: &str = "(removed values and upload markers)";

/// The parts of a charge against the quota.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    /// The keys that have a value.
    pub key_count: u64,
    /// The stored bytes of the current values.
    pub live_bytes: u64,
    /// The values that are replaced or deleted, but not removed.
    pub old_bytes: u64,
    /// Headers, tombstones and index entries, also those of chunks.
    pub header_bytes: u64,
    /// The chunks of unfinished uploads.
    pub upload_bytes: u64,
}

#[derive(Default)]
struct ChunkTotals {
    value_bytes: u64,
    header_bytes: u64,
}

struct UnfinishedAppend {
    key: Key,
    chunk_keys: ChunkKeys,
    part_id: u64,
}

struct UsageTable<'a> {
    /// With `None`, each namespace has a row.
    directory: Option<&'a Key>,
    rows: BTreeMap<String, Usage>,
    /// The uploads that no version has claimed yet, by namespace and upload hash.
    unclaimed_uploads: HashMap<String, HashMap<u128, ChunkTotals>>,
    /// By the hash of the upload that they extend, whose version must not claim their chunks.
    unfinished_appends: HashMap<String, Vec<UnfinishedAppend>>,
}

impl Client {
    /// Returns this lab's usage per namespace, or per subdirectory of `directory`, whose own keys have its name.
    /// Without concurrent writes, the namespaces add up to the used quota. `on_progress` gets each page's key count.
    pub async fn measure_usage(
        &self,
        directory: Option<&Key>,
        on_progress: impl Fn(u64),
    ) -> ObjectResult<BTreeMap<String, Usage>> {
        let mut table = UsageTable {
            directory,
            rows: BTreeMap::new(),
            unclaimed_uploads: HashMap::new(),
            unfinished_appends: HashMap::new(),
        };
        for upload in self.list_unfinished_uploads(directory).await? {
            table.add_append(&upload);
        }
        let [chunks, markers] = [CHUNKS_NAMESPACE, UPLOADS_NAMESPACE].map(Key::get_namespace_range);
        self.visit_headers(chunks.clone(), &on_progress, |header| table.add_chunk(&header)).await?;
        self.visit_headers(markers.clone(), &on_progress, |header| table.add_marker(&header)).await?;
        let ranges = match directory {
            Some(directory) => vec![KeyRange::prefix(directory.as_bytes())],
            None => list_gaps([chunks, markers]),
        };
        for range in &ranges {
            self.visit_headers(range.clone(), &on_progress, |header| table.add_key(&header)).await?;
        }
        for upload in self.list_unfinished_uploads(directory).await? {
            table.claim_upload(upload.key(), upload.id(), |usage| &mut usage.upload_bytes);
        }
        if directory.is_some() && table.has_unclaimed_values() {
            Box::pin(self.claim_old_versions(&mut table, ranges[0].clone())).await?;
        }
        for (namespace, uploads) in std::mem::take(&mut table.unclaimed_uploads) {
            let usages = uploads.into_values().map(|totals| Usage {
                old_bytes: totals.value_bytes,
                header_bytes: totals.header_bytes,
                ..Usage::default()
            });
            table.add_remainder(&namespace, usages.sum());
        }
        Ok(table.rows)
    }

    async fn visit_headers(
        &self,
        range: KeyRange,
        on_progress: &impl Fn(u64),
        mut visit: impl FnMut(RecordHeader),
    ) -> ObjectResult<()> {
        let mut pages = self.scan_headers(self.lab(), range, u64::MAX, true);
        while let Some(page) = pages.try_next().await? {
            on_progress(page.records.len() as u64);
            page.into_inner().records.into_iter().for_each(|record| visit(record.header));
        }
        Ok(())
    }

    async fn list_unfinished_uploads(&self, directory: Option<&Key>) -> ObjectResult<Vec<PendingUpload>> {
        let uploads = self.list_uploads(directory.map(Key::namespace)).await?;
        let mut unfinished = Vec::from_iter(uploads.iter().filter(|upload| upload.is_aborted()).cloned());
        for namespace in BTreeSet::from_iter(uploads.iter().map(|upload| upload.key().namespace())) {
            unfinished.extend(self.list_open_uploads(namespace).await?);
        }
        Ok(unfinished)
    }

    /// Only a key's history names the uploads of its old versions.
    async fn claim_old_versions(&self, table: &mut UsageTable<'_>, range: KeyRange) -> ObjectResult<()> {
        let headers = self.list_headers(self.lab(), range, u64::MAX, true);
        let headers =
            headers.try_filter(|header| std::future::ready(header.retained_bytes > count_live_bytes(header)));
        let read_history = |header: RecordHeader| async move {
            let _permit = self.acquire_history_permit(&header, 1).await;
            let page = self.records.get_history(self.lab(), &header.key, 1, Consistency::Saved).await?;
            Ok(stream::iter(page.into_inner().records).map(ObjectResult::Ok))
        };
        let mut links =
            headers.map_ok(read_history).try_buffer_unordered(MAX_HISTORY_READS_IN_FLIGHT).try_flatten();
        while let Some(link) = links.try_next().await? {
            if let Some(upload_id) = Envelope::from_header(&link.header).upload_id {
                table.claim_upload(&link.header.key, upload_id, |usage| &mut usage.old_bytes);
            }
        }
        Ok(())
    }
}

impl UsageTable<'_> {
    fn add_append(&mut self, upload: &PendingUpload) {
        if let Some((chunk_keys, part_id)) = upload.find_appended_part() {
            let appends = self.unfinished_appends.entry(chunk_keys.upload_hash().into()).or_default();
            appends.push(UnfinishedAppend { key: upload.key().clone(), chunk_keys, part_id });
        }
    }

    fn find_unfinished_append(&self, chunk_key: &Key) -> Option<&UnfinishedAppend> {
        self.unfinished_appends.get(ChunkKeys::parse_upload(chunk_key)?.1)?.iter().find(|append| {
            append.chunk_keys.parse_chunk_key(chunk_key).is_some_and(|name| name.part_id == append.part_id)
        })
    }

    fn add_chunk(&mut self, header: &RecordHeader) {
        if let Some(key) = self.find_unfinished_append(&header.key).map(|append| append.key.clone()) {
            let upload_bytes = header.retained_bytes;
            let header_bytes = header.compute_charge() - upload_bytes;
            return self.add_usage(&key, Usage { upload_bytes, header_bytes, ..Usage::default() });
        }
        let Some((namespace, Ok(upload_hash))) = ChunkKeys::parse_upload(&header.key)
            .map(|(namespace, hash)| (namespace, u128::from_str_radix(hash, 16)))
        else {
            return self.add_remainder(CHUNKS_NAMESPACE, Usage::from_header(header));
        };
        if self.directory.is_none_or(|directory| directory.namespace() == namespace) {
            let totals =
                self.unclaimed_uploads.entry(namespace.into()).or_default().entry(upload_hash).or_default();
            totals.value_bytes += header.retained_bytes;
            totals.header_bytes += header.compute_charge() - header.retained_bytes;
        }
    }

    fn add_marker(&mut self, header: &RecordHeader) {
        let namespace =
            ChunkKeys::parse_upload(&header.key).map_or(UPLOADS_NAMESPACE, |(namespace, _)| namespace);
        self.add_remainder(namespace, Usage { header_bytes: header.compute_charge(), ..Usage::default() });
    }

    fn add_key(&mut self, header: &RecordHeader) {
        self.add_usage(&header.key, Usage::from_header(header));
        if let Some(upload_id) = Envelope::from_header(header).upload_id.filter(|_| header.is_live) {
            self.claim_upload(&header.key, upload_id, |usage| &mut usage.live_bytes);
        }
    }

    fn claim_upload(&mut self, key: &Key, upload_id: UploadId, select_field: fn(&mut Usage) -> &mut u64) {
        let upload_hash = u128::from_str_radix(ChunkKeys::new(key, upload_id).upload_hash(), 16).ok();
        let uploads = self.unclaimed_uploads.get_mut(key.namespace());
        if let Some(totals) = uploads.zip(upload_hash).and_then(|(uploads, hash)| uploads.remove(&hash)) {
            let mut usage = Usage { header_bytes: totals.header_bytes, ..Usage::default() };
            *select_field(&mut usage) = totals.value_bytes;
            self.add_usage(key, usage);
        }
    }

    fn has_unclaimed_values(&self) -> bool {
        self.unclaimed_uploads.values().flat_map(HashMap::values).any(|totals| totals.value_bytes > 0)
    }

    fn add_usage(&mut self, key: &Key, usage: Usage) {
        let name = match self.directory {
            None => key.namespace().into(),
            Some(directory) => {
                let Some(suffix) = key.as_bytes().strip_prefix(directory.as_bytes()) else { return };
                let length = directory.name().len()
                    + suffix.iter().position(|&byte| byte == b'/').map_or(0, |index| index + 1);
                String::from_utf8_lossy(if length == 0 { b"." } else { &key.name()[..length] })
            }
        };
        match self.rows.get_mut(&*name) {
            Some(row) => *row += usage,
            None => drop(self.rows.insert(name.into_owned(), usage)),
        }
    }

    /// Adds a charge whose key is unknown. It can belong to any directory, so only a whole namespace includes it.
    fn add_remainder(&mut self, namespace: &str, usage: Usage) {
        let name = match self.directory {
            _ if usage == Usage::default() => return,
            None => namespace,
            Some(directory) if directory.name().is_empty() && directory.namespace() == namespace => {
                REMAINDER_NAME
            }
            Some(_) => return,
        };
        *self.rows.entry(name.into()).or_default() += usage;
    }
}

impl Usage {
    fn from_header(header: &RecordHeader) -> Self {
        let live_bytes = count_live_bytes(header);
        Self {
            key_count: header.is_live.into(),
            live_bytes,
            old_bytes: header.retained_bytes - live_bytes,
            header_bytes: header.compute_charge() - header.retained_bytes,
            upload_bytes: 0,
        }
    }
}

impl AddAssign for Usage {
    fn add_assign(&mut self, other: Self) {
        self.key_count += other.key_count;
        self.live_bytes += other.live_bytes;
        self.old_bytes += other.old_bytes;
        self.header_bytes += other.header_bytes;
        self.upload_bytes += other.upload_bytes;
    }
}

impl Sum for Usage {
    fn sum<I: Iterator<Item = Self>>(usages: I) -> Self {
        let mut total = Self::default();
        usages.for_each(|usage| total += usage);
        total
    }
}

fn count_live_bytes(header: &RecordHeader) -> u64 {
    if header.is_live { header.retained_bytes.min(header.value_size.into()) } else { 0 }
}

/// Returns the ranges of all keys outside `first` and the later `second`.
fn list_gaps([first, second]: [KeyRange; 2]) -> Vec<KeyRange> {
    let starts = [Vec::new(), first.end.unwrap_or_default(), second.end.unwrap_or_default()];
    let ends = [Some(first.start), Some(second.start), None];
    starts.into_iter().zip(ends).map(|(start, end)| KeyRange { start, end }).collect()
}
