//! Copies a key prefix to a local directory. A file gets its final name only when it is verified and durable.

use std::collections::{BTreeSet, HashSet};
use std::fs::{self, File, Permissions};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, LazyLock};

use anyhow::{Context as _, Result};
use futures::TryStreamExt;
use indicatif::ProgressBar;
use jesper_client::{Address, ObjectInfo, ObjectView, ReadAddress};
use jesper_types::{KeyRange, get_parent_directory};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use super::attributes::{FileStatus, ObjectAttributes};
use super::comparison::Comparator;
use super::exclusions::Exclusions;
use super::key_suffixes::KeySuffixes;
use super::partial_file::PartialFile;
use super::paths::{create_directory, find_existing_entry, parse_directory_marker, prepare_destination};
use super::state::{SourceRecord, SyncState};
use super::{Options, Outcome, TransferQueue, run_blocking};
use crate::connection::build_directory_prefix;
use crate::context::Context;
use crate::exit::ExitCode;
use crate::output_file::{MAX_CONCURRENT_FSYNCS, sync_directories};

pub async fn download_prefix(
    context: &Context,
    options: Options,
    exclusions: Exclusions,
    source: &ReadAddress,
    directory: &Path,
) -> Result<TransferQueue> {
    let client = context.connect()?;
    let address = &source.address;
    let prefix = Address { key: build_directory_prefix(&address.key)?, ..address.clone() };
    let range = KeyRange::prefix(prefix.key.as_bytes());
    let view = client.open_view(source).await?;
    let mut objects = view.list(range, u64::MAX);
    let mut next_object = objects.try_next().await?;
    if next_object.is_none() {
        return Err(ExitCode::Absent.with_message(format!("no key starts with {prefix}")));
    }
    if !options.dry_run {
        jesper_types::create_directory(directory)
            .with_context(|| format!("cannot create {}", directory.display()))?;
    }

    let mut queue = TransferQueue::new(context, options, None);
    let state = SyncState::load(context, options, "download", directory, &prefix)?;
    let downloader = Arc::new(Downloader {
        view,
        exclusions,
        directory: directory.into(),
        options,
        progress: queue.progress.clone(),
        // A local file stays correct if its value loses chunks.
        comparator: Arc::new(Comparator { client, state, chunk_loss_ids: Vec::new() }),
        open_file_permits: Semaphore::new(MAX_CONCURRENT_FSYNCS),
        changed_directories: Mutex::default(),
        deferred: Mutex::default(),
    });
    let mut key_suffixes = Vec::new();
    while let Some(info) = next_object {
        let key_suffix: Arc<[u8]> = info.key().name()[prefix.key.name().len()..].into();
        if !downloader.exclusions.contains(&key_suffix) {
            let download = Download { info, key_suffix: key_suffix.clone(), can_defer: options.delete };
            downloader.start_download(&mut queue, download).await?;
            key_suffixes.push(key_suffix);
        }
        next_object = objects.try_next().await?;
    }
    queue.join_all_transfers().await?;
    sync_directories(downloader.changed_directories.lock().drain())?;
    downloader.finish_deferred_downloads(&mut queue, &key_suffixes).await?;
    // Without a failure, every suffix is a validated path below `directory`.
    if queue.first_error.is_some() {
        key_suffixes.clear();
    }
    let key_suffixes = KeySuffixes::new(directory.into(), &key_suffixes);
    if let Some(names) = key_suffixes.find_collision() {
        let [first, second] = names.map(String::from_utf8_lossy);
        queue.record_failure(anyhow::anyhow!(
            "the file system maps {first:?} and {second:?} to the same file"
        ))?;
    }
    if queue.should_delete() && directory.exists() {
        let parents = downloader.delete_extra_files(&mut queue, directory, &key_suffixes).await?;
        downloader
            .remove_empty_directories(parents.iter().flat_map(|parent| parent.ancestors()), &key_suffixes);
    }
    downloader.comparator.state.save(&SourceRecord::default())?;
    Ok(queue)
}

struct Downloader {
    view: ObjectView,
    exclusions: Exclusions,
    directory: PathBuf,
    options: Options,
    progress: ProgressBar,
    comparator: Arc<Comparator>,
    open_file_permits: Semaphore,
    /// The directories with renames that are not yet durable.
    changed_directories: Mutex<HashSet<PathBuf>>,
    /// The downloads that wait for the deletion of a conflicting path.
    deferred: Mutex<Vec<(PathBuf, Download)>>,
}

struct Download {
    info: ObjectInfo,
    key_suffix: Arc<[u8]>,
    can_defer: bool,
}

