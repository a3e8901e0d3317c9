//! Read votes and promises of replicas that restart and have no space to catch up, with one write in each of two terms.
//!
//! A restarted replica's target is any saved head, which includes every result of three reports. An unverified one
//! becomes verified once it holds what it has signed; [`crate::old_disks`] checks the rule that decides that.

use stateright::{Model, Property};

use crate::COVERAGE_PROPERTY;

const REPLICA_COUNT: usize = 5;
const QUORUM_SIZE: usize = 4;
const FIRST_WRITER: usize = REPLICA_COUNT;
const MAX_RESTART_COUNT: u8 = 2;
const HEADS: [Head; 3] = [Head::Base, Head::FirstTermWrite, Head::SecondTermWrite];

#[derive(Clone, Copy, Debug)]
pub struct Config {
    pub faults: Faults,
    pub mutation: Option<Mutation>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Faults {
    Liar,
    UnmarkedOldDisk,
    TwoMarkedOldDisks,
    /// Beyond the guarantees: a liar, and an unmarked old disk whose target at each restart covers all that it has signed.
    LiarAndReportedOldDisk,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Mutation {
    /// A full replica ignores its target.
    VoteOwnCounter,
    /// A full replica ignores its uncertified heads and its promise.
    VoteOnlyTarget,
    /// A full replica votes with only its recovery target although its store is unverified.
    VoteWhileUnverified,
    /// A full replica's promise ignores its target.
    PromiseOwnHead,
}

/// In the order of their counters. The base belongs to the first term.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Head {
    #[default]
    Base,
    FirstTermWrite,
    SecondTermWrite,
}

/// A disk's contents, or the vote that reports them. The promise is to the second term.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Log {
    last_head: Head,
    has_promise: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Member {
    is_liar: bool,
    log: Log,
    recovery_target: Option<Head>,
    is_unverified: bool,
    /// Signatures outlive a rollback.
    has_receipted: [bool; HEADS.len()],
    has_signed_promise: bool,
    /// Whether a promise has reported the base.
    supports_base: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct State {
    /// The sorted replicas, then the first term's writer. The second term's writer holds its write, so it adds no stale vote.
    members: [Member; REPLICA_COUNT + 1],
    restart_count: u8,
    rollback_count: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Promise { member: usize },
    Store { member: usize, head: Head },
    Restart { member: usize, target: Head, has_old_disk: bool },
    Verify { member: usize },
    FinishRecovery { member: usize },
}

impl Log {
    fn include_head(self, head: Head) -> Self {
        Self {
            last_head: self.last_head.max(head),
            has_promise: self.has_promise || head == Head::SecondTermWrite,
        }
    }
}

impl Member {
    fn can_sign(&self) -> bool {
        self.recovery_target.is_none() && !self.is_unverified
    }

    fn has_signed_only(&self, log: Log) -> bool {
        log.has_promise >= self.has_signed_promise
            && HEADS.into_iter().all(|head| head <= log.last_head || !self.has_receipted[head as usize])
    }
}

impl State {
    fn has_second_term(&self) -> bool {
        self.members.iter().filter(|member| member.has_signed_promise || member.is_liar).count()
            >= QUORUM_SIZE
    }

    fn is_signed(&self, head: Head) -> bool {
        match head {
            Head::SecondTermWrite => self.has_second_term(),
            _ => head <= self.members[FIRST_WRITER].log.last_head,
        }
    }

    /// A head's signer supplies the fourth receipt.
    fn is_saved(&self, head: Head) -> bool {
        let replicas = self.members[..REPLICA_COUNT].iter();
        let receipt_count = replicas.filter(|own| own.has_receipted[head as usize] || own.is_liar).count();
        head == Head::Base || self.is_signed(head) && receipt_count + 1 >= QUORUM_SIZE
    }
}

impl Config {
    fn get_vote(&self, member: &Member) -> Option<Log> {
        let Some(target) = member.recovery_target else {
            return (!member.is_unverified).then_some(member.log);
        };
        let vote = match self.mutation {
            Some(Mutation::VoteOwnCounter) => member.log,
            Some(Mutation::VoteOnlyTarget) => Log::default().include_head(target),
            _ => member.log.include_head(target),
        };
        (!member.is_unverified || self.mutation == Some(Mutation::VoteWhileUnverified)).then_some(vote)
    }

    /// The client's rule: the signer replaces a replica only if none of the four has promised a later term.
    fn accepts_head(&self, state: &State, head: Head) -> bool {
        let count_votes = |members: &[Member], ignores_promises: bool| {
            let votes = members.iter().filter_map(|member| self.get_vote(member));
            votes.filter(|vote| vote.last_head <= head && (ignores_promises || !vote.has_promise)).count()
        };
        state.is_saved(head)
            && (count_votes(&state.members[..REPLICA_COUNT], true) >= QUORUM_SIZE
                || head < Head::SecondTermWrite && count_votes(&state.members, false) >= QUORUM_SIZE)
    }

    fn permits_restart(&self, state: &State, own: &Member, target: Head, has_old_disk: bool) -> bool {
        let rollback_count = state.rollback_count + u8::from(has_old_disk);
        let log = if has_old_disk { Log::default() } else { own.log };
        match self.faults {
            Faults::Liar => rollback_count == 0,
            Faults::UnmarkedOldDisk => rollback_count <= 1,
            Faults::TwoMarkedOldDisks => rollback_count <= 2,
            Faults::LiarAndReportedOldDisk => {
                rollback_count <= 1 && own.has_signed_only(log.include_head(target))
            }
        }
    }
}

impl Model for Config {
    type State = State;
    type Action = Action;

    /// The liar takes no action. It counts as a signer of everything, and votes for the base.
    fn init_states(&self) -> Vec<State> {
        let mut state = State::default();
        state.members[REPLICA_COUNT - 1].is_liar =
            matches!(self.faults, Faults::Liar | Faults::LiarAndReportedOldDisk);
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for (member, own) in state.members.iter().enumerate().filter(|(_, own)| !own.is_liar) {
            actions.extend(self.get_vote(own).map(|_| Action::Promise { member }));
            actions.extend(own.has_signed_only(own.log).then_some(Action::Verify { member }));
            if own.recovery_target.is_some_and(|target| target <= own.log.last_head) {
                actions.push(Action::FinishRecovery { member });
            }
            let can_sign = |head| (member, head) == (FIRST_WRITER, Head::FirstTermWrite);
            for head in HEADS.into_iter().filter(|&head| state.is_signed(head) || can_sign(head)) {
                let is_acceptable =
                    if head == Head::SecondTermWrite { member != FIRST_WRITER } else { !own.log.has_promise };
                if is_acceptable && head >= own.log.last_head && head != Head::Base {
                    actions.push(Action::Store { member, head });
                }
                if member != FIRST_WRITER && state.restart_count < MAX_RESTART_COUNT && state.is_saved(head) {
                    for has_old_disk in [false, true] {
                        if self.permits_restart(state, own, head, has_old_disk) {
                            actions.push(Action::Restart { member, target: head, has_old_disk });
                        }
                    }
                }
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        match action {
            Action::Promise { member } => {
                let own = &mut next.members[member];
                let vote = self.get_vote(own).filter(|_| self.mutation != Some(Mutation::PromiseOwnHead));
                own.supports_base |= vote.unwrap_or(own.log).last_head == Head::Base;
                (own.log.has_promise, own.has_signed_promise) = (true, true);
            }
            Action::Store { member, head } => {
                let own = &mut next.members[member];
                own.log = own.log.include_head(head);
                own.has_receipted[head as usize] |= own.can_sign();
            }
            Action::Restart { member, target, has_old_disk } => {
                let own = &mut next.members[member];
                own.recovery_target = Some(target);
                next.restart_count += 1;
                if has_old_disk {
                    (own.log, own.is_unverified) = (Log::default(), self.faults == Faults::TwoMarkedOldDisks);
                    next.rollback_count += 1;
                }
            }
            Action::Verify { member } => next.members[member].is_unverified = false,
            Action::FinishRecovery { member } => next.members[member].recovery_target = None,
        }
        next.members[..REPLICA_COUNT].sort_unstable();
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("reads are fresh", |config: &Config, state: &State| {
                let last_saved = HEADS.into_iter().rfind(|&head| state.is_saved(head));
                HEADS.into_iter().all(|head| Some(head) >= last_saved || !config.accepts_head(state, head))
            }),
            Property::always("no term starts without a saved write", |_, state: &State| {
                let replicas = state.members[..REPLICA_COUNT].iter();
                replicas.filter(|own| own.supports_base || own.is_liar).count() < QUORUM_SIZE
                    || !state.is_saved(Head::FirstTermWrite)
            }),
            Property::sometimes(COVERAGE_PROPERTY, |config: &Config, state: &State| {
                let lagging =
                    state.members.iter().filter(|own| own.recovery_target > Some(own.log.last_head));
                lagging.count() >= 2 && config.accepts_head(state, Head::SecondTermWrite)
            }),
        ]
    }
}
