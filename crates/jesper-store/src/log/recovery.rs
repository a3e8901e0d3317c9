//! Opening the log after a shutdown or a crash.
//!
//! `load` only reads, so that a store which fails to replay stays as it is. `finish_recovery` then writes.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;

use super::append::{ActiveFile, write_sync_marker};
use super::frame::{SYNC_MARKER_BYTES, has_unknown_kind};
use super::identity::{
    CHECKPOINT_FILE, DAMAGE_FILE, FORMAT_VERSION, IDENTITY_FILE, mark_rollback, read_identity, write_identity,
};
use super::operation::TEMPORARY_FILE;
use super::parity::{
    PARITY_SUFFIX, complete_parity, count_charged_parity_bytes, get_parity_name, repair_bytes,
};
use super::quarantine::{quarantine_tail, read_cause};
use super::read::{describe_read_error, describe_undecodable_entry};
use super::segment::{Extent, Segment, SegmentName};
use super::space::{RESERVE_FILE, ReserveState, write_with_reserve};
use super::torn_tail::{scan_frames, scan_tail};
use super::{FileOperation, OperationStatus, SegmentLog};
use crate::disk::{BLOCK_BYTES, make_fatal, read_with_filler, replace_bad_block};
use crate::{Disk, FileInfo, StoreConfig, StoreError};

/// The changes that `finish_recovery` must make.
pub(crate) struct PendingRecovery {
    obsolete_files: Vec<String>,
    /// The bytes after the end of the log, if no crash explains them. They may have been synced.
    damaged_tail: Option<Vec<u8>>,
    synced_position: u64,
}

impl SegmentLog {
    /// Opens a formatted disk, cuts off a torn tail and makes the rest durable.
    /// `synced_position` is a position known to have been durable, such as a checkpoint's.
    pub fn open(disk: Arc<dyn Disk>, config: StoreConfig, synced_position: u64) -> Result<Self, StoreError> {
        let (mut log, recovery) = Self::load(disk, config, synced_position)?;
        log.finish_recovery(recovery).map(|()| log)
    }

    /// Returns a log whose entries are readable, without changing `disk`.
    pub(crate) fn load(
        disk: Arc<dyn Disk>,
        config: StoreConfig,
        synced_position: u64,
    ) -> Result<(Self, PendingRecovery), StoreError> {
        let identity = read_identity(&*disk)?;
        let (segments, obsolete_files) = load_segments(&*disk)?;
        let mut log = Self {
            config,
            identity,
            segments,
            segment_file_bytes: 0,
            active_file: None,
            is_seal_requested: false,
            last_empty_search: None,
            unpunched_starts: Default::default(),
            can_punch_holes: true,
            open_files: Default::default(),
            misses: Default::default(),
            corrected_bytes: Default::default(),
            uncorrectable_locations: Default::default(),
            read_error_count: Default::default(),
            quarantine: Default::default(),
            durable_position: 0,
            writing: Arc::default(),
            buffer: Vec::new(),
            mean_batch_bytes: 0,
            written_bytes: Default::default(),
            is_append_in_flight: false,
            is_waiting_for_space: false,
            is_stopped: false,
            available_bytes: 0,
            reserve: ReserveState::Absent,
            queued_operation: None,
            operation_status: OperationStatus::Succeeded,
            pending_garbage: Default::default(),
            disk,
        };
        let stored_end = log.segments.last().map_or(0, |segment| segment.end);
        if stored_end < synced_position {
            return Err(describe_gap(stored_end..synced_position));
        }
        let damaged_tail = log.load_tail(synced_position)?;
        log.durable_position = log.segments.last().map_or(0, |segment| segment.end);
        Ok((log, PendingRecovery { obsolete_files, damaged_tail, synced_position }))
    }

    /// Raises the format version, cuts off the invalid tail and makes all loaded entries durable.
    pub(crate) fn finish_recovery(&mut self, recovery: PendingRecovery) -> Result<(), StoreError> {
        let disk = &*self.disk.clone();
        // After a process crash, the files that replace the obsolete ones may not be durable yet.
        disk.sync_directory()?;
        if !recovery.obsolete_files.is_empty() {
            FileOperation::Remove(recovery.obsolete_files).execute(disk)?;
        }
        // Version 1 programs take an unknown entry for damage and erase the store, but refuse a higher version.
        if std::mem::replace(&mut self.identity.version, FORMAT_VERSION) < FORMAT_VERSION {
            write_with_reserve(disk, || write_identity(disk, &self.identity))?;
        }
        if let Some(bytes) = recovery.damaged_tail {
            self.keep_damaged_tail(&bytes)?;
        }
        self.rewrite_tail()?;
        self.load_parity(recovery.synced_position)?;
        self.segment_file_bytes =
            self.segments.iter().map(|segment| segment.file_length + segment.parity_bytes).sum();
        self.available_bytes = disk.get_available_bytes()?;
        let reserve = FileInfo { name: RESERVE_FILE.into(), length: self.config.reserve_bytes };
        if disk.list_files()?.contains(&reserve) {
            self.reserve = ReserveState::Allocated;
        }
        Ok(self.load_quarantine()?)
    }

