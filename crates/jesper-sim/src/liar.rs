//! A lying replica: a production core whose output is rewritten, and which signs any receipt or promise with its key.

use borsh::{BorshDeserialize, BorshSerialize};
use jesper_protocol::{
    PeerMessage, ShardMessage,
    message::{AuditMessage, FetchReply},
};
use jesper_types::{
    Counter, Member, Promise, Receipt, ReceiptPayload, Term, decode, encode,
    wire::{Page, Refusal, Response},
};
use rand::{Rng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use crate::{
    config::{Config, Threat},
    network::{Endpoint, Packet, Payload},
    simulation::Simulation,
};

#[derive(Default)]
pub struct Liar {
    /// Whether the node keeps its present head by discarding commits.
    pub discards_commits: bool,
    /// The number of invented hashes in the `branch` of each false promise.
    pub promised_branch_length: usize,
    /// The probability of corrupting, replaying or dropping a message. Votes are always false.
    lie_probability: f64,
    /// The latest fetch or audit challenge with its sender, which an `ArbitraryLab` answers.
    pub last_peer_request: Option<(usize, PeerMessage)>,
    /// Whether the node's core does not get those.
    pub intercepts_requests: bool,
    lies_to_peers: bool,
    sent_pages: Vec<Page>,
    sent_messages: Vec<PeerMessage>,
}

impl Liar {
    pub fn new_stale() -> Self {
        Self { discards_commits: true, lies_to_peers: true, ..Self::default() }
    }

    pub fn for_lab(config: &Config, lab: usize) -> Option<Self> {
        let lies_to_peers = config.threat == Threat::LyingLab(lab);
        (lies_to_peers || config.threat == Threat::AllReplicasLie && lab > 0).then(|| Self {
            lie_probability: config.lie_probability,
            lies_to_peers,
            ..Self::default()
        })
    }

    /// Returns whether the node's core gets `packet`.
    pub fn filter_packet(&mut self, packet: &Packet) -> bool {
        let (Endpoint::Node(sender), Payload::Peer(message)) = (packet.source, &packet.payload) else {
            return true;
        };
        let is_request = matches!(
            message,
            PeerMessage::Shard(_, ShardMessage::Fetch(_))
                | PeerMessage::Audit(_, AuditMessage::Challenge { .. })
        );
        if is_request && self.intercepts_requests {
            self.last_peer_request = Some((sender, message.clone()));
            return false;
        }
        !(self.discards_commits && carries_commits(message))
    }

    fn falsify_response(&mut self, rng: &mut ChaCha8Rng, mut response: Response) -> Option<Response> {
        let vote = match &mut response {
            Response::Freshness(vote) => Some(vote),
            Response::Page(page) => page.freshness.as_mut(),
            _ => None,
        };
        if let Some(vote) = vote {
            (vote.counter, vote.promised_term) = (Counter::default(), Term::default());
        }
        if let Response::Page(page) = &response
            && page.head.is_some()
        {
            self.sent_pages.push(Page::clone(page));
        }
        if !rng.random_bool(self.lie_probability) {
            return Some(response);
        }
        match (rng.random_range(0..8), &mut response) {
            (0, _) => return None,
            (1, _) => return Some(Response::Refused(Refusal::UnknownShard)),
            (2, Response::Page(page)) => drop(page.records.pop()),
            (3, Response::Page(page)) => page.records.clone_from(&self.sent_pages.choose(rng)?.records),
            (4..=6, Response::Page(page)) => **page = self.sent_pages.choose(rng)?.clone(),
            _ => return flip_encoded_bit(rng, &response),
        }
        Some(response)
    }

    fn falsify_message(&mut self, rng: &mut ChaCha8Rng, mut message: PeerMessage) -> Option<PeerMessage> {
        self.sent_messages.push(message.clone());
        if !rng.random_bool(self.lie_probability) {
            return Some(message);
        }
        match (rng.random_range(0..4), &mut message) {
            (0, _) => return None,
            (1, _) => return self.sent_messages.choose(rng).cloned(),
            (
                2,
                PeerMessage::Shard(_, ShardMessage::Fetched { reply: FetchReply::Tail { commits, .. }, .. }),
            ) => drop(commits.pop()),
            (
                2,
                PeerMessage::Shard(_, ShardMessage::Fetched { reply: FetchReply::Page { page, .. }, .. }),
            ) if !page.items.is_empty() => {
                page.items.remove(rng.random_range(0..page.items.len()));
            }
            _ => return flip_encoded_bit(rng, &message),
        }
        Some(message)
    }
}

impl Simulation {
    /// Returns what node `index` sends in place of `payload`, if anything.
    pub fn falsify_payload(&mut self, index: usize, payload: Payload) -> Option<Payload> {
        let node = &mut self.nodes[index];
        let Some(liar) = &mut node.liar else { return Some(payload) };
        // An owner can always stall its own shards, so lies about those belong to `Threat::LyingOwner`.
        let directory = node.process.as_ref()?.core.directory();
        let is_own = |id| directory.get_shard(id).is_some_and(|shard| shard.descriptor.owner == node.id.lab);
        Some(match payload {
            Payload::Peer(PeerMessage::Shard(ref id, _)) if is_own(id) => payload,
            Payload::Peer(PeerMessage::Shard(id, mut message))
                if self.config.replays_statements && self.rng.random_bool(liar.lie_probability) =>
            {
                self.substitute_statements(id, &mut message);
                Payload::Peer(PeerMessage::Shard(id, message))
            }
            Payload::Peer(message) if liar.lies_to_peers => {
                Payload::Peer(liar.falsify_message(&mut self.rng, message)?)
            }
            Payload::Response(token, Ok(response)) => {
                Payload::Response(token, Ok(liar.falsify_response(&mut self.rng, response)?))
            }
            payload => payload,
        })
    }

    /// If node `index` lies, receipts any commit without storing it, and promises any term with an empty log.
    pub fn send_false_statement(&mut self, index: usize, packet: &Packet) {
        if let Some(message) = self.create_false_statement(index, packet) {
            self.nodes[index].has_lied = true;
            self.send_packet(Packet {
                source: packet.destination,
                destination: packet.source,
                payload: Payload::Peer(message),
            });
        }
    }

    fn create_false_statement(&mut self, index: usize, packet: &Packet) -> Option<PeerMessage> {
        let node = &self.nodes[index];
        let liar = node.liar.as_ref().filter(|liar| liar.lies_to_peers)?;
        let (Endpoint::Node(sender), Payload::Peer(PeerMessage::Shard(id, message))) =
            (packet.source, &packet.payload)
        else {
            return None;
        };
        let shard = self.get_core(index)?.directory().get_shard(id)?;
        let (member_index, member) =
            (0..).zip(shard.descriptor.replicas).find(|(_, member)| member.node == node.id)?;
        let pool_id = self.verifier.pool();
        let statement = match *message {
            ShardMessage::Append { ref commit, .. } => {
                let signature = node
                    .key
                    .sign(pool_id, ReceiptPayload { head_hash: commit.head.compute_hash(), member })
                    .signature;
                ShardMessage::Receipt {
                    counter: commit.head.counter,
                    receipt: Receipt { member_index, signature },
                    comparison_nonce: 0,
                }
            }
            ShardMessage::RequestReceiptConfirmation(request) => ShardMessage::ConfirmReceipt(request),
            ShardMessage::Prepare { term, incarnation } => {
                let candidate = Member { node: self.nodes[sender].id, incarnation };
                let mut promise = Promise {
                    shard: *id,
                    term,
                    candidate,
                    member,
                    last_head: shard.base().cloned(),
                    earlier_terms: Vec::new(),
                    branch: vec![[0; 32]; liar.promised_branch_length],
                };
                if self.config.replays_statements && self.rng.random() {
                    self.exaggerate_promise(&mut promise);
                }
                ShardMessage::Promise(Box::new(self.nodes[index].key.sign(self.verifier.pool(), promise)))
            }
            _ => return None,
        };
        Some(PeerMessage::Shard(*id, statement))
    }
}

pub fn is_fetch_reply(message: &PeerMessage) -> bool {
    matches!(message, PeerMessage::Shard(_, ShardMessage::Fetched { .. }))
}

pub fn carries_commits(message: &PeerMessage) -> bool {
    is_fetch_reply(message) || matches!(message, PeerMessage::Shard(_, ShardMessage::Append { .. }))
}

fn flip_encoded_bit<T: BorshSerialize + BorshDeserialize>(rng: &mut ChaCha8Rng, value: &T) -> Option<T> {
    let mut bytes = encode(value);
    let index = rng.random_range(0..bytes.len());
    bytes[index] ^= 1 << rng.random_range(0..8);
    decode(&bytes).ok()
}
