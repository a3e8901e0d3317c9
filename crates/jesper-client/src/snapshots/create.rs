//! Creates a snapshot while writes continue.

use std::time::SystemTime;

use futures::{StreamExt, TryStreamExt, stream};
use jesper_types::{
    Counter, Key, KeyRange, RecordHeader, SNAPSHOTS_NAMESPACE, compute_snapshot_part_id, encode, hash_value,
    list_possible_losses,
};
use tokio::io::{AsyncWriteExt, DuplexStream};

use super::SnapshotInfo;
use super::format::{
    Block, BlockReference, Index, MAX_FRAME_BYTES, MAX_SNAPSHOT_NAME_BYTES, compute_root, find_header_at,
    is_valid_name, list_scope_ranges, require, split_scope,
};
use super::successions::SharedSuccessions;
use crate::{
    CHUNK_BYTES, Client, Consistency, Error, Metadata, ObjectError, ObjectResult, PageProof, PutOptions,
    Visibility,
};

const MAX_READS_IN_FLIGHT: usize = 256;

impl Client {
    /// Saves a snapshot of `scope`, which is `NAMESPACE` or `NAMESPACE/DIRECTORY`, or else of all of this lab's
    /// namespaces. It holds every write that was saved before this call, and exactly one certified state of each shard.
    pub async fn create_snapshot(&self, name: &str, scope: Option<&str>) -> ObjectResult<SnapshotInfo> {
        if !is_valid_name(name) {
            return Err(ObjectError::InvalidArgument(format!(
                "snapshot name {name:?} must have 1 to {MAX_SNAPSHOT_NAME_BYTES} bytes and no control character"
            )));
        }
        let namespace = scope.map(|scope| split_scope(scope).0);
        let scope = match scope {
            Some(scope) => Some(self.resolve_scope(scope).await?),
            None => None,
        };
        let key = Key::new(SNAPSHOTS_NAMESPACE, name)?;
        if self.get_header(self.lab(), &key).await?.is_some() {
            return Err(ObjectError::SnapshotExists(name.into()));
        }
        // The upload's marker suspends retention, so it must be saved before any cut is read.
        let upload = self.open_upload(&key, Visibility::Shared, Metadata::default(), false).await?;
        let save = async {
            let (writer, reader) = tokio::io::duplex(CHUNK_BYTES);
            let (part, info) = tokio::try_join!(
                upload.write_part_with_id(compute_snapshot_part_id(namespace), reader),
                self.write_snapshot_value(name, scope.as_deref(), writer)
            )?;
            let saved = upload
                .complete(&[part], PutOptions { metadata: info.to_metadata(), ..PutOptions::default() })
                .await?;
            SnapshotInfo::from_object(&self.describe_header(self.lab(), saved.into_inner().header))
        };
        upload.abort_on_error(save.await).await.map_err(|error| match error {
            ObjectError::Record(Error::Conflict { .. }) => ObjectError::SnapshotExists(name.into()),
            error => error,
        })
    }

    /// Returns the stored form of `scope`. A name is never reused, so a mistyped directory is refused.
    async fn resolve_scope(&self, scope: &str) -> ObjectResult<String> {
        let (namespace, directory) = split_scope(scope);
        self.get_namespace(self.lab(), namespace).await?;
        if directory.is_empty() {
            return Ok(namespace.into());
        }
        let prefix = format!("{}/", directory.strip_suffix('/').unwrap_or(directory));
        let range = KeyRange::prefix(Key::new(namespace, &prefix)?.as_bytes());
        match self.list_headers(self.lab(), range, 1, false).try_next().await? {
            Some(_) => Ok(format!("{namespace}/{prefix}")),
            None => Err(ObjectError::InvalidArgument(format!(
                "no key of namespace {namespace:?} starts with {prefix:?}"
            ))),
        }
    }

