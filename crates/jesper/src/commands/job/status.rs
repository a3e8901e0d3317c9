//! Prints the state of jobs, and waits for one to end.

use std::{
    fmt,
    time::{Duration, Instant, UNIX_EPOCH},
};

use anyhow::{Result, bail};
use indicatif::{ProgressBar, ProgressStyle};
use jesper_jobs::{JobClient, JobState, JobStatus};
use jesper_types::JobId;
use serde::Serialize;

use crate::{
    context::Context,
    output::{escape_control_characters, print_json},
    rows::ignore_closed_stdout,
};

/// `--wait` says why a job is queued once it has made no progress for this long.
const STALL_NOTICE_DELAY: Duration = Duration::from_secs(5);
const SHOWN_LOG_LINES: usize = 20;

pub async fn print_status(jobs: &JobClient, status: JobStatus, context: &Context) -> Result<()> {
    let report = create_detailed_report(jobs, status).await?;
    context.print_result(&report, &report)
}

pub async fn list_jobs(jobs: &JobClient, context: &Context) -> Result<()> {
    let reports: Vec<_> = jobs.list_jobs().await?.iter().map(|status| create_report(jobs, status)).collect();
    context.print_list(&reports, ["JOB", "NAME", "STATE", "ACCEPTED", "FAILED", "SUBMITTED"], |report| {
        let accepted = format!("{}/{}", report.accepted_count, report.task_count);
        [
            report.job_id[..12].into(),
            report.name.clone(),
            report.state.clone(),
            accepted,
            report.failed_count.to_string(),
            report.submitted_at.clone(),
        ]
    })
}

/// Prints the final status: as JSON, or else to stderr, so that stdout holds at most the job id.
pub async fn wait_for_job(jobs: &JobClient, id: JobId, context: &Context) -> Result<()> {
    let status = wait_until_terminal(jobs, id).await?;
    let is_completed = status.state == JobState::Completed;
    let report = create_detailed_report(jobs, status).await?;
    if context.json {
        print_json(&report).or_else(ignore_closed_stdout)?;
    } else if is_completed {
        eprintln!("{report}");
    }
    if is_completed { Ok(()) } else { bail!("{report}") }
}

#[derive(Serialize)]
struct JobReport {
    job_id: String,
    name: String,
    state: String,
    task_count: u64,
    accepted_count: u64,
    skipped_count: u64,
    running_count: u64,
    failed_count: u64,
    submitted_at: String,
    scheduler: Option<String>,
    waiting_reason: Option<String>,
    error: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    first_failure: Option<FailureReport>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    excluded_labs: Vec<ExclusionReport>,
}

#[derive(Serialize)]
struct FailureReport {
    index: u32,
    worker: String,
    attempt_count: u32,
    cause: String,
    log: String,
}

#[derive(Serialize)]
pub struct ExclusionReport {
    lab: String,
    unconfirmed_count: u64,
}

pub async fn list_exclusions(jobs: &JobClient, id: JobId) -> Result<Vec<ExclusionReport>> {
    let membership = jobs.client().records().get_membership();
    let excluded = jobs.list_excluded_labs(id).await?.into_iter();
    Ok(excluded
        .map(|entry| ExclusionReport {
            lab: membership.get_lab_name(&entry.lab),
            unconfirmed_count: entry.unconfirmed_count,
        })
        .collect())
}

async fn wait_until_terminal(jobs: &JobClient, id: JobId) -> Result<JobStatus> {
    let bar = ProgressBar::no_length()
        .with_style(ProgressStyle::with_template("{bar:30} {pos}/{len} tasks, {elapsed}")?);
    let mut last_progress = Some(Instant::now());
    let show_progress = |JobStatus { task_count, skipped_count, progress, state, .. }: &JobStatus| {
        if progress.accepted_count + skipped_count > bar.position() {
            last_progress = Some(Instant::now());
            bar.set_position(progress.accepted_count + skipped_count);
        }
        bar.set_length(*task_count);
        if let Some(reason) = progress.waiting_reason.as_ref().filter(|_| *state == JobState::Queued)
            && last_progress.take_if(|time| time.elapsed() > STALL_NOTICE_DELAY).is_some()
        {
            bar.suspend(|| eprintln!("the job is queued: {}", escape_control_characters(reason)));
        }
        false
    };
    Ok(jobs.wait_for_status(id, show_progress).await?)
}

fn create_report(jobs: &JobClient, status: &JobStatus) -> JobReport {
    JobReport {
        job_id: status.id.to_string(),
        name: status.name.clone(),
        state: status.state.to_string(),
        task_count: status.task_count,
        accepted_count: status.progress.accepted_count,
        skipped_count: status.skipped_count,
        running_count: status.progress.running_count,
        failed_count: status.progress.failed_count,
        submitted_at: humantime::format_rfc3339_seconds(
            UNIX_EPOCH + Duration::from_micros(status.submitted_at),
        )
        .to_string(),
        scheduler: status.scheduler.map(|node| jobs.client().records().get_membership().get_node_name(&node)),
        waiting_reason: status.progress.waiting_reason.clone().filter(|_| status.state == JobState::Queued),
        error: status.error.clone(),
        first_failure: None,
        excluded_labs: Vec::new(),
    }
}

async fn create_detailed_report(jobs: &JobClient, status: JobStatus) -> Result<JobReport> {
    let mut report =
        JobReport { excluded_labs: list_exclusions(jobs, status.id).await?, ..create_report(jobs, &status) };
    if let Some(failure) = jobs.get_first_failure(&status).await? {
        report.first_failure = Some(FailureReport {
            index: failure.index,
            worker: jobs.client().records().get_membership().get_node_name(&failure.worker),
            attempt_count: failure.attempt_count,
            cause: failure.cause,
            log: String::from_utf8_lossy(&jobs.read_log(status.id, failure.index).await?).into_owned(),
        });
    }
    Ok(report)
}

/// The task's own error comes first.
impl fmt::Display for JobReport {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let Self { job_id, name, state, task_count, accepted_count, running_count, failed_count, .. } = self;
        let mut lines = Vec::new();
        if let Some(FailureReport { index, worker, attempt_count, cause, log }) = &self.first_failure {
            lines.push(format!("task {index} failed: {cause} (attempt {attempt_count}, on {worker})"));
            lines.extend(
                log.lines()
                    .skip(log.lines().count().saturating_sub(SHOWN_LOG_LINES))
                    .map(|line| format!("  {line}")),
            );
        }
        let skipped =
            if self.skipped_count > 0 { format!(", {} skipped", self.skipped_count) } else { String::new() };
        lines.push(format!(
            "job {job_id:.12} ({name}) {state}: {accepted_count} of {task_count} tasks accepted{skipped}, {running_count} running, {failed_count} failed"
        ));
        lines.extend(self.error.clone());
        lines.extend(self.scheduler.iter().map(|node| format!("scheduler: {node}")));
        lines.extend(self.waiting_reason.iter().map(|reason| format!("waiting: {reason}")));
        lines.extend(self.excluded_labs.iter().map(ToString::to_string));
        formatter
            .write_str(&Vec::from_iter(lines.iter().map(|line| escape_control_characters(line))).join("\n"))
    }
}

impl fmt::Display for ExclusionReport {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "warning: {} returned a wrong output and was excluded from this job", self.lab)?;
        if self.unconfirmed_count > 0 {
            write!(
                formatter,
                "; {} of its results had been accepted without a rerun in a remaining lab, so submit again with another --name and --verify all",
                self.unconfirmed_count
            )?;
        }
        Ok(())
    }
}
