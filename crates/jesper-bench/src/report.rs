//! The report of a run. Reports keep their histograms, so those of several machines merge exactly.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::check::Violation;
use crate::trace::{Action, HistoryLine, Status};

/// The metrics that show how many commits and which background work ran during a measurement.
pub const BACKGROUND_COUNTERS: [&str; 11] = [
    "signed_commits",
    "certified_seals",
    "started_terms",
    "transferred_bytes",
    "checkpoints",
    "compactions",
    "written_entry_bytes",
    "written_padding_bytes",
    "written_zero_bytes",
    "written_checkpoint_bytes",
    "written_compaction_bytes",
];

const MAX_REPORTED_VIOLATIONS: usize = 100;
const MAX_ERROR_EXAMPLES: usize = 3;
/// Latencies are rounded up to this many significant bits, an error below 1.6%.
const HISTOGRAM_PRECISION_BITS: u32 = 7;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Report {
    /// From the start until the last operation finished.
    pub duration_seconds: f64,
    pub shard_count: usize,
    /// For a phase: the distinct pairs of owner and slot id among the shards.
    #[serde(default)]
    pub group_count: usize,
    /// For an `outage` phase: the shards without a quorum or without a running node of their owner.
    #[serde(default)]
    pub unwritable_shard_count: usize,
    /// Their expected share, if the same share of the nodes failed independently.
    #[serde(default)]
    pub predicted_unwritable_share: f64,
    pub saved_value_bytes: u64,
    pub operations: BTreeMap<String, Distribution>,
    /// The updates of each owner.
    pub owners: BTreeMap<usize, Distribution>,
    /// The operations by the second of their scheduled start.
    pub timeline: BTreeMap<u64, BTreeMap<String, Distribution>>,
    /// The time from each fork's start to its evidence, at the `first_node` and at `all_labs`.
    pub evidence: BTreeMap<String, Distribution>,
    /// With `--burst`: its updates, and the other labs' updates and reads before it and in it.
    pub burst: BTreeMap<String, Distribution>,
    /// The operations on records during an outage, by whether their shard had a quorum.
    pub outage: BTreeMap<String, Distribution>,
    pub tasks: Option<TaskCounts>,
    /// Only the nodes of a dev pool on this machine.
    pub nodes: ResourceUsage,
    pub clients: ResourceUsage,
    pub error_examples: BTreeMap<String, Vec<String>>,
    pub violation_count: usize,
    pub violations: Vec<Violation>,
}

