//! `jesper accept-loss`: signs the lab's acceptance that key ranges may have lost saved writes.

use anyhow::{Context as _, Result};
use futures::{StreamExt, TryStreamExt, stream};
use jesper_client::{Error, RecordClient};
use jesper_types::{KeyRange, PossibleLoss, Shard, ShardId};
use serde_json::json;

use crate::context::{Context, block_on};

const MAX_SHARD_READS_IN_FLIGHT: usize = 32;
const PENDING_SEAL_MESSAGE: &str =
    "a key range has no quorum, so it may still get a possible loss; repeat the command once it is available";

#[derive(clap::Args)]
pub struct Arguments {
    /// The id that a refusal or `jesper status` names [default: every possible loss of your lab]
    id: Option<ShardId>,
}

pub fn run(arguments: Arguments, context: &Context) -> Result<()> {
    block_on(async {
        let client = context.connect()?.records().clone();
        let quorum_result =
            if arguments.id.is_none() { wait_for_quorums(&client, &KeyRange::full()).await } else { Ok(()) };
        let loss_ids = match arguments.id {
            Some(id) => vec![id],
            None => list_unaccepted_ids(&client, &KeyRange::full()).await?,
        };
        match quorum_result {
            Err(error @ Error::PermissionDenied(_)) => return Err(error.into()),
            Err(error) if loss_ids.is_empty() => return Err(error).context(PENDING_SEAL_MESSAGE),
            Err(_) => eprintln!("warning: {PENDING_SEAL_MESSAGE}"),
            Ok(()) => {}
        }
        for &id in &loss_ids {
            client.accept_loss(id).await?;
        }
        let remaining_ids = list_unaccepted_ids(&client, &KeyRange::full()).await?;
        let accepted_count = loss_ids.iter().filter(|id| !remaining_ids.contains(id)).count();
        context.print_result(
            &json!({ "accepted_count": accepted_count, "unaccepted_count": remaining_ids.len() }),
            format!("Accepted {accepted_count} possible loss(es); {} remain unaccepted", remaining_ids.len()),
        )
    })
}

/// Resumes `shard` for a command with `--force`, and accepts each new possible loss for which `is_acceptable` holds.
pub(super) async fn resume_with_loss(
    client: &RecordClient,
    shard: &Shard,
    is_acceptable: fn(&PossibleLoss) -> bool,
) -> Result<()> {
    client.force_resume_shard(shard).await?;
    // The directory nodes learn the seal after the owner has replied. A quorum read follows it, even if it then fails.
    let _ = wait_for_quorums(client, &shard.descriptor.range).await;
    let lineage = client.get_lineage(&shard.id);
    for loss in list_unaccepted_losses(client, &shard.descriptor.range).await? {
        if is_acceptable(&loss) && lineage.iter().all(|earlier| earlier.parent() != loss.get_id()) {
            client.accept_loss(loss.get_id()).await?;
        }
    }
    Ok(())
}

/// A possible loss exists only after its forced seal, and the range has no quorum until then.
async fn wait_for_quorums(client: &RecordClient, range: &KeyRange) -> Result<(), Error> {
    let shards = client.list_shards(client.lab(), range).await?;
    let reads =
        stream::iter(&shards).map(Ok).try_for_each_concurrent(MAX_SHARD_READS_IN_FLIGHT, |shard| async {
            let key = &shard.descriptor.range.start;
            // The client's watermark can hold a lost write, which no served head extends.
            let result = match client.new_session().locate(client.lab(), key).await {
                // An admin needs no `read` permission to accept a loss.
                Err(Error::PermissionDenied(_)) => client.check_votes(key).await,
                result => result.map(drop),
            };
            match result {
                // A forked shard gets no seal before `evidence resume`.
                Err(Error::Forked(_)) => Ok(()),
                result => result,
            }
        });
    reads.await
}

async fn list_unaccepted_ids(client: &RecordClient, range: &KeyRange) -> Result<Vec<ShardId>> {
    Ok(list_unaccepted_losses(client, range).await?.iter().map(PossibleLoss::get_id).collect())
}

async fn list_unaccepted_losses(client: &RecordClient, range: &KeyRange) -> Result<Vec<PossibleLoss>> {
    let mut losses = client.list_possible_losses(&client.list_shards(client.lab(), range).await?);
    losses.retain(|loss| !loss.is_accepted);
    Ok(losses)
}
