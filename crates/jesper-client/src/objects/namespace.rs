//! Namespace settings: one record per namespace in the owner's `_namespaces`.
//!
//! No write spans that record and the namespace's keys, so a put can overlap a deletion. A namespace therefore
//! exists while it has a live key, whatever its record says.
//!
//! A loss can revert a retention period or remove a snapshot, both of which protect versions in other shards. The
//! metadata of a record with a period therefore identifies the losses that were accepted when that period was set.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, SystemTime};

use futures::future::Either;
use futures::{StreamExt, TryStreamExt, future, stream};
pub use jesper_types::Visibility;
use jesper_types::wire::{Condition, Record};
use jesper_types::{
    Key, KeyRange, LabId, NAMESPACES_NAMESPACE, NamespaceSettings as Settings, Operation,
    SNAPSHOTS_NAMESPACE, Timestamp, encode, hash_object,
};
use tokio::sync::OnceCell;

use super::{Client, ObjectError, ObjectResult};
use crate::{Consistency, Environment, Error, ProvedPage, ReadOptions, Verified};

/// How long a client relies on the existence of a namespace.
const EXISTENCE_CACHE_US: u64 = 5_000_000;
/// Writes continue after this time if the settings of their known namespace are unavailable. A call within this
/// time before the expiry starts the check in the background, so the writes of a busy client never wait for it.
const EXISTENCE_CHECK_TIMEOUT_US: u64 = 1_000_000;
const MAX_READS_IN_FLIGHT: usize = 32;
/// Distinguishes the record that removes a deleted namespace's period from the record of its deletion.
const UNLIMITED_RETENTION_METADATA: &[u8] = b"forever";

/// No write changes a visibility, but its namespace can be deleted, or be lost and created again.
pub(super) struct CachedVisibility {
    visibility: Visibility,
    expires_at: Timestamp,
    /// Shares one check among the calls that find this entry expired.
    is_deleted: OnceCell<bool>,
    has_background_check: AtomicBool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Namespace {
    pub name: String,
    pub visibility: Visibility,
    /// How long a version is kept after it is replaced or deleted; `None` keeps every version.
    pub retention: Option<Duration>,
    pub created_at: SystemTime,
}

impl Client {
    /// Creates a namespace in this client's lab. Succeeds without a change if it exists with `visibility`.
    pub async fn create_namespace(&self, name: &str, visibility: Visibility) -> ObjectResult<Namespace> {
        self.create_settings(name, visibility, None).await
    }

    /// Creates a namespace and its `retention` period in one write; see [`Self::set_retention`]. An existing
    /// namespace never changes, and is a conflict if its `visibility` or `retention` differs.
    pub async fn create_namespace_with_retention(
        &self,
        name: &str,
        visibility: Visibility,
        retention: Option<Duration>,
    ) -> ObjectResult<Namespace> {
        let retention_seconds = retention.map(round_up_to_seconds);
        let namespace = self.create_settings(name, visibility, retention_seconds).await?;
        if namespace.retention != retention_seconds.map(Duration::from_secs) {
            return Err(ObjectError::RetentionConflict(name.into()));
        }
        Ok(namespace)
    }

    async fn create_settings(
        &self,
        name: &str,
        visibility: Visibility,
        retention_seconds: Option<u64>,
    ) -> ObjectResult<Namespace> {
        Key::new(name, "")?;
        if is_reserved(name) {
            return Err(create_reserved_error(name));
        }
        self.update_settings(name, |current| match current {
            Some(current) if current.visibility != visibility => {
                Err(ObjectError::VisibilityConflict { name: name.into(), visibility: current.visibility })
            }
            Some(current) if !current.is_deleted => Ok(current),
            _ => Ok(Settings {
                retention_seconds,
                ..Settings::new(visibility, self.records.environment().get_wall_time())
            }),
        })
        .await
    }

    /// Sets how long replaced and deleted versions are kept, rounded up to seconds. `None` keeps them all.
    /// Any other `retention` requires the purge permission. It also changes the period of a namespace that was
    /// deleted with one, which stays deleted.
    pub async fn set_retention(&self, name: &str, retention: Option<Duration>) -> ObjectResult<Namespace> {
        let retention_seconds = retention.map(round_up_to_seconds);
        self.write_settings(name, true, |current| {
            let current = current.ok_or_else(|| ObjectError::NamespaceNotFound(name.into()))?;
            Ok(Settings { retention_seconds, ..current })
        })
        .await
    }

