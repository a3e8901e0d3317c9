//! `jesper rm`: deletes or purges one key, or every key below a prefix.

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, future};
use jesper_client::{Address, Client, Error, MissingState, ObjectError, ObjectResult, Saved, format_key};
use jesper_types::wire::Condition;
use jesper_types::{Key, KeyRange};
use serde_json::json;

use crate::connection::list_recursive_ranges;
use crate::context::{Context, block_on_io};
use crate::exit::ExitCode;
use crate::output::escape_control_characters;
use crate::rows::{add_key_fields, print_saved};

const MAX_DELETES_IN_FLIGHT: usize = 4096;
/// Each purge holds its key's history in memory.
const MAX_PURGES_IN_FLIGHT: usize = 2048;

#[derive(clap::Args)]
pub struct Arguments {
    /// OWNER:NAMESPACE/KEY
    address: Address,
    /// Also remove every key that starts with KEY/
    #[arg(short, long)]
    recursive: bool,
    /// Irreversibly remove the values of all versions, also those in snapshots, and free their quota
    #[arg(long)]
    purge: bool,
    /// Print the keys that would be removed, and change nothing
    #[arg(short = 'n', long)]
    dry_run: bool,
    /// Remove only if the key's latest version is N
    #[arg(long, value_name = "N", conflicts_with_all = ["recursive", "dry_run"])]
    if_version: Option<u64>,
}

/// The result for one key of a recursive removal.
enum Removal {
    Planned,
    Saved(Box<Saved>),
    /// The key was already purged, and had `byte_count` bytes of chunks left.
    Finished {
        byte_count: u64,
    },
}

pub fn run(arguments: Arguments, context: &Context) -> Result<()> {
    block_on_io(async {
        let client = context.connect_as_owner(&arguments.address).await?;
        if arguments.recursive || arguments.dry_run {
            return remove_matches(&arguments, context, &client).await;
        }
        let saved = remove_key(&arguments, &client, &arguments.address.key).await?;
        print_saved(context, &client, arguments.get_action(), &saved)
    })
}

impl Arguments {
    fn get_action(&self) -> &'static str {
        if self.purge { "purged" } else { "deleted" }
    }
}

/// Removes one key. A key that has nothing to remove is reported as missing and gets no tombstone.
async fn remove_key(arguments: &Arguments, client: &Client, key: &Key) -> ObjectResult<Saved> {
    match (arguments.purge, arguments.if_version) {
        (true, Some(version)) => client.purge_if(key, Condition::Version(version)).await,
        (false, Some(version)) => client.delete_if(key, Condition::Version(version)).await,
        (true, None) => match client.get_info(client.lab(), key).await {
            Ok(_) | Err(ObjectError::Missing { version: 1.., .. }) => client.purge(key).await,
            Err(error) => Err(error),
        },
        (false, None) => client.delete_if(key, Condition::Live).await.map_err(|error| match error {
            ObjectError::Record(Error::Conflict { version }) => {
                let state = if version == 0 { MissingState::Absent } else { MissingState::Deleted };
                ObjectError::from_missing_state(key.clone(), state, version)
            }
            error => error,
        }),
    }
}

async fn remove_matches(arguments: &Arguments, context: &Context, client: &Client) -> Result<()> {
    let (key, action) = (&arguments.address.key, arguments.get_action());
    let ranges =
        if arguments.recursive { list_recursive_ranges(key)? } else { vec![KeyRange::point(key.as_bytes())] };
    let headers = futures::stream::iter(ranges)
        .flat_map(|range| client.list_headers(client.lab(), range, u64::MAX, arguments.purge))
        .try_filter(|header| future::ready(header.has_values() || !header.removed.is_empty()))
        .map_err(anyhow::Error::from);
    let Arguments { dry_run, purge, .. } = *arguments;
    // Each removal is a task, because listing and printing already occupy this thread.
    let removals = headers.map_ok(|header| async move {
        if dry_run {
            let _permit = client.acquire_history_permit(&header, 1).await;
            let is_selected =
                header.has_values() || Box::pin(client.has_interrupted_purge(&header.key)).await?;
            return Ok((
                header.key,
                if is_selected { Removal::Planned } else { Removal::Finished { byte_count: 0 } },
            ));
        }
        let client = client.clone();
        let task = tokio::spawn(async move {
            let _permit = if purge { Some(client.acquire_history_permit(&header, 1).await) } else { None };
            let (has_values, key) = (header.has_values(), header.key);
            let removal = match (purge, has_values) {
                (true, true) => Removal::Saved(Box::new(Box::pin(client.purge(&key)).await?)),
                (true, false) => Removal::Finished { byte_count: Box::pin(client.finish_purge(&key)).await? },
                (false, _) => Removal::Saved(Box::new(Box::pin(client.delete(&key)).await?)),
            };
            anyhow::Ok((key, removal))
        });
        task.await?
    });
    let concurrency = if arguments.purge { MAX_PURGES_IN_FLIGHT } else { MAX_DELETES_IN_FLIGHT };
    let mut removals = std::pin::pin!(removals.try_buffered(concurrency));
    let mut key_count = 0u64;
    while let Some((key, removal)) = removals.try_next().await? {
        match removal {
            Removal::Finished { byte_count: 0 } => continue,
            Removal::Finished { .. } => {
                eprintln!("finished the purge of {}", escape_control_characters(&format_key(&key)))
            }
            // A closed stdout must not end the removal early with exit code 0.
            Removal::Saved(saved) => {
                print_saved(context, client, action, &saved).or_else(crate::rows::ignore_closed_stdout)?
            }
            Removal::Planned => context.print_result(
                &add_key_fields(&key, json!({ "dry_run": true })),
                format!("would be {action}: {}", escape_control_characters(&format_key(&key))),
            )?,
        }
        key_count += 1;
    }
    if key_count == 0 {
        return Err(ExitCode::Absent.with_message(format!("no key matches {}", arguments.address)));
    }
    Ok(())
}
