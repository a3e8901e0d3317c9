//! The input versions and the output hashes of an exported job, with which another lab repeats it and compares.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::Path,
};

use futures::{StreamExt, TryStreamExt, stream};
use jesper_client::{Client, ReadAddress, ReadOptions, VersionState};
use jesper_types::{JobId, Level};
use serde::{Deserialize, Serialize};

use crate::{
    JobClient, JobError, PinnedFile, Result, TaskArray, TaskDefinition, TaskResult,
    inputs::{InputSelection, PinnedInputs, create_pinned_file},
    program::{describe_file_error, open_regular_file},
    spec::{JobSpec, validate_paths},
};

const MAX_CONCURRENT_READS: usize = 32;
const MAX_SHOWN_DIFFERENCES: usize = 20;
/// In a job that repeats only some tasks of an exported one, this variable holds that job's array. It is part of the
/// id. The scheduler removes it, and the tasks' variables describe that array.
const ARRAY_VARIABLE: &str = "JESPER_EXPORTED_ARRAY";
/// A scheduler of an earlier level passes [`ARRAY_VARIABLE`] on, and its results would stay under the job's id.
pub(crate) const ARRAY_VARIABLE_LEVEL: Level = 6;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct JobManifest {
    /// Whether the outputs are files. The job then needs an output prefix.
    pub(crate) saves_files: bool,
    inputs: Vec<ManifestInput>,
    task_inputs: Vec<ManifestInput>,
    outputs: OutputHashes,
    /// The array of the job file, if that has exactly the tasks of `outputs`. It also fixes their step.
    #[serde(skip)]
    pub(crate) array: Option<TaskArray>,
}

/// For each task index, the BLAKE3 hash of each file by its name. Standard output has the empty name.
type OutputHashes = BTreeMap<u32, BTreeMap<String, String>>;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct ManifestInput {
    path: String,
    address: String,
    version: u64,
    /// That of the record, which also fixes the chunks of a large value.
    value_hash: String,
}

impl JobManifest {
    pub(crate) fn load(path: &Path) -> Result<Self> {
        let parse = || Ok(serde_json::from_reader(std::io::BufReader::new(open_regular_file(path)?))?);
        parse().map_err(|error| describe_file_error(path, error))
    }

    pub(crate) fn has_exact_tasks(&self, array: &TaskArray) -> bool {
        array.list_indexes().eq(self.outputs.keys().copied())
    }

    /// Returns the array of the exported job.
    pub(crate) fn get_array(&self) -> Result<TaskArray> {
        let array = self.array.clone().or_else(|| TaskArray::from_indexes(self.outputs.keys().copied()));
        array.ok_or_else(|| JobError::Invalid("the tasks of the manifest are no valid --array".into()))
    }

    /// Returns the variable with which the tasks of `array` see the array of the exported job, if that is another.
    pub(crate) fn create_array_variable(
        &self,
        array: Option<&TaskArray>,
    ) -> Result<Option<(String, String)>> {
        let exported_array = self.get_array()?;
        let is_subset = array.is_some_and(|array| {
            !self.has_exact_tasks(array)
                && array.list_indexes().all(|index| self.outputs.contains_key(&index))
        });
        Ok(is_subset.then(|| (ARRAY_VARIABLE.into(), exported_array.to_string())))
    }

    /// Pins the listed versions. `selection` has the array and the consent, and must name no input.
    pub(crate) async fn pin_inputs(
        &self,
        client: &Client,
        selection: &InputSelection,
    ) -> Result<PinnedInputs> {
        if selection.list_sources().next().is_some() {
            return Err(JobError::Invalid(
                "--manifest fixes the inputs, so it excludes --input and --each".into(),
            ));
        }
        let array = selection.array.clone().map_or_else(|| self.get_array(), Ok)?;
        if !self.task_inputs.is_empty() && array.get_bounds().1 as usize >= self.task_inputs.len() {
            return Err(JobError::Invalid(format!(
                "--array exceeds the manifest's {} task inputs",
                self.task_inputs.len()
            )));
        }
        let pin_all = |inputs: &[ManifestInput]| {
            let reads = stream::iter(inputs.to_vec()).map(|input| input.pin_version(client, selection));
            reads.buffered(MAX_CONCURRENT_READS).try_collect::<Vec<_>>()
        };
        let (inputs, task_inputs) = (pin_all(&self.inputs).await?, pin_all(&self.task_inputs).await?);
        task_inputs.chunks(1).try_for_each(validate_paths)?;
        Ok(PinnedInputs { array, inputs, task_inputs })
    }
}

impl TaskDefinition {
    /// Removes [`ARRAY_VARIABLE`], and returns its first value. A job can repeat a job that was a part of another.
    pub(crate) fn take_exported_array(&mut self) -> Option<TaskArray> {
        let values = Vec::from_iter(self.variables.extract_if(.., |(name, _)| name == ARRAY_VARIABLE));
        values.first()?.1.parse().ok()
    }
}

