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
    SkipWriterConfirmation,
    /// Any four receipts save the write.
    CountLateReceipts,
    ConfirmOnlyLateReceipts,
    /// The confirmation of a receipt also counts for the signers that follow it.
    IgnoreSignerMask,
    /// A member confirms a receipt that its earlier process signed.
    ConfirmLostReceipt,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Member {
    is_promiser: bool,
    has_backup: bool,
    has_write: bool,
    receipt: ReceiptState,
    has_promise: bool,
    /// The candidate holds a promise of this member that reports no write.
    is_promise_received: bool,
    is_confirmed: bool,
    /// `None` while the log is verified.
    comparison: Option<Comparison>,
}

/// It is reset once the write is saved.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct ReceiptState {
    /// The comparison nonce has changed between the signature of the head and the first receipt.
    is_late: bool,
    is_received: bool,
    is_signed_by_running_process: bool,
    confirmed_mask: u8,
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
    is_write_signed: bool,
    is_write_saved: bool,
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
    ConfirmReceipt {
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
    fn get_signer_mask(&self) -> u8 {
        (0..MEMBER_COUNT).map(|member| u8::from(self.members[member].receipt.is_received) << member).sum()
    }

    fn change_nonce(&mut self, member: usize) {
        let receipt = &mut self.members[member].receipt;
        receipt.is_late |= member != WRITER && self.is_write_signed && !receipt.is_received;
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
        (member != WRITER || !self.has_mutation(Mutation::SkipWriterConfirmation))
            && !self.has_mutation(Mutation::SkipConfirmation)
    }

    /// Replicas that certify without the writer treat every receipt as late, so they accept a subset of these quorums.
    fn has_receipt_quorum(&self, state: &State) -> bool {
        let signer_mask = state.get_signer_mask();
        list_member_sets(QUORUM_SIZE).filter(|quorum| quorum & signer_mask == *quorum).any(|quorum| {
            let replicas = (1..MEMBER_COUNT).filter(|member| quorum >> member & 1 == 1);
            let mut receipts = replicas.map(|member| state.members[member].receipt);
            self.has_mutation(Mutation::CountLateReceipts)
                || receipts.clone().all(|receipt| !receipt.is_late)
                || receipts.all(|receipt| {
                    receipt.confirmed_mask & quorum == quorum
                        || !receipt.is_late && self.has_mutation(Mutation::ConfirmOnlyLateReceipts)
                })
        })
    }

    fn can_start_term(&self, state: &State) -> bool {
        let counted = state.members.iter().enumerate().filter(|(member, own)| {
            own.is_promise_received && (own.is_confirmed || !self.needs_confirmation(*member))
        });
        counted.count() >= QUORUM_SIZE
    }
}

fn list_member_sets(size: usize) -> impl Iterator<Item = u8> {
    (0..1u8 << MEMBER_COUNT).filter(move |set| set.count_ones() as usize == size)
}

impl Model for Config {
    type State = State;
    type Action = Action;

    /// Lists each choice of four promisers and two restored members, up to the order of the replicas.
    fn init_states(&self) -> Vec<State> {
        let create_state = |promisers: u8, restored: u8| State {
            members: std::array::from_fn(|index| Member {
                is_promiser: promisers >> index & 1 == 1,
                has_backup: restored >> index & 1 == 1,
                ..Member::default()
            }),
            has_writer_term: true,
            is_write_signed: false,
            is_write_saved: false,
        };
        list_member_sets(QUORUM_SIZE)
            .flat_map(|promisers| list_member_sets(2).map(move |restored| create_state(promisers, restored)))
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
        let requests_confirmations = state.get_signer_mask().count_ones() as usize >= QUORUM_SIZE
            || self.has_mutation(Mutation::IgnoreSignerMask);
        for (member, own) in state.members.iter().enumerate() {
            if !own.has_promise && (state.is_write_signed || member == WRITER && state.has_writer_term) {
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
            if requests_confirmations && own.receipt.is_signed_by_running_process {
                actions.push(Action::ConfirmReceipt { member });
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
                let own = &mut next.members[member];
                (own.has_write, next.is_write_signed) = (true, true);
                if member == WRITER {
                    own.receipt.is_received |= !state.is_write_signed;
                } else if state.can_join_quorum(member) {
                    (own.receipt.is_received, own.receipt.is_signed_by_running_process) = (true, true);
                }
            }
            Action::ConfirmReceipt { member } => {
                next.members[member].receipt.confirmed_mask = if self.has_mutation(Mutation::IgnoreSignerMask)
                {
                    u8::MAX
                } else {
                    state.get_signer_mask()
                };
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
                // Only the writer's process holds its own receipt.
                own.receipt.is_received &= member != WRITER;
                own.receipt.is_signed_by_running_process &= self.has_mutation(Mutation::ConfirmLostReceipt);
                (own.has_backup, own.has_promise) = (false, false);
                own.comparison = Some(Comparison::default());
                next.has_writer_term &= member != WRITER;
                next.change_nonce(member);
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
                if member != WRITER {
                    next.change_nonce(peer);
                }
            }
            Action::StartLowerTerm => next.has_writer_term = true,
        }
        next.is_write_saved = next.is_write_saved || self.has_receipt_quorum(&next);
        if next.is_write_saved {
            next.members.iter_mut().for_each(|member| member.receipt = ReceiptState::default());
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always("no term starts without the saved write", |config, state| {
                !state.is_write_saved || !config.can_start_term(state)
            }),
            Property::<Self>::sometimes(COVERAGE_PROPERTY, |config, state| {
                config.can_start_term(state)
                    && state.is_write_signed
                    && state.members.iter().all(|member| !member.has_backup && member.comparison.is_none())
            }),
        ]
    }
}
