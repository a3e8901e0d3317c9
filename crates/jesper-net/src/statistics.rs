//! Traffic counters of one endpoint.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

/// A reading of an endpoint's counters. Byte counts include the overhead of encryption and exclude handshakes.
#[derive(Clone, Copy, Debug, Default)]
pub struct Statistics {
    pub sent_bytes: u64,
    pub received_bytes: u64,
    pub received_frames: u64,
    /// On TCP connections.
    pub write_calls: u64,
    pub sent_datagrams: u64,
    /// How often a connection has returned to TCP because a datagram was lost or late.
    pub datagram_fallbacks: u64,
    pub queued_bytes: u64,
    pub open_connections: u64,
    pub rejected_connections: u64,
}

#[derive(Default)]
pub(crate) struct Counters {
    pub sent_bytes: AtomicU64,
    pub received_bytes: AtomicU64,
    pub received_frames: AtomicU64,
    pub write_calls: AtomicU64,
    pub sent_datagrams: AtomicU64,
    pub datagram_fallbacks: AtomicU64,
    pub queued_bytes: AtomicU64,
    pub open_connections: AtomicU64,
    pub rejected_connections: AtomicU64,
    pub has_backlog: AtomicBool,
}

impl Counters {
    pub fn read_statistics(&self) -> Statistics {
        Statistics {
            sent_bytes: self.sent_bytes.load(Relaxed),
            received_bytes: self.received_bytes.load(Relaxed),
            received_frames: self.received_frames.load(Relaxed),
            write_calls: self.write_calls.load(Relaxed),
            sent_datagrams: self.sent_datagrams.load(Relaxed),
            datagram_fallbacks: self.datagram_fallbacks.load(Relaxed),
            queued_bytes: self.queued_bytes.load(Relaxed),
            open_connections: self.open_connections.load(Relaxed),
            rejected_connections: self.rejected_connections.load(Relaxed),
        }
    }
}
