//! `jesper ls`: lists the keys under a prefix, each page with a completeness proof.

use std::path::PathBuf;

use anyhow::Result;
use futures::{StreamExt, TryStreamExt};
use jesper_client::{Address, ObjectInfo, ProofClaim, RangeProof};
use jesper_types::{Key, KeyRange};

use crate::connection::warn_of_missing_namespace;
use crate::context::{Context, block_on_io};
use crate::exit::ExitCode;
use crate::output_file::write_proof_file;
use crate::rows::{ObjectRow, RowPrinter, ignore_closed_stdout};

#[derive(clap::Args)]
pub struct Arguments {
    /// OWNER:NAMESPACE/PREFIX
    address: Address,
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
    #[arg(long, value_name = "NAME", conflicts_with = "proof")]
    snapshot: Option<String>,
    /// Write the completeness proof to FILE, for `jesper verify`
    #[arg(long, value_name = "FILE", value_parser = crate::output::create_secondary_path_parser())]
    proof: Option<PathBuf>,
}

pub fn run(arguments: Arguments, context: &Context) -> Result<()> {
    let Arguments { address: Address { owner, key: prefix }, start, end, limit, snapshot, proof } = arguments;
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
        let owner = client.records().resolve_lab(&owner).await?;
        if let Some(name) = snapshot {
            let mut entries = client.open_snapshot(owner, &name).await?.list(range).take(max_count as usize);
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

fn print_entry(printer: &mut RowPrinter, info: &ObjectInfo) -> Result<()> {
    let row = ObjectRow::new(info);
    printer.print_row(&row, || format!("{} {:>13} v{:<4} {}", row.modified, row.size, row.version, row.key))
}
