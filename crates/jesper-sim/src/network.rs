//! The simulated network between nodes and clients.
//!
//! Each lane of a healthy link is FIFO, like a connection. The sender of a lost packet learns of the loss later,
//! through a link failure, as it would from a keepalive timeout.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use jesper_client::{LinkError, select_request_lane};
use jesper_event_loop::select_lane;
use jesper_net::{Lane, NetError};
use jesper_protocol::{PeerMessage, ShardMessage};
use jesper_types::{
    NodeId, Timestamp, decode, encode,
    wire::{Request, Response},
};
use rand::Rng;

use crate::{
    connections::SendQueues,
    mutation::mutate_payload,
    scheduler::{MILLISECOND, SECOND},
    simulation::{Event, Simulation},
    traffic::Traffic,
};

const MAX_FAILURE_DETECTION_TIME: u64 = 2 * SECOND;
const SITE_LINK_SPEEDUP: u64 = 30;
const HANDSHAKE_ROUND_TRIPS: u64 = 2;
/// Linux adds this to the round-trip time.
const MIN_RETRANSMISSION_TIMEOUT: u64 = 200 * MILLISECOND;
const MAX_REORDERING_DELAY: u64 = 500 * MILLISECOND;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Endpoint {
    Node(usize),
    Client(usize),
}

#[derive(Clone, Debug)]
pub enum Payload {
    Peer(PeerMessage),
    Request(u64, Request),
    Response(u64, Result<Response, LinkError>),
    LinkDown,
}

#[derive(Clone, Debug)]
pub struct Packet {
    pub source: Endpoint,
    pub destination: Endpoint,
    pub payload: Payload,
}

/// Selects packets to drop.
pub type PacketFilter = Box<dyn Fn(&Packet) -> bool>;
pub type PacketRewrite = Box<dyn Fn(&mut Packet)>;

#[derive(Default)]
pub struct Network {
    /// Directed `(source, destination)` pairs that pass no packets.
    pub blocked_links: BTreeSet<(Endpoint, Endpoint)>,
    /// Whether a blocked link delivers its packets after healing, as a connection that survives does.
    pub buffers_blocked_packets: bool,
    /// Whether each packet takes exactly `network_latency`, and a link's first one waits for the TCP and TLS handshakes.
    pub has_exact_timing: bool,
    pub filter: Option<PacketFilter>,
    /// Selects packets that a script handles. Unlike a dropped packet, one of these causes no link failure.
    pub diversion: Option<PacketFilter>,
    /// Changes packets as they are sent.
    pub rewrite: Option<PacketRewrite>,
    /// The probability of each of: losing a packet, reordering it, and duplicating a peer message.
    pub fault_probability: f64,
    /// The probability that TCP retransmits a frame between two sites, which also delays the later ones.
    pub retransmission_probability: f64,
    /// The probability of replacing an integer in a packet by an extreme value.
    pub mutation_probability: f64,
    /// The arrival time of the last packet on the control lane of each link that was ever used.
    pub last_arrivals: BTreeMap<(Endpoint, Endpoint), Timestamp>,
    /// The same for the other lanes, whose packets do not overtake those of the control lane.
    last_bulk_arrivals: BTreeMap<(Endpoint, Endpoint), Timestamp>,
    pub send_queues: BTreeMap<Endpoint, SendQueues>,
    /// The sender and target of each request to move a replica.
    pub move_requests: BTreeSet<(Endpoint, NodeId)>,
    /// Set while a run counts the messages between nodes.
    pub traffic: Option<Traffic>,
    pub buffered_packets: Vec<(Packet, Lane)>,
}

impl Simulation {
    pub fn send_peer_message(&mut self, from: usize, to: usize, message: PeerMessage) {
        let (source, destination) = (Endpoint::Node(from), Endpoint::Node(to));
        self.send_packet(Packet { source, destination, payload: Payload::Peer(message) });
    }

    /// A response uses the control lane, because its request is not known here.
    pub fn send_packet(&mut self, packet: Packet) {
        let lane = match &packet.payload {
            Payload::Peer(message) => select_lane(message),
            Payload::Request(_, request) => select_request_lane(request),
            Payload::Response(..) | Payload::LinkDown => Lane::Control,
        };
        self.send_packet_on_lane(packet, lane);
    }

