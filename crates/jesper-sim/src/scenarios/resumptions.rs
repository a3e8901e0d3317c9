//! Scenarios in which a forked shard must stay stopped until its owner resumes it.

use jesper_client::Error;
use jesper_protocol::{PeerMessage, ShardMessage};
use jesper_types::wire::{Refusal, Request, Response, ResumePolicy};
use rand::Rng;

use super::{
    Roles,
    forks::{fork_while_owner_is_down, select_target},
    obstruction::has_writer,
};
use crate::{
    checkers::{CheckResult, ensure},
    faults::Fault,
    scheduler::{MILLISECOND, SECOND},
    simulation::Simulation,
    workload::create_key,
};

pub(super) const SCENARIOS: &[super::Scenario] = list_scenarios![
    restart_writer_without_evidence,
    fork_term_after_failover,
    resume_with_uncertified_split,
    repair_forked_shard,
    repair_lost_copies_of_forked_shard,
];

/// The owner's whole lab is down during the fork, and its writer campaigns before the evidence reaches it.
pub fn restart_writer_without_evidence(
    simulation: &mut Simulation,
    Roles { writers, replicas }: Roles,
) -> CheckResult {
    fork_while_owner_is_down(simulation, writers, replicas[0])?;
    simulation.drop_messages_to(&writers, |message| matches!(message, PeerMessage::Gossip(_)));
    simulation.start_node(writers[0])?;
    ensure!(simulation.try_put()?.get_error().is_some(), ForkEvidence, "stopped replicas saved a write");
    ensure!(!has_writer(simulation), ForkEvidence, "stopped replicas promised a term of the forked era");
    require_stop_until_resumption(simulation)
}

/// The evidence appears only after an ordinary failover has ended the forked term.
pub fn fork_term_after_failover(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    let target = select_target(simulation, roles.replicas[0]);
    simulation.restart_immediately(roles.writers[0])?;
    ensure!(simulation.try_put()?.get_error().is_none(), Convergence, "the failover did not complete");
    simulation.fork_future_commit(&target)?;
    require_stop_until_resumption(simulation)
}

/// The resumption certifies a split of the forked term. Its successors are still stopped, so it must not answer `Done`.
pub fn resume_with_uncertified_split(
    simulation: &mut Simulation,
    Roles { writers, replicas }: Roles,
) -> CheckResult {
    let target = select_target(simulation, replicas[0]);
    simulation.drop_messages_to(&[writers.as_slice(), &replicas].concat(), |message| {
        use ShardMessage::*;
        matches!(message, PeerMessage::Shard(_, Receipt { .. } | Probe(_) | Report(_)))
    });
    // Three replicas cannot certify the seal among themselves.
    replicas[3..].iter().for_each(|&index| simulation.crash_node(index, false));
    let key = Some(create_key(2).as_bytes().to_vec());
    simulation.submit_request(writers[0], Request::Split { shard: target.shard, key });
    simulation.run_for(SECOND)?;
    writers.into_iter().for_each(|index| simulation.crash_node(index, false));
    simulation.fork_future_commit(&target)?;
    replicas[3..].iter().try_for_each(|&index| simulation.start_node(index))?;
    simulation.check_fork_evidence(target.last_head.counter.term)?;
    simulation.heal_faults()?;
    simulation.run_for(5 * SECOND)?;
    let request = Request::Resume { shard: target.shard, policy: ResumePolicy::Lossless };
    let response = simulation.call_node(writers[0], request)?;
    ensure!(
        matches!(response, Some(Response::Refused(Refusal::Moved(_)))),
        Convergence,
        "the resumption of a shard with stopped successors returned {response:?}"
    );
    simulation.finish_run()
}

/// The request reaches a restarted node of the owner before the evidence does.
pub fn repair_forked_shard(simulation: &mut Simulation, Roles { writers, replicas }: Roles) -> CheckResult {
    let target = fork_while_owner_is_down(simulation, writers, replicas[0])?;
    let writer = writers[simulation.rng.random_range(0..writers.len())];
    simulation.start_node(writer)?;
    let request = Request::Resume { shard: target.shard, policy: ResumePolicy::Repair };
    simulation.submit_request(writer, request.clone());
    simulation.run_for(15 * SECOND)?;
    let response = simulation.call_node(writer, request)?;
    let is_refused = matches!(response, Some(Response::Refused(Refusal::Forked(_))));
    ensure!(is_refused, ForkEvidence, "the repair of a forked shard returned {response:?}");
    require_stop_until_resumption(simulation)
}

/// Every node that knows the fork loses its disk. A client reports it again during or after the repair.
pub fn repair_lost_copies_of_forked_shard(
    simulation: &mut Simulation,
    Roles { writers, replicas }: Roles,
) -> CheckResult {
    let others = (0..simulation.nodes.len()).filter(|index| !replicas.contains(index));
    others.for_each(|index| simulation.crash_node(index, false));
    fork_while_owner_is_down(simulation, writers, replicas[0])?;
    let core = simulation.get_core(replicas[0]).expect("the replica is running");
    let evidence = core.list_evidence().next().expect("the fork has evidence").0.clone();
    replicas.into_iter().try_for_each(|index| simulation.inject_fault(Fault::EmptyDisk, index, SECOND))?;
    simulation.heal_faults()?;
    simulation.run_for(10 * SECOND)?;
    let submit_resume = |simulation: &mut Simulation, policy| {
        let directory = simulation.merge_directories()?;
        let shard = directory.find_shard(&simulation.pool.labs[0].id, &[]).expect("lab 0 has a shard").id;
        simulation.submit_request(writers[0], Request::Resume { shard, policy });
        CheckResult::Ok(())
    };
    let max_delay = MILLISECOND << simulation.rng.random_range(0..14);
    let delay = simulation.rng.random_range(0..max_delay);
    submit_resume(simulation, ResumePolicy::Repair)?;
    simulation.run_for(delay)?;
    simulation.submit_request(writers[0], Request::ReportEvidence(evidence));
    simulation.history.iter_mut().for_each(|call| call.outcome = None);
    simulation.allow_lost_writes();
    let repeat_resume = |simulation: &mut Simulation, policy| {
        (0..10).try_for_each(|_| simulation.run_for(SECOND).and_then(|()| submit_resume(simulation, policy)))
    };
    repeat_resume(simulation, ResumePolicy::Repair)?;
    require_stop(simulation)?;
    repeat_resume(simulation, ResumePolicy::Forced { saved_head: None })?;
    simulation.finish_run()
}

fn require_stop_until_resumption(simulation: &mut Simulation) -> CheckResult {
    require_stop(simulation)?;
    simulation.finish_run()
}

fn require_stop(simulation: &mut Simulation) -> CheckResult {
    simulation.heal_faults()?;
    simulation.run_for(10 * SECOND)?;
    for try_call in [Simulation::try_get, Simulation::try_put] {
        let error = try_call(simulation)?.get_error();
        ensure!(matches!(error, Some(Error::Forked(_))), ForkEvidence, "a forked shard returned {error:?}");
    }
    Ok(())
}
