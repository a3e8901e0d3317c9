//! Scenarios in which a handover, a probe or a wait would cost more than it gains.

use jesper_protocol::{PeerMessage, ShardMessage};
use jesper_types::{Descriptor, NodeState, REPLICA_COUNT};

use super::{Roles, balancing::split_at_every_key, campaigns::get_certified_term, stalled_nodes::is_writer};
use crate::{
    checkers::{CheckResult, ensure},
    liar::is_fetch_reply,
    network::{Endpoint, Payload},
    scheduler::{MILLISECOND, SECOND},
    simulation::Simulation,
    workload::create_key,
};

pub(super) const SCENARIOS: &[super::Scenario] = list_scenarios![
    keep_writers_without_lasting_imbalance,
    keep_writer_with_late_pongs,
    keep_late_writer_in_saturated_lab,
    keep_writers_while_no_machine_has_room,
    keep_writer_during_mild_slowdown,
    keep_successor_while_group_has_writes,
    keep_small_replicas_during_writes,
    keep_successor_after_partition,
    limit_probes_of_replaced_replica,
    limit_probes_of_former_learner,
];

/// No writer leaves machines that are saturated in turn. One with few updates leaves a machine that stays saturated.
pub fn keep_writers_without_lasting_imbalance(
    simulation: &mut Simulation,
    Roles { writers, .. }: Roles,
) -> CheckResult {
    split_at_every_key(simulation, &writers)?;
    let count = simulation.count_shard_messages(|_, message| matches!(message, ShardMessage::Prepare { .. }));
    for (call_interval_ms, busy_positions, is_lasting) in [(3, &[1, 0, 2, 1][..], false), (50, &[0; 2], true)]
    {
        simulation.config.mean_call_interval = call_interval_ms * MILLISECOND;
        for &position in busy_positions {
            for index in writers {
                simulation.set_cpu_percent(index, if index == writers[position] { 100 } else { 50 });
            }
            run_load_phase(simulation)?;
        }
        ensure!(
            (count.get() > 0) == is_lasting,
            Robustness,
            "{} prepares at one call per {call_interval_ms} ms",
            count.get()
        );
    }
    simulation.finish_run()
}

/// No writer leaves a saturated machine for one that is less busy, but would be slow too.
fn keep_writers_while_no_machine_has_room(
    simulation: &mut Simulation,
    Roles { writers, .. }: Roles,
) -> CheckResult {
    for (index, cpu_percent) in writers.into_iter().zip([100, 85, 85]) {
        simulation.set_cpu_percent(index, cpu_percent);
    }
    let count = simulation.count_shard_messages(|_, message| matches!(message, ShardMessage::Prepare { .. }));
    for _ in 0..25 {
        simulation.measure_put()?;
        simulation.run_for(SECOND)?;
    }
    ensure!(count.get() == 0, Robustness, "{} prepares", count.get());
    simulation.finish_run()
}

/// A writer stays on a machine at 85 to 86% CPU for 11 s, although the others are idle. It leaves once that has lasted for a minute.
fn keep_writer_during_mild_slowdown(
    simulation: &mut Simulation,
    Roles { writers, .. }: Roles,
) -> CheckResult {
    simulation.set_cpu_percent(writers[0], 80);
    run_puts(simulation, 30 * SECOND)?;
    simulation.set_cpu_percent(writers[0], 86);
    run_puts(simulation, 6 * SECOND)?;
    simulation.set_cpu_percent(writers[0], 85);
    run_puts(simulation, 5 * SECOND)?;
    ensure!(is_writer(simulation, writers[0]), Robustness, "the writer left during a mild slowdown");
    run_puts(simulation, 50 * SECOND)?;
    ensure!(!is_writer(simulation, writers[0]), Robustness, "the writer stays on a slow machine");
    simulation.finish_run()
}

/// A group with writes does not return to its restarted first node. Without them, it returns within seconds.
fn keep_successor_while_group_has_writes(
    simulation: &mut Simulation,
    Roles { writers, .. }: Roles,
) -> CheckResult {
    simulation.crash_node(writers[0], false);
    simulation.require_put()?;
    simulation.start_node(writers[0])?;
    run_puts(simulation, 80 * SECOND)?;
    ensure!(!is_writer(simulation, writers[0]), Robustness, "a group with writes has returned");
    simulation.wait_until(SECOND, 10 * SECOND, |simulation| {
        Ok((!is_writer(simulation, writers[0])).then_some("the group has not returned"))
    })?;
    simulation.finish_run()
}

