//! Scenarios in which a handover, a probe or a wait would cost more than it gains.

use jesper_protocol::{PeerMessage, ShardMessage};
use jesper_types::{NodeState, REPLICA_COUNT};

use super::{Roles, balancing::split_at_every_key};
use crate::{
    checkers::{CheckResult, ensure},
    liar::is_fetch_reply,
    network::{Endpoint, Payload},
    scheduler::{MILLISECOND, SECOND},
    simulation::Simulation,
};

pub(super) const SCENARIOS: &[super::Scenario] = list_scenarios![
    keep_writers_without_lasting_imbalance,
    keep_writer_with_late_pongs,
    limit_probes_of_replaced_replica,
    limit_probes_of_former_learner,
];

/// Neither machines that are saturated in turn nor a busy node with few updates delegate a writer.
pub fn keep_writers_without_lasting_imbalance(
    simulation: &mut Simulation,
    Roles { writers, .. }: Roles,
) -> CheckResult {
    split_at_every_key(simulation, &writers)?;
    let count = simulation.count_shard_messages(|_, message| matches!(message, ShardMessage::Delegate(_)));
    for (call_interval_ms, busy_positions) in [(3, [0, 1, 2, 0]), (50, [1; 4])] {
        simulation.config.mean_call_interval = call_interval_ms * MILLISECOND;
        for position in busy_positions {
            for index in writers {
                simulation.set_cpu_percent(index, if index == writers[position] { 100 } else { 50 });
            }
            run_load_phase(simulation)?;
        }
        ensure!(count.get() == 0, Robustness, "a node delegated at one call per {call_interval_ms} ms");
    }
    simulation.finish_run()
}

/// A writer whose answers to its own lab's pings are three seconds late keeps its shard.
pub fn keep_writer_with_late_pongs(simulation: &mut Simulation, Roles { writers, .. }: Roles) -> CheckResult {
    let [writer, others @ ..] = writers.map(Endpoint::Node);
    // Until the lab has balanced its replicas, its nodes also probe each other as members of those shards.
    simulation.run_for(60 * SECOND)?;
    simulation.network.buffers_blocked_packets = true;
    for _ in 0..10 {
        let count =
            simulation.count_shard_messages(|_, message| matches!(message, ShardMessage::Prepare { .. }));
        simulation.block_links(&[writer], &others);
        simulation.run_for(3 * SECOND)?;
        ensure!(count.get() == 0, Robustness, "another node campaigned");
        simulation.heal_network();
        simulation.run_for(SECOND)?;
    }
    simulation.finish_run()
}

/// A replaced replica stops probing once the successor's replicas have reported its base.
pub fn limit_probes_of_replaced_replica(
    simulation: &mut Simulation,
    Roles { replicas, .. }: Roles,
) -> CheckResult {
    simulation.replace_node(replicas[0], NodeState::Draining)?;
    (0..simulation.nodes.len()).for_each(|index| simulation.publish_membership(index));
    require_few_probes(simulation, replicas[0], 0)
}

/// A learner that has not caught up, and that nobody asks any more, probes only every five seconds.
pub fn limit_probes_of_former_learner(
    simulation: &mut Simulation,
    Roles { writers, replicas }: Roles,
) -> CheckResult {
    let is_member = |index: &usize| writers.contains(index) || replicas.contains(index);
    let learner = (0..simulation.nodes.len()).find(|index| !is_member(index)).expect("there is a spare lab");
    simulation.network.diversion =
        Some(Box::new(|packet| matches!(&packet.payload, Payload::Peer(message) if is_fetch_reply(message))));
    let shard = simulation.require_put()?.get_saved_write().expect("it was saved").shard.id;
    simulation.send_peer_message(writers[0], learner, PeerMessage::Shard(shard, ShardMessage::Learn));
    require_few_probes(simulation, learner, REPLICA_COUNT + 1)
}

/// Counts the probes of node `index` under load, in the last four seconds of a learner's lease.
fn require_few_probes(simulation: &mut Simulation, index: usize, max_count: usize) -> CheckResult {
    simulation.config.fault_phase_duration = 2 * SECOND;
    (0..3).try_for_each(|_| run_load_phase(simulation))?;
    let count = simulation.count_shard_messages(move |[source, _], message| {
        source == index && matches!(message, ShardMessage::Probe(_))
    });
    (0..2).try_for_each(|_| run_load_phase(simulation))?;
    ensure!(count.get() <= max_count, Robustness, "Node({index}) sent {} probes", count.get());
    simulation.finish_run()
}

/// Runs the workload without the random healing that would remove a counter.
fn run_load_phase(simulation: &mut Simulation) -> CheckResult {
    simulation.config.mean_fault_interval = u64::MAX / 4;
    simulation.run_fault_phase()
}
