//! The identity file, whose presence marks a formatted data directory.

use std::io::{self, ErrorKind};

use borsh::{BorshDeserialize, BorshSerialize};
use jesper_types::hash_object;

use super::frame::{encode_file_part, read_file_part, read_intact_file_part};
use super::operation::FileOperation;
use super::quarantine::quarantine_store;
use super::segment::SegmentName;
use crate::{Disk, DiskFile, StoreError};

/// The version that this program writes. Each version only adds kinds of entries, so all earlier ones are readable.
pub const FORMAT_VERSION: u32 = 5;
pub(crate) const CHECKPOINT_FILE: &str = "checkpoint";
/// Marks the store as damaged, and holds the cause.
pub(super) const DAMAGE_FILE: &str = "damaged";
/// An empty file that records the loss of possibly synced entries, until a new incarnation is durable.
pub(crate) const ROLLBACK_FILE: &str = "rollback";
pub const IDENTITY_FILE: &str = "identity";

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Identity {
    /// Stored in a frame of its own, which every version can decode.
    #[borsh(skip)]
    pub version: u32,
    pub incarnation: u64,
    /// Keeps a stored value from imitating a sync marker, and determines the store's id.
    pub salt: u64,
}

/// Writes a new identity. The log and checkpoint of an earlier store move to the quarantine. The new store keeps
/// that one's id, if it is readable.
pub fn format_disk(disk: &dyn Disk, incarnation: u64) -> Result<(), StoreError> {
    let salt = match read_identity(disk) {
        Err(StoreError::Empty | StoreError::Damaged(_)) => disk.generate_salt(),
        result => result?.salt,
    };
    quarantine_store(disk, "the identity file is missing or corrupt")?;
    write_identity(disk, &Identity { version: FORMAT_VERSION, incarnation, salt })?;
    if disk.list_files()?.iter().any(|file| file.name == DAMAGE_FILE) {
        FileOperation::Remove(vec![DAMAGE_FILE.into()]).execute(disk)?;
    }
    Ok(())
}

/// Returns the id of the store on `disk`, which its copies share.
pub(crate) fn read_store_id(disk: &dyn Disk) -> Result<String, StoreError> {
    Ok(hex::encode(&hash_object("jesper.store-id", &read_identity(disk)?.salt)[..16]))
}

/// Makes the next start take a new incarnation.
pub(crate) fn mark_rollback(disk: &dyn Disk) -> io::Result<()> {
    disk.create_file(ROLLBACK_FILE)?;
    disk.sync_directory()
}

pub(crate) fn is_rollback_marked(disk: &dyn Disk) -> io::Result<bool> {
    Ok(disk.list_files()?.iter().any(|file| file.name == ROLLBACK_FILE))
}

/// Returns whether a node has written to the store on `disk`.
pub(crate) fn has_log(disk: &dyn Disk) -> Result<bool, StoreError> {
    let is_log_file = |name: &str| name == CHECKPOINT_FILE || SegmentName::parse(name).is_some();
    Ok(disk.list_files()?.iter().any(|file| is_log_file(&file.name)))
}

/// Gives the store a new id, unless it has a log, whose sync markers depend on that.
pub(crate) fn renew_store_id(disk: &dyn Disk) -> Result<(), StoreError> {
    let identity = Identity { salt: disk.generate_salt(), ..read_identity(disk)? };
    if has_log(disk)? { Ok(()) } else { write_identity(disk, &identity) }
}

pub(super) fn write_identity(disk: &dyn Disk, identity: &Identity) -> Result<(), StoreError> {
    let mut bytes = encode_file_part(&identity.version, 0);
    bytes.extend(encode_file_part(identity, bytes.len() as u64));
    FileOperation::WriteTemporary { offset: 0, bytes }.execute(disk)?;
    Ok(FileOperation::PublishTemporary(IDENTITY_FILE.into()).execute(disk)?)
}

pub(crate) fn has_format_version(file: &dyn DiskFile) -> bool {
    read_intact_file_part::<u32>(file, IDENTITY_FILE, &mut 0).is_ok()
}

pub(crate) fn read_identity(disk: &dyn Disk) -> Result<Identity, StoreError> {
    let file = match disk.open_file(IDENTITY_FILE) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Err(StoreError::Empty),
        result => result?,
    };
    let mut offset = 0;
    let found = read_file_part(disk, &*file, IDENTITY_FILE, &mut offset)?;
    if !(1..=FORMAT_VERSION).contains(&found) {
        return Err(StoreError::UnsupportedVersion { found, supported: FORMAT_VERSION });
    }
    Ok(Identity { version: found, ..read_file_part(disk, &*file, IDENTITY_FILE, &mut offset)? })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_newer_format_is_not_damage() {
        let disk = crate::MemoryDisk::new(0);
        disk.create_file(IDENTITY_FILE).unwrap().write_at(&encode_file_part(&6_u32, 0), 0).unwrap();
        assert!(matches!(
            read_identity(&disk),
            Err(StoreError::UnsupportedVersion { found: 6, supported: FORMAT_VERSION })
        ));
    }
}
