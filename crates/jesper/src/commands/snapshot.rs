//! `jesper snapshot`: creates, lists, deletes and exports snapshots, and verifies exports offline.

mod extraction;

use std::fs::File;
use std::io::{BufReader, Read};
use std::path::{Path, PathBuf};

use anyhow::{Context as _, Result};
use jesper_client::{ExportReader, ExportSummary, ReadAddress, SnapshotInfo};
use jesper_types::{Hash, Membership};
use serde::Serialize;

use self::extraction::extract_objects;
use super::locate::format_key_range;
use super::verify::{POSSIBLE_LOSS_TEXT, Statement, describe_head};
use crate::connection::resolve_owner;
use crate::context::{Context, block_on_io};
use crate::exit::ExitCode;
use crate::output::{escape_control_characters, format_bytes};
use crate::output_file::OutputFile;
use crate::rows::format_time;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Record the current state of your lab's data under a name that is never reused
    Create {
        name: String,
        /// Include only this namespace
        #[arg(long)]
        namespace: Option<String>,
        /// Include only this directory of the namespace
        #[arg(long, value_name = "DIRECTORY", requires = "namespace")]
        prefix: Option<String>,
    },
    /// List the snapshots of a lab
    List {
        /// The default is your lab
        owner: Option<String>,
    },
    /// Delete a snapshot, which releases its versions to retention
    Delete { name: String },
    /// Write a snapshot with its values and proofs to one file
    Export {
        name: String,
        /// The lab that owns the snapshot; the default is yours
        #[arg(long)]
        owner: Option<String>,
        #[arg(short, long, value_name = "FILE")]
        output: PathBuf,
        /// Let every holder of the file read the private values in it
        #[arg(long)]
        include_keys: bool,
    },
    /// Verify an export offline, and optionally extract its values
    Verify {
        file: PathBuf,
        /// The pool config
        #[arg(long, value_name = "POOL_TOML")]
        pool: PathBuf,
        /// Fail unless the snapshot has this root, as cited
        #[arg(long, value_parser = |text: &str| <Hash as hex::FromHex>::from_hex(text.trim()))]
        root: Option<Hash>,
        /// Write each verified value to DIRECTORY/NAMESPACE/KEY. Fails if any value is purged or encrypted
        #[arg(long, value_name = "DIRECTORY")]
        extract: Option<PathBuf>,
    },
}

#[derive(Serialize)]
struct SnapshotRow {
    owner: String,
    name: String,
    root: String,
    namespace: Option<String>,
    #[serde(skip_serializing_if = "String::is_empty")]
    prefix: String,
    record_count: u64,
    byte_count: u64,
    created: String,
}

pub fn run(Arguments { command }: Arguments, context: &Context) -> Result<()> {
    match command {
        Command::Create { name, namespace, prefix } => block_on_io(async {
            let client = context.connect()?;
            let scope = namespace
                .map(|namespace| prefix.map_or(namespace.clone(), |prefix| format!("{namespace}/{prefix}")));
            let info = client.create_snapshot(&name, scope.as_deref()).await?;
            let row = SnapshotRow::new(&info, &client.records().get_membership());
            context.print_result(&row, row.format_text())
        }),
        Command::List { owner } => block_on_io(list_snapshots(context, owner.as_deref())),
        Command::Delete { name } => block_on_io(async {
            context.connect()?.delete_snapshot(&name).await?;
            context.print_result(&serde_json::json!({ "name": name }), format!("deleted snapshot {name}"))
        }),
        Command::Export { name, owner, output, include_keys } => block_on_io(async {
            let client = context.connect()?;
            let snapshot =
                client.open_snapshot(resolve_owner(&client, owner.as_deref()).await?, &name).await?;
            let mode = if include_keys { 0o600 } else { 0o666 };
            let destination = OutputFile::create(&output, mode)
                .with_context(|| format!("cannot write {}", output.display()))?;
            let writer = tokio::fs::File::from_std(destination.file.try_clone()?);
            let summary = snapshot
                .export(crate::progress::create_byte_progress(None).wrap_async_write(writer), include_keys)
                .await?;
            destination.commit()?;
            let row = SnapshotRow::new(snapshot.info(), &client.records().get_membership());
            let (value, text) = describe_export("exported", row, summary);
            context.print_file_result(&output, &value, text)
        }),
        Command::Verify { file, pool, root, extract } => {
            let membership = Membership::load(&pool)?;
            let input = File::open(&file).with_context(|| format!("cannot open {}", file.display()))?;
            verify_export(context, input, membership, root, extract.as_deref())
        }
    }
}

/// Combines an address with the option `--snapshot`.
pub fn select_snapshot(address: ReadAddress, option: Option<String>) -> Result<ReadAddress> {
    address.with_snapshot(option).map_err(|error| ExitCode::Usage.with_message(error))
}

