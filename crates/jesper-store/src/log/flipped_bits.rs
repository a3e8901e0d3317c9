//! Corrects one flipped bit per entry from its checksums. Recovery must not write, so a correction first applies to
//! reads only, and a later tick stores it.

use super::frame::{FRAME_HEADER_BYTES, FrameHeader, repair_flipped_bit};
use super::{Extent, SegmentLog};
use crate::StoreError;

/// The longest entry whose frame header can be corrected.
const MAX_FRAME_BYTES: usize = 5 << 20;

impl SegmentLog {
    /// Returns `error` unless it concerns the entry at `location` and that entry is now intact.
    #[cold]
    pub(super) fn correct_entry(&self, location: u64, error: StoreError) -> Result<(), StoreError> {
        let mut frame = Vec::new();
        self.read_bytes(location, FRAME_HEADER_BYTES, &mut frame)?;
        let length =
            FrameHeader::decode(&frame, location).map_or(MAX_FRAME_BYTES, |header| header.get_frame_length());
        self.read_bytes(location, length, &mut frame)?;
        let mut corrections = self.corrected_bytes.borrow_mut();
        match repair_flipped_bit(&mut frame, location) {
            Some(index) if corrections.insert(location + index as u64, frame[index]).is_none() => {
                self.read_error_count.update(|count| count + 1);
                Ok(())
            }
            _ => Err(error),
        }
    }

    /// `bytes` are those of `extent`.
    pub(super) fn apply_corrections(&self, extent: &Extent, bytes: &mut [u8]) {
        for (position, byte) in self.corrected_bytes.borrow().range(extent.clone()) {
            bytes[(position - extent.start) as usize] = *byte;
        }
    }

    /// If a write fails or is lost, the next read corrects the entry again.
    pub(crate) fn store_corrections(&mut self) {
        for (position, byte) in self.corrected_bytes.take() {
            let _ = self.overwrite_bytes(position, &[byte]);
        }
    }
}
