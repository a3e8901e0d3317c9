//! The file attributes that `sync` stores in an object's metadata, and their comparison with a file's.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::time::{Duration, SystemTime};

use jesper_client::{Metadata, ObjectInfo};

use crate::input_file::InputFile;

const CHECKSUM_NAME: &str = "blake3";
const MODIFIED_NAME: &str = "mtime-ns";
const EXECUTABLE_NAME: &str = "executable";
const NANOSECONDS_PER_SECOND: i128 = 1_000_000_000;
/// The range of a `SystemTime`.
const MAX_TIME_NS: i128 = i64::MAX as i128 * NANOSECONDS_PER_SECOND;
/// The resolutions to which file systems such as NTFS, exFAT and Lustre truncate a modification time.
const TIME_RESOLUTIONS_NS: [i128; 5] = [1, 100, 1000, 10_000_000, NANOSECONDS_PER_SECOND];
/// Replaces the ctime of a file that can change without a new one, so that the next run reads it again.
pub const UNRELIABLE_CTIME: i128 = i128::MIN;

/// The part of a local file's metadata that `sync` compares.
#[derive(Clone, Copy)]
pub struct FileStatus {
    pub inode: u64,
    pub size: u64,
    pub modified_ns: i128,
    /// The ctime, which every write updates and no program can restore.
    pub changed_ns: i128,
    pub is_executable: bool,
}

/// The optional fields are `None` for an object that `sync` did not write.
#[derive(Clone, Copy)]
pub struct ObjectAttributes {
    pub size: u64,
    pub checksum: Option<blake3::Hash>,
    /// Identifies the contents: the checksum, or else the hash of the stored value.
    pub content_hash: blake3::Hash,
    pub modified_ns: i128,
    pub is_executable: Option<bool>,
}

impl From<&fs::Metadata> for FileStatus {
    fn from(metadata: &fs::Metadata) -> Self {
        let count_nanoseconds =
            |seconds: i64, fraction: i64| i128::from(seconds) * NANOSECONDS_PER_SECOND + i128::from(fraction);
        Self {
            inode: metadata.ino(),
            size: metadata.len(),
            modified_ns: clamp_time(count_nanoseconds(metadata.mtime(), metadata.mtime_nsec())),
            changed_ns: count_nanoseconds(metadata.ctime(), metadata.ctime_nsec()),
            is_executable: metadata.mode() & 0o100 != 0,
        }
    }
}

impl From<&InputFile> for FileStatus {
    fn from(input: &InputFile) -> Self {
        Self::new(&input.metadata, input.has_reliable_timestamps())
    }
}

impl FileStatus {
    pub fn new(metadata: &fs::Metadata, has_reliable_timestamps: bool) -> Self {
        let status = Self::from(metadata);
        if has_reliable_timestamps { status } else { Self { changed_ns: UNRELIABLE_CTIME, ..status } }
    }

    /// Returns `metadata` with the attributes of this file.
    pub fn to_metadata(self, checksum: blake3::Hash, mut metadata: Metadata) -> Metadata {
        let entries = [(CHECKSUM_NAME, checksum.to_string()), (MODIFIED_NAME, self.modified_ns.to_string())];
        let executable = self.is_executable.then(|| (EXECUTABLE_NAME, "true".to_owned()));
        metadata.system.remove(EXECUTABLE_NAME);
        metadata
            .system
            .extend(entries.into_iter().chain(executable).map(|(name, value)| (name.into(), value)));
        metadata
    }
}

impl From<&ObjectInfo> for ObjectAttributes {
    /// An object without a stored modification time gets that of its commit.
    fn from(info: &ObjectInfo) -> Self {
        let system = &info.metadata.system;
        let checksum = system.get(CHECKSUM_NAME).and_then(|text| text.parse().ok());
        let stored_ns = system.get(MODIFIED_NAME).and_then(|text| text.parse().ok());
        let commit_time = info.get_modified_time().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        // The nanoseconds distinguish versions that one commit wrote.
        let commit_ns = commit_time.as_nanos() as i128 + i128::from(info.header.version % 1000);
        Self {
            size: info.size,
            checksum,
            content_hash: checksum.unwrap_or(info.header.value_hash.into()),
            modified_ns: clamp_time(stored_ns.unwrap_or(commit_ns)),
            is_executable: checksum.map(|_| system.contains_key(EXECUTABLE_NAME)),
        }
    }
}

impl ObjectAttributes {
    pub fn get_modified_time(&self) -> SystemTime {
        let offset = Duration::new(
            (self.modified_ns.abs() / NANOSECONDS_PER_SECOND) as u64,
            (self.modified_ns.abs() % NANOSECONDS_PER_SECOND) as u32,
        );
        if self.modified_ns < 0 { SystemTime::UNIX_EPOCH - offset } else { SystemTime::UNIX_EPOCH + offset }
    }

    pub fn matches_modified_time(&self, file: &FileStatus) -> bool {
        self.find_time_resolution(file).is_some()
    }

    /// As [`Self::matches_modified_time`], unless a finer ctime shows that the file system has not truncated the time.
    pub fn matches_source_time(&self, file: &FileStatus) -> bool {
        self.find_time_resolution(file).is_some_and(|resolution| file.changed_ns % resolution == 0)
    }

    /// Returns the finest resolution at which this object's modification time is that of `file`.
    fn find_time_resolution(&self, file: &FileStatus) -> Option<i128> {
        let truncate_time = |resolution| self.modified_ns - self.modified_ns.rem_euclid(resolution);
        TIME_RESOLUTIONS_NS.into_iter().find(|&resolution| truncate_time(resolution) == file.modified_ns)
    }

    /// Returns `mode` with this object's executable bit, which only the classes that can read the file gain.
    pub fn adjust_mode(&self, mode: u32) -> u32 {
        match (self.is_executable, mode & 0o100 != 0) {
            (Some(true), false) => mode | 0o100 | ((mode & 0o044) >> 2),
            (Some(false), true) => mode & !0o111,
            _ => mode,
        }
    }
}

fn clamp_time(time_ns: i128) -> i128 {
    time_ns.clamp(-MAX_TIME_NS, MAX_TIME_NS)
}
