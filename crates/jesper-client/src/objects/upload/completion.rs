//! The outcome of a closed upload. The key's history decides it, not the marker.
//!
//! A closed marker names the only request id with which the manifest is written. That id appears in the key's history
//! at most once: with the manifest, or with a cancellation. After a cancellation, one compare-and-set on the marker
//! either names a new id or deletes the marker, and only the deletion permits the removal of chunks.
//!
//! A possible loss of the key's shard can undo a cancellation. After one, the uploader therefore repeats its
//! compare-and-set on the marker before it sends the manifest again. That write and the deletion exclude each other.
//! A possible loss of the marker's shard can undo an abort or a deletion, so no manifest is sent after one.
//!
//! No trim frees a link with an id that a marker names. Once the marker is purged, writers refuse that id's retries.

use std::collections::HashSet;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, future, stream};
use jesper_types::fault_injection::{Rule, is_enforced};
use jesper_types::wire::Condition;
use jesper_types::{Hash, Key, Operation, REQUEST_ID_RETENTION_US, RecordHeader, RequestId, Shard};

use super::append::tag_request_id;
use super::{Marker, OPEN_VERSION, State, Upload};
use crate::objects::Envelope;
use crate::objects::manifest::encode_manifest;
use crate::objects::part::SavedChunk;
use crate::{
    Client, Error, Metadata, ObjectError, ObjectInfo, ObjectResult, Part, ProvedPage, PutOptions, Saved,
    UploadId, WriteOptions,
};

/// An older request id is replaced, because writers could refuse it before the manifest arrives.
const MAX_REQUEST_ID_AGE_US: u64 = REQUEST_ID_RETENTION_US / 10 * 9;

enum CloseOutcome {
    Pending(ClosedMarker),
    Completed(Box<RecordHeader>),
}

enum ManifestOutcome {
    Saved(Box<Saved>),
    /// The marker has changed or had a possible loss, and the key's history has this version of the upload.
    Found(Box<RecordHeader>),
    /// The marker has changed or had a possible loss, and no attempt of this call has applied or can still apply.
    MarkerChanged,
}

/// The version of the marker that permits a call to write the manifest.
#[derive(Clone, Copy)]
struct ClosedMarker {
    version: u64,
    request_id: RequestId,
    /// Another call has written this version.
    is_retry: bool,
    /// The last possible loss of the key's shard that is known to precede this version.
    known_loss: Option<Hash>,
}

impl Upload {
    /// Saves the concatenation of `parts` under the key, and removes all other parts. A call that failed can be
    /// repeated. After [`ObjectError::UploadNotOpen`], [`Client::find_completed_upload`] shows whether another
    /// call has saved a value.
    pub async fn complete(&self, parts: &[Part], options: PutOptions) -> ObjectResult<Saved> {
        if parts.iter().any(|part| part.upload_id != self.id()) {
            return Err(ObjectError::InvalidArgument(format!(
                "a part does not belong to upload {}",
                self.id()
            )));
        }
        let envelope = Envelope {
            size: parts.iter().map(Part::size).sum(),
            upload_id: Some(self.marker.get_chunk_upload_id()),
            encryption: self.marker.get_salt().zip(self.cipher.compute_key_commitment()),
            metadata: options.metadata.encrypt(&self.cipher)?,
        };
        let references: Vec<_> = parts.iter().flat_map(|part| part.references.clone()).collect();
        let mut chunks: Vec<_> = parts.iter().flat_map(|part| part.chunks.clone()).collect();
        let references = self.shorten_manifest(references, &mut chunks).await?;
        let encrypted_keys = self.chunk_ciphers.encrypt_keys(&self.cipher);
        let manifest = Bytes::from(encode_manifest(self.key(), &references, encrypted_keys.as_deref()));
        let condition = match &self.inheritance {
            None => options.condition,
            Some(base) if options.condition.is_met(Some(&base.header)) => {
                Condition::Version(base.header.version)
            }
            Some(base) => {
                // If this fails too, the upload expires.
                let _ = self.abort().await;
                return Err(Error::Conflict { version: base.header.version }.into());
            }
        };

        let closed = match Box::pin(self.close()).await? {
            CloseOutcome::Pending(closed) => closed,
            CloseOutcome::Completed(header) => {
                return Box::pin(self.confirm_completion(*header, manifest, &chunks, &options.metadata))
                    .await;
            }
        };
        let mut result = Box::pin(self.require_saved_chunks(&chunks)).await;
        if result.is_ok() && self.has_marker_loss() {
            result = Err(ObjectError::UploadNotOpen(self.id()));
        }
        if let Err(error) = result {
            // Without a quorum, the clean-up would only wait for another timeout.
            let has_quorum = !matches!(error, ObjectError::Record(Error::Unavailable(_)));
            if has_quorum && !self.marker.is_multipart && !closed.is_retry {
                let _ = self.clean_up(Some(&[])).await;
            }
            return Err(error);
        }
        let operation = Operation::Put { value: manifest.clone(), metadata: envelope.encode() };
        let result = match Box::pin(self.write_manifest(closed, operation, condition, &chunks)).await {
            Ok(ManifestOutcome::Saved(saved)) => Ok(*saved),
            Ok(ManifestOutcome::Found(header)) => {
                return Box::pin(self.confirm_completion(*header, manifest, &chunks, &options.metadata))
                    .await;
            }
            Ok(ManifestOutcome::MarkerChanged) => return Box::pin(self.complete(parts, options)).await,
            Err(ObjectError::Record(error)) => Err(error),
            Err(error) => return Err(error),
        };
        // The collector repeats a clean-up that fails, so its errors do not change the result.
        let _ = match &result {
            Ok(_) => Ok(Box::pin(self.finish_completion(&chunks)).await?),
            Err(Error::InvalidArgument(_)) => {
                let history = self.client.read_saved_history(self.key()).await?;
                if let Some(header) = self.marker.find_saved_manifest(&history) {
                    return Box::pin(self.confirm_completion(header, manifest, &chunks, &options.metadata))
                        .await;
                }
                if has_request(&history, closed.request_id) {
                    // Another process has cancelled this attempt, to abort the upload or to complete it.
                    return Box::pin(self.complete(parts, options)).await;
                }
                Ok(())
            }
            // Another process can be completing a multipart upload with the same request id.
            Err(Error::Conflict { .. } | Error::QuotaExceeded(_) | Error::PermissionDenied(_))
                if !self.marker.is_multipart =>
            {
                self.clean_up(Some(&[])).await
            }
            Err(_) => Ok(()),
        };
        Ok(result?)
    }

