//! Scenarios in which one lying replica delays a failover, a repair or writes without ever blocking them outright.

use std::{
    cell::{Cell, RefCell},
    collections::{BTreeMap, VecDeque},
    rc::Rc,
    sync::Arc,
};

use jesper_protocol::{
    PeerMessage, ShardMessage,
    message::{FetchReply, Report, TransferTarget},
};
use jesper_types::{wire::Request, *};

use super::{Roles, obstruction::has_writer};
use crate::{
    checkers::{CheckResult, ensure},
    faults::Fault,
    liar::{carries_commits, is_fetch_reply},
    network::{Endpoint, Packet, Payload},
    scheduler::{MILLISECOND, SECOND},
    simulation::Simulation,
    workload::create_key,
};

pub(super) const SCENARIOS: &[super::Scenario] = list_scenarios![
    send_index_slowly,
    send_index_slowly_after_pause,
    send_unsaved_commits_slowly,
    send_values_slowly,
    send_index_one_commit_at_a_time,
    report_invented_head,
    postpone_fetch_with_padded_commit,
    report_false_promise,
];

const FAILOVER_TIMEOUT: u64 = 2 * SECOND;
const REPAIR_TIMEOUT: u64 = 30 * SECOND;
const STEP_INTERVAL: u64 = 10 * MILLISECOND;

type PacketQueue = Rc<RefCell<VecDeque<Packet>>>;

/// The replica from which the candidate first copies the index sends three valid pages a second.
pub fn send_index_slowly(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    let pages = fill_shard_and_capture_pages(simulation)?;
    require_fast_failover(simulation, roles, release_packets(pages, SECOND / 3))
}

/// As [`send_index_slowly`], but the writer is only paused, so a put with a timeout of 3 s must also detect that.
pub fn send_index_slowly_after_pause(
    simulation: &mut Simulation,
    Roles { writers, .. }: Roles,
) -> CheckResult {
    create_standby(simulation, writers)?;
    let mut send_next_page = release_packets(fill_shard_and_capture_pages(simulation)?, SECOND / 3);
    simulation.config.network_latency = 10 * MILLISECOND;
    simulation.inject_fault(Fault::Pause, writers[0], 10 * SECOND)?;
    let action = simulation.create_put_action(create_key(0));
    let call_index = simulation.start_call(0, simulation.pool.labs[0].id, action)?;
    // Until the client tries the next node, no background probe may detect the pause.
    let redirected_at = simulation.scheduler.now + 700 * MILLISECOND;
    simulation.wait_until(STEP_INTERVAL, 3 * SECOND, |simulation| {
        if simulation.scheduler.now < redirected_at {
            simulation.send_peer_message(writers[0], writers[1], PeerMessage::Ping);
        }
        send_next_page(simulation);
        let is_saved = simulation.history[call_index].get_saved_write().is_some();
        Ok((!is_saved).then_some("a pause and one lying replica delay the failover"))
    })?;
    simulation.finish_run()
}

/// One replica alone holds the writer's last commits, and sends the candidate one of them just before each timeout.
pub fn send_unsaved_commits_slowly(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    let (liar, candidate) = (Endpoint::Node(roles.replicas[0]), Endpoint::Node(roles.writers[1]));
    create_standby(simulation, roles.writers)?;
    simulation.network.diversion = Some(Box::new(move |packet| {
        packet.destination != liar
            && matches!(&packet.payload, Payload::Peer(message) if carries_commits(message))
    }));
    for _ in 0..8 {
        simulation.try_put()?;
    }
    let replies = PacketQueue::default();
    let captured = replies.clone();
    simulation.network.diversion = Some(Box::new(move |packet| {
        let mut packet = packet.clone();
        if (packet.source, packet.destination) == (liar, candidate)
            && let Payload::Peer(PeerMessage::Shard(_, ShardMessage::Fetched { reply, .. })) =
                &mut packet.payload
            && let FetchReply::Tail { commits, .. } = reply
        {
            commits.truncate(1);
            captured.borrow_mut().push_back(packet);
            return true;
        }
        packet.source == liar && packet.destination != candidate
    }));
    let target = simulation.list_targets().into_iter().find(|target| target.node == roles.replicas[0]);
    let head = target.expect("the replica runs").last_head;
    let mut send_next_reply = release_packets(replies, 900 * MILLISECOND);
    simulation.config.network_latency = 40 * MILLISECOND;
    require_fast_failover(simulation, roles, |simulation| {
        report_head_to_candidate(simulation, roles, &head);
        send_next_reply(simulation);
    })
}

