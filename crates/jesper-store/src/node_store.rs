//! Ties a node to its latest store, so that it never mistakes an empty mount point or an older copy for its disk.
//!
//! The file `store-id` in the node directory names that store. Without the file, the next start adopts the store that
//! it finds. No start formats an empty directory, so a crash at any step leaves a node that starts or that refuses.
//!
//! Copies share that id, so the file `store-position` adds the generation and the log position. A store of an earlier
//! generation is refused, because the latest one may still exist. After a crash, a shorter log of the same generation
//! can be the latest store without its last writes, so it opens under a new incarnation.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use jesper_types::{ConfigError, FileMode, write_file};

use crate::disk::{PositionFile, StorePosition, is_out_of_space, raise_generation, read_generation};
use crate::log::identity::{
    has_log, is_rollback_marked, mark_rollback, read_identity, read_store_id, renew_store_id,
};
use crate::{FileDisk, StoreError, format_disk};

const STORE_ID_FILE: &str = "store-id";
const POSITION_FILE: &str = "store-position";
/// The first format version whose nodes write [`STORE_ID_FILE`].
const STORE_ID_VERSION: u32 = 5;

/// Where a node's store is, and where that is recorded.
#[derive(Clone, Copy)]
pub struct NodeStore<'a> {
    pub node_directory: &'a Path,
    pub data_directory: &'a Path,
}

