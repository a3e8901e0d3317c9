//! Reads of one owner's records that work alike on the current state and on a snapshot.

mod scan;

use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use jesper_types::{Key, KeyRange, LabId};

pub use self::scan::{Group, Scan, scan_groups};
use crate::{Client, Object, ObjectError, ObjectInfo, ObjectResult, ReadAddress, Snapshot};

const DIRECTORY_PAGE_ENTRIES: usize = 8000;

pub enum DirectoryEntry {
    Object(Box<ObjectInfo>),
    /// The prefix of one or more keys. It ends with `/`.
    Directory(Key),
}

/// The state of a lab that a [`ReadAddress`] selects. No read of it is stale.
#[derive(Clone)]
pub enum ObjectView {
    Current { client: Box<Client>, owner: LabId },
    Snapshot(Snapshot),
}

impl Client {
    pub async fn open_view(&self, source: &ReadAddress) -> ObjectResult<ObjectView> {
        let owner = self.records().resolve_lab(&source.address.owner).await?;
        Ok(match &source.snapshot {
            Some(name) => ObjectView::Snapshot(Box::pin(self.open_snapshot(owner, name)).await?),
            None => ObjectView::Current { client: Box::new(self.clone()), owner },
        })
    }
}

impl ObjectView {
    pub async fn get(&self, key: &Key) -> ObjectResult<Object> {
        match self {
            Self::Current { client, owner } => client.get(*owner, key).await,
            Self::Snapshot(snapshot) => {
                Box::pin(async { snapshot.open_object(snapshot.get_info(key).await?).await }).await
            }
        }
    }

    /// Reads the version that `info`, from this view, describes.
    pub async fn open_object(&self, info: ObjectInfo) -> ObjectResult<Object> {
        match self {
            Self::Current { client, .. } => client.open_object(info).await,
            Self::Snapshot(snapshot) => Box::pin(snapshot.open_object(info)).await,
        }
    }

    pub async fn get_info(&self, key: &Key) -> ObjectResult<ObjectInfo> {
        match self {
            Self::Current { client, owner } => client.get_info(*owner, key).await,
            Self::Snapshot(snapshot) => snapshot.get_info(key).await,
        }
    }

    /// Lists the first `limit` live objects of `range` in key order, as [`Client::list`] does.
    pub fn list(&self, range: KeyRange, limit: u64) -> BoxStream<'static, ObjectResult<ObjectInfo>> {
        match self {
            Self::Current { client, owner } => client.list(*owner, range, limit),
            Self::Snapshot(_) if range.is_empty() => stream::empty().boxed(),
            Self::Snapshot(snapshot) => snapshot.list(range).take(limit as usize).boxed(),
        }
    }

    /// Lists the keys of `range` that start with `prefix`. A key with `depth` or more `/` after `prefix` appears as its
    /// directory at that depth, and the listing seeks past that directory's other keys. `depth` must not be 0.
    pub fn list_directory(
        &self,
        prefix: &Key,
        range: &KeyRange,
        depth: usize,
    ) -> BoxStream<'static, ObjectResult<DirectoryEntry>> {
        let (range, prefix_length) =
            (KeyRange::prefix(prefix.as_bytes()).intersect(range), prefix.as_bytes().len());
        let to_group = move |info: ObjectInfo| {
            let key = info.key().as_bytes();
            let mut separators = (prefix_length..key.len()).filter(|&index| key[index] == b'/');
            Ok::<_, ObjectError>(match separators.nth(depth.saturating_sub(1)) {
                Some(index) => Group {
                    keys: KeyRange::prefix(&key[..=index]),
                    item: DirectoryEntry::Directory(Key::from_bytes(key[..=index].to_vec())?),
                },
                None => Group { keys: KeyRange::point(key), item: DirectoryEntry::Object(Box::new(info)) },
            })
        };
        let read_page = move |(view, range): (Self, Option<KeyRange>)| async move {
            let Some(range) = range.filter(|range| !range.is_empty()) else { return ObjectResult::Ok(None) };
            let read_groups = |keys, key_count| {
                view.list(keys, key_count as u64).map(move |info| to_group(info?)).try_collect()
            };
            let Scan { groups, is_complete } =
                scan_groups(range.clone(), DIRECTORY_PAGE_ENTRIES, true, read_groups).await?;
            let next_start = groups.last().filter(|_| !is_complete).and_then(|last| last.keys.end.clone());
            let rest = next_start.map(|start| KeyRange { start, ..range });
            Ok(Some((stream::iter(groups).map(|group| Ok(group.item)), (view, rest))))
        };
        stream::try_unfold((self.clone(), Some(range)), read_page).try_flatten().boxed()
    }
}
