//! Scenarios in which slow disks or false reports could keep every campaign from starting a term.

use std::sync::Arc;

use jesper_protocol::{PeerMessage, ShardMessage, message::Report};
use jesper_types::*;

use super::Roles;
use crate::{
    checkers::{CheckResult, ensure},
    faults::Fault,
    network::Endpoint,
    scheduler::{MILLISECOND, SECOND},
    simulation::Simulation,
};

/// Every fsync takes 3 to 12 s, so a promise can take longer than a first campaign lasts.
pub fn restart_pool_on_slow_disks(simulation: &mut Simulation, _: Roles) -> CheckResult {
    let term = get_certified_term(simulation);
    simulation.config.fsync_latency = 6 * SECOND;
    simulation.inject_fault(Fault::PoolPowerLoss, 0, SECOND)?;
    wait_for_later_term(simulation, term, 60 * SECOND, &[])
}

/// Every campaign and commit looks stalled, while one replica claims a higher promise and casts no vote.
pub fn claim_promise_on_slow_disks(
    simulation: &mut Simulation,
    Roles { writers, replicas }: Roles,
) -> CheckResult {
    let term = get_certified_term(simulation);
    simulation.config.fsync_latency = SECOND;
    simulation.network.diversion =
        Some(Box::new(move |packet| packet.destination == Endpoint::Node(replicas[0])));
    simulation.restart_immediately(writers[0])?;
    wait_for_later_term(simulation, term, 15 * SECOND, &replicas[..1])
}

/// A lab moves its replica to another node, and both nodes then report the highest term number.
pub fn exhaust_terms_with_replaced_replica(
    simulation: &mut Simulation,
    Roles { writers, replicas }: Roles,
) -> CheckResult {
    simulation.replace_node(replicas[0], NodeState::Draining)?;
    simulation.run_for(10 * SECOND)?;
    simulation.require_put()?;
    let term = get_certified_term(simulation);
    simulation.config.network_latency = 20 * MILLISECOND;
    simulation.restart_immediately(writers[0])?;
    wait_for_later_term(simulation, term, 3 * SECOND, &[replicas[0], simulation.nodes.len() - 1])?;
    let number = get_certified_term(simulation).number;
    ensure!(number < 10_000, Convergence, "one lab raised the term number to {number}");
    Ok(())
}

/// Requires a certified term above `term` while `liars` keep reporting the highest term number to lab 0.
fn wait_for_later_term(
    simulation: &mut Simulation,
    term: Term,
    timeout: u64,
    liars: &[usize],
) -> CheckResult {
    let report = Arc::new(Report { promised_term: Term { number: u64::MAX, nonce: 0 }, ..Report::default() });
    simulation.wait_until(10 * MILLISECOND, timeout, |simulation| {
        for &liar in liars {
            let shard = simulation.list_targets()[0].shard;
            let message = PeerMessage::Shard(shard, ShardMessage::Report(report.clone()));
            (0..simulation.config.node_counts[0])
                .for_each(|writer| simulation.send_peer_message(liar, writer, message.clone()));
        }
        Ok((get_certified_term(simulation) <= term).then_some("no later term is certified"))
    })?;
    simulation.config.fsync_latency = MILLISECOND;
    simulation.finish_run()
}

fn get_certified_term(simulation: &Simulation) -> Term {
    let shards = simulation.list_cores().flat_map(|(_, core)| core.get_status().shards);
    let owned = shards.filter(|shard| shard.owner == simulation.pool.labs[0].id);
    owned.filter_map(|shard| shard.certified_counter).max().unwrap_or_default().term
}
