//! Times replicas' receipts, and this node's own timer and disk, for metrics, `status` and the delays of syncs.
//!
//! Each peer has at most one timed commit in flight. Its samples therefore never overlap, and their sum is the
//! time for which this node has waited for it, whatever the number of shards.

use std::collections::BTreeMap;

use jesper_types::{
    LabId, Membership, NodeId, ShardId, Timestamp,
    status::{LatencyHistogram, SlowNode},
};

use crate::{
    MILLISECOND, SECOND,
    sync_schedule::{ReceiptLatency, update_recent_latency},
};

/// The latency of a larger commit depends mostly on its size.
pub(crate) const MAX_TIMED_COMMIT_BYTES: usize = 1 << 20;
/// A sample is slow above twice the peer's lowest latency plus this margin.
const SLOW_MARGIN: u64 = 50 * MILLISECOND;
/// No distance explains this latency. A gap of this length between two ticks is a stall of this node.
const ALWAYS_SLOW_LATENCY: u64 = 500 * MILLISECOND;
/// A verdict covers the current window and the previous one.
const WINDOW_LENGTH: u64 = 15 * SECOND;
const MIN_SLOW_SAMPLE_COUNT: u64 = 3;
const MIN_SLOW_TIME: u64 = 2 * SECOND;
/// The share of the measured time that slow samples must take.
const MIN_SLOW_PERCENT: u64 = 60;
/// A log sync that is still pending after this time is a stall. It causes no late receipt, because it causes none.
const MAX_SYNC_DURATION: u64 = 10 * SECOND;

#[derive(Default)]
pub(crate) struct PeerLatencies {
    nodes: foldhash::HashMap<NodeId, NodeLatency>,
    ticked_at: Option<Timestamp>,
    window_started_at: Timestamp,
    has_new_slow_sample: bool,
    /// The log position that this node's oldest statement waits for, and since when.
    awaited_position: Option<(u64, Timestamp)>,
    disk_stall: Option<SlowNode>,
}

#[derive(Default)]
struct NodeLatency {
    timed_commit: Option<TimedCommit>,
    min_latency: Option<u64>,
    recent_latency: u64,
    /// What the last commit has granted. No sample includes it.
    sync_delay: u64,
    /// The current window, then the previous one.
    windows: [Window; 2],
    histogram: LatencyHistogram,
    is_logged_as_slow: bool,
}

struct TimedCommit {
    shard: ShardId,
    sequence: u64,
    sent_at: Timestamp,
    sync_delay: u64,
}

#[derive(Clone, Copy, Default)]
struct Window {
    slow_count: u64,
    slow_time: u64,
    total_time: u64,
}

impl PeerLatencies {
    pub fn record_commit(&mut self, replica: NodeId, shard: ShardId, sequence: u64, now: Timestamp) {
        let node = self.nodes.entry(replica).or_default();
        node.timed_commit.get_or_insert(TimedCommit {
            shard,
            sequence,
            sent_at: now,
            sync_delay: node.sync_delay,
        });
    }

    /// Call it before [`Self::record_commit`].
    pub fn record_sync_delay(&mut self, replica: &NodeId, sync_delay: u64) {
        if let Some(node) = self.nodes.get_mut(replica) {
            node.sync_delay = sync_delay;
        }
    }

    pub fn get_receipt_latency(&self, replica: &NodeId) -> Option<ReceiptLatency> {
        let node = self.nodes.get(replica)?;
        Some(ReceiptLatency { minimum: node.min_latency?, recent: node.recent_latency })
    }

    pub fn get_sample_count(&self, replica: &NodeId) -> u64 {
        self.nodes.get(replica).map_or(0, |node| node.histogram.bucket_counts.iter().sum())
    }

    /// Returns for how long the timed commit of `replica` has had no receipt, or 0 without one.
    pub fn get_wait_time(&self, replica: &NodeId, now: Timestamp) -> u64 {
        let commit = self.nodes.get(replica).and_then(|node| node.timed_commit.as_ref());
        commit.map_or(0, |commit| now.saturating_sub(commit.sent_at))
    }

