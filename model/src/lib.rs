//! An exhaustive model of one shard's reconfiguration, with an honest owner and one liar per descriptor.
//!
//! The parent and its successors run together: each node learns of the seal at its own time, and failovers,
//! puts and state transfers interleave freely in all of them.

mod actions;
mod config;
mod properties;
mod quorum;
mod state;
mod transitions;

use stateright::{Checker, HasDiscoveries, Model, Property};

pub use crate::actions::Action;
pub use crate::config::{Config, Mutation, Reconfiguration};
use crate::state::State;

const OVERLAP_PROPERTY: &str = "parent and successor overlap";
const MAX_THREADS: usize = 8;

/// The result of one run.
#[derive(Debug)]
pub struct Outcome {
    pub state_count: usize,
    /// Whether a successor saved a put while the parent still had a voting replica.
    pub has_overlap: bool,
    /// The violated invariant, and the actions that lead to it.
    pub violation: Option<(&'static str, Vec<Action>)>,
}

/// Explores every state within `config`'s bounds, and stops at the first violation.
pub fn check_model(config: Config) -> Outcome {
    let thread_count = std::thread::available_parallelism().map_or(1, |count| count.get().min(MAX_THREADS));
    let builder = config.checker().threads(thread_count).finish_when(HasDiscoveries::AnyFailures);
    // Breadth-first search gives short traces, but its queue outgrows memory in a complete run.
    match config.mutation {
        Some(_) => collect_outcome(builder.spawn_bfs().join()),
        None => collect_outcome(builder.spawn_dfs().join()),
    }
}

fn collect_outcome(checker: impl Checker<Config>) -> Outcome {
    let mut discoveries = checker.discoveries();
    Outcome {
        state_count: checker.unique_state_count(),
        has_overlap: discoveries.remove(OVERLAP_PROPERTY).is_some(),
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
            Property::sometimes(OVERLAP_PROPERTY, properties::has_overlapping_generations),
        ]
    }
}
