//! A possible loss in `_chunks` can leave a value incomplete, although its own record is intact.

use futures::{StreamExt, TryStreamExt, stream};
use jesper_types::{CHUNKS_NAMESPACE, Key, KeyRange, RecordHeader, ShardId};

use super::manifest::{ChunkKeys, ChunkReference, ManifestStep};
use super::{Client, Object, ObjectError, ObjectResult, UploadId};

const MAX_HEADER_READS_PER_VALUE: usize = 32;
const MAX_VALUES_IN_FLIGHT: usize = 16;

impl Client {
    /// Returns the possible losses in the ranges that hold the chunks of this client's lab.
    pub async fn list_chunk_losses(&self) -> ObjectResult<Vec<ShardId>> {
        let start = Key::new(CHUNKS_NAMESPACE, "").expect("the namespace is valid");
        let shards = self.records().list_shards(self.lab(), &KeyRange::prefix(start.as_bytes())).await?;
        Ok(self.records().list_possible_losses(&shards).iter().map(|loss| loss.get_id()).collect())
    }

    /// Fails with [`ObjectError::Malformed`] if a value of this lab's `headers` has lost a chunk.
    pub(crate) async fn require_complete_values(&self, headers: Vec<RecordHeader>) -> ObjectResult<()> {
        let check_value = |header| async move {
            let info = self.describe_header(self.lab(), header);
            let Some(upload_id) = info.upload_id.filter(|_| info.header.is_live) else { return Ok(()) };
            match async { self.require_chunks(self.open_stored(info).await?, upload_id).await }.await {
                // A concurrent purge is no loss.
                Err(ObjectError::Missing { .. } | ObjectError::VersionRemoved { .. }) => Ok(()),
                result => result,
            }
        };
        stream::iter(headers).map(Ok).try_for_each_concurrent(MAX_VALUES_IN_FLIGHT, check_value).await
    }

    /// Reads only the header of a data chunk, unless that differs from the manifest.
    async fn require_chunks(&self, object: Object, upload_id: UploadId) -> ObjectResult<()> {
        let (object, keys) = (&object, &ChunkKeys::new(object.info.key(), upload_id));
        let check_chunk = |reference: ChunkReference| async move {
            let header = self.get_header(self.lab(), &keys.build_chunk_key(reference.name)).await?;
            if header.is_none_or(|header| header.value_hash != reference.hash) {
                object.fetch_chunk(&reference).await?;
            }
            ObjectResult::Ok(())
        };
        let (mut cursor, mut references) = (object.open_manifest(0..object.info.size)?, Vec::new());
        while let Some(step) = cursor.take_step() {
            match step {
                ManifestStep::Index(reference) => {
                    drop(object.load_index_chunk(&mut cursor, &reference).await?)
                }
                ManifestStep::Data(reference, _) => references.push(reference),
            }
        }
        stream::iter(references)
            .map(Ok)
            .try_for_each_concurrent(MAX_HEADER_READS_PER_VALUE, check_chunk)
            .await
    }
}
