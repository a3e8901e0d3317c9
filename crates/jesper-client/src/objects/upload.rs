//! The life cycle of a chunked upload, which its marker record in `_uploads` holds.
//!
//! The marker is saved before the first chunk. It leaves `Open` through one compare-and-set: to `Closed` by
//! the uploader, before the manifest is written, or to `Aborted`, before any chunk is removed. A manifest
//! therefore never refers to collected chunks, however long the uploader pauses. [`completion`] describes what
//! follows `Closed`.

mod append;
mod collector;
mod completion;
mod resumption;

use std::io::{self, Read, Write};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, future, stream};
use jesper_types::wire::Condition;
use jesper_types::{
    Key, KeyRange, Operation, RecordHeader, RequestId, Salt, ShardId, UPLOADS_NAMESPACE, decode, encode,
};

pub(super) use self::append::is_appended_part;
use self::append::{Base, Inheritance, derive_part_id};
pub use self::collector::{UncertainUploads, UploadReport};
use self::completion::list_request_ids;
use self::resumption::ResumeFile;
use super::chunk_cipher::ChunkCiphers;
use super::cipher::RecordCipher;
use super::manifest::ChunkKeys;
use super::manifest_index::ManifestIndex;
use super::{Client, Metadata, ObjectError, ObjectResult, PutOptions, UploadId, Visibility};
use crate::{Error, ProvedPage, ReadOptions};

/// The version of a marker in the `Open` state.
const OPEN_VERSION: u64 = 1;
const MAX_HISTORY_READS_IN_FLIGHT: usize = 32;

/// An unfinished large value. Its parts can be written concurrently, also by several processes.
#[derive(Clone)]
pub struct Upload {
    pub(super) client: Client,
    pub(super) chunk_keys: ChunkKeys,
    pub(super) cipher: RecordCipher,
    pub(super) chunk_ciphers: Arc<ChunkCiphers>,
    marker: Marker,
    /// The shard that saved the first version of `marker`.
    pub(super) marker_shard: ShardId,
    metadata: Metadata,
    inheritance: Option<Arc<Inheritance>>,
    resume_file: Option<Arc<ResumeFile>>,
    /// An interrupted put can have saved chunks that this one does not use.
    is_resumed: bool,
}

/// An upload whose marker still exists.
#[derive(Clone, Debug)]
pub struct PendingUpload {
    marker: Marker,
    header: RecordHeader,
}

/// Stored as the header metadata of the marker record. While `Open`, the value holds the object's metadata.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
struct Marker {
    id: UploadId,
    key: Key,
    visibility: Visibility,
    is_multipart: bool,
    state: State,
    #[borsh(serialize_with = "Layout::serialize_trailer", deserialize_with = "Layout::deserialize_trailer")]
    layout: Layout,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
enum Layout {
    Whole,
    Append(Base),
    /// The marker ends before this field, and the record key encrypts the chunks.
    Unspecified,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
enum State {
    Open,
    /// The manifest is written with this id only, so it applies at most once.
    Closed(RequestId),
    Aborted,
}

impl Client {
    /// Starts a multipart upload. [`Upload::metadata`] returns `options.metadata` in any later process.
    pub async fn create_upload(&self, key: &Key, options: PutOptions) -> ObjectResult<Upload> {
        let visibility = self.resolve_visibility(key, &options).await?;
        self.open_upload(key, visibility, options.metadata, true).await
    }

    /// Returns the upload `id` of `key`, unless it is completed or aborted.
    pub async fn resume_upload(&self, key: &Key, id: UploadId) -> ObjectResult<Upload> {
        let (page, marker) = self.read_marker(key, id).await?;
        if marker.get_base().is_some() || self.has_ended(&marker).await? {
            return Err(ObjectError::UploadNotOpen(id));
        }
        let cipher = self.create_cipher(key, marker.get_salt().as_ref())?;
        let open_record = page.find_version(OPEN_VERSION).ok_or(ObjectError::UploadNotOpen(id))?;
        let stored = open_record.value.clone().unwrap_or_default();
        let metadata =
            Metadata::decrypt(stored, &cipher).ok_or_else(|| ObjectError::NoDataKey(key.clone()))?;
        let marker_shard = self.records.find_committing_shard(page.shard.id, &open_record.header);
        Ok(self.attach_upload(marker, marker_shard, cipher, metadata))
    }