/// The replica from which an empty disk first copies the values sends a valid page every five seconds.
pub fn send_values_slowly(simulation: &mut Simulation, Roles { replicas, .. }: Roles) -> CheckResult {
    let mut send_next_page = release_packets(fill_shard_and_capture_pages(simulation)?, 5 * SECOND);
    simulation.inject_fault(Fault::EmptyDisk, replicas[0], MILLISECOND)?;
    let (owner, shard) = (simulation.pool.labs[0].id, simulation.list_targets()[0].last_head.shard);
    simulation.wait_until(STEP_INTERVAL, REPAIR_TIMEOUT, |simulation| {
        send_next_page(simulation);
        let directory = simulation.get_core(replicas[1]).expect("the replica runs").directory();
        let is_unchanged = directory.find_shard(&owner, &[]).is_some_and(|current| current.id == shard);
        Ok(is_unchanged.then_some("one slow source delays the repair"))
    })?;
    simulation.finish_run()
}

/// The first source answers each fetch promptly, with a complete transfer that advances by one commit.
pub fn send_index_one_commit_at_a_time(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    let shard = simulation.list_targets()[0].last_head.shard;
    let (mut replies, mut settled_length) = (BTreeMap::new(), 0);
    for _ in 0..20 {
        simulation.require_put()?;
        simulation.run_for(12 * SECOND)?;
        let ledger = simulation.nodes[roles.replicas[0]].process.as_mut().expect("it runs").core.ledger_mut();
        let certified =
            ledger.get_shard(&shard).and_then(|state| state.settled()).expect("it settled").clone();
        let mut export = ledger.begin_export(&shard, settled_length, false);
        let page = Box::new(ledger.export_page(&mut export).expect("the disk is intact"));
        ledger.end_export(export);
        let start = std::mem::replace(&mut settled_length, certified.head.counter.sequence + 1);
        let target = TransferTarget { certified, split_proofs: Vec::new() };
        replies.insert(start, FetchReply::Page { index: 0, target, page });
    }
    let requests = capture_first_link(simulation, shard, |message| matches!(message, ShardMessage::Fetch(_)));
    let answers = PacketQueue::default();
    let mut send_next_answer = release_packets(answers.clone(), SECOND / 4);
    require_fast_failover(simulation, roles, |simulation| {
        for Packet { source, destination, payload } in requests.take() {
            if let Payload::Peer(PeerMessage::Shard(_, ShardMessage::Fetch(request))) = payload {
                let reply = replies.get(&request.settled_length).cloned().unwrap_or(FetchReply::Refused);
                let payload =
                    Payload::Peer(PeerMessage::Shard(shard, ShardMessage::Fetched { id: request.id, reply }));
                answers.borrow_mut().push_back(Packet { source: destination, destination: source, payload });
            }
        }
        send_next_answer(simulation);
    })
}

/// A replica keeps reporting a head that does not exist, and answers no fetch.
pub fn report_invented_head(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    let (liar, mut head) = (roles.replicas[0], simulation.list_targets()[0].last_head.clone());
    head.payload.counter.sequence += 1000;
    simulation.network.filter = Some(Box::new(move |packet| {
        packet.source == Endpoint::Node(liar)
            && matches!(&packet.payload, Payload::Peer(message) if is_fetch_reply(message))
    }));
    simulation.config.network_latency = 40 * MILLISECOND;
    require_fast_failover(simulation, roles, |simulation| report_head_to_candidate(simulation, roles, &head))
}

/// Two replicas miss one commit. A third sends no receipt, and keeps delivering that head with a padded body.
pub fn postpone_fetch_with_padded_commit(
    simulation: &mut Simulation,
    Roles { replicas, .. }: Roles,
) -> CheckResult {
    simulation.drop_messages_to(&replicas[1..3], carries_commits);
    let saved = simulation.require_put()?.get_saved_write().expect("the put succeeded");
    let head = saved.get_certified_head().head.clone();
    let mut mutations = simulation.statements.commits[&(head.counter, head.shard)].body.mutations().to_vec();
    mutations[0].operation = Operation::Put { value: vec![0; 65 << 10].into(), metadata: Vec::new() };
    let padded = Arc::new(Commit { head, body: CommitBody::Write(mutations) });
    simulation.network.filter = Some(Box::new(move |packet| packet.source == Endpoint::Node(replicas[0])));
    let action = simulation.create_put_action(create_key(0));
    let call_index = simulation.start_call(0, simulation.pool.labs[0].id, action)?;
    simulation.wait_until(SECOND / 10, 5 * SECOND, |simulation| {
        replicas[1..3]
            .iter()
            .for_each(|&index| simulation.submit_request(index, Request::Deliver(padded.clone())));
        let is_saved = simulation.history[call_index].get_saved_write().is_some();
        Ok((!is_saved).then_some("a put is not saved although the writer and four honest replicas are up"))
    })?;
    simulation.finish_run()
}

