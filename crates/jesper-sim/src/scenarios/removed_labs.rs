//! Scenarios for the erasure of a removed lab's data.

use std::sync::Arc;

use jesper_types::{Decision, SponsoredProposal, wire::Request};

use super::Roles;
use super::proposals::{collect_votes, confirm_with_votes};
use super::quarantine::{count_quarantined_bytes, quarantine_store, wait_for_quarantine_erasure};
use crate::{
    checkers::{CheckResult, ensure},
    config::Config,
    faults::Fault,
    network::Endpoint,
    scheduler::SECOND,
    simulation::Simulation,
};

const PERIOD_SECONDS: u64 = 100;
const PERIOD: u64 = PERIOD_SECONDS * SECOND;
const YEAR: u64 = 365 * 86_400 * SECOND;

pub(super) const SCENARIOS: &[super::Scenario] = list_scenarios![
    erase_removed_lab_after_uptime after use_frequent_audits,
    erase_quarantine_with_last_copies_after_period after use_frequent_audits,
    extend_period_without_replicas after use_fourteen_labs,
    withhold_extension_of_period after use_frequent_audits,
    extend_period_after_erasure after use_frequent_audits,
    remove_lab_after_extension after use_frequent_audits
];

fn use_frequent_audits(config: &mut Config) {
    config.node_counts.resize(8, 1);
    (config.limits.audit_interval_ms, config.limits.repair_grace_ms) = (200, 1000);
}

fn use_fourteen_labs(config: &mut Config) {
    config.node_counts.resize(14, 1);
}

/// Every wall clock jumps past the period, and one replica is down for most of it. That replica keeps its copy for as
/// long as it was down. Meanwhile the others neither copy it again, even after a restart, nor fail its audits.
pub fn erase_removed_lab_after_uptime(
    simulation: &mut Simulation,
    Roles { writers, replicas }: Roles,
) -> CheckResult {
    remove_first_lab(simulation, Roles { writers, replicas })?;
    simulation.nodes.iter_mut().for_each(|node| node.clock_offset = YEAR as i64);
    simulation.crash_node(replicas[0], true);
    simulation.run_for(PERIOD - 10 * SECOND)?;
    simulation.start_node(replicas[0])?;
    require_holders(simulation, &replicas, &replicas)?;

    simulation.run_for(15 * SECOND)?;
    require_holders(simulation, &replicas, &replicas[..1])?;
    simulation.restart_immediately(replicas[1])?;
    simulation.run_for(PERIOD - 30 * SECOND)?;
    require_holders(simulation, &replicas, &replicas[..1])?;
    let failed_audit_count =
        simulation.get_core(replicas[0]).map(|core| core.get_status().counters.failed_audits);
    ensure!(failed_audit_count == Some(0), NoFalseConviction, "{failed_audit_count:?} audits have failed");

    // The power fails while the erasure is being written, which can also lose a quarter of the process's uptime.
    simulation.wait_until(SECOND / 10_000, 30 * SECOND, |simulation| {
        Ok(require_holders(simulation, &replicas, &[]).err().map(|_| "the last replica keeps its copy"))
    })?;
    simulation.restart_immediately(replicas[0])?;
    simulation.run_for(PERIOD / 2)?;
    // A learner, which stood in for the replica that was down, can have copied the shard too.
    require_holders(simulation, &Vec::from_iter(0..simulation.nodes.len()), &[])
}

/// Two replicas lose their disks, and a third quarantines its store. That stays for as long as the removed lab's data does.
pub fn erase_quarantine_with_last_copies_after_period(
    simulation: &mut Simulation,
    roles: Roles,
) -> CheckResult {
    remove_first_lab(simulation, roles)?;
    simulation.run_for(10 * SECOND)?;
    for &index in &roles.replicas[..2] {
        simulation.inject_fault(Fault::EmptyDisk, index, SECOND)?;
        simulation.run_for(10 * SECOND)?;
    }
    // With an odd seed, the other replicas have erased their copies, so none of them contacts the node.
    simulation.run_for(simulation.config.seed % 2 * 2 * PERIOD)?;
    let index = roles.replicas[2];
    quarantine_store(simulation, index)?;
    simulation.run_for(PERIOD / 2)?;
    ensure!(
        count_quarantined_bytes(simulation, index) > 0,
        Retention,
        "Node({index}) has erased its quarantine early"
    );
    wait_for_quarantine_erasure(simulation, index)
}

