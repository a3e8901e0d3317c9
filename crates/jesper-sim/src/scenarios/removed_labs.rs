//! Scenarios for the erasure of a removed lab's data.

use std::sync::Arc;

use jesper_types::{Decision, MembershipUpdate, SponsorCertificate};

use super::Roles;
use crate::{
    checkers::{CheckResult, ensure},
    config::Config,
    scheduler::SECOND,
    simulation::Simulation,
};

const PERIOD_SECONDS: u64 = 100;
const PERIOD: u64 = PERIOD_SECONDS * SECOND;
const YEAR: u64 = 365 * 86_400 * SECOND;

pub(super) const SCENARIOS: &[super::Scenario] =
    list_scenarios![erase_removed_lab_after_uptime after use_frequent_audits];

fn use_frequent_audits(config: &mut Config) {
    config.node_counts.resize(8, 1);
    (config.limits.audit_interval_ms, config.limits.repair_grace_ms) = (200, 1000);
}

/// Every wall clock jumps past the period, and one replica is down for most of it. That replica keeps its copy for as
/// long as it was down. Meanwhile the others neither copy it again, even after a restart, nor fail its audits.
pub fn erase_removed_lab_after_uptime(
    simulation: &mut Simulation,
    Roles { writers, replicas }: Roles,
) -> CheckResult {
    let lab = simulation.pool.labs[0].id;
    let mut certificate =
        SponsorCertificate::new(Decision::RemoveAndErase { lab, period_seconds: PERIOD_SECONDS });
    for sponsor in &simulation.pool.labs {
        certificate.add_signature(&simulation.membership.pool_id(), sponsor.id, &sponsor.root_key);
    }
    for index in writers {
        simulation.crash_node(index, true);
        simulation.nodes[index].is_destroyed = true;
    }
    Arc::make_mut(&mut simulation.membership)
        .apply_update(&MembershipUpdate::Certificate(certificate.into()), &simulation.verifier)
        .expect("the removal is valid");
    simulation.publish_membership(replicas[0]);
    simulation.run_for(5 * SECOND)?;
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
