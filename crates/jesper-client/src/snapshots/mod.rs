//! Snapshots: named, write-once and citable states of one namespace, of a directory in it, or of all of a lab's namespaces.
//!
//! A snapshot is an ordinary shared object in `_snapshots`. Its value holds certified heads and the proofs
//! of every record under them, so replicas keep no extra state. Retention spares the versions that it lists.

mod address;
mod cache;
mod create;
mod export;
mod format;
mod successions;
mod verify;

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::SystemTime;

pub use address::ReadAddress;
pub use cache::SnapshotCache;
pub use export::{EXPORT_FORMAT, ExportSummary};
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryFutureExt, TryStreamExt};
use jesper_types::wire::Condition;
use jesper_types::{Hash, Key, KeyRange, LabId, RecordHeader, SNAPSHOTS_NAMESPACE};
use tokio::sync::OnceCell;
use tokio_util::task::AbortOnDropHandle;
pub use verify::{ExportReader, ExportedObject};

use self::format::SnapshotIndex;
use crate::{Client, Metadata, MissingState, Object, ObjectError, ObjectInfo, ObjectResult};

const MAX_BLOCKS_IN_FLIGHT: usize = 4;
/// A block has at most 1,000 headers.
const MAX_CACHED_BLOCKS: usize = 64;

/// Concurrent reads of a block share one download and one verification.
type CachedBlock = Arc<OnceCell<Arc<[RecordHeader]>>>;

/// What the owner signed about a snapshot.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SnapshotInfo {
    pub owner: LabId,
    pub name: String,
    /// The citable identifier. It covers the pool, the owner, the certified heads and every record.
    pub root: Hash,
    /// `None` for a snapshot of all of the owner's namespaces.
    pub namespace: Option<String>,
    /// The snapshot has only the keys of `namespace` with this prefix. It is empty or ends with `/`.
    pub prefix: String,
    pub record_count: u64,
    pub byte_count: u64,
    pub created_at: SystemTime,
    /// Where the index starts in the snapshot's value.
    index_offset: u64,
}

/// An open snapshot. Each read verifies the proofs that it uses. One replica can miss a purge or the snapshot's
/// deletion, so only [`Self::get`], whose result has a label, works without a quorum.
#[derive(Clone)]
pub struct Snapshot(Arc<OpenSnapshot>);

struct OpenSnapshot {
    client: Client,
    /// For the reads whose results have no `is_stale` label.
    confirming_client: Client,
    info: SnapshotInfo,
    object: Object,
    /// The reads of the snapshot's record by one replica since a quorum last confirmed that it is not deleted.
    stale_read_count: AtomicU64,
    index: SnapshotIndex,
    /// By block index, least recently used first.
    blocks: parking_lot::Mutex<VecDeque<(usize, CachedBlock)>>,
}

impl Client {
    pub async fn open_snapshot(&self, owner: LabId, name: &str) -> ObjectResult<Snapshot> {
        let key = Key::new(SNAPSHOTS_NAMESPACE, name)?;
        let options = crate::GetOptions { version: Some(1), ..Default::default() };
        let object =
            self.get_with(owner, &key, options).await.map_err(|error| convert_missing(error, name))?;
        let info = SnapshotInfo::from_object(&object.info)?;
        let encoded_index = object
            .read_range(info.index_offset..info.index_offset.saturating_add(format::MAX_FRAME_BYTES))
            .await
            .map_err(|error| convert_missing(error, name))?;
        let index = SnapshotIndex::verify(&encoded_index, &info, (*self.records().get_membership()).clone())?;
        Ok(Snapshot(Arc::new(OpenSnapshot {
            client: self.clone(),
            confirming_client: self.clone().with_confirmed_versions(),
            info,
            stale_read_count: u64::from(object.is_stale).into(),
            object,
            index,
            blocks: Default::default(),
        })))
    }

    /// Returns the snapshots of `owner`, sorted by name.
    pub async fn list_snapshots(&self, owner: LabId) -> ObjectResult<Vec<SnapshotInfo>> {
        let objects = self.list(owner, Key::get_namespace_range(SNAPSHOTS_NAMESPACE), u64::MAX);
        objects.map(|info| SnapshotInfo::from_object(&info?)).try_collect().await
    }

    /// Deletes one of this lab's snapshots, which releases its versions to retention. The name stays used.
    pub async fn delete_snapshot(&self, name: &str) -> ObjectResult<()> {
        let key = Key::new(SNAPSHOTS_NAMESPACE, name)?;
        if self.get_header(self.lab(), &key).await?.is_some_and(|header| header.retained_bytes > 0) {
            self.purge_versions(&key, Condition::Always).await?;
        } else if self.finish_purge(&key).await? == 0 {
            return Err(ObjectError::SnapshotNotFound(name.into()));
        }
        Ok(())
    }
}

impl Snapshot {
    pub fn info(&self) -> &SnapshotInfo {
        &self.0.info
    }

