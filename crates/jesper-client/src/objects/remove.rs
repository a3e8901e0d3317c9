//! Deletes and purges.
//!
//! A purge takes effect in one write, and only then removes the chunks. Headers keep their upload ids, so the
//! key's history leads to every chunk that an interrupted purge has left. A trim removes those chunks first.

use std::collections::HashSet;

use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt, future};
use jesper_types::test_hooks::reach_pause_point;
use jesper_types::wire::Condition;
use jesper_types::{Key, Operation, RecordHeader};

use super::manifest::{ChunkKeys, ChunkName, STRIPE_COUNT};
use super::manifest_index::ManifestIndex;
use super::planned_removal::PlannedRemoval;
use super::write::require_writable;
use super::{Client, Envelope, ObjectError, ObjectResult, Saved};
use crate::maintenance::trimming::TrimPlan;

pub(super) const MAX_UPLOAD_PURGES_IN_FLIGHT: usize = 32;
/// The limit for each upload.
const MAX_CHUNK_PURGES_IN_FLIGHT: usize = 128;

impl Client {
    /// Writes a tombstone for `key`, also if it has no value. Earlier versions stay readable.
    pub async fn delete(&self, key: &Key) -> ObjectResult<Saved> {
        self.delete_if(key, Condition::Always).await
    }

    pub async fn delete_if(&self, key: &Key, condition: Condition) -> ObjectResult<Saved> {
        require_writable(key)?;
        self.check_liveness_condition(key, condition).await?;
        Ok(self.write_record(key, Operation::Delete, condition).await?)
    }

    /// Irreversibly removes the values and chunks of all versions of `key`, also those that a snapshot pins.
    /// With the admin permission, it also trims the versions that are over ten minutes old.
    pub async fn purge(&self, key: &Key) -> ObjectResult<Saved> {
        self.purge_if(key, Condition::Always).await
    }

    /// After a conflict, every version that was readable still is.
    pub async fn purge_if(&self, key: &Key, condition: Condition) -> ObjectResult<Saved> {
        require_writable(key)?;
        self.purge_versions(key, condition).await
    }

    /// Removes the chunks that an interrupted purge of `key` has left, and no version. Returns the bytes removed.
    pub async fn finish_purge(&self, key: &Key) -> ObjectResult<u64> {
        self.purge_removed_uploads(key, &self.read_manifest_index(key).await?, |_| true).await
    }

    /// As [`Self::purge_if`], but also in a reserved namespace.
    pub(crate) async fn purge_versions(&self, key: &Key, condition: Condition) -> ObjectResult<Saved> {
        // One pass over the links finds both the chunks and the trim point.
        let (mut index, mut plan) = (ManifestIndex::default(), TrimPlan::for_purge(key));
        let max_timestamp = self.get_max_trim_timestamp();
        self.update_manifest_index(key, &mut index, |shard, links| {
            plan.add_links(shard, links, u64::MAX, max_timestamp)
        })
        .await?;
        // This comes first, because the condition or the quota can refuse the write of a repeated purge.
        self.purge_removed_uploads(key, &index, |_| true).await?;
        let saved = self.write_record(key, Operation::Purge, condition).await?;
        if let Some(last) =
            index.last_link.as_ref().filter(|last| Some(last.compute_hash()) == saved.header.previous)
        {
            plan.add_links(saved.shard.id, &[last, &saved.header], u64::MAX, max_timestamp);
        }
        let next_version = index.last_link.as_ref().map_or(1, |latest| latest.version + 1);
        let retained_versions = index.list_retained_uploads().into_iter().map(|(header, _)| header.version);
        let min_version = retained_versions.min().unwrap_or(next_version);
        if min_version < saved.header.version {
            let purge_uploads = async {
                self.update_manifest_index(key, &mut index, |_, _| {}).await?;
                self.purge_removed_uploads(key, &index, |version| version >= min_version).await
            };
            Box::pin(purge_uploads)
                .await
                .map_err(|error| ObjectError::IncompletePurge { key: key.clone(), cause: Box::new(error) })?;
        }
        if let Err(error) = Box::pin(self.trim_purged_versions(plan, &saved.header)).await {
            tracing::debug!(%error, "cannot trim the history of a purged key");
        }
        Ok(saved)
    }

    /// Removes the chunks of those `versions` of `key` whose expiry is saved. Returns the bytes removed.
    pub(crate) async fn finish_expiry(&self, key: &Key, versions: &[RecordHeader]) -> ObjectResult<u64> {
        let chunked = versions.iter().filter(|header| Envelope::from_header(header).upload_id.is_some());
        let numbers: HashSet<_> = chunked.map(|header| header.version).collect();
        if numbers.is_empty() {
            return Ok(0);
        }
        let index = self.read_manifest_index(key).await?;
        self.purge_removed_uploads(key, &index, |version| numbers.contains(&version)).await
    }

    /// Purges the chunks of the selected versions that `index` lists as removed.
    async fn purge_removed_uploads(
        &self,
        key: &Key,
        index: &ManifestIndex,
        is_selected: impl Fn(u64) -> bool,
    ) -> ObjectResult<u64> {
        let uploads = index.list_removed_uploads().into_iter();
        let mut ids =
            Vec::from_iter(uploads.filter(|(header, _)| is_selected(header.version)).map(|(_, id)| id));
        ids.dedup();
        stream::iter(ids)
            .map(|id| Box::pin(self.purge_chunks_except(key, id, None, index)))
            .buffer_unordered(MAX_UPLOAD_PURGES_IN_FLIGHT)
            .try_fold(0, |total, byte_count| future::ok(total + byte_count))
            .await
    }

    /// Purges the keys of `headers`, which are records of one upload. Returns the bytes removed. Records to which a
    /// version can refer need `removal`, and stay once that is outdated.
    pub(super) async fn purge_records(
        &self,
        headers: BoxStream<'_, ObjectResult<RecordHeader>>,
        removal: Option<&PlannedRemoval<'_>>,
    ) -> ObjectResult<u64> {
        let _permit = self.upload_purge_permits.acquire().await.expect("the semaphore is never closed");
        let purge_chunk = |header: RecordHeader| async move {
            reach_pause_point("before-chunk-purge");
            let saved = match removal {
                Some(removal) => removal.purge_chunk(&header.key).await?,
                None => Some(self.write_record(&header.key, Operation::Purge, Condition::Always).await?),
            };
            Ok(saved.map_or(0, |_| header.retained_bytes))
        };
        let byte_counts = headers.map_ok(purge_chunk).try_buffer_unordered(MAX_CHUNK_PURGES_IN_FLIGHT);
        byte_counts.try_fold(0, |total, byte_count| future::ok(total + byte_count)).await
    }

    /// `is_excepted` gets `None` for a record that is no chunk.
    pub(super) fn list_chunks_except<'a>(
        &self,
        chunk_keys: &'a ChunkKeys,
        is_excepted: impl Fn(Option<ChunkName>) -> bool + Send + 'a,
    ) -> BoxStream<'a, ObjectResult<RecordHeader>> {
        self.list_chunks(chunk_keys)
            .try_filter(move |header| future::ready(!is_excepted(chunk_keys.parse_chunk_key(&header.key))))
            .boxed()
    }

    pub(super) fn list_chunks(
        &self,
        chunk_keys: &ChunkKeys,
    ) -> BoxStream<'static, ObjectResult<RecordHeader>> {
        let list_stripe =
            |stripe| self.list_headers(self.lab(), chunk_keys.build_stripe_range(stripe), u64::MAX, false);
        stream::select_all((0..STRIPE_COUNT).map(list_stripe)).boxed()
    }
}
