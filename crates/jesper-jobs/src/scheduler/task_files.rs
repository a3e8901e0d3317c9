//! Saves the files of a job's accepted outputs, and finds the tasks that `--skip-existing` does not run.

use std::collections::{BTreeSet, HashMap, HashSet, hash_map::Entry};

use futures::{StreamExt, TryStreamExt, stream};
use jesper_client::ObjectError;
use jesper_types::{JobId, Key, WorkResult, wire::Condition};
use tokio::{io::AsyncWriteExt, sync::Mutex};

use super::job::{JobAbort, JobRun, retry_until_success};
use crate::{
    JobClient, JobError, Result,
    client::SkipOrigin,
    dispatch::{Output, VerifiedResult},
    files::{ArchivedFile, DigestCheck, FileWriter, TaskFiles, list_archived_files},
    protocol::LEASE_DURATION,
    revocation::run_for_submitters,
    store::JobRecord,
};

const MAX_CONCURRENT_SKIP_CHECKS: usize = 32;
const MAX_CONCURRENT_REMAINING_SAVES: usize = 16;

impl JobRun {
    /// Returns why the output of `run` cannot be saved as files, if the job has an output prefix.
    pub(super) async fn find_archive_error(&self, run: &VerifiedResult) -> Result<Option<String>> {
        let Some(prefix) = &self.spec.extension.output_prefix else { return Ok(None) };
        Ok(self.list_files(prefix, run.result.task.index, &run.output).await?.err())
    }

    /// Saves the files of the `accepted` result, if the job has an output prefix. `run` is this node's own result.
    pub(super) async fn save_files(
        &self,
        accepted: &WorkResult,
        run: Option<Box<VerifiedResult>>,
    ) -> Result<(), JobAbort> {
        let Some(prefix) = &self.spec.extension.output_prefix else { return Ok(()) };
        // `run` frees its space in the spool before the stored archive needs some.
        if let Some(run) = run.filter(|run| run.result.output_digest == accepted.output_digest)
            && let Ok(result) = self
                .retry_unless_local_io(|| Box::pin(self.save_archive(prefix, accepted, Some(&run.output))))
                .await
        {
            return result;
        }
        retry_until_success(&self.progress, || Box::pin(self.save_archive(prefix, accepted, None))).await
    }

    /// Finishes the saves that the end of the job has interrupted, so that no task's directory stays half replaced.
    /// It omits a task whose files are refused. The job's progress then counts only the tasks with files.
    pub(super) async fn save_remaining_files(&self) -> Result<()> {
        let Some(prefix) = &self.spec.extension.output_prefix else { return Ok(()) };
        let store = &self.scheduler.store;
        let mut results = store.list_unsaved_results(self.id).await?;
        if !results.is_empty() {
            let suspect_indexes = JobClient::new(store.client.clone()).list_suspect_indexes(self.id).await?;
            results.retain(|result| !suspect_indexes.contains(&result.task.index));
        }
        let saves =
            stream::iter(results).for_each_concurrent(MAX_CONCURRENT_REMAINING_SAVES, |result| async move {
                retry_until_success(&self.progress, || async {
                    match Box::pin(self.save_archive(prefix, &result, None)).await {
                        Err(error) if error.is_transient() || error.is_conflict() => Err(error),
                        _ => Ok(()),
                    }
                })
                .await
            });
        run_for_submitters(store.client.records(), &self.submitters, saves).await;
        let saved_count = store.list_indexes(JobRecord::Files(self.id, 0)).await?.len();
        self.progress.lock().accepted_count = saved_count as u64;
        Ok(())
    }

