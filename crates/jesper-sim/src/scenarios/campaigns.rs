//! Scenarios in which slow disks, false reports or outdated nodes could leave a shard without a usable writer.

use std::{cell::Cell, rc::Rc, sync::Arc};

use jesper_protocol::{PeerMessage, ShardMessage, message::Report};
use jesper_types::*;

use super::{Roles, obstruction::has_writer};
use crate::{
    checkers::{CheckResult, ensure},
    client::{Action, Write},
    faults::Fault,
    liar::is_fetch_reply,
    network::{Endpoint, Payload},
    scheduler::{MILLISECOND, SECOND},
    simulation::Simulation,
    workload::create_key,
};

pub(super) const SCENARIOS: &[super::Scenario] = list_scenarios![
    restart_pool_on_slow_disks,
    purge_while_former_writer_is_cut_off,
    purge_value_of_ancestor_writer,
    purge_value_that_standby_replayed,
    claim_promise_on_slow_disks,
    withhold_promise_beside_higher_one,
    report_higher_promise_late,
    exhaust_terms_with_replaced_replica,
    delegate_to_node_without_source,
    write_through_unknown_node,
    write_through_last_of_many_nodes,
    reconnect_candidate_with_outdated_reports,
    reconnect_candidate_with_lost_prepares,
];

const PURGED_VALUE: [u8; 16] = [0xa7; 16];

/// Every fsync takes 3 to 12 s, so a campaign must wait that long for its promises.
pub fn restart_pool_on_slow_disks(simulation: &mut Simulation, _: Roles) -> CheckResult {
    let term = get_certified_term(simulation);
    simulation.config.fsync_latency = 6 * SECOND;
    simulation.inject_fault(Fault::PoolPowerLoss, 0, SECOND)?;
    wait_for_later_term(simulation, term, 60 * SECOND, &[])
}

/// Every campaign and commit looks stalled, while one replica claims a higher promise and signs nothing.
pub fn claim_promise_on_slow_disks(
    simulation: &mut Simulation,
    Roles { writers, replicas }: Roles,
) -> CheckResult {
    let term = get_certified_term(simulation);
    simulation.config.fsync_latency = SECOND;
    simulation.network.diversion =
        Some(Box::new(move |packet| packet.destination == Endpoint::Node(replicas[0])));
    simulation.restart_immediately(writers[0])?;
    wait_for_later_term(simulation, term, 15 * SECOND, &replicas[..1])
}

/// One honest replica has promised a term above the next campaign's, and a liar answers everything but a `Prepare`.
pub fn withhold_promise_beside_higher_one(
    simulation: &mut Simulation,
    Roles { writers, replicas }: Roles,
) -> CheckResult {
    let (shard, term) = (simulation.list_targets()[0].shard, get_certified_term(simulation));
    let prepare =
        ShardMessage::Prepare { term: Term { number: term.number + 1500, nonce: 0 }, incarnation: 0 };
    simulation.send_peer_message(writers[0], replicas[0], PeerMessage::Shard(shard, prepare));
    simulation.crash_node(writers[0], false);
    simulation.network.diversion = Some(Box::new(move |packet| {
        packet.destination == Endpoint::Node(replicas[1])
            && matches!(packet.payload, Payload::Peer(PeerMessage::Shard(_, ShardMessage::Prepare { .. })))
    }));
    wait_for_later_term(simulation, term, 3 * SECOND, &[])
}

/// The same, but the higher promise is reported only after the first quorum check, so the failover needs three campaigns.
pub fn report_higher_promise_late(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    let (shard, has_prepared) = (simulation.list_targets()[0].shard, Cell::new(false));
    let [candidate, replica] = [roles.writers[1], roles.replicas[0]].map(Endpoint::Node);
    simulation.network.rewrite = Some(Box::new(move |packet| match &packet.payload {
        Payload::Peer(PeerMessage::Shard(id, message)) if *id == shard && !has_prepared.get() => {
            has_prepared.set(packet.source == candidate && matches!(message, ShardMessage::Prepare { .. }));
            if packet.source == replica {
                packet.payload = Payload::Peer(PeerMessage::Ping);
            }
        }
        _ => {}
    }));
    withhold_promise_beside_higher_one(simulation, roles)
}

/// Two replicas have answered the candidate's quorum check before it is cut off.
pub fn reconnect_candidate_with_outdated_reports(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    let unreachable = roles.replicas[2..].iter().copied().map(Endpoint::Node).collect::<Vec<_>>();
    simulation.block_links(&unreachable, &[Endpoint::Node(roles.writers[1])]);
    reconnect_candidate(simulation, roles, |message| matches!(message, ShardMessage::Probe(_)))
}

/// The candidate passes its quorum check, and is cut off before any `Prepare` arrives.
pub fn reconnect_candidate_with_lost_prepares(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    reconnect_candidate(simulation, roles, |message| matches!(message, ShardMessage::Prepare { .. }))
}

