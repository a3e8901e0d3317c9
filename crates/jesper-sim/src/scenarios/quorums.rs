//! Scenarios for the quorums of writes, reads and failover.

use std::sync::Arc;

use jesper_protocol::{PeerMessage, ShardMessage, message::Report};
use jesper_types::Term;

use super::{Roles, campaigns::get_certified_term};
use crate::{
    checkers::{CheckResult, ensure},
    client::Action,
    liar::carries_commits,
    scheduler::SECOND,
    simulation::Simulation,
    workload::create_key,
};

pub(super) const SCENARIOS: &[super::Scenario] = list_scenarios![
    save_with_three_members,
    hide_write_from_three_replicas,
    use_deposed_writer,
    interleave_unfinished_terms,
    truncate_uncertified_commit,
    restart_writer_with_three_replicas,
    keep_term_with_three_replicas,
    claim_promise_beside_three_replicas,
    hide_write_from_remaining_replicas,
    complete_unfinished_failover,
    read_with_owner_offline,
    diverge_with_two_liars,
    write_with_future_clock,
];

/// Three receipts can share only the liar with the next term's quorum.
pub fn save_with_three_members(
    simulation: &mut Simulation,
    Roles { writers, replicas }: Roles,
) -> CheckResult {
    simulation.start_lying(replicas[4]);
    simulation.connect_only(&[writers[0], replicas[0], replicas[4]]);
    simulation.try_put()?;
    simulation.connect_only(&[writers[1], replicas[1], replicas[2], replicas[3], replicas[4]]);
    simulation.require_put()?;
    simulation.finish_run()
}

/// Three replicas, with or without a node of the owner that was not the writer, can all miss a saved write.
pub fn hide_write_from_three_replicas(
    simulation: &mut Simulation,
    Roles { writers, replicas }: Roles,
) -> CheckResult {
    simulation.start_lying(replicas[4]);
    simulation.connect_only(&[writers[0], replicas[0], replicas[1], replicas[4]]);
    simulation.require_put()?;
    simulation.connect_only(&[writers[1], replicas[2], replicas[3], replicas[4]]);
    simulation.try_get()?;
    simulation.try_put()?;
    // A fourth replica lets the quorum check pass, but the candidate cannot fetch the write that it reports.
    simulation.connect_only(&[writers[1], replicas[1], replicas[2], replicas[3], replicas[4]]);
    simulation.drop_messages_to(&[writers[1], replicas[2], replicas[3]], crate::liar::is_fetch_reply);
    simulation.run_for(8 * SECOND)?;
    simulation.try_put()?;
    simulation.finish_run()
}

/// The old writer and three replicas lack a saved write. Only one replica's promise reveals the newer term.
pub fn use_deposed_writer(simulation: &mut Simulation, Roles { writers, replicas }: Roles) -> CheckResult {
    simulation.start_lying(replicas[4]);
    simulation.connect_only(&[writers[1], replicas[0], replicas[1], replicas[2], replicas[4]]);
    simulation.drop_messages_to(&[replicas[2]], carries_commits);
    simulation.require_put()?;
    simulation.connect_only(&[writers[0], replicas[2], replicas[3], replicas[4]]);
    simulation.try_get()?;
    simulation.restart_immediately(writers[0])?;
    simulation.try_put()?;
    simulation.finish_run()
}

/// Each term reaches too few replicas. Receipts of different terms must not add up to a certificate.
pub fn interleave_unfinished_terms(
    simulation: &mut Simulation,
    Roles { writers, replicas }: Roles,
) -> CheckResult {
    simulation.start_lying(replicas[4]);
    simulation.connect_only(&[writers[0], replicas[0], replicas[4]]);
    simulation.try_put()?;
    simulation.connect_only(&[writers[1], replicas[1], replicas[2], replicas[3], replicas[4]]);
    simulation.drop_messages_to(&replicas[1..3], carries_commits);
    simulation.run_for(8 * SECOND)?;
    simulation.connect_only(&[writers[2], replicas[0], replicas[1], replicas[2], replicas[4]]);
    simulation.drop_messages_to(&[replicas[0], replicas[2]], carries_commits);
    simulation.run_for(8 * SECOND)?;
    simulation.try_get()?;
    simulation.connect_only(&[writers[1], replicas[0], replicas[2], replicas[3], replicas[4]]);
    simulation.require_put()?;
    simulation.finish_run()
}

