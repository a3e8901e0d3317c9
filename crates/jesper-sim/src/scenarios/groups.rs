//! Scenarios in which shards share replica groups and change them.

use std::{collections::BTreeMap, sync::Arc};

use jesper_protocol::PeerMessage;
use jesper_types::{KeyRange, ReplicaGroupId, Shard, ShardId, wire::Request};
use rand::{Rng, seq::IndexedRandom};

use super::{Roles, balancing::split_at_every_key};
use crate::{
    checkers::{CheckResult, ensure},
    config::Config,
    faults::Fault,
    key_mix::create_append_key,
    scheduler::{MILLISECOND, SECOND},
    simulation::Simulation,
    workload::create_key,
};

pub(super) const SCENARIOS: &[super::Scenario] = list_scenarios![
    use_enough_groups_for_all_nodes,
    divide_busy_groups after set_low_split_rate,
    divide_group_of_splitting_shard after set_low_split_rate,
    divide_groups_for_reads after set_low_split_rate,
    divide_group_on_request,
    change_group_repeatedly,
    take_incarnations_between_group_changes,
];

/// Sixteen shards end in just enough groups to give each node a replica, each on one set of labs.
pub fn use_enough_groups_for_all_nodes(
    simulation: &mut Simulation,
    Roles { writers, .. }: Roles,
) -> CheckResult {
    split_at_every_key(simulation, &writers)?;
    simulation.run_for(30 * SECOND)?;
    let groups = list_groups(simulation)?;
    let mut group_writers = Vec::from_iter(
        groups.values().map(|shards| simulation.membership.list_writers(&shards[0].descriptor)[0]),
    );
    group_writers.sort();
    group_writers.dedup();
    ensure!(
        groups.len() == 2 && group_writers.len() == 2,
        Convergence,
        "{} groups have {} writers",
        groups.len(),
        group_writers.len()
    );
    for shard in groups.values().flatten() {
        let placed =
            simulation.membership.place_replicas(&shard.descriptor.owner, shard.descriptor.slot, &|_| false);
        ensure!(
            placed.iter().all(|node| shard.descriptor.has_replica_node(node)),
            Convergence,
            "a shard is not on its group's replicas"
        );
    }
    simulation.finish_run()
}

pub fn set_low_split_rate(config: &mut Config) {
    config.limits.split_updates_per_second = 50;
}

/// About 250 updates a second need more groups than the owner has nodes.
pub fn divide_busy_groups(simulation: &mut Simulation, Roles { writers, .. }: Roles) -> CheckResult {
    split_at_every_key(simulation, &writers)?;
    for index in 0..8000 {
        let action = simulation.create_put_action(create_key(index % simulation.config.key_count));
        simulation.start_call(0, simulation.pool.labs[0].id, action)?;
        simulation.run_for(4 * MILLISECOND)?;
    }
    let refused_count = simulation.history.iter().filter(|call| call.get_error().is_some()).count();
    let group_count = list_groups(simulation)?.len();
    ensure!(
        (5..=9).contains(&group_count) && refused_count == 0,
        Convergence,
        "group_count is {group_count}, and refused_count is {refused_count}"
    );
    simulation.finish_run()
}

/// Appends make one shard split again and again. Its group divides meanwhile, and the idle shards stay where they are.
fn divide_group_of_splitting_shard(simulation: &mut Simulation, Roles { writers, .. }: Roles) -> CheckResult {
    split_at_every_key(simulation, &writers)?;
    let initial_groups = list_groups(simulation)?;
    for index in 0..12_000 {
        let action = simulation.create_put_action(create_append_key(index * 7 % 32, index));
        simulation.start_call(0, simulation.pool.labs[0].id, action)?;
        simulation.run_for(MILLISECOND)?;
    }
    let (group_count, directory) = (list_groups(simulation)?.len(), simulation.merge_directories()?);
    let sealed_count =
        initial_groups.values().flatten().filter(|shard| directory.is_sealed(&shard.id)).count();
    ensure!(
        group_count >= initial_groups.len() + 2 && sealed_count == 1,
        Convergence,
        "group_count is {group_count}, and sealed_count is {sealed_count}"
    );
    simulation.finish_run()
}

