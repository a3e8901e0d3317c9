//! Removes the data of an ended job. It can be repeated after an interruption.
//!
//! A deletion first purges the job's queue record, which every reader takes as the mark of a deleted job. It also
//! writes a tombstone for a file before it decides on the purge. Submitters and schedulers check those records
//! after their own writes, so one of two concurrent sides always sees the other.

use std::{collections::BTreeSet, time::Duration};

use futures::{StreamExt, TryStreamExt, stream};
use jesper_client::{Error, ObjectError, ObjectResult};
use jesper_types::{JobId, Key, KeyRange, RecordHeader, wire::Condition};

use crate::{
    JobClient, JobError, JobState, Result,
    backoff::compute_backoff,
    spec::{AcceptancePolicy, JobSpec, PinnedFile},
    store::{JobRecord, JobStore, list_result_ranges},
};

const MAX_CONCURRENT_PURGES: usize = 64;
const PURGES_PER_MARK_READ: usize = 1024;
/// The pauses before a stopped scheduler's checks. Its last writes can still be in flight at the first ones.
const LATE_RESULT_DELAYS: [Duration; 3] = [Duration::ZERO, Duration::from_secs(2), Duration::from_secs(60)];

impl JobClient {
    /// Purges the job's outputs, logs and specification, and the files that no other job uses. It needs the
    /// purge permission.
    pub async fn delete_job(&self, id: JobId) -> Result<()> {
        let marking = self.mark_as_deleted(id).await;
        // Far above its quota a lab can only free space, after which a repeated call saves the mark.
        if matches!(marking, Ok(()) | Err(JobError::Pool(ObjectError::Record(Error::QuotaExceeded(_))))) {
            self.store.purge_results(id, marking.is_ok()).await?;
        }
        marking?;
        self.store.purge_unused_files(id).await?;
        self.store.purge_range(id, KeyRange::prefix(JobRecord::Spec(id).to_key().as_bytes()), true).await
    }

    /// Unlike a put, this purge is possible at the quota. Its condition excludes a concurrent resubmission.
    async fn mark_as_deleted(&self, id: JobId) -> Result<()> {
        loop {
            let queue = self.store.read_queue_state(id).await?;
            if queue.is_deleted {
                return Ok(());
            }
            let state = self.get_status(id).await?.state;
            if state == JobState::Cancelled && queue.is_queued {
                // The purge would interrupt the saves of its accepted tasks' files.
                return Err(JobError::Invalid(
                    "the job is still stopping; `job cancel` waits for that".into(),
                ));
            }
            if !state.is_terminal() {
                return Err(JobError::Invalid("the job has not ended; cancel it first".into()));
            }
            let key = JobRecord::Queue(id).to_key();
            ignore_conflict(self.client().purge_if(&key, Condition::Version(queue.version)).await)?;
        }
    }
}

impl JobStore {
    /// Saves `spec`, which protects its files. Returns false if a deletion can have removed one of them.
    pub async fn save_spec(&self, id: JobId, spec: &JobSpec) -> Result<bool> {
        loop {
            // A concurrent submission of the job can pin later versions, which this one must not replace.
            let header = self.read_header(&JobRecord::Spec(id).to_key()).await?;
            let condition = Condition::Version(header.map_or(0, |header| header.version));
            // The first check avoids a spec without a job, which would keep its other files from being purged.
            if !self.are_files_current(spec).await? {
                return Ok(false);
            }
            match self.write_record(JobRecord::Spec(id), spec, condition).await {
                Ok(()) => return self.are_files_current(spec).await,
                Err(JobError::Pool(ObjectError::Record(Error::Conflict { .. }))) => {}
                Err(error) => return Err(error),
            }
            if self.has_current_spec(id).await? {
                return Ok(true);
            }
        }
    }

    /// Returns whether job `id` has a specification that pins the current version of each uploaded file, and
    /// none of those has lost a chunk.
    pub async fn has_current_spec(&self, id: JobId) -> Result<bool> {
        let Some((spec, _)) = self.read_record(JobRecord::Spec(id)).await? else { return Ok(false) };
        for file in list_uploaded_files(&spec) {
            // An unavailable shard proves no loss, and a missing file is not current.
            if let Ok(info) = self.client.get_info(self.client.lab(), &file.key).await
                && self.client.has_lost_chunk(&info).await.unwrap_or(false)
            {
                return Ok(false);
            }
        }
        self.are_files_current(&spec).await
    }

    /// Purges what a scheduler, which has just stopped running job `id`, has saved after the job's deletion.
    pub async fn purge_late_results(&self, id: JobId) {
        let purge_if_deleted = || async {
            if self.read_queue_state(id).await?.is_deleted {
                self.purge_results(id, true).await
            } else {
                Ok(())
            }
        };
        for delay in LATE_RESULT_DELAYS {
            tokio::time::sleep(delay).await;
            let mut failure_count = 0u32;
            while purge_if_deleted().await.is_err_and(|error| error.is_transient()) {
                tokio::time::sleep(compute_backoff(failure_count)).await;
                failure_count = failure_count.saturating_add(1);
            }
        }
    }

