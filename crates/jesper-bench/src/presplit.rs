//! Splits the owners' key spaces before the load, so that a short run has the shard count of a mature pool.

use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::{join_all, try_join_all};
use jesper_client::RecordClient;
use jesper_types::{Key, LabId};

use crate::pool::Pool;
use crate::workload::Workload;

const SPLIT_TIMEOUT: Duration = Duration::from_secs(300);
const POLL_INTERVAL: Duration = Duration::from_millis(300);

/// Gives this part's owners equal shares of `shard_count` shards, and waits until each is on its own replicas.
pub async fn split_key_spaces(pool: &Pool, workload: &Workload, shard_count: u64) -> Result<()> {
    let keys = workload.list_shard_boundaries(shard_count).map(|name| Key::new(&workload.namespace, name));
    let keys = keys.collect::<Result<Vec<_>, _>>()?;
    let owners =
        (0..workload.get_owner_count()).skip(workload.part as usize).step_by(workload.parts as usize);
    try_join_all(owners.map(async |owner| {
        let client = pool.get_client(owner)?.records();
        let split_and_move = async {
            split_at_keys(pool.get_observer(), client, &keys[1..]).await;
            join_all(keys.iter().map(|key| wait_for_placement(pool.get_observer(), client.lab(), key))).await;
        };
        let is_finished = tokio::time::timeout(SPLIT_TIMEOUT, split_and_move).await.is_ok();
        ensure!(is_finished, "the shards of lab {owner} did not split and move within {SPLIT_TIMEOUT:?}");
        Ok(())
    }))
    .await?;
    Ok(())
}

/// Bisects, so that lineages stay short and both halves proceed concurrently. `observer` does all the reads,
/// so that `owner` needs connections to its own nodes only.
async fn split_at_keys(observer: &RecordClient, owner: &RecordClient, keys: &[Key]) {
    let (left, [key, right @ ..]) = keys.split_at(keys.len() / 2) else { return };
    loop {
        match observer.locate(owner.lab(), key.as_bytes()).await {
            Ok(location) if location.shard.descriptor.range.start == key.as_bytes() => break,
            // A split fails if the shard moves first.
            Ok(location) if owner.split_shard(&location.shard, Some(key.as_bytes())).await.is_ok() => {}
            _ => tokio::time::sleep(POLL_INTERVAL).await,
        }
    }
    join_all([left, right].map(|keys| Box::pin(split_at_keys(observer, owner, keys)))).await;
}

async fn wait_for_placement(observer: &RecordClient, owner: LabId, key: &Key) {
    let membership = observer.get_membership();
    loop {
        if let Ok(location) = observer.locate(owner, key.as_bytes()).await
            && let descriptor = &location.shard.descriptor
            && membership
                .list_replica_candidates(&owner, descriptor.slot, &|_| false)
                .iter()
                .all(|nodes| nodes.iter().any(|node| descriptor.has_replica_node(node)))
        {
            return;
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
