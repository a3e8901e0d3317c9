//! Job names. Each submission points its name at its job, so the order of one key's submissions depends on no clock,
//! and includes those that find their job already finished.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use jesper_client::Consistency;
use jesper_types::{JobId, PublicKey, encode, wire::Condition};

use crate::{
    Result,
    store::{JobRecord, JobStore},
};

const MAX_CONCURRENT_READS: usize = 16;

/// The job that a name record holds.
#[derive(Clone, Copy)]
pub(crate) struct NamedJob {
    pub id: JobId,
    /// False if only other users of the lab have a record for the name.
    pub is_own: bool,
}

impl JobStore {
    pub async fn assign_name(&self, name: &str, id: JobId) -> Result<()> {
        let update_record = async |hash| match self.read_record::<JobId>(JobRecord::Name(hash)).await? {
            Some((current_id, _)) if current_id == id => Ok(()),
            _ => self.write_record(JobRecord::Name(hash), &id, Condition::Always).await,
        };
        let [user_hash, lab_hash] = self.compute_name_hashes(name)?;
        tokio::try_join!(update_record(user_hash), update_record(lab_hash)).map(drop)
    }

    /// Returns the job that this client's user last submitted as `name`, or else the one that its lab did.
    pub async fn find_named_job(&self, name: &str) -> Result<Option<NamedJob>> {
        let [user_hash, lab_hash] = self.compute_name_hashes(name)?;
        if let Some(id) = self.read_name_record(user_hash).await? {
            return Ok(Some(NamedJob { id, is_own: true }));
        }
        let Some(lab_job) = self.read_name_record(lab_hash).await? else { return Ok(None) };
        let own_job = self.find_job_of_former_keys(name).await?;
        Ok(Some(NamedJob { id: own_job.unwrap_or(lab_job), is_own: own_job.is_some() }))
    }

    /// Returns the job among `ids` that this client's user has queued last. Only a submission puts a queue record,
    /// and its header outlives a cancellation and a purge.
    pub async fn find_last_own_job(&self, ids: &[JobId]) -> Result<Option<JobId>> {
        if ids.is_empty() {
            return Ok(None);
        }
        let records = self.client.records();
        records.refresh_membership().await?;
        let mut own_keys = self.list_former_keys();
        own_keys.insert(records.environment().public_key());
        let own_keys = &own_keys;
        let reads = stream::iter(ids.to_vec()).map(|id| async move {
            let key = JobRecord::Queue(id).to_key();
            let history = records.get_history(records.lab(), &key, 1, Consistency::Saved).await?;
            let headers = history.into_inner().records.into_iter().map(|record| record.header);
            let submissions = headers
                .filter(|header| header.is_live && !header.is_amendment && own_keys.contains(&header.author));
            Result::<_>::Ok(submissions.map(|header| (header.modified_at, id)).next())
        });
        let submissions: Vec<_> = reads.buffered(MAX_CONCURRENT_READS).try_collect().await?;
        Ok(submissions.into_iter().flatten().max_by_key(|&(timestamp, _)| timestamp).map(|(_, id)| id))
    }

    async fn read_name_record(&self, hash: blake3::Hash) -> Result<Option<JobId>> {
        Ok(self.read_record(JobRecord::Name(hash)).await?.map(|(id, _)| id))
    }

    /// A key ring does not order its revoked keys, so the writer's timestamps order their records.
    async fn find_job_of_former_keys(&self, name: &str) -> Result<Option<JobId>> {
        self.client.records().refresh_membership().await?;
        let reads = self.list_former_keys().into_iter().map(|key| async move {
            let hash = self.compute_name_hash(Some(key), name)?;
            let header = self.read_header(&JobRecord::Name(hash).to_key()).await?;
            Result::<_>::Ok(header.filter(|header| header.is_live).map(|header| (header.modified_at, hash)))
        });
        match try_join_all(reads).await?.into_iter().flatten().max_by_key(|&(timestamp, _)| timestamp) {
            Some((_, hash)) => self.read_name_record(hash).await,
            None => Ok(None),
        }
    }

    /// Returns the revoked keys that had the name of this client's user.
    fn list_former_keys(&self) -> BTreeSet<PublicKey> {
        let records = self.client.records();
        let membership = records.get_membership();
        let Some(lab) = membership.get_lab(&records.lab()) else { return BTreeSet::new() };
        let user_name = lab.find_user(&records.environment().public_key()).map(|user| &user.name);
        let revoked_keys = lab.key_rings.iter().flat_map(|ring| &ring.revoked_keys);
        revoked_keys.filter(|&(_, name)| Some(name) == user_name).map(|(&key, _)| key).collect()
    }

    /// Returns the hash of `name` for this client's key, and then for the whole lab.
    fn compute_name_hashes(&self, name: &str) -> Result<[blake3::Hash; 2]> {
        let key = self.client.records().environment().public_key();
        Ok([self.compute_name_hash(Some(key), name)?, self.compute_name_hash(None, name)?])
    }

    fn compute_name_hash(&self, submitter: Option<PublicKey>, name: &str) -> Result<blake3::Hash> {
        let hash_key = self.get_namespace_key()?.derive_child("job name", &[]);
        Ok(blake3::keyed_hash(hash_key.as_bytes(), &encode(&(submitter, name))))
    }
}
