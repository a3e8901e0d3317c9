//! Copies a key prefix to a local directory. A file gets its final name only when it is complete and verified.

use std::collections::HashSet;
use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::{Seek, Write};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context as _, Result, bail};
use futures::TryStreamExt;
use indicatif::ProgressBar;
use jesper_client::{Address, Client, ObjectInfo};
use jesper_types::KeyRange;

use super::attributes::FileAttributes;
use super::paths::{create_directory, prepare_destination, validate_key_suffix};
use super::{Options, Outcome, TransferQueue, run_blocking};
use crate::connection::build_directory_prefix;
use crate::context::Context;
use crate::exit::ExitCode;
use crate::output_file::PARTIAL_FILE_PREFIX;

pub async fn download_prefix(
    context: &Context,
    options: Options,
    address: &Address,
    snapshot: Option<String>,
    directory: &Path,
) -> Result<TransferQueue> {
    let client = context.connect()?;
    let owner = client.records().resolve_lab(&address.owner).await?;
    let prefix = build_directory_prefix(&address.key)?;
    let range = KeyRange::prefix(prefix.as_bytes());
    let mut objects = match snapshot {
        Some(name) => client.open_snapshot(owner, &name).await?.list(range),
        None => client.list(owner, range, u64::MAX),
    };
    let mut next_object = objects.try_next().await?;
    if next_object.is_none() {
        let prefix = Address { key: prefix, ..address.clone() };
        return Err(ExitCode::Absent.with_message(format!("no key starts with {prefix}")));
    }
    if !options.dry_run {
        fs::create_dir_all(directory).with_context(|| format!("cannot create {}", directory.display()))?;
    }

    let mut queue = TransferQueue::new(context, options, None);
    let downloader = Arc::new(Downloader {
        client,
        directory: directory.into(),
        options,
        progress: queue.progress.clone(),
    });
    let mut key_suffixes = HashSet::new();
    while let Some(info) = next_object {
        let key_suffix: Arc<[u8]> = info.key().name()[prefix.name().len()..].into();
        queue
            .start_transfer(
                &key_suffix,
                info.size,
                downloader.clone().download_file(info, key_suffix.clone()),
            )
            .await?;
        if options.delete {
            key_suffixes.insert(key_suffix);
        }
        next_object = objects.try_next().await?;
    }
    queue.join_all_transfers().await?;
    if queue.should_delete() && directory.exists() {
        delete_extra_files(&mut queue, directory, &key_suffixes).await?;
    }
    Ok(queue)
}

struct Downloader {
    client: Client,
    directory: PathBuf,
    options: Options,
    progress: ProgressBar,
}

/// An unfinished download. Its name is derived from the object's version, so a later run continues it.
struct PartialFile {
    file: File,
    path: PathBuf,
    destination: PathBuf,
    attributes: FileAttributes,
    hasher: blake3::Hasher,
}

impl Downloader {
    async fn download_file(self: Arc<Self>, info: ObjectInfo, key_suffix: Arc<[u8]>) -> Result<Outcome> {
        let attributes = FileAttributes::from_object(&info);
        let (downloader, suffix) = (self.clone(), key_suffix.clone());
        if run_blocking(info.size, move || downloader.is_up_to_date(&suffix, &attributes)).await? {
            return Ok(Outcome::Unchanged);
        }
        if self.options.dry_run {
            return Ok(Outcome::Copied { byte_count: attributes.size });
        }
        let version_id = hex::encode(&info.header.compute_hash()[..16]);
        let object = self.client.open_object(info).await?;
        let runtime = tokio::runtime::Handle::current();
        run_blocking(attributes.size, move || {
            let mut partial = PartialFile::open(
                prepare_destination(&self.directory, &key_suffix)?,
                &version_id,
                attributes,
            )?;
            let offset = partial.hasher.count();
            let mut pieces = object.stream_range(offset..attributes.size);
            while let Some(piece) = runtime.block_on(pieces.try_next())? {
                partial.file.write_all(&piece)?;
                partial.hasher.update(&piece);
                self.progress.inc(piece.len() as u64);
            }
            partial.commit()?;
            Ok(Outcome::Copied { byte_count: attributes.size - offset })
        })
        .await
    }

    /// An empty object whose key ends in `/` is how S3 clients store a directory, which is created here.
    fn is_up_to_date(&self, key_suffix: &[u8], attributes: &FileAttributes) -> Result<bool> {
        if attributes.size == 0 && key_suffix.last().is_none_or(|&byte| byte == b'/') {
            if let Some(name) = key_suffix.strip_suffix(b"/").filter(|_| !self.options.dry_run) {
                create_directory(&prepare_destination(&self.directory, name)?)?;
            }
            return Ok(true);
        }
        validate_key_suffix(key_suffix)?;
        let path = self.directory.join(OsStr::from_bytes(key_suffix));
        let Some(metadata) = path.symlink_metadata().ok().filter(fs::Metadata::is_file) else {
            return Ok(false);
        };
        Ok(attributes.matches_file(&path, &FileAttributes::from_file(&metadata), self.options.checksum)?)
    }
}

impl PartialFile {
    fn open(destination: PathBuf, version_id: &str, attributes: FileAttributes) -> Result<Self> {
        let path = destination.with_file_name(format!("{PARTIAL_FILE_PREFIX}{version_id}"));
        let mut file = File::options()
            .read(true)
            .append(true)
            .create(true)
            .mode(if attributes.is_executable { 0o777 } else { 0o666 })
            .custom_flags(libc::O_NOFOLLOW)
            .open(&path)
            .with_context(|| format!("cannot create {}", path.display()))?;
        if let Err(fs::TryLockError::WouldBlock) = file.try_lock() {
            bail!("another process is downloading this file");
        }
        let mut hasher = blake3::Hasher::new();
        match file.metadata()?.len() {
            0 => {}
            // Only the checksum can show that the bytes from an earlier run are still intact.
            length if length <= attributes.size && attributes.checksum.is_some() => {
                file.rewind()?;
                hasher.update_reader(&file)?;
            }
            _ => file.set_len(0)?,
        }
        Ok(Self { file, path, destination, attributes, hasher })
    }

    fn commit(self) -> Result<()> {
        let result = self.verify_and_rename();
        if result.is_err() {
            fs::remove_file(&self.path)?;
        }
        result
    }

    fn verify_and_rename(&self) -> Result<()> {
        if self.attributes.checksum.is_some_and(|checksum| checksum != self.hasher.finalize()) {
            let message =
                "the downloaded file does not match the object's blake3 attribute and was discarded";
            return Err(ExitCode::VerificationFailed.with_message(message));
        }
        if let Some(time) = self.attributes.modified {
            self.file.set_modified(time)?;
        }
        fs::rename(&self.path, &self.destination)
            .with_context(|| format!("cannot write {}", self.destination.display()))
    }
}

async fn delete_extra_files(
    queue: &mut TransferQueue,
    directory: &Path,
    key_suffixes: &HashSet<Arc<[u8]>>,
) -> Result<()> {
    let is_dry_run = queue.options.dry_run;
    for entry in walkdir::WalkDir::new(directory).min_depth(1) {
        let entry = entry?;
        let name = entry.path().strip_prefix(directory)?.as_os_str().as_bytes();
        if entry.file_type().is_file() && !key_suffixes.contains(name) {
            let path = entry.path().to_owned();
            let deletion = run_blocking(0, move || {
                if !is_dry_run {
                    fs::remove_file(path)?;
                }
                Ok(Outcome::Deleted)
            });
            queue.start_transfer(name, 0, deletion).await?;
        }
    }
    queue.join_all_transfers().await
}
