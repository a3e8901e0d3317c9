//! The durable state of a lab's jobs: encrypted records in its `_jobs` namespace, and its receipts.
//! A scheduler can rebuild everything else from them.

use std::{collections::HashMap, io};

use borsh::{BorshDeserialize, BorshSerialize};
use futures::{
    StreamExt, TryStreamExt, future,
    stream::{self, BoxStream},
};
use jesper_client::{Client, Error, ObjectError, ObjectInfo, PutOptions, ReadOptions};
use jesper_types::{
    DataKey, JOBS_NAMESPACE, JobId, Key, KeyRange, LabId, NodeId, RECEIPTS_NAMESPACE, RecordHeader,
    Timestamp, WorkReceipt, WorkResult, bounds, decode, encode, wire::Condition,
};

use crate::{JobError, JobHeader, Result, files::have_common_keys, inputs::PinnedInputs, spec::JobSpec};

const MAX_CONCURRENT_READS: usize = 32;
const TASK_COUNT_ATTRIBUTE: &str = "task-count";
/// The attribute of a queue record with the job's output prefix in hexadecimal. It is empty for a job without one.
const PREFIX_ATTRIBUTE: &str = "output-prefix";
/// The attribute of the queue record of a cancelled job whose accepted results are still being saved.
const STOPPING_ATTRIBUTE: &str = "stopping";
/// The error in the outcome of a cancelled job.
const CANCELLATION_ERROR: &str = "the job was cancelled";

/// Settings that do not affect results. They are not part of the job id, so a resubmission can change them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SchedulingOptions {
    /// The number of tasks in progress at once.
    pub max_parallel: u32,
    /// A task fails after this many failed runs.
    pub attempt_limit: u32,
    /// The job stops after this many failed tasks.
    pub max_failures: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct JobProgress {
    pub accepted_count: u64,
    pub failed_count: u64,
    pub running_count: u64,
    /// Why the job has made no progress since its last accepted task.
    #[borsh(deserialize_with = "bounds::decode_medium")]
    pub waiting_reason: Option<String>,
}

