//! Records in each object the mount point of its file, so that a run without state can recognize a missing disk.

use std::collections::HashMap;
use std::path::{Path, PathBuf};

use jesper_client::Metadata;

use super::mount_points::MountPoint;
use super::state::compute_directory_fingerprint;

/// Its value is `DEPTH:VOLUME_ID`, where the depth counts the file's path components below the mount point.
const VOLUME_NAME: &str = "volume";

/// The volumes that are mounted at or below the source directory.
pub struct SourceVolumes {
    root: PathBuf,
    ids_by_path: HashMap<PathBuf, String>,
}

impl SourceVolumes {
    pub fn new(root: &Path, mounts: &[MountPoint]) -> Self {
        let paths = mounts.iter().map(|mount| &mount.scanned_path).filter(|path| path.starts_with(root));
        let ids_by_path = paths.filter_map(|path| Some((path.clone(), compute_volume_id(path)?))).collect();
        Self { root: root.into(), ids_by_path }
    }

    /// Returns `metadata` with the volume of the file at `path`.
    pub fn set_volume(&self, path: &Path, mut metadata: Metadata) -> Metadata {
        let value = (path.ancestors().enumerate())
            .find_map(|(depth, ancestor)| Some(format!("{depth}:{}", self.ids_by_path.get(ancestor)?)));
        metadata.system.remove(VOLUME_NAME);
        metadata.system.extend(value.map(|value| (VOLUME_NAME.into(), value)));
        metadata
    }

    /// Returns the mount point that `metadata` records for the file at `path`, unless the same volume is there.
    pub fn find_missing_mount<'a>(&self, path: &'a Path, metadata: &Metadata) -> Option<&'a Path> {
        let (depth, id) = metadata.system.get(VOLUME_NAME)?.split_once(':')?;
        let mount_point = path.ancestors().nth(depth.parse().ok()?)?;
        // A source directory that is no mount point can be a copy, so equal files confirm it instead.
        let is_checked = self.ids_by_path.contains_key(mount_point)
            || mount_point.parent().is_some_and(|parent| parent.starts_with(&self.root));
        let is_missing = is_checked && compute_volume_id(mount_point).as_deref() != Some(id);
        is_missing.then_some(mount_point)
    }
}

/// It omits the path and the UUID, so that a container's bind mount equals the directory on its host.
fn compute_volume_id(directory: &Path) -> Option<String> {
    Some(hex::encode(&compute_directory_fingerprint(Path::new(""), &directory.metadata().ok()?)[..8]))
}
