//! Finds the chunks that a key's retained versions refer to. Every removal of chunks spares those.
//!
//! Users without the purge permission write markers and versions, and a forced seal can roll a marker back. So
//! neither a marker's state nor the removal of one version proves that an upload's chunks are unreferenced.

use std::collections::HashSet;

use jesper_types::{HistoryRange, Key, RecordHeader};

use super::manifest::{ChunkKeys, ManifestStep};
use super::manifest_index::ManifestIndex;
use super::{Client, Object, ObjectResult, UploadId};
use crate::{Consistency, ProvedPage, ReadOptions};

impl Client {
    /// Reads the whole history of one of this lab's keys. A quorum confirms that it lacks no saved version.
    pub(super) async fn read_saved_history(&self, key: &Key) -> ObjectResult<ProvedPage> {
        self.read_saved_versions(key, HistoryRange::from_min_version(1)).await
    }

    /// As [`Self::read_saved_history`], for the headers of `range`.
    pub(super) async fn read_saved_versions(
        &self,
        key: &Key,
        range: HistoryRange,
    ) -> ObjectResult<ProvedPage> {
        let options =
            ReadOptions { consistency: Consistency::Fresh, headers_only: true, include_deleted: true };
        loop {
            let history = self.records.get_versions(self.lab(), key, range, options).await?;
            if !history.is_stale {
                return Ok(history.into_inner());
            }
            // One replica of a forked shard has answered. A read of the current state returns that error.
            self.get_header(self.lab(), key).await?;
        }
    }

    /// Purges the records of upload `id`, except the parts that a retained version in the `history` of `key`
    /// refers to. Returns the bytes removed.
    pub(super) async fn purge_unreferenced_chunks(
        &self,
        key: &Key,
        id: UploadId,
        history: &ProvedPage,
    ) -> ObjectResult<u64> {
        self.purge_chunks_except(key, id, &ManifestIndex::from_history(history).list_retained_uploads()).await
    }

    /// As [`Self::purge_unreferenced_chunks`], with the result of [`ManifestIndex::list_retained_uploads`].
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
