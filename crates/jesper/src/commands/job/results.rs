//! `job results` and `job logs`.

use std::{
    collections::BTreeSet,
    future::ready,
    io::{self, Write},
    path::PathBuf,
};

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use jesper_jobs::{JobClient, JobState, JobStatus, TaskArray};
use jesper_types::{JobId, WorkReceipt, test_hooks::reach_pause_point};
use serde_json::json;

use super::{result_directory::ResultDirectory, status::list_exclusions};
use crate::{
    context::Context,
    exit::ExitCode,
    output::{convert_stdout_error, escape_control_characters, print_json, print_line},
    rows::ignore_closed_stdout,
};

const MAX_CONCURRENT_READS: usize = 64;

#[derive(clap::Args, Debug)]
pub struct TaskSelection {
    /// Job name, id or id prefix
    job: String,
    /// Only these tasks, in the syntax of --array
    #[arg(long, value_name = "INDEXES")]
    task: Option<TaskArray>,
}

#[derive(clap::Args, Debug)]
pub struct ResultArguments {
    #[command(flatten)]
    selection: TaskSelection,
    /// Write each output to DIRECTORY/INDEX.out. It fails if outputs of another job would remain there
    #[arg(long = "output", short, value_name = "DIRECTORY")]
    output_directory: Option<PathBuf>,
    /// Skip the tasks that have no result, or an unconfirmed one from a lab that returned a wrong output
    #[arg(long)]
    partial: bool,
}

pub async fn write_results(jobs: &JobClient, arguments: ResultArguments, context: &Context) -> Result<()> {
    let ResultArguments { selection, output_directory, partial } = arguments;
    let id = jobs.resolve_job(&selection.job).await?;
    let status = jobs.get_status(id).await?;
    if status.state == JobState::Deleted {
        return Err(ExitCode::Absent.with_message("the job was deleted"));
    }
    // A result that arrives between the two reads must not be counted without being checked.
    let accepted_count = if partial { None } else { Some(count_results(jobs, id, &selection).await?) };
    for exclusion in list_exclusions(jobs, id).await? {
        eprintln!("{exclusion}");
    }
    let suspect_tasks = jobs.list_suspect_tasks(id).await?;
    let suspect_indexes = BTreeSet::from_iter(suspect_tasks.values().flatten().copied());
    if let Some(accepted_count) = accepted_count {
        require_all_results(&status, &selection, accepted_count, &suspect_indexes)?;
    }
    // An excluded lab's receipt can be saved after `suspect_tasks` was read.
    let is_suspect = |receipt: &WorkReceipt| {
        suspect_indexes.contains(&receipt.result().task.index)
            || (!receipt.acceptance.is_confirmed && suspect_tasks.contains_key(&receipt.result().worker.lab))
    };
    let is_selected =
        |receipt: &WorkReceipt| selection.contains(receipt.result().task.index) && !is_suspect(receipt);
    let directory = match output_directory {
        Some(path) => Some(ResultDirectory::open(path, jobs, id, is_selected, is_suspect).await?),
        None => None,
    };
    // Returns the pieces that go to standard output.
    let fetch_output = async |receipt: WorkReceipt| -> Result<_> {
        let pieces = match &directory {
            Some(directory) => {
                directory.stage_output(jobs, &receipt).await.map(|()| stream::empty().boxed())?
            }
            None if context.json => stream::empty().boxed(),
            None => jobs.open_output(&receipt).await?,
        };
        Ok((pieces, receipt))
    };
    let receipts = jobs.list_receipts(id).try_filter(|receipt| ready(is_selected(receipt)));
    let mut outputs = receipts.err_into().map_ok(&fetch_output).try_buffered(MAX_CONCURRENT_READS);
    while let Some((mut pieces, receipt)) = outputs.try_next().await? {
        reach_pause_point("after-job-output-fetch");
        let result = receipt.result();
        while let Some(piece) = pieces.try_next().await? {
            io::stdout().write_all(&piece).map_err(convert_stdout_error)?;
        }
        if context.json {
            print_json(&json!({
                "index": result.task.index,
                "worker": jobs.client().records().get_membership().get_node_name(&result.worker),
                "is_confirmed": receipt.acceptance.is_confirmed,
                "size": result.output_size,
                "address": jobs.get_output_address(&receipt).map(|address| address.to_string()),
            }))
            .or_else(|error| if directory.is_some() { ignore_closed_stdout(error) } else { Err(error) })?;
        }
    }
    directory.iter().try_for_each(ResultDirectory::commit_outputs)?;
    io::stdout().flush().map_err(convert_stdout_error)
}

pub async fn print_logs(jobs: &JobClient, selection: TaskSelection, context: &Context) -> Result<()> {
    let id = jobs.get_status(jobs.resolve_job(&selection.job).await?).await?.id;
    let indexes = jobs.list_logs(id).await?.into_iter().filter(|&index| selection.contains(index));
    let reads = stream::iter(indexes)
        .map(|index| async move { jobs.read_log(id, index).await.map(|log| (index, log)) });
    let mut logs = reads.buffered(MAX_CONCURRENT_READS);
    while let Some((index, log)) = logs.try_next().await? {
        let log = String::from_utf8_lossy(&log);
        if context.json {
            print_json(&json!({ "index": index, "log": log }))?;
        } else {
            log.lines().try_for_each(|line| {
                print_line(format_args!("{index}: {}", escape_control_characters(line)))
            })?;
        }
    }
    Ok(())
}

impl TaskSelection {
    fn contains(&self, index: u32) -> bool {
        self.task.as_ref().is_none_or(|array| array.contains(index))
    }
}

async fn count_results(jobs: &JobClient, id: JobId, selection: &TaskSelection) -> Result<u64> {
    let receipts =
        jobs.list_receipts(id).try_filter(|receipt| ready(selection.contains(receipt.result().task.index)));
    Ok(receipts.try_fold(0, |count, _| ready(Ok(count + 1))).await?)
}

/// Fails before any output is written, so that a pipeline never takes a part for the whole.
fn require_all_results(
    status: &JobStatus,
    selection: &TaskSelection,
    accepted_count: u64,
    suspect_indexes: &BTreeSet<u32>,
) -> Result<()> {
    if let Some(index) = suspect_indexes.iter().find(|&&index| selection.contains(index)) {
        return Err(ExitCode::VerificationFailed.with_message(format!(
            "task {index} has an unconfirmed result from an excluded lab; pass --partial to skip all such results"
        )));
    }
    let expected_count = selection.task.as_ref().map_or(status.task_count, TaskArray::count_tasks);
    if accepted_count == expected_count {
        return Ok(());
    }
    let code = if matches!(status.state, JobState::Queued | JobState::Running) {
        ExitCode::Unavailable
    } else {
        ExitCode::Absent
    };
    Err(code.with_message(format!(
        "only {accepted_count} of {expected_count} tasks have a result (job state: {}); pass --partial to get those",
        status.state
    )))
}