/// Verifies the export in `input`, and extracts its values below `output_directory` if that is given.
pub fn verify_export(
    context: &Context,
    input: impl Read,
    membership: Membership,
    expected_root: Option<Hash>,
    output_directory: Option<&Path>,
) -> Result<()> {
    let mut reader = ExportReader::open(BufReader::with_capacity(1 << 16, input), membership)?;
    let row = SnapshotRow::new(reader.info(), reader.membership());
    if let Some(expected) = expected_root.filter(|expected| *expected != reader.info().root) {
        let message = format!(
            "verification failed: the snapshot has root {}; expected {}",
            row.root,
            hex::encode(expected)
        );
        return Err(ExitCode::VerificationFailed.with_message(message));
    }
    let missing_count =
        output_directory.map_or(Ok(0), |directory| extract_objects(&mut reader, directory))?;
    let cuts = reader.list_cuts()?;
    let summary = reader.finish()?;
    let (mut value, mut text) = describe_export("verified", row, summary);
    let (heads, head_texts): (Vec<_>, Vec<_>) = cuts.iter().map(describe_head).unzip();
    value["heads"] = heads.into();
    for (cut, head_text) in cuts.iter().zip(head_texts) {
        text += &format!("\n  {} {head_text}", format_key_range(&cut.query.range));
    }
    let printed = context.print_result(&value, text);
    let exit_code = match missing_count {
        0 => return printed,
        _ if summary.encrypted_count > 0 => ExitCode::Denied,
        _ if summary.purged_count == missing_count => ExitCode::Absent,
        _ => ExitCode::Other,
    };
    Err(exit_code
        .with_message(format!("{missing_count} of {} objects were not extracted", summary.record_count)))
}

async fn list_snapshots(context: &Context, owner: Option<&str>) -> Result<()> {
    let client = context.connect()?;
    let snapshots = client.list_snapshots(resolve_owner(&client, owner).await?).await?;
    let rows = Vec::from_iter(
        snapshots.iter().map(|info| SnapshotRow::new(info, &client.records().get_membership())),
    );
    context.print_list(&rows, ["NAME", "NAMESPACE", "RECORDS", "SIZE", "CREATED", "ROOT"], |row| {
        let namespace = row.namespace.clone().map_or("(all)".into(), |name| name + &row.format_prefix("/"));
        [
            row.name.clone(),
            namespace,
            row.record_count.to_string(),
            format_bytes(row.byte_count),
            row.created.clone(),
            row.root.clone(),
        ]
    })
}

fn describe_export(action: &str, row: SnapshotRow, summary: ExportSummary) -> Statement {
    let scope = row.namespace.as_ref().map_or("all unreserved namespaces".into(), |name| {
        format!("namespace {name}{}", row.format_prefix(", only the keys that start with "))
    });
    let mut text = format!("{action} {}\nIt covers {scope}", row.format_text());
    if summary.purged_count > 0 {
        text += &format!(
            "\n{} values are omitted, each with a proof that the owner purged it; the size includes their declared sizes",
            summary.purged_count
        );
    }
    if summary.encrypted_count > 0 {
        text += &format!(
            "\n{} private values are encrypted; the owner can export them with --include-keys",
            summary.encrypted_count
        );
    }
    if summary.follows_possible_loss {
        text += &format!("\n{POSSIBLE_LOSS_TEXT}");
    }
    if summary.has_two_shard_states {
        text += "\nThe namespaces that sort before `_` and those after it are from two states of one shard";
    }
    let mut result = serde_json::json!(row);
    result["purged_count"] = summary.purged_count.into();
    result["encrypted_count"] = summary.encrypted_count.into();
    result["follows_possible_loss"] = summary.follows_possible_loss.into();
    result["has_two_shard_states"] = summary.has_two_shard_states.into();
    (result, text)
}

impl SnapshotRow {
    fn new(info: &SnapshotInfo, membership: &Membership) -> Self {
        Self {
            owner: membership.get_lab_name(&info.owner),
            name: info.name.clone(),
            root: hex::encode(info.root),
            namespace: info.namespace.clone(),
            prefix: info.prefix.clone(),
            record_count: info.record_count,
            byte_count: info.byte_count,
            created: format_time(info.created_at),
        }
    }

    fn format_prefix(&self, separator: &str) -> String {
        if self.prefix.is_empty() {
            String::new()
        } else {
            format!("{separator}{}", escape_control_characters(&self.prefix))
        }
    }

    fn format_text(&self) -> String {
        let Self { owner, name, root, record_count, .. } = self;
        let (name, size) = (escape_control_characters(name), format_bytes(self.byte_count));
        format!("snapshot {name} of {owner}: {record_count} records, {size}, root {root}")
    }
}
