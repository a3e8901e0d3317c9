//! A purge must leave no copy of its value on a running node.

use jesper_types::NodeState;

use super::{
    Roles,
    forks::{fork_while_owner_is_down, select_target},
    quarantine::{PURGED_VALUE, purge_value, put_value, wait_for_erasure},
};
use crate::{
    checkers::{CheckResult, ensure},
    client::Action,
    scheduler::{MILLISECOND, SECOND},
    simulation::Simulation,
    workload::create_key,
};

pub(super) const SCENARIOS: &[super::Scenario] = list_scenarios![
    purge_after_drain,
    purge_while_former_replica_keeps_copy,
    purge_after_resumption_with_learner,
    purge_after_resumption_with_replaced_tail,
];

/// The drained node has dropped its copy, which is too small a part of its log for a compaction.
pub fn purge_after_drain(simulation: &mut Simulation, Roles { replicas, .. }: Roles) -> CheckResult {
    let value = [0xb3; 32];
    put_value(simulation, value.to_vec())?;
    simulation.run_for(SECOND)?;
    simulation.replace_node(replicas[0], NodeState::Draining)?;
    simulation.run_for(90 * SECOND)?;
    ensure!(!has_replica(simulation, replicas[0])?, Convergence, "the shard has not moved");
    purge_value(simulation)?;
    simulation.wait_until(SECOND, 60 * SECOND, |simulation| {
        let index = simulation.nodes.iter().position(|node| node.disk.contains_bytes(&value));
        Ok(index.map(|index| format!("Node({index}) keeps a purged value")))
    })
}

/// A replica fails directly after the move, so the drained node keeps its copy.
pub fn purge_while_former_replica_keeps_copy(
    simulation: &mut Simulation,
    Roles { replicas, .. }: Roles,
) -> CheckResult {
    put_value(simulation, PURGED_VALUE.to_vec())?;
    simulation.replace_node(replicas[0], NodeState::Draining)?;
    simulation.wait_until(10 * MILLISECOND, 60 * SECOND, |simulation| {
        Ok(has_replica(simulation, replicas[0])?.then_some("the shard has not moved"))
    })?;
    simulation.crash_node(replicas[1], true);
    simulation.run_for(30 * SECOND)?;
    purge_value(simulation)?;
    wait_for_erasure(simulation, &replicas[..1])
}

/// A learner has settled heads of the forked term, and learns of the resumption from the lineage.
pub fn purge_after_resumption_with_learner(
    simulation: &mut Simulation,
    Roles { writers, replicas }: Roles,
) -> CheckResult {
    put_value(simulation, PURGED_VALUE.to_vec())?;
    simulation.run_for(SECOND)?;
    fork_while_owner_is_down(simulation, writers, replicas[0])?;
    writers.into_iter().try_for_each(|index| simulation.start_node(index))?;
    simulation.replace_node(replicas[0], NodeState::Draining)?;
    simulation.run_for(30 * SECOND)?;
    resume_and_purge(simulation)
}

/// One replica holds the other branch, which has no certificate.
pub fn purge_after_resumption_with_replaced_tail(
    simulation: &mut Simulation,
    Roles { writers, replicas }: Roles,
) -> CheckResult {
    put_value(simulation, PURGED_VALUE.to_vec())?;
    simulation.run_for(SECOND)?;
    simulation.connect_only(&[writers[0], replicas[0], replicas[1], replicas[2]]);
    simulation.require_call(|simulation, _| Action::Write(simulation.create_put(create_key(1))))?;
    let target = select_target(simulation, replicas[4]);
    simulation.fork_next_commit(&target, &[]);
    simulation.restart_immediately(writers[0])?;
    simulation.heal_faults()?;
    simulation.check_fork_evidence(target.last_head.counter.term)?;
    resume_and_purge(simulation)
}

fn resume_and_purge(simulation: &mut Simulation) -> CheckResult {
    simulation.wait_until(SECOND, 60 * SECOND, |simulation| {
        simulation.resume_forked_shards(false);
        Ok(simulation.try_put()?.get_error().map(|error| format!("the shard is not resumed: {error}")))
    })?;
    purge_value(simulation)?;
    let indexes = Vec::from_iter(0..simulation.nodes.len());
    wait_for_erasure(simulation, &indexes)
}

fn has_replica(simulation: &mut Simulation, index: usize) -> CheckResult<bool> {
    let shard = simulation.merge_directories()?.find_shard(&simulation.pool.labs[0].id, &[]);
    Ok(shard.is_some_and(|shard| shard.descriptor.has_replica_node(&simulation.nodes[index].id)))
}
