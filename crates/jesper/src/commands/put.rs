//! `jesper put`: saves a file or stdin under a key.

use std::io::{self, Read};
use std::os::fd::AsFd;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use anyhow::{Context as _, Result, ensure};
use jesper_client::{Address, CHUNK_BYTES, Metadata, PutOptions};
use jesper_types::Key;
use jesper_types::wire::Condition;

use crate::context::{Context, block_on_io};
use crate::exit::ExitCode;
use crate::input_file::InputFile;
use crate::output_file::write_proof_file;
use crate::progress::create_byte_progress;
use crate::rows::print_saved;

#[derive(clap::Args)]
pub struct Arguments {
    /// File to save, or - for stdin
    file: PathBuf,
    /// OWNER:NAMESPACE/KEY, or OWNER:NAMESPACE/PREFIX/ to append the file's name
    #[arg(value_name = "ADDRESS", value_parser = parse_destination)]
    destination: Destination,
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
    #[arg(long, value_name = "FILE", value_parser = crate::output::create_secondary_path_parser())]
    receipt: Option<PathBuf>,
}

#[derive(Clone)]
struct Destination {
    address: Address,
    /// Whether the argument ends in `/`.
    is_prefix: bool,
}

pub fn run(arguments: Arguments, context: &Context) -> Result<()> {
    let Arguments { file, destination, if_version, if_absent, metadata, receipt } = arguments;
    let condition =
        if if_absent { Condition::NotLive } else { if_version.map_or(Condition::Always, Condition::Version) };
    let metadata = Metadata { user: metadata.into_iter().collect(), ..Metadata::default() };
    let options = PutOptions { condition, metadata, visibility: None };
    block_on_io(async {
        let client = context.connect_as_owner(&destination.address).await?;
        let path = Some(&*file).filter(|path| path.as_os_str() != "-");
        let input = open_input(path).with_context(|| format!("cannot open {}", file.display()))?;
        ensure!(!input.metadata.is_dir(), "{} is a directory; use `jesper sync`", file.display());
        let key = destination.resolve_key(path, &input)?;
        if input.metadata.len() >= CHUNK_BYTES as u64 {
            client.records().prepare_upload();
        }
        let progress = create_byte_progress(input.metadata.is_file().then_some(input.metadata.len()));
        let saved = input.save_value(&client, &key, options, |byte_count| progress.inc(byte_count)).await?;
        drop(progress);
        let printed = print_saved(context, &client, "saved", &saved);
        if let Some(path) = receipt {
            write_proof_file(&path, client.records(), client.records().export_write(&saved))?;
        }
        printed
    })
}

impl Destination {
    /// Returns the key for `input`, which was opened from `path` or is stdin.
    fn resolve_key(&self, path: Option<&Path>, input: &InputFile) -> Result<Key> {
        let key = &self.address.key;
        if !self.is_prefix {
            return Ok(key.clone());
        }
        match path.filter(|_| input.metadata.is_file()).and_then(Path::file_name) {
            Some(file_name) => Ok(Key::new(key.namespace(), [key.name(), file_name.as_bytes()].concat())?),
            // An empty value under such a key is a directory marker.
            None if (&input.file).read(&mut [0])? == 0 => Ok(key.clone()),
            None => Err(ExitCode::Usage.with_message(format!(
                "{} is a prefix, and stdin or a pipe has no file name to append; pass a whole key",
                self.address
            ))),
        }
    }
}

/// Opens `path`, or stdin for `None`.
fn open_input(path: Option<&Path>) -> io::Result<InputFile> {
    match path {
        Some(path) => InputFile::open(path),
        None => InputFile::new(io::stdin().as_fd().try_clone_to_owned()?.into()),
    }
}

fn parse_destination(text: &str) -> Result<Destination> {
    Ok(Destination { address: text.parse()?, is_prefix: text.ends_with('/') })
}

fn parse_metadata_entry(text: &str) -> Result<(String, String)> {
    let (name, value) =
        text.split_once('=').filter(|(name, _)| !name.is_empty()).context("expected NAME=VALUE")?;
    Ok((name.to_owned(), value.to_owned()))
}
