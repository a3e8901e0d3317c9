//! Finds the replicas that lack saved writes. Reports arrive at different times and a busy replica is always a little
//! behind, so each one gets some time to reach a fixed counter.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anyhow::Result;
use jesper_types::status::ShardRole;
use jesper_types::{NodeId, ShardId};

use super::survey::{NodeQueries, RECHECK_DELAY, Survey};

const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(3);

/// Returns the replicas that do not reach their shard's certified counter within [`CATCH_UP_TIMEOUT`].
pub async fn list_lagging_replicas(
    queries: &mut NodeQueries<'_>,
    survey: &Survey,
) -> Result<BTreeSet<(NodeId, ShardId)>> {
    let mut required_counters = BTreeMap::new();
    for shard in &survey.shards {
        let required_counter = survey.shard_reports.find_saved_counter(shard);
        for (member, report) in survey.list_member_reports(shard) {
            // The branches of a stopped shard are not ordered.
            if report.role == ShardRole::Replica
                && !(report.is_catching_up || report.is_forked || report.is_divergent)
                && report.last_counter < required_counter
            {
                required_counters.insert((member.node, shard.id), required_counter);
            }
        }
    }
    let started_at = Instant::now();
    while !required_counters.is_empty() && started_at.elapsed() < CATCH_UP_TIMEOUT {
        tokio::time::sleep(RECHECK_DELAY).await;
        let nodes = required_counters.keys().map(|(node, _)| *node).collect();
        let statuses = queries.query_nodes(nodes).await?;
        // A replica no longer mentions a shard whose seal it has replayed.
        required_counters.retain(|(node, id), required_counter| {
            statuses[node].as_ref().ok().is_none_or(|status| {
                status.shards.iter().any(|report| report.id == *id && report.last_counter < *required_counter)
            })
        });
    }
    Ok(required_counters.into_keys().collect())
}
