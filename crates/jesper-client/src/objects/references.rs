//! Finds the chunks that a key's retained versions refer to. Every removal of chunks spares those.
//!
//! Users without the purge permission write markers and versions, and a forced seal can roll a marker back. So
//! neither a marker's state nor the removal of one version proves that an upload's chunks are unreferenced.

use std::collections::HashSet;

use jesper_types::fault_injection::{Rule, is_enforced};
use jesper_types::{HistoryRange, Key};

use super::manifest::{ChunkKeys, ChunkName, ChunkReference, ManifestStep};
use super::manifest_index::ManifestIndex;
use super::planned_removal::PlannedRemoval;
use super::upload::is_appended_part;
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

    /// Purges the records of upload `id` of `key`, or only its `part_id`, unless a retained version in `index` or a later
    /// one can refer to them. The append of `part_id` must have ended. Returns the bytes removed.
    pub(super) async fn purge_chunks_except(
        &self,
        key: &Key,
        id: UploadId,
        part_id: Option<u64>,
        index: &ManifestIndex,
    ) -> ObjectResult<u64> {
        let (mut names, mut is_current) = (HashSet::new(), false);
        let latest = index.last_link.as_ref();
        for header in index.list_manifests(id) {
            if latest.is_some_and(|latest| latest.is_removed(header.version)) {
                continue;
            }
            is_current = latest.is_some_and(|latest| latest.version == header.version);
            match self.records.get_value_of(self.lab(), header).await? {
                Some(manifest) => {
                    let info = self.describe_header(self.lab(), header.clone());
                    let object = Object {
                        info,
                        is_stale: false,
                        is_in_snapshot: false,
                        client: self.clone(),
                        stored: manifest.into_inner(),
                    };
                    names.extend(object.list_all_references().await?.iter().map(|reference| reference.name));
                }
                // The version has since been removed, and an append can have inherited its chunks first.
                None if is_enforced(Rule::SpareAppends) => {
                    let index = self.read_manifest_index(key).await?;
                    return Box::pin(self.purge_chunks_except(key, id, part_id, &index)).await;
                }
                None => {}
            }
        }
        let may_be_appended = is_current && is_enforced(Rule::SpareAppends);
        let is_kept = |name: Option<ChunkName>| match (name, part_id) {
            (Some(name), _) if names.contains(&name) => true,
            (name, Some(part_id)) => name.is_none_or(|name| name.part_id != part_id),
            (name, None) => may_be_appended && name.is_some_and(|name| is_appended_part(name.part_id)),
        };
        let (chunk_keys, removal) =
            (ChunkKeys::new(key, id), PlannedRemoval::new(self, key, &index.source_shard));
        let byte_count =
            self.purge_records(self.list_chunks_except(&chunk_keys, is_kept), Some(&removal)).await?;
        if !removal.is_outdated() {
            return Ok(byte_count);
        }
        // The loss can have undone the removal of a version that refers to the remaining chunks. This session can
        // have seen that removal's head, and would then refuse the shard's log.
        let client = self.new_session();
        let index = client.read_manifest_index(key).await?;
        Ok(byte_count + Box::pin(client.purge_chunks_except(key, id, part_id, &index)).await?)
    }
}

impl Object {
    /// Returns every index and data chunk, at any depth of the manifest, in the order of a [`super::ManifestCursor`].
    pub(super) async fn list_all_references(&self) -> ObjectResult<Vec<ChunkReference>> {
        let (mut cursor, mut references) = (self.open_manifest(0..self.info.size)?, Vec::new());
        while let Some(ManifestStep::Index(reference) | ManifestStep::Data(reference, _)) = cursor.take_step()
        {
            if reference.is_index {
                self.load_index_chunk(&mut cursor, &reference).await?;
            }
            references.push(reference);
        }
        Ok(references)
    }
}
