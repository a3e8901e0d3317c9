//! Send queues and bandwidth. There is one connection per source, destination and lane. The busy connections of a
//! network interface take turns, so a large frame delays only the later frames of its own connection.

use std::collections::{BTreeMap, VecDeque};

use jesper_net::{Direction, HEADER_BYTES, Lane, NetError, measure_payload};
use jesper_types::Timestamp;

use crate::{
    machine::Machine,
    network::{Endpoint, Packet, Payload},
    simulation::{Event, Simulation},
};

/// The bytes that a connection sends in one turn: a TLS record.
const QUANTUM_BYTES: usize = 16 << 10;
const MTU_BYTES: usize = 60_000;

#[derive(Clone, Copy)]
pub struct ConnectionId {
    pub source: Endpoint,
    pub destination: Endpoint,
    pub lane: Lane,
}

/// The connections on which one endpoint sends.
#[derive(Default)]
pub struct SendQueues {
    connections: BTreeMap<(Endpoint, Lane), Connection>,
    queued_bytes: usize,
}

#[derive(Default)]
struct Connection {
    queue: VecDeque<Frame>,
    queued_bytes: usize,
    /// The end of the current turn, and its bytes so far.
    busy_until_ns: u64,
    turn_bytes: usize,
    /// The time of the latest write to the socket, and its bytes so far.
    written_at: Timestamp,
    write_bytes: usize,
}

struct Frame {
    packet: Packet,
    length: usize,
    unsent_bytes: usize,
}

impl Simulation {
    /// Queues `packet` if the limits of the production transport allow that.
    pub(crate) fn queue_frame(&mut self, packet: Packet, lane: Lane) {
        let measured = match &packet.payload {
            Payload::Peer(message) => measure_payload(message),
            Payload::Request(_, request) => measure_payload(request),
            Payload::Response(_, Ok(response)) => measure_payload(response),
            Payload::Response(_, Err(_)) | Payload::LinkDown => {
                return self.propagate_packet(packet, lane, self.scheduler.now);
            }
        };
        let id = ConnectionId { source: packet.source, destination: packet.destination, lane };
        let limits = self.get_machine(id.source).queue_limits;
        let queues = self.network.send_queues.entry(id.source).or_default();
        let connection = queues.connections.entry((id.destination, lane)).or_default();
        let has_room = |length| limits.has_room(length, connection.queued_bytes, queues.queued_bytes);
        let length = match measured {
            Ok(length) if has_room(length) => HEADER_BYTES + length,
            result => return self.report_send_error(packet, &result.err().unwrap_or(NetError::QueueFull)),
        };
        if let (Endpoint::Client(client), Payload::Request(token, _)) = (id.source, &packet.payload) {
            self.clients[client].handle.environment().record_queued_request(*token, length);
        }
        connection.queue.push_back(Frame { packet, length, unsent_bytes: length });
        connection.queued_bytes += length;
        queues.queued_bytes += length;
        // A connection with earlier frames is already waiting for its next turn.
        if connection.queue.len() == 1 {
            self.transmit_frames(id);
        }
    }

    /// Sends the connection's queue until it is empty or the turn ends.
    pub(crate) fn transmit_frames(&mut self, id: ConnectionId) {
        while let Some(byte_count) = self.select_next_bytes(id) {
            let (now, now_ns) = (self.scheduler.now, self.scheduler.now * 1000);
            let uplink_end_ns = self.get_machine(id.source).uplink.reserve_bytes(now_ns, byte_count);
            let downlink_end_ns = self.get_machine(id.destination).downlink.reserve_bytes(now_ns, byte_count);
            let queues = self.network.send_queues.get_mut(&id.source).expect("it has a frame");
            let connection = queues.connections.get_mut(&(id.destination, id.lane)).expect("it has a frame");
            connection.busy_until_ns = uplink_end_ns.max(downlink_end_ns);
            connection.turn_bytes += byte_count;
            connection.queued_bytes -= byte_count;
            queues.queued_bytes -= byte_count;
            let frame = &mut connection.queue[0];
            if frame.unsent_bytes == frame.length && connection.written_at != now {
                connection.write_bytes = 0;
            }
            let packet_count = (connection.write_bytes + byte_count).div_ceil(MTU_BYTES)
                - connection.write_bytes.div_ceil(MTU_BYTES);
            (connection.written_at, connection.write_bytes) = (now, connection.write_bytes + byte_count);
            frame.unsent_bytes -= byte_count;
            let (sent, sent_at) = (
                connection.queue.pop_front_if(|frame| frame.unsent_bytes == 0),
                connection.busy_until_ns.div_ceil(1000),
            );
            self.record_traffic(id, byte_count, packet_count, sent.is_none());
            if let Some(frame) = sent {
                self.propagate_packet(frame.packet, id.lane, sent_at);
            }
        }
    }

    /// Returns how many bytes of its first frame the connection sends now. Schedules its next turn if it must wait.
    fn select_next_bytes(&mut self, id: ConnectionId) -> Option<usize> {
        let queues = self.network.send_queues.get_mut(&id.source)?;
        let connection = queues.connections.get_mut(&(id.destination, id.lane))?;
        loop {
            let frame = connection.queue.front()?;
            if connection.busy_until_ns <= self.scheduler.now * 1000 {
                connection.turn_bytes = 0;
            } else if connection.turn_bytes >= QUANTUM_BYTES {
                self.scheduler.schedule_at(connection.busy_until_ns.div_ceil(1000), Event::Transmit(id));
                return None;
            }
            let is_cancelled = match (id.source, &frame.packet.payload) {
                (Endpoint::Client(client), Payload::Request(token, _))
                    if frame.unsent_bytes == frame.length =>
                {
                    !self.clients[client].handle.environment().start_request(*token, frame.length)
                }
                _ => false,
            };
            if !is_cancelled {
                return Some(frame.unsent_bytes.min(QUANTUM_BYTES));
            }
            connection.queued_bytes -= frame.length;
            queues.queued_bytes -= frame.length;
            connection.queue.pop_front();
        }
    }

    fn record_traffic(
        &mut self,
        id: ConnectionId,
        byte_count: usize,
        packet_count: usize,
        is_incomplete: bool,
    ) {
        for (endpoint, peer, direction) in
            [(id.source, id.destination, Direction::Upload), (id.destination, id.source, Direction::Download)]
        {
            match (endpoint, peer) {
                (Endpoint::Node(index), _) => {
                    self.nodes[index].usage.network_bytes += byte_count as u64;
                    self.nodes[index].usage.packets += packet_count as u64;
                    self.machines[self.nodes[index].machine]
                        .record_packets(packet_count as u64, byte_count as u64);
                }
                (Endpoint::Client(client), Endpoint::Node(node)) => {
                    let (environment, connection) =
                        (self.clients[client].handle.environment(), (self.nodes[node].id, id.lane));
                    environment.record_transfer(
                        self.scheduler.now,
                        connection,
                        direction,
                        byte_count,
                        is_incomplete,
                    );
                }
                (Endpoint::Client(_), Endpoint::Client(_)) => unreachable!("clients call only nodes"),
            }
        }
    }

    pub fn get_machine(&mut self, endpoint: Endpoint) -> &mut Machine {
        &mut self.machines[match endpoint {
            Endpoint::Node(index) => self.nodes[index].machine,
            Endpoint::Client(index) => self.clients[index].machine,
        }]
    }
}
