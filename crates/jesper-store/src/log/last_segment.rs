//! A marker file whose name holds the start of the last segment, and whose content the end of the last synced batch.
//! Without it, a log that lacks its last segment or its last whole batches looks complete.
//!
//! It is written after the log's sync and never synced itself, so a power loss can only make it outdated.

use std::io;
use std::sync::Arc;

use crate::{Disk, DiskFile};

pub(super) const MARKER_PREFIX: &str = "last-segment-";

/// Records that the log is durable beyond position `start`, and returns the marker.
/// A rename needs no inode on a full file system.
pub(super) fn record_last_segment(disk: &dyn Disk, start: u64) -> io::Result<Arc<dyn DiskFile>> {
    let name = format!("{MARKER_PREFIX}{start:016x}");
    match list_markers(disk)?.into_iter().max() {
        Some((_, previous)) if previous == name => {}
        Some((_, previous)) => disk.rename_file(&previous, &name)?,
        None => return disk.create_file(&name),
    }
    disk.open_file(&name)
}

pub(super) fn record_durable_position(marker: &dyn DiskFile, position: u64) -> io::Result<()> {
    marker.write_at(&position.to_le_bytes(), 0)
}

/// Returns whether the log was once durable beyond `end_position`.
pub(super) fn lacks_synced_entries(disk: &dyn Disk, end_position: u64) -> io::Result<bool> {
    let is_beyond_end = |(start, name): &(u64, String)| {
        *start >= end_position
            || read_durable_position(disk, name).is_ok_and(|position| position > end_position)
    };
    Ok(list_markers(disk)?.iter().any(is_beyond_end))
}

/// Returns whether the last batch that is known to be synced ends exactly at `end_position`.
pub(super) fn is_recorded_end(disk: &dyn Disk, end_position: u64) -> io::Result<bool> {
    let has_end = |(_, name): &(u64, String)| {
        read_durable_position(disk, name).is_ok_and(|position| position == end_position)
    };
    Ok(list_markers(disk)?.iter().any(has_end) && !lacks_synced_entries(disk, end_position)?)
}

/// Fails for the empty marker of format version 3.
fn read_durable_position(disk: &dyn Disk, name: &str) -> io::Result<u64> {
    let mut bytes = [0; 8];
    disk.open_file(name)?.read_at(&mut bytes, 0)?;
    Ok(u64::from_le_bytes(bytes))
}

/// A backup that was restored over the directory adds a second marker.
fn list_markers(disk: &dyn Disk) -> io::Result<Vec<(u64, String)>> {
    let parse_start = |name: &str| u64::from_str_radix(name.strip_prefix(MARKER_PREFIX)?, 16).ok();
    Ok(disk
        .list_files()?
        .into_iter()
        .filter_map(|file| Some((parse_start(&file.name)?, file.name)))
        .collect())
}
