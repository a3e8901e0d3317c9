//! Input files, which are saved only if they did not change while they were read.

mod mappings;

use std::fs::{File, Metadata};
use std::io::{self, Seek};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use jesper_client::{
    CHUNK_BYTES, Client, Error, Object, ObjectError, ObjectResult, PutOptions, Saved, StagedValue,
};
use jesper_types::Key;
use tokio_util::io::InspectReader;

pub use self::mappings::allows_untracked_writes;

/// The longest tick of the kernel clock that sets file timestamps.
const KERNEL_TIMESTAMP_RESOLUTION: Duration = Duration::from_millis(10);
/// Applies to a file system whose timestamps have no fraction of a second.
const COARSE_TIMESTAMP_RESOLUTION: Duration = Duration::from_secs(2);
/// How long a direct or remote write, for which a reader cannot wait, can continue after it has set the timestamps.
const MAX_WRITE_DURATION: Duration = Duration::from_secs(600);

pub struct InputFile {
    pub file: File,
    /// The metadata before the first read.
    pub metadata: Metadata,
    /// The checksum before the first read, if a write may leave the timestamps unchanged.
    checksum: Option<blake3::Hash>,
}

impl InputFile {
    pub fn open(path: &Path) -> io::Result<Self> {
        Self::new(File::open(path)?)
    }

    /// Blocks until the clock tick of the last change of `file` and a write in progress have ended, so that
    /// every later write changes its timestamps.
    pub fn new(file: File) -> io::Result<Self> {
        let metadata = file.metadata()?;
        let changed_at = Duration::new(metadata.ctime().max(0) as u64, metadata.ctime_nsec() as u32);
        let resolution = match changed_at.subsec_nanos() {
            0 => COARSE_TIMESTAMP_RESOLUTION,
            _ => KERNEL_TIMESTAMP_RESOLUTION,
        };
        let age = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().checked_sub(changed_at);
        if let Some(age) = age.filter(|_| metadata.is_file()) {
            std::thread::sleep(resolution.saturating_sub(age));
        }
        let mut needs_checksum = false;
        if metadata.is_file() && has_stored_contents(&file, &metadata) {
            needs_checksum = allows_untracked_writes(&file);
            if mappings::may_have_writer(&file) {
                wait_for_current_write(&file)?;
                needs_checksum = age.is_none_or(|age| age < MAX_WRITE_DURATION)
                    || !mappings::ensure_timestamp_updates(&file);
            }
        }
        let checksum = needs_checksum.then(|| compute_checksum(&file)).transpose()?;
        Ok(Self { file, metadata, checksum })
    }

    pub fn has_reliable_timestamps(&self) -> bool {
        self.checksum.is_none()
    }

    /// Uploads the rest of the file without making it visible under `key`, and passes each piece to `inspect`.
    pub async fn stage_value(
        &self,
        client: &Client,
        key: &Key,
        options: &PutOptions,
        inspect: impl FnMut(&[u8]),
    ) -> Result<StagedValue> {
        self.discard_if_modified(client.stage_stream(key, self.create_reader(inspect)?, options).await?).await
    }

    /// Saves the rest of the file under `key`, as an append if possible. `record_progress` gets each count of bytes sent.
    pub async fn save_value(
        &self,
        client: &Client,
        key: &Key,
        options: PutOptions,
        record_progress: impl Fn(u64),
    ) -> Result<Saved> {
        let append = self.try_save_as_append(client, key, |_| options.clone(), &record_progress);
        if let Some((saved, _)) = Box::pin(append).await? {
            return Ok(saved);
        }
        let staged = self.stage_value(client, key, &options, |bytes| record_progress(bytes.len() as u64));
        Ok(staged.await?.commit(options).await?)
    }

