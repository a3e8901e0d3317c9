//! Scenarios in which a node answers pings, but makes no progress as a writer, a candidate or a learner.

use std::{cell::RefCell, rc::Rc, time::Duration};

use jesper_client::select_request_lane;
use jesper_net::Lane;
use jesper_types::{Operation, Timestamp, status::ShardRole, wire::Request};

use super::{Roles, campaigns::get_certified_term};
use crate::{
    checkers::{CheckResult, ensure},
    client::{Action, Write},
    config::Config,
    network::{Endpoint, Payload},
    scheduler::{MILLISECOND, SECOND},
    simulation::{Event, Simulation},
    workload::create_key,
};

pub(super) const SCENARIOS: &[super::Scenario] = list_scenarios![
    fail_reads_of_writer,
    disconnect_writer_from_other_labs,
    disconnect_candidate_from_two_replicas,
    disconnect_owner_from_other_labs,
    restart_preferred_node_with_full_disk,
    fill_disk_of_writer,
    fill_all_disks_of_owner,
    hang_disk_of_next_writer,
    hang_disk_of_writer,
    restart_preferred_node_with_hung_disk,
    hang_disk_of_learner after add_spare_labs,
    hang_disk_of_replica after add_spare_labs,
    force_seal_with_wrong_clock,
    separate_two_writers,
    disconnect_client_from_writer,
    disconnect_client_from_delegate after add_owner_nodes,
    disconnect_slow_client_from_writer,
];

pub(super) const OPEN_BUG_SCENARIOS: &[super::Scenario] = list_scenarios![
    replace_lying_learner after add_spare_labs,
];

pub fn add_spare_labs(config: &mut Config) {
    config.node_counts.push(1);
    config.limits.repair_grace_ms = 1000;
}

pub fn add_owner_nodes(config: &mut Config) {
    config.node_counts[0] += config.seed as usize / 3 % 3;
}

/// The first one or two nodes in failover order reach only their own lab. The writer gets its shard back afterwards.
pub fn disconnect_writer_from_other_labs(
    simulation: &mut Simulation,
    Roles { writers, .. }: Roles,
) -> CheckResult {
    let others = list_nodes_of_other_labs(simulation);
    partition_nodes(simulation, &writers[..1 + simulation.config.seed as usize % 2], &others);
    require_stable_writer(simulation)?;
    simulation.block_links(&[Endpoint::Client(0)], &[Endpoint::Node(writers[0])]);
    simulation.require_put()?;
    simulation.heal_network();
    simulation.wait_until(SECOND, 150 * SECOND, |simulation| {
        Ok((!is_writer(simulation, writers[0])).then_some("the preferred node is not the writer"))
    })?;
    simulation.finish_run()
}

/// Without the crashed writer, the three replicas that the second node reaches are no quorum.
pub fn disconnect_candidate_from_two_replicas(
    simulation: &mut Simulation,
    Roles { writers, replicas }: Roles,
) -> CheckResult {
    partition_nodes(simulation, &writers[1..2], &replicas[..2]);
    simulation.crash_node(writers[0], false);
    require_stable_writer(simulation)?;
    simulation.finish_run()
}

/// No other node is better connected, so none takes over or copies the index.
pub fn disconnect_owner_from_other_labs(
    simulation: &mut Simulation,
    Roles { writers, .. }: Roles,
) -> CheckResult {
    let others = list_nodes_of_other_labs(simulation);
    partition_nodes(simulation, &writers, &others);
    let count = simulation
        .count_shard_messages(|_, message| matches!(message, jesper_protocol::ShardMessage::Delegate(_)));
    (0..10).try_for_each(|_| simulation.try_put().map(drop))?;
    ensure!(
        count.get() == 0 && is_writer(simulation, writers[0]),
        Robustness,
        "a node without a quorum took over"
    );
    simulation.finish_run()
}

/// The preferred node returns without space for the commits that it has missed.
pub fn restart_preferred_node_with_full_disk(
    simulation: &mut Simulation,
    Roles { writers, .. }: Roles,
) -> CheckResult {
    simulation.crash_node(writers[0], false);
    simulation.require_put()?;
    simulation.run_for(12 * SECOND)?;
    simulation.start_node(writers[0])?;
    let disk = &simulation.nodes[writers[0]].disk;
    disk.set_capacity(disk.get_used_bytes());
    simulation.run_for(5 * SECOND)?;
    require_stable_writer(simulation)?;
    simulation.restart_immediately(writers[1])?;
    require_stable_writer(simulation)?;
    simulation.finish_run()
}

