//! One write, while members return from disks that lack it. Nobody lies.
//!
//! Member 0 is the writer. Each comparison reads one peer at its own time, so its result can be outdated when it counts.

use stateright::{Model, Property};

use crate::COVERAGE_PROPERTY;

const MEMBER_COUNT: usize = 6;
const QUORUM_SIZE: usize = 4;
const WRITER: usize = 0;

#[derive(Clone, Copy, Debug)]
pub struct Config {
    pub rollback_count: u8,
    /// False for a restored block device, which its node cannot tell from an intact one.
    pub marks_old_disks: bool,
    /// How many peers suffice if some of them are unverified themselves. The protocol requires four.
    pub unverified_peer_count: u32,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Member {
    has_write: bool,
    has_receipted: bool,
    is_unverified: bool,
    /// The bit set of the peers whose logs this one covers.
    covered_peers: u8,
    /// The subset that was verified at the comparison.
    verified_peers: u8,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct State {
    members: [Member; MEMBER_COUNT],
    rollback_count: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Store { member: usize },
    Restore { member: usize },
    Compare { member: usize, peer: usize },
}

impl State {
    fn is_saved(&self) -> bool {
        self.members.iter().filter(|member| member.has_receipted).count() >= QUORUM_SIZE
    }

    fn can_join_quorum(&self, member: usize) -> bool {
        member == WRITER || !self.members[member].is_unverified
    }

    /// Promises and read votes have the same quorum here.
    fn has_quorum_without_write(&self) -> bool {
        let members = (0..MEMBER_COUNT).filter(|&member| self.can_join_quorum(member));
        members.filter(|&member| !self.members[member].has_write).count() >= QUORUM_SIZE
    }
}

impl Model for Config {
    type State = State;
    type Action = Action;

    /// The write is saved on any four members or more.
    fn init_states(&self) -> Vec<State> {
        let create_state = |holders: u8| State {
            members: std::array::from_fn(|index| {
                let has_write = holders >> index & 1 == 1;
                Member { has_write, has_receipted: has_write, ..Member::default() }
            }),
            rollback_count: 0,
        };
        (0..1 << MEMBER_COUNT).map(create_state).filter(State::is_saved).collect()
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for (member, own) in state.members.iter().enumerate() {
            actions.push(Action::Store { member });
            if state.rollback_count < self.rollback_count {
                actions.push(Action::Restore { member });
            }
            let is_covered =
                |peer: &usize| *peer != member && own.has_write >= state.members[*peer].has_write;
            if own.is_unverified {
                actions.extend(
                    (0..MEMBER_COUNT).filter(is_covered).map(|peer| Action::Compare { member, peer }),
                );
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        match action {
            Action::Store { member } => next.members[member].has_write = true,
            Action::Restore { member } => {
                next.rollback_count += 1;
                let has_receipted = state.members[member].has_receipted;
                next.members[member] =
                    Member { has_receipted, is_unverified: self.marks_old_disks, ..Member::default() };
            }
            Action::Compare { member, peer } => {
                let own = &mut next.members[member];
                own.covered_peers |= 1 << peer;
                own.verified_peers |= u8::from(!state.members[peer].is_unverified) << peer;
                if own.covered_peers.count_ones() >= self.unverified_peer_count
                    || own.verified_peers.count_ones() as usize + 1 >= QUORUM_SIZE
                {
                    *own = Member { is_unverified: false, covered_peers: 0, verified_peers: 0, ..*own };
                }
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("no quorum lacks the saved write", |_, state: &State| {
                !state.has_quorum_without_write()
            }),
            Property::sometimes(COVERAGE_PROPERTY, |config: &Config, state: &State| {
                state.rollback_count == config.rollback_count
                    && state.members.iter().all(|member| !member.is_unverified)
            }),
        ]
    }
}
