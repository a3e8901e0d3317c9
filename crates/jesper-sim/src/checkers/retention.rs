//! Checks by the simulation's true time that collectors remove nothing early, and everything in the end.

use std::collections::{BTreeMap, BTreeSet};

use futures::TryStreamExt;
use jesper_client::{ObjectResult, VersionState};
use jesper_types::{CHUNKS_NAMESPACE, Key, Timestamp};

use super::{CheckResult, ensure};
use crate::{
    Statistics,
    objects::{NAMESPACE, Workload},
};

/// What object clients have written, pinned and read. Durations are in microseconds.
#[derive(Default)]
pub struct RetentionModel {
    pub retention: u64,
    pub upload_idle_timeout: u64,
    pub is_stopped: bool,
    /// Makes the collectors act as `gc --force`.
    pub removes_uncertain_uploads: bool,
    /// Per upload that a collector aborted, an upper bound for its longest time without a new chunk.
    pub aborted_idle_times: Vec<u64>,
    pub append_count: u64,
    pub repeated_put_count: u64,
    writes: Vec<ObjectWrite>,
    values: BTreeMap<(Key, u64), SavedValue>,
    snapshots: Vec<SavedSnapshot>,
}

struct ObjectWrite {
    key: Key,
    started_at: Timestamp,
    /// `None` while the outcome is unknown.
    version: Option<u64>,
}

struct SavedValue {
    expected: Vec<u8>,
    is_corrupt: bool,
    /// When a read first found the value missing.
    missing_at: Option<Timestamp>,
}

struct SavedSnapshot {
    name: String,
    versions: Vec<(Key, u64)>,
    deleted_at: Option<Timestamp>,
}

/// Where the envelope of a chunked value has its upload's id.
const UPLOAD_ID_BYTES: std::ops::Range<usize> = 12..28;

impl RetentionModel {
    pub fn new(retention: u64, upload_idle_timeout: u64) -> Self {
        Self { retention, upload_idle_timeout, ..Self::default() }
    }

    /// Returns the index for [`Self::finish_write`].
    pub fn start_write(&mut self, key: Key, now: Timestamp) -> usize {
        self.writes.push(ObjectWrite { key, started_at: now, version: None });
        self.writes.len() - 1
    }

    /// `value` is `None` for a delete.
    pub fn finish_write(&mut self, index: usize, version: u64, value: Option<Vec<u8>>) {
        self.writes[index].version = Some(version);
        if let Some(expected) = value {
            let value = SavedValue { expected, is_corrupt: false, missing_at: None };
            self.values.insert((self.writes[index].key.clone(), version), value);
        }
    }

    pub fn record_snapshot(&mut self, name: String, versions: Vec<(Key, u64)>) {
        self.snapshots.push(SavedSnapshot { name, versions, deleted_at: None });
    }

    /// Returns the name of the oldest snapshot, which pins nothing from `now` on.
    pub fn release_snapshot(&mut self, now: Timestamp) -> Option<String> {
        let snapshot = self.snapshots.iter_mut().find(|snapshot| snapshot.deleted_at.is_none())?;
        snapshot.deleted_at = Some(now);
        Some(snapshot.name.clone())
    }

    pub fn list_remaining_versions(&self) -> Vec<(Key, u64)> {
        self.values.iter().filter(|(_, value)| value.missing_at.is_none()).map(|(id, _)| id.clone()).collect()
    }

    /// Exempts a purged version from later reads, unless an earlier read of it has failed.
    pub fn forget_value(&mut self, id: &(Key, u64)) {
        if self.values.get(id).is_some_and(|value| !value.is_corrupt && value.missing_at.is_none()) {
            self.values.remove(id);
        }
    }

    /// `actual` is `None` if the value is missing.
    pub fn record_read(&mut self, id: (Key, u64), actual: Option<&[u8]>, now: Timestamp) {
        let Some(value) = self.values.get_mut(&id) else { return };
        match actual {
            Some(actual) => value.is_corrupt |= actual != value.expected,
            None => value.missing_at = value.missing_at.or(Some(now)),
        }
    }

