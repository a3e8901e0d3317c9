//! Scenarios in which a replica that stores no value tries to avoid a failed audit, or an honest one must not fail.

use std::{
    cell::{Cell, RefCell},
    rc::Rc,
};

use jesper_protocol::{
    PeerMessage, ShardMessage,
    message::{AuditAnswer, AuditMessage, FetchRequest, LinkMessage, RecordAddress, SpotCheckMessage},
};
use jesper_types::{
    wire::{Content, ReadRequest, Record, Request},
    *,
};

use super::Roles;
use crate::{
    checkers::{CheckResult, ensure},
    config::Config,
    faults::Fault,
    network::{Endpoint, Packet, Payload},
    scheduler::{MILLISECOND, SECOND},
    simulation::Simulation,
};

pub(super) const SCENARIOS: &[super::Scenario] = list_scenarios![
    answer_audit_with_other_record,
    fetch_audited_value_from_peers,
    fetch_audited_value_as_client,
    fetch_audited_value_by_transfer,
    fetch_audited_value_with_link,
    fetch_audited_value_by_audit,
    withhold_values_from_honest_lab,
    audit_honest_replicas_under_faults after audit_often,
    announce_shutdown_repeatedly,
    seal_before_audit_fails,
    move_before_audit_fails,
    drain_before_audit_fails,
    replace_full_replica,
    replace_auditor_during_audit after replace_replicas_early,
    audit_after_missed_seal after replace_replicas_early,
];

type AuditInbox = Rc<RefCell<Vec<(usize, ShardId, AuditMessage)>>>;

/// It answers as an honest replica does on a fork's other branch, which fails an audit only if that lasts.
pub fn answer_audit_with_other_record(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    let (liar, signature) = (roles.replicas[0], simulation.list_targets()[0].last_head.signature.clone());
    let (inbox, mut answer_count) = (capture_audit_messages(simulation, liar), 0);
    require_failed_audit(simulation, liar, SECOND / 4, |simulation| {
        for (auditor, shard, message) in inbox.take() {
            if let AuditMessage::Challenge { nonce, records } = message {
                let answer = AuditAnswer::Value { value: vec![0].into(), signature: signature.clone() };
                let message = AuditMessage::Answer { nonce, answers: vec![answer; records.len()] };
                simulation.send_peer_message(liar, auditor, PeerMessage::Audit(shard, message));
                let has_failed =
                    simulation.list_cores().any(|(_, core)| core.get_status().counters.failed_audits > 0);
                answer_count += usize::from(!has_failed);
            }
        }
        Ok(())
    })?;
    ensure!(
        answer_count >= 30,
        Isolation,
        "an audit failed after {answer_count} answers, none of them evidence"
    );
    Ok(())
}

/// It requests the challenged value as if its own copy were corrupt.
pub fn fetch_audited_value_from_peers(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    require_failure_despite_fetches(simulation, roles, |shard, header| {
        let address = RecordAddress { key: header.key.clone(), counter: header.counter };
        Payload::Peer(PeerMessage::Audit(shard, AuditMessage::RequestValue(address)))
    })
}

/// A client of its lab reads the challenged value.
pub fn fetch_audited_value_as_client(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    require_failure_despite_fetches(simulation, roles, |shard, header| {
        let request = ReadRequest {
            shard,
            query: Query::point(header.key.as_bytes()),
            content: Content::Values,
            min_counter: Counter::default(),
            waits_for_pending: false,
            watermark_sequence: None,
            known_head: None,
        };
        Payload::Request(0, Request::Read(request))
    })
}

/// It requests a state transfer of the whole shard.
pub fn fetch_audited_value_by_transfer(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    require_failure_despite_fetches(simulation, roles, |shard, _| {
        let request = FetchRequest { with_values: true, ..FetchRequest::default() };
        Payload::Peer(PeerMessage::Shard(shard, ShardMessage::Fetch(request)))
    })
}

/// It requests the challenged link as if its header were corrupt.
pub fn fetch_audited_value_with_link(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    require_failure_despite_fetches(simulation, roles, |shard, header| {
        let request =
            LinkMessage::Request { key: header.key.clone(), hash: header.compute_hash(), with_values: true };
        Payload::Peer(PeerMessage::Link(shard, request))
    })
}

