//! `jesper put`: saves a file or stdin under a key.

use std::path::PathBuf;

use anyhow::{Context as _, Result, ensure};
use jesper_client::{Address, Metadata, PutOptions};
use jesper_types::wire::Condition;
use tokio::io::AsyncRead;

use crate::context::{Context, block_on_io};
use crate::output_file::write_proof_file;
use crate::progress::create_byte_progress;
use crate::rows::print_saved;

#[derive(clap::Args)]
pub struct Arguments {
    /// File to save, or - for stdin
    file: PathBuf,
    /// OWNER:NAMESPACE/KEY
    address: Address,
    /// Save only if the key's latest version is N; 0 means never written
    #[arg(long, value_name = "N")]
    if_version: Option<u64>,
    /// Save only if the key is absent or deleted
    #[arg(long, conflicts_with = "if_version")]
    if_absent: bool,
    /// User metadata; can be repeated
    #[arg(long, value_name = "NAME=VALUE", value_parser = parse_metadata_entry)]
    metadata: Vec<(String, String)>,
    /// Write the certificate with its storage receipts to FILE, for `jesper verify`
    #[arg(long, value_name = "FILE")]
    receipt: Option<PathBuf>,
}

pub fn run(arguments: Arguments, context: &Context) -> Result<()> {
    let Arguments { file, address, if_version, if_absent, metadata, receipt } = arguments;
    let condition =
        if if_absent { Condition::NotLive } else { if_version.map_or(Condition::Always, Condition::Version) };
    let metadata = Metadata { user: metadata.into_iter().collect(), ..Metadata::default() };
    block_on_io(async {
        let client = context.connect_as_owner(&address).await?;
        let (reader, size): (Box<dyn AsyncRead + Unpin>, _) = if file.as_os_str() == "-" {
            (Box::new(tokio::io::stdin()), None)
        } else {
            let reader = tokio::fs::File::open(&file)
                .await
                .with_context(|| format!("cannot open {}", file.display()))?;
            let attributes = reader.metadata().await?;
            ensure!(!attributes.is_dir(), "{} is a directory; use `jesper sync`", file.display());
            (Box::new(reader), attributes.is_file().then_some(attributes.len()))
        };
        let reader = create_byte_progress(size).wrap_async_read(reader);
        let saved = client
            .put_stream(&address.key, reader, PutOptions { condition, metadata, visibility: None })
            .await?;
        print_saved(context, &client, "saved", &saved)?;
        match receipt {
            Some(path) => write_proof_file(&path, client.records(), client.records().export_write(&saved)),
            None => Ok(()),
        }
    })
}

fn parse_metadata_entry(text: &str) -> Result<(String, String)> {
    let (name, value) =
        text.split_once('=').filter(|(name, _)| !name.is_empty()).context("expected NAME=VALUE")?;
    Ok((name.to_owned(), value.to_owned()))
}
