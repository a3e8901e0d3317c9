//! Parts: runs of chunks that are uploaded concurrently and then composed into one value.

use std::collections::{HashMap, VecDeque};
use std::io;

use bytes::{BufMut, Bytes};
use futures::TryFutureExt;
use jesper_types::{ShardId, encode};
use tokio::io::{AsyncRead, AsyncReadExt};
use tokio_util::task::AbortOnDropHandle;

use super::cipher::ENCRYPTION_OVERHEAD;
use super::manifest::{ChunkName, ChunkReference, STRIPE_COUNT};
use super::{CHUNK_BYTES, Metadata, ObjectResult, Upload, UploadId};
use crate::Error;

/// The references in one index chunk, which then covers 4 GiB of data chunks.
const INDEX_CHUNK_REFERENCES: usize = 4096;
/// A longer manifest moves into index chunks. This one takes 0.9 MB.
const MAX_MANIFEST_REFERENCES: usize = 16_384;
/// Later chunks go on while one is slow, up to this many. Saved ones take no memory.
const MAX_UNCOLLECTED_CHUNKS: usize = 256;
/// How many stripes are tried for one chunk.
const MAX_STRIPE_ATTEMPTS: usize = 3;

/// Saved chunks that [`Upload::complete`] can place anywhere in the value.
#[derive(Clone, Debug)]
pub struct Part {
    /// What [`StagedPart::save`] received, such as the part's checksums.
    pub metadata: Metadata,
    pub(super) upload_id: UploadId,
    pub(super) references: Vec<ChunkReference>,
    /// All data and index chunks, also those that `references` lists only through an index chunk.
    pub(super) chunks: Vec<SavedChunk>,
}

#[derive(Clone, Debug, PartialEq)]
pub(super) struct SavedChunk {
    pub reference: ChunkReference,
    /// The shard that has confirmed or listed the chunk.
    pub shard: ShardId,
}

/// The chunks of interrupted attempts at a part, by index.
pub(super) type ReusableChunks = HashMap<u32, Vec<SavedChunk>>;

/// A part that has been read completely. Its last chunks can still be in flight.
#[must_use = "a staged part takes effect only through save"]
pub struct StagedPart {
    pub(super) upload: Upload,
    pub(super) part_id: u64,
    chunks: Vec<SavedChunk>,
    /// The chunks that follow `chunks`.
    tasks: VecDeque<AbortOnDropHandle<ObjectResult<SavedChunk>>>,
}

impl Part {
    pub fn size(&self) -> u64 {
        self.references.iter().map(|reference| reference.size).sum()
    }
}

impl StagedPart {
    pub(super) fn count_chunks(&self) -> usize {
        self.chunks.len() + self.tasks.len()
    }

    /// Waits until at most `max_in_flight` chunks are in flight, and collects the oldest finished ones.
    pub(super) async fn wait_for_chunks(&mut self, max_in_flight: usize) -> ObjectResult<()> {
        loop {
            let is_full = self.tasks.len() > max_in_flight;
            let Some(task) = self.tasks.pop_front_if(|task| is_full || task.is_finished()) else {
                return Ok(());
            };
            self.chunks.push(task.await.map_err(io::Error::from)??);
        }
    }

    pub(super) async fn into_part(mut self) -> ObjectResult<Part> {
        self.wait_for_chunks(0).await?;
        let Self { upload, part_id, mut chunks, .. } = self;
        let mut references = list_references(&chunks);
        if references.len() > INDEX_CHUNK_REFERENCES {
            references = upload.save_index_chunks(part_id, &references, &mut chunks).await?;
        }
        Ok(Part { metadata: Metadata::default(), upload_id: upload.id(), references, chunks })
    }
}

impl Upload {
    /// Saves everything that `reader` yields as chunks. A part can have any size.
    pub async fn write_part(&self, reader: impl AsyncRead + Unpin) -> ObjectResult<Part> {
        self.stage_part(reader).await?.into_part().await
    }

    /// As [`Self::write_part`], for a part that [`StagedPart::save`] then makes visible to other processes.
    pub async fn stage_part(&self, mut reader: impl AsyncRead + Unpin) -> ObjectResult<StagedPart> {
        let first_chunk = read_chunk(&mut reader).await?;
        self.stage_chunks(self.client.generate_part_id(), first_chunk, reader, HashMap::new()).await
    }

    /// As [`Self::write_part`], with a `part_id` that no other part of this upload has.
    pub(crate) async fn write_part_with_id(
        &self,
        part_id: u64,
        mut reader: impl AsyncRead + Unpin,
    ) -> ObjectResult<Part> {
        let first_chunk = read_chunk(&mut reader).await?;
        self.stage_chunks(part_id, first_chunk, reader, HashMap::new()).await?.into_part().await
    }

    /// Saves `first_chunk` and the rest of `reader` as the part of a put, which it aborts after a final error.
    pub(super) async fn write_chunks(
        &self,
        part_id: u64,
        first_chunk: Bytes,
        reader: impl AsyncRead + Unpin,
        reusable: ReusableChunks,
    ) -> ObjectResult<Part> {
        let part = self.stage_chunks(part_id, first_chunk, reader, reusable).and_then(StagedPart::into_part);
        self.abort_on_error(part.await).await
    }

