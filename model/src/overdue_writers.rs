//! When a candidate with three remaining replicas stops waiting for a writer that it cannot reach itself.
//!
//! Links fail and heal, replicas learn of the writer and of the removals at their own times, and reports become outdated.
//! [`crate::possible_loss`] checks what clients conclude from the seal, and allows it at any time.

use clap::ValueEnum;
use stateright::{Model, Property};

use crate::COVERAGE_PROPERTY;

const REPLICA_COUNT: usize = 3;
pub const PROGRESS_PROPERTY: &str = "current reports make an unreachable writer overdue";

#[derive(Clone, Copy, Debug)]
pub struct Config {
    /// The index of a replica that reports anything.
    pub liar: Option<usize>,
    pub checks_progress: bool,
    pub mutation: Option<Mutation>,
}

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub enum Mutation {
    /// Only the candidate's failure detector decides.
    IgnoreReports,
    AcceptTwoReports,
    /// A report without a list of writers confirms the failure.
    AcceptMissingList,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Replica {
    knows_removals: bool,
    /// The writer signed the last head, or has a promise.
    knows_writer: bool,
    finds_writer_down: bool,
    /// Whether this replica has known and reached the writer in every state so far.
    has_always_reached_writer: bool,
    /// Whether the candidate's latest report of this replica lists the writer. `None` without a list.
    report: Option<bool>,
    is_report_current: bool,
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub struct State {
    replicas: [Replica; REPLICA_COUNT],
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Event {
    LearnRemovals,
    LearnWriter,
    ToggleLink,
    Report(Option<bool>),
}

impl Config {
    fn is_writer_overdue(&self, state: &State) -> bool {
        let count_reports = |report| state.replicas.iter().filter(|replica| replica.report == report).count();
        match self.mutation {
            None => count_reports(Some(false)) == REPLICA_COUNT,
            Some(Mutation::IgnoreReports) => true,
            Some(Mutation::AcceptTwoReports) => count_reports(Some(false)) >= 2,
            Some(Mutation::AcceptMissingList) => count_reports(Some(true)) == 0,
        }
    }
}

impl Model for Config {
    type State = State;
    type Action = (usize, Event);

    /// Any subset of the replicas knows the writer.
    fn init_states(&self) -> Vec<State> {
        let create_state = |subset: u8| State {
            replicas: std::array::from_fn(|index| {
                let knows_writer = subset >> index & 1 == 1;
                Replica { knows_writer, has_always_reached_writer: knows_writer, ..Replica::default() }
            }),
        };
        (0..1 << REPLICA_COUNT).map(create_state).collect()
    }

    fn actions(&self, state: &State, actions: &mut Vec<Self::Action>) {
        for (index, own) in state.replicas.iter().enumerate() {
            let true_report = own.knows_removals.then_some(own.knows_writer && !own.finds_writer_down);
            let reports = [None, Some(false), Some(true)].into_iter();
            let reports = reports.filter(|report| *report == true_report || self.liar == Some(index));
            let events = [Event::LearnRemovals, Event::LearnWriter, Event::ToggleLink];
            actions.extend(reports.map(Event::Report).chain(events).map(|event| (index, event)));
        }
    }

    fn next_state(&self, state: &State, (index, event): Self::Action) -> Option<State> {
        let mut next = state.clone();
        let own = &mut next.replicas[index];
        match event {
            Event::LearnRemovals => own.knows_removals = true,
            Event::LearnWriter => own.knows_writer = true,
            Event::ToggleLink => {
                (own.finds_writer_down, own.has_always_reached_writer) = (!own.finds_writer_down, false);
            }
            Event::Report(report) => own.report = report,
        }
        own.is_report_current = matches!(event, Event::Report(_));
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(
                "no honest replica has always reached an overdue writer",
                |config, state| {
                    let mut honest = (0..REPLICA_COUNT).filter(|&index| config.liar != Some(index));
                    !config.is_writer_overdue(state)
                        || honest.all(|index| !state.replicas[index].has_always_reached_writer)
                },
            ),
            Property::<Self>::always(PROGRESS_PROPERTY, |config, state| {
                let is_ready =
                    |own: &Replica| own.knows_removals && own.finds_writer_down && own.is_report_current;
                !config.checks_progress
                    || !state.replicas.iter().all(is_ready)
                    || config.is_writer_overdue(state)
            }),
            Property::<Self>::sometimes(COVERAGE_PROPERTY, Self::is_writer_overdue),
        ]
    }
}
