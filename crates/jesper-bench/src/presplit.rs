//! Splits the owners' key spaces before the load, so that a short run has the shard count of a mature pool.

use std::time::{Duration, Instant};
use std::{cmp::Reverse, collections::BTreeMap};

use anyhow::{Result, ensure};
use futures::future::{join_all, try_join_all};
use jesper_client::RecordClient;
use jesper_types::{Key, KeyRange, LabId};

use crate::pool::Pool;
use crate::workload::Workload;

const SPLIT_TIMEOUT: Duration = Duration::from_secs(300);
const STABLE_DURATION: Duration = Duration::from_secs(1);
/// Longer than any pause between the seals of one division.
const DIVISION_INTERVAL: Duration = Duration::from_millis(1500);
const POLL_INTERVAL: Duration = Duration::from_millis(300);

/// Gives this part's owners equal shares of `shard_count` shards, and waits until each is on its slot's replicas.
pub async fn split_key_spaces(pool: &Pool, workload: &Workload, shard_count: u64) -> Result<()> {
    let keys = list_boundary_keys(workload, shard_count)?;
    try_join_all(workload.list_split_owners().map(async |owner| {
        let client = pool.get_client(owner)?.records();
        let split_and_move = async {
            split_at_keys(pool.get_observer(), client, &keys[1..]).await;
            let wait_for_shard = |index| wait_for_placement(pool.get_observer(), client.lab(), &keys, index);
            join_all((0..keys.len()).map(wait_for_shard)).await;
        };
        let is_finished = tokio::time::timeout(SPLIT_TIMEOUT, split_and_move).await.is_ok();
        ensure!(is_finished, "the shards of lab {owner} did not split and move within {SPLIT_TIMEOUT:?}");
        Ok(())
    }))
    .await?;
    Ok(())
}

/// Divides the largest replica groups of this part's owners until each has an equal share of `group_count`, or one per shard.
pub async fn divide_groups(
    pool: &Pool,
    workload: &Workload,
    group_count: u64,
    shard_count: u64,
) -> Result<()> {
    let shards_per_owner = list_boundary_keys(workload, shard_count)?.len() as u64;
    let expected_count = (group_count * shards_per_owner).div_ceil(shard_count) as usize;
    try_join_all(workload.list_split_owners().map(async |owner| {
        let client = pool.get_client(owner)?.records();
        let mut previous_ids = Vec::new();
        loop {
            let shards =
                pool.get_observer().list_shards(client.lab(), &KeyRange::full()).await.unwrap_or_default();
            let ids = Vec::from_iter(shards.iter().map(|shard| shard.id));
            // A division that is in progress would otherwise be requested again.
            if !ids.is_empty() && std::mem::replace(&mut previous_ids, ids.clone()) == ids {
                let mut groups = BTreeMap::<_, Vec<_>>::new();
                shards
                    .iter()
                    .for_each(|shard| groups.entry(shard.descriptor.slot.id).or_default().push(shard));
                let missing_count = expected_count.min(shards.len()).saturating_sub(groups.len());
                if missing_count == 0 {
                    return anyhow::Ok(());
                }
                let mut groups = Vec::from_iter(groups.into_values());
                groups.sort_by_key(|group| Reverse(group.len()));
                // The next round repeats a failed request.
                join_all(groups.iter().take(missing_count).map(|group| client.divide_group(group[0]))).await;
            }
            tokio::time::sleep(DIVISION_INTERVAL).await;
        }
    }))
    .await?;
    Ok(())
}

/// Waits until no shard of the lab with index `owner` has been sealed for [`STABLE_DURATION`], as by a group change.
pub async fn wait_for_stable_shards(
    pool: &Pool,
    owner: usize,
    workload: &Workload,
    shard_count: u64,
) -> Result<()> {
    let (keys, lab) = (list_boundary_keys(workload, shard_count)?, pool.get_client(owner)?.records().lab());
    let (started_at, mut previous_ids) = (Instant::now(), Vec::new());
    loop {
        let locations =
            try_join_all(keys.iter().map(|key| pool.get_observer().locate(lab, key.as_bytes()))).await?;
        let ids = Vec::from_iter(locations.iter().map(|location| location.shard.id));
        if ids == previous_ids {
            return Ok(());
        }
        ensure!(
            started_at.elapsed() < SPLIT_TIMEOUT,
            "the shards of lab {owner} still change after {SPLIT_TIMEOUT:?}"
        );
        previous_ids = ids;
        tokio::time::sleep(STABLE_DURATION).await;
    }
}

fn list_boundary_keys(workload: &Workload, shard_count: u64) -> Result<Vec<Key>> {
    workload.list_shard_boundaries(shard_count).map(|name| Ok(Key::new(&workload.namespace, name)?)).collect()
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

/// Waits for the shard of `keys[index]`. A shard that also holds a neighbouring key is an ancestor from a stale
/// route. A shard that keeps its parent's slot needs no move.
async fn wait_for_placement(observer: &RecordClient, owner: LabId, keys: &[Key], index: usize) {
    let membership = observer.get_membership();
    loop {
        if let Ok(location) = observer.locate(owner, keys[index].as_bytes()).await
            && let descriptor = &location.shard.descriptor
            && keys.iter().filter(|key| descriptor.range.contains(key.as_bytes())).count() == 1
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