    /// Completes the parity of the files that a restart from `synced_position` reads whole, and measures all parity.
    fn load_parity(&mut self, synced_position: u64) -> std::io::Result<()> {
        if !self.corrected_bytes.borrow().is_empty() {
            self.store_corrections();
            // The last sync marker is not durable, and damage without it would cause a new incarnation.
            self.active_file.iter().try_for_each(|active| active.file.sync().map_err(make_fatal))?;
        }
        let disk = &*self.disk;
        for file in disk.list_files()? {
            if [IDENTITY_FILE, CHECKPOINT_FILE].contains(&file.name.as_str()) {
                complete_parity(disk, &file.name, file.length);
            }
        }
        for segment in self.segments.iter().filter(|segment| segment.end >= synced_position) {
            complete_parity(disk, &segment.name.to_string(), segment.get_stored_length());
        }
        let names = BTreeSet::from_iter(disk.list_files()?.into_iter().map(|file| file.name));
        for segment in &mut self.segments {
            let has_parity = names.contains(&get_parity_name(&segment.name.to_string()));
            segment.parity_bytes =
                if has_parity { count_charged_parity_bytes(segment.get_stored_length()) } else { 0 };
        }
        Ok(())
    }

    /// Requests a new incarnation, and copies `bytes`, which follow the valid entries, to the quarantine.
    fn keep_damaged_tail(&mut self, bytes: &[u8]) -> Result<(), StoreError> {
        let start = self.durable_position + self.writing.len() as u64;
        // The truncated segment can look like that of a clean stop, so the request must be durable first.
        mark_rollback(&*self.disk)?;
        // On a full file system, the space that is allocated ahead may be all that remains of the reserve.
        let segment = self.segments.last_mut().expect("a tail is part of the last segment");
        let length = (start - segment.name.get_start() + bytes.len() as u64).next_multiple_of(BLOCK_BYTES);
        if length + BLOCK_BYTES < segment.file_length {
            segment.file_length = length + BLOCK_BYTES;
            self.disk.open_file(&segment.name.to_string())?.truncate(segment.file_length)?;
        }
        write_with_reserve(&*self.disk, || quarantine_tail(self, start, bytes))
    }

    /// Ends the last segment at its last sync marker, and puts the valid entries after that into `writing`.
    /// Returns the later bytes if they are damaged, and can hide a synced entry.
    fn load_tail(&mut self, synced_position: u64) -> Result<Option<Vec<u8>>, StoreError> {
        let Some(segment) = self.segments.last_mut() else { return Ok(None) };
        let SegmentName::Plain { start } = segment.name else { return Ok(None) };
        let (name, scan_start) = (segment.name.to_string(), start.max(synced_position));
        let mut bytes = vec![0; (segment.end - scan_start) as usize];
        let bad_blocks = read_with_filler(&*self.disk.open_file(&name)?, &mut bytes, scan_start - start)
            .map_err(|error| describe_read_error(&name, error))?;
        let scan = scan_tail(&mut bytes, scan_start, scan_start - start, self.identity.salt);
        let invalid_position = scan_start + scan.invalid_offset as u64;
        if has_unknown_kind(&bytes[scan.invalid_offset..], invalid_position) {
            return Err(describe_undecodable_entry(invalid_position));
        }
        segment.end = scan_start + scan.synced_offset as u64;
        // Parity can restore synced entries whose marker is damaged too. It cannot show that no later batch existed.
        let (mut repaired, offset) = (bytes[scan.synced_offset..].to_vec(), segment.end - start);
        let intact_length = scan.invalid_offset - scan.synced_offset;
        repair_bytes(&*self.disk, &name, invalid_position - start, &mut repaired[intact_length..])
            .map_err(|error| describe_read_error(&name, error))?;
        // A rebuilt sync marker can follow a block that is still damaged.
        let repaired_length = scan_frames(&mut repaired, segment.end, offset, 0).end_offset;
        repaired.truncate(repaired_length);
        self.writing = Arc::new(repaired);
        let is_damaged = scan.is_damaged || bad_blocks.iter().any(|block| block.end > scan.invalid_offset);
        // A later batch would have extended the file durably. Zeros prove nothing, because damage can cause them too.
        let has_all_entries = bytes.len() <= scan.synced_offset + repaired_length + SYNC_MARKER_BYTES;
        let rest = &bytes[scan.end_offset..];
        let length = rest.iter().rposition(|&byte| byte != 0).map_or(0, |index| index + 1);
        Ok((is_damaged && !has_all_entries).then(|| rest[..length].to_vec()))
    }