/// The first one or two nodes in failover order fill while the writer holds the whole index.
pub fn fill_disk_of_writer(simulation: &mut Simulation, Roles { writers, .. }: Roles) -> CheckResult {
    for &index in &writers[..1 + simulation.config.seed as usize % 2] {
        let disk = &simulation.nodes[index].disk;
        disk.set_capacity(disk.get_used_bytes());
    }
    simulation.run_for(5 * SECOND)?;
    require_stable_writer(simulation)?;
    simulation.finish_run()
}

/// No node of the owner has more space than the writer, so that keeps its term.
pub fn fill_all_disks_of_owner(simulation: &mut Simulation, Roles { writers, .. }: Roles) -> CheckResult {
    for index in writers {
        let disk = &simulation.nodes[index].disk;
        disk.set_capacity(disk.get_used_bytes() + (1 << 20));
    }
    let term = get_certified_term(simulation);
    require_stable_writer(simulation)?;
    ensure!(get_certified_term(simulation) == term, Robustness, "a nearly full node deposed the writer");
    simulation.finish_run()
}

pub fn hang_disk_of_next_writer(simulation: &mut Simulation, Roles { writers, .. }: Roles) -> CheckResult {
    hang_disk(simulation, writers[1]);
    simulation.crash_node(writers[0], false);
    require_stable_writer(simulation)?;
    finish_after_power_loss(simulation, writers[1])
}

/// Four replicas can certify without the writer's disk, but only until its unwritten commits reach their limit.
pub fn hang_disk_of_writer(simulation: &mut Simulation, Roles { writers, .. }: Roles) -> CheckResult {
    hang_disk(simulation, writers[0]);
    simulation.require_put()?;
    simulation.run_for(10 * SECOND)?;
    ensure!(
        !is_writer(simulation, writers[0]),
        Convergence,
        "the node with the hung disk is still the writer"
    );
    require_stable_writer(simulation)?;
    finish_after_power_loss(simulation, writers[0])
}

/// The preferred node returns with a hung disk, and must not depose the working writer.
pub fn restart_preferred_node_with_hung_disk(
    simulation: &mut Simulation,
    Roles { writers, .. }: Roles,
) -> CheckResult {
    simulation.crash_node(writers[0], false);
    require_stable_writer(simulation)?;
    let term = get_certified_term(simulation);
    hang_disk(simulation, writers[0]);
    simulation.start_node(writers[0])?;
    require_stable_writer(simulation)?;
    ensure!(get_certified_term(simulation) == term, Robustness, "the working writer was deposed");
    finish_after_power_loss(simulation, writers[0])
}

/// A replica fails, and the disk of the node that placement selects for it hangs.
pub fn hang_disk_of_learner(simulation: &mut Simulation, Roles { replicas, .. }: Roles) -> CheckResult {
    let learner = find_replacement(simulation, replicas[0])?;
    hang_disk(simulation, learner);
    simulation.crash_node(replicas[0], false);
    require_replacement(simulation, &[replicas[0], learner])?;
    finish_after_power_loss(simulation, learner)
}

/// A replica fails, and the node that placement selects for it answers everything but discards each transfer.
pub fn replace_lying_learner(simulation: &mut Simulation, Roles { replicas, .. }: Roles) -> CheckResult {
    let learner = find_replacement(simulation, replicas[0])?;
    simulation.start_lying(learner);
    simulation.crash_node(replicas[0], false);
    simulation.run_for(120 * SECOND)?;
    require_replacement(simulation, &[replicas[0], learner])?;
    simulation.finish_run()
}

/// A replica with a hung disk is replaced, and gets the shard back once its disk works.
pub fn hang_disk_of_replica(simulation: &mut Simulation, Roles { replicas, .. }: Roles) -> CheckResult {
    simulation.nodes[replicas[0]].disk_stalled_until = simulation.scheduler.now + 90 * SECOND;
    simulation.require_put()?;
    require_replacement(simulation, &replicas[..1])?;
    simulation.wait_until(SECOND, 120 * SECOND, |simulation| {
        Ok((!has_any_replica(simulation, &replicas[..1])?).then_some("the shard has not returned"))
    })?;
    simulation.finish_run()
}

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

