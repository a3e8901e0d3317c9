//! Pins the inputs of a job to their versions: at its submission, or on its scheduler if it waits for other jobs.

use std::{future::ready, str::FromStr};

use borsh::{BorshDeserialize, BorshSerialize};
use futures::{StreamExt, TryStreamExt};
use jesper_client::{AddressError, Client, ObjectError, ObjectInfo, ReadAddress, Visibility};
use jesper_types::{Key, KeyRange};

use crate::{JobError, PinnedFile, Result, TaskArray, files::PredecessorFiles, spec::validate_paths};

const MAX_COMMON_INPUTS: u64 = 4096;

/// `[NAME=]ADDRESS`: a record, or a prefix that ends with `/`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct JobInput {
    /// The path in `/input` of the record, or of the directory with the prefix's records.
    pub name: Option<String>,
    pub source: ReadAddress,
}

#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct InputSelection {
    pub inputs: Vec<JobInput>,
    pub each: Option<ReadAddress>,
    pub array: Option<TaskArray>,
    pub reveals_private_inputs: bool,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct PinnedInputs {
    pub array: TaskArray,
    pub inputs: Vec<PinnedFile>,
    pub task_inputs: Vec<PinnedFile>,
}

impl FromStr for JobInput {
    type Err = AddressError;

    fn from_str(text: &str) -> Result<Self, AddressError> {
        // A name can contain `=`, and so can a key, but an owner cannot.
        match text.split(':').next().and_then(|start| start.rfind('=')) {
            Some(index) => Ok(Self { name: Some(text[..index].into()), source: text[index + 1..].parse()? }),
            None => Ok(Self { name: None, source: text.parse()? }),
        }
    }
}

impl InputSelection {
    pub fn list_sources(&self) -> impl Iterator<Item = &ReadAddress> {
        self.inputs.iter().map(|input| &input.source).chain(&self.each)
    }

    /// Returns whether only the listing of `each` determines the number of tasks.
    pub fn has_open_array(&self) -> bool {
        self.each.is_some() && self.array.is_none()
    }

    /// Pins the inputs of other labs, and removes them from this selection. No predecessor can write those, and the
    /// scheduler has no key of a granted namespace.
    pub async fn take_foreign_inputs(&mut self, client: &Client) -> Result<PinnedInputs> {
        let is_foreign = async |source: &ReadAddress| {
            Result::<_>::Ok(client.records().resolve_lab(&source.address.owner).await? != client.lab())
        };
        let mut foreign = Self { inputs: Vec::new(), each: None, ..self.clone() };
        for input in std::mem::take(&mut self.inputs) {
            if is_foreign(&input.source).await? {
                foreign.inputs.push(input);
            } else {
                self.inputs.push(input);
            }
        }
        if let Some(source) = &self.each
            && is_foreign(source).await?
        {
            foreign.each = self.each.take();
        }
        let pins = foreign.pin_inputs(client, &PredecessorFiles::default()).await?;
        if foreign.each.is_some() {
            self.array = Some(pins.array.clone());
        }
        Ok(pins)
    }

    /// Refuses the mistakes that show before the inputs exist.
    pub async fn check_namespaces(&self, client: &Client) -> Result<()> {
        for source in self.list_sources() {
            let owner = client.records().resolve_lab(&source.address.owner).await?;
            let namespace = source.address.key.namespace();
            if let Some(name) = &source.snapshot {
                client.open_snapshot(owner, name).await?;
            } else if namespace.starts_with('_')
                || client.read_visibility(owner, namespace).await? == Visibility::Private
            {
                self.require_consent(source)?;
            }
        }
        Ok(())
    }

    pub async fn pin_inputs(&self, client: &Client, predecessors: &PredecessorFiles) -> Result<PinnedInputs> {
        let (array, task_inputs) = self.pin_task_inputs(client, predecessors).await?;
        let mut inputs = Vec::new();
        for JobInput { name, source } in &self.inputs {
            for file in self.pin_input(client, predecessors, source).await? {
                let path = match name {
                    Some(name) if is_directory(&source.address.key) => format!("{name}/{}", file.path),
                    Some(name) => name.clone(),
                    None => file.path,
                };
                inputs.push(PinnedFile { path, ..file });
            }
        }
        Ok(PinnedInputs { array, inputs, task_inputs })
    }

    async fn pin_task_inputs(
        &self,
        client: &Client,
        predecessors: &PredecessorFiles,
    ) -> Result<(TaskArray, Vec<PinnedFile>)> {
        let array = self.array.clone();
        let Some(source) = &self.each else {
            return Ok((array.unwrap_or_else(|| TaskArray::from_last_index(0)), Vec::new()));
        };
        let max_task_count =
            client.records().get_membership().tier_table().get_tier(usize::MAX).max_job_tasks;
        let inputs = self.pin_each(client, predecessors, source, max_task_count.min(u32::MAX.into())).await?;
        inputs.chunks(1).try_for_each(validate_paths)?;
        let array = array.unwrap_or_else(|| TaskArray::from_last_index(inputs.len() as u32 - 1));
        match array.list_indexes().find(|&index| index as usize >= inputs.len()) {
            Some(index) => Err(JobError::Invalid(format!(
                "array index {index} has no input: {source} has {} records, indexed from 0",
                inputs.len()
            ))),
            None => Ok((array, inputs)),
        }
    }