#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Distribution {
    pub counts: BTreeMap<Status, u64>,
    pub p50_us: u64,
    pub p99_us: u64,
    pub p999_us: u64,
    pub max_us: u64,
    /// Counts by the bucket's upper bound in microseconds.
    histogram: BTreeMap<u64, u64>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct TaskCounts {
    /// Distinct tasks with an accepted attempt.
    pub accepted: u64,
    /// The work receipts that a full recount found for this run's tasks.
    pub recounted: u64,
    /// If the recount could not read some shards, `recounted` is a lower bound.
    pub unread_shards: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ResourceUsage {
    pub cpu_seconds: f64,
    /// The sum of each process's peak resident size.
    pub peak_memory_bytes: u64,
    pub disk_read_bytes: u64,
    pub disk_written_bytes: u64,
    pub network_sent_bytes: u64,
    /// The increase of each of the nodes' [`BACKGROUND_COUNTERS`].
    pub background: BTreeMap<String, u64>,
}

/// Adds the figures of another part of the same run.
pub trait Merge {
    fn merge_part(&mut self, other: Self);
}

impl Report {
    pub fn from_history(history: &[HistoryLine], start_us: u64, timeout_us: u64) -> Self {
        let mut report = Self::default();
        for entry @ HistoryLine { trace, started_us, outcome, .. } in history {
            let (name, status) = (trace.get_operation_name(), outcome.status);
            let latency_us = compute_latency(entry, timeout_us);
            let second = report.timeline.entry((trace.at_us - start_us) / 1_000_000).or_default();
            for distributions in [second, &mut report.operations] {
                distributions.entry(name.into()).or_default().add_sample(status, latency_us);
            }
            if trace.is_update() {
                report.owners.entry(trace.lab).or_default().add_sample(status, latency_us);
            }
            if let Some(has_quorum) = outcome.has_quorum {
                // Without a quorum or after a fork, a refusal is the expected outcome, so its real latency counts.
                let (suffixes, latency_us): (&[_], _) = match has_quorum {
                    _ if status == Status::Forked => (&["after fork"], compute_latency(entry, 0)),
                    false => (&["without quorum"], compute_latency(entry, 0)),
                    true if outcome.needs_barrier == Some(true) => {
                        (&["with quorum", "with barrier"], latency_us)
                    }
                    true => (&["with quorum"], latency_us),
                };
                for suffix in suffixes {
                    report
                        .outage
                        .entry(format!("{name} {suffix}"))
                        .or_default()
                        .add_sample(status, latency_us);
                }
            }
            if let (Action::Put(put), Status::Ok) = (&trace.action, status) {
                report.saved_value_bytes += put.size;
            }
            for (stage, time_us) in outcome
                .evidence
                .iter()
                .flat_map(|times| [("first_node", times.first_node_us), ("all_labs", times.all_labs_us)])
            {
                let missing = (Status::Absent, crate::check::MAX_EVIDENCE_DELAY_US);
                let (status, delay_us) =
                    time_us.map_or(missing, |time_us| (Status::Ok, time_us.saturating_sub(*started_us)));
                report.evidence.entry(stage.into()).or_default().add_sample(status, delay_us);
            }
            if let Some(error) = &outcome.error {
                report.error_examples.entry(name.into()).or_default().merge_part(vec![error.clone()]);
            }
        }
        let groups = report.timeline.values_mut().chain([
            &mut report.operations,
            &mut report.evidence,
            &mut report.outage,
        ]);
        groups
            .flat_map(BTreeMap::values_mut)
            .chain(report.owners.values_mut())
            .for_each(Distribution::update_percentiles);
        report
    }

    pub fn add_violations(&mut self, violations: Vec<Violation>) {
        self.violation_count += violations.len();
        self.violations.extend(violations);
        self.violations.truncate(MAX_REPORTED_VIOLATIONS);
    }
}

impl Distribution {
    pub fn from_entries<'a>(entries: impl Iterator<Item = &'a HistoryLine>, timeout_us: u64) -> Self {
        let mut distribution = Self::default();
        entries.for_each(|entry| {
            distribution.add_sample(entry.outcome.status, compute_latency(entry, timeout_us))
        });
        distribution.update_percentiles();
        distribution
    }

    pub fn get_count(&self, status: Status) -> u64 {
        self.counts.get(&status).copied().unwrap_or(0)
    }

    pub fn add_sample(&mut self, status: Status, latency_us: u64) {
        let bucket_width = (latency_us >> HISTOGRAM_PRECISION_BITS).next_power_of_two();
        *self.histogram.entry(latency_us.next_multiple_of(bucket_width)).or_default() += 1;
        *self.counts.entry(status).or_default() += 1;
        self.max_us = self.max_us.max(latency_us);
    }

    fn update_percentiles(&mut self) {
        let sample_count: u64 = self.counts.values().sum();
        [self.p50_us, self.p99_us, self.p999_us] = [500, 990, 999].map(|per_mille| {
            let mut cumulative_count = 0;
            let bucket = self.histogram.iter().find(|&(_, count)| {
                cumulative_count += count;
                cumulative_count * 1000 >= sample_count * per_mille
            });
            bucket.map_or(0, |(&bound, _)| bound.min(self.max_us))
        });
    }
}

