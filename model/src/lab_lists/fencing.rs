//! Whole lists compete by version, and a quorum of labs reserves each version for a command that knows their lists.
//!
//! Gossip, and requests beyond a quorum, only make nodes refuse more, so they are no actions. Instead, the properties
//! cover every list that a node can receive, and a command can start from any of those.

use clap::ValueEnum;
use stateright::{Model, Property};

use super::{COMMAND_COUNT, HONEST_LAB_COUNT, HONEST_QUORUM};
use crate::COVERAGE_PROPERTY;

const RESERVED_STEP: u8 = 16;
const OFFLINE_STEP: u8 = 4;

#[derive(Clone, Copy, Debug)]
pub struct Config {
    pub kinds: [Kind; COMMAND_COUNT],
    /// The lying lab spreads an offline file that no quorum has reserved.
    pub leaks_offline_files: bool,
    pub mutation: Option<Mutation>,
}

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub enum Kind {
    /// Signs once it holds the reservation.
    Online,
    /// As `Online`, with a new root key.
    Rotation,
    /// Signs first, and is published once its version is reserved.
    Offline,
    /// Only revokes, and is published without a reservation. Nodes keep a revocation whichever list wins.
    Revocation,
}

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub enum Mutation {
    /// A node grants a version to a command that lacks the node's list.
    IgnoreBase,
    /// A node confirms a list although it has granted a higher version.
    ConfirmOutrankedList,
    ForgetReservations,
    /// A command signs before it has a quorum of reservations.
    SignBeforeQuorum,
    /// A node grants a version under the old root key after one under a new key.
    IgnoreReservedRotation,
    /// A list without a reservation takes as large a version as one that changes a node.
    RaiseRevocationVersion,
    /// Two quorums share only one lab, as when both sides of a partition count a divided lab.
    ShareOneLab,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct List {
    /// One bit for each command whose root key it has. A list with more outranks every version.
    root_keys: u8,
    version: u8,
    /// One bit for each command whose change it has.
    changes: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Node {
    list: List,
    /// Its `changes` identify the holder.
    reserved: List,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct Command {
    base_version: u8,
    list: List,
    /// One bit for each honest lab.
    grants: u8,
    confirmations: u8,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct State {
    nodes: [Node; HONEST_LAB_COUNT],
    commands: [Option<Command>; COMMAND_COUNT],
}

/// The first index is that of a command, and the second that of a node.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    /// Starts from the list of the command `base`, or from the first one, and skips `skip_count` reserved versions.
    Start {
        index: usize,
        base: Option<usize>,
        skip_count: u8,
    },
    Reserve(usize, usize),
    Publish(usize, usize),
    Restart(usize),
}

impl List {
    fn get_precedence(&self) -> (u32, u8) {
        (self.root_keys.count_ones(), self.version)
    }

    fn continues_root_keys(&self, earlier: &Self) -> bool {
        earlier.root_keys & !self.root_keys == 0
    }
}

impl Node {
    fn permits_list(&self, list: &List, checks_rotation: bool) -> bool {
        (list.version > self.reserved.version || *list == self.reserved)
            && (!checks_rotation || list.continues_root_keys(&self.reserved))
    }

    fn merge_list(&mut self, list: List) {
        if list.continues_root_keys(&self.list) {
            self.list = self.list.max(list);
        }
    }
}

impl Config {
    fn has_quorum(&self, labs: u8) -> bool {
        labs.count_ones() >= HONEST_QUORUM - u32::from(self.mutation == Some(Mutation::ShareOneLab))
    }

    /// Returns the list of the command `index` if a node can receive it.
    fn find_public_list(&self, state: &State, index: usize) -> Option<List> {
        let command = state.commands[index]?;
        let is_public = match self.kinds[index] {
            Kind::Revocation => true,
            Kind::Offline => self.leaks_offline_files,
            Kind::Online | Kind::Rotation => self.mutation == Some(Mutation::SignBeforeQuorum),
        };
        (is_public || self.has_quorum(command.grants)).then_some(command.list)
    }

    fn list_confirmed_commands(&self, state: &State) -> Vec<(usize, List)> {
        let commands =
            state.commands.iter().enumerate().filter_map(|(index, command)| Some((index, (*command)?)));
        let confirmed = commands.filter(|(_, command)| self.has_quorum(command.confirmations));
        confirmed.map(|(index, command)| (index, command.list)).collect()
    }

    fn start_command(&self, index: usize, base: List, skip_count: u8) -> Command {
        let step = match self.kinds[index] {
            Kind::Online | Kind::Rotation => RESERVED_STEP,
            Kind::Revocation if self.mutation != Some(Mutation::RaiseRevocationVersion) => 1,
            Kind::Offline | Kind::Revocation => OFFLINE_STEP,
        };
        let list = List {
            root_keys: base.root_keys | u8::from(self.kinds[index] == Kind::Rotation) << index,
            version: (base.version / step + 1 + skip_count) * step,
            changes: base.changes | 1 << index,
        };
        Command { base_version: base.version, list, grants: 0, confirmations: 0 }
    }
}

impl Model for Config {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let is_public = |index: &usize| self.find_public_list(state, *index).is_some();
        for (index, kind) in self.kinds.into_iter().enumerate() {
            let Some(command) = state.commands[index] else {
                // An offline file can hold a second change, and a command can learn of a higher reservation.
                for skip_count in 0..=u8::from(kind != Kind::Revocation) {
                    let bases = (0..COMMAND_COUNT).filter(is_public).map(Some).chain([None]);
                    actions.extend(bases.map(|base| Action::Start { index, base, skip_count }));
                }
                continue;
            };
            if kind != Kind::Revocation && !self.has_quorum(command.confirmations) {
                let create_action =
                    if self.has_quorum(command.grants) { Action::Publish } else { Action::Reserve };
                actions.extend((0..HONEST_LAB_COUNT).map(|node| create_action(index, node)));
            }
        }
        if self.mutation == Some(Mutation::ForgetReservations) {
            actions.extend((0..HONEST_LAB_COUNT).map(Action::Restart));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let (mut next, is_mutation) = (state.clone(), |mutation| self.mutation == Some(mutation));
        let checks_rotation = !is_mutation(Mutation::IgnoreReservedRotation);
        match action {
            Action::Start { index, base, skip_count } => {
                let base = base.and_then(|base| self.find_public_list(state, base)).unwrap_or_default();
                next.commands[index] = Some(self.start_command(index, base, skip_count));
            }
            Action::Reserve(index, lab) => {
                let (command, node) = (next.commands[index].as_mut()?, &mut next.nodes[lab]);
                let is_base_current =
                    node.list.version <= command.base_version || is_mutation(Mutation::IgnoreBase);
                (is_base_current
                    && command.list.continues_root_keys(&node.list)
                    && node.permits_list(&command.list, checks_rotation))
                .then_some(())?;
                (node.reserved, command.grants) = (command.list, command.grants | 1 << lab);
            }
            Action::Publish(index, lab) => {
                let (command, node) = (next.commands[index].as_mut()?, &mut next.nodes[lab]);
                (node.permits_list(&command.list, checks_rotation)
                    || is_mutation(Mutation::ConfirmOutrankedList))
                .then_some(())?;
                node.merge_list(command.list);
                command.confirmations |= u8::from(node.list == command.list) << lab;
            }
            Action::Restart(lab) => next.nodes[lab].reserved = List::default(),
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(
                "every list that can replace a confirmed one has its change",
                |config, state| {
                    config.list_confirmed_commands(state).into_iter().all(|(index, confirmed)| {
                        let mut lists =
                            (0..COMMAND_COUNT).filter_map(|other| config.find_public_list(state, other));
                        lists.all(|list| {
                            list.get_precedence() < confirmed.get_precedence()
                                || list.changes >> index & 1 == 1
                        })
                    })
                },
            ),
            Property::<Self>::always("no root key has two successors", |config, state| {
                let lists = Vec::from_iter(
                    (0..COMMAND_COUNT).filter_map(|index| config.find_public_list(state, index)),
                );
                let is_compatible = |left: &List, right: &List| {
                    left.continues_root_keys(right) || right.continues_root_keys(left)
                };
                lists.iter().all(|left| lists.iter().all(|right| is_compatible(left, right)))
            }),
            Property::<Self>::sometimes(COVERAGE_PROPERTY, |config, state| {
                let reserving_count = config.kinds.iter().filter(|kind| **kind != Kind::Revocation).count();
                config.list_confirmed_commands(state).len() == reserving_count
            }),
        ]
    }
}
