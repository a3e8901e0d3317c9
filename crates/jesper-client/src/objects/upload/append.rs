//! Appends: uploads whose value starts with all chunks of the key's current version (journal/chunk-reuse.md).
//!
//! An append has its own marker and record key. Its chunks form one part among those of the upload that it extends,
//! and its manifest applies only directly after its base version, in a shard without a later possible loss. So the
//! inherited chunks are referenced without a gap, and a removal must spare the new ones only while that upload is current.

use std::collections::HashMap;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use jesper_types::{
    Hash, HistoryRange, RecordHeader, RequestId, get_salt_generation, hash_object, list_possible_losses,
};
use tokio::io::{AsyncRead, AsyncReadExt};

use crate::objects::chunk_cipher::ChunkCiphers;
use crate::objects::manifest::{ChunkKeys, ChunkReference, decode_references};
use crate::objects::part::read_chunk;
use crate::objects::{ENCRYPTION_OVERHEAD, Envelope};
use crate::{
    CHUNK_BYTES, Client, Environment, Metadata, Object, ObjectResult, Part, StagedValue, UploadId, Visibility,
};

/// An append's part id is this tag and 56 bits of a hash of its upload's id.
const PART_ID_TAG: u64 = 0xff << 56;
/// The bits of that part id that its manifest's request id has too.
const ID_MASK: u64 = (1 << 40) - 1;
/// Each append can end with a short chunk. After this many, a put of the whole value starts again.
const MAX_SHORT_CHUNKS: usize = 1024;
/// The new references then fit in the manifest without a further level of index chunks.
const MAX_BASE_REFERENCES: usize = 8192;

/// The version that an append extends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Base {
    pub upload_id: UploadId,
    pub version: u64,
}

/// What the process that has started an append knows about its base.
pub(in crate::objects) struct Inheritance {
    pub header: RecordHeader,
    /// The last possible loss of the key's shard before the base was read.
    pub known_loss: Option<Hash>,
}