    pub fn record_receipt(&mut self, replica: NodeId, shard: ShardId, sequence: u64, now: Timestamp) {
        let Some(node) = self.nodes.get_mut(&replica) else { return };
        let commit = node.timed_commit.take_if(|commit| commit.sequence <= sequence && commit.shard == shard);
        let has_stalled = self.ticked_at.is_some_and(|time| now.abs_diff(time) > ALWAYS_SLOW_LATENCY);
        let measure_latency =
            |commit: TimedCommit| Some(now.checked_sub(commit.sent_at)?.saturating_sub(commit.sync_delay));
        if let Some(latency) = commit.and_then(measure_latency).filter(|_| !has_stalled) {
            node.recent_latency = update_recent_latency(node.recent_latency, latency);
            let min_latency = *node.min_latency.insert(latency.min(node.min_latency.unwrap_or(latency)));
            let is_slow = latency > ALWAYS_SLOW_LATENCY.min(2 * min_latency + SLOW_MARGIN);
            node.histogram.add_sample(latency);
            node.add_to_window(latency, is_slow);
            self.has_new_slow_sample |= is_slow;
        }
    }

    /// A node that is down is not slow.
    pub fn record_link_down(&mut self, peer: NodeId) {
        self.nodes.entry(peer).and_modify(|node| node.timed_commit = None);
    }

    pub fn record_awaited_position(&mut self, own_node: NodeId, position: Option<u64>, now: Timestamp) {
        let unchanged = self.awaited_position.filter(|(awaited, _)| Some(*awaited) == position);
        self.awaited_position = unchanged.or(position.map(|position| (position, now)));
        let latency_us = unchanged.map_or(0, |(_, since)| now.saturating_sub(since));
        let stall = (latency_us > MAX_SYNC_DURATION).then_some(SlowNode { node: own_node, latency_us });
        if stall.is_some() && self.disk_stall.is_none() {
            tracing::warn!(
                stall_ms = latency_us / MILLISECOND,
                "this node is slow: a log sync does not return"
            );
        }
        self.disk_stall = stall;
    }

    /// Excludes `duration` from the gap before the next tick, because the node has slept on purpose.
    pub fn add_idle_time(&mut self, duration: u64) {
        self.ticked_at = self.ticked_at.map(|time| time + duration);
    }

    /// Returns whether the share of time for which `own_node` stalls is being measured, which needs every tick.
    pub fn has_recent_stall(&self, own_node: &NodeId) -> bool {
        self.nodes.get(own_node).is_some_and(|node| node.windows.iter().any(|window| window.slow_count > 0))
    }

    pub fn handle_tick(&mut self, own_node: NodeId, membership: &Membership, now: Timestamp) {
        let gap = self.ticked_at.replace(now).map_or(0, |time| now.saturating_sub(time)).min(WINDOW_LENGTH);
        let has_stalled = gap > ALWAYS_SLOW_LATENCY;
        self.nodes.entry(own_node).or_default().add_to_window(gap, has_stalled);
        let is_new_window = now.abs_diff(self.window_started_at) >= WINDOW_LENGTH;
        if is_new_window {
            self.window_started_at = now;
        } else if !std::mem::take(&mut self.has_new_slow_sample) && !has_stalled {
            return;
        }
        for (id, node) in &mut self.nodes {
            // The receipt of a lost commit, or of a shard that has ended, never arrives.
            node.timed_commit.take_if(|commit| has_stalled || now.abs_diff(commit.sent_at) > WINDOW_LENGTH);
            if is_new_window {
                node.windows = [Window::default(), node.windows[0]];
            }
            let latency = node.get_slow_latency();
            if std::mem::replace(&mut node.is_logged_as_slow, latency.is_some()) == latency.is_some() {
                continue;
            }
            let node = membership.get_node_name(id);
            match latency.map(|latency| latency / MILLISECOND) {
                Some(stall_ms) if *id == own_node => {
                    tracing::warn!(stall_ms, "this node is slow: it stalls repeatedly")
                }
                Some(latency_ms) => tracing::warn!(node, latency_ms, "a replica is slow to send receipts"),
                None => tracing::info!(node, "the node has no recent slow samples"),
            }
        }
    }

    pub fn list_slow_nodes(&self) -> Vec<SlowNode> {
        let find_slow_node = |(&node, latency): (&NodeId, &NodeLatency)| {
            Some(SlowNode { node, latency_us: latency.get_slow_latency()? })
        };
        let mut slow_nodes = Vec::from_iter(self.nodes.iter().filter_map(find_slow_node));
        slow_nodes.extend(self.disk_stall.clone());
        slow_nodes.sort_by_key(|slow| slow.node);
        slow_nodes.dedup_by_key(|slow| slow.node);
        slow_nodes
    }