    /// Applies `operation` to the key. After each possible loss of its shard that can follow `closed`, it first
    /// checks `chunks`, which that fault can have removed too, and writes the marker again.
    async fn write_manifest(
        &self,
        closed: ClosedMarker,
        operation: Operation,
        condition: Condition,
        chunks: &[SavedChunk],
    ) -> ObjectResult<ManifestOutcome> {
        let ClosedMarker { mut version, request_id, is_retry, mut known_loss } = closed;
        let (client, records) = (&self.client, &self.client.records);
        known_loss = self
            .inheritance
            .as_ref()
            .filter(|_| is_enforced(Rule::SpareAppends))
            .map_or(known_loss, |base| base.known_loss);
        let options = WriteOptions { condition, request_id: Some(request_id), is_retry };
        let mut write = records.prepare_write(self.key().clone(), operation, options)?;
        loop {
            let has_no_later_loss = |shard: &Shard| records.find_last_loss(&shard.id) == known_loss;
            if let Some(saved) = records.continue_write(&mut write, has_no_later_loss).await? {
                return Ok(ManifestOutcome::Saved(Box::new(saved)));
            }
            known_loss = records.find_known_loss(self.key());
            let classify_error = |error| match error {
                ObjectError::Record(error) => write.classify_error(error).into(),
                error => error,
            };
            // The loss can have undone a later version, after which any removal was free to purge the append's chunks.
            if self.inheritance.is_some() {
                let index = client.read_manifest_index(self.key()).await.map_err(classify_error)?;
                let version = index.last_link.as_ref().map_or(0, |latest| latest.version);
                let header = self.marker.find_manifest(&index).cloned().map(Box::new);
                return header.map(ManifestOutcome::Found).ok_or_else(|| Error::Conflict { version }.into());
            }
            self.require_saved_chunks(chunks).await.map_err(classify_error)?;
            let replace_marker = client.replace_marker(&self.marker, version, State::Closed(request_id));
            if !replace_marker.await.map_err(classify_error)? || self.has_marker_loss() {
                let index = client.read_manifest_index(self.key()).await.map_err(classify_error)?;
                let header = self.marker.find_manifest(&index).cloned().map(Box::new);
                return Ok(header.map_or(ManifestOutcome::MarkerChanged, ManifestOutcome::Found));
            }
            version += 1;
        }
    }

