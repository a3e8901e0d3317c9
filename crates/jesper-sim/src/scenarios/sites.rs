//! Repairs in a pool of three sites, where each site holds exactly two members of every shard.

use jesper_types::KeyRange;

use super::{Roles, conflicting_lists::repair_beside_lab_that_drains_for_owner};
use crate::{
    checkers::{CheckResult, ensure},
    config::Config,
    scheduler::SECOND,
    simulation::Simulation,
};

pub(super) const SCENARIOS: &[super::Scenario] = list_scenarios![
    repair_with_conflicting_views after create_three_sites,
    replace_replica_within_its_site after create_three_sites,
];

pub fn create_three_sites(config: &mut Config) {
    config.node_counts = [vec![3], vec![1; 11]].concat();
    (config.site_count, config.has_declared_sites) = (Some(3), true);
    config.limits.repair_grace_ms = 3000;
}

pub fn repair_with_conflicting_views(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    repair_beside_lab_that_drains_for_owner(simulation, roles)
}

pub fn replace_replica_within_its_site(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    let (owner, failed) = (simulation.pool.labs[0].id, simulation.nodes[roles.replicas[0]].id);
    simulation.crash_node(roles.replicas[0], false);
    simulation.require_put()?;
    simulation.run_for(60 * SECOND)?;
    for shard in simulation.merge_directories()?.list_shards(&owner, &KeyRange::full()) {
        ensure!(!shard.descriptor.has_replica_node(&failed), Convergence, "the failed node is a replica");
        let labs = shard.descriptor.replicas.iter().map(|replica| replica.node.lab).chain([owner]);
        let mut sites = Vec::from_iter(labs.map(|lab| simulation.membership.get_site(&lab)));
        sites.sort_unstable();
        let is_within_caps = sites.chunk_by(PartialEq::eq).all(|members| members.len() == 2);
        ensure!(is_within_caps, Convergence, "the members are in the sites {sites:?}");
    }
    simulation.finish_run()
}
