//! The life cycle of a chunked upload, which its marker record in `_uploads` holds.
//!
//! The marker is saved before the first chunk. It leaves `Open` through one compare-and-set: to `Closed` by
//! the uploader, before the manifest is written, or to `Aborted`, before any chunk is removed. A manifest
//! therefore never refers to collected chunks, however long the uploader pauses.

mod collector;

use std::time::{Duration, SystemTime};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use futures::TryStreamExt;
use jesper_types::wire::Condition;
use jesper_types::{
    Key, KeyRange, Operation, RecordHeader, RequestId, Salt, UPLOADS_NAMESPACE, decode, encode,
};

use super::cipher::RecordCipher;
use super::envelope::Envelope;
use super::manifest::ChunkKeys;
use super::{Client, Metadata, ObjectError, ObjectResult, Part, PutOptions, Saved, UploadId, Visibility};
use crate::{Error, ReadOptions, WriteOptions};

/// The version of a marker in the `Open` state.
const OPEN_VERSION: u64 = 1;

/// An unfinished large value. Its parts can be written concurrently, also by several processes.
#[derive(Clone)]
pub struct Upload {
    pub(super) client: Client,
    pub(super) chunk_keys: ChunkKeys,
    pub(super) cipher: RecordCipher,
    marker: Marker,
    metadata: Metadata,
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
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
enum State {
    Open,
    /// The manifest is written with this id only, so it applies at most once and not after the id expires.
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
        let marker_key = build_marker_key(key.namespace(), id);
        let page = self
            .upload_records
            .get_version(self.lab(), &marker_key, OPEN_VERSION, ReadOptions::default())
            .await?;
        let marker = page.get_live().and_then(|record| Marker::from_header(&record.header));
        let marker = marker.filter(|marker| marker.key == *key && marker.state != State::Aborted);
        let mut upload = self.attach_upload(marker.ok_or(ObjectError::UploadNotOpen(id))?)?;
        let stored =
            page.find_version(OPEN_VERSION).and_then(|record| record.value.clone()).unwrap_or_default();
        upload.metadata =
            Metadata::decrypt(stored, &upload.cipher).ok_or_else(|| ObjectError::NoDataKey(key.clone()))?;
        Ok(upload)
    }

    /// Lists this lab's unfinished uploads to `namespace`, or to every namespace.
    pub async fn list_uploads(&self, namespace: Option<&str>) -> ObjectResult<Vec<PendingUpload>> {
        let range = match namespace {
            Some(namespace) => {
                KeyRange::prefix(Key::new(UPLOADS_NAMESPACE, format!("to/{namespace}/"))?.as_bytes())
            }
            None => Key::get_namespace_range(UPLOADS_NAMESPACE),
        };
        let headers: Vec<_> = self.list_headers(self.lab(), range, u64::MAX, false).try_collect().await?;
        let parse = |header| Some(PendingUpload { marker: Marker::from_header(&header)?, header });
        Ok(headers.into_iter().filter_map(parse).collect())
    }

    pub(crate) async fn open_upload(
        &self,
        key: &Key,
        visibility: Visibility,
        metadata: Metadata,
        is_multipart: bool,
    ) -> ObjectResult<Upload> {
        let metadata = &metadata;
        let write_marker = |salt, options| async move {
            let marker =
                Marker { id: UploadId(salt), key: key.clone(), visibility, is_multipart, state: State::Open };
            let upload = self.attach_upload(marker)?;
            let operation =
                Operation::Put { value: metadata.encrypt(&upload.cipher)?, metadata: encode(&upload.marker) };
            self.upload_records.write(upload.marker.build_key(), operation, options).await?;
            Ok(Upload { metadata: metadata.clone(), ..upload })
        };
        self.write_with_salt(visibility, write_marker).await
    }

    fn attach_upload(&self, marker: Marker) -> ObjectResult<Upload> {
        let cipher = self.create_cipher(&marker.key, marker.get_salt().as_ref())?;
        let chunk_keys = ChunkKeys::new(&marker.key, marker.id);
        Ok(Upload { client: self.clone(), chunk_keys, cipher, marker, metadata: Metadata::default() })
    }