/// Cuts a candidate off after it has sent `is_last_message`, while the writer continues. It returns when the first two
/// replicas are down, and must not depose that writer, because it could start no term.
fn reconnect_candidate(
    simulation: &mut Simulation,
    Roles { writers, replicas }: Roles,
    is_last_message: fn(&ShardMessage) -> bool,
) -> CheckResult {
    let (shard, candidate) = (simulation.list_targets()[0].shard, Endpoint::Node(writers[1]));
    let has_sent = Rc::new(Cell::new(false));
    let captured = has_sent.clone();
    simulation.network.diversion = Some(Box::new(move |packet| match &packet.payload {
        Payload::Peer(PeerMessage::Shard(id, message)) if *id == shard && packet.source == candidate => {
            captured.set(captured.get() || is_last_message(message));
            matches!(message, ShardMessage::Prepare { .. })
        }
        _ => false,
    }));
    simulation.block_links(&simulation.list_endpoints(), &[Endpoint::Node(writers[0])]);
    let write = Action::Write(simulation.create_put(create_key(0)));
    simulation.start_call(0, simulation.pool.labs[0].id, write)?;
    simulation.wait_until(MILLISECOND, 5 * SECOND, |_| {
        Ok((!has_sent.get()).then_some("no campaign has started"))
    })?;
    simulation.run_for(1500 * MILLISECOND)?;
    let node_count = simulation.nodes.len();
    let list_nodes_except =
        |excluded: &[usize]| Vec::from_iter((0..node_count).filter(|index| !excluded.contains(index)));
    simulation.connect_only(&list_nodes_except(&writers[1..]));
    simulation.run_for(2500 * MILLISECOND)?;
    simulation.connect_only(&list_nodes_except(&replicas[..2]));
    simulation.block_links(&[Endpoint::Node(writers[0])], &[candidate]);
    simulation.run_for(2 * SECOND)?;
    simulation.require_put()?;
    simulation.finish_run()
}

/// A lab moves its replica to another node, and both nodes then report the highest term number.
pub fn exhaust_terms_with_replaced_replica(
    simulation: &mut Simulation,
    Roles { writers, replicas }: Roles,
) -> CheckResult {
    simulation.replace_node(replicas[0], NodeState::Draining)?;
    simulation.run_for(10 * SECOND)?;
    simulation.require_put()?;
    let term = get_certified_term(simulation);
    simulation.config.network_latency = 20 * MILLISECOND;
    simulation.restart_immediately(writers[0])?;
    wait_for_later_term(simulation, term, 3 * SECOND, &[replicas[0], simulation.nodes.len() - 1])?;
    let number = get_certified_term(simulation).number;
    ensure!(number < 10_000, Convergence, "one lab raised the term number to {number}");
    Ok(())
}

/// A delegate whose source sends nothing must not depose the writer, because writes would wait for the whole index.
pub fn delegate_to_node_without_source(
    simulation: &mut Simulation,
    Roles { writers, .. }: Roles,
) -> CheckResult {
    let shard = simulation.list_targets()[0].shard;
    simulation.drop_messages_to(&writers[1..2], is_fetch_reply);
    let message = PeerMessage::Shard(shard, ShardMessage::Delegate(simulation.nodes[writers[1]].id));
    simulation.send_peer_message(writers[0], writers[1], message.clone());
    simulation.send_peer_message(writers[1], writers[0], message);
    simulation.run_for(4 * SECOND)?;
    ensure!(has_writer(simulation), Convergence, "a node without the index has deposed the writer");
    simulation.finish_run()
}

/// The only nodes of the owner that a new client knows reach it, but no replica. A node that joined later is the writer.
pub fn write_through_unknown_node(simulation: &mut Simulation, Roles { writers, .. }: Roles) -> CheckResult {
    simulation.grow_lab(0)?;
    simulation.run_for(5 * SECOND)?;
    require_put_after_isolating(simulation, &writers)
}

/// Seven nodes of the owner reach clients but no replica. Their refusals take longer than one write's timeout.
pub fn write_through_last_of_many_nodes(simulation: &mut Simulation, _: Roles) -> CheckResult {
    (0..5).try_for_each(|_| simulation.grow_lab(0))?;
    simulation.run_for(10 * SECOND)?;
    let shard = simulation.require_put()?.get_saved_write().expect("the put succeeded").shard.clone();
    let writers = simulation.membership.list_writers(&shard.descriptor);
    let isolated = Vec::from_iter(writers[..7].iter().map(|node| simulation.node_indexes[node]));
    require_put_after_isolating(simulation, &isolated)
}

/// Restarts the nodes with `indexes`, and lets them reach only clients.
fn require_put_after_isolating(simulation: &mut Simulation, indexes: &[usize]) -> CheckResult {
    let nodes = Vec::from_iter((0..simulation.nodes.len()).map(Endpoint::Node));
    for &index in indexes {
        simulation.block_links(&[Endpoint::Node(index)], &nodes);
        simulation.block_links(&nodes, &[Endpoint::Node(index)]);
        simulation.restart_immediately(index)?;
    }
    simulation.require_put()?;
    simulation.finish_run()
}