enum DestinationState {
    /// No transfer is needed.
    Current(Outcome),
    Outdated,
    /// A file exists, and only its contents can show whether it is current.
    Unverified(PathBuf, Box<fs::Metadata>),
    /// The path is a file where a directory is needed, or the reverse.
    Conflict(PathBuf),
}

impl Downloader {
    async fn start_download(self: &Arc<Self>, queue: &mut TransferQueue, download: Download) -> Result<()> {
        let (key_suffix, size) = (download.key_suffix.clone(), download.info.size);
        queue.start_transfer(&key_suffix, size, self.clone().download_object(download)).await
    }

    async fn download_object(self: Arc<Self>, download: Download) -> Result<Outcome> {
        let attributes = ObjectAttributes::from(&download.info);
        let (downloader, key_suffix) = (self.clone(), download.key_suffix.clone());
        let mut destination =
            run_blocking(attributes.size, move || downloader.inspect_destination(&key_suffix, &attributes))
                .await?;
        if let DestinationState::Unverified(path, metadata) = destination {
            destination = Box::pin(self.verify_destination(path, metadata, &download.info)).await?;
        }
        match destination {
            DestinationState::Current(outcome) => Ok(outcome),
            DestinationState::Conflict(path) if !download.can_defer => {
                anyhow::bail!("{} is needed both as a file and as a directory", path.display())
            }
            _ if self.options.dry_run => Ok(Outcome::Copied { byte_count: attributes.size }),
            DestinationState::Conflict(path) => {
                self.deferred.lock().push((path, Download { can_defer: false, ..download }));
                Ok(Outcome::Deferred)
            }
            DestinationState::Outdated | DestinationState::Unverified(..) => {
                self.download_file(download, attributes).await
            }
        }
    }

    async fn download_file(
        self: Arc<Self>,
        download: Download,
        attributes: ObjectAttributes,
    ) -> Result<Outcome> {
        let Download { info, key_suffix, .. } = download;
        let version_id = hex::encode(&info.header.compute_hash()[..16]);
        let object = self.view.open_object(info).await?;
        let _permit = self.open_file_permits.acquire().await?;
        let (downloader, runtime) = (self.clone(), tokio::runtime::Handle::current());
        let (partial, offset) = run_blocking(attributes.size, move || {
            let destination = prepare_destination(&downloader.directory, &key_suffix)?;
            let mut partial = PartialFile::open(destination, &version_id, attributes)?;
            let offset = partial.get_size();
            let mut pieces = object.stream_range(offset..attributes.size);
            while let Some(piece) = runtime.block_on(pieces.try_next())? {
                partial.append_bytes(&piece)?;
                downloader.progress.inc(piece.len() as u64);
            }
            Ok((partial, offset))
        })
        .await?;
        self.changed_directories.lock().insert(get_parent_directory(&partial.destination).into());
        let status = tokio::task::spawn_blocking(|| partial.commit()).await??;
        self.comparator.record_copy(&status, attributes.content_hash);
        Ok(Outcome::Copied { byte_count: attributes.size - offset })
    }

    /// Compares an object with its destination, and makes the changes that need no transfer.
    fn inspect_destination(&self, key_suffix: &[u8], object: &ObjectAttributes) -> Result<DestinationState> {
        if let Some(name) = parse_directory_marker(key_suffix, object.size) {
            return self.create_marked_directory(name);
        }
        let entry = find_existing_entry(&self.directory, key_suffix)?;
        let Some((path, metadata)) = entry.filter(|(_, metadata)| metadata.is_file() || metadata.is_dir())
        else {
            return Ok(DestinationState::Outdated);
        };
        if metadata.is_dir() || self.get_key_suffix(&path) != key_suffix {
            return Ok(DestinationState::Conflict(path));
        }
        Ok(match self.comparator.is_known_copy(&FileStatus::from(&metadata), object) {
            true => self.reconcile_attributes(&path, &metadata, object),
            false => DestinationState::Unverified(path, metadata.into()),
        })
    }

    async fn verify_destination(
        self: &Arc<Self>,
        path: PathBuf,
        metadata: Box<fs::Metadata>,
        info: &ObjectInfo,
    ) -> Result<DestinationState> {
        if self.comparator.find_equal_file(path.clone(), FileStatus::from(&*metadata), info).await?.is_none()
        {
            return Ok(DestinationState::Outdated);
        }
        let (downloader, object) = (self.clone(), ObjectAttributes::from(info));
        run_blocking(object.size, move || Ok(downloader.reconcile_attributes(&path, &metadata, &object)))
            .await
    }