/// About 1,000 reads a second divide the groups. One replica's false report does not.
pub fn divide_groups_for_reads(simulation: &mut Simulation, Roles { writers, .. }: Roles) -> CheckResult {
    split_at_every_key(simulation, &writers)?;
    let groups = list_groups(simulation)?;
    for shards in groups.values() {
        let message = PeerMessage::ReadRates(shards.iter().map(|shard| (shard.id, u64::MAX)).collect());
        let replica = simulation.node_indexes[&shards[0].descriptor.replicas[0].node];
        writers.into_iter().for_each(|index| simulation.send_peer_message(replica, index, message.clone()));
    }
    simulation.run_for(10 * SECOND)?;
    ensure!(
        list_groups(simulation)?.len() == groups.len(),
        Robustness,
        "one replica's report divided a group"
    );
    for index in 0..12_000 {
        let action = super::create_get_action(create_key(index % simulation.config.key_count));
        simulation.start_call(0, simulation.pool.labs[0].id, action)?;
        simulation.run_for(MILLISECOND)?;
    }
    let group_count = list_groups(simulation)?.len();
    ensure!(group_count >= 2 * groups.len(), Convergence, "the reads left {group_count} groups");
    simulation.finish_run()
}

pub fn divide_group_on_request(simulation: &mut Simulation, Roles { writers, .. }: Roles) -> CheckResult {
    split_at_every_key(simulation, &writers)?;
    let groups = Vec::from_iter(list_groups(simulation)?.into_values());
    writers
        .into_iter()
        .for_each(|index| simulation.submit_request(index, Request::DivideGroup { shard: groups[0][0].id }));
    simulation.run_for(10 * SECOND)?;
    let mut sizes = Vec::from_iter(list_groups(simulation)?.values().map(Vec::len));
    sizes.sort_unstable();
    ensure!(sizes == [4, 4, 8], Convergence, "the groups have {sizes:?} shards");
    simulation.finish_run()
}

/// An owner that keeps changing a shard's group cannot make the lineage grow quickly.
pub fn change_group_repeatedly(simulation: &mut Simulation, Roles { writers, .. }: Roles) -> CheckResult {
    super::seals::split_first_shard(simulation, writers[0])?;
    for _ in 0..600 {
        simulation.change_random_group()?;
        simulation.run_for(SECOND / 2)?;
    }
    let directory = simulation.merge_directories()?;
    for shard in list_groups(simulation)?.values().flatten() {
        let mut slots = Vec::from_iter(
            directory.get_lineage(&shard.id).iter().map(|succession| succession.seal.successors[0].slot),
        );
        slots.dedup();
        ensure!((9..=18).contains(&slots.len()), Robustness, "a shard had {} groups in 300 s", slots.len());
    }
    simulation.finish_run()
}

/// A group change does not reset the delay of repeated moves to one lab.
pub fn take_incarnations_between_group_changes(
    simulation: &mut Simulation,
    Roles { writers, replicas }: Roles,
) -> CheckResult {
    super::seals::split_first_shard(simulation, writers[0])?;
    let (owner, node) = (simulation.pool.labs[0].id, simulation.nodes[replicas[0]].id);
    let has_node = |group: &ReplicaGroupId| {
        simulation.membership.place_replicas(&owner, *group, &|_| false).contains(&node)
    };
    for group in Vec::from_iter((1..).map(ReplicaGroupId::from_group).filter(has_node).take(6)) {
        let id = simulation.merge_directories()?.find_shard_id(&owner, &[]).expect("lab 0 has a shard");
        simulation.change_group(id, group);
        for _ in 0..6 {
            simulation.run_for(5 * SECOND)?;
            simulation.inject_fault(Fault::EmptyDisk, replicas[0], SECOND)?;
        }
    }
    let directory = simulation.merge_directories()?;
    let lineage = directory.get_lineage(&directory.find_shard_id(&owner, &[]).expect("lab 0 has a shard"));
    let members = lineage.iter().flat_map(|succession| succession.seal.successors[0].replicas);
    let mut incarnations = Vec::from_iter(members.filter(|member| member.node == node));
    incarnations.dedup();
    ensure!(incarnations.len() < 20, Robustness, "one replica joined a range {} times", incarnations.len());
    simulation.run_for(300 * SECOND)?;
    simulation.finish_run()
}

impl Simulation {
    /// Asks the writer of one of lab 0's shards to change its group.
    pub fn change_random_group(&mut self) -> CheckResult {
        let shards = Vec::from_iter(list_groups(self)?.into_values().flatten());
        let id = shards.choose(&mut self.rng).expect("lab 0 has a shard").id;
        let group = ReplicaGroupId::from_group(self.rng.random_range(0..8));
        self.change_group(id, group);
        Ok(())
    }

    fn change_group(&mut self, id: ShardId, group: ReplicaGroupId) {
        for process in self.nodes.iter_mut().filter_map(|node| node.process.as_mut()) {
            process.core.request_group_change(&id, group);
        }
    }
}

pub(super) fn list_groups(simulation: &mut Simulation) -> CheckResult<BTreeMap<u64, Vec<Arc<Shard>>>> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for shard in simulation.merge_directories()?.list_shards(&simulation.pool.labs[0].id, &KeyRange::full()) {
        groups.entry(shard.descriptor.slot.id).or_default().push(shard);
    }
    Ok(groups)
}
