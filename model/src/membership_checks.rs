//! The confirmation of a revocation that has not reached the owner's writer, against that writer's membership check.
//!
//! One replica lies: it confirms the revocation to the command at once, and always gives the writer a fresh answer
//! without it. The state therefore has only the four honest ones. Messages take any time.
//! The clocks measure the steps of time exactly; the code's wait is a tenth longer for their drift.

use clap::ValueEnum;
use stateright::{Model, Property};

use crate::COVERAGE_PROPERTY;

const PERIOD: u8 = 2;
const MAX_TIME: u8 = 3;
const HONEST_REPLICA_COUNT: usize = 4;
const LIAR_COUNT: usize = 1;

#[derive(Clone, Copy, Debug)]
pub struct Config {
    pub mutation: Option<Mutation>,
}

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub enum Mutation {
    /// The command confirms once three replicas hold the revocation.
    InformThreeReplicas,
    AcceptTwoAnswers,
    ShortenWait,
    DateAnswerByArrival,
    /// Any answer extends all earlier ones, as in release 0.5.0.
    ExtendAllAnswers,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct State {
    now: u8,
    is_informed: [bool; HONEST_REPLICA_COUNT],
    /// When enough replicas had confirmed the revocation to the command.
    wait_started_at: Option<u8>,
    /// Per replica, the time of the request whose answer is in transit and lacks the revocation.
    answers_in_transit: [Option<u8>; HONEST_REPLICA_COUNT],
    expiry_times: [u8; HONEST_REPLICA_COUNT],
    /// The arrival of the revoked user's write, which follows the confirmation.
    write_received_at: Option<u8>,
}

/// A request that is delayed only dates its answer earlier, so requests arrive at once. An answer with the
/// revocation only makes the writer refuse the write, so the model omits those.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    AdvanceTime,
    Inform(usize),
    Answer(usize),
    ReceiveAnswer(usize),
    ReceiveWrite,
}

impl Config {
    fn has_mutation(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }

    fn is_confirmed(&self, state: &State) -> bool {
        let wait = PERIOD - u8::from(self.has_mutation(Mutation::ShortenWait));
        state.wait_started_at.is_some_and(|time| state.now >= time + wait)
    }

    fn may_sign(&self, state: &State, received_at: u8) -> bool {
        let answer_count = state.expiry_times.iter().filter(|time| received_at < **time).count();
        answer_count + LIAR_COUNT >= 3 - usize::from(self.has_mutation(Mutation::AcceptTwoAnswers))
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
        actions.extend([AdvanceTime, ReceiveWrite]);
        actions.extend(
            (0..HONEST_REPLICA_COUNT).flat_map(|index| [Inform(index), Answer(index), ReceiveAnswer(index)]),
        );
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let (mut next, now) = (state.clone(), state.now);
        match action {
            Action::AdvanceTime if now < MAX_TIME => next.now += 1,
            // Informing a further replica only removes answers, and the honest replicas are symmetric.
            Action::Inform(index)
                if state.wait_started_at.is_none()
                    && !state.is_informed[index]
                    && (index == 0 || state.is_informed[index - 1]) =>
            {
                next.is_informed[index] = true;
                let informed_count = next.is_informed.iter().filter(|is_informed| **is_informed).count();
                let required_count = 4 - usize::from(self.has_mutation(Mutation::InformThreeReplicas));
                next.wait_started_at = (informed_count + LIAR_COUNT >= required_count).then_some(now);
            }
            Action::Answer(index) if !state.is_informed[index] => {
                next.answers_in_transit[index].get_or_insert(now);
            }
            Action::ReceiveAnswer(index) => {
                let sent_at = next.answers_in_transit[index].take()?;
                let date = if self.has_mutation(Mutation::DateAnswerByArrival) { now } else { sent_at };
                next.expiry_times[index] = date + PERIOD;
                if self.has_mutation(Mutation::ExtendAllAnswers) {
                    next.expiry_times
                        .iter_mut()
                        .filter(|time| now < **time)
                        .for_each(|time| *time = date + PERIOD);
                }
            }
            Action::ReceiveWrite if self.is_confirmed(state) => _ = next.write_received_at.get_or_insert(now),
            _ => return None,
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(
                "the writer signs no write that follows the confirmation",
                |config, state| state.write_received_at.is_none_or(|time| !config.may_sign(state, time)),
            ),
            Property::<Self>::sometimes(COVERAGE_PROPERTY, |config, state| {
                state.write_received_at.is_some_and(|time| config.may_sign(state, time - 1))
            }),
        ]
    }
}
