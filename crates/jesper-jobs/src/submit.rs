//! Turns a user's request into a job specification: it pins the inputs, and hashes and uploads local files.

use std::{
    future::ready,
    io::Write,
    path::{Path, PathBuf},
};

use futures::{StreamExt, TryStreamExt};
use jesper_client::{Address, Error, ObjectError, ObjectInfo, PutOptions};
use jesper_types::{Key, KeyRange, wire::Condition};
use tempfile::{NamedTempFile, TempPath};

use crate::{
    JobError, PinnedArchive, PinnedFile, Program, Result, Runtime, SchedulingOptions, TaskArray,
    TaskDefinition,
    environment::{PreparedEnvironment, prepare_environment},
    fetch_penalized_labs, fetch_tally, fetch_tiers,
    program::{convert_script, convert_script_file, describe_file_error, detect_runtime, open_regular_file},
    run_blocking,
    sandbox::TaskLimits,
    spec::{AcceptancePolicy, JobSpec, validate_limits, validate_paths},
    store::{JobRecord, JobStore},
    tally::check_job_size,
};

const MAX_NAME_BYTES: usize = 256;
const MAX_PARALLEL_TASKS: u32 = 4096;
const MAX_ATTEMPTS: u32 = 100;
const MAX_COMMON_INPUTS: u64 = 4096;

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
    /// Task `i` sees the `i`-th record of this directory, or of a prefix with a final `*`, in `/task`.
    pub each: Option<Address>,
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

/// A job whose local files are not uploaded yet.
pub(crate) struct PreparedJob {
    /// Of each local file it holds only the path, owner and key, which no upload or purge changes.
    pub spec: JobSpec,
    local_files: Vec<LocalFile>,
}

struct LocalFile {
    hash: blake3::Hash,
    path: PathBuf,
    /// Keeps `path` if that is a converted copy.
    _copy: Option<TempPath>,
}

impl PreparedJob {
    /// Returns the specification with the current version of each local file, which it uploads if necessary.
    pub async fn upload_files(&self, store: &JobStore) -> Result<JobSpec> {
        let mut spec = self.spec.clone();
        for local_file in &self.local_files {
            spec.pin_uploaded_file(&upload_file(store, local_file).await?);
        }
        spec.definition.validate()?;
        jesper_types::test_hooks::reach_pause_point("after-job-file-uploads");
        Ok(spec)
    }
}

impl JobSpec {
    /// Makes each uploaded file with the key of `info` refer to that version.
    pub fn pin_uploaded_file(&mut self, info: &ObjectInfo) {
        let mut files = Vec::from_iter(&mut self.definition.program.files);
        files.extend(self.definition.environment.as_mut().map(|archive| &mut archive.file));
        if let AcceptancePolicy::Validator(validator) = &mut self.policy {
            files.extend(&mut validator.files);
        }
        for file in files.into_iter().filter(|file| file.key == *info.key()) {
            *file = create_pinned_file(file.path.clone(), info.clone());
        }
    }
}

/// Builds the specification of `request`, and writes no record.
pub(crate) async fn prepare_job(store: &JobStore, request: &JobRequest) -> Result<PreparedJob> {
    request.validate()?;
    let mut builder = SpecBuilder { store, request, local_files: Vec::new() };
    let (array, task_inputs) = builder.pin_task_inputs().await?;
    builder.check_job_size(array.count_tasks()).await?;
    let mut inputs = Vec::new();
    for address in &request.inputs {
        inputs.extend(builder.pin_input(address).await?);
    }
    let program = builder.add_program(&request.program, &request.arguments).await?;
    let (environment, activation_variables) = match &request.environment {
        Some(path) => {
            builder.add_environment(path).await.map(|(archive, variables)| (Some(archive), variables))?
        }
        None => (None, Vec::new()),
    };
    let policy = match &request.verification {
        Verification::Rerun { percent } => AcceptancePolicy::Rerun { percent: *percent },
        Verification::Validator(path) => {
            AcceptancePolicy::Validator(builder.add_program(&ProgramSource::File(path.clone()), &[]).await?)
        }
    };
    let definition = TaskDefinition {
        program,
        variables: [activation_variables, request.variables.clone()].concat(),
        inputs,
        environment,
        limits: request.limits,
    };
    definition.validate()?;
    let spec = JobSpec { name: request.name.clone(), array, definition, task_inputs, policy };
    Ok(PreparedJob { spec, local_files: builder.local_files })
}

