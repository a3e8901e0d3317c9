//! Decides which keys an upload with `--delete` deletes: only those whose source it has read and found absent.

use std::collections::{HashMap, HashSet};
use std::path::{Path, PathBuf};

use super::mount_points::MountPoint;
use super::paths::{Scan, build_source_path, parse_directory_marker};
use super::source_check::UnconfirmedSources;
use super::state::{MountPoints, SourceRecord, SyncState};

const EMPTY_REASON: &str =
    "the directory has no file, as if its disk were not mounted; pass --force to delete them";
const UNMOUNTED_REASON: &str = "it was a mount point and is not mounted; pass --force to delete them";
const REPLACED_REASON: &str = "it is another file system than in earlier runs; pass --force to delete them";
const UNCONFIRMED_REASON: &str =
    "it may not be their source, because none of its files equaled its key; pass --force to delete them";

pub struct DeletionGuard {
    root: PathBuf,
    directories: HashSet<PathBuf>,
    /// The entries that the scan ignored, with the reason.
    ignored: HashMap<PathBuf, &'static str>,
    /// The directories whose contents may be on an unmounted disk, with the reason.
    unavailable: HashMap<PathBuf, &'static str>,
    /// The directories that are known or suspected to replace the source of their keys.
    suspect_directories: HashSet<PathBuf>,
    is_forced: bool,
    /// The source of this run.
    current_source: SourceRecord,
    /// Also covers the keys of earlier sources.
    merged_source: SourceRecord,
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
    /// With `is_forced`, an empty, unmounted, replaced or unconfirmed directory counts as read.
    pub fn new(
        scan: &Scan,
        state: &SyncState,
        mounts: &[MountPoint],
        unconfirmed: UnconfirmedSources,
        is_forced: bool,
    ) -> Self {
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
        let directories: HashSet<_> = scan.directories.iter().map(|(path, _)| path.clone()).collect();
        let mount_points: MountPoints =
            mounts.iter().map(|mount| (mount.path.clone(), Some(mount.identity))).collect();
        let mut previous = migrate_mount_points(state, mounts);
        for path in unconfirmed.mount_points {
            let mount = mounts.iter().find(|mount| mount.scanned_path == path);
            previous.insert(mount.map_or(path, |mount| mount.path.clone()), None);
        }
        let mut mark_unavailable = |mount_point: &Path, reason| {
            unavailable.insert(mount_point.into(), reason);
            for (link, target) in &scan.links {
                if target.starts_with(mount_point) {
                    unavailable.insert(link.clone(), reason);
                } else if let Ok(suffix) = mount_point.strip_prefix(target) {
                    unavailable.insert(link.join(suffix), reason);
                }
            }
        };
        for path in previous.keys().filter(|path| !mount_points.contains_key(*path)) {
            mark_unavailable(path, UNMOUNTED_REASON);
        }
        // A higher file system holds no source file, and can be new after each boot, as /run is.
        let source_roots: HashSet<&Path> = (scan.links.iter().map(|(_, target)| target).chain([&scan.root]))
            .map(|root| root.ancestors().find(|path| mount_points.contains_key(*path)).unwrap_or(root))
            .collect();
        for (path, identity) in &mount_points {
            if path.ancestors().any(|path| source_roots.contains(path))
                && previous.get(path) != Some(identity)
            {
                mark_unavailable(path, REPLACED_REASON);
            }
        }
        // The record of the mount point protects these, and ends when its disk returns.
        let is_missing_disk =
            |path: &Path| unavailable.get(path).is_some_and(|reason| *reason != EMPTY_REASON);
        let mut unconfirmed_directories = unconfirmed.directories;
        unconfirmed_directories.retain(|path| !path.ancestors().any(is_missing_disk));
        let previous_directories =
            state.previous_source.iter().flat_map(|source| &source.unconfirmed_directories);
        unconfirmed_directories.extend(previous_directories.cloned());
        for path in unconfirmed_directories.iter().filter(|path| directories.contains(*path)) {
            unavailable.entry(path.clone()).or_insert(UNCONFIRMED_REASON);
        }
        let is_new_mount =
            |path: &Path| mount_points.contains_key(path) && previous.get(path).is_none_or(Option::is_none);
        let suspect_directories = (unavailable.keys())
            .filter(|path| !is_forced && (!is_new_mount(path) || unconfirmed_directories.contains(*path)))
            .cloned()
            .collect();
        let new_mount_points = mount_points.keys().map(|path| (path.clone(), None));
        let merged_source = SourceRecord {
            mount_points: new_mount_points.chain(previous).collect(),
            unconfirmed_directories,
        };
        Self {
            root: scan.root.clone(),
            directories,
            ignored: scan.ignored.iter().cloned().collect(),
            unavailable: if is_forced { HashMap::new() } else { unavailable },
            suspect_directories,
            is_forced,
            current_source: SourceRecord { mount_points, ..SourceRecord::default() },
            merged_source,
        }
    }

