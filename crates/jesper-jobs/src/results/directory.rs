//! The directory of a download. Its results never come from two jobs, even after an interruption.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    io,
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
};

use jesper_local_files::output_file::{PARTIAL_FILE_PREFIX, inherit_permissions};
use jesper_types::{create_directory, sync_and_close, sync_directory};
use tempfile::TempDir;

use crate::{JobError, Result};

/// Collects files in a staging directory until [`Self::commit_files`]. Their names are relative paths.
pub(super) struct ResultDirectory {
    path: PathBuf,
    staging_directory: TempDir,
    /// Shows other commands that `staging_directory` is in use.
    _staging_lock: File,
}

impl ResultDirectory {
    /// Returns the files in `path` that look like results and are not among `names`: each `INDEX.out`, and with
    /// `has_task_directories` each file in a subdirectory that is not hidden. It fails if one of `names` cannot be replaced.
    pub fn list_remaining_files(
        path: &Path,
        names: &BTreeSet<PathBuf>,
        has_task_directories: bool,
    ) -> Result<Vec<PathBuf>> {
        create_directory(path).map_err(|error| describe_path_error("create", path, error))?;
        let parents = list_parents(names);
        let max_depth = if has_task_directories { usize::MAX } else { 1 };
        let mut entries = walkdir::WalkDir::new(path).min_depth(1).max_depth(max_depth).into_iter();
        let mut remaining_names = Vec::new();
        while let Some(entry) = entries.next() {
            let entry = match entry.map_err(io::Error::from) {
                // A concurrent command has removed its staging directory.
                Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
                result => result.map_err(|error| describe_path_error("read", path, error))?,
            };
            let name = entry.path().strip_prefix(path).map_err(io::Error::other)?;
            let is_directory = entry.file_type().is_dir();
            if if is_directory { names.contains(name) } else { parents.contains(name) } {
                return Err(create_type_error(entry.path()));
            }
            let is_hidden = entry.file_name().as_encoded_bytes().starts_with(b".");
            if is_directory
                && is_hidden
                && has_task_directories
                && entry.depth() == 1
                && !parents.contains(name)
            {
                entries.skip_current_dir();
            } else if !is_directory && !names.contains(name) && (entry.depth() > 1 || is_output_name(name)) {
                remaining_names.push(name.to_owned());
            }
        }
        remaining_names.sort();
        Ok(remaining_names)
    }

    pub fn open(path: PathBuf) -> Result<Self> {
        let (staging_directory, _staging_lock) =
            create_staging_directory(&path).map_err(|error| describe_path_error("write to", &path, error))?;
        remove_abandoned_directories(&path, staging_directory.path());
        Ok(Self { path, staging_directory, _staging_lock })
    }

    pub fn get_destination(&self, name: &Path) -> PathBuf {
        self.path.join(name)
    }

    /// It fails if the file system takes `name` for that of another staged file, as one that ignores case does.
    pub fn create_staged_file(&self, name: &Path) -> io::Result<File> {
        // `create_dir_all` would create the staging directory again after another host has removed it.
        for parent in list_parents([name]) {
            create_subdirectory(&self.staging_directory.path().join(parent))?;
        }
        File::create_new(self.staging_directory.path().join(name))
    }

    pub fn close_staged_file(file: File, replaced_path: &Path) -> io::Result<()> {
        inherit_permissions(&file, replaced_path, |mode| mode)?;
        sync_and_close(file)
    }

    /// Removes the files `obsolete_names` and all that will be replaced before it adds the first of `names`.
    pub fn commit_files(self, names: &[PathBuf], obsolete_names: &[PathBuf]) -> Result<()> {
        let parents = list_parents(names.iter().chain(obsolete_names));
        let sync_directories = || {
            parents.iter().try_for_each(|parent| sync_directory(&self.path.join(parent)))?;
            sync_directory(&self.path)
        };
        let move_files = || {
            parents.iter().try_for_each(|parent| create_subdirectory(&self.path.join(parent)))?;
            let mut has_removed_file = false;
            for name in names.iter().chain(obsolete_names) {
                match fs::remove_file(self.path.join(name)) {
                    Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                    result => has_removed_file = result.map(|()| true)?,
                }
            }
            if has_removed_file {
                sync_directories()?;
            }
            for name in names {
                fs::rename(self.staging_directory.path().join(name), self.path.join(name))?;
            }
            sync_directories()
        };
        move_files().map_err(|error| describe_path_error("write to", &self.path, error))
    }
}

pub(super) fn get_output_name(index: u32) -> PathBuf {
    format!("{index}.out").into()
}

pub(super) fn describe_path_error(action: &str, path: &Path, error: io::Error) -> JobError {
    io::Error::new(error.kind(), format!("cannot {action} {}: {error}", path.display())).into()
}

fn create_type_error(path: &Path) -> JobError {
    JobError::Invalid(format!(
        "{} is a symbolic link or a file where the job has a directory, or the reverse; remove it, or use another directory",
        path.display()
    ))
}

fn is_output_name(name: &Path) -> bool {
    let index = name.file_stem().and_then(|stem| stem.to_str()?.parse().ok());
    index.is_some_and(|index| get_output_name(index) == name)
}

/// Returns the directories that hold `names`, each before its subdirectories.
fn list_parents<'a, P: AsRef<Path> + ?Sized + 'a>(
    names: impl IntoIterator<Item = &'a P>,
) -> BTreeSet<&'a Path> {
    let ancestors = names.into_iter().flat_map(|name| name.as_ref().ancestors().skip(1));
    ancestors.filter(|parent| !parent.as_os_str().is_empty()).collect()
}

/// Creates `path` unless it is a directory. A symbolic link is none.
fn create_subdirectory(path: &Path) -> io::Result<()> {
    match fs::create_dir(path) {
        Err(_) if path.symlink_metadata().is_ok_and(|metadata| metadata.is_dir()) => Ok(()),
        result => result,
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