struct SpecBuilder<'a> {
    store: &'a JobStore,
    request: &'a JobRequest,
    local_files: Vec<LocalFile>,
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
        let report = fetch_tally(client).await?;
        let mut tier = membership.tier_table().compute_tier(&report.list_requester_counts(lab));
        if !report.unread_shards.is_empty() && check_job_size(&membership, lab, tier, task_count).is_err() {
            // The counts are lower bounds, and workers enforce the tier that was earned.
            tier = tier.max(fetch_tiers(client).await?.get(&lab).copied().unwrap_or(0));
        }
        check_job_size(&membership, lab, tier, task_count)
    }

    async fn pin_task_inputs(&self) -> Result<(TaskArray, Vec<PinnedFile>)> {
        let array = self.request.array.clone();
        let Some(address) = &self.request.each else {
            return Ok((array.unwrap_or_else(|| TaskArray::from_last_index(0)), Vec::new()));
        };
        let max_task_count =
            self.store.client.records().get_membership().tier_table().get_tier(usize::MAX).max_job_tasks;
        let inputs = self.pin_each(address, max_task_count.min(u32::MAX.into())).await?;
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

    /// Selects the records of `--each`: those in the directory `address`, or else the record `address` itself.
    /// Only a final `*` selects keys by a part of a name, so `run1` does not include `run10/`.
    async fn pin_each(&self, address: &Address, max_count: u64) -> Result<Vec<PinnedFile>> {
        if let Some(name) = address.key.name().strip_suffix(b"*") {
            return self.pin_prefix(&replace_name(address, name)?, "", max_count).await;
        }
        if is_directory(&address.key) {
            return self.pin_prefix(address, "", max_count).await;
        }
        let files = match self.pin_prefix(address, "/", max_count).await {
            Err(JobError::NotFound(_)) => self.pin_input(address).await,
            result => result,
        };
        files.map_err(|error| match error {
            JobError::Pool(ObjectError::Missing { .. }) => JobError::NotFound(format!(
                "{address} is neither a record nor a directory with records; '{address}*' selects all keys with that prefix"
            )),
            error => error,
        })
    }

    async fn pin_input(&self, address: &Address) -> Result<Vec<PinnedFile>> {
        if is_directory(&address.key) {
            return self.pin_prefix(address, "", MAX_COMMON_INPUTS).await;
        }
        let client = &self.store.client;
        let info = client.get_info(client.records().resolve_lab(&address.owner).await?, &address.key).await?;
        Ok(vec![self.pin_record(address, info)?])
    }

    /// Pins the records whose keys start with `address` and `separator`, except for directory markers.
    async fn pin_prefix(
        &self,
        address: &Address,
        separator: &str,
        max_count: u64,
    ) -> Result<Vec<PinnedFile>> {
        let client = &self.store.client;
        let listing = client.list(
            client.records().resolve_lab(&address.owner).await?,
            KeyRange::prefix([address.key.as_bytes(), separator.as_bytes()].concat()),
            u64::MAX,
        );
        let files: Vec<_> = listing
            .try_filter(|info| ready(info.size > 0 || !is_directory(info.key())))
            .take(max_count as usize + 1)
            .map_err(JobError::from)
            .and_then(|info| ready(self.pin_record(address, info)))
            .try_collect()
            .await?;

        match files.len() as u64 {
            0 => Err(JobError::NotFound(format!("no record starts with {address}{separator}"))),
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
        let path = decode_file_name(&info.key().name()[directory_length..])?;
        Ok(create_pinned_file(path, info))
    }

    async fn add_program(&mut self, source: &ProgramSource, extra_arguments: &[String]) -> Result<Program> {
        let mut program = match source {
            ProgramSource::Shell(command) => {
                let command = convert_script(command.as_bytes())
                    .map_err(|error| JobError::Invalid(format!("cannot use --wrap: {error}")))?;
                let arguments =
                    ["sh", "-c", &String::from_utf8_lossy(&command), "sh"].map(String::from).into();
                Program { runtime: Runtime::Native, arguments, files: Vec::new() }
            }
            ProgramSource::File(path) => {
                let (runtime, interpreter) =
                    detect_runtime(path).map_err(|error| describe_file_error(path, error))?;
                let file = self.add_job_file(path, true).await?;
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
            program.files.push(self.add_job_file(path, false).await?);
        }
        Ok(program)
    }

    /// Returns the archive, and the variables that activate it.
    async fn add_environment(&mut self, path: &Path) -> Result<(PinnedArchive, Vec<(String, String)>)> {
        let source = path.to_owned();
        let describe_error = |error| {
            JobError::Invalid(format!(
                "cannot use environment {} (a directory, .tar or .tar.gz): {error}",
                path.display()
            ))
        };
        let PreparedEnvironment { archive, unpacked_bytes, variables } =
            run_blocking(move || prepare_environment(&source)).await.map_err(describe_error)?;
        let file = self.add_file(path, archive, "environment".into()).await?;
        Ok((PinnedArchive { file, unpacked_bytes }, variables))
    }

    /// Adds a file for `/job`. A script gets LF line endings and no byte order mark.
    async fn add_job_file(&mut self, path: &Path, is_program: bool) -> Result<PinnedFile> {
        let source = path.to_owned();
        let convert_file = move || {
            let Some(script) = convert_script_file(&source, is_program)? else { return Ok(None) };
            let mut copy = NamedTempFile::new()?;
            copy.write_all(&script).map(|()| Some(copy))
        };
        let copy = run_blocking(convert_file).await.map_err(|error| describe_file_error(path, error))?;
        let name = decode_file_name(path.file_name().unwrap_or_default().as_encoded_bytes())?;
        self.add_file(path, copy, name).await
    }

    /// Adds the contents of `copy`, or else of `path`, and returns a file without a version.
    async fn add_file(
        &mut self,
        path: &Path,
        copy: Option<NamedTempFile>,
        name: String,
    ) -> Result<PinnedFile> {
        let copy = copy.map(NamedTempFile::into_temp_path);
        let path = copy.as_deref().unwrap_or(path).to_owned();
        let hash = hash_file(self.store, &path).await?;
        self.local_files.push(LocalFile { hash, path, _copy: copy });
        Ok(PinnedFile {
            path: name,
            owner: self.store.client.lab(),
            key: JobRecord::File(hash).to_key(),
            version: 0,
            value_hash: [0; 32],
            size: 0,
            record_key: None,
        })
    }
}

/// Saves the file under its keyed hash, unless the lab already has it with all its chunks.
async fn upload_file(store: &JobStore, LocalFile { hash, path, .. }: &LocalFile) -> Result<ObjectInfo> {
    let client = &store.client;
    let key = JobRecord::File(*hash).to_key();
    let condition = match client.get_info(client.lab(), &key).await {
        Err(ObjectError::Missing { .. }) => Condition::NotLive,
        // An unavailable shard of the chunks proves no loss, and does not fail the submission.
        Ok(info) if matches!(client.has_lost_chunk(&info).await, Ok(true)) => {
            Condition::Version(info.header.version)
        }
        result => return Ok(result?),
    };
    let options = PutOptions { condition, ..Default::default() };
    let staged = client.stage_stream(&key, tokio::fs::File::open(path).await?, &options).await?;
    if hash_file(store, path).await? != *hash {
        return Err(JobError::Invalid(format!("{} changed during the upload", path.display())));
    }
    match staged.commit(options).await {
        Ok(_) | Err(ObjectError::Record(Error::Conflict { .. })) => {}
        Err(error) => return Err(error.into()),
    }
    Ok(client.get_info(client.lab(), &key).await?)
}

async fn hash_file(store: &JobStore, path: &Path) -> Result<blake3::Hash> {
    let mut hasher =
        blake3::Hasher::new_keyed(store.get_namespace_key()?.derive_child("job file", &[]).as_bytes());
    let source = path.to_owned();
    let hash = run_blocking(move || Ok(hasher.update_reader(open_regular_file(&source)?)?.finalize())).await;
    hash.map_err(|error| describe_file_error(path, error))
}

/// A specification stores the names of mounted files as UTF-8.
fn decode_file_name(name: &[u8]) -> Result<String> {
    String::from_utf8(name.into()).map_err(|_| {
        JobError::Invalid(format!(
            "the input or file name \"{}\" is not UTF-8; rename it",
            name.escape_ascii()
        ))
    })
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

/// Returns `address` with `name` as its key within the namespace.
fn replace_name(address: &Address, name: &[u8]) -> Result<Address> {
    let key =
        Key::new(address.key.namespace(), name).map_err(|error| JobError::Invalid(error.to_string()))?;
    Ok(Address { owner: address.owner.clone(), key })
}

fn is_directory(key: &Key) -> bool {
    key.name().last().is_none_or(|&byte| byte == b'/')
}
