//! `job results` and `job logs`.

use std::{
    collections::BTreeSet,
    io::{self, Write},
    path::PathBuf,
};

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use jesper_jobs::{JobClient, TaskArray, TaskResult};
use jesper_types::{WorkReceipt, test_hooks::reach_pause_point};
use serde_json::json;

use super::{result_directory::ResultDirectory, saved_files::write_saved_files, status::list_exclusions};
use crate::{
    context::Context,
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
    /// Write each output to DIRECTORY/INDEX.out, and fail if outputs of another job would remain there. For a job with
    /// --output-prefix, download its files into DIRECTORY
    #[arg(long = "output", short, value_name = "DIRECTORY")]
    output_directory: Option<PathBuf>,
    /// Skip the tasks that have no result, or an unconfirmed one from a lab that returned a wrong output
    #[arg(long)]
    partial: bool,
}

pub async fn write_results(jobs: &JobClient, arguments: ResultArguments, context: &Context) -> Result<()> {
    let ResultArguments { selection, output_directory, partial } = arguments;
    let id = jobs.resolve_job(&selection.job).await?;
    for exclusion in list_exclusions(jobs, id).await? {
        eprintln!("{exclusion}");
    }
    let results = jobs.list_results(id, selection.task.as_ref(), partial).await?;
    if results.iter().any(|result| result.files.is_some()) {
        return write_saved_files(jobs, &results, output_directory, context).await;
    }
    let indexes = BTreeSet::from_iter(results.iter().map(|result| result.index));
    let is_selected = |receipt: &WorkReceipt| indexes.contains(&receipt.result().task.index);
    let suspect_indexes = BTreeSet::from_iter(jobs.list_suspect_tasks(id).await?.into_values().flatten());
    let is_suspect = |receipt: &WorkReceipt| suspect_indexes.contains(&receipt.result().task.index);
    let directory = match output_directory {
        Some(path) => Some(ResultDirectory::open(path, jobs, id, is_selected, is_suspect).await?),
        None => None,
    };
    // Returns the pieces that go to standard output.
    let fetch_output = async |(result, receipt): (&TaskResult, &WorkReceipt)| -> Result<_> {
        let pieces = match &directory {
            Some(directory) => {
                directory.stage_output(jobs, receipt).await.map(|()| stream::empty().boxed())?
            }
            None if context.json => stream::empty().boxed(),
            None => jobs.open_output(receipt).await?,
        };
        Ok((pieces, describe_result(jobs, result)))
    };
    let receipts = results.iter().filter_map(|result| Some((result, result.receipt.as_ref()?)));
    let mut outputs = stream::iter(receipts).map(&fetch_output).buffered(MAX_CONCURRENT_READS);
    while let Some((mut pieces, row)) = outputs.try_next().await? {
        reach_pause_point("after-job-output-fetch");
        while let Some(piece) = pieces.try_next().await? {
            io::stdout().write_all(&piece).map_err(convert_stdout_error)?;
        }
        if context.json {
            print_json(&row).or_else(|error| {
                if directory.is_some() { ignore_closed_stdout(error) } else { Err(error) }
            })?;
        }
    }
    directory.iter().try_for_each(ResultDirectory::commit_outputs)?;
    io::stdout().flush().map_err(convert_stdout_error)
}

/// Returns the row of `--json`.
pub fn describe_result(jobs: &JobClient, result: &TaskResult) -> serde_json::Value {
    let (receipt, membership) = (result.receipt.as_ref(), jobs.client().records().get_membership());
    let mut row = json!({
        "index": result.index,
        "input": result.input.as_ref().map(ToString::to_string),
        "worker": receipt.map(|receipt| membership.get_node_name(&receipt.result().worker)),
        "is_confirmed": receipt.map(|receipt| receipt.acceptance.is_confirmed),
    });
    if let Some(files) = &result.files {
        row["is_skipped"] = receipt.is_none().into();
        row["size"] = files.iter().map(|file| file.size).sum::<u64>().into();
        row["files"] = files.iter().map(|file| jobs.get_file_address(file).to_string()).collect();
    } else {
        row["size"] = receipt.map(|receipt| receipt.result().output_size).into();
        row["address"] = receipt
            .and_then(|receipt| jobs.get_output_address(receipt))
            .map(|address| address.to_string())
            .into();
    }
    row
}

pub async fn print_logs(jobs: &JobClient, selection: TaskSelection, context: &Context) -> Result<()> {
    let id = jobs.get_status(jobs.resolve_job(&selection.job).await?).await?.id;
    let mut logs = jobs.read_logs(id, selection.task.as_ref()).await?;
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