/// It challenges the other replicas for the same value.
pub fn fetch_audited_value_by_audit(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    require_failure_despite_fetches(simulation, roles, |shard, header| {
        let records = vec![RecordAddress { key: header.key.clone(), counter: header.counter }];
        Payload::Peer(PeerMessage::Audit(shard, AuditMessage::Challenge { nonce: 0, records }))
    })
}

/// A lying auditor keeps asking all replicas to withhold the only value from the lab of an honest one. That lab's client
/// must read it while the honest replica is down, and the replica must copy it after losing its disk.
pub fn withhold_values_from_honest_lab(
    simulation: &mut Simulation,
    Roles { replicas, .. }: Roles,
) -> CheckResult {
    let ([liar, victim, ..], owner) = (replicas, simulation.pool.labs[0].id);
    let header = simulation.require_get()?.get_page().expect("it is a read").records[0].header.clone();
    let (lab, client) =
        (simulation.nodes[victim].id.lab, simulation.add_client(simulation.nodes[victim].lab));
    let find_shard_id =
        |simulation: &Simulation| simulation.get_core(liar)?.directory().find_shard_id(&owner, &[]);
    let send_requests = |simulation: &mut Simulation| {
        let request = SpotCheckMessage::Withhold { lab, value_hashes: vec![header.value_hash] };
        let shard = find_shard_id(simulation).expect("the liar runs");
        for to in replicas {
            simulation.send_peer_message(
                liar,
                to,
                PeerMessage::Audit(shard, AuditMessage::SpotCheck(request.clone())),
            );
        }
    };
    simulation.crash_node(victim, false);
    let (mut refused_count, mut served_at, end) =
        (0, simulation.scheduler.now, simulation.scheduler.now + 60 * SECOND);
    while simulation.scheduler.now < end {
        send_requests(simulation);
        simulation.run_for(SECOND / 10)?;
        match simulation.run_call(client, owner, super::create_get_action(header.key.clone()))?.get_page() {
            Some(_) => served_at = simulation.scheduler.now,
            None => refused_count += 1,
        }
        ensure!(
            simulation.scheduler.now < served_at + 6 * SECOND,
            Isolation,
            "an auditor blocks a lab's reads"
        );
    }
    ensure!((1..=4).contains(&refused_count), Isolation, "refused_count is {refused_count}, expected 1 to 4");
    simulation.inject_fault(Fault::EmptyDisk, victim, MILLISECOND)?;
    simulation.wait_until(SECOND / 10, 20 * SECOND, |simulation| {
        send_requests(simulation);
        let shard = find_shard_id(simulation).expect("the liar runs");
        let record = simulation
            .get_core(victim)
            .and_then(|core| core.ledger().find_record(&shard, &header.key).ok()?);
        Ok(record.is_none().then_some("an auditor blocks a lab's repair"))
    })?;
    require_no_failed_audit(simulation)
}

fn audit_often(config: &mut Config) {
    (config.limits.audit_interval_ms, config.limits.repair_grace_ms) = (200, 60_000);
    (config.fsync_latency, config.eviction_interval) = (20 * MILLISECOND, Some(SECOND));
    config.network_latency = 100 * MILLISECOND;
}

/// Distant replicas with slow, cold disks are paused or restarted in turn, while one co-replica confirms no withholding.
pub fn audit_honest_replicas_under_faults(
    simulation: &mut Simulation,
    Roles { replicas, .. }: Roles,
) -> CheckResult {
    let answer_count = Rc::new(Cell::new(0));
    let counter = answer_count.clone();
    simulation.network.diversion = Some(Box::new(move |packet| {
        let Payload::Peer(PeerMessage::Audit(_, AuditMessage::SpotCheck(message))) = &packet.payload else {
            return false;
        };
        counter.set(counter.get() + usize::from(matches!(message, SpotCheckMessage::Answer(_))));
        packet.source == Endpoint::Node(replicas[0])
            && matches!(message, SpotCheckMessage::ConfirmWithholding)
    }));
    for (round, index) in replicas.into_iter().cycle().take(20).enumerate() {
        match round % 2 {
            0 => simulation.nodes[index].paused_until = simulation.scheduler.now + 6 * SECOND,
            _ => simulation.crash_node(index, false),
        }
        for _ in 0..2 {
            simulation.require_put()?;
            simulation.run_for(8 * SECOND)?;
            simulation.start_node(index)?;
        }
        require_no_failed_audit(simulation)?;
    }
    ensure!(answer_count.get() >= 50, Robustness, "only {} spot checks were answered", answer_count.get());
    Ok(())
}

