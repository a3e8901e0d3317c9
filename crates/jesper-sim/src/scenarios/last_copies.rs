//! Scenarios in which nodes that join no quorum hold the last copies of a saved write.

use jesper_client::{Consistency, ReadOptions};
use jesper_protocol::{PeerMessage, ShardMessage};
use jesper_types::{Membership, NodeState, REPLICA_COUNT};
use rand::Rng;

use super::{Roles, forks::select_target, seals::split_first_shard};
use crate::{
    checkers::{CheckResult, ensure},
    client::{Action, Read},
    faults::Fault,
    liar::is_fetch_reply,
    scheduler::SECOND,
    simulation::Simulation,
    workload::create_key,
};

pub(super) const SCENARIOS: &[super::Scenario] = list_scenarios![
    return_stale_replica_to_new_disks,
    return_stale_replica_during_outage,
    return_stale_replica_to_learners,
    retire_all_holders_of_forked_shard,
    drain_all_holders_of_forked_shard,
    keep_uncertified_tail_through_split,
    fork_term_of_last_copy,
    replace_forked_tail_after_split,
    repair_from_two_forked_tails,
    replace_abandoned_tail_after_split,
    displace_last_learner,
    erase_donor_after_offer,
];

/// Four replicas have new disks with complete copies. The stale fifth needs longer than a campaign to copy from them.
pub fn return_stale_replica_to_new_disks(
    simulation: &mut Simulation,
    Roles { replicas, .. }: Roles,
) -> CheckResult {
    replace_disks_beside_stale_replica(simulation, replicas)?;
    start_with_delayed_transfers(simulation, replicas[0])
}

/// The four nodes with complete copies are down when the stale replica returns.
pub fn return_stale_replica_during_outage(
    simulation: &mut Simulation,
    Roles { replicas, .. }: Roles,
) -> CheckResult {
    replace_disks_beside_stale_replica(simulation, replicas)?;
    replicas[1..].iter().for_each(|&index| simulation.crash_node(index, false));
    start_with_delayed_transfers(simulation, replicas[0])
}

/// Four replicas are retired in turn, so only learners hold the write that the fifth has missed.
pub fn return_stale_replica_to_learners(
    simulation: &mut Simulation,
    Roles { writers, replicas }: Roles,
) -> CheckResult {
    save_write_without_replica(simulation, replicas[0])?;
    writers.into_iter().for_each(|index| simulation.crash_node(index, false));
    replicas[1..].iter().try_for_each(|&index| replace_and_wait(simulation, index, NodeState::Retired))?;
    writers.into_iter().try_for_each(|index| simulation.start_node(index))?;
    start_with_delayed_transfers(simulation, replicas[0])
}

/// The owner stays up and does not resume. Every replica is retired, and then every node that replaced one.
pub fn retire_all_holders_of_forked_shard(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    fork_shard(simulation, roles)?;
    for _ in 0..2 {
        for index in list_holders(simulation) {
            replace_and_wait(simulation, index, NodeState::Retired)?;
            require_all_copies(simulation)?;
        }
    }
    read_and_resume(simulation)
}

/// All replicas of a forked shard drain together, and then all nodes that replaced them.
pub fn drain_all_holders_of_forked_shard(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    fork_shard(simulation, roles)?;
    for _ in 0..2 {
        let holders = list_holders(simulation);
        holders.iter().try_for_each(|&index| simulation.replace_node(index, NodeState::Draining))?;
        publish_and_wait(simulation)?;
        require_all_copies(simulation)?;
        simulation.retire_nodes(&holders)?;
        publish_and_wait(simulation)?;
    }
    read_and_resume(simulation)
}

/// One replica holds a saved write but no certificate, and misses a failover and a split. The others lose their disks.
pub fn keep_uncertified_tail_through_split(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    split_without_holder_of_tail(simulation, roles)?;
    repair_from_first_replica(simulation, roles)
}

/// The same, but the owner also forks the term of that write after the split.
pub fn fork_term_of_last_copy(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    let old_commits = simulation.statements.commits.clone();
    split_without_holder_of_tail(simulation, roles)?;
    let all_commits = std::mem::replace(&mut simulation.statements.commits, old_commits);
    let target = select_target(simulation, roles.replicas[1]);
    simulation.fork_old_commit(&target)?;
    simulation.statements.commits.extend(all_commits);
    repair_from_first_replica(simulation, roles)
}

/// One replica holds an unsaved branch of a fork, and misses a split in that term. It must still get the successors' base.
pub fn replace_forked_tail_after_split(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    split_without_forked_replicas(simulation, roles, 1)?;
    simulation.finish_run()
}