    pub fn send_packet_on_lane(&mut self, mut packet: Packet, lane: Lane) {
        if let Payload::Peer(PeerMessage::Shard(_, ShardMessage::RequestMove(target))) = packet.payload {
            self.network.move_requests.insert((packet.source, target));
        }
        if let Some(traffic) = &mut self.network.traffic {
            traffic.record_frame(self.scheduler.now, &packet);
        }
        if self.network.diversion.as_ref().is_some_and(|is_diverted| is_diverted(&packet)) {
            return;
        }
        if let Some(rewrite_packet) = &self.network.rewrite {
            rewrite_packet(&mut packet);
        }
        if self.network.mutation_probability > 0.0
            && self.rng.random_bool(self.network.mutation_probability)
            && let Some(payload) = mutate_payload(&mut self.rng, &packet.payload)
        {
            self.statistics.increment("mutated packets");
            packet.payload = payload;
        }
        self.queue_frame(packet, lane);
    }

    /// Reports to the sender of `packet`, or to the client that awaits it, that its send queue has not accepted it.
    pub(crate) fn report_send_error(&mut self, packet: Packet, error: &NetError) {
        self.trace_packet("overflow", &packet);
        self.statistics.increment("frames that a send queue refused");
        match (packet.source, packet.destination) {
            (Endpoint::Node(source), Endpoint::Node(destination)) => {
                let peer = self.nodes[destination].id;
                if let Some(process) = &mut self.nodes[source].process {
                    process.handle_send_error(peer, error);
                }
            }
            (Endpoint::Node(_), Endpoint::Client(_)) => {
                let delay = self.sample_latency();
                self.report_lost_packet(packet, delay, false);
            }
            (Endpoint::Client(_), _) => self.report_lost_packet(packet, 0, true),
        }
    }

    /// Delivers or loses `packet`, whose last byte leaves its sender at `sent_at`.
    pub(crate) fn propagate_packet(&mut self, packet: Packet, lane: Lane, sent_at: Timestamp) {
        let link = (packet.source, packet.destination);
        let is_blocked = self.network.blocked_links.contains(&link);
        if is_blocked && self.network.buffers_blocked_packets {
            return self.network.buffered_packets.push((packet, lane));
        }
        let [is_lost, is_reordered, is_duplicated] =
            [(); 3].map(|()| self.rng.random_bool(self.network.fault_probability));
        if is_blocked || is_lost || self.network.filter.as_ref().is_some_and(|filter| filter(&packet)) {
            self.trace_packet("drop", &packet);
            let delay = self.rng.random_range(0..MAX_FAILURE_DETECTION_TIME);
            return self.report_lost_packet(packet, delay, false);
        }
        let latency = self.sample_latency() / self.get_link_speedup(link);
        let mut arrival = sent_at + latency;
        if self.network.has_exact_timing
            && ![link, (link.1, link.0)].iter().any(|link| self.network.last_arrivals.contains_key(link))
        {
            arrival += HANDSHAKE_ROUND_TRIPS * 2 * latency;
        }
        if self.network.retransmission_probability > 0.0
            && self.get_link_speedup(link) == 1
            && self.rng.random_bool(self.network.retransmission_probability)
        {
            self.statistics.increment("retransmitted frames");
            arrival += 2 * latency + MIN_RETRANSMISSION_TIMEOUT;
        }
        if is_duplicated && matches!(packet.payload, Payload::Peer(_)) {
            let delay = self.rng.random_range(0..MAX_REORDERING_DELAY);
            self.scheduler.schedule_at(arrival + delay, Event::Deliver(Box::new(packet.clone())));
        }
        if is_reordered {
            arrival += self.rng.random_range(0..MAX_REORDERING_DELAY);
        } else {
            let mut last_arrival = self.network.last_arrivals.entry(link).or_default();
            if lane != Lane::Control {
                arrival = arrival.max(*last_arrival);
                last_arrival = self.network.last_bulk_arrivals.entry(link).or_default();
            }
            arrival = arrival.max(*last_arrival);
            *last_arrival = arrival;
        }
        self.scheduler.schedule_at(arrival, Event::Deliver(Box::new(packet)));
    }

