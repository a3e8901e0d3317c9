//! Turns a user's request into a job specification: it pins the inputs and uploads local files.

use std::{
    fs::File,
    io::{self, Read},
    path::{Path, PathBuf},
};

use futures::TryStreamExt;
use jesper_client::{Address, Error, ObjectError, ObjectInfo, PutOptions};
use jesper_types::{KeyRange, wire::Condition};

use crate::{
    JobError, PinnedArchive, PinnedFile, Program, Result, Runtime, SchedulingOptions, TaskArray,
    TaskDefinition,
    archive::{measure_archive, pack_directory},
    fetch_penalized_labs, fetch_tally, run_blocking,
    sandbox::TaskLimits,
    spec::{AcceptancePolicy, JobSpec, validate_limits, validate_paths},
    store::{JobRecord, JobStore},
    tally::check_job_size,
};

const MAX_NAME_BYTES: usize = 256;
const MAX_PARALLEL_TASKS: u32 = 4096;
const MAX_ATTEMPTS: u32 = 100;
const MAX_COMMON_INPUTS: u64 = 4096;
const WASM_MAGIC: &[u8] = b"\0asm";

/// A job as a user describes it.
#[derive(Clone, Debug)]
pub struct JobRequest {
    pub name: String,
    pub program: ProgramSource,
    pub arguments: Vec<String>,
    /// The default is one task per record of `each`, or else one task.
    pub array: Option<TaskArray>,
    /// Records, or prefixes that end with `/`, that every task sees in `/input`.
    pub inputs: Vec<Address>,
    /// Task `i` sees the `i`-th record under this prefix in `/task`.
    pub each: Option<Address>,
    /// Local files that every task sees in `/job`.
    pub files: Vec<PathBuf>,
    /// A local directory or tar archive that every task sees at `/env`.
    pub environment: Option<PathBuf>,
    pub variables: Vec<(String, String)>,
    pub limits: TaskLimits,
    pub verification: Verification,
    pub options: SchedulingOptions,
    /// The user's consent that other labs' workers read the job's private inputs.
    pub reveal_private_inputs: bool,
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
            verification: Verification::Rerun { percent: 5 },
            options: SchedulingOptions::default(),
            reveal_private_inputs: false,
        }
    }

    fn validate(&self) -> Result<()> {
        let SchedulingOptions { max_parallel, attempt_limit, max_failures } = self.options;
        Err(JobError::Invalid(if !(1..=MAX_NAME_BYTES).contains(&self.name.len()) {
            format!("the job name must have 1 to {MAX_NAME_BYTES} bytes")
        } else if !(1..=MAX_PARALLEL_TASKS).contains(&max_parallel) {
            format!("the number of parallel tasks is {max_parallel}, but must be 1 to {MAX_PARALLEL_TASKS}")
        } else if !(1..=MAX_ATTEMPTS).contains(&attempt_limit) {
            format!("--attempts is {attempt_limit}, but must be 1 to {MAX_ATTEMPTS}")
        } else if max_failures == 0 {
            "--max-failures must be at least 1".into()
        } else {
            return validate_limits(&self.limits);
        }))
    }
}

/// Builds the specification of `request`. It writes only content-addressed files.
pub(crate) async fn build_spec(store: &JobStore, request: &JobRequest) -> Result<JobSpec> {
    request.validate()?;
    let builder = SpecBuilder { store, request };
    let (array, task_inputs) = builder.pin_task_inputs().await?;
    builder.check_job_size(array.count_tasks()).await?;
    let mut inputs = Vec::new();
    for address in &request.inputs {
        inputs.extend(builder.pin_input(address).await?);
    }
    let program = builder.upload_program(&request.program, &request.arguments).await?;
    let environment = match &request.environment {
        Some(path) => Some(builder.upload_environment(path).await?),
        None => None,
    };
    let policy = match &request.verification {
        Verification::Rerun { percent } => AcceptancePolicy::Rerun { percent: *percent },
        Verification::Validator(path) => AcceptancePolicy::Validator(
            builder.upload_program(&ProgramSource::File(path.clone()), &[]).await?,
        ),
    };
    let definition = TaskDefinition {
        program,
        variables: request.variables.clone(),
        inputs,
        environment,
        limits: request.limits,
    };
    definition.validate()?;
    Ok(JobSpec { name: request.name.clone(), array, definition, task_inputs, policy })
}

struct SpecBuilder<'a> {
    store: &'a JobStore,
    request: &'a JobRequest,
}