/// The only two remaining replicas hold different branches of a fork, and have missed the split.
pub fn repair_from_two_forked_tails(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    let (owner, keys) = (simulation.pool.labs[0].id, [0, 1, 2].map(create_key));
    simulation.retry_calls(0, owner, &keys, Simulation::create_put_action)?;
    simulation.run_for(SECOND)?;
    split_without_forked_replicas(simulation, roles, 2)?;
    let (remaining, destroyed) = roles.replicas.split_at(2);
    destroyed.iter().try_for_each(|&index| simulation.inject_fault(Fault::EmptyDisk, index, SECOND))?;
    simulation.allow_lost_writes();
    remaining.iter().try_for_each(|&index| simulation.start_node(index))?;
    publish_and_wait(simulation)?;
    simulation.reset_client(0);
    for (key, index) in simulation.retry_calls(0, owner, &keys, Simulation::create_put_action)? {
        let version = simulation.history[index].get_saved_write().map(|saved| saved.header.version);
        ensure!(version > Some(1), Durability, "{key:?} has lost the version from before the fork");
    }
    Ok(())
}

fn split_without_forked_replicas(
    simulation: &mut Simulation,
    Roles { writers, replicas }: Roles,
    replica_count: usize,
) -> CheckResult {
    for &index in &replicas[..replica_count] {
        simulation.connect_only(&[index]);
        for _ in 0..simulation.rng.random_range(1..=2) {
            let target = select_target(simulation, index);
            simulation.fork_next_commit(&target, &[]);
        }
        simulation.run_for(SECOND)?;
        simulation.crash_node(index, false);
    }
    simulation.heal_network();
    (0..3).try_for_each(|_| simulation.require_put().map(drop))?;
    split_first_shard(simulation, writers[0])
}

fn split_without_holder_of_tail(
    simulation: &mut Simulation,
    Roles { writers, replicas }: Roles,
) -> CheckResult {
    simulation.connect_only(&[writers[0], replicas[0], replicas[1], replicas[2]]);
    simulation.retry_calls(0, simulation.pool.labs[0].id, &[create_key(1)], Simulation::create_put_action)?;
    simulation.crash_node(replicas[0], false);
    simulation.heal_network();
    simulation.restart_immediately(writers[0])?;
    simulation.run_for(10 * SECOND)?;
    writers.into_iter().try_for_each(|index| split_first_shard(simulation, index))
}

fn repair_from_first_replica(simulation: &mut Simulation, Roles { replicas, .. }: Roles) -> CheckResult {
    replicas[1..].iter().try_for_each(|&index| simulation.inject_fault(Fault::EmptyDisk, index, SECOND))?;
    simulation.start_node(replicas[0])?;
    publish_and_wait(simulation)?;
    simulation.require_forced_seal()
}

/// One replica misses a failover that abandons its last commit, and a split. It must still get the successors' base.
pub fn replace_abandoned_tail_after_split(
    simulation: &mut Simulation,
    Roles { writers, replicas }: Roles,
) -> CheckResult {
    simulation.connect_only(&[writers[0], replicas[0]]);
    let action = simulation.create_put_action(create_key(1));
    simulation.run_call(0, simulation.pool.labs[0].id, action)?;
    [writers[0], replicas[0]].into_iter().for_each(|index| simulation.crash_node(index, false));
    simulation.heal_network();
    simulation.require_put()?;
    split_first_shard(simulation, writers[1])?;
    simulation.finish_run()
}

/// New nodes displace the only learner from the placement. The remaining replicas then lose their disks.
pub fn displace_last_learner(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    let learners = create_displaced_learners(simulation, roles)?;
    roles.replicas[1..]
        .iter()
        .try_for_each(|&index| simulation.inject_fault(Fault::EmptyDisk, index, SECOND))?;
    learners.into_iter().chain(roles.writers).try_for_each(|index| simulation.start_node(index))?;
    publish_and_wait(simulation)?;
    simulation.require_forced_seal()
}

/// A displaced learner offers a later state than the last replica has, and loses its disk before anyone has copied that.
pub fn erase_donor_after_offer(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    let stale_replica = roles.replicas[1];
    save_write_without_replica(simulation, stale_replica)?;
    let learners = create_displaced_learners(simulation, roles)?;
    roles.replicas[2..]
        .iter()
        .try_for_each(|&index| simulation.inject_fault(Fault::EmptyDisk, index, SECOND))?;
    simulation.drop_messages_to(&Vec::from_iter(0..simulation.nodes.len()), is_fetch_reply);
    let mut stopped = learners.iter().chain(&roles.writers).chain([&stale_replica]);
    stopped.try_for_each(|&index| simulation.start_node(index))?;
    publish_and_wait(simulation)?;
    learners.iter().try_for_each(|&index| simulation.inject_fault(Fault::EmptyDisk, index, SECOND))?;
    simulation.heal_network();
    simulation.allow_lost_writes();
    publish_and_wait(simulation)?;
    simulation.require_put().map(drop)
}

