//! Turns a user's request into a job specification: it pins the inputs, and hashes and uploads local files.

use std::{
    io::Write,
    path::{Path, PathBuf},
};

use jesper_client::{Error, ObjectError, ObjectInfo, PutOptions};
use jesper_types::{JobId, LabId, encode, wire::Condition};
use tempfile::{NamedTempFile, TempPath};

use crate::{
    JobClient, JobError, JobRequest, PinnedArchive, PinnedFile, Program, ProgramSource, Result, Runtime,
    TaskArray, TaskDefinition, Verification,
    environment::{PreparedEnvironment, prepare_environment},
    fetch_penalized_labs, fetch_tally, fetch_tiers,
    files::{PredecessorFiles, resolve_output_prefix},
    inputs::{InputSelection, PinnedInputs, create_pinned_file, decode_file_name},
    manifest::ARRAY_VARIABLE_LEVEL,
    program::{convert_script, convert_script_file, describe_file_error, detect_runtime, open_regular_file},
    run_blocking,
    spec::{AcceptancePolicy, Deferral, JobSpec, SpecExtension},
    store::{JobRecord, JobStore},
    tally::check_job_size,
};

/// The jobs that a request names with `--after`.
pub(crate) struct Predecessors {
    pub ids: Vec<JobId>,
    pub are_completed: bool,
}

/// A job whose local files are not uploaded yet.
pub(crate) struct PreparedJob {
    /// Of each local file it holds only the path, owner and key, which no upload or purge changes.
    pub spec: JobSpec,
    pub has_current_bytecode: bool,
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
pub(crate) async fn prepare_job(
    store: &JobStore,
    request: &JobRequest,
    predecessors: Predecessors,
) -> Result<PreparedJob> {
    request.validate()?;
    let mut builder = SpecBuilder { store, request, local_files: Vec::new(), has_current_bytecode: false };
    let output_prefix = match &request.output_prefix {
        Some(address) => Some(resolve_output_prefix(&store.client, address).await?),
        None => None,
    };
    let labs = builder.resolve_labs().await?;
    let mut selection = InputSelection {
        inputs: request.inputs.clone(),
        each: request.each.clone(),
        array: request.array.clone(),
        reveals_private_inputs: request.reveal_private_inputs || !labs.is_empty(),
    };
    let (inputs, task_inputs) = if predecessors.ids.is_empty() {
        Default::default()
    } else {
        let pins = Box::pin(selection.take_foreign_inputs(&store.client)).await?;
        (pins.inputs, pins.task_inputs)
    };
    let pins = match &request.manifest {
        Some(_) if !predecessors.ids.is_empty() => {
            return Err(JobError::Invalid("--manifest fixes the inputs, so it excludes --after".into()));
        }
        Some(manifest) => Some(manifest.pin_inputs(&store.client, &selection).await?),
        None if predecessors.are_completed => {
            let jobs = JobClient::new(store.client.clone());
            let files = Box::pin(PredecessorFiles::load(&jobs, &predecessors.ids, &selection)).await?;
            Some(selection.pin_inputs(&store.client, &files.accept_edits()).await?)
        }
        None => selection.check_namespaces(&store.client).await.map(|()| None)?,
    };
    let array = builder.select_deferred_array(&selection);
    builder.check_job_size(pins.as_ref().map_or(&array, |pins| &pins.array).count_tasks()).await?;
    let program = builder.add_program(&request.program, &request.arguments).await?;
    if program.runtime != Runtime::Native
        && (output_prefix.is_some() || request.resources != Default::default())
    {
        return Err(JobError::Invalid(
            "--output-prefix, --cpus and --scratch need a native program, because a WASI module has one thread and no writable directory".into(),
        ));
    }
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
    let active_level = store.client.records().get_membership().get_active_level();
    let array_variable = match request.manifest.as_ref().filter(|_| active_level >= ARRAY_VARIABLE_LEVEL) {
        Some(manifest) => manifest.create_array_variable(request.array.as_ref())?,
        None => None,
    };
    let definition = TaskDefinition {
        program,
        variables: [activation_variables, request.variables.clone(), Vec::from_iter(array_variable)].concat(),
        inputs,
        environment,
        limits: request.limits,
    };
    let deferral =
        (!predecessors.ids.is_empty()).then_some(Deferral { predecessors: predecessors.ids, selection });
    let extension = SpecExtension { output_prefix, resources: request.resources, labs, deferral };
    let mut spec = JobSpec { name: request.name.clone(), array, definition, task_inputs, policy, extension };
    if let Some(pins) = pins
        && !is_same_deferred_job(store, &spec, &pins).await?
    {
        spec.extension.deferral = None;
        spec.add_inputs(pins);
    }
    spec.definition.validate()?;
    spec.validate_task_directories()?;
    Ok(PreparedJob {
        spec,
        has_current_bytecode: builder.has_current_bytecode,
        local_files: builder.local_files,
    })
}

/// Returns whether `spec` was submitted before its predecessors completed, and has pinned no other inputs than `pins`.
/// A repeated pipeline then finds its jobs again, and a changed input still gives a new job.
async fn is_same_deferred_job(store: &JobStore, spec: &JobSpec, pins: &PinnedInputs) -> Result<bool> {
    if spec.extension.deferral.is_none() {
        return Ok(false);
    }
    let id = store.resolve_header(spec).await?.compute_job_id();
    Ok(match store.read_record::<PinnedInputs>(JobRecord::Inputs(id)).await? {
        Some((stored_pins, _)) => encode(&stored_pins) == encode(pins),
        None => store.read_header(&JobRecord::Summary(id).to_key()).await?.is_some(),
    })
}

struct SpecBuilder<'a> {
    store: &'a JobStore,
    request: &'a JobRequest,
    has_current_bytecode: bool,
    local_files: Vec<LocalFile>,
}

impl SpecBuilder<'_> {
    /// A job's id covers its array. If only the predecessors determine that, it is the largest one that every tier allows.
    fn select_deferred_array(&self, selection: &InputSelection) -> TaskArray {
        let max_task_count =
            self.store.client.records().get_membership().tier_table().get_tier(0).max_job_tasks;
        let task_count = if selection.has_open_array() { max_task_count } else { 1 };
        let last_index = task_count.saturating_sub(1).try_into().unwrap_or(u32::MAX);
        selection.array.clone().unwrap_or_else(|| TaskArray::from_last_index(last_index))
    }

    async fn resolve_labs(&self) -> Result<Vec<LabId>> {
        let (client, mut labs) = (self.store.client.records(), Vec::new());
        for name in &self.request.labs {
            let lab = client.resolve_lab(name).await?;
            if lab == client.lab() {
                return Err(JobError::Invalid(format!(
                    "--labs names {name}, but a lab does not run its own tasks"
                )));
            }
            if client.get_membership().get_lab(&lab).is_none_or(|lab| lab.is_removed()) {
                return Err(JobError::Invalid(format!("--labs names {name}, which has left the pool")));
            }
            labs.push(lab);
        }
        labs.sort();
        labs.dedup();
        if labs.len() == 1 && matches!(self.request.verification, Verification::Rerun { percent: 1.. }) {
            return Err(JobError::Invalid(
                "--labs names one lab, but --verify needs a rerun in a second one; add a lab, or pass --validator or --verify none".into(),
            ));
        }
        Ok(labs)
    }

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
        let PreparedEnvironment { archive, unpacked_bytes, variables, has_current_bytecode } =
            run_blocking(move || prepare_environment(&source)).await.map_err(describe_error)?;
        self.has_current_bytecode = has_current_bytecode;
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