    /// After a failed fsync, Linux keeps the unwritten pages in its cache as clean ones. They read as intact, and a
    /// second fsync succeeds without writing them, so only writing them again makes them durable.
    fn rewrite_tail(&mut self) -> Result<(), StoreError> {
        let Some(segment) = self.segments.last_mut() else { return Ok(()) };
        let SegmentName::Plain { start } = segment.name else { return Ok(()) };
        let file = self.disk.open_file(&segment.name.to_string())?;
        let (bytes, offset) = (std::mem::take(&mut self.writing), segment.end - start);
        let end_offset = offset + bytes.len() as u64;
        // A copy-on-write file system needs space even for an overwrite.
        write_with_reserve(&*self.disk, || {
            replace_bad_block(&*file, offset, segment.file_length)?;
            replace_bad_block(&*file, end_offset, segment.file_length)?;
            // Intact entries after a torn one must not reappear behind entries that are appended later.
            file.truncate(end_offset)?;
            Ok(if bytes.is_empty() { Ok(()) } else { file.write_at(&bytes, offset) }?)
        })?;
        file.sync().map_err(make_fatal)?;
        write_sync_marker(&*file, start, end_offset, self.identity.salt)?;
        (segment.end, segment.file_length) = (start + end_offset, end_offset);
        self.durable_position = segment.end;
        self.active_file = Some(ActiveFile::new(file, end_offset));
        Ok(())
    }
}

/// Returns the segments in order, and the names of the files that compaction has replaced or abandoned.
fn load_segments(disk: &dyn Disk) -> Result<(Vec<Segment>, Vec<String>), StoreError> {
    let mut obsolete_files = Vec::new();
    let mut files = Vec::new();
    let listed_files = disk.list_files()?;
    let names = BTreeSet::from_iter(listed_files.iter().map(|file| file.name.clone()));
    let is_removed = |name: &str| {
        !names.contains(name)
            && ([TEMPORARY_FILE, CHECKPOINT_FILE].contains(&name) || SegmentName::parse(name).is_some())
    };
    for file in listed_files {
        match file.name.as_str() {
            DAMAGE_FILE => {
                return Err(StoreError::Damaged(read_cause(disk, Some(&file))));
            }
            TEMPORARY_FILE => obsolete_files.push(file.name),
            // Format versions 3 and 4 used these to decide whether to trust the log.
            name if name == "unverified" || name.starts_with("last-segment-") => {
                obsolete_files.push(file.name);
            }
            name if name.strip_suffix(PARITY_SUFFIX).is_some_and(is_removed) => {
                obsolete_files.push(file.name);
            }
            _ => files.extend(SegmentName::parse(&file.name).map(|name| (name, file))),
        }
    }
    // A packed segment sorts before every segment that it replaces.
    files.sort_by_key(|(name, _)| match *name {
        SegmentName::Packed { start, end, live_bytes } => (start, Reverse(end), live_bytes),
        SegmentName::Plain { start } => (start, Reverse(start), 0),
    });
    let mut segments: Vec<Segment> = Vec::new();
    for (name, file) in files {
        let start = name.get_start();
        if let Some(previous @ Segment { name: SegmentName::Plain { .. }, .. }) = segments.last_mut() {
            // A plain file ends with a sync marker and zeros that are outside its range.
            previous.end = previous.end.min(start);
        }
        let covered_end = segments.last().map_or(0, |segment| segment.end);
        match start.cmp(&covered_end) {
            std::cmp::Ordering::Less => obsolete_files.push(file.name),
            std::cmp::Ordering::Equal => segments.push(Segment::load(disk, name, &file)?),
            std::cmp::Ordering::Greater => return Err(describe_gap(covered_end..start)),
        }
    }
    Ok((segments, obsolete_files))
}

fn describe_gap(missing: Extent) -> StoreError {
    StoreError::Damaged(format!("log positions {missing:?} are missing"))
}
