//! An exhaustive model of the refusal after a possible loss: one key, through a lineage of seals.
//!
//! In each shard the writer may sign one write of the key, or two if it lies. Any members are destroyed, and a forced
//! seal adopts a head from the reports of the rest. The model knows which writes were saved; the client's rule does not.

mod rules;

use clap::{Parser, ValueEnum};
use stateright::{Model, Property};

const REPLICA_COUNT: usize = 5;
const QUORUM_SIZE: usize = 4;

/// Checks every lineage of forced seals, moves, group changes and acceptances within the given bounds.
#[derive(Clone, Copy, Debug, Parser)]
pub struct Config {
    /// The member of each shard that lies.
    pub liar: Liar,
    #[arg(long = "seals", default_value_t = 3)]
    pub seal_count: usize,
    /// Breaks one rule. The run is then expected to find a violation.
    #[arg(long)]
    pub mutation: Option<Mutation>,
}

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub enum Liar {
    /// It receipts and reports anything.
    Replica,
    /// It forks the shard.
    Writer,
}

/// A plausible simplification of one rule.
#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub enum Mutation {
    /// Every report counts as true.
    IgnoreLiar,
    /// A permanently removed replica counts as a holder of nothing.
    IgnoreRemovedHolders,
    /// The writer counts as a holder of nothing in a repair by three replicas, which needs no promise of it.
    IgnoreOverdueWriter,
    /// One replica's report of a fork shows that the writer is the liar.
    TrustOneForkReport,
    /// A first shard counts as unused if no report has a head, whatever terms were promised.
    IgnoreEarlierTerms,
    /// A client checks only the seal that created the current shard.
    CheckOnlyLastSeal,
    /// An acceptance also covers later losses.
    AcceptLaterLosses,
    /// Every ordinary seal that keeps the range and the replicas is an acceptance.
    AcceptOnGroupChange,
    /// A key is exempt if it was written since any unaccepted loss.
    ExemptSinceFirstLoss,
}

/// Replica indexes refer to the sorted replicas of the state before the action.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    PromiseFirstTerm {
        replica: usize,
    },
    Receipt {
        replica: usize,
        head: Head,
    },
    Destroy {
        replica: usize,
    },
    Report {
        replica: usize,
        report: Report,
    },
    ForceSeal {
        adopted: Head,
    },
    /// A write that reaches every replica.
    Overwrite,
    /// A split or a move.
    Reconfigure,
    ChangeGroup,
    Accept,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Head {
    /// In a lab's first shard, the empty log.
    #[default]
    Base,
    Write,
    ForkedWrite,
}

