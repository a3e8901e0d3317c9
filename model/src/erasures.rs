//! The erasure of a removed lab's data against an extension of its period, with one lying lab among seven.
//!
//! The first period can end at any node at any time, and the extended one ends nowhere. The liar approves the erasure
//! and votes for the extension.

use clap::ValueEnum;
use stateright::{Model, Property};

use crate::COVERAGE_PROPERTY;

const HONEST_COUNT: usize = 6;
const QUORUM: usize = (HONEST_COUNT + 1 + 3) / 2;

#[derive(Clone, Copy, Debug)]
pub struct Config {
    pub mutation: Option<Mutation>,
}

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub enum Mutation {
    /// A node erases by its own uptime.
    SkipApprovals,
    /// Only a node that holds the extension's certificate withholds its approval.
    ApproveAfterVote,
    VoteAfterApproval,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Node {
    has_period_ended: bool,
    has_approved: bool,
    has_voted: bool,
    has_extension: bool,
    has_erased: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct State([Node; HONEST_COUNT]);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    EndPeriod,
    Approve,
    Vote,
    ApplyExtension,
    Erase,
}

impl State {
    fn has_quorum(&self, is_counted: fn(&&Node) -> bool) -> bool {
        1 + self.0.iter().filter(is_counted).count() >= QUORUM
    }

    fn is_extended(&self) -> bool {
        self.has_quorum(|node| node.has_voted)
    }
}

impl Model for Config {
    type State = State;
    type Action = (usize, Action);

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Self::Action>) {
        use Action::*;
        actions.extend((0..HONEST_COUNT).flat_map(|index| {
            [EndPeriod, Approve, Vote, ApplyExtension, Erase].map(|action| (index, action))
        }));
    }

    fn next_state(&self, state: &State, (index, action): Self::Action) -> Option<State> {
        let (mut next, has_mutation) = (state.clone(), |mutation| self.mutation == Some(mutation));
        let node = &mut next.0[index];
        let is_due = node.has_period_ended && !node.has_extension;
        match action {
            Action::EndPeriod => node.has_period_ended = true,
            Action::Approve if is_due && (!node.has_voted || has_mutation(Mutation::ApproveAfterVote)) => {
                node.has_approved = true
            }
            Action::Vote
                if !(node.has_approved || node.has_erased) || has_mutation(Mutation::VoteAfterApproval) =>
            {
                node.has_voted = true
            }
            Action::ApplyExtension if state.is_extended() => node.has_extension = true,
            Action::Erase
                if is_due
                    && (state.has_quorum(|node| node.has_approved)
                        || has_mutation(Mutation::SkipApprovals)) =>
            {
                node.has_erased = true
            }
            _ => return None,
        }
        next.0.sort_unstable();
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always("no copy is erased if the extension has a certificate", |_, state| {
                !state.is_extended() || state.0.iter().all(|node| !node.has_erased)
            }),
            Property::<Self>::sometimes(COVERAGE_PROPERTY, |_, state| {
                state.0.iter().all(|node| node.has_erased) && state.0.iter().any(|node| node.has_voted)
            }),
        ]
    }
}
