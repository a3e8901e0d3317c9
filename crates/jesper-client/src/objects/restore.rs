//! Undoes writes by saving an earlier version again. That adds a version, so a restoration can be undone too.

use std::{io, sync::Arc, time::SystemTime};

use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use jesper_types::fault_injection::{Rule, is_enforced};
use jesper_types::{HistoryRange, Key, KeyRange, RecordHeader, wire::Condition};
use tokio::sync::Semaphore;
use tokio_util::task::AbortOnDropHandle;

use super::restore_time::RestoreTime;
use super::write::require_writable;
use super::{
    CHUNK_BYTES, Client, MAX_CHUNKS_IN_FLIGHT, MissingState, ObjectError, ObjectInfo, ObjectResult,
    PutOptions, Saved, Version, VersionState, Visibility,
};
use crate::{Consistency, ReadOptions};

const MAX_RESTORATIONS_IN_FLIGHT: usize = 256;
/// What the copy of a large value holds in memory, for its download and its upload.
const MAX_COPY_BYTES: usize = 2 * MAX_CHUNKS_IN_FLIGHT * CHUNK_BYTES;
/// The limit for all concurrent copies of one range.
const MAX_BUFFERED_BYTES: usize = 2 * MAX_COPY_BYTES;
/// Each read of a history covers this many times as many versions as the one before it.
const HISTORY_GROWTH_FACTOR: u64 = 8;

/// Selects the version that a restoration saves again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum RestoreTarget {
    /// The state before the last put or delete. A put that followed a delete is undone by a delete.
    #[default]
    Previous,
    /// The last value of a deleted key. A live key stays unchanged.
    Undeleted,
    Version(u64),
    /// The last version that was saved before this time, whatever its author's clock showed. A key with a version
    /// too close to the time fails with [`ObjectError::AmbiguousDate`].
    Before(SystemTime),
    /// As [`Self::Before`], for a time that is derived from this client's clock, such as now minus an age.
    BeforeLocalTime(SystemTime),
    /// The last version whose [`ObjectInfo::get_modified_time`] is before this time. Clients' clocks give those dates.
    DatedBefore(SystemTime),
}

#[derive(Clone, Copy, Debug, Default)]
pub struct RestoreOptions {
    pub target: RestoreTarget,
    /// Deletes a key that had no value at the time that `target` names.
    pub deletes_newer_keys: bool,
    /// Reports the outcome without writing.
    pub is_dry_run: bool,
}

#[derive(Clone, Debug)]
pub struct Restoration {
    pub key: Key,
    pub outcome: RestoreOutcome,
    /// `None` if nothing was written.
    pub saved: Option<Saved>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RestoreOutcome {
    /// The newest version now has the value and metadata of `version`.
    Restored { version: u64 },
    /// The key had no value at the target, and now has a tombstone.
    Deleted,
    /// The key is already in the target's state.
    Unchanged,
    /// The target selects no value, so the key keeps its state.
    NoValue,
    /// The owner has removed the value of `version`, so the key keeps its state.
    Purged { version: u64 },
    /// The target is or can be among the trimmed versions up to `version`, so the key keeps its state.
    Trimmed { version: u64 },
}

/// The result of the search for the version that a target selects.
enum Search {
    Found(Box<Version>),
    NotFound,
    /// No later version than this trimmed one is selected.
    Trimmed(u64),
}

/// What the restorations of one call share.
struct RestoreContext {
    buffer_permits: Semaphore,
    /// Present if the target is a time.
    time: Option<RestoreTime>,
}

impl Client {
    /// Saves an earlier version of `key` as the newest. It fails with [`ObjectError::Missing`] if the target has no
    /// retained value, and with a conflict if `key` is written concurrently.
    pub async fn restore(&self, key: &Key, options: RestoreOptions) -> ObjectResult<Restoration> {
        let create_error = |state, version| ObjectError::from_missing_state(key.clone(), state, version);
        let latest =
            self.get_header(self.lab(), key).await?.ok_or_else(|| create_error(MissingState::Absent, 0))?;
        let restoration = self.restore_header(latest, options, &self.create_restore_context(options)).await?;
        match restoration.outcome {
            RestoreOutcome::NoValue => Err(ObjectError::NoEarlierValue(key.clone())),
            RestoreOutcome::Purged { version } => Err(create_error(MissingState::Purged, version)),
            RestoreOutcome::Trimmed { version } => Err(create_error(MissingState::Trimmed, version)),
            _ => Ok(restoration),
        }
    }

    /// Restores every key and tombstone of `range`, and yields their outcomes in key order. A key that is written
    /// after its listing keeps that write and yields a conflict. The stream continues after an error of one key.
    pub fn restore_range(
        &self,
        range: KeyRange,
        options: RestoreOptions,
    ) -> BoxStream<'static, ObjectResult<Restoration>> {
        let (client, context) = (self.clone(), Arc::new(self.create_restore_context(options)));
        let spawn_restoration = move |latest| {
            let (client, context) = (client.clone(), context.clone());
            let task = tokio::spawn(async move { client.restore_header(latest, options, &context).await });
            let task = AbortOnDropHandle::new(task);
            async move { task.await.map_err(io::Error::from)? }
        };
        let headers = self.list_headers(self.lab(), range, u64::MAX, true);
        headers.map_ok(spawn_restoration).try_buffered(MAX_RESTORATIONS_IN_FLIGHT).boxed()
    }

    fn create_restore_context(&self, options: RestoreOptions) -> RestoreContext {
        let time = RestoreTime::from_target(&self.records, options.target);
        RestoreContext { buffer_permits: Semaphore::new(MAX_BUFFERED_BYTES), time }
    }