    /// Reads the size and metadata of the version of `key` in this snapshot.
    pub async fn get_info(&self, key: &Key) -> ObjectResult<ObjectInfo> {
        self.require_confirmed_existence().await?;
        self.find_info(key).await
    }

    /// Reads the version of `key` in this snapshot. Without a quorum, the result has `is_stale` set.
    pub async fn get(&self, key: &Key) -> ObjectResult<Object> {
        let mut object = open_listed_object(&self.0.client, self.find_info(key).await?).await?;
        object.is_stale |= self.is_stale();
        Ok(object)
    }

    /// Reads the version that `info`, from a listing of this snapshot, describes. The result is never stale.
    pub async fn open_object(&self, info: ObjectInfo) -> ObjectResult<Object> {
        self.require_confirmed_existence().await?;
        open_listed_object(&self.0.confirming_client, info).await
    }

    /// Fails with [`ObjectError::SnapshotDeleted`] if the snapshot has been deleted since it was opened, and with
    /// [`ObjectError::SnapshotNotFound`] if it has been lost.
    pub async fn confirm_existence(&self) -> ObjectResult<()> {
        self.read_existence(&self.0.client).await
    }

    fn is_stale(&self) -> bool {
        self.0.stale_read_count.load(Ordering::Relaxed) > 0
    }

    async fn require_confirmed_existence(&self) -> ObjectResult<()> {
        if self.is_stale() { Box::pin(self.read_existence(&self.0.confirming_client)).await } else { Ok(()) }
    }

    async fn read_existence(&self, client: &Client) -> ObjectResult<()> {
        let OpenSnapshot { info, object, stale_read_count, .. } = &*self.0;
        let (version, earlier_count) = (object.info.header.version, stale_read_count.load(Ordering::Relaxed));
        let page = Box::pin(client.read_version(info.owner, object.info.key(), version, true)).await?;
        if page.get_latest().is_some_and(|latest| latest.header.is_removed(version)) {
            return Err(ObjectError::SnapshotDeleted(info.name.clone()));
        }
        // After a possible loss, another snapshot can have this name and version.
        if page.find_version(version).is_none_or(|record| record.header != object.info.header) {
            return Err(ObjectError::SnapshotNotFound(info.name.clone()));
        }
        if page.is_stale {
            stale_read_count.fetch_add(1, Ordering::Relaxed);
        } else {
            // This answer can be older than a concurrent stale one.
            let _ = stale_read_count.compare_exchange(earlier_count, 0, Ordering::Relaxed, Ordering::Relaxed);
        }
        Ok(())
    }

    async fn find_info(&self, key: &Key) -> ObjectResult<ObjectInfo> {
        let info = self.list_unconfirmed(KeyRange::point(key.as_bytes())).try_next().await?;
        let (state, is_stale) = (MissingState::Absent, self.is_stale());
        info.ok_or_else(|| ObjectError::Missing { key: key.clone(), state, version: 0, is_stale })
    }

    /// Returns the namespaces that have a key in this snapshot, including those that were deleted later.
    pub async fn list_namespaces(&self) -> ObjectResult<Vec<String>> {
        let mut names = Vec::new();
        for mut range in format::list_scope_ranges(self.info().namespace.as_deref()) {
            while !range.is_empty()
                && let Some(info) = self.list(range.clone()).try_next().await?
            {
                let name = info.key().namespace();
                range.start = Key::get_namespace_range(name).end.expect("a namespace's range is bounded");
                names.push(name.to_owned());
            }
        }
        Ok(names)
    }

    /// Returns whether this is a snapshot of `namespace`, or one of all namespaces that has a live key in it.
    pub async fn has_namespace(&self, namespace: &str) -> ObjectResult<bool> {
        match &self.info().namespace {
            Some(covered) => Ok(covered == namespace),
            None => {
                let range = KeyRange::prefix(Key::new(namespace, "")?.as_bytes());
                Ok(self.list(range).try_next().await?.is_some())
            }
        }
    }

