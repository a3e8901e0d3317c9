//! Copies a local directory to a key prefix.

use std::collections::BTreeMap;
use std::io::Read;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Result, anyhow, ensure};
use futures::TryStreamExt;
use indicatif::ProgressBar;
use jesper_client::{Address, Client, PutOptions};
use jesper_types::{Key, KeyRange};

use super::attributes::{FileStatus, ObjectAttributes};
use super::deletion_guard::{DeletionGuard, SourceState};
use super::paths::{SourceFile, scan_directory};
use super::state::{SyncState, UNRELIABLE_CTIME};
use super::{Options, Outcome, TransferQueue, is_small_file, run_blocking};
use crate::connection::build_directory_prefix;
use crate::context::Context;
use crate::input_file::InputFile;

pub async fn upload_directory(
    context: &Context,
    options: Options,
    directory: &Path,
    address: &Address,
) -> Result<TransferQueue> {
    let client = context.connect_as_owner(address).await?;
    client.records().prepare_upload();
    let prefix = build_directory_prefix(&address.key)?;
    client.get_visibility(prefix.namespace()).await?;
    let scan = scan_directory(directory, options.follow_symlinks)?;
    let address = Address { key: prefix.clone(), ..address.clone() };
    let state = SyncState::load(context, options, "upload", directory, &address)?;
    let guard = DeletionGuard::new(&scan, &state, options.force);
    let total_bytes = scan.files.iter().map(|file| file.status.size).sum();
    let mut queue = TransferQueue::new(context, options, Some(total_bytes));
    for (path, reason) in &scan.ignored {
        queue.print_warning(&format!("ignored {}: {reason}", path.display()));
        queue.summary.ignored_count += 1;
    }
    scan.errors.into_iter().try_for_each(|error| queue.record_failure(error))?;

    let uploader =
        Arc::new(Uploader { client: client.clone(), options, progress: queue.progress.clone(), state });
    // Both sides are sorted by key, so one pass pairs them.
    let mut objects = client.list(client.lab(), KeyRange::prefix(prefix.as_bytes()), u64::MAX);
    let mut next_object = objects.try_next().await?;
    let mut extra_objects = Vec::new();
    for SourceFile { path, key_suffix, status } in scan.files {
        let name = [prefix.name(), &key_suffix].concat();
        let mut existing = None;
        while let Some(object) = next_object.take_if(|object| *object.key().name() <= *name) {
            if object.key().name() == name {
                existing = Some(ObjectAttributes::from(&object));
            } else if options.delete {
                extra_objects.push((object.header.key, object.size));
            }
            next_object = objects.try_next().await?;
        }
        if existing.is_some_and(|object| {
            has_attributes(&object, &status) && uploader.state.is_known_copy(&status, &object)
        }) {
            queue.progress.dec_length(status.size);
            queue.summary.unchanged_count += 1;
            continue;
        }
        let (uploader, key) = (uploader.clone(), Key::new(prefix.namespace(), name));
        let transfer = async move { uploader.upload_file(path, status.size, key?, existing).await };
        queue.start_transfer(&key_suffix, status.size, transfer).await?;
    }
    queue.join_all_transfers().await?;

    if queue.should_delete() {
        while let Some(object) = next_object {
            extra_objects.push((object.header.key, object.size));
            next_object = objects.try_next().await?;
        }
        delete_extra_objects(&mut queue, &client, &guard, &prefix, extra_objects).await?;
    }
    uploader.state.save(&guard.into_mount_points(&uploader.state, queue.should_delete()))?;
    Ok(queue)
}

/// Deletes the `objects`, each a key with its size, whose source is absent. An unread source is a failure.
async fn delete_extra_objects(
    queue: &mut TransferQueue,
    client: &Client,
    guard: &DeletionGuard,
    prefix: &Key,
    objects: Vec<(Key, u64)>,
) -> Result<()> {
    let is_dry_run = queue.options.dry_run;
    let mut kept_counts = BTreeMap::<_, u64>::new();
    for (key, size) in objects {
        let key_suffix = key.name()[prefix.name().len()..].to_vec();
        match guard.classify_key(&key_suffix, size) {
            SourceState::Directory => {}
            SourceState::Unread { path, reason } => *kept_counts.entry((path, reason)).or_default() += 1,
            SourceState::Absent => {
                let client = client.clone();
                let deletion = async move {
                    if !is_dry_run {
                        client.delete(&key).await?;
                    }
                    Ok(Outcome::Deleted)
                };
                queue.start_transfer(&key_suffix, 0, deletion).await?;
            }
        }
    }
    queue.join_all_transfers().await?;
    kept_counts.into_iter().try_for_each(|((path, reason), key_count)| {
        queue.record_failure(anyhow!("kept {key_count} keys of {}: {reason}", path.display()))
    })
}

