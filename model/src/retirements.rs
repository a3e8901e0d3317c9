//! Retirements of running directory nodes, which count each other in their own, outdated lists.
//!
//! [`crate::leases`] has a fixed set of directory nodes. Here that set changes, and time is left out: a retired node
//! that can still renew its lease after the last change can do so for ever. Nodes that answer each other exchange their lists,
//! and each command sees the earlier changes. A shard has one replica per lab, so one lab's nodes form no stale quorum.

use std::collections::BTreeSet;

use clap::ValueEnum;
use stateright::{Model, Property};

use crate::COVERAGE_PROPERTY;

const NODE_COUNT: usize = 6;
const MAX_CHANGE_COUNT: usize = 3;

/// A bit per node.
type NodeSet = u8;

#[derive(Clone, Copy, Debug)]
pub struct Config {
    /// The lab of each node.
    pub labs: [u8; NODE_COUNT],
    pub mutation: Option<Mutation>,
}

/// The first four weaken the rule. The others break one of its assumptions, so they are open violations.
#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub enum Mutation {
    /// Any two nodes can hold a retirement, as in release 0.5.0.
    AcceptTwoHolders,
    /// A retirement needs half of the nodes that remain after it.
    CountRemainingNodes,
    /// Each lab can retire a node without a quorum.
    ExemptEveryLab,
    /// A node that its lab has retired without a quorum no longer counts.
    ForgetExemptNodes,
    /// An operator passes `--without-quorum` for a node that still runs.
    MisstateRunningNode,
    /// Fewer than half of the directory nodes add another one, for which a quorum of small labs suffices.
    AddInMinority,
    /// A node answers requests for a lease, but never passes on its list.
    WithholdLists,
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub struct State {
    /// The directory nodes of each version.
    lists: Vec<NodeSet>,
    /// A node that learns a version later only renews fewer leases, so it learns one at its publication or never.
    known_versions: [usize; NODE_COUNT],
    switched_off: NodeSet,
    /// The nodes that their lab has retired without a quorum since its last confirmed change.
    exempt: NodeSet,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Retire { node: usize, holders: NodeSet },
    RetireAsOnlyLab { node: usize, holders: NodeSet },
    RetireWithoutQuorum { node: usize, holders: NodeSet },
    Add { node: usize, holders: NodeSet },
}

impl Config {
    fn has_mutation(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }

    fn get_lab_nodes(&self, node: usize) -> NodeSet {
        (0..NODE_COUNT).filter(|other| self.labs[*other] == self.labs[node]).map(|other| 1 << other).sum()
    }

    /// Returns the nodes that `state` has retired, and that get a lease with the list of `version`.
    fn list_leased_nodes(&self, state: &State, version: usize) -> impl Iterator<Item = usize> {
        let list = state.lists[version];
        list_nodes(list & !state.get_list() & !state.switched_off).filter(move |&retired| {
            let is_answering = |node: &usize| match self.has_mutation(Mutation::WithholdLists) {
                true => state.lists[state.known_versions[*node].max(version)] & 1 << retired != 0,
                false => state.known_versions[*node] <= version,
            };
            let answer_count = list_nodes(list & !state.switched_off).filter(is_answering).count();
            state.known_versions[retired] <= version && 2 * answer_count > list.count_ones() as usize
        })
    }
}

impl State {
    fn get_list(&self) -> NodeSet {
        self.lists[self.lists.len() - 1]
    }
}

impl Model for Config {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let create_state = |node_count: usize| State {
            lists: vec![(1u8 << node_count) - 1],
            known_versions: [0; NODE_COUNT],
            switched_off: 0,
            exempt: 0,
        };
        (3..=NODE_COUNT).map(create_state).collect()
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        if state.lists.len() > MAX_CHANGE_COUNT {
            return;
        }
        let list = state.get_list();
        let new_node = (0..NODE_COUNT).find(|node| state.lists.iter().all(|list| list & 1 << node == 0));
        for holders in (1..=list).filter(|holders| holders & !list == 0) {
            actions.extend(new_node.map(|node| Action::Add { node, holders }));
            for node in list_nodes(list) {
                actions.extend([
                    Action::Retire { node, holders },
                    Action::RetireAsOnlyLab { node, holders },
                    Action::RetireWithoutQuorum { node, holders },
                ]);
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let (mut next, list) = (state.clone(), state.get_list());
        let counted = if self.has_mutation(Mutation::ForgetExemptNodes) { 0 } else { state.exempt };
        let is_half =
            |holders: NodeSet, list: NodeSet| 2 * holders.count_ones() >= (list | counted).count_ones();
        let (next_list, holders) = match action {
            Action::Retire { node, holders } => {
                let is_accepted = match self.mutation {
                    Some(Mutation::AcceptTwoHolders) => holders.count_ones() >= 2,
                    Some(Mutation::CountRemainingNodes) => is_half(holders, list & !(1 << node)),
                    _ => is_half(holders, list),
                };
                next.exempt &= !self.get_lab_nodes(node);
                is_accepted.then_some((list & !(1 << node), holders))?
            }
            Action::RetireAsOnlyLab { node, holders } => {
                let (lab_nodes, next_list) = (self.get_lab_nodes(node), list & !(1 << node));
                let is_only_lab =
                    state.exempt & !lab_nodes == 0 || self.has_mutation(Mutation::ExemptEveryLab);
                next.exempt |= 1 << node;
                (is_only_lab && next_list & lab_nodes != 0).then_some((next_list, holders))?
            }
            Action::RetireWithoutQuorum { node, holders } => {
                next.switched_off |= NodeSet::from(!self.has_mutation(Mutation::MisstateRunningNode)) << node;
                (list & !(1 << node), holders)
            }
            Action::Add { node, holders } => {
                let is_accepted = is_half(holders, list) || self.has_mutation(Mutation::AddInMinority);
                next.exempt &= !self.get_lab_nodes(node);
                is_accepted.then_some((list | 1 << node, holders | 1 << node))?
            }
        };
        list_nodes(holders).for_each(|node| next.known_versions[node] = state.lists.len());
        next.lists.push(next_list);
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(
                "retired nodes of at most one lab renew their leases",
                |config, state| {
                    let nodes =
                        (0..state.lists.len()).flat_map(|version| config.list_leased_nodes(state, version));
                    BTreeSet::from_iter(nodes.map(|node| config.labs[node])).len() <= 1
                },
            ),
            Property::<Self>::sometimes(COVERAGE_PROPERTY, |_, state| {
                let retired = state.lists[0] & !state.get_list() & !state.switched_off;
                list_nodes(retired).filter(|node| state.known_versions[*node] == 0).count()
                    == MAX_CHANGE_COUNT
            }),
        ]
    }
}

fn list_nodes(nodes: NodeSet) -> impl Iterator<Item = usize> {
    (0..NODE_COUNT).filter(move |node| nodes & 1 << node != 0)
}
