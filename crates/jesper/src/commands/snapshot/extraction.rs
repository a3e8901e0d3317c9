//! `snapshot verify --extract`: writes the verified values of an export to files.

use std::collections::HashSet;
use std::fs;
use std::io::Read;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context as _, Result, anyhow, ensure};
use jesper_client::{ExportReader, format_key};
use jesper_types::{Key, create_directory, get_parent_directory};

use crate::commands::sync::prepare_destination;
use crate::output::escape_control_characters;
use crate::output_file::{DurableFile, MAX_CONCURRENT_FSYNCS, OutputFile, sync_directories};

#[derive(Default)]
struct Extraction {
    /// The complete files that are not yet durable.
    pending_files: Vec<(Key, OutputFile)>,
    /// The device and inode of each extracted file. On a file system that ignores case, another key can have its path.
    file_ids: HashSet<(u64, u64)>,
    changed_directories: HashSet<PathBuf>,
    missing_count: u64,
}

/// Returns the number of objects that are not extracted: they are purged or encrypted, or have no usable path.
pub fn extract_objects(reader: &mut ExportReader<impl Read>, directory: &Path) -> Result<u64> {
    create_directory(directory).with_context(|| format!("cannot create {}", directory.display()))?;
    let mut extraction = Extraction::default();
    while let Some(object) = reader.read_object()? {
        let key = object.info.key();
        let key_suffix = [key.namespace().as_bytes(), b"/", key.name()].concat();
        if extraction.should_commit_before(key) {
            extraction.commit_pending_files();
        }
        let result = if key_suffix.ends_with(b"/") && object.info.size == 0 {
            // A directory marker yields the parent directories of any key below it.
            prepare_destination(directory, &[&key_suffix[..], b"child"].concat()).map(drop)
        } else if object.is_readable {
            let path = prepare_destination(directory, &key_suffix);
            match path.and_then(|path| Ok(OutputFile::create_replacement(path, 0o666)?)) {
                Ok(mut output) => {
                    reader.copy_value(&mut output.file)?;
                    extraction.pending_files.push((key.clone(), output));
                    Ok(())
                }
                Err(error) => Err(error),
            }
        } else {
            Err(anyhow!("its value is purged or encrypted"))
        };
        extraction.record_result(key, result);
    }
    extraction.commit_pending_files();
    sync_directories(extraction.changed_directories)?;
    Ok(extraction.missing_count)
}

impl Extraction {
    /// Returns whether the batch is full, or `key` would create a directory at the path of a pending file.
    fn should_commit_before(&self, key: &Key) -> bool {
        let is_ancestor = |pending: &Key| {
            key.as_bytes().strip_prefix(pending.as_bytes()).is_some_and(|rest| rest.starts_with(b"/"))
        };
        self.pending_files.len() == MAX_CONCURRENT_FSYNCS
            || self.pending_files.iter().any(|(pending, _)| is_ancestor(pending))
    }

    fn commit_pending_files(&mut self) {
        let files = std::mem::take(&mut self.pending_files);
        std::thread::scope(|scope| {
            let threads =
                files.into_iter().map(|(key, output)| (key, scope.spawn(|| output.sync_contents())));
            for (key, thread) in Vec::from_iter(threads) {
                let synced = thread.join().expect("fsync does not panic").map_err(Into::into);
                let result = synced.and_then(|file| file.map_or(Ok(()), |file| self.rename_file(file)));
                self.record_result(&key, result);
            }
        });
    }

    fn rename_file(&mut self, DurableFile { temporary_path, destination }: DurableFile) -> Result<()> {
        let get_file_id = |metadata: fs::Metadata| (metadata.dev(), metadata.ino());
        let replaced_id = destination.symlink_metadata().map(get_file_id);
        ensure!(
            !replaced_id.is_ok_and(|id| self.file_ids.contains(&id)),
            "the file system maps another key to the same path"
        );
        temporary_path.persist(&destination).map_err(std::io::Error::from)?;
        self.file_ids.insert(get_file_id(destination.symlink_metadata()?));
        self.changed_directories.insert(get_parent_directory(&destination).into());
        Ok(())
    }

    fn record_result(&mut self, key: &Key, result: Result<()>) {
        if let Err(error) = result {
            let message = format!("cannot extract {}: {error:#}", format_key(key));
            eprintln!("warning: {}", escape_control_characters(&message));
            self.missing_count += 1;
        }
    }
}
