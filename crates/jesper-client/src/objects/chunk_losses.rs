//! A possible loss in `_chunks` can leave a value incomplete, although its own record is intact.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, future, stream};
use jesper_types::{CHUNKS_NAMESPACE, Key, KeyRange, RECEIPTS_NAMESPACE, RecordHeader, ShardId};

use super::manifest::{ChunkKeys, ChunkReference};
use super::part::SavedChunk;
use super::{
    Client, Envelope, MAX_CHUNKS_IN_FLIGHT, ObjectError, ObjectInfo, ObjectResult, Upload, UploadId,
};
use crate::{Consistency, Error, ReadOptions};

const MAX_HEADER_READS_PER_VALUE: usize = 32;
const MAX_HISTORIES_IN_FLIGHT: usize = 256;
const MAX_VALUES_IN_FLIGHT: usize = 16;
const MAX_SHARDS_IN_FLIGHT: usize = 16;

impl Upload {
    /// Fails unless `chunks` are still stored. It reads a chunk's header only if the shard of that chunk or
    /// of the marker has since had a possible loss.
    pub(super) async fn require_saved_chunks(&self, chunks: &[SavedChunk]) -> ObjectResult<()> {
        self.confirm_chunk_shards(chunks).await?;
        let mut ranges = BTreeMap::from_iter(chunks.iter().map(|chunk| (chunk.shard, Vec::new())));
        ranges.insert(self.marker_shard, Vec::new());
        let records = self.client.records();
        let mut results = stream::iter(Vec::from_iter(ranges.keys().copied()))
            .map(|id| async move { (id, records.list_ranges_with_later_loss(id).await) })
            .buffered(MAX_SHARDS_IN_FLIGHT);
        while let Some((id, result)) = results.next().await {
            ranges.insert(id, result?);
        }
        // Such a loss can undo an abort of this upload, but not the purge of its chunks in other shards.
        let has_marker_loss =
            ranges[&self.marker_shard].iter().any(|range| range.contains(self.build_marker_key().as_bytes()));
        let is_affected = |chunk: &&SavedChunk| {
            let build_key = || self.chunk_keys.build_chunk_key(chunk.reference.name);
            has_marker_loss || ranges[&chunk.shard].iter().any(|range| range.contains(build_key().as_bytes()))
        };
        let references =
            Vec::from_iter(chunks.iter().filter(is_affected).map(|chunk| chunk.reference.clone()));
        // The watermarks of the uploading session can be lost heads.
        let records = &records.new_session();
        let check_chunk = |reference: ChunkReference| async move {
            let key = self.chunk_keys.build_chunk_key(reference.name);
            // This needs a quorum, because a lagging replica still serves a purged chunk.
            let options = ReadOptions { headers_only: true, ..ReadOptions::default() };
            let cause: Option<Error> = match records.get(records.lab(), &key, options).await {
                Ok(page)
                    if page.get_live().is_some_and(|chunk| chunk.header.value_hash == reference.hash) =>
                {
                    return Ok(());
                }
                result => result.err(),
            };
            Err(ObjectError::LostChunk { key: self.key().clone(), cause: cause.map(Box::new) })
        };
        stream::iter(references).map(Ok).try_for_each_concurrent(MAX_CHUNKS_IN_FLIGHT, check_chunk).await
    }

    /// Follows seals until a quorum has confirmed the current shard of each of `chunks`.
    async fn confirm_chunk_shards(&self, chunks: &[SavedChunk]) -> ObjectResult<()> {
        let (records, mut confirmed_ids) = (&self.client.upload_records, BTreeSet::new());
        loop {
            let mut keys = BTreeMap::new();
            for chunk in chunks {
                let key = self.chunk_keys.build_chunk_key(chunk.reference.name);
                keys.insert(records.find_known_shard(records.lab(), &key).map(|shard| shard.id), key);
            }
            keys.retain(|id, _| id.is_none_or(|id| !confirmed_ids.contains(&id)));
            if keys.is_empty() {
                return Ok(());
            }
            let mut results = stream::iter(Vec::from_iter(keys.into_values()))
                .map(|key| async move { records.confirm_current_shard(&key).await })
                .buffer_unordered(MAX_SHARDS_IN_FLIGHT);
            while let Some(id) = results.try_next().await? {
                confirmed_ids.insert(id);
            }
        }
    }
}