/// The client cannot reach the first one or two nodes in failover order, which every node reaches.
pub fn disconnect_client_from_writer(
    simulation: &mut Simulation,
    Roles { writers, replicas }: Roles,
) -> CheckResult {
    let seed = simulation.config.seed as usize;
    if seed.is_multiple_of(3) {
        simulation.crash_node(replicas[0], false);
    }
    for &index in &writers[..1 + seed % 2] {
        simulation.block_links(&[Endpoint::Client(0)], &[Endpoint::Node(index)]);
    }
    require_stable_writer(simulation)?;
    simulation.finish_run()
}

/// The first node reaches no replica, is full or has a hung disk, and the client cannot reach its delegate.
pub fn disconnect_client_from_delegate(
    simulation: &mut Simulation,
    Roles { writers, .. }: Roles,
) -> CheckResult {
    match simulation.config.seed % 3 {
        0 => {
            let others = list_nodes_of_other_labs(simulation);
            partition_nodes(simulation, &writers[..1], &others);
        }
        1 => {
            let disk = &simulation.nodes[writers[0]].disk;
            disk.set_capacity(disk.get_used_bytes());
        }
        _ => hang_disk(simulation, writers[0]),
    }
    simulation.require_put()?;
    simulation.run_for(10 * SECOND)?;
    simulation.require_put()?;
    let delegate = writers[1..].iter().copied().find(|&index| is_writer(simulation, index));
    ensure!(delegate.is_some(), Convergence, "no other node has replaced the stalled writer");
    simulation.block_links(&[Endpoint::Client(0)], &Vec::from_iter(delegate.map(Endpoint::Node)));
    require_stable_writer(simulation)?;
    finish_after_power_loss(simulation, writers[0])
}

/// The client cannot reach the writer, and each upload of its value takes longer than a node keeps a report.
pub fn disconnect_slow_client_from_writer(
    simulation: &mut Simulation,
    Roles { writers, .. }: Roles,
) -> CheckResult {
    let upload_duration = 6500 * MILLISECOND + simulation.config.seed % 10 * 100 * MILLISECOND;
    let (uploads, writer) = (Rc::new(RefCell::new(Vec::new())), Endpoint::Node(writers[0]));
    let captured = uploads.clone();
    simulation.block_links(&[Endpoint::Client(0)], &[writer]);
    simulation.network.diversion = Some(Box::new(move |packet| {
        // A preflight has no value, and takes the control connection like a probe.
        let is_upload = packet.destination != writer
            && matches!(&packet.payload, Payload::Request(_, request @ Request::Write(_))
                if select_request_lane(request) == Lane::Bulk);
        captured.borrow_mut().extend(is_upload.then(|| packet.clone()));
        is_upload
    }));
    let first_term = get_certified_term(simulation);
    let client = &mut simulation.clients[0].handle;
    *client = client.clone().with_timeout(Duration::from_secs(60));
    let operation = Operation::Put { value: vec![0; 1 << 20].into(), metadata: Vec::new() };
    let action = Action::Write(Write { operation, ..simulation.create_put(create_key(0)) });
    let call_index = simulation.start_call(0, simulation.pool.labs[0].id, action)?;
    simulation.wait_until(10 * MILLISECOND, 61 * SECOND, |simulation| {
        for packet in uploads.take() {
            let arrival_time = simulation.scheduler.now + upload_duration;
            simulation.scheduler.schedule_at(arrival_time, Event::Deliver(Box::new(packet)));
        }
        Ok(simulation.history[call_index].outcome.is_none().then_some("the put outlived its timeout"))
    })?;
    let error = simulation.history[call_index].get_error().map(ToString::to_string);
    ensure!(error.is_none(), Robustness, "the slow put failed: {error:?}");
    simulation.network.diversion = None;
    let term_count = get_certified_term(simulation).number - first_term.number;
    ensure!(term_count <= 2, Robustness, "the slow put started {term_count} terms");
    require_stable_writer(simulation)?;
    simulation.finish_run()
}

