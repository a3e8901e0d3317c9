//! Finds the files that a native task leaves in its working directory, which ends with the task.

use std::{
    io,
    path::{Path, PathBuf},
};

use cap_std::{ambient_authority, fs::Dir};

use super::background::list_processes;

pub(super) const WORKING_DIRECTORY: &str = "/output";
/// A directory at this depth counts as a file, which bounds the open descriptors.
const MAX_DEPTH: usize = 32;

/// Returns the relative path of a file in the working directory of the task that bubblewrap process `root_pid` runs.
pub(super) fn find_result_file(root_pid: u32) -> io::Result<Option<PathBuf>> {
    let init_pid = list_processes(root_pid, 1).pop().ok_or(io::ErrorKind::NotFound)?;
    // Background processes can still replace entries by links. A `Dir` follows none out of the directory.
    let path = format!("/proc/{init_pid}/root{WORKING_DIRECTORY}");
    find_file(&Dir::open_ambient_dir(path, ambient_authority())?, Path::new(""))
}

fn find_file(directory: &Dir, directory_path: &Path) -> io::Result<Option<PathBuf>> {
    for entry in directory.entries()? {
        let entry = entry?;
        let path = directory_path.join(entry.file_name());
        if !entry.file_type()?.is_dir() || path.iter().count() == MAX_DEPTH {
            return Ok(Some(path));
        }
        // A directory that cannot be listed may hold files.
        let result = entry.open_dir().and_then(|subdirectory| find_file(&subdirectory, &path));
        if let Some(file_path) = result.unwrap_or(Some(path)) {
            return Ok(Some(file_path));
        }
    }
    Ok(None)
}
