//! Scenarios for the indexes that the nodes of an owner keep.

use std::{
    cell::{Cell, RefCell},
    rc::Rc,
};

use jesper_protocol::{PeerMessage, ShardMessage};
use jesper_types::{status::ShardStatus, wire::Response};

use super::{
    Roles,
    balancing::split_at_every_key,
    campaigns::{purge_value, put_purged_value},
    rejoins::get_first_shard,
};
use crate::{
    checkers::{CheckResult, ensure},
    client::{Action, Write},
    config::Config,
    network::{Endpoint, Payload},
    scheduler::SECOND,
    simulation::Simulation,
    workload::create_key,
};

pub(super) const SCENARIOS: &[super::Scenario] = list_scenarios![
    limit_index_copies after use_large_owner,
    keep_index_while_replica_lags,
    replay_certificate_to_dropped_index,
    purge_value_of_dropped_index,
    retry_old_writes_of_hot_key,
];

const OWNER_NODE_COUNT: usize = 8;
const DROP_TIMEOUT: u64 = 40 * SECOND;

fn use_large_owner(config: &mut Config) {
    config.node_counts[0] = OWNER_NODE_COUNT;
}

/// Each record returns to two indexes after splits, a rolling restart, failovers and a restart of the whole lab.
pub fn limit_index_copies(simulation: &mut Simulation, Roles { writers, .. }: Roles) -> CheckResult {
    let nodes = Vec::from_iter((0..simulation.nodes.len()).filter(|&index| simulation.nodes[index].lab == 0));
    let put_all_keys = |simulation: &mut Simulation| {
        (0..simulation.config.key_count).try_for_each(|index| {
            let action = simulation.create_put_action(create_key(index));
            simulation.run_call(0, simulation.pool.labs[0].id, action).map(drop)
        })
    };
    split_at_every_key(simulation, &nodes)?;
    put_all_keys(simulation)?;
    // The first writer has held every shard.
    simulation.restart_immediately(writers[0])?;
    require_two_copies(simulation, &nodes)?;
    for &index in &nodes {
        simulation.crash_node(index, false);
        put_all_keys(simulation)?;
        simulation.start_node(index)?;
        simulation.run_for(2 * SECOND)?;
    }
    require_two_copies(simulation, &nodes)?;
    nodes.iter().for_each(|&index| simulation.crash_node(index, true));
    for &index in &nodes {
        simulation.start_node(index)?;
        simulation.run_for(2 * SECOND)?;
    }
    put_all_keys(simulation)?;
    require_two_copies(simulation, &nodes)?;
    simulation.finish_run()
}

/// A former writer keeps its index until the fifth replica also holds its writes.
pub fn keep_index_while_replica_lags(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    simulation.crash_node(roles.replicas[0], false);
    write_through_third_node(simulation, &roles, |simulation| simulation.require_put().map(drop))?;
    simulation.run_for(DROP_TIMEOUT)?;
    ensure!(
        !list_indexes(simulation, roles.writers[2]).is_empty(),
        Durability,
        "the index was dropped early"
    );
    simulation.start_node(roles.replicas[0])?;
    wait_for_drop(simulation, roles.writers[2])?;
    simulation.finish_run()
}

/// A replica sends a former writer the certificate with its receipt after it has dropped that log. That proves no rollback.
pub fn replay_certificate_to_dropped_index(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    let (former_writer, replica) = (roles.writers[2], roles.replicas[0]);
    let (writer_id, old_report) = (simulation.nodes[former_writer].id, Rc::new(RefCell::new(None)));
    let captured = old_report.clone();
    simulation.network.rewrite = Some(Box::new(move |packet| {
        if let (Endpoint::Node(_), Payload::Peer(PeerMessage::Shard(_, message))) =
            (packet.source, &packet.payload)
            && let ShardMessage::Report(report) | ShardMessage::Probe(report) = message
            && let Some(certified) = &report.certified
            && certified.head.signer.node == writer_id
            && certified.receipts.iter().any(|receipt| receipt.member_index == jesper_types::WRITER_INDEX)
        {
            captured.replace(Some(report.clone()));
        }
    }));
    write_through_third_node(simulation, &roles, |simulation| {
        simulation.wait_until(SECOND, DROP_TIMEOUT, |simulation| {
            simulation.require_put()?;
            Ok(old_report.borrow().is_none().then_some("no certificate has the writer's receipt"))
        })
    })?;
    wait_for_drop(simulation, former_writer)?;
    let get_member = |simulation: &Simulation| simulation.get_core(former_writer).map(|core| core.member());
    let member = get_member(simulation);
    let probe = ShardMessage::Probe(old_report.take().expect("the wait has ended"));
    let message = PeerMessage::Shard(get_first_shard(simulation), probe);
    for _ in 0..2 {
        simulation.send_peer_message(replica, former_writer, message.clone());
        simulation.run_for(2 * SECOND)?;
        ensure!(get_member(simulation) == member, Isolation, "the former writer took a new incarnation");
        let has_copy = list_indexes(simulation, former_writer).iter().any(|index| index.live_count > 0);
        ensure!(!has_copy, Isolation, "a probe made the former writer copy the index");
        simulation.restart_immediately(former_writer)?;
    }
    wait_for_drop(simulation, former_writer)?;
    simulation.finish_run()
}

