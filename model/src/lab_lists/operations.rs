//! Each command signs an operation with the hashes of its parents. Nodes keep the union, and a revocation wins.

use clap::ValueEnum;
use stateright::{Model, Property};

use super::{COMMAND_COUNT, HONEST_LAB_COUNT, HONEST_QUORUM};
use crate::COVERAGE_PROPERTY;

pub const ROTATION_PROPERTY: &str = "no root key has two successors";

#[derive(Clone, Copy, Debug)]
pub struct Config {
    pub kinds: [Kind; COMMAND_COUNT],
    pub mutation: Option<Mutation>,
}

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub enum Kind {
    /// Changes a node that no other command changes.
    ChangeNode,
    /// Issues a key to the one user.
    IssueKey,
    RevokeUser,
    Rotation,
}

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub enum Mutation {
    /// A node keeps the longer history instead of the union.
    KeepLongerHistory,
    /// A revocation covers only the keys among its ancestors.
    RevokeOnlyKnownKeys,
}

/// Each set has one bit for each command, or for each honest lab.
#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct State {
    operation_sets: [u8; HONEST_LAB_COUNT],
    ancestor_sets: [Option<u8>; COMMAND_COUNT],
    confirmation_sets: [u8; COMMAND_COUNT],
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    /// Signs the operation `index` after those in the set `ancestors`.
    Sign { index: usize, ancestors: u8 },
    /// The command, a peer or the lying lab sends the operation `index` with its ancestors.
    Deliver { index: usize, lab: usize },
}

impl State {
    fn is_ancestor(&self, earlier: usize, later: usize) -> bool {
        self.ancestor_sets[later].is_some_and(|ancestors| ancestors >> earlier & 1 == 1)
    }
}

impl Config {
    fn list_operations(&self, set: u8, kind: Kind) -> impl Iterator<Item = usize> {
        (0..COMMAND_COUNT).filter(move |&index| set >> index & 1 == 1 && self.kinds[index] == kind)
    }

    fn is_valid_key(&self, state: &State, set: u8, key: usize) -> bool {
        self.list_operations(set, Kind::RevokeUser).all(|revocation| match self.mutation {
            Some(Mutation::RevokeOnlyKnownKeys) => !state.is_ancestor(key, revocation),
            _ => state.is_ancestor(revocation, key),
        })
    }
}

impl Model for Config {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for index in 0..COMMAND_COUNT {
            match state.ancestor_sets[index] {
                None => {
                    let views = state.operation_sets.into_iter().chain([0]);
                    actions.extend(views.map(|ancestors| Action::Sign { index, ancestors }))
                }
                Some(_) => actions.extend((0..HONEST_LAB_COUNT).map(|lab| Action::Deliver { index, lab })),
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        match action {
            Action::Sign { index, ancestors } => next.ancestor_sets[index] = Some(ancestors),
            Action::Deliver { index, lab } => {
                let (history, own) =
                    (state.ancestor_sets[index]? | 1 << index, &mut next.operation_sets[lab]);
                *own = match self.mutation {
                    Some(Mutation::KeepLongerHistory) if history.count_ones() > own.count_ones() => history,
                    Some(Mutation::KeepLongerHistory) => *own,
                    _ => *own | history,
                };
                next.confirmation_sets[index] |= (*own >> index & 1) << lab;
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always("a lab keeps each operation that it has confirmed", |_, state| {
                let keeps_operation = |index: usize, lab: usize| {
                    state.confirmation_sets[index] >> lab & 1 <= state.operation_sets[lab] >> index & 1
                };
                (0..COMMAND_COUNT).all(|index| (0..HONEST_LAB_COUNT).all(|lab| keeps_operation(index, lab)))
            }),
            Property::<Self>::always("a valid key is later than every revocation", |config, state| {
                state.operation_sets.into_iter().all(|set| {
                    let keys = config.list_operations(set, Kind::IssueKey);
                    keys.filter(|&key| config.is_valid_key(state, set, key)).all(|key| {
                        config
                            .list_operations(set, Kind::RevokeUser)
                            .all(|other| state.is_ancestor(other, key))
                    })
                })
            }),
            Property::<Self>::always(ROTATION_PROPERTY, |config, state| {
                state.operation_sets.into_iter().all(|set| {
                    let rotations = Vec::from_iter(config.list_operations(set, Kind::Rotation));
                    let is_ordered =
                        |left, right| state.is_ancestor(left, right) || state.is_ancestor(right, left);
                    rotations
                        .iter()
                        .all(|&left| rotations.iter().all(|&right| left == right || is_ordered(left, right)))
                })
            }),
            Property::<Self>::sometimes(COVERAGE_PROPERTY, |_, state| {
                state.confirmation_sets.iter().all(|labs| labs.count_ones() >= HONEST_QUORUM)
            }),
        ]
    }
}
