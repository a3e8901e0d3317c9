//! Scenarios with a lying owner.

use std::sync::Arc;

use jesper_protocol::{PeerMessage, ShardMessage, message::CertificateNotice};
use jesper_types::wire::{Request, ResumePolicy};
use jesper_types::{Member, Receipt, ReceiptPayload, WRITER_INDEX};

use super::Roles;
use crate::{
    checkers::{CheckResult, ensure},
    config::Threat,
    faults::Fault,
    forgery::Target,
    network::{Endpoint, Payload},
    scheduler::{MILLISECOND, SECOND},
    simulation::Simulation,
};

pub(super) const SCENARIOS: &[super::Scenario] = list_scenarios![
    fork_evenly_and_retire_fifth_replica,
    fork_saved_commit,
    fork_future_counter,
    fork_into_five_branches,
    fork_old_counter_during_outage,
    restart_replica_behind_forked_term,
    resume_on_restarted_node,
    start_term_without_promises,
];

pub(super) const OPEN_BUG_SCENARIOS: &[super::Scenario] = list_scenarios![resume_two_settled_branches];

/// With an accomplice, both branches get a certificate and settle. The replicas of the abandoned one must rejoin.
pub fn resume_two_settled_branches(
    simulation: &mut Simulation,
    Roles { writers, replicas }: Roles,
) -> CheckResult {
    let writer = writers[0];
    [writer, replicas[2]].into_iter().for_each(|index| simulation.nodes[index].has_lied = true);
    simulation.connect_only(&[writer, replicas[0], replicas[1], replicas[2]]);
    simulation.require_put()?;
    let target = select_target(simulation, replicas[3]);
    simulation.fork_next_commit(&target, &[replicas[4]]);
    simulation.run_for(SECOND)?;
    let head = select_target(simulation, replicas[3]).last_head;
    let descriptor =
        &simulation.pool.membership.get_lab(&head.signer.node.lab).expect("it is a founder").first_descriptor;
    let replica_members = (0..).zip(descriptor.replicas);
    let signers =
        replica_members.filter(|(_, member)| replicas[2..].contains(&simulation.node_indexes[&member.node]));
    let sign_receipt = |(member_index, member): (u8, Member)| {
        let payload = ReceiptPayload { head_hash: head.compute_hash(), member };
        let signed = simulation.pool.get_node_key(&member.node).sign(simulation.verifier.pool(), payload);
        Receipt { member_index, signature: signed.signature }
    };
    let receipts = signers.chain([(WRITER_INDEX, head.signer)]).map(sign_receipt).collect();
    let notice = CertificateNotice { counter: head.counter, receipts: Arc::new(receipts) };
    simulation.heal_network();
    simulation.network.filter = Some(Box::new(move |packet| {
        [replicas[3], replicas[4]].map(Endpoint::Node).contains(&packet.source)
            || [replicas[3], replicas[4]].map(Endpoint::Node).contains(&packet.destination)
                && !matches!(
                    packet.payload,
                    Payload::Peer(PeerMessage::Shard(_, ShardMessage::Certificate(_)))
                )
    }));
    for index in [replicas[3], replicas[4]] {
        let message = PeerMessage::Shard(head.shard, ShardMessage::Certificate(notice.clone()));
        simulation.send_peer_message(writer, index, message);
    }
    simulation.run_for(15 * SECOND)?;
    detect_and_resume(simulation)
}

/// One replica gets a longer branch than the saved one. Neither its length nor its counter may win.
pub fn fork_saved_commit(simulation: &mut Simulation, Roles { writers, replicas }: Roles) -> CheckResult {
    simulation.connect_only(&[writers[0], replicas[0], replicas[1], replicas[2]]);
    simulation.require_put()?;
    for _ in 0..3 {
        let target = select_target(simulation, replicas[4]);
        simulation.fork_next_commit(&target, &[]);
    }
    simulation.restart_immediately(writers[0])?;
    detect_and_resume(simulation)
}

/// No branch has three holders, so resuming needs the promises of all five replicas.
pub fn fork_into_five_branches(simulation: &mut Simulation, Roles { replicas, .. }: Roles) -> CheckResult {
    for index in replicas {
        let target = select_target(simulation, index);
        simulation.fork_next_commit(&target, &[]);
    }
    detect_and_resume(simulation)
}

/// Two replicas hold the saved branch and two a longer one, and only the client has the certificate.
/// No node can tell which branch is saved, so the shard must not resume before a request names it.
pub fn fork_evenly_and_retire_fifth_replica(
    simulation: &mut Simulation,
    Roles { writers, replicas }: Roles,
) -> CheckResult {
    simulation.connect_only(&[writers[0], replicas[0], replicas[1], replicas[4]]);
    simulation.drop_messages_to(&replicas, |message| {
        !matches!(message, PeerMessage::Shard(_, ShardMessage::Append { .. }))
    });
    simulation.require_put()?;
    for _ in 0..2 {
        let target = select_target(simulation, replicas[2]);
        simulation.fork_next_commit(&target, &[replicas[3]]);
    }
    writers.into_iter().try_for_each(|index| simulation.inject_fault(Fault::EmptyDisk, index, SECOND))?;
    simulation.retire_nodes(&replicas[4..])?;
    simulation.check_stored_forks()?;
    for _ in 0..10 {
        simulation.resume_forked_shards(false);
        simulation.run_for(SECOND)?;
    }
    simulation.require_forced_seal()
}

