//! Linearizability of one key.
//!
//! Every answer names a version, which fixes the order of the writes, so no search is needed. The key is
//! linearizable if answers with one version agree, versions follow real time, and each version has its own write.

use std::collections::BTreeSet;

use super::{CheckOptions, Promise, Violation};
use crate::trace::Sha256;

#[derive(Clone, Copy)]
pub struct Interval {
    pub line: usize,
    pub started_us: u64,
    pub finished_us: u64,
}

/// What an operation reveals about a version. `None` is unknown.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Content {
    pub is_live: Option<bool>,
    pub sha256: Option<Sha256>,
}

/// The key had `version` at some time in `interval`. Version 0 means never written.
pub struct Observation {
    pub interval: Interval,
    pub version: u64,
    pub content: Content,
    pub is_write: bool,
}

#[derive(Default)]
pub struct Register {
    observations: Vec<Observation>,
    /// The start time and content of each write that may take effect at any later time, or never.
    refused_writes: Vec<(u64, Content)>,
    /// The observed versions in ascending order, built by `check_linearizability`.
    versions: Vec<Version>,
}

struct Version {
    number: u64,
    content: Content,
    is_saved: bool,
    line: usize,
    /// The earliest time at which this version can have been written.
    created_after_us: u64,
    /// The latest start of an operation that observed this version or a lower one.
    replaced_after_us: u64,
    /// The first operation to finish among those that observed this version or a higher one.
    first_finished: Interval,
}

impl Content {
    pub const NOT_LIVE: Self = Self { is_live: Some(false), sha256: None };

    /// Returns what both reveal together, or `None` if they contradict each other.
    fn merge(self, other: Self) -> Option<Self> {
        let combine = |left: Self, right: Self| Self {
            is_live: left.is_live.or(right.is_live),
            sha256: left.sha256.or(right.sha256),
        };
        Some(combine(self, other)).filter(|merged| *merged == combine(other, self))
    }
}

impl Register {
    pub fn add_observation(&mut self, observation: Observation) {
        // Most keys are observed once or twice, and a history can have millions of keys.
        if self.observations.len() < 2 {
            self.observations.reserve_exact(1);
        }
        self.observations.push(observation);
    }

    pub fn add_refused_write(&mut self, started_us: u64, content: Content) {
        self.refused_writes.push((started_us, content));
    }

    /// Returns the key's first violation.
    pub fn check_linearizability(&mut self, options: CheckOptions) -> Result<(), Violation> {
        let mut observations = std::mem::take(&mut self.observations);
        observations.sort_by_key(|observation| (observation.version, !observation.is_write));
        let groups = Vec::from_iter(observations.chunk_by(|left, right| left.version == right.version));
        self.versions = summarize_versions(&groups)?;
        for (index, group) in groups.iter().enumerate() {
            for &Observation { interval, version, is_write, .. } in *group {
                if let Some(later) = self.versions.get(index + usize::from(!is_write))
                    && later.first_finished.finished_us < interval.started_us
                {
                    let message = format!(
                        "got version {version}, but line {} had already finished with version {} or higher",
                        later.first_finished.line, later.number
                    );
                    return Err(Promise::P2.create_violation(interval.line, message));
                }
            }
        }
        if options.partial { Ok(()) } else { self.match_refused_writes(options) }
    }

    /// Returns whether the key can have been live, or not live, at some time in `interval`.
    pub fn allows_liveness(&self, is_live: bool, interval: Interval, options: CheckOptions) -> bool {
        let is_compatible = |content: &Content| content.is_live != Some(!is_live);
        let allows_unobserved_version = || {
            options.partial
                || self.refused_writes.iter().any(|(started_us, content)| {
                    *started_us <= interval.finished_us && is_compatible(content)
                })
        };
        let existing_count =
            self.versions.partition_point(|version| version.first_finished.finished_us < interval.started_us);
        if existing_count == 0 {
            let first_number = self.versions.first().map_or(u64::MAX, |first| first.number);
            let allows_earlier_state = if is_live {
                first_number > 1 && (!options.empty_start || allows_unobserved_version())
            } else {
                first_number > 0
            };
            if allows_earlier_state {
                return true;
            }
        }
        let candidates = self.versions.iter().enumerate().skip(existing_count.saturating_sub(1));
        candidates.take_while(|(_, version)| version.created_after_us <= interval.finished_us).any(
            |(index, version)| {
                let precedes_gap =
                    self.versions.get(index + 1).is_none_or(|next| next.number - version.number > 1);
                is_compatible(&version.content)
                    || (precedes_gap
                        && version.replaced_after_us <= interval.finished_us
                        && allows_unobserved_version())
            },
        )
    }