    async fn stage_chunks(
        &self,
        part_id: u64,
        first_chunk: Bytes,
        mut reader: impl AsyncRead + Unpin,
        mut reusable: ReusableChunks,
    ) -> ObjectResult<StagedPart> {
        let mut part =
            StagedPart { upload: self.clone(), part_id, chunks: Vec::new(), tasks: VecDeque::new() };
        let window = self.client.create_transfer_window();
        let (mut chunk, mut permit) = (first_chunk, window.acquire_permit().await);
        while !chunk.is_empty() {
            let (upload, index, size) = (self.clone(), part.count_chunks(), chunk.len());
            let candidates = reusable.remove(&(index as u32)).unwrap_or_default();
            part.tasks.push_back(AbortOnDropHandle::new(tokio::spawn(async move {
                let _permit = permit;
                let is_equal =
                    |saved: &SavedChunk| upload.chunk_ciphers.matches_chunk(&saved.reference, chunk.clone());
                if let Some(saved) = candidates.into_iter().find(is_equal) {
                    return Ok(saved);
                }
                let value = upload.chunk_ciphers.encrypt_chunk(part_id, index as u32, chunk);
                upload.save_chunk(part_id, index, value, size as u64, false).await
            })));
            permit = window.acquire_permit().await;
            part.wait_for_chunks(MAX_UNCOLLECTED_CHUNKS).await?;
            chunk = if size == CHUNK_BYTES { read_chunk(&mut reader).await? } else { Bytes::new() };
        }
        Ok(part)
    }

    /// Appends the index chunks that it saves to `chunks`.
    pub(super) async fn shorten_manifest(
        &self,
        references: Vec<ChunkReference>,
        chunks: &mut Vec<SavedChunk>,
    ) -> ObjectResult<Vec<ChunkReference>> {
        if references.len() <= MAX_MANIFEST_REFERENCES {
            return Ok(references);
        }
        self.save_index_chunks(self.client.generate_part_id(), &references, chunks).await
    }

    /// Saves `references` in index chunks, which are numbered after the chunks that they list.
    async fn save_index_chunks(
        &self,
        part_id: u64,
        references: &[ChunkReference],
        chunks: &mut Vec<SavedChunk>,
    ) -> ObjectResult<Vec<ChunkReference>> {
        let mut index_references = Vec::new();
        for list in references.chunks(INDEX_CHUNK_REFERENCES) {
            let (index, size) =
                (references.len() + index_references.len(), list.iter().map(|chunk| chunk.size).sum());
            let chunk = self.save_chunk(part_id, index, encode(list).into(), size, true).await?;
            index_references.push(chunk.reference.clone());
            chunks.push(chunk);
        }
        Ok(index_references)
    }

    /// Saves one chunk. If its shard is unavailable, it tries stripes in other shards.
    async fn save_chunk(
        &self,
        part_id: u64,
        index: usize,
        value: Bytes,
        size: u64,
        is_index: bool,
    ) -> ObjectResult<SavedChunk> {
        let records = &self.client.upload_records;
        let mut names = (0..STRIPE_COUNT).map(|offset| ChunkName {
            stripe: (part_id as u8).wrapping_add(index as u8).wrapping_add(offset) % STRIPE_COUNT,
            part_id,
            index: index as u32,
        });
        let find_shard = |name| {
            records
                .find_known_shard(records.lab(), &self.chunk_keys.build_chunk_key(name))
                .map(|shard| shard.id)
        };
        let mut name = names.next().expect("there is a stripe");
        let mut failed_shards = Vec::new();
        loop {
            let put = Box::pin(records.put(self.chunk_keys.build_chunk_key(name), value.clone()));
            let error = match put.await {
                Ok(saved) => {
                    let reference = ChunkReference { name, hash: saved.header.value_hash, size, is_index };
                    return Ok(SavedChunk { reference, shard: saved.shard.id });
                }
                Err(error @ (Error::Unavailable(_) | Error::OutcomeUnknown(_) | Error::Forked(_))) => error,
                Err(error) => return Err(error.into()),
            };
            failed_shards.push(find_shard(name));
            let alternative = names.find(|&name| !failed_shards.contains(&find_shard(name)));
            name = alternative.filter(|_| failed_shards.len() < MAX_STRIPE_ATTEMPTS).ok_or(error)?;
        }
    }
}

pub(super) fn list_references(chunks: &[SavedChunk]) -> Vec<ChunkReference> {
    chunks.iter().map(|chunk| chunk.reference.clone()).collect()
}

/// Reads [`CHUNK_BYTES`] bytes, or fewer at the end of `reader`.
pub(super) async fn read_chunk(reader: &mut (impl AsyncRead + Unpin)) -> io::Result<Bytes> {
    let mut buffer = Vec::with_capacity(CHUNK_BYTES + ENCRYPTION_OVERHEAD).limit(CHUNK_BYTES);
    while buffer.has_remaining_mut() && reader.read_buf(&mut buffer).await? > 0 {}
    let buffer = buffer.into_inner();
    // Hundreds of concurrent small values must not each keep a chunk's allocation.
    Ok(if buffer.len() < CHUNK_BYTES / 2 { Bytes::copy_from_slice(&buffer) } else { buffer.into() })
}
