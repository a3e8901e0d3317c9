//! The votes for the sponsors' decisions, in a pool of seven labs with one node each.
//!
//! A lying lab holds every complete proposal. It signs every vote and confirmation, and delivers each request and
//! certificate to any node at any time. Of the three decisions, the first two exclude each other, as two removals from
//! seven labs or two amendments with one number do. [`crate::erasures`] covers the period of a removed lab.

use clap::ValueEnum;
use stateright::{Model, Property};

use crate::COVERAGE_PROPERTY;

const HONEST_COUNT: usize = 6;
const DECISION_COUNT: u8 = 3;
/// A set of decisions has one bit for each.
const EXCLUSIVE_DECISIONS: u8 = 0b011;
const REMOVED_LAB_INDEX: usize = 0;

#[derive(Clone, Copy, Debug)]
pub struct Config {
    /// Whether decision 0 removes an honest lab, which changes the quorum.
    pub removes_lab: bool,
    pub mutation: Option<Mutation>,
}

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub enum Mutation {
    /// A node applies any proposal that meets its conditions.
    AcceptSponsorsAlone,
    /// Votes of a majority suffice, which can share only the liar with another one.
    AcceptMajority,
    IgnoreReservation,
    /// Only the publishing command checks the conditions.
    SkipConditions,
    /// A node counts the votes for any base.
    IgnoreBase,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Node {
    applied: u8,
    /// The number of decisions before the reserved one, and that decision.
    reservation: Option<(u32, u8)>,
    /// By decision, one bit for each base at which the node has voted.
    votes: [u8; DECISION_COUNT as usize],
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct State {
    nodes: [Node; HONEST_COUNT],
    /// By decision, one bit for each base at which an honest node has confirmed it.
    confirmations: [u8; DECISION_COUNT as usize],
}

/// Each has a node's index and a decision.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Vote(usize, u8),
    Confirm(usize, u8),
    Apply(usize, u8),
}

impl Config {
    fn has_mutation(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }

    fn meets_conditions(&self, applied: u8, decision: u8) -> bool {
        applied & 1 << decision == 0
            && (self.has_mutation(Mutation::SkipConditions)
                || (applied | 1 << decision) & EXCLUSIVE_DECISIONS != EXCLUSIVE_DECISIONS)
    }

    fn has_quorum(&self, state: &State, base: u8, decision: u8) -> bool {
        let removed_count = usize::from(self.removes_lab && base & 1 != 0);
        let base_mask = if self.has_mutation(Mutation::IgnoreBase) { u8::MAX } else { 1 << base };
        let voters = state.nodes[REMOVED_LAB_INDEX + removed_count..].iter();
        let vote_count = 1 + voters.filter(|node| node.votes[usize::from(decision)] & base_mask != 0).count();
        let lab_count = HONEST_COUNT + 1 - removed_count;
        vote_count >= (lab_count + if self.has_mutation(Mutation::AcceptMajority) { 2 } else { 3 }) / 2
    }
}

impl State {
    /// Returns each base and decision of a confirmation.
    fn list_confirmations(&self) -> impl Iterator<Item = (u8, u8)> {
        let pairs = (0..1 << DECISION_COUNT)
            .flat_map(|base| (0..DECISION_COUNT).map(move |decision| (base, decision)));
        pairs.filter(|&(base, decision)| self.confirmations[usize::from(decision)] & 1 << base != 0)
    }

    /// Returns whether each confirmation follows exactly those with a smaller base.
    fn has_one_order(&self) -> bool {
        let mut confirmations = Vec::from_iter(self.list_confirmations());
        confirmations.sort_by_key(|(base, _)| base.count_ones());
        confirmations
            .iter()
            .try_fold(0, |applied, &(base, decision)| (base == applied).then_some(base | 1 << decision))
            .is_some()
    }
}

impl Model for Config {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        for (index, decision) in
            (0..HONEST_COUNT).flat_map(|index| (0..DECISION_COUNT).map(move |decision| (index, decision)))
        {
            actions
                .extend([Action::Vote, Action::Confirm, Action::Apply].map(|create| create(index, decision)));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let (Action::Vote(index, decision)
        | Action::Confirm(index, decision)
        | Action::Apply(index, decision)) = action;
        let mut next = state.clone();
        let (node, decision_index) = (&mut next.nodes[index], usize::from(decision));
        let (position, is_valid) = (node.applied.count_ones(), self.meets_conditions(node.applied, decision));
        let is_free =
            node.reservation.is_none_or(|(reserved, holder)| reserved < position || holder == decision);
        match action {
            Action::Vote(..) if is_valid && (is_free || self.has_mutation(Mutation::IgnoreReservation)) => {
                node.reservation = Some((position, decision));
                node.votes[decision_index] |= 1 << node.applied;
            }
            Action::Confirm(..) if is_valid && self.has_quorum(state, node.applied, decision) => {
                next.confirmations[decision_index] |= 1 << node.applied
            }
            Action::Apply(..)
                if state.confirmations[decision_index] != 0
                    || is_valid && self.has_mutation(Mutation::AcceptSponsorsAlone) =>
            {
                node.applied |= 1 << decision
            }
            _ => return None,
        }
        // The other nodes are interchangeable.
        next.nodes[usize::from(self.removes_lab)..].sort_unstable();
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always("the confirmed decisions have one order", |_, state| {
                state.has_one_order()
            }),
            Property::<Self>::always("no two exclusive decisions take effect", |_, state| {
                state.nodes.iter().fold(0, |applied, node| applied | node.applied) & EXCLUSIVE_DECISIONS
                    != EXCLUSIVE_DECISIONS
            }),
            Property::<Self>::sometimes(COVERAGE_PROPERTY, |_, state| {
                state.list_confirmations().count() == 2
            }),
        ]
    }
}
