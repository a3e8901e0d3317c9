//! Notices that a store's file system has been mounted again since its last start.
//!
//! A restored disk image equals a disk that never had the later writes, so no file can show the rollback. But restoring
//! one needs a new mount or a reboot, and the kernel's identifiers for those are outside the image.

use std::fs;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use borsh::BorshSerialize;
use jesper_store::Ledger;
use jesper_types::encode;

const METADATA_KEY: &[u8] = b"mount";
/// The first store format that records its mount.
pub const FIRST_FORMAT_VERSION: u32 = 4;

/// Equal in all mount namespaces. A mount id is not, and systemd and container runtimes create one at each start.
#[derive(BorshSerialize, Clone, Debug, PartialEq)]
pub struct MountIdentity {
    boot_id: Option<String>,
    /// Differs between btrfs snapshots.
    device: u64,
    /// The inode number of `/sys/fs/TYPE/DEVICE`, which ext4, XFS and F2FS create at each mount of the device.
    sysfs_inode: Option<u64>,
}

impl MountIdentity {
    pub fn read(directory: &Path) -> io::Result<Self> {
        let device = fs::metadata(directory)?.dev();
        let boot_id = fs::read_to_string("/proc/sys/kernel/random/boot_id").ok();
        Ok(Self { boot_id, device, sysfs_inode: find_sysfs_inode(device) })
    }
}

/// Records `identity`, and marks the store as unverified if it has recorded another one.
///
/// A store from before release 0.4.0 has recorded none. Only `predates_boot` shows that its mount has changed.
pub fn check_mount(ledger: &mut Ledger, identity: &MountIdentity, predates_boot: bool) {
    let encoded = encode(identity);
    match ledger.get_metadata(METADATA_KEY) {
        Some(stored) if stored == encoded => {}
        None if !predates_boot => ledger.put_metadata(METADATA_KEY, encoded),
        _ => match ledger.mark_unverified() {
            Ok(()) => ledger.put_metadata(METADATA_KEY, encoded),
            // The mark holds in memory, and the next start sets it again. A full file system must not prevent a start.
            Err(error) => tracing::warn!(%error, "cannot create the file `unverified` in the data directory"),
        },
    }
}

fn find_sysfs_inode(device: u64) -> Option<u64> {
    let link = format!("/sys/dev/block/{}:{}", libc::major(device), libc::minor(device));
    let device_path = fs::read_link(link).ok()?;
    let device_name = device_path.file_name()?;
    let mut file_system_types = fs::read_dir("/sys/fs").ok()?.flatten();
    file_system_types.find_map(|entry| Some(fs::metadata(entry.path().join(device_name)).ok()?.ino()))
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use jesper_store::{MemoryDisk, StoreConfig};

    use super::*;

    #[test]
    fn store_without_identity_that_predates_the_boot_is_unverified_once() {
        let identity = MountIdentity::read(tempfile::tempdir().unwrap().path()).unwrap();
        let mut ledger = Ledger::format(Arc::new(MemoryDisk::new(0)), StoreConfig::default(), 0).unwrap();
        for expected in [true, false] {
            check_mount(&mut ledger, &identity, true);
            assert_eq!(ledger.is_unverified(), expected);
            ledger.remove_unverified_mark().unwrap();
        }
    }

    #[test]
    fn reboot_or_new_mount_makes_the_store_unverified_once() {
        let directory = tempfile::tempdir().unwrap();
        let first = MountIdentity::read(directory.path()).unwrap();
        assert!(first.boot_id.is_some());
        assert_eq!(MountIdentity::read(directory.path()).unwrap(), first);
        let rebooted = MountIdentity { boot_id: Some("other".into()), ..first.clone() };
        let remounted = MountIdentity { sysfs_inode: Some(0), ..rebooted.clone() };
        let mut ledger = Ledger::format(Arc::new(MemoryDisk::new(0)), StoreConfig::default(), 0).unwrap();
        for (identity, is_new_mount) in [(first, false), (rebooted, true), (remounted, true)] {
            for expected in [is_new_mount, false] {
                check_mount(&mut ledger, &identity, false);
                assert_eq!(ledger.is_unverified(), expected, "{identity:?}");
                ledger.remove_unverified_mark().unwrap();
            }
        }
    }
}