impl SpecBuilder<'_> {
    /// Refuses early what every worker would refuse.
    async fn check_job_size(&self, task_count: u64) -> Result<()> {
        let client = self.store.client.records();
        let (membership, lab) = (client.get_membership(), client.lab());
        let base_result = check_job_size(&membership, lab, 0, task_count);
        if base_result.is_ok() || fetch_penalized_labs(client).await?.contains(&lab) {
            return base_result;
        }
        let tier =
            membership.tier_table().compute_tier(&fetch_tally(client).await?.list_requester_counts(lab));
        check_job_size(&membership, lab, tier, task_count)
    }

    async fn pin_task_inputs(&self) -> Result<(TaskArray, Vec<PinnedFile>)> {
        let array = self.request.array.clone();
        let Some(address) = &self.request.each else {
            return Ok((array.unwrap_or_else(|| TaskArray::from_last_index(0)), Vec::new()));
        };
        let max_task_count =
            self.store.client.records().get_membership().tier_table().get_tier(usize::MAX).max_job_tasks;
        let inputs = self.pin_prefix(address, max_task_count.min(u32::MAX.into())).await?;
        inputs.chunks(1).try_for_each(validate_paths)?;
        let array = array.unwrap_or_else(|| TaskArray::from_last_index(inputs.len() as u32 - 1));
        match array.list_indexes().find(|&index| index as usize >= inputs.len()) {
            Some(index) => Err(JobError::Invalid(format!(
                "array index {index} has no input: {address} has {} records, indexed from 0",
                inputs.len()
            ))),
            None => Ok((array, inputs)),
        }
    }

    async fn pin_input(&self, address: &Address) -> Result<Vec<PinnedFile>> {
        if address.key.name().last().is_none_or(|&byte| byte == b'/') {
            return self.pin_prefix(address, MAX_COMMON_INPUTS).await;
        }
        let client = &self.store.client;
        let info = client.get_info(client.records().resolve_lab(&address.owner).await?, &address.key).await?;
        Ok(vec![self.pin_record(address, info)?])
    }

    async fn pin_prefix(&self, address: &Address, max_count: u64) -> Result<Vec<PinnedFile>> {
        let client = &self.store.client;
        let listing = client.list(
            client.records().resolve_lab(&address.owner).await?,
            KeyRange::prefix(address.key.as_bytes()),
            max_count + 1,
        );
        let files: Vec<_> = listing
            .map_err(JobError::from)
            .and_then(|info| std::future::ready(self.pin_record(address, info)))
            .try_collect()
            .await?;

        match files.len() as u64 {
            0 => Err(JobError::NotFound(format!("no record starts with {address}"))),
            count if count > max_count => {
                Err(JobError::Invalid(format!("{address} has more than the limit of {max_count} inputs")))
            }
            _ => Ok(files),
        }
    }

    /// The file's path is the record's key after the last `/` of `address`.
    fn pin_record(&self, address: &Address, info: ObjectInfo) -> Result<PinnedFile> {
        if info.is_private() && info.get_record_key().is_none() {
            return Err(ObjectError::NoDataKey(info.key().clone()).into());
        }
        if info.is_private() && !self.request.reveal_private_inputs {
            return Err(JobError::Denied(format!(
                "input {address} is private, and other labs' workers would read it; pass --reveal-private-inputs to consent"
            )));
        }
        let directory_length =
            address.key.name().iter().rposition(|&byte| byte == b'/').map_or(0, |index| index + 1);
        let path = String::from_utf8_lossy(&info.key().name()[directory_length..]).into_owned();
        Ok(create_pinned_file(path, info))
    }

    async fn upload_program(&self, source: &ProgramSource, extra_arguments: &[String]) -> Result<Program> {
        let mut program = match source {
            ProgramSource::Shell(command) => Program {
                runtime: Runtime::Native,
                arguments: ["sh", "-c", command, "sh"].map(String::from).into(),
                files: Vec::new(),
            },
            ProgramSource::File(path) => {
                let (runtime, interpreter) =
                    detect_runtime(path).map_err(|error| describe_file_error(path, error))?;
                let file = self.upload_file(path).await?;
                let arguments = interpreter
                    .map(String::from)
                    .into_iter()
                    .chain([format!("/job/{}", file.path)])
                    .collect();
                Program { runtime, arguments, files: vec![file] }
            }
        };
        program.arguments.extend_from_slice(extra_arguments);
        for path in &self.request.files {
            program.files.push(self.upload_file(path).await?);
        }
        Ok(program)
    }

    async fn upload_environment(&self, path: &Path) -> Result<PinnedArchive> {
        let source = path.to_owned();
        let prepare_archive = move || {
            let packed = source.is_dir().then(tempfile::NamedTempFile::new).transpose()?;
            packed.iter().try_for_each(|archive| pack_directory(&source, archive.as_file()))?;
            let unpacked_bytes = measure_archive(packed.as_ref().map_or(&source, |archive| archive.path()))?;
            io::Result::Ok((packed, unpacked_bytes))
        };
        let describe_error = |error| {
            JobError::Invalid(format!(
                "environment {} is not a readable directory, .tar or .tar.gz: {error}",
                path.display()
            ))
        };
        let (packed, unpacked_bytes) = run_blocking(prepare_archive).await.map_err(describe_error)?;
        let file = self.upload_file(packed.as_ref().map_or(path, |archive| archive.path())).await?;
        Ok(PinnedArchive { file: PinnedFile { path: "environment".into(), ..file }, unpacked_bytes })
    }

    /// Saves the file under its keyed hash, unless the lab already has it.
    async fn upload_file(&self, path: &Path) -> Result<PinnedFile> {
        let client = &self.store.client;
        let hash = self.hash_file(path).await?;
        let key = JobRecord::File(hash).to_key();
        if matches!(client.get_info(client.lab(), &key).await, Err(ObjectError::Missing { .. })) {
            let options = PutOptions { condition: Condition::NotLive, ..Default::default() };
            let staged = client.stage_stream(&key, tokio::fs::File::open(path).await?, &options).await?;
            if self.hash_file(path).await? != hash {
                return Err(JobError::Invalid(format!("{} changed during the upload", path.display())));
            }
            match staged.commit(options).await {
                Ok(_) | Err(ObjectError::Record(Error::Conflict { .. })) => {}
                Err(error) => return Err(error.into()),
            }
        }
        let name = path.file_name().unwrap_or_default().to_string_lossy().into_owned();
        Ok(create_pinned_file(name, client.get_info(client.lab(), &key).await?))
    }

    async fn hash_file(&self, path: &Path) -> Result<blake3::Hash> {
        let mut hasher = blake3::Hasher::new_keyed(
            self.store.get_namespace_key()?.derive_child("job file", &[]).as_bytes(),
        );
        let source = path.to_owned();
        let hash =
            run_blocking(move || Ok(hasher.update_reader(open_regular_file(&source)?)?.finalize())).await;
        hash.map_err(|error| describe_file_error(path, error))
    }
}

