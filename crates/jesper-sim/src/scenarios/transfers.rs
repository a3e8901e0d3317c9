//! Scenarios in which a node is behind, and must not waste bandwidth.

use std::{
    cell::{Cell, RefCell},
    rc::Rc,
};

use jesper_protocol::{PeerMessage, ShardMessage, message::FetchReply};
use jesper_types::{
    NodeState, Operation,
    wire::{Request, Response, WriteRequest},
};

use super::Roles;
use crate::{
    checkers::{CheckResult, ensure},
    client::{Action, Write},
    liar::carries_commits,
    network::{Endpoint, Packet, Payload},
    scheduler::{MILLISECOND, SECOND},
    simulation::{Event, Simulation},
    workload::create_key,
};

pub(super) const SCENARIOS: &[super::Scenario] = list_scenarios![
    drain_replica_under_load,
    delay_large_commits,
    interrupt_each_transfer,
    fail_over_with_late_index_pages,
    fail_over_with_late_tails,
    queue_writes_behind_slow_uplink,
];

/// The replaced replica keeps its copy for a while, and does not follow the successor.
pub fn drain_replica_under_load(simulation: &mut Simulation, Roles { replicas, .. }: Roles) -> CheckResult {
    require_no_fetch(simulation, replicas[0], |simulation| {
        simulation.replace_node(replicas[0], NodeState::Draining)?;
        (0..simulation.nodes.len()).for_each(|index| simulation.publish_membership(index));
        for _ in 0..100 {
            simulation.require_put()?;
            simulation.run_for(100 * MILLISECOND)?;
        }
        let is_moved =
            simulation.require_put()?.get_saved_write().is_some_and(|saved| saved.shard.base().is_some());
        ensure!(is_moved, Robustness, "the shard has not moved");
        Ok(())
    })
}

/// The other replicas report heads that are still in transit to this one.
pub fn delay_large_commits(simulation: &mut Simulation, Roles { writers, replicas }: Roles) -> CheckResult {
    require_no_fetch(simulation, replicas[0], |simulation| {
        for index in 0..40 {
            let operation = Operation::Put { value: vec![index; 70_000].into(), metadata: Vec::new() };
            let action = Action::Write(Write { operation, ..simulation.create_put(create_key(0)) });
            simulation.start_call(0, simulation.pool.labs[0].id, action)?;
            simulation.run_for(if index == 0 { 100 } else { 570 } * MILLISECOND)?;
            let link = (Endpoint::Node(writers[0]), Endpoint::Node(replicas[0]));
            simulation.network.last_arrivals.insert(link, simulation.scheduler.now + 560 * MILLISECOND);
        }
        Ok(())
    })
}

/// Each source is cut off after a third of the shard, and the keys change between the attempts.
pub fn interrupt_each_transfer(simulation: &mut Simulation, Roles { replicas, .. }: Roles) -> CheckResult {
    let (owner, destination) = (simulation.pool.labs[0].id, Endpoint::Node(replicas[0]));
    let put_value = |simulation: &mut Simulation, index: usize| {
        let operation = Operation::Put { value: vec![index as u8; 1500].into(), metadata: Vec::new() };
        let action = Action::Write(Write { operation, ..simulation.create_put(create_key(index * 7 % 30)) });
        simulation.run_call(0, owner, action).map(drop)
    };
    simulation.crash_node(replicas[0], false);
    (0..90).try_for_each(|index| put_value(simulation, index))?;
    simulation.run_for(15_000 * MILLISECOND)?;
    simulation.network.filter = Some(Box::new(move |packet| {
        let Payload::Peer(PeerMessage::Shard(_, ShardMessage::Fetched { reply, .. })) = &packet.payload
        else {
            return false;
        };
        packet.destination == destination && matches!(reply, FetchReply::Page { index: 10.., .. })
    }));
    simulation.start_node(replicas[0])?;
    for index in 90..105 {
        put_value(simulation, index)?;
        simulation.run_for(5000 * MILLISECOND)?;
    }
    let status = simulation.get_core(replicas[0]).expect("the node runs").get_status();
    let byte_count = status.counters.transferred_bytes;
    ensure!(status.shards.iter().all(|shard| !shard.is_catching_up), Convergence, "no transfer was resumed");
    ensure!(byte_count < 2 * 90 * 1500, Convergence, "the node imported {byte_count} bytes");
    simulation.finish_run()
}

fn require_no_fetch(
    simulation: &mut Simulation,
    node_index: usize,
    run_steps: impl FnOnce(&mut Simulation) -> CheckResult,
) -> CheckResult {
    let fetch_count = Rc::new(Cell::new(0));
    let counter = fetch_count.clone();
    simulation.network.filter = Some(Box::new(move |packet| {
        let is_fetch = matches!(packet.payload, Payload::Peer(PeerMessage::Shard(_, ShardMessage::Fetch(_))));
        counter.set(counter.get() + usize::from(is_fetch && packet.source == Endpoint::Node(node_index)));
        false
    }));
    run_steps(simulation)?;
    let fetch_count = fetch_count.get();
    ensure!(fetch_count == 0, Robustness, "Node({node_index}) sent {fetch_count} fetches");
    simulation.finish_run()
}

