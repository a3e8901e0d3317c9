//! The job calls of one client. `jesper/jobs.py` documents them.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::path::PathBuf;
use std::time::Instant;

use futures::TryStreamExt;
use jesper_jobs::{JobClient, JobDefinition, JobError, JobManifest, JobStatus, TaskResult};
use jesper_types::JobId;
use pyo3::prelude::*;

use crate::error::Result;
use crate::operation::{IntoOutput, Operation};
use crate::results::Dataclass;
use crate::runtime::ProcessLocal;

#[pyclass(frozen, module = "jesper._native")]
pub struct Jobs(pub ProcessLocal<JobClient>);

/// The output hashes of an exported job, as they were at the submission that repeats it.
#[pyclass(frozen, module = "jesper._native")]
pub struct Manifest(JobManifest);

#[pymethods]
impl Jobs {
    /// `arguments` are those of `job submit`. Returns the job's id, the warnings, and the manifest if it repeats an exported job.
    fn submit_job(&self, arguments: Vec<OsString>) -> Result<Operation> {
        self.create_operation(async move |jobs| {
            let mut warnings = Vec::new();
            let request = JobDefinition::parse_arguments(arguments)?.into_request(&mut warnings)?;
            Ok((jobs.submit_job(&request).await?.to_string(), warnings, request.manifest.map(Manifest)))
        })
    }

    fn resolve_job(&self, reference: String) -> Result<Operation> {
        self.create_job_operation(reference, async |jobs, id| Ok(jobs.get_status(id).await?.id.to_string()))
    }

    fn list_jobs(&self) -> Result<Operation> {
        self.create_operation(async |jobs| {
            let mut statuses = Vec::new();
            for status in jobs.list_jobs().await? {
                statuses.push(describe_status(jobs.clone(), status).await?);
            }
            Ok(statuses)
        })
    }

    /// Returns the status once the job has ended, the count of its finished tasks differs from `finished_count`, or
    /// `timeout` seconds have passed.
    fn wait_for_progress(
        &self,
        job: String,
        finished_count: Option<u64>,
        timeout: Option<f64>,
    ) -> Result<Operation> {
        let started_at = Instant::now();
        self.create_job_operation(job, async move |jobs, id| {
            let is_expected = |JobStatus { progress, skipped_count, .. }: &JobStatus| {
                finished_count != Some(progress.accepted_count + progress.failed_count + skipped_count)
                    || timeout.is_some_and(|timeout| started_at.elapsed().as_secs_f64() >= timeout)
            };
            let status = jobs.wait_for_status(id, is_expected).await?;
            describe_status(jobs, status).await
        })
    }

    fn get_status(&self, job: String) -> Result<Operation> {
        self.create_job_operation(job, async |jobs, id| {
            describe_status(jobs.clone(), jobs.get_status(id).await?).await
        })
    }

    fn list_results(&self, job: String, partial: bool) -> Result<Operation> {
        self.create_job_operation(job, async move |jobs, id| {
            let results = jobs.list_current_results(id, None, partial).await?.into_iter();
            Ok(Vec::from_iter(results.map(|result| describe_result(&jobs, result))))
        })
    }

    fn download_results(&self, job: String, directory: PathBuf, partial: bool) -> Result<Operation> {
        let directory = std::path::absolute(directory)?;
        self.create_job_operation(job, async move |jobs, id| {
            Ok(jobs.download_results(id, None, partial, &directory).await.map(drop)?)
        })
    }

    fn require_equal_outputs(&self, job: String, manifest: &Manifest) -> Result<Operation> {
        let manifest = manifest.0.clone();
        self.create_job_operation(job, async move |jobs, id| {
            Ok(jobs.require_equal_outputs(id, &manifest).await.map(drop)?)
        })
    }

    fn read_logs(&self, job: String) -> Result<Operation> {
        self.create_job_operation(job, async |jobs, id| {
            let logs = jobs
                .read_logs(id, None)
                .await?
                .map_ok(|(index, log)| (index, String::from_utf8_lossy(&log).into_owned()));
            Ok(logs.try_collect::<BTreeMap<_, _>>().await?)
        })
    }

    fn cancel_job(&self, job: String) -> Result<Operation> {
        self.create_job_operation(job, async |jobs, id| Ok(jobs.cancel_job(id).await?))
    }

    fn delete_job(&self, job: String) -> Result<Operation> {
        self.create_job_operation(job, async |jobs, id| Ok(jobs.delete_job(id).await?))
    }
}

impl Jobs {
    fn create_operation<T: IntoOutput, F: Future<Output = Result<T>> + Send + 'static>(
        &self,
        run_call: impl FnOnce(JobClient) -> F,
    ) -> Result<Operation> {
        Ok(Operation::new(run_call(self.0.get()?.clone())))
    }

    fn create_job_operation<T: IntoOutput, F: Future<Output = Result<T>> + Send + 'static>(
        &self,
        reference: String,
        run_call: impl FnOnce(JobClient, JobId) -> F + Send + 'static,
    ) -> Result<Operation> {
        self.create_operation(async move |jobs| {
            let id = jobs.resolve_job(&reference).await?;
            run_call(jobs, id).await
        })
    }
}

async fn describe_status(jobs: JobClient, status: JobStatus) -> Result<impl IntoOutput> {
    let mut first_failure = None;
    if status.progress.failed_count > 0
        && let Some(failure) = jobs.get_first_failure(&status).await?
    {
        let worker = jobs.client().records().get_membership().get_node_name(&failure.worker);
        let log = String::from_utf8_lossy(&jobs.read_log(status.id, failure.index).await?).into_owned();
        first_failure = Some(Dataclass("TaskFailure", (failure.index, worker, failure.cause, log)));
    }
    let JobStatus { id, name, state, task_count, skipped_count, progress, error, .. } = status;
    let fields = (
        id.to_string(),
        name,
        state.to_string(),
        task_count,
        progress.accepted_count,
        skipped_count,
        progress.running_count,
        progress.failed_count,
        progress.waiting_reason,
        error,
        first_failure,
    );
    Ok(Dataclass("JobStatus", fields))
}

fn describe_result(jobs: &JobClient, result: TaskResult) -> impl IntoOutput + use<> {
    let (receipt, membership) = (result.receipt.as_ref(), jobs.client().records().get_membership());
    let files = result
        .files
        .iter()
        .flatten()
        .map(|file| (file.name.clone(), jobs.get_file_address(file).to_string()));
    let stdout_address =
        receipt.filter(|_| result.files.is_none()).and_then(|receipt| jobs.get_output_address(receipt));
    let fields = (
        result.index,
        result.input.as_ref().map(ToString::to_string),
        BTreeMap::from_iter(files),
        stdout_address.map(|address| address.to_string()),
        receipt.map(|receipt| membership.get_node_name(&receipt.result().worker)),
        receipt.map(|receipt| receipt.acceptance.is_confirmed),
        result.input_version,
    );
    Dataclass("JobResult", fields)
}

impl From<JobError> for crate::error::Failure {
    fn from(error: JobError) -> Self {
        use crate::error::{ErrorClass, classify_exit_code};
        match error {
            JobError::Pool(error) => error.into(),
            JobError::Io(error) => error.into(),
            JobError::NotFound(message) => {
                Self::new(ErrorClass::NotFound { state: "absent", version: 0, is_stale: false }, message)
            }
            error => Self::new(classify_exit_code(error.get_exit_code()), error),
        }
    }
}