impl Client {
    /// Returns the possible losses in the ranges that hold the chunks of this client's lab.
    pub async fn list_chunk_losses(&self) -> ObjectResult<Vec<ShardId>> {
        self.list_losses_in(&[&Key::get_namespace_range(CHUNKS_NAMESPACE)]).await
    }

    /// Returns the possible losses that can have left a value of this lab's `keys` without its chunks: those of the chunks,
    /// and those of the keys, which can undo a removal whose chunks are gone.
    pub async fn list_value_losses(&self, keys: &KeyRange) -> ObjectResult<Vec<ShardId>> {
        self.list_losses_in(&[&Key::get_namespace_range(CHUNKS_NAMESPACE), keys]).await
    }

    async fn list_losses_in(&self, ranges: &[&KeyRange]) -> ObjectResult<Vec<ShardId>> {
        let listings = ranges.iter().map(|range| self.records().list_shards(self.lab(), range));
        let shards = future::try_join_all(listings).await?.concat();
        Ok(self.records().list_possible_losses(&shards).iter().map(|loss| loss.get_id()).collect())
    }

    async fn may_lack_chunks(&self, key: &Key) -> ObjectResult<bool> {
        let range = KeyRange { start: key.as_bytes().into(), end: Some([key.as_bytes(), &[0]].concat()) };
        Ok(!self.list_value_losses(&range).await?.is_empty())
    }

    /// Returns the retained versions of this lab that lack a chunk, by key and newest first. It reads nothing
    /// unless the lab has had a possible loss, and then every header of its values and their chunks.
    pub async fn list_incomplete_versions(&self) -> ObjectResult<Vec<ObjectInfo>> {
        // The watermarks of this session can be lost heads.
        let client = &self.new_session();
        let shards = client.records().list_shards(self.lab(), &KeyRange::full()).await?;
        if client.records().list_possible_losses(&shards).is_empty() {
            return Ok(Vec::new());
        }
        let [chunks, receipts] = [CHUNKS_NAMESPACE, RECEIPTS_NAMESPACE].map(Key::get_namespace_range);
        let ranges = [
            (Some(Vec::new()), Some(chunks.start)),
            (chunks.end, Some(receipts.start)),
            (receipts.end, None),
        ]
        .map(|(start, end)| KeyRange { start: start.expect("a namespace's range has an end"), end });
        stream::iter(ranges)
            .flat_map(|range| client.list_headers(self.lab(), range, u64::MAX, true))
            .try_filter(|latest| future::ready(latest.has_values()))
            .map_ok(|latest| client.list_chunked_versions(latest))
            .try_buffered(MAX_HISTORIES_IN_FLIGHT)
            .map_ok(|headers| stream::iter(headers).map(Ok))
            .try_flatten()
            .map_ok(|header| client.find_incomplete_version(header))
            .try_buffered(MAX_VALUES_IN_FLIGHT)
            .try_filter_map(future::ok)
            .try_collect()
            .await
    }

    /// Returns the retained versions of the key of `latest` that have a manifest.
    async fn list_chunked_versions(&self, latest: RecordHeader) -> ObjectResult<Vec<RecordHeader>> {
        if latest.retained_bytes == u64::from(latest.value_size) {
            return Ok(Vec::from_iter(Envelope::from_header(&latest).upload_id.map(|_| latest)));
        }
        let _permit = self.acquire_history_permit(&latest, 1).await;
        let index = self.read_manifest_index(&latest.key).await?;
        Ok(index.list_retained_uploads().into_iter().map(|(header, _)| header.clone()).collect())
    }