fn replace_replicas_early(config: &mut Config) {
    (config.limits.audit_interval_ms, config.limits.repair_grace_ms) = (500, 5000);
}

/// The majority replaces an auditor whose challenge is pending. It learns that from the audited replica, which is the
/// only node that it reaches, and keeps its copy.
pub fn replace_auditor_during_audit(
    simulation: &mut Simulation,
    Roles { replicas, .. }: Roles,
) -> CheckResult {
    let [auditor, peer, ..] = replicas;
    let inbox = capture_audit_messages(simulation, peer);
    simulation.wait_until(SECOND, 60 * SECOND, |_| {
        let has_challenge = inbox
            .take()
            .iter()
            .any(|(from, _, message)| *from == auditor && matches!(message, AuditMessage::Challenge { .. }));
        Ok((!has_challenge).then_some("no audit has started"))
    })?;
    replace_partitioned_auditor(simulation, auditor, peer)?;
    simulation.network.diversion = None;
    simulation.run_for(100 * SECOND)?;
    require_no_failed_audit(simulation)
}

/// The majority replaces an auditor that gets no gossip about the seal, as if it were no directory node.
pub fn audit_after_missed_seal(simulation: &mut Simulation, Roles { replicas, .. }: Roles) -> CheckResult {
    let [auditor, peer, ..] = replicas;
    simulation.drop_messages_to(&[auditor], |message| matches!(message, PeerMessage::Gossip(_)));
    replace_partitioned_auditor(simulation, auditor, peer)?;
    simulation.run_for(100 * SECOND)?;
    require_no_failed_audit(simulation)
}

/// Blocks all links of `auditor` except those with `peer`, and waits until it is no replica of lab 0's first shard.
fn replace_partitioned_auditor(simulation: &mut Simulation, auditor: usize, peer: usize) -> CheckResult {
    let mut others = simulation.list_endpoints();
    others.retain(|endpoint| ![auditor, peer].map(Endpoint::Node).contains(endpoint));
    simulation.block_links(&[Endpoint::Node(auditor)], &others);
    simulation.block_links(&others, &[Endpoint::Node(auditor)]);
    simulation.wait_until(SECOND, 40 * SECOND, |simulation| {
        let shard = simulation.merge_directories()?.find_shard(&simulation.pool.labs[0].id, &[]);
        let is_replica =
            shard.expect("lab 0 has a shard").descriptor.has_replica_node(&simulation.nodes[auditor].id);
        Ok(is_replica.then_some("the auditor is still a replica"))
    })
}

/// It sends other labs' nodes nothing but one `Leaving` per half grace period, so it is always down but never for long.
pub fn announce_shutdown_repeatedly(
    simulation: &mut Simulation,
    Roles { writers, replicas }: Roles,
) -> CheckResult {
    let liar = replicas[0];
    simulation.network.filter = Some(Box::new(move |packet| {
        packet.source == Endpoint::Node(liar)
            && !writers.map(Endpoint::Node).contains(&packet.destination)
            && matches!(&packet.payload, Payload::Peer(message) if !matches!(message, PeerMessage::Leaving))
    }));
    require_failed_audit(simulation, liar, get_grace_period(simulation) / 2, |simulation| {
        for index in (0..simulation.nodes.len()).filter(|index| *index != liar && !writers.contains(index)) {
            simulation.send_peer_message(liar, index, PeerMessage::Leaving);
        }
        Ok(())
    })
}

/// It answers no challenge, and causes a seal with a new incarnation twice per grace period.
pub fn seal_before_audit_fails(simulation: &mut Simulation, Roles { replicas, .. }: Roles) -> CheckResult {
    capture_audit_messages(simulation, replicas[0]);
    require_failed_audit(simulation, replicas[0], get_grace_period(simulation) / 2, |simulation| {
        simulation.inject_fault(Fault::EmptyDisk, replicas[0], MILLISECOND)
    })
}