/// The next writer needs an index of many pages, and each page arrives after the first fetch timeout.
pub fn fail_over_with_late_index_pages(
    simulation: &mut Simulation,
    Roles { writers, .. }: Roles,
) -> CheckResult {
    (0..100).try_for_each(|_| simulation.require_put().map(drop))?;
    simulation.crash_node(writers[0], false);
    require_put_on_slow_link(simulation, 3 * SECOND).map(drop)
}

/// Three replicas lack large commits, and each reply with those arrives after the longest fetch timeout.
pub fn fail_over_with_late_tails(
    simulation: &mut Simulation,
    Roles { writers, replicas }: Roles,
) -> CheckResult {
    const VALUE_BYTES: usize = 300_000;
    simulation.drop_messages_to(&replicas[2..], carries_commits);
    let operation = Operation::Put { value: vec![1; VALUE_BYTES].into(), metadata: Vec::new() };
    let action = Action::Write(Write { operation, ..simulation.create_put(create_key(0)) });
    simulation.run_call(0, simulation.pool.labs[0].id, action)?;
    simulation.crash_node(writers[0], false);
    simulation.heal_network();
    let large_tail_count = require_put_on_slow_link(simulation, 12 * SECOND)?;
    // Five nodes may each ask up to five sources once.
    ensure!(
        (1..=25).contains(&large_tail_count),
        Robustness,
        "the sources sent {large_tail_count} large tails"
    );
    Ok(())
}

/// Delays each fetch reply on the bulk lane by `delay` until a put is saved. Returns the number of tails among them.
fn require_put_on_slow_link(simulation: &mut Simulation, delay: u64) -> CheckResult<usize> {
    let replies = Rc::new(RefCell::new(Vec::new()));
    let captured = replies.clone();
    simulation.network.diversion = Some(Box::new(move |packet| {
        let Payload::Peer(message @ PeerMessage::Shard(_, ShardMessage::Fetched { reply, .. })) =
            &packet.payload
        else {
            return false;
        };
        let is_tail = matches!(reply, FetchReply::Tail { .. });
        captured.borrow_mut().extend(message.is_bulk().then(|| (packet.clone(), is_tail)));
        message.is_bulk()
    }));
    let (mut tail_count, mut call_index) = (0, None::<usize>);
    simulation.wait_until(10 * MILLISECOND, 120 * SECOND, |simulation| {
        for (packet, is_tail) in replies.take() {
            tail_count += usize::from(is_tail);
            simulation
                .scheduler
                .schedule_at(simulation.scheduler.now + delay, Event::Deliver(Box::new(packet)));
        }
        if call_index.is_none_or(|index| simulation.history[index].get_error().is_some()) {
            let action = simulation.create_put_action(create_key(0));
            call_index = Some(simulation.start_call(0, simulation.pool.labs[0].id, action)?);
        }
        let is_saved = call_index.is_some_and(|index| simulation.history[index].get_saved_write().is_some());
        Ok((!is_saved).then_some("no put is saved on the slow link"))
    })?;
    simulation.finish_run().map(|()| tail_count)
}

/// The writer's link loses all pieces, and carries one copy of a commit per second, so the last write stays queued for
/// over 30 s. The requests bypass the client, which would time out without sending most of them.
pub fn queue_writes_behind_slow_uplink(
    simulation: &mut Simulation,
    Roles { writers, .. }: Roles,
) -> CheckResult {
    const WRITE_COUNT: usize = 24;
    let (commits, saved_count) = (Rc::new(RefCell::new(Vec::new())), Rc::new(Cell::new(0)));
    let muted_client = simulation.add_client(0);
    let (captured, counter, writer) = (commits.clone(), saved_count.clone(), Endpoint::Node(writers[0]));
    simulation.network.diversion = Some(Box::new(move |packet| match &packet.payload {
        Payload::Peer(message) if packet.source == writer && message.is_bulk() => {
            let is_commit = matches!(message, PeerMessage::Shard(_, ShardMessage::Append { .. }));
            captured.borrow_mut().extend(is_commit.then(|| packet.clone()));
            true
        }
        Payload::Response(_, Ok(Response::Saved(_))) => {
            counter.set(counter.get() + 1);
            false
        }
        _ => packet.source == Endpoint::Client(muted_client),
    }));
    let (shard, source) =
        (simulation.list_targets()[0].last_head.shard, Endpoint::Client(simulation.add_client(0)));
    for index in 0..WRITE_COUNT {
        let operation = Operation::Put { value: vec![index as u8; 1 << 20].into(), metadata: Vec::new() };
        let write = Write { operation, is_retry: true, ..simulation.create_put(create_key(index)) };
        // The history must know the write, but this client's own requests go nowhere.
        simulation.start_call(muted_client, simulation.pool.labs[0].id, Action::Write(write.clone()))?;
        let Write { key, operation, condition, request_id, .. } = write;
        let request = WriteRequest { shard, key, operation, request_id, condition, searched_counter: None };
        let payload = Payload::Request(index as u64, Request::Write(request));
        simulation.send_packet(Packet { source, destination: writer, payload });
    }
    let mut idle_at = 0;
    simulation.wait_until(10 * MILLISECOND, 180 * SECOND, |simulation| {
        for packet in commits.take() {
            idle_at = idle_at.max(simulation.scheduler.now) + SECOND;
            simulation.scheduler.schedule_at(idle_at, Event::Deliver(Box::new(packet)));
        }
        Ok((saved_count.get() < WRITE_COUNT).then_some("the writer did not save every queued write"))
    })?;
    simulation.finish_run()
}
