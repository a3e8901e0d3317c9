//! Scenarios for a replica that lags because its disk is full.

use std::{cell::Cell, rc::Rc};

use jesper_protocol::message::{FetchReply, PeerMessage, ShardMessage};
use jesper_types::{
    KeyRange, Operation, Term,
    wire::{Request, Response},
};

use super::{Roles, quarantine::put_value, rejoins::get_first_shard, seals::split_first_shard};
use crate::{
    checkers::{CheckResult, ensure},
    client::{Action, Write},
    network::{Endpoint, Payload},
    scheduler::SECOND,
    simulation::Simulation,
    workload::create_key,
};

pub(super) const SCENARIOS: &[super::Scenario] = list_scenarios![
    purge_on_lagging_full_replica,
    read_with_restarted_full_replica,
    restart_full_replica_without_owner,
    reboot_full_replicas_without_owner,
    restart_full_replica_after_purge,
    grow_shard_after_missed_purge,
    split_shard_after_erasure,
    write_other_shard_after_erasure,
    grow_shard_after_erasure,
    write_past_full_replica,
    fail_over_with_two_restarted_full_replicas,
    promise_from_old_full_disk,
    free_space_after_unused_promises,
];

const PURGED_VALUE: [u8; 4000] = [0xa7; 4000];

/// It must erase the purged values, and then count in write quorums again.
pub fn purge_on_lagging_full_replica(
    simulation: &mut Simulation,
    Roles { replicas, .. }: Roles,
) -> CheckResult {
    fill_replicas(simulation, &replicas[..1])?;
    purge_values(simulation)?;
    wait_for_erasure(simulation, &replicas[..1])?;
    replicas[3..].iter().for_each(|&index| simulation.crash_node(index, true));
    simulation.require_put()?;
    simulation.finish_run()
}

/// Its vote must cover the writes that it lacks, and complete a read quorum without the owner.
pub fn read_with_restarted_full_replica(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    fill_replicas(simulation, &roles.replicas[..1])?;
    let saved = simulation.require_put()?.get_saved_write().expect("the put is saved");
    let (shard, counter) = (saved.shard.id, saved.header.counter.commit);
    simulation.run_for(12 * SECOND)?;
    restart_process(simulation, roles.replicas[0])?;
    simulation.run_for(5 * SECOND)?;
    let range = KeyRange::point(create_key(0).as_bytes());
    let response = simulation.call_node(roles.replicas[0], Request::Freshness { shard, range })?;
    let covers_write = matches!(&response, Some(Response::Freshness(vote)) if vote.counter >= counter);
    ensure!(covers_write, Convergence, "expected a vote of at least {counter:?}, got {response:?}");
    for index in roles.writers.into_iter().chain([roles.replicas[4]]) {
        simulation.crash_node(index, true);
    }
    let error = simulation.try_get()?.get_error();
    ensure!(error.is_none(), Convergence, "a get with four replicas up failed: {error:?}");
    simulation.finish_run()
}

/// As above, but no node of the owner can show it that it is not retired.
pub fn restart_full_replica_without_owner(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    fill_replicas(simulation, &roles.replicas[..2])?;
    roles.writers.into_iter().for_each(|index| simulation.crash_node(index, true));
    roles.replicas[..2].iter().try_for_each(|&index| restart_process(simulation, index))?;
    simulation.run_for(10 * SECOND)?;
    let error = simulation.try_get()?.get_error();
    ensure!(error.is_none(), Convergence, "a get with five replicas up failed: {error:?}");
    simulation.finish_run()
}

/// All five replicas reboot while the owner is down. The two full ones must complete a read quorum.
pub fn reboot_full_replicas_without_owner(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    fill_replicas(simulation, &roles.replicas[..2])?;
    roles.writers.into_iter().for_each(|index| simulation.crash_node(index, true));
    roles.replicas.iter().try_for_each(|&index| restart_process(simulation, index))?;
    simulation.run_for(10 * SECOND)?;
    let error = simulation.try_get()?.get_error();
    ensure!(error.is_none(), Convergence, "a get with five replicas up failed: {error:?}");
    simulation.finish_run()
}

