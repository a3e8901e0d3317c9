//! The results of a job, each with its input and the records that hold it.

use std::collections::{BTreeMap, BTreeSet};

use futures::TryStreamExt;
use jesper_client::{Address, Object};
use jesper_types::{JobId, WorkReceipt};

use crate::{JobClient, JobError, JobState, JobStatus, Result, SavedFile, TaskArray};

#[derive(Clone, Debug)]
#[non_exhaustive]
pub struct TaskResult {
    pub index: u32,
    /// The name of the task's directory under the output prefix: its input's name, or its index.
    pub name: String,
    /// The task's record of `--each`.
    pub input: Option<Address>,
    /// `None` if the task was skipped.
    pub receipt: Option<WorkReceipt>,
    /// `None` if the task's result is its standard output, which [`JobClient::open_output`] reads.
    pub files: Option<Vec<SavedFile>>,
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
        let status = self.get_status(id).await?;
        if status.state == JobState::Deleted {
            return Err(JobError::NotFound("the job was deleted".into()));
        }
        let is_selected = |index| selection.is_none_or(|array| array.contains(index));
        let spec = self.store.read_pinned_spec(id).await?;
        // A task's receipt precedes its files, so they are read in the opposite order.
        let task_files = match spec.extension.output_prefix {
            Some(_) => Some(self.store.list_task_files(id).await?),
            None => None,
        };
        let receipts = self.list_receipts(id).map_ok(|receipt| (receipt.result().task.index, receipt));
        let mut receipts: BTreeMap<_, _> =
            receipts.try_filter(|(index, _)| std::future::ready(is_selected(*index))).try_collect().await?;
        let files: BTreeMap<_, _> = match task_files {
            Some([saved, skipped]) => {
                skipped.into_iter().chain(saved).map(|task| (task.index, Some(task.files))).collect()
            }
            None => receipts.keys().map(|&index| (index, None)).collect(),
        };
        // This read comes last, so it covers each result that was read.
        let suspect_indexes = BTreeSet::from_iter(self.list_suspect_tasks(id).await?.into_values().flatten());
        let membership = self.client().records().get_membership();
        let files =
            files.into_iter().filter(|(index, _)| is_selected(*index) && !suspect_indexes.contains(index));
        let results = Vec::from_iter(files.map(|(index, files)| TaskResult {
            index,
            name: spec.get_task_name(index),
            input: (spec.task_inputs.get(index as usize)).map(|input| Address {
                owner: membership.get_lab_name(&input.owner),
                key: input.key.clone(),
            }),
            receipt: receipts.remove(&index),
            files,
        }));
        if !is_partial {
            if let Some(index) = suspect_indexes.iter().find(|&&index| is_selected(index)) {
                return Err(JobError::Unconfirmed(format!(
                    "task {index} has an unconfirmed result from an excluded lab; pass --partial to skip all such results"
                )));
            }
            require_all_results(&status, selection, results.len() as u64)?;
        }
        Ok(results)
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
