//! Frees the headers of removed versions.
//!
//! A trim is planned from the history first, and only then checked against snapshots and uploads. One that starts later
//! needs no link that was already replaced, and one that started earlier is visible as a marker.

use std::collections::HashMap;

use futures::{StreamExt, TryStreamExt, future};
use jesper_types::fault_injection::{Rule, is_enforced};
use jesper_types::{
    HistoryRange, Key, Operation, REQUEST_ID_RETENTION_US, RecordHeader, SNAPSHOTS_NAMESPACE, ShardId,
    Timestamp, TrimPoint,
};

use super::link_window::LinkWindow;
use crate::objects::Envelope;
use crate::objects::history_window::{MIN_WINDOW_VERSIONS, grow_window};
use crate::objects::planned_removal::PlannedRemoval;
use crate::{Client, Environment, Error, ObjectResult};

/// A trim adds a link, so it waits until it frees this many versions.
pub(super) const MIN_TRIMMED_VERSIONS: u64 = 4;
const MAX_KEYS_IN_FLIGHT: usize = 128;

/// What a trim can free of one key.
pub(crate) struct TrimPlan {
    key: Key,
    first_version: u64,
    latest_version: u64,
    /// The shard that has served the first links.
    source_shard: Option<ShardId>,
    /// The possible points, in ascending order.
    points: Vec<TrimPoint>,
    /// The versions below the last point that have a manifest.
    chunked_versions: Vec<RecordHeader>,
}

/// Returns whether `latest` lists enough of its oldest versions as removed.
pub(super) fn can_trim(latest: &RecordHeader) -> bool {
    latest.find_retained_version(1).saturating_sub(latest.get_first_version()) >= MIN_TRIMMED_VERSIONS
}

impl Client {
    /// Trims the keys of `namespace` whose latest headers are `headers`. Returns the number of versions trimmed.
    pub(super) async fn trim_keys(&self, namespace: &str, headers: Vec<RecordHeader>) -> ObjectResult<u64> {
        let reads =
            self.pace_items(headers.into_iter().filter(can_trim)).map(|latest| self.plan_trim(latest));
        let plans =
            reads.buffer_unordered(MAX_KEYS_IN_FLIGHT).try_filter(|plan| future::ready(plan.is_worthwhile()));
        self.apply_trims(namespace, plans.try_collect().await?).await
    }

    /// Applies `plan`, whose versions the tombstone `purge` has removed. Their chunks must be purged.
    pub(crate) async fn trim_purged_versions(
        &self,
        mut plan: TrimPlan,
        purge: &RecordHeader,
    ) -> ObjectResult<()> {
        (plan.first_version, plan.chunked_versions) = (purge.get_first_version(), Vec::new());
        if plan.is_worthwhile() && !purge.key.namespace().starts_with('_') {
            self.apply_trims(purge.key.namespace(), vec![plan]).await?;
        }
        Ok(())
    }

    /// Writers refuse a trim of later links, because they must recognize those requests' retries.
    pub(crate) fn get_max_trim_timestamp(&self) -> Timestamp {
        self.records().environment().get_wall_time().saturating_sub(REQUEST_ID_RETENTION_US)
    }

    async fn plan_trim(&self, latest: RecordHeader) -> ObjectResult<TrimPlan> {
        let (mut plan, max_timestamp) = (TrimPlan::new(&latest), self.get_max_trim_timestamp());
        let (mut min_version, mut version_count) = (plan.first_version, MIN_WINDOW_VERSIONS);
        let end_version = latest.find_retained_version(1);
        while min_version < end_version {
            let range =
                HistoryRange { min_version, max_version: end_version.min(min_version + version_count) };
            let history = self.read_history_window(&latest, range).await?;
            if history.is_stale || history.get_trimmed_before() != latest.get_trimmed_before() {
                return Ok(TrimPlan::new(&latest));
            }
            let links =
                Vec::from_iter(history.list_consecutive_links().iter().rev().map(|link| &link.header));
            plan.add_links(history.shard.id, &links, end_version, max_timestamp);
            match plan.points.last() {
                Some(point) if point.first_version >= range.max_version => min_version = point.first_version,
                _ => break,
            }
            version_count = grow_window(version_count);
        }
        Ok(plan)
    }

