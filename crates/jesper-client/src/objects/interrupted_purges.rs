//! Finds the chunks that an interrupted purge or expiry has left. They belong to a removed version, and have no marker.

use std::collections::{BTreeMap, HashSet};

use futures::{TryStreamExt, future};
use jesper_types::{CHUNKS_NAMESPACE, HistoryRange, Key, RecordHeader};

use super::manifest::ChunkKeys;
use super::manifest_index::ManifestIndex;
use super::{Client, Envelope, ObjectResult};

const MAX_KEYS_IN_FLIGHT: usize = 64;

impl Client {
    /// Returns whether a removed version of `key` still has chunks, which [`Self::finish_purge`] removes.
    pub async fn has_interrupted_purge(&self, key: &Key) -> ObjectResult<bool> {
        let index = self.read_manifest_index(key).await?;
        let retained_ids: HashSet<_> = index.list_retained_uploads().into_iter().map(|(_, id)| id).collect();
        for (_, id) in index.list_removed_uploads() {
            if !retained_ids.contains(&id)
                && self.list_chunks(&ChunkKeys::new(key, id)).try_next().await?.is_some()
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// As [`Self::finish_purge`] for every key of this lab, also in deleted and reserved namespaces.
    pub async fn finish_purges(&self) -> ObjectResult<u64> {
        self.finish_purges_in(|_| true).await
    }

    pub(crate) async fn finish_purges_in(&self, is_selected: impl Fn(&str) -> bool) -> ObjectResult<u64> {
        let (mut uploads, mut byte_count) = (self.list_stored_uploads().await?, 0);
        uploads.retain(|namespace, _| is_selected(namespace));
        for (namespace, upload_hashes) in uploads {
            byte_count += self
                .list_headers(self.lab(), Key::get_namespace_range(&namespace), u64::MAX, true)
                .try_filter(|header| future::ready(!header.removed.is_empty()))
                .map_ok(|header| self.purge_stored_uploads(header, &upload_hashes))
                .try_buffer_unordered(MAX_KEYS_IN_FLIGHT)
                .try_fold(0, |total, byte_count| future::ok(total + byte_count))
                .await?;
        }
        Ok(byte_count)
    }

    /// Returns the hashes of the uploads that have a chunk, by namespace. That saves a search for each removed one.
    async fn list_stored_uploads(&self) -> ObjectResult<BTreeMap<String, HashSet<String>>> {
        let mut uploads = BTreeMap::<_, HashSet<_>>::new();
        let mut chunks =
            self.list_headers(self.lab(), Key::get_namespace_range(CHUNKS_NAMESPACE), u64::MAX, false);
        while let Some(chunk) = chunks.try_next().await? {
            if let Some((namespace, upload_hash)) = ChunkKeys::parse_upload(&chunk.key) {
                uploads.entry(namespace.to_owned()).or_default().insert(upload_hash.to_owned());
            }
        }
        Ok(uploads)
    }

    /// Purges the chunks of those removed versions of the key of `latest` whose upload is in `upload_hashes`.
    async fn purge_stored_uploads(
        &self,
        latest: RecordHeader,
        upload_hashes: &HashSet<String>,
    ) -> ObjectResult<u64> {
        // The retained versions matter only if a removed one still has chunks.
        let max_version = latest.removed.last().map_or(1, |range| range.last);
        let window = self.read_history_window(&latest, HistoryRange { min_version: 1, max_version }).await?;
        // The current version has inherited all chunks of the earlier ones with its upload.
        let current_id = Envelope::from_header(&latest).upload_id.filter(|_| latest.is_live);
        let has_chunks = |id| {
            Some(id) != current_id && upload_hashes.contains(ChunkKeys::new(&latest.key, id).upload_hash())
        };
        if !window.is_stale
            && !ManifestIndex::from_history(&window)
                .list_removed_uploads()
                .into_iter()
                .any(|(_, id)| has_chunks(id))
        {
            return Ok(0);
        }
        let permit = self.acquire_history_permit(&latest, 1).await;
        let index = self.read_manifest_index(&latest.key).await?;
        drop(permit);
        let (mut ids, mut byte_count) =
            (Vec::from_iter(index.list_removed_uploads().into_iter().map(|(_, id)| id)), 0);
        ids.dedup();
        for id in ids.into_iter().filter(|&id| has_chunks(id)) {
            byte_count += self.purge_chunks_except(&latest.key, id, None, &index).await?;
        }
        Ok(byte_count)
    }
}
