//! One write, while members return from disks that lack it. Nobody lies.
//!
//! Member 0 is the writer, and member 6 an earlier one. Each comparison reads one peer at its own time, so its result can
//! be outdated when it counts.

use stateright::{Model, Property};

use crate::COVERAGE_PROPERTY;

const MEMBER_COUNT: usize = 7;
const QUORUM_SIZE: usize = 4;
const WRITER: usize = 0;
const FORMER_WRITER: usize = 6;

#[derive(Clone, Copy, Debug)]
pub struct Config {
    pub rollback_count: u8,
    /// False for a restored block device, which its node cannot tell from an intact one.
    pub marks_old_disks: bool,
    /// How many peers suffice if some of them are unverified themselves. The protocol requires four.
    pub unverified_peer_count: u32,
    /// Whether the old disks also predate the writer's term, so that their last head is the former writer's.
    pub has_failover: bool,
    /// Whether the former writer's own promise keeps it from counting as a peer.
    pub reads_former_writer_promise: bool,
    pub restores_promises: bool,
    /// With `Some`, a restored replica can also be full. It then stays unverified and stores nothing.
    pub full_replica_vote: Option<FullReplicaVote>,
    /// With `Some`, the write is a seal, and a learner with an unverified store asks the replicas for their logs.
    pub learner_rule: Option<LearnerRule>,
}

