//! Deletes and purges.
//!
//! Chunks are always removed before the header that declares their version removed. An interrupted removal
//! therefore leaves the version retained, and repeating it finds every remaining chunk.

use std::collections::HashSet;

use futures::future::{self, BoxFuture};
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryStreamExt};
use jesper_types::wire::Condition;
use jesper_types::{Key, Operation, RecordHeader};

use super::manifest::{ChunkKeys, STRIPE_COUNT};
use super::references::list_retained_uploads;
use super::write::{MAX_CONFLICT_ATTEMPTS, require_writable};
use super::{Client, Envelope, ObjectError, ObjectResult, Saved};
use crate::{Consistency, Error};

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
        Ok(self.write_record(key, Operation::Delete, condition).await?)
    }

    /// Irreversibly removes the values and chunks of all versions of `key`, also those that a snapshot pins.
    pub async fn purge(&self, key: &Key) -> ObjectResult<Saved> {
        self.purge_if(key, Condition::Always).await
    }

    pub async fn purge_if(&self, key: &Key, condition: Condition) -> ObjectResult<Saved> {
        require_writable(key)?;
        let mut attempt_count = 1;
        loop {
            match self.try_purge(key, condition).await {
                Err(ObjectError::Record(Error::Conflict { .. }))
                    if condition == Condition::Always && attempt_count < MAX_CONFLICT_ATTEMPTS =>
                {
                    attempt_count += 1
                }
                result => return result,
            }
        }
    }

    /// Fails with a conflict if `key` is written concurrently, because that version can have chunks too.
    pub(crate) async fn try_purge(&self, key: &Key, condition: Condition) -> ObjectResult<Saved> {
        let history = self.records.get_history(self.lab(), key, 1, Consistency::Fresh).await?;
        let latest = history.get_latest().map(|latest| &latest.header);
        let mut version = latest.map_or(0, |latest| latest.version);
        if !condition.is_met(latest) {
            return Err(Error::Conflict { version }.into());
        }
        if let Some(latest) = latest {
            if let Some(upload_id) = Envelope::from_header(latest).upload_id {
                // The writer checks permissions first, so this fails for a caller who may delete but not purge.
                let probe_key = ChunkKeys::new(key, upload_id).build_key(0, "");
                match self.write_record(&probe_key, Operation::Purge, Condition::NEVER).await {
                    Ok(_) | Err(Error::Conflict { .. }) => {}
                    Err(error) => return Err(error.into()),
                }
                // A current value must never lack chunks.
                version = self
                    .write_record(key, Operation::Delete, Condition::Version(version))
                    .await?
                    .header
                    .version;
            }
            let headers = history.records.iter().map(|link| &link.header);
            let purge = self.purge_chunks_of(
                headers.filter(|header| !header.is_amendment && !latest.is_removed(header.version)),
            );
            purge.await?;
        }
        Ok(self.write_record(key, Operation::Purge, Condition::Version(version)).await?)
    }

    /// Purges the chunks of `headers`, which are versions of one key, except those of an upload that another
    /// retained version refers to. Returns the bytes removed.
    pub(crate) fn purge_chunks_of<'a>(
        &self,
        headers: impl Iterator<Item = &'a RecordHeader>,
    ) -> BoxFuture<'_, ObjectResult<u64>> {
        let mut chunked =
            headers.filter(|header| Envelope::from_header(header).upload_id.is_some()).peekable();
        let Some(key) = chunked.peek().map(|header| header.key.clone()) else { return future::ok(0).boxed() };
        let versions: HashSet<_> = chunked.map(|header| header.version).collect();
        let purge_uploads = async move {
            let history = self.read_saved_history(&key).await?;
            let (mut uploads, retained): (Vec<_>, Vec<_>) = list_retained_uploads(&history)
                .into_iter()
                .partition(|(header, _)| versions.contains(&header.version));
            let mut skipped_ids: HashSet<_> = retained.into_iter().map(|(_, id)| id).collect();
            uploads.retain(|(_, id)| skipped_ids.insert(*id));
            stream::iter(Vec::from_iter(uploads.into_iter().map(|(_, id)| ChunkKeys::new(&key, id))))
                .map(move |chunk_keys| async move { self.purge_chunks(&chunk_keys, &HashSet::new()).await })
                .buffer_unordered(MAX_UPLOAD_PURGES_IN_FLIGHT)
                .try_fold(0, |total, byte_count| future::ok(total + byte_count))
                .await
        };
        purge_uploads.boxed()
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