impl Merge for Report {
    fn merge_part(&mut self, other: Self) {
        self.duration_seconds = self.duration_seconds.max(other.duration_seconds);
        self.shard_count = self.shard_count.max(other.shard_count);
        self.group_count = self.group_count.max(other.group_count);
        self.unwritable_shard_count = self.unwritable_shard_count.max(other.unwritable_shard_count);
        self.saved_value_bytes += other.saved_value_bytes;
        self.operations.merge_part(other.operations);
        self.owners.merge_part(other.owners);
        self.timeline.merge_part(other.timeline);
        self.evidence.merge_part(other.evidence);
        self.burst.merge_part(other.burst);
        self.predicted_unwritable_share =
            self.predicted_unwritable_share.max(other.predicted_unwritable_share);
        self.outage.merge_part(other.outage);
        if let Some(counts) = other.tasks {
            let tasks = self.tasks.get_or_insert_default();
            tasks.accepted += counts.accepted;
            tasks.recounted += counts.recounted;
            tasks.unread_shards += counts.unread_shards;
        }
        self.nodes.merge_part(other.nodes);
        self.clients.merge_part(other.clients);
        self.error_examples.merge_part(other.error_examples);
        self.violation_count += other.violation_count.saturating_sub(other.violations.len());
        self.add_violations(other.violations);
    }
}

impl Merge for Distribution {
    fn merge_part(&mut self, other: Self) {
        self.counts.merge_part(other.counts);
        self.histogram.merge_part(other.histogram);
        self.max_us = self.max_us.max(other.max_us);
        self.update_percentiles();
    }
}

impl Merge for ResourceUsage {
    fn merge_part(&mut self, other: Self) {
        self.cpu_seconds += other.cpu_seconds;
        self.peak_memory_bytes += other.peak_memory_bytes;
        self.disk_read_bytes += other.disk_read_bytes;
        self.disk_written_bytes += other.disk_written_bytes;
        self.network_sent_bytes += other.network_sent_bytes;
        self.background.merge_part(other.background);
    }
}

impl<K: Ord, V: Merge + Default> Merge for BTreeMap<K, V> {
    fn merge_part(&mut self, other: Self) {
        for (key, value) in other {
            self.entry(key).or_default().merge_part(value);
        }
    }
}

impl Merge for u64 {
    fn merge_part(&mut self, other: Self) {
        *self += other;
    }
}

impl Merge for Vec<String> {
    fn merge_part(&mut self, other: Self) {
        self.extend(other);
        self.dedup();
        self.truncate(MAX_ERROR_EXAMPLES);
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let headings =
            ["ok", "absent", "refused", "forked", "answers/s", "p50 ms", "p99 ms", "p99.9 ms", "max ms"];
        writeln!(formatter, "{:22}{}", "", headings.map(|heading| format!("{heading:>10}")).concat())?;
        let slowest_owner = self.owners.iter().max_by_key(|(_, distribution)| distribution.p99_us);
        let rows = (self.operations.iter().map(|(name, row)| (name.clone(), row)))
            .chain(slowest_owner.map(|(owner, row)| (format!("slowest owner ({owner})"), row)))
            .chain(self.burst.iter().chain(&self.outage).map(|(name, row)| (name.clone(), row)))
            .chain(self.evidence.iter().map(|(stage, row)| (format!("evidence {stage}"), row)));
        for (name, row) in rows {
            let counts = [Status::Ok, Status::Absent, Status::Refused, Status::Forked]
                .map(|status| row.get_count(status));
            let rate = (counts[0] + counts[1]) as f64 / self.duration_seconds;
            let counts = counts.map(|count| format!("{count:10}")).concat();
            let latencies = [row.p50_us, row.p99_us, row.p999_us, row.max_us]
                .map(|us| format!("{:10.1}", us as f64 / 1e3));
            writeln!(formatter, "{name:22}{counts}{rate:10.0}{}", latencies.concat())?;
        }
        let saved_rate = self.saved_value_bytes as f64 / 1e6 / self.duration_seconds;
        writeln!(
            formatter,
            "{:.1} s, {} shards, {saved_rate:.1} MB/s of values saved",
            self.duration_seconds, self.shard_count
        )?;
        for (name, usage) in [("nodes", &self.nodes), ("clients", &self.clients)] {
            let [memory, disk, network] =
                [usage.peak_memory_bytes, usage.disk_written_bytes, usage.network_sent_bytes]
                    .map(|bytes| bytes / 1_000_000);
            writeln!(
                formatter,
                "{name}: {:.1} CPU s, {memory} MB peak memory, {disk} MB written, {network} MB sent",
                usage.cpu_seconds
            )?;
        }
        let counts = self.nodes.background.iter().map(|(name, count)| format!("{count} {name}"));
        writeln!(formatter, "background: {}", Vec::from_iter(counts).join(", "))?;
        if let Some(TaskCounts { accepted, recounted, unread_shards }) = self.tasks {
            writeln!(
                formatter,
                "tasks: {accepted} accepted, {recounted} recounted, {unread_shards} shards unread"
            )?;
        }
        for (name, errors) in &self.error_examples {
            errors.iter().try_for_each(|error| writeln!(formatter, "{name} error: {error}"))?;
        }
        write!(formatter, "violations: {}", self.violation_count)
    }
}