    /// Lists this lab's upload markers for `namespace`, or for every namespace. Some can belong to ended uploads.
    pub async fn list_uploads(&self, namespace: Option<&str>) -> ObjectResult<Vec<PendingUpload>> {
        let range = match namespace {
            Some(namespace) => build_marker_range(namespace)?,
            None => Key::get_namespace_range(UPLOADS_NAMESPACE),
        };
        let headers: Vec<_> = self.list_headers(self.lab(), range, u64::MAX, false).try_collect().await?;
        let parse = |header| Some(PendingUpload { marker: Marker::from_header(&header)?, header });
        Ok(headers.into_iter().filter_map(parse).collect())
    }

    /// Lists this lab's uploads to `namespace` that are neither completed nor aborted.
    pub async fn list_open_uploads(&self, namespace: &str) -> ObjectResult<Vec<PendingUpload>> {
        stream::iter(self.list_uploads(Some(namespace)).await?)
            .map(|upload| async move { Ok((!self.has_ended(&upload.marker).await?).then_some(upload)) })
            .buffered(MAX_HISTORY_READS_IN_FLIGHT)
            .try_filter_map(future::ok)
            .try_collect()
            .await
    }

    /// Returns each request id whose link can still decide the outcome of an upload to `namespace`, with its key.
    pub(crate) async fn list_manifest_ids(&self, namespace: &str) -> ObjectResult<Vec<(Key, RequestId)>> {
        let list_ids = |header: RecordHeader| async move {
            let page = self.read_saved_history(&header.key).await?;
            let marker = page.records.iter().find_map(|link| Marker::from_header(&link.header));
            let ids = list_request_ids(&page).into_iter();
            Ok(Vec::from_iter(ids.filter_map(|id| Some((marker.as_ref()?.key.clone(), id)))))
        };
        self.list_headers(self.lab(), build_marker_range(namespace)?, u64::MAX, true)
            .try_filter(|header| future::ready(header.version > OPEN_VERSION && !header.is_purge()))
            .map_ok(list_ids)
            .try_buffer_unordered(MAX_HISTORY_READS_IN_FLIGHT)
            .try_concat()
            .await
    }

    async fn has_ended(&self, marker: &Marker) -> ObjectResult<bool> {
        Ok(match marker.state {
            State::Open => false,
            State::Closed(_) => {
                marker.find_manifest(&Box::pin(self.read_manifest_index(&marker.key)).await?).is_some()
            }
            State::Aborted => true,
        })
    }

    /// Returns all versions of the open or closed marker of upload `id`, and the latest one.
    async fn read_marker(&self, key: &Key, id: UploadId) -> ObjectResult<(ProvedPage, Marker)> {
        let marker_key = build_marker_key(key.namespace(), id);
        let page = self
            .upload_records
            .get_version(self.lab(), &marker_key, OPEN_VERSION, ReadOptions::default())
            .await?
            .into_inner();
        // A version that follows an abort or a deletion does not reopen the upload.
        let parse = |header| {
            Marker::from_header(header).filter(|marker| marker.key == *key && marker.state != State::Aborted)
        };
        let markers: Option<Vec<_>> = page.records.iter().map(|link| parse(&link.header)).collect();
        let marker = markers.and_then(|markers| markers.into_iter().next());
        Ok((page, marker.ok_or(ObjectError::UploadNotOpen(id))?))
    }

    pub(crate) async fn open_upload(
        &self,
        key: &Key,
        visibility: Visibility,
        metadata: Metadata,
        is_multipart: bool,
    ) -> ObjectResult<Upload> {
        self.open_upload_on(key, visibility, metadata, is_multipart, None).await
    }

    async fn open_upload_on(
        &self,
        key: &Key,
        visibility: Visibility,
        metadata: Metadata,
        is_multipart: bool,
        base: Option<Base>,
    ) -> ObjectResult<Upload> {
        let (metadata, layout) = (&metadata, base.map_or(Layout::Whole, Layout::Append));
        let write_marker = |salt, options| async move {
            let marker = Marker {
                id: UploadId(salt),
                key: key.clone(),
                visibility,
                is_multipart,
                state: State::Open,
                layout,
            };
            let cipher = self.create_cipher(key, marker.get_salt().as_ref())?;
            let operation = Operation::Put { value: metadata.encrypt(&cipher)?, metadata: encode(&marker) };
            let saved = self.upload_records.write(marker.build_key(), operation, options).await?;
            Ok(self.attach_upload(marker, saved.shard.id, cipher, metadata.clone()))
        };
        self.write_with_salt(key.namespace(), visibility, write_marker).await
    }