/// A replica must drop a commit that the next term did not adopt. The two heads at its sequence are no fork.
pub fn truncate_uncertified_commit(
    simulation: &mut Simulation,
    Roles { writers, replicas }: Roles,
) -> CheckResult {
    simulation.connect_only(&[writers[0], replicas[0]]);
    simulation.try_put()?;
    simulation.connect_only(&[writers[1], replicas[1], replicas[2], replicas[3], replicas[4]]);
    simulation.require_put()?;
    simulation.connect_only(&[writers[1], replicas[0], replicas[1], replicas[2]]);
    simulation.require_put()?;
    simulation.finish_run()
}

/// The restarted writer opens no term, and makes no replica promise one, until a fourth replica returns. Its own lab still reads.
pub fn restart_writer_with_three_replicas(
    simulation: &mut Simulation,
    Roles { writers, replicas }: Roles,
) -> CheckResult {
    for fourth_replica in [replicas[3], replicas[4]] {
        simulation.connect_only(&[writers[0], replicas[0], replicas[1], replicas[2]]);
        simulation.restart_immediately(writers[0])?;
        let prepare_count =
            simulation.count_shard_messages(|_, message| matches!(message, ShardMessage::Prepare { .. }));
        simulation.run_for(8 * SECOND)?;
        ensure!(simulation.try_put()?.get_error().is_some(), Durability, "three replicas started a term");
        ensure!(prepare_count.get() == 0, Robustness, "the node campaigned with three replicas");
        simulation.require_get()?;
        simulation.connect_only(&[writers[0], replicas[0], replicas[1], replicas[2], fourth_replica]);
        simulation.require_put()?;
        simulation.require_get()?;
        // Three replicas cannot certify a commit without the writer, so they need its certificate before the restart.
        simulation.run_for(2 * SECOND)?;
    }
    simulation.finish_run()
}

/// A node that is not the preferred one writes with three replicas. Neither the preferred node's return, nor a
/// delegation, nor a fourth replica that cannot promise yet may end its term.
pub fn keep_term_with_three_replicas(
    simulation: &mut Simulation,
    Roles { writers, replicas }: Roles,
) -> CheckResult {
    simulation.crash_node(writers[0], false);
    simulation.require_put()?;
    replicas[3..].iter().for_each(|&index| simulation.crash_node(index, false));
    let term = get_certified_term(simulation);
    simulation.require_put()?;
    simulation.start_node(writers[0])?;
    simulation.set_cpu_percent(writers[1], 100);
    for round in 0..40 {
        if round == 20 {
            simulation.drop_messages_to(&replicas[3..4], carries_commits);
            simulation.start_node(replicas[3])?;
        }
        simulation.run_for(SECOND / 2)?;
        simulation.measure_put()?;
    }
    ensure!(get_certified_term(simulation) == term, Robustness, "the term has changed");
    // After a restart, once the delegate's lease has ended, the nodes must name the cause instead of redirecting.
    simulation.crash_node(replicas[3], false);
    simulation.restart_immediately(writers[1])?;
    simulation.run_for(7 * SECOND)?;
    let error = simulation.try_put()?.get_error().map(ToString::to_string);
    ensure!(
        error.as_ref().is_some_and(|error| error.contains("no quorum")),
        Robustness,
        "the put gave {error:?}"
    );
    simulation.finish_run()
}

