//! An exhaustive model of one shard whose honest replicas are destroyed, while term starts and forced seals compete.
//!
//! Only three replicas start with the base, and the owner may fork the next commit. As in the reconfiguration
//! model, any signed message arrives at any later time or never.

mod properties;
mod rules;
mod state;

use clap::{Parser, ValueEnum};
use stateright::{Model, Property};

pub use self::state::{Head, Opening};
use self::state::{REPLICA_COUNT, REPLICA_MAJORITY, State};

/// Checks every interleaving of replica losses, term starts and forced seals within the given bounds.
#[derive(Clone, Copy, Debug, Parser)]
pub struct Config {
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u8).range(1..=3))]
    pub failovers: u8,
    /// The owner signs two commits after the base.
    #[arg(long = "fork")]
    pub has_fork: bool,
    /// The operator resumes with --force.
    #[arg(long = "force")]
    pub accepts_loss: bool,
    /// Breaks one rule. The run is then expected to find a violation.
    #[arg(long)]
    pub mutation: Option<Mutation>,
}

/// A plausible simplification of one rule.
#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub enum Mutation {
    /// A forced seal does not wait for the promise of every remaining replica.
    SkipRemainingPromise,
    /// A forced seal does not wait for the receipt of every remaining replica.
    SkipRemainingReceipt,
    /// A delayed term start that only permanently removed replicas promised replaces a forced seal of a lower term.
    AcceptTermOfRemovedReplicas,
    /// A branch counts as possibly saved only if three remaining replicas hold it.
    IgnoreRemovedHolders,
    /// A resumption selects one of several possibly saved branches without the operator.
    GuessBranch,
    /// Selecting a branch needs the promises of all five replicas.
    ResumeOnlyWithFive,
    /// A forced seal must extend the shard's base.
    RequireBase,
}

/// Replica indexes refer to the sorted replicas of the state before the action.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Destroy { replica: usize },
    Promise { replica: usize, term: u8 },
    Receipt { replica: usize, head: Head },
    Open { term: u8, opening: Opening },
}

impl Config {
    fn has_mutation(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }

    fn list_signed_heads(&self, state: &State) -> impl Iterator<Item = Head> {
        let writes = (0..=u8::from(self.has_fork)).map(|branch| Head::Write { branch });
        let openings = (1..=self.failovers).map(|term| Head::Opening { term });
        let openings = openings.filter(|&head| state.get_opening(head).is_some());
        [Head::Ancestor, Head::Base].into_iter().chain(writes).chain(openings)
    }
}

impl Model for Config {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let add_holder = |state, _| self.next_state(&state, Action::Receipt { replica: 0, head: Head::Base });
        Vec::from_iter((0..REPLICA_MAJORITY).try_fold(State::default(), add_holder))
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let unopened_terms = (1..=self.failovers).filter(|&term| state.openings[usize::from(term)].is_none());
        for (replica, own) in state.replicas.iter().enumerate().filter(|(_, own)| !own.is_permanently_removed)
        {
            if state.replicas.iter().filter(|other| other.is_permanently_removed).count() < REPLICA_COUNT - 1
            {
                actions.push(Action::Destroy { replica });
            }
            let terms = unopened_terms.clone().filter(|&term| term > own.promised_term);
            actions.extend(terms.map(|term| Action::Promise { replica, term }));
            let heads = self.list_signed_heads(state).filter(|&head| {
                head != own.last_head
                    && !self.is_superseded_opening(state, own, head)
                    && head.get_term() >= own.promised_term
                    && (head.get_term() > own.last_head.get_term() || state.is_in_log(own.last_head, head))
            });
            actions.extend(heads.map(|head| Action::Receipt { replica, head }));
        }
        for term in unopened_terms {
            for adopted in self.list_signed_heads(state).filter(|head| head.get_term() < term) {
                for opening in [false, true].map(|is_forced| Opening { adopted, is_forced }) {
                    if self.permits_opening(state, opening, |replica| replica.promises[usize::from(term)]) {
                        actions.push(Action::Open { term, opening });
                    }
                }
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        match action {
            Action::Destroy { replica } => {
                let own = &mut next.replicas[replica];
                (own.is_permanently_removed, own.last_head, own.promised_term) = (true, Head::Ancestor, 0);
            }
            Action::Promise { replica, term } => {
                let own = &mut next.replicas[replica];
                (own.promised_term, own.promises[usize::from(term)]) = (term, Some(own.last_head));
            }
            Action::Receipt { replica, head } => {
                let own = &mut next.replicas[replica];
                (own.last_head, own.promised_term) = (head, head.get_term());
                own.receipts |= head.get_bit() & !state.certified;
            }
            Action::Open { term, opening } => {
                next.openings[usize::from(term)] = Some(opening);
                let bit = Head::Opening { term }.get_bit();
                for replica in &mut next.replicas {
                    let promise = replica.promises[usize::from(term)].take();
                    if let Some(reported) =
                        promise.filter(|_| !(opening.is_forced && replica.is_permanently_removed))
                    {
                        replica.citations |= if opening.is_forced { bit } else { 0 };
                        // No forced seal precedes term 1, so its supporters would only add states.
                        replica.supports |=
                            if term > 1 && state.is_support(reported, opening.adopted) { bit } else { 0 };
                    }
                }
            }
        }
        let is_new =
            |head: &Head| state.certified & head.get_bit() == 0 && self.has_certificate(&next, *head);
        let newly_certified = self.list_signed_heads(&next).find(is_new);
        (next.newly_certified, next.certified) =
            (newly_certified, state.certified | newly_certified.map_or(0, Head::get_bit));
        // These bits can no longer affect any rule or invariant.
        for replica in next.replicas.iter_mut().filter(|replica| replica.is_permanently_removed) {
            replica.receipts &= !next.certified;
        }
        next.replicas.sort_unstable();
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("every loss is reported", properties::check_reporting),
            Property::always("no held write is lost", properties::check_saved_writes),
            Property::always("the shard can continue", properties::check_progress),
            Property::sometimes(crate::COVERAGE_PROPERTY, properties::has_loss),
        ]
    }
}
