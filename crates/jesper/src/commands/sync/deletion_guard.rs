//! Decides which keys an upload with `--delete` deletes: only those whose source it has read and found absent.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::ffi::OsString;
use std::fs::Metadata;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use super::paths::{Scan, parse_directory_marker};
use super::state::SyncState;

const EMPTY_REASON: &str =
    "the directory has no file, as if its disk were not mounted; pass --force to delete them";
const UNMOUNTED_REASON: &str = "it was a mount point and is not mounted; pass --force to delete them";

pub struct DeletionGuard {
    root: PathBuf,
    directories: HashSet<PathBuf>,
    /// The entries that the scan ignored, with the reason.
    ignored: HashMap<PathBuf, &'static str>,
    /// The directories whose contents may be on an unmounted disk, with the reason.
    unavailable: HashMap<PathBuf, &'static str>,
    /// The current mount points in and above the source directory.
    pub mount_points: BTreeSet<PathBuf>,
}

/// What the scan shows about the source of a key that has no file.
pub enum SourceState<'a> {
    Absent,
    /// The key marks a directory that exists.
    Directory,
    /// The source is at or below `path`, which was not read.
    Unread {
        path: &'a Path,
        reason: &'static str,
    },
}

impl DeletionGuard {
    /// With `is_forced`, an empty or unmounted directory counts as read.
    pub fn new(scan: &Scan, state: &SyncState, is_forced: bool) -> Self {
        let mut non_empty = HashSet::new();
        for file in &scan.files {
            for ancestor in file.path.ancestors().skip(1) {
                if !non_empty.insert(ancestor) {
                    break;
                }
            }
        }
        let mut unavailable = HashMap::new();
        for (path, metadata) in &scan.directories {
            if non_empty.contains(&**path) {
                state.record_directory(path, metadata);
            } else if *path == scan.root || !state.is_known_directory(path, metadata) {
                // An emptied directory keeps its inode, whereas an unmount reveals another one.
                unavailable.insert(path.clone(), EMPTY_REASON);
            }
        }
        let ancestors = scan.root.ancestors().filter_map(|path| Some((path.into(), path.metadata().ok()?)));
        let mount_points: BTreeSet<_> = (scan.directories.iter().cloned().chain(ancestors))
            .filter_map(|(path, metadata)| is_mount_point(&path, &metadata).then_some(path))
            .collect();
        let unmounted = state.previous_mount_points.difference(&mount_points);
        unavailable.extend(unmounted.map(|path| (path.clone(), UNMOUNTED_REASON)));
        Self {
            root: scan.root.clone(),
            directories: scan.directories.iter().map(|(path, _)| path.clone()).collect(),
            ignored: scan.ignored.iter().cloned().collect(),
            unavailable: if is_forced { HashMap::new() } else { unavailable },
            mount_points,
        }
    }

    /// Classifies an object of `size` bytes for whose `key_suffix` the scan has no file.
    pub fn classify_key(&self, key_suffix: &[u8], size: u64) -> SourceState<'_> {
        // `join` would discard the root if `key_suffix` starts with a slash.
        let path =
            PathBuf::from(OsString::from_vec([self.root.as_os_str().as_bytes(), b"/", key_suffix].concat()));
        if parse_directory_marker(key_suffix, size).is_some() && self.directories.contains(&path) {
            return SourceState::Directory;
        }
        let unread =
            (path.ancestors().find_map(|ancestor| self.ignored.get_key_value(ancestor))).or_else(|| {
                path.ancestors().skip(1).find_map(|ancestor| self.unavailable.get_key_value(ancestor))
            });
        unread.map_or(SourceState::Absent, |(path, reason)| SourceState::Unread { path, reason })
    }
}

/// A symbolic link is never one, because its removal is a deletion.
fn is_mount_point(path: &Path, metadata: &Metadata) -> bool {
    let parent = path.parent().and_then(|parent| parent.metadata().ok());
    parent.is_some_and(|parent| parent.dev() != metadata.dev()) && !path.is_symlink()
}
