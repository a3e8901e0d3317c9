//! Finds the mount points on which a source directory depends, and identifies their file systems.

use std::collections::BTreeSet;
use std::fs::{self, Metadata};
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use anyhow::{Context as _, Result};
use jesper_types::{Hash, hash_object};
use procfs::process::MountInfo;
use rustix::fs::{AtFlags, CWD, StatxAttributes, StatxFlags, statfs, statx};

use super::paths::Scan;
use super::state::compute_directory_fingerprint;

pub struct MountPoint {
    /// The canonical path.
    pub path: PathBuf,
    /// The path through which the scan reached it.
    pub scanned_path: PathBuf,
    pub identity: Hash,
    /// Set if another volume can have the same identity: without a UUID, on FUSE or without a precise birth time and a source.
    pub ambiguous_device: Option<u64>,
    /// The identity in a state file of version 2, which stores it under `scanned_path`.
    pub version_2_identity: Hash,
    /// Whether version 2 would have recorded it.
    pub is_in_version_2: bool,
}

/// Lists the mount points in and above the source directory and the targets of its links. One can occur twice.
pub fn list_mount_points(scan: &Scan) -> Result<Vec<MountPoint>> {
    // A chroot can lack /proc. File systems that only their source identifies are then ambiguous.
    let table = fs::read("/proc/self/mountinfo").unwrap_or_default();
    let table = String::from_utf8_lossy(&table);
    let mounts = Vec::from_iter(table.lines().filter_map(|line| MountInfo::from_line(line).ok()));
    let mut mount_points = Vec::new();
    let mut inspect_directory = |path: &Path, metadata: &Metadata, is_link_target: bool| -> Result<()> {
        let Some(parent) = path.parent().and_then(|parent| parent.metadata().ok()) else { return Ok(()) };
        // A bind mount can have its parent's device, and a btrfs subvolume has its own without being mounted.
        let has_own_device = parent.dev() != metadata.dev();
        let status = statx(CWD, path, AtFlags::empty(), StatxFlags::MNT_ID).ok();
        let is_mount_root =
            status.is_some_and(|status| status.stx_attributes.contains(StatxAttributes::MOUNT_ROOT));
        // The removal of a link is a deletion.
        if !(has_own_device || is_mount_root) || path.is_symlink() {
            return Ok(());
        }
        let mount =
            status.and_then(|status| mounts.iter().find(|mount| mount.mnt_id as u64 == status.stx_mnt_id));
        if !has_own_device && mount.is_some_and(|mount| is_bound_to_itself(mount, &mounts)) {
            return Ok(());
        }
        let canonical_path =
            path.canonicalize().with_context(|| format!("cannot open {}", path.display()))?;
        let (uuid, source) = (find_uuid(metadata), mount.and_then(describe_source));
        // A FUSE file system need not implement `statfs`.
        let is_fuse = statfs(path).map_or(true, |status| status.f_type == libc::FUSE_SUPER_MAGIC);
        // mkfs.ext4 and mkfs.btrfs store whole seconds, which disks that are formatted together share.
        let birth_time = metadata.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
        let has_unique_birth_time = birth_time.is_some_and(|time| time.subsec_nanos() != 0);
        let is_ambiguous = uuid.is_none() && (is_fuse || (source.is_none() && !has_unique_birth_time));
        let fields = (identify_root(&canonical_path, metadata, uuid.as_deref()), source);
        mount_points.push(MountPoint {
            path: canonical_path,
            scanned_path: path.into(),
            identity: hash_object("jesper.sync-mount", &fields),
            ambiguous_device: is_ambiguous.then(|| metadata.dev()),
            version_2_identity: identify_root(path, metadata, uuid.as_deref()),
            is_in_version_2: has_own_device && !is_link_target,
        });
        Ok(())
    };
    for (path, metadata) in &scan.directories {
        inspect_directory(path, metadata, false)?;
    }
    let link_ancestors = scan.links.iter().flat_map(|(_, target)| target.ancestors());
    let ancestors = BTreeSet::from_iter(scan.root.ancestors().skip(1).chain(link_ancestors));
    for path in ancestors {
        if let Ok(metadata) = path.metadata() {
            inspect_directory(path, &metadata, !scan.root.starts_with(path))?;
        }
    }
    Ok(mount_points)
}

/// Returns whether `mount` only shows the directory that it covers, as the read-only mounts of a sandbox do.
fn is_bound_to_itself(mount: &MountInfo, mounts: &[MountInfo]) -> bool {
    let parent = mounts.iter().find(|parent| parent.mnt_id == mount.pid && parent.mnt_id != mount.mnt_id);
    parent.is_some_and(|parent| {
        let Ok(suffix) = mount.mount_point.strip_prefix(&parent.mount_point) else { return false };
        mount.majmin == parent.majmin
            && Path::new(&mount.root) == Path::new(&parent.root).join(suffix)
            // The covered directory can be a mount point too.
            && (mount.mount_point != parent.mount_point || is_bound_to_itself(parent, mounts))
    })
}

/// The device number can change with each mount. The UUID distinguishes file systems whose root has no birth time.
fn identify_root(mount_point: &Path, metadata: &Metadata, uuid: Option<&[u8]>) -> Hash {
    hash_object("jesper.sync-file-system", &(compute_directory_fingerprint(mount_point, metadata), uuid))
}

fn find_uuid(metadata: &Metadata) -> Option<Vec<u8>> {
    let mut devices = fs::read_dir("/dev/disk/by-uuid").into_iter().flatten().flatten();
    let device =
        devices.find(|entry| entry.path().metadata().is_ok_and(|device| device.rdev() == metadata.dev()));
    device.map(|entry| entry.file_name().into_vec())
}

/// Distinguishes FUSE and network file systems, whose roots can be alike. A device's name can change with each boot.
fn describe_source(mount: &MountInfo) -> Option<[&str; 3]> {
    let source = mount.mount_source.as_deref().unwrap_or_default();
    (!source.starts_with("/dev/") || source == "/dev/fuse").then_some([&mount.fs_type, source, &mount.root])
}