    /// Unpacks `output`, or else the stored archive, and then purges the latter.
    async fn save_archive(
        &self,
        prefix: &Key,
        accepted: &WorkResult,
        output: Option<&Output>,
    ) -> Result<Result<(), JobAbort>> {
        let result = match self.unpack_output(prefix, accepted, output).await {
            Err(JobError::Superseded(cause) | JobError::Mismatch(cause)) => Err(JobAbort(cause)),
            result => result?,
        };
        if result.is_ok() {
            // After a failure, the end of the job purges it.
            let key = JobRecord::Output(*accepted).to_key();
            let _ = self.scheduler.store.client.purge_if(&key, Condition::Always).await;
        }
        Ok(result)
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
        let (files_key, summary_key) =
            (JobRecord::Files(self.id, index).to_key(), JobRecord::Summary(self.id).to_key());
        let (saved_files, summary) =
            tokio::try_join!(store.find_info(&files_key), store.find_info(&summary_key))?;
        if saved_files.is_some() {
            return Ok(Ok(()));
        }
        // A cancellation waits only for the files of the receipts that precede it.
        if summary.is_none_or(|info| info.header.version != self.summary_version) {
            return Ok(Err(JobAbort("the job has ended, or was submitted again".into())));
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
        let writer = FileWriter::new(store, self.id, prefix);
        let files = TaskFiles {
            index,
            files: writer.save_files(index, &archived_files, output, &self.file_permits).await?,
        };
        let fingerprint = store.get_fingerprint_record(&self.spec, self.common_hash, index)?;
        store.write_record(fingerprint, &(self.id, index), Condition::Always).await?;
        store.write_record(JobRecord::Files(self.id, index), &files, Condition::Always).await.map(Ok)
    }

    /// Returns `None` if the archive has been purged.
    async fn download_output(&self, result: &WorkResult) -> Result<Option<Output>> {
        let client = &self.scheduler.store.client;
        let check = DigestCheck::for_output(&self.summary.header, result);
        let mut pieces = match client.get(client.lab(), &JobRecord::Output(*result).to_key()).await {
            Err(ObjectError::Missing { .. }) => return Ok(None),
            object => check
                .clone()
                .stream_object(&object?, format!("the stored output of task {}", result.task.index)),
        };
        let (file, entry) = self.scheduler.spool.create_file(result.output_size, LEASE_DURATION).await?;
        let mut file = tokio::fs::File::from_std(file);
        while let Some(piece) = pieces.try_next().await? {
            file.write_all(&piece).await?;
        }
        file.flush().await?;
        Ok(Some(Output::File(entry, check)))
    }

    /// Marks each task outside `started_indexes` as skipped if its files are current, and returns those tasks.
    pub(super) async fn skip_current_tasks(&self, started_indexes: &HashSet<u32>) -> Result<Vec<u32>> {
        let Some(prefix) = &self.spec.extension.output_prefix else { return Ok(Vec::new()) };
        let (suspect_indexes, writer) =
            (Mutex::default(), FileWriter::new(&self.scheduler.store, self.id, prefix));
        let indexes = self.spec.array.list_indexes().filter(|index| !started_indexes.contains(index));
        let checks = stream::iter(Vec::from_iter(indexes))
            .map(|index| self.skip_if_current(index, &writer, &suspect_indexes));
        checks
            .buffer_unordered(MAX_CONCURRENT_SKIP_CHECKS)
            .try_filter_map(|index| std::future::ready(Ok(index)))
            .try_collect()
            .await
    }

    async fn skip_if_current(
        &self,
        index: u32,
        writer: &FileWriter<'_>,
        suspect_indexes: &Mutex<HashMap<JobId, BTreeSet<u32>>>,
    ) -> Result<Option<u32>, JobError> {
        let store = &self.scheduler.store;
        let fingerprint = store.get_fingerprint_record(&self.spec, self.common_hash, index)?;
        let Some(((job, earlier_index), _)) = store.read_record(fingerprint).await? else { return Ok(None) };
        let origin = SkipOrigin {
            job,
            index: earlier_index,
            settings_hash: store.hide_settings_hash(self.common_hash)?,
        };
        {
            let mut suspect_indexes = suspect_indexes.lock().await;
            if let Entry::Vacant(entry) = suspect_indexes.entry(job) {
                let suspect_tasks = store.list_suspect_origins(&origin, &[]).await?;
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
        let Some(files) = writer.adopt_files(earlier.files).await? else { return Ok(None) };
        store.save_skip(self.id, &TaskFiles { index, files }, &origin).await?;
        Ok(Some(index))
    }
}