impl NodeStore<'_> {
    /// As [`Self::lock_disk`], for a node that starts.
    pub fn open_disk(self) -> Result<FileDisk, StoreError> {
        let disk = self.lock_disk()?;
        if self.read_recorded_id()?.is_none() {
            // A new store is often copied to its disk, which leaves the original below the mount point.
            // A full file system must not prevent the start, and opening the log reports any other fault.
            let _ = renew_store_id(&disk);
        }
        Ok(disk)
    }

    /// Locks the data directory. Fails without changing it unless it holds the recorded store, or any store while
    /// none is recorded, and that store is not an older copy.
    pub fn lock_disk(self) -> Result<FileDisk, StoreError> {
        let (data_directory, node_directory) = (self.data_directory.into(), self.node_directory.into());
        let opened =
            FileDisk::open_formatted(self.data_directory).and_then(|disk| Ok((read_store_id(&disk)?, disk)));
        let problem = match opened {
            Err(StoreError::Empty) => "holds no store",
            Err(StoreError::Damaged(_)) => "has a corrupt `identity` file",
            Err(error) => return Err(error),
            Ok((id, disk)) => match self.read_recorded_id()? {
                Some(recorded) if recorded != id => {
                    return Err(StoreError::OtherStore { data_directory, node_directory });
                }
                // The node may have run on a copy of it, and no earlier release has recorded that.
                None if read_identity(&disk)?.version < STORE_ID_VERSION && !has_log(&disk)? => {
                    "holds only an unused store of release 0.4 or earlier"
                }
                _ if self.is_older_copy(&disk)? && !is_rollback_marked(&disk)? => {
                    return Err(StoreError::OlderStore { data_directory, node_directory });
                }
                _ => return Ok(disk),
            },
        };
        Err(StoreError::NoStore { data_directory, node_directory, problem })
    }

    /// Returns the [`crate::StoreConfig::min_log_position`] of the store on `disk`.
    pub fn read_min_log_position(self, disk: &FileDisk) -> Result<u64, StoreError> {
        let generation = read_generation(disk)?;
        // The record of an earlier generation can describe a log that a quarantine has replaced since.
        let recorded =
            self.read_recorded_position(disk)?.filter(|recorded| recorded.generation == generation);
        Ok(recorded.map_or(0, |recorded| recorded.log_position))
    }

    /// Records the opened store on `disk`, which is durable up to `log_position`, as the node's latest one. Its earlier
    /// copies are refused from then on. A full or read-only node directory does not prevent the start.
    pub fn record_store(self, disk: &FileDisk, log_position: u64) -> Result<(), StoreError> {
        let (store_id, has_id) = (read_store_id(disk)?, self.read_recorded_id()?.is_some());
        let recorded_generation =
            self.read_recorded_position(disk)?.map_or(0, |recorded| recorded.generation);
        let generation = raise_generation(disk, recorded_generation)?;
        if !has_id {
            let result =
                write_file(&self.get_id_path(), format!("{store_id}\n").as_bytes(), FileMode::Public);
            let result = result.map_err(|error| match error {
                ConfigError::Write { error, .. } => error,
                error => io::Error::other(error),
            });
            allow_unwritable_record(&self.get_id_path(), result)?;
        }
        let path = self.node_directory.join(POSITION_FILE);
        let result = PositionFile::create(&path, StorePosition { store_id, generation, log_position });
        allow_unwritable_record(&path, result.map(|file| disk.set_position_file(file)))
    }

    /// Gives up the recorded store, so that the node rejoins under a new incarnation. An older copy of it keeps its data,
    /// and any other usable log is refused. Otherwise it formats the data directory for `incarnation`.
    pub fn replace_disk(self, incarnation: u64) -> Result<(), StoreError> {
        let disk = FileDisk::open(self.data_directory)?;
        match read_store_id(&disk) {
            Err(StoreError::Empty | StoreError::Damaged(_)) => {}
            Err(error) => return Err(error),
            Ok(_) if has_log(&disk)? && self.is_older_copy(&disk)? => return Ok(mark_rollback(&disk)?),
            Ok(_) if has_log(&disk)? => return Err(StoreError::NotEmpty(self.data_directory.into())),
            // Even without a record the node may have run, because the node directory can be a backup too.
            Ok(_) => {}
        }
        format_disk(&disk, incarnation)?;
        self.remove_record()
    }

    /// Makes the next start adopt the store that it finds.
    pub fn remove_record(self) -> Result<(), StoreError> {
        [POSITION_FILE, STORE_ID_FILE].into_iter().try_for_each(|name| {
            let path = self.node_directory.join(name);
            match fs::remove_file(&path).and_then(|()| File::open(self.node_directory)?.sync_all()) {
                Err(error) if error.kind() != ErrorKind::NotFound => Err(describe_error(&path, error)),
                _ => Ok(()),
            }
        })
    }

    fn is_older_copy(self, disk: &FileDisk) -> Result<bool, StoreError> {
        let generation = read_generation(disk)?;
        Ok(self.read_recorded_position(disk)?.is_some_and(|recorded| generation < recorded.generation))
    }

    /// Returns `None` unless the record is of the store on `disk` or of a copy.
    fn read_recorded_position(self, disk: &FileDisk) -> Result<Option<StorePosition>, StoreError> {
        let (path, store_id) = (self.node_directory.join(POSITION_FILE), read_store_id(disk)?);
        let recorded = StorePosition::load(&path).map_err(|error| describe_error(&path, error))?;
        Ok(recorded.filter(|recorded| recorded.store_id == store_id))
    }

    fn read_recorded_id(self) -> Result<Option<String>, StoreError> {
        Ok(self.allow_missing_record(fs::read_to_string(self.get_id_path()))?.map(|text| text.trim().into()))
    }

    fn allow_missing_record<T>(self, result: io::Result<T>) -> Result<Option<T>, StoreError> {
        match result {
            Ok(value) => Ok(Some(value)),
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            Err(error) => Err(describe_error(&self.get_id_path(), error)),
        }
    }

    fn get_id_path(self) -> PathBuf {
        self.node_directory.join(STORE_ID_FILE)
    }
}

/// Any other error may end, so the start fails instead of running without the record.
fn allow_unwritable_record(path: &Path, result: io::Result<()>) -> Result<(), StoreError> {
    match result {
        Err(error)
            if is_out_of_space(&error)
                || matches!(error.kind(), ErrorKind::ReadOnlyFilesystem | ErrorKind::PermissionDenied) =>
        {
            tracing::warn!(%error, path = %path.display(), "cannot record which store the node uses");
            Ok(())
        }
        result => result.map_err(|error| describe_error(path, error)),
    }
}

fn describe_error(path: &Path, error: io::Error) -> StoreError {
    io::Error::other(format!("{}: {error}", path.display())).into()
}
