//! Reads the bytes of one object version. Every chunk is checked against the hash in its proved manifest.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use jesper_types::Key;
use tokio_util::io::StreamReader;
use tokio_util::task::AbortOnDropHandle;

use super::chunk_cipher::ChunkCiphers;
use super::chunk_windows::MAX_TRANSFER_CHUNKS;
use super::cipher::Purpose;
use super::manifest::{ChunkKeys, ChunkReference, ManifestCursor, ManifestStep};
use super::{CHUNK_BYTES, Client, ObjectError, ObjectInfo, ObjectResult};
use crate::{Consistency, PutOptions, ReadOptions, StagedValue};

/// One proved version of an object. A large value's chunks are fetched when it is read.
#[derive(Clone)]
pub struct Object {
    pub info: ObjectInfo,
    /// No quorum confirmed that this version is current, or that a selected old version is not removed.
    pub is_stale: bool,
    /// The version is that of a snapshot, so its removal is [`ObjectError::PurgedFromSnapshot`].
    pub(crate) is_in_snapshot: bool,
    pub(super) client: Client,
    /// The record's value: the inline bytes as stored, or the manifest.
    pub(crate) stored: Bytes,
}

impl Object {
    /// Returns the whole value. Check `info.size` first, or use [`Self::stream_all`], if it can be large.
    pub async fn read_all(&self) -> ObjectResult<Bytes> {
        if self.info.upload_id.is_none() {
            return self.info.decrypt(Purpose::Value, self.stored.clone(), self.info.size);
        }
        self.read_range(0..self.info.size).await
    }

    /// Returns the bytes of the value that lie in `range`.
    pub async fn read_range(&self, range: Range<u64>) -> ObjectResult<Bytes> {
        let mut pieces: Vec<Bytes> = self.stream_range(range).try_collect().await?;
        Ok(if pieces.len() == 1 { pieces.remove(0) } else { pieces.concat().into() })
    }

