//! Finds the versions of a key that have a manifest, without holding its history in memory.
//!
//! Any retained version can refer to a removed version's chunks, so each link must be read once. A client keeps the
//! result for a long history, and later reads only the links that continue it by their hashes.

use std::collections::HashMap;

use jesper_types::{HistoryRange, Key, RecordHeader, ShardId};
use parking_lot::Mutex;

use super::history_window::{MIN_WINDOW_VERSIONS, grow_window};
use super::{Client, Envelope, ObjectResult, UploadId};
use crate::ProvedPage;

/// About 25 MB.
const MAX_CACHED_HEADERS: usize = 1 << 16;

#[derive(Clone, Default)]
pub(crate) struct ManifestIndex {
    /// The newest link that has been read. After an update, it is the key's latest one.
    pub last_link: Option<RecordHeader>,
    /// The shard that has served that link.
    pub source_shard: ShardId,
    /// The untrimmed versions up to that link that have a manifest, oldest first.
    manifests: Vec<(RecordHeader, UploadId)>,
}

#[derive(Default)]
pub(super) struct ManifestCache(Mutex<CachedIndexes>);

#[derive(Default)]
struct CachedIndexes {
    indexes: HashMap<Key, ManifestIndex>,
    header_count: usize,
}

impl Client {
    /// Returns the index of one of this lab's keys. A quorum confirms that it lacks no saved version.
    pub(super) async fn read_manifest_index(&self, key: &Key) -> ObjectResult<ManifestIndex> {
        let mut index = self.manifest_cache.get(key);
        self.update_manifest_index(key, &mut index, |_, _| {}).await?;
        self.manifest_cache.insert(key, &index);
        Ok(index)
    }

    /// Passes each window of consecutive links to `visit_links`, oldest first, with the shard that served it.
    /// Successive windows share one version.
    pub(super) async fn update_manifest_index(
        &self,
        key: &Key,
        index: &mut ManifestIndex,
        mut visit_links: impl FnMut(ShardId, &[&RecordHeader]),
    ) -> ObjectResult<()> {
        let (mut first_version, mut version_count) = (1, MIN_WINDOW_VERSIONS);
        loop {
            let min_version = index.last_link.as_ref().map_or(first_version, |link| link.version);
            let range = HistoryRange { min_version, max_version: min_version.saturating_add(version_count) };
            let window = Box::pin(self.read_saved_versions(key, range)).await?;
            let Some(latest) = window.get_latest().map(|latest| &latest.header) else {
                *index = ManifestIndex::from_history(&window);
                return Ok(());
            };
            first_version = latest.get_first_version();
            let links = Vec::from_iter(window.list_consecutive_links().iter().rev().map(|link| &link.header));
            if !index.add_links(latest, &links) {
                // A trim has passed the last link, or a forced seal has replaced it.
                *index = ManifestIndex::default();
                continue;
            }
            index.source_shard = window.shard.id;
            visit_links(window.shard.id, &links);
            if index.last_link.as_ref() == Some(latest) {
                return Ok(());
            }
            version_count = grow_window(version_count);
        }
    }
}

impl ManifestIndex {
    /// Indexes only the links that `history` holds.
    pub(super) fn from_history(history: &ProvedPage) -> Self {
        let links = history.records.iter().rev().map(|link| &link.header);
        Self {
            last_link: links.clone().next_back().cloned(),
            source_shard: history.shard.id,
            manifests: list_manifests(links).collect(),
        }
    }

    /// Returns each version whose value is not removed, with its upload.
    pub(super) fn list_retained_uploads(&self) -> Vec<(&RecordHeader, UploadId)> {
        self.list_uploads_by_removal(false)
    }

    pub(super) fn list_removed_uploads(&self) -> Vec<(&RecordHeader, UploadId)> {
        self.list_uploads_by_removal(true)
    }

