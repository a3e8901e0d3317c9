//! Decides whether a send queue accepts a frame.

/// The bounds of one endpoint's send queues.
#[derive(Clone, Copy, Debug)]
pub struct QueueLimits {
    /// The most bytes queued on one link. An empty queue accepts any frame.
    pub link_bytes: usize,
    /// Above this total over all links, only links with at most `reserved_link_bytes` accept frames.
    pub endpoint_bytes: usize,
    /// Stalled links cannot take this share from the other links.
    pub reserved_link_bytes: usize,
}

impl QueueLimits {
    pub const DEFAULT: Self =
        Self { link_bytes: 64 << 20, endpoint_bytes: 256 << 20, reserved_link_bytes: 256 << 10 };

    /// Returns whether a payload fits on a link that has queued `link_bytes` of its endpoint's `endpoint_bytes`.
    pub fn has_room(&self, payload_length: usize, link_bytes: usize, endpoint_bytes: usize) -> bool {
        if endpoint_bytes > self.endpoint_bytes {
            link_bytes <= self.reserved_link_bytes
        } else {
            link_bytes <= self.link_bytes.saturating_sub(payload_length)
        }
    }
}
