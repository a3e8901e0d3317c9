//! An empty file whose name holds the start of the last segment. Without it, a log that lacks that segment looks complete.

use std::io;

use crate::Disk;

pub(super) const MARKER_PREFIX: &str = "last-segment-";

/// Records that the log is durable beyond position `start`. A rename needs no inode on a full file system.
pub(super) fn record_last_segment(disk: &dyn Disk, start: u64) -> io::Result<()> {
    let name = format!("{MARKER_PREFIX}{start:016x}");
    match list_markers(disk)?.into_iter().max() {
        Some((_, previous)) if previous == name => Ok(()),
        Some((_, previous)) => disk.rename_file(&previous, &name),
        None => disk.create_file(&name).map(drop),
    }
}

/// Returns whether the log was once durable beyond `end_position`, in a segment that starts there or later.
pub(super) fn lacks_last_segment(disk: &dyn Disk, end_position: u64) -> io::Result<bool> {
    Ok(list_markers(disk)?.iter().any(|(start, _)| *start >= end_position))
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
