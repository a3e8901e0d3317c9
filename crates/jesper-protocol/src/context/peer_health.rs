//! What this process has observed about other nodes. None of it is durable.

use std::collections::BTreeMap;

use jesper_types::{LabId, NodeId, ShardId, Timestamp, status::Suspicion};

use crate::{
    clocks::PeerClocks, disk_stalls::DiskStalls, liveness::Liveness, peer_latency::PeerLatencies,
    withheld_values::WithheldValues,
};

pub(crate) struct PeerHealth {
    pub liveness: Liveness,
    pub disk_stalls: DiskStalls,
    pub latencies: PeerLatencies,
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
