//! Expires the old versions of a namespace, except those that a snapshot lists.
//!
//! Each batch reads its candidates first and the snapshots afterwards. A snapshot that starts later cannot
//! list a version that was already replaced, and one that started earlier is visible as a marker or record.
//!
//! An expiry precedes the removal of its chunks. Each pass ends with those that an interrupted one has left.
//! Each batch ends with a trim of the versions that are removed.

use std::collections::{BTreeMap, HashSet, btree_map};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, future};
use jesper_types::fault_injection::{Rule, is_enforced};
use jesper_types::{
    HistoryRange, Key, KeyRange, MAX_REMOVED_RANGES, Operation, RecordHeader, SNAPSHOTS_NAMESPACE, ShardId,
    VersionRange,
};
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use super::RetentionReport;
use super::link_window::LinkWindow;
use super::trimming::{MIN_TRIMMED_VERSIONS, can_trim};
use crate::objects::history_window::{MIN_WINDOW_VERSIONS, grow_window};
use crate::objects::planned_removal::PlannedRemoval;
use crate::{AgeVerifier, Client, Environment, Error, Namespace, ObjectError, ObjectResult, Snapshot};

const BATCH_KEY_COUNT: usize = 1024;
const MAX_READS_IN_FLIGHT: usize = 256;
/// Bounds what a pass can still remove once its period is extended.
const MAX_EXPIRIES_IN_FLIGHT: usize = 128;
/// Checking this many links takes a member about 5 ms.
const MAX_VERSIONS_PER_EXPIRY: usize = 4096;
/// The removals that start within this time share one read of the period.
const PERIOD_READ_DELAY_US: u64 = 1000;
/// A shard's size reaches every node within this time.
const USAGE_PROPAGATION_US: u64 = 5_000_000;

/// The retained values of one key that a pass is going to remove.
struct Candidates {
    latest: RecordHeader,
    versions: Vec<RecordHeader>,
    /// The shard that has served the first of `versions`.
    source_shard: ShardId,
}

/// The removals of one pass. Each reads the period again, because the owner can extend it at any time.
struct Remover<'a> {
    client: &'a Client,
    namespace: &'a str,
    retention: Duration,
    is_extended: AtomicBool,
    /// The read of the period that further removals can join, because it has not started. It holds whether that succeeded.
    next_period_read: Mutex<Arc<OnceCell<bool>>>,
    link_window: LinkWindow,
    /// The first refusal of an expiry for the lab's quota.
    quota_error: OnceLock<Error>,
}

impl Client {
    /// Removes the versions in one of this lab's namespaces that are past its retention period. If a snapshot has
    /// lost data, it spares the keys that the lost part can list, and fails after removing the other versions.
    pub async fn apply_retention(&self, namespace: &Namespace) -> ObjectResult<RetentionReport> {
        let (mut report, environment) = (RetentionReport::default(), self.records().environment());
        loop {
            let previous_bytes = report.byte_count;
            match Box::pin(self.run_retention_pass(namespace, &mut report)).await {
                // The removed bytes can make room for the expiries that the quota has refused.
                Err(ObjectError::Record(Error::QuotaExceeded(_))) if report.byte_count > previous_bytes => {
                    report.deferred_count = 0;
                    environment.sleep_until(environment.get_time() + USAGE_PROPAGATION_US).await;
                }
                result => return result.map(|()| report),
            }
        }
    }

