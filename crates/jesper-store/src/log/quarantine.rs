//! The quarantine: numbered subdirectories with data that the node cannot use.
//! The node erases damaged data once the pool has its copies again. Only an operator deletes abandoned writes.

use std::io::{self, ErrorKind};

use jesper_types::status::QuarantinedData;

use super::SegmentLog;
use super::identity::{CHECKPOINT_FILE, DAMAGE_FILE, IDENTITY_FILE, ROLLBACK_FILE};
use super::parity::PARITY_SUFFIX;
use super::segment::SegmentName;
use super::space::RESERVE_FILE;
use crate::{Disk, DiskFile, FileInfo, StoreError};

pub(crate) const QUARANTINE_DIRECTORY: &str = "quarantine";
const CAUSE_FILE: &str = "cause";
const MAX_SMALL_FILE_BYTES: u64 = 512;

pub(crate) const ARCHIVE_FILE: &str = "records.tar";
/// Starts the cause of an archive that holds a damaged shard. Any other archive holds the last copies of its writes.
pub(crate) const DAMAGED_SHARD_PREFIX: &str = "shard ";

#[derive(Default)]
pub(super) struct Quarantine {
    entries: Vec<Entry>,
    /// The files that are being erased, from the last one to the first.
    erased_paths: Vec<String>,
}

struct Entry {
    data: QuarantinedData,
    largest_path: String,
    is_erasable: bool,
}

impl Quarantine {
    pub fn load(disk: &dyn Disk) -> io::Result<Self> {
        let mut entries = Vec::new();
        for name in disk.list_subdirectories(QUARANTINE_DIRECTORY)? {
            let directory = format!("{QUARANTINE_DIRECTORY}/{name}");
            let mut files = disk.list_files_in(&directory)?;
            files.iter_mut().for_each(|file| file.name = format!("{directory}/{}", file.name));
            let Some(largest) = files.iter().max_by_key(|file| file.length) else { continue };
            let cause = read_cause(disk, files.iter().find(|file| file.name.ends_with(CAUSE_FILE)));
            let byte_count = files.iter().map(|file| file.length).sum();
            let has_archive = files.iter().any(|file| file.name.ends_with(ARCHIVE_FILE));
            let is_erasable =
                name.parse::<u32>().is_ok() && (!has_archive || cause.starts_with(DAMAGED_SHARD_PREFIX));
            let data = QuarantinedData { directory, byte_count, cause };
            entries.push(Entry { data, largest_path: largest.name.clone(), is_erasable });
        }
        Ok(Self { entries, erased_paths: Vec::new() })
    }

    /// Checks one file per subdirectory, because listing thousands of segments would delay the node.
    pub fn remove_deleted_entries(&mut self, disk: &dyn Disk) {
        self.entries.retain(|entry| {
            !self.erased_paths.is_empty()
                || !disk
                    .open_file(&entry.largest_path)
                    .is_err_and(|error| error.kind() == ErrorKind::NotFound)
        });
    }

    pub fn list_entries(&self) -> impl Iterator<Item = &QuarantinedData> {
        self.entries.iter().map(|entry| &entry.data)
    }
}

impl SegmentLog {
    /// Creates a subdirectory with the file `name`, which `write_contents` fills, and makes it durable.
    pub(crate) fn write_quarantine_file(
        &self,
        name: &str,
        cause: &str,
        write_contents: impl FnOnce(&dyn DiskFile) -> Result<(), StoreError>,
    ) -> Result<(), StoreError> {
        let directory = create_entry(&*self.disk, cause)?;
        let file = self.disk.create_file(&format!("{directory}/{name}"))?;
        if let Err(error) = write_contents(&*file) {
            // The source still exists, and the next start needs the space for another attempt.
            [name, CAUSE_FILE]
                .iter()
                .try_for_each(|name| self.disk.remove_file(&format!("{directory}/{name}")))?;
            return Err(error);
        }
        Ok(file.sync().and_then(|()| self.disk.sync_subdirectory(&directory))?)
    }

    pub(crate) fn has_erasable_quarantine(&self) -> bool {
        self.quarantine.erased_paths.is_empty()
            && self.quarantine.entries.iter().any(|entry| entry.is_erasable)
    }

    pub(crate) fn start_quarantine_erasure(&mut self) -> io::Result<()> {
        let mut paths = Vec::new();
        for Entry { data, .. } in self.quarantine.entries.iter().filter(|entry| entry.is_erasable) {
            let mut files = self.disk.list_files_in(&data.directory)?;
            // The cause is erased last, because it shows that the rest may be.
            files.sort_by_key(|file| file.name != CAUSE_FILE);
            paths.extend(files.iter().map(|file| format!("{}/{}", data.directory, file.name)));
        }
        self.quarantine.erased_paths = paths;
        Ok(())
    }

