//! `jesper status`: the pool's health, with a next step for each problem.

mod lag;
mod node_reports;
mod peer_reports;
mod problems;
mod quorum;
mod survey;

use std::collections::BTreeMap;
use std::fmt;

use anyhow::Result;
use serde::Serialize;

use self::problems::{Problem, Severity, list_problems};
use self::survey::{Quota, Survey};
use crate::context::{Context, block_on};
use crate::output::{escape_control_characters, format_bytes};

/// The text output shows this many problems of each kind. The JSON output shows all.
const MAX_PRINTED_PROBLEMS_PER_KIND: usize = 10;
/// Bounds the output that a lying node causes.
const MAX_VERSION_LENGTH: usize = 64;

#[derive(clap::Args)]
pub struct Arguments {
    /// Check only this lab's nodes, their copies and its shards [default: the whole pool]
    #[arg(long, value_name = "LAB")]
    lab: Option<String>,
}

pub fn run(arguments: Arguments, context: &Context) -> Result<()> {
    let survey = block_on(Survey::collect(context, arguments.lab.as_deref()))?;
    let report = Report::new(&survey);
    context.print_result(&report, &report)
}

#[derive(Serialize)]
struct Report<'a> {
    health: &'static str,
    node_count: usize,
    reachable_node_count: usize,
    nodes: Vec<NodeVersion>,
    shard_count: usize,
    /// The number of shards by the number of replicas that report a current copy.
    copy_counts: BTreeMap<usize, usize>,
    /// The copies that are being made for repair, drains and moves.
    learner_count: usize,
    transferred_bytes: u64,
    passed_audit_count: u64,
    failed_audit_count: u64,
    quota: &'a Quota,
    evidence_count: usize,
    problems: Vec<Problem>,
}

#[derive(Serialize)]
struct NodeVersion {
    node: String,
    /// `None` if the node is not reachable.
    version: Option<String>,
}

impl<'a> Report<'a> {
    fn new(survey: &'a Survey) -> Self {
        let problems = list_problems(survey);
        let mut copy_counts = BTreeMap::new();
        for shard in &survey.shards {
            *copy_counts.entry(survey.count_copies(shard)).or_default() += 1;
        }
        Self {
            health: match problems.iter().map(|problem| problem.severity).max() {
                Some(Severity::Critical) => "critical",
                Some(Severity::Warning) => "degraded",
                Some(Severity::Notice) | None => "healthy",
            },
            node_count: survey.nodes.len(),
            reachable_node_count: survey.nodes.values().flatten().count(),
            nodes: survey
                .nodes
                .iter()
                .map(|(node, result)| NodeVersion {
                    node: survey.membership.get_node_name(node),
                    version: result
                        .as_ref()
                        .ok()
                        .map(|status| status.version.chars().take(MAX_VERSION_LENGTH).collect()),
                })
                .collect(),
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

    /// Counts the nodes of the most common version, and names those of every other one.
    fn format_versions(&self) -> String {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for NodeVersion { node, version } in &self.nodes {
            version.iter().for_each(|version| groups.entry(version).or_default().push(node.as_str()));
        }
        let mut groups = Vec::from_iter(groups);
        groups.sort_by_key(|(_, nodes)| std::cmp::Reverse(nodes.len()));
        let texts = groups.iter().enumerate().map(|(index, (version, nodes))| match index {
            0 => format!("{version} on {} nodes", nodes.len()),
            _ => format!("{version} on {}", nodes.join(", ")),
        });
        escape_control_characters(&Vec::from_iter(texts).join("; ")).into()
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
        writeln!(formatter, "Versions  {}", self.format_versions())?;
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
