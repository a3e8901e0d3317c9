//! Records in each object the mount point of its file, so that a run without state can recognize a missing disk.

use std::collections::{HashMap, HashSet};
use std::path::{Path, PathBuf};

use jesper_client::Metadata;

use super::mount_points::MountPoint;
use super::paths::Scan;
use super::state::compute_directory_fingerprint;

/// Its value is `DEPTH:VOLUME_ID`, where the depth counts the file's path components below the mount point.
const VOLUME_NAME: &str = "volume";
/// Marks an object whose directory was not confirmed as the source of its keys, so that the object confirms nothing.
const UNCONFIRMED_NAME: &str = "unconfirmed-source";

/// The volumes that are mounted at or below the source directory.
pub struct SourceVolumes {
    root: PathBuf,
    ids_by_path: HashMap<PathBuf, String>,
    /// The smallest file of each volume below `root`. One object suffices to protect a whole volume.
    marker_paths: HashSet<PathBuf>,
}

impl SourceVolumes {
    pub fn new(scan: &Scan, mounts: &[MountPoint]) -> Self {
        let root = &scan.root;
        let paths = mounts.iter().map(|mount| &mount.scanned_path).filter(|path| path.starts_with(root));
        let ids_by_path: HashMap<_, _> =
            paths.filter_map(|path| Some((path.clone(), compute_volume_id(path)?))).collect();
        let mut smallest_files = HashMap::new();
        for file in &scan.files {
            let mut ancestors = file.path.ancestors().take_while(|path| path != root);
            if let Some(mount_point) = ancestors.find(|path| ids_by_path.contains_key(*path)) {
                let smallest = smallest_files.entry(mount_point).or_insert(file);
                *smallest = std::cmp::min_by_key(*smallest, file, |file| file.status.size);
            }
        }
        let marker_paths = smallest_files.into_values().map(|file| file.path.clone()).collect();
        Self { root: root.into(), ids_by_path, marker_paths }
    }

    /// Returns whether the unchanged file at `path` must be uploaded again, because `metadata` lacks its mount point.
    pub fn needs_update(&self, path: &Path, metadata: &Metadata) -> bool {
        self.marker_paths.contains(path)
            && parse_volume(path, metadata).map(|(mount_point, _)| mount_point)
                != path.ancestors().find(|ancestor| self.ids_by_path.contains_key(*ancestor))
    }

    /// Returns `metadata` with the volume of the file at `path`.
    pub fn set_volume(&self, path: &Path, mut metadata: Metadata) -> Metadata {
        let value = (path.ancestors().enumerate())
            .find_map(|(depth, ancestor)| Some(format!("{depth}:{}", self.ids_by_path.get(ancestor)?)));
        metadata.system.remove(VOLUME_NAME);
        metadata.system.extend(value.map(|value| (VOLUME_NAME.into(), value)));
        metadata
    }

    /// Returns the mount point that `metadata` records for the file at `path`, unless the scan has found the same volume there.
    pub fn find_missing_mount<'a>(
        &self,
        path: &'a Path,
        metadata: &Metadata,
        is_scanned: impl Fn(&Path) -> bool,
    ) -> Option<&'a Path> {
        let (mount_point, id) = parse_volume(path, metadata)?;
        // A source directory that is no mount point can be a copy, so equal files confirm it instead.
        let is_checked = self.ids_by_path.contains_key(mount_point)
            || mount_point.parent().is_some_and(|parent| parent.starts_with(&self.root));
        let is_missing =
            is_checked && (!is_scanned(mount_point) || compute_volume_id(mount_point).as_deref() != Some(id));
        is_missing.then_some(mount_point)
    }
}

pub fn has_unconfirmed_source(metadata: &Metadata) -> bool {
    metadata.system.contains_key(UNCONFIRMED_NAME)
}

pub fn set_unconfirmed_source(metadata: &mut Metadata, is_unconfirmed: bool) {
    metadata.system.remove(UNCONFIRMED_NAME);
    metadata.system.extend(is_unconfirmed.then(|| (UNCONFIRMED_NAME.into(), "true".into())));
}

/// Returns the mount point and the volume id that `metadata` records for the file at `path`.
fn parse_volume<'a, 'b>(path: &'a Path, metadata: &'b Metadata) -> Option<(&'a Path, &'b str)> {
    let (depth, id) = metadata.system.get(VOLUME_NAME)?.split_once(':')?;
    Some((path.ancestors().nth(depth.parse().ok()?)?, id))
}

/// It omits the path and the UUID, so that a container's bind mount equals the directory on its host.
fn compute_volume_id(directory: &Path) -> Option<String> {
    Some(hex::encode(&compute_directory_fingerprint(Path::new(""), &directory.metadata().ok()?)[..8]))
}
