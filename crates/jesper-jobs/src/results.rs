//! The results of a job, each with its input and the records that hold it.

mod directory;
mod download;

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};
use jesper_client::{Address, Object};
use jesper_types::{JobId, KeyRange, WorkReceipt};

use crate::{
    JobClient, JobError, JobState, JobStatus, Result, SavedFile, TaskArray, files::has_hash_and_size,
};

const MAX_CONCURRENT_LISTINGS: usize = 64;

#[derive(Clone, Debug)]
#[non_exhaustive]
pub struct TaskResult {
    pub index: u32,
    /// The name of the task's directory under the output prefix: its input's name, or its index.
    pub name: String,
    /// The task's record of `--each`.
    pub input: Option<Address>,
    /// The version of `input` that the task read. The address alone names the latest one.
    pub input_version: Option<u64>,
    /// `None` if the task was skipped.
    pub receipt: Option<WorkReceipt>,
    /// `None` if the task's result is its standard output, which [`JobClient::open_output`] reads.
    pub files: Option<Vec<SavedFile>>,
}

/// All results of a job, also the suspect ones.
struct JobResults {
    status: JobStatus,
    saves_files: bool,
    results: Vec<TaskResult>,
    suspect_indexes: BTreeSet<u32>,
}

impl JobClient {
    /// Returns the results of the tasks in `selection`, or of all, by ascending index. It fails if one is missing
    /// or suspect, so that no caller takes a part for the whole. With `is_partial` it omits those.
    pub async fn list_results(
        &self,
        id: JobId,
        selection: Option<&TaskArray>,
        is_partial: bool,
    ) -> Result<Vec<TaskResult>> {
        self.read_all_results(id).await?.select_results(selection, is_partial)
    }

    /// As [`Self::list_results`], for a caller that reads the files by their addresses. It fails if an address has
    /// another value by now, or omits that task with `is_partial`.
    pub async fn list_current_results(
        &self,
        id: JobId,
        selection: Option<&TaskArray>,
        is_partial: bool,
    ) -> Result<Vec<TaskResult>> {
        let checks = stream::iter(self.list_results(id, selection, is_partial).await?).map(|result| async move {
            match self.find_replaced_file(result.files.as_deref().unwrap_or_default()).await? {
                None => Ok(Some(result)),
                Some(_) if is_partial => Ok(None),
                Some(address) => Err(JobError::Superseded(format!(
                    "{address} has been replaced since task {} saved it; download the job's own versions with `job results -o` (Python: download_results), or submit it again to restore them",
                    result.index
                ))),
            }
        });
        let results: Vec<_> = checks.buffered(MAX_CONCURRENT_LISTINGS).try_collect().await?;
        Ok(results.into_iter().flatten().collect())
    }

    async fn find_replaced_file(&self, files: &[SavedFile]) -> Result<Option<Address>> {
        let files = BTreeMap::from_iter(files.iter().map(|file| (file.key.as_bytes(), file)));
        let Some((first, last)) = files.keys().next().zip(files.keys().next_back()) else { return Ok(None) };
        let range = KeyRange { start: first.to_vec(), ..KeyRange::point(last) };
        let mut infos = self.client().list(self.client().lab(), range, u64::MAX);
        while let Some(info) = infos.try_next().await? {
            if let Some(file) = files.get(info.key().as_bytes())
                && !has_hash_and_size(&info, &file.hash, file.size)
            {
                return Ok(Some(self.get_file_address(file)));
            }
        }
        Ok(None)
    }

    async fn read_all_results(&self, id: JobId) -> Result<JobResults> {
        let status = self.get_status(id).await?;
        if status.state == JobState::Deleted {
            return Err(JobError::NotFound("the job was deleted".into()));
        }
        let spec = self.store.read_pinned_spec(id).await?;
        // A task's receipt precedes its files, so they are read in the opposite order.
        let task_files = match spec.extension.output_prefix {
            Some(_) => Some(self.store.list_task_files(id).await?),
            None => None,
        };
        let receipts = self.list_receipts(id).map_ok(|receipt| (receipt.result().task.index, receipt));
        let mut receipts: BTreeMap<_, _> = receipts.try_collect().await?;
        let files: BTreeMap<_, _> = match task_files {
            Some([saved, skipped]) => {
                skipped.into_iter().chain(saved).map(|task| (task.index, Some(task.files))).collect()
            }
            None => receipts.keys().map(|&index| (index, None)).collect(),
        };
        // This read comes last, so it covers each result that was read.
        let suspect_indexes = self.list_suspect_indexes(id).await?;
        let membership = self.client().records().get_membership();
        let results = Vec::from_iter(files.into_iter().map(|(index, files)| {
            let input = spec.task_inputs.get(index as usize);
            TaskResult {
                index,
                name: spec.get_task_name(index),
                input: input.map(|input| Address {
                    owner: membership.get_lab_name(&input.owner),
                    key: input.key.clone(),
                }),
                input_version: input.map(|input| input.version),
                receipt: receipts.remove(&index),
                files,
            }
        }));
        Ok(JobResults {
            status,
            saves_files: spec.extension.output_prefix.is_some(),
            results,
            suspect_indexes,
        })
    }

    pub fn get_file_address(&self, file: &SavedFile) -> Address {
        let owner = self.client().records().get_membership().get_lab_name(&self.client().lab());
        Address { owner, key: file.key.clone() }
    }

    /// Opens the contents that the task saved, also if a later write has replaced them.
    pub async fn open_file(&self, file: &SavedFile) -> Result<Object> {
        self.store.open_file(file).await
    }
}

impl JobResults {
    fn select_results(&self, selection: Option<&TaskArray>, is_partial: bool) -> Result<Vec<TaskResult>> {
        let is_selected = |index| selection.is_none_or(|array| array.contains(index));
        let results = self.results.iter().filter(|result| is_selected(result.index));
        let results =
            Vec::from_iter(results.filter(|result| !self.suspect_indexes.contains(&result.index)).cloned());
        if !is_partial {
            if let Some(index) = self.suspect_indexes.iter().find(|&&index| is_selected(index)) {
                return Err(JobError::Unconfirmed(format!(
                    "task {index} has an unconfirmed result from an excluded lab; pass --partial to skip all such results"
                )));
            }
            require_all_results(&self.status, selection, results.len() as u64)?;
        }
        Ok(results)
    }
}

fn require_all_results(status: &JobStatus, selection: Option<&TaskArray>, result_count: u64) -> Result<()> {
    let expected_count = selection.map_or(status.task_count, TaskArray::count_tasks);
    let cause = match expected_count {
        0 => "the job has not started".into(),
        _ if result_count == expected_count => return Ok(()),
        _ => format!("only {result_count} of {expected_count} tasks have a result"),
    };
    let message = format!("{cause} (job state: {}); pass --partial to get those", status.state);
    Err(if status.state.is_terminal() { JobError::NotFound(message) } else { JobError::Unavailable(message) })
}
