//! Who may use a directory: one process at a time, and never a node in a directory of foreign files.

use std::fs::{self, DirEntry, File};
use std::io;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use super::data_file::DataFile;
use crate::log::quarantine::QUARANTINE_DIRECTORY;
use crate::log::{
    SegmentName,
    identity::{IDENTITY_FILE, has_format_version},
};

pub(super) const LOCK_FILE: &str = "jesper.lock";
/// An empty file that marks a subdirectory as created by a node.
pub(super) const SUBDIRECTORY_MARKER: &str = ".jesper";

/// Opens a file whose lock stands for its directory. NFS keeps the lock of a directory on the client, and grants an
/// exclusive lock only on a file that is open for writing.
pub fn open_lock_file(path: &Path) -> io::Result<File> {
    File::options().write(true).create(true).truncate(false).mode(0o600).open(path)
}

/// Returns an entry of `directory` that no node created, unless another entry shows that it is a data directory.
pub(super) fn find_foreign_entry(directory: &Path) -> io::Result<Option<PathBuf>> {
    let mut foreign_paths = Vec::new();
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        if is_store_file(directory, &entry) {
            return Ok(None);
        }
        foreign_paths.extend((!is_allowed_in_empty_directory(&entry)).then(|| entry.path()));
    }
    Ok(foreign_paths.into_iter().min())
}

/// Returns whether only a node can have created `entry`. Other programs also use names such as `checkpoint`.
fn is_store_file(directory: &Path, entry: &DirEntry) -> bool {
    match entry.file_name().to_str().unwrap_or_default() {
        IDENTITY_FILE => File::open(directory)
            .and_then(|directory| {
                Ok(DataFile { file: File::open(entry.path())?, directory: directory.into() })
            })
            .is_ok_and(|file| has_format_version(&file)),
        name => name == LOCK_FILE || SegmentName::parse(name).is_some(),
    }
}

/// File systems create `lost+found` and hidden entries such as `.snapshot`. A node never changes those.
fn is_allowed_in_empty_directory(entry: &DirEntry) -> bool {
    let name = entry.file_name();
    let name = name.to_string_lossy();
    name.starts_with('.')
        || [QUARANTINE_DIRECTORY, "lost+found"].contains(&&*name)
        || entry.path().join(SUBDIRECTORY_MARKER).exists()
}