    /// Describes the chunked version `header` if it is retained and lacks a chunk.
    async fn find_incomplete_version(&self, header: RecordHeader) -> ObjectResult<Option<ObjectInfo>> {
        let info = self.describe_header(self.lab(), header);
        match self.require_chunks(info.clone()).await {
            Ok(()) => Ok(None),
            // A removal is saved before its chunks are purged, so this read shows a concurrent one.
            Err(
                ObjectError::Malformed { .. }
                | ObjectError::Missing { .. }
                | ObjectError::VersionRemoved { .. },
            ) => {
                let latest = self.get_header(self.lab(), info.key()).await?;
                Ok(latest.is_some_and(|latest| !latest.is_removed(info.header.version)).then_some(info))
            }
            Err(error) => Err(error),
        }
    }

    /// Returns whether a possible loss has left this lab's version `info` without a chunk.
    pub async fn has_lost_chunk(&self, info: &ObjectInfo) -> ObjectResult<bool> {
        let Some(id) = info.upload_id else { return Ok(false) };
        if !self.may_lack_chunks(info.key()).await? {
            return Ok(false);
        }
        match Box::pin(self.require_no_lost_chunk(&info.header, id)).await {
            Err(ObjectError::LostChunk { .. }) => Ok(true),
            result => result.map(|()| false),
        }
    }

    /// As [`Upload::require_saved_chunks`], for a version whose chunks were confirmed by unknown shards.
    pub(super) async fn require_no_lost_chunk(
        &self,
        header: &RecordHeader,
        id: UploadId,
    ) -> ObjectResult<()> {
        // The watermarks of this session can be lost heads.
        let client = self.new_session();
        // The quorums of this listing reveal each seal of the chunks' shards.
        match client.list_chunks(&ChunkKeys::new(&header.key, id)).try_for_each(|_| future::ok(())).await {
            Ok(()) if !self.may_lack_chunks(&header.key).await? => return Ok(()),
            Ok(()) | Err(ObjectError::Record(Error::PossibleLoss { .. })) => {}
            Err(error) => return Err(error),
        }
        match client.require_complete_values(vec![header.clone()]).await {
            Err(ObjectError::Malformed { .. }) => {
                Err(ObjectError::LostChunk { key: header.key.clone(), cause: None })
            }
            result => result,
        }
    }

    /// Fails with [`ObjectError::Malformed`] if a value of this lab's `headers` has lost a chunk.
    pub(crate) async fn require_complete_values(&self, headers: Vec<RecordHeader>) -> ObjectResult<()> {
        let check_value = |header| async move {
            match self.require_chunks(self.describe_header(self.lab(), header)).await {
                // A concurrent purge is no loss.
                Err(ObjectError::Missing { .. } | ObjectError::VersionRemoved { .. }) => Ok(()),
                result => result,
            }
        };
        stream::iter(headers).map(Ok).try_for_each_concurrent(MAX_VALUES_IN_FLIGHT, check_value).await
    }

    /// Reads only the header of a data chunk, unless that differs from the manifest.
    async fn require_chunks(&self, info: ObjectInfo) -> ObjectResult<()> {
        let Some(upload_id) = info.upload_id.filter(|_| info.header.is_live) else { return Ok(()) };
        let object = self.open_stored(info).await?;
        let (object, keys) = (&object, &ChunkKeys::new(object.info.key(), upload_id));
        let check_chunk = |reference: ChunkReference| async move {
            let key = keys.build_chunk_key(reference.name);
            let header = self.get_header(self.lab(), &key).await?;
            if header.is_none_or(|header| header.value_hash != reference.hash) {
                // A lagging replica still serves a purged chunk.
                Box::pin(object.fetch_replaced_chunk(&key, &reference, Consistency::Fresh)).await?;
            }
            ObjectResult::Ok(())
        };
        stream::iter(object.list_all_references().await?)
            .map(Ok)
            .try_for_each_concurrent(MAX_HEADER_READS_PER_VALUE, check_chunk)
            .await
    }
}
