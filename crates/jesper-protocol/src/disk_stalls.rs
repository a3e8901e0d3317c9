//! Measures this node's log syncs, and records the peers that have reported a hung one. Such a peer answers pings but
//! stores nothing, so it is replaced like an unreachable one. Safety does not depend on any of this.

use std::collections::{BTreeMap, BTreeSet};

use jesper_types::{NodeId, Timestamp};

use crate::{SECOND, liveness::Liveness, timer::has_elapsed};

/// A disk is stalled while one log sync has been pending for this long.
const STALL_TIMEOUT: u64 = 10 * SECOND;
const NOTICE_INTERVAL: u64 = SECOND;
/// A peer's stall has ended once a message arrives this long after its last notice.
const NOTICE_LIFETIME: u64 = 5 * SECOND;
const LONGEST_SYNC_LIFETIME: u64 = 30 * SECOND;

/// The durations are sums of tick intervals, which ignores this node's own pauses and clock steps.
#[derive(Default)]
pub(crate) struct DiskStalls {
    durable_position: u64,
    pending_sync_duration: u64,
    /// The duration of the longest recent sync, and the time since it ended.
    longest_sync: (u64, u64),
    /// The peers that have been sent a notice in the current [`NOTICE_INTERVAL`].
    notified_peers: BTreeSet<NodeId>,
    /// Per stalled peer, the times of its first and its last notice.
    notice_times: BTreeMap<NodeId, (Timestamp, Timestamp)>,
}

impl DiskStalls {
    pub fn measure_sync(&mut self, tick_interval: u64, durable_position: u64, appended_position: u64) {
        let has_advanced =
            std::mem::replace(&mut self.durable_position, durable_position) != durable_position;
        let is_pending = durable_position < appended_position && !has_advanced;
        self.pending_sync_duration = if is_pending { self.pending_sync_duration + tick_interval } else { 0 };
        self.longest_sync.1 += tick_interval;
        if self.pending_sync_duration >= self.longest_sync.0 || self.longest_sync.1 > LONGEST_SYNC_LIFETIME {
            self.longest_sync = (self.pending_sync_duration, 0);
        }
        if self.pending_sync_duration % NOTICE_INTERVAL < tick_interval {
            self.notified_peers.clear();
        }
    }

    /// Counts a time without ticks, in which no sync was pending for long.
    pub fn add_idle_time(&mut self, duration: u64) {
        self.longest_sync.1 += duration;
    }

    pub fn pending_sync_duration(&self) -> u64 {
        self.pending_sync_duration
    }

    /// Returns the duration of the longest recent sync, which may be the pending one.
    pub fn longest_sync_duration(&self) -> u64 {
        self.longest_sync.0
    }

    pub fn is_own_disk_stalled(&self) -> bool {
        self.pending_sync_duration >= STALL_TIMEOUT
    }

    /// Returns whether a notice of this node's stall must precede the next message to `peer`.
    pub fn poll_notice(&mut self, peer: NodeId) -> bool {
        self.is_own_disk_stalled() && self.notified_peers.insert(peer)
    }

    pub fn record_notice(&mut self, peer: NodeId, now: Timestamp) {
        self.notice_times.entry(peer).or_insert((now, now)).1 = now;
    }

    pub fn remove_recovered_peers(&mut self, liveness: &Liveness) {
        self.notice_times.retain(|peer, (_, noticed_at)| {
            liveness
                .get_last_contact(peer)
                .is_none_or(|time| !has_elapsed(time, *noticed_at, NOTICE_LIFETIME))
        });
    }

    pub fn get_stalled_since(&self, peer: &NodeId) -> Option<Timestamp> {
        self.notice_times.get(peer).map(|(since, _)| *since)
    }
}
