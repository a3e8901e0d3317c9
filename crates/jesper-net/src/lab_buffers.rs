//! Limits the memory that the connections of one lab hold on a node. Every other limit of the transport applies per
//! connection, and a lab can open any number of those.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use parking_lot::Mutex;

use crate::{LabBytes, NetError};

const MAX_LAB_BUFFER_BYTES: usize = 512 << 20;
/// Only connections with little buffered may use this much more, so a lab's uploads do not close those that carry its receipts.
const RESERVE_BYTES: usize = 128 << 20;
/// The charge for an idle connection, which limits a lab to 10,240.
const CONNECTION_BYTES: usize = 64 << 10;

#[derive(Default)]
pub(crate) struct LabBuffers(Mutex<foldhash::HashMap<LabBytes, Arc<AtomicUsize>>>);

/// One connection's part of its lab's total. Dropping it releases that part.
pub(crate) struct BufferCharge {
    lab_total_bytes: Arc<AtomicUsize>,
    byte_count: usize,
}

impl LabBuffers {
    /// `lab` must be authenticated.
    pub fn create_charge(&self, lab: LabBytes) -> BufferCharge {
        BufferCharge { lab_total_bytes: self.0.lock().entry(lab).or_default().clone(), byte_count: 0 }
    }
}

impl BufferCharge {
    /// Fails if the connection grows while its lab is past the limit. The connection must then close.
    pub fn set_buffered_bytes(&mut self, buffered_bytes: usize) -> Result<(), NetError> {
        let previous_bytes = std::mem::replace(&mut self.byte_count, CONNECTION_BYTES + buffered_bytes);
        if self.byte_count < previous_bytes {
            self.lab_total_bytes.fetch_sub(previous_bytes - self.byte_count, Relaxed);
        } else if self.byte_count > previous_bytes {
            let added_bytes = self.byte_count - previous_bytes;
            let total_bytes = self.lab_total_bytes.fetch_add(added_bytes, Relaxed) + added_bytes;
            let limit =
                MAX_LAB_BUFFER_BYTES + if buffered_bytes <= CONNECTION_BYTES { RESERVE_BYTES } else { 0 };
            if total_bytes > limit {
                return Err(NetError::ConnectionLost(format!(
                    "the connections of the peer's lab hold {total_bytes} bytes, but the limit is {limit}"
                )));
            }
        }
        Ok(())
    }
}

impl Drop for BufferCharge {
    fn drop(&mut self) {
        self.lab_total_bytes.fetch_sub(self.byte_count, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn full_lab_limits_only_its_own_large_buffers() {
        let buffers = LabBuffers::default();
        let is_admitted =
            |lab, byte_count| buffers.create_charge([lab; 16]).set_buffered_bytes(byte_count).is_ok();
        let mut charge = buffers.create_charge([1; 16]);
        charge.set_buffered_bytes(MAX_LAB_BUFFER_BYTES - CONNECTION_BYTES).unwrap();
        assert_eq!(
            [is_admitted(1, 1 << 20), is_admitted(1, 100), is_admitted(2, 1 << 20)],
            [false, true, true]
        );
        drop(charge);
        assert!(is_admitted(1, 1 << 20));
    }
}