    /// Deletes a namespace that has no live key. Its retention period still applies to its old versions.
    pub async fn delete_namespace(&self, name: &str) -> ObjectResult<()> {
        self.require_no_live_key(name).await?;
        // A record with a period needs the purge permission, so the period stays in the previous version only.
        self.update_settings(name, |current| {
            Ok(Settings { is_deleted: true, retention_seconds: None, ..require_existing(name, current)? })
        })
        .await?;
        self.visibilities.write().remove(name);
        let result = self.require_no_live_key(name).await;
        if matches!(result, Err(ObjectError::NamespaceNotEmpty(_))) {
            // If this fails, the namespace exists until its last key is deleted.
            let _ = self.update_settings(name, |current| require_existing(name, current)).await;
        }
        result
    }

    pub async fn get_namespace(&self, owner: LabId, name: &str) -> ObjectResult<Namespace> {
        let page = self.read_settings_page(owner, name).await?;
        let settings = self.find_settings(&page).await?;
        Ok(Namespace::new(name, require_existing(name, settings)?))
    }

    /// Returns the namespaces of `owner`, sorted by name.
    pub async fn list_namespaces(&self, owner: LabId) -> ObjectResult<Vec<Namespace>> {
        let reads = stream::iter(self.list_settings_records(owner).await?).map(|record| async move {
            let settings = self.resolve_settings(owner, &record).await?;
            Ok((!settings.is_deleted).then(|| Namespace::new(&get_name(&record), settings)))
        });
        reads.buffered(MAX_READS_IN_FLIGHT).try_filter_map(future::ok).try_collect().await
    }

    /// Returns this lab's namespaces that have a retention period, including deleted ones.
    pub async fn list_retention_namespaces(&self) -> ObjectResult<Vec<Namespace>> {
        let reads = stream::iter(self.list_settings_records(self.lab()).await?).map(|record| async move {
            let (settings, _) = self.read_undeleted_settings(self.lab(), &record).await?;
            Ok(settings.retention_seconds.map(|_| Namespace::new(&get_name(&record), settings)))
        });
        reads.buffered(MAX_READS_IN_FLIGHT).try_filter_map(future::ok).try_collect().await
    }

    /// Returns the retention period of one of this lab's namespaces, also of a deleted one. Fails if it was set before
    /// the acceptance of a loss in its own range, or in that of the snapshots, which the caller must have listed.
    pub(crate) async fn read_retention(&self, name: &str) -> ObjectResult<Option<Duration>> {
        let page = self.read_settings_page(self.lab(), name).await?;
        let record = page.get_live().ok_or_else(|| ObjectError::NamespaceNotFound(name.into()))?;
        let (settings, metadata) = self.read_undeleted_settings(self.lab(), record).await?;
        if settings.retention_seconds.is_some() && metadata != self.encode_accepted_losses(&record.header.key)
        {
            return Err(ObjectError::UnconfirmedRetention(name.into()));
        }
        Ok(settings.retention_seconds.map(Duration::from_secs))
    }

    /// Returns the metadata for a period that is set now in the settings record `key`.
    fn encode_accepted_losses(&self, key: &Key) -> Vec<u8> {
        let ranges = [KeyRange::point(key.as_bytes()), Key::get_namespace_range(SNAPSHOTS_NAMESPACE)];
        let ids =
            BTreeSet::from_iter(ranges.iter().flat_map(|range| self.records.list_accepted_loss_ids(range)));
        if ids.is_empty() {
            return Vec::new();
        }
        format!("losses:{}", hex::encode(hash_object("jesper.accepted-losses", &ids))).into_bytes()
    }

    /// Returns the visibility of one of this lab's namespaces. It notices a deletion after a few seconds.
    pub async fn get_visibility(&self, name: &str) -> ObjectResult<Visibility> {
        let cached = self.visibilities.read().get(name).cloned();
        if let Some(cached) = cached {
            let remaining_us = cached.expires_at.saturating_sub(self.records.environment().get_time());
            if (1..=EXISTENCE_CHECK_TIMEOUT_US).contains(&remaining_us)
                && !cached.has_background_check.swap(true, Relaxed)
            {
                let (client, name, cached) = (self.clone(), name.to_owned(), cached.clone());
                tokio::spawn(async move { client.share_deletion_check(&name, &cached).await });
            }
            // A shared check can predate this call, so a deletion that it reports is read again.
            if remaining_us > 0 || !self.share_deletion_check(name, &cached).await {
                return Ok(cached.visibility);
            }
        }
        let visibility = Box::pin(self.read_visibility(self.lab(), name)).await?;
        self.cache_visibility(name, visibility);
        Ok(visibility)
    }

    async fn share_deletion_check(&self, name: &str, cached: &Arc<CachedVisibility>) -> bool {
        *cached.is_deleted.get_or_init(|| Box::pin(self.check_deletion(name, cached))).await
    }