    /// Gives the attributes of `object` to the file at `path`, which has its contents.
    fn reconcile_attributes(
        &self,
        path: &Path,
        metadata: &fs::Metadata,
        object: &ObjectAttributes,
    ) -> DestinationState {
        if object.matches_modified_time(&metadata.into())
            && object.adjust_mode(metadata.mode()) == metadata.mode()
        {
            return DestinationState::Current(Outcome::Unchanged);
        }
        // Another hard link can be outside the directory, and only the file's owner can set attributes.
        if metadata.nlink() == 1 && (self.options.dry_run || self.update_attributes(path, object).is_ok()) {
            return DestinationState::Current(Outcome::AttributesUpdated { byte_count: 0 });
        }
        DestinationState::Outdated
    }

    fn create_marked_directory(&self, name: &[u8]) -> Result<DestinationState> {
        if !name.is_empty() {
            match find_existing_entry(&self.directory, name)? {
                Some((path, metadata)) if metadata.is_file() => return Ok(DestinationState::Conflict(path)),
                _ if self.options.dry_run => {}
                _ => create_directory(&prepare_destination(&self.directory, name)?)?,
            }
        }
        Ok(DestinationState::Current(Outcome::Unchanged))
    }

    /// It records no fingerprint, because the new ctime would hide a write since the comparison.
    fn update_attributes(&self, path: &Path, object: &ObjectAttributes) -> io::Result<()> {
        let file = File::options().read(true).custom_flags(libc::O_NOFOLLOW).open(path)?;
        file.set_modified(object.get_modified_time())?;
        file.set_permissions(Permissions::from_mode(object.adjust_mode(file.metadata()?.mode())))
    }

    /// Deletes the conflicting paths that the source lacks, and runs the downloads that waited for that.
    async fn finish_deferred_downloads(
        self: &Arc<Self>,
        queue: &mut TransferQueue,
        key_suffixes: &[Arc<[u8]>],
    ) -> Result<()> {
        let (paths, downloads): (BTreeSet<_>, Vec<_>) = self.deferred.lock().drain(..).unzip();
        let key_suffixes = LazyLock::new(|| KeySuffixes::new(self.directory.clone(), key_suffixes));
        for path in paths {
            if queue.should_delete() && path.exists() {
                self.delete_extra_files(queue, &path, &key_suffixes).await?;
                let entries = walkdir::WalkDir::new(path).contents_first(true).into_iter().flatten();
                self.remove_empty_directories(entries.map(walkdir::DirEntry::into_path), &key_suffixes);
            }
        }
        for download in downloads {
            self.start_download(queue, download).await?;
        }
        queue.join_all_transfers().await?;
        sync_directories(self.changed_directories.lock().drain())
    }

    /// Deletes the regular files at and below `root` that have no key. Returns their directories.
    async fn delete_extra_files(
        &self,
        queue: &mut TransferQueue,
        root: &Path,
        key_suffixes: &KeySuffixes,
    ) -> Result<BTreeSet<PathBuf>> {
        let mut paths = Vec::new();
        for entry in walkdir::WalkDir::new(root) {
            let entry = entry?;
            let key_suffix = self.get_key_suffix(entry.path());
            let is_kept = key_suffix.is_empty()
                || self.exclusions.contains(key_suffix)
                || key_suffixes.contains(key_suffix);
            if entry.file_type().is_file() && !is_kept {
                paths.push(entry.into_path());
            }
        }
        let is_dry_run = self.options.dry_run;
        for path in &paths {
            let deleted_path = path.clone();
            let deletion = run_blocking(0, move || {
                if !is_dry_run {
                    fs::remove_file(deleted_path)?;
                }
                Ok(Outcome::Deleted)
            });
            queue.start_transfer(self.get_key_suffix(path), 0, deletion).await?;
        }
        queue.join_all_transfers().await?;
        Ok(paths.iter().map(|path| get_parent_directory(path).into()).collect())
    }

    /// Removes, in order, those of `paths` that are empty directories below the destination and have no marker.
    fn remove_empty_directories(&self, paths: impl Iterator<Item: AsRef<Path>>, key_suffixes: &KeySuffixes) {
        for path in paths.filter(|_| !self.options.dry_run) {
            let name = self.get_key_suffix(path.as_ref());
            if !name.is_empty() && !key_suffixes.contains(&[name, b"/"].concat()) {
                // It fails for every other entry.
                let _ = fs::remove_dir(&path);
            }
        }
    }

    /// Returns `path` relative to the destination directory. It is empty unless `path` is below it.
    fn get_key_suffix<'a>(&self, path: &'a Path) -> &'a [u8] {
        path.strip_prefix(&self.directory).map_or(&[], |suffix| suffix.as_os_str().as_bytes())
    }
}
