//! What the last run of the same `sync` saw of its local directory, in the client's state directory.
//!
//! A fingerprint records one verified fact, such as that an inode with certain timestamps has certain
//! contents. Without the state, a run computes every checksum and deletes no key below an empty directory.

use std::collections::{BTreeMap, HashSet};
use std::ffi::OsString;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;
use std::{fs, io};

use anyhow::Result;
use jesper_client::Address;
use jesper_types::{ClientConfig, FileMode, decode, encode, hash_object, write_file};
use parking_lot::Mutex;

use super::Options;
use super::attributes::{FileStatus, ObjectAttributes};
use crate::context::Context;
use crate::input_file::InputFile;

const STATE_VERSION: u8 = 2;
/// Replaces the ctime of a file that can change without a new one, so that the next run reads it again.
pub const UNRELIABLE_CTIME: i128 = i128::MIN;

type Fingerprint = [u8; 16];
/// Maps each mount point to the identity of its file system, or to `None` if that is not a confirmed source.
pub type MountPoints = BTreeMap<PathBuf, Option<jesper_types::Hash>>;
/// The version, the fingerprints and the mount points.
type StateFile = (u8, Vec<Fingerprint>, Vec<(Vec<u8>, Option<jesper_types::Hash>)>);

pub struct SyncState {
    /// `None` without a state directory.
    path: Option<PathBuf>,
    options: Options,
    previous_fingerprints: HashSet<Fingerprint>,
    fingerprints: Mutex<HashSet<Fingerprint>>,
    /// The mount points in and above the source directory of earlier uploads; `None` in the first run.
    pub previous_mount_points: Option<MountPoints>,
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
        let path =
            ClientConfig::load(context.get_config_path()?)?.state_directory.map(|path| path.join(name));
        let stored = path.as_ref().and_then(|path| decode::<StateFile>(&fs::read(path).ok()?).ok());
        let stored = stored.filter(|(version, ..)| *version == STATE_VERSION);
        let has_previous_run = stored.is_some();
        let (_, fingerprints, mount_points) = stored.unwrap_or_default();
        let mount_points =
            mount_points.into_iter().map(|(path, identity)| (OsString::from_vec(path).into(), identity));
        Ok(Self {
            path,
            options,
            previous_fingerprints: fingerprints.into_iter().collect(),
            fingerprints: Mutex::default(),
            previous_mount_points: has_previous_run.then(|| mount_points.collect()),
        })
    }

    /// Replaces the stored state with the fingerprints of this run and `mount_points`.
    pub fn save(&self, mount_points: &MountPoints) -> Result<()> {
        let Some(path) = self.path.as_ref().filter(|_| !self.options.dry_run) else { return Ok(()) };
        let fingerprints = self.fingerprints.lock();
        if *fingerprints == self.previous_fingerprints
            && Some(mount_points) == self.previous_mount_points.as_ref()
        {
            return Ok(());
        }
        let mount_points = mount_points
            .iter()
            .map(|(path, identity)| (path.as_os_str().as_bytes().to_vec(), *identity))
            .collect();
        let contents: StateFile = (STATE_VERSION, fingerprints.iter().copied().collect(), mount_points);
        Ok(write_file(path, &encode(&contents), FileMode::Secret)?)
    }

    pub fn record_file(&self, file: &FileStatus, content_hash: blake3::Hash) {
        self.fingerprints.lock().insert(compute_file_fingerprint(file, content_hash));
    }

    /// Returns whether `file` had the contents of `object` in the last run and has not changed since.
    pub fn is_known_copy(&self, file: &FileStatus, object: &ObjectAttributes) -> bool {
        !self.options.checksum
            && file.changed_ns != UNRELIABLE_CTIME
            && self.renew_fingerprint(compute_file_fingerprint(file, object.content_hash))
    }

    /// Returns whether the `file` at `path` has the contents of `object`. It reads the file if that is not known.
    pub fn compare_contents(
        &self,
        path: &Path,
        file: &FileStatus,
        object: &ObjectAttributes,
    ) -> io::Result<bool> {
        let is_equal = match object.checksum {
            _ if file.size != object.size => false,
            _ if self.is_known_copy(file, object) => return Ok(true),
            Some(checksum) => {
                blake3::Hasher::new().update_reader(InputFile::open(path)?.file)?.finalize() == checksum
            }
            // Only a download gives a file the time of the object's commit.
            None => !self.options.checksum && file.modified_ns == object.modified_ns,
        };
        if is_equal {
            self.record_file(file, object.content_hash);
        }
        Ok(is_equal)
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

/// It omits the device number, which can change with each mount.
fn compute_file_fingerprint(file: &FileStatus, content_hash: blake3::Hash) -> Fingerprint {
    let fields = (file.inode, file.size, file.modified_ns, file.changed_ns, content_hash.as_bytes());
    truncate_hash(hash_object("jesper.sync-file", &fields))
}

pub fn compute_directory_fingerprint(path: &Path, metadata: &fs::Metadata) -> Fingerprint {
    let created = metadata.created().ok().and_then(|time| time.duration_since(SystemTime::UNIX_EPOCH).ok());
    let fields = (path.as_os_str().as_bytes(), metadata.ino(), created.map(|time| time.as_nanos()));
    truncate_hash(hash_object("jesper.sync-directory", &fields))
}

fn truncate_hash(hash: jesper_types::Hash) -> Fingerprint {
    std::array::from_fn(|index| hash[index])
}