    /// Adds to `report` also if it fails. An expiry that the quota refuses fails it only after all other keys.
    async fn run_retention_pass(
        &self,
        namespace: &Namespace,
        report: &mut RetentionReport,
    ) -> ObjectResult<()> {
        let Some(retention) = namespace.retention else { return Ok(()) };
        let ages = AgeVerifier::new(self.records(), retention);
        let remover = Remover {
            client: self,
            namespace: &namespace.name,
            retention,
            is_extended: AtomicBool::new(false),
            next_period_read: Mutex::default(),
            link_window: LinkWindow::new(),
            quota_error: OnceLock::new(),
        };
        let has_earlier_removal = AtomicBool::new(false);
        let mut batches = self
            .list_headers(self.lab(), Key::get_namespace_range(&namespace.name), u64::MAX, true)
            .inspect_ok(|header| {
                has_earlier_removal.fetch_or(!header.removed.is_empty(), Ordering::Relaxed);
            })
            .try_filter(|header| future::ready(has_old_versions(header) || can_trim(header)))
            .try_chunks(BATCH_KEY_COUNT);
        let (mut snapshots, mut snapshot_error) = (BTreeMap::new(), None);
        let (mut read_error, mut trim_error) = (None, None);
        while read_error.is_none()
            && let Some(batch) = batches.try_next().await.map_err(|error| error.1)?
        {
            let (batch, mut trimmable): (Vec<_>, Vec<_>) = batch.into_iter().partition(has_old_versions);
            let reads = self.pace_items(batch).map(|latest| self.list_expired_versions(latest, &ages));
            // The keys before a failed read are still processed, so the next pass has less to read.
            let mut candidates = Vec::new();
            let add_candidates = |key| {
                candidates.push(key);
                future::ok(())
            };
            read_error = reads.buffered(MAX_READS_IN_FLIGHT).try_for_each(add_candidates).await.err();
            trimmable.extend(candidates.iter().map(|key| key.latest.clone()));
            candidates.retain(|key| !key.versions.is_empty());
            if !candidates.is_empty() && !self.refresh_snapshots(&namespace.name, &mut snapshots).await? {
                report.is_suspended = true;
                return Ok(());
            }
            for snapshot in snapshots.values() {
                if let Some(error) = remove_pinned_versions(snapshot, &mut candidates).await?
                    && !self.is_snapshot_deleted(&snapshot.info().name).await?
                {
                    snapshot_error = Some(error);
                }
            }
            for key in &mut candidates {
                report.deferred_count += key.limit_range_count();
            }
            candidates.retain(|key| !key.versions.is_empty());
            let expiring_keys = HashSet::<_>::from_iter(candidates.iter().map(|key| &key.latest.key));
            trimmable.retain(|latest| !expiring_keys.contains(&latest.key));
            let has_failed = AtomicBool::new(false);
            let writes = self
                .pace_items(candidates)
                .take_while(|_| future::ready(!has_failed.load(Ordering::Relaxed)))
                .map(|key| remover.expire_versions(key))
                .buffer_unordered(MAX_EXPIRIES_IN_FLIGHT);
            let mut writes = std::pin::pin!(writes);
            // After a failure, the removals in flight finish, because their versions can already be expired.
            let mut first_error = None;
            while let Some(result) = writes.next().await {
                match result {
                    Ok((latest, version_count, byte_count)) => {
                        trimmable.push(latest);
                        report.version_count += version_count;
                        report.byte_count += byte_count;
                    }
                    Err(error) => {
                        has_failed.store(true, Ordering::Relaxed);
                        first_error.get_or_insert(error);
                    }
                }
            }
            first_error.map_or(Ok(()), Err)?;
            // A trim needs further shards, whose unavailability must not stop the expiries of later keys.
            match Box::pin(self.trim_keys(&namespace.name, trimmable)).await {
                Ok(version_count) => report.trimmed_count += version_count,
                Err(error) => trim_error = Some(error),
            }
            if remover.is_extended.load(Ordering::Relaxed) {
                break;
            }
        }
        read_error.map_or(Ok(()), Err)?;
        if has_earlier_removal.load(Ordering::Relaxed) {
            // It lists the chunks of every namespace, whose unavailability must not fail this one's retention.
            match Box::pin(self.finish_purges_in(|name| name == namespace.name)).await {
                Ok(byte_count) => report.byte_count += byte_count,
                Err(error) => tracing::debug!(%error, "cannot remove the chunks of expired versions"),
            }
        }
        remover
            .quota_error
            .into_inner()
            .map(ObjectError::from)
            .or(snapshot_error)
            .or(trim_error)
            .map_or(Ok(()), Err)
    }

