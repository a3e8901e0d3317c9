//! Scenarios in which one lab other than the owner tries to block a failover or an audit.

use std::{cell::RefCell, rc::Rc};

use jesper_protocol::{
    PeerMessage, ShardMessage,
    message::{AuditMessage, FetchReply, FetchRequest, RecordAddress},
};
use jesper_types::{status::ShardRole, *};

use super::Roles;
use crate::{
    checkers::{CheckResult, ensure},
    network::{Endpoint, Packet, Payload},
    scheduler::{MILLISECOND, SECOND},
    simulation::Simulation,
};

pub(super) const SCENARIOS: &[super::Scenario] = list_scenarios![
    pad_promise_to_frame_limit,
    send_endless_empty_pages,
    occupy_all_exports,
    replace_own_audit,
];

/// The limit of the real transport. The simulated network has none.
const MAX_FRAME_BYTES: usize = 32 << 20;
const FAILOVER_TIMEOUT: u64 = 90 * SECOND;
const FETCHING_NODE_COUNT: u8 = 16;

/// A promise that just fits in a frame would make the term start that cites it impossible to send.
pub fn pad_promise_to_frame_limit(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    simulation.start_lying(roles.replicas[0]);
    let liar = simulation.nodes[roles.replicas[0]].liar.as_mut().expect("the replica lies");
    liar.promised_branch_length = (MAX_FRAME_BYTES - 512) / size_of::<Hash>();
    simulation.restart_immediately(roles.writers[0])?;
    simulation.require_put()?;
    for commit in simulation.statements.commits.values() {
        let byte_count = encode(commit).len();
        ensure!(byte_count <= MAX_FRAME_BYTES, Robustness, "a writer signed a commit of {byte_count} bytes");
    }
    simulation.finish_run()
}

/// The replica from which the candidate first copies the index sends empty pages without end.
pub fn send_endless_empty_pages(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    let next_page = Rc::new(RefCell::new(None::<Packet>));
    let captured = next_page.clone();
    simulation.network.filter = Some(Box::new(move |packet| {
        let Payload::Peer(PeerMessage::Shard(_, ShardMessage::Fetched { reply, .. })) = &packet.payload
        else {
            return false;
        };
        let is_replaced = matches!(reply, FetchReply::Page { page, .. } if page.is_last)
            && captured.borrow().as_ref().is_none_or(|first| first.source == packet.source);
        if is_replaced {
            captured.replace(Some(packet.clone()));
        }
        is_replaced
    }));
    require_failover(simulation, roles, |simulation| {
        let Some(mut packet) = next_page.borrow().clone() else { return };
        clear_page(&mut packet, 0);
        simulation.send_packet(packet.clone());
        clear_page(&mut packet, 1);
        next_page.replace(Some(packet));
    })?;
    ensure!(next_page.borrow().is_some(), Convergence, "the failover needed no state transfer");
    Ok(())
}

/// Many nodes of a lab that is no member start transfers on every replica, and acknowledge no page.
pub fn occupy_all_exports(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    // A transfer stays open only if it has more pages than its window.
    for _ in 0..400 {
        simulation.require_put()?;
    }
    let is_outside = |index: &usize| !roles.writers.contains(index) && !roles.replicas.contains(index);
    let lab = simulation.nodes[(0..).find(is_outside).expect("the pool has seven labs")].id.lab;
    let shard = simulation.list_targets()[0].last_head.shard;
    let request = FetchRequest::default();
    let mut sent_at = 0;
    require_failover(simulation, roles, |simulation| {
        let now = simulation.scheduler.now;
        if now < sent_at + 10 * SECOND {
            return;
        }
        sent_at = now;
        for seed in 0..FETCHING_NODE_COUNT {
            let from = NodeId { lab, key: SecretKey::from_seed([seed; 32]).public_key() };
            for index in roles.replicas {
                let core = &mut simulation.nodes[index].process.as_mut().expect("the replica runs").core;
                core.handle_message(
                    now,
                    from,
                    PeerMessage::Shard(shard, ShardMessage::Fetch(request.clone())),
                );
            }
        }
    })
}

/// A replica that keeps one value answers every other challenge with a request to recheck that value.
pub fn replace_own_audit(simulation: &mut Simulation, Roles { replicas, .. }: Roles) -> CheckResult {
    let saved = simulation.require_put()?.get_saved_write().expect("the put succeeded");
    let shard = saved.shard.id;
    let record = RecordAddress { key: saved.header.key.clone(), counter: saved.header.counter };
    let (liar, kept) = (Endpoint::Node(replicas[0]), [record.clone()]);
    let auditors = Rc::new(RefCell::new(Vec::new()));
    let captured = auditors.clone();
    simulation.network.filter = Some(Box::new(move |packet| {
        let is_unanswered = packet.destination == liar
            && matches!(
                &packet.payload,
                Payload::Peer(PeerMessage::Audit(_, AuditMessage::Challenge { records, .. })) if *records != kept
            );
        captured.borrow_mut().extend(is_unanswered.then_some(packet.source));
        is_unanswered
    }));
    let recheck = AuditMessage::Recheck { node: simulation.nodes[replicas[0]].id, record };
    let payload = Payload::Peer(PeerMessage::Audit(shard, recheck));
    let Limits { repair_grace_ms, audit_interval_ms, .. } = simulation.config.limits;
    simulation.wait_until(
        SECOND / 2,
        (repair_grace_ms + 100 * audit_interval_ms) * MILLISECOND,
        |simulation| {
            for destination in auditors.take() {
                simulation.send_packet(Packet { source: liar, destination, payload: payload.clone() });
            }
            let has_failed =
                simulation.list_cores().any(|(_, core)| core.get_status().counters.failed_audits > 0);
            Ok((!has_failed).then_some("a replica that returns only one value has failed no audit"))
        },
    )
}

pub(super) fn has_writer(simulation: &Simulation) -> bool {
    let mut shards = simulation.list_cores().flat_map(|(_, core)| core.get_status().shards);
    shards.any(|shard| (shard.owner, shard.role) == (simulation.pool.labs[0].id, ShardRole::Writer))
}

/// Stops the writer, and calls `obstruct` periodically until another node has replaced it.
fn require_failover(
    simulation: &mut Simulation,
    Roles { writers, .. }: Roles,
    mut obstruct: impl FnMut(&mut Simulation),
) -> CheckResult {
    simulation.crash_node(writers[0], true);
    simulation.wait_until(SECOND / 2, FAILOVER_TIMEOUT, |simulation| {
        obstruct(simulation);
        Ok((!has_writer(simulation)).then_some("one lying lab blocks the failover"))
    })?;
    simulation.finish_run()
}

/// Replaces the transfer page in `packet` by an empty one, and adds `index_step` to its index.
fn clear_page(packet: &mut Packet, index_step: u64) {
    if let Payload::Peer(PeerMessage::Shard(_, ShardMessage::Fetched { reply, .. })) = &mut packet.payload
        && let FetchReply::Page { index, page, .. } = reply
    {
        (*index, **page) = (*index + index_step, Default::default());
    }
}
