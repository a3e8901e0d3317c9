//! `jesper watch`: prints each key under a prefix that changes or is deleted, proved complete.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context as _, Result};
use futures::TryStreamExt;
use jesper_client::{Address, AuthorNames, WatchCursor, WatchStart};
use jesper_types::KeyRange;

use crate::connection::warn_of_missing_namespace;
use crate::context::{Context, block_on_io};
use crate::output_file::write_output_file;
use crate::rows::{ObjectRow, RowPrinter};

#[derive(clap::Args)]
pub struct Arguments {
    /// OWNER:NAMESPACE/PREFIX
    address: Address,
    /// Resume from FILE if it exists, and save the position there after printing [default: start with all keys]
    #[arg(long, value_name = "FILE")]
    cursor: Option<PathBuf>,
    /// Without a saved position, skip the existing keys
    #[arg(long)]
    from_now: bool,
    /// Exit after the changes that are already saved
    #[arg(long)]
    once: bool,
}

pub fn run(Arguments { address, cursor, from_now, once }: Arguments, context: &Context) -> Result<()> {
    let start = match cursor.as_deref().map(load_cursor).transpose()?.flatten() {
        Some(cursor) => WatchStart::Cursor(cursor),
        None if from_now => WatchStart::Now,
        None => WatchStart::Beginning,
    };
    block_on_io(async {
        let client = context.connect()?;
        let owner = client.records().resolve_lab(&address.owner).await?;
        let mut batches = client.watch(owner, KeyRange::prefix(address.key.as_bytes()), start);
        let (mut printer, mut authors, mut is_first_batch) =
            (RowPrinter::new(context), AuthorNames::default(), true);
        while let Some(batch) = batches.try_next().await? {
            if std::mem::take(&mut is_first_batch) && batch.changes.is_empty() {
                warn_of_missing_namespace(&client, owner, address.key.namespace()).await;
            }
            let author_keys = batch.changes.iter().map(|change| change.info.header.author).collect();
            client.records().extend_authors(&mut authors, owner, author_keys).await;
            for change in &batch.changes {
                let row = ObjectRow::from_version(change, &authors);
                printer.print_row(&row, || format!("{} {}", row.format_version(), row.key))?;
            }
            // A crash between these two steps repeats the batch. The opposite order would lose it.
            printer.flush()?;
            if let Some(path) = &cursor {
                write_output_file(path, &batch.cursor.to_bytes())?;
            }
            if once && batch.is_caught_up {
                break;
            }
        }
        Ok(())
    })
}

fn load_cursor(path: &Path) -> Result<Option<WatchCursor>> {
    let describe_failure = || format!("cannot read the cursor {}", path.display());
    match std::fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        // `mktemp` creates an empty file.
        Ok(bytes) if bytes.is_empty() => Ok(None),
        result => WatchCursor::from_bytes(&result.with_context(describe_failure)?)
            .map(Some)
            .with_context(describe_failure),
    }
}
