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
    config::Config,
    scheduler::{MILLISECOND, SECOND},
    simulation::Simulation,
    workload::create_key,
};

pub(super) const SCENARIOS: &[super::Scenario] = list_scenarios![
    purge_after_drain,
    purge_while_former_replica_keeps_copy,
    purge_after_resumption_with_learner after set_short_lease_period,
    purge_after_resumption_with_replaced_tail after set_short_lease_period,
];

/// A forced seal waits for one period.
pub(super) fn set_short_lease_period(config: &mut Config) {
    config.limits.repair_grace_ms = 15_000;
}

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

/// Two learners have settled heads of the forked term. Three retired members make the resumption a forced seal.
pub fn purge_after_resumption_with_learner(
    simulation: &mut Simulation,
    Roles { writers, replicas }: Roles,
) -> CheckResult {
    put_value(simulation, PURGED_VALUE.to_vec())?;
    simulation.run_for(SECOND)?;
    fork_while_owner_is_down(simulation, writers, replicas[0])?;
    simulation.retire_nodes(&writers[..1])?;
    writers[1..].iter().try_for_each(|&index| simulation.start_node(index))?;
    replicas[..2].iter().try_for_each(|&index| simulation.replace_node(index, NodeState::Draining))?;
    simulation.run_for(30 * SECOND)?;
    simulation.retire_nodes(&replicas[..2])?;
    resume_and_purge(simulation)
}

/// One of the three remaining replicas holds the other branch, which has no certificate.
pub fn purge_after_resumption_with_replaced_tail(
    simulation: &mut Simulation,
    Roles { writers, replicas }: Roles,
) -> CheckResult {
    put_value(simulation, PURGED_VALUE.to_vec())?;
    simulation.run_for(SECOND)?;
    simulation.connect_only(&[writers[0], replicas[0], replicas[1], replicas[2]]);
    simulation.require_call(|simulation, _| Action::Write(simulation.create_put(create_key(1))))?;
    simulation.run_for(2 * SECOND)?;
    let target = select_target(simulation, replicas[4]);
    simulation.fork_next_commit(&target, &[]);
    simulation.restart_immediately(writers[0])?;
    simulation.heal_faults()?;
    simulation.check_fork_evidence(target.last_head.counter.term)?;
    simulation.retire_nodes(&[writers[0], replicas[2], replicas[3]])?;
    resume_and_purge(simulation)
}

fn resume_and_purge(simulation: &mut Simulation) -> CheckResult {
    simulation.run_for(simulation.membership.get_lease_period_us() * 5 / 4)?;
    simulation.wait_until(SECOND, 60 * SECOND, |simulation| {
        simulation.resume_forked_shards(false);
        Ok(simulation.try_put()?.get_error().map(|error| format!("the shard is not resumed: {error}")))
    })?;
    let directory = simulation.merge_directories()?;
    let is_forced = simulation.list_successions(&directory).iter().any(|succession| succession.is_forced());
    ensure!(is_forced, Convergence, "the resumption is no forced seal");
    purge_value(simulation)?;
    let indexes = Vec::from_iter(simulation.list_cores().map(|(index, _)| index));
    wait_for_erasure(simulation, &indexes)
}

fn has_replica(simulation: &mut Simulation, index: usize) -> CheckResult<bool> {
    let shard = simulation.merge_directories()?.find_shard(&simulation.pool.labs[0].id, &[]);
    Ok(shard.is_some_and(|shard| shard.descriptor.has_replica_node(&simulation.nodes[index].id)))
}