    /// Returns the record for the next run while the keys of earlier sources can remain.
    pub fn get_merged_source(&self) -> &SourceRecord {
        &self.merged_source
    }

    /// Returns the record for the next run once only the keys of this source and those with `excluded_suffixes` remain.
    pub fn build_final_source<'a>(&self, excluded_suffixes: impl Iterator<Item = &'a [u8]>) -> SourceRecord {
        let excluded_paths =
            Vec::from_iter(excluded_suffixes.map(|suffix| build_source_path(&self.root, suffix)));
        let excluded_ancestors: HashSet<&Path> =
            excluded_paths.iter().flat_map(|path| path.ancestors()).collect();
        let mut source = self.current_source.clone();
        let is_needed = |path: &Path| {
            let is_above_root = self.root.starts_with(path);
            let is_read = is_above_root
                || self.directories.contains(path)
                || self.current_source.mount_points.contains_key(path);
            // Any excluded directory can be a link to a mount point elsewhere.
            let is_elsewhere = !is_above_root && !path.starts_with(&self.root);
            let may_have_keys =
                excluded_ancestors.contains(path) || (is_elsewhere && !excluded_paths.is_empty());
            may_have_keys && !(self.is_forced && is_read)
        };
        let SourceRecord { mount_points, unconfirmed_directories } = self.merged_source.clone();
        source.mount_points.extend(mount_points.into_iter().filter(|(path, _)| is_needed(path)));
        source
            .unconfirmed_directories
            .extend(unconfirmed_directories.into_iter().filter(|path| is_needed(path)));
        source
    }

    /// Returns whether the file at `path` may be on another disk than the other keys of its directories.
    pub fn is_suspect_file(&self, path: &Path) -> bool {
        !self.suspect_directories.is_empty()
            && path.ancestors().any(|path| self.suspect_directories.contains(path))
    }

    /// Classifies an object of `size` bytes for whose `key_suffix` the scan has no file.
    pub fn classify_key(&self, key_suffix: &[u8], size: u64) -> SourceState<'_> {
        let path = build_source_path(&self.root, key_suffix);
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

/// Returns the mount points of earlier runs with current identities, and those of `mounts` that no run could record.
fn migrate_mount_points(state: &SyncState, mounts: &[MountPoint]) -> MountPoints {
    let stored = state.previous_source.as_ref().map(|source| &source.mount_points);
    let mut previous = stored.cloned().unwrap_or_default();
    for mount in mounts {
        if stored.and_then(|stored| stored.get(&mount.scanned_path)) == Some(&Some(mount.version_2_identity))
        {
            previous.remove(&mount.scanned_path);
            previous.insert(mount.path.clone(), Some(mount.identity));
        } else if stored.is_none() || !(state.has_complete_source || mount.is_in_version_2) {
            previous.entry(mount.path.clone()).or_insert(Some(mount.identity));
        }
    }
    previous
}