    fn attach_upload(
        &self,
        marker: Marker,
        marker_shard: ShardId,
        cipher: RecordCipher,
        metadata: Metadata,
    ) -> Upload {
        let chunk_ciphers = match marker.layout {
            Layout::Unspecified => ChunkCiphers::Record(cipher.clone()),
            Layout::Whole | Layout::Append(_) => ChunkCiphers::derive(&cipher),
        };
        Upload {
            client: self.clone(),
            chunk_keys: marker.build_chunk_keys(),
            cipher,
            chunk_ciphers: chunk_ciphers.into(),
            marker,
            marker_shard,
            metadata,
            inheritance: None,
            resume_file: None,
            is_resumed: false,
        }
    }

    /// Purges the chunks of the ended upload of `marker` that no retained version in `index` refers to.
    async fn purge_unreferenced_chunks(&self, marker: &Marker, index: &ManifestIndex) -> ObjectResult<u64> {
        self.purge_chunks_except(&marker.key, marker.get_chunk_upload_id(), marker.get_only_part_id(), index)
            .await
    }

    /// Returns false if the marker no longer has `version`.
    async fn replace_marker(&self, marker: &Marker, version: u64, state: State) -> ObjectResult<bool> {
        // Only an empty value is prepaid. A lab above its quota thus keeps the upload open, and can abort it.
        let value = if state == State::Aborted { Bytes::new() } else { Bytes::from_static(&[0]) };
        let operation = Operation::Put { value, metadata: encode(&Marker { state, ..marker.clone() }) };
        match self.write_record(&marker.build_key(), operation, Condition::Version(version)).await {
            Ok(_) => Ok(true),
            Err(Error::Conflict { .. }) => Ok(false),
            Err(error) => Err(error.into()),
        }
    }
}

impl Upload {
    pub fn id(&self) -> UploadId {
        self.marker.id
    }

    pub fn key(&self) -> &Key {
        &self.marker.key
    }

    /// Returns the metadata that [`Client::create_upload`] received.
    pub fn metadata(&self) -> &Metadata {
        &self.metadata
    }

    /// Ends the upload and removes its chunks. Without the purge permission, that is left to the collector.
    /// After a possible loss during the upload, it is left to [`UncertainUploads::Remove`].
    pub async fn abort(&self) -> ObjectResult<()> {
        if !self.client.replace_marker(&self.marker, OPEN_VERSION, State::Aborted).await? {
            Box::pin(self.abort_after_open_state()).await?;
        }
        self.resume_file.as_ref().inspect(|file| file.remove());
        match self.purge_aborted_chunks().await {
            Ok(()) | Err(ObjectError::Record(Error::PermissionDenied(_))) => Ok(()),
            Err(error) => Err(error),
        }
    }

    /// Aborts the upload if `result` is an error, unless that would only wait for another timeout.
    pub(crate) async fn abort_on_error<T>(&self, result: ObjectResult<T>) -> ObjectResult<T> {
        if !matches!(
            result,
            Ok(_)
                | Err(ObjectError::Record(
                    Error::Unavailable(_) | Error::OutcomeUnknown(_) | Error::Conflict { .. }
                ))
        ) {
            // If this fails too, the upload expires.
            let _ = self.abort().await;
        }
        result
    }

    /// Cancels the completion of a closed upload. Fails if the upload has already ended.
    async fn abort_after_open_state(&self) -> ObjectResult<()> {
        let not_open = ObjectError::UploadNotOpen(self.id());
        loop {
            let page = self.client.read_saved_history(&self.marker.build_key()).await?;
            let mut markers = page.records.iter().map(|link| Marker::from_header(&link.header));
            let is_closed = markers
                .clone()
                .next()
                .flatten()
                .is_some_and(|marker| marker.state.get_request_id().is_some());
            if !is_closed {
                // After a long pause, this process can have saved chunks that no marker leads the collector to.
                if markers.any(|marker| marker.is_some_and(|marker| marker.state == State::Aborted)) {
                    let _ = self.purge_aborted_chunks().await;
                }
                return Err(not_open);
            }
            if let Some(history) = self.client.end_closed_upload(&self.marker, &page).await? {
                return self.marker.find_saved_manifest(&history).map_or(Ok(()), |_| Err(not_open));
            }
        }
    }

    /// Returns whether this client knows a possible loss of the marker's shard since the upload started. It can have
    /// undone an abort whose purges are still to come, which no read of the chunks shows.
    fn has_marker_loss(&self) -> bool {
        let records = &self.client.records;
        records.find_known_loss(&self.build_marker_key()) != records.find_last_loss(&self.marker_shard)
    }

