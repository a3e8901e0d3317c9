//! The directory of `job results -o`. Its `INDEX.out` files never come from two jobs, even after an interruption.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    io::{self, Write},
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
};

use anyhow::{Context as _, Result};
use futures::TryStreamExt;
use jesper_jobs::JobClient;
use jesper_types::{JobId, WorkReceipt, create_directory, sync_and_close, sync_directory};
use tempfile::TempDir;
use tokio::sync::Mutex;

use crate::{
    exit::ExitCode,
    output_file::{PARTIAL_FILE_PREFIX, inherit_permissions},
};

const MAX_SMALL_OUTPUT_BYTES: u64 = 4 << 20;

/// Collects outputs in a staging directory until [`Self::commit_outputs`].
pub struct ResultDirectory {
    path: PathBuf,
    staging_directory: TempDir,
    /// Shows other commands that `staging_directory` is in use.
    _staging_lock: File,
    /// The files that an earlier command downloaded before their lab was excluded.
    suspect_indexes: BTreeSet<u32>,
    /// Held during the download of a large output, which prefetches its own chunks.
    large_download_lock: Mutex<()>,
}

impl ResultDirectory {
    /// Fails if `path` has an `INDEX.out` that is no output of job `id` and that no selected result will replace.
    pub async fn open(
        path: PathBuf,
        jobs: &JobClient,
        id: JobId,
        is_selected: impl Fn(&WorkReceipt) -> bool,
        is_suspect: impl Fn(&WorkReceipt) -> bool,
    ) -> Result<Self> {
        create_directory(&path).with_context(|| format!("cannot create {}", path.display()))?;
        let mut foreign_indexes =
            list_indexes(&path).with_context(|| format!("cannot read {}", path.display()))?;
        let (header, mut receipts) = (jobs.get_header(id).await?, jobs.list_receipts(id));
        let mut suspect_indexes = BTreeSet::new();
        while !foreign_indexes.is_empty()
            && let Some(receipt) = receipts.try_next().await?
        {
            let index = receipt.result().task.index;
            let has_output = || {
                let file = File::open(get_output_path(&path, index));
                let digest = file
                    .and_then(|file| Ok(header.create_output_hasher(index).update_reader(file)?.finalize()));
                digest.is_ok_and(|digest| digest == receipt.result().output_digest)
            };
            if is_selected(&receipt) || has_output() {
                foreign_indexes.remove(&index);
                suspect_indexes.extend(is_suspect(&receipt).then_some(index));
            }
        }
        if let Some(&index) = foreign_indexes.first() {
            return Err(ExitCode::Usage.with_message(format!(
                "{} is not an output of job {id:.12} and would not be replaced; remove all such files ({}), or use another directory",
                get_output_path(&path, index).display(),
                foreign_indexes.len()
            )));
        }
        let (staging_directory, _staging_lock) =
            create_staging_directory(&path).with_context(|| format!("cannot write to {}", path.display()))?;
        remove_abandoned_directories(&path, staging_directory.path());
        Ok(Self {
            path,
            staging_directory,
            _staging_lock,
            suspect_indexes,
            large_download_lock: Mutex::default(),
        })
    }

    pub async fn stage_output(&self, jobs: &JobClient, receipt: &WorkReceipt) -> Result<()> {
        let index = receipt.result().task.index;
        let destination = get_output_path(&self.path, index);
        let describe_error = || format!("cannot write {}", destination.display());
        let _guard = match receipt.result().output_size > MAX_SMALL_OUTPUT_BYTES {
            true => Some(self.large_download_lock.lock().await),
            false => None,
        };
        let mut pieces = jobs.open_output(receipt).await?;
        let mut file = File::create(get_output_path(self.staging_directory.path(), index))
            .with_context(describe_error)?;
        while let Some(piece) = pieces.try_next().await? {
            file.write_all(&piece).with_context(describe_error)?;
        }
        inherit_permissions(&file, &destination, |mode| mode).with_context(describe_error)?;
        tokio::task::spawn_blocking(|| sync_and_close(file)).await?.with_context(describe_error)
    }

    /// Removes the suspect files and all that will be replaced before it adds the first new one.
    pub fn commit_outputs(&self) -> Result<()> {
        let move_files = || {
            let staged_indexes = list_indexes(self.staging_directory.path())?;
            for &index in list_indexes(&self.path)?.intersection(&(&staged_indexes | &self.suspect_indexes)) {
                match fs::remove_file(get_output_path(&self.path, index)) {
                    // A concurrent command has removed the file.
                    Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                    result => result?,
                }
            }
            sync_directory(&self.path)?;
            for index in staged_indexes {
                fs::rename(
                    get_output_path(self.staging_directory.path(), index),
                    get_output_path(&self.path, index),
                )?;
            }
            sync_directory(&self.path)
        };
        move_files().with_context(|| format!("cannot write to {}", self.path.display()))
    }
}

/// Returns a new directory in `parent`, and the descriptor that holds its lock.
fn create_staging_directory(parent: &Path) -> io::Result<(TempDir, File)> {
    loop {
        let directory = tempfile::Builder::new()
            .prefix(PARTIAL_FILE_PREFIX)
            .permissions(fs::Permissions::from_mode(0o700))
            .tempdir_in(parent)?;
        // On a file system without locks, no command removes another one's directory.
        let lock = File::open(directory.path()).inspect(|file| drop(file.lock()));
        // A concurrent command can remove the directory before it is locked.
        if directory.path().try_exists()? {
            return Ok((directory, lock?));
        }
    }
}

/// Removes the staging directories that killed commands have left in `parent`, where permissions allow it.
fn remove_abandoned_directories(parent: &Path, staging_directory: &Path) {
    for entry in fs::read_dir(parent).into_iter().flatten().flatten() {
        let name = entry.file_name();
        if name.as_encoded_bytes().starts_with(PARTIAL_FILE_PREFIX.as_bytes())
            && staging_directory.file_name() != Some(&name)
            && entry.file_type().is_ok_and(|file_type| file_type.is_dir())
            && let Ok(lock) = File::open(entry.path())
            && lock.try_lock().is_ok()
        {
            // A lock may not reach other hosts. After the rename, their command fails and commits no subset.
            let destination = staging_directory.join(name);
            let _ = fs::rename(entry.path(), &destination).and_then(|()| fs::remove_dir_all(destination));
        }
    }
}

fn get_output_path(directory: &Path, index: u32) -> PathBuf {
    directory.join(format!("{index}.out"))
}

fn list_indexes(directory: &Path) -> io::Result<BTreeSet<u32>> {
    let mut indexes = BTreeSet::new();
    for entry in fs::read_dir(directory)? {
        let path = entry?.path();
        let index = path.file_stem().and_then(|stem| stem.to_str()?.parse().ok());
        indexes.extend(index.filter(|&index| get_output_path(directory, index) == path));
    }
    Ok(indexes)
}
