//! Ties a node to one store, so that it never mistakes an empty mount point for a lost disk.
//!
//! The file `store-id` in the node directory names that store. Without the file, the next start adopts the store that
//! it finds. No start formats an empty directory, so a crash at any step leaves a node that starts or that refuses.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use jesper_types::{FileMode, write_file};

use crate::log::identity::{has_log, read_store_id, renew_store_id};
use crate::{FileDisk, StoreError, format_disk};

const STORE_ID_FILE: &str = "store-id";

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
    /// none is recorded.
    pub fn lock_disk(self) -> Result<FileDisk, StoreError> {
        let (data_directory, node_directory) = (self.data_directory.into(), self.node_directory.into());
        let opened =
            FileDisk::open_formatted(self.data_directory).and_then(|disk| Ok((read_store_id(&disk)?, disk)));
        let problem = match opened {
            Err(StoreError::Empty) => "holds no store",
            Err(StoreError::Damaged(_)) => "has a corrupt `identity` file",
            Err(error) => return Err(error),
            Ok((id, disk)) if self.read_recorded_id()?.is_none_or(|recorded| recorded == id) => {
                return Ok(disk);
            }
            Ok(_) => return Err(StoreError::OtherStore { data_directory, node_directory }),
        };
        Err(StoreError::NoStore { data_directory, node_directory, problem })
    }

    /// Records the store on `disk` as the node's, unless one is recorded.
    pub fn record_store(self, disk: &FileDisk) -> Result<(), StoreError> {
        if self.read_recorded_id()?.is_none() {
            let text = read_store_id(disk)? + "\n";
            write_file(&self.get_id_path(), text.as_bytes(), FileMode::Public).map_err(io::Error::other)?;
        }
        Ok(())
    }

    /// Gives up the recorded store, and formats the data directory for `incarnation`. Refuses a usable log there.
    pub fn replace_disk(self, incarnation: u64) -> Result<(), StoreError> {
        let disk = FileDisk::open(self.data_directory)?;
        match read_store_id(&disk) {
            Err(StoreError::Empty | StoreError::Damaged(_)) => {}
            Err(error) => return Err(error),
            Ok(_) if has_log(&disk)? => return Err(StoreError::NotEmpty(self.data_directory.into())),
            // The node has not started since it was added, or since the last replacement.
            Ok(_) if self.read_recorded_id()?.is_none() => return Ok(()),
            Ok(_) => {}
        }
        format_disk(&disk, incarnation)?;
        self.remove_record()
    }

    /// Makes the next start adopt the store that it finds.
    pub fn remove_record(self) -> Result<(), StoreError> {
        let result =
            fs::remove_file(self.get_id_path()).and_then(|()| File::open(self.node_directory)?.sync_all());
        self.allow_missing_record(result).map(drop)
    }

    fn read_recorded_id(self) -> Result<Option<String>, StoreError> {
        Ok(self.allow_missing_record(fs::read_to_string(self.get_id_path()))?.map(|text| text.trim().into()))
    }

    fn allow_missing_record<T>(self, result: io::Result<T>) -> Result<Option<T>, StoreError> {
        match result {
            Ok(value) => Ok(Some(value)),
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            Err(error) => Err(io::Error::other(format!("{}: {error}", self.get_id_path().display())).into()),
        }
    }

    fn get_id_path(self) -> PathBuf {
        self.node_directory.join(STORE_ID_FILE)
    }
}