    pub fn stream_all(&self) -> BoxStream<'static, ObjectResult<Bytes>> {
        self.stream_range(0..self.info.size)
    }

    /// Yields the bytes of the value that lie in `range`, each piece only after it is verified.
    pub fn stream_range(&self, range: Range<u64>) -> BoxStream<'static, ObjectResult<Bytes>> {
        let end = range.end.min(self.info.size);
        let range = range.start.min(end)..end;
        let object = Arc::new(self.clone());
        if self.info.upload_id.is_none() {
            let read =
                async move { Ok(object.read_all().await?.slice(range.start as usize..range.end as usize)) };
            return stream::once(read).boxed();
        }
        let ciphers = match ChunkCiphers::from_manifest(&self.info, &self.stored) {
            Ok(ciphers) => Arc::new(ciphers),
            Err(error) => return stream::iter([Err(error)]).boxed(),
        };
        let convert = move |object: &Self, chunk, reference: &ChunkReference, bytes| {
            Ok(ciphers.decrypt_chunk(&object.info, reference, chunk)?.slice(bytes))
        };
        object.stream_chunks(range, false, convert)
    }

    /// Uploads the value for `key` in the client's own lab. The copy shares no chunk and no data key with it.
    pub async fn stage_copy(&self, key: &Key, options: &PutOptions) -> ObjectResult<StagedValue> {
        let reader = StreamReader::new(self.stream_all().map_err(io::Error::other));
        self.client.stage_stream(key, reader, options).await.map_err(|error| match error {
            ObjectError::Io(error) => error.downcast().unwrap_or_else(ObjectError::Io),
            error => error,
        })
    }

    /// Yields every index and data chunk as stored, in the order of a [`ManifestCursor`].
    pub(crate) fn stream_stored_chunks(&self) -> BoxStream<'static, ObjectResult<Bytes>> {
        if self.info.upload_id.is_none() {
            return stream::empty().boxed();
        }
        Arc::new(self.clone()).stream_chunks(0..self.info.size, true, |_, chunk, _, _| Ok(chunk))
    }

    /// Fetches the chunks of `range` concurrently. `convert` receives each stored data chunk with its
    /// reference and the plaintext bytes that lie in `range`.
    fn stream_chunks(
        self: Arc<Self>,
        range: Range<u64>,
        yields_index_chunks: bool,
        convert: impl Fn(&Self, Bytes, &ChunkReference, Range<usize>) -> ObjectResult<Bytes>
        + Clone
        + Send
        + 'static,
    ) -> BoxStream<'static, ObjectResult<Bytes>> {
        let cursor = match self.open_manifest(range) {
            Ok(cursor) => cursor,
            Err(error) => return stream::iter([Err(error)]).boxed(),
        };
        let window = self.client.create_transfer_window();
        let tasks = stream::try_unfold(
            (self, cursor, window, convert),
            move |(object, mut cursor, window, convert)| async move {
                let permit = window.acquire_permit().await;
                let task = loop {
                    match cursor.take_step() {
                        None => return Ok(None),
                        Some(ManifestStep::Index(reference)) => {
                            let list = object.load_index_chunk(&mut cursor, &reference).await?;
                            if yields_index_chunks {
                                break tokio::spawn(std::future::ready(Ok(list)));
                            }
                        }
                        Some(ManifestStep::Data(reference, bytes)) => {
                            let (object, convert) = (object.clone(), convert.clone());
                            break tokio::spawn(async move {
                                let chunk = object.fetch_chunk(&reference).await?;
                                convert(&object, chunk, &reference, bytes)
                            });
                        }
                    }
                };
                let task = AbortOnDropHandle::new(task);
                let chunk = async move { ObjectResult::Ok((task.await.map_err(io::Error::from)??, permit)) };
                Ok(Some((chunk, (object, cursor, window, convert))))
            },
        );
        tasks.try_buffered(MAX_TRANSFER_CHUNKS).map_ok(|(chunk, _permit)| chunk).boxed()
    }

    pub(super) fn open_manifest(&self, range: Range<u64>) -> ObjectResult<ManifestCursor> {
        let mut cursor = ManifestCursor::new(range);
        cursor
            .push_list(&self.stored, self.info.size)
            .map_err(|reason| self.info.create_malformed_error(reason))?;
        Ok(cursor)
    }

    /// Fetches the index chunk of `reference`, makes `cursor` descend into it, and returns it.
    pub(super) async fn load_index_chunk(
        &self,
        cursor: &mut ManifestCursor,
        reference: &ChunkReference,
    ) -> ObjectResult<Bytes> {
        let list = self.fetch_chunk(reference).await?;
        cursor.push_list(&list, reference.size).map_err(|reason| self.info.create_malformed_error(reason))?;
        Ok(list)
    }

    pub(super) async fn fetch_chunk(&self, reference: &ChunkReference) -> ObjectResult<Bytes> {
        let upload_id = self.info.upload_id.expect("only a chunked value has a manifest");
        let key = ChunkKeys::new(self.info.key(), upload_id).build_chunk_key(reference.name);
        let options = ReadOptions { consistency: Consistency::Immutable, ..ReadOptions::default() };
        let Client { upload_records, chunk_windows, .. } = &self.client;
        let shard = upload_records.find_known_shard(self.info.owner, &key).map(|shard| shard.id);
        let get = Box::pin(async {
            let _download = upload_records.expect_download(reference.size.min(CHUNK_BYTES as u64));
            upload_records.get(self.info.owner, &key, options).await
        });
        // An index chunk has no task of its own, and a caller that stops polling must not occupy the window.
        let page = if reference.is_index {
            get.await
        } else {
            // The sources' shares are unequal, so the busiest one counts as sending two of them.
            let source_count = upload_records.count_distant_chunk_sources(self.info.owner, &key).unwrap_or(1);
            chunk_windows.run_download(shard, reference.size as usize / source_count.div_ceil(2), get).await
        };
        let latest = page?.into_inner().records.pop();
        match latest
            .filter(|record| record.header.value_hash == reference.hash)
            .and_then(|record| record.value)
        {
            Some(chunk) => Ok(chunk),
            None => Box::pin(self.fetch_replaced_chunk(&key, reference, Consistency::Immutable)).await,
        }
    }

    /// Searches the history of the chunk at `key`. A user without the purge permission can overwrite a chunk,
    /// which must not make its value unreadable.
    pub(super) async fn fetch_replaced_chunk(
        &self,
        key: &Key,
        reference: &ChunkReference,
        consistency: Consistency,
    ) -> ObjectResult<Bytes> {
        let (records, info) = (&self.client.upload_records, &self.info);
        let history = records.get_history(info.owner, key, 1, consistency).await?;
        let link = history.records.iter().find(|link| link.header.value_hash == reference.hash);
        let link = link
            .ok_or_else(|| info.create_malformed_error("a chunk is absent or does not match its manifest"))?;
        let is_purged = history.records[0].header.is_removed(link.header.version);
        let chunk = if is_purged { None } else { records.get_value_of(info.owner, &link.header).await? };
        if let Some(chunk) = chunk {
            return Ok(chunk.into_inner());
        }
        let latest = self.client.get_header(info.owner, info.key()).await?;
        // A possible loss can undo the purge of a key, but not that of its chunks in other shards.
        if latest.as_ref().is_some_and(|latest| {
            (latest.version, latest.value_hash) == (info.header.version, info.header.value_hash)
        }) {
            return Err(info.create_malformed_error("a chunk of its current version is purged"));
        }
        let is_key_live = latest.is_some_and(|latest| latest.is_live);
        let error = ObjectError::from_removed_version(info.key().clone(), info.header.version, is_key_live);
        Err(if self.is_in_snapshot { error.into_snapshot_error() } else { error })
    }
}

impl std::fmt::Debug for Object {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Object").field("info", &self.info).finish_non_exhaustive()
    }
}
