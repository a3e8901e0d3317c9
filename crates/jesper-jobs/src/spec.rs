//! The immutable specification of a job, and the job id that derives from it.

use std::{
    io,
    path::{Component, Path},
};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use jesper_types::{DataKey, Hash, JobId, Key, LabId, encode, hash_object};

use crate::{
    JobError, Result, TaskArray,
    inputs::{InputSelection, PinnedInputs},
    sandbox::{TaskLimits, TaskResources},
};

pub(crate) const MAX_OUTPUT_BYTES: u64 = 1 << 30;
pub(crate) const MAX_MODULE_BYTES: u64 = 64 << 20;
/// Every lease carries the task definition, so this bounds the number of common inputs.
const MAX_DEFINITION_BYTES: usize = 512 << 10;
const MAX_TIME_MS: u64 = 7 * 24 * 3600 * 1000;

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct JobSpec {
    pub name: String,
    pub array: TaskArray,
    pub definition: TaskDefinition,
    /// Empty, or one input for each index from 0 to the array's last.
    pub task_inputs: Vec<PinnedFile>,
    pub policy: AcceptancePolicy,
    /// The default takes no byte, so a job without these settings has the encoding and the id of releases up to 0.4.
    #[borsh(serialize_with = "write_extension", deserialize_with = "read_extension")]
    pub extension: SpecExtension,
}

#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct SpecExtension {
    /// The directory in the requester's lab under which the files of `/output` are saved.
    pub output_prefix: Option<Key>,
    pub resources: TaskResources,
    /// The sorted labs that may run tasks. It is empty if all may.
    pub labs: Vec<LabId>,
    pub deferral: Option<Deferral>,
}

/// What a job waits for. Its specification then has only other labs' inputs, and its scheduler pins the rest once.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Deferral {
    pub predecessors: Vec<JobId>,
    pub selection: InputSelection,
}

/// The part of a job that a worker needs to check the job's size against its id.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct JobHeader {
    pub array: TaskArray,
    /// The hash of the specification, keyed with the requester's `_jobs` key. It keys output digests.
    pub secret: Hash,
}

