//! A scenario in which every node and client sends extreme integers.

use super::Roles;
use crate::{
    checkers::{CheckResult, Property},
    faults::Fault,
    scheduler::SECOND,
    simulation::Simulation,
};

pub(super) const SCENARIOS: &[super::Scenario] = list_scenarios![send_extreme_integers];

/// Any number of members lie, so only two properties remain: nothing panics, and nobody is convicted.
pub fn send_extreme_integers(simulation: &mut Simulation, _: Roles) -> CheckResult {
    simulation.network.mutation_probability = 0.1;
    simulation.config.faults = vec![
        Fault::Crash,
        Fault::PowerLoss,
        Fault::Partition,
        Fault::Split,
        Fault::AddedNode,
        Fault::DrainedNode,
        Fault::EmptyDisk,
        Fault::DroppedMessageType,
    ];
    simulation.config.fault_phase_duration = 15 * SECOND;
    match simulation.run_fault_phase() {
        Err(violation)
            if matches!(violation.property, Property::Robustness | Property::NoFalseConviction) =>
        {
            Err(violation)
        }
        result => {
            if result.is_err() {
                simulation.statistics.increment("runs that a mutated field ended early");
            }
            simulation.check_convictions()
        }
    }
}
