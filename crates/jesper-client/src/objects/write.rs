//! Puts. A small value is one record write; a large one goes through an [`Upload`].

use bytes::Bytes;
use jesper_types::wire::Condition;
use jesper_types::{
    CHUNKS_NAMESPACE, Key, NAMESPACES_NAMESPACE, Operation, SNAPSHOTS_NAMESPACE, Salt, UPLOADS_NAMESPACE,
};
use tokio::io::AsyncRead;

use super::cipher::{Purpose, RecordCipher};
use super::envelope::{Envelope, derive_record_key};
use super::namespace::{create_reserved_error, is_reserved};
use super::part::read_chunk;
use super::{Client, Metadata, ObjectError, ObjectResult, Part, Upload, Visibility};
use crate::{Error, SavedWrite, Verified, WriteOptions};

/// A write that is durable on a quorum, with its certificate.
pub type Saved = Verified<SavedWrite>;

/// How often a read-modify-write starts again after a concurrent write.
pub(super) const MAX_CONFLICT_ATTEMPTS: u32 = 32;

#[derive(Clone, Debug, Default)]
pub struct PutOptions {
    /// Makes the put a compare-and-set, which fails with [`Error::Conflict`].
    pub condition: Condition,
    pub metadata: Metadata,
    /// Applies only to reserved namespaces, which have no settings. The default is private.
    pub visibility: Option<Visibility>,
}

/// A value that has been read completely but is not yet visible under its key.
#[must_use = "a staged value takes effect only through commit"]
pub struct StagedValue(Staged);

enum Staged {
    Inline { client: Client, key: Key, value: Bytes, visibility: Visibility },
    Chunked { upload: Box<Upload>, parts: Vec<Part> },
}

impl Client {
    /// Saves `value` under `key` in this client's lab.
    pub async fn put(&self, key: &Key, value: impl Into<Bytes>) -> ObjectResult<Saved> {
        self.put_with(key, value, PutOptions::default()).await
    }

    pub async fn put_with(
        &self,
        key: &Key,
        value: impl Into<Bytes>,
        options: PutOptions,
    ) -> ObjectResult<Saved> {
        let value = value.into();
        if value.len() > self.inline_limit {
            return Box::pin(self.put_stream(key, &*value, options)).await;
        }
        let visibility = self.resolve_visibility(key, &options).await?;
        self.put_inline(key, value, visibility, options).await
    }

    /// Saves everything that `reader` yields, with a bounded number of chunks in memory.
    pub async fn put_stream(
        &self,
        key: &Key,
        reader: impl AsyncRead + Unpin,
        options: PutOptions,
    ) -> ObjectResult<Saved> {
        self.stage_stream(key, reader, &options).await?.commit(options).await
    }

    /// The first half of [`Self::put_stream`], for callers whose metadata depends on the value's bytes.
    pub async fn stage_stream(
        &self,
        key: &Key,
        mut reader: impl AsyncRead + Unpin,
        options: &PutOptions,
    ) -> ObjectResult<StagedValue> {
        let visibility = self.resolve_visibility(key, options).await?;
        let value = read_chunk(&mut reader).await?;
        if value.len() <= self.inline_limit {
            return Ok(StagedValue(Staged::Inline {
                client: self.clone(),
                key: key.clone(),
                value,
                visibility,
            }));
        }
        let (upload, reusable) =
            self.open_or_resume_upload(key, visibility, options.metadata.clone()).await?;
        let part = upload.write_chunks(self.generate_part_id(), value, reader, reusable).await?;
        Ok(StagedValue::from_parts(upload, vec![part]))
    }

    pub(crate) async fn write_record(
        &self,
        key: &Key,
        operation: Operation,
        condition: Condition,
    ) -> Result<Saved, Error> {
        let options = WriteOptions { condition, ..WriteOptions::default() };
        self.select_session(key).write(key.clone(), operation, options).await
    }

    pub(super) fn select_session(&self, key: &Key) -> &crate::RecordClient {
        let is_upload_record = matches!(key.namespace(), CHUNKS_NAMESPACE | UPLOADS_NAMESPACE);
        if is_upload_record { &self.upload_records } else { &self.records }
    }

