//! The archive: an append-only list of byte strings that only a restart reads.
//!
//! Unlike metadata, its entries stay in the log. Memory and checkpoints hold only their extents.

use bytes::Bytes;

use super::Ledger;
use super::event::Event;
use crate::StoreError;
use crate::log::{EntryKind, FRAME_HEADER_BYTES};

impl Ledger {
    pub fn append_to_archive(&mut self, bytes: &[u8]) {
        self.log_settles();
        let extent = self.log.append_entry(EntryKind::Archived, |buffer| buffer.extend_from_slice(bytes));
        self.record_event(Event::AppendToArchive(extent));
    }

    /// Reads the entries in the order of their appending. `open` has checked all that it recovered.
    pub fn read_archive(&self) -> impl Iterator<Item = Result<Bytes, StoreError>> {
        self.state.archive.iter().map(|extent| {
            let length = (extent.end - extent.start) as usize - FRAME_HEADER_BYTES;
            self.log.read_entry(extent.start, EntryKind::Archived, length)
        })
    }
}
