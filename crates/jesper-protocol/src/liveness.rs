//! The failure detector. It only selects whom to ask and when to fail over; safety never depends on it.
//! Peers are probed on demand, so its cost does not grow with the pool.

use std::collections::BTreeMap;

use jesper_types::{NodeId, Timestamp};

use crate::{MILLISECOND, SECOND};

/// A peer that sent a message this recently needs no probe.
const RECENT_CONTACT: u64 = 400 * MILLISECOND;
/// Ticks without an answer before a peer is down. Counting ticks ignores this node's own pauses.
const PROBE_TIMEOUT_TICKS: u64 = 8;
const MAX_PING_INTERVAL_TICKS: u64 = 32;
/// Messages from a peer that announced its shutdown do not mark it as up for this long.
const SHUTDOWN_DURATION: u64 = SECOND;

#[derive(Default)]
pub(crate) struct Liveness {
    last_contacts: foldhash::HashMap<NodeId, Timestamp>,
    probes: BTreeMap<NodeId, Probe>,
    /// Rises whenever a peer goes down or comes back.
    pub generation: u64,
}

#[derive(Default)]
struct Probe {
    tick_count: u64,
    down_since: Option<Timestamp>,
    left_at: Option<Timestamp>,
}

impl Liveness {
    pub fn record_contact(&mut self, node: NodeId, now: Timestamp) {
        if let Some(probe) = self.probes.get(&node) {
            if probe.left_at.is_some_and(|left_at| now.abs_diff(left_at) < SHUTDOWN_DURATION) {
                return;
            }
            self.generation += u64::from(probe.down_since.is_some());
            self.probes.remove(&node);
        }
        self.last_contacts.insert(node, now);
    }

    pub fn record_failure(&mut self, node: NodeId, now: Timestamp) {
        let probe = self.probes.entry(node).or_default();
        self.generation += u64::from(probe.down_since.is_none());
        probe.down_since.get_or_insert(now);
        self.last_contacts.remove(&node);
    }

    pub fn record_shutdown(&mut self, node: NodeId, now: Timestamp) {
        self.record_failure(node, now);
        self.probes.entry(node).or_default().left_at = Some(now);
    }

    pub fn has_recent_contact(&self, node: &NodeId, now: Timestamp) -> bool {
        self.get_last_contact(node).is_some_and(|contact| now.abs_diff(contact) < RECENT_CONTACT)
    }

    pub fn get_last_contact(&self, node: &NodeId) -> Option<Timestamp> {
        self.last_contacts.get(node).copied()
    }

    /// Returns whether `node` has sent a message and has not failed since.
    pub fn has_answered(&self, node: &NodeId) -> bool {
        self.last_contacts.contains_key(node) && self.get_down_since(node).is_none()
    }

    pub fn get_down_since(&self, node: &NodeId) -> Option<Timestamp> {
        self.probes.get(node)?.down_since
    }

    /// Returns whether the caller must send the first ping.
    pub fn start_probe(&mut self, node: NodeId, now: Timestamp) -> bool {
        let is_needed = !self.has_recent_contact(&node, now) && !self.probes.contains_key(&node);
        if is_needed {
            self.probes.insert(node, Probe::default());
        }
        is_needed
    }

    /// Returns the peers to ping again.
    pub fn handle_tick(&mut self, now: Timestamp) -> Vec<NodeId> {
        let mut targets = Vec::new();
        for (node, probe) in &mut self.probes {
            probe.tick_count += 1;
            if probe.tick_count >= PROBE_TIMEOUT_TICKS && probe.down_since.is_none() {
                probe.down_since = Some(now);
                self.generation += 1;
            }
            if probe.tick_count > 1
                && (probe.tick_count.is_power_of_two() || probe.tick_count % MAX_PING_INTERVAL_TICKS == 0)
            {
                targets.push(*node);
            }
        }
        targets
    }
}
