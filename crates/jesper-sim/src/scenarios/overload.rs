//! Scenarios in which answers are late because the machines are busy.

use std::{cell::Cell, rc::Rc, time::Duration};

use jesper_protocol::{PeerMessage, ShardMessage};
use jesper_types::REPLICA_COUNT;

use super::Roles;
use crate::{
    checkers::{CheckResult, ensure},
    network::{Endpoint, Payload},
    scheduler::SECOND,
    simulation::Simulation,
    workload::create_key,
};

/// With receipts a second late, a writer probes all its replicas only if its machine is idle.
pub fn delay_probes_on_busy_machine(
    simulation: &mut Simulation,
    Roles { writers, .. }: Roles,
) -> CheckResult {
    for interval_ms in [100, 0] {
        simulation.require_put()?;
        simulation.run_for(10 * SECOND)?;
        let core = &mut simulation.nodes[writers[0]].process.as_mut().expect("the writer runs").core;
        core.set_epoch_duration(Duration::from_millis(interval_ms));
        let probe_count = Rc::new(Cell::new(0));
        let counter = probe_count.clone();
        simulation.network.filter = Some(Box::new(move |packet| {
            let Payload::Peer(PeerMessage::Shard(_, message)) = &packet.payload else { return false };
            let is_probe =
                matches!(message, ShardMessage::Probe(_)) && packet.source == Endpoint::Node(writers[0]);
            counter.set(counter.get() + usize::from(is_probe));
            packet.destination == Endpoint::Node(writers[0])
        }));
        let action = simulation.create_put_action(create_key(0));
        let index = simulation.start_call(0, simulation.pool.labs[0].id, action)?;
        simulation.run_for(SECOND)?;
        simulation.network.filter = None;
        let count = probe_count.get();
        ensure!(
            (count >= REPLICA_COUNT) == (interval_ms == 0),
            Robustness,
            "the writer sent {count} probes with epochs of {interval_ms} ms"
        );
        ensure!(
            simulation.wait_for_call(index)?.get_saved_write().is_some(),
            Robustness,
            "the put was refused"
        );
    }
    simulation.finish_run()
}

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
