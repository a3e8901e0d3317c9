//! Gets, listings and histories of objects.

use std::time::Duration;

use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryStreamExt};
use jesper_types::fault_injection::{Rule, is_enforced};
use jesper_types::{DataKey, HistoryRange, Key, KeyRange, LabId, RecordHeader};
use tokio_util::task::AbortOnDropHandle;

use super::envelope::derive_record_key;
use super::{Client, MissingState, Object, ObjectError, ObjectInfo, ObjectResult};
use crate::{Consistency, ProvedPage, ReadOptions, Verified};

/// How long the read of an old version waits for a quorum before one replica suffices.
const VERSION_QUORUM_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Default)]
pub struct GetOptions {
    /// Selects an old version instead of the latest.
    pub version: Option<u64>,
    /// Accepts one replica's proved answer, which can miss other clients' recent writes.
    pub allow_stale: bool,
    /// Decrypts a private object with a key from [`ObjectInfo::get_record_key`].
    pub record_key: Option<DataKey>,
}

/// One entry of a key's history.
#[derive(Clone, Debug)]
pub struct Version {
    pub info: ObjectInfo,
    pub state: VersionState,
    /// The owner has trimmed the key's versions below this one, so no history lists them.
    pub trimmed_before: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum VersionState {
    /// The value is readable.
    Live,
    /// The version is a tombstone.
    Deleted,
    /// The owner removed the value, by a purge or through retention.
    Purged,
}

impl Client {
    /// Reads the current version of `key`. Proved absence is [`ObjectError::Missing`].
    pub async fn get(&self, owner: LabId, key: &Key) -> ObjectResult<Object> {
        self.get_with(owner, key, GetOptions::default()).await
    }

    pub async fn get_with(&self, owner: LabId, key: &Key, options: GetOptions) -> ObjectResult<Object> {
        let page = self.get_page(owner, key, &options).await?;
        self.resolve_page(key, page, options).await
    }

    /// The first half of [`Self::get_with`], for callers that keep the proof.
    pub async fn get_page(
        &self,
        owner: LabId,
        key: &Key,
        options: &GetOptions,
    ) -> ObjectResult<Verified<ProvedPage>> {
        let consistency = if options.allow_stale { Consistency::AllowStale } else { Consistency::Fresh };
        let read_options = ReadOptions { consistency, ..ReadOptions::default() };
        Ok(match options.version {
            None => self.records.get(owner, key, read_options).await?,
            Some(0) => {
                return Err(ObjectError::InvalidArgument("version is 0, but versions start at 1".into()));
            }
            Some(version) if options.allow_stale => {
                Box::pin(self.records.get_versions(
                    owner,
                    key,
                    HistoryRange::from_version(version),
                    read_options,
                ))
                .await?
            }
            Some(version) => Box::pin(self.read_version(owner, key, version, false)).await?,
        })
    }

    /// The second half of [`Self::get_with`]. Unlike [`Self::open_page`], it reads the first link of an amended
    /// tombstone, because an amended purge and a delete whose values have expired can have equal headers.
    pub async fn resolve_page(
        &self,
        key: &Key,
        page: Verified<ProvedPage>,
        options: GetOptions,
    ) -> ObjectResult<Object> {
        let owner = page.owner();
        let can_hide_purge = page.records.last().map(|link| &link.header).is_some_and(|header| {
            header.is_amendment && !header.has_values() && header.is_removed(header.version.saturating_sub(1))
        });
        let mut error = match self.open_page(key, page, options) {
            Err(error) if can_hide_purge => error,
            result => return result,
        };
        if let ObjectError::Missing { state: state @ MissingState::Deleted, version, .. } = &mut error {
            let read = self.records.get_history(owner, key, *version, Consistency::Immutable);
            // `page` already proves that the key has no value, so a failure of this read does not replace `error`.
            if let Ok(history) = Box::pin(read).await
                && history.find_version(*version).is_some_and(|link| link.header.is_purge())
            {
                *state = MissingState::Purged;
            }
        }
        Err(error)
    }

    /// Returns the object in a `page` that [`Self::get_page`] returned for `key` and `options`.
    pub fn open_page(
        &self,
        key: &Key,
        page: Verified<ProvedPage>,
        options: GetOptions,
    ) -> ObjectResult<Object> {
        let (owner, is_stale) = (page.owner(), page.is_stale);
        let create_error =
            |state, version| ObjectError::Missing { key: key.clone(), state, version, is_stale };
        if let Some(version) = options.version.filter(|&version| Some(version) < page.get_trimmed_before())
            && is_enforced(Rule::ReportTrimmedVersion)
        {
            return Err(create_error(MissingState::Trimmed, version));
        }
        let selected = options.version.map_or(page.get_latest(), |version| page.find_version(version));
        let Some((latest, selected)) = page.get_latest().zip(selected) else {
            return Err(create_error(MissingState::Absent, 0));
        };
        let version = selected.header.version;
        match VersionState::from_headers(&selected.header, &latest.header) {
            VersionState::Live => {}
            VersionState::Deleted => return Err(create_error(MissingState::Deleted, version)),
            VersionState::Purged => return Err(create_error(MissingState::Purged, version)),
        }
        let record = page
            .into_inner()
            .records
            .pop()
            .filter(|record| (&record.header.key, record.header.version) == (key, version));
        let Some((header, Some(stored))) = record.map(|record| (record.header, record.value)) else {
            return Err(ObjectError::InvalidArgument(
                "page was not read with this key and these options".into(),
            ));
        };
        let info = match options.record_key {
            Some(record_key) => ObjectInfo::from_header(owner, header, |_, _| Some(record_key)),
            None => self.describe_header(owner, header),
        };
        Ok(Object { is_stale, ..self.create_object(info, stored)? })
    }

