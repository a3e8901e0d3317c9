//! A worker's check that it can start an environment's programs. A shell skips a program whose link target or
//! interpreter is missing, and continues along `PATH` to the worker's own.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    path::{Path, PathBuf},
};

use super::{
    interpreter::read_interpreter,
    task_paths::{MOUNT_PATH, SYSTEM_PROGRAM_DIRECTORIES, is_task_path, normalize_path, resolve_links},
};
use crate::{JobError, Result, sandbox::is_system_path};

/// Linux follows this many interpreters of interpreters.
const MAX_INTERPRETER_DEPTH: usize = 5;

/// Checks the directories of the job's `PATH` that lie in the environment at `host_path`.
pub(crate) fn check_programs(host_path: &Path, variables: &[(String, String)]) -> Result<()> {
    let search_path =
        variables.iter().rfind(|(name, _)| name == "PATH").map_or("/env/bin", |(_, value)| value);
    let directories = std::env::split_paths(search_path).filter(|path| path.starts_with(MOUNT_PATH));
    for directory in BTreeSet::from_iter(directories) {
        let host_directory = find_host_path(host_path, &directory).filter(|path| path.is_dir());
        for entry in host_directory.map(fs::read_dir).transpose()?.into_iter().flatten() {
            let entry = entry?;
            let name = entry.file_name();
            let create_error = |relation: &str, path: &Path| {
                JobError::Unavailable(format!(
                    "the environment's {} {relation} {}, which this node does not offer",
                    name.display(),
                    path.display()
                ))
            };
            if let Ok(target) = entry.path().read_link().map(|target| normalize_path(&target))
                && target.is_absolute()
                && !is_task_path(&target)
                && find_host_path(host_path, &target).is_none()
            {
                return Err(create_error("is a link to", &target));
            }
            // Any other program without its interpreter makes the command fail.
            if SYSTEM_PROGRAM_DIRECTORIES.iter().any(|directory| Path::new(directory).join(&name).exists())
                && let Some(path) = find_missing_file(host_path, directory.join(&name))?
            {
                return Err(create_error("needs", &path));
            }
        }
    }
    Ok(())
}

/// Returns the first file that a task lacks, among the program at `path` and its interpreters.
fn find_missing_file(host_path: &Path, mut path: PathBuf) -> Result<Option<PathBuf>> {
    for _ in 0..MAX_INTERPRETER_DEPTH {
        let Some(file_path) = find_host_path(host_path, &path) else {
            return Ok((path.starts_with(MOUNT_PATH) || !is_task_path(&path)).then_some(path));
        };
        if !file_path.starts_with(host_path) || !file_path.is_file() {
            break;
        }
        let Some(interpreter) = read_interpreter(File::open(file_path)?)? else { break };
        path = interpreter.path;
    }
    Ok(None)
}

/// Returns the existing file that a task sees at `path`, in the environment or a system directory.
/// No other path of the host is examined, because the result would reveal whether it exists.
fn find_host_path(host_path: &Path, path: &Path) -> Option<PathBuf> {
    let path = resolve_links(path, |link| host_path.join(link).read_link().ok())?;
    match path.strip_prefix(MOUNT_PATH) {
        Ok(relative_path) => Some(host_path.join(relative_path)).filter(|path| path.exists()),
        Err(_) if is_system_path(&path) => path.canonicalize().ok().filter(|path| is_system_path(path)),
        Err(_) => None,
    }
}