    /// Lists the objects of `range` in this snapshot, in key order. The snapshot must cover the namespace of `range`.
    pub fn list(&self, range: KeyRange) -> BoxStream<'static, ObjectResult<ObjectInfo>> {
        let snapshot = self.clone();
        async move { snapshot.require_confirmed_existence().await.map(|()| snapshot.list_unconfirmed(range)) }
            .try_flatten_stream()
            .boxed()
    }

    fn list_unconfirmed(&self, range: KeyRange) -> BoxStream<'static, ObjectResult<ObjectInfo>> {
        if !format::list_scope_ranges(self.info().namespace.as_deref())
            .iter()
            .any(|scope| scope.covers(&range))
        {
            let SnapshotInfo { name, namespace, .. } = self.info();
            let scope = namespace
                .as_ref()
                .map_or("the unreserved namespaces".into(), |name| format!("namespace {name:?}"));
            return stream::iter([Err(ObjectError::InvalidArgument(format!(
                "snapshot {name:?} covers only {scope}"
            )))])
            .boxed();
        }
        let snapshot = self.clone();
        let blocks = stream::iter(self.0.index.find_blocks(&range)).map(move |block_index| {
            let (snapshot, range) = (snapshot.clone(), range.clone());
            async move {
                let headers = snapshot.load_block(block_index).await?;
                let start = headers.partition_point(|header| *header.key.as_bytes() < *range.start);
                let selected =
                    headers[start..].iter().take_while(|header| range.contains(header.key.as_bytes()));
                let describe = |header: &RecordHeader| {
                    Ok(snapshot.0.client.describe_header(snapshot.info().owner, header.clone()))
                };
                ObjectResult::Ok(stream::iter(Vec::from_iter(selected.map(describe))))
            }
        });
        blocks.buffered(MAX_BLOCKS_IN_FLIGHT).try_flatten().boxed()
    }

    async fn load_block(&self, block_index: usize) -> ObjectResult<Arc<[RecordHeader]>> {
        let block = self.find_cache_entry(block_index);
        if let Some(headers) = block.get() {
            return Ok(headers.clone());
        }
        // Without a task, a listing whose caller has stopped polling would block the other readers of this block.
        let snapshot = self.clone();
        let read = async move { block.get_or_try_init(|| snapshot.read_block(block_index)).await.cloned() };
        AbortOnDropHandle::new(tokio::spawn(read)).await.map_err(std::io::Error::from)?
    }

    fn find_cache_entry(&self, block_index: usize) -> CachedBlock {
        let mut blocks = self.0.blocks.lock();
        let position = blocks.iter().rposition(|(cached_index, _)| *cached_index == block_index);
        let block = position.and_then(|position| blocks.remove(position)).unwrap_or_default().1;
        if blocks.len() == MAX_CACHED_BLOCKS {
            blocks.pop_front();
        }
        blocks.push_back((block_index, block.clone()));
        block
    }

    async fn read_block(&self, block_index: usize) -> ObjectResult<Arc<[RecordHeader]>> {
        let OpenSnapshot { client, info, index, .. } = &*self.0;
        let encoded = self.read_bytes(index.get_block_bytes(block_index)).await?;
        let headers: Arc<[_]> = index.verify_block(block_index, &encoded)?.into();
        if client.records().lacks_key_ring(info.owner, &*headers) {
            client.records().refresh_membership().await?;
        }
        Ok(headers)
    }

    /// Reads `range` of the snapshot's own value.
    async fn read_bytes(&self, range: std::ops::Range<u64>) -> ObjectResult<bytes::Bytes> {
        self.0.object.read_range(range).await.map_err(|error| convert_missing(error, &self.info().name))
    }
}

impl SnapshotInfo {
    /// Returns `NAMESPACE` or `NAMESPACE/PREFIX`, or `None` for a snapshot of all namespaces.
    pub fn get_scope(&self) -> Option<String> {
        let namespace = self.namespace.as_ref()?;
        Some(if self.prefix.is_empty() { namespace.clone() } else { format!("{namespace}/{}", self.prefix) })
    }

    fn from_object(info: &ObjectInfo) -> ObjectResult<Self> {
        let system = &info.metadata.system;
        let parse = || {
            Some(Self {
                owner: info.owner,
                name: String::from_utf8_lossy(info.key().name()).into(),
                root: hex::FromHex::from_hex(system.get("root")?).ok()?,
                namespace: system.get("namespace").cloned(),
                prefix: system.get("prefix").cloned().unwrap_or_default(),
                record_count: system.get("record-count")?.parse().ok()?,
                byte_count: system.get("byte-count")?.parse().ok()?,
                created_at: info.get_modified_time(),
                index_offset: system.get("index-offset")?.parse().ok()?,
            })
        };
        let parsed = parse().filter(|_| info.key().namespace() == SNAPSHOTS_NAMESPACE);
        parsed.ok_or_else(|| info.create_malformed_error("it does not describe a snapshot"))
    }

    fn to_metadata(&self) -> Metadata {
        let entries = [
            ("root", hex::encode(self.root)),
            ("record-count", self.record_count.to_string()),
            ("byte-count", self.byte_count.to_string()),
            ("index-offset", self.index_offset.to_string()),
        ];
        let entries =
            entries.into_iter().chain(self.namespace.clone().map(|namespace| ("namespace", namespace)));
        let entries = entries.chain((!self.prefix.is_empty()).then(|| ("prefix", self.prefix.clone())));
        Metadata {
            system: entries.map(|(name, value)| (name.to_owned(), value)).collect(),
            ..Metadata::default()
        }
    }
}

async fn open_listed_object(client: &Client, info: ObjectInfo) -> ObjectResult<Object> {
    let mut object = client.open_object(info).await.map_err(ObjectError::into_snapshot_error)?;
    object.is_in_snapshot = true;
    Ok(object)
}

fn convert_missing(error: ObjectError, name: &str) -> ObjectError {
    match error {
        ObjectError::Missing { state: MissingState::Absent, .. } => {
            ObjectError::SnapshotNotFound(name.into())
        }
        ObjectError::Missing { .. } => ObjectError::SnapshotDeleted(name.into()),
        error => error,
    }
}
