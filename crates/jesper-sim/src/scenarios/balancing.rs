//! Scenarios with uneven load: busy writers, full replicas and hot keys.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use jesper_protocol::{PeerMessage, ShardMessage, message::WriterAssignment};

use jesper_types::{KeyRange, Operation, Shard, Term, status::ShardRole, wire::Request};

use super::Roles;
use crate::{
    checkers::{CheckResult, ensure},
    client::{Action, Write},
    config::Config,
    network::{Endpoint, Packet, Payload},
    scheduler::{MILLISECOND, SECOND},
    simulation::Simulation,
    workload::create_key,
};

pub(super) const SCENARIOS: &[super::Scenario] = list_scenarios![
    delegate_writers,
    delegate_to_node_without_copy,
    request_moves_repeatedly,
    drain_backlog_of_hot_key,
    hand_over_under_load,
    finish_commit_before_promise,
    move_replicas_to_new_node,
    balance_replicas_by_bytes after set_small_shard_size,
];

const SHARD_COUNT: usize = 16;
const MAX_REPLICA_COUNT_DIFFERENCE: usize = 3;
const HANDOVER_COUNT: usize = 8;
/// The shortest retry interval of a campaign.
const MAX_HANDOVER_MILLISECONDS: usize = 100;

/// A busy node hands writers to the others, and gets them back when those nodes fail.
pub fn delegate_writers(simulation: &mut Simulation, Roles { writers, .. }: Roles) -> CheckResult {
    split_at_every_key(simulation, &writers)?;
    let count_writers = |simulation: &Simulation, index| count_shards(simulation, index, ShardRole::Writer);
    let busy_index = writers.into_iter().max_by_key(|&index| count_writers(simulation, index)).unwrap_or(0);
    let initial_count = count_writers(simulation, busy_index);
    simulation.set_cpu_percent(busy_index, 100);
    // Delegation follows the mean utilization, which first has to rise.
    simulation.run_for(15 * SECOND)?;
    simulation.config.mean_call_interval = 2 * MILLISECOND;
    (0..4).try_for_each(|_| simulation.run_fault_phase())?;
    let count = count_writers(simulation, busy_index);
    ensure!(count + 3 <= initial_count, Robustness, "the busy node writes {count} of {initial_count} shards");

    writers
        .into_iter()
        .filter(|&index| index != busy_index)
        .for_each(|index| simulation.crash_node(index, true));
    simulation.run_fault_phase()?;
    simulation.wait_until(SECOND, 10 * SECOND, |simulation| {
        Ok((count_writers(simulation, busy_index) < SHARD_COUNT).then_some("some shards have no writer"))
    })?;
    simulation.finish_run()
}

/// The delegate need not hold the shard.
pub fn delegate_to_node_without_copy(
    simulation: &mut Simulation,
    Roles { writers, .. }: Roles,
) -> CheckResult {
    let directory = simulation.merge_directories()?;
    let shard = directory.find_shard(&simulation.pool.labs[0].id, &[]).expect("lab 0 has a shard").id;
    let message = PeerMessage::Shard(shard, ShardMessage::Delegate(simulation.nodes[writers[2]].id));
    for destination in [writers[0], writers[2]].map(Endpoint::Node) {
        let (source, payload) = (Endpoint::Node(writers[1]), Payload::Peer(message.clone()));
        simulation.send_packet(Packet { source, destination, payload });
    }
    simulation.wait_until(100 * MILLISECOND, 2 * SECOND, |simulation| {
        Ok((count_shards(simulation, writers[2], ShardRole::Writer) == 0)
            .then_some("the delegate is no writer"))
    })?;
    simulation.finish_run()
}