    pub(super) fn build_marker_key(&self) -> Key {
        self.marker.build_key()
    }

    async fn purge_aborted_chunks(&self) -> ObjectResult<()> {
        let history = self.client.read_saved_history(self.key()).await?;
        if !self.client.is_upload_uncertain(&self.marker, &history).await? {
            self.client
                .purge_unreferenced_chunks(&self.marker, &ManifestIndex::from_history(&history))
                .await?;
        }
        Ok(())
    }
}

impl PendingUpload {
    /// For an append: returns the keys of the upload that it extends, and the id of its own part among them.
    pub(super) fn find_appended_part(&self) -> Option<(ChunkKeys, u64)> {
        Some((self.marker.build_chunk_keys(), self.marker.get_only_part_id()?))
    }

    pub fn id(&self) -> UploadId {
        self.marker.id
    }

    pub fn key(&self) -> &Key {
        &self.marker.key
    }

    pub fn is_aborted(&self) -> bool {
        self.marker.state == State::Aborted
    }

    /// Returns when the upload was created, or when it was closed or aborted.
    pub fn get_update_time(&self) -> SystemTime {
        SystemTime::UNIX_EPOCH + Duration::from_micros(self.header.timestamp)
    }
}

impl State {
    fn get_request_id(self) -> Option<RequestId> {
        if let Self::Closed(request_id) = self { Some(request_id) } else { None }
    }
}

impl Marker {
    /// Returns `None` for a tombstone, and for a record that no compare-and-set of this module writes.
    fn from_header(header: &RecordHeader) -> Option<Self> {
        let marker = decode::<Self>(&header.metadata).ok()?;
        let has_expected_version = match marker.state {
            State::Open => header.version == OPEN_VERSION,
            State::Closed(_) => header.version > OPEN_VERSION,
            State::Aborted => header.version == OPEN_VERSION + 1,
        };
        (header.is_live && marker.build_key() == header.key && has_expected_version).then_some(marker)
    }

    fn build_key(&self) -> Key {
        build_marker_key(self.key.namespace(), self.id)
    }

    fn get_base(&self) -> Option<Base> {
        if let Layout::Append(base) = self.layout { Some(base) } else { None }
    }

    /// Returns the id in the keys of this upload's chunks and in its version's envelope.
    fn get_chunk_upload_id(&self) -> UploadId {
        self.get_base().map_or(self.id, |base| base.upload_id)
    }

    /// An append owns one part among the chunks of the upload that it extends.
    fn get_only_part_id(&self) -> Option<u64> {
        self.get_base().map(|_| derive_part_id(self.id))
    }

    fn build_chunk_keys(&self) -> ChunkKeys {
        ChunkKeys::new(&self.key, self.get_chunk_upload_id())
    }

    /// Returns the version that this upload has saved.
    fn find_manifest<'a>(&self, index: &'a ManifestIndex) -> Option<&'a RecordHeader> {
        let is_own =
            |header: &&RecordHeader| self.get_base().is_none_or(|base| base.is_extended_by(header, self.id));
        index.list_manifests(self.get_chunk_upload_id()).find(is_own)
    }

    fn find_saved_manifest(&self, history: &ProvedPage) -> Option<RecordHeader> {
        self.find_manifest(&ManifestIndex::from_history(history)).cloned()
    }

    fn get_salt(&self) -> Option<Salt> {
        (self.visibility == Visibility::Private).then_some(self.id.0)
    }
}

impl Layout {
    fn serialize_trailer(&self, writer: &mut impl Write) -> io::Result<()> {
        if *self == Self::Unspecified { Ok(()) } else { self.serialize(writer) }
    }

    fn deserialize_trailer(reader: &mut impl Read) -> io::Result<Self> {
        let mut trailer = Vec::new();
        if reader.read_to_end(&mut trailer)? == 0 {
            Ok(Self::Unspecified)
        } else {
            Self::try_from_slice(&trailer)
        }
    }
}

fn build_marker_range(namespace: &str) -> ObjectResult<KeyRange> {
    Ok(KeyRange::prefix(Key::new(UPLOADS_NAMESPACE, format!("to/{namespace}/"))?.as_bytes()))
}

/// As in a chunk key, the second segment is the namespace against which nodes check the writer's scope.
fn build_marker_key(namespace: &str, id: UploadId) -> Key {
    Key::new(UPLOADS_NAMESPACE, format!("to/{namespace}/{id}"))
        .expect("a marker key is shorter than the key limit")
}
