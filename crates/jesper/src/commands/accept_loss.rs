//! `jesper accept-loss`: signs the lab's acceptance that key ranges may have lost saved writes, and
//! lists the large values that have lost chunks.

use anyhow::{Context as _, Result};
use futures::{StreamExt, TryStreamExt, stream};
use jesper_client::{Client, Error, ObjectInfo, RecordClient, format_key};
use jesper_types::{KeyRange, PossibleLoss, Shard, ShardId};
use serde_json::{Value, json};

use crate::context::{Context, block_on_io};
use crate::output::escape_control_characters;
use crate::rows::add_key_fields;

const MAX_SHARD_READS_IN_FLIGHT: usize = 32;
const PENDING_SEAL_MESSAGE: &str =
    "a key range has no quorum, so it may still get a possible loss; repeat the command once it is available";

#[derive(clap::Args)]
pub struct Arguments {
    /// The id that a refusal or `jesper status` names [default: every possible loss of your lab]
    id: Option<ShardId>,
}

pub fn run(arguments: Arguments, context: &Context) -> Result<()> {
    block_on_io(async {
        let objects = context.connect()?;
        let client = objects.records().clone();
        let quorum_result =
            if arguments.id.is_none() { wait_for_quorums(&client, &KeyRange::full()).await } else { Ok(()) };
        let loss_ids = match arguments.id {
            Some(id) => vec![id],
            None => list_unaccepted_ids(&client, &KeyRange::full()).await?,
        };
        let has_quorums = quorum_result.is_ok();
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
        // Any other range would refuse the check.
        let incomplete = if has_quorums && remaining_ids.is_empty() {
            list_incomplete_versions(&objects).await
        } else {
            None
        };
        let text =
            format!("Accepted {accepted_count} possible loss(es); {} remain unaccepted", remaining_ids.len());
        let rows = incomplete.as_ref().map(|infos| Vec::from_iter(infos.iter().map(build_version_row)));
        context.print_result(
            &json!({ "accepted_count": accepted_count, "unaccepted_count": remaining_ids.len(), "incomplete_versions": rows }),
            text + &describe_incomplete_versions(incomplete.as_deref()),
        )
    })
}

/// The acceptance has taken effect, and needs no `read` permission, so a failure is only a warning.
async fn list_incomplete_versions(client: &Client) -> Option<Vec<ObjectInfo>> {
    let result = client.list_incomplete_versions().await;
    result.inspect_err(|error| eprintln!("warning: cannot check the chunks of large values: {error}")).ok()
}

fn build_version_row(info: &ObjectInfo) -> Value {
    add_key_fields(info.key(), json!({ "namespace": info.key().namespace(), "version": info.header.version }))
}

fn describe_incomplete_versions(infos: Option<&[ObjectInfo]>) -> String {
    match infos {
        None => {
            "\nLarge values are not checked for lost chunks; a later `jesper accept-loss` lists them".into()
        }
        Some([]) => String::new(),
        Some(infos) => {
            let lines = infos.iter().map(|info| {
                format!(
                    "\n  version {} of {}",
                    info.header.version,
                    escape_control_characters(&format_key(info.key()))
                )
            });
            format!(
                "\n{} version(s) have lost chunks, and cannot be read; save them again, or use `jesper restore`:{}",
                infos.len(),
                String::from_iter(lines)
            )
        }
    }
}

/// Accepts each possible loss that a command with `--force` has caused in `shard`, and for which `is_acceptable` holds.
pub(super) async fn accept_new_losses(
    client: &RecordClient,
    shard: &Shard,
    is_acceptable: fn(&PossibleLoss) -> bool,
) -> Result<()> {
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
