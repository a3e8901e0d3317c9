//! `jesper get`: writes a proved value, or a byte range of it, to stdout or a file.

use std::fs::File;
use std::io::{self, Write};
use std::ops::Range;
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};

use anyhow::{Context as _, Result};
use futures::TryStreamExt;
use jesper_client::{Address, GetOptions, Object, ReadAddress};

use super::snapshot::select_snapshot;
use crate::context::{Context, block_on_io};
use crate::exit::ExitCode;
use crate::output::{convert_stdout_error, print_json};
use crate::output_file::{OutputFile, write_proof_file};
use crate::progress::create_byte_progress;
use crate::rows::ObjectRow;

#[derive(clap::Args)]
pub struct Arguments {
    /// OWNER:NAMESPACE/KEY or OWNER:NAMESPACE@SNAPSHOT/KEY
    address: ReadAddress,
    /// Write the value to FILE, which changes only once the whole value is verified
    #[arg(short, long, value_name = "FILE")]
    output: Option<PathBuf>,
    /// Read version N instead of the latest
    #[arg(long, value_name = "N")]
    version: Option<u64>,
    /// Read the version in the owner's snapshot NAME
    #[arg(long, value_name = "NAME")]
    snapshot: Option<String>,
    /// Skip the first BYTES bytes of the value
    #[arg(long, value_name = "BYTES", default_value_t = 0)]
    offset: u64,
    /// Read at most BYTES bytes
    #[arg(long, value_name = "BYTES")]
    length: Option<u64>,
    /// Write the proof of the value, or of its absence, to FILE, for `jesper verify`
    #[arg(long, value_name = "FILE")]
    proof: Option<PathBuf>,
    /// Accept one replica's proved answer, which can miss other clients' recent writes
    #[arg(long)]
    allow_stale: bool,
}

pub fn run(mut arguments: Arguments, context: &Context) -> Result<()> {
    arguments.address = select_snapshot(arguments.address, arguments.snapshot.take())?;
    let selects_otherwise = arguments.version.is_some() || arguments.proof.is_some() || arguments.allow_stale;
    if arguments.address.snapshot.is_some() && selects_otherwise {
        return Err(ExitCode::Usage
            .with_message("a snapshot cannot be read with --version, --proof or --allow-stale"));
    }
    block_on_io(async {
        let object = open_object(&arguments, context).await?;
        if object.is_stale {
            let is_old_version = arguments.version.is_some() || arguments.address.snapshot.is_some();
            let claim = if is_old_version { "the owner has not removed it" } else { "it is current" };
            eprintln!(
                "warning: version {} may be stale: no quorum confirmed that {claim}",
                object.info.header.version
            );
        }
        let range = arguments.offset..arguments.offset.saturating_add(arguments.length.unwrap_or(u64::MAX));
        let Some(path) = arguments.output.filter(|path| path.as_os_str() != "-") else {
            // `Stdout` is line-buffered, which would scan and split every chunk.
            let mut output = File::from(io::stdout().as_fd().try_clone_to_owned()?);
            let mut pieces = object.stream_range(range);
            while let Some(piece) = pieces.try_next().await? {
                output.write_all(&piece).map_err(convert_stdout_error)?;
            }
            return Ok(());
        };
        write_file(&object, range, &path)
            .await
            .with_context(|| format!("cannot write {}", path.display()))?;
        if context.json {
            print_json(&ObjectRow { stale: Some(object.is_stale), ..ObjectRow::new(&object.info) })?;
        }
        Ok(())
    })
}

async fn open_object(arguments: &Arguments, context: &Context) -> Result<Object> {
    let Address { owner, key } = &arguments.address.address;
    let client = context.connect()?;
    let owner = client.records().resolve_lab(owner).await?;
    if let Some(name) = &arguments.address.snapshot {
        return Ok(client.open_snapshot(owner, name).await?.get(key).await?);
    }
    let options =
        GetOptions { version: arguments.version, allow_stale: arguments.allow_stale, record_key: None };
    let page = client.get_page(owner, key, &options).await?;
    if let Some(path) = &arguments.proof {
        write_proof_file(path, client.records(), client.records().export_record(&page))?;
    }
    let result = client.resolve_page(key, page, options).await;
    match arguments.version {
        Some(version) => result.with_context(|| format!("at version {version}")),
        None => Ok(result?),
    }
}

async fn write_file(object: &Object, range: Range<u64>, path: &Path) -> Result<()> {
    let progress = create_byte_progress(Some(range.end.min(object.info.size).saturating_sub(range.start)));
    let mut output = OutputFile::create(path, 0o666)?;
    let mut pieces = object.stream_range(range);
    while let Some(piece) = pieces.try_next().await? {
        output.file.write_all(&piece)?;
        progress.inc(piece.len() as u64);
    }
    Ok(output.commit()?)
}