    /// Reads the size and metadata of the current version of `key`, without its value.
    pub async fn get_info(&self, owner: LabId, key: &Key) -> ObjectResult<ObjectInfo> {
        let (state, version) = match self.get_header(owner, key).await? {
            Some(header) if header.is_live => return Ok(self.describe_header(owner, header)),
            Some(header) => (MissingState::Deleted, header.version),
            None => (MissingState::Absent, 0),
        };
        Err(ObjectError::from_missing_state(key.clone(), state, version))
    }

    /// Reads exactly the version that `info`, from a listing, history or snapshot, describes.
    pub async fn open_object(&self, mut info: ObjectInfo) -> ObjectResult<Object> {
        let (stored, is_stale) = self.read_stored(&info).await?;
        if info.cipher.is_none() {
            // That read has fetched the key ring, if `info` is from a file and needs a newer one.
            info = self.describe_header(info.owner, info.header);
        }
        Ok(Object { is_stale, ..self.create_object(info, stored)? })
    }

    /// Lists the first `limit` live objects of `range` in key order. The stream ends only when a proof shows
    /// that it is complete; otherwise its last item is an error.
    pub fn list(
        &self,
        owner: LabId,
        range: KeyRange,
        limit: u64,
    ) -> BoxStream<'static, ObjectResult<ObjectInfo>> {
        let client = self.clone();
        self.list_headers(owner, range, limit, false)
            .map_ok(move |header| client.describe_header(owner, header))
            .boxed()
    }

