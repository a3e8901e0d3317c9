//! Checks a history against the five promises. It uses only the history, and no code of the system under test.

mod clock;
mod register;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, HashMap};
use std::hash::BuildHasher;

use serde::{Deserialize, Serialize};

pub use self::clock::ClockOffset;
use self::register::{Content, Interval, Observation, Register};
use crate::trace::{Action, HistoryLine, Put, Range, Status};

const MIN_STORAGE_RECEIPTS: usize = 3;
pub const MAX_EVIDENCE_DELAY_US: u64 = 30_000_000;

/// What the checker may assume about operations outside the history.
#[derive(Clone, Copy, Debug, Default, clap::Args)]
pub struct CheckOptions {
    /// No key existed before the history, so every value that was read must come from it
    #[arg(long)]
    pub empty_start: bool,
    /// Clients outside the history wrote to the same keys at the same time
    #[arg(long, conflicts_with = "empty_start")]
    pub partial: bool,
    /// The largest difference between the clocks of the machines that recorded the history
    #[arg(long, default_value_t = 0)]
    pub clock_skew_us: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Promise {
    /// A saved write has three storage receipts and is never lost.
    P1,
    /// Reads are authentic and fresh: each key is linearizable.
    P2,
    /// Ranges are complete.
    P3,
    /// Each task is counted once.
    P4,
    /// Forks, and only forks, produce evidence within 30 seconds.
    P5,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Violation {
    pub promise: Promise,
    /// The history line, counted from 1.
    pub line: Option<usize>,
    pub message: String,
}

/// Keys are independent, so each thread checks the keys of one hash partition, and all ranges against those keys.
pub fn check_history(history: &[HistoryLine], options: CheckOptions) -> Vec<Violation> {
    let partition_count = std::thread::available_parallelism().map_or(1, usize::from);
    let mut groups = vec![Vec::new(); partition_count];
    for (entry, line) in history.iter().zip(1..) {
        match &entry.trace.action {
            Action::Put(Put { key, .. })
            | Action::Delete { key, .. }
            | Action::Get { key, .. }
            | Action::History { key, .. } => {
                groups[compute_partition(key, partition_count)].push((entry, line))
            }
            Action::Range(_) => groups.iter_mut().for_each(|group| group.push((entry, line))),
            _ => {}
        }
    }
    std::thread::scope(|scope| {
        let threads = Vec::from_iter(groups.iter().enumerate().map(|(index, group)| {
            let is_in_partition = move |key: &str| compute_partition(key, partition_count) == index;
            scope.spawn(move || check_records(group, &is_in_partition, options))
        }));
        let mut violations = Vec::from_iter(check_tasks(history).chain(check_forks(history, options)));
        violations.extend(
            threads.into_iter().flat_map(|thread| thread.join().expect("the checker does not panic")),
        );
        violations.sort_by_key(|violation| (violation.line, violation.promise as u8));
        // Several partitions can reject one range.
        violations.dedup_by(|second, first| {
            second.line == first.line && [first.promise, second.promise] == [Promise::P3; 2]
        });
        violations
    })
}

fn compute_partition(key: &str, partition_count: usize) -> usize {
    foldhash::quality::FixedState::default().hash_one(key) as usize % partition_count
}

/// `entries` holds all ranges, and all other operations on the keys of one partition, with their line numbers.
fn check_records(
    entries: &[(&HistoryLine, usize)],
    is_in_partition: &dyn Fn(&str) -> bool,
    options: CheckOptions,
) -> Vec<Violation> {
    let mut checker =
        Checker { options, is_in_partition, registers: BTreeMap::new(), violations: Vec::new() };
    let intervals = entries.iter().map(|&(entry, line)| {
        let finished_us = entry.finished_us.saturating_add(options.clock_skew_us);
        (entry, Interval { line, started_us: entry.started_us, finished_us })
    });
    for (entry, interval) in intervals.clone() {
        checker.add_observations(entry, interval);
    }
    for register in checker.registers.values_mut() {
        checker.violations.extend(register.check_linearizability(options).err());
    }
    for (entry, interval) in intervals {
        if let (Action::Range(range), true) = (&entry.trace.action, entry.outcome.status.is_answered()) {
            let result =
                checker.check_range(range, entry.outcome.keys.as_deref().unwrap_or_default(), interval);
            checker.violations.extend(result.err());
        }
    }
    checker.violations
}

impl Promise {
    fn create_violation(self, line: usize, message: impl Into<String>) -> Violation {
        Violation { promise: self, line: Some(line), message: message.into() }
    }
}

struct Checker<'a> {
    options: CheckOptions,
    is_in_partition: &'a dyn Fn(&str) -> bool,
    /// By owner, namespace and key.
    registers: BTreeMap<(usize, &'a str, &'a str), Register>,
    violations: Vec<Violation>,
}

impl<'a> Checker<'a> {
    fn add_observations(&mut self, entry: &'a HistoryLine, interval: Interval) {
        let (outcome, owner) = (&entry.outcome, entry.trace.get_owner());
        let is_absent = outcome.status == Status::Absent;
        let value = Content { is_live: Some(true), sha256: outcome.sha256 };
        let (namespace, key, content) = match &entry.trace.action {
            Action::Put(Put { namespace, key, .. }) => (namespace, key, value),
            Action::Delete { namespace, key } => (namespace, key, Content::NOT_LIVE),
            Action::Get { namespace, key, .. } => {
                (namespace, key, if is_absent { Content::NOT_LIVE } else { value })
            }
            Action::History { namespace, key, .. } => (namespace, key, Content::default()),
            Action::Range(range) => {
                let listed = outcome.keys.iter().flatten().zip(outcome.versions.iter().flatten());
                for (key, &version) in listed.filter(|(key, _)| (self.is_in_partition)(key)) {
                    let observation = Observation { interval, version, content: value, is_write: false };
                    self.registers
                        .entry((owner, &range.namespace, key))
                        .or_default()
                        .add_observation(observation);
                }
                return;
            }
            _ => return,
        };
        let register = self.registers.entry((owner, namespace, key)).or_default();
        if !outcome.status.is_answered() {
            if entry.trace.is_update() {
                register.add_refused_write(interval.started_us, content);
            }
            return;
        }
        let mut report = |promise: Promise, message| {
            self.violations.push(promise.create_violation(interval.line, message))
        };
        let Some(version) = outcome.version.or(is_absent.then_some(0)) else {
            if content != Content::default() {
                report(Promise::P2, "the answer has no version");
            }
            return;
        };
        if outcome.receipt_count.is_some_and(|count| count < MIN_STORAGE_RECEIPTS) {
            report(Promise::P1, "the write was reported as saved with fewer than 3 storage receipts");
        }
        if outcome.versions.as_ref().is_some_and(|versions| versions.iter().copied().ne((1..=version).rev()))
        {
            report(Promise::P2, "the key's history does not list each version once");
        }
        register.add_observation(Observation {
            interval,
            version,
            content,
            is_write: entry.trace.is_update() && !is_absent,
        });
    }

