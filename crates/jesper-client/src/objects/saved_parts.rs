//! The numbered parts of a multipart upload, which any process can list and complete.
//!
//! A part's record is written concurrently with its last chunks, because it would otherwise wait behind the
//! chunks of all other parts. A version of the record counts only if all of its chunks are saved too.

use std::collections::{BTreeMap, HashMap};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use jesper_types::wire::Record;
use jesper_types::{KeyRange, decode, encode};

use super::cipher::compute_plaintext_size;
use super::manifest::{ChunkKeys, ChunkReference, STRIPE_COUNT};
use super::part::{SavedChunk, list_references};
use super::{Client, Metadata, ObjectError, ObjectResult, Part, StagedPart, Upload};
use crate::ReadOptions;

const PART_RECORD_PREFIX: &str = "parts/";

#[derive(BorshSerialize, BorshDeserialize)]
struct PartRecord {
    number: u32,
    part_id: u64,
    chunk_count: u32,
    /// The output of [`Metadata::encrypt`].
    metadata: Bytes,
}

struct SavedChunks {
    /// By `part_id` and index.
    references: HashMap<(u64, u32), SavedChunk>,
    /// Why a stripe is not listed. It need not matter, because uploads avoid unavailable shards.
    error: Option<ObjectError>,
}

impl StagedPart {
    /// Saves the part under `number` for [`Upload::list_parts`]. If this fails, an earlier part with that
    /// number either stays or is replaced by the whole of this one.
    pub async fn save(mut self, number: u32, metadata: &Metadata) -> ObjectResult<()> {
        let Upload { client, chunk_keys, cipher, .. } = &self.upload;
        let key = chunk_keys.build_key(0, format_args!("{PART_RECORD_PREFIX}{number:010}"));
        let record = PartRecord {
            number,
            part_id: self.part_id,
            chunk_count: self.count_chunks() as u32,
            metadata: metadata.encrypt(cipher)?,
        };
        let records = client.upload_records.clone();
        tokio::try_join!(records.put(key, encode(&record)).err_into(), self.wait_for_chunks(0)).map(drop)
    }
}

impl Upload {
    /// Returns the parts that [`StagedPart::save`] saved, by number. It reads the header of every chunk.
    pub async fn list_parts(&self) -> ObjectResult<BTreeMap<u32, Part>> {
        let (chunks, error) =
            self.client.list_saved_chunks(&self.chunk_keys, self.cipher.record_key.is_some()).await;
        let index_chunk =
            |chunk: SavedChunk| ((chunk.reference.name.part_id, chunk.reference.name.index), chunk);
        let mut chunks = SavedChunks { references: chunks.into_iter().map(index_chunk).collect(), error };
        let range = KeyRange::prefix(self.chunk_keys.build_key(0, PART_RECORD_PREFIX).as_bytes());
        let mut pages =
            self.client.records.scan_range(self.client.lab(), range, u64::MAX, ReadOptions::default());
        let mut parts = BTreeMap::new();
        while let Some(page) = pages.try_next().await? {
            for record in page.into_inner().records {
                parts.extend(self.find_complete_part(record, &mut chunks).await?);
            }
        }
        Ok(parts)
    }

    /// Returns the number and the part in the latest version of `record` that lacks no chunk.
    async fn find_complete_part(
        &self,
        mut record: Record,
        chunks: &mut SavedChunks,
    ) -> ObjectResult<Option<(u32, Part)>> {
        let create_error =
            || ObjectError::Malformed { key: self.key().clone(), reason: "a part record does not decode" };
        // The value is missing if the upload has just ended.
        while let Record { header, value: Some(value) } = record {
            let PartRecord { number, part_id, chunk_count, metadata } =
                decode(&value).map_err(|_| create_error())?;
            if let Some(chunks) = chunks.find_references(part_id, chunk_count)? {
                let metadata = Metadata::decrypt(metadata, &self.cipher).ok_or_else(create_error)?;
                let references = list_references(&chunks);
                return Ok(Some((number, Part { metadata, upload_id: self.id(), references, chunks })));
            }
            let version @ 1.. = header.version - 1 else { break };
            let history = self
                .client
                .records
                .get_version(self.client.lab(), &header.key, version, ReadOptions::default())
                .await?;
            record = history.find_version(version).ok_or_else(create_error)?.clone();
        }
        Ok(None)
    }
}

impl Client {
    /// Lists the chunks of an upload as data chunks. Also returns why a stripe is incomplete, if one is.
    pub(super) async fn list_saved_chunks(
        &self,
        chunk_keys: &ChunkKeys,
        is_private: bool,
    ) -> (Vec<SavedChunk>, Option<ObjectError>) {
        let scan_stripe =
            |stripe| self.scan_headers(self.lab(), chunk_keys.build_stripe_range(stripe), u64::MAX, false);
        let mut pages = stream::select_all((0..STRIPE_COUNT).map(scan_stripe));
        let (mut chunks, mut last_error) = (Vec::new(), None);
        while let Some(result) = pages.next().await {
            let Ok(page) = result.map_err(|error| last_error = Some(error)) else { continue };
            chunks.extend(page.records.iter().filter_map(|Record { header, .. }| {
                let name = chunk_keys.parse_chunk_key(&header.key)?;
                let size = compute_plaintext_size(header.value_size.into(), is_private)?;
                let reference = ChunkReference { name, hash: header.value_hash, size, is_index: false };
                Some(SavedChunk { reference, shard: page.shard.id })
            }));
        }
        (chunks, last_error)
    }
}

impl SavedChunks {
    /// Returns the chunks of a part, or `None` if one is proved to be absent.
    fn find_references(&mut self, part_id: u64, chunk_count: u32) -> ObjectResult<Option<Vec<SavedChunk>>> {
        match (0..chunk_count).map(|index| self.references.get(&(part_id, index)).cloned()).collect() {
            None => self.error.take().map_or(Ok(None), Err),
            references => Ok(references),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::objects::manifest::ChunkName;

    #[test]
    fn an_unlisted_stripe_fails_only_a_part_that_lacks_a_chunk() {
        let name = ChunkName { stripe: 0, part_id: 7, index: 0 };
        let reference = ChunkReference { name, hash: [0; 32], size: 1, is_index: false };
        let reference = SavedChunk { reference, shard: Default::default() };
        let mut chunks = SavedChunks { references: [((7, 0), reference.clone())].into(), error: None };
        assert_eq!(chunks.find_references(7, 2).unwrap(), None);
        chunks.error = Some(ObjectError::InvalidArgument("failed".into()));
        assert_eq!(chunks.find_references(7, 1).unwrap(), Some(vec![reference]));
        assert!(chunks.find_references(7, 2).is_err());
    }
}
