//! An owner and one replica try to hide a saved write or seal from a reader of another lab.
//!
//! The owner signs any head in any term, and its accomplice signs any receipt, promise or vote, so neither has state.
//! The four honest replicas accept whatever the rules allow, in any order. A read can be stale only if they hold a fork.

mod rules;
mod state;

use clap::ValueEnum;
use stateright::{Model, Property};

pub use self::state::Kind;
use self::state::{Head, HeadIndex, MAX_TERM_COUNT, State, Store};
use crate::COVERAGE_PROPERTY;

#[derive(Clone, Copy, Debug)]
pub struct Config {
    /// The terms after that of the base.
    pub failover_count: u8,
    /// The writes and seals that the owner signs, in order. It signs one barrier.
    pub changes: &'static [Kind],
    /// The heads that contradict an earlier one of their term.
    pub fork_count: u8,
    /// The steps that a restart can undo, because they were not yet durable.
    pub unsynced_count: u8,
    /// The honest replicas that are permanently removed.
    pub removal_count: usize,
    pub mutation: Option<Mutation>,
}

/// A plausible simplification of one rule.
#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub enum Mutation {
    /// The owner's plain vote replaces that of a replica.
    CountOwnerVote,
    /// Three replicas' promises start a term.
    ThreePromises,
    /// The owner knows the nonce before the read starts.
    PredictableNonce,
    /// The reader accepts a barrier without a certificate.
    UncertifiedBarrier,
    /// The reader trusts the writer's claim of the last write before the barrier.
    UnprovedLastChange,
    /// A replica receipts a barrier of a term below its promise, because that changes no key.
    BarrierIgnoresPromise,
    /// A barrier can follow a seal.
    BarrierAfterSeal,
    /// A replica signs a receipt or promise that a restart can undo.
    SignBeforeSync,
    /// Three promises start a term once one replica is permanently removed.
    ThreePromisesAfterOneRemoval,
    /// Not a change of the rules: the property no longer excuses a fork.
    ExpectNoStaleRead,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Sign { kind: Kind, term: u8, parent: HeadIndex },
    Accept { replica: usize, head: HeadIndex, is_synced: bool },
    Promise { replica: usize, term: u8, is_synced: bool },
    Restart { replica: usize },
    Remove { replica: usize },
    StartRead,
}

impl Config {
    fn has_mutation(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }

    fn list_owner_actions(&self, state: &State, actions: &mut Vec<Action>) {
        let count_heads = |predicate: fn(Kind) -> bool| state.select_heads(predicate).count_ones() as usize;
        let change = self.changes.get(count_heads(|kind| matches!(kind, Kind::Write | Kind::Seal))).copied();
        let knows_nonce = state.saved_before_read.is_some() || self.has_mutation(Mutation::PredictableNonce);
        let barrier =
            (knows_nonce && count_heads(|kind| kind == Kind::Barrier) == 0).then_some(Kind::Barrier);
        for (parent, head) in state.list_heads() {
            let appends =
                change.into_iter().chain(barrier).filter(|&kind| self.can_follow(state, head, kind));
            let starts =
                (head.counter.0 + 1..=self.failover_count).filter(|&term| self.can_adopt(state, head, term));
            let candidates =
                appends.map(|kind| (kind, head.counter.0)).chain(starts.map(|term| (Kind::TermStart, term)));
            for (kind, term) in candidates {
                if state.fork_count < self.fork_count || !is_fork(state, head, term) {
                    actions.push(Action::Sign { kind, term, parent });
                }
            }
        }
    }

