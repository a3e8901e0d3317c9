//! Waits for the end of a drain.

mod copies;

use std::time::Duration;

use anyhow::{Result, ensure};
use jesper_client::RecordClient;
use jesper_types::{NodeId, Shard};

pub use self::copies::{count_shards_dependent_on_lab, list_dependent_shards};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Leaves a writer time to try the other node of a full learner's lab.
const MAX_BLOCKED_POLLS: u32 = 15;

/// Returns when no shard needs `node`. Fails if a shard's new replica has no space for it.
pub async fn wait_for_drain(client: &RecordClient, node: &NodeId, name: &str) -> Result<()> {
    let (mut reported_count, mut blocked_poll_count) = (None, 0);
    loop {
        let shards = list_dependent_shards(client, node).await?;
        if reported_count.replace(shards.len()) != Some(shards.len()) {
            eprintln!("Shards left on node {name}: {}", shards.len());
            blocked_poll_count = 0;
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

/// Asks the writer of `shard`. Returns `None` also if that does not answer.
async fn find_full_learner(client: &RecordClient, shard: &Shard) -> Option<NodeId> {
    let writer = client.locate(shard.descriptor.owner, &shard.descriptor.range.start).await.ok()?.writer;
    let status = client.get_node_status(writer).await.ok()?;
    status.shards.into_iter().find(|report| report.id == shard.id)?.full_learners.pop()
}
