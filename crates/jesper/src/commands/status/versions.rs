//! The nodes' versions and levels, and the pool's active level.

use std::collections::BTreeMap;
use std::fmt;

use jesper_types::Level;
use jesper_types::status::NodeStatus;
use serde::Serialize;

use super::survey::Survey;
use crate::output::escape_control_characters;

/// Bounds the output that a lying node causes.
const MAX_VERSION_LENGTH: usize = 64;

#[derive(Serialize)]
pub struct Versions {
    active_level: Level,
    nodes: Vec<NodeVersion>,
}

/// `version` and `level` are `None` if the node is not reachable.
#[derive(Serialize)]
struct NodeVersion {
    node: String,
    version: Option<String>,
    level: Option<Level>,
}

pub fn get_version(status: &NodeStatus) -> String {
    status.version.chars().take(MAX_VERSION_LENGTH).collect()
}

impl Versions {
    pub fn new(survey: &Survey) -> Self {
        let nodes = survey.nodes.iter().map(|(node, result)| NodeVersion {
            node: survey.membership.get_node_name(node),
            version: result.as_ref().ok().map(get_version),
            level: result.as_ref().ok().map(|status| status.level),
        });
        Self { active_level: survey.membership.get_active_level(), nodes: nodes.collect() }
    }

    /// Counts the nodes of the most common version. For every other one it names the labs, and the nodes of a lab that
    /// runs several.
    fn format_versions(&self) -> String {
        let mut groups = BTreeMap::<_, BTreeMap<_, Vec<_>>>::new();
        for NodeVersion { node, version, level } in &self.nodes {
            if let Some(release) = version.as_ref().zip(*level) {
                let lab = node.split_once('.').map_or(node.as_str(), |(lab, _)| lab);
                groups.entry(release).or_default().entry(lab).or_default().push(node.as_str());
            }
        }
        let count_nodes = |labs: &BTreeMap<_, Vec<_>>| labs.values().map(Vec::len).sum::<usize>();
        let is_uniform = |lab| groups.values().filter(|labs| labs.contains_key(lab)).count() == 1;
        let mut sorted_groups = Vec::from_iter(&groups);
        sorted_groups.sort_by_key(|(_, labs)| std::cmp::Reverse(count_nodes(labs)));
        let texts = sorted_groups.into_iter().enumerate().map(|(index, ((version, level), labs))| {
            let names = labs
                .iter()
                .map(|(lab, nodes)| if is_uniform(lab) { (*lab).into() } else { nodes.join(", ") });
            let holders = match index {
                0 => format!("{} nodes", count_nodes(labs)),
                _ => Vec::from_iter(names).join(", "),
            };
            format!("{version} (level {level}) on {holders}")
        });
        escape_control_characters(&Vec::from_iter(texts).join("; ")).into()
    }
}

impl fmt::Display for Versions {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        writeln!(formatter, "Versions  {}", self.format_versions())?;
        write!(formatter, "Level     {} is active", self.active_level)?;
        if let Some(level) = self.nodes.iter().filter_map(|node| node.level).min()
            && level > self.active_level
        {
            write!(formatter, "; these nodes are ready for `jesper pool activate {level}`")?;
        }
        writeln!(formatter)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_whole_labs_and_suggests_an_activation_only_without_an_earlier_node() {
        let format_levels = |levels: [Option<Level>; 7]| {
            let names = ["ada.n1", "ada.n2", "bohr.n1", "bohr.n2", "curie.n1", "curie.n2", "curie.n3"];
            let nodes = names.into_iter().zip(levels).map(|(name, level)| NodeVersion {
                node: name.into(),
                version: level.map(|level| format!("0.{level}.0")),
                level,
            });
            Versions { active_level: 5, nodes: nodes.collect() }.to_string()
        };
        assert_eq!(
            format_levels([6, 6, 6, 5, 5, 5, 5].map(Some)),
            "Versions  0.5.0 (level 5) on 4 nodes; 0.6.0 (level 6) on ada, bohr.n1\nLevel     5 is active\n"
        );
        let levels = std::array::from_fn(|index| (index > 0).then_some(6));
        assert!(format_levels(levels).ends_with("ready for `jesper pool activate 6`\n"));
    }
}