    /// Removes up to `file_count` files. After an error or a restart, a later erasure removes the rest.
    pub(crate) fn continue_quarantine_erasure(&mut self, file_count: usize) -> io::Result<()> {
        let paths = &mut self.quarantine.erased_paths;
        if paths.is_empty() {
            return Ok(());
        }
        let batch = paths.split_off(paths.len().saturating_sub(file_count));
        let result = batch.iter().rev().try_for_each(|path| self.disk.remove_file(path));
        if result.is_err() || paths.is_empty() {
            paths.clear();
            self.load_quarantine()?;
        }
        result
    }

    pub(crate) fn load_quarantine(&mut self) -> io::Result<()> {
        Quarantine::load(&*self.disk).map(|quarantine| self.quarantine = quarantine)
    }
}

/// Moves the log and the checkpoint, if there are any, to the quarantine. The damage marker stays until
/// `format_disk` has written a new identity, so an interruption never leaves a partial store that opens.
pub fn quarantine_store(disk: &dyn Disk, cause: &str) -> io::Result<()> {
    let files = disk.list_files()?;
    let find_file = |name| files.iter().find(|file| file.name == name);
    let names = Vec::from_iter(files.iter().map(|file| file.name.as_str()).filter(|name| {
        let name = name.strip_suffix(PARITY_SUFFIX).unwrap_or(name);
        [CHECKPOINT_FILE, ROLLBACK_FILE].contains(&name) || SegmentName::parse(name).is_some()
    }));
    if names.is_empty() {
        return Ok(());
    }
    // Nothing else frees space on a full disk.
    if find_file(RESERVE_FILE).is_some() {
        disk.remove_file(RESERVE_FILE)?;
    }
    if find_file(DAMAGE_FILE).is_none() {
        write_cause(disk, DAMAGE_FILE, cause)?;
    }
    let directory = create_entry(disk, cause)?;
    if let Some(bytes) = find_file(IDENTITY_FILE).and_then(|file| read_small_file(disk, file)) {
        let copy = disk.create_file(&format!("{directory}/{IDENTITY_FILE}"))?;
        copy.write_at(&bytes, 0).and_then(|()| copy.sync())?;
    }
    disk.sync_subdirectory(&directory)?;
    names.iter().try_for_each(|name| disk.rename_file(name, &format!("{directory}/{name}")))?;
    disk.sync_subdirectory(&directory)
}

/// Keeps the `bytes` from log position `start` on, which recovery is about to cut off.
pub(super) fn quarantine_tail(log: &SegmentLog, start: u64, bytes: &[u8]) -> Result<(), StoreError> {
    let cause = format!("the last batch is corrupt at log position {start}");
    log.write_quarantine_file(&format!("{start:016x}.tail"), &cause, |file| Ok(file.write_at(bytes, 0)?))
}

/// Creates the next subdirectory, and returns its path.
pub(super) fn create_entry(disk: &dyn Disk, cause: &str) -> io::Result<String> {
    let names = disk.list_subdirectories(QUARANTINE_DIRECTORY)?;
    let number = names.iter().filter_map(|name| name.parse::<u32>().ok()).max().map_or(0, u64::from) + 1;
    let directory = format!("{QUARANTINE_DIRECTORY}/{number}");
    write_cause(disk, &format!("{directory}/{CAUSE_FILE}"), cause).map(|()| directory)
}

/// Creates the file `path`. Its text is only for the operator, and a full disk must not fail the caller.
pub(super) fn write_cause(disk: &dyn Disk, path: &str, cause: &str) -> io::Result<()> {
    let file = disk.create_file(path)?;
    let _ = file.write_at(cause.as_bytes(), 0).and_then(|()| file.sync());
    Ok(())
}

pub(super) fn read_cause(disk: &dyn Disk, file: Option<&FileInfo>) -> String {
    let text = file.and_then(|file| String::from_utf8(read_small_file(disk, file)?).ok());
    text.filter(|text| !text.is_empty()).unwrap_or("an earlier run found damage".into())
}

fn read_small_file(disk: &dyn Disk, file: &FileInfo) -> Option<Vec<u8>> {
    let mut bytes = vec![0; file.length.min(MAX_SMALL_FILE_BYTES) as usize];
    disk.open_file(&file.name).and_then(|file| file.read_at(&mut bytes, 0)).ok().map(|()| bytes)
}
