//! A file outside the store that records how far the store has advanced. A restored copy of the store is behind it.
//!
//! The record never leads the store: each value is durable there first. It is synced at a start and at a clean stop, and
//! in between only overwritten in the page cache, so a power loss leaves an earlier record.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

use jesper_types::sync_directory;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct StorePosition {
    pub store_id: String,
    pub generation: u64,
    /// The durable position of the log.
    pub log_position: u64,
}

pub(crate) struct PositionFile {
    file: File,
    position: StorePosition,
}

impl StorePosition {
    /// Returns `None` if the file is missing, or its creation was interrupted.
    pub fn load(path: &Path) -> io::Result<Option<Self>> {
        let bytes = match fs::read(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            result => result?,
        };
        if bytes.iter().all(|&byte| byte == 0) {
            return Ok(None);
        }
        let message = "the file is corrupt; delete it only if data_directory holds the node's latest store";
        Self::decode(&bytes).map(Some).ok_or_else(|| io::Error::new(ErrorKind::InvalidData, message))
    }

    /// The length is fixed and within one sector, so an overwrite is atomic and allocates nothing.
    fn encode(&self) -> String {
        let fields = format!("{} {:016x} {:016x}", self.store_id, self.generation, self.log_position);
        format!("{fields} {:08x}\n", crc_fast::crc32_iscsi(fields.as_bytes()))
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let mut fields = str::from_utf8(bytes).ok()?.split(' ');
        let store_id = fields.next()?.into();
        let mut parse_number = || u64::from_str_radix(fields.next()?, 16).ok();
        let position = Self { store_id, generation: parse_number()?, log_position: parse_number()? };
        (position.encode().as_bytes() == bytes).then_some(position)
    }
}

impl PositionFile {
    /// Durably stores `position` at `path`, which must not hold a corrupt record.
    pub fn create(path: &Path, position: StorePosition) -> io::Result<Self> {
        let file = File::options().write(true).create(true).truncate(false).mode(0o644).open(path)?;
        let created = Self { file, position };
        created.write_record().and_then(|()| created.file.sync_data())?;
        path.parent().map_or(Ok(()), sync_directory).map(|()| created)
    }

    pub fn set_log_position(&mut self, log_position: u64) -> io::Result<()> {
        self.position.log_position = log_position;
        self.write_record()
    }

    /// Also makes the record durable.
    pub fn set_generation(&mut self, generation: u64) -> io::Result<()> {
        self.position.generation = generation;
        self.write_record().and_then(|()| self.file.sync_data())
    }

    fn write_record(&self) -> io::Result<()> {
        self.file.write_all_at(self.position.encode().as_bytes(), 0)
    }
}