/// When a learner concludes that the seal was not saved, so that it has signed nothing in the successor.
#[derive(Clone, Copy, Debug)]
pub struct LearnerRule {
    /// How many replicas must lack the seal. The protocol requires three.
    pub replica_count: u32,
    /// False in the protocol.
    pub counts_unverified_replicas: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum FullReplicaVote {
    /// The protocol's rule.
    ComparedHeadsAndPromises,
    OnlyComparedHeads,
    OnlyComparedPromises,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Member {
    has_write: bool,
    has_receipted: bool,
    has_promise: bool,
    has_signed_promise: bool,
    has_compared_promise: bool,
    is_unverified: bool,
    is_full: bool,
    has_compared_write: bool,
    /// A full replica has compared enough peers to vote in reads.
    has_min_vote: bool,
    /// The bit set of the peers whose logs this one covers.
    covered_peers: u8,
    /// The subset that was verified at the comparison.
    verified_peers: u8,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct State {
    members: [Member; MEMBER_COUNT],
    rollback_count: u8,
    /// The bit set of the replicas that the learner has counted as lacking the write.
    learner_peers: u8,
    /// A restored member has finished its comparison without the write. If that is a seal, it skips the successor's.
    has_excluded_successor: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    AnswerLearner { replica: usize },
    Store { member: usize },
    Restore { member: usize, is_full: bool },
    Compare { member: usize, peer: usize },
}

impl State {
    fn is_write_saved(&self) -> bool {
        self.members.iter().any(|member| member.has_receipted)
    }

    fn can_join_quorum(&self, member: usize) -> bool {
        member == WRITER || !self.members[member].is_unverified || self.members[member].has_min_vote
    }

    /// Promises and read votes have the same quorum here.
    fn has_quorum_without_write(&self) -> bool {
        let members = (0..FORMER_WRITER).filter(|&member| self.can_join_quorum(member));
        let voters = members.map(|member| self.members[member]);
        voters.filter(|own| !own.has_write && !own.has_compared_write).count() >= QUORUM_SIZE
    }
}

impl Model for Config {
    type State = State;
    type Action = Action;

    /// The write is saved on any four members or more, or on none. A failover had four replicas' promises, or those of three and
    /// the former writer. Replicas are symmetric, so one set of each kind suffices.
    fn init_states(&self) -> Vec<State> {
        let create_state = |(holders, promisers): (u8, u8)| State {
            members: std::array::from_fn(|index| {
                let [has_write, has_promise] =
                    [holders, holders | promisers].map(|set| set >> index & 1 == 1);
                Member {
                    has_write,
                    has_receipted: has_write,
                    has_promise,
                    has_signed_promise: promisers >> index & 1 == 1,
                    ..Member::default()
                }
            }),
            ..State::default()
        };
        let promiser_sets: &[u8] = if self.has_failover { &[0b001_1110, 0b100_1110] } else { &[0] };
        let is_initial = |holders: &u8| match holders.count_ones() as usize {
            0 => self.has_failover,
            QUORUM_SIZE => true,
            count => count > QUORUM_SIZE && !self.has_failover,
        };
        let holder_sets = (0..1 << FORMER_WRITER).filter(is_initial);
        holder_sets
            .flat_map(|holders| promiser_sets.iter().map(move |&promisers| (holders, promisers)))
            .map(create_state)
            .collect()
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for (member, own) in
            state.members[..FORMER_WRITER + usize::from(self.has_failover)].iter().enumerate()
        {
            actions.extend((!own.is_full).then_some(Action::Store { member }));
            if state.rollback_count < self.rollback_count {
                let is_full = self.full_replica_vote.is_some() && !matches!(member, WRITER | FORMER_WRITER);
                actions.push(Action::Restore { member, is_full });
                // With a failover, a mix of full and other restored replicas has too many states.
                if is_full && !self.has_failover {
                    actions.push(Action::Restore { member, is_full: false });
                }
            }
            if let Some(rule) = self.learner_rule
                && !matches!(member, WRITER | FORMER_WRITER)
                && !own.has_write
                && state.is_write_saved()
                && (!own.is_unverified || rule.counts_unverified_replicas)
            {
                actions.push(Action::AnswerLearner { replica: member });
            }
            let last_writer = if self.has_failover && !own.has_write { FORMER_WRITER } else { WRITER };
            let is_covered = |peer: &usize| {
                *peer != member
                    && (*peer == last_writer
                        || *peer == WRITER && own.has_compared_promise
                        || !matches!(*peer, WRITER | FORMER_WRITER))
                    && (own.is_full || own.has_write >= state.members[*peer].has_write)
            };
            if own.is_unverified && !own.has_min_vote {
                actions.extend(
                    (0..MEMBER_COUNT).filter(is_covered).map(|peer| Action::Compare { member, peer }),
                );
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        match action {
            Action::AnswerLearner { replica } => next.learner_peers |= 1 << replica,
            Action::Store { member } => {
                next.members[member].has_write = true;
                next.members[member].has_promise = true;
            }
            Action::Restore { member, is_full } => {
                next.rollback_count += 1;
                let Member { has_receipted, has_signed_promise, .. } = state.members[member];
                next.members[member] = Member {
                    has_receipted,
                    has_signed_promise,
                    is_unverified: self.marks_old_disks,
                    is_full,
                    ..Member::default()
                };
            }
            Action::Compare { member, peer } => {
                let own = &mut next.members[member];
                own.covered_peers |= 1 << peer;
                own.verified_peers |= u8::from(!state.members[peer].is_unverified) << peer;
                own.has_compared_write |= own.is_full && state.members[peer].has_write;
                own.has_compared_promise |= self.has_failover
                    && state.members[peer].has_promise
                    && (peer != FORMER_WRITER || self.reads_former_writer_promise);
                let counted_peers = !(u8::from(own.has_compared_promise || own.has_promise) << FORMER_WRITER);
                if (own.covered_peers & counted_peers).count_ones() >= self.unverified_peer_count
                    || (own.verified_peers & counted_peers).count_ones() as usize + 1 >= QUORUM_SIZE
                {
                    if own.is_full {
                        own.has_compared_write &=
                            self.full_replica_vote != Some(FullReplicaVote::OnlyComparedPromises);
                        own.has_compared_promise &=
                            self.full_replica_vote != Some(FullReplicaVote::OnlyComparedHeads);
                        (own.has_min_vote, own.covered_peers, own.verified_peers) = (true, 0, 0);
                        return Some(next);
                    }
                    next.has_excluded_successor |= state.is_write_saved() && !own.has_write;
                    own.has_promise |= own.has_compared_promise && self.restores_promises;
                    *own = Member {
                        is_unverified: false,
                        has_compared_promise: false,
                        covered_peers: 0,
                        verified_peers: 0,
                        ..*own
                    };
                }
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("no quorum lacks the saved write", |_, state: &State| {
                !state.is_write_saved() || !state.has_quorum_without_write()
            }),
            Property::always("a verified member has each promise that it signed", |_, state: &State| {
                state
                    .members
                    .iter()
                    .all(|member| member.is_unverified || member.has_promise >= member.has_signed_promise)
            }),
            Property::always("a full replica votes each promise that it signed", |_, state: &State| {
                let mut voters = state.members.iter().filter(|member| member.has_min_vote);
                voters.all(|member| member.has_compared_promise >= member.has_signed_promise)
            }),
            Property::always("no learner excludes a saved seal", |config: &Config, state: &State| {
                !state.is_write_saved()
                    || config
                        .learner_rule
                        .is_none_or(|rule| state.learner_peers.count_ones() < rule.replica_count)
            }),
            Property::always("no restored member excludes a saved seal", |_, state: &State| {
                !state.has_excluded_successor
            }),
            Property::sometimes(COVERAGE_PROPERTY, |config: &Config, state: &State| {
                state.rollback_count == config.rollback_count
                    && state.members.iter().all(|member| !member.is_unverified || member.has_min_vote)
                    && state.members.iter().any(|member| member.has_min_vote)
                        == config.full_replica_vote.is_some()
            }),
        ]
    }
}