/// A restarted replica has missed the start of a forked term, which has no certificate. With another replica retired,
/// the resumption needs its promise.
pub fn restart_replica_behind_forked_term(
    simulation: &mut Simulation,
    Roles { writers, replicas }: Roles,
) -> CheckResult {
    simulation.crash_node(replicas[0], false);
    simulation.network.diversion = Some(Box::new(move |packet| match &packet.payload {
        Payload::Peer(PeerMessage::Shard(_, ShardMessage::Append { .. })) => {
            packet.destination == Endpoint::Node(replicas[4])
        }
        Payload::Peer(PeerMessage::Shard(_, ShardMessage::Receipt { .. })) => true,
        _ => false,
    }));
    let first_term = select_target(simulation, replicas[1]).last_head.counter.term;
    simulation.restart_immediately(writers[0])?;
    simulation.wait_until(MILLISECOND, 5 * SECOND, |simulation| {
        let has_old_term =
            |index: &usize| select_target(simulation, *index).last_head.counter.term == first_term;
        Ok(replicas[1..4].iter().any(has_old_term).then_some("no term has started"))
    })?;
    simulation.retire_nodes(&replicas[4..])?;
    fork_while_owner_is_down(simulation, writers, replicas[1])?;
    // The evidence arrives before the term start.
    simulation.drop_messages_to(&replicas[..1], |message| matches!(message, PeerMessage::Shard(..)));
    simulation.restart_immediately(replicas[0])?;
    simulation.run_for(SECOND)?;
    simulation.finish_run()
}

/// The forked commit is overwritten and never read, and the owner and two replicas are down.
pub fn fork_old_counter_during_outage(
    simulation: &mut Simulation,
    Roles { writers, replicas }: Roles,
) -> CheckResult {
    let old_commits = simulation.statements.commits.clone();
    simulation.require_put()?;
    simulation.statements.commits = old_commits;
    writers.iter().chain(&replicas[3..]).for_each(|&index| simulation.crash_node(index, true));
    let target = select_target(simulation, replicas[0]);
    simulation.fork_old_commit(&target)?;
    detect_and_resume(simulation)
}

/// Neither head can enter a log, so only the exchange of unlogged heads reveals the fork.
pub fn fork_future_counter(simulation: &mut Simulation, Roles { replicas, .. }: Roles) -> CheckResult {
    let target = select_target(simulation, replicas[0]);
    simulation.fork_future_commit(&target)?;
    simulation.finish_run()
}

/// The owner's whole lab is down during the fork. Its only request reaches a restarted node before the evidence does.
pub fn resume_on_restarted_node(
    simulation: &mut Simulation,
    Roles { writers, replicas }: Roles,
) -> CheckResult {
    let target = fork_while_owner_is_down(simulation, writers, replicas[0])?;
    simulation.run_for(20 * SECOND)?;
    simulation.start_node(writers[2])?;
    simulation
        .submit_request(writers[2], Request::Resume { shard: target.shard, policy: ResumePolicy::Lossless });
    simulation.run_for(10 * SECOND)?;
    ensure!(simulation.try_get()?.get_error().is_none(), Convergence, "the shard is still stopped");
    simulation.finish_run()
}

pub fn start_term_without_promises(
    simulation: &mut Simulation,
    Roles { replicas, .. }: Roles,
) -> CheckResult {
    for index in replicas {
        let target = select_target(simulation, index);
        simulation.inject_invalid_term_start(&target)?;
    }
    simulation.finish_run()
}

pub(super) fn select_target(simulation: &mut Simulation, index: usize) -> Target {
    simulation.config.threat = Threat::LyingOwner;
    simulation.list_targets().into_iter().find(|target| target.node == index).expect("the replica is running")
}

fn detect_and_resume(simulation: &mut Simulation) -> CheckResult {
    simulation.heal_faults()?;
    let first_write = simulation
        .history
        .iter()
        .find_map(|call| call.get_saved_write())
        .expect("a scenario starts with a put");
    simulation.check_fork_evidence(first_write.header.counter.commit.term)?;
    simulation.finish_run()
}

/// Crashes `writers`, and then forks a future commit of the shard on node `replica`.
pub(super) fn fork_while_owner_is_down(
    simulation: &mut Simulation,
    writers: [usize; 3],
    replica: usize,
) -> CheckResult<Target> {
    let target = select_target(simulation, replica);
    writers.into_iter().for_each(|index| simulation.crash_node(index, false));
    simulation.fork_future_commit(&target)?;
    Ok(target)
}
