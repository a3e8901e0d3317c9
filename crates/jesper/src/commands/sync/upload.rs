//! Copies a local directory to a key prefix.

use std::collections::BTreeMap;
use std::io::Read;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Result, anyhow, ensure};
use futures::{TryFutureExt, TryStreamExt};
use indicatif::ProgressBar;
use jesper_client::{Address, Client, Metadata, ObjectInfo, PutOptions};
use jesper_types::{Key, KeyRange};

use super::attributes::{FileStatus, ObjectAttributes};
use super::comparison::Comparator;
use super::deletion_guard::{DeletionGuard, SourceState};
use super::exclusions::Exclusions;
use super::mount_points::list_mount_points;
use super::paths::{SourceFile, scan_directory};
use super::source_check::find_unconfirmed_sources;
use super::source_volumes::{SourceVolumes, has_unconfirmed_source, set_unconfirmed_source};
use super::state::SyncState;
use super::{Options, Outcome, TransferQueue, is_small_file, run_blocking};
use crate::connection::build_directory_prefix;
use crate::context::Context;
use crate::input_file::InputFile;

pub async fn upload_directory(
    context: &Context,
    options: Options,
    exclusions: &Exclusions,
    directory: &Path,
    address: &Address,
) -> Result<TransferQueue> {
    let client = context.connect_as_owner(address).await?;
    client.records().prepare_upload();
    let prefix = build_directory_prefix(&address.key)?;
    client.get_visibility(prefix.namespace()).await?;
    let scan = scan_directory(directory, options.follow_symlinks, exclusions)?;
    let address = Address { key: prefix.clone(), ..address.clone() };
    let state = SyncState::load(context, options, "upload", directory, &address)?;
    let has_large_file = scan.files.iter().any(|file| !is_small_file(file.status.size));
    let chunk_loss_ids = if has_large_file {
        client.list_value_losses(&KeyRange::prefix(prefix.as_bytes())).await?
    } else {
        Vec::new()
    };
    let comparator = Arc::new(Comparator { client: client.clone(), state, chunk_loss_ids });
    let state = &comparator.state;
    let mount_points = list_mount_points(&scan)?;
    let volumes = SourceVolumes::new(&scan, &mount_points);
    let mut objects = client.list(client.lab(), KeyRange::prefix(prefix.as_bytes()), u64::MAX);
    let (unconfirmed, mut next_object) = tokio::try_join!(
        find_unconfirmed_sources(&comparator, &scan, &mount_points, &volumes, &prefix),
        objects.try_next().err_into(),
    )?;
    let guard = DeletionGuard::new(&scan, state, &mount_points, unconfirmed, options.force);
    // An interrupted run must not leave keys of an unrecorded mount point.
    state.save_source(guard.get_merged_source())?;
    let total_bytes = scan.files.iter().map(|file| file.status.size).sum();
    let mut queue = TransferQueue::new(context, options, Some(total_bytes));
    for (path, reason) in &scan.ignored {
        queue.print_warning(&format!("ignored {}: {reason}", path.display()));
        queue.summary.ignored_count += 1;
    }
    scan.errors.into_iter().try_for_each(|error| queue.record_failure(error))?;

    let uploader = Arc::new(Uploader {
        client: client.clone(),
        options,
        progress: queue.progress.clone(),
        comparator: comparator.clone(),
        volumes,
        guard,
    });
    let guard = &uploader.guard;
    // Both sides are sorted by key, so one pass pairs them.
    let mut extra_objects = Vec::new();
    for SourceFile { path, key_suffix, status } in scan.files {
        let name = [prefix.name(), &key_suffix].concat();
        let mut existing = None;
        while let Some(object) = next_object.take_if(|object| *object.key().name() <= *name) {
            if object.key().name() == name {
                existing = Some(object);
            } else if options.delete {
                extra_objects.push((object.header.key, object.size));
            }
            next_object = objects.try_next().await?;
        }
        if existing.as_ref().is_some_and(|info| {
            let object = ObjectAttributes::from(info);
            !uploader.needs_source_update(&path, &info.metadata)
                && has_attributes(&object, &status)
                && comparator.is_known_copy(&status, &object)
        }) {
            queue.progress.dec_length(status.size);
            queue.summary.unchanged_count += 1;
            continue;
        }
        let (uploader, key) = (uploader.clone(), Key::new(prefix.namespace(), name));
        let transfer = async move { uploader.upload_file(path, status, key?, existing).await };
        queue.start_transfer(&key_suffix, status.size, transfer).await?;
    }
    queue.join_all_transfers().await?;

    let mut excluded_objects = Vec::new();
    if queue.should_delete() {
        while let Some(object) = next_object {
            extra_objects.push((object.header.key, object.size));
            next_object = objects.try_next().await?;
        }
        let is_excluded = |(key, _): &mut (Key, u64)| exclusions.contains(&key.name()[prefix.name().len()..]);
        excluded_objects.extend(extra_objects.extract_if(.., is_excluded));
        delete_extra_objects(&mut queue, &client, guard, &prefix, extra_objects).await?;
    }
    let excluded_suffixes = excluded_objects.iter().map(|(key, _)| &key.name()[prefix.name().len()..]);
    match queue.should_delete() {
        true => state.save(&guard.build_final_source(excluded_suffixes))?,
        false => state.save(guard.get_merged_source())?,
    }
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
    comparator: Arc<Comparator>,
    volumes: SourceVolumes,
    guard: DeletionGuard,
}