/// One replica is down, and another claims a later promise but would promise nothing. The writer must keep its term.
pub fn claim_promise_beside_three_replicas(
    simulation: &mut Simulation,
    Roles { writers, replicas }: Roles,
) -> CheckResult {
    simulation.crash_node(replicas[3], false);
    simulation.drop_messages_to(&replicas[4..], |message| {
        matches!(message, PeerMessage::Shard(_, ShardMessage::Prepare { .. }))
    });
    let report = Arc::new(Report { promised_term: Term { number: 1000, nonce: 0 }, ..Report::default() });
    let claim = PeerMessage::Shard(simulation.list_targets()[0].shard, ShardMessage::Report(report));
    for _ in 0..100 {
        simulation.measure_put()?;
        simulation.send_peer_message(replicas[4], writers[0], claim.clone());
        simulation.run_for(SECOND / 4)?;
    }
    simulation.finish_run()
}

/// As [`use_deposed_writer`], but the write's two honest replicas are destroyed, so the three others can start a term.
/// They must wait for the node that one of them has promised.
pub fn hide_write_from_remaining_replicas(
    simulation: &mut Simulation,
    Roles { writers, replicas }: Roles,
) -> CheckResult {
    simulation.start_lying(replicas[4]);
    simulation.connect_only(&[writers[1], replicas[0], replicas[1], replicas[2], replicas[4]]);
    simulation.drop_messages_to(&[replicas[2]], carries_commits);
    simulation.require_put()?;
    simulation.crash_node(writers[1], false);
    simulation.retire_nodes(&replicas[..2])?;
    let nodes = [writers[0], replicas[2], replicas[3], replicas[4]];
    simulation.connect_only(&nodes);
    nodes.into_iter().for_each(|index| simulation.publish_membership(index));
    // In the second campaign, that replica's latest earlier promise names the old writer itself.
    for _ in 0..2 {
        simulation.run_for(3 * SECOND)?;
        simulation.restart_immediately(writers[0])?;
        let is_refused = simulation.try_put()?.get_error().is_some();
        ensure!(is_refused, Durability, "a term started without the saved write");
    }
    Ok(())
}

/// The last writer's term cannot continue after a candidate's promises. Any four replicas then start the next one.
pub fn complete_unfinished_failover(
    simulation: &mut Simulation,
    Roles { writers, replicas }: Roles,
) -> CheckResult {
    simulation.connect_only(&[writers[1], replicas[0], replicas[1], replicas[2], replicas[3]]);
    simulation.drop_messages_to(&replicas, carries_commits);
    simulation.run_for(8 * SECOND)?;
    simulation.restart_immediately(writers[1])?;
    simulation.connect_only(&[writers[0], replicas[0], replicas[1], replicas[2], replicas[4]]);
    simulation.require_put()?;
    simulation.finish_run()
}

/// Four replicas certify the writer's last commit among themselves, although only one received it.
pub fn read_with_owner_offline(
    simulation: &mut Simulation,
    Roles { writers, replicas }: Roles,
) -> CheckResult {
    simulation.connect_only(&[writers[0], replicas[0]]);
    simulation.try_put()?;
    simulation.connect_only(&replicas[..4]);
    simulation.require_get()?;
    simulation.finish_run()
}

/// Two liars can certify divergent heads. That is outside the trust model, but must convict nobody.
pub fn diverge_with_two_liars(
    simulation: &mut Simulation,
    Roles { writers, replicas }: Roles,
) -> CheckResult {
    simulation.start_lying(replicas[3]);
    simulation.start_lying(replicas[4]);
    simulation.connect_only(&[writers[0], replicas[0], replicas[3], replicas[4]]);
    simulation.require_put()?;
    simulation.allow_lost_writes();
    simulation.connect_only(&[writers[1], replicas[1], replicas[2], replicas[3], replicas[4]]);
    simulation.require_put()?;
    simulation.heal_faults()?;
    simulation.run_for(30 * SECOND)?;
    simulation.check_convictions()
}

/// The writer's machine, which also runs the client, is a day ahead for one put. Later request ids must not expire.
pub fn write_with_future_clock(simulation: &mut Simulation, Roles { writers, .. }: Roles) -> CheckResult {
    let offset = 86_400 * SECOND;
    simulation.nodes[writers[0]].clock_offset = offset as i64;
    let mut write = simulation.create_put(create_key(0));
    write.request_id.created_at += offset;
    simulation.run_call(0, simulation.pool.labs[0].id, Action::Write(write))?;
    simulation.finish_run()
}
