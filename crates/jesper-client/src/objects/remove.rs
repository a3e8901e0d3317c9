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

use super::manifest::{ChunkKeys, STRIPE_COUNT};
use super::references::{list_retained_uploads, list_uploads_by_removal};
use super::write::require_writable;
use super::{Client, Envelope, ObjectError, ObjectResult, Saved};
use crate::ProvedPage;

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
        self.purge_removed_uploads(key, &self.read_saved_history(key).await?, |_| true).await
    }

    /// As [`Self::purge_if`], but also in a reserved namespace.
    pub(crate) async fn purge_versions(&self, key: &Key, condition: Condition) -> ObjectResult<Saved> {
        let history = self.read_saved_history(key).await?;
        // This comes first, because the condition or the quota can refuse the write of a repeated purge.
        self.purge_removed_uploads(key, &history, |_| true).await?;
        let saved = self.write_record(key, Operation::Purge, condition).await?;
        let next_version = history.get_latest().map_or(1, |latest| latest.header.version + 1);
        let retained_versions = list_retained_uploads(&history).into_iter().map(|(header, _)| header.version);
        let min_version = retained_versions.min().unwrap_or(next_version);
        if min_version < saved.header.version {
            let purge_uploads = async {
                let history = self.read_saved_history(key).await?;
                self.purge_removed_uploads(key, &history, |version| version >= min_version).await
            };
            Box::pin(purge_uploads)
                .await
                .map_err(|error| ObjectError::IncompletePurge { key: key.clone(), cause: Box::new(error) })?;
        }
        if let Err(error) = Box::pin(self.trim_purged_versions(&history, &saved.header)).await {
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
        let history = self.read_saved_history(key).await?;
        self.purge_removed_uploads(key, &history, |version| numbers.contains(&version)).await
    }

    /// Purges the chunks of the selected versions that `history` lists as removed.
    async fn purge_removed_uploads(
        &self,
        key: &Key,
        history: &ProvedPage,
        is_selected: impl Fn(u64) -> bool,
    ) -> ObjectResult<u64> {
        let uploads = list_uploads_by_removal(history, true).into_iter();
        let ids = Vec::from_iter(uploads.filter(|(header, _)| is_selected(header.version)).map(|(_, id)| id));
        let retained = &list_retained_uploads(history);
        stream::iter(ids)
            .map(|id| Box::pin(self.purge_chunks_except(key, id, retained)))
            .buffer_unordered(MAX_UPLOAD_PURGES_IN_FLIGHT)
            .try_fold(0, |total, byte_count| future::ok(total + byte_count))
            .await
    }

    /// Purges one upload's records, except the chunks of `kept_part_ids`. Returns the bytes removed.
    pub(super) async fn purge_chunks(
        &self,
        chunk_keys: &ChunkKeys,
        kept_part_ids: &HashSet<u64>,
    ) -> ObjectResult<u64> {
        let _permit = self.upload_purge_permits.acquire().await.expect("the semaphore is never closed");
        let purge_chunk = |header: RecordHeader| async move {
            if chunk_keys
                .parse_chunk_key(&header.key)
                .is_some_and(|name| kept_part_ids.contains(&name.part_id))
            {
                return Ok(0);
            }
            reach_pause_point("before-chunk-purge");
            self.write_record(&header.key, Operation::Purge, Condition::Always).await?;
            Ok(header.retained_bytes)
        };
        let byte_counts =
            self.list_chunks(chunk_keys).map_ok(purge_chunk).try_buffer_unordered(MAX_CHUNK_PURGES_IN_FLIGHT);
        byte_counts.try_fold(0, |total, byte_count| future::ok(total + byte_count)).await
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