/// The new values do not fit beside the purged ones. The replica must keep its copy while another replica is down,
/// and then replace it under the same incarnation, also across a power loss.
pub fn restart_full_replica_after_purge(
    simulation: &mut Simulation,
    Roles { replicas, .. }: Roles,
) -> CheckResult {
    miss_purge(simulation, replicas[0], replicas[1])?;
    let has_copy = simulation.nodes[replicas[0]].disk.contains_bytes(&PURGED_VALUE);
    ensure!(has_copy, Durability, "the full replica erased its copy while only three others were up");
    simulation.start_node(replicas[1])?;
    wait_for_empty_copy(simulation, replicas[0])?;
    simulation.restart_immediately(replicas[0])?;
    wait_for_erasure(simulation, &replicas[..1])?;
    simulation.run_for(15 * SECOND)?;
    let incarnation = simulation.get_core(replicas[0]).expect("the node runs").ledger().incarnation();
    ensure!(incarnation == 0, Convergence, "expected incarnation 0, got {incarnation}");
    replicas[3..].iter().for_each(|&index| simulation.crash_node(index, true));
    simulation.require_put()?;
    simulation.finish_run()
}

/// The shard grows beyond the replica's capacity after the failed transfer. The replica must keep its copy.
pub fn grow_shard_after_missed_purge(
    simulation: &mut Simulation,
    Roles { replicas, .. }: Roles,
) -> CheckResult {
    miss_purge(simulation, replicas[0], replicas[1])?;
    (0..100).try_for_each(|_| put_value(simulation, vec![2; PURGED_VALUE.len()]))?;
    simulation.start_node(replicas[1])?;
    simulation.run_for(40 * SECOND)?;
    let byte_count = count_held_bytes(simulation, replicas[0]);
    ensure!(byte_count > 0, Durability, "the full replica erased its copy for a state that does not fit");
    simulation.finish_run()
}

/// The shard splits while the replica's copy is erased. The replica must keep its incarnation.
pub fn split_shard_after_erasure(
    simulation: &mut Simulation,
    Roles { writers, replicas }: Roles,
) -> CheckResult {
    miss_purge(simulation, replicas[0], replicas[1])?;
    simulation.start_node(replicas[1])?;
    wait_for_empty_copy(simulation, replicas[0])?;
    split_first_shard(simulation, writers[0])?;
    simulation.run_for(30 * SECOND)?;
    let incarnation = simulation.get_core(replicas[0]).expect("the node runs").ledger().incarnation();
    ensure!(incarnation == 0, Convergence, "expected incarnation 0, got {incarnation}");
    simulation.finish_run()
}

/// Another lab's shard must not take the space that an erasure has freed, also after a restart.
pub fn write_other_shard_after_erasure(
    simulation: &mut Simulation,
    Roles { replicas, .. }: Roles,
) -> CheckResult {
    let (shard_id, full_node) = (get_first_shard(simulation), simulation.nodes[replicas[0]].id);
    let other_owner = simulation
        .membership
        .list_first_descriptors()
        .find(|descriptor| descriptor.compute_id() != shard_id && descriptor.has_replica_node(&full_node))
        .expect("the node is a replica of two labs")
        .owner;
    let lab_index = simulation.pool.labs.iter().position(|lab| lab.id == other_owner);
    let client_index = simulation.add_client(lab_index.expect("the owner is a founder"));
    miss_purge(simulation, replicas[0], replicas[1])?;
    simulation.start_node(replicas[1])?;
    wait_for_empty_copy(simulation, replicas[0])?;
    simulation.network.filter = Some(Box::new(move |packet| {
        packet.source == Endpoint::Node(replicas[0])
            && matches!(&packet.payload, Payload::Peer(PeerMessage::Shard(id, ShardMessage::Fetch(_))) if *id == shard_id)
    }));
    wait_for_erasure(simulation, &replicas[..1])?;
    for _ in 0..2 {
        for _ in 0..50 {
            let operation =
                Operation::Put { value: vec![3; PURGED_VALUE.len()].into(), metadata: Vec::new() };
            let put = Write { operation, ..simulation.create_put(create_key(0)) };
            simulation.run_call(client_index, other_owner, Action::Write(put))?;
        }
        simulation.run_for(5 * SECOND)?;
        restart_process(simulation, replicas[0])?;
    }
    simulation.heal_network();
    simulation.wait_until(SECOND, 60 * SECOND, |simulation| {
        Ok((count_held_bytes(simulation, replicas[0]) == 0).then_some("the erased replica stays empty"))
    })?;
    simulation.wait_until(SECOND, 60 * SECOND, |simulation| {
        let ledger = simulation.get_core(replicas[0]).expect("the node runs").ledger();
        let is_reserved =
            |byte_count| ledger.has_shard_space(&shard_id, byte_count) != ledger.has_space(byte_count);
        Ok((0..150_000).step_by(1000).any(is_reserved).then_some("the reservation outlasts the transfer"))
    })?;
    simulation.finish_run()
}