/// Requires a certified term above `term` while `liars` keep reporting the highest term number to lab 0.
fn wait_for_later_term(
    simulation: &mut Simulation,
    term: Term,
    timeout: u64,
    liars: &[usize],
) -> CheckResult {
    let report = Arc::new(Report { promised_term: Term { number: u64::MAX, nonce: 0 }, ..Report::default() });
    simulation.wait_until(10 * MILLISECOND, timeout, |simulation| {
        for &liar in liars {
            let shard = simulation.list_targets()[0].shard;
            let message = PeerMessage::Shard(shard, ShardMessage::Report(report.clone()));
            (0..simulation.config.node_counts[0])
                .for_each(|writer| simulation.send_peer_message(liar, writer, message.clone()));
        }
        Ok((get_certified_term(simulation) <= term).then_some("no later term is certified"))
    })?;
    simulation.config.fsync_latency = MILLISECOND;
    simulation.finish_run()
}

/// A former writer holds the values that it wrote, so it must apply a purge once it is reachable again.
pub fn purge_while_former_writer_is_cut_off(
    simulation: &mut Simulation,
    Roles { writers, .. }: Roles,
) -> CheckResult {
    simulation.crash_node(writers[0], false);
    simulation.require_put()?;
    let is_writer = |index: &usize| super::stalled_nodes::is_writer(simulation, *index);
    let former_writer = writers.iter().copied().find(is_writer).expect("a put was saved");
    simulation.start_node(writers[0])?;
    simulation.run_for(60 * SECOND)?;
    let endpoint = Endpoint::Node(former_writer);
    simulation.network.filter = Some(Box::new(move |packet| packet.destination == endpoint));
    let purge = Write { operation: Operation::Purge, ..simulation.create_put(create_key(0)) };
    simulation.run_call(0, simulation.pool.labs[0].id, Action::Write(purge))?;
    simulation.run_for(20 * SECOND)?;
    simulation.heal_network();
    simulation.wait_until(SECOND, 60 * SECOND, |simulation| {
        let [expected, actual] = [writers[0], former_writer].map(|index| {
            let shards = simulation.get_core(index).into_iter().flat_map(|core| core.get_status().shards);
            let owned = shards.filter(|shard| shard.owner == simulation.pool.labs[0].id);
            owned.filter_map(|shard| shard.certified_counter).max()
        });
        Ok((actual != expected).then_some("the former writer has not applied the purge"))
    })?;
    simulation.finish_run()
}

/// A deposed writer does not follow the successors of its shard, but must not keep a value that one of them purges.
pub fn purge_value_of_ancestor_writer(
    simulation: &mut Simulation,
    Roles { writers, .. }: Roles,
) -> CheckResult {
    simulation.crash_node(writers[0], false);
    simulation.require_put()?;
    put_purged_value(simulation)?;
    simulation.start_node(writers[0])?;
    simulation.run_for(60 * SECOND)?;
    super::seals::split_first_shard(simulation, writers[0])?;
    purge_value(simulation)
}

/// A standby replays a replica's tail with its values, and no writer asks it to apply their purge.
pub fn purge_value_that_standby_replayed(
    simulation: &mut Simulation,
    Roles { writers, .. }: Roles,
) -> CheckResult {
    let request = PeerMessage::Shard(simulation.list_targets()[0].shard, ShardMessage::Learn);
    // The writer would send an index without values.
    let [writer, standby] = [writers[0], writers[1]].map(Endpoint::Node);
    simulation.block_links(&[standby], &[writer]);
    put_purged_value(simulation)?;
    simulation.send_peer_message(writers[0], writers[1], request);
    simulation.run_for(4 * SECOND)?;
    simulation.heal_network();
    // After a further commit, no report has the certificate of the standby's last head.
    if simulation.config.seed.is_multiple_of(2) {
        simulation.require_put()?;
    }
    purge_value(simulation)
}

pub(super) fn put_purged_value(simulation: &mut Simulation) -> CheckResult {
    // The metadata stays live on a writer, which keeps these segments from an ordinary compaction.
    for _ in 0..12 {
        let operation = Operation::Put { value: PURGED_VALUE.to_vec().into(), metadata: vec![1; 4000] };
        let put = Write { operation, ..simulation.create_put(create_key(0)) };
        simulation.run_call(0, simulation.pool.labs[0].id, Action::Write(put))?;
    }
    Ok(())
}

pub(super) fn purge_value(simulation: &mut Simulation) -> CheckResult {
    let purge = Write { operation: Operation::Purge, ..simulation.create_put(create_key(0)) };
    simulation.run_call(0, simulation.pool.labs[0].id, Action::Write(purge))?;
    simulation.wait_until(SECOND, 60 * SECOND, |simulation| {
        let has_value = simulation.nodes.iter().any(|node| node.disk.contains_bytes(&PURGED_VALUE));
        Ok(has_value.then_some("a node keeps the purged value"))
    })?;
    simulation.finish_run()
}

pub(super) fn get_certified_term(simulation: &Simulation) -> Term {
    let shards = simulation.list_cores().flat_map(|(_, core)| core.get_status().shards);
    let owned = shards.filter(|shard| shard.owner == simulation.pool.labs[0].id);
    owned.filter_map(|shard| shard.certified_counter).max().unwrap_or_default().term
}