/// A writer grants the request to move a small replica only once its writes have stopped.
fn keep_small_replicas_during_writes(
    simulation: &mut Simulation,
    Roles { writers, replicas }: Roles,
) -> CheckResult {
    simulation.grow_lab(simulation.nodes[replicas[0]].lab)?;
    (0..simulation.nodes.len()).for_each(|index| simulation.publish_membership(index));
    let replica = simulation.nodes[replicas[0]].id;
    for (idle_duration, is_move_expected) in [(SECOND, false), (6 * SECOND, true)] {
        let shard = simulation.require_put()?.get_saved_write().expect("it was saved").shard.clone();
        let Descriptor { owner, slot, .. } = &shard.descriptor;
        let candidates = simulation.membership.list_replica_candidates(owner, *slot, &|_| false).concat();
        let target = candidates.into_iter().find(|node| node.lab == replica.lab && *node != replica);
        simulation.run_for(idle_duration)?;
        let request =
            PeerMessage::Shard(shard.id, ShardMessage::RequestMove(target.expect("the lab has grown")));
        simulation.send_peer_message(replicas[0], writers[0], request);
        simulation.run_for(SECOND)?;
        run_puts(simulation, 5 * SECOND)?;
        let is_sealed = simulation.merge_directories()?.is_sealed(&shard.id);
        ensure!(
            is_sealed == is_move_expected,
            Robustness,
            "is_sealed is {is_sealed} after {idle_duration} µs without writes"
        );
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

/// While every machine of the owner is saturated, a writer whose messages are 2 s late keeps its shard. One that stops loses it.
pub fn keep_late_writer_in_saturated_lab(
    simulation: &mut Simulation,
    Roles { writers, .. }: Roles,
) -> CheckResult {
    writers.into_iter().for_each(|index| simulation.set_cpu_percent(index, 100));
    simulation.run_for(10 * SECOND)?;
    let term = get_certified_term(simulation);
    simulation.network.buffers_blocked_packets = true;
    for _ in 0..5 {
        simulation.block_links(&[Endpoint::Node(writers[0])], &simulation.list_endpoints());
        let put = simulation.create_put_action(create_key(0));
        let index = simulation.start_call(0, simulation.pool.labs[0].id, put)?;
        simulation.run_for(2 * SECOND)?;
        simulation.heal_network();
        ensure!(
            simulation.wait_for_call(index)?.get_saved_write().is_some(),
            Robustness,
            "a put was refused"
        );
        simulation.run_for(2 * SECOND)?;
    }
    ensure!(get_certified_term(simulation) == term, Robustness, "a late writer was deposed");
    simulation.stall_machine(writers[0], 10 * SECOND);
    simulation.require_put()?;
    ensure!(
        simulation.nodes[writers[0]].paused_until > simulation.scheduler.now + 5 * SECOND,
        Robustness,
        "the failover was late"
    );
    simulation.finish_run()
}

/// The first node misses its successor's claim, and learns of it only from that node's answer to its own campaign.
pub fn keep_successor_after_partition(
    simulation: &mut Simulation,
    Roles { writers, .. }: Roles,
) -> CheckResult {
    simulation
        .connect_only(&Vec::from_iter((0..simulation.nodes.len()).filter(|index| *index != writers[0])));
    simulation.require_put()?;
    simulation.run_for(5 * SECOND)?;
    let term = get_certified_term(simulation);
    simulation.heal_network();
    // A comparison of the tables would tell it earlier in some seeds.
    simulation.network.diversion = Some(Box::new(|packet| {
        matches!(packet.payload, Payload::Peer(PeerMessage::WriterAssignments { is_complete: true, .. }))
    }));
    for _ in 0..20 {
        simulation.require_put()?;
        simulation.run_for(SECOND)?;
    }
    ensure!(get_certified_term(simulation) == term, Robustness, "the first node deposed its successor");
    simulation.wait_until(SECOND, 60 * SECOND, |simulation| {
        Ok((!is_writer(simulation, writers[0])).then_some("the group has not returned"))
    })?;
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

/// Saves up to five puts per second for `duration`.
fn run_puts(simulation: &mut Simulation, duration: u64) -> CheckResult {
    let end = simulation.scheduler.now + duration;
    while simulation.scheduler.now < end {
        simulation.require_put()?;
        simulation.run_for(200 * MILLISECOND)?;
    }
    Ok(())
}