/// What every task of a job runs.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct TaskDefinition {
    pub program: Program,
    pub variables: Vec<(String, String)>,
    /// Mounted at `/input`.
    pub inputs: Vec<PinnedFile>,
    /// Unpacked at `/env`.
    pub environment: Option<PinnedArchive>,
    pub limits: TaskLimits,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Program {
    pub runtime: Runtime,
    /// The program's name, then its arguments.
    pub arguments: Vec<String>,
    /// Mounted at `/job`.
    pub files: Vec<PinnedFile>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Runtime {
    /// The first of the program's files is a WASI module.
    Wasi,
    InlineWasi(Bytes),
    /// The arguments are a command for the bubblewrap sandbox.
    Native,
}

/// One version of one record, and the relative path at which a task sees it.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct PinnedFile {
    pub path: String,
    pub owner: LabId,
    pub key: Key,
    pub version: u64,
    pub value_hash: Hash,
    pub size: u64,
    /// Decrypts this version and no other.
    pub record_key: Option<DataKey>,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct PinnedArchive {
    pub file: PinnedFile,
    /// A worker reserves this much disk space, and stops unpacking beyond it.
    pub unpacked_bytes: u64,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) enum AcceptancePolicy {
    /// This share of the results runs again in another lab and must have the same output.
    Rerun { percent: u8 },
    /// The requester runs this program on each output, and exit status 0 accepts it.
    Validator(Program),
}

impl JobSpec {
    pub fn create_header(&self, namespace_key: &DataKey) -> JobHeader {
        let secret = namespace_key.derive_child("job", &[blake3::hash(&encode(self)).as_bytes()]);
        JobHeader { array: self.array.clone(), secret: *secret.as_bytes() }
    }

    /// Returns whether the scheduler reads or writes users' namespaces on behalf of the submitter.
    pub fn needs_authorization(&self) -> bool {
        self.extension.output_prefix.is_some() || self.extension.deferral.is_some()
    }

    pub fn add_inputs(&mut self, pins: PinnedInputs) {
        self.array = pins.array;
        self.definition.inputs.extend(pins.inputs);
        self.task_inputs.extend(pins.task_inputs);
    }
}

fn write_extension(extension: &SpecExtension, writer: &mut impl io::Write) -> io::Result<()> {
    if *extension == SpecExtension::default() { Ok(()) } else { extension.serialize(writer) }
}

fn read_extension(reader: &mut impl io::Read) -> io::Result<SpecExtension> {
    let mut bytes = Vec::new();
    if reader.read_to_end(&mut bytes)? == 0 {
        Ok(SpecExtension::default())
    } else {
        borsh::from_slice(&bytes)
    }
}

impl JobHeader {
    pub fn compute_job_id(&self) -> JobId {
        JobId(hash_object("jesper.job", self))
    }

    /// Returns the hasher for the `output_digest` of task `index`.
    pub fn create_output_hasher(&self, index: u32) -> blake3::Hasher {
        blake3::Hasher::new_keyed(&hash_object("jesper.job-output", &(self.secret, index)))
    }
}

impl TaskDefinition {
    /// Returns the definition of a WASI task without inputs and with the default limits.
    pub fn from_module(module: Bytes) -> Self {
        let program =
            Program { runtime: Runtime::InlineWasi(module), arguments: Vec::new(), files: Vec::new() };
        Self {
            program,
            variables: Vec::new(),
            inputs: Vec::new(),
            environment: None,
            limits: TaskLimits::default(),
        }
    }

    /// Runs at submission and again on each worker.
    pub(crate) fn validate(&self) -> Result<()> {
        validate_limits(&self.limits)?;
        if let Some((name, _)) = self.variables.iter().find(|(name, _)| name.is_empty() || name.contains('='))
        {
            return Err(JobError::Invalid(format!("{name:?} is not the name of an environment variable")));
        }
        if self.program.runtime == Runtime::Wasi
            && self.program.files.first().is_none_or(|module| module.size > MAX_MODULE_BYTES)
        {
            return Err(JobError::Invalid(format!(
                "a WASI job needs a module of at most {MAX_MODULE_BYTES} bytes"
            )));
        }
        if borsh::object_length(self)? > MAX_DEFINITION_BYTES {
            return Err(JobError::Invalid(format!(
                "the arguments and the list of {} common inputs exceed {MAX_DEFINITION_BYTES} bytes; use --each for one input per task",
                self.inputs.len()
            )));
        }
        validate_paths(&self.program.files).and_then(|()| validate_paths(&self.inputs))
    }
}

pub(crate) fn validate_limits(limits: &TaskLimits) -> Result<()> {
    let message = if !(1..=MAX_TIME_MS).contains(&limits.time_ms) {
        "--time must be between 1 ms and 7 days"
    } else if limits.memory_bytes < 1 << 20 {
        "--mem must be at least 1M"
    } else if limits.output_bytes > MAX_OUTPUT_BYTES {
        "--max-output must be at most 1G"
    } else {
        return Ok(());
    };
    Err(JobError::Invalid(message.into()))
}

/// Checks that the paths of `files` stay inside their mount and can all exist at once.
pub(crate) fn validate_paths(files: &[PinnedFile]) -> Result<()> {
    let paths: Vec<_> = files.iter().map(|file| Path::new(&file.path)).collect();
    let is_file_name = |part| matches!(part, Component::Normal(name) if name.len() < 256 && !name.as_encoded_bytes().contains(&0));
    // `Path` ignores a final `/` or `/.`, with which a worker cannot create the file.
    let ends_with_file_name = |path: &Path| {
        path.file_name()
            .is_some_and(|name| path.as_os_str().as_encoded_bytes().ends_with(name.as_encoded_bytes()))
    };
    if let Some(path) =
        paths.iter().find(|path| !ends_with_file_name(path) || !path.components().all(is_file_name))
    {
        return Err(JobError::Invalid(format!("input name {path:?} is not a relative file path")));
    }
    match find_nested_paths(paths) {
        Some([path, _]) => Err(JobError::Invalid(format!("two inputs or files use the path {path:?}"))),
        None => Ok(()),
    }
}

/// Returns two of `paths`, of which the second is the first or lies in it.
pub(crate) fn find_nested_paths(mut paths: Vec<&Path>) -> Option<[&Path; 2]> {
    paths.sort_unstable();
    paths.windows(2).find(|pair| pair[1].starts_with(pair[0])).map(|pair| [pair[0], pair[1]])
}
