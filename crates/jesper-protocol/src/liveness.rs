//! The failure detector. It only selects whom to ask and when to fail over; safety never depends on it.
//! Peers are probed on demand, so its cost does not grow with the pool.

use std::{
    cell::Cell,
    collections::{BTreeMap, BTreeSet},
};

use jesper_types::{LabId, NodeId, ShardId, Timestamp};

use crate::{MILLISECOND, SECOND};

/// A peer that sent a message this recently needs no probe.
const RECENT_CONTACT: u64 = 400 * MILLISECOND;
/// Ticks without an answer before a peer is down. Counting ticks ignores this node's own pauses.
const PROBE_TIMEOUT_TICKS: u64 = 8;
/// The same for a background probe. A saturated node answers late, and would otherwise lose all its shards.
const BACKGROUND_PROBE_TIMEOUT_TICKS: u64 = 50;
const MAX_PING_INTERVAL_TICKS: u64 = 32;
/// Messages from a peer that announced its shutdown do not mark it as up for this long.
pub(crate) const SHUTDOWN_DURATION: u64 = SECOND;

pub(crate) struct Liveness {
    own_lab: LabId,
    last_contacts: foldhash::HashMap<NodeId, Timestamp>,
    probes: BTreeMap<NodeId, Probe>,
    /// Per peer, the shards that have requested a report from it since the given last contact.
    report_requests: foldhash::HashMap<NodeId, (Option<Timestamp>, foldhash::HashSet<ShardId>)>,
    /// The replicas that have not caught up during a whole audit, because their disks are full.
    pub full_replicas: BTreeSet<(ShardId, NodeId)>,
    /// Rises whenever a node of this lab goes down or comes back.
    pub generation: u64,
    /// The peers that have gone down or come back since the last tick, in order. The tick logs them.
    pub changes: Vec<(NodeId, PeerChange)>,
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Urgency {
    /// Some work waits for the result.
    Awaited,
    Background,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum PeerChange {
    LinkFailed,
    TimedOut,
    Stopping,
    Returned,
}

#[derive(Default)]
struct Probe {
    tick_count: u64,
    is_background: bool,
    down_since: Option<Timestamp>,
    /// Whether a connection has failed, or the peer has announced its shutdown.
    has_failed: bool,
    left_at: Option<Timestamp>,
    /// Whether the peer's state was read since the last ping.
    is_observed: Cell<bool>,
}

impl Liveness {
    pub fn new(own_lab: LabId) -> Self {
        let (last_contacts, probes, report_requests) = Default::default();
        Self {
            own_lab,
            last_contacts,
            probes,
            report_requests,
            full_replicas: BTreeSet::new(),
            generation: 0,
            changes: Vec::new(),
        }
    }

    pub fn record_contact(&mut self, node: NodeId, now: Timestamp) {
        if let Some(probe) = self.probes.get(&node) {
            if probe.left_at.is_some_and(|left_at| now.abs_diff(left_at) < SHUTDOWN_DURATION) {
                return;
            }
            self.generation += u64::from(probe.down_since.is_some() && node.lab == self.own_lab);
            self.changes.extend(probe.down_since.map(|_| (node, PeerChange::Returned)));
            self.probes.remove(&node);
        }
        self.last_contacts.insert(node, now);
    }

    pub fn record_failure(&mut self, node: NodeId, now: Timestamp) {
        self.mark_down(node, now, PeerChange::LinkFailed);
    }

    fn mark_down(&mut self, node: NodeId, now: Timestamp, cause: PeerChange) {
        let probe = self.probes.entry(node).or_default();
        self.changes.extend(probe.down_since.is_none().then_some((node, cause)));
        self.generation += u64::from(probe.down_since.is_none() && node.lab == self.own_lab);
        probe.down_since.get_or_insert(now);
        probe.has_failed = true;
        self.last_contacts.remove(&node);
    }

    pub fn record_shutdown(&mut self, node: NodeId, now: Timestamp) {
        self.mark_down(node, now, PeerChange::Stopping);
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
        let probe = self.probes.get(node)?;
        probe.is_observed.set(true);
        probe.down_since
    }

    /// Returns since when `node` has been down, if only a timeout shows that.
    pub fn get_timeout_time(&self, node: &NodeId) -> Option<Timestamp> {
        self.probes.get(node).filter(|probe| !probe.has_failed)?.down_since
    }

    /// Returns whether the caller must send the first ping.
    pub fn start_probe(&mut self, node: NodeId, now: Timestamp, urgency: Urgency) -> bool {
        let is_background = urgency == Urgency::Background;
        if let Some(probe) = self.probes.get_mut(&node) {
            probe.is_observed.set(true);
            probe.is_background &= is_background;
            return false;
        }
        let is_needed = !self.has_recent_contact(&node, now);
        if is_needed {
            self.probes.insert(node, Probe { is_background, ..Probe::default() });
        }
        is_needed
    }

    /// Returns whether `shard` may request a report from `node`, which it may once between two of the node's messages.
    /// A slow peer therefore gets fewer requests, not more (journal/scaling.md).
    pub fn admit_report_request(&mut self, node: NodeId, shard: ShardId) -> bool {
        let last_contact = self.get_last_contact(&node);
        let requests = self.report_requests.entry(node).or_default();
        if requests.0 != last_contact {
            *requests = (last_contact, Default::default());
        }
        requests.1.insert(shard)
    }

    /// Returns whether a probe has neither been answered nor timed out.
    pub fn has_pending_probe(&self) -> bool {
        self.probes.values().any(|probe| probe.down_since.is_none())
    }

    /// Counts `tick_count` ticks that have not run towards the next ping of each down peer.
    pub fn skip_ticks(&mut self, tick_count: u64) {
        for probe in self.probes.values_mut().filter(|probe| probe.down_since.is_some()) {
            let skipped = (1..=tick_count).take_while(|offset| !is_ping_due(probe.tick_count + offset));
            probe.tick_count += skipped.count() as u64;
        }
    }

    /// Returns the peers to ping again. A down node of another lab is pinged only while its state is in use, so
    /// its former peers do not all reconnect when it restarts.
    pub fn handle_tick(&mut self, now: Timestamp) -> Vec<NodeId> {
        let mut targets = Vec::new();
        for (node, probe) in &mut self.probes {
            probe.tick_count += 1;
            let timeout =
                if probe.is_background { BACKGROUND_PROBE_TIMEOUT_TICKS } else { PROBE_TIMEOUT_TICKS };
            if probe.tick_count >= timeout && probe.down_since.is_none() {
                probe.down_since = Some(now);
                self.changes.push((*node, PeerChange::TimedOut));
                self.generation += u64::from(node.lab == self.own_lab);
            }
            if is_ping_due(probe.tick_count) {
                if probe.is_observed.take() || probe.down_since.is_none() || node.lab == self.own_lab {
                    targets.push(*node);
                } else {
                    // Only unanswered pings count towards `repair_grace_ms`.
                    probe.down_since = Some(now);
                }
            }
        }
        targets
    }
}

fn is_ping_due(tick_count: u64) -> bool {
    tick_count > 1 && (tick_count.is_power_of_two() || tick_count.is_multiple_of(MAX_PING_INTERVAL_TICKS))
}

#[cfg(test)]
mod tests {
    use jesper_types::{GeneratedPool, PoolSettings};

    use super::*;

    #[test]
    fn background_probe_times_out_late_unless_its_result_becomes_awaited() {
        let pool = GeneratedPool::new(1, &[2; 6], PoolSettings::default());
        let nodes @ [_, awaited] = [0, 1].map(|index| pool.labs[0].get_node(index));
        let mut liveness = Liveness::new(awaited.lab);
        let run_ticks = |liveness: &mut Liveness, tick_count| {
            (0..tick_count).for_each(|_| drop(liveness.handle_tick(0)));
            nodes.map(|node| liveness.get_down_since(&node).is_some())
        };
        assert!(nodes.into_iter().all(|node| liveness.start_probe(node, 0, Urgency::Background)));
        assert_eq!(run_ticks(&mut liveness, 2 * PROBE_TIMEOUT_TICKS), [false, false]);
        assert!(!liveness.start_probe(awaited, 0, Urgency::Awaited));
        assert_eq!(run_ticks(&mut liveness, 1), [false, true]);
        assert_eq!(run_ticks(&mut liveness, BACKGROUND_PROBE_TIMEOUT_TICKS), [true, true]);
    }

    #[test]
    fn down_peer_is_pinged_only_if_it_is_observed_or_in_the_own_lab() {
        let pool = GeneratedPool::new(1, &[1; 6], PoolSettings::default());
        let nodes @ [own, observed, unobserved] = [0, 1, 2].map(|index| pool.labs[index].get_node(0));
        let mut liveness = Liveness::new(own.lab);
        nodes.into_iter().for_each(|node| liveness.record_failure(node, 0));
        let mut targets = Vec::new();
        for _ in 0..MAX_PING_INTERVAL_TICKS {
            assert_eq!(liveness.get_down_since(&observed), Some(0));
            targets.extend(liveness.handle_tick(SECOND));
        }
        assert_eq!(nodes.map(|node| targets.contains(&node)), [true, true, false]);
        assert_eq!((liveness.generation, liveness.get_down_since(&unobserved)), (1, Some(SECOND)));
    }
}