/// One replica reports a higher promise every second. Each new term pauses the shard's writes.
pub fn report_false_promise(simulation: &mut Simulation, Roles { writers, replicas }: Roles) -> CheckResult {
    let shard = simulation.list_targets()[0].last_head.shard;
    let report = Arc::new(Report { promised_term: Term { number: u64::MAX, nonce: 0 }, ..Report::default() });
    for _ in 0..300 {
        simulation.send_peer_message(
            replicas[0],
            writers[0],
            PeerMessage::Shard(shard, ShardMessage::Report(report.clone())),
        );
        simulation.run_for(SECOND)?;
    }
    let term_count =
        simulation.get_core(writers[0]).expect("the writer runs").get_status().counters.started_terms;
    ensure!(term_count <= 4, Convergence, "one replica caused {term_count} terms in 300 s");
    simulation.finish_run()
}

/// Has the second node of the owner copy the index, and waits until it no longer follows the shard.
fn create_standby(simulation: &mut Simulation, writers: [usize; 3]) -> CheckResult {
    let shard = simulation.list_targets()[0].shard;
    simulation.send_peer_message(writers[0], writers[1], PeerMessage::Shard(shard, ShardMessage::Learn));
    simulation.run_for(5 * SECOND)
}

/// Makes the first replica report `head` to the second node of the owner.
fn report_head_to_candidate(simulation: &mut Simulation, roles: Roles, head: &Signed<Head>) {
    let report =
        ShardMessage::Report(Arc::new(Report { last_head: Some(head.clone()), ..Report::default() }));
    simulation.send_peer_message(roles.replicas[0], roles.writers[1], PeerMessage::Shard(head.shard, report));
}

/// Makes a transfer of the shard many pages long, and returns the queue of the first source's pages.
fn fill_shard_and_capture_pages(simulation: &mut Simulation) -> CheckResult<PacketQueue> {
    for _ in 0..200 {
        simulation.require_put()?;
    }
    let shard = simulation.list_targets()[0].last_head.shard;
    Ok(capture_first_link(simulation, shard, |message| {
        matches!(message, ShardMessage::Fetched { reply: FetchReply::Page { .. }, .. })
    }))
}

/// Diverts the selected messages of `shard` on the first link that carries one.
fn capture_first_link(
    simulation: &mut Simulation,
    shard: ShardId,
    is_selected: fn(&ShardMessage) -> bool,
) -> PacketQueue {
    let (queue, first_link) = (PacketQueue::default(), Cell::new(None));
    let captured = queue.clone();
    simulation.network.diversion = Some(Box::new(move |packet| {
        let link = (packet.source, packet.destination);
        let is_captured = matches!(&packet.payload, Payload::Peer(PeerMessage::Shard(id, message)) if *id == shard && is_selected(message))
            && first_link.get().is_none_or(|first| first == link);
        if is_captured {
            first_link.set(Some(link));
            captured.borrow_mut().push_back(packet.clone());
        }
        is_captured
    }));
    queue
}

/// Returns a step that delivers one packet of `queue` per `interval`.
fn release_packets(queue: PacketQueue, interval: u64) -> impl FnMut(&mut Simulation) {
    let mut released_at = 0;
    move |simulation| {
        if simulation.scheduler.now >= released_at + interval
            && let Some(packet @ Packet { destination: Endpoint::Node(index), .. }) =
                queue.borrow_mut().pop_front()
        {
            released_at = simulation.scheduler.now;
            simulation.receive_packet(index, packet);
        }
    }
}

/// Kills the writer, and calls `obstruct` periodically until the next node has replaced it.
fn require_fast_failover(
    simulation: &mut Simulation,
    Roles { writers, .. }: Roles,
    mut obstruct: impl FnMut(&mut Simulation),
) -> CheckResult {
    simulation.crash_node(writers[0], false);
    simulation.wait_until(STEP_INTERVAL, FAILOVER_TIMEOUT, |simulation| {
        obstruct(simulation);
        Ok((!has_writer(simulation)).then_some("one lying replica delays the failover"))
    })?;
    simulation.finish_run()
}
