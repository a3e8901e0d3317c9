//! Counts what the nodes send to each other, per node and per kind of message.

use std::{
    collections::{BTreeMap, HashMap},
    fmt::{self, Debug, Write},
};

use jesper_protocol::{PeerMessage, message::AuditMessage};
use jesper_types::Timestamp;

use crate::network::{Endpoint, Packet, Payload};

#[derive(Default)]
pub struct Traffic {
    pub kinds: BTreeMap<String, FrameCounts>,
    /// By the indexes of the sender and the receiver.
    links: HashMap<(usize, usize), Link>,
}

#[derive(Clone, Copy, Default)]
pub struct FrameCounts {
    pub frame_count: u64,
    /// The frames that did not follow another one of the same iteration to the same peer.
    pub packet_count: u64,
}

#[derive(Default)]
struct Link {
    sent_at: Timestamp,
    packet_count: u64,
}

impl Traffic {
    pub fn record_frame(&mut self, now: Timestamp, packet: &Packet) {
        let (Endpoint::Node(source), Endpoint::Node(destination), Payload::Peer(message)) =
            (packet.source, packet.destination, &packet.payload)
        else {
            return;
        };
        let link = self.links.entry((source, destination)).or_default();
        let starts_packet = u64::from(std::mem::replace(&mut link.sent_at, now) != now);
        link.packet_count += starts_packet;
        let counts = self.kinds.entry(get_message_kind(message)).or_default();
        counts.frame_count += 1;
        counts.packet_count += starts_packet;
    }

    /// Returns the number of packets that each of `node_count` nodes has sent, in ascending order.
    pub fn list_packet_counts(&self, node_count: usize) -> Vec<u64> {
        self.sum_links(node_count, |link, counts| counts[link.0] += self.links[link].packet_count)
    }

    /// Returns the number of peers to which each of `node_count` nodes has sent, in ascending order.
    pub fn list_peer_counts(&self, node_count: usize) -> Vec<u64> {
        self.sum_links(node_count, |link, counts| counts[link.0] += 1)
    }

    fn sum_links(&self, node_count: usize, add_link: impl Fn(&(usize, usize), &mut [u64])) -> Vec<u64> {
        let mut counts = vec![0; node_count];
        self.links.keys().for_each(|link| add_link(link, &mut counts));
        counts.sort_unstable();
        counts
    }
}

fn get_message_kind(message: &PeerMessage) -> String {
    match message {
        PeerMessage::Shard(_, message) => get_variant_name(message),
        PeerMessage::Gossip(message) => format!("Gossip {}", get_variant_name(message)),
        PeerMessage::Audit(_, AuditMessage::SpotCheck(_)) => "SpotCheck".into(),
        message => get_variant_name(message),
    }
}

/// A derived `Debug` writes the variant's name first. Ending there skips the fields, which can be large.
fn get_variant_name(value: &impl Debug) -> String {
    struct FirstString(String);
    impl Write for FirstString {
        fn write_str(&mut self, text: &str) -> fmt::Result {
            self.0.push_str(text);
            Err(fmt::Error)
        }
    }
    let mut name = FirstString(String::new());
    let _ = write!(name, "{value:?}");
    name.0
}