enum Contents {
    /// A small file is read at once, which saves two thread switches and keeps no descriptor open.
    Small(Vec<u8>),
    Large(Box<InputFile>),
}

impl Uploader {
    /// Returns whether `metadata` no longer describes the source of the unchanged file at `path`.
    fn needs_source_update(&self, path: &Path, metadata: &Metadata) -> bool {
        self.volumes.needs_update(path, metadata)
            || (has_unconfirmed_source(metadata) && !self.guard.is_suspect_file(path))
    }

    async fn upload_file(
        self: Arc<Self>,
        path: PathBuf,
        scanned: FileStatus,
        key: Key,
        existing: Option<ObjectInfo>,
    ) -> Result<Outcome> {
        let mut has_equal_contents = false;
        if let Some(info) = &existing
            && let Some(status) =
                Box::pin(self.comparator.find_equal_file(path.clone(), scanned, info)).await?
        {
            if !self.needs_source_update(&path, &info.metadata)
                && has_attributes(&info.into(), &FileStatus { changed_ns: scanned.changed_ns, ..status })
            {
                self.progress.dec_length(scanned.size);
                return Ok(Outcome::Unchanged);
            }
            has_equal_contents = true;
        }
        let input_path = path.clone();
        let (status, contents) = run_blocking(scanned.size, move || open_contents(&input_path)).await?;
        let mut byte_count = status.size;
        if !self.options.dry_run {
            // Metadata such as an ETag describes the contents, which may have changed since the comparison.
            let is_same_file = (status.inode, status.modified_ns) == (scanned.inode, scanned.modified_ns);
            let select_metadata = |checksum| {
                let is_equal = |info: &&ObjectInfo| {
                    ObjectAttributes::from(*info)
                        .checksum
                        .map_or(has_equal_contents && is_same_file, |stored| stored == checksum)
                };
                let mut metadata =
                    existing.as_ref().filter(is_equal).map(|info| info.metadata.clone()).unwrap_or_default();
                set_unconfirmed_source(&mut metadata, self.guard.is_suspect_file(&path));
                self.volumes.set_volume(&path, metadata)
            };
            let (checksum, reused_bytes) =
                self.save_contents(&key, status, contents, existing.as_ref(), select_metadata).await?;
            byte_count = byte_count.saturating_sub(reused_bytes);
            self.comparator.record_copy(&status, checksum);
        }
        Ok(match has_equal_contents {
            true => Outcome::AttributesUpdated { byte_count },
            false => Outcome::Copied { byte_count },
        })
    }

    /// Returns the checksum of the value, and how many of its bytes `existing` has supplied. `select_metadata` maps the
    /// checksum to the metadata that the new version keeps.
    async fn save_contents(
        &self,
        key: &Key,
        status: FileStatus,
        contents: Contents,
        existing: Option<&ObjectInfo>,
        select_metadata: impl Fn(blake3::Hash) -> Metadata,
    ) -> Result<(blake3::Hash, u64)> {
        let build_options = |checksum| PutOptions {
            metadata: status.to_metadata(checksum, select_metadata(checksum)),
            ..PutOptions::default()
        };
        match contents {
            Contents::Small(bytes) => {
                let checksum = blake3::hash(&bytes);
                self.client.put_with(key, bytes, build_options(checksum)).await?;
                self.progress.inc(status.size);
                Ok((checksum, 0))
            }
            Contents::Large(input) => {
                if let Some(existing) = existing.filter(|info| info.is_chunked()) {
                    let append = input.try_save_as_append(&self.client, key, build_options, |byte_count| {
                        self.progress.inc(byte_count)
                    });
                    if let Some((_, checksum)) = Box::pin(append).await? {
                        self.progress.dec_length(existing.size);
                        return Ok((checksum, existing.size));
                    }
                }
                let mut hasher = Box::new(blake3::Hasher::new());
                let inspect = |bytes: &[u8]| {
                    hasher.update(bytes);
                    self.progress.inc(bytes.len() as u64);
                };
                let staged =
                    Box::pin(input.stage_value(&self.client, key, &PutOptions::default(), inspect)).await?;
                Box::pin(staged.commit(build_options(hasher.finalize()))).await?;
                Ok((hasher.finalize(), 0))
            }
        }
    }
}

fn open_contents(path: &Path) -> Result<(FileStatus, Contents)> {
    let input = InputFile::open(path)?;
    let status = FileStatus::from(&input);
    if !is_small_file(status.size) {
        return Ok((status, Contents::Large(input.into())));
    }
    let mut bytes = Vec::with_capacity(status.size as usize + 1);
    let byte_count = (&input.file).take(status.size + 1).read_to_end(&mut bytes)?;
    input.require_unmodified()?;
    ensure!(
        byte_count as u64 == status.size,
        "the file does not have its reported size of {} bytes",
        status.size
    );
    Ok((status, Contents::Small(bytes)))
}

fn has_attributes(object: &ObjectAttributes, file: &FileStatus) -> bool {
    object.matches_source_time(file) && object.is_executable.unwrap_or(false) == file.is_executable
}
