//! An exhaustive model of one shard's reconfiguration, with an honest owner and one liar per descriptor.
//!
//! The parent and its successors run together: each node learns of the seal at its own time, and failovers,
//! puts and state transfers interleave freely in all of them. [`forced_seals`] is a second model, of destroyed replicas,
//! and [`possible_loss`] a third, of what clients refuse afterwards. [`old_disks`] follows one write through two restored disks,
//! [`two_liars`] checks another lab's reads against a lying owner and replica, and
//! [`full_replicas`] the read votes of replicas that cannot catch up.
//! [`late_promises`] checks the confirmation of promises and receipts, and [`overdue_writers`] when a repair stops waiting for a writer.
//! [`leases`] checks that a forced seal outlasts the leases of retired replicas, and [`retirements`] that those cannot renew them.
//! [`membership_checks`] checks that a confirmed revocation binds a writer that has missed it.
//! [`lab_lists`] compares two ways to order the changes of a lab's list.
//! [`pool_decisions`] checks the order of the sponsors' decisions, and [`erasures`] the end of a removed lab's period.

pub mod erasures;
pub mod forced_seals;
pub mod full_replicas;
pub mod lab_lists;
pub mod late_promises;
pub mod leases;
pub mod membership_checks;
pub mod old_disks;
pub mod overdue_writers;
pub mod pool_decisions;
pub mod possible_loss;
pub mod retirements;
pub mod two_liars;

mod actions;
mod config;
mod properties;
mod quorum;
mod state;
mod transitions;

use std::{fmt::Debug, hash::Hash, process::ExitCode};

use stateright::{Checker, HasDiscoveries, Model, Property};

pub use crate::actions::Action;
pub use crate::config::{Config, Mutation, Reconfiguration};
use crate::state::State;

const COVERAGE_PROPERTY: &str = "the run is not vacuous";
const MAX_THREADS: usize = 8;

/// The result of one run.
#[derive(Debug)]
pub struct Outcome<A> {
    pub state_count: usize,
    /// Whether the run reached the situation that its model exists for.
    pub has_coverage: bool,
    /// The violated invariant, and the actions that lead to it.
    pub violation: Option<(&'static str, Vec<A>)>,
}

impl<A: Debug> Outcome<A> {
    pub fn print_result(self) -> ExitCode {
        let Some((invariant, actions)) = self.violation else {
            println!("no violation in {} states", self.state_count);
            return ExitCode::SUCCESS;
        };
        println!("violated after {} states: {invariant}", self.state_count);
        actions.iter().for_each(|action| println!("  {action:?}"));
        ExitCode::FAILURE
    }
}

/// Explores every state of `model`, and stops at the first violation.
pub fn check_model<M>(model: M, expects_violation: bool) -> Outcome<M::Action>
where
    M: Model<State: Clone + Hash + PartialEq + Send + Sync, Action: Clone + PartialEq>
        + Send
        + Sync
        + 'static,
{
    let thread_count = std::thread::available_parallelism().map_or(1, |count| count.get().min(MAX_THREADS));
    let builder = model.checker().threads(thread_count).finish_when(HasDiscoveries::AnyFailures);
    // Breadth-first search gives short traces, but its queue outgrows memory in a complete run.
    if expects_violation {
        collect_outcome(builder.spawn_bfs().join())
    } else {
        collect_outcome(builder.spawn_dfs().join())
    }
}

fn collect_outcome<M>(checker: impl Checker<M>) -> Outcome<M::Action>
where
    M: Model<State: Clone + PartialEq, Action: Clone + PartialEq>,
{
    let mut discoveries = checker.discoveries();
    Outcome {
        state_count: checker.unique_state_count(),
        has_coverage: discoveries.remove(COVERAGE_PROPERTY).is_some(),
        violation: discoveries.into_iter().next().map(|(name, path)| (name, path.into_actions())),
    }
}

impl Model for Config {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![self.build_initial_state()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        self.list_actions(state, actions);
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        self.apply_action(&mut next, action);
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("no saved write is lost", properties::check_saved_writes),
            Property::always("reads are fresh", properties::check_read_freshness),
            Property::always("two honest replicas hold the data", properties::check_copy_count),
            Property::sometimes(COVERAGE_PROPERTY, properties::has_overlapping_generations),
        ]
    }
}
