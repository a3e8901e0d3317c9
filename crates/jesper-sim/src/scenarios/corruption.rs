//! Scenarios in which stored record headers are corrupt or reads fail.

use jesper_types::Operation;

use super::Roles;
use crate::{
    checkers::{CheckResult, ensure},
    client::{Action, Write},
    scheduler::SECOND,
    simulation::Simulation,
    workload::create_key,
};

/// The writer and four replicas each lose one link of a key. Short damage is restored in place, and long damage by a copy.
pub fn overwrite_record_headers(
    simulation: &mut Simulation,
    Roles { writers, replicas }: Roles,
) -> CheckResult {
    let mut value_hashes = Vec::new();
    for index in 0..12 {
        let operation = Operation::Put { value: vec![index; 1000].into(), metadata: Vec::new() };
        let action = Action::Write(Write { operation, ..simulation.create_put(create_key(0)) });
        let call = simulation.run_call(0, simulation.pool.labs[0].id, action)?;
        value_hashes.extend(call.get_saved_write().map(|saved| saved.header.value_hash));
    }
    simulation.run_for(15 * SECOND)?;
    let damages = [
        (writers[0], 11, 110),
        (replicas[0], 11, 110),
        (replicas[1], 11, 8),
        (replicas[2], 7, 110),
        (replicas[3], 3, 8),
    ];
    for (index, link_index, byte_count) in damages {
        let node = &mut simulation.nodes[index];
        node.has_flipped_bits = node.disk.overwrite_bytes(&value_hashes[link_index], byte_count);
    }
    simulation.require_put()?;
    simulation.run_for(30 * SECOND)?;
    for (index, ..) in damages {
        let counters = simulation.get_core(index).map(|core| core.get_status().counters).unwrap_or_default();
        ensure!(counters.repaired_values > 0, Durability, "Node({index}) has repaired no record");
        simulation.restart_immediately(index)?;
    }
    simulation.finish_run()
}

/// A returning replica reports a head whose hash another replica has only on its disk, which fails reads for a while.
pub fn fail_reads_of_old_heads(simulation: &mut Simulation, Roles { replicas, .. }: Roles) -> CheckResult {
    simulation.run_for(15 * SECOND)?;
    simulation.crash_node(replicas[0], false);
    (0..530).try_for_each(|_| simulation.require_put().map(drop))?;
    simulation.run_for(15 * SECOND)?;
    simulation.nodes[replicas[1]].disk.set_read_failure(true);
    simulation.start_node(replicas[0])?;
    simulation.run_for(SECOND)?;
    simulation.nodes[replicas[1]].disk.set_read_failure(false);
    simulation.finish_run()
}