/// Every replica stays a candidate of its shard, so only balancing gives the lab's second node any shard.
pub fn move_replicas_to_new_node(
    simulation: &mut Simulation,
    Roles { writers, replicas }: Roles,
) -> CheckResult {
    split_at_every_key(simulation, &writers)?;
    simulation.grow_lab(simulation.nodes[replicas[0]].lab)?;
    (0..simulation.nodes.len()).for_each(|index| simulation.publish_membership(index));
    simulation.wait_until(SECOND, 90 * SECOND, |simulation| {
        let indexes = [replicas[0], simulation.nodes.len() - 1];
        let [old_count, new_count] = indexes.map(|index| count_shards(simulation, index, ShardRole::Replica));
        let group_sizes = list_group_sizes(simulation, indexes)?;
        let max_difference = compute_min_difference(&group_sizes).max(MAX_REPLICA_COUNT_DIFFERENCE);
        Ok((old_count.abs_diff(new_count) > max_difference).then(|| {
            format!("the nodes hold {old_count} and {new_count} shards, in groups of {group_sizes:?}")
        }))
    })?;
    simulation.finish_run()
}

/// Returns the shard count of each group, of any owner, that has a replica on one of the nodes `indexes`.
fn list_group_sizes(simulation: &mut Simulation, indexes: [usize; 2]) -> CheckResult<Vec<usize>> {
    let (directory, mut sizes) = (simulation.merge_directories()?, BTreeMap::<_, usize>::new());
    for shard in simulation.pool.labs.iter().flat_map(|lab| directory.list_shards(&lab.id, &KeyRange::full()))
    {
        if indexes.iter().any(|&index| shard.descriptor.has_replica_node(&simulation.nodes[index].id)) {
            *sizes.entry((shard.descriptor.owner, shard.descriptor.slot.id)).or_default() += 1;
        }
    }
    Ok(sizes.into_values().collect())
}

/// Returns the least difference between two nodes' shard counts that moves of whole groups can reach.
fn compute_min_difference(group_sizes: &[usize]) -> usize {
    let differences = group_sizes.iter().fold(BTreeSet::from([0usize]), |differences, &size| {
        differences
            .into_iter()
            .flat_map(|difference| [difference + size, difference.abs_diff(size)])
            .collect()
    });
    differences.first().copied().unwrap_or(0)
}

pub fn set_small_shard_size(config: &mut Config) {
    config.limits.split_byte_count = 1 << 20;
}

/// One replica is larger than all others together, so one of its lab's two nodes keeps only its group.
pub fn balance_replicas_by_bytes(simulation: &mut Simulation, Roles { writers, .. }: Roles) -> CheckResult {
    split_at_every_key(simulation, &writers)?;
    let operation = Operation::Put { value: vec![1; 200_000].into(), metadata: Vec::new() };
    let action = Action::Write(Write { operation, ..simulation.create_put(create_key(0)) });
    let saved = simulation.run_call(0, simulation.pool.labs[0].id, action)?.get_saved_write();
    let replica = saved.expect("the put is saved").shard.descriptor.replicas[0].node;
    let old_index = simulation.node_indexes[&replica];
    simulation.grow_lab(simulation.nodes[old_index].lab)?;
    (0..simulation.nodes.len()).for_each(|index| simulation.publish_membership(index));
    simulation.run_for(30 * SECOND)?;
    simulation.wait_until(SECOND, 200 * SECOND, |simulation| {
        let counts = [old_index, simulation.nodes.len() - 1]
            .map(|index| count_shards(simulation, index, ShardRole::Replica));
        let groups = super::groups::list_groups(simulation)?;
        let is_large = |shard: &&Arc<Shard>| shard.descriptor.range.contains(create_key(0).as_bytes());
        let (large, group) = groups
            .values()
            .find_map(|group| Some((group.iter().find(is_large)?, group)))
            .expect("the shards cover every key");
        let held_count = counts[usize::from(!large.descriptor.has_replica_node(&replica))];
        Ok((held_count != group.len())
            .then(|| format!("the nodes hold {counts:?} replicas, and the group has {} shards", group.len())))
    })?;
    simulation.finish_run()
}