    /// Returns whether a known namespace is provably deleted or replaced, and updates the cache if it still has `cached`.
    async fn check_deletion(&self, name: &str, cached: &Arc<CachedVisibility>) -> bool {
        let environment = self.records.environment();
        let timer = environment.sleep_until(environment.get_time() + EXISTENCE_CHECK_TIMEOUT_US);
        // The watermarks of this session can be lost heads.
        let client = self.new_session();
        let is_deleted = match future::select(Box::pin(client.read_visibility(self.lab(), name)), timer).await
        {
            Either::Left((Ok(visibility), _)) => visibility != cached.visibility,
            Either::Left((Err(error), _)) => matches!(error, ObjectError::NamespaceNotFound(_)),
            Either::Right(_) => false,
        };
        let mut visibilities = self.visibilities.write();
        if visibilities.get(name).is_some_and(|current| Arc::ptr_eq(current, cached)) {
            match is_deleted {
                true => visibilities.remove(name),
                false => visibilities.insert(name.into(), self.create_cache_entry(cached.visibility)),
            };
        }
        is_deleted
    }

    /// Reads the visibility of a namespace. No write changes it, so a possible loss matters only for its absence.
    pub async fn read_visibility(&self, owner: LabId, name: &str) -> ObjectResult<Visibility> {
        let loss = match self.get_namespace(owner, name).await {
            Err(loss @ ObjectError::Record(Error::PossibleLoss { .. })) => loss,
            result => return Ok(result?.visibility),
        };
        let options = ReadOptions { consistency: Consistency::Immutable, ..ReadOptions::default() };
        let page = self.records.get(owner, &Key::new(NAMESPACES_NAMESPACE, name)?, options).await?;
        let settings = page.get_live().map(decode_settings).transpose()?;
        Ok(require_existing(name, settings).or(Err(loss))?.visibility)
    }

    fn cache_visibility(&self, name: &str, visibility: Visibility) {
        self.visibilities.write().insert(name.into(), self.create_cache_entry(visibility));
    }

    fn create_cache_entry(&self, visibility: Visibility) -> Arc<CachedVisibility> {
        let expires_at = self.records.environment().get_time() + EXISTENCE_CACHE_US;
        let (is_deleted, has_background_check) = Default::default();
        Arc::new(CachedVisibility { visibility, expires_at, is_deleted, has_background_check })
    }

    async fn has_live_key(&self, owner: LabId, name: &str) -> ObjectResult<bool> {
        Ok(self.list_headers(owner, Key::get_namespace_range(name), 1, false).try_next().await?.is_some())
    }

    async fn require_no_live_key(&self, name: &str) -> ObjectResult<()> {
        match self.has_live_key(self.lab(), name).await? {
            true => Err(ObjectError::NamespaceNotEmpty(name.into())),
            false => Ok(()),
        }
    }

    async fn list_settings_records(&self, owner: LabId) -> ObjectResult<Vec<Record>> {
        let range = Key::get_namespace_range(NAMESPACES_NAMESPACE);
        let pages = self.records.scan_range(owner, range, u64::MAX, ReadOptions::default());
        Ok(pages.map_ok(|page| page.into_inner().records).try_concat().await?)
    }

    async fn read_settings_page(&self, owner: LabId, name: &str) -> ObjectResult<Verified<ProvedPage>> {
        Ok(self.records.get(owner, &Key::new(NAMESPACES_NAMESPACE, name)?, ReadOptions::default()).await?)
    }

    async fn find_settings(&self, page: &ProvedPage) -> ObjectResult<Option<Settings>> {
        let Some(record) = page.get_live() else { return Ok(None) };
        Ok(Some(Box::pin(self.resolve_settings(page.owner(), record)).await?))
    }

    /// Returns the settings of `record`, or the earlier ones if a live key cancels its deletion.
    async fn resolve_settings(&self, owner: LabId, record: &Record) -> ObjectResult<Settings> {
        let settings = decode_settings(record)?;
        if !settings.is_deleted {
            return Ok(settings);
        }
        match self.has_live_key(owner, &get_name(record)).await {
            Ok(true) => Ok(self.read_undeleted_settings(owner, record).await?.0),
            // A user without the read permission can read the settings, but list no key.
            Ok(false) | Err(ObjectError::Record(Error::PermissionDenied(_))) => Ok(settings),
            Err(error) => Err(error),
        }
    }

    /// Returns the settings of `record`, with the retention period that was set last, and that period's metadata.
    async fn read_undeleted_settings(
        &self,
        owner: LabId,
        record: &Record,
    ) -> ObjectResult<(Settings, Vec<u8>)> {
        let mut metadata = record.header.metadata.to_vec();
        let (mut settings, mut version) = (decode_settings(record)?, record.header.version);
        while settings.is_deleted && !has_period(settings, &metadata) && version > 1 {
            version -= 1;
            let page =
                self.records.get_version(owner, &record.header.key, version, ReadOptions::default()).await?;
            let Some(previous) = page.find_version(version).filter(|previous| previous.header.is_live) else {
                break;
            };
            (settings, metadata) = (decode_settings(previous)?, previous.header.metadata.to_vec());
        }
        Ok((Settings { is_deleted: false, ..settings }, metadata))
    }