    /// Returns each measured lab's name with the sum of its nodes' histograms.
    pub fn list_lab_histograms(&self, membership: &Membership) -> Vec<(String, LatencyHistogram)> {
        let mut labs = BTreeMap::<LabId, LatencyHistogram>::new();
        for (id, node) in self.nodes.iter().filter(|(_, node)| node.min_latency.is_some()) {
            labs.entry(id.lab).or_default().add_histogram(&node.histogram);
        }
        labs.into_iter().map(|(lab, histogram)| (membership.get_lab_name(&lab), histogram)).collect()
    }
}

impl NodeLatency {
    fn add_to_window(&mut self, latency: u64, is_slow: bool) {
        // The time before the first slow sample would only delay the verdict.
        if is_slow || self.windows.iter().any(|window| window.slow_count > 0) {
            let window = &mut self.windows[0];
            window.total_time += latency;
            window.slow_count += u64::from(is_slow);
            window.slow_time += latency * u64::from(is_slow);
        }
    }

    /// Returns the mean of the slow samples, if the node counts as slow.
    fn get_slow_latency(&self) -> Option<u64> {
        let sum_field = |get_field: fn(&Window) -> u64| self.windows.iter().map(get_field).sum::<u64>();
        let (slow_count, slow_time) =
            (sum_field(|window| window.slow_count), sum_field(|window| window.slow_time));
        let min_slow_time = MIN_SLOW_TIME.max(sum_field(|window| window.total_time) * MIN_SLOW_PERCENT / 100);
        (slow_count >= MIN_SLOW_SAMPLE_COUNT && slow_time >= min_slow_time).then(|| slow_time / slow_count)
    }
}

#[cfg(test)]
mod tests {
    use jesper_types::{GeneratedPool, PoolSettings};

    use super::*;

    /// Sends commits for `seconds` to a peer whose latency at each time is `get_latency`. This node runs only at
    /// the times for which `is_running` holds. Returns whether this node and the peer are slow at the end.
    fn simulate_writer(seconds: u64, get_latency: fn(u64) -> u64, is_running: fn(u64) -> bool) -> [bool; 2] {
        let pool = GeneratedPool::new(1, &[1; 6], PoolSettings::default());
        let nodes @ [own_node, peer] = [0, 1].map(|index| pool.labs[index].get_node(0));
        let (mut latencies, shard, mut receipt_time) = (PeerLatencies::default(), ShardId::default(), 0);
        for now in (0..seconds * SECOND).step_by(MILLISECOND as usize).filter(|&now| is_running(now)) {
            if now >= receipt_time {
                latencies.record_receipt(peer, shard, now, now);
                latencies.record_commit(peer, shard, now, now);
                receipt_time = now + get_latency(now);
            }
            if now % (100 * MILLISECOND) == 0 {
                latencies.handle_tick(own_node, &pool.membership, now);
            }
        }
        nodes.map(|node| latencies.list_slow_nodes().iter().any(|slow| slow.node == node))
    }

    #[test]
    fn a_peer_is_slow_while_its_latency_is_far_above_its_minimum() {
        let get_latency =
            |now| if (20..30).contains(&(now / SECOND)) { 90 * MILLISECOND } else { 2 * MILLISECOND };
        let results = [21, 24, 70].map(|seconds| simulate_writer(seconds, get_latency, |_| true));
        assert_eq!(results, [[false, false], [false, true], [false, false]]);
    }

    #[test]
    fn a_constant_latency_is_slow_only_beyond_any_distance() {
        assert_eq!(simulate_writer(20, |_| 300 * MILLISECOND, |_| true), [false, false]);
        assert_eq!(simulate_writer(20, |_| 800 * MILLISECOND, |_| true), [false, true]);
    }

    #[test]
    fn a_node_reports_itself_only_while_one_log_sync_is_overdue() {
        let node = GeneratedPool::new(1, &[1; 6], PoolSettings::default()).labs[0].get_node(0);
        let mut latencies = PeerLatencies::default();
        let results = [(Some(1), 0), (Some(2), 9), (Some(2), 18), (Some(2), 20), (None, 21)].map(
            |(position, seconds)| {
                latencies.record_awaited_position(node, position, seconds * SECOND);
                latencies.list_slow_nodes().len()
            },
        );
        assert_eq!(results, [0, 0, 0, 1, 0]);
    }

    #[test]
    fn a_stalling_node_reports_itself_and_not_its_peer() {
        assert_eq!(
            simulate_writer(20, |_| 2 * MILLISECOND, |now| now % SECOND < 100 * MILLISECOND),
            [true, false]
        );
    }
}
