//! The one place in which a job's files become the latest versions of their keys: after a task, after a skip and at a
//! resubmission.

use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use jesper_client::{Metadata, ObjectError, PutOptions, format_key};
use jesper_types::{Hash, JobId, Key, wire::Condition};
use tokio::sync::{OnceCell, Semaphore};

use super::{
    ArchivedFile, HASH_ATTRIBUTE, JOB_ATTRIBUTE, MAX_CONCURRENT_FILES, PREFIX_LENGTH_ATTRIBUTE, SavedFile,
    VERSION_ATTRIBUTE, get_saving_job, hash_key_version,
};
use crate::{
    JobError, Result,
    dispatch::Output,
    store::{JobRecord, JobStore},
};

pub(crate) struct FileWriter<'a> {
    store: &'a JobStore,
    job: JobId,
    prefix: &'a Key,
    has_active_earlier_job: OnceCell<bool>,
}

/// The latest version of a key, compared with one file.
struct KeyState {
    /// It can be that of a tombstone, and is 0 if the key was never written.
    version: u64,
    has_contents: bool,
    saving_job: Option<JobId>,
}

impl<'a> FileWriter<'a> {
    pub fn new(store: &'a JobStore, job: JobId, prefix: &'a Key) -> Self {
        Self { store, job, prefix, has_active_earlier_job: OnceCell::new() }
    }

    /// Saves the `files` of task `index`. If one would replace a later job's file, it fails before the first write.
    pub async fn save_files(
        &self,
        index: u32,
        files: &[ArchivedFile],
        output: &Output,
        permits: &Semaphore,
    ) -> Result<Vec<SavedFile>> {
        let states = try_join_all(files.iter().map(|file| async move {
            let _permit = permits.acquire().await;
            let state = Box::pin(self.read_key_state(&file.key, &file.hash, file.get_size())).await?;
            let is_kept = Box::pin(self.can_keep_version(&state)).await?;
            if !is_kept {
                Box::pin(self.require_replaceable(&file.key, &state)).await?;
            }
            Result::<_>::Ok((state, is_kept))
        }))
        .await?;
        let saves = files.iter().zip(&states).map(|(file, (state, is_kept))| async move {
            let _permit = permits.acquire().await;
            let version = if *is_kept {
                state.version
            } else {
                Box::pin(self.put_file(index, file, output, state)).await?
            };
            let (name, key) = (file.name.clone(), file.key.clone());
            Ok(SavedFile { name, key, version, size: file.get_size(), hash: file.hash })
        });
        try_join_all(saves).await
    }

    /// Returns an earlier task's `files` as those of this job, if the latest version of each has the saved contents.
    pub async fn adopt_files(&self, files: Vec<SavedFile>) -> Result<Option<Vec<SavedFile>>> {
        let adoptions = stream::iter(files).map(|file| async move {
            let state = self.read_key_state(&file.key, &file.hash, file.size).await?;
            let version = if !state.has_contents {
                return Result::<_>::Ok(None);
            } else if self.can_keep_version(&state).await? {
                state.version
            } else {
                Box::pin(self.copy_file(&file, state.version)).await?
            };
            Ok(Some(SavedFile { version, ..file }))
        });
        let files: Vec<_> = adoptions.buffered(MAX_CONCURRENT_FILES).try_collect().await?;
        Ok(files.into_iter().collect())
    }

    /// Makes `files` the latest versions of their keys again. With `has_superseded_job`, each gets a new version,
    /// which fails a put that the other job has already decided on.
    pub async fn restore_files(&self, files: Vec<SavedFile>, has_superseded_job: bool) -> Result<()> {
        let restore_file = |file: SavedFile| async move {
            loop {
                let state = self.read_key_state(&file.key, &file.hash, file.size).await?;
                if !has_superseded_job && self.can_keep_version(&state).await? {
                    return Ok(());
                }
                match Box::pin(self.copy_file(&file, state.version)).await {
                    Err(error) if error.is_conflict() => {}
                    result => return result.map(drop),
                }
            }
        };
        stream::iter(files).map(Ok).try_for_each_concurrent(MAX_CONCURRENT_FILES, restore_file).await
    }