    /// Selects the request id for the manifest, unless the key's history already has the manifest.
    async fn close(&self) -> ObjectResult<CloseOutcome> {
        let (client, mut version) = (&self.client, OPEN_VERSION);
        loop {
            let request_id = client.records.create_request_id();
            let request_id =
                self.marker.get_base().map_or(request_id, |_| tag_request_id(request_id, self.id()));
            let known_loss = client.records.find_known_loss(self.key());
            if client.replace_marker(&self.marker, version, State::Closed(request_id)).await? {
                let closed = ClosedMarker { version: version + 1, request_id, is_retry: false, known_loss };
                self.resume_file.as_ref().inspect(|file| file.has_closed_marker.store(true, Relaxed));
                return Ok(CloseOutcome::Pending(closed));
            }
            // The clean-up after a refused put relies on no other process using its request id.
            if self.resume_file.as_ref().is_some_and(|file| !file.has_closed_marker.load(Relaxed)) {
                return Err(ObjectError::UploadNotOpen(self.id()));
            }
            let (page, marker) = client.read_marker(self.key(), self.id()).await?;
            let State::Closed(current_id) = marker.state else {
                return Err(ObjectError::UploadNotOpen(self.id()));
            };
            let age = request_id.created_at.saturating_sub(current_id.created_at);
            let mut unusable_ids = list_request_ids(&page);
            unusable_ids.retain(|&id| id != current_id || age > MAX_REQUEST_ID_AGE_US);
            let history = client.cancel_requests(self.key(), &unusable_ids).await?;
            if let Some(header) = self.marker.find_saved_manifest(&history) {
                return Ok(CloseOutcome::Completed(Box::new(header)));
            }
            version = page.get_latest().map_or(version, |latest| latest.header.version);
            if !has_request(&history, current_id) {
                let closed =
                    ClosedMarker { version, request_id: current_id, is_retry: true, known_loss: None };
                return Ok(CloseOutcome::Pending(closed));
            }
        }
    }

    /// Returns the proof of the version `header` of this upload, if it has `manifest` and `metadata`, and `chunks` exist.
    async fn confirm_completion(
        &self,
        header: RecordHeader,
        manifest: Bytes,
        chunks: &[SavedChunk],
        metadata: &Metadata,
    ) -> ObjectResult<Saved> {
        // Each encryption of the metadata has another nonce, so the envelopes of two calls differ.
        let saved_metadata = Metadata::decrypt(Envelope::from_header(&header).metadata, &self.cipher);
        if !header.matches_value(&manifest) || saved_metadata.as_ref() != Some(metadata) {
            return Err(ObjectError::UploadNotOpen(self.id()));
        }
        let operation = Operation::Put { value: manifest, metadata: header.metadata };
        let saved = self.client.records.confirm_write(header.key, operation, header.request_id).await?;
        Box::pin(self.finish_completion(chunks)).await?;
        Ok(saved)
    }

    /// Cleans up after the manifest is saved, and fails unless `chunks` still exist. No condition spans
    /// shards, so a manifest can apply after the loss of a chunk. That version stays current, because another
    /// call can have confirmed it before the loss.
    async fn finish_completion(&self, chunks: &[SavedChunk]) -> ObjectResult<()> {
        let clean_up = self.clean_up((self.marker.is_multipart || self.is_resumed).then_some(chunks));
        match future::join(clean_up, self.require_saved_chunks(chunks)).await.1 {
            Err(ObjectError::Record(Error::Unavailable(answers))) => {
                Err(Error::OutcomeUnknown(answers).into())
            }
            result => result,
        }
    }

    /// Purges the unreferenced chunks outside `saved_chunks` if that is given, and then the marker. If it cannot
    /// purge the chunks, it deletes the marker, which ends the upload and leaves them to the collector.
    /// The manifest must be saved, or this call must be the only one that can have sent it.
    async fn clean_up(&self, saved_chunks: Option<&[SavedChunk]>) -> ObjectResult<()> {
        self.resume_file.as_ref().inspect(|file| file.remove());
        let result = match saved_chunks {
            Some(chunks) => Box::pin(self.purge_surplus_records(chunks)).await,
            None => Ok(0),
        };
        let operation = if result.is_ok() { Operation::Purge } else { Operation::Delete };
        self.client.write_record(&self.marker.build_key(), operation, Condition::Always).await?;
        Ok(())
    }

