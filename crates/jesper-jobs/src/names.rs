//! Job names. Each submission points its name at its job, so the order of submissions depends on no clock,
//! and includes those that find their job already finished.

use jesper_types::{JobId, encode, wire::Condition};

use crate::{
    Result,
    store::{JobRecord, JobStore},
};

impl JobStore {
    pub async fn assign_name(&self, name: &str, id: JobId) -> Result<()> {
        let update_record = async |hash| match self.read_record::<JobId>(JobRecord::Name(hash)).await? {
            Some((current_id, _)) if current_id == id => Ok(()),
            _ => self.write_record(JobRecord::Name(hash), &id, Condition::Always).await,
        };
        let [user_hash, lab_hash] = self.compute_name_hashes(name)?;
        tokio::try_join!(update_record(user_hash), update_record(lab_hash)).map(drop)
    }

    /// Returns the job that this client's key last submitted as `name`, or else the one that its lab did.
    pub async fn find_named_job(&self, name: &str) -> Result<Option<JobId>> {
        for hash in self.compute_name_hashes(name)? {
            if let Some((id, _)) = self.read_record(JobRecord::Name(hash)).await? {
                return Ok(Some(id));
            }
        }
        Ok(None)
    }

    /// Returns the hash of `name` for this client's key, and then for the whole lab.
    fn compute_name_hashes(&self, name: &str) -> Result<[blake3::Hash; 2]> {
        let hash_key = self.get_namespace_key()?.derive_child("job name", &[]);
        let submitters = [Some(self.client.records().environment().public_key()), None];
        Ok(submitters.map(|submitter| blake3::keyed_hash(hash_key.as_bytes(), &encode(&(submitter, name)))))
    }
}
