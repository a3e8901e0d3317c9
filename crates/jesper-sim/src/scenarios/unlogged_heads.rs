//! Scenarios in which a lying writer gives two replicas conflicting heads that neither can replay.

use std::{ops::Range, sync::Arc};

use jesper_types::{
    wire::{Refusal, Request, Response},
    *,
};

use super::{Roles, forks::select_target};
use crate::{
    checkers::{CheckResult, ensure},
    forgery::Target,
    network::Endpoint,
    scheduler::{MILLISECOND, SECOND},
    simulation::Simulation,
};

pub(super) const SCENARIOS: &[super::Scenario] = list_scenarios![
    stop_holder_of_unlogged_head,
    stop_holder_of_rejected_head,
    restart_isolated_holder_of_unlogged_head,
    hide_fork_among_invalid_heads,
    report_fork_after_invalid_heads,
    report_head_to_isolated_replica,
];

/// Enough for one message to arrive and be processed.
const PROCESSING_TIME: u64 = 20 * MILLISECOND;

/// The first holder loses power directly after the head arrives, and stays down.
pub fn stop_holder_of_unlogged_head(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    let target = select_target(simulation, roles.replicas[0]);
    append_future_commits(simulation, &target, roles.replicas[0], 0..1)?;
    simulation.crash_node(roles.replicas[0], true);
    append_future_commits(simulation, &target, roles.replicas[1], 0..1)?;
    require_evidence(simulation, &target)
}

/// One replica rejects the next commit for its root, and loses power before the writer signs the valid one. It stays down.
pub fn stop_holder_of_rejected_head(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    let target = select_target(simulation, roles.replicas[0]);
    let counter = Counter { sequence: target.last_head.counter.sequence + 1, ..target.last_head.counter };
    let head = Head { counter, tree_root: [1; 32], ..*target.last_head };
    let head = simulation.pool.get_node_key(&head.signer.node).sign(simulation.verifier.pool(), head);
    simulation
        .send_as_writer(roles.replicas[0], Arc::new(Commit { head, body: CommitBody::Write(Vec::new()) }));
    simulation.run_for(PROCESSING_TIME)?;
    simulation.crash_node(roles.replicas[0], true);
    simulation.try_put()?;
    require_evidence(simulation, &target)
}

/// The first holder loses power, and reaches no other replica for a minute.
pub fn restart_isolated_holder_of_unlogged_head(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    let target = select_target(simulation, roles.replicas[0]);
    simulation.connect_only(&[roles.writers[0], roles.replicas[0]]);
    append_future_commits(simulation, &target, roles.replicas[0], 0..1)?;
    simulation.restart_immediately(roles.replicas[0])?;
    simulation.run_for(60 * SECOND)?;
    simulation.heal_network();
    append_future_commits(simulation, &target, roles.replicas[1], 0..1)?;
    require_evidence(simulation, &target)
}

/// Each side of the fork follows 500 other invalid heads, and thousands more follow it.
pub fn hide_fork_among_invalid_heads(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    let target = select_target(simulation, roles.replicas[0]);
    for (index, start) in [(roles.replicas[0], 10_000), (roles.replicas[1], 20_000)] {
        simulation.connect_only(&[roles.writers[0], index]);
        for offsets in [start..start + 500, 0..1, start + 500..start + 3000] {
            append_future_commits(simulation, &target, index, offsets)?;
        }
    }
    simulation.heal_network();
    require_evidence(simulation, &target)
}

/// The owner fills its share on every replica. Clients of other labs then report the two sides of the fork.
pub fn report_fork_after_invalid_heads(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    let target = select_target(simulation, roles.replicas[0]);
    for index in roles.replicas {
        let start = 10_000 * (index as u64 + 1);
        append_future_commits(simulation, &target, index, start..start + 1100)?;
    }
    for &index in &roles.replicas[..2] {
        let commit = simulation.create_future_commit(&target, 0);
        simulation.submit_request(index, Request::Deliver(commit));
    }
    require_evidence(simulation, &target)
}

/// A node that cannot pass a head on must not acknowledge it, because the head would not survive its destruction.
pub fn report_head_to_isolated_replica(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    let target = select_target(simulation, roles.replicas[0]);
    let head = simulation.create_future_commit(&target, 0).head.clone();
    let response = report_head(simulation, target.node, &head, true)?;
    ensure!(
        matches!(response, Some(Response::Refused(Refusal::Unavailable(_)))),
        ForkEvidence,
        "the only holder of a head answered {response:?}"
    );
    let response = report_head(simulation, target.node, &head, false)?;
    ensure!(matches!(response, Some(Response::Evidence(_))), Convergence, "a replica answered {response:?}");
    simulation.retire_nodes(&[target.node])?;
    append_future_commits(simulation, &target, roles.replicas[1], 0..1)?;
    require_evidence(simulation, &target)
}

/// Sends node `index` one commit per sequence offset, on the connection of the target's writer.
fn append_future_commits(
    simulation: &mut Simulation,
    target: &Target,
    index: usize,
    offsets: Range<u64>,
) -> CheckResult {
    for offset in offsets {
        let commit = simulation.create_future_commit(target, offset);
        simulation.send_as_writer(index, commit);
    }
    simulation.run_for(PROCESSING_TIME)
}

/// Returns the response of node `index`. With `is_isolated`, its messages to other nodes are lost.
fn report_head(
    simulation: &mut Simulation,
    index: usize,
    head: &Signed<Head>,
    is_isolated: bool,
) -> CheckResult<Option<Response>> {
    simulation.network.filter =
        Some(Box::new(move |packet| is_isolated && packet.source == Endpoint::Node(index)));
    let response = simulation.call_node(index, Request::ReportHead(Box::new(head.clone())));
    simulation.heal_network();
    response
}

fn require_evidence(simulation: &mut Simulation, target: &Target) -> CheckResult {
    simulation.check_fork_evidence(target.last_head.counter.term)?;
    simulation.finish_run()
}
