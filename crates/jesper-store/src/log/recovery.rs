//! Opening the log after a shutdown or a crash, and replaying its entries.

use std::cmp::Reverse;
use std::sync::Arc;

use super::append::{ActiveFile, write_sync_marker};
use super::frame::{EntryKind, FRAME_HEADER_BYTES, FrameHeader};
use super::identity::{DAMAGE_FILE, ROLLBACK_FILE, read_identity};
use super::operation::TEMPORARY_FILE;
use super::read::describe_corrupt_entry;
use super::segment::{Extent, Segment, SegmentName};
use super::space::RESERVE_FILE;
use super::torn_tail::{TailScan, scan_tail};
use super::{FileOperation, OperationStatus, SegmentLog};
use crate::{Disk, FileInfo, StoreConfig, StoreError};

const REPLAY_BLOCK_BYTES: usize = 128 << 10;

impl SegmentLog {
    /// Opens a formatted disk, cuts off a torn tail and makes the rest durable.
    /// `synced_position` is a position known to have been durable, such as a checkpoint's.
    pub fn open(disk: Arc<dyn Disk>, config: StoreConfig, synced_position: u64) -> Result<Self, StoreError> {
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
            durable_position: 0,
            writing: Arc::default(),
            buffer: Vec::new(),
            mean_batch_bytes: 0,
            is_append_in_flight: false,
            is_waiting_for_space: false,
            available_bytes: 0,
            has_reserve_file: false,
            queued_operation: None,
            operation_status: OperationStatus::Succeeded,
            pending_garbage: Default::default(),
            disk,
        };
        // After a process crash, the files that replace the obsolete ones may not be durable yet.
        log.disk.sync_directory()?;
        if !obsolete_files.is_empty() {
            FileOperation::Remove(obsolete_files).execute(&*log.disk)?;
        }
        let stored_end = log.segments.last().map_or(0, |segment| segment.end);
        if stored_end < synced_position {
            return Err(describe_gap(stored_end..synced_position));
        }
        log.recover_active_segment(synced_position)?;
        log.durable_position = log.segments.last().map_or(0, |segment| segment.end);
        log.segment_file_bytes = log.segments.iter().map(|segment| segment.file_length).sum();
        log.available_bytes = log.disk.get_available_bytes()?;
        let reserve = FileInfo { name: RESERVE_FILE.into(), length: log.config.reserve_bytes };
        log.has_reserve_file = log.disk.list_files()?.contains(&reserve);
        Ok(log)
    }

    fn recover_active_segment(&mut self, synced_position: u64) -> Result<(), StoreError> {
        let Some(segment) = self.segments.last_mut() else { return Ok(()) };
        let SegmentName::Plain { start } = segment.name else { return Ok(()) };
        let file = self.disk.open_file(&segment.name.to_string())?;
        let scan_start = start.max(synced_position);
        let mut bytes = vec![0; (segment.end - scan_start) as usize];
        file.read_at(&mut bytes, scan_start - start)?;
        let TailScan { end_offset, repaired_offsets, is_damaged } =
            scan_tail(&mut bytes, scan_start, scan_start - start, self.identity.salt);
        if is_damaged {
            self.disk.create_file(ROLLBACK_FILE)?;
            self.disk.sync_directory()?;
        }
        for offset in repaired_offsets {
            file.write_at(&bytes[offset..=offset], scan_start - start + offset as u64)?;
        }
        segment.end = scan_start + end_offset as u64;
        segment.file_length = segment.end - start;
        // Intact entries after a torn one must not reappear behind entries that are appended later.
        file.truncate(segment.file_length)?;
        file.sync()?;
        write_sync_marker(&*file, start, segment.file_length, self.identity.salt)?;
        self.active_file = Some(ActiveFile::new(file, segment.file_length));
        Ok(())
    }
}

type ReplayedEvent<'a> = (Extent, EntryKind, &'a [u8]);

/// Iterates over the events from a position to the end of the log.
pub struct ReplayCursor {
    position: u64,
    block: Vec<u8>,
    block_start: u64,
}

impl ReplayCursor {
    pub fn new(position: u64) -> Self {
        Self { position, block: Vec::new(), block_start: position }
    }

    /// Returns the next event's extent, kind and payload. Frees events and sync markers, as appending them did.
    pub fn read_next(&mut self, log: &mut SegmentLog) -> Result<Option<ReplayedEvent<'_>>, StoreError> {
        while self.position < log.durable_position {
            let location = self.position;
            let header = FrameHeader::decode(self.load_bytes(log, location, FRAME_HEADER_BYTES)?, location)
                .ok_or_else(|| describe_corrupt_entry(location))?;
            self.position += header.get_frame_length() as u64;
            let extent = location..self.position;
            if header.kind == EntryKind::SyncMarker || header.kind.is_event() {
                log.free_extent(extent.clone());
            }
            if header.kind.is_event() {
                let frame = self.load_bytes(log, location, header.get_frame_length())?;
                let payload = header.check_payload(frame).ok_or_else(|| describe_corrupt_entry(location))?;
                return Ok(Some((extent, header.kind, payload)));
            }
        }
        Ok(None)
    }

    fn load_bytes(&mut self, log: &SegmentLog, position: u64, length: usize) -> Result<&[u8], StoreError> {
        if (position - self.block_start) as usize + length > self.block.len() {
            log.read_bytes(position, length.max(REPLAY_BLOCK_BYTES), &mut self.block)?;
            self.block_start = position;
        }
        Ok(&self.block[(position - self.block_start) as usize..])
    }
}

/// Returns the segments in order, and the names of the files that compaction has replaced or abandoned.
fn load_segments(disk: &dyn Disk) -> Result<(Vec<Segment>, Vec<String>), StoreError> {
    let mut obsolete_files = Vec::new();
    let mut files = Vec::new();
    for file in disk.list_files()? {
        match file.name.as_str() {
            DAMAGE_FILE => {
                return Err(StoreError::Damaged("an earlier run found a corrupt log entry".into()));
            }
            TEMPORARY_FILE => obsolete_files.push(file.name),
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