fn create_pinned_file(path: String, info: ObjectInfo) -> PinnedFile {
    let (record_key, header) = (info.get_record_key(), info.header);
    PinnedFile {
        path,
        owner: info.owner,
        key: header.key,
        version: header.version,
        value_hash: header.value_hash,
        size: info.size,
        record_key,
    }
}

/// A file is read more than once, so a pipe would be uploaded empty.
fn open_regular_file(path: &Path) -> io::Result<File> {
    if path.metadata()?.is_file() {
        File::open(path)
    } else {
        Err(io::Error::other("it is not a regular file"))
    }
}

/// Returns the runtime for the program at `path`, and its interpreter if it needs one.
fn detect_runtime(path: &Path) -> io::Result<(Runtime, Option<&'static str>)> {
    let mut prefix = Vec::new();
    open_regular_file(path)?.take(4096).read_to_end(&mut prefix)?;
    let first_line = prefix.split(|&byte| byte == b'\n').next().unwrap_or_default();
    if prefix.starts_with(WASM_MAGIC) {
        Ok((Runtime::Wasi, None))
    } else if prefix.starts_with(b"\x7fELF") {
        Ok((Runtime::Native, None))
    } else if prefix.contains(&0) {
        Err(io::Error::other("it is not a WASI module, a Linux executable or a UTF-8 script"))
    } else if path.extension().is_some_and(|extension| extension.eq_ignore_ascii_case("py")) {
        Ok((Runtime::Native, Some("python3")))
    } else if first_line.ends_with(b"\r") || prefix.starts_with("\u{feff}".as_bytes()) {
        Err(io::Error::other(
            "the script has CRLF line endings or a byte order mark; save it with LF and without the mark",
        ))
    } else {
        Ok((Runtime::Native, (!prefix.starts_with(b"#!")).then_some("sh")))
    }
}

fn describe_file_error(path: &Path, error: io::Error) -> JobError {
    JobError::Invalid(format!("cannot use {}: {error}", path.display()))
}
