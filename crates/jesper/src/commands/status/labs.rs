//! Each lab's part of a survey.

use std::collections::{BTreeMap, BTreeSet};

use jesper_types::{LabId, Level, Membership};
use serde::Serialize;

use super::problems::{Problem, ProblemKind};
use super::survey::Survey;
use super::versions::get_version;

#[derive(Default, Serialize)]
pub struct LabSummary {
    pub lab: String,
    /// The nodes that the survey asked.
    pub node_count: usize,
    pub reachable_node_count: usize,
    pub versions: BTreeSet<String>,
    pub levels: BTreeSet<Level>,
    /// What the lab's reachable nodes store, for any owner.
    pub disk_bytes: u64,
    pub free_bytes: u64,
    /// The shards that the lab owns, and the size of one copy of them.
    pub shard_count: usize,
    pub data_bytes: u64,
    pub no_quorum_shard_count: usize,
}

/// Returns a summary of each lab with a surveyed node or shard, sorted by name.
pub fn summarize_labs(survey: &Survey, problems: &[Problem]) -> Vec<LabSummary> {
    let mut labs = BTreeMap::new();
    for (node, result) in &survey.nodes {
        let summary = get_summary(&mut labs, &survey.membership, &node.lab);
        summary.node_count += 1;
        if let Ok(status) = result {
            summary.reachable_node_count += 1;
            summary.versions.insert(get_version(status));
            summary.levels.insert(status.level);
            summary.disk_bytes = summary.disk_bytes.saturating_add(status.disk_bytes);
            summary.free_bytes = summary.free_bytes.saturating_add(status.free_bytes);
        }
    }
    for shard in &survey.shards {
        let summary = get_summary(&mut labs, &survey.membership, &shard.descriptor.owner);
        summary.shard_count += 1;
        summary.data_bytes = summary.data_bytes.saturating_add(survey.get_median_size(shard));
    }
    for problem in problems.iter().filter(|problem| problem.kind == ProblemKind::NoQuorum) {
        if let Some(summary) = labs.get_mut(problem.get_lab_name()) {
            summary.no_quorum_shard_count += 1;
        }
    }
    labs.into_values().collect()
}

fn get_summary<'a>(
    labs: &'a mut BTreeMap<String, LabSummary>,
    membership: &Membership,
    lab: &LabId,
) -> &'a mut LabSummary {
    labs.entry(membership.get_lab_name(lab))
        .or_insert_with_key(|name| LabSummary { lab: name.clone(), ..LabSummary::default() })
}
