//! Copies a local directory to a key prefix.

use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Result, ensure};
use futures::TryStreamExt;
use indicatif::ProgressBar;
use jesper_client::{Address, Client, PutOptions};
use jesper_types::{Key, KeyRange};
use tokio_util::io::InspectReader;

use super::attributes::FileAttributes;
use super::paths::{SourceFile, scan_directory};
use super::{Options, Outcome, TransferQueue, is_small_file, run_blocking};
use crate::connection::build_directory_prefix;
use crate::context::Context;

pub async fn upload_directory(
    context: &Context,
    options: Options,
    directory: &Path,
    address: &Address,
) -> Result<TransferQueue> {
    let client = context.connect_as_owner(address).await?;
    let prefix = build_directory_prefix(&address.key)?;
    client.get_visibility(prefix.namespace()).await?;
    let scan = scan_directory(directory, options.follow_symlinks)?;
    let mut queue = TransferQueue::new(context, options, Some(scan.files.iter().map(|file| file.size).sum()));
    for (path, reason) in &scan.ignored {
        queue.print_warning(&format!("ignored {}: {reason}", path.display()));
        queue.summary.ignored_count += 1;
    }
    scan.errors.into_iter().try_for_each(|error| queue.record_failure(error))?;

    let uploader = Arc::new(Uploader { client: client.clone(), options, progress: queue.progress.clone() });
    // Both sides are sorted by key, so one pass pairs them.
    let mut objects = client.list(client.lab(), KeyRange::prefix(prefix.as_bytes()), u64::MAX);
    let mut next_object = objects.try_next().await?;
    let mut extra_keys = Vec::new();
    for SourceFile { path, key_suffix, size, modified } in scan.files {
        let name = [prefix.name(), &key_suffix].concat();
        let mut existing = None;
        while let Some(object) = next_object.take_if(|object| *object.key().name() <= *name) {
            if object.key().name() == name {
                existing = Some(FileAttributes::from_object(&object));
            } else if options.delete {
                extra_keys.push(object.header.key);
            }
            next_object = objects.try_next().await?;
        }
        if !options.checksum && existing.is_some_and(|object| object.has_size_and_time(size, modified)) {
            queue.progress.dec_length(size);
            queue.summary.unchanged_count += 1;
            continue;
        }
        let (uploader, key) = (uploader.clone(), Key::new(prefix.namespace(), name));
        let transfer = async move { uploader.upload_file(path, size, key?, existing).await };
        queue.start_transfer(&key_suffix, size, transfer).await?;
    }
    queue.join_all_transfers().await?;

    if queue.should_delete() {
        while let Some(object) = next_object {
            extra_keys.push(object.header.key);
            next_object = objects.try_next().await?;
        }
        for key in extra_keys {
            let (client, name) = (client.clone(), key.name()[prefix.name().len()..].to_vec());
            let deletion = async move {
                if !options.dry_run {
                    client.delete(&key).await?;
                }
                Ok(Outcome::Deleted)
            };
            queue.start_transfer(&name, 0, deletion).await?;
        }
        queue.join_all_transfers().await?;
    }
    Ok(queue)
}

struct Uploader {
    client: Client,
    options: Options,
    progress: ProgressBar,
}

enum Contents {
    /// A small file is read at once, which saves two thread switches and keeps no descriptor open.
    Small(Vec<u8>),
    Large(File),
}

impl Uploader {
    async fn upload_file(
        &self,
        path: PathBuf,
        size: u64,
        key: Key,
        existing: Option<FileAttributes>,
    ) -> Result<Outcome> {
        let compares_checksum = self.options.checksum;
        let opened = run_blocking(size, move || open_if_changed(&path, existing, compares_checksum)).await?;
        let Some((attributes, contents)) = opened else {
            self.progress.dec_length(size);
            return Ok(Outcome::Unchanged);
        };
        match contents {
            _ if self.options.dry_run => {}
            Contents::Small(bytes) => {
                let options = build_put_options(attributes, blake3::hash(&bytes));
                self.client.put_with(&key, bytes, options).await?;
                self.progress.inc(attributes.size);
            }
            Contents::Large(file) => Box::pin(self.stream_file(file, &key, attributes)).await?,
        }
        Ok(Outcome::Copied { byte_count: attributes.size })
    }

    async fn stream_file(&self, file: File, key: &Key, attributes: FileAttributes) -> Result<()> {
        let mut hasher = blake3::Hasher::new();
        let reader = InspectReader::new(tokio::fs::File::from_std(file.try_clone()?), |bytes| {
            hasher.update(bytes);
            self.progress.inc(bytes.len() as u64);
        });
        let staged = self.client.stage_stream(key, reader, &PutOptions::default()).await?;
        if let Err(error) = require_unmodified(&file, &attributes, staged.size()) {
            staged.discard().await?;
            return Err(error);
        }
        staged.commit(build_put_options(attributes, hasher.finalize())).await?;
        Ok(())
    }
}

/// Returns `None` if the file at `path` holds the bytes of the `existing` object.
fn open_if_changed(
    path: &Path,
    existing: Option<FileAttributes>,
    compares_checksum: bool,
) -> Result<Option<(FileAttributes, Contents)>> {
    let file = File::open(path)?;
    let attributes = FileAttributes::from_file(&file.metadata()?);
    if existing.map_or(Ok(false), |object| object.matches_file(path, &attributes, compares_checksum))? {
        return Ok(None);
    }
    if !is_small_file(attributes.size) {
        return Ok(Some((attributes, Contents::Large(file))));
    }
    let mut bytes = Vec::with_capacity(attributes.size as usize + 1);
    (&file).take(attributes.size + 1).read_to_end(&mut bytes)?;
    require_unmodified(&file, &attributes, bytes.len() as u64)?;
    Ok(Some((attributes, Contents::Small(bytes))))
}

/// Fails unless `file`, from which `read_bytes` were read, still has `attributes`.
fn require_unmodified(file: &File, attributes: &FileAttributes, read_bytes: u64) -> Result<()> {
    ensure!(
        attributes.has_size_and_time(read_bytes, file.metadata()?.modified().ok()),
        "the file changed while it was read"
    );
    Ok(())
}

fn build_put_options(attributes: FileAttributes, checksum: blake3::Hash) -> PutOptions {
    PutOptions {
        metadata: FileAttributes { checksum: Some(checksum), ..attributes }.to_metadata(),
        ..PutOptions::default()
    }
}
