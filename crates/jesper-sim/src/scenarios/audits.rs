//! Scenarios in which a replica that stores no value tries to avoid a failed audit, or an honest one must not fail.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
    rc::Rc,
};

use jesper_protocol::{
    PeerMessage, ShardMessage,
    message::{AuditAnswer, AuditMessage},
};
use jesper_types::*;

use super::Roles;
use crate::{
    checkers::{CheckResult, ensure},
    faults::Fault,
    network::{Endpoint, Payload},
    scheduler::{MILLISECOND, SECOND},
    simulation::Simulation,
};

pub(super) const SCENARIOS: &[super::Scenario] = list_scenarios![
    answer_audit_with_other_record,
    fetch_values_after_audit_deadline,
    announce_shutdown_repeatedly,
    seal_before_audit_fails,
    move_before_audit_fails,
    drain_before_audit_fails,
    replace_full_replica,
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

/// It requests the challenged values from the auditor, and answers a retry of the challenge.
pub fn fetch_values_after_audit_deadline(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    let (liar, signature) = (roles.replicas[0], simulation.list_targets()[0].last_head.signature.clone());
    let (inbox, mut challenges) = (capture_audit_messages(simulation, liar), BTreeMap::new());
    require_failed_audit(simulation, liar, SECOND / 4, |simulation| {
        for (auditor, shard, message) in inbox.take() {
            let mut send_message =
                |message| simulation.send_peer_message(liar, auditor, PeerMessage::Audit(shard, message));
            match message {
                AuditMessage::Challenge { nonce, records } => {
                    challenges.insert((auditor, shard), (nonce, records.len(), Vec::new()));
                    records.into_iter().for_each(|record| send_message(AuditMessage::RequestValue(record)));
                }
                AuditMessage::Value(_, value) => {
                    let (nonce, record_count, answers) =
                        challenges.get_mut(&(auditor, shard)).expect("it was requested");
                    answers.push(AuditAnswer::Value { value, signature: signature.clone() });
                    if answers.len() == *record_count {
                        send_message(AuditMessage::Answer {
                            nonce: *nonce,
                            answers: std::mem::take(answers),
                        });
                    }
                }
                _ => {}
            }
        }
        Ok(())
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
        let has_failed =
            simulation.list_cores().any(|(_, core)| core.get_status().counters.failed_audits > 0);
        ensure!(!has_failed, Isolation, "a replica with a full disk has failed an audit");
        let shard = simulation.merge_directories()?.find_shard(&simulation.pool.labs[0].id, &[]);
        let is_replica = shard.expect("lab 0 has a shard").descriptor.has_replica_node(&full_node);
        Ok(is_replica.then_some("the full node is still a replica"))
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

fn get_grace_period(simulation: &Simulation) -> u64 {
    simulation.config.limits.repair_grace_ms * MILLISECOND
}