impl Object {
    /// Returns whether `reader` starts with this value, and [`Self::stage_append`] can then reuse its chunks. It reads up
    /// to the first difference, and downloads no data chunk.
    pub async fn is_prefix_of(&self, mut reader: impl AsyncRead + Unpin) -> ObjectResult<bool> {
        let Some(ciphers) = self.find_inheritable_ciphers() else { return Ok(false) };
        for reference in self.list_all_references().await?.iter().filter(|reference| !reference.is_index) {
            let mut chunk = Vec::with_capacity(reference.size as usize + ENCRYPTION_OVERHEAD);
            (&mut reader).take(reference.size).read_to_end(&mut chunk).await?;
            if !ciphers.matches_chunk(reference, Bytes::from(chunk)) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Uploads `suffix`, which can be empty, for a version that consists of this value and those bytes. Its commit fails
    /// with a conflict unless this version is still current.
    ///
    /// Returns `None`, and reads nothing, if the chunks cannot be reused: this version is not current, is inline or
    /// incomplete, precedes a possible loss, has too many short chunks, or has a key that is replaced or from before release 0.5.0.
    pub async fn stage_append(
        &self,
        mut suffix: impl AsyncRead + Unpin,
    ) -> ObjectResult<Option<StagedValue>> {
        let (client, key) = (&self.client, self.info.key());
        let (Some(upload_id), Some(mut ciphers)) = (self.info.upload_id, self.find_inheritable_ciphers())
        else {
            return Ok(None);
        };
        // A loss that this client learns of later, even during the next read, counts as following the base.
        let known_loss = client.records.find_known_loss(key);
        let visibility = client.resolve_visibility(key, &Default::default()).await?;
        let (latest, prefix) =
            tokio::try_join!(client.get_header(client.lab(), key), self.find_saved_part(upload_id))?;
        let base = &self.info.header;
        let is_base = |latest: &RecordHeader| {
            (latest.version, latest.value_hash, &latest.metadata)
                == (base.version, base.value_hash, &base.metadata)
        };
        let (Some(header), Some(mut prefix)) = (latest.filter(is_base), prefix) else { return Ok(None) };
        if self.info.is_private() != (visibility == Visibility::Private)
            || (known_loss.is_some() && !self.follows_all_losses().await?)
        {
            return Ok(None);
        }
        let base = Some(Base { upload_id, version: header.version });
        let mut upload = client.open_upload_on(key, visibility, Metadata::default(), false, base).await?;
        // A revoked user can hold the keys of an earlier generation, and a new version must not depend on those.
        let base_salt = Envelope::from_header(&header).encryption.map(|(salt, _)| salt);
        if base_salt.as_ref().map(get_salt_generation)
            != upload.marker.get_salt().as_ref().map(get_salt_generation)
        {
            return upload.abort().await.map(|()| None);
        }
        let (part_id, first_chunk) = (derive_part_id(upload.id()), read_chunk(&mut suffix).await);
        let first_chunk = upload.abort_on_error(first_chunk.map_err(Into::into)).await?;
        if !first_chunk.is_empty() {
            ciphers.add_part(part_id, &upload.cipher);
        }
        upload.chunk_ciphers = ciphers.into();
        upload.inheritance = Some(Inheritance { header, known_loss }.into());
        prefix.upload_id = upload.id();
        let part = upload.write_chunks(part_id, first_chunk, suffix, HashMap::new()).await?;
        Ok(Some(StagedValue::from_parts(upload, vec![prefix, part])))
    }

    fn find_inheritable_ciphers(&self) -> Option<ChunkCiphers> {
        let is_own_manifest = self.info.owner == self.client.lab() && self.info.is_chunked();
        let ciphers =
            is_own_manifest.then(|| ChunkCiphers::from_manifest(&self.info, &self.stored).ok())??;
        ciphers.is_inheritable().then_some(ciphers)
    }

    /// Returns whether this version was written after each possible loss of its key. Otherwise a lost write can have
    /// removed it, and the removal of its chunks can still be running.
    async fn follows_all_losses(&self) -> ObjectResult<bool> {
        let range = HistoryRange::from_version(self.info.header.version);
        let page = self.client.read_saved_versions(self.info.key(), range).await?;
        let losses = list_possible_losses(&self.client.records.get_lineage(&page.shard.id));
        let link = page.find_version(self.info.header.version);
        Ok(link.is_some_and(|link| losses.iter().all(|loss| loss.precedes_version(&link.header))))
    }

    /// Returns this value as a part, if a quorum lists each of its chunks.
    async fn find_saved_part(&self, upload_id: UploadId) -> ObjectResult<Option<Part>> {
        let all_references = self.list_all_references().await?;
        let references = decode_references(&self.stored).unwrap_or_default();
        if references.len() > MAX_BASE_REFERENCES
            || all_references.len() >= self.info.size as usize / CHUNK_BYTES + MAX_SHORT_CHUNKS
        {
            return Ok(None);
        }
        let (headers, _) = self
            .client
            .list_saved_chunks(&ChunkKeys::new(self.info.key(), upload_id), self.info.is_private())
            .await;
        let saved =
            HashMap::<_, _>::from_iter(headers.into_iter().map(|chunk| (chunk.reference.name, chunk)));
        let find_chunk = |reference: ChunkReference| {
            let chunk = saved.get(&reference.name).filter(|chunk| chunk.reference.hash == reference.hash)?;
            Some(crate::objects::part::SavedChunk { reference, shard: chunk.shard })
        };
        let chunks = all_references.into_iter().map(find_chunk).collect::<Option<_>>();
        Ok(chunks.map(|chunks| Part { metadata: Metadata::default(), upload_id, references, chunks }))
    }
}

impl Client {
    /// Returns a random id that differs from those of appends.
    pub(in crate::objects) fn generate_part_id(&self) -> u64 {
        self.records.environment().generate_random() % PART_ID_TAG
    }
}

impl Base {
    /// Returns whether `header` is the version that the append `id` has saved.
    pub fn is_extended_by(&self, header: &RecordHeader, id: UploadId) -> bool {
        header.version.checked_sub(1) == Some(self.version)
            && header.request_id == tag_request_id(header.request_id, id)
    }
}

/// Returns the id of the only part of the append `id`. Any writer can abort a marker with an id of its choice, so it
/// must be infeasible to find a second id for the part of a running append.
pub(super) fn derive_part_id(id: UploadId) -> u64 {
    PART_ID_TAG | u64::from_le_bytes(hash_object("jesper.appended-part", &id).as_chunks().0[0])
}

/// The part of a snapshot or of an earlier release can have the tag too, which only delays the removal of its
/// unreferenced chunks.
pub(in crate::objects) fn is_appended_part(part_id: u64) -> bool {
    part_id & PART_ID_TAG == PART_ID_TAG
}

/// Makes `request_id` identify the append `id`, because its envelope names the upload that it extends.
pub(super) fn tag_request_id(request_id: RequestId, id: UploadId) -> RequestId {
    RequestId { nonce: (request_id.nonce & !ID_MASK) | (derive_part_id(id) & ID_MASK), ..request_id }
}