/// It answers no challenge, and asks to move its replica to the lab's other node shortly before the audit would fail.
pub fn move_before_audit_fails(
    simulation: &mut Simulation,
    Roles { writers, replicas }: Roles,
) -> CheckResult {
    require_failure_after_escape(simulation, vec![replicas[0]], |simulation| {
        simulation.grow_lab(simulation.nodes[replicas[0]].lab)?;
        (0..simulation.nodes.len()).for_each(|index| simulation.publish_membership(index));
        let successor = simulation.nodes[simulation.nodes.len() - 1].id;
        let directory = simulation.merge_directories()?;
        let shard = directory.find_shard(&simulation.pool.labs[0].id, &[]).expect("lab 0 has a shard").id;
        let message = PeerMessage::Shard(shard, ShardMessage::RequestMove(successor));
        simulation.send_peer_message(replicas[0], writers[0], message);
        Ok(())
    })
}

/// Its lab drains it shortly before the audit would fail. The new node answers no challenge either.
pub fn drain_before_audit_fails(simulation: &mut Simulation, Roles { replicas, .. }: Roles) -> CheckResult {
    require_failure_after_escape(simulation, vec![replicas[0], simulation.nodes.len()], |simulation| {
        simulation.inject_fault(Fault::DrainedNode, replicas[0], MILLISECOND)
    })
}

/// It is honest, but its disk is full. It must fail no audit, and the shard must still get a fifth copy.
pub fn replace_full_replica(simulation: &mut Simulation, Roles { replicas, .. }: Roles) -> CheckResult {
    simulation.run_for(5 * SECOND)?;
    let (full_node, disk) = (simulation.nodes[replicas[0]].id, &simulation.nodes[replicas[0]].disk);
    disk.set_capacity(disk.get_used_bytes());
    simulation.grow_lab(simulation.nodes[replicas[0]].lab)?;
    (0..simulation.nodes.len()).for_each(|index| simulation.publish_membership(index));
    (0..10).try_for_each(|_| simulation.require_put().map(drop))?;
    simulation.wait_until(SECOND, 600 * SECOND + 4 * get_grace_period(simulation), |simulation| {
        require_no_failed_audit(simulation)?;
        let shard = simulation.merge_directories()?.find_shard(&simulation.pool.labs[0].id, &[]);
        let is_replica = shard.expect("lab 0 has a shard").descriptor.has_replica_node(&full_node);
        Ok(is_replica.then_some("the full node is still a replica"))
    })
}

/// The first replica keeps the shard's only value just long enough to answer the pending challenges. For each, it sends
/// the result of `build_request` to all other replicas, until a reply contains that value.
fn require_failure_despite_fetches(
    simulation: &mut Simulation,
    Roles { replicas, .. }: Roles,
    build_request: fn(ShardId, &RecordHeader) -> Payload,
) -> CheckResult {
    let (liar, last_head) = (replicas[0], simulation.list_targets()[0].last_head.clone());
    let Record { header, value } =
        simulation.require_get()?.get_page().expect("it is a read").records[0].clone();
    let value = value.expect("the record is live");
    let client = Endpoint::Client(simulation.add_client(simulation.nodes[liar].lab));
    let (challenges, has_value) = (AuditInbox::default(), Rc::new(Cell::new(false)));
    let (captured, is_received, expected) = (challenges.clone(), has_value.clone(), value.clone());
    simulation.network.diversion = Some(Box::new(move |packet| {
        let reply = match (packet.source, &packet.payload) {
            _ if ![client, Endpoint::Node(liar)].contains(&packet.destination) => return false,
            (Endpoint::Node(from), Payload::Peer(PeerMessage::Audit(shard, message)))
                if matches!(
                    message,
                    AuditMessage::Challenge { .. }
                        | AuditMessage::SpotCheck(SpotCheckMessage::Challenge { .. })
                ) =>
            {
                captured.borrow_mut().push((from, *shard, message.clone()));
                is_received.set(false);
                return true;
            }
            (_, Payload::Peer(message)) => encode(message),
            (_, Payload::Response(_, Ok(response))) => encode(response),
            _ => return false,
        };
        let contains_value = reply.windows(expected.len()).any(|bytes| bytes == expected);
        is_received.set(is_received.get() || contains_value);
        contains_value || packet.destination == client
    }));
    require_failed_audit(simulation, liar, SECOND / 10, |simulation| {
        if has_value.take() {
            for (auditor, shard, challenge) in challenges.take() {
                let answer = match challenge {
                    AuditMessage::Challenge { nonce, records } => {
                        let (value, signature) = (value.clone(), last_head.signature.clone());
                        let answers = vec![AuditAnswer::Value { value, signature }; records.len()];
                        AuditMessage::Answer { nonce, answers }
                    }
                    AuditMessage::SpotCheck(SpotCheckMessage::Challenge { nonce, records }) => {
                        let digest = SpotCheckMessage::compute_digest(
                            nonce,
                            simulation.nodes[liar].id.lab,
                            &vec![value.clone(); records.len()],
                        );
                        AuditMessage::SpotCheck(SpotCheckMessage::Answer(digest))
                    }
                    _ => unreachable!("only challenges are captured"),
                };
                simulation.send_peer_message(liar, auditor, PeerMessage::Audit(shard, answer));
            }
        }
        for &source in replicas[1..].iter().filter(|_| !challenges.borrow().is_empty()) {
            let payload = build_request(last_head.shard, &header);
            let sender = if matches!(payload, Payload::Peer(_)) { Endpoint::Node(liar) } else { client };
            simulation.send_packet(Packet { source: sender, destination: Endpoint::Node(source), payload });
        }
        Ok(())
    })
}