/// A new writer must check each older request for a retry, and still commits those of one key together.
pub fn drain_backlog_of_hot_key(simulation: &mut Simulation, Roles { writers, .. }: Roles) -> CheckResult {
    simulation.config.network_latency = 30 * MILLISECOND;
    let backlog = Vec::from_iter((0..100).map(|_| simulation.create_put_action(create_key(0))));
    simulation.require_put()?;
    simulation.restart_immediately(writers[0])?;
    simulation.require_put()?;
    let (owner, started_at) = (simulation.pool.labs[0].id, simulation.scheduler.now);
    let calls = backlog.into_iter().map(|action| simulation.start_call(0, owner, action));
    for index in calls.collect::<CheckResult<Vec<_>>>()? {
        ensure!(
            simulation.wait_for_call(index)?.get_saved_write().is_some(),
            Robustness,
            "a put was refused"
        );
    }
    let duration = simulation.scheduler.now - started_at;
    ensure!(duration < 500 * MILLISECOND, Robustness, "the backlog took {duration} µs of simulated time");
    simulation.finish_run()
}

/// Commits are in transit when the members promise, so their heads differ. No timer may be needed to resolve that.
pub fn hand_over_under_load(simulation: &mut Simulation, Roles { writers, .. }: Roles) -> CheckResult {
    let group_id =
        simulation.require_put()?.get_saved_write().expect("it was saved").shard.descriptor.slot.id;
    for round in 1..=HANDOVER_COUNT {
        simulation.crash_node(writers[0], true);
        simulation.require_put()?;
        simulation.start_node(writers[0])?;
        // The failovers take the epochs in between.
        let [writer, previous] = [0, 1].map(|position| simulation.nodes[writers[position]].id);
        let assignment =
            WriterAssignment { group_id, epoch: 10 * round as u64, writer, previous, update_rate: 0 };
        for index in writers {
            let message =
                PeerMessage::WriterAssignments { assignments: vec![assignment], is_complete: false };
            simulation.send_peer_message(writers[if index == writers[1] { 2 } else { 1 }], index, message);
        }
        let (first_index, mut remaining_count) = (simulation.history.len(), MAX_HANDOVER_MILLISECONDS);
        while remaining_count > 0 {
            let index = simulation.history.len();
            ensure!(index < first_index + 10_000, Robustness, "the preferred writer did not take over");
            let action = simulation.create_put_action(create_key(index % simulation.config.key_count));
            simulation.start_call(0, simulation.pool.labs[0].id, action)?;
            simulation.run_for(MILLISECOND)?;
            remaining_count -= count_shards(simulation, writers[0], ShardRole::Writer);
        }
        for index in first_index..simulation.history.len() {
            // One call starts per millisecond.
            let latency = simulation.wait_for_call(index)?.end_index - index;
            ensure!(
                latency < MAX_HANDOVER_MILLISECONDS,
                Robustness,
                "a put took at least {latency} ms of simulated time"
            );
        }
        simulation.run_for(SECOND)?;
    }
    simulation.finish_run()
}

