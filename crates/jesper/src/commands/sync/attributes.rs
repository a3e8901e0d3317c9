//! The file attributes that `sync` stores in an object's metadata, and the test for an unchanged file.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::time::{Duration, SystemTime};

use jesper_client::{Metadata, ObjectInfo};

const CHECKSUM_NAME: &str = "blake3";
const MODIFIED_NAME: &str = "mtime-ns";
const EXECUTABLE_NAME: &str = "executable";

/// The optional fields are `None` for an object that `sync` did not write.
#[derive(Clone, Copy)]
pub struct FileAttributes {
    pub size: u64,
    pub checksum: Option<blake3::Hash>,
    pub modified: Option<SystemTime>,
    pub is_executable: bool,
}

impl FileAttributes {
    pub fn from_file(metadata: &fs::Metadata) -> Self {
        let is_executable = metadata.permissions().mode() & 0o100 != 0;
        Self { size: metadata.len(), checksum: None, modified: metadata.modified().ok(), is_executable }
    }

    /// An object without a stored modification time gets that of its commit.
    pub fn from_object(info: &ObjectInfo) -> Self {
        let system = &info.metadata.system;
        let nanoseconds = system.get(MODIFIED_NAME).and_then(|text| text.parse().ok());
        // The nanoseconds distinguish versions that one commit wrote.
        let commit_time = info.get_modified_time() + Duration::from_nanos(info.header.version % 1000);
        Self {
            size: info.size,
            checksum: system.get(CHECKSUM_NAME).and_then(|text| text.parse().ok()),
            modified: Some(
                nanoseconds.map_or(commit_time, |count| SystemTime::UNIX_EPOCH + Duration::from_nanos(count)),
            ),
            is_executable: system.contains_key(EXECUTABLE_NAME),
        }
    }

    pub fn to_metadata(self) -> Metadata {
        let modified = self.modified.and_then(|time| time.duration_since(SystemTime::UNIX_EPOCH).ok());
        let entries = [
            (CHECKSUM_NAME, self.checksum.map(|checksum| checksum.to_string())),
            (MODIFIED_NAME, modified.map(|elapsed| elapsed.as_nanos().to_string())),
            (EXECUTABLE_NAME, self.is_executable.then(|| "true".to_owned())),
        ];
        let system =
            entries.into_iter().filter_map(|(name, value)| Some((name.to_owned(), value?))).collect();
        Metadata { system, ..Metadata::default() }
    }

    pub fn has_size_and_time(&self, size: u64, modified: Option<SystemTime>) -> bool {
        (self.size, self.modified) == (size, modified)
    }

    /// Returns whether the file at `path`, which has the attributes `file`, holds this object's bytes.
    pub fn matches_file(&self, path: &Path, file: &Self, compares_checksum: bool) -> io::Result<bool> {
        if self.size != file.size {
            return Ok(false);
        }
        if !compares_checksum && self.modified == file.modified {
            return Ok(true);
        }
        let Some(checksum) = self.checksum else { return Ok(false) };
        Ok(blake3::Hasher::new().update_reader(File::open(path)?)?.finalize() == checksum)
    }
}
