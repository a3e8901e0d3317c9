//! Parts: runs of chunks that are uploaded concurrently and then composed into one value.

use std::collections::{BTreeMap, VecDeque};
use std::io;

use bytes::{BufMut, Bytes};
use futures::TryStreamExt;
use jesper_types::{KeyRange, decode, encode};
use tokio::io::{AsyncRead, AsyncReadExt};
use tokio_util::task::AbortOnDropHandle;

use super::cipher::{ENCRYPTION_OVERHEAD, Purpose};
use super::manifest::{ChunkName, ChunkReference, STRIPE_COUNT};
use super::{CHUNK_BYTES, MAX_CHUNKS_IN_FLIGHT, Metadata, ObjectError, ObjectResult, Upload, UploadId};
use crate::{Error, ReadOptions};

/// The references in one index chunk, which then covers 4 GiB of data chunks.
const INDEX_CHUNK_REFERENCES: usize = 4096;
/// A longer manifest moves into index chunks. This one takes 0.9 MB.
const MAX_MANIFEST_REFERENCES: usize = 16_384;
/// How many stripes are tried for one chunk.
const MAX_STRIPE_ATTEMPTS: usize = 3;
const PART_RECORD_PREFIX: &str = "parts/";

/// Saved chunks that [`Upload::complete`] can place anywhere in the value.
#[derive(Clone, Debug)]
pub struct Part {
    /// For the caller, such as the part's checksums. [`Upload::save_part`] stores it.
    pub metadata: Metadata,
    pub(super) upload_id: UploadId,
    pub(super) references: Vec<ChunkReference>,
}

impl Part {
    pub fn size(&self) -> u64 {
        self.references.iter().map(|reference| reference.size).sum()
    }
}

impl Upload {
    /// Saves everything that `reader` yields as chunks. A part can have any size.
    pub async fn write_part(&self, mut reader: impl AsyncRead + Unpin) -> ObjectResult<Part> {
        let first_chunk = read_chunk(&mut reader).await?;
        self.write_chunks(first_chunk, reader).await
    }

    /// Stores `part` under `number` for [`Self::list_parts`], replacing an earlier one.
    pub async fn save_part(&self, number: u32, part: &Part) -> ObjectResult<()> {
        let key = self.chunk_keys.build_key(0, format_args!("{PART_RECORD_PREFIX}{number:010}"));
        let value = encode(&(number, part.upload_id, &part.references, part.metadata.encrypt(&self.cipher)?));
        self.client.upload_records.put(key, value).await?;
        Ok(())
    }

    /// Returns the parts that [`Self::save_part`] stored, by number.
    pub async fn list_parts(&self) -> ObjectResult<BTreeMap<u32, Part>> {
        let decode_part = |value: &Bytes| {
            let (number, upload_id, references, metadata) = decode(value).ok()?;
            Some((
                number,
                Part { metadata: Metadata::decrypt(metadata, &self.cipher)?, upload_id, references },
            ))
        };
        let range = KeyRange::prefix(self.chunk_keys.build_key(0, PART_RECORD_PREFIX).as_bytes());
        let mut pages =
            self.client.upload_records.scan_range(self.client.lab(), range, u64::MAX, ReadOptions::default());
        let mut parts = BTreeMap::new();
        while let Some(page) = pages.try_next().await? {
            for record in &page.records {
                let (number, part) =
                    record.value.as_ref().and_then(decode_part).ok_or_else(|| ObjectError::Malformed {
                        key: self.key().clone(),
                        reason: "a part record does not decode",
                    })?;
                parts.insert(number, part);
            }
        }
        Ok(parts)
    }

    pub(super) async fn write_chunks(
        &self,
        first_chunk: Bytes,
        mut reader: impl AsyncRead + Unpin,
    ) -> ObjectResult<Part> {
        let part_id = rand::random();
        let (mut references, mut tasks) = (Vec::new(), VecDeque::new());
        let mut chunk = first_chunk;
        while !chunk.is_empty() {
            let (upload, index, size) = (self.clone(), references.len() + tasks.len(), chunk.len());
            tasks.push_back(AbortOnDropHandle::new(tokio::spawn(async move {
                let value = upload.cipher.encrypt(Purpose::Chunk, chunk);
                upload.save_chunk(part_id, index, value, size as u64, false).await
            })));
            while let Some(task) = pop_if_due(&mut tasks) {
                references.push(task.await.map_err(io::Error::from)??);
            }
            chunk = if size == CHUNK_BYTES { read_chunk(&mut reader).await? } else { Bytes::new() };
        }
        for task in tasks {
            references.push(task.await.map_err(io::Error::from)??);
        }
        if references.len() > INDEX_CHUNK_REFERENCES {
            references = self.save_index_chunks(part_id, &references).await?;
        }
        Ok(Part { metadata: Metadata::default(), upload_id: self.id(), references })
    }

    pub(super) async fn shorten_manifest(
        &self,
        references: Vec<ChunkReference>,
    ) -> ObjectResult<Vec<ChunkReference>> {
        if references.len() <= MAX_MANIFEST_REFERENCES {
            return Ok(references);
        }
        self.save_index_chunks(rand::random(), &references).await
    }

    /// Saves `references` in index chunks, which are numbered after the chunks that they list.
    async fn save_index_chunks(
        &self,
        part_id: u64,
        references: &[ChunkReference],
    ) -> ObjectResult<Vec<ChunkReference>> {
        let mut index_references = Vec::new();
        for list in references.chunks(INDEX_CHUNK_REFERENCES) {
            let (index, size) =
                (references.len() + index_references.len(), list.iter().map(|chunk| chunk.size).sum());
            index_references.push(self.save_chunk(part_id, index, encode(list).into(), size, true).await?);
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
    ) -> ObjectResult<ChunkReference> {
        let records = &self.client.upload_records;
        let mut names = (0..STRIPE_COUNT).map(|offset| ChunkName {
            stripe: (part_id as u8).wrapping_add(index as u8).wrapping_add(offset) % STRIPE_COUNT,
            part_id,
            index: index as u32,
        });
        let find_shard =
            |name| records.find_known_shard(records.lab(), &self.chunk_keys.build_chunk_key(name));
        let mut name = names.next().expect("there is a stripe");
        let mut failed_shards = Vec::new();
        loop {
            let error = match records.put(self.chunk_keys.build_chunk_key(name), value.clone()).await {
                Ok(saved) => {
                    return Ok(ChunkReference { name, hash: saved.header.value_hash, size, is_index });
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

/// Reads [`CHUNK_BYTES`] bytes, or fewer at the end of `reader`.
pub(super) async fn read_chunk(reader: &mut (impl AsyncRead + Unpin)) -> io::Result<Bytes> {
    let mut buffer = Vec::with_capacity(CHUNK_BYTES + ENCRYPTION_OVERHEAD).limit(CHUNK_BYTES);
    while buffer.has_remaining_mut() && reader.read_buf(&mut buffer).await? > 0 {}
    let buffer = buffer.into_inner();
    // Hundreds of concurrent small values must not each keep a chunk's allocation.
    Ok(if buffer.len() < CHUNK_BYTES / 2 { Bytes::copy_from_slice(&buffer) } else { buffer.into() })
}

/// Removes the oldest task if it has finished or if no further task may start.
fn pop_if_due<T>(tasks: &mut VecDeque<AbortOnDropHandle<T>>) -> Option<AbortOnDropHandle<T>> {
    let is_full = tasks.len() >= MAX_CHUNKS_IN_FLIGHT;
    tasks.pop_front_if(|task| is_full || task.is_finished())
}
