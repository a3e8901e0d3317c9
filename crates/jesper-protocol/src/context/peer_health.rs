//! What this process has observed about other nodes. None of it is durable.

use std::collections::BTreeMap;

use jesper_types::{LabId, NodeId, ShardId, Timestamp, status::Suspicion};

use super::Context;
use crate::{
    MILLISECOND, SECOND, clocks::PeerClocks, disk_stalls::DiskStalls, liveness::Liveness,
    peer_latency::PeerLatencies, request_pacing::RequestPacing, withheld_values::WithheldValues,
};

/// A peer that no work waits for is probed after a silence of `repair_grace_ms` divided by this.
const SILENCE_DIVISOR: u64 = 40;
const MAX_SILENCE: u64 = 15 * SECOND;

pub(crate) struct PeerHealth {
    pub liveness: Liveness,
    pub disk_stalls: DiskStalls,
    pub latencies: PeerLatencies,
    pub pacing: RequestPacing,
    pub clocks: PeerClocks,
    /// The peers that have told this process which of its node's log positions they remember.
    pub compared_nodes: foldhash::HashSet<NodeId>,
    /// Per writer, when its last large commit arrived.
    pub large_commit_times: foldhash::HashMap<NodeId, Timestamp>,
    pub failed_audits: BTreeMap<NodeId, Suspicion>,
    /// The replicas that have left a challenge of this node unanswered.
    pub unanswered_audits: Vec<(ShardId, NodeId)>,
    pub withheld_values: WithheldValues,
}

impl PeerHealth {
    pub fn new(own_lab: LabId) -> Self {
        Self {
            liveness: Liveness::new(own_lab),
            disk_stalls: DiskStalls::default(),
            latencies: PeerLatencies::default(),
            pacing: RequestPacing::default(),
            clocks: PeerClocks::default(),
            compared_nodes: Default::default(),
            large_commit_times: Default::default(),
            failed_audits: BTreeMap::new(),
            unanswered_audits: Vec::new(),
            withheld_values: WithheldValues::default(),
        }
    }

    /// Returns since when `node` has been unable to store a copy, because it is down or its disk is stalled.
    pub fn get_failed_since(&self, node: &NodeId) -> Option<Timestamp> {
        self.disk_stalls.get_stalled_since(node).or(self.liveness.get_down_since(node))
    }
}

impl Context {
    /// Checks whether `node` answers, but only as often as the repair of its shards needs.
    pub fn probe_silent_node(&mut self, node: NodeId) {
        let silence =
            MAX_SILENCE.min(self.membership.limits().repair_grace_ms * MILLISECOND / SILENCE_DIVISOR);
        let contact = self.peers.liveness.get_last_contact(&node);
        if !self.is_down(&node) && contact.is_none_or(|time| self.has_elapsed(time, silence)) {
            self.probe_node(node);
        }
    }
}