    async fn apply_trims(&self, namespace: &str, mut plans: Vec<TrimPlan>) -> ObjectResult<u64> {
        // A snapshot in progress needs the headers that were the latest at its start.
        if plans.is_empty() || !self.list_open_uploads(SNAPSHOTS_NAMESPACE).await?.is_empty() {
            return Ok(0);
        }
        let mut plans_by_key: HashMap<_, _> = plans.iter_mut().map(|plan| (plan.key.clone(), plan)).collect();
        for (key, request_id) in self.list_manifest_ids(namespace).await? {
            if let Some(plan) = plans_by_key.get_mut(&key).filter(|_| is_enforced(Rule::KeepManifestLinks)) {
                plan.points.retain(|point| point.timestamp < request_id.created_at);
            }
        }
        plans.retain(TrimPlan::is_worthwhile);
        let link_window = LinkWindow::new();
        let writes = self
            .pace_items(plans)
            .map(|plan| self.apply_trim(plan, &link_window))
            .buffer_unordered(MAX_KEYS_IN_FLIGHT);
        writes.try_fold(0, |total, version_count| future::ok(total + version_count)).await
    }

    async fn apply_trim(
        &self,
        TrimPlan { key, first_version, latest_version, source_shard, points, chunked_versions }: TrimPlan,
        link_window: &LinkWindow,
    ) -> ObjectResult<u64> {
        let Some((&point, source_shard)) = points.last().zip(source_shard) else { return Ok(0) };
        // Only these headers lead to the chunks that an interrupted removal has left.
        if is_enforced(Rule::PurgeChunksBeforeTrim) {
            self.finish_expiry(&key, &chunked_versions).await?;
        }
        let _permit = link_window.acquire_permit(1, latest_version.saturating_sub(point.first_version)).await;
        match PlannedRemoval::new(self, &key, &source_shard).amend_key(Operation::Trim(point)).await {
            Ok(saved) => Ok(saved.map_or(0, |_| point.first_version - first_version)),
            // A concurrent trim came first, or this one's header takes more quota than it frees.
            Err(Error::InvalidArgument(_) | Error::QuotaExceeded(_)) => Ok(0),
            Err(error) => Err(error.into()),
        }
    }
}

impl TrimPlan {
    fn new(latest: &RecordHeader) -> Self {
        Self {
            first_version: latest.get_first_version(),
            latest_version: latest.version,
            ..Self::for_purge(&latest.key)
        }
    }

    pub fn for_purge(key: &Key) -> Self {
        Self {
            key: key.clone(),
            first_version: 1,
            latest_version: 0,
            source_shard: None,
            points: Vec::new(),
            chunked_versions: Vec::new(),
        }
    }

    /// Adds a point after each version in the consecutive `links`, oldest first, that is below `end_version` and
    /// not later than `max_timestamp`.
    pub fn add_links(
        &mut self,
        source_shard: ShardId,
        links: &[&RecordHeader],
        end_version: u64,
        max_timestamp: Timestamp,
    ) {
        self.source_shard.get_or_insert(source_shard);
        let versions = Vec::from_iter(links.chunk_by(|older, newer| older.version == newer.version));
        // The newest version can have further amendments.
        for links in &versions[..versions.len().saturating_sub(1)] {
            let point = TrimPoint::from_last_link(links[links.len() - 1]);
            if point.timestamp > max_timestamp || point.first_version > end_version {
                break;
            }
            self.points.push(point);
            self.chunked_versions.extend(Envelope::from_header(links[0]).upload_id.map(|_| links[0].clone()));
        }
    }

    fn is_worthwhile(&self) -> bool {
        self.points
            .last()
            .is_some_and(|point| point.first_version >= self.first_version + MIN_TRIMMED_VERSIONS)
    }
}