    async fn purge_results(&self, id: JobId, requires_mark: bool) -> Result<()> {
        for range in list_result_ranges(id) {
            self.purge_range(id, range, requires_mark).await?;
        }
        Ok(())
    }

    /// An accepted loss can remove the deletion mark, and a resubmission then writes the same keys and versions. So
    /// the mark is read after the headers, and each purge applies only to the header that was listed.
    pub async fn purge_range(&self, id: JobId, range: KeyRange, requires_mark: bool) -> Result<()> {
        let mut has_conflict = true;
        while std::mem::take(&mut has_conflict) {
            let headers = self.client.list_headers(self.client.lab(), range.clone(), u64::MAX, true);
            let mut batches = headers.try_chunks(PURGES_PER_MARK_READ);
            while let Some(batch) = batches.try_next().await.map_err(|error| error.1)? {
                if requires_mark && !self.read_queue_state(id).await?.is_deleted {
                    return Err(JobError::Unavailable(
                        "an accepted loss has undone the job's deletion".into(),
                    ));
                }
                let mut purges = stream::iter(batch)
                    .map(|header| self.purge_header(header))
                    .buffer_unordered(MAX_CONCURRENT_PURGES);
                while let Some(result) = purges.next().await {
                    has_conflict |= ignore_conflict(result)?.is_none();
                }
            }
        }
        Ok(())
    }

    async fn purge_header(&self, header: RecordHeader) -> ObjectResult<()> {
        match header.has_values() {
            true => {
                self.client.purge_if(&header.key, Condition::WrittenBy(header.request_id)).await.map(drop)
            }
            false => self.client.finish_purge(&header.key).await.map(drop),
        }
    }

    async fn purge_unused_files(&self, id: JobId) -> Result<()> {
        let mut tombstones = Vec::new();
        for key in self.select_unused_files(self.list_file_keys(id).await?).await? {
            let Some(header) = self.read_header(&key).await? else { continue };
            if !header.is_live {
                tombstones.push((key, header.version));
            } else if let Some(saved) =
                ignore_conflict(self.client.delete_if(&key, Condition::Version(header.version)).await)?
            {
                tombstones.push((key, saved.header.version));
            }
        }
        // A job that was submitted before a tombstone still reads the version that it has pinned.
        let unused_keys =
            self.select_unused_files(tombstones.iter().map(|(key, _)| key.clone()).collect()).await?;
        for (key, version) in tombstones.iter().filter(|(key, _)| unused_keys.contains(key)) {
            ignore_conflict(self.client.purge_if(key, Condition::Version(*version)).await)?;
        }
        Ok(())
    }

    /// Returns those of `keys` that only deleted jobs use.
    async fn select_unused_files(&self, mut keys: BTreeSet<Key>) -> Result<BTreeSet<Key>> {
        if keys.is_empty() {
            return Ok(keys);
        }
        let queue_states = self.list_queue_states().await?;
        for (id, _) in self.list_job_ids(JobRecord::Spec).await? {
            if !keys.is_empty() && !queue_states.get(&id).is_some_and(|queue| queue.is_deleted) {
                keys = &keys - &self.list_file_keys(id).await?;
            }
        }
        Ok(keys)
    }

    async fn list_file_keys(&self, id: JobId) -> Result<BTreeSet<Key>> {
        let spec = self.read_record::<JobSpec>(JobRecord::Spec(id)).await?;
        Ok(spec.iter().flat_map(|(spec, _)| list_uploaded_files(spec)).map(|file| file.key.clone()).collect())
    }

    async fn are_files_current(&self, spec: &JobSpec) -> Result<bool> {
        for file in list_uploaded_files(spec) {
            let header = self.read_header(&file.key).await?;
            if header
                .is_none_or(|header| (header.version, header.value_hash) != (file.version, file.value_hash))
            {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

pub(crate) fn list_uploaded_files(spec: &JobSpec) -> Vec<&PinnedFile> {
    let mut files = Vec::from_iter(&spec.definition.program.files);
    files.extend(spec.definition.environment.as_ref().map(|archive| &archive.file));
    if let AcceptancePolicy::Validator(validator) = &spec.policy {
        files.extend(&validator.files);
    }
    files
}

fn ignore_conflict<T>(result: ObjectResult<T>) -> Result<Option<T>> {
    match result {
        Err(ObjectError::Record(Error::Conflict { .. })) => Ok(None),
        result => Ok(Some(result?)),
    }
}
