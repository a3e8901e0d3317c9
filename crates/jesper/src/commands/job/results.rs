//! `job results` and `job logs`.

use std::{
    io::{self, Write},
    path::PathBuf,
};

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use jesper_jobs::{JobClient, TaskArray, TaskResult};
use serde_json::json;

use super::status::list_exclusions;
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
    /// Write each output to DIRECTORY/INDEX.out, or with --output-prefix each file to DIRECTORY/TASK/FILE. Fail if results
    /// of another job would remain there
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
    let tasks = selection.task.as_ref();
    let print_rows = |results: &[TaskResult]| {
        results.iter().try_for_each(|result| print_json(&describe_result(jobs, result)))
    };
    if let Some(directory) = output_directory {
        let results = jobs.download_results(id, tasks, partial, &directory).await?;
        return if context.json { print_rows(&results).or_else(ignore_closed_stdout) } else { Ok(()) };
    }
    let results = jobs.list_current_results(id, tasks, partial).await?;
    if context.json {
        return print_rows(&results);
    }
    for file in results.iter().flat_map(|result| result.files.iter().flatten()) {
        print_line(escape_control_characters(&jobs.get_file_address(file).to_string()))?;
    }
    let receipts =
        results.iter().filter(|result| result.files.is_none()).filter_map(|result| result.receipt.as_ref());
    let mut outputs =
        stream::iter(receipts).map(|receipt| jobs.open_output(receipt)).buffered(MAX_CONCURRENT_READS);
    while let Some(mut pieces) = outputs.try_next().await? {
        while let Some(piece) = pieces.try_next().await? {
            io::stdout().write_all(&piece).map_err(convert_stdout_error)?;
        }
    }
    io::stdout().flush().map_err(convert_stdout_error)
}

/// Returns the row of `--json`.
fn describe_result(jobs: &JobClient, result: &TaskResult) -> serde_json::Value {
    let (receipt, membership) = (result.receipt.as_ref(), jobs.client().records().get_membership());
    let mut row = json!({
        "index": result.index,
        "input": result.input.as_ref().map(ToString::to_string),
        "input_version": result.input_version,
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
