//! Size limits and background work thresholds.

use std::time::Duration;

use jesper_types::NodeId;

#[derive(Clone, Debug)]
pub struct StoreConfig {
    /// The node that uses the store. A shard without `keeps_values` erases the settled values of all other signers.
    /// With `None` it only frees them.
    pub node: Option<NodeId>,
    /// The position that the log is known to have reached. A store with a shorter log opens under a new incarnation.
    pub min_log_position: u64,
    /// `has_space` is false once the data directory would exceed this size.
    pub disk_limit_bytes: u64,
    /// File system space that `has_space` keeps free for compaction and purges.
    pub min_free_bytes: u64,
    /// Space that stays allocated for the commits in flight when another process fills the file system.
    pub reserve_bytes: u64,
    /// A segment is sealed at the first batch boundary past this size.
    pub segment_bytes: u64,
    /// Zeros written ahead of small batches, so that later syncs change no metadata.
    pub prewrite_bytes: usize,
    /// The least log growth between two checkpoints that growth alone triggers.
    pub checkpoint_interval_bytes: u64,
    /// Less garbage than this triggers no checkpoint, and only cheap compactions.
    pub tolerated_garbage_bytes: u64,
    /// A garbage extent of this size becomes a hole in its file, and then causes no compaction.
    pub min_hole_bytes: u64,
    /// Above this log growth, checkpoints are rarer and only cheap compactions run, unless space is short.
    pub busy_bytes_per_second: u64,
    /// The least time from a purge or another release of space to the checkpoint that reclaims it.
    pub reclaim_delay: Duration,
    /// Bytes that one background step encodes or copies.
    pub step_bytes: usize,
    /// A page of a state transfer ends at the first item past this size.
    pub transfer_page_bytes: usize,
    /// Read rate of the scrubber. Zero disables it.
    pub scrub_bytes_per_second: u64,
    /// The time between the end of one scrub pass and the start of the next.
    pub scrub_pause: Duration,
}

impl Default for StoreConfig {
    fn default() -> Self {
        Self {
            node: None,
            min_log_position: 0,
            disk_limit_bytes: u64::MAX,
            min_free_bytes: 64 << 20,
            reserve_bytes: 8 << 20,
            segment_bytes: 32 << 20,
            prewrite_bytes: 128 << 10,
            checkpoint_interval_bytes: 192 << 20,
            tolerated_garbage_bytes: 64 << 20,
            min_hole_bytes: 64 << 10,
            busy_bytes_per_second: 256 << 10,
            reclaim_delay: Duration::from_secs(2),
            step_bytes: 512 << 10,
            transfer_page_bytes: 1 << 20,
            scrub_bytes_per_second: 2 << 20,
            scrub_pause: Duration::from_secs(60),
        }
    }
}

impl StoreConfig {
    /// Thresholds so low that a few dozen commits exercise checkpoints and compaction.
    pub fn for_simulation() -> Self {
        Self {
            node: None,
            min_log_position: 0,
            disk_limit_bytes: u64::MAX,
            min_free_bytes: 16 << 10,
            reserve_bytes: 16 << 10,
            segment_bytes: 8 << 10,
            prewrite_bytes: 4 << 10,
            checkpoint_interval_bytes: 16 << 10,
            tolerated_garbage_bytes: 1 << 10,
            min_hole_bytes: 4 << 10,
            busy_bytes_per_second: 64 << 10,
            reclaim_delay: Duration::from_millis(500),
            step_bytes: 4 << 10,
            transfer_page_bytes: 4 << 10,
            scrub_bytes_per_second: 1 << 20,
            scrub_pause: Duration::from_secs(2),
        }
    }
}
