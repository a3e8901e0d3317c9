//! Repairs while all nodes of a lab are down.

use jesper_types::KeyRange;

use super::Roles;
use crate::{checkers::CheckResult, config::Config, scheduler::SECOND, simulation::Simulation};

pub(super) const SCENARIOS: &[super::Scenario] = list_scenarios![
    replace_replica_of_failed_lab after create_large_labs,
];

const GRACE_SECONDS: u64 = 30;

pub fn create_large_labs(config: &mut Config) {
    config.node_counts = [vec![3], vec![6; 7]].concat();
    config.limits.repair_grace_ms = GRACE_SECONDS * 1000;
}

/// The replica moves to another lab after one grace period, not after one for each node of its lab.
pub fn replace_replica_of_failed_lab(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    simulation.require_put()?;
    let (owner, failed_lab) = (simulation.pool.labs[0].id, simulation.nodes[roles.replicas[0]].id.lab);
    for index in 0..simulation.nodes.len() {
        if simulation.nodes[index].id.lab == failed_lab {
            simulation.crash_node(index, false);
        }
    }
    simulation.wait_until(SECOND, 2 * GRACE_SECONDS * SECOND, |simulation| {
        let shards = simulation.merge_directories()?.list_shards(&owner, &KeyRange::full());
        let mut replicas = shards.iter().flat_map(|shard| shard.descriptor.replicas);
        Ok(replicas.any(|replica| replica.node.lab == failed_lab).then_some("the failed lab holds a replica"))
    })?;
    simulation.finish_run()
}