    /// Returns the retained values of the key of `latest` whose successors have the minimum age, oldest first.
    async fn list_expired_versions(
        &self,
        latest: RecordHeader,
        ages: &AgeVerifier<'_>,
    ) -> ObjectResult<Candidates> {
        let (end_version, mut candidates) =
            (latest.version, Candidates { latest, versions: Vec::new(), source_shard: ShardId::default() });
        let (mut min_version, mut version_count) =
            (candidates.latest.find_retained_version(1), MIN_WINDOW_VERSIONS);
        while min_version < end_version {
            let range = HistoryRange { min_version, max_version: min_version.saturating_add(version_count) };
            let history = self.read_history_window(&candidates.latest, range).await?;
            let Some(latest) = history.get_latest().filter(|_| !history.is_stale) else { break };
            candidates.latest = latest.header.clone();
            if candidates.versions.is_empty() {
                candidates.source_shard = history.shard.id;
            }
            let headers = history.list_consecutive_links().iter().rev().map(|link| &link.header);
            let versions = Vec::from_iter(headers.filter(|header| !header.is_amendment));
            // Tombstones are included so that the removed ranges stay contiguous.
            for pair in versions.windows(2).filter(|pair| !latest.header.is_removed(pair[0].version)) {
                if !ages.has_min_age(pair[1]).await? {
                    return Ok(candidates);
                }
                candidates.versions.push(pair[0].clone());
            }
            let Some(newest) = versions.last().filter(|newest| newest.version > min_version) else { break };
            min_version = latest.header.find_retained_version(newest.version);
            version_count =
                if min_version == newest.version { grow_window(version_count) } else { MIN_WINDOW_VERSIONS };
        }
        Ok(candidates)
    }

    /// Adds every snapshot that covers `namespace`. Returns false if a snapshot is being created.
    async fn refresh_snapshots(
        &self,
        namespace: &str,
        snapshots: &mut BTreeMap<String, Snapshot>,
    ) -> ObjectResult<bool> {
        if !self.list_open_uploads(SNAPSHOTS_NAMESPACE).await?.is_empty() {
            return Ok(false);
        }
        for info in self.list_snapshots(self.lab()).await? {
            if info.namespace.as_deref().is_none_or(|name| name == namespace)
                && let btree_map::Entry::Vacant(entry) = snapshots.entry(info.name.clone())
            {
                match self.open_snapshot(self.lab(), &info.name).await {
                    Ok(snapshot) => drop(entry.insert(snapshot)),
                    Err(_) if self.is_snapshot_deleted(&info.name).await? => {}
                    Err(error) => return Err(convert_snapshot_error(error, &info.name)),
                }
            }
        }
        Ok(true)
    }

    /// A deletion during a pass removes the snapshot's chunks, which is no loss.
    async fn is_snapshot_deleted(&self, name: &str) -> ObjectResult<bool> {
        let header = self.get_header(self.lab(), &Key::new(SNAPSHOTS_NAMESPACE, name)?).await?;
        Ok(header.is_some_and(|header| header.is_purge()))
    }
}