    /// Returns the versions that refer to upload `id`, oldest first.
    pub(super) fn list_manifests(&self, id: UploadId) -> impl DoubleEndedIterator<Item = &RecordHeader> {
        self.manifests.iter().filter(move |(_, other)| *other == id).map(|(header, _)| header)
    }

    fn list_uploads_by_removal(&self, is_removed: bool) -> Vec<(&RecordHeader, UploadId)> {
        let is_selected =
            |version| self.last_link.as_ref().is_some_and(|latest| latest.is_removed(version) == is_removed);
        let manifests = self.manifests.iter().rev().filter(|(header, _)| is_selected(header.version));
        manifests.map(|(header, id)| (header, *id)).collect()
    }

    /// Adds consecutive `links`, oldest first, of the history from `latest`. Returns false unless they start that
    /// history or contain the last link.
    fn add_links(&mut self, latest: &RecordHeader, links: &[&RecordHeader]) -> bool {
        let start_index = match &self.last_link {
            Some(last) => links.iter().position(|link| *link == last).map(|index| index + 1),
            None => {
                links.first().filter(|link| link.previous.is_none() || latest.is_first_link(link)).map(|_| 0)
            }
        };
        let Some(start_index) = start_index else { return false };
        self.manifests.extend(list_manifests(links[start_index..].iter().copied()));
        self.manifests.retain(|(header, _)| !latest.is_trimmed(header.version));
        self.last_link = links.last().copied().cloned();
        true
    }

    fn count_headers(&self) -> usize {
        self.manifests.len() + 1
    }
}

impl ManifestCache {
    fn get(&self, key: &Key) -> ManifestIndex {
        self.0.lock().indexes.get(key).cloned().unwrap_or_default()
    }

    /// Keeps `index` if its history takes more than one window. A full cache starts again empty.
    fn insert(&self, key: &Key, index: &ManifestIndex) {
        let is_long = |latest: &RecordHeader| {
            latest.version.saturating_sub(latest.get_first_version()) > MIN_WINDOW_VERSIONS
        };
        let mut cache = self.0.lock();
        cache.header_count -= cache.indexes.remove(key).map_or(0, |old| old.count_headers());
        if !index.last_link.as_ref().is_some_and(is_long) || index.count_headers() > MAX_CACHED_HEADERS {
            return;
        }
        if cache.header_count + index.count_headers() > MAX_CACHED_HEADERS {
            *cache = CachedIndexes::default();
        }
        cache.header_count += index.count_headers();
        cache.indexes.insert(key.clone(), index.clone());
    }
}

fn list_manifests<'a>(
    links: impl Iterator<Item = &'a RecordHeader>,
) -> impl Iterator<Item = (RecordHeader, UploadId)> {
    let versions = links.filter(|header| !header.is_amendment);
    versions.filter_map(|header| Envelope::from_header(header).upload_id.map(|id| (header.clone(), id)))
}

#[cfg(test)]
mod tests {
    use jesper_types::{Mutation, Operation, PublicKey};

    use super::*;

    fn derive_link(previous: Option<&RecordHeader>, value: &'static str) -> RecordHeader {
        let mutation = Mutation {
            key: Key::new("raw", "a").unwrap(),
            operation: Operation::Put { value: value.into(), metadata: Vec::new() },
            author: PublicKey([0; 32]),
            request_id: Default::default(),
        };
        mutation
            .derive_header(previous.map(|link| (link, link.compute_hash())), Default::default(), 0)
            .unwrap()
    }

    #[test]
    fn an_index_accepts_only_the_start_of_a_history_or_links_that_contain_its_last_one() {
        let first = derive_link(None, "first");
        let [lost, replacement] = ["lost", "replacement"].map(|value| derive_link(Some(&first), value));
        let mut index = ManifestIndex::default();
        assert!(!index.add_links(&lost, &[&lost]));
        assert!(index.add_links(&lost, &[&first, &lost]));
        let latest = derive_link(Some(&replacement), "latest");
        assert!(!index.add_links(&latest, &[&replacement, &latest]));
    }
}