/// A replica's promise to the term of a forced seal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Report {
    last_head: Head,
    has_earlier_term: bool,
    is_forked: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct State {
    /// Sorted, because replicas are interchangeable.
    replicas: [Replica; REPLICA_COUNT],
    lineage: Vec<Seal>,
    /// The length of the lineage when the key's current version was written.
    written_after_seal_count: usize,
    /// A saved write is lost, and neither a later write nor an acceptance has followed.
    is_stale: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Replica {
    is_liar: bool,
    is_permanently_removed: bool,
    has_promised: bool,
    last_head: Head,
    report: Option<Report>,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Seal {
    Ordinary,
    GroupChange,
    LosslessForced,
    PossibleLoss,
    Acceptance,
}

impl Config {
    fn create_replicas(&self, is_first_shard: bool) -> [Replica; REPLICA_COUNT] {
        let mut replicas = [Replica { has_promised: !is_first_shard, ..Replica::default() }; REPLICA_COUNT];
        replicas[REPLICA_COUNT - 1].is_liar = self.liar == Liar::Replica;
        replicas
    }

    /// An honest writer starts its first term only with four promises.
    fn list_signed_heads(&self, state: &State) -> &'static [Head] {
        match (self.liar, state.replicas.iter().filter(|replica| replica.has_promised).count()) {
            (Liar::Writer, _) => &[Head::Base, Head::Write, Head::ForkedWrite],
            (Liar::Replica, QUORUM_SIZE..) => &[Head::Base, Head::Write],
            (Liar::Replica, _) => &[Head::Base],
        }
    }

    fn list_replica_actions(&self, state: &State, replica: usize, actions: &mut Vec<Action>) {
        let own = state.replicas[replica];
        actions.push(Action::Destroy { replica });
        if own.report.is_some() {
            return;
        }
        actions.push(Action::PromiseFirstTerm { replica });
        for &head in self.list_signed_heads(state) {
            if own.last_head == Head::Base {
                actions.push(Action::Receipt { replica, head });
            }
            for (has_earlier_term, is_forked) in [(false, false), (false, true), (true, false), (true, true)]
            {
                let is_true = (head, has_earlier_term) == (own.last_head, own.has_promised)
                    && (!is_forked || self.liar == Liar::Writer);
                if is_true || own.is_liar {
                    let report = Report { last_head: head, has_earlier_term, is_forked };
                    actions.push(Action::Report { replica, report });
                }
            }
        }
    }

    fn append_seal(&self, state: &mut State, seal: Seal) {
        state.lineage.push(seal);
        state.replicas = self.create_replicas(false);
    }

    fn apply_forced_seal(&self, state: &mut State, adopted: Head) -> Option<()> {
        // The writer receipts whatever it signs.
        let is_saved =
            |head| state.replicas.iter().filter(|own| own.last_head == head).count() + 1 >= QUORUM_SIZE;
        let loses_write =
            [Head::Write, Head::ForkedWrite].into_iter().any(|head| head != adopted && is_saved(head));
        let is_lossless = self.excludes_other_certificates(&state.list_reports()?, adopted);
        if adopted != Head::Base {
            state.overwrite_key();
        }
        state.is_stale |= loses_write;
        self.append_seal(state, if is_lossless { Seal::LosslessForced } else { Seal::PossibleLoss });
        Some(())
    }
}

impl State {
    /// Returns the reports of the remaining replicas, once all have reported.
    fn list_reports(&self) -> Option<Vec<Report>> {
        self.replicas
            .iter()
            .filter(|replica| !replica.is_permanently_removed)
            .map(|replica| replica.report)
            .collect()
    }

    fn overwrite_key(&mut self) {
        (self.written_after_seal_count, self.is_stale) = (self.lineage.len(), false);
    }
}

impl Model for Config {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State { replicas: self.create_replicas(true), ..State::default() }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let is_idle = state.replicas == self.create_replicas(false);
        actions.extend(is_idle.then_some(Action::Overwrite));
        if state.lineage.len() == self.seal_count {
            return;
        }
        if is_idle {
            actions.extend([Action::Reconfigure, Action::ChangeGroup, Action::Accept]);
        }
        for replica in (0..REPLICA_COUNT).filter(|&replica| !state.replicas[replica].is_permanently_removed) {
            self.list_replica_actions(state, replica, actions);
        }
        // This includes adoptions that replicas reject, so the rule does not depend on their validation.
        actions.extend(self.list_signed_heads(state).iter().map(|&adopted| Action::ForceSeal { adopted }));
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        match action {
            Action::PromiseFirstTerm { replica } => next.replicas[replica].has_promised = true,
            Action::Receipt { replica, head } => next.replicas[replica].last_head = head,
            Action::Destroy { replica } => {
                (next.replicas[replica].is_permanently_removed, next.replicas[replica].report) = (true, None);
            }
            Action::Report { replica, report } => next.replicas[replica].report = Some(report),
            Action::ForceSeal { adopted } => self.apply_forced_seal(&mut next, adopted)?,
            Action::Overwrite => next.overwrite_key(),
            Action::Reconfigure => self.append_seal(&mut next, Seal::Ordinary),
            Action::ChangeGroup => self.append_seal(&mut next, Seal::GroupChange),
            Action::Accept => {
                next.is_stale = false;
                self.append_seal(&mut next, Seal::Acceptance);
            }
        }
        next.replicas.sort_unstable();
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always("no stale state is served", |config, state| {
                !state.is_stale || !config.serves_key(state)
            }),
            Property::<Self>::always("an acceptance or a write ends the refusal", |config, state| {
                let is_resolved = state.lineage.last() == Some(&Seal::Acceptance)
                    || state.written_after_seal_count == state.lineage.len();
                !is_resolved || config.serves_key(state)
            }),
            Property::<Self>::sometimes(crate::COVERAGE_PROPERTY, |_, state| {
                state.is_stale && state.lineage.contains(&Seal::LosslessForced)
            }),
        ]
    }
}
