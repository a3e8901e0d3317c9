//! `jesper history`: lists every version of a key that is not trimmed, oldest first.

use std::path::PathBuf;

use anyhow::Result;
use jesper_client::{Address, Consistency, MissingState, ObjectError, ProofClaim};

use crate::context::{Context, block_on_io};
use crate::output_file::write_proof_file;
use crate::rows::{ObjectRow, RowPrinter};

#[derive(clap::Args)]
pub struct Arguments {
    /// OWNER:NAMESPACE/KEY
    address: Address,
    /// List only version N and later ones
    #[arg(long, value_name = "N", default_value_t = 1)]
    from_version: u64,
    /// Write the proof of the history to FILE, for `jesper verify`
    #[arg(long, value_name = "FILE", value_parser = crate::output::create_secondary_path_parser())]
    proof: Option<PathBuf>,
}

pub fn run(Arguments { address, from_version, proof }: Arguments, context: &Context) -> Result<()> {
    let (is_stale, versions, authors) = block_on_io(async {
        let client = context.connect()?;
        let owner = client.records().resolve_lab(&address.owner).await?;
        let read_history =
            |consistency| client.records().get_history(owner, &address.key, from_version, consistency);
        let mut page = read_history(Consistency::Fresh).await?;
        if page.is_stale {
            page = read_history(Consistency::Saved).await.unwrap_or(page);
        }
        if page.is_stale {
            eprintln!(
                "warning: the shard is forked, so this history comes from one replica and may be stale"
            );
        }
        if let Some(path) = proof {
            write_proof_file(
                &path,
                client.records(),
                ProofClaim::Record(Box::new(client.records().export_page(&page))),
            )?;
        }
        let authors =
            client.records().resolve_authors(owner, page.records.iter().map(|link| link.header.author)).await;
        Ok((page.is_stale, client.describe_history(page), authors))
    })?;
    if versions.is_empty() {
        return Err(ObjectError::Missing {
            key: address.key,
            state: MissingState::Absent,
            version: 0,
            is_stale,
        }
        .into());
    }
    let mut printer = RowPrinter::new(context);
    // Each JSON row has the field instead.
    if let Some(first_version) =
        versions[0].trimmed_before.filter(|&first| first > from_version && !context.json)
    {
        printer.print_row(&(), || format!("versions 1 to {} are trimmed", first_version - 1))?;
    }
    for version in versions.iter().rev().filter(|entry| entry.info.header.version >= from_version) {
        let (row, counter) = (ObjectRow::from_version(version, &authors), version.info.header.counter);
        printer.print_row(&row, || {
            format!("{} counter {counter} by {}", row.format_version(), row.author_name)
        })?;
    }
    printer.flush()
}