/// The last failed run of a task that has used up its attempts.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct TaskFailure {
    pub index: u32,
    pub worker: NodeId,
    #[borsh(deserialize_with = "bounds::decode_large")]
    pub cause: String,
    pub attempt_count: u32,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct JobSummary {
    pub name: String,
    pub header: JobHeader,
    pub options: SchedulingOptions,
    /// Also separates the failures of this submission from those of earlier ones.
    pub submitted_at: Timestamp,
    /// `None` while the job is active. A cancellation at the quota, or by a release up to 0.5.0, leaves it `None`.
    pub outcome: Option<JobOutcome>,
    /// Only versions up to 0.2.0 set it. Later ones mark a deletion in the queue record.
    pub is_deleted: bool,
    /// Like `options`, it is not part of the job id. Summaries of format versions 1 to 4 end before it.
    #[borsh(deserialize_with = "read_final_flag")]
    pub discard_files: bool,
    #[borsh(deserialize_with = "read_final_flag")]
    pub skip_existing: bool,
    /// Whether the array of `header` is only a bound. The job's [`JobRecord::Inputs`] then has the number of tasks.
    #[borsh(deserialize_with = "read_final_flag")]
    pub has_open_array: bool,
    /// Whether the Python bytecode in the environment matches its sources.
    #[borsh(deserialize_with = "read_final_flag")]
    pub has_current_bytecode: bool,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct JobOutcome {
    pub progress: JobProgress,
    /// `None` if every task was accepted.
    pub error: Option<String>,
}

/// The records of the `_jobs` namespace.
pub(crate) enum JobRecord {
    /// Exists while the job is to be scheduled. Its purge marks the job as deleted.
    Queue(JobId),
    Summary(JobId),
    Spec(JobId),
    /// The inputs that the scheduler of a job with predecessors has pinned. It is written once.
    Inputs(JobId),
    /// The files that were saved from a task's accepted output.
    Files(JobId, u32),
    /// The files of an earlier job because of which a task was skipped.
    Skipped(JobId, u32),
    /// The first job was submitted while the second one was active, and both can save the same keys.
    Earlier(JobId, JobId),
    /// The inverse of [`Self::Earlier`]. A resubmission of the first job deletes it.
    Later(JobId, JobId),
    /// A lab that was outvoted in a job whose settings have this keyed hash.
    Outvoted(blake3::Hash, LabId),
    /// Holds the job and the index of the last task that saved files with this fingerprint.
    Fingerprint(blake3::Hash),
    /// Holds the id of the job that was last submitted with the name that has this keyed hash.
    Name(blake3::Hash),
    /// A program, file or environment, named by its keyed hash.
    File(blake3::Hash),
    /// The digest in the key keeps a losing attempt from replacing the accepted output.
    Output(WorkResult),
    Log(JobId, u32),
    Failure {
        job: JobId,
        submitted_at: Timestamp,
        index: u32,
    },
    /// A lab that returned a wrong output for the job.
    Exclusion(JobId, LabId),
    /// The lab whose rerun confirmed the output of a task.
    Confirmation(JobId, LabId, u32),
    /// The signed results of a task on which labs have disagreed.
    Dispute(JobId, u32),
}

/// What the header of a job's queue record shows.
#[derive(Clone, Copy, Default)]
pub(crate) struct QueueState {
    pub version: u64,
    pub is_queued: bool,
    /// A header keeps its removed versions, so no later write resets this.
    pub is_deleted: bool,
}

/// A live queue record.
pub(crate) struct QueueEntry {
    pub id: JobId,
    pub version: u64,
    /// Whether the job is cancelled, and stays in the queue only until the files of its accepted tasks are saved.
    pub is_stopping: bool,
    /// It is empty for a job without one, and `None` in a record of a release up to 0.5.0.
    output_prefix: Option<Vec<u8>>,
}

#[derive(Clone)]
pub(crate) struct JobStore {
    pub client: Client,
}

fn read_final_flag(reader: &mut impl io::Read) -> io::Result<bool> {
    let mut bytes = [0];
    let length = reader.read(&mut bytes)?;
    if length == 0 { Ok(false) } else { bool::try_from_slice(&bytes) }
}

impl Default for SchedulingOptions {
    fn default() -> Self {
        Self { max_parallel: 256, attempt_limit: 3, max_failures: 100 }
    }
}

impl JobOutcome {
    /// Its progress is empty, because a task can be accepted until the scheduler notices the cancellation.
    pub fn create_cancellation() -> Self {
        Self { progress: JobProgress::default(), error: Some(CANCELLATION_ERROR.into()) }
    }

    pub fn is_cancellation(&self) -> bool {
        self.error.as_deref() == Some(CANCELLATION_ERROR)
    }
}

impl QueueEntry {
    pub fn may_save_under(&self, prefix: &Key) -> bool {
        let own_prefix = self.output_prefix.as_ref();
        own_prefix.is_none_or(|bytes| !bytes.is_empty() && have_common_keys(bytes, prefix.as_bytes()))
    }
}

impl From<&RecordHeader> for QueueState {
    fn from(header: &RecordHeader) -> Self {
        Self { version: header.version, is_queued: header.is_live, is_deleted: !header.removed.is_empty() }
    }
}

impl JobRecord {
    pub fn to_key(&self) -> Key {
        build_key(match self {
            Self::Queue(job) => format!("queue/{job}"),
            Self::Summary(job) => format!("summary/{job}"),
            Self::Spec(job) => format!("spec/{job}"),
            Self::Inputs(job) => format!("inputs/{job}/pins"),
            Self::Files(job, index) => format!("files/{job}/{index:010}"),
            Self::Skipped(job, index) => format!("skipped/{job}/{index:010}"),
            Self::Earlier(job, other_job) => format!("earlier/{job}/{other_job}"),
            Self::Later(job, other_job) => format!("later/{job}/{other_job}"),
            Self::Outvoted(hash, lab) => format!("outvoted/{hash}/{lab}"),
            Self::Fingerprint(hash) => format!("fingerprint/{hash}"),
            Self::Name(hash) => format!("name/{hash}"),
            Self::File(hash) => format!("file/{hash}"),
            Self::Output(WorkResult { task, output_digest, .. }) => {
                format!("output/{}/{:010}/{}", task.job, task.index, hex::encode(output_digest))
            }
            Self::Log(job, index) => format!("log/{job}/{index:010}"),
            Self::Failure { job, submitted_at, index } => format!("failure/{job}/{submitted_at}/{index:010}"),
            Self::Confirmation(job, lab, index) => format!("confirmation/{job}/{lab}/{index:010}"),
            Self::Dispute(job, index) => format!("dispute/{job}/{index:010}"),
            Self::Exclusion(job, lab) => format!("exclusion/{job}/{lab}"),
        })
    }

    /// Returns the range of all records whose keys differ from this one's only in the last segment.
    pub fn get_sibling_range(&self) -> KeyRange {
        let key = self.to_key();
        KeyRange::prefix(&key.as_bytes()[..key.as_bytes().len() - get_last_segment(&key).len()])
    }
}

/// Returns the ranges of all records that the tasks of `job` produce.
pub(crate) fn list_result_ranges(job: JobId) -> [KeyRange; 11] {
    [
        "files",
        "skipped",
        "inputs",
        "output",
        "failure",
        "log",
        "exclusion",
        "confirmation",
        "dispute",
        "earlier",
        "later",
    ]
    .map(|kind| get_result_range(kind, job))
}

/// Returns the range of the records of `job` whose keys start with the segment `kind`.
pub(crate) fn get_result_range(kind: &str, job: JobId) -> KeyRange {
    KeyRange::prefix(build_key(format!("{kind}/{job}/")).as_bytes())
}

/// Returns the text after the last `/` of `key`.
pub(crate) fn get_last_segment(key: &Key) -> &str {
    std::str::from_utf8(key.name()).unwrap_or_default().rsplit('/').next().unwrap_or_default()
}

impl JobStore {
    pub fn get_namespace_key(&self) -> Result<DataKey> {
        let key = self.client.data_keys().get_namespace_key(JOBS_NAMESPACE);
        key.ok_or_else(|| {
            JobError::Denied("this key has no data key for jobs; it needs the `jobs` permission".into())
        })
    }

    /// Returns the decoded value and the version of `record`, or `None` if it is proved absent.
    pub async fn read_record<T: BorshDeserialize>(&self, record: JobRecord) -> Result<Option<(T, u64)>> {
        Ok(self.read_record_with_header(record).await?.map(|(value, header)| (value, header.version)))
    }

    pub async fn read_record_with_header<T: BorshDeserialize>(
        &self,
        record: JobRecord,
    ) -> Result<Option<(T, RecordHeader)>> {
        let key = record.to_key();
        match self.client.get(self.client.lab(), &key).await {
            Ok(object) => Ok(Some((decode_value(&key, &object.read_all().await?)?, object.info.header))),
            Err(ObjectError::Missing { .. }) => Ok(None),
            Err(error) => Err(error.into()),
        }
    }

    pub async fn write_record(
        &self,
        record: JobRecord,
        value: &(impl BorshSerialize + Sync),
        condition: Condition,
    ) -> Result<()> {
        self.client
            .put_with(&record.to_key(), encode(value), PutOptions { condition, ..Default::default() })
            .await?;
        Ok(())
    }

    /// Returns the specification of `job`, with the inputs that its scheduler has pinned.
    pub async fn read_pinned_spec(&self, job: JobId) -> Result<JobSpec> {
        let spec = self.read_record::<JobSpec>(JobRecord::Spec(job)).await?;
        let (mut spec, _) =
            spec.ok_or_else(|| JobError::NotFound(format!("job {job} has no specification")))?;
        if spec.extension.deferral.is_some()
            && let Some((pins, _)) = self.read_record(JobRecord::Inputs(job)).await?
        {
            spec.add_inputs(pins);
        }
        Ok(spec)
    }

    /// Returns whether `job` has a specification with an output prefix.
    pub async fn saves_files(&self, job: JobId) -> Result<bool> {
        let spec = self.read_record::<JobSpec>(JobRecord::Spec(job)).await?;
        Ok(spec.is_some_and(|(spec, _)| spec.extension.output_prefix.is_some()))
    }

    /// Saves `pins`, unless another scheduler has saved its own.
    pub async fn save_pins(&self, job: JobId, pins: &PinnedInputs) -> Result<()> {
        let mut options = PutOptions { condition: Condition::NotLive, ..Default::default() };
        options.metadata.system.insert(TASK_COUNT_ATTRIBUTE.into(), pins.array.count_tasks().to_string());
        match self.client.put_with(&JobRecord::Inputs(job).to_key(), encode(pins), options).await {
            Ok(_) | Err(ObjectError::Record(Error::Conflict { .. })) => Ok(()),
            Err(error) => Err(error.into()),
        }
    }

    /// Returns the number of tasks of a job with an open array, or 0 before its inputs are pinned.
    pub async fn read_pinned_task_count(&self, job: JobId) -> Result<u64> {
        let info = self.find_info(&JobRecord::Inputs(job).to_key()).await?;
        Ok(info.and_then(|info| info.metadata.system.get(TASK_COUNT_ATTRIBUTE)?.parse().ok()).unwrap_or(0))
    }

    /// Returns `None` if `key` provably has no value.
    pub async fn find_info(&self, key: &Key) -> Result<Option<ObjectInfo>> {
        match self.client.get_info(self.client.lab(), key).await {
            Err(ObjectError::Missing { .. }) => Ok(None),
            result => Ok(Some(result?)),
        }
    }

    /// Reads the values of the first `limit` records of `range`.
    pub async fn read_records<T: BorshDeserialize + Send>(
        &self,
        range: KeyRange,
        limit: u64,
    ) -> Result<Vec<T>> {
        let reads = self.client.list(self.client.lab(), range, limit).map(|info| async move {
            let object = self.client.open_object(info?).await?;
            decode_value(object.info.key(), &object.read_all().await?)
        });
        reads.buffered(MAX_CONCURRENT_READS).try_collect().await
    }

    /// Returns the latest header of `key`, also if it is a tombstone.
    pub async fn read_header(&self, key: &Key) -> Result<Option<RecordHeader>> {
        let options = ReadOptions { headers_only: true, ..ReadOptions::default() };
        let page = self.client.records().get(self.client.lab(), key, options).await?;
        Ok(page.into_inner().records.pop().map(|record| record.header))
    }

    pub async fn read_queue_state(&self, job: JobId) -> Result<QueueState> {
        let header = self.read_header(&JobRecord::Queue(job).to_key()).await?;
        Ok(header.as_ref().map(QueueState::from).unwrap_or_default())
    }

    /// Puts the queue record of `job`. Each new version restarts the job's scheduler.
    pub async fn enqueue_job(&self, job: JobId, output_prefix: Option<&Key>) -> Result<QueueState> {
        let mut options = PutOptions::default();
        let prefix = hex::encode(output_prefix.map_or(&[][..], Key::as_bytes));
        options.metadata.system.insert(PREFIX_ATTRIBUTE.into(), prefix);
        let saved = self.client.put_with(&JobRecord::Queue(job).to_key(), Vec::new(), options).await?;
        Ok(QueueState::from(&saved.header))
    }

    /// Replaces `version` of the queue record of the cancelled `job`, so that its scheduler only finishes its saves.
    pub async fn mark_as_stopping(&self, job: JobId, version: u64) -> Result<QueueState> {
        let mut options = PutOptions { condition: Condition::Version(version), ..Default::default() };
        options.metadata.system.insert(STOPPING_ATTRIBUTE.into(), String::new());
        let saved = self.client.put_with(&JobRecord::Queue(job).to_key(), Vec::new(), options).await?;
        Ok(QueueState::from(&saved.header))
    }

    /// Returns the queue by ascending job id.
    pub async fn list_queue(&self) -> Result<Vec<QueueEntry>> {
        let range = JobRecord::Queue(JobId([0; 32])).get_sibling_range();
        let entries = self.client.list(self.client.lab(), range, u64::MAX).try_filter_map(|info| {
            let attributes = &info.metadata.system;
            future::ok(parse_job_id(get_last_segment(info.key())).map(|id| QueueEntry {
                id,
                version: info.header.version,
                is_stopping: attributes.contains_key(STOPPING_ATTRIBUTE),
                output_prefix: attributes.get(PREFIX_ATTRIBUTE).and_then(|text| hex::decode(text).ok()),
            }))
        });
        Ok(entries.try_collect().await?)
    }

    pub async fn list_queue_states(&self) -> Result<HashMap<JobId, QueueState>> {
        let range = JobRecord::Queue(JobId([0; 32])).get_sibling_range();
        let headers = self.client.list_headers(self.client.lab(), range, u64::MAX, true);
        let states = headers.try_filter_map(|header| {
            future::ok(parse_job_id(get_last_segment(&header.key)).map(|id| (id, QueueState::from(&header))))
        });
        Ok(states.try_collect().await?)
    }

    /// Returns each job that has a `create_record` record, with that record's version.
    pub async fn list_job_ids(&self, create_record: fn(JobId) -> JobRecord) -> Result<Vec<(JobId, u64)>> {
        self.list_siblings(create_record(JobId([0; 32])), parse_job_id).await
    }

    /// Returns the ascending task indexes of the siblings of `record`.
    pub async fn list_indexes(&self, record: JobRecord) -> Result<Vec<u32>> {
        Ok(self
            .list_siblings(record, |text| text.parse().ok())
            .await?
            .into_iter()
            .map(|(index, _)| index)
            .collect())
    }

    /// Returns the jobs in the last segments of the siblings of `record`.
    pub async fn list_related_jobs(&self, record: JobRecord) -> Result<Vec<JobId>> {
        Ok(self.list_siblings(record, parse_job_id).await?.into_iter().map(|(job, _)| job).collect())
    }

    pub async fn list_excluded_labs(&self, job: JobId) -> Result<Vec<LabId>> {
        self.list_labs(JobRecord::Exclusion(job, LabId::default())).await
    }

    /// Returns the labs in the last segments of the siblings of `record`.
    pub async fn list_labs(&self, record: JobRecord) -> Result<Vec<LabId>> {
        let labs = self.list_siblings(record, |text| text.parse().ok()).await?;
        Ok(labs.into_iter().map(|(lab, _)| lab).collect())
    }

    pub async fn has_unsaved_results(&self, job: JobId) -> Result<bool> {
        Ok(self.saves_files(job).await? && !self.list_unsaved_results(job).await?.is_empty())
    }

    /// Returns the accepted results of `job` whose files are not saved.
    pub async fn list_unsaved_results(&self, job: JobId) -> Result<Vec<WorkResult>> {
        let saved_indexes = self.list_indexes(JobRecord::Files(job, 0)).await?;
        let results = self.list_receipts(job).map_ok(|receipt| *receipt.result());
        results
            .try_filter(|result| future::ready(saved_indexes.binary_search(&result.task.index).is_err()))
            .try_collect()
            .await
    }

    /// Returns the saved receipts of `job` by ascending index.
    pub fn list_receipts(&self, job: JobId) -> BoxStream<'static, Result<WorkReceipt>> {
        let prefix = Key::new(RECEIPTS_NAMESPACE, job.to_string()).expect("a job id is a valid key");
        let range = KeyRange::prefix(prefix.as_bytes());
        let pages =
            self.client.records().scan_range(self.client.lab(), range, u64::MAX, ReadOptions::default());
        let records =
            pages.map_ok(|page| stream::iter(page.into_inner().records).map(Ok::<_, JobError>)).try_flatten();
        records
            .map(|record| {
                record.and_then(|record| decode_value(&record.header.key, &record.value.unwrap_or_default()))
            })
            .boxed()
    }

    async fn list_siblings<T: Send>(
        &self,
        record: JobRecord,
        parse_segment: fn(&str) -> Option<T>,
    ) -> Result<Vec<(T, u64)>> {
        let mut headers =
            self.client.list_headers(self.client.lab(), record.get_sibling_range(), u64::MAX, false);
        let mut siblings = Vec::new();
        while let Some(header) = headers.try_next().await? {
            siblings
                .extend(parse_segment(get_last_segment(&header.key)).map(|value| (value, header.version)));
        }
        Ok(siblings)
    }
}

pub(crate) fn parse_job_id(text: &str) -> Option<JobId> {
    Some(JobId(hex::decode(text).ok()?.try_into().ok()?))
}

fn build_key(name: String) -> Key {
    Key::new(JOBS_NAMESPACE, name).expect("job record keys are short")
}

fn decode_value<T: BorshDeserialize>(key: &Key, value: &[u8]) -> Result<T> {
    decode(value)
        .map_err(|_| ObjectError::Malformed { key: key.clone(), reason: "it is not a job record" }.into())
}
