//! Expires the old versions of a namespace, except those that a snapshot lists.
//!
//! Each batch reads its candidates first and the snapshots afterwards. A snapshot that starts later cannot
//! list a version that was already replaced, and one that started earlier is visible as a marker or record.

use std::collections::{BTreeMap, btree_map};

use futures::{StreamExt, TryStreamExt, future, stream};
use jesper_types::wire::Condition;
use jesper_types::{Key, KeyRange, Operation, RecordHeader, SNAPSHOTS_NAMESPACE, VersionRange};

use super::RetentionReport;
use crate::{AgeVerifier, Client, Consistency, Error, Namespace, ObjectResult, Snapshot};

const BATCH_KEY_COUNT: usize = 1024;
const MAX_READS_IN_FLIGHT: usize = 256;

impl Client {
    /// Removes the versions in one of this lab's namespaces that are past its retention period.
    pub async fn apply_retention(&self, namespace: &Namespace) -> ObjectResult<RetentionReport> {
        let mut report = RetentionReport::default();
        let Some(retention) = namespace.retention else { return Ok(report) };
        let ages = AgeVerifier::new(self.records(), retention);
        let mut batches = self
            .list_headers(self.lab(), Key::get_namespace_range(&namespace.name), u64::MAX, true)
            .try_filter(|header| future::ready(header.retained_bytes > header.value_size.into()))
            .try_chunks(BATCH_KEY_COUNT);
        let mut snapshots = BTreeMap::new();
        while let Some(batch) = batches.try_next().await.map_err(|error| error.1)? {
            let reads = stream::iter(batch).map(|latest| self.list_expired_versions(latest, &ages));
            let mut candidates: Vec<Vec<RecordHeader>> =
                reads.buffered(MAX_READS_IN_FLIGHT).try_collect().await?;
            candidates.retain(|versions| !versions.is_empty());
            if candidates.is_empty() {
                continue;
            }
            if !self.refresh_snapshots(&namespace.name, &mut snapshots).await? {
                return Ok(RetentionReport { is_suspended: true, ..report });
            }
            for snapshot in snapshots.values() {
                remove_pinned_versions(snapshot, &mut candidates).await?;
            }
            // A pass can take hours, and the owner can extend the period meanwhile.
            let current = self.get_namespace(self.lab(), &namespace.name).await?;
            if current.retention.is_none_or(|period| period > retention) {
                break;
            }
            let mut writes = stream::iter(candidates)
                .map(|versions| self.expire_versions(versions))
                .buffer_unordered(BATCH_KEY_COUNT);
            while let Some((version_count, byte_count)) = writes.try_next().await? {
                report.version_count += version_count;
                report.byte_count += byte_count;
            }
        }
        Ok(report)
    }

    /// Returns the retained values of the key of `latest` whose successors have the minimum age, oldest first.
    async fn list_expired_versions(
        &self,
        latest: RecordHeader,
        ages: &AgeVerifier<'_>,
    ) -> ObjectResult<Vec<RecordHeader>> {
        let min_version =
            latest.removed.first().filter(|range| range.first <= 1).map_or(1, |range| range.last + 1);
        let history =
            self.records().get_history(self.lab(), &latest.key, min_version, Consistency::Fresh).await?;
        let Some(latest) = history.get_latest().filter(|_| !history.is_stale) else { return Ok(Vec::new()) };
        let versions: Vec<_> = history
            .records
            .iter()
            .rev()
            .map(|link| &link.header)
            .filter(|header| !header.is_amendment)
            .collect();
        // Tombstones are included so that the removed ranges stay contiguous.
        let mut expired = Vec::new();
        for pair in versions.windows(2) {
            if !latest.header.is_removed(pair[0].version) && ages.has_min_age(pair[1]).await? {
                expired.push(pair[0].clone());
            }
        }
        Ok(expired)
    }

    /// Adds every snapshot that covers `namespace`. Returns false if a snapshot is being created.
    async fn refresh_snapshots(
        &self,
        namespace: &str,
        snapshots: &mut BTreeMap<String, Snapshot>,
    ) -> ObjectResult<bool> {
        if self.list_uploads(Some(SNAPSHOTS_NAMESPACE)).await?.iter().any(|upload| !upload.is_aborted()) {
            return Ok(false);
        }
        for info in self.list_snapshots(self.lab()).await? {
            if info.namespace.as_deref().is_none_or(|name| name == namespace)
                && let btree_map::Entry::Vacant(entry) = snapshots.entry(info.name.clone())
            {
                entry.insert(self.open_snapshot(self.lab(), &info.name).await?);
            }
        }
        Ok(true)
    }

    /// Removes `headers`, the versions of one key. Returns the numbers of values and bytes removed.
    async fn expire_versions(&self, headers: Vec<RecordHeader>) -> ObjectResult<(u64, u64)> {
        let chunk_bytes = self.purge_chunks_of(headers.iter()).await?;
        let runs = headers.chunk_by(|older, newer| older.version + 1 == newer.version);
        let versions = runs
            .map(|run| VersionRange { first: run[0].version, last: run[run.len() - 1].version })
            .collect();
        let byte_count = headers.iter().map(|header| u64::from(header.value_size)).sum();
        match self
            .write_record(&headers[0].key, Operation::Expire { versions, byte_count }, Condition::Always)
            .await
        {
            Ok(_) => {
                Ok((headers.iter().filter(|header| header.is_live).count() as u64, byte_count + chunk_bytes))
            }
            // The writer refuses versions that a concurrent pass or purge has already removed.
            Err(Error::InvalidArgument(_)) => Ok((0, chunk_bytes)),
            Err(error) => Err(error.into()),
        }
    }
}

/// Removes from each key's `candidates` the version that `snapshot` lists, and then the keys without any.
async fn remove_pinned_versions(
    snapshot: &Snapshot,
    candidates: &mut Vec<Vec<RecordHeader>>,
) -> ObjectResult<()> {
    for versions in candidates.iter_mut() {
        if let Some(pinned) = snapshot.list(KeyRange::point(versions[0].key.as_bytes())).try_next().await? {
            versions.retain(|header| header.version != pinned.header.version);
        }
    }
    candidates.retain(|versions| !versions.is_empty());
    Ok(())
}
