//! `jesper repair`: lets the lab's key ranges continue empty after every copy of them was destroyed.

use anyhow::Result;
use futures::{StreamExt, stream};
use jesper_client::{Error, ReadOptions, RecordClient};
use jesper_types::{KeyRange, PossibleLoss, Shard};
use serde_json::json;

use super::accept_loss::accept_new_losses;
use crate::context::{Context, block_on};

/// The read of an unavailable shard takes a whole timeout.
const MAX_CONCURRENT_READS: usize = 64;

#[derive(clap::Args)]
pub struct Arguments {
    /// Accept that the records of those ranges then read as absent
    #[arg(long = "force", required = true)]
    _is_forced: bool,
}

pub fn run(_: Arguments, context: &Context) -> Result<()> {
    block_on(async {
        let client = context.connect()?.records().clone();
        let shards = client.list_shards(client.lab(), &KeyRange::full()).await?;
        let probes =
            stream::iter(shards).map(async |shard| (is_shard_unavailable(&client, &shard).await, shard));
        let (mut shard_count, mut errors) = (0, Vec::new());
        for (is_unavailable, shard) in probes.buffer_unordered(MAX_CONCURRENT_READS).collect::<Vec<_>>().await
        {
            if is_unavailable? {
                // A shard that only lacks a quorum must not keep the later ones from their repair.
                errors.extend(repair_shard(&client, &shard).await.err());
                shard_count += 1;
            }
        }
        let failed_count = errors.len();
        if let Some(error) = errors.into_iter().next() {
            return Err(
                error.context(format!("cannot repair {failed_count} of {shard_count} unavailable shard(s)"))
            );
        }
        context.print_result(
            &json!({ "unavailable_shard_count": shard_count }),
            format!(
                "Requested the repair of {shard_count} unavailable shard(s); `jesper status` shows the result"
            ),
        )
    })
}

/// The owner's node changes nothing unless the shard's copies are provably lost, and no fork stops it.
async fn repair_shard(client: &RecordClient, shard: &Shard) -> Result<()> {
    client.repair_shard(shard).await?;
    // A forced seal from a remaining copy can complete meanwhile, and its loss needs `accept-loss`.
    accept_new_losses(client, shard, PossibleLoss::leaves_range_empty).await
}

/// Needs the `read` permission: votes would not do, because new replicas vote although they lack the shard's data.
async fn is_shard_unavailable(client: &RecordClient, shard: &Shard) -> Result<bool, Error> {
    let options = ReadOptions { headers_only: true, ..ReadOptions::default() };
    // The client's watermark can hold a lost write, which no served head extends.
    match client.new_session().read_range(client.lab(), &shard.descriptor.range, 1, options).await {
        // These errors need `evidence resume` or `accept-loss`.
        Ok(_) | Err(Error::Forked(_) | Error::PossibleLoss { .. }) => Ok(false),
        Err(Error::Unavailable(_) | Error::Verification(_)) => Ok(true),
        Err(error) => Err(error),
    }
}