    /// Reads the key's history only if the upload has a chunk outside `saved_chunks`, to which another version can refer.
    async fn purge_surplus_records(&self, saved_chunks: &[SavedChunk]) -> ObjectResult<u64> {
        let client = &self.client;
        if !saved_chunks.is_empty() {
            let names = HashSet::<_>::from_iter(saved_chunks.iter().map(|chunk| chunk.reference.name));
            let surplus = client
                .list_chunks_except(&self.chunk_keys, |name| name.is_some_and(|name| names.contains(&name)));
            let surplus: Vec<_> = surplus.try_collect().await?;
            if surplus.iter().all(|header| self.chunk_keys.parse_chunk_key(&header.key).is_none()) {
                return client.purge_records(stream::iter(surplus).map(Ok).boxed(), None).await;
            }
        }
        let index = client.read_manifest_index(self.key()).await?;
        client.purge_unreferenced_chunks(&self.marker, &index).await
    }
}

impl Client {
    /// Returns the version of `key` that upload `id` has saved, also if it has since been replaced or removed,
    /// but not if it is trimmed.
    /// Fails with [`ObjectError::LostChunk`] if a possible loss has removed a chunk of that version.
    pub async fn find_completed_upload(&self, key: &Key, id: UploadId) -> ObjectResult<Option<ObjectInfo>> {
        let index = self.read_manifest_index(key).await?;
        let Some(header) = index.list_manifests(id).next() else { return Ok(None) };
        Box::pin(self.require_no_lost_chunk(header, id)).await?;
        Ok(Some(self.describe_header(self.lab(), header.clone())))
    }

    /// Makes sure that no further manifest follows for the closed `marker`, whose record has the history `page`.
    /// Returns the history of its key, or `None` if the marker has changed since `page` was read.
    pub(super) async fn end_closed_upload(
        &self,
        marker: &Marker,
        page: &ProvedPage,
    ) -> ObjectResult<Option<ProvedPage>> {
        let needs_cancellation = is_enforced(Rule::CancelManifest) && !is_ended_by_uploader(marker, page);
        let request_ids = if needs_cancellation { list_request_ids(page) } else { Vec::new() };
        let history = self.cancel_requests(&marker.key, &request_ids).await?;
        if let Some(latest) = page.get_latest().map(|latest| &latest.header).filter(|latest| latest.is_live)
            && marker.find_saved_manifest(&history).is_none()
        {
            // Unlike a put, this write is accepted above the quota.
            match self.write_record(&latest.key, Operation::Delete, Condition::Version(latest.version)).await
            {
                Err(Error::Conflict { .. }) => return Ok(None),
                result => result?,
            };
        }
        Ok(Some(history))
    }

    /// Returns a history of `key` that has each of `request_ids`. An unused id is used for a write that changes no
    /// value. An id applies at most once, so a delayed manifest then never does.
    async fn cancel_requests(&self, key: &Key, request_ids: &[RequestId]) -> ObjectResult<ProvedPage> {
        let mut history = self.read_saved_history(key).await?;
        while let Some(&request_id) = request_ids.iter().find(|&&id| !has_request(&history, id)) {
            let (operation, condition) = match history.get_latest() {
                Some(_) => (Operation::Expire { versions: Vec::new(), byte_count: 0 }, Condition::Always),
                None => (Operation::Delete, Condition::Version(0)),
            };
            debug_assert!(condition.is_cancellation(&operation));
            let options = WriteOptions { condition, request_id: Some(request_id), is_retry: true };
            let error = match self.records.write(key.clone(), operation, options).await {
                Ok(_) => None,
                Err(Error::Conflict { version: 1.. }) if condition != Condition::Always => None,
                // The manifest can have used the id first.
                Err(error @ Error::InvalidArgument(_)) => Some(error),
                Err(error) => return Err(error.into()),
            };
            history = self.read_saved_history(key).await?;
            if let Some(error) = error.filter(|_| !has_request(&history, request_id)) {
                return Err(error.into());
            }
        }
        Ok(history)
    }
}

pub(super) fn has_request(history: &ProvedPage, request_id: RequestId) -> bool {
    history.records.iter().any(|link| link.header.request_id == request_id)
}

/// Returns whether the only process that can write the manifest has deleted `marker`, whose record has the history
/// `page`. It does so only after a final outcome. A version by another user proves nothing about that process.
fn is_ended_by_uploader(marker: &Marker, page: &ProvedPage) -> bool {
    !marker.is_multipart
        && page.get_latest().is_some_and(|latest| {
            !latest.header.is_live
                && page.records.iter().all(|link| link.header.author == latest.header.author)
        })
}

/// Returns the request ids that the versions of a marker in `page` have named.
pub(super) fn list_request_ids(page: &ProvedPage) -> Vec<RequestId> {
    let markers = page.records.iter().filter_map(|link| Marker::from_header(&link.header));
    markers.filter_map(|marker| marker.state.get_request_id()).collect()
}