    /// Selects the records of `--each`: those in the directory `source`, or else the record `source` itself.
    /// Only a final `*` selects keys by a part of a name, so `run1` does not include `run10/`.
    async fn pin_each(
        &self,
        client: &Client,
        predecessors: &PredecessorFiles,
        source: &ReadAddress,
        max_count: u64,
    ) -> Result<Vec<PinnedFile>> {
        let key = &source.address.key;
        if let Some(name) = key.name().strip_suffix(b"*") {
            let mut prefix = source.clone();
            prefix.address.key = Key::new(key.namespace(), name).map_err(ObjectError::from)?;
            return self.pin_prefix(client, predecessors, &prefix, "", max_count).await;
        }
        if is_directory(key) {
            return self.pin_prefix(client, predecessors, source, "", max_count).await;
        }
        let files = match self.pin_prefix(client, predecessors, source, "/", max_count).await {
            Err(JobError::NotFound(_)) if !predecessors.has_files_under(source) => {
                self.pin_input(client, predecessors, source).await
            }
            result => result,
        };
        files.map_err(|error| match error {
            JobError::Pool(ObjectError::Missing { .. }) => JobError::NotFound(format!(
                "{source} is neither a record nor a directory with records; '{source}*' selects all keys with that prefix"
            )),
            error => error,
        })
    }

    async fn pin_input(
        &self,
        client: &Client,
        predecessors: &PredecessorFiles,
        source: &ReadAddress,
    ) -> Result<Vec<PinnedFile>> {
        if is_directory(&source.address.key) {
            return self.pin_prefix(client, predecessors, source, "", MAX_COMMON_INPUTS).await;
        }
        let (latest, absence) = match client.open_view(source).await?.get_info(&source.address.key).await {
            Err(error @ ObjectError::Missing { .. }) => (Vec::new(), Some(error)),
            result => (vec![result?], None),
        };
        let range = KeyRange::point(source.address.key.as_bytes());
        let infos = predecessors.select_versions(client, source, &range, latest).await?;
        match absence.filter(|_| infos.is_empty()) {
            Some(error) => Err(error.into()),
            None => infos.into_iter().map(|info| self.pin_record(source, info)).collect(),
        }
    }

    /// Pins the records whose keys start with `source` and `separator`, except for directory markers.
    async fn pin_prefix(
        &self,
        client: &Client,
        predecessors: &PredecessorFiles,
        source: &ReadAddress,
        separator: &str,
        max_count: u64,
    ) -> Result<Vec<PinnedFile>> {
        let range = KeyRange::prefix([source.address.key.as_bytes(), separator.as_bytes()].concat());
        let latest: Vec<_> = (client.open_view(source).await?.list(range.clone(), u64::MAX))
            .try_filter(|info| ready(info.size > 0 || !is_directory(info.key())))
            .take(max_count as usize + 1)
            .try_collect()
            .await?;
        let infos = predecessors.select_versions(client, source, &range, latest).await?;
        let files =
            infos.into_iter().map(|info| self.pin_record(source, info)).collect::<Result<Vec<_>>>()?;

        match files.len() as u64 {
            0 => Err(JobError::NotFound(format!("no record starts with {source}{separator}"))),
            count if count > max_count => {
                Err(JobError::Invalid(format!("{source} has more than the limit of {max_count} inputs")))
            }
            _ => Ok(files),
        }
    }

    /// The file's path is the record's key after the last `/` of `source`.
    fn pin_record(&self, source: &ReadAddress, info: ObjectInfo) -> Result<PinnedFile> {
        self.require_access(source, &info)?;
        let directory_length =
            source.address.key.name().iter().rposition(|&byte| byte == b'/').map_or(0, |index| index + 1);
        let path = decode_file_name(&info.key().name()[directory_length..])?;
        Ok(create_pinned_file(path, info))
    }

    /// Fails if workers would need a key that this client lacks, or that the user has not consented to reveal.
    pub fn require_access(&self, source: &ReadAddress, info: &ObjectInfo) -> Result<()> {
        if !info.is_private() {
            return Ok(());
        }
        info.get_record_key().ok_or_else(|| ObjectError::NoDataKey(info.key().clone()))?;
        self.require_consent(source)
    }

    fn require_consent(&self, private_source: &ReadAddress) -> Result<()> {
        if self.reveals_private_inputs {
            return Ok(());
        }
        Err(JobError::Denied(format!(
            "input {private_source} is private, and other labs' workers would read it; pass --labs to select them, or --reveal-private-inputs to consent to all"
        )))
    }
}

/// A specification stores the names of mounted files as UTF-8.
pub(crate) fn decode_file_name(name: &[u8]) -> Result<String> {
    String::from_utf8(name.into()).map_err(|_| {
        JobError::Invalid(format!(
            "the input or file name \"{}\" is not UTF-8; rename it",
            name.escape_ascii()
        ))
    })
}

pub(crate) fn create_pinned_file(path: String, info: ObjectInfo) -> PinnedFile {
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

pub(crate) fn is_directory(key: &Key) -> bool {
    key.name().last().is_none_or(|&byte| byte == b'/')
}
