//! Writes a snapshot with its values to one stream that [`super::ExportReader`] verifies offline.
//!
//! After the header come frames, each a little-endian `u32` length and that many bytes: the proof file
//! of the snapshot's record, the index, and then each block followed by its objects. An object is an
//! [`Entry`] followed by its chunks as they are stored.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use jesper_types::{DataKey, FileFormat, RecordHeader, encode};
use tokio::io::{AsyncWrite, AsyncWriteExt};
use tokio_util::task::AbortOnDropHandle;

use super::{OpenSnapshot, Snapshot};
use crate::{Consistency, Object, ObjectError, ObjectResult, ProofClaim};

pub const EXPORT_FORMAT: FileFormat = FileFormat { magic: b"jesper-snapshot", version: 5 };
const MAX_OBJECTS_IN_FLIGHT: usize = 64;

/// Counts the objects of an export.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ExportSummary {
    pub record_count: u64,
    /// The total size of all objects, purged ones included.
    pub byte_count: u64,
    /// Objects that the export replaces with a proof that the owner removed them.
    pub purged_count: u64,
    /// Private objects that the export holds without their keys.
    pub encrypted_count: u64,
    /// A shard's state follows a possible loss, so it can differ from an earlier proof or snapshot.
    pub follows_possible_loss: bool,
    /// The namespaces that sort before `_` and those after it are from two states of one shard. Releases up to 0.2.0
    /// created such snapshots.
    pub has_two_shard_states: bool,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) enum Entry {
    Stored {
        value: Bytes,
        record_key: Option<DataKey>,
    },
    /// A proof file of the key's latest header, which lists the version as removed.
    Purged(Vec<u8>),
}

impl Snapshot {
    /// Writes the export to `output`. With `includes_keys`, it holds the record key of each private object,
    /// so that its reader can decrypt those versions and nothing else.
    pub async fn export(
        &self,
        output: impl AsyncWrite + Unpin,
        includes_keys: bool,
    ) -> ObjectResult<ExportSummary> {
        let OpenSnapshot { info, object, index, .. } = &*self.0;
        self.require_confirmed_existence().await?;
        let mut output = tokio::io::BufWriter::with_capacity(crate::CHUNK_BYTES, output);
        output.write_all(&EXPORT_FORMAT.encode_header()).await?;
        write_frame(&mut output, &self.prove_latest(&object.info.header).await?).await?;
        write_frame(&mut output, &self.read_bytes(info.index_offset..object.info.size).await?).await?;
        let mut summary = ExportSummary {
            record_count: info.record_count,
            byte_count: info.byte_count,
            ..index.summarize_cuts()?
        };
        for block_index in 0..index.block_count() {
            let block = self.read_bytes(index.get_block_bytes(block_index)).await?;
            write_frame(&mut output, &block).await?;
            // Tasks keep running, and so do not time out, while a large object is being copied.
            let spawn_read =
                |header| AbortOnDropHandle::new(tokio::spawn(self.clone().read_entry(header, includes_keys)));
            let mut entries = stream::iter(index.verify_block(block_index, &block)?)
                .map(spawn_read)
                .buffered(MAX_OBJECTS_IN_FLIGHT);
            while let Some(entry) = entries.try_next().await.map_err(std::io::Error::from)? {
                let (entry, object) = entry?;
                write_frame(&mut output, &encode(&entry)).await?;
                let Some(object) = object else {
                    summary.purged_count += 1;
                    continue;
                };
                summary.encrypted_count += u64::from(object.info.is_private() && !includes_keys);
                let mut chunks = object.stream_stored_chunks();
                while let Some(chunk) = chunks.try_next().await? {
                    write_frame(&mut output, &chunk).await?;
                }
            }
        }
        output.flush().await?;
        Ok(summary)
    }

    async fn read_entry(
        self,
        header: RecordHeader,
        includes_keys: bool,
    ) -> ObjectResult<(Entry, Option<Object>)> {
        let client = &self.0.confirming_client;
        let info = client.describe_header(self.info().owner, header.clone());
        let result =
            if includes_keys { client.open_object(info).await } else { client.open_stored(info).await };
        match result {
            Ok(object) => {
                let record_key = object.info.get_record_key().filter(|_| includes_keys);
                Ok((Entry::Stored { value: object.stored.clone(), record_key }, Some(object)))
            }
            Err(ObjectError::Missing { .. } | ObjectError::VersionRemoved { .. }) => {
                Ok((Entry::Purged(self.prove_latest(&header).await?), None))
            }
            Err(error) => Err(error),
        }
    }

    /// Returns a proof file of the latest version of the key of `header`.
    async fn prove_latest(&self, header: &RecordHeader) -> ObjectResult<Vec<u8>> {
        let records = self.0.client.records();
        let page = records.get_history(self.info().owner, &header.key, u64::MAX, Consistency::Fresh).await?;
        Ok(records.create_proof_file(ProofClaim::Record(Box::new(records.export_page(&page)))).to_bytes())
    }
}

async fn write_frame(output: &mut (impl AsyncWrite + Unpin), frame: &[u8]) -> std::io::Result<()> {
    output.write_u32_le(frame.len() as u32).await?;
    output.write_all(frame).await
}