/// Drops all challenges for the nodes `liars`, and calls `escape` after three quarters of the first audit's deadline.
fn require_failure_after_escape(
    simulation: &mut Simulation,
    liars: Vec<usize>,
    escape: impl FnOnce(&mut Simulation) -> CheckResult,
) -> CheckResult {
    simulation.require_put()?;
    let has_challenge = Rc::new(Cell::new(false));
    let is_dropped = has_challenge.clone();
    simulation.network.diversion = Some(Box::new(move |packet| {
        let is_challenge =
            matches!(packet.payload, Payload::Peer(PeerMessage::Audit(_, AuditMessage::Challenge { .. })))
                && liars.iter().any(|&liar| packet.destination == Endpoint::Node(liar));
        is_dropped.set(is_dropped.get() || is_challenge);
        is_challenge
    }));
    simulation
        .wait_until(SECOND, 600 * SECOND, |_| Ok((!has_challenge.get()).then_some("no audit has started")))?;
    let duration = get_grace_period(simulation).max(60 * SECOND) * 3 / 4;
    simulation.run_for(duration)?;
    escape(simulation)?;
    simulation.wait_until(SECOND, duration, |simulation| {
        let has_failed =
            simulation.list_cores().any(|(_, core)| core.get_status().counters.failed_audits > 0);
        Ok((!has_failed).then_some("a lab has escaped an audit by moving its replica"))
    })
}

/// Returns the audit messages for node `liar`, whose core never receives them.
fn capture_audit_messages(simulation: &mut Simulation, liar: usize) -> AuditInbox {
    let inbox = AuditInbox::default();
    let captured = inbox.clone();
    simulation.network.diversion = Some(Box::new(move |packet| match (packet.source, &packet.payload) {
        (Endpoint::Node(from), Payload::Peer(PeerMessage::Audit(shard, message)))
            if packet.destination == Endpoint::Node(liar) =>
        {
            captured.borrow_mut().push((from, *shard, message.clone()));
            true
        }
        _ => false,
    }));
    inbox
}

/// Calls `evade` once per `interval` until node `liar` has failed an audit.
fn require_failed_audit(
    simulation: &mut Simulation,
    liar: usize,
    interval: u64,
    mut evade: impl FnMut(&mut Simulation) -> CheckResult,
) -> CheckResult {
    let expected = (simulation.nodes[liar].id, status::SuspicionReason::FailedAudit);
    simulation.wait_until(interval, 4 * get_grace_period(simulation), |simulation| {
        evade(simulation)?;
        let mut suspicions = simulation.list_cores().flat_map(|(_, core)| core.get_status().suspicions);
        let has_failed = suspicions.any(|suspicion| (suspicion.node, suspicion.reason) == expected);
        Ok((!has_failed).then_some("a replica without values has failed no audit"))
    })
}

fn require_no_failed_audit(simulation: &Simulation) -> CheckResult {
    let has_failed = simulation.list_cores().any(|(_, core)| core.get_status().counters.failed_audits > 0);
    ensure!(!has_failed, Isolation, "an honest replica has failed an audit");
    Ok(())
}

fn get_grace_period(simulation: &Simulation) -> u64 {
    simulation.config.limits.repair_grace_ms * MILLISECOND
}