    async fn read_key_state(&self, key: &Key, hash: &Hash, size: u64) -> Result<KeyState> {
        match self.store.client.get_info(self.store.client.lab(), key).await {
            Ok(info) => Ok(KeyState {
                version: info.header.version,
                has_contents: self.store.has_contents(&info, hash, size).await?,
                saving_job: get_saving_job(&info),
            }),
            Err(ObjectError::Missing { version, .. }) => {
                Ok(KeyState { version, has_contents: false, saving_job: None })
            }
            Err(error) => Err(error.into()),
        }
    }

    /// Unchanged contents keep their version, so that later jobs keep their inputs' versions. While an earlier job is
    /// active, that version must name this job or a later one, because the earlier one would replace any other.
    async fn can_keep_version(&self, state: &KeyState) -> Result<bool> {
        let read_contention = || self.store.has_active_earlier_job(self.job);
        Ok(state.has_contents
            && (state.saving_job == Some(self.job)
                || !*self.has_active_earlier_job.get_or_try_init(read_contention).await?
                || self.find_later_job(state).await?.is_some()))
    }

    async fn find_later_job(&self, state: &KeyState) -> Result<Option<JobId>> {
        let Some(saving_job) = state.saving_job else { return Ok(None) };
        Ok(self.store.is_superseded_by(self.job, saving_job).await?.then_some(saving_job))
    }

    async fn require_replaceable(&self, key: &Key, state: &KeyState) -> Result<()> {
        match self.find_later_job(state).await? {
            None => Ok(()),
            Some(later_job) => Err(JobError::Superseded(format!(
                "the later job {later_job:.12} has saved {}, so this job is superseded; submit it again to replace that job's files",
                format_key(key)
            ))),
        }
    }

    /// It replaces only a version from before the end of task `index`, so that a stale scheduler overwrites no later
    /// value. It fails otherwise, also if another scheduler saves the file first.
    async fn put_file(
        &self,
        index: u32,
        file: &ArchivedFile,
        output: &Output,
        state: &KeyState,
    ) -> Result<u64> {
        if state.version > 0 && self.has_task_ended(index).await? {
            return Err(JobError::Unavailable(format!("task {index} has ended on another node")));
        }
        jesper_types::test_hooks::reach_pause_point("before-job-file-put");
        let options = self.create_options(&file.key, &file.hash, state.version);
        Ok(self
            .store
            .client
            .put_stream(&file.key, file.open_reader(output).await?, options)
            .await?
            .header
            .version)
    }

    async fn copy_file(&self, file: &SavedFile, replaced_version: u64) -> Result<u64> {
        let options = self.create_options(&file.key, &file.hash, replaced_version);
        let staged = self.store.open_file(file).await?.stage_copy(&file.key, &options).await?;
        Ok(staged.commit(options).await?.header.version)
    }

    /// Returns whether the files of task `index` are saved, or the job has left the queue.
    async fn has_task_ended(&self, index: u32) -> Result<bool> {
        let (files_key, queue_key) =
            (JobRecord::Files(self.job, index).to_key(), JobRecord::Queue(self.job).to_key());
        let (files, queue) =
            tokio::try_join!(self.store.find_info(&files_key), self.store.find_info(&queue_key))?;
        Ok(files.is_some() || queue.is_none())
    }

    fn create_options(&self, key: &Key, hash: &Hash, replaced_version: u64) -> PutOptions {
        let attributes = [
            (HASH_ATTRIBUTE, hex::encode(hash)),
            (JOB_ATTRIBUTE, self.job.to_string()),
            (PREFIX_LENGTH_ATTRIBUTE, self.prefix.name().len().to_string()),
            (VERSION_ATTRIBUTE, hash_key_version(key, replaced_version + 1)),
        ];
        let condition = Condition::Version(replaced_version);
        let system = attributes.map(|(name, value)| (name.into(), value)).into();
        PutOptions { condition, metadata: Metadata { system, ..Default::default() }, ..Default::default() }
    }
}
