//! A deterministic simulator. It runs the production event loop, state machines, store and client library on a
//! simulated network, disk and clock, injects faults, and checks each promise. See `docs/internals/testing.md`.

mod arbitrary;
mod busy_owner_run;
mod checkers;
mod client;
mod collusion;
mod config;
mod connections;
mod faults;
mod forged_openings;
mod forgery;
mod iteration;
mod key_mix;
mod liar;
mod load;
mod load_run;
mod machine;
mod mutation;
mod network;
mod node;
mod objects;
mod replayed_statements;
mod scale;
mod scenarios;
mod scheduler;
mod simulation;
mod statistics;
mod trace;
mod traffic;
mod workload;

use std::panic::{AssertUnwindSafe, catch_unwind};

use jesper_types::fault_injection::{DISABLED_RULE, Rule, SIMULATES_SIGNATURES};

pub use crate::{
    busy_owner_run::BusyOwnerRun,
    checkers::{Property, Violation},
    load_run::{LoadRun, MachineFault},
    scale::{PhaseReport, ScaleRun},
    scenarios::{OPEN_BUG_SCENARIOS, SCENARIOS, Scenario},
    statistics::Statistics,
};
use crate::{checkers::CheckResult, config::Config, simulation::Simulation};

#[derive(Clone, Copy, Debug, Default)]
pub struct Options {
    /// A safety rule that the production code skips, to show that a checker then fails.
    pub disabled_rule: Option<Rule>,
    /// Makes [`run_seed`] destroy any number of disks, and accept the losses that are reported.
    pub has_mass_loss: bool,
    /// Prints every event to standard output.
    pub is_tracing: bool,
}

/// Runs the pool, workload and faults that `seed` determines.
pub fn run_seed(seed: u64, options: Options) -> Result<Statistics, Violation> {
    let config =
        if options.has_mass_loss { Config::from_mass_loss_seed(seed) } else { Config::from_seed(seed) };
    run_simulation(config, options, |simulation| {
        if simulation.config.has_colluding_owner {
            simulation.start_collusion();
        }
        simulation.run_fault_phase()?;
        simulation.check_minimal_quorums()?;
        simulation.finish_run()
    })
}

/// Runs `script` on a new pool. A panic in it is a violation.
fn run_simulation(
    config: Config,
    options: Options,
    script: impl FnOnce(&mut Simulation) -> CheckResult,
) -> CheckResult<Statistics> {
    DISABLED_RULE.set(options.disabled_rule);
    SIMULATES_SIGNATURES.set(true);
    let result = catch_unwind(AssertUnwindSafe(|| {
        let mut simulation = Simulation::start(config, options.is_tracing)?;
        let result = script(&mut simulation);
        simulation.trace_shards();
        result.map(|()| simulation.statistics)
    }));
    DISABLED_RULE.set(None);
    SIMULATES_SIGNATURES.set(false);
    result.unwrap_or_else(|panic| {
        let message =
            panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
        Err(Property::Robustness.create_violation(format!("panic: {}", message.unwrap_or_default())))
    })
}
