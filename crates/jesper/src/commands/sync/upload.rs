//! Copies a local directory to a key prefix.

use std::fs::File;
use std::io::{Cursor, Read};
use std::path::{Path, PathBuf};

use anyhow::Result;
use futures::TryStreamExt;
use indicatif::ProgressBar;
use jesper_client::{Address, CHUNK_BYTES, Client, PutOptions};
use jesper_types::{Key, KeyRange};
use tokio::io::AsyncRead;
use tokio_util::io::InspectReader;

use super::attributes::FileAttributes;
use super::paths::{SourceFile, scan_directory};
use super::{Options, Outcome, TransferQueue, run_blocking};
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

    // Both sides are sorted by key, so one pass pairs them.
    let mut objects = client.list(client.lab(), KeyRange::prefix(prefix.as_bytes()), u64::MAX);
    let mut next_object = objects.try_next().await?;
    let mut extra_keys = Vec::new();
    for SourceFile { path, key_suffix, size } in scan.files {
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
        let (client, progress, key) =
            (client.clone(), queue.progress.clone(), Key::new(prefix.namespace(), name));
        let transfer = async move { upload_file(client, path, key?, existing, options, progress).await };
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

async fn upload_file(
    client: Client,
    path: PathBuf,
    key: Key,
    existing: Option<FileAttributes>,
    options: Options,
    progress: ProgressBar,
) -> Result<Outcome> {
    let (file, attributes, reader) = run_blocking(move || {
        let file = File::open(&path)?;
        let attributes = FileAttributes::from_file(&file.metadata()?);
        let is_unchanged =
            existing.map_or(Ok(false), |object| object.matches_file(&path, &attributes, options.checksum))?;
        let reader = (!is_unchanged).then(|| open_reader(&file, attributes.size)).transpose()?;
        Ok((file, attributes, reader))
    })
    .await?;
    let Some(reader) = reader else {
        progress.dec_length(attributes.size);
        return Ok(Outcome::Unchanged);
    };
    if options.dry_run {
        return Ok(Outcome::Copied { byte_count: attributes.size });
    }
    let mut hasher = Box::new(blake3::Hasher::new());
    let reader = InspectReader::new(reader, |bytes| {
        hasher.update(bytes);
        progress.inc(bytes.len() as u64);
    });
    let staged = client.stage_stream(&key, reader, &PutOptions::default()).await?;
    if staged.size() != attributes.size || file.metadata()?.modified().ok() != attributes.modified {
        staged.discard().await?;
        anyhow::bail!("the file changed while it was read");
    }
    drop(file);
    let metadata = FileAttributes { checksum: Some(hasher.finalize()), ..attributes }.to_metadata();
    staged.commit(PutOptions { metadata, ..PutOptions::default() }).await?;
    Ok(Outcome::Copied { byte_count: attributes.size })
}

/// Reads a small file at once, which saves two thread switches, and streams a large one.
fn open_reader(file: &File, size: u64) -> Result<Box<dyn AsyncRead + Unpin + Send>> {
    if size >= CHUNK_BYTES as u64 {
        return Ok(Box::new(tokio::fs::File::from_std(file.try_clone()?)));
    }
    let mut bytes = Vec::with_capacity(size as usize + 1);
    file.take(size + 1).read_to_end(&mut bytes)?;
    Ok(Box::new(Cursor::new(bytes)))
}