impl Remover<'_> {
    /// Returns the key's latest known header, and the numbers of values and bytes removed.
    async fn expire_versions(&self, candidates: Candidates) -> ObjectResult<(RecordHeader, u64, u64)> {
        let (mut latest, mut expired_headers) = (candidates.latest, Vec::new());
        // The shard's later commits wait while its members read the expired links.
        for batch in candidates.versions.chunks(MAX_VERSIONS_PER_EXPIRY) {
            let mut headers = batch.to_vec();
            headers.sort_by_key(|header| header.version);
            if !self.confirm_period().await? {
                break;
            }
            let later_count = latest.version.saturating_sub(headers[headers.len() - 1].version);
            let _permit = self.link_window.acquire_permit(headers.len(), later_count).await;
            let Some(amendment) = self.write_expiry(&latest.key, &candidates.source_shard, &headers).await?
            else {
                break;
            };
            latest = amendment;
            expired_headers.extend(headers);
        }
        let chunk_bytes = self.client.finish_expiry(&latest.key, &expired_headers).await?;
        let value_count = expired_headers.iter().filter(|header| header.is_live).count() as u64;
        Ok((latest, value_count, sum_value_sizes(&expired_headers) + chunk_bytes))
    }

    /// Returns the amendment, unless the writer has refused to expire the sorted `headers`, or a possible loss has
    /// followed their read from `source_shard`.
    async fn write_expiry(
        &self,
        key: &Key,
        source_shard: &ShardId,
        headers: &[RecordHeader],
    ) -> ObjectResult<Option<RecordHeader>> {
        let versions = split_into_runs(headers).map(get_version_range).collect();
        let operation = Operation::Expire { versions, byte_count: sum_value_sizes(headers) };
        match PlannedRemoval::new(self.client, key, source_shard).amend_key(operation).await {
            Ok(saved) => Ok(saved.map(|saved| saved.into_inner().header)),
            // The writer refuses versions that a concurrent pass or purge has already removed.
            Err(Error::InvalidArgument(_)) => Ok(None),
            Err(error @ Error::QuotaExceeded(_)) => {
                self.quota_error.get_or_init(|| error);
                Ok(None)
            }
            Err(error) => Err(error.into()),
        }
    }

    /// Returns whether a read that started after this call shows no extension. One of a failed read's callers gets its error.
    async fn confirm_period(&self) -> ObjectResult<bool> {
        if self.is_extended.load(Ordering::Relaxed) {
            return Ok(false);
        }
        let (read, mut result) = (self.next_period_read.lock().clone(), Ok(()));
        let own_read = async {
            result = self.read_period().await;
            result.is_ok()
        };
        let has_succeeded = *read.get_or_init(|| own_read).await;
        result.map(|()| has_succeeded && !self.is_extended.load(Ordering::Relaxed))
    }

    async fn read_period(&self) -> ObjectResult<()> {
        let environment = self.client.records().environment();
        environment.sleep_until(environment.get_time() + PERIOD_READ_DELAY_US).await;
        if is_enforced(Rule::RereadRetention) {
            *self.next_period_read.lock() = Arc::default();
        }
        let current = self.client.read_retention(self.namespace).await?;
        self.is_extended.fetch_or(current.is_none_or(|period| period > self.retention), Ordering::Relaxed);
        Ok(())
    }
}

impl Candidates {
    /// Drops the versions that would take the key's header past [`MAX_REMOVED_RANGES`], for which the writer
    /// refuses the whole expiry, and puts those that take no further range first. Returns the number of values dropped.
    fn limit_range_count(&mut self) -> u64 {
        let removed = &self.latest.removed;
        let count_adjacent_ranges = |run: &[RecordHeader]| {
            let VersionRange { first, last } = get_version_range(run);
            removed.iter().filter(|range| range.last + 1 == first || range.first == last + 1).count()
        };
        let mut runs =
            Vec::from_iter(split_into_runs(&self.versions).map(|run| (count_adjacent_ranges(run), run)));
        // A run next to a removed range takes no further range, and one between two of them frees one.
        runs.sort_by_key(|&(adjacent_count, run)| std::cmp::Reverse((adjacent_count, run.len())));
        let (mut range_count, mut dropped_count, mut selected) = (removed.len(), 0, Vec::new());
        for (adjacent_count, run) in runs {
            if range_count + 1 - adjacent_count <= MAX_REMOVED_RANGES {
                range_count = range_count + 1 - adjacent_count;
                selected.extend_from_slice(run);
            } else {
                dropped_count += run.iter().filter(|header| header.is_live).count() as u64;
            }
        }
        self.versions = selected;
        dropped_count
    }
}

