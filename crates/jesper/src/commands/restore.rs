//! `jesper restore`: saves an earlier version of one key, or of every key below a prefix, as the newest.

use std::time::{Duration, SystemTime};

use anyhow::{Result, anyhow, bail};
use futures::{StreamExt, stream};
use jesper_client::{
    Address, Client, Error, ObjectError, Restoration, RestoreOptions, RestoreOutcome, RestoreTarget,
    format_key,
};
use serde_json::json;

use super::namespace::parse_age;
use crate::connection::list_recursive_ranges;
use crate::context::{Context, block_on_io};
use crate::exit::ExitCode;
use crate::output::escape_control_characters;
use crate::rows::{add_key_fields, ignore_closed_stdout, print_saved};

#[derive(clap::Args)]
pub struct Arguments {
    /// OWNER:NAMESPACE/KEY. Without other options, its last put or delete is undone
    address: Address,
    /// Also restore every key that starts with KEY/. Without --before, only deleted keys are restored
    #[arg(short, long)]
    recursive: bool,
    /// Restore version N
    #[arg(long, value_name = "N", conflicts_with = "before", value_parser = clap::value_parser!(u64).range(1..))]
    version: Option<u64>,
    /// Restore the last version saved before TIME: 2027-01-08T14:30:00Z, or an age such as 2h
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    before: Option<RestoreTarget>,
    /// Also delete the keys that had no value at TIME
    #[arg(long, requires = "before", conflicts_with = "version")]
    delete: bool,
    /// Compare TIME with the dates of `jesper history`, which clients' clocks give, and refuse no key as ambiguous
    #[arg(long, requires = "before", conflicts_with = "version")]
    trust_dates: bool,
    /// Print what would be restored, and change nothing
    #[arg(short = 'n', long)]
    dry_run: bool,
}

pub fn run(arguments: Arguments, context: &Context) -> Result<()> {
    let Arguments { address, recursive, version, before, delete, trust_dates, dry_run } = arguments;
    let before = before.map(|target| match target {
        RestoreTarget::Before(time) | RestoreTarget::BeforeLocalTime(time) if trust_dates => {
            RestoreTarget::DatedBefore(time)
        }
        target => target,
    });
    let default_target = if recursive { RestoreTarget::Undeleted } else { RestoreTarget::Previous };
    let target = version.map(RestoreTarget::Version).or(before).unwrap_or(default_target);
    let options = RestoreOptions { target, deletes_newer_keys: delete, is_dry_run: dry_run };
    block_on_io(async {
        let client = context.connect_as_owner(&address).await?;
        if recursive {
            return restore_recursively(context, &client, &address, options).await;
        }
        let restoration = client.restore(&address.key, options).await?;
        if restoration.outcome == RestoreOutcome::Unchanged {
            eprintln!("{} is already in that state", escape_control_characters(&format_key(&address.key)));
        }
        print_restoration(context, &client, &restoration)
    })
}

async fn restore_recursively(
    context: &Context,
    client: &Client,
    address: &Address,
    options: RestoreOptions,
) -> Result<()> {
    let ranges = stream::iter(list_recursive_ranges(&address.key)?);
    let mut restorations = ranges.flat_map(|range| client.restore_range(range, options));
    let (mut key_count, mut changed_count, mut kept_count, mut purged_count) = (0_u64, 0_u64, 0_u64, 0_u64);
    let (mut conflict, mut ambiguous_count) = (None, 0_u64);
    while let Some(result) = restorations.next().await {
        key_count += 1;
        let restoration = match result {
            Err(ObjectError::Record(error @ Error::Conflict { .. })) => {
                conflict = Some(error);
                continue;
            }
            Err(error @ ObjectError::AmbiguousDate { .. }) => {
                ambiguous_count += 1;
                eprintln!("warning: {}", escape_control_characters(&error.to_string()));
                continue;
            }
            result => result?,
        };
        match restoration.outcome {
            RestoreOutcome::Restored { .. } | RestoreOutcome::Deleted => changed_count += 1,
            RestoreOutcome::Unchanged => {}
            RestoreOutcome::NoValue => kept_count += 1,
            outcome @ (RestoreOutcome::Purged { version } | RestoreOutcome::Trimmed { version }) => {
                purged_count += 1;
                let state =
                    if outcome == (RestoreOutcome::Purged { version }) { "purged" } else { "trimmed" };
                let key = format_key(&restoration.key);
                eprintln!("warning: version {version} of {} is {state}", escape_control_characters(&key));
            }
        }
        print_restoration(context, client, &restoration).or_else(ignore_closed_stdout)?;
    }
    if key_count == 0 {
        return Err(ExitCode::Absent.with_message(format!("no key matches {address}")));
    }
    if kept_count > 0 {
        let hint = match options.target {
            RestoreTarget::Undeleted | RestoreTarget::Version(_) => "",
            _ => "; --delete deletes them",
        };
        eprintln!("warning: {kept_count} keys have no such value, and stay as they are{hint}");
    }
    if let Some(error) = conflict {
        let message =
            "keys that were written concurrently keep those writes; repeat the command to restore them too";
        return Err(anyhow::Error::new(error).context(message));
    }
    if ambiguous_count > 0 {
        bail!(
            "{ambiguous_count} of {key_count} keys are not restored, because their dates are ambiguous; see --trust-dates"
        );
    }
    if purged_count > 0 {
        let message = format!(
            "{purged_count} of {key_count} keys cannot be restored, because their values are purged or trimmed"
        );
        return Err(ExitCode::Absent.with_message(message));
    }
    if changed_count == 0 {
        eprintln!("none of {key_count} keys changes");
    }
    Ok(())
}

fn print_restoration(
    context: &Context,
    client: &Client,
    Restoration { key, outcome, saved }: &Restoration,
) -> Result<()> {
    let (action, planned_action, source_version) = match outcome {
        RestoreOutcome::Restored { version } => {
            (format!("restored version {version} of"), format!("restore version {version} of"), Some(version))
        }
        RestoreOutcome::Deleted => ("deleted".into(), "delete".into(), None),
        _ => return Ok(()),
    };
    match saved {
        Some(saved) => print_saved(context, client, &action, saved),
        None => context.print_result(
            &add_key_fields(key, json!({ "source_version": source_version, "dry_run": true })),
            format!("would {planned_action} {}", escape_control_characters(&format_key(key))),
        ),
    }
}

/// A time without an offset is refused, because reading it in the wrong zone would restore the wrong versions.
fn parse_time(text: &str) -> Result<RestoreTarget> {
    if let Ok(time) = chrono::DateTime::parse_from_rfc3339(text) {
        let since_epoch = Duration::from_micros(time.timestamp_micros().max(0) as u64);
        return Ok(RestoreTarget::Before(SystemTime::UNIX_EPOCH + since_epoch));
    }
    let age = parse_age(text).map_err(|error| {
        anyhow!("expected an RFC 3339 time with its offset, such as 2027-01-08T14:30:00Z, or an age such as 2h: {error}")
    })?;
    let time = SystemTime::now().checked_sub(age).ok_or_else(|| anyhow!("the age is out of range"))?;
    Ok(RestoreTarget::BeforeLocalTime(time))
}
