//! The files that tasks leave in `/output`, as records under the job's `--output-prefix`.
//!
//! A scheduler saves the archive and the receipt first, so concurrent schedulers unpack the same accepted bytes. A
//! task's [`TaskFiles`] record marks the end of that. The archive is then purged.

mod archive;

use borsh::{BorshDeserialize, BorshSerialize};
use futures::{StreamExt, TryStreamExt, stream};
use jesper_client::{Address, Client, GetOptions, Metadata, ObjectError, ObjectInfo, PutOptions};
use jesper_types::{Hash, JobId, Key, KeyError, Operation, encode, wire::Condition};

pub(crate) use self::archive::{ArchivedFile, list_archived_files};
use crate::{
    JobError, PinnedFile, Result,
    dispatch::Output,
    inputs::is_directory,
    spec::{AcceptancePolicy, JobSpec},
    store::{JobRecord, JobStore},
};

/// The system attribute with the hash of a saved file's contents.
const HASH_ATTRIBUTE: &str = "job-file-blake3";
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

impl JobSpec {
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

    /// Saves `file`, unless its key already has these contents. Later jobs then keep their inputs' versions.
    ///
    /// It replaces only a version from before the end of task `index`, so that a stale scheduler overwrites no later
    /// value. It fails otherwise, also if another scheduler saves the file first.
    pub async fn save_file(
        &self,
        job: JobId,
        index: u32,
        file: &ArchivedFile,
        output: &Output,
    ) -> Result<SavedFile> {
        let ArchivedFile { name, key, hash, bytes } = file;
        let size = bytes.end - bytes.start;
        let describe_file =
            |version| SavedFile { name: name.clone(), key: key.clone(), version, size, hash: *hash };
        let latest_version = match self.client.get_info(self.client.lab(), key).await {
            Ok(info) if self.has_contents(&info, hash).await? => {
                return Ok(describe_file(info.header.version));
            }
            Ok(info) => info.header.version,
            Err(ObjectError::Missing { version, .. }) => version,
            Err(error) => return Err(error.into()),
        };
        if latest_version > 0 && self.has_task_ended(job, index).await? {
            return Err(JobError::Unavailable(format!("task {index} has ended on another node")));
        }
        jesper_types::test_hooks::reach_pause_point("before-job-file-put");
        let options = PutOptions { condition: Condition::Version(latest_version), ..create_options(hash) };
        let saved = Box::pin(self.client.put_stream(key, file.open_reader(output).await?, options)).await?;
        Ok(describe_file(saved.header.version))
    }

    /// Returns whether the files of task `index` are saved, or `job` has left the queue.
    async fn has_task_ended(&self, job: JobId, index: u32) -> Result<bool> {
        let (files_key, queue_key) = (JobRecord::Files(job, index).to_key(), JobRecord::Queue(job).to_key());
        let (files, queue) = tokio::try_join!(self.find_info(&files_key), self.find_info(&queue_key))?;
        Ok(files.is_some() || queue.is_none())
    }

    /// Returns `files` with their latest versions, if each of those has the saved contents.
    pub async fn find_current_files(&self, files: Vec<SavedFile>) -> Result<Option<Vec<SavedFile>>> {
        let reads = stream::iter(files).map(|file| async move {
            let version = self.find_version_with_hash(&file.key, &file.hash).await?;
            Result::<_>::Ok(version.map(|version| SavedFile { version, ..file }))
        });
        let files: Vec<_> = reads.buffered(MAX_CONCURRENT_FILES).try_collect().await?;
        Ok(files.into_iter().collect())
    }

    /// Returns the files of the accepted tasks of `job`, and then those of its skipped ones.
    pub async fn list_task_files(&self, job: JobId) -> Result<[Vec<TaskFiles>; 2]> {
        let read_all = |record: JobRecord| self.read_records(record.get_sibling_range(), u64::MAX);
        Ok(tokio::try_join!(read_all(JobRecord::Files(job, 0)), read_all(JobRecord::Skipped(job, 0)))?.into())
    }

    /// Makes the files of `job` the latest versions of their keys again. An accepted task cannot run twice, so a
    /// resubmission would otherwise leave another job's files, or none, under the prefix.
    pub async fn restore_files(&self, job: JobId, spec: &JobSpec) -> Result<()> {
        let Some(prefix) = &spec.extension.output_prefix else { return Ok(()) };
        let mut files = Vec::from_iter(
            self.list_task_files(job).await?.into_iter().flatten().flat_map(|task| task.files),
        );
        files.retain(|file| file.key.as_bytes().starts_with(prefix.as_bytes()));
        stream::iter(files)
            .map(Ok)
            .try_for_each_concurrent(MAX_CONCURRENT_FILES, |file| self.restore_file(file))
            .await
    }

    async fn restore_file(&self, file: SavedFile) -> Result<()> {
        if self.find_version_with_hash(&file.key, &file.hash).await?.is_some() {
            return Ok(());
        }
        let options = create_options(&file.hash);
        let object = self.open_file(&file).await?;
        Box::pin(async { object.stage_copy(&file.key, &options).await?.commit(options.clone()).await })
            .await?;
        Ok(())
    }

    /// Opens the version that the task saved, or the latest one if that has the same contents.
    pub async fn open_file(&self, file: &SavedFile) -> Result<jesper_client::Object> {
        let version = self.find_version_with_hash(&file.key, &file.hash).await?.or(Some(file.version));
        let read =
            self.client.get_with(self.client.lab(), &file.key, GetOptions { version, ..Default::default() });
        match read.await {
            Ok(object) if has_hash(&object.info.metadata, &file.hash) => Ok(object),
            Ok(_) | Err(ObjectError::Missing { .. }) => Err(JobError::NotFound(format!(
                "version {} of {}, which this job saved, has been removed; submit with another --name to compute it again",
                file.version,
                jesper_client::format_key(&file.key)
            ))),
            Err(error) => Err(error.into()),
        }
    }

    /// Returns the latest version of `key` if it has the contents with `hash`, and all of its chunks.
    async fn find_version_with_hash(&self, key: &Key, hash: &Hash) -> Result<Option<u64>> {
        match self.find_info(key).await? {
            Some(info) if self.has_contents(&info, hash).await? => Ok(Some(info.header.version)),
            _ => Ok(None),
        }
    }

    async fn has_contents(&self, info: &ObjectInfo, hash: &Hash) -> Result<bool> {
        Ok(has_hash(&info.metadata, hash) && !self.client.has_lost_chunk(info).await?)
    }
}

fn create_options(hash: &Hash) -> PutOptions {
    let metadata =
        Metadata { system: [(HASH_ATTRIBUTE.into(), hex::encode(hash))].into(), ..Default::default() };
    PutOptions { metadata, ..Default::default() }
}

fn has_hash(metadata: &Metadata, hash: &Hash) -> bool {
    metadata.system.get(HASH_ATTRIBUTE) == Some(&hex::encode(hash))
}
