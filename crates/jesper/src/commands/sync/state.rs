//! What the last run of the same `sync` saw of its local directory, in the client's state directory.
//!
//! A fingerprint records one verified fact, such as that an inode with certain timestamps has certain
//! contents. Without the state, a run reads every file, and confirms its source by comparing contents.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::ffi::OsString;
use std::fs;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::Result;
use jesper_client::Address;
use jesper_types::{FileMode, decode, encode, hash_object, write_file};
use parking_lot::Mutex;

use super::Options;
use super::attributes::{FileStatus, UNRELIABLE_CTIME};
use crate::context::Context;

const STATE_VERSION: u8 = 3;

type Fingerprint = [u8; 16];
/// Maps each mount point to the identity of its file system, or to `None` if that is not a confirmed source.
pub type MountPoints = BTreeMap<PathBuf, Option<jesper_types::Hash>>;
/// The version, the fingerprints and the mount points. It is a whole file of version 2.
type StateHeader = (u8, Vec<Fingerprint>, Vec<(Vec<u8>, Option<jesper_types::Hash>)>);
/// The header and the unconfirmed directories.
type StateFile = (StateHeader, Vec<Vec<u8>>);

/// What uploads have established about the origin of their keys.
#[derive(Clone, Default, PartialEq)]
pub struct SourceRecord {
    /// The mount points in and above the source directory and the targets of its links.
    pub mount_points: MountPoints,
    /// The directories whose keys may come from another source.
    pub unconfirmed_directories: BTreeSet<PathBuf>,
}

pub struct SyncState {
    /// `None` without a state directory.
    path: Option<PathBuf>,
    options: Options,
    previous_fingerprints: HashSet<Fingerprint>,
    fingerprints: Mutex<HashSet<Fingerprint>>,
    /// `None` in the first run.
    pub previous_source: Option<SourceRecord>,
    /// Whether `previous_source` has every mount point. Version 2 lacks bind mounts and those behind links.
    pub has_complete_source: bool,
    /// The source in the state file, if that has the current version.
    stored_source: Mutex<Option<SourceRecord>>,
}

impl SyncState {
    /// Loads the state of the runs in `direction` between `directory` and `prefix`. An invalid one counts as empty.
    pub fn load(
        context: &Context,
        options: Options,
        direction: &str,
        directory: &Path,
        prefix: &Address,
    ) -> Result<Self> {
        let directory = directory.canonicalize().unwrap_or_else(|_| directory.into());
        let endpoints = (directory.as_os_str().as_bytes(), &prefix.owner, prefix.key.as_bytes());
        let name =
            format!("sync/{}.{direction}", hex::encode(&hash_object("jesper.sync-state", &endpoints)[..16]));
        let path = context.load_config()?.state_directory.map(|path| path.join(name));
        let stored = path.as_ref().and_then(|path| decode_state(&fs::read(path).ok()?));
        let has_previous_run = stored.is_some();
        let ((version, fingerprints, mount_points), directories) = stored.unwrap_or_default();
        let decode_path = |bytes| PathBuf::from(OsString::from_vec(bytes));
        let source = SourceRecord {
            mount_points: mount_points.into_iter().map(|(path, id)| (decode_path(path), id)).collect(),
            unconfirmed_directories: directories.into_iter().map(decode_path).collect(),
        };
        Ok(Self {
            path,
            options,
            previous_fingerprints: fingerprints.into_iter().collect(),
            fingerprints: Mutex::default(),
            stored_source: Mutex::new((version == STATE_VERSION).then(|| source.clone())),
            previous_source: has_previous_run.then_some(source),
            has_complete_source: version == STATE_VERSION,
        })
    }

    /// Replaces the stored state with the fingerprints of this run and `source`.
    pub fn save(&self, source: &SourceRecord) -> Result<()> {
        self.write_state(&self.fingerprints.lock(), source)
    }

    /// Stores `source`, and keeps the fingerprints of the last run.
    pub fn save_source(&self, source: &SourceRecord) -> Result<()> {
        self.write_state(&self.previous_fingerprints, source)
    }

    fn write_state(&self, fingerprints: &HashSet<Fingerprint>, source: &SourceRecord) -> Result<()> {
        let Some(path) = self.path.as_ref().filter(|_| !self.options.dry_run) else { return Ok(()) };
        let mut stored_source = self.stored_source.lock();
        if *fingerprints == self.previous_fingerprints && stored_source.as_ref() == Some(source) {
            return Ok(());
        }
        let encode_path = |path: &PathBuf| path.as_os_str().as_bytes().to_vec();
        let mount_points = source.mount_points.iter().map(|(path, id)| (encode_path(path), *id)).collect();
        let contents: StateFile = (
            (STATE_VERSION, fingerprints.iter().copied().collect(), mount_points),
            source.unconfirmed_directories.iter().map(encode_path).collect(),
        );
        write_file(path, &encode(&contents), FileMode::Secret)?;
        *stored_source = Some(source.clone());
        Ok(())
    }

    pub fn record_file(&self, file: &FileStatus, content_hash: blake3::Hash) {
        self.fingerprints.lock().insert(compute_file_fingerprint(file, content_hash));
    }

    /// Returns whether `file` had the contents of `content_hash` in the last run and has not changed since.
    pub fn is_known_copy(&self, file: &FileStatus, content_hash: blake3::Hash) -> bool {
        !self.options.checksum
            && file.changed_ns != UNRELIABLE_CTIME
            && self.renew_fingerprint(compute_file_fingerprint(file, content_hash))
    }

    pub fn record_directory(&self, path: &Path, metadata: &fs::Metadata) {
        self.fingerprints.lock().insert(compute_directory_fingerprint(path, metadata));
    }

    /// Returns whether an earlier run recorded this very directory, and not only another one at `path`.
    pub fn is_known_directory(&self, path: &Path, metadata: &fs::Metadata) -> bool {
        self.renew_fingerprint(compute_directory_fingerprint(path, metadata))
    }

    /// Returns whether the last run had `fingerprint`, and if so keeps it for the next run.
    fn renew_fingerprint(&self, fingerprint: Fingerprint) -> bool {
        let is_known = self.previous_fingerprints.contains(&fingerprint);
        if is_known {
            self.fingerprints.lock().insert(fingerprint);
        }
        is_known
    }
}

fn decode_state(bytes: &[u8]) -> Option<StateFile> {
    match *bytes.first()? {
        2 => Some((decode(bytes).ok()?, Vec::new())),
        STATE_VERSION => decode(bytes).ok(),
        _ => None,
    }
}

/// It omits the device number, which can change with each mount. Version 2 stored fingerprints of unverified
/// contents, so its domain `jesper.sync-file` must not be used again.
fn compute_file_fingerprint(file: &FileStatus, content_hash: blake3::Hash) -> Fingerprint {
    let fields = (file.inode, file.size, file.modified_ns, file.changed_ns, content_hash.as_bytes());
    truncate_hash(hash_object("jesper.sync-verified-file", &fields))
}

pub fn compute_directory_fingerprint(path: &Path, metadata: &fs::Metadata) -> Fingerprint {
    let created = metadata.created().ok().and_then(|time| time.duration_since(SystemTime::UNIX_EPOCH).ok());
    let fields = (path.as_os_str().as_bytes(), metadata.ino(), created.map(|time| time.as_nanos()));
    truncate_hash(hash_object("jesper.sync-directory", &fields))
}

fn truncate_hash(hash: jesper_types::Hash) -> Fingerprint {
    std::array::from_fn(|index| hash[index])
}
