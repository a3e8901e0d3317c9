//! Decides whether a local file has the contents of an object. Sizes and times never show that it has.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Result;
use jesper_client::{Client, ObjectError, ObjectInfo, ObjectResult, compare_value_offline};
use jesper_types::{ShardId, hash_object};

use super::attributes::{FileStatus, ObjectAttributes};
use super::state::SyncState;
use super::{is_small_file, run_blocking};
use crate::input_file::InputFile;

pub struct Comparator {
    pub client: Client,
    pub state: SyncState,
    /// The possible losses of chunks. After each, a large value must be read to show that it is complete.
    pub chunk_loss_ids: Vec<ShardId>,
}

impl Comparator {
    /// Returns whether `file` had the contents of `object` in the last run and has not changed since.
    pub fn is_known_copy(&self, file: &FileStatus, object: &ObjectAttributes) -> bool {
        file.size == object.size
            && self.state.is_known_copy(file, self.bind_losses(file, object.content_hash))
    }

    pub fn record_copy(&self, file: &FileStatus, content_hash: blake3::Hash) {
        self.state.record_file(file, self.bind_losses(file, content_hash));
    }

    /// Returns the status of the file at `path` if it has the contents of `info`. It reads the file unless the last
    /// run did, and the value if that has no checksum. An unreadable file equals no value, so a download replaces
    /// it and an upload reports the error.
    pub async fn find_equal_file(
        self: &Arc<Self>,
        path: PathBuf,
        file: FileStatus,
        info: &ObjectInfo,
    ) -> Result<Option<FileStatus>> {
        let attributes = ObjectAttributes::from(info);
        if file.size != info.size {
            return Ok(None);
        }
        if self.is_known_copy(&file, &attributes) {
            return Ok(Some(file));
        }
        let checksum = attributes.checksum.filter(|_| !self.may_lack_chunks(&file));
        // Without a value and a reader, it shows only whether the header can decide.
        let is_header_enough = compare_value_offline(&info.header, None, std::io::empty())?.is_some();
        let mut object = None;
        if checksum.is_none() && !is_header_enough {
            object = ignore_unreadable_value(self.client.open_object(info.clone()).await)?;
            if object.is_none() {
                return Ok(None);
            }
        }
        let (comparator, header, runtime) =
            (self.clone(), info.header.clone(), tokio::runtime::Handle::current());
        let result = run_blocking(file.size, move || {
            let input = InputFile::open(&path)?;
            let is_equal = match (checksum, object) {
                (Some(checksum), _) => {
                    blake3::Hasher::new().update_reader(&input.file)?.finalize() == checksum
                }
                (None, Some(object)) => {
                    ignore_unreadable_value(runtime.block_on(object.compare_value(&input.file)))?
                        == Some(true)
                }
                (None, None) => compare_value_offline(&header, None, &input.file)? == Some(true),
            };
            if !is_equal || input.require_unmodified().is_err() {
                return Ok(None);
            }
            let status = FileStatus::from(&input);
            comparator.record_copy(&status, attributes.content_hash);
            Ok(Some(status))
        })
        .await;
        result.or_else(|error| if is_file_error(&error) { Ok(None) } else { Err(error) })
    }

    fn may_lack_chunks(&self, file: &FileStatus) -> bool {
        !self.chunk_loss_ids.is_empty() && !is_small_file(file.size)
    }

    /// Makes a fingerprint of a large `file` invalid after the next loss.
    fn bind_losses(&self, file: &FileStatus, content_hash: blake3::Hash) -> blake3::Hash {
        match self.may_lack_chunks(file) {
            true => {
                hash_object("jesper.sync-losses", &(content_hash.as_bytes(), &self.chunk_loss_ids)).into()
            }
            false => content_hash,
        }
    }
}

fn is_file_error(error: &anyhow::Error) -> bool {
    error.is::<std::io::Error>() || matches!(error.downcast_ref(), Some(ObjectError::Io(_)))
}

/// A value that cannot be read equals no file, so an upload replaces it and a download reports the error.
fn ignore_unreadable_value<T>(result: ObjectResult<T>) -> ObjectResult<Option<T>> {
    match result {
        Err(
            ObjectError::Malformed { .. }
            | ObjectError::Missing { .. }
            | ObjectError::VersionRemoved { .. }
            | ObjectError::NoDataKey(_),
        ) => Ok(None),
        result => result.map(Some),
    }
}

#[cfg(test)]
mod tests {
    use jesper_types::Key;

    use super::*;

    #[test]
    fn a_version_removed_during_the_comparison_equals_no_file() {
        let error = ObjectError::VersionRemoved { key: Key::new("raw", "a").unwrap(), version: 1 };
        assert_eq!(ignore_unreadable_value::<bool>(Err(error)).unwrap(), None);
    }
}