/// The shard outgrows the replica between its erasure and its transfer. Other shards must get the freed space.
pub fn grow_shard_after_erasure(simulation: &mut Simulation, Roles { replicas, .. }: Roles) -> CheckResult {
    miss_purge(simulation, replicas[0], replicas[1])?;
    simulation.start_node(replicas[1])?;
    wait_for_empty_copy(simulation, replicas[0])?;
    simulation.network.filter = Some(Box::new(move |packet| {
        packet.source == Endpoint::Node(replicas[0])
            && matches!(&packet.payload, Payload::Peer(PeerMessage::Shard(_, ShardMessage::Fetch(_))))
    }));
    (0..100).try_for_each(|_| put_value(simulation, vec![2; PURGED_VALUE.len()]))?;
    simulation.heal_network();
    simulation.wait_until(SECOND, 60 * SECOND, |simulation| {
        let ledger = simulation.get_core(replicas[0]).expect("the node runs").ledger();
        Ok((!ledger.has_space(60_000)).then_some("the freed space stays reserved"))
    })?;
    simulation.finish_run()
}

/// While the shard only grows, the full replica must get no page that it would discard.
pub fn write_past_full_replica(simulation: &mut Simulation, Roles { replicas, .. }: Roles) -> CheckResult {
    fill_replicas(simulation, &replicas[..1])?;
    simulation.run_for(10 * SECOND)?;
    let transfer_count = simulation.count_shard_messages(move |[_, destination], message| {
        destination == replicas[0]
            && matches!(message, ShardMessage::Fetched { reply: FetchReply::Page { index: 0, .. }, .. })
    });
    for _ in 0..40 {
        simulation.require_put()?;
        simulation.run_for(SECOND / 2)?;
    }
    let transfer_count = transfer_count.get();
    ensure!(
        transfer_count <= 2,
        Isolation,
        "expected at most 2 transfers in 20 seconds, got {transfer_count}"
    );
    simulation.finish_run()
}

/// A term needs four promises, so one of the two must promise although it cannot catch up.
pub fn fail_over_with_two_restarted_full_replicas(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    fill_replicas(simulation, &roles.replicas[..2])?;
    roles.replicas[..2].iter().try_for_each(|&index| restart_process(simulation, index))?;
    simulation.crash_node(roles.writers[0], true);
    simulation.require_put()?;
    simulation.finish_run()
}

/// Two full replicas promise a term that never starts, and then get space. They can neither replay the others' uncertified
/// commit nor verify their logs without it, so they must promise again.
pub fn free_space_after_unused_promises(
    simulation: &mut Simulation,
    Roles { writers, replicas }: Roles,
) -> CheckResult {
    fill_replicas(simulation, &replicas[..2])?;
    simulation.crash_node(replicas[4], false);
    simulation.try_put()?;
    simulation.drop_messages_to(&writers, |message| {
        matches!(message, PeerMessage::Shard(_, ShardMessage::Promise(_)))
    });
    for index in [replicas[0], replicas[1], writers[0]] {
        restart_process(simulation, index)?;
        simulation.run_for(5 * SECOND)?;
    }
    writers.into_iter().for_each(|index| simulation.crash_node(index, false));
    replicas[..2].iter().for_each(|&index| simulation.nodes[index].disk.set_capacity(u64::MAX));
    simulation.heal_network();
    simulation.run_for(15 * SECOND)?;
    simulation.start_node(writers[0])?;
    simulation.require_put()?;
    simulation.finish_run()
}

