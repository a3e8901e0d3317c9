//! Where the state cannot identify a directory, only equal contents show that it is the source of its keys.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Result;
use futures::TryStreamExt;
use jesper_types::{Key, KeyRange};

use super::attributes::ObjectAttributes;
use super::comparison::Comparator;
use super::mount_points::MountPoint;
use super::paths::{Scan, build_source_path};
use super::source_volumes::{SourceVolumes, has_unconfirmed_source};

#[derive(Default)]
pub struct UnconfirmedSources {
    /// These lack a file which `sync` uploaded, and have no file that equals its object.
    pub directories: BTreeSet<PathBuf>,
    /// The object of a missing file names these, and its volume is not there. Only a first run has any.
    pub mount_points: BTreeSet<PathBuf>,
}

pub async fn find_unconfirmed_sources(
    comparator: &Arc<Comparator>,
    scan: &Scan,
    mount_points: &[MountPoint],
    volumes: &SourceVolumes,
    prefix: &Key,
) -> Result<UnconfirmedSources> {
    let Comparator { client, state, .. } = &**comparator;
    let ambiguous_devices = Vec::from_iter(mount_points.iter().filter_map(|mount| mount.ambiguous_device));
    if state.has_complete_source && ambiguous_devices.is_empty() {
        return Ok(UnconfirmedSources::default());
    }
    // A file confirms no directory of another file system.
    let links = scan.links.iter().map(|(path, _)| &**path);
    let boundaries: HashSet<&Path> =
        mount_points.iter().map(|mount| &*mount.scanned_path).chain(links).collect();
    let list_objects = || client.list(client.lab(), KeyRange::prefix(prefix.as_bytes()), u64::MAX);
    let directories: HashMap<&Path, _> =
        scan.directories.iter().map(|(path, metadata)| (&**path, metadata)).collect();
    let ignored: HashSet<&Path> = scan.ignored.iter().map(|(path, _)| &**path).collect();
    let mut unconfirmed = BTreeSet::<PathBuf>::new();
    let mut missing_mounts = BTreeSet::new();
    let mut objects = list_objects();
    while let Some(info) = objects.try_next().await? {
        let key_suffix = &info.key().name()[prefix.name().len()..];
        if ObjectAttributes::from(&info).checksum.is_none() || scan.find_file(key_suffix).is_some() {
            continue;
        }
        let path = build_source_path(&scan.root, key_suffix);
        if path.ancestors().any(|path| ignored.contains(path)) {
            continue;
        }
        if !state.has_complete_source {
            let is_scanned = |path: &Path| directories.contains_key(path);
            missing_mounts
                .extend(volumes.find_missing_mount(&path, &info.metadata, is_scanned).map(PathBuf::from));
        }
        let nearest = path.ancestors().skip(1).find_map(|path| directories.get_key_value(path));
        let Some((directory, metadata)) = nearest else { continue };
        if ambiguous_devices.contains(&metadata.dev()) {
            let top = directory.ancestors().find(|path| boundaries.contains(path) || *path == scan.root);
            unconfirmed.extend(top.map(PathBuf::from));
        }
        if !state.has_complete_source && !state.is_known_directory(directory, metadata) {
            unconfirmed.insert(directory.into());
        }
    }

    let mut objects = list_objects();
    while !unconfirmed.is_empty()
        && let Some(info) = objects.try_next().await?
    {
        let file = scan.find_file(&info.key().name()[prefix.name().len()..]);
        let Some(file) = file.filter(|file| file.status.size > 0 && !has_unconfirmed_source(&info.metadata))
        else {
            continue;
        };
        let children = file.path.ancestors().take_while(|path| !boundaries.contains(path));
        let parents =
            Vec::from_iter(children.filter_map(Path::parent).filter(|path| unconfirmed.contains(*path)));
        if parents.is_empty() {
            continue;
        }
        if comparator.find_equal_file(file.path.clone(), file.status, &info).await?.is_some() {
            for parent in parents {
                unconfirmed.remove(parent);
            }
        }
    }
    Ok(UnconfirmedSources { directories: unconfirmed, mount_points: missing_mounts })
}
