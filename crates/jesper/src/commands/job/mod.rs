//! `jesper job`: submits and inspects the lab's batch jobs.

mod results;
mod status;

use std::path::PathBuf;

use anyhow::Result;
use jesper_jobs::{JobClient, JobDefinition, JobManifest, JobState};
use jesper_types::JobId;

use crate::{
    context::{Context, block_on},
    rows::ignore_closed_stdout,
};

#[derive(clap::Args, Debug)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand, Debug)]
enum Command {
    /// Run a job array on other labs' nodes and print its id
    ///
    /// A task's standard output is its result and its standard error is its log. With --output-prefix,
    /// the files in its working directory are its result, and both streams are its log. $JESPER_TASK_INDEX is
    /// its index. Submitting a failed or cancelled job again continues it. A script's #SBATCH lines are
    /// defaults for these flags.
    Submit {
        #[command(flatten)]
        definition: Box<JobDefinition>,
        /// Wait for the job to end, and fail unless it completes
        #[arg(long, short = 'W')]
        wait: bool,
    },
    /// Show the progress of one job, or list all jobs
    #[command(visible_alias = "list")]
    Status {
        /// Job name, id or id prefix
        job: Option<String>,
        /// Wait for the job to end, and fail unless it completes
        #[arg(long, short = 'W', requires = "job")]
        wait: bool,
    },
    /// Print the standard error of finished tasks
    Logs(results::TaskSelection),
    /// Print the accepted outputs in index order, or save them as files
    Results(results::ResultArguments),
    /// Write a job file with which another lab repeats a completed job and compares the outputs
    Export {
        /// Job name, id or id prefix
        job: String,
        /// The job file, NAME.toml. The directory NAME.files gets the programs, input versions and output hashes
        #[arg(long, short, value_name = "FILE", default_value = "job.toml")]
        output: PathBuf,
    },
    /// Irreversibly remove an ended job's outputs, logs and files, and free their quota
    Delete {
        /// Job name, id or id prefix
        job: String,
    },
    /// Stop a job. Its accepted results stay
    Cancel {
        /// Job name, id or id prefix
        job: String,
    },
}

pub fn run(arguments: Arguments, context: &Context) -> Result<()> {
    block_on(async {
        let jobs = JobClient::new(context.connect()?);
        match arguments.command {
            Command::Submit { definition, wait } => {
                let mut warnings = Vec::new();
                let request = definition.into_request(&mut warnings)?;
                warnings.iter().for_each(|warning| eprintln!("warning: {warning}"));
                let id = jobs.submit_job(&request).await?;
                if !(wait && context.json) {
                    context
                        .print_result(&serde_json::json!({ "job_id": id.to_string() }), id)
                        .or_else(ignore_closed_stdout)?;
                }
                if wait {
                    status::wait_for_job(&jobs, id, context).await?;
                }
                match request.manifest.filter(|_| wait) {
                    Some(manifest) => require_equal_outputs(&jobs, id, &manifest).await,
                    None => Ok(()),
                }
            }
            Command::Export { job, output } => {
                let id = jobs.resolve_job(&job).await?;
                let directory = jobs.export_job(id, &output).await?;
                let (output, directory) = (output.display().to_string(), directory.display().to_string());
                context.print_result(
                    &serde_json::json!({ "job_id": id.to_string(), "file": output, "directory": directory }),
                    format_args!("exported job {id:.12} as {output} and {directory}; share both"),
                )
            }
            Command::Status { job: None, .. } => status::list_jobs(&jobs, context).await,
            Command::Status { job: Some(job), wait: true } => {
                status::wait_for_job(&jobs, jobs.resolve_job(&job).await?, context).await
            }
            Command::Status { job: Some(job), wait: false } => {
                status::print_status(&jobs, jobs.get_status(jobs.resolve_job(&job).await?).await?, context)
                    .await
            }
            Command::Logs(selection) => results::print_logs(&jobs, selection, context).await,
            Command::Results(arguments) => results::write_results(&jobs, arguments, context).await,
            Command::Delete { job } => {
                let id = jobs.resolve_job(&job).await?;
                jobs.delete_job(id).await?;
                context.print_result(
                    &serde_json::json!({ "job_id": id.to_string(), "state": "deleted" }),
                    format_args!("job {id:.12} deleted"),
                )
            }
            Command::Cancel { job } => {
                let id = jobs.resolve_job(&job).await?;
                jobs.cancel_job(id).await?;
                let status = jobs.get_status(id).await?;
                anyhow::ensure!(
                    status.state == JobState::Cancelled,
                    "the job was not cancelled, because its state is {}",
                    status.state
                );
                status::print_status(&jobs, status, context).await
            }
        }
    })
}

async fn require_equal_outputs(jobs: &JobClient, id: JobId, manifest: &JobManifest) -> Result<()> {
    match jobs.require_equal_outputs(id, manifest).await? {
        0 => eprintln!("all outputs equal those of the exported job"),
        omitted_count => eprintln!(
            "the outputs of the tasks of --array equal those of the exported job; its other {omitted_count} tasks were not repeated"
        ),
    }
    Ok(())
}