    /// Fails if a read shows that `condition` on the liveness of `key` does not hold. After a lost attempt, the write
    /// itself cannot prove that it will never apply.
    pub(super) async fn check_liveness_condition(&self, key: &Key, condition: Condition) -> ObjectResult<()> {
        if !matches!(condition, Condition::Live | Condition::NotLive) {
            return Ok(());
        }
        match Box::pin(self.get_header(self.lab(), key)).await {
            Ok(header) if !condition.is_met(header.as_ref()) => {
                Err(Error::Conflict { version: header.map_or(0, |header| header.version) }.into())
            }
            // The writer decides for a user without the read permission.
            Ok(_) | Err(ObjectError::Record(Error::PermissionDenied(_))) => Ok(()),
            Err(error) => Err(error),
        }
    }

    pub(super) async fn resolve_visibility(
        &self,
        key: &Key,
        options: &PutOptions,
    ) -> ObjectResult<Visibility> {
        require_writable(key)?;
        if key.name().is_empty() {
            return Err(ObjectError::InvalidArgument(format!("the key after {}/ is empty", key.namespace())));
        }
        if is_reserved(key.namespace()) {
            return Ok(options.visibility.unwrap_or_default());
        }
        self.get_visibility(key.namespace()).await
    }

    pub(super) fn create_cipher(&self, key: &Key, salt: Option<&Salt>) -> ObjectResult<RecordCipher> {
        let Some(salt) = salt else { return Ok(RecordCipher { record_key: None }) };
        let namespace_key = self.find_namespace_key(key.namespace(), salt);
        let namespace_key = namespace_key.ok_or_else(|| ObjectError::NoDataKey(key.clone()))?;
        Ok(RecordCipher { record_key: Some(derive_record_key(&namespace_key, key, salt)) })
    }

    async fn put_inline(
        &self,
        key: &Key,
        value: Bytes,
        visibility: Visibility,
        options: PutOptions,
    ) -> ObjectResult<Saved> {
        let (value, PutOptions { condition, metadata, .. }) = (&value, &options);
        self.check_liveness_condition(key, *condition).await?;
        let write = |salt, write_options| async move {
            let salt = (visibility == Visibility::Private).then_some(salt);
            let cipher = self.create_cipher(key, salt.as_ref())?;
            let envelope = Envelope {
                size: value.len() as u64,
                upload_id: None,
                encryption: salt.zip(cipher.compute_key_commitment()),
                metadata: metadata.encrypt(&cipher)?,
            };
            let operation = Operation::Put {
                value: cipher.encrypt(Purpose::Value, value.clone()),
                metadata: envelope.encode(),
            };
            let write_options = WriteOptions { condition: *condition, ..write_options };
            Ok(self.records.write_with_private_id(key.clone(), operation, write_options).await?)
        };
        self.write_with_salt(key.namespace(), visibility, write).await
    }
}

impl StagedValue {
    pub(super) fn from_parts(upload: Upload, parts: Vec<Part>) -> Self {
        Self(Staged::Chunked { upload: Box::new(upload), parts })
    }

    /// Returns the length of the value.
    pub fn size(&self) -> u64 {
        match &self.0 {
            Staged::Inline { value, .. } => value.len() as u64,
            Staged::Chunked { parts, .. } => parts.iter().map(Part::size).sum(),
        }
    }

    /// Saves the value with the condition and metadata of `options`.
    pub async fn commit(self, options: PutOptions) -> ObjectResult<Saved> {
        match self.0 {
            Staged::Inline { client, key, value, visibility } => {
                client.put_inline(&key, value, visibility, options).await
            }
            Staged::Chunked { upload, parts } => {
                if let Err(error) =
                    upload.client.check_liveness_condition(upload.key(), options.condition).await
                {
                    // If this fails too, the upload expires.
                    let _ = upload.abort().await;
                    return Err(error);
                }
                upload.abort_on_error(upload.complete(&parts, options).await).await
            }
        }
    }

    /// Removes the uploaded chunks now. Those of a dropped value are collected later.
    pub async fn discard(self) -> ObjectResult<()> {
        match self.0 {
            Staged::Inline { .. } => Ok(()),
            Staged::Chunked { upload, .. } => upload.abort().await,
        }
    }
}

/// Refuses the namespaces whose records the object layer itself depends on.
pub(super) fn require_writable(key: &Key) -> ObjectResult<()> {
    match key.namespace() {
        CHUNKS_NAMESPACE | NAMESPACES_NAMESPACE | SNAPSHOTS_NAMESPACE | UPLOADS_NAMESPACE => {
            Err(create_reserved_error(key.namespace()))
        }
        _ => Ok(()),
    }
}