    fn check_range(&self, range: &'a Range, keys: &[String], interval: Interval) -> Result<(), Violation> {
        let fail = |message: String| Err(Promise::P3.create_violation(interval.line, message));
        let is_in_bounds =
            |key: &str| key >= range.start.as_str() && range.end.as_deref().is_none_or(|end| key < end);
        let limit = range.limit.unwrap_or(usize::MAX);
        if keys.len() > limit
            || !keys.is_sorted_by(|left, right| left < right)
            || !keys.iter().all(|key| is_in_bounds(key))
        {
            return fail("the keys are unsorted, repeated, out of bounds or more than `limit`".into());
        }
        for (&(owner, namespace, key), register) in
            self.registers.range((range.owner, &*range.namespace, &*range.start)..)
        {
            let is_past_limit = keys.len() == limit && keys.last().is_none_or(|last| key > last.as_str());
            if owner != range.owner || namespace != range.namespace || !is_in_bounds(key) || is_past_limit {
                break;
            }
            let is_listed = keys.binary_search_by(|listed| listed.as_str().cmp(key)).is_ok();
            if !register.allows_liveness(is_listed, interval, self.options) {
                let (verb, state) = if is_listed { ("lists", "absent") } else { ("omits", "live") };
                return fail(format!(
                    "the range {verb} key {key:?}, which was {state} during the whole read"
                ));
            }
        }
        let is_unknown = |key: &&String| {
            (self.is_in_partition)(key) && !self.registers.contains_key(&(range.owner, &range.namespace, key))
        };
        if self.options.empty_start
            && let Some(key) = keys.iter().find(is_unknown)
        {
            return fail(format!("the range lists key {key:?}, which was never written"));
        }
        Ok(())
    }
}

/// Every accepted attempt of a task must get the same stored work receipt, which is never overwritten.
fn check_tasks(history: &[HistoryLine]) -> impl Iterator<Item = Violation> {
    let mut first_receipts = HashMap::new();
    history.iter().zip(1..).filter_map(move |(HistoryLine { trace, outcome, .. }, line)| {
        let (Action::Task { task, .. }, Status::Ok) = (&trace.action, outcome.status) else { return None };
        let receipt = (outcome.sha256, outcome.credited_worker, outcome.version);
        let &mut (first_receipt, first_line) =
            first_receipts.entry((trace.lab, task)).or_insert((receipt, line));
        (receipt != first_receipt).then(|| {
            Promise::P4.create_violation(
                line,
                format!("task {task:?} got another work receipt on line {first_line}"),
            )
        })
    })
}

fn check_forks(history: &[HistoryLine], options: CheckOptions) -> impl Iterator<Item = Violation> {
    let equivocations =
        Vec::from_iter(history.iter().filter(|entry| matches!(entry.trace.action, Action::Equivocate(_))));
    history.iter().zip(1..).filter_map(move |(entry, line)| {
        let deadline_us = entry.finished_us.saturating_add(MAX_EVIDENCE_DELAY_US);
        if let Some(times) = &entry.outcome.evidence
            && [times.first_node_us, times.all_labs_us]
                .iter()
                .any(|time| time.is_none_or(|time| time > deadline_us))
        {
            return Some(
                Promise::P5.create_violation(
                    line,
                    "evidence of the fork did not reach every running lab within 30 s",
                ),
            );
        }
        let owner = entry.trace.get_owner();
        let finished_us = entry.finished_us.saturating_add(options.clock_skew_us);
        let is_cause = |fork: &&HistoryLine| fork.trace.lab == owner && fork.started_us <= finished_us;
        (entry.outcome.status == Status::Forked && !options.partial && !equivocations.iter().any(is_cause))
            .then(|| {
                Promise::P5.create_violation(
                    line,
                    format!("lab {owner} is reported as forked, but did not equivocate"),
                )
            })
    })
}