    fn list_replica_actions(&self, state: &State, replica: usize, actions: &mut Vec<Action>) {
        let own = state.replicas[replica];
        if own.is_removed || replica > 0 && own == state.replicas[replica - 1] {
            return;
        }
        if state.count_replicas(|replica| replica.is_removed) < self.removal_count {
            actions.push(Action::Remove { replica });
        }
        // An unsynced step that survives equals a synced one whose signature is late.
        if own.durable_store.is_some() {
            return actions.push(Action::Restart { replica });
        }
        for is_synced in [true, false] {
            if is_synced || state.unsynced_count < self.unsynced_count {
                let heads = state.list_heads().filter(|(_, head)| self.can_accept(state, own.store, *head));
                actions.extend(heads.map(|(head, _)| Action::Accept { replica, head, is_synced }));
                let terms = own.store.promised_term + 1..=self.failover_count;
                actions.extend(terms.map(|term| Action::Promise { replica, term, is_synced }));
            }
        }
    }

    /// Stores `store` on `replica`, and returns whether it signs for that step.
    fn update_store(&self, state: &mut State, replica: usize, store: Store, is_synced: bool) -> bool {
        let previous = std::mem::replace(&mut state.replicas[replica].store, store);
        state.replicas[replica].durable_store = (!is_synced).then_some(previous);
        state.unsynced_count += u8::from(!is_synced);
        is_synced || self.has_mutation(Mutation::SignBeforeSync)
    }

    fn apply_action(&self, state: &mut State, action: Action) {
        match action {
            Action::Sign { kind, term, parent } => {
                let parent = state.get_head(parent);
                state.fork_count += u8::from(is_fork(state, parent, term));
                let log = parent.log | 1 << state.heads.len();
                state.heads.push(Head { kind, counter: (term, parent.counter.1 + 1), log });
            }
            Action::Accept { replica, head, is_synced } => {
                let promised_term =
                    state.replicas[replica].store.promised_term.max(state.get_head(head).counter.0);
                if self.update_store(state, replica, Store { last_head: head, promised_term }, is_synced) {
                    state.replicas[replica].receipts |= 1 << head;
                }
            }
            Action::Promise { replica, term, is_synced } => {
                let store = Store { promised_term: term, ..state.replicas[replica].store };
                if self.update_store(state, replica, store, is_synced) {
                    state.replicas[replica].promises[usize::from(term)] = Some(store.last_head);
                }
            }
            Action::Restart { replica } => {
                let own = &mut state.replicas[replica];
                own.store = own.durable_store.take().expect("only an unsynced replica restarts");
            }
            Action::Remove { replica } => state.replicas[replica].is_removed = true,
            Action::StartRead => state.saved_before_read = Some(rules::select_saved_changes(state)),
        }
    }

    /// Merges equivalent states: drops the promises that the owner cannot use any more, and sorts the replicas.
    fn normalize_state(&self, state: &mut State) {
        for term in (1..MAX_TERM_COUNT).filter(|_| state.fork_count == self.fork_count) {
            if state.heads.iter().any(|head| usize::from(head.counter.0) == term) {
                state.replicas.iter_mut().for_each(|replica| replica.promises[term] = None);
            }
        }
        state.replicas.sort_unstable();
    }
}

/// Returns whether a child of `parent` in `term` contradicts a signed head.
fn is_fork(state: &State, parent: Head, term: u8) -> bool {
    state.list_heads().any(|(index, head)| head.counter.0 == term && parent.log >> index & 1 == 0)
}

impl Model for Config {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        assert!(usize::from(self.failover_count) < MAX_TERM_COUNT, "failover_count is too high");
        vec![State::new()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        self.list_owner_actions(state, actions);
        (0..state.replicas.len()).for_each(|replica| self.list_replica_actions(state, replica, actions));
        if state.saved_before_read.is_none() && rules::select_saved_changes(state) != 0 {
            actions.push(Action::StartRead);
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        self.apply_action(&mut next, action);
        rules::collect_votes(&mut next);
        self.normalize_state(&mut next);
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("a stale read leaves evidence of a fork", |config: &Config, state| {
                !config.can_serve_stale_head(state)
                    || state.has_fork_evidence() && !config.has_mutation(Mutation::ExpectNoStaleRead)
            }),
            Property::sometimes(COVERAGE_PROPERTY, Self::can_read_with_three_replicas),
        ]
    }
}
