//! The lease of a retired replica that keeps running, against the wait before a forced seal.
//!
//! The replica gets its lease from directory node 0, which is in its lab and asks the others. Messages take any time.
//! Time advances in steps, and the clocks measure them exactly; the code's wait is a tenth longer for their drift.

use clap::ValueEnum;
use stateright::{Model, Property};

use crate::COVERAGE_PROPERTY;

const PERIOD: u8 = 2;
const MAX_TIME: u8 = 5;
const MAX_NODE_COUNT: usize = 4;

#[derive(Clone, Copy, Debug)]
pub struct Config {
    pub directory_node_count: usize,
    pub mutation: Option<Mutation>,
}

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub enum Mutation {
    /// A lease needs only half of the directory nodes, rounded down.
    AcceptHalf,
    /// The wait starts once one directory node knows of the retirement.
    AcceptOneWitness,
    ShortenWait,
    /// The wait starts when the first of the witnesses learned of the retirement.
    DateByOldestWitness,
    /// Directory node 0 dates an answer by its arrival.
    DateAnswerByArrival,
    /// The replica dates its lease by its arrival.
    DateLeaseByArrival,
    /// Directory node 0 grants a whole period while its own lease lasts.
    GrantWholePeriod,
    /// Directory node 0 counts an answer that lists the replica as retired.
    IgnoreRetiredKeys,
    /// A node of the owner that has missed the retirement renews the lease.
    RenewByOwner,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct State {
    now: u8,
    /// Per directory node, when its process learned of the retirement.
    learned_at: [Option<u8>; MAX_NODE_COUNT],
    /// Per directory node, the time of the request whose answer is in transit and does not list the replica.
    answers_in_transit: [Option<u8>; MAX_NODE_COUNT],
    confirmed_at: [Option<u8>; MAX_NODE_COUNT],
    /// The time of the replica's request, and the granted duration.
    grant_in_transit: Option<(u8, u8)>,
    expires_at: u8,
}

/// A request that is delayed only dates its answer earlier, so requests arrive at once.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    AdvanceTime,
    LearnRetirement(usize),
    Answer(usize),
    ReceiveAnswer(usize),
    Grant,
    ReceiveGrant,
    ReceiveOwnerAnswer,
}

impl Config {
    fn has_mutation(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }

    fn compute_duration(&self, state: &State) -> Option<u8> {
        let mut times = state.confirmed_at[..self.directory_node_count].to_vec();
        times[0] = Some(state.now);
        times.sort_unstable_by(|first, second| second.cmp(first));
        let index = self.directory_node_count / 2 - usize::from(self.has_mutation(Mutation::AcceptHalf));
        let duration = (times[index]? + PERIOD).checked_sub(state.now).filter(|duration| *duration > 0)?;
        Some(if self.has_mutation(Mutation::GrantWholePeriod) { PERIOD } else { duration })
    }

    /// A delayed answer or a restart only lowers an age, so the candidate sees each age at once.
    fn may_seal(&self, state: &State) -> bool {
        let wait = PERIOD - u8::from(self.has_mutation(Mutation::ShortenWait));
        let times = Vec::from_iter(state.learned_at.iter().flatten());
        let old_count = times.iter().filter(|&&time| state.now >= time + wait).count();
        let count = match self.mutation {
            Some(Mutation::AcceptOneWitness) if old_count > 0 => self.directory_node_count,
            Some(Mutation::DateByOldestWitness) if old_count > 0 => times.len(),
            _ => old_count,
        };
        2 * count >= self.directory_node_count
    }
}

impl Model for Config {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([AdvanceTime, Grant, ReceiveGrant, ReceiveOwnerAnswer]);
        actions.extend((0..self.directory_node_count).map(LearnRetirement));
        actions
            .extend((1..self.directory_node_count).flat_map(|index| [Answer(index), ReceiveAnswer(index)]));
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let (mut next, now) = (state.clone(), state.now);
        let select_date = |mutation, sent_at| if self.has_mutation(mutation) { now } else { sent_at };
        match action {
            Action::AdvanceTime if now < MAX_TIME => next.now += 1,
            Action::LearnRetirement(index) if state.learned_at[index].is_none() => {
                next.learned_at[index] = Some(now)
            }
            Action::Answer(index)
                if state.learned_at[index].is_none() || self.has_mutation(Mutation::IgnoreRetiredKeys) =>
            {
                next.answers_in_transit[index] = Some(now)
            }
            Action::ReceiveAnswer(index) => {
                let sent_at = next.answers_in_transit[index].take()?;
                next.confirmed_at[index] = Some(select_date(Mutation::DateAnswerByArrival, sent_at));
            }
            Action::Grant if state.learned_at[0].is_none() => {
                next.grant_in_transit = Some((now, self.compute_duration(state)?))
            }
            Action::ReceiveGrant => {
                let (sent_at, duration) = next.grant_in_transit.take()?;
                next.expires_at =
                    next.expires_at.max(select_date(Mutation::DateLeaseByArrival, sent_at) + duration);
            }
            Action::ReceiveOwnerAnswer if self.has_mutation(Mutation::RenewByOwner) => {
                next.expires_at = now + PERIOD
            }
            _ => return None,
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always("no retired replica has a lease at the seal", |config, state| {
                !config.may_seal(state) || state.now >= state.expires_at
            }),
            Property::<Self>::sometimes(COVERAGE_PROPERTY, |config, state| {
                config.may_seal(state) && state.expires_at > PERIOD
            }),
        ]
    }
}
