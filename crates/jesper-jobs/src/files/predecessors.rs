//! Makes the inputs of a job with `--after` the files that its predecessors saved, whatever other jobs have written.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};
use jesper_client::{Client, ObjectInfo, ReadAddress, format_key};
use jesper_types::{JobId, Key, KeyRange};

use super::{
    HASH_ATTRIBUTE, MAX_CONCURRENT_FILES, PREFIX_LENGTH_ATTRIBUTE, SavedFile, VERSION_ATTRIBUTE,
    get_saving_job, has_hash_and_size, hash_key_version, have_common_keys,
};
use crate::{JobClient, JobError, Result, inputs::InputSelection, store::JobStore};

/// The saved files of the completed jobs that `--after` names. The default changes no input.
#[derive(Default)]
pub(crate) struct PredecessorFiles {
    prefixes: Vec<(JobId, Key)>,
    /// Several jobs can have saved one key.
    files: BTreeMap<Key, Vec<SavedFile>>,
    accepts_edits: bool,
}

impl PredecessorFiles {
    /// Reads the files that `selection` can select. It fails unless all of `ids` are completed afterwards.
    pub async fn load(jobs: &JobClient, ids: &[JobId], selection: &InputSelection) -> Result<Self> {
        let mut loaded = Self::default();
        for &id in ids {
            let spec = jobs.store.read_pinned_spec(id).await;
            let prefix = spec.as_ref().ok().and_then(|spec| spec.extension.output_prefix.clone());
            let is_selected = |prefix: &Key| {
                selection.list_sources().any(|source| {
                    let bytes = source.address.key.as_bytes();
                    have_common_keys(prefix.as_bytes(), bytes.strip_suffix(b"*").unwrap_or(bytes))
                })
            };
            let mut result_count = None;
            if let Some(prefix) = prefix.filter(is_selected) {
                let tasks = Vec::from_iter(jobs.store.list_task_files(id).await?.into_iter().flatten());
                result_count = Some(BTreeSet::from_iter(tasks.iter().map(|task| task.index)).len() as u64);
                for file in tasks.into_iter().flat_map(|task| task.files) {
                    loaded.files.entry(file.key.clone()).or_default().push(file);
                }
                loaded.prefixes.push((id, prefix));
            }
            // A deletion marks the job before it purges those records.
            if !jobs.check_predecessor(id).await? {
                return Err(JobError::Unavailable(format!("job {id:.12} has not completed (--after)")));
            }
            // An accepted loss can remove the lists of a completed job's files.
            let task_count = spec?.array.count_tasks();
            if let Some(result_count) = result_count.filter(|&count| count < task_count) {
                return Err(JobError::NotFound(format!(
                    "only {result_count} of {task_count} tasks of job {id:.12} (--after) still have a result; submit it with another --name to compute them again"
                )));
            }
        }
        Ok(loaded)
    }

    /// Keeps a value that a user has put over a predecessor's file. That is an input of a submission that follows it.
    pub fn accept_edits(self) -> Self {
        Self { accepts_edits: true, ..self }
    }

    /// Returns whether a predecessor has saved a file in the directory `source`, which has no final `/`.
    pub fn has_files_under(&self, source: &ReadAddress) -> bool {
        let directory = [source.address.key.as_bytes(), b"/"].concat();
        self.files.keys().any(|key| key.as_bytes().starts_with(&directory))
    }

    /// Corrects `latest`, which are the current records of `source` in `range`, by key. It fails if another job's
    /// file is among them: whether that is left over or meant as an input is unknown.
    pub async fn select_versions(
        &self,
        client: &Client,
        source: &ReadAddress,
        range: &KeyRange,
        latest: Vec<ObjectInfo>,
    ) -> Result<Vec<ObjectInfo>> {
        if self.prefixes.is_empty()
            || source.snapshot.is_some()
            || client.records().resolve_lab(&source.address.owner).await? != client.lab()
        {
            return Ok(latest);
        }
        latest.iter().try_for_each(|info| self.refuse_foreign_file(source, info))?;
        let mut infos = BTreeMap::from_iter(latest.into_iter().map(|info| (info.key().clone(), info)));
        let mut replaced_files = Vec::new();
        for (key, files) in self.files.iter().filter(|(key, _)| range.contains(key.as_bytes())) {
            if infos.get(key).is_some_and(|info| {
                files.iter().any(|file| has_hash_and_size(info, &file.hash, file.size))
                    || (self.accepts_edits && is_user_version(info))
            }) {
                continue;
            }
            if files.iter().any(|file| file.hash != files[0].hash) {
                return Err(JobError::Invalid(format!(
                    "the jobs of --after have saved different contents as {}, and none is the latest version",
                    format_key(key)
                )));
            }
            replaced_files.push(files[0].clone());
        }
        let store = &JobStore { client: client.clone() };
        let reads = stream::iter(replaced_files).map(|file| async move { store.open_file(&file).await });
        let mut objects = reads.buffer_unordered(MAX_CONCURRENT_FILES);
        while let Some(object) = objects.try_next().await? {
            infos.insert(object.info.key().clone(), object.info);
        }
        Ok(infos.into_values().collect())
    }

    fn refuse_foreign_file(&self, source: &ReadAddress, info: &ObjectInfo) -> Result<()> {
        if !is_job_file(info) || self.files.contains_key(info.key()) {
            return Ok(());
        }
        // `source` can select another job's own prefix inside that of a predecessor.
        let prefix_length =
            info.metadata.system.get(PREFIX_LENGTH_ATTRIBUTE).and_then(|text| text.parse().ok());
        let selected_length = prefix_length.filter(|&length| length <= source.address.key.name().len() + 1);
        let Some((id, _)) = self.prefixes.iter().find(|(_, prefix)| {
            info.key().as_bytes().starts_with(prefix.as_bytes())
                && selected_length.is_none_or(|length: usize| length <= prefix.name().len())
        }) else {
            return Ok(());
        };
        let saving_job = get_saving_job(info).map_or("another job".into(), |job| format!("job {job:.12}"));
        Err(JobError::Invalid(format!(
            "{source} selects {}, a file of {saving_job} under the output prefix of job {id:.12} (--after); remove such files, use a new --output-prefix, or name their job with --after too",
            format_key(info.key())
        )))
    }
}

fn is_job_file(info: &ObjectInfo) -> bool {
    info.metadata.system.contains_key(HASH_ATTRIBUTE)
}

/// Returns whether a user has written this version, also as a copy or a restoration of a job's file.
fn is_user_version(info: &ObjectInfo) -> bool {
    let saved_version = info.metadata.system.get(VERSION_ATTRIBUTE);
    !is_job_file(info)
        || saved_version.is_some_and(|hash| *hash != hash_key_version(info.key(), info.header.version))
}
