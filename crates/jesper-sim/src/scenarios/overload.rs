//! Scenarios in which answers are late because the machines are busy.

use std::{cell::Cell, rc::Rc};

use jesper_protocol::{PeerMessage, ShardMessage};
use jesper_types::REPLICA_COUNT;

use super::Roles;
use crate::{
    checkers::{CheckResult, ensure},
    network::{Endpoint, Payload},
    scheduler::SECOND,
    simulation::Simulation,
};

pub(super) const SCENARIOS: &[super::Scenario] = list_scenarios![recover_with_delayed_input];

/// A restarted replica whose input is delayed does not keep repeating its probes.
pub fn recover_with_delayed_input(simulation: &mut Simulation, Roles { replicas, .. }: Roles) -> CheckResult {
    let (restarted, probe_count) = (Endpoint::Node(replicas[0]), Rc::new(Cell::new(0)));
    let counter = probe_count.clone();
    simulation.network.filter = Some(Box::new(move |packet| {
        let is_probe = matches!(packet.payload, Payload::Peer(PeerMessage::Shard(_, ShardMessage::Probe(_))));
        counter.set(counter.get() + usize::from(is_probe && packet.source == restarted));
        false
    }));
    simulation.network.buffers_blocked_packets = true;
    simulation.block_links(&simulation.list_endpoints(), &[restarted]);
    simulation.restart_immediately(replicas[0])?;
    simulation.run_for(10 * SECOND)?;
    let count = probe_count.get();
    let shard_count = simulation.get_core(replicas[0]).expect("the replica runs").get_status().shards.len();
    ensure!(
        (1..=shard_count * REPLICA_COUNT).contains(&count),
        Robustness,
        "the node sent {count} probes for {shard_count} shards"
    );
    simulation.finish_run()
}
