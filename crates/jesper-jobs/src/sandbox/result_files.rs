//! Finds the files that a native task leaves in its working directory or its home directory, which end with the task.

use std::{
    io,
    path::{Path, PathBuf},
};

use cap_std::{ambient_authority, fs::Dir};

use super::background::list_processes;

pub(super) const WORKING_DIRECTORY: &str = "/output";
pub(super) const HOME_DIRECTORY: &str = "/home";
/// A directory at this depth counts as a file, which bounds the open descriptors.
const MAX_DEPTH: usize = 32;

/// Returns the path of a file that is left by the task that bubblewrap process `root_pid` runs.
pub(super) fn find_result_file(root_pid: u32) -> io::Result<Option<PathBuf>> {
    let init_pid = list_processes(root_pid, 1).pop().ok_or(io::ErrorKind::NotFound)?;
    for path in [WORKING_DIRECTORY, HOME_DIRECTORY] {
        // Background processes can still replace entries by links. A `Dir` follows none out of the directory.
        let directory = Dir::open_ambient_dir(format!("/proc/{init_pid}/root{path}"), ambient_authority())?;
        if let Some(file_path) = find_file(&directory, Path::new(path), 1)? {
            return Ok(Some(file_path));
        }
    }
    Ok(None)
}

fn find_file(directory: &Dir, directory_path: &Path, depth: usize) -> io::Result<Option<PathBuf>> {
    for entry in directory.entries()? {
        let entry = entry?;
        // Libraries keep their caches and settings there, as in `~/.cache`.
        if directory_path == HOME_DIRECTORY && entry.file_name().as_encoded_bytes().starts_with(b".") {
            continue;
        }
        let path = directory_path.join(entry.file_name());
        if !entry.file_type()?.is_dir() || depth == MAX_DEPTH {
            return Ok(Some(path));
        }
        // A directory that cannot be listed may hold files.
        let result = entry.open_dir().and_then(|subdirectory| find_file(&subdirectory, &path, depth + 1));
        if let Some(file_path) = result.unwrap_or(Some(path)) {
            return Ok(Some(file_path));
        }
    }
    Ok(None)
}
