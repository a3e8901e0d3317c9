//! `jesper ls`: lists the keys under a prefix, each page with a completeness proof.

use std::path::PathBuf;

use anyhow::Result;
use futures::{StreamExt, TryStreamExt};
use jesper_client::{DirectoryEntry, ObjectInfo, ObjectView, ProofClaim, RangeProof, ReadAddress};
use jesper_types::{Key, KeyRange};

use super::snapshot::select_snapshot;
use crate::connection::warn_of_missing_namespace;
use crate::context::{Context, block_on_io};
use crate::exit::ExitCode;
use crate::output_file::write_proof_file;
use crate::rows::{ObjectRow, RowPrinter, add_key_fields, ignore_closed_stdout};

#[derive(clap::Args)]
pub struct Arguments {
    /// OWNER:NAMESPACE/PREFIX or OWNER:NAMESPACE@SNAPSHOT/PREFIX
    address: ReadAddress,
    /// Descend only N levels, and list each directory at that level as one row
    #[arg(long, value_name = "N", conflicts_with = "proof", value_parser = clap::value_parser!(u16).range(1..))]
    depth: Option<u16>,
    /// List only keys from K on; K is a whole key, as listed
    #[arg(long, value_name = "K")]
    start: Option<String>,
    /// List only keys before K
    #[arg(long, value_name = "K")]
    end: Option<String>,
    /// List at most N keys
    #[arg(long, value_name = "N")]
    limit: Option<u64>,
    /// List the owner's snapshot NAME
    #[arg(long, value_name = "NAME")]
    snapshot: Option<String>,
    /// Write the completeness proof to FILE, for `jesper verify`
    #[arg(long, value_name = "FILE", value_parser = crate::output::create_secondary_path_parser())]
    proof: Option<PathBuf>,
}

pub fn run(arguments: Arguments, context: &Context) -> Result<()> {
    let Arguments { address, depth, start, end, limit, snapshot, proof } = arguments;
    let source = select_snapshot(address, snapshot)?;
    if source.snapshot.is_some() && proof.is_some() {
        return Err(ExitCode::Usage
            .with_message("a snapshot cannot be listed with --proof; use `jesper snapshot export`"));
    }
    let prefix = &source.address.key;
    let namespace = prefix.namespace();
    let build_bound = |name| Key::new(namespace, name).map(|key| key.as_bytes().to_vec());
    let bounds =
        KeyRange { start: build_bound(start.unwrap_or_default())?, end: end.map(build_bound).transpose()? };
    let (range, max_count) =
        (KeyRange::prefix(prefix.as_bytes()).intersect(&bounds), limit.unwrap_or(u64::MAX));
    if proof.is_some() && (range.is_empty() || max_count == 0) {
        return Err(ExitCode::Usage
            .with_message("--proof needs a non-empty key range: check --start, --end and --limit"));
    }
    let mut printer = RowPrinter::new(context);
    block_on_io(async {
        let client = context.connect()?;
        let owner = client.records().resolve_lab(&source.address.owner).await?;
        let open_view = async || {
            let view = client.open_view(&source).await?;
            if let ObjectView::Snapshot(snapshot) = &view
                && snapshot.info().namespace.is_none()
                && !snapshot.has_namespace(namespace).await?
            {
                eprintln!("warning: the snapshot has no key of namespace {namespace:?}");
            }
            anyhow::Ok(view)
        };
        if let Some(depth) = depth {
            let entries = open_view().await?.list_directory(prefix, &range, depth.into());
            let (mut entries, mut is_empty) = (entries.take(max_count as usize), true);
            while let Some(entry) = entries.try_next().await? {
                is_empty = false;
                match entry {
                    DirectoryEntry::Object(info) => print_entry(&mut printer, &info)?,
                    DirectoryEntry::Directory(key) => print_directory(&mut printer, &key)?,
                }
            }
            if is_empty && source.snapshot.is_none() {
                warn_of_missing_namespace(&client, owner, namespace).await;
            }
            return Ok(());
        }
        if source.snapshot.is_some() {
            let mut entries = open_view().await?.list(range, max_count);
            while let Some(info) = entries.try_next().await? {
                print_entry(&mut printer, &info)?;
            }
            return Ok(());
        }
        let mut pages = client.scan_headers(owner, range.clone(), max_count, false);
        let (mut proved_pages, mut is_empty) = (Vec::new(), true);
        while let Some(page) = pages.try_next().await? {
            is_empty &= page.records.is_empty();
            if proof.is_some() {
                proved_pages.push(client.records().export_page(&page));
            }
            for record in page.into_inner().records {
                let printed = print_entry(&mut printer, &client.describe_header(owner, record.header));
                // A closed stdout ends the command with exit code 0, which must not skip the proof.
                if proof.is_some() { printed.or_else(ignore_closed_stdout) } else { printed }?;
            }
        }
        if let Some(path) = proof {
            write_proof_file(
                &path,
                client.records(),
                ProofClaim::Range(RangeProof { range, limit, pages: proved_pages }),
            )?;
        }
        if is_empty {
            warn_of_missing_namespace(&client, owner, namespace).await;
        }
        Ok(())
    })?;
    printer.flush()
}

fn print_directory(printer: &mut RowPrinter, key: &Key) -> Result<()> {
    let row = add_key_fields(key, serde_json::json!({ "is_directory": true }));
    printer.print_row(&row, || {
        format!("{:20} {:>13} {:5} {}", "", "directory", "", String::from_utf8_lossy(key.name()))
    })
}

pub fn print_entry(printer: &mut RowPrinter, info: &ObjectInfo) -> Result<()> {
    let row = ObjectRow::new(info);
    printer.print_row(&row, || format!("{} {:>13} v{:<4} {}", row.modified, row.size, row.version, row.key))
}
