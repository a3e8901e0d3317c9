//! Finds the generations of data keys that saved values use, but that the lab's key ring has lost.
//!
//! A salt holds its generation's id, and the record's key commitment shows from which root key that one is derived.

use futures::TryStreamExt;
use jesper_types::{
    CHUNKS_NAMESPACE, DataKeys, Generation, Key, KeyRange, RecordHeader, RecordSalt, SecretKey,
    get_salt_generation,
};

use super::envelope::derive_record_key;
use super::{Client, ObjectInfo, ObjectResult};
use crate::Consistency;

const MAX_HISTORY_READS_IN_FLIGHT: usize = 64;

impl Client {
    /// Reads the headers of all versions of the lab's keys, and adds each lost generation to `found`, which keeps
    /// them after an error. `root_keys` holds the secrets of the lab's root keys.
    pub async fn find_lost_generations(
        &self,
        root_keys: &[SecretKey],
        found: &mut Vec<Generation>,
    ) -> ObjectResult<()> {
        let read_versions = |latest: RecordHeader| async move {
            if latest.version == 1 {
                return Ok(vec![latest]);
            }
            let history = self.records.get_history(self.lab(), &latest.key, 1, Consistency::Saved).await?;
            ObjectResult::Ok(Vec::from_iter(history.into_inner().records.into_iter().map(|link| link.header)))
        };
        // A chunk has the salt of its manifest.
        let chunks = Key::get_namespace_range(CHUNKS_NAMESPACE);
        let later_keys = chunks.end.map(|start| KeyRange { start, end: None });
        for range in [KeyRange { start: Vec::new(), end: Some(chunks.start) }].into_iter().chain(later_keys) {
            let headers = self.list_headers(self.lab(), range, u64::MAX, true);
            let mut histories =
                headers.map_ok(read_versions).try_buffer_unordered(MAX_HISTORY_READS_IN_FLIGHT);
            while let Some(versions) = histories.try_next().await? {
                for header in versions {
                    let generation = self.find_lost_generation(header, root_keys);
                    found.extend(generation.filter(|generation| !found.contains(generation)));
                }
            }
        }
        Ok(())
    }

    fn find_lost_generation(&self, header: RecordHeader, root_keys: &[SecretKey]) -> Option<Generation> {
        let id = get_salt_generation(&RecordSalt::find(&header.key, &header.metadata)?.salt)?;
        let membership = self.records.get_membership();
        let lab = membership.get_lab(&self.lab()).filter(|lab| !lab.key_rings.has_generation(id))?;
        let decrypts_record = |root_key: &SecretKey| {
            let info = ObjectInfo::from_header(self.lab(), header.clone(), |key, salt| {
                let lab_key = DataKeys::derive_generation_key(root_key.seed(), &id);
                Some(derive_record_key(&lab_key.derive_namespace_key(key.namespace()), key, salt))
            });
            info.get_record_key().is_some()
        };
        let public_key = root_keys.iter().find(|root_key| decrypts_record(root_key))?.public_key();
        let root_index = lab.get_current_list().list_root_keys().position(|key| key == public_key)?;
        Some(Generation { id, root_index: root_index as u8 })
    }
}