    /// Checks every read and aborted upload so far.
    pub fn check_removals(&self) -> CheckResult {
        for (id @ (key, version), value) in &self.values {
            ensure!(!value.is_corrupt, Authenticity, "version {version} of {key:?} has another value");
            ensure!(
                value.missing_at.is_none_or(|time| time >= self.compute_retention_end(id)),
                Retention,
                "version {version} of {key:?} is missing while it is current, pinned or within its retention period"
            );
        }
        for &idle_time in &self.aborted_idle_times {
            ensure!(
                idle_time >= self.upload_idle_timeout,
                Retention,
                "an upload was aborted after {idle_time} µs of idle time"
            );
        }
        Ok(())
    }

    pub fn add_statistics(&self, statistics: &mut Statistics) {
        let expired_count = self.values.len() - self.list_remaining_versions().len();
        statistics.add_count("saved objects", self.values.len() as u64);
        statistics.add_count("expired objects", expired_count as u64);
        statistics.add_count("saved appends", self.append_count);
        statistics.add_count("saved repetitions of interrupted puts", self.repeated_put_count);
        statistics.add_count("snapshots", self.snapshots.len() as u64);
        statistics.add_count("aborted uploads", self.aborted_idle_times.len() as u64);
    }

    /// Returns a lower bound for the time from which the version may be removed.
    fn compute_retention_end(&self, id @ (key, version): &(Key, u64)) -> Timestamp {
        let find_start = |version| {
            let writes = self.writes.iter().filter(|write| write.key == *key && write.version == version);
            writes.map(|write| write.started_at).min()
        };
        let replaced_at = find_start(Some(version + 1))
            .or_else(|| Some(find_start(None)?.max(find_start(Some(*version))?)));
        let pins = self.snapshots.iter().filter(|snapshot| snapshot.versions.contains(id));
        pins.map(|snapshot| snapshot.deleted_at)
            .chain([replaced_at.map(|time| time + self.retention)])
            .map(|time| time.unwrap_or(Timestamp::MAX))
            .fold(0, Timestamp::max)
    }
}

impl Workload {
    /// Describes an upload, replaced version or chunk that remains although no snapshot or current value needs it.
    pub async fn find_garbage(self) -> ObjectResult<Option<String>> {
        let (client, owner) = (&self.client, self.client.lab());
        if let Some(upload) = client.list_uploads(None).await?.first() {
            return Ok(Some(format!("{upload:?} is not collected")));
        }
        let mut pinned = BTreeSet::new();
        for snapshot in client.list_snapshots(owner).await? {
            pinned.extend(self.list_snapshot_versions(&snapshot.name).await?);
        }
        let list_headers = |namespace, include_deleted| {
            let range = Key::get_namespace_range(namespace);
            client.list_headers(owner, range, u64::MAX, include_deleted).try_collect::<Vec<_>>()
        };
        // The versions of one upload share their chunks, and the largest has all of them.
        let mut upload_sizes = BTreeMap::<_, u64>::new();
        for latest in list_headers(NAMESPACE, true).await? {
            let history = client.get_history(owner, &latest.key).await?;
            for info in history
                .into_iter()
                .filter(|version| version.state == VersionState::Live)
                .map(|version| version.info)
            {
                let id = (latest.key.clone(), info.header.version);
                if id.1 != latest.version && !pinned.contains(&id) {
                    return Ok(Some(format!("{id:?} has not expired")));
                }
                if info.is_chunked() {
                    let size =
                        upload_sizes.entry(info.header.metadata[UPLOAD_ID_BYTES].to_vec()).or_default();
                    *size = info.size.max(*size);
                }
            }
        }
        // A chunk that was sent again to another stripe can exist twice, and both copies stay with their value.
        let chunks = list_headers(CHUNKS_NAMESPACE, false).await?;
        let sizes = BTreeMap::from_iter(chunks.iter().filter_map(|chunk| {
            let (_, name) = str::from_utf8(chunk.key.name()).ok()?.split_once(NAMESPACE)?;
            Some((name, chunk.retained_bytes))
        }));
        let (chunk_bytes, expected_chunk_bytes): (u64, u64) =
            (sizes.values().sum(), upload_sizes.values().sum());
        Ok((chunk_bytes != expected_chunk_bytes)
            .then(|| format!("chunks hold {chunk_bytes} bytes, but {expected_chunk_bytes} are expected")))
    }
}
