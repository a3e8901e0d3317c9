//! Waits for the end of a drain.

mod copies;
pub mod retirement_quorum;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::stream::{FuturesUnordered, StreamExt};
use jesper_client::RecordClient;
use jesper_types::{NodeId, Shard};

pub use self::copies::{count_shards_dependent_on_lab, list_dependent_shards};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Leaves a writer time to try the other node of a full learner's lab.
const MAX_BLOCKED_POLLS: u32 = 15;
/// Without progress, the awaited labs are named at this poll, and then once per `STALL_REPORT_POLLS`.
const FIRST_STALL_REPORT_POLL: u32 = 5;
const STALL_REPORT_POLLS: u32 = 300;
const PROBE_TIMEOUT: Duration = Duration::from_secs(3);

/// Returns when no shard needs `node`. Fails if a shard's new replica has no space for it.
pub async fn wait_for_drain(client: &RecordClient, node: &NodeId, name: &str) -> Result<()> {
    let (mut reported_count, mut blocked_poll_count, mut stalled_poll_count) = (None, 0, 0);
    loop {
        let shards = list_dependent_shards(client, node).await?;
        if reported_count.replace(shards.len()) != Some(shards.len()) {
            eprintln!("Shards left on node {name}: {}", shards.len());
            (blocked_poll_count, stalled_poll_count) = (0, 0);
        }
        stalled_poll_count += 1;
        if stalled_poll_count % STALL_REPORT_POLLS == FIRST_STALL_REPORT_POLL {
            report_awaited_owners(client, node, &shards).await;
        }
        let Some(shard) = shards.first() else { return Ok(()) };
        if let Some(learner) = find_full_learner(client, shard).await {
            blocked_poll_count += 1;
            ensure!(
                blocked_poll_count < MAX_BLOCKED_POLLS,
                "node {} has no space for a shard of node {name}; the drain continues once its lab frees space, raises disk_limit_bytes or drains that node too",
                client.get_membership().get_node_name(&learner)
            );
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Returns the names of the labs that own `shards`.
pub fn join_owner_names(client: &RecordClient, shards: &[Arc<Shard>]) -> String {
    let membership = client.get_membership();
    let names =
        BTreeSet::from_iter(shards.iter().map(|shard| membership.get_lab_name(&shard.descriptor.owner)));
    Vec::from_iter(names).join(", ")
}

/// Only a node of its owner can move a shard.
async fn report_awaited_owners(client: &RecordClient, node: &NodeId, shards: &[Arc<Shard>]) {
    let (membership, client) = (client.get_membership(), client.clone().with_timeout(PROBE_TIMEOUT));
    for owner in BTreeSet::from_iter(shards.iter().map(|shard| shard.descriptor.owner)) {
        let nodes = membership.list_lab_nodes(&owner);
        let mut probes =
            FuturesUnordered::from_iter(nodes.into_iter().map(|node| client.get_node_status(node)));
        let state = match probes.by_ref().any(async |result| result.is_ok()).await {
            true if owner == node.lab => {
                "another writer needs four usable replicas and another running node of the lab; `jesper status` shows what they lack"
            }
            true => "`jesper status` shows what they lack",
            false => "none of its nodes answers, and only they can move its shards",
        };
        let shard_count = shards.iter().filter(|shard| shard.descriptor.owner == owner).count();
        eprintln!("Waiting for {shard_count} shards of lab {}: {state}", membership.get_lab_name(&owner));
    }
}

/// Asks the writer of `shard`. Returns `None` also if that does not answer.
async fn find_full_learner(client: &RecordClient, shard: &Shard) -> Option<NodeId> {
    let writer = client.locate(shard.descriptor.owner, &shard.descriptor.range.start).await.ok()?.writer;
    let status = client.get_node_status(writer).await.ok()?;
    status.shards.into_iter().find(|report| report.id == shard.id)?.full_learners.pop()
}
