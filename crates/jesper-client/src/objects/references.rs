//! Finds the chunks that a key's retained versions refer to. Every removal of chunks spares those.
//!
//! Users without the purge permission write markers and versions, and a forced seal can roll a marker back. So
//! neither a marker's state nor the removal of one version proves that an upload's chunks are unreferenced.

use std::collections::HashSet;

use jesper_types::{Key, RecordHeader};

use super::manifest::{ChunkKeys, ManifestStep};
use super::{Client, Envelope, Object, ObjectResult, UploadId};
use crate::{Consistency, ProvedPage};

impl Client {
    /// Reads the whole history of one of this lab's keys. A quorum confirms that it lacks no saved version.
    pub(super) async fn read_saved_history(&self, key: &Key) -> ObjectResult<ProvedPage> {
        let history = self.records.get_history(self.lab(), key, 1, Consistency::Fresh).await?;
        if history.is_stale {
            // One replica of a forked shard has answered. A read of the current state returns that error.
            self.get_header(self.lab(), key).await?;
            return Box::pin(self.read_saved_history(key)).await;
        }
        Ok(history.into_inner())
    }

    /// Purges the records of upload `id`, except the parts that a retained version in the `history` of `key`
    /// refers to. Returns the bytes removed.
    pub(super) async fn purge_unreferenced_chunks(
        &self,
        key: &Key,
        id: UploadId,
        history: &ProvedPage,
    ) -> ObjectResult<u64> {
        self.purge_chunks_except(key, id, &list_retained_uploads(history)).await
    }

    /// As [`Self::purge_unreferenced_chunks`], with the result of [`list_retained_uploads`].
    pub(super) async fn purge_chunks_except(
        &self,
        key: &Key,
        id: UploadId,
        retained: &[(&RecordHeader, UploadId)],
    ) -> ObjectResult<u64> {
        let mut part_ids = HashSet::new();
        for &(header, upload_id) in retained {
            if upload_id == id
                && let Some(manifest) = self.records.get_value_of(self.lab(), header).await?
            {
                let info = self.describe_header(self.lab(), header.clone());
                let object =
                    Object { info, is_stale: false, client: self.clone(), stored: manifest.into_inner() };
                part_ids.extend(object.list_part_ids().await?);
            }
        }
        self.purge_chunks(&ChunkKeys::new(key, id), &part_ids).await
    }
}

impl Object {
    /// Returns the `part_id` of every index and data chunk, at any depth of the manifest.
    async fn list_part_ids(&self) -> ObjectResult<HashSet<u64>> {
        let (mut cursor, mut part_ids) = (self.open_manifest(0..self.info.size)?, HashSet::new());
        while let Some(ManifestStep::Index(reference) | ManifestStep::Data(reference, _)) = cursor.take_step()
        {
            part_ids.insert(reference.name.part_id);
            if reference.is_index {
                self.load_index_chunk(&mut cursor, &reference).await?;
            }
        }
        Ok(part_ids)
    }
}

/// Returns each chunked version in `history` whose value is not removed, with its upload.
pub(super) fn list_retained_uploads(history: &ProvedPage) -> Vec<(&RecordHeader, UploadId)> {
    list_uploads_by_removal(history, false)
}

/// Returns each chunked version in `history` whose removal state is `is_removed`, with its upload.
pub(super) fn list_uploads_by_removal(
    history: &ProvedPage,
    is_removed: bool,
) -> Vec<(&RecordHeader, UploadId)> {
    let Some(latest) = history.get_latest() else { return Vec::new() };
    let headers = history.records.iter().map(|link| &link.header);
    headers
        .filter(|header| !header.is_amendment && latest.header.is_removed(header.version) == is_removed)
        .filter_map(|header| Some((header, Envelope::from_header(header).upload_id?)))
        .collect()
}
