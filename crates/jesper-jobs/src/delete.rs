//! Removes the data of an ended job. It can be repeated after an interruption.

use std::collections::BTreeSet;

use futures::TryStreamExt;
use jesper_types::{JobId, Key, wire::Condition};

use crate::{
    JobClient, JobError, Result,
    spec::{AcceptancePolicy, JobSpec},
    store::{JobRecord, JobSummary, list_result_ranges},
};

const MAX_CONCURRENT_PURGES: usize = 64;

impl JobClient {
    /// Purges the job's outputs, logs and specification, and the files that no other job uses.
    pub async fn delete_job(&self, id: JobId) -> Result<()> {
        if !self.get_status(id).await?.state.is_terminal() {
            return Err(JobError::Invalid("the job has not ended; cancel it first".into()));
        }
        let client = self.client();
        for range in list_result_ranges(id) {
            let headers = client.list_headers(client.lab(), range, u64::MAX, true);
            headers
                .try_for_each_concurrent(MAX_CONCURRENT_PURGES, |header| async move {
                    match header.has_values() {
                        true => client.purge(&header.key).await.map(drop),
                        false => client.finish_purge(&header.key).await.map(drop),
                    }
                })
                .await?;
        }
        let mut unused_files = self.list_file_keys(id).await?;
        for (other, _) in self.store.list_job_ids(JobRecord::Spec).await? {
            if other != id && !unused_files.is_empty() {
                unused_files = &unused_files - &self.list_file_keys(other).await?;
            }
        }
        for key in unused_files.into_iter().chain([JobRecord::Spec(id).to_key()]) {
            client.purge(&key).await?;
        }
        // This write comes last, because a lab over its quota can only purge.
        let Some((summary, _)) = self.store.read_record(JobRecord::Summary(id)).await? else { return Ok(()) };
        self.store
            .write_record(
                JobRecord::Summary(id),
                &JobSummary { is_deleted: true, ..summary },
                Condition::Always,
            )
            .await
    }

    async fn list_file_keys(&self, id: JobId) -> Result<BTreeSet<Key>> {
        let Some((spec, _)) = self.store.read_record::<JobSpec>(JobRecord::Spec(id)).await? else {
            return Ok(BTreeSet::new());
        };
        let mut files = spec.definition.program.files;
        files.extend(spec.definition.environment.map(|archive| archive.file));
        if let AcceptancePolicy::Validator(validator) = spec.policy {
            files.extend(validator.files);
        }
        Ok(files.into_iter().map(|file| file.key).collect())
    }
}
