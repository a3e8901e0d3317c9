//! The problems that nodes report about each other. Each names its reporters, because one of them may lie.

use std::collections::BTreeMap;

use jesper_types::NodeId;
use jesper_types::status::SuspicionReason;

use super::problems::ProblemKind;
use super::survey::Survey;

const MAX_NAMED_REPORTERS: usize = 5;

/// Returns each problem with its node and a description that follows the node's name.
pub fn list_peer_problems(survey: &Survey) -> Vec<(ProblemKind, NodeId, String)> {
    let mut reports = BTreeMap::<_, BTreeMap<NodeId, String>>::new();
    for (&node, reporters) in survey.shard_reports.list_isolated_nodes() {
        if survey.nodes.get(&node).is_some_and(Result::is_ok) {
            let names =
                reporters.iter().map(|reporter| (*reporter, survey.membership.get_node_name(reporter)));
            reports.insert((ProblemKind::UnreachableNode, node), names.collect());
        }
    }
    for (&reporter, status) in survey.list_statuses() {
        let name = survey.membership.get_node_name(&reporter);
        let audits =
            status.suspicions.iter().filter(|suspicion| suspicion.reason == SuspicionReason::FailedAudit);
        let audits = audits.map(|suspicion| (ProblemKind::FailedAudit, suspicion.node, name.clone()));
        let latencies = status.slow_nodes.iter().map(|slow| {
            let latency_ms = slow.latency_us / 1000;
            let text = match slow.node == reporter {
                true => format!("its process or disk stalls for {latency_ms} ms at a time"),
                false => format!("{name} waits {latency_ms} ms for its receipts"),
            };
            (ProblemKind::SlowNode, slow.node, text)
        });
        for (kind, node, text) in audits.chain(latencies) {
            if survey.nodes.contains_key(&reporter) || survey.nodes.contains_key(&node) {
                reports.entry((kind, node)).or_default().insert(reporter, text);
            }
        }
    }
    let describe_problem = |((kind, node), texts): (_, BTreeMap<_, _>)| {
        let prefix = match kind {
            ProblemKind::SlowNode => "is slow:",
            ProblemKind::UnreachableNode => "answers this client, but is not reachable from",
            _ => "failed storage audits by",
        };
        let suffix = (texts.len() > MAX_NAMED_REPORTERS)
            .then(|| format!("and {} more", texts.len() - MAX_NAMED_REPORTERS));
        let parts = Vec::from_iter(texts.into_values().take(MAX_NAMED_REPORTERS).chain(suffix));
        (kind, node, format!("{prefix} {}", parts.join(", ")))
    };
    reports.into_iter().map(describe_problem).collect()
}