    /// Saves the rest of the file under `key` if that starts with the key's current value, and uploads only the remainder.
    /// Otherwise it returns `None` and restores the file's position. `build_options` gets the checksum of the new value.
    pub async fn try_save_as_append(
        &self,
        client: &Client,
        key: &Key,
        build_options: impl FnOnce(blake3::Hash) -> PutOptions,
        record_progress: impl Fn(u64),
    ) -> Result<Option<(Saved, blake3::Hash)>> {
        if !self.metadata.is_file() || self.metadata.len() < CHUNK_BYTES as u64 {
            return Ok(None);
        }
        let (position, mut hasher) = ((&self.file).stream_position()?, Box::new(blake3::Hasher::new()));
        // A put needs neither the read permission nor a readable value.
        if let Ok(Some(object)) = self.find_prefix(client, key, &mut hasher).await {
            let reader = self.create_reader(|bytes| {
                hasher.update(bytes);
                record_progress(bytes.len() as u64);
            })?;
            if let Some(staged) = object.stage_append(reader).await? {
                match self.discard_if_modified(staged).await?.commit(build_options(hasher.finalize())).await {
                    Err(ObjectError::Record(Error::Conflict { .. })) => {}
                    result => return Ok(Some((result?, hasher.finalize()))),
                }
            }
        }
        (&self.file).seek(io::SeekFrom::Start(position))?;
        Ok(None)
    }

    /// Returns the current version of `key` if the file continues with its value, which `hasher` then has received.
    async fn find_prefix(
        &self,
        client: &Client,
        key: &Key,
        hasher: &mut blake3::Hasher,
    ) -> ObjectResult<Option<Object>> {
        let object = client.get(client.lab(), key).await?;
        if object.info.size > self.metadata.len() {
            return Ok(None);
        }
        let reader = self.create_reader(|bytes| _ = hasher.update(bytes))?;
        Ok(object.is_prefix_of(reader).await?.then_some(object))
    }

    /// The reader shares the file's position, and passes each piece to `inspect`.
    fn create_reader<F: FnMut(&[u8])>(&self, inspect: F) -> io::Result<InspectReader<tokio::fs::File, F>> {
        Ok(InspectReader::new(tokio::fs::File::from_std(self.file.try_clone()?), inspect))
    }

    async fn discard_if_modified(&self, staged: StagedValue) -> Result<StagedValue> {
        if let Err(error) = self.require_unmodified() {
            staged.discard().await?;
            return Err(error);
        }
        Ok(staged)
    }

    /// Fails if a regular file has changed since it was opened, or was not read to its end.
    pub fn require_unmodified(&self) -> Result<()> {
        if !self.metadata.is_file() {
            return Ok(());
        }
        let (before, after) = (&self.metadata, self.file.metadata()?);
        // A new link or an atomic replacement changes the ctime, but not the contents of the open file.
        let has_same_ctime = (before.ctime(), before.ctime_nsec()) == (after.ctime(), after.ctime_nsec())
            || before.nlink() != after.nlink();
        // A file system without blocks, such as /proc, reports arbitrary sizes.
        let is_at_end =
            (&self.file).stream_position()? == after.len() || rustix::fs::fstatvfs(&self.file)?.f_blocks == 0;
        let has_same_checksum =
            self.checksum.is_none() || self.checksum == Some(compute_checksum(&self.file)?);
        ensure!(
            is_at_end
                && has_same_checksum
                && has_same_ctime
                && (before.len(), before.modified()?) == (after.len(), after.modified()?),
            "the file changed while it was read"
        );
        Ok(())
    }
}

/// Each read of a generated file, such as one in /proc, can differ. Most report size 0, which any write changes.
fn has_stored_contents(file: &File, metadata: &Metadata) -> bool {
    metadata.len() > 0
        && !matches!(get_file_system_type(file), Some(libc::PROC_SUPER_MAGIC | libc::SYSFS_MAGIC))
}

/// A FUSE file system need not implement `statfs`.
fn get_file_system_type(file: &File) -> Option<rustix::fs::FsWord> {
    rustix::fs::fstatfs(file).ok().map(|status| status.f_type)
}

/// A write sets the timestamps when it starts, and holds the inode's lock until it ends. A read does not take
/// that lock on most file systems, but `SEEK_DATA` does.
fn wait_for_current_write(mut file: &File) -> io::Result<()> {
    // It fails without a seek for a file without data, and in file systems such as /proc.
    if let Ok(position) = file.stream_position()
        && rustix::fs::seek(file, rustix::fs::SeekFrom::Data(0)).is_ok()
    {
        file.seek(io::SeekFrom::Start(position))?;
    }
    Ok(())
}

