//! A lab that sends messages and requests of every type with arbitrary contents, to members and non-members of its
//! own and other owners' shards. `values` generates them, `messages` and `statements` make them pass the first checks.

mod messages;
mod statements;
mod values;

use std::sync::Arc;

use borsh::BorshDeserialize;
use jesper_protocol::PeerMessage;
use jesper_types::*;
use rand::{Rng, seq::IndexedRandom};

use self::values::{Dictionary, choose_item};
use crate::{
    config::choose_value,
    network::{Endpoint, Packet, Payload},
    simulation::Simulation,
};

pub struct ArbitraryLab {
    pub lab: usize,
    client: usize,
    /// The probability of changing a head. A changed head is often a fork, which stops the lab's own shard.
    head_change_probability: f64,
    /// Whether the lab signs node lists and incarnations, which move other owners' replicas.
    pub changes_membership: bool,
}

/// Creates one message or request.
struct Generator<'a> {
    simulation: &'a mut Simulation,
    lab: &'a ArbitraryLab,
    dictionary: Dictionary,
    sender: usize,
    receiver: usize,
    shard: Arc<Shard>,
    /// The receiver's latest message to the sender about `shard`, if the new message answers it.
    peer_request: Option<PeerMessage>,
}

impl ArbitraryLab {
    pub fn new(simulation: &mut Simulation, lab: usize) -> Self {
        let intercepts_requests = simulation.rng.random_bool(0.7);
        for node in simulation.nodes.iter_mut().filter(|node| node.lab == lab) {
            node.liar.get_or_insert_default().intercepts_requests = intercepts_requests;
        }
        Self {
            lab,
            client: simulation.add_client(lab),
            head_change_probability: choose_value(&mut simulation.rng, [0.0, 0.02, 0.5]),
            changes_membership: simulation.rng.random_bool(0.3),
        }
    }

    /// Sends one payload to a node of another lab, sometimes many times.
    pub fn send_payload(&self, simulation: &mut Simulation) {
        simulation.nodes.iter_mut().for_each(|node| node.has_lied |= node.lab == self.lab);
        let Some(mut generator) = self.create_generator(simulation) else { return };
        let (source, payload) = match generator.peer_request.is_none() && generator.is_selected(0.25) {
            true => (Endpoint::Client(self.client), Payload::Request(0, generator.generate_request())),
            false => (Endpoint::Node(generator.sender), Payload::Peer(generator.generate_message())),
        };
        let packet = Packet { source, destination: Endpoint::Node(generator.receiver), payload };
        let copy_count = if simulation.rng.random_bool(0.01) { 100 } else { 1 };
        (0..copy_count).for_each(|_| simulation.send_packet(packet.clone()));
        simulation.statistics.increment("arbitrary payloads");
    }

    fn create_generator<'a>(&'a self, simulation: &'a mut Simulation) -> Option<Generator<'a>> {
        let sender = simulation.choose_node(|lab| lab == self.lab);
        let peer_request =
            simulation.nodes[sender].liar.as_mut().and_then(|liar| liar.last_peer_request.take());
        let receiver = simulation.choose_node(|lab| lab != self.lab);
        let owner = simulation.pool.labs[choose_value(&mut simulation.rng, [0, self.lab])].id;
        let directory = simulation.nodes[sender].process.as_ref()?.core.directory();
        let current_id = choose_item(&mut simulation.rng, &Vec::from_iter(directory.list_shard_ids(&owner)));
        let lineage = Vec::from_iter(directory.list_lineage_ids(current_id));
        let (receiver, id) = match &peer_request {
            Some((requester, PeerMessage::Shard(id, _) | PeerMessage::Audit(id, _))) => (*requester, *id),
            _ if simulation.rng.random_bool(0.8) => (receiver, current_id),
            _ => (receiver, *lineage.choose(&mut simulation.rng)?),
        };
        let shard = directory.get_shard(&id)?;
        let mut dictionary = Dictionary {
            nodes: simulation
                .nodes
                .iter()
                .map(|node| node.id)
                .chain([simulation.nodes[sender].id; 4])
                .collect(),
            hashes: lineage.iter().chain([&id; 4]).map(|id| id.0).collect(),
            integers: vec![simulation.scheduler.now],
        };
        let states = simulation.list_cores().filter_map(|(_, core)| core.ledger().get_shard(&id));
        for head in states.filter_map(|state| state.last_head()).take(2) {
            let Counter { term, sequence } = head.counter;
            dictionary.hashes.push(head.compute_hash());
            dictionary.integers.extend([term.number, term.nonce, sequence]);
        }
        let peer_request = peer_request.map(|(_, message)| message);
        Some(Generator { simulation, lab: self, dictionary, sender, receiver, shard, peer_request })
    }
}

impl Generator<'_> {
    fn generate_value<T: BorshDeserialize>(&mut self) -> T {
        self.dictionary.generate_value(&mut self.simulation.rng)
    }

    fn generate_variant<T: BorshDeserialize>(&mut self) -> T {
        self.dictionary.generate_variant(&mut self.simulation.rng)
    }

    fn generate_list<T>(&mut self, mut generate_item: impl FnMut(&mut Self) -> T) -> Vec<T> {
        (0..choose_value(&mut self.simulation.rng, [1, 1, 2, 5])).map(|_| generate_item(self)).collect()
    }

    fn is_selected(&mut self, probability: f64) -> bool {
        self.simulation.rng.random_bool(probability)
    }
}