/// An operation without an answer is a miss: its latency counts as at least `timeout_us`.
pub fn compute_latency(entry: &HistoryLine, timeout_us: u64) -> u64 {
    let latency_us = entry.finished_us.saturating_sub(entry.trace.at_us);
    if entry.outcome.status.is_answered() { latency_us } else { latency_us.max(timeout_us) }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::trace::{Outcome, TraceLine};

    fn create_delete(latency_us: u64, status: Status) -> HistoryLine {
        let trace = TraceLine {
            at_us: 100,
            client: 0,
            lab: 3,
            action: Action::Delete { namespace: "raw".into(), key: "k".into() },
        };
        let finished_us = 100 + latency_us;
        HistoryLine {
            trace,
            started_us: finished_us,
            finished_us,
            outcome: Outcome { status, ..Outcome::default() },
        }
    }

    #[test]
    fn the_slowest_operations_are_a_bounded_even_sample_of_one_percent() {
        let history = Vec::from_iter((1..=30_000).map(|latency_us| create_delete(latency_us, Status::Ok)));
        let samples = crate::slowest::sample_slowest_operations(&history, 0);
        assert!(samples.iter().map(|entry| compute_latency(entry, 0)).eq((29_701..=30_000).rev().step_by(3)));
    }

    #[test]
    fn outage_rows_separate_forks_and_barriers_from_other_operations_with_a_quorum() {
        let history = [(Status::Ok, false), (Status::Ok, true), (Status::Forked, true)].map(
            |(status, needs_barrier)| {
                let mut entry = create_delete(1, status);
                (entry.outcome.has_quorum, entry.outcome.needs_barrier) = (Some(true), Some(needs_barrier));
                entry
            },
        );
        let rows = Report::from_history(&history, 0, 5_000_000).outage;
        let rows = rows.iter().map(|(name, row)| (name.as_str(), row.get_count(Status::Ok), row.max_us));
        assert!(rows.eq([
            ("delete after fork", 0, 1),
            ("delete with barrier", 1, 1),
            ("delete with quorum", 2, 1)
        ]));
    }

    #[test]
    fn latency_counts_from_the_scheduled_start_and_a_refusal_is_a_miss() {
        let mut history = Vec::from_iter((1..=998).map(|index| create_delete(index * 100, Status::Ok)));
        history.extend([create_delete(1, Status::Refused), create_delete(1, Status::Refused)]);
        let whole = Report::from_history(&history, 0, 5_000_000);
        let deletes = &whole.operations["delete"];
        assert!((50_000..50_800).contains(&deletes.p50_us) && (99_000..100_600).contains(&deletes.p99_us));
        assert_eq!((deletes.p999_us, deletes.get_count(Status::Refused)), (5_000_000, 2));

        let mut merged = Report::from_history(&history[..300], 0, 5_000_000);
        let encoded = serde_json::to_string(&Report::from_history(&history[300..], 0, 5_000_000)).unwrap();
        merged.merge_part(serde_json::from_str(&encoded).unwrap());
        assert_eq!(
            (merged.operations, merged.owners, merged.timeline),
            (whole.operations, whole.owners, whole.timeline)
        );
    }
}
