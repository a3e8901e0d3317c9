//! One write, which the owner and one replica try to hide from a reader after it is saved.
//!
//! Both liars sign and report anything, so they only add to the counts. Four replicas are honest.

use stateright::{Model, Property};

use crate::COVERAGE_PROPERTY;

const HONEST_REPLICA_COUNT: usize = 4;

/// Each quorum as the number of honest replicas that it needs. Four of six members need two; four replicas, or five
/// members, need three.
#[derive(Clone, Copy, Debug)]
pub struct Config {
    pub honest_receipt_count: usize,
    pub honest_promise_count: usize,
    pub honest_vote_count: usize,
    /// Whether the owner also signs two heads of one term, which convicts it once both reach honest nodes.
    pub has_fork: bool,
}

/// In the order of the counters. Only `Write` contains the write.
#[derive(Clone, Copy, Debug, Default, PartialEq, PartialOrd, Hash)]
pub enum Head {
    #[default]
    Base,
    Write,
    /// A later head of the write's term, on another branch.
    Fork,
    /// The start of the next term, on `Base`.
    TermStart,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Replica {
    last_head: Head,
    /// The receipt before that of `TermStart`.
    first_term_head: Head,
    /// The last head in its promise for the next term.
    promised_head: Option<Head>,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct State([Replica; HONEST_REPLICA_COUNT]);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Receipt { replica: usize, head: Head },
    Promise { replica: usize },
}

impl State {
    fn count_replicas(&self, predicate: impl Fn(&Replica) -> bool) -> usize {
        self.0.iter().filter(|replica| predicate(replica)).count()
    }
}

impl Config {
    fn is_certified(&self, state: &State, head: Head) -> bool {
        let has_receipted = |replica: &Replica| [replica.first_term_head, replica.last_head].contains(&head);
        head == Head::Base || state.count_replicas(has_receipted) >= self.honest_receipt_count
    }

    fn can_serve(&self, state: &State, head: Head) -> bool {
        self.is_certified(state, head)
            && state.count_replicas(|replica| replica.last_head <= head) >= self.honest_vote_count
    }

    fn check_read_freshness(&self, state: &State) -> bool {
        !self.is_certified(state, Head::Write)
            || ![Head::Base, Head::Fork, Head::TermStart].into_iter().any(|head| self.can_serve(state, head))
    }
}

impl Model for Config {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let promise_count = state.count_replicas(|replica| replica.promised_head == Some(Head::Base));
        for (replica, own) in state.0.iter().enumerate().filter(|(_, own)| own.last_head != Head::TermStart) {
            if promise_count >= self.honest_promise_count {
                actions.push(Action::Receipt { replica, head: Head::TermStart });
            }
            if own.promised_head.is_none() {
                actions.push(Action::Promise { replica });
                if own.last_head == Head::Base {
                    actions.push(Action::Receipt { replica, head: Head::Write });
                    actions.extend(self.has_fork.then_some(Action::Receipt { replica, head: Head::Fork }));
                }
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        match action {
            Action::Receipt { replica, head: Head::TermStart } => next.0[replica].last_head = Head::TermStart,
            Action::Receipt { replica, head } => {
                (next.0[replica].last_head, next.0[replica].first_term_head) = (head, head)
            }
            Action::Promise { replica } => next.0[replica].promised_head = Some(state.0[replica].last_head),
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("reads are fresh", Self::check_read_freshness),
            Property::sometimes(COVERAGE_PROPERTY, |config: &Config, state| {
                config.can_serve(state, Head::TermStart)
            }),
        ]
    }
}