    async fn update_settings(
        &self,
        name: &str,
        update: impl Fn(Option<Settings>) -> ObjectResult<Settings>,
    ) -> ObjectResult<Namespace> {
        self.write_settings(name, false, update).await
    }

    /// Unless `sets_period` is true, the period of an existing namespace keeps its metadata.
    async fn write_settings(
        &self,
        name: &str,
        sets_period: bool,
        update: impl Fn(Option<Settings>) -> ObjectResult<Settings>,
    ) -> ObjectResult<Namespace> {
        let key = Key::new(NAMESPACES_NAMESPACE, name)?;
        let mut attempt_count = 0;
        loop {
            attempt_count += 1;
            let page = self.read_settings_page(self.lab(), name).await?;
            let version = page.get_latest().map_or(0, |record| record.header.version);
            let current = self.find_settings(&page).await?;
            let settings = update(current)?;
            let keeps_period = !sets_period && current.is_some_and(|current| !current.is_deleted);
            let sets_deleted_period = sets_period && settings.is_deleted;
            if sets_deleted_period && let Some(record) = page.get_live() {
                let (previous, metadata) = self.read_undeleted_settings(self.lab(), record).await?;
                if !has_period(previous, &metadata) {
                    return Err(ObjectError::NamespaceNotFound(name.into()));
                }
            }
            let metadata = match page.get_live() {
                _ if settings.retention_seconds.is_none() && sets_deleted_period => {
                    UNLIMITED_RETENTION_METADATA.to_vec()
                }
                _ if settings.retention_seconds.is_none() => Vec::new(),
                Some(record) if keeps_period => self.read_undeleted_settings(self.lab(), record).await?.1,
                _ => {
                    let range = Key::get_namespace_range(SNAPSHOTS_NAMESPACE);
                    // A loss that a failure hides only leaves retention suspended.
                    let _ = Box::pin(self.records.list_shards(self.lab(), &range)).await;
                    self.encode_accepted_losses(&key)
                }
            };
            if page.get_live().map(decode_settings).transpose()? != Some(settings)
                || page.get_live().is_some_and(|record| record.header.metadata[..] != metadata[..])
            {
                let operation = Operation::Put { value: encode(&settings).into(), metadata };
                match self.write_record(&key, operation, Condition::Version(version)).await {
                    Err(Error::Conflict { .. }) if attempt_count < super::write::MAX_CONFLICT_ATTEMPTS => {
                        continue;
                    }
                    result => result?,
                };
            }
            if !settings.is_deleted {
                self.cache_visibility(name, settings.visibility);
            }
            return Ok(Namespace::new(name, settings));
        }
    }
}

impl Namespace {
    fn new(name: &str, settings: Settings) -> Self {
        Self {
            name: name.into(),
            visibility: settings.visibility,
            retention: settings.retention_seconds.map(Duration::from_secs),
            created_at: SystemTime::UNIX_EPOCH + Duration::from_micros(settings.created_at),
        }
    }
}

/// Returns whether a record with `settings` and `metadata` sets a period, or removes that of a deleted namespace.
fn has_period(settings: Settings, metadata: &[u8]) -> bool {
    settings.retention_seconds.is_some() || metadata == UNLIMITED_RETENTION_METADATA
}

fn round_up_to_seconds(period: Duration) -> u64 {
    period.as_secs_f64().ceil() as u64
}

fn get_name(record: &Record) -> String {
    String::from_utf8_lossy(record.header.key.name()).into()
}

fn decode_settings(record: &Record) -> ObjectResult<Settings> {
    record.value.as_deref().and_then(Settings::from_bytes).ok_or_else(|| ObjectError::Malformed {
        key: record.header.key.clone(),
        reason: "its settings do not decode",
    })
}

pub(super) fn is_reserved(namespace: &str) -> bool {
    namespace.starts_with('_')
}

pub(super) fn create_reserved_error(namespace: &str) -> ObjectError {
    ObjectError::InvalidArgument(format!(
        "namespace {namespace:?} is reserved, like every name that starts with '_'"
    ))
}

fn require_existing(name: &str, settings: Option<Settings>) -> ObjectResult<Settings> {
    settings
        .filter(|settings| !settings.is_deleted)
        .ok_or_else(|| ObjectError::NamespaceNotFound(name.into()))
}