struct Uploader {
    client: Client,
    options: Options,
    progress: ProgressBar,
    state: SyncState,
}

/// A file that differs from its object.
struct ChangedFile {
    status: FileStatus,
    contents: Contents,
    /// Whether only the attributes differ. Versions share no chunks, so the contents are uploaded anyway.
    has_equal_contents: bool,
}

enum Contents {
    /// A small file is read at once, which saves two thread switches and keeps no descriptor open.
    Small(Vec<u8>),
    Large(Box<InputFile>),
}

impl Uploader {
    async fn upload_file(
        self: Arc<Self>,
        path: PathBuf,
        size: u64,
        key: Key,
        existing: Option<ObjectAttributes>,
    ) -> Result<Outcome> {
        let uploader = self.clone();
        let opened = run_blocking(size, move || uploader.open_if_changed(&path, existing)).await?;
        let Some(ChangedFile { status, contents, has_equal_contents }) = opened else {
            self.progress.dec_length(size);
            return Ok(Outcome::Unchanged);
        };
        if !self.options.dry_run {
            let checksum = self.save_contents(&key, status, contents).await?;
            self.state.record_file(&status, checksum);
        }
        Ok(match has_equal_contents {
            true => Outcome::AttributesUpdated { byte_count: status.size },
            false => Outcome::Copied { byte_count: status.size },
        })
    }

    /// Returns the checksum of the saved bytes.
    async fn save_contents(&self, key: &Key, status: FileStatus, contents: Contents) -> Result<blake3::Hash> {
        let build_options =
            |checksum| PutOptions { metadata: status.to_metadata(checksum), ..PutOptions::default() };
        match contents {
            Contents::Small(bytes) => {
                let checksum = blake3::hash(&bytes);
                self.client.put_with(key, bytes, build_options(checksum)).await?;
                self.progress.inc(status.size);
                Ok(checksum)
            }
            Contents::Large(input) => {
                let mut hasher = Box::new(blake3::Hasher::new());
                let inspect = |bytes: &[u8]| {
                    hasher.update(bytes);
                    self.progress.inc(bytes.len() as u64);
                };
                let staged =
                    Box::pin(input.stage_value(&self.client, key, &PutOptions::default(), inspect)).await?;
                Box::pin(staged.commit(build_options(hasher.finalize()))).await?;
                Ok(hasher.finalize())
            }
        }
    }

    /// Returns `None` if the file at `path` has the contents and attributes of the `existing` object.
    fn open_if_changed(
        &self,
        path: &Path,
        existing: Option<ObjectAttributes>,
    ) -> Result<Option<ChangedFile>> {
        let input = InputFile::open(path)?;
        let mut status = FileStatus::from(&input.metadata);
        if !input.has_reliable_timestamps() {
            status.changed_ns = UNRELIABLE_CTIME;
        }
        let has_equal_contents =
            existing.map_or(Ok(false), |object| self.state.compare_contents(path, &status, &object))?;
        if has_equal_contents && existing.is_some_and(|object| has_attributes(&object, &status)) {
            return Ok(None);
        }
        if !is_small_file(status.size) {
            return Ok(Some(ChangedFile {
                status,
                contents: Contents::Large(input.into()),
                has_equal_contents,
            }));
        }
        let mut bytes = Vec::with_capacity(status.size as usize + 1);
        let byte_count = (&input.file).take(status.size + 1).read_to_end(&mut bytes)?;
        input.require_unmodified()?;
        ensure!(
            byte_count as u64 == status.size,
            "the file does not have its reported size of {} bytes",
            status.size
        );
        Ok(Some(ChangedFile { status, contents: Contents::Small(bytes), has_equal_contents }))
    }
}

fn has_attributes(object: &ObjectAttributes, file: &FileStatus) -> bool {
    object.matches_modified_time(file) && object.is_executable.unwrap_or(false) == file.is_executable
}