/// No purge reaches a former writer after it has dropped its index, and none makes it copy that again.
pub fn purge_value_of_dropped_index(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    write_through_third_node(simulation, &roles, put_purged_value)?;
    wait_for_drop(simulation, roles.writers[2])?;
    let former_writer = Endpoint::Node(roles.writers[2]);
    let fetch_count = Rc::new(RefCell::new(0));
    let captured = fetch_count.clone();
    simulation.network.rewrite = Some(Box::new(move |packet| {
        let is_fetch = matches!(packet.payload, Payload::Peer(PeerMessage::Shard(_, ShardMessage::Fetch(_))));
        *captured.borrow_mut() += usize::from(is_fetch && packet.source == former_writer);
    }));
    purge_value(simulation)?;
    simulation.run_for(DROP_TIMEOUT)?;
    ensure!(fetch_count.take() == 0, Isolation, "the former writer fetched the index again");
    Ok(())
}

/// Runs `write` while the first two nodes of the owner are down, and then waits for a write through the first.
fn write_through_third_node(
    simulation: &mut Simulation,
    Roles { writers, .. }: &Roles,
    write: impl FnOnce(&mut Simulation) -> CheckResult,
) -> CheckResult {
    writers[..2].iter().for_each(|&index| simulation.crash_node(index, false));
    simulation.require_put()?;
    write(simulation)?;
    writers[..2].iter().try_for_each(|&index| simulation.start_node(index))?;
    simulation.wait_until(SECOND, 120 * SECOND, |simulation| {
        simulation.require_put()?;
        Ok((!super::stalled_nodes::is_writer(simulation, writers[0]))
            .then_some("the first node is no writer"))
    })
}

fn require_two_copies(simulation: &mut Simulation, nodes: &[usize]) -> CheckResult {
    let record_count = simulation.config.key_count as u64;
    let count_copies = |simulation: &Simulation| -> u64 {
        nodes.iter().flat_map(|&index| list_indexes(simulation, index)).map(|index| index.live_count).sum()
    };
    simulation.run_for(DROP_TIMEOUT)?;
    let (copy_count, open_count) = (
        count_copies(simulation),
        nodes.iter().map(|&index| list_indexes(simulation, index).len() as u64).sum::<u64>(),
    );
    ensure!(
        (record_count..=2 * record_count).contains(&copy_count) && open_count <= 2 * record_count,
        Convergence,
        "the owner holds {copy_count} copies of {record_count} records, in {open_count} open shards"
    );
    Ok(())
}

fn wait_for_drop(simulation: &mut Simulation, index: usize) -> CheckResult {
    simulation.wait_until(SECOND, DROP_TIMEOUT, |simulation| {
        Ok((!list_indexes(simulation, index).is_empty()).then_some("the former writer keeps its index"))
    })
}

fn list_indexes(simulation: &Simulation, index: usize) -> Vec<ShardStatus> {
    let shards = simulation.get_core(index).into_iter().flat_map(|core| core.get_status().shards);
    shards.filter(|shard| shard.owner == simulation.pool.labs[0].id).collect()
}

/// A new writer's index lacks the older links of a hot key. An old request still applies exactly once, whether or not an
/// earlier attempt was saved.
fn retry_old_writes_of_hot_key(simulation: &mut Simulation, Roles { writers, .. }: Roles) -> CheckResult {
    const LATER_PUT_COUNT: u64 = 40;
    let owner = simulation.pool.labs[0].id;
    let [applied, unsent] = [(); 2].map(|()| simulation.create_put(create_key(0)));
    let call = simulation.run_call(0, owner, Action::Write(applied.clone()))?;
    let first_version = call.get_saved_write().expect("the pool has no fault").header.version;
    for _ in 0..LATER_PUT_COUNT {
        simulation.run_for(SECOND / 2)?;
        simulation.require_put()?;
    }
    simulation.crash_node(writers[0], true);
    simulation.require_put()?;
    let conflict_count = Rc::new(Cell::new(0));
    let counter = conflict_count.clone();
    simulation.network.filter = Some(Box::new(move |packet| {
        let is_conflict = matches!(packet.payload, Payload::Response(_, Ok(Response::Conflict { .. })));
        counter.update(|count| count + u32::from(is_conflict));
        false
    }));
    for (write, expected) in [(applied, first_version), (unsent, first_version + LATER_PUT_COUNT + 2)] {
        let call = simulation.run_call(0, owner, Action::Write(Write { is_retry: true, ..write }))?;
        let version = call.get_saved_write().map(|saved| saved.header.version);
        ensure!(version == Some(expected), Authenticity, "a retry has version {version:?}, not {expected}");
    }
    ensure!(
        conflict_count.get() == 2,
        Robustness,
        "the index lacked the links for {conflict_count:?} retries"
    );
    simulation.finish_run()
}