/// A write that is in flight when the `Prepare` arrives is still saved by the old writer.
pub fn finish_commit_before_promise(
    simulation: &mut Simulation,
    Roles { writers, .. }: Roles,
) -> CheckResult {
    simulation.config.network_latency = 40 * MILLISECOND;
    (0..10).try_for_each(|_| simulation.require_put().map(drop))?;
    simulation.config.network_latency = 5 * MILLISECOND;
    simulation.run_for(2 * SECOND)?;
    let get_status = |simulation: &Simulation| simulation.get_core(writers[0]).expect("it runs").get_status();
    let initial = get_status(simulation).counters;
    let (owner, action) = (simulation.pool.labs[0].id, simulation.create_put_action(create_key(0)));
    let call_index = simulation.start_call(0, owner, action)?;
    simulation.wait_until(MILLISECOND, SECOND, |simulation| {
        Ok((get_status(simulation).counters.signed_commits == initial.signed_commits).then_some("no commit"))
    })?;
    let shard = simulation.merge_directories()?.find_shard(&owner, &[]).expect("lab 0 has a shard").id;
    let prepare = ShardMessage::Prepare { term: Term { number: 9, nonce: 0 }, incarnation: 0 };
    let (now, candidate) = (simulation.scheduler.now, simulation.nodes[writers[1]].id);
    let core = &mut simulation.nodes[writers[0]].process.as_mut().expect("it runs").core;
    core.handle_message(now, candidate, PeerMessage::Shard(shard, prepare));
    simulation.wait_for_call(call_index)?;
    let counters = get_status(simulation).counters;
    ensure!(
        counters.refused_requests == initial.refused_requests
            && count_shards(simulation, writers[0], ShardRole::Writer) == 0,
        Robustness,
        "the writer refused the write in flight, or did not promise after it"
    );
    simulation.finish_run()
}

/// A lab that asks to move its replica back and forth cannot make the lineage grow.
pub fn request_moves_repeatedly(
    simulation: &mut Simulation,
    Roles { writers, replicas }: Roles,
) -> CheckResult {
    simulation.grow_lab(simulation.nodes[replicas[0]].lab)?;
    (0..simulation.nodes.len()).for_each(|index| simulation.publish_membership(index));
    let pair = [replicas[0], simulation.nodes.len() - 1];
    for _ in 0..300 {
        let directory = simulation.get_core(writers[0]).expect("the writer runs").directory();
        let shard = directory.find_shard(&simulation.pool.labs[0].id, &[]).expect("lab 0 has a shard").id;
        for [from, other] in [pair, [pair[1], pair[0]]] {
            let message = PeerMessage::Shard(shard, ShardMessage::RequestMove(simulation.nodes[other].id));
            let (source, destination) = (Endpoint::Node(from), Endpoint::Node(writers[0]));
            simulation.send_packet(Packet { source, destination, payload: Payload::Peer(message) });
        }
        simulation.run_for(200 * MILLISECOND)?;
    }
    let directory = simulation.merge_directories()?;
    let shard = directory.find_shard(&simulation.pool.labs[0].id, &[]).expect("lab 0 has a shard");
    let seal_count = directory.get_lineage(&shard.id).len();
    ensure!(seal_count == 1, Robustness, "one replica lab caused {seal_count} seals in 60 s");
    simulation.finish_run()
}

pub fn split_at_every_key(simulation: &mut Simulation, writers: &[usize]) -> CheckResult {
    simulation.config.key_count = SHARD_COUNT;
    let mut keys = Vec::from_iter((0..SHARD_COUNT).map(|index| create_key(index).as_bytes().to_vec()));
    keys.sort();
    simulation.wait_until(SECOND, 60 * SECOND, |simulation| {
        let shards: Vec<Arc<Shard>> =
            simulation.merge_directories()?.list_shards(&simulation.pool.labs[0].id, &KeyRange::full());
        for shard in &shards {
            let inner_keys = Vec::from_iter(keys.iter().filter(|key| shard.descriptor.range.contains(key)));
            for &index in writers.iter().filter(|_| inner_keys.len() > 1) {
                let key = Some(inner_keys[inner_keys.len() / 2].clone());
                simulation.submit_request(index, Request::Split { shard: shard.id, key });
            }
        }
        Ok((shards.len() < SHARD_COUNT).then_some("the shards have not split"))
    })?;
    simulation.run_for(10 * SECOND)
}

pub fn count_shards(simulation: &Simulation, index: usize, role: ShardRole) -> usize {
    let shards = simulation.get_core(index).into_iter().flat_map(|core| core.get_status().shards);
    shards.filter(|shard| shard.role == role).count()
}
