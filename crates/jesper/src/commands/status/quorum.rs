//! Finds the shards without a quorum. Three replicas form one only with the running writer: any other process of the
//! owner needs four promises.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use futures::future::join_all;
use jesper_client::{Consistency, ReadOptions, RecordClient};
use jesper_types::status::{NodeStatus, ShardRole, ShardStatus};
use jesper_types::{Member, NodeId, QUORUM_SIZE, Shard, ShardId};

use super::shard_reports::{Capability, list_unreachable_nodes};
use super::survey::{NodeQueries, Survey};

/// Returns the shards that need their last writer, which is down, has lost its term or reaches fewer than three
/// copies, with that writer if it is known.
pub async fn list_missing_writers(
    queries: &mut NodeQueries<'_>,
    client: &RecordClient,
    survey: &Survey,
) -> Result<BTreeMap<ShardId, Option<Member>>> {
    let isolated_nodes = survey.shard_reports.list_isolated_nodes().map(|(node, _)| *node).collect();
    let shards = survey.shards.iter().filter(|shard| {
        let copy_count = survey.count_copies(shard);
        copy_count + 1 == QUORUM_SIZE
            || copy_count >= QUORUM_SIZE && is_partitioned(survey, shard, &isolated_nodes)
    });
    let writers =
        join_all(shards.map(async |shard| (shard, find_last_writer(client, survey, shard).await))).await;
    let mut nodes = BTreeSet::from_iter(writers.iter().filter_map(|(_, writer)| Some(writer.as_ref()?.node)));
    nodes.retain(|node| !survey.nodes.contains_key(node) && !survey.membership.is_retired(node));
    let statuses = queries.query_nodes(nodes).await?;
    let is_up = |shard: &Shard, writer: Member| {
        let result = survey.nodes.get(&writer.node).or(statuses.get(&writer.node));
        let is_writing = |report: &ShardStatus| report.id == shard.id && report.role == ShardRole::Writer;
        let has_term = |status: &NodeStatus| {
            let mut reports = survey.list_member_reports(shard).filter(|(member, _)| *member == writer);
            reports.any(|(_, report)| is_writing(report)) || status.shards.iter().any(is_writing)
        };
        matches!(result, Some(Ok(status)) if status.member == writer
            && has_term(status)
            && count_reachable_copies(survey, shard, list_unreachable_nodes(status)) + 1 >= QUORUM_SIZE)
    };
    let missing =
        writers.into_iter().filter(|(shard, writer)| !writer.is_some_and(|writer| is_up(shard, writer)));
    Ok(missing.map(|(shard, writer)| (shard.id, writer)).collect())
}

/// Returns the full replicas of `shard`, if they and the missing ones together leave too few for a write. Three full
/// replicas stop the writes alone, which `disk_full` reports.
pub fn list_blocking_full_replicas(survey: &Survey, shard: &Shard) -> Vec<NodeId> {
    let is_full = |node: &NodeId| survey.shard_reports.is_full(node, &shard.descriptor.owner);
    let holders = survey.list_usable_replicas(shard, Capability::Store);
    let (full_replicas, others): (Vec<_>, Vec<_>) = holders.into_iter().partition(is_full);
    let is_blocked = others.len() + 1 < QUORUM_SIZE && full_replicas.len() + 1 < QUORUM_SIZE;
    if is_blocked { full_replicas } else { Vec::new() }
}

/// Returns whether nodes of the owner are up, but none reaches four copies.
fn is_partitioned(survey: &Survey, shard: &Shard, isolated_nodes: &BTreeSet<NodeId>) -> bool {
    let owner = shard.descriptor.owner;
    let count_copies = |node: NodeId| {
        let mut unreachable_nodes =
            Vec::from_iter(list_unreachable_nodes(survey.nodes.get(&node)?.as_ref().ok()?));
        // Only the writer probes the replicas, so other labs' reports decide for the owner's other nodes.
        if !survey.shard_reports.is_writer(shard, &node) {
            unreachable_nodes.extend(isolated_nodes);
        }
        let is_isolated = unreachable_nodes.contains(&node);
        Some(if is_isolated { 0 } else { count_reachable_copies(survey, shard, unreachable_nodes) })
    };
    let mut copy_counts =
        survey.membership.list_lab_nodes(&owner).into_iter().filter_map(count_copies).peekable();
    // A survey of one lab lacks most nodes of other owners.
    survey.lab.is_none_or(|lab| lab == owner)
        && copy_counts.peek().is_some()
        && copy_counts.all(|count| count < QUORUM_SIZE)
}

fn count_reachable_copies(
    survey: &Survey,
    shard: &Shard,
    unreachable_nodes: impl IntoIterator<Item = NodeId>,
) -> usize {
    let mut holders = survey.list_usable_replicas(shard, Capability::Store);
    for node in unreachable_nodes {
        holders.remove(&node);
    }
    holders.len()
}

async fn find_last_writer(client: &RecordClient, survey: &Survey, shard: &Shard) -> Option<Member> {
    let descriptor = &shard.descriptor;
    let writers = survey
        .list_member_reports(shard)
        .filter(|(member, report)| member.node.lab == descriptor.owner && report.role == ShardRole::Writer);
    if let Some((writer, _)) = writers.max_by_key(|(_, report)| report.last_counter) {
        return Some(*writer);
    }
    // A restarted writer reports itself as a standby until its next term.
    survey.list_member_reports(shard).find_map(|(_, report)| report.certified_counter)?;
    let options =
        ReadOptions { consistency: Consistency::AllowStale, headers_only: true, include_deleted: true };
    // Without the writer, the replicas may lack the certificate of this session's watermark.
    let page = client.new_session().read_range(descriptor.owner, &descriptor.range, 1, options).await.ok()?;
    Some(page.head.head.signer)
}