    /// Returns false if the marker had already left the `Open` state.
    async fn leave_open_state(&self, marker: &Marker, state: State) -> ObjectResult<bool> {
        let operation =
            Operation::Put { value: Bytes::new(), metadata: encode(&Marker { state, ..marker.clone() }) };
        match self.write_record(&marker.build_key(), operation, Condition::Version(OPEN_VERSION)).await {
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

    /// Saves the concatenation of `parts` under the key, and removes all other parts. A call that failed as
    /// unavailable can be repeated for ten minutes.
    pub async fn complete(&self, parts: &[Part], options: PutOptions) -> ObjectResult<Saved> {
        if parts.iter().any(|part| part.upload_id != self.id()) {
            return Err(ObjectError::InvalidArgument(format!(
                "a part does not belong to upload {}",
                self.id()
            )));
        }
        let envelope = Envelope {
            size: parts.iter().map(Part::size).sum(),
            upload_id: Some(self.id()),
            encryption: self.marker.get_salt().zip(self.cipher.compute_key_commitment()),
            metadata: options.metadata.encrypt(&self.cipher)?,
        };
        let references: Vec<_> = parts.iter().flat_map(|part| part.references.clone()).collect();
        let references = self.shorten_manifest(references).await?;

        let (request_id, is_retry) = self.close().await?;
        let operation = Operation::Put { value: encode(&references).into(), metadata: envelope.encode() };
        let write_options =
            WriteOptions { condition: options.condition, request_id: Some(request_id), is_retry };
        let result = self.client.records.write(self.key().clone(), operation, write_options).await;
        // The collector repeats a clean-up that fails, so its errors do not change the result.
        let _ = match &result {
            Ok(_) => self.clean_up(self.marker.is_multipart).await,
            // Another process can be completing a multipart upload with a different condition.
            Err(Error::Conflict { .. }) if !self.marker.is_multipart => self.clean_up(true).await,
            Err(_) => Ok(()),
        };
        Ok(result?)
    }

    /// Ends the upload and removes its chunks. Without the purge permission, that is left to the collector.
    pub async fn abort(&self) -> ObjectResult<()> {
        if !self.client.leave_open_state(&self.marker, State::Aborted).await? {
            // After a long pause, this process can have saved chunks that no marker leads the collector to.
            let history = self.client.read_saved_history(&self.marker.build_key()).await?;
            let mut markers = history.records.iter().filter_map(|link| Marker::from_header(&link.header));
            if markers.any(|marker| marker.state == State::Aborted) {
                let _ = self.purge_unreferenced_chunks().await;
            }
            return Err(ObjectError::UploadNotOpen(self.id()));
        }
        match self.purge_unreferenced_chunks().await {
            Ok(_) | Err(ObjectError::Record(Error::PermissionDenied(_))) => Ok(()),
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

    /// Returns the request id for the manifest, and whether an earlier call may have used it.
    async fn close(&self) -> ObjectResult<(RequestId, bool)> {
        let request_id = self.client.records.create_request_id();
        if self.client.leave_open_state(&self.marker, State::Closed(request_id)).await? {
            return Ok((request_id, false));
        }
        match self.client.resume_upload(self.key(), self.id()).await?.marker.state {
            State::Closed(request_id) => Ok((request_id, true)),
            State::Open | State::Aborted => Err(ObjectError::UploadNotOpen(self.id())),
        }
    }

    async fn purge_unreferenced_chunks(&self) -> ObjectResult<u64> {
        let history = self.client.read_saved_history(self.key()).await?;
        self.client.purge_unreferenced_chunks(self.key(), self.id(), &history).await
    }

    /// Purges the unreferenced chunks if `has_unreferenced_records` is set, and then the marker.
    async fn clean_up(&self, has_unreferenced_records: bool) -> ObjectResult<()> {
        if has_unreferenced_records {
            self.purge_unreferenced_chunks().await?;
        }
        self.client.write_record(&self.marker.build_key(), Operation::Purge, Condition::Always).await?;
        Ok(())
    }
}

impl PendingUpload {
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

impl Marker {
    /// Returns `None` for a record that has overwritten the result of the compare-and-set.
    fn from_header(header: &RecordHeader) -> Option<Self> {
        let marker = decode::<Self>(&header.metadata).ok()?;
        let expected_version = OPEN_VERSION + u64::from(marker.state != State::Open);
        (marker.build_key() == header.key && header.version == expected_version).then_some(marker)
    }

    fn build_key(&self) -> Key {
        build_marker_key(self.key.namespace(), self.id)
    }

    fn get_salt(&self) -> Option<Salt> {
        (self.visibility == Visibility::Private).then_some(self.id.0)
    }
}

/// As in a chunk key, the second segment is the namespace against which nodes check the writer's scope.
fn build_marker_key(namespace: &str, id: UploadId) -> Key {
    Key::new(UPLOADS_NAMESPACE, format!("to/{namespace}/{id}"))
        .expect("a marker key is shorter than the key limit")
}
