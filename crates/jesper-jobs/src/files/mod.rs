//! The files that tasks leave in `/output`, as records under the job's `--output-prefix`.
//!
//! A scheduler saves the archive and the receipt first, so concurrent schedulers unpack the same accepted bytes. A
//! task's [`TaskFiles`] record marks the end of that. The archive is then purged.

mod archive;
mod digest;
mod order;
mod predecessors;
mod writer;

use borsh::{BorshDeserialize, BorshSerialize};
use jesper_client::{Address, Client, GetOptions, ObjectError, ObjectInfo};
use jesper_types::{Hash, JobId, Key, KeyError, Operation, encode};

pub(crate) use self::{
    archive::{ArchivedFile, list_archived_files},
    digest::DigestCheck,
    predecessors::PredecessorFiles,
    writer::FileWriter,
};
use crate::{
    JobError, PinnedFile, Result,
    inputs::is_directory,
    spec::{AcceptancePolicy, JobSpec, find_nested_paths},
    store::{JobRecord, JobStore, parse_job_id},
};

/// The system attribute with the hash of a saved file's contents.
const HASH_ATTRIBUTE: &str = "job-file-blake3";
/// The system attribute with the id of the job that wrote a version. Files of release 0.5.0 lack it and the next one.
const JOB_ATTRIBUTE: &str = "job-id";
/// The system attribute with the length of that job's output prefix, without its namespace.
const PREFIX_LENGTH_ATTRIBUTE: &str = "job-prefix-length";
/// The system attribute that identifies the key and the version that a job wrote. A copy keeps it, and so differs from it.
const VERSION_ATTRIBUTE: &str = "job-file-version";
const MAX_CONCURRENT_FILES: usize = 16;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SavedFile {
    /// The path in `/output`.
    pub name: String,
    pub key: Key,
    pub version: u64,
    pub size: u64,
    /// The BLAKE3 hash of the contents.
    pub hash: Hash,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct TaskFiles {
    pub index: u32,
    pub files: Vec<SavedFile>,
}

/// Returns the directory that `address` names, if this client may write there.
pub(crate) async fn resolve_output_prefix(client: &Client, address: &Address) -> Result<Key> {
    let (records, key) = (client.records(), &address.key);
    if records.resolve_lab(&address.owner).await? != client.lab() {
        let lab = records.get_membership().get_lab_name(&client.lab());
        return Err(JobError::Denied(format!(
            "--output-prefix is {address}, but a job of {lab} can write only to {lab}"
        )));
    }
    records.refresh_membership().await?;
    authorize_outputs(client, records.environment().public_key(), key)?;
    client.get_visibility(key.namespace()).await?;
    Ok(get_file_key(key, if is_directory(key) { "" } else { "/" }).map_err(ObjectError::from)?)
}

/// Checks that `user`, on whose behalf a node saves files, may write under `prefix`.
pub(crate) fn authorize_outputs(client: &Client, user: jesper_types::PublicKey, prefix: &Key) -> Result<()> {
    // A user can write to `_jobs`, but a specification that the node saved there would have the node's permissions.
    if prefix.namespace().starts_with('_') {
        return Err(JobError::Invalid(format!(
            "--output-prefix is in the reserved namespace {:?}",
            prefix.namespace()
        )));
    }
    let (membership, put) = (
        client.records().get_membership(),
        Operation::Put { value: Default::default(), metadata: Vec::new() },
    );
    let result = membership
        .authenticate(client.lab(), user)
        .and_then(|user| membership.authorize_write(&user, prefix, &put));
    result
        .map_err(|error| JobError::Denied(format!("the submitter cannot write to --output-prefix: {error}")))
}

pub(crate) fn get_file_key(directory: &Key, name: &str) -> Result<Key, KeyError> {
    Key::new(directory.namespace(), [directory.name(), name.as_bytes()].concat())
}

/// Returns whether a key can start with both prefixes.
pub(crate) fn have_common_keys(first_prefix: &[u8], second_prefix: &[u8]) -> bool {
    first_prefix.starts_with(second_prefix) || second_prefix.starts_with(first_prefix)
}

impl JobSpec {
    /// Fails if two tasks can save one key, or keys with one local path.
    pub fn validate_task_directories(&self) -> Result<()> {
        if self.extension.output_prefix.is_none() {
            return Ok(());
        }
        let inputs = self.array.list_indexes().map_while(|index| self.task_inputs.get(index as usize));
        match find_nested_paths(inputs.map(|input| input.path.as_ref()).collect()) {
            None => Ok(()),
            Some([outer, inner]) => Err(JobError::Invalid(format!(
                "the --each inputs {outer:?} and {inner:?} would share a directory under --output-prefix; rename one"
            ))),
        }
    }

    /// Returns the name of the directory of task `index` under the output prefix.
    pub fn get_task_name(&self, index: u32) -> String {
        self.task_inputs.get(index as usize).map_or_else(|| index.to_string(), |input| input.path.clone())
    }

    pub fn get_task_directory(&self, prefix: &Key, index: u32) -> Result<Key> {
        let name = self.get_task_name(index);
        get_file_key(prefix, &format!("{name}/")).map_err(|error| {
            JobError::Invalid(format!("the output directory of {name:?} has no valid key: {error}"))
        })
    }

    /// Hashes what determines the files of each task. It omits the job's name, array, limits and labs.
    pub fn hash_common_settings(&self) -> blake3::Hash {
        // The key of an uploaded file is the hash of its contents, and its version changes after a purge.
        let list_contents = |files: &[PinnedFile]| {
            Vec::from_iter(files.iter().map(|file| (file.path.clone(), file.key.clone())))
        };
        let definition = &self.definition;
        let policy = match &self.policy {
            AcceptancePolicy::Rerun { percent } => (*percent, Vec::new()),
            AcceptancePolicy::Validator(validator) => (0, list_contents(&validator.files)),
        };
        blake3::hash(&encode(&(
            (&definition.program.arguments, list_contents(&definition.program.files)),
            (&definition.variables, &definition.inputs),
            definition.environment.as_ref().map(|archive| &archive.file.key),
            (policy, &self.extension.output_prefix, self.extension.resources.cpu_count),
        )))
    }
}

impl JobStore {
    /// Returns the record that is equal for the tasks of all jobs that compute the same files.
    pub fn get_fingerprint_record(
        &self,
        spec: &JobSpec,
        common_hash: blake3::Hash,
        index: u32,
    ) -> Result<JobRecord> {
        let task = (common_hash.as_bytes(), spec.get_task_name(index), spec.task_inputs.get(index as usize));
        let hash_key = self.get_namespace_key()?.derive_child("task fingerprint", &[]);
        Ok(JobRecord::Fingerprint(blake3::keyed_hash(hash_key.as_bytes(), &encode(&task))))
    }

    /// Returns the hash of [`JobRecord::Outvoted`]. Keys are not encrypted, so it does not reveal `common_hash`.
    pub fn hide_settings_hash(&self, common_hash: blake3::Hash) -> Result<blake3::Hash> {
        let hash_key = self.get_namespace_key()?.derive_child("job settings", &[]);
        Ok(blake3::keyed_hash(hash_key.as_bytes(), common_hash.as_bytes()))
    }

    /// Returns the files of the accepted tasks of `job`, and then those of its skipped ones.
    pub async fn list_task_files(&self, job: JobId) -> Result<[Vec<TaskFiles>; 2]> {
        let read_all = |record: JobRecord| self.read_records(record.get_sibling_range(), u64::MAX);
        Ok(tokio::try_join!(read_all(JobRecord::Files(job, 0)), read_all(JobRecord::Skipped(job, 0)))?.into())
    }

    /// Opens the version that the task saved, or the latest one if that has the same contents.
    pub async fn open_file(&self, file: &SavedFile) -> Result<jesper_client::Object> {
        let version = self.find_current_version(file).await?.or(Some(file.version));
        let read =
            self.client.get_with(self.client.lab(), &file.key, GetOptions { version, ..Default::default() });
        match read.await {
            Ok(object) if has_hash_and_size(&object.info, &file.hash, file.size) => Ok(object),
            Ok(_) | Err(ObjectError::Missing { .. }) => Err(JobError::NotFound(format!(
                "version {} of {}, which this job saved, has been removed; submit with another --name to compute it again",
                file.version,
                jesper_client::format_key(&file.key)
            ))),
            Err(error) => Err(error.into()),
        }
    }

    /// Returns the latest version of the key of `file` if it has the saved contents, and all of its chunks.
    pub async fn find_current_version(&self, file: &SavedFile) -> Result<Option<u64>> {
        match self.find_info(&file.key).await? {
            Some(info) if self.has_contents(&info, &file.hash, file.size).await? => {
                Ok(Some(info.header.version))
            }
            _ => Ok(None),
        }
    }

    async fn has_contents(&self, info: &ObjectInfo, hash: &Hash, size: u64) -> Result<bool> {
        Ok(has_hash_and_size(info, hash, size) && !self.client.has_lost_chunk(info).await?)
    }
}

/// An append can keep the attributes of the value that it extends.
pub(crate) fn has_hash_and_size(info: &ObjectInfo, hash: &Hash, size: u64) -> bool {
    info.size == size && info.metadata.system.get(HASH_ATTRIBUTE) == Some(&hex::encode(hash))
}

/// Returns the value of [`VERSION_ATTRIBUTE`].
fn hash_key_version(key: &Key, version: u64) -> String {
    hex::encode(&blake3::hash(&encode(&(key, version))).as_bytes()[..16])
}

fn get_saving_job(info: &ObjectInfo) -> Option<JobId> {
    parse_job_id(info.metadata.system.get(JOB_ATTRIBUTE)?)
}