    async fn write_snapshot_value(
        &self,
        name: &str,
        scope: Option<&str>,
        mut writer: DuplexStream,
    ) -> ObjectResult<SnapshotInfo> {
        let (records, owner) = (self.records(), self.lab());
        let (mut cuts, mut shared) = (self.read_cuts(scope).await?, SharedSuccessions::default());
        let may_lack_chunks = !self.list_chunk_losses().await?.is_empty();
        let (mut blocks, mut offset, mut record_count, mut byte_count) = (Vec::new(), 0, 0, 0u64);
        let mut parts = Vec::new();
        for scope in list_scope_ranges(scope) {
            let overlapping = cuts.iter().enumerate().filter(|(_, cut)| cut.query.range.overlaps(&scope));
            parts.extend(overlapping.map(|(cut_index, cut)| (cut_index, cut.query.range.intersect(&scope))));
        }
        for (cut_index, range) in parts {
            let cut = &cuts[cut_index];
            let sequence = cut.head.head.counter.sequence;
            // A lost purge leaves a live version without its chunks.
            let may_lack_chunks = may_lack_chunks || !list_possible_losses(&cut.lineage).is_empty();
            let mut pages = self.scan_headers(owner, range, u64::MAX, true);
            while let Some(page) = pages.try_next().await? {
                let (proof, keys) = (records.export_page(&page), page.covered.clone());
                let headers = page.into_inner().records.into_iter().map(|record| record.header);
                let (mut headers, changed): (Vec<_>, Vec<_>) =
                    headers.partition(|header| header.counter.commit.sequence <= sequence);
                let reads = stream::iter(changed).map(|header| self.read_history_to_cut(header, sequence));
                let (histories, earlier_headers): (Vec<_>, Vec<_>) =
                    reads.buffered(MAX_READS_IN_FLIGHT).try_collect().await?;
                headers.extend(earlier_headers.into_iter().flatten());
                for header in headers.iter().filter(|header| header.is_live) {
                    record_count += 1;
                    byte_count =
                        byte_count.saturating_add(crate::objects::Envelope::from_header(header).size);
                }
                if may_lack_chunks {
                    Box::pin(self.require_complete_values(headers)).await?;
                }
                let count_losses = |page: &PageProof| list_possible_losses(&page.lineage).len();
                require(
                    histories.iter().chain([&proof]).all(|page| count_losses(page) == count_losses(cut)),
                    "a possible loss occurred during its creation",
                )?;
                let mut block = Block { page: proof, histories };
                block
                    .histories
                    .iter_mut()
                    .chain([&mut block.page])
                    .for_each(|page| shared.take_lineage(page));
                let encoded = encode(&block);
                require(
                    encoded.len() as u64 <= MAX_FRAME_BYTES,
                    "too many versions were written during its creation",
                )?;
                writer.write_all(&encoded).await?;
                let (length, hash) = (encoded.len() as u32, hash_value(&encoded));
                blocks.push(BlockReference { keys, cut_index: cut_index as u32, offset, length, hash });
                offset += u64::from(length);
            }
        }
        cuts.iter_mut().for_each(|cut| shared.take_lineage(cut));
        let encoded = Index { owner, scope: scope.map(String::from), cuts, blocks }
            .encode(records, &shared.successions);
        require(encoded.len() as u64 <= MAX_FRAME_BYTES, "its index is too large")?;
        writer.write_all(&encoded).await?;
        let (root, created_at) = (compute_root(&encoded), SystemTime::now());
        Ok(SnapshotInfo {
            owner,
            name: name.into(),
            root,
            namespace: scope.map(|scope| split_scope(scope).0.into()),
            prefix: scope.map(|scope| split_scope(scope).1.into()).unwrap_or_default(),
            record_count,
            byte_count,
            created_at,
            index_offset: offset,
        })
    }

    /// Reads the current head of every shard concurrently, so that the cuts are close in time.
    async fn read_cuts(&self, scope: Option<&str>) -> Result<Vec<PageProof>, Error> {
        // One read spans the reserved namespaces, so that a shard with keys on both sides of them has one cut.
        let scopes = list_scope_ranges(scope);
        let span = KeyRange { start: scopes[0].start.clone(), end: scopes[scopes.len() - 1].end.clone() };
        let shards = self.records().list_shards(self.lab(), &span).await?;
        let mut ranges = Vec::from_iter(shards.iter().map(|shard| shard.descriptor.range.intersect(&span)));
        ranges.retain(|range| scopes.iter().any(|scope| scope.overlaps(range)));
        stream::iter(ranges)
            .map(|range| self.read_range_cuts(range))
            .buffered(MAX_READS_IN_FLIGHT)
            .try_concat()
            .await
    }

    /// Returns more than one cut if the shard of `range` has just split.
    async fn read_range_cuts(&self, mut range: KeyRange) -> Result<Vec<PageProof>, Error> {
        let mut cuts = Vec::new();
        loop {
            // No record matches, so an export discloses no header of a reserved namespace.
            let page = self
                .records()
                .read_changed_headers(self.lab(), range.clone(), Some(u64::MAX), Counter::default())
                .await?;
            cuts.push(self.records().export_page(&page));
            match &page.query.range.end {
                Some(end) if range.contains(end) => range.start.clone_from(end),
                _ => return Ok(cuts),
            }
        }
    }

    /// Returns a history of the key of `header` that reaches `sequence`, and the key's header there.
    async fn read_history_to_cut(
        &self,
        header: RecordHeader,
        sequence: u64,
    ) -> Result<(PageProof, Option<RecordHeader>), Error> {
        let mut version_count = 1u64;
        loop {
            let min_version = header.version.saturating_sub(version_count);
            let history =
                self.records().get_history(self.lab(), &header.key, min_version, Consistency::Fresh).await?;
            if let Some(header) = find_header_at(&history, sequence) {
                return Ok((self.records().export_page(&history), header.cloned()));
            }
            require(min_version > 0, "a history does not reach the cut")?;
            version_count = version_count.saturating_mul(4);
        }
    }
}