/// Requires a saved put, and then for half a minute that every put is saved in that term.
fn require_stable_writer(simulation: &mut Simulation) -> CheckResult {
    require_put_within(simulation, 20 * SECOND)?;
    simulation.run_for(10 * SECOND)?;
    simulation.require_put()?;
    let term = get_certified_term(simulation);
    for _ in 0..30 {
        let error = simulation.try_put()?.get_error().map(ToString::to_string);
        ensure!(error.is_none(), Robustness, "a put failed after the takeover: {error:?}");
        simulation.run_for(SECOND)?;
    }
    ensure!(get_certified_term(simulation) == term, Robustness, "the writer changed again");
    Ok(())
}

fn require_put_within(simulation: &mut Simulation, timeout: u64) -> CheckResult {
    let started_at = simulation.scheduler.now;
    simulation.require_put()?;
    let duration = simulation.scheduler.now - started_at;
    ensure!(duration <= timeout, Robustness, "the first put was saved after {duration} µs");
    Ok(())
}

/// Requires that the shard leaves the nodes with `indexes`, and is not being copied to any node 20 s later.
fn require_replacement(simulation: &mut Simulation, indexes: &[usize]) -> CheckResult {
    simulation.wait_until(SECOND, 40 * SECOND, |simulation| {
        Ok(has_any_replica(simulation, indexes)?.then_some("a failed node is still a replica"))
    })?;
    simulation.run_for(20 * SECOND)?;
    let mut shards = simulation.list_cores().flat_map(|(_, core)| core.get_status().shards);
    let has_learner =
        shards.any(|shard| shard.owner == simulation.pool.labs[0].id && !shard.learners.is_empty());
    ensure!(!has_learner, Convergence, "the shard is being copied to a failed node again");
    Ok(())
}

/// Returns the node that placement selects in place of the replica on node `index`.
fn find_replacement(simulation: &mut Simulation, index: usize) -> CheckResult<usize> {
    let shard = simulation.require_put()?.get_saved_write().expect("the put succeeded").shard.clone();
    let (descriptor, failed) = (&shard.descriptor, simulation.nodes[index].id);
    let placed =
        simulation.membership.place_replicas(&descriptor.owner, descriptor.slot, &|node| *node == failed);
    let learner = placed.iter().find(|node| !descriptor.has_replica_node(node)).expect("a lab is spare");
    Ok(simulation.node_indexes[learner])
}

fn has_any_replica(simulation: &Simulation, indexes: &[usize]) -> CheckResult<bool> {
    let shard = simulation
        .merge_directories()?
        .find_shard(&simulation.pool.labs[0].id, &[])
        .expect("lab 0 has a shard");
    Ok(indexes.iter().any(|&index| shard.descriptor.has_replica_node(&simulation.nodes[index].id)))
}

pub(super) fn is_writer(simulation: &Simulation, index: usize) -> bool {
    let mut shards = simulation.get_core(index).into_iter().flat_map(|core| core.get_status().shards);
    shards.any(|shard| shard.role == ShardRole::Writer)
}

fn hang_disk(simulation: &mut Simulation, index: usize) {
    simulation.nodes[index].disk_stalled_until = Timestamp::MAX;
}

/// Only a power loss ends the writes that the hung disk of node `index` has accepted.
fn finish_after_power_loss(simulation: &mut Simulation, index: usize) -> CheckResult {
    simulation.crash_node(index, true);
    simulation.finish_run()
}

fn list_nodes_of_other_labs(simulation: &Simulation) -> Vec<usize> {
    (0..simulation.nodes.len()).filter(|&index| simulation.nodes[index].lab != 0).collect()
}

fn partition_nodes(simulation: &mut Simulation, first: &[usize], second: &[usize]) {
    let [first, second] =
        [first, second].map(|indexes| Vec::from_iter(indexes.iter().copied().map(Endpoint::Node)));
    simulation.block_links(&first, &second);
    simulation.block_links(&second, &first);
}

/// An overwrite needs the key's previous record, which the writer cannot read. Another node must take over.
pub fn fail_reads_of_writer(simulation: &mut Simulation, Roles { writers, .. }: Roles) -> CheckResult {
    simulation.run_for(15 * SECOND)?;
    simulation.nodes[writers[0]].disk.evict_page_cache();
    simulation.nodes[writers[0]].disk.set_read_failure(true);
    simulation.require_put()?;
    // The shard returns to the first writer meanwhile.
    simulation.run_for(200 * SECOND)?;
    simulation.require_put()?;
    simulation.nodes[writers[0]].disk.set_read_failure(false);
    simulation.finish_run()
}