/// Retires the first replica, and returns the learners that have copied the shard. They and all members are then stopped.
fn create_displaced_learners(
    simulation: &mut Simulation,
    Roles { writers, replicas }: Roles,
) -> CheckResult<Vec<usize>> {
    simulation.run_for(3 * SECOND)?;
    writers.into_iter().for_each(|index| simulation.crash_node(index, false));
    replace_and_wait(simulation, replicas[0], NodeState::Retired)?;
    let learners =
        Vec::from_iter(list_holders(simulation).into_iter().filter(|index| !replicas.contains(index)));
    ensure!(!learners.is_empty(), Durability, "no learner has copied the shard");
    replicas[1..].iter().for_each(|&index| simulation.crash_node(index, false));
    learners.iter().for_each(|&index| simulation.crash_node(index, false));
    for _ in 0..4 {
        learners.iter().try_for_each(|&index| simulation.grow_lab(simulation.nodes[index].lab))?;
    }
    Ok(learners)
}

/// No later step overwrites the key, so the checkers notice its loss.
fn save_write_without_replica(simulation: &mut Simulation, stale_index: usize) -> CheckResult {
    simulation.crash_node(stale_index, false);
    simulation.retry_calls(0, simulation.pool.labs[0].id, &[create_key(1)], Simulation::create_put_action)?;
    simulation.run_for(3 * SECOND)
}

fn replace_disks_beside_stale_replica(
    simulation: &mut Simulation,
    replicas: [usize; REPLICA_COUNT],
) -> CheckResult {
    save_write_without_replica(simulation, replicas[0])?;
    for pair in replicas[1..].chunks(2) {
        pair.iter().try_for_each(|&index| simulation.inject_fault(Fault::EmptyDisk, index, SECOND))?;
        publish_and_wait(simulation)?;
    }
    Ok(())
}

fn start_with_delayed_transfers(simulation: &mut Simulation, index: usize) -> CheckResult {
    simulation.drop_messages_to(&[index], |message| {
        matches!(message, PeerMessage::Shard(_, ShardMessage::Fetched { .. }))
    });
    simulation.start_node(index)?;
    publish_and_wait(simulation)?;
    simulation.require_forced_seal()
}

fn fork_shard(simulation: &mut Simulation, Roles { replicas, .. }: Roles) -> CheckResult {
    for index in replicas {
        let target = select_target(simulation, index);
        simulation.fork_next_commit(&target, &[]);
    }
    simulation.run_for(10 * SECOND)
}

/// The founding membership names no running replica, so clients get the current one.
fn read_and_resume(simulation: &mut Simulation) -> CheckResult {
    simulation.pool.membership = Membership::clone(&simulation.membership);
    simulation.reset_client(0);
    let options = ReadOptions { consistency: Consistency::AllowStale, ..ReadOptions::default() };
    let action = Action::Read(Read::Get(create_key(0)), options);
    let error = simulation.run_call(0, simulation.pool.labs[0].id, action)?.get_error();
    ensure!(error.is_none(), Convergence, "the saved history is not provable: {error:?}");
    simulation.require_forced_seal()
}

fn replace_and_wait(simulation: &mut Simulation, index: usize, state: NodeState) -> CheckResult {
    simulation.replace_node(index, state)?;
    publish_and_wait(simulation)
}

fn publish_and_wait(simulation: &mut Simulation) -> CheckResult {
    (0..simulation.nodes.len()).for_each(|index| simulation.publish_membership(index));
    simulation.run_for(15 * SECOND)
}

/// Returns the active nodes that hold the values of lab 0's first shard.
fn list_holders(simulation: &Simulation) -> Vec<usize> {
    let shard = simulation.membership.get_lab(&simulation.pool.labs[0].id).expect("lab 0 is a founder");
    let id = shard.first_descriptor.compute_id();
    let holders = simulation.list_cores().filter(|(index, core)| {
        simulation.membership.is_active(&simulation.nodes[*index].id)
            && core
                .ledger()
                .get_shard(&id)
                .is_some_and(|state| state.keeps_values() && state.settled().is_some())
    });
    holders.map(|(index, _)| index).collect()
}

fn require_all_copies(simulation: &Simulation) -> CheckResult {
    let copy_count = list_holders(simulation).len();
    ensure!(copy_count >= REPLICA_COUNT, Durability, "the forked shard has only {copy_count} copies");
    Ok(())
}