    async fn restore_header(
        &self,
        latest: RecordHeader,
        RestoreOptions { target, deletes_newer_keys, is_dry_run }: RestoreOptions,
        RestoreContext { buffer_permits, time }: &RestoreContext,
    ) -> ObjectResult<Restoration> {
        require_writable(&latest.key)?;
        let (key, condition) = (latest.key.clone(), Condition::Version(latest.version));
        let latest = self.describe_header(self.lab(), latest);
        let source = match self.find_target_version(&latest, target, time.as_ref()).await? {
            Search::Found(version) => Some(*version),
            Search::Trimmed(version) if is_enforced(Rule::RefuseTrimmedRestoration) => {
                return Ok(Restoration { key, outcome: RestoreOutcome::Trimmed { version }, saved: None });
            }
            Search::NotFound | Search::Trimmed(_) => None,
        };
        let may_delete = match target {
            RestoreTarget::Previous => source.is_some(),
            _ => time.is_some() && deletes_newer_keys,
        };
        let source = source.filter(|source| source.info.header.is_live);
        let mut saved = None;
        let outcome = match source {
            Some(Version { info, .. }) if has_same_contents(&info.header, &latest.header) => {
                RestoreOutcome::Unchanged
            }
            Some(Version { info, state: VersionState::Live, .. }) => {
                let version = info.header.version;
                if !is_dry_run {
                    let _permits =
                        buffer_permits.acquire_many(info.size.min(MAX_COPY_BYTES as u64) as u32).await;
                    saved = match Box::pin(self.copy_version(info, condition)).await {
                        // Retention or a purge has removed the value since the history was read.
                        Err(ObjectError::Missing { .. } | ObjectError::VersionRemoved { .. }) => {
                            return Ok(Restoration {
                                key,
                                outcome: RestoreOutcome::Purged { version },
                                saved,
                            });
                        }
                        result => Some(result?),
                    };
                }
                RestoreOutcome::Restored { version }
            }
            Some(Version { info, .. }) => RestoreOutcome::Purged { version: info.header.version },
            None if time.is_some() && !latest.header.is_live => RestoreOutcome::Unchanged,
            None if may_delete => {
                if !is_dry_run {
                    saved = Some(Box::pin(self.delete_if(&key, condition)).await?);
                }
                RestoreOutcome::Deleted
            }
            None => RestoreOutcome::NoValue,
        };
        Ok(Restoration { key, outcome, saved })
    }

    /// Returns the newest version up to `latest` that `target` selects.
    async fn find_target_version(
        &self,
        latest: &ObjectInfo,
        target: RestoreTarget,
        time: Option<&RestoreTime>,
    ) -> ObjectResult<Search> {
        let latest_version = latest.header.version;
        let is_selected = async |header: &RecordHeader| match (target, time) {
            _ if header.version > latest_version => Ok(false),
            // An amendment has the request id of its expiry.
            (_, Some(_)) if header.is_amendment => Ok(false),
            (_, Some(time)) => time.is_after(header).await,
            (RestoreTarget::Version(version), _) => Ok(header.version == version),
            // A repeated delete changes nothing, so it is undone together with the first one.
            (RestoreTarget::Previous, _) => {
                Ok(header.version < latest_version && (header.is_live || latest.header.is_live))
            }
            _ => Ok(header.is_live),
        };
        if is_selected(&latest.header).await? {
            let state = VersionState::from_headers(&latest.header, &latest.header);
            let trimmed_before = latest.header.get_trimmed_before();
            return Ok(Search::Found(Box::new(Version { info: latest.clone(), state, trimmed_before })));
        }
        let mut max_version = match target {
            RestoreTarget::Version(version) => version.clamp(1, latest_version),
            _ => latest_version,
        };
        let options =
            ReadOptions { consistency: Consistency::Saved, headers_only: true, include_deleted: true };
        let mut version_count = HISTORY_GROWTH_FACTOR;
        loop {
            let min_version = max_version.saturating_sub(version_count).max(1);
            let range = HistoryRange { min_version, max_version };
            let read = self.records.get_versions(self.lab(), latest.key(), range, options);
            let history = Box::pin(read).await?;
            let first_version = history.get_trimmed_before().unwrap_or(1);
            for version in self.describe_history(history) {
                if is_selected(&version.info.header).await? {
                    return Ok(Search::Found(Box::new(version)));
                }
            }
            match target {
                RestoreTarget::Version(version) if (1..first_version).contains(&version) => {
                    return Ok(Search::Trimmed(version));
                }
                RestoreTarget::Version(_) => return Ok(Search::NotFound),
                _ if min_version > first_version => {}
                _ if first_version > 1 => return Ok(Search::Trimmed(first_version - 1)),
                _ => return Ok(Search::NotFound),
            }
            max_version = min_version - 1;
            version_count = version_count.saturating_mul(HISTORY_GROWTH_FACTOR);
        }
    }

    /// The copy shares no chunk and no data key with `source`, whose key a revoked user may hold.
    async fn copy_version(&self, source: ObjectInfo, condition: Condition) -> ObjectResult<Saved> {
        let object = self.open_object(source).await?;
        let visibility = if object.info.is_private() { Visibility::Private } else { Visibility::Shared };
        let options =
            PutOptions { condition, metadata: object.info.metadata.clone(), visibility: Some(visibility) };
        if object.info.upload_id.is_none() {
            return self.put_with(object.info.key(), object.read_all().await?, options).await;
        }
        object.stage_copy(object.info.key(), &options).await?.commit(options).await
    }
}

fn has_same_contents(first: &RecordHeader, second: &RecordHeader) -> bool {
    (first.is_live, first.value_hash, &first.metadata)
        == (second.is_live, second.value_hash, &second.metadata)
}
