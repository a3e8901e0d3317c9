//! Scenarios for the quorums of writes, reads and failover.

use super::Roles;
use crate::{
    checkers::CheckResult, client::Action, liar::carries_commits, scheduler::SECOND, simulation::Simulation,
    workload::create_key,
};

pub(super) const SCENARIOS: &[super::Scenario] = list_scenarios![
    save_with_three_members,
    hide_write_from_three_replicas,
    use_deposed_writer,
    interleave_unfinished_terms,
    truncate_uncertified_commit,
    restart_writer_with_three_replicas,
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
    // In the second campaign, that replica's latest earlier promise names the old writer itself.
    for _ in 0..2 {
        simulation.restart_immediately(writers[0])?;
        simulation.try_put()?;
    }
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

pub fn restart_writer_with_three_replicas(
    simulation: &mut Simulation,
    Roles { writers, replicas }: Roles,
) -> CheckResult {
    simulation.connect_only(&[writers[0], replicas[0], replicas[1], replicas[2]]);
    for _ in 0..2 {
        simulation.restart_immediately(writers[0])?;
        simulation.require_put()?;
        simulation.require_get()?;
    }
    simulation.finish_run()
}

/// Three replicas suffice once both the last writer and the candidate that they promised are up.
pub fn complete_unfinished_failover(
    simulation: &mut Simulation,
    Roles { writers, replicas }: Roles,
) -> CheckResult {
    simulation.connect_only(&[writers[1], replicas[0], replicas[1], replicas[2], replicas[3]]);
    simulation.drop_messages_to(&replicas, carries_commits);
    simulation.run_for(8 * SECOND)?;
    simulation.restart_immediately(writers[1])?;
    simulation.connect_only(&[writers[0], writers[1], replicas[0], replicas[1], replicas[2]]);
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
