//! Lets a put continue the upload of an interrupted one, without sending the chunks that are saved and still equal.
//!
//! A file per key names its unfinished upload, and the uploader holds that file's lock, so no put takes over the upload of
//! a running one. The file is only a hint: the marker decides whether the upload is open, and hashes which chunks count.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use jesper_types::{ClientConfig, Key, get_salt_generation, hash_object};

use super::{Layout, State, Upload};
use crate::objects::part::ReusableChunks;
use crate::{Client, Metadata, ObjectResult, UploadId, Visibility};

/// The locked file of one key.
pub(in crate::objects) struct ResumeFile {
    file: File,
    path: PathBuf,
    /// Whether this put has closed the marker. Only a copy of the file lets another put do that.
    pub(super) has_closed_marker: AtomicBool,
}

impl Client {
    /// Makes the put of a large value continue an interrupted put of the same key that has used `directory` too.
    /// Each running put keeps one file there open.
    pub fn with_resume_directory(self, directory: impl Into<PathBuf>) -> Self {
        Self { resume_directory: Some(directory.into().into()), ..self }
    }

    /// As [`Self::with_resume_directory`], below the state directory of `config` if it has one.
    pub fn with_resumable_puts(self, config: &ClientConfig) -> Self {
        match &config.state_directory {
            Some(directory) => self.with_resume_directory(directory.join("uploads")),
            None => self,
        }
    }

    /// Returns the upload of a put, and the chunks that an interrupted put has saved in it.
    pub(in crate::objects) async fn open_or_resume_upload(
        &self,
        key: &Key,
        visibility: Visibility,
        metadata: Metadata,
    ) -> ObjectResult<(Upload, ReusableChunks)> {
        let file = self.resume_directory.as_ref().and_then(|directory| {
            let name = hash_object(
                "jesper.resume-file",
                &(self.records.get_membership().pool_id(), self.lab(), key),
            );
            let result = ResumeFile::lock(directory, &hex::encode(&name[..16]));
            result.inspect_err(|error| tracing::debug!(%error, "the upload cannot be resumed")).ok()
        });
        let mut resumed = None;
        if let Some(id) = file.as_ref().and_then(ResumeFile::read_upload_id) {
            resumed = Box::pin(self.find_open_upload(key, visibility, id)).await;
        }
        let (mut upload, chunks) = match resumed {
            Some(resumed) => resumed,
            None => (self.open_upload(key, visibility, metadata, false).await?, HashMap::new()),
        };
        upload.resume_file =
            file.filter(|file| file.file.write_all_at(&upload.id().0, 0).is_ok()).map(Arc::new);
        Ok((upload, chunks))
    }

    /// Returns `None` after any failure, because a new upload can still succeed.
    async fn find_open_upload(
        &self,
        key: &Key,
        visibility: Visibility,
        id: UploadId,
    ) -> Option<(Upload, ReusableChunks)> {
        let mut upload = self.resume_upload(key, id).await.ok()?;
        // Nodes check the generation of the data keys only when an upload starts.
        self.records.refresh_membership().await.ok()?;
        let (marker, generation) = (&upload.marker, self.get_current_generation(visibility).ok()?);
        let is_usable = (marker.state, marker.visibility, marker.is_multipart, marker.layout)
            == (State::Open, visibility, false, Layout::Whole)
            && marker.get_salt().is_none_or(|salt| get_salt_generation(&salt) == generation);
        if !is_usable || upload.has_marker_loss() {
            return None;
        }
        let mut chunks = ReusableChunks::new();
        for chunk in self.list_saved_chunks(&upload.chunk_keys, visibility == Visibility::Private).await.0 {
            chunks.entry(chunk.reference.name.index).or_default().push(chunk);
        }
        upload.is_resumed = true;
        Some((upload, chunks))
    }
}

/// A forked child has a copy of the descriptor, so closing this one would not release the lock.
impl Drop for ResumeFile {
    fn drop(&mut self) {
        let _ = self.file.unlock();
    }
}

impl ResumeFile {
    fn lock(directory: &Path, name: &str) -> io::Result<Self> {
        jesper_types::create_directory(directory)?;
        let path = directory.join(name);
        let file = File::options().read(true).write(true).create(true).truncate(false).open(&path)?;
        file.try_lock()?;
        if fs::metadata(&path)?.ino() != file.metadata()?.ino() {
            return Err(io::Error::other("the previous holder of the lock has removed the file"));
        }
        Ok(Self { file, path, has_closed_marker: AtomicBool::new(false) })
    }

    fn read_upload_id(&self) -> Option<UploadId> {
        let mut id = [0; 16];
        (&self.file).read_exact(&mut id).ok().map(|()| UploadId(id))
    }

    /// Removes the file of an upload that has ended, unless the path now belongs to another put.
    pub(super) fn remove(&self) {
        if self.file.metadata().is_ok_and(|metadata| metadata.nlink() > 0) {
            let _ = fs::remove_file(&self.path);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_of_the_descriptor_does_not_keep_the_lock() {
        let directory = tempfile::tempdir().unwrap();
        let first = ResumeFile::lock(directory.path(), "key").unwrap();
        let _inherited = first.file.try_clone().unwrap();
        assert!(ResumeFile::lock(directory.path(), "key").is_err());
        drop(first);
        ResumeFile::lock(directory.path(), "key").unwrap();
    }
}
