//! A job as a user describes it: by flags, a job file or `#SBATCH` lines. The command line and Python share this.

mod definition;
mod directives;

use std::path::PathBuf;

use jesper_client::{Address, ReadAddress};

pub use self::definition::JobDefinition;
pub(crate) use self::definition::is_job_file;
use crate::{
    JobError, JobInput, JobManifest, Result, SchedulingOptions, TaskArray,
    sandbox::{TaskLimits, TaskResources},
    spec::validate_limits,
};

const MAX_NAME_BYTES: usize = 256;
const MAX_PARALLEL_TASKS: u32 = 4096;
const MAX_ATTEMPTS: u32 = 100;
const MAX_PREDECESSORS: usize = 64;
const MAX_CPUS: u32 = 1024;

/// A job as a user describes it.
#[derive(Clone, Debug)]
pub struct JobRequest {
    pub name: String,
    pub program: ProgramSource,
    pub arguments: Vec<String>,
    /// The default is one task per record of `each`, or else one task.
    pub array: Option<TaskArray>,
    /// Records, or prefixes that end with `/`, that every task sees in `/input`.
    pub inputs: Vec<JobInput>,
    /// Task `i` sees the `i`-th record of this directory, or of a prefix with a final `*`, in `/task`.
    pub each: Option<ReadAddress>,
    /// Local files that every task sees in `/job`.
    pub files: Vec<PathBuf>,
    /// A local directory or tar archive that every task sees at `/env`.
    pub environment: Option<PathBuf>,
    pub variables: Vec<(String, String)>,
    pub limits: TaskLimits,
    pub verification: Verification,
    pub options: SchedulingOptions,
    /// Whether a native task succeeds although it leaves files in `/output` or `/home`, which are then lost.
    pub discard_files: bool,
    /// The user's consent that other labs' workers read the job's private inputs.
    pub reveal_private_inputs: bool,
    /// The directory under which the files of `/output` are saved. Standard output is then part of the log.
    pub output_prefix: Option<Address>,
    /// The names or ids of the jobs that must complete before the inputs are pinned.
    pub predecessors: Vec<String>,
    /// Whether a task is skipped if an equal task of an earlier job has saved files that are still current.
    pub skip_existing: bool,
    /// The names of the only labs that run tasks. They may read the job's private inputs.
    pub labs: Vec<String>,
    pub resources: TaskResources,
    /// The inputs of an exported job, in place of `inputs` and `each`.
    pub manifest: Option<JobManifest>,
}

#[derive(Clone, Debug)]
pub enum ProgramSource {
    /// A local WASI module, script or executable.
    File(PathBuf),
    /// A command line for `sh`.
    Shell(String),
}

#[derive(Clone, Debug)]
pub enum Verification {
    /// This share of the results runs again in another lab.
    Rerun { percent: u8 },
    /// A local program that reads an output and accepts it with exit status 0.
    Validator(PathBuf),
}

impl JobRequest {
    /// Creates a request for one task with the default limits and verification.
    pub fn new(name: impl Into<String>, program: ProgramSource) -> Self {
        Self {
            name: name.into(),
            program,
            arguments: Vec::new(),
            array: None,
            inputs: Vec::new(),
            each: None,
            files: Vec::new(),
            environment: None,
            variables: Vec::new(),
            limits: TaskLimits::default(),
            verification: Verification::Rerun { percent: 100 },
            options: SchedulingOptions::default(),
            discard_files: false,
            reveal_private_inputs: false,
            output_prefix: None,
            predecessors: Vec::new(),
            skip_existing: false,
            labs: Vec::new(),
            manifest: None,
            resources: TaskResources::default(),
        }
    }

    pub(crate) fn validate(&self) -> Result<()> {
        let SchedulingOptions { max_parallel, attempt_limit, max_failures } = self.options;
        Err(JobError::Invalid(if !(1..=MAX_NAME_BYTES).contains(&self.name.len()) {
            format!("the job name must have 1 to {MAX_NAME_BYTES} bytes")
        } else if !(1..=MAX_PARALLEL_TASKS).contains(&max_parallel) {
            format!("the number of parallel tasks is {max_parallel}, but must be 1 to {MAX_PARALLEL_TASKS}")
        } else if !(1..=MAX_ATTEMPTS).contains(&attempt_limit) {
            format!("--attempts is {attempt_limit}, but must be 1 to {MAX_ATTEMPTS}")
        } else if max_failures == 0 {
            "--max-failures must be at least 1".into()
        } else if !(1..=MAX_CPUS).contains(&self.resources.cpu_count) {
            format!("--cpus is {}, but must be 1 to {MAX_CPUS}", self.resources.cpu_count)
        } else if self.predecessors.len() > MAX_PREDECESSORS {
            format!("--after names {} jobs, but the limit is {MAX_PREDECESSORS}", self.predecessors.len())
        } else if self.skip_existing && self.output_prefix.is_none() {
            "--skip-existing needs --output-prefix".into()
        } else if self
            .manifest
            .as_ref()
            .is_some_and(|manifest| manifest.saves_files != self.output_prefix.is_some())
        {
            match self.output_prefix {
                None => {
                    "the exported job saves files; pass --output-prefix with an address in your lab".into()
                }
                Some(_) => {
                    "the result of the exported job is its standard output; omit --output-prefix".into()
                }
            }
        } else {
            return validate_limits(&self.limits);
        }))
    }
}
