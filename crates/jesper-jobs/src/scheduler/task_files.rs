//! Saves the files of a job's accepted outputs, and finds the tasks that `--skip-existing` does not run.

use std::collections::{BTreeSet, HashMap, HashSet, hash_map::Entry};

use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use jesper_client::ObjectError;
use jesper_types::{JobId, Key, WorkResult, wire::Condition};
use tokio::{io::AsyncWriteExt, sync::Mutex};

use super::job::{JobAbort, JobRun, retry_until_success};
use crate::{
    JobClient, JobError, Result,
    dispatch::{Output, VerifiedResult},
    files::{ArchivedFile, TaskFiles, list_archived_files},
    protocol::LEASE_DURATION,
    store::JobRecord,
};

const MAX_CONCURRENT_SKIP_CHECKS: usize = 32;

impl JobRun {
    /// Returns why the output of `run` cannot be saved as files, if the job has an output prefix.
    pub(super) async fn find_archive_error(&self, run: &VerifiedResult) -> Option<String> {
        let prefix = self.spec.extension.output_prefix.as_ref()?;
        retry_until_success(&self.progress, || self.list_files(prefix, run.result.task.index, &run.output))
            .await
            .err()
    }

    /// Saves the files of the `accepted` result, if the job has an output prefix. `run` is this node's own result.
    pub(super) async fn save_files(
        &self,
        accepted: &WorkResult,
        run: Option<&VerifiedResult>,
    ) -> Result<(), JobAbort> {
        let Some(prefix) = &self.spec.extension.output_prefix else { return Ok(()) };
        let output =
            run.filter(|run| run.result.output_digest == accepted.output_digest).map(|run| &run.output);
        retry_until_success(&self.progress, || Box::pin(self.unpack_output(prefix, accepted, output)))
            .await?;
        // After a failure, the end of the job purges it.
        let _ = self
            .scheduler
            .store
            .client
            .purge_if(&JobRecord::Output(*accepted).to_key(), Condition::Always)
            .await;
        Ok(())
    }

    async fn list_files(
        &self,
        prefix: &Key,
        index: u32,
        output: &Output,
    ) -> Result<Result<Vec<ArchivedFile>, String>> {
        match self.spec.get_task_directory(prefix, index) {
            Ok(directory) => Ok(list_archived_files(output, &directory).await?),
            Err(error) => Ok(Err(error.to_string())),
        }
    }

    async fn unpack_output(
        &self,
        prefix: &Key,
        accepted: &WorkResult,
        output: Option<&Output>,
    ) -> Result<Result<(), JobAbort>> {
        let (store, index) = (&self.scheduler.store, accepted.task.index);
        let stored_output = match output {
            Some(_) => None,
            None => self.download_output(accepted).await?,
        };
        // This read follows the download, because another scheduler writes the record before it purges the archive.
        if store.find_info(&JobRecord::Files(self.id, index).to_key()).await?.is_some() {
            return Ok(Ok(()));
        }
        let Some(output) = output.or(stored_output.as_ref()) else {
            return Ok(Err(JobAbort(format!(
                "the accepted output of task {index} is lost; submit with another --name"
            ))));
        };
        let archived_files = match self.list_files(prefix, index, output).await? {
            Ok(files) => files,
            Err(cause) => return Ok(Err(JobAbort(cause))),
        };
        let saves = archived_files.iter().map(|file| async move {
            let _permit = self.file_permits.acquire().await;
            Box::pin(store.save_file(self.id, index, file, output)).await
        });
        let files = TaskFiles { index, files: try_join_all(saves).await? };
        let fingerprint = store.get_fingerprint_record(&self.spec, self.common_hash, index)?;
        store.write_record(fingerprint, &(self.id, index), Condition::Always).await?;
        store.write_record(JobRecord::Files(self.id, index), &files, Condition::Always).await.map(Ok)
    }

    /// Returns `None` if the archive has been purged.
    async fn download_output(&self, result: &WorkResult) -> Result<Option<Output>> {
        let client = &self.scheduler.store.client;
        let mut pieces = match client.get(client.lab(), &JobRecord::Output(*result).to_key()).await {
            Err(ObjectError::Missing { .. }) => return Ok(None),
            object => object?.stream_all(),
        };
        let (file, entry) = self.scheduler.spool.create_file(result.output_size, LEASE_DURATION).await?;
        let mut file = tokio::fs::File::from_std(file);
        while let Some(piece) = pieces.try_next().await? {
            file.write_all(&piece).await?;
        }
        file.flush().await?;
        Ok(Some(Output::File(entry)))
    }

    /// Marks each task outside `started_indexes` as skipped if its files are current, and returns those tasks.
    pub(super) async fn skip_current_tasks(&self, started_indexes: &HashSet<u32>) -> Result<Vec<u32>> {
        let suspect_indexes = Mutex::default();
        let indexes = self.spec.array.list_indexes().filter(|index| !started_indexes.contains(index));
        let checks =
            stream::iter(Vec::from_iter(indexes)).map(|index| self.skip_if_current(index, &suspect_indexes));
        checks
            .buffer_unordered(MAX_CONCURRENT_SKIP_CHECKS)
            .try_filter_map(|index| std::future::ready(Ok(index)))
            .try_collect()
            .await
    }

    async fn skip_if_current(
        &self,
        index: u32,
        suspect_indexes: &Mutex<HashMap<JobId, BTreeSet<u32>>>,
    ) -> Result<Option<u32>, JobError> {
        let store = &self.scheduler.store;
        let fingerprint = store.get_fingerprint_record(&self.spec, self.common_hash, index)?;
        let Some(((job, earlier_index), _)) = store.read_record(fingerprint).await? else { return Ok(None) };
        {
            let mut suspect_indexes = suspect_indexes.lock().await;
            if let Entry::Vacant(entry) = suspect_indexes.entry(job) {
                let suspect_tasks = JobClient { store: store.clone() }.list_suspect_tasks(job).await?;
                entry.insert(suspect_tasks.into_values().flatten().collect());
            }
            if suspect_indexes[&job].contains(&earlier_index) {
                return Ok(None);
            }
        }
        // A deletion of that job purges this record before its exclusions, so this read comes second.
        let Some((earlier, _)) = store.read_record::<TaskFiles>(JobRecord::Files(job, earlier_index)).await?
        else {
            return Ok(None);
        };
        let Some(files) = store.find_current_files(earlier.files).await? else { return Ok(None) };
        store
            .write_record(JobRecord::Skipped(self.id, index), &TaskFiles { index, files }, Condition::Always)
            .await?;
        Ok(Some(index))
    }
}
