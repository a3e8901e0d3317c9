//! Decides which keys an upload with `--delete` deletes: only those whose source it has read and found absent.

use std::collections::{HashMap, HashSet};
use std::ffi::OsString;
use std::fs::{self, Metadata};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use jesper_types::{Hash, hash_object};

use super::paths::{Scan, parse_directory_marker};
use super::state::{MountPoints, SyncState, compute_directory_fingerprint};

const EMPTY_REASON: &str =
    "the directory has no file, as if its disk were not mounted; pass --force to delete them";
const UNMOUNTED_REASON: &str = "it was a mount point and is not mounted; pass --force to delete them";
const REPLACED_REASON: &str = "it is another file system than in earlier runs; pass --force to delete them";

pub struct DeletionGuard {
    root: PathBuf,
    directories: HashSet<PathBuf>,
    /// The entries that the scan ignored, with the reason.
    ignored: HashMap<PathBuf, &'static str>,
    /// The directories whose contents may be on an unmounted disk, with the reason.
    unavailable: HashMap<PathBuf, &'static str>,
    /// The current mount points in and above the source directory.
    mount_points: MountPoints,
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
    /// With `is_forced`, an empty, unmounted or replaced directory counts as read.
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
        let mount_points: MountPoints = (scan.directories.iter().cloned().chain(ancestors))
            .filter(|(path, metadata)| is_mount_point(path, metadata))
            .map(|(path, metadata)| (path.clone(), Some(identify_file_system(&path, &metadata))))
            .collect();
        if let Some(previous) = &state.previous_mount_points {
            let unmounted = previous.keys().filter(|path| !mount_points.contains_key(*path));
            unavailable.extend(unmounted.map(|path| (path.clone(), UNMOUNTED_REASON)));
            // A higher file system holds no source file, and can be new after each boot, as /run is.
            let root_mount_point = scan.root.ancestors().find(|path| mount_points.contains_key(*path));
            let replaced = mount_points.iter().filter(|&(path, identity)| {
                path.starts_with(root_mount_point.unwrap_or(&scan.root))
                    && previous.get(path) != Some(identity)
            });
            unavailable.extend(replaced.map(|(path, _)| (path.clone(), REPLACED_REASON)));
        }
        Self {
            root: scan.root.clone(),
            directories: scan.directories.iter().map(|(path, _)| path.clone()).collect(),
            ignored: scan.ignored.iter().cloned().collect(),
            unavailable: if is_forced { HashMap::new() } else { unavailable },
            mount_points,
        }
    }

    /// Returns the mount points for the next run. Until `has_deleted_keys`, the keys of the previous ones can remain.
    pub fn into_mount_points(self, state: &SyncState, has_deleted_keys: bool) -> MountPoints {
        match &state.previous_mount_points {
            Some(previous) if !has_deleted_keys => {
                let mut mount_points =
                    MountPoints::from_iter(self.mount_points.into_keys().map(|path| (path, None)));
                mount_points.extend(previous.clone());
                mount_points
            }
            _ => self.mount_points,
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

/// The device number can change with each mount. The UUID distinguishes file systems whose root has no birth time.
fn identify_file_system(mount_point: &Path, metadata: &Metadata) -> Hash {
    let mut devices = fs::read_dir("/dev/disk/by-uuid").into_iter().flatten().flatten();
    let device =
        devices.find(|entry| entry.path().metadata().is_ok_and(|device| device.rdev() == metadata.dev()));
    let uuid = device.map(|entry| entry.file_name().into_vec());
    hash_object("jesper.sync-file-system", &(compute_directory_fingerprint(mount_point, metadata), uuid))
}
