//! File operations: the bounded steps in which checkpoints and packed segments are written and published.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use super::entry_copy::{CopiedRange, read_ranges};
use super::identity::DAMAGE_FILE;
use super::parity::{ParityLock, append_parity, get_parity_name, punch_holes, remove_parity};
use super::quarantine::{create_entry, write_cause};
use super::read::describe_read_error;
use crate::disk::make_fatal;
use crate::{Disk, DiskFile, StoreError};

pub(super) const TEMPORARY_FILE: &str = "temporary";

pub(crate) enum FileOperation {
    /// Writes bytes that only a restart reads to the temporary file. Offset 0 creates it.
    WriteTemporary {
        offset: u64,
        bytes: Vec<u8>,
    },
    /// Writes `ranges` of the segment file `source` to the temporary file. They are sorted and disjoint.
    CopyToTemporary {
        offset: u64,
        source: String,
        ranges: Vec<CopiedRange>,
    },
    /// Makes the temporary file durable under this name.
    PublishTemporary(String),
    /// Makes the temporary file durable under `name` in a new subdirectory of the quarantine.
    QuarantineTemporary {
        name: &'static str,
        cause: String,
    },
    Remove(Vec<String>),
    PunchHoles {
        name: String,
        holes: Vec<Range<u64>>,
        parity_lock: ParityLock,
    },
    /// Makes every later `open` fail with `Damaged` and this cause.
    MarkDamaged(String),
    /// Changes nothing. Its result makes the driver ask for the ledger's error.
    NotifyDriver,
}

pub(super) enum OperationError {
    /// The segment file `source` is unreadable.
    Read {
        source: String,
        error: StoreError,
    },
    Write(io::Error),
    /// Only garbage can have changed, so the node continues.
    HolePunch(io::Error),
}

impl From<io::Error> for OperationError {
    fn from(error: io::Error) -> Self {
        Self::Write(error)
    }
}

impl From<OperationError> for StoreError {
    fn from(error: OperationError) -> Self {
        match error {
            OperationError::Read { error, .. } => error,
            OperationError::Write(error) | OperationError::HolePunch(error) => error.into(),
        }
    }
}

impl FileOperation {
    pub(super) fn execute(self, disk: &dyn Disk) -> Result<(), OperationError> {
        self.change_files(disk).inspect_err(|_| {
            // Returns the partial file's space. If this fails too, the next start-up removes it.
            let _ = remove_parity(disk, TEMPORARY_FILE);
            let _ = disk.remove_file(TEMPORARY_FILE);
        })
    }

    fn change_files(self, disk: &dyn Disk) -> Result<(), OperationError> {
        match self {
            Self::WriteTemporary { offset, bytes } => {
                write_temporary(disk, &bytes, offset)?.evict_pages();
                return Ok(());
            }
            Self::CopyToTemporary { offset, source, ranges } => {
                let bytes = read_ranges(disk, &source, &ranges).map_err(|error| OperationError::Read {
                    error: describe_read_error(&source, error),
                    source,
                })?;
                write_temporary(disk, &bytes, offset)?;
                return Ok(());
            }
            Self::PunchHoles { name, holes, parity_lock } => {
                let result = disk
                    .open_file(&name)
                    .and_then(|file| punch_holes(disk, &name, &*file, &holes, &parity_lock));
                return result.map_err(OperationError::HolePunch);
            }
            Self::PublishTemporary(name) => {
                disk.open_file(TEMPORARY_FILE)?.sync().map_err(make_fatal)?;
                return Ok(publish_temporary(disk, &name)?);
            }
            Self::QuarantineTemporary { name, cause } => {
                disk.open_file(TEMPORARY_FILE)?.sync().map_err(make_fatal)?;
                remove_parity(disk, TEMPORARY_FILE)?;
                let directory = create_entry(disk, &cause)?;
                disk.rename_file(TEMPORARY_FILE, &format!("{directory}/{name}"))?;
                return Ok(disk.sync_subdirectory(&directory).map_err(make_fatal)?);
            }
            Self::MarkDamaged(cause) => write_cause(disk, DAMAGE_FILE, &cause)?,
            Self::NotifyDriver => return Ok(()),
            Self::Remove(names) => {
                for name in names {
                    remove_parity(disk, &name)?;
                    disk.remove_file(&name)?;
                }
            }
        }
        Ok(disk.sync_directory().map_err(make_fatal)?)
    }
}

/// No crash may leave a file with the parity of another one, which would rebuild that file's frames.
fn publish_temporary(disk: &dyn Disk, name: &str) -> io::Result<()> {
    let parity_name = get_parity_name(TEMPORARY_FILE);
    let _ = disk.open_file(&parity_name).and_then(|file| file.sync());
    if remove_parity(disk, name)? {
        disk.sync_directory().map_err(make_fatal)?;
    }
    disk.rename_file(TEMPORARY_FILE, name)?;
    disk.sync_directory().map_err(make_fatal)?;
    // The file is published, so a full directory must not fail the operation.
    match disk.rename_file(&parity_name, &get_parity_name(name)) {
        Ok(()) => disk.sync_directory().map_err(make_fatal),
        Err(_) => remove_parity(disk, TEMPORARY_FILE).map(drop).map_err(make_fatal),
    }
}

fn write_temporary(disk: &dyn Disk, bytes: &[u8], offset: u64) -> io::Result<Arc<dyn DiskFile>> {
    let file = if offset == 0 { disk.create_file(TEMPORARY_FILE)? } else { disk.open_file(TEMPORARY_FILE)? };
    file.write_at(bytes, offset)?;
    append_parity(disk, TEMPORARY_FILE, &*file, offset, bytes);
    // The log's syncs then queue behind at most one step.
    file.write_back().map(|()| file)
}
