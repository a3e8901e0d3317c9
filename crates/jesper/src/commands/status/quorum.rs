//! Finds the shards without a quorum. Three replicas form one only with the signer of the last head: any other node of
//! the owner needs four promises.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use futures::future::join_all;
use jesper_client::{Consistency, ReadOptions, RecordClient};
use jesper_types::status::ShardRole;
use jesper_types::{Member, QUORUM_SIZE, Shard, ShardId};

use super::peer_reports::list_isolated_nodes;
use super::survey::{Survey, query_nodes};
use crate::context::Context;

/// Returns the shards with three copies whose last writer is not up, with that writer if it is known.
pub async fn list_missing_writers(
    context: &Context,
    client: &RecordClient,
    survey: &Survey,
) -> Result<BTreeMap<ShardId, Option<Member>>> {
    let shards = survey.shards.iter().filter(|shard| survey.count_copies(shard) + 1 == QUORUM_SIZE);
    let writers =
        join_all(shards.map(async |shard| (shard.id, find_last_writer(client, survey, shard).await))).await;
    let mut nodes = BTreeSet::from_iter(writers.iter().filter_map(|(_, writer)| Some(writer.as_ref()?.node)));
    nodes.retain(|node| !survey.nodes.contains_key(node) && !survey.membership.is_retired(node));
    let statuses = query_nodes(context, &survey.membership, nodes).await?;
    let isolated_nodes = list_isolated_nodes(survey);
    let is_up = |writer: Member| {
        let result = survey.nodes.get(&writer.node).or(statuses.get(&writer.node));
        matches!(result, Some(Ok(status)) if status.member == writer)
            && !isolated_nodes.contains_key(&writer.node)
    };
    Ok(writers.into_iter().filter(|(_, writer)| !writer.is_some_and(is_up)).collect())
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
