//! An unfinished download. Its name is derived from the object's version, so a later run continues it.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context as _, Result, bail};
use jesper_types::sync_and_close;
use jesper_types::test_hooks::reach_pause_point;

use super::attributes::{FileStatus, ObjectAttributes};
use super::is_small_file;
use super::piece_log::PieceLog;
use crate::exit::ExitCode;
use crate::input_file::allows_untracked_writes;
use crate::output_file::{PARTIAL_FILE_PREFIX, inherit_permissions, select_initial_mode};

pub struct PartialFile {
    file: File,
    path: PathBuf,
    pub destination: PathBuf,
    attributes: ObjectAttributes,
    hasher: Box<blake3::Hasher>,
    /// Set for a large object without a checksum.
    log: Option<PieceLog>,
}

impl PartialFile {
    pub fn open(destination: PathBuf, version_id: &str, attributes: ObjectAttributes) -> Result<Self> {
        let path = destination.with_file_name(format!("{PARTIAL_FILE_PREFIX}{version_id}"));
        let mut options = File::options();
        options.read(true).append(true).create(true).custom_flags(libc::O_NOFOLLOW);
        options.mode(select_initial_mode(&destination, attributes.adjust_mode(0o666)));
        let file = match options.open(&path) {
            // An interrupted commit can leave the mode of a read-only destination.
            Err(error)
                if error.kind() == ErrorKind::PermissionDenied && remove_unlocked_file(&path).is_ok() =>
            {
                options.open(&path)
            }
            result => result,
        }
        .with_context(|| format!("cannot create {}", path.display()))?;
        let is_locked = matches!(file.try_lock(), Err(fs::TryLockError::WouldBlock));
        let metadata = file.metadata()?;
        // The previous holder of the lock may have renamed the file to its destination since it was opened.
        let is_renamed = || !path.symlink_metadata().is_ok_and(|current| current.ino() == metadata.ino());
        if is_locked || (metadata.len() > 0 && is_renamed()) {
            bail!("another process is downloading this file");
        }
        let mut hasher = Box::new(blake3::Hasher::new());
        let needs_log = attributes.checksum.is_none() && !is_small_file(attributes.size);
        let log = needs_log.then(|| PieceLog::open(&path)).transpose()?;
        // Only a checksum can show that the bytes from an earlier run are still intact.
        if let Some(log) = &log {
            *hasher = log.verify_prefix(&file)?;
        } else if (1..=attributes.size).contains(&metadata.len()) && attributes.checksum.is_some() {
            hasher.update_reader(&file)?;
        }
        if hasher.count() != metadata.len() {
            file.set_len(hasher.count())?;
        }
        Ok(Self { file, path, destination, attributes, hasher, log })
    }

    pub fn get_size(&self) -> u64 {
        self.hasher.count()
    }

    pub fn append_bytes(&mut self, bytes: &[u8]) -> io::Result<()> {
        reach_pause_point("before-partial-file-append");
        self.hasher.update(bytes);
        self.file.write_all(bytes)?;
        self.log.as_mut().map_or(Ok(()), |log| log.append_entry(&self.hasher))
    }

    /// Verifies the file, makes its contents durable and renames it. The caller syncs the directory.
    pub fn commit(self) -> Result<FileStatus> {
        if let Err(error) = self.verify_and_rename() {
            // After a failed fsync, the cached bytes would pass the checksum of a later run.
            fs::remove_file(&self.path)?;
            return Err(error);
        }
        Ok(FileStatus::new(&self.file.metadata()?, !allows_untracked_writes(&self.file)))
    }

    fn verify_and_rename(&self) -> Result<()> {
        if self.attributes.checksum.is_some_and(|checksum| checksum != self.hasher.finalize()) {
            let message =
                "the downloaded file does not match the object's blake3 attribute and was discarded";
            return Err(ExitCode::VerificationFailed.with_message(message));
        }
        let replace_destination = || {
            self.log.as_ref().map_or(Ok(()), PieceLog::remove_file)?;
            self.file.set_modified(self.attributes.get_modified_time())?;
            inherit_permissions(&self.file, &self.destination, |mode| self.attributes.adjust_mode(mode))?;
            // Closing a duplicate reports the same errors, and keeps the lock.
            sync_and_close(self.file.try_clone()?)?;
            fs::rename(&self.path, &self.destination)
        };
        replace_destination().with_context(|| format!("cannot write {}", self.destination.display()))
    }
}

fn remove_unlocked_file(path: &Path) -> io::Result<()> {
    let file = File::open(path)?;
    file.try_lock_shared()?;
    fs::remove_file(path)
}