    /// Lists the latest header of each of the first `limit` keys of `range`.
    pub fn list_headers(
        &self,
        owner: LabId,
        range: KeyRange,
        limit: u64,
        include_deleted: bool,
    ) -> BoxStream<'static, ObjectResult<RecordHeader>> {
        let pages = self.scan_headers(owner, range, limit, include_deleted);
        pages
            .map_ok(|page| stream::iter(page.into_inner().records).map(|record| Ok(record.header)))
            .try_flatten()
            .boxed()
    }

    /// As [`Self::list_headers`], in proved pages. A task reads each next page while the caller processes the
    /// current one, so a slow caller cannot make a read time out.
    pub fn scan_headers(
        &self,
        owner: LabId,
        range: KeyRange,
        limit: u64,
        include_deleted: bool,
    ) -> BoxStream<'static, ObjectResult<Verified<ProvedPage>>> {
        let options = ReadOptions { headers_only: true, include_deleted, ..ReadOptions::default() };
        let spawn_read =
            |pages: BoxStream<'static, _>| AbortOnDropHandle::new(tokio::spawn(pages.into_future()));
        let pages = self.records.scan_range(owner, range, limit, options).boxed();
        let first_read = async move { spawn_read(pages).await }.boxed();
        stream::try_unfold(first_read, move |read| async move {
            let (page, pages) = read.await.map_err(std::io::Error::from)?;
            Ok(page.transpose()?.map(|page| (page, spawn_read(pages).boxed())))
        })
        .boxed()
    }

    /// Returns every version of `key` from [`Version::trimmed_before`] on, newest first. It is empty only if the key
    /// was never written.
    pub async fn get_history(&self, owner: LabId, key: &Key) -> ObjectResult<Vec<Version>> {
        // On a forked shard `Fresh` falls back to one replica, and this result has no `is_stale` label.
        Ok(self.describe_history(self.records.get_history(owner, key, 1, Consistency::Saved).await?))
    }

    /// Returns the versions in a `page` from [`crate::RecordClient::get_history`], newest first.
    pub fn describe_history(&self, page: Verified<ProvedPage>) -> Vec<Version> {
        let Some(latest) = page.get_latest().map(|latest| latest.header.clone()) else { return Vec::new() };
        let (owner, max_version) = (page.owner(), page.max_version);
        let headers = page
            .into_inner()
            .records
            .into_iter()
            .map(|link| link.header)
            .filter(|header| !header.is_amendment && header.version <= max_version);
        headers
            .map(|header| Version {
                state: VersionState::from_headers(&header, &latest),
                info: self.describe_header(owner, header),
                trimmed_before: latest.get_trimmed_before(),
            })
            .collect()
    }

    /// Returns the size and metadata in a `header` that the caller took from a verified page of `owner`.
    pub fn describe_header(&self, owner: LabId, header: RecordHeader) -> ObjectInfo {
        let info = ObjectInfo::from_header(owner, header, |key, salt| {
            let generation = jesper_types::get_salt_generation(salt);
            Some(derive_record_key(&self.find_generation_key(owner, key.namespace(), generation)?, key, salt))
        });
        if info.cipher.is_some() {
            return info;
        }
        // A random salt of release 0.1.0 can start like one that names a generation. The key commitment decides.
        ObjectInfo::from_header(owner, info.header, |key, salt| {
            Some(derive_record_key(&self.find_generation_key(owner, key.namespace(), None)?, key, salt))
        })
    }

    pub(crate) async fn get_header(&self, owner: LabId, key: &Key) -> ObjectResult<Option<RecordHeader>> {
        let page = self
            .records
            .get(owner, key, ReadOptions { headers_only: true, ..ReadOptions::default() })
            .await?;
        Ok(page.into_inner().records.pop().map(|record| record.header))
    }

    /// As [`Self::open_object`], but also for an object that this client cannot decrypt.
    pub(crate) async fn open_stored(&self, info: ObjectInfo) -> ObjectResult<Object> {
        let (stored, is_stale) = self.read_stored(&info).await?;
        Ok(Object { stored, info, is_stale, is_in_snapshot: false, client: self.clone() })
    }

    /// Returns the record's value, and whether it is stale.
    async fn read_stored(
        &self,
        ObjectInfo { owner, header, .. }: &ObjectInfo,
    ) -> ObjectResult<(Bytes, bool)> {
        if !header.is_live {
            return Err(ObjectError::from_missing_state(
                header.key.clone(),
                MissingState::Deleted,
                header.version,
            ));
        }
        let _download = self.records.expect_download(header.value_size.into());
        let page = self.read_version(*owner, &header.key, header.version, false).await?.into_inner();
        let (mut links, is_stale) = (page.records, page.is_stale);
        if let Some(latest) = links.first().filter(|latest| latest.header.is_removed(header.version)) {
            // A stale tombstone does not prove that the key has no value.
            let is_key_live = latest.header.is_live || is_stale;
            return Err(ObjectError::from_removed_version(header.key.clone(), header.version, is_key_live));
        }
        let value = links
            .pop()
            .filter(|link| link.header.value_hash == header.value_hash)
            .and_then(|link| link.value);
        value.map(|value| (value, is_stale)).ok_or_else(|| ObjectError::Malformed {
            key: header.key.clone(),
            reason: "its history lacks this version",
        })
    }

    /// Returns a client whose reads of old versions wait for a quorum, for results that have no `is_stale` label.
    pub fn with_confirmed_versions(self) -> Self {
        Self { confirms_versions: true, ..self }
    }

    /// One replica can prove an old version, but can lag behind its purge. So a quorum's answer is
    /// preferred, and one replica's is accepted, with `is_stale` set, only if that takes too long.
    pub(crate) async fn read_version(
        &self,
        owner: LabId,
        key: &Key,
        version: u64,
        headers_only: bool,
    ) -> crate::Result<Verified<ProvedPage>> {
        let read = |consistency| {
            self.records.get_versions(
                owner,
                key,
                HistoryRange::from_version(version),
                ReadOptions { consistency, headers_only, ..ReadOptions::default() },
            )
        };
        if self.confirms_versions {
            return Box::pin(read(Consistency::Saved)).await;
        }
        let read_later = async {
            let delay = VERSION_QUORUM_TIMEOUT.min(self.records.timeout() / 2);
            self.records.sleep_excluding_downloads(delay.as_micros() as u64).await;
            Box::pin(read(Consistency::Immutable)).await
        };
        tokio::select! {
            biased;
            result = read(Consistency::Fresh) => result,
            Ok(page) = read_later => Ok(page),
        }
    }

    fn create_object(&self, info: ObjectInfo, stored: Bytes) -> ObjectResult<Object> {
        if info.cipher.is_none() {
            return Err(ObjectError::NoDataKey(info.header.key));
        }
        Ok(Object { info, is_stale: false, is_in_snapshot: false, client: self.clone(), stored })
    }
}

impl VersionState {
    /// Returns the state of the version with `header` according to the key's `latest` header.
    pub(super) fn from_headers(header: &RecordHeader, latest: &RecordHeader) -> Self {
        match header.is_live {
            true if latest.is_removed(header.version) => Self::Purged,
            true => Self::Live,
            false if header.is_purge() => Self::Purged,
            false => Self::Deleted,
        }
    }

    pub fn as_str(self) -> &'static str {
        match self {
            Self::Live => "live",
            Self::Deleted => "deleted",
            Self::Purged => "purged",
        }
    }
}
