//! The identity file, whose presence marks a formatted data directory.

use std::io::ErrorKind;

use borsh::{BorshDeserialize, BorshSerialize};

use super::frame::{encode_file_part, read_file_part};
use super::operation::{FileOperation, TEMPORARY_FILE};
use super::segment::SegmentName;
use crate::{Disk, StoreError};

pub const FORMAT_VERSION: u32 = 1;
pub(crate) const CHECKPOINT_FILE: &str = "checkpoint";
/// An empty file that records damage found while the node ran.
pub(super) const DAMAGE_FILE: &str = "damaged";
/// An empty file that records the loss of possibly synced entries, until a new incarnation is durable.
pub(crate) const ROLLBACK_FILE: &str = "rollback";
const IDENTITY_FILE: &str = "identity";

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Identity {
    pub incarnation: u64,
    /// Keeps a stored value from imitating a sync marker.
    pub salt: u64,
}

/// Deletes every file of the store and writes a new identity. Other files in the directory stay.
pub fn format_disk(disk: &dyn Disk, incarnation: u64) -> Result<(), StoreError> {
    let remove_files = |is_selected: fn(&str) -> bool| {
        let names = disk.list_files()?.into_iter().map(|file| file.name);
        FileOperation::Remove(names.filter(|name| is_selected(name)).collect()).execute(disk)
    };
    // The identity goes first, so that an interrupted format leaves an empty store and not a partial one.
    remove_files(|name| name == IDENTITY_FILE)?;
    remove_files(|name| {
        [CHECKPOINT_FILE, DAMAGE_FILE, ROLLBACK_FILE, TEMPORARY_FILE].contains(&name)
            || SegmentName::parse(name).is_some()
    })?;
    let mut bytes = encode_file_part(&FORMAT_VERSION, 0);
    bytes.extend(encode_file_part(&Identity { incarnation, salt: disk.generate_salt() }, bytes.len() as u64));
    FileOperation::WriteTemporary { offset: 0, bytes }.execute(disk)?;
    Ok(FileOperation::PublishTemporary(IDENTITY_FILE.into()).execute(disk)?)
}

pub(crate) fn read_identity(disk: &dyn Disk) -> Result<Identity, StoreError> {
    let file = match disk.open_file(IDENTITY_FILE) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Err(StoreError::Empty),
        result => result?,
    };
    let mut offset = 0;
    let found = read_file_part(&*file, IDENTITY_FILE, &mut offset)?;
    if found != FORMAT_VERSION {
        return Err(StoreError::UnsupportedVersion { found, supported: FORMAT_VERSION });
    }
    read_file_part(&*file, IDENTITY_FILE, &mut offset)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_newer_format_is_not_damage() {
        let disk = crate::MemoryDisk::new(0);
        disk.create_file(IDENTITY_FILE).unwrap().write_at(&encode_file_part(&2_u32, 0), 0).unwrap();
        assert!(matches!(
            read_identity(&disk),
            Err(StoreError::UnsupportedVersion { found: 2, supported: 1 })
        ));
    }
}
