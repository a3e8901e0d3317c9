//! What `jesper status` prints, and its page shows.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;

use super::labs::{LabSummary, summarize_labs};
use super::problems::{Problem, Severity, list_problems};
use super::survey::{Quota, Survey};
use super::versions::Versions;
use crate::output::{escape_control_characters, format_bytes};

/// Text and the page show this many problems of each kind. The JSON output shows all.
pub const MAX_PRINTED_PROBLEMS_PER_KIND: usize = 10;

#[derive(Serialize)]
pub struct Report<'a> {
    pub health: &'static str,
    pub node_count: usize,
    pub reachable_node_count: usize,
    #[serde(flatten)]
    versions: Versions,
    pub labs: Vec<LabSummary>,
    pub disk_bytes: u64,
    pub free_bytes: u64,
    pub shard_count: usize,
    /// The number of shards by the number of replicas that report a current copy.
    pub copy_counts: BTreeMap<usize, usize>,
    /// The copies that are being made for repair, drains and moves.
    pub learner_count: usize,
    pub transferred_bytes: u64,
    pub passed_audit_count: u64,
    pub failed_audit_count: u64,
    pub quota: &'a Quota,
    pub evidence_count: usize,
    pub problems: Vec<Problem>,
}

impl<'a> Report<'a> {
    pub fn new(survey: &'a Survey) -> Self {
        let problems = list_problems(survey);
        let mut copy_counts = BTreeMap::new();
        for shard in &survey.shards {
            *copy_counts.entry(survey.count_copies(shard)).or_default() += 1;
        }
        let labs = summarize_labs(survey, &problems);
        Self {
            disk_bytes: labs.iter().map(|lab| lab.disk_bytes).fold(0, u64::saturating_add),
            free_bytes: labs.iter().map(|lab| lab.free_bytes).fold(0, u64::saturating_add),
            labs,
            health: match problems.iter().map(|problem| problem.severity).max() {
                Some(Severity::Critical) => "critical",
                Some(Severity::Warning) => "degraded",
                Some(Severity::Notice) | None => "healthy",
            },
            node_count: survey.nodes.len(),
            reachable_node_count: survey.nodes.values().flatten().count(),
            versions: Versions::new(survey),
            shard_count: survey.shards.len(),
            copy_counts,
            learner_count: survey.shards.iter().map(|shard| survey.list_learners(shard).len()).sum(),
            transferred_bytes: survey.sum_counters(|counters| counters.transferred_bytes),
            passed_audit_count: survey.sum_counters(|counters| counters.passed_audits),
            failed_audit_count: survey.sum_counters(|counters| counters.failed_audits),
            quota: &survey.quota,
            evidence_count: survey.evidence.len(),
            problems,
        }
    }
}

impl fmt::Display for Report<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let copy_counts: Vec<_> = self
            .copy_counts
            .iter()
            .rev()
            .map(|(copies, shards)| format!("{shards} with {copies} copies"))
            .collect();
        let Quota { lab, tier, used_bytes, limit_bytes } = self.quota;
        writeln!(formatter, "Health    {}", self.health)?;
        writeln!(formatter, "Nodes     {} of {} reachable", self.reachable_node_count, self.node_count)?;
        write!(formatter, "{}", self.versions)?;
        writeln!(
            formatter,
            "Disks     {} used, {} free",
            format_bytes(self.disk_bytes),
            format_bytes(self.free_bytes)
        )?;
        writeln!(formatter, "Shards    {}", copy_counts.join(", "))?;
        writeln!(
            formatter,
            "Repair    {} copies in progress, {} transferred",
            self.learner_count,
            format_bytes(self.transferred_bytes)
        )?;
        writeln!(
            formatter,
            "Audits    {} passed, {} failed",
            self.passed_audit_count, self.failed_audit_count
        )?;
        write!(formatter, "Quota     {lab} uses {}", format_bytes(*used_bytes))?;
        match tier.zip(*limit_bytes) {
            Some((tier, limit_bytes)) => {
                writeln!(formatter, " of {} (tier {tier})", format_bytes(limit_bytes))?
            }
            None => writeln!(formatter, "; its tier could not be read")?,
        }
        write!(formatter, "Evidence  {}", self.evidence_count)?;
        for group in self.problems.chunk_by(|first, second| first.kind == second.kind) {
            writeln!(formatter, "\n")?;
            for problem in group.iter().take(MAX_PRINTED_PROBLEMS_PER_KIND) {
                writeln!(
                    formatter,
                    "{:?}: {}",
                    problem.severity,
                    escape_control_characters(&problem.description)
                )?;
            }
            if group.len() > MAX_PRINTED_PROBLEMS_PER_KIND {
                writeln!(
                    formatter,
                    "  ... and {} more; --json lists all",
                    group.len() - MAX_PRINTED_PROBLEMS_PER_KIND
                )?;
            }
            write!(formatter, "  Next step: {}", group[0].next_step)?;
        }
        Ok(())
    }
}
