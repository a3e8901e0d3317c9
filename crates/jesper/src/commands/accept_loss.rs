//! `jesper accept-loss`: signs the lab's acceptance that key ranges may have lost saved writes.

use anyhow::Result;
use jesper_client::RecordClient;
use jesper_types::{KeyRange, PossibleLoss, Shard, ShardId};
use serde_json::json;

use crate::context::{Context, block_on};

#[derive(clap::Args)]
pub struct Arguments {
    /// The id that a refusal or `jesper status` names [default: every possible loss of your lab]
    id: Option<ShardId>,
}

pub fn run(arguments: Arguments, context: &Context) -> Result<()> {
    block_on(async {
        let client = context.connect()?.records().clone();
        let loss_ids = match arguments.id {
            Some(id) => vec![id],
            None => list_unaccepted_ids(&client, &KeyRange::full()).await?,
        };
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
    let lineage = client.get_lineage(&shard.id);
    for loss in list_unaccepted_losses(client, &shard.descriptor.range).await? {
        if is_acceptable(&loss) && lineage.iter().all(|earlier| earlier.parent() != loss.get_id()) {
            client.accept_loss(loss.get_id()).await?;
        }
    }
    Ok(())
}

async fn list_unaccepted_ids(client: &RecordClient, range: &KeyRange) -> Result<Vec<ShardId>> {
    Ok(list_unaccepted_losses(client, range).await?.iter().map(PossibleLoss::get_id).collect())
}

async fn list_unaccepted_losses(client: &RecordClient, range: &KeyRange) -> Result<Vec<PossibleLoss>> {
    let mut losses = client.list_possible_losses(&client.list_shards(client.lab(), range).await?);
    losses.retain(|loss| !loss.is_accepted);
    Ok(losses)
}
