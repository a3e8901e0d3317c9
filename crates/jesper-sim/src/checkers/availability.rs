//! Progress with the fewest members that the trust model promises it for, from the state that the faults left.

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
};

use jesper_protocol::{PeerMessage, ShardMessage};
use jesper_types::{KeyRange, Lab, NodeId, QUORUM_SIZE, Shard, Term};
use rand::{Rng, seq::IteratorRandom};

use super::{CheckResult, Property};
use crate::{
    config::Threat,
    network::{Endpoint, Payload},
    scheduler::SECOND,
    simulation::Simulation,
};

/// The time for which a fifth member stays up after it has allowed progress.
const FIFTH_MEMBER_DURATION: u64 = 2 * SECOND;

/// What a member of a shard reports about its log.
struct MemberState {
    is_unverified: bool,
    /// The terms after that of its last commit that it has promised, with their candidates.
    promises: Vec<(NodeId, Term)>,
}

impl Simulation {
    /// Requires lab 0's writes, and another lab's reads, to succeed with four replicas and one node of lab 0. Only a replica
    /// that cannot verify its log among those may need a fifth member, and only once. In half of the runs, that node
    /// must then continue with three replicas, although its lab's other nodes return. None of that holds
    /// if the isolated labs have half of the directory nodes, and a lease is missing for that reason.
    pub fn check_minimal_quorums(&mut self) -> CheckResult {
        match self.require_minimal_quorums() {
            Err(violation) if violation.property == Property::Convergence && self.prevents_lease() => {
                self.statistics.increment("runs without a lease");
                Ok(())
            }
            result => result,
        }
    }

    /// Returns whether a connected node has no lease, and reaches at most half of the directory nodes.
    fn prevents_lease(&self) -> bool {
        let is_connected = |index: usize| {
            !self.network.blocked_links.contains(&(Endpoint::Client(0), Endpoint::Node(index)))
        };
        let nodes = Vec::from_iter(self.membership.list_labs().flat_map(Lab::list_directory_nodes));
        2 * nodes.iter().filter(|node| is_connected(self.node_indexes[*node])).count() <= nodes.len()
            && self.list_cores().any(|(index, core)| is_connected(index) && !core.has_lease())
    }

    fn require_minimal_quorums(&mut self) -> CheckResult {
        if self.config.threat != Threat::None || self.nodes.iter().any(|node| node.has_lost_data) {
            return Ok(());
        }
        let owner = self.pool.labs[0].id;
        let isolated_labs = (1..self.pool.labs.len()).choose_multiple(&mut self.rng, 2);
        let is_active = |node: &NodeId| node.lab == owner && self.membership.is_active(node);
        let writers = (0..self.nodes.len()).filter(|&index| is_active(&self.nodes[index].id));
        let writer = writers.choose(&mut self.rng).expect("a drained node is replaced in its lab");
        let list_nodes_outside = |simulation: &Self, labs: &[usize]| {
            Vec::from_iter((0..simulation.nodes.len()).filter(|&index| match simulation.nodes[index].lab {
                0 => index == writer || labs.len() == 2,
                lab => !labs.contains(&lab),
            }))
        };
        let connected = list_nodes_outside(self, &isolated_labs[..1]);
        self.heal_faults()?;
        self.connect_only(&connected);
        self.publish_membership(writer);
        self.statistics.increment("runs with minimal quorums");
        if let Err(violation) = self.require_progress() {
            if violation.property != Property::Convergence || !self.needs_fifth_member(&connected)? {
                return Err(violation);
            }
            self.statistics.increment("runs that need a fifth member");
            self.connect_only(&list_nodes_outside(self, &[]));
            self.require_progress()?;
            self.run_for(FIFTH_MEMBER_DURATION)?;
            self.connect_only(&connected);
            self.require_progress()?;
        }
        if self.rng.random() || !self.list_unstarted_terms(&connected)?.is_empty() {
            return Ok(());
        }
        self.statistics.increment("runs with three replicas");
        let (delayed_terms, mut connected) =
            (self.list_buffered_terms(), list_nodes_outside(self, &isolated_labs));
        self.connect_only(&connected);
        let Err(violation) = self.require_progress() else { return Ok(()) };
        // A failover that began before the partition is also unfinished if its prepares arrive only afterwards.
        connected.retain(|&index| self.nodes[index].lab != 0);
        if violation.property != Property::Convergence
            || self.list_unstarted_terms(&connected)?.is_disjoint(&delayed_terms)
        {
            return Err(violation);
        }
        self.statistics.increment("runs with a delayed failover");
        Ok(())
    }

    /// Lists the terms of the prepares that blocked links will deliver when they heal.
    fn list_buffered_terms(&self) -> BTreeSet<Term> {
        let find_term = |payload: &Payload| match payload {
            Payload::Peer(PeerMessage::Shard(_, ShardMessage::Prepare { term, .. })) => Some(*term),
            _ => None,
        };
        self.network.buffered_packets.iter().filter_map(|(packet, _)| find_term(&packet.payload)).collect()
    }