/// Hashes the whole `file` and restores its position.
fn compute_checksum(mut file: &File) -> io::Result<blake3::Hash> {
    let position = file.stream_position()?;
    file.rewind()?;
    let checksum = blake3::Hasher::new().update_reader(file)?.finalize();
    file.seek(io::SeekFrom::Start(position)).map(|_| checksum)
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::os::unix::fs::FileExt;

    use super::*;

    fn is_accepted_after(change: impl FnOnce(&Path, &InputFile)) -> bool {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("input");
        fs::write(&path, "first").unwrap();
        let input = InputFile::open(&path).unwrap();
        change(&path, &input);
        io::copy(&mut &input.file, &mut io::sink()).unwrap();
        input.require_unmodified().is_ok()
    }

    #[test]
    fn every_write_is_detected_and_an_atomic_replacement_is_accepted() {
        assert!(is_accepted_after(|_, _| {}));
        for contents in ["", "other", "first and more"] {
            assert!(!is_accepted_after(|path, _| fs::write(path, contents).unwrap()), "{contents:?}");
        }
        assert!(!is_accepted_after(|path, input| {
            fs::write(path, "other").unwrap();
            input.file.set_modified(input.metadata.modified().unwrap()).unwrap();
        }));
        assert!(is_accepted_after(|path, _| {
            fs::write(path.with_extension("new"), "other").unwrap();
            fs::rename(path.with_extension("new"), path).unwrap();
        }));
    }

    #[test]
    fn a_write_to_a_dirty_page_of_a_mapping_is_detected() {
        for directory in [std::env::temp_dir(), "/dev/shm".into()] {
            let (file, path) = tempfile::NamedTempFile::new_in(&directory).unwrap().into_parts();
            file.set_len(1).unwrap();
            let (protection, descriptor) =
                (libc::PROT_READ | libc::PROT_WRITE, std::os::fd::AsRawFd::as_raw_fd(&file));
            // SAFETY: the kernel selects an unused address.
            let address =
                unsafe { libc::mmap(std::ptr::null_mut(), 1, protection, libc::MAP_SHARED, descriptor, 0) };
            assert_ne!(address, libc::MAP_FAILED);
            // SAFETY: the byte is writable, lies within the file and is never unmapped.
            let write_byte = |byte: u8| unsafe { address.cast::<u8>().write_volatile(byte) };
            for is_modified in [false, true] {
                write_byte(1);
                let input = InputFile::open(&path).unwrap();
                io::copy(&mut &input.file, &mut io::sink()).unwrap();
                if is_modified {
                    write_byte(2);
                }
                assert_eq!(input.require_unmodified().is_err(), is_modified, "{directory:?}");
            }
        }
    }

    #[test]
    fn a_write_in_progress_is_never_accepted_in_part() {
        const FILE_BYTES: usize = 32 << 20;
        let file = tempfile::NamedTempFile::new().unwrap();
        file.as_file().set_len(FILE_BYTES as u64).unwrap();
        let read_byte = |offset: usize| {
            let mut byte = [0];
            file.as_file().read_exact_at(&mut byte, offset as u64).unwrap();
            byte[0]
        };
        std::thread::scope(|scope| {
            let writer = scope.spawn(|| file.as_file().write_all_at(&vec![1; FILE_BYTES], 0).unwrap());
            while read_byte(0) == 0 && !writer.is_finished() {
                std::thread::yield_now();
            }
            wait_for_current_write(file.as_file()).unwrap();
            assert_eq!(read_byte(FILE_BYTES - 1), 1);
        });
        assert!(!InputFile::open(file.path()).unwrap().has_reliable_timestamps());
    }

    #[test]
    fn a_file_on_tmpfs_has_unreliable_timestamps_without_a_writer() {
        let path = tempfile::NamedTempFile::new_in("/dev/shm").unwrap().into_temp_path();
        fs::write(&path, "first").unwrap();
        assert!(!InputFile::open(&path).unwrap().has_reliable_timestamps());
    }

    #[test]
    fn a_generated_file_has_no_checksum() {
        // The inode of a new thread's file has a recent ctime.
        assert_eq!(InputFile::open(Path::new("/proc/thread-self/status")).unwrap().checksum, None);
    }

    #[test]
    fn a_file_in_proc_is_accepted() {
        let input = InputFile::open(Path::new("/proc/version")).unwrap();
        assert!(io::copy(&mut &input.file, &mut io::sink()).unwrap() > 0);
        input.require_unmodified().unwrap();
    }
}
