//! Scenarios in which a node answers pings, but makes no progress as a writer, a candidate or a learner.

use jesper_types::status::ShardRole;

use super::{Roles, campaigns::get_certified_term};
use crate::{
    checkers::{CheckResult, ensure},
    network::Endpoint,
    scheduler::SECOND,
    simulation::Simulation,
};

/// Every node of the owner is an hour ahead or behind when the shard needs witnesses.
pub fn force_seal_with_wrong_clock(
    simulation: &mut Simulation,
    Roles { writers, replicas }: Roles,
) -> CheckResult {
    let offset = 3600 * SECOND as i64 * if simulation.config.seed.is_multiple_of(2) { 1 } else { -1 };
    writers.into_iter().for_each(|index| simulation.nodes[index].clock_offset = offset);
    simulation.retire_nodes(&replicas[2..])?;
    simulation.require_put()?;
    simulation.require_forced_seal()
}

/// Two nodes of the owner reach everything but each other, so each is the preferred writer in its own view.
pub fn separate_two_writers(simulation: &mut Simulation, Roles { writers, .. }: Roles) -> CheckResult {
    partition_nodes(simulation, &writers[..1], &writers[1..2]);
    let first_term = get_certified_term(simulation);
    simulation.run_for(60 * SECOND)?;
    for _ in 0..60 {
        simulation.require_put()?;
        simulation.run_for(SECOND)?;
    }
    let term_count = get_certified_term(simulation).number - first_term.number;
    ensure!(term_count <= 12, Robustness, "the two nodes started {term_count} terms in two minutes");

    // A client that reaches only the other node must make progress, and so must one after the writer's crash.
    let [current, other] =
        if is_writer(simulation, writers[0]) { [0, 1] } else { [1, 0] }.map(|index| writers[index]);
    simulation.block_links(&[Endpoint::Client(0)], &[Endpoint::Node(current)]);
    require_put_within(simulation, 10 * SECOND)?;
    simulation.network.blocked_links.remove(&(Endpoint::Client(0), Endpoint::Node(current)));
    simulation.run_for(10 * SECOND)?;
    simulation.crash_node(other, true);
    require_put_within(simulation, 10 * SECOND)?;
    simulation.finish_run()
}

fn require_put_within(simulation: &mut Simulation, timeout: u64) -> CheckResult {
    let started_at = simulation.scheduler.now;
    simulation.require_put()?;
    let duration = simulation.scheduler.now - started_at;
    ensure!(duration <= timeout, Robustness, "the first put was saved after {duration} µs");
    Ok(())
}

fn is_writer(simulation: &Simulation, index: usize) -> bool {
    let mut shards = simulation.get_core(index).into_iter().flat_map(|core| core.get_status().shards);
    shards.any(|shard| shard.role == ShardRole::Writer)
}

fn partition_nodes(simulation: &mut Simulation, first: &[usize], second: &[usize]) {
    let [first, second] =
        [first, second].map(|indexes| Vec::from_iter(indexes.iter().copied().map(Endpoint::Node)));
    simulation.block_links(&first, &second);
    simulation.block_links(&second, &first);
}