    /// Lists the terms that members of lab 0's shards among `connected` have promised, and that have not started.
    fn list_unstarted_terms(&mut self, connected: &[usize]) -> CheckResult<BTreeSet<Term>> {
        let directory = self.merge_directories()?;
        let mut terms = BTreeSet::new();
        for shard in Vec::from_iter(directory.list_shards(&self.pool.labs[0].id, &KeyRange::full())) {
            let states = self.query_member_states(&shard, connected)?;
            terms.extend(states.values().flat_map(|state| &state.promises).map(|(_, term)| *term));
        }
        Ok(terms)
    }

    fn list_replicas(&self, shard: &Shard, connected: &[usize]) -> Vec<usize> {
        let indexes = shard.descriptor.replicas.iter().map(|replica| self.node_indexes[&replica.node]);
        indexes.filter(|index| connected.contains(index)).collect()
    }

    fn require_progress(&mut self) -> CheckResult {
        self.write_to_each_shard(0, &self.merge_directories()?)?;
        self.read_chains(self.pool.labs[0].id).map(drop)
    }

    /// Returns whether an unverified replica of lab 0 has neither three verified members nor any four among `connected`.
    fn needs_fifth_member(&mut self, connected: &[usize]) -> CheckResult<bool> {
        let directory = self.merge_directories()?;
        for shard in Vec::from_iter(directory.list_shards(&self.pool.labs[0].id, &KeyRange::full())) {
            let replicas = self.list_replicas(&shard, connected);
            let states = self.query_member_states(&shard, connected)?;
            if replicas.iter().any(|&index| self.lacks_members(&shard, index, &replicas, &states)) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Applies the rule for unverified stores to the replica `index`, which reaches `replicas` and the nodes in `states`.
    fn lacks_members(
        &self,
        shard: &Shard,
        index: usize,
        replicas: &[usize],
        states: &BTreeMap<usize, MemberState>,
    ) -> bool {
        let is_unverified = |index: &usize| states.get(index).is_some_and(|state| state.is_unverified);
        let mut unverified_flags =
            Vec::from_iter(replicas.iter().filter(|other| **other != index).map(is_unverified));
        let stored = self.get_core(index).and_then(|core| core.ledger().get_shard(&shard.id));
        let last_writer = stored.and_then(|stored| stored.last_head()).map(|head| head.signer.node);
        let candidates = states.values().flat_map(|state| &state.promises).map(|(candidate, _)| *candidate);
        let writers = BTreeSet::from_iter(candidates.chain(last_writer).map(|node| self.node_indexes[&node]));
        if writers.iter().all(|writer| states.contains_key(writer)) {
            unverified_flags.push(writers.iter().any(is_unverified));
        }
        let verified_count = unverified_flags.iter().filter(|is_unverified| !**is_unverified).count();
        is_unverified(&index) && unverified_flags.len() < QUORUM_SIZE && verified_count + 1 < QUORUM_SIZE
    }

    /// Asks each of `nodes` for its state of `shard`, in the name of another replica, because a node's answer to itself is no packet.
    fn query_member_states(
        &mut self,
        shard: &Shard,
        nodes: &[usize],
    ) -> CheckResult<BTreeMap<usize, MemberState>> {
        const REQUEST_ID: u64 = 0;
        let (shard_id, states) = (shard.id, Rc::new(RefCell::new(BTreeMap::new())));
        let captured = states.clone();
        self.network.diversion = Some(Box::new(move |packet| match (packet.source, &packet.payload) {
            (Endpoint::Node(index), Payload::Peer(PeerMessage::Shard(id, ShardMessage::LogState(state))))
                if *id == shard_id =>
            {
                let last_term = state.last_counter.map(|counter| counter.term);
                let promises = state.promised_terms.iter().filter(|(_, term)| Some(*term) > last_term);
                let promises = promises.map(|(candidate, term)| (candidate.node, *term)).collect();
                captured
                    .borrow_mut()
                    .insert(index, MemberState { is_unverified: state.is_unverified, promises });
                state.request_id == REQUEST_ID
            }
            _ => false,
        }));
        let replicas = self.list_replicas(shard, nodes);
        for &index in nodes {
            let node = &self.nodes[index].id;
            if node.lab == shard.descriptor.owner || shard.descriptor.has_replica_node(node) {
                let request = PeerMessage::Shard(shard_id, ShardMessage::RequestLogState(REQUEST_ID));
                self.send_peer_message(replicas[usize::from(replicas[0] == index)], index, request);
            }
        }
        self.run_for(SECOND)?;
        self.network.diversion = None;
        Ok(states.take())
    }
}