    /// Requires a distinct refused write, started early enough, for each version that no saved write explains.
    fn match_refused_writes(&self, options: CheckOptions) -> Result<(), Violation> {
        let mut previous_number = match self.versions.first() {
            Some(first) if !options.empty_start => first.number - u64::from(first.is_saved),
            _ => 0,
        };
        let mut unused_writes = BTreeSet::from_iter(
            self.refused_writes.iter().enumerate().map(|(index, write)| (write.0, index)),
        );
        // Taking the latest candidate, and matching known contents first, leaves the most choice for the rest.
        let mut take_write = |version: &Version, content: Content| {
            let mut candidates =
                unused_writes.range(..=(version.first_finished.finished_us, usize::MAX)).copied();
            let write = candidates.rfind(|&(_, index)| self.refused_writes[index].1.merge(content).is_some());
            write.is_some_and(|write| unused_writes.remove(&write))
        };
        let mut unexplained = Vec::from_iter(
            self.versions.iter().filter(|version| !version.is_saved && version.number > previous_number),
        );
        unexplained
            .sort_by_key(|version| (version.content.is_live.is_none(), version.content.sha256.is_none()));
        for version in unexplained {
            if !take_write(version, version.content) {
                return Err(Promise::P2.create_violation(
                    version.line,
                    format!("no write has the content of version {}", version.number),
                ));
            }
        }
        for version in &self.versions {
            if !(previous_number..version.number).skip(1).all(|_| take_write(version, Content::default())) {
                let message = format!(
                    "too few writes precede version {}: one was applied twice or forged",
                    version.number
                );
                return Err(Promise::P2.create_violation(version.line, message));
            }
            previous_number = version.number;
        }
        Ok(())
    }
}

/// Each group holds the observations of one version, writes first.
fn summarize_versions(groups: &[&[Observation]]) -> Result<Vec<Version>, Violation> {
    let mut versions = Vec::with_capacity(groups.len());
    let mut replaced_after_us = 0;
    for group in groups {
        let Observation { interval: first, version: number, is_write: is_saved, .. } = group[0];
        let created_after_us = replaced_after_us.max(if is_saved { first.started_us } else { 0 });
        let mut content = if number == 0 { Content::NOT_LIVE } else { Content::default() };
        let mut first_finished = first;
        for (index, observation) in group.iter().enumerate() {
            let interval = observation.interval;
            if observation.is_write && (index > 0 || number == 0) {
                return Err(Promise::P1.create_violation(
                    interval.line,
                    format!("a saved write reuses version {number} of line {}", first.line),
                ));
            }
            content = content.merge(observation.content).ok_or_else(|| {
                Promise::P2.create_violation(
                    interval.line,
                    format!("the content of version {number} differs from that on line {}", first.line),
                )
            })?;
            replaced_after_us = replaced_after_us.max(interval.started_us);
            first_finished = std::cmp::min_by_key(first_finished, interval, |interval| interval.finished_us);
        }
        versions.push(Version {
            number,
            content,
            is_saved,
            line: first.line,
            created_after_us,
            replaced_after_us,
            first_finished,
        });
    }
    for index in (1..versions.len()).rev() {
        if versions[index].first_finished.finished_us < versions[index - 1].first_finished.finished_us {
            versions[index - 1].first_finished = versions[index].first_finished;
        }
    }
    Ok(versions)
}