    /// Reports a link failure after `delay` to the node that sent `packet`, or to the client that awaits it.
    pub fn report_lost_packet(&mut self, packet: Packet, delay: u64, is_unsent: bool) {
        let Packet { source, destination, payload } = packet;
        let create_failure = |token| Payload::Response(token, Err(create_link_error(is_unsent)));
        let report = match payload {
            Payload::Peer(_) => {
                Packet { source: destination, destination: source, payload: Payload::LinkDown }
            }
            Payload::Request(token, _) => {
                Packet { source: destination, destination: source, payload: create_failure(token) }
            }
            Payload::Response(token, _) => Packet { source, destination, payload: create_failure(token) },
            Payload::LinkDown => return,
        };
        self.scheduler.schedule_at(self.scheduler.now + delay, Event::Deliver(Box::new(report)));
    }

    pub fn sample_latency(&mut self) -> u64 {
        if self.network.has_exact_timing {
            return self.config.network_latency;
        }
        self.rng.random_range(self.config.network_latency / 2..=self.config.network_latency * 2)
    }

    pub fn get_site_index(&self, endpoint: Endpoint) -> Option<usize> {
        let site_count = self.config.site_count?;
        let lab_index = match endpoint {
            Endpoint::Node(index) => self.nodes[index].lab,
            Endpoint::Client(_) if !self.config.has_declared_sites => return None,
            Endpoint::Client(index) => {
                self.pool.labs.iter().position(|lab| lab.id == self.clients[index].principal.lab())?
            }
        };
        Some(lab_index % site_count)
    }

    fn get_link_speedup(&self, (source, destination): (Endpoint, Endpoint)) -> u64 {
        let source_site = self.get_site_index(source);
        if source_site.is_some() && source_site == self.get_site_index(destination) {
            SITE_LINK_SPEEDUP
        } else {
            1
        }
    }

    pub fn list_endpoints(&self) -> Vec<Endpoint> {
        (0..self.nodes.len())
            .map(Endpoint::Node)
            .chain((0..self.clients.len()).map(Endpoint::Client))
            .collect()
    }

    /// Blocks every link from `sources` to `destinations`.
    pub fn block_links(&mut self, sources: &[Endpoint], destinations: &[Endpoint]) {
        self.trace_event(|| format!("block {sources:?} -> {destinations:?}"));
        for &source in sources {
            self.network.blocked_links.extend(destinations.iter().map(|&destination| (source, destination)));
        }
    }

    /// Isolates every node except `connected`.
    pub fn connect_only(&mut self, connected: &[usize]) {
        self.heal_network();
        let isolated = Vec::from_iter(
            (0..self.nodes.len()).filter(|index| !connected.contains(index)).map(Endpoint::Node),
        );
        let endpoints = self.list_endpoints();
        self.block_links(&isolated, &endpoints);
        self.block_links(&endpoints, &isolated);
    }

    pub fn heal_network(&mut self) {
        self.trace_event(|| "heal the network".into());
        self.network.blocked_links.clear();
        (self.network.filter, self.network.diversion) = (None, None);
        self.network.fault_probability = 0.0;
        for (packet, lane) in std::mem::take(&mut self.network.buffered_packets) {
            self.propagate_packet(packet, lane, self.scheduler.now);
        }
    }
}

pub fn create_link_error(is_unsent: bool) -> LinkError {
    LinkError { cause: "simulated link failure".into(), is_unsent }
}

/// Returns what a receiver decodes from the encoding of `payload`, and the length of that.
/// A malformed frame fails the run: in production it would only close its connection, so a script tests nothing with it.
pub fn transcode_payload<T: BorshSerialize + BorshDeserialize>(payload: &T) -> (T, usize) {
    let bytes = encode(payload);
    (decode(&bytes).expect("every frame must be decodable"), bytes.len())
}