/// A replica returns from a backup on a full disk, without writes that it has receipted. Its promise must cover them,
/// and must not verify its log, also after a further restart.
pub fn promise_from_old_full_disk(
    simulation: &mut Simulation,
    Roles { writers, replicas }: Roles,
) -> CheckResult {
    let index = replicas[0];
    let disk = simulation.nodes[index].disk.copy_disk();
    // A later log position or a receipt on any peer would expose the backup.
    simulation.block_links(&[Endpoint::Node(index)], &simulation.list_endpoints());
    (0..60).try_for_each(|_| put_value(simulation, PURGED_VALUE.to_vec()))?;
    let counter = simulation.require_put()?.get_certified_head().expect("the put is saved").counter;
    simulation.run_for(12 * SECOND)?;
    simulation.heal_network();
    [index, writers[0]].into_iter().for_each(|index| simulation.crash_node(index, false));
    disk.set_capacity(disk.get_used_bytes() + 50_000);
    simulation.nodes[index].disk = disk;
    simulation.nodes[index].has_old_disk = true;
    simulation.drop_messages_to(&writers, |message| matches!(message, PeerMessage::Shard(..)));
    let (shard, term) = (get_first_shard(simulation), Term { number: counter.term.number + 1, nonce: 0 });
    for _ in 0..2 {
        restart_process(simulation, index)?;
        simulation.run_for(8 * SECOND)?;
        let (promised, is_unverified) = (Rc::new(Cell::new(None)), Rc::new(Cell::new(false)));
        let (captured_counter, captured_flag) = (promised.clone(), is_unverified.clone());
        simulation.network.diversion = Some(Box::new(move |packet| {
            let Payload::Peer(PeerMessage::Shard(_, message)) = &packet.payload else { return false };
            match message {
                ShardMessage::Promise(promise) => captured_counter.set(promise.get_last_counter()),
                ShardMessage::LogState(state) if packet.destination == Endpoint::Node(writers[1]) => {
                    captured_flag.set(state.is_unverified)
                }
                _ => return false,
            }
            true
        }));
        let prepare = ShardMessage::Prepare { term, incarnation: 0 };
        simulation.send_peer_message(writers[1], index, PeerMessage::Shard(shard, prepare));
        simulation.run_for(2 * SECOND)?;
        ensure!(promised.get() >= Some(counter), Durability, "the promise reports {:?}", promised.get());
        // Another restored replica would count a verified log as one that holds all of its receipted writes.
        let request = PeerMessage::Shard(shard, ShardMessage::RequestLogState(0));
        simulation.send_peer_message(writers[1], index, request);
        simulation.run_for(SECOND)?;
        ensure!(is_unverified.get(), Durability, "the replica did not report its log as unverified");
        let range = KeyRange::point(create_key(0).as_bytes());
        let response = simulation.call_node(index, Request::Freshness { shard, range })?;
        let covers_write = matches!(&response, Some(Response::Freshness(vote)) if vote.counter >= counter);
        ensure!(covers_write, Linearizability, "expected a vote of at least {counter:?}, got {response:?}");
    }
    simulation.finish_run()
}

/// Makes the replica `full_index` miss a purge and fail a transfer. `stopped_index` stays down, which prevents an erasure.
fn miss_purge(simulation: &mut Simulation, full_index: usize, stopped_index: usize) -> CheckResult {
    fill_replicas(simulation, &[full_index])?;
    simulation.crash_node(full_index, false);
    purge_values(simulation)?;
    (0..10).try_for_each(|_| put_value(simulation, vec![1; PURGED_VALUE.len()]))?;
    simulation.run_for(12 * SECOND)?;
    simulation.crash_node(stopped_index, false);
    simulation.start_node(full_index)?;
    simulation.run_for(15 * SECOND)
}

fn count_held_bytes(simulation: &Simulation, index: usize) -> u64 {
    let ledger = simulation.get_core(index).expect("the node runs").ledger();
    ledger.get_summary(&get_first_shard(simulation)).byte_count
}

fn wait_for_empty_copy(simulation: &mut Simulation, index: usize) -> CheckResult {
    simulation.wait_until(SECOND / 4, 20 * SECOND, |simulation| {
        Ok((count_held_bytes(simulation, index) > 0).then_some("the full replica keeps its copy"))
    })
}

fn purge_values(simulation: &mut Simulation) -> CheckResult {
    let purge = Write { operation: Operation::Purge, ..simulation.create_put(create_key(0)) };
    simulation.run_call(0, simulation.pool.labs[0].id, Action::Write(purge)).map(drop)
}

fn wait_for_erasure(simulation: &mut Simulation, indexes: &[usize]) -> CheckResult {
    simulation.wait_until(SECOND, 20 * SECOND, |simulation| {
        let has_value =
            indexes.iter().any(|&index| simulation.nodes[index].disk.contains_bytes(&PURGED_VALUE));
        Ok(has_value.then_some("the full replica keeps a purged value"))
    })
}

fn restart_process(simulation: &mut Simulation, index: usize) -> CheckResult {
    simulation.crash_node(index, false);
    simulation.start_node(index)
}

/// Writes three times what the nodes `indexes` have space for, and waits until the others have settled it.
fn fill_replicas(simulation: &mut Simulation, indexes: &[usize]) -> CheckResult {
    for disk in indexes.iter().map(|&index| &simulation.nodes[index].disk) {
        disk.set_capacity(disk.get_used_bytes() + 150_000);
    }
    (0..110).try_for_each(|_| put_value(simulation, PURGED_VALUE.to_vec()))?;
    simulation.run_for(12 * SECOND)
}
