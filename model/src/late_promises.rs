//! A campaign races with one write of the former writer, while two members return from backups. Nobody lies.
//!
//! Member 0 is the former writer. The candidate lacks the write, and needs the promises of four given members.
//! Messages arrive at once: a delayed promise only postpones the confirmations, and the request id rejects an outdated one.

use clap::ValueEnum;
use stateright::{Model, Property};

use crate::COVERAGE_PROPERTY;

const MEMBER_COUNT: usize = 6;
const QUORUM_SIZE: usize = 4;
const WRITER: usize = 0;

#[derive(Clone, Copy, Debug)]
pub struct Config {
    /// Whether the former writer is one of the two restored members.
    pub restores_writer: bool,
    /// The protocol requests no confirmation from a node of the owner.
    pub confirms_writer: bool,
    /// Whether a receipt still counts if its member loses the write before that is saved. In the protocol, it does.
    pub counts_lost_receipts: bool,
    pub mutation: Option<Mutation>,
}

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub enum Mutation {
    SkipConfirmation,
    /// A confirmation stays valid after a further promise.
    KeepEarlierConfirmations,
    /// An answer confirms a promise that it does not list.
    IgnorePromisedTerms,
    /// An answer confirms a promise although it reports a later commit.
    IgnoreLastCounter,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Member {
    is_promiser: bool,
    has_backup: bool,
    has_write: bool,
    has_receipted: bool,
    has_promise: bool,
    /// The candidate holds a promise of this member that reports no write.
    is_promise_received: bool,
    is_confirmed: bool,
    /// `None` while the log is verified.
    comparison: Option<Comparison>,
}

/// The peers are bit sets, as in [`crate::old_disks`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Comparison {
    covered_peers: u8,
    verified_peers: u8,
    has_found_promise: bool,
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub struct State {
    members: [Member; MEMBER_COUNT],
    has_writer_term: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Store {
        member: usize,
    },
    Promise {
        member: usize,
    },
    Confirm {
        member: usize,
    },
    Restore {
        member: usize,
        keeps_write: bool,
    },
    Compare {
        member: usize,
        peer: usize,
    },
    /// The restored writer wins a term below the candidate's.
    StartLowerTerm,
}

impl State {
    fn is_write_saved(&self) -> bool {
        self.members.iter().filter(|member| member.has_receipted).count() >= QUORUM_SIZE
    }

    fn can_join_quorum(&self, member: usize) -> bool {
        member == WRITER || self.members[member].comparison.is_none()
    }
}

impl Config {
    fn has_mutation(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }

    fn needs_confirmation(&self, member: usize) -> bool {
        (member != WRITER || self.confirms_writer) && !self.has_mutation(Mutation::SkipConfirmation)
    }

    fn can_start_term(&self, state: &State) -> bool {
        let counted = state.members.iter().enumerate().filter(|(member, own)| {
            own.is_promise_received && (own.is_confirmed || !self.needs_confirmation(*member))
        });
        counted.count() >= QUORUM_SIZE
    }
}

impl Model for Config {
    type State = State;
    type Action = Action;

    /// Lists each choice of four promisers and two restored members, up to the order of the replicas.
    fn init_states(&self) -> Vec<State> {
        let list_sets = |size| (0..1u8 << MEMBER_COUNT).filter(move |set| set.count_ones() as usize == size);
        let create_state = |promisers: u8, restored: u8| State {
            members: std::array::from_fn(|index| Member {
                is_promiser: promisers >> index & 1 == 1,
                has_backup: restored >> index & 1 == 1,
                ..Member::default()
            }),
            has_writer_term: true,
        };
        list_sets(QUORUM_SIZE)
            .flat_map(|promisers| list_sets(2).map(move |restored| create_state(promisers, restored)))
            .filter(|state| state.members[WRITER].has_backup == self.restores_writer)
            .filter(|state| state.members[1..].is_sorted())
            .collect()
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        // Such a member reports the write in every later state, so the candidate must adopt it.
        let reports_write =
            |own: &Member| own.is_promiser && own.has_write && !own.has_backup && !own.is_promise_received;
        if state.members.iter().any(reports_write) {
            return;
        }
        let keeps_confirmations = self.has_mutation(Mutation::KeepEarlierConfirmations)
            || state.members.iter().all(|own| own.is_promise_received == own.is_promiser);
        let is_signed = state.members[WRITER].has_receipted;
        for (member, own) in state.members.iter().enumerate() {
            if !own.has_promise && (is_signed || member == WRITER && state.has_writer_term) {
                actions.push(Action::Store { member });
            }
            if own.is_promiser && state.can_join_quorum(member) {
                actions.push(Action::Promise { member });
            }
            if own.is_promise_received
                && keeps_confirmations
                && self.needs_confirmation(member)
                && (own.has_promise || self.has_mutation(Mutation::IgnorePromisedTerms))
                && (!own.has_write || self.has_mutation(Mutation::IgnoreLastCounter))
            {
                actions.push(Action::Confirm { member });
            }
            if own.has_backup {
                actions.extend([false, true].map(|keeps_write| Action::Restore { member, keeps_write }));
            }
            if own.comparison.is_some() {
                let peers = (0..MEMBER_COUNT)
                    .filter(|&peer| peer != member && own.has_write >= state.members[peer].has_write);
                actions.extend(peers.map(|peer| Action::Compare { member, peer }));
            }
        }
        let voters = (0..MEMBER_COUNT)
            .filter(|&member| state.can_join_quorum(member) && !state.members[member].has_promise);
        if !state.has_writer_term && voters.count() >= QUORUM_SIZE {
            actions.push(Action::StartLowerTerm);
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        match action {
            Action::Store { member } => {
                next.members[member].has_write = true;
                next.members[member].has_receipted |= state.can_join_quorum(member);
            }
            Action::Promise { member } => {
                let own = &mut next.members[member];
                own.has_promise = true;
                // The answer to a repeated `Prepare` is lost, so the candidate keeps the first one.
                if !own.is_promise_received && !own.has_write {
                    own.is_promise_received = true;
                    if !self.has_mutation(Mutation::KeepEarlierConfirmations) {
                        next.members.iter_mut().for_each(|member| member.is_confirmed = false);
                    }
                }
            }
            Action::Confirm { member } => next.members[member].is_confirmed = true,
            Action::Restore { member, keeps_write } => {
                let own = &mut next.members[member];
                own.has_write &= keeps_write;
                own.has_receipted &= keeps_write || self.counts_lost_receipts || state.is_write_saved();
                (own.has_backup, own.has_promise) = (false, false);
                own.comparison = Some(Comparison::default());
                next.has_writer_term &= member != WRITER;
            }
            Action::Compare { member, peer } => {
                let own = &mut next.members[member];
                let comparison = own.comparison.as_mut()?;
                comparison.covered_peers |= 1 << peer;
                comparison.verified_peers |= u8::from(state.members[peer].comparison.is_none()) << peer;
                comparison.has_found_promise |= state.members[peer].has_promise;
                if comparison.covered_peers.count_ones() as usize >= QUORUM_SIZE
                    || comparison.verified_peers.count_ones() as usize + 1 >= QUORUM_SIZE
                {
                    own.has_promise |= comparison.has_found_promise;
                    own.comparison = None;
                }
            }
            Action::StartLowerTerm => next.has_writer_term = true,
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always("no term starts without the saved write", |config, state| {
                !state.is_write_saved() || !config.can_start_term(state)
            }),
            Property::<Self>::sometimes(COVERAGE_PROPERTY, |config, state| {
                config.can_start_term(state)
                    && state.members[WRITER].has_receipted
                    && state.members.iter().all(|member| !member.has_backup && member.comparison.is_none())
            }),
        ]
    }
}