/// Returns whether an expiry can free a value of the key of `latest`, or let a trim free its tombstones and empty values.
fn has_old_versions(latest: &RecordHeader) -> bool {
    let removed_count: u64 = latest.removed.iter().map(|range| range.last + 1 - range.first).sum();
    latest.retained_bytes > latest.value_size.into()
        || latest.version.saturating_sub(removed_count) > MIN_TRIMMED_VERSIONS
}

fn sum_value_sizes(headers: &[RecordHeader]) -> u64 {
    headers.iter().map(|header| u64::from(header.value_size)).sum()
}

fn split_into_runs(headers: &[RecordHeader]) -> impl Iterator<Item = &[RecordHeader]> {
    headers.chunk_by(|older, newer| older.version + 1 == newer.version)
}

fn get_version_range(run: &[RecordHeader]) -> VersionRange {
    VersionRange { first: run[0].version, last: run[run.len() - 1].version }
}

/// Removes from each key's `candidates` the version that `snapshot` lists, and then the keys without any.
/// A key whose part of `snapshot` is lost loses all its candidates, and the error of that part is returned.
async fn remove_pinned_versions(
    snapshot: &Snapshot,
    candidates: &mut Vec<Candidates>,
) -> ObjectResult<Option<ObjectError>> {
    let mut loss = None;
    for Candidates { latest, versions, .. } in candidates.iter_mut() {
        match snapshot.list(KeyRange::point(latest.key.as_bytes())).try_next().await {
            Ok(Some(pinned)) => versions.retain(|header| header.version != pinned.header.version),
            Ok(None) => {}
            Err(error) if is_data_lost(&error) => {
                versions.clear();
                loss = Some(convert_snapshot_error(error, &snapshot.info().name));
            }
            Err(error) => return Err(error),
        }
    }
    candidates.retain(|key| !key.versions.is_empty());
    Ok(loss)
}

fn is_data_lost(error: &ObjectError) -> bool {
    matches!(
        error,
        ObjectError::Malformed { .. }
            | ObjectError::Missing { .. }
            | ObjectError::VersionRemoved { .. }
            | ObjectError::SnapshotDeleted(_)
    )
}

fn convert_snapshot_error(error: ObjectError, name: &str) -> ObjectError {
    if is_data_lost(&error) { ObjectError::DamagedSnapshot(name.into()) } else { error }
}

#[cfg(test)]
mod tests {
    use jesper_types::Mutation;

    use super::*;

    #[test]
    fn an_expiry_is_limited_to_the_ranges_that_its_header_can_hold() {
        let create_mutation = |operation| Mutation {
            key: Key::new("raw", "a").unwrap(),
            operation,
            author: jesper_types::SecretKey::generate().public_key(),
            request_id: Default::default(),
        };
        let put = create_mutation(Operation::Put { value: "v".into(), metadata: Vec::new() });
        let first = put.derive_header(None, Default::default(), 0).unwrap();
        let create_header = |version| RecordHeader { version, ..first.clone() };
        let odd_versions = (0..MAX_REMOVED_RANGES as u64).map(|index| 2 * index + 1);
        let removed = odd_versions.map(|version| VersionRange { first: version, last: version }).collect();
        let latest = RecordHeader { removed, retained_bytes: 5000, ..create_header(6000) };
        // Version 2 joins two ranges, which makes room for the longer of the two separate runs.
        let mut candidates = Candidates {
            latest,
            versions: [2, 2048, 3000, 4000, 4001].map(create_header).into(),
            source_shard: ShardId::default(),
        };
        assert_eq!(candidates.limit_range_count(), 1);
        let Candidates { latest, mut versions, .. } = candidates;
        versions.sort_by_key(|header| header.version);
        assert_eq!(Vec::from_iter(versions.iter().map(|header| header.version)), [2, 2048, 4000, 4001]);
        let versions = split_into_runs(&versions).map(get_version_range).collect();
        let expiry = create_mutation(Operation::Expire { versions, byte_count: 4 });
        let amended =
            expiry.derive_header(Some((&latest, Default::default())), Default::default(), 0).unwrap();
        assert_eq!(amended.removed.len(), MAX_REMOVED_RANGES);
    }
}
