//! Finds and archives the files that a native task leaves in its working directory or its home directory, which end
//! with the task.

use std::{
    fs,
    io::{self, Read},
    path::{Path, PathBuf},
};

use cap_std::{
    ambient_authority,
    fs::{Dir, OpenOptions, OpenOptionsExt},
};

use super::{
    Capture, FIXED_FILE_TIME_SECONDS, TaskError, background::list_processes,
    process_tree::measure_process_tree,
};

pub(super) const WORKING_DIRECTORY: &str = "/output";
pub(super) const HOME_DIRECTORY: &str = "/home";
/// A directory at this depth counts as a file, which bounds the open descriptors.
pub(super) const MAX_DEPTH: usize = 32;
/// The most files and directories in the working directory of a task that saves them.
pub(crate) const MAX_OUTPUT_FILES: usize = 10_000;

/// Returns the path of a file that the task of bubblewrap process `root_pid` has left in one of `directories`.
pub(super) fn find_result_file(root_pid: u32, directories: &[&str]) -> io::Result<Option<PathBuf>> {
    for path in directories {
        if let Some(file_path) = find_file(&open_task_directory(root_pid, path)?, Path::new(path), 1)? {
            return Ok(Some(file_path));
        }
    }
    Ok(None)
}

/// Returns whether a process of the task has a file in the working directory open, and so may still write it.
pub(super) fn has_open_output_file(root_pid: u32, max_threads: usize) -> bool {
    let list_descriptors = |pid| fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten();
    let descriptors = measure_process_tree(root_pid, max_threads).pids.into_iter().flat_map(list_descriptors);
    descriptors
        .filter_map(|descriptor| fs::read_link(descriptor.path()).ok())
        .any(|path| path.starts_with(WORKING_DIRECTORY))
}

/// Writes the task's output: a tar archive with the names and contents of the files in its working directory.
pub(super) fn archive_working_directory(root_pid: u32, capture: &Capture) -> Result<(), TaskError> {
    let write_archive = || {
        let mut archiver = Archiver { builder: tar::Builder::new(OutputWriter(capture)), entry_count: 0 };
        archiver.append_directory(&open_task_directory(root_pid, WORKING_DIRECTORY)?, Path::new(""))?;
        archiver.builder.finish()
    };
    write_archive().map_err(|error| TaskError::OutputFiles(error.to_string()))
}

/// Background processes can still replace entries by links. A `Dir` follows none out of the directory.
fn open_task_directory(root_pid: u32, path: &str) -> io::Result<Dir> {
    let init_pid = list_processes(root_pid, 1).pop().ok_or(io::ErrorKind::NotFound)?;
    Dir::open_ambient_dir(format!("/proc/{init_pid}/root{path}"), ambient_authority())
}

struct OutputWriter<'a>(&'a Capture);

impl io::Write for OutputWriter<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.append_output(bytes).map(|()| bytes.len()).map_err(io::Error::other)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

struct Archiver<'a> {
    builder: tar::Builder<OutputWriter<'a>>,
    entry_count: usize,
}

impl Archiver<'_> {
    fn append_directory(&mut self, directory: &Dir, directory_path: &Path) -> io::Result<()> {
        let entries = directory.entries()?.take(MAX_OUTPUT_FILES + 1 - self.entry_count);
        let mut entries = entries
            .map(|entry| entry.and_then(|entry| Ok((entry.file_name(), entry.file_type()?))))
            .collect::<io::Result<Vec<_>>>()?;
        self.entry_count += entries.len();
        if self.entry_count > MAX_OUTPUT_FILES {
            return Err(io::Error::other(format!(
                "they exceed the limit of {MAX_OUTPUT_FILES} files and directories"
            )));
        }
        entries.sort_by(|first, second| first.0.cmp(&second.0));
        for (name, file_type) in entries {
            let path = directory_path.join(&name);
            let create_error = |cause: &dyn std::fmt::Display| io::Error::other(format!("{path:?}: {cause}"));
            if name.to_str().is_none() {
                return Err(create_error(&"the name is not UTF-8"));
            } else if path.iter().count() > MAX_DEPTH {
                return Err(create_error(&format!("the path has more than {MAX_DEPTH} components")));
            } else if file_type.is_dir() {
                self.append_directory(
                    &directory.open_dir(&name).map_err(|error| create_error(&error))?,
                    &path,
                )?;
            } else if file_type.is_file() {
                self.append_file(directory, Path::new(&name), &path).map_err(|error| create_error(&error))?;
            } else {
                return Err(create_error(
                    &"it is not a regular file; remove it, or replace a link by a copy",
                ));
            }
        }
        Ok(())
    }

    fn append_file(&mut self, directory: &Dir, name: &Path, path: &Path) -> io::Result<()> {
        // The open of a pipe that has replaced the file would block.
        let file = directory.open_with(name, OpenOptions::new().read(true).custom_flags(libc::O_NONBLOCK))?;
        let (metadata, mut header) = (file.metadata()?, tar::Header::new_gnu());
        header.set_entry_type(tar::EntryType::Regular);
        header.set_size(metadata.len());
        header.set_mode(0o644);
        header.set_uid(0);
        header.set_gid(0);
        header.set_mtime(FIXED_FILE_TIME_SECONDS.into());
        let mut contents = (&file).take(metadata.len());
        self.builder.append_data(&mut header, path, &mut contents)?;
        match contents.limit() == 0 && file.metadata()?.modified()? == metadata.modified()? {
            true => Ok(()),
            false => Err(io::Error::other("a background process has changed it; `wait` for that process")),
        }
    }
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