/// The other labs extend the period while all five replicas are cut off, which they remain beyond its former end.
pub fn extend_period_without_replicas(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    remove_first_lab(simulation, roles)?;
    let (_, others): (Vec<_>, Vec<_>) =
        list_running_nodes(simulation).into_iter().partition(|index| roles.replicas.contains(index));
    let [inside, outside] =
        [&roles.replicas[..], &others].map(|side| Vec::from_iter(side.iter().copied().map(Endpoint::Node)));
    simulation.block_links(&inside, &outside);
    simulation.block_links(&outside, &inside);
    let extension = sponsor_extension(simulation, 3);
    let votes = collect_votes(simulation, &extension, &others)?;
    let certificate = confirm_with_votes(simulation, &extension, &votes, &others)?;
    ensure!(certificate.is_some(), Convergence, "the extension has no certificate");
    simulation.submit_request(others[0], Request::PublishMembership(Vec::from_iter(certificate)));
    simulation.run_for(3 * PERIOD / 2)?;
    require_holders(simulation, &roles.replicas, &roles.replicas)?;
    simulation.heal_network();
    simulation.run_for(PERIOD)?;
    require_holders(simulation, &roles.replicas, &roles.replicas)?;
    simulation.run_for(PERIOD)?;
    require_holders(simulation, &roles.replicas, &[])
}

/// An extension has its votes, and every node loses power. Its certificate is published only after the former period.
pub fn withhold_extension_of_period(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    remove_first_lab(simulation, roles)?;
    let (extension, indexes) = (sponsor_extension(simulation, 3), list_running_nodes(simulation));
    let votes = collect_votes(simulation, &extension, &indexes)?;
    indexes.iter().try_for_each(|&index| simulation.restart_immediately(index))?;
    simulation.run_for(3 * PERIOD / 2)?;
    let certificate = confirm_with_votes(simulation, &extension, &votes, &indexes)?;
    ensure!(certificate.is_some(), Convergence, "the extension has no certificate");
    require_holders(simulation, &roles.replicas, &roles.replicas)
}

/// An extension that comes too late must not be confirmed.
pub fn extend_period_after_erasure(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    remove_first_lab(simulation, roles)?;
    simulation.run_for(PERIOD + 10 * SECOND)?;
    require_holders(simulation, &roles.replicas, &[])?;
    let (extension, indexes) = (sponsor_extension(simulation, 3), list_running_nodes(simulation));
    let votes = collect_votes(simulation, &extension, &indexes)?;
    let certificate = confirm_with_votes(simulation, &extension, &votes, &indexes)?;
    ensure!(certificate.is_none(), Retention, "the period of erased data is extended");
    Ok(())
}

/// The publication of an extension would not end a reservation, so its votes must leave none.
pub fn remove_lab_after_extension(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    remove_first_lab(simulation, roles)?;
    let removal = simulation.pool.sponsor_decision(Decision::Remove(simulation.pool.labs[1].id), None);
    let indexes = list_running_nodes(simulation);
    for sponsored in [sponsor_extension(simulation, 3), removal] {
        let vote_count = collect_votes(simulation, &sponsored, &indexes)?.len();
        ensure!(
            vote_count == indexes.len(),
            Convergence,
            "{:?} has {vote_count} votes",
            sponsored.proposal.decision
        );
    }
    Ok(())
}

fn remove_first_lab(simulation: &mut Simulation, Roles { writers, replicas }: Roles) -> CheckResult {
    let update = simulation.pool.confirm_proposal(sponsor_extension(simulation, 1));
    for index in writers {
        simulation.crash_node(index, true);
        simulation.nodes[index].is_destroyed = true;
    }
    Arc::make_mut(&mut simulation.membership)
        .apply_update(&update, &simulation.verifier)
        .expect("the removal is valid");
    simulation.publish_membership(replicas[0]);
    simulation.run_for(5 * SECOND)
}

fn sponsor_extension(simulation: &Simulation, period_count: u64) -> SponsoredProposal {
    let (lab, period_seconds) = (simulation.pool.labs[0].id, period_count * PERIOD_SECONDS);
    simulation.pool.sponsor_decision(Decision::RemoveAndErase { lab, period_seconds }, None)
}

fn list_running_nodes(simulation: &Simulation) -> Vec<usize> {
    simulation.list_cores().map(|(index, _)| index).collect()
}

/// Requires that exactly the nodes `expected` among `indexes` store a shard of lab 0.
fn require_holders(simulation: &Simulation, indexes: &[usize], expected: &[usize]) -> CheckResult {
    let holds_shard = |index: &usize| {
        simulation.get_core(*index).is_some_and(|core| {
            let shards =
                core.ledger().list_shards().into_iter().filter_map(|id| core.directory().get_shard(&id));
            shards.map(|shard| shard.descriptor.owner).any(|owner| owner == simulation.pool.labs[0].id)
        })
    };
    let actual = Vec::from_iter(indexes.iter().copied().filter(holds_shard));
    ensure!(
        actual == expected,
        Retention,
        "nodes {actual:?} hold the removed lab's shard; expected {expected:?}"
    );
    Ok(())
}