impl ManifestInput {
    async fn pin_version(self, client: &Client, selection: &InputSelection) -> Result<PinnedFile> {
        let Self { path, address, version, value_hash } = self;
        let source: ReadAddress = address.parse().map_err(|error| {
            JobError::Invalid(format!("the manifest has the address {address:?}: {error}"))
        })?;
        let owner = client.records().resolve_lab(&source.address.owner).await?;
        let options = ReadOptions { headers_only: true, ..Default::default() };
        let page = client.records().get_version(owner, &source.address.key, version, options).await?;
        let entry =
            client.describe_history(page).into_iter().find(|entry| entry.info.header.version == version);
        let entry = entry.filter(|entry| {
            entry.state == VersionState::Live && hex::encode(entry.info.header.value_hash) == value_hash
        });
        let info = entry
            .ok_or_else(|| {
                JobError::NotFound(format!(
                    "version {version} of the input {address} is removed, or is not the exported value"
                ))
            })?
            .info;
        selection.require_access(&source, &info)?;
        Ok(create_pinned_file(path, info))
    }
}

impl JobClient {
    pub(crate) async fn create_manifest(&self, id: JobId, spec: &JobSpec) -> Result<JobManifest> {
        let membership = self.client().records().get_membership();
        let describe = |files: &[PinnedFile]| {
            Vec::from_iter(files.iter().map(|file| ManifestInput {
                path: file.path.clone(),
                address: format!(
                    "{}:{}",
                    membership.get_lab_name(&file.owner),
                    jesper_client::format_key(&file.key)
                ),
                version: file.version,
                value_hash: hex::encode(file.value_hash),
            }))
        };
        Ok(JobManifest {
            saves_files: spec.extension.output_prefix.is_some(),
            inputs: describe(&spec.definition.inputs),
            task_inputs: describe(&spec.task_inputs),
            outputs: self.hash_outputs(id).await?,
            array: None,
        })
    }

    /// Fails if an output of the completed job `id` differs from `manifest`. Returns the number of the exported job's
    /// tasks that `id` does not have.
    pub async fn require_equal_outputs(&self, id: JobId, manifest: &JobManifest) -> Result<u64> {
        let differences = self.compare_outputs(id, manifest).await?;
        if !differences.is_empty() {
            let shown = differences[..differences.len().min(MAX_SHOWN_DIFFERENCES)].join("\n");
            let mut spec = self.store.read_pinned_spec(id).await?;
            if manifest.create_array_variable(Some(&spec.array))?.is_some()
                && spec.definition.take_exported_array().is_none()
            {
                return Err(JobError::Invalid(format!(
                    "cannot compare the outputs: until level {ARRAY_VARIABLE_LEVEL} is active, tasks see the task count and bounds of --array, not those of the exported job; repeat the job without --array\n{shown}"
                )));
            }
            return Err(JobError::Mismatch(format!(
                "{} outputs differ from those of the exported job:\n{shown}",
                differences.len()
            )));
        }
        Ok((manifest.outputs.len() as u64).saturating_sub(self.get_status(id).await?.task_count))
    }

    /// Returns a description of each output of the completed job `id` that differs from `manifest`.
    pub async fn compare_outputs(&self, id: JobId, manifest: &JobManifest) -> Result<Vec<String>> {
        let mut differences = Vec::new();
        for (index, actual) in self.hash_outputs(id).await? {
            let Some(expected) = manifest.outputs.get(&index) else {
                differences.push(format!("task {index} is not in the exported job"));
                continue;
            };
            for name in BTreeSet::from_iter(actual.keys().chain(expected.keys())) {
                let cause = match (actual.get(name), expected.get(name)) {
                    (Some(actual), Some(expected)) if actual == expected => continue,
                    (Some(_), Some(_)) => "differs",
                    (Some(_), None) => "is new",
                    (None, _) => "is missing",
                };
                let subject = if name.is_empty() { "standard output".into() } else { format!("{name:?}") };
                differences.push(format!("task {index}: {subject} {cause}"));
            }
        }
        Ok(differences)
    }

    async fn hash_outputs(&self, id: JobId) -> Result<OutputHashes> {
        let hashes =
            stream::iter(self.list_results(id, None, false).await?).map(|result| self.hash_result(result));
        hashes.buffered(MAX_CONCURRENT_READS).try_collect().await
    }

    async fn hash_result(&self, result: TaskResult) -> Result<(u32, BTreeMap<String, String>)> {
        let mut hashes = BTreeMap::from_iter(
            result.files.iter().flatten().map(|file| (file.name.clone(), hex::encode(file.hash))),
        );
        if let (None, Some(receipt)) = (&result.files, &result.receipt) {
            let (mut pieces, mut hasher) = (self.open_output(receipt).await?, blake3::Hasher::new());
            while let Some(piece) = pieces.try_next().await? {
                hasher.update(&piece);
            }
            hashes.insert(String::new(), hasher.finalize().to_string());
        }
        Ok((result.index, hashes))
    }
}
