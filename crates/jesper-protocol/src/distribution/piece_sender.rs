//! The writer's side of one piece: announces it, has it relayed, and repeats that until the replicas hold it.
//!
//! A repetition prefers a replica that already holds the piece, which costs the owner nothing. The next choice is
//! another relay, and the last one is a direct copy to each replica.

use std::collections::BTreeMap;

use bytes::Bytes;
use jesper_types::{NodeId, QUORUM_SIZE, ShardId, Timestamp, hash_value};

use super::{
    DistributionMessage, Outbox, ReplicaMask, Replicas, build_mask, list_indexes, peers::Peers,
    window::Window,
};
use crate::{MILLISECOND, SECOND, timer::has_elapsed};

/// The replicas that a certificate needs.
const REQUIRED_COUNT: u32 = QUORUM_SIZE as u32 - 1;
/// Every timeout is this time plus one or two latencies.
const BASE_TIMEOUT: u64 = 500 * MILLISECOND;
/// After this time without any progress, the commits carry all values.
const STALL_TIMEOUT: u64 = 20 * SECOND;
/// After this many repetitions of one piece, the commit carries its value.
const MAX_RETRY_COUNT: u32 = 4;

pub(crate) struct PieceSender {
    me: NodeId,
    pieces: BTreeMap<u64, Piece>,
    pub next_id: u64,
    pub(super) window: Window,
    peers: Peers,
    /// The latest time at which a piece was sent that has since reached three replicas.
    delivered_send_time: Timestamp,
    /// When a replica last stored a piece of the window, and the number of timeouts since.
    active_at: Timestamp,
    timeout_count: u32,
    /// Counts the copies that replicas have stored.
    pub progress_count: u64,
    /// Whether further pieces wait for the window.
    pub has_backlog: bool,
    pub outbox: Outbox,
    pub finished: Vec<FinishedPiece>,
    /// The replicas that may be down.
    pub suspects: Vec<NodeId>,
}

#[derive(Clone, Copy)]
pub(crate) struct Destination {
    pub shard: ShardId,
    pub replicas: Replicas,
    /// The piece takes no relay, and waits for the last two replicas only as long again as for the first three.
    pub is_urgent: bool,
}

pub(crate) struct FinishedPiece {
    pub token: u64,
    pub holders: ReplicaMask,
    pub has_ample_space: bool,
}

struct Piece {
    token: u64,
    replicas: Replicas,
    is_urgent: bool,
    bytes: Bytes,
    announcement: DistributionMessage,
    announced_at: Timestamp,
    /// The time of the last repetition, or at which the piece reached three replicas.
    sent_at: Timestamp,
    retry_count: u32,
    /// The piece's charge in the window. It is 0 once three replicas hold it.
    window_bytes: usize,
    relay_index: Option<usize>,
    /// The replicas that hold the piece or are expected to get it.
    targets: ReplicaMask,
    tried_relays: ReplicaMask,
    answered: ReplicaMask,
    answered_late: ReplicaMask,
    answered_ample: ReplicaMask,
    stored: ReplicaMask,
}

impl PieceSender {
    /// `first_id` must differ between the processes of one node.
    pub fn new(me: NodeId, first_id: u64) -> Self {
        let (pieces, window, peers, outbox, finished, suspects) = Default::default();
        let (delivered_send_time, active_at, timeout_count, progress_count, has_backlog) = Default::default();
        Self {
            me,
            pieces,
            next_id: first_id,
            window,
            peers,
            delivered_send_time,
            active_at,
            timeout_count,
            progress_count,
            has_backlog,
            outbox,
            finished,
            suspects,
        }
    }

    pub fn get_oldest_id(&self) -> Option<u64> {
        self.pieces.keys().next().copied()
    }

    /// Starts the piece `next_id` of the write `token`. No later commit refers to a piece below `oldest_id`.
    pub fn send_piece(
        &mut self,
        now: Timestamp,
        token: u64,
        Destination { shard, replicas, is_urgent }: Destination,
        bytes: Bytes,
        oldest_id: u64,
        is_down: impl Fn(&NodeId) -> bool,
    ) {
        let (id, reachable) = (self.next_id, build_mask(&replicas, |node| !is_down(node)));
        self.next_id += 1;
        if reachable.count_ones() < REQUIRED_COUNT {
            return self.finished.push(FinishedPiece { token, holders: 0, has_ample_space: false });
        }
        // Any replica that the commit would carry the value to gets the pieces instead.
        let prompt = reachable & !self.peers.find_lagging_replicas(now, &replicas);
        let targets = if prompt.count_ones() > REQUIRED_COUNT { prompt } else { reachable };
        let (hash, byte_count) = (hash_value(&bytes), bytes.len() as u32);
        let mut piece = Piece {
            token,
            replicas,
            is_urgent,
            bytes,
            announcement: DistributionMessage::Announce { shard, id, hash, byte_count, oldest_id },
            announced_at: now,
            sent_at: now,
            retry_count: 0,
            window_bytes: 0,
            relay_index: None,
            targets,
            tried_relays: 0,
            answered: 0,
            answered_late: 0,
            answered_ample: 0,
            stored: 0,
        };
        if self.window.in_flight_bytes == 0 {
            (self.active_at, self.timeout_count) = (now, 0);
        }
        self.announce_piece(&piece);
        let copy_count = self.transmit_piece(now, id, &mut piece, !is_urgent);
        piece.window_bytes = copy_count * piece.bytes.len();
        self.window.record_send(now, piece.window_bytes);
        self.pieces.insert(id, piece);
    }

    pub fn handle_reply(&mut self, now: Timestamp, from: NodeId, message: &DistributionMessage) {
        use DistributionMessage::{Answer, DeclineRelay, Stored};
        let (&Answer { id, .. } | &DeclineRelay { id } | &Stored { id }) = message else { return };
        let Some(mut piece) = self.pieces.remove(&id) else { return };
        let sender = build_mask(&piece.replicas, |node| *node == from) & piece.targets;
        let is_relay = piece.relay_index.is_some_and(|index| sender == 1 << index);
        match *message {
            Answer { is_accepted, has_ample_space, can_relay, .. } if sender & !piece.answered != 0 => {
                self.peers.get_peer(from).declines_relaying = !can_relay;
                piece.answered_ample |= if has_ample_space { sender } else { 0 };
                self.record_answer(now, from, sender, &mut piece);
                if !is_accepted {
                    piece.targets &= !sender | piece.stored;
                    if is_relay {
                        self.transmit_piece(now, id, &mut piece, true);
                    }
                }
            }
            DeclineRelay { .. } if is_relay => {
                self.peers.get_peer(from).relay_backoff.record_failure(now);
                self.transmit_piece(now, id, &mut piece, true);
            }
            Stored { .. } if sender & !piece.stored != 0 => {
                self.peers.get_peer(from).record_copy(now);
                self.record_copy(now, sender, &mut piece);
            }
            _ => {}
        }
        self.keep_or_finish_piece(id, piece);
    }

    /// Returns whether it has given up all pieces.
    pub fn handle_tick(&mut self, now: Timestamp, is_down: impl Fn(&NodeId) -> bool) -> bool {
        let latency = self.window.get_latency();
        // As in TCP, a silence repeats only the oldest piece. Its delivery then overtakes the others.
        let is_silent_for =
            |duration| self.window.in_flight_bytes > 0 && has_elapsed(now, self.active_at, duration);
        let is_stalled = is_silent_for(STALL_TIMEOUT);
        let mut has_timeout = is_silent_for((BASE_TIMEOUT + 2 * latency) * ((2 << self.timeout_count) - 1));
        if has_timeout {
            self.timeout_count += 1;
            self.window.record_timeout(now);
        }
        for (id, mut piece) in std::mem::take(&mut self.pieces) {
            piece.targets &= piece.stored | build_mask(&piece.replicas, |node| !is_down(node));
            let relay = piece.relay_index.map_or(0, |index| 1 << index);
            let is_relay_silent = relay & !piece.answered != 0
                && piece.answered.count_ones() >= REQUIRED_COUNT
                && has_elapsed(now, piece.sent_at, BASE_TIMEOUT + self.window.latency.unwrap_or(0));
            let is_due = match piece.window_bytes {
                0 => has_elapsed(now, piece.sent_at, BASE_TIMEOUT + latency),
                _ => {
                    is_relay_silent
                        || self.delivered_send_time >= piece.sent_at + BASE_TIMEOUT + latency
                        || std::mem::take(&mut has_timeout)
                }
            };
            let has_quorum_in_time = piece.is_urgent
                && piece.window_bytes == 0
                && has_elapsed(now, piece.sent_at, piece.sent_at - piece.announced_at);
            if is_stalled || has_quorum_in_time {
                piece.targets = piece.stored;
            } else if is_due || relay & !piece.targets != 0 {
                self.retry_piece(now, id, &mut piece);
            }
            self.keep_or_finish_piece(id, piece);
        }
        is_stalled
    }

    fn record_answer(&mut self, now: Timestamp, from: NodeId, sender: ReplicaMask, piece: &mut Piece) {
        let is_late = self.peers.get_peer(from).record_round_trip(now, now - piece.announced_at);
        piece.answered |= sender;
        piece.answered_late |= if is_late { sender } else { 0 };
        let alike = if is_late { piece.answered_late } else { piece.answered & !piece.answered_late };
        if alike.count_ones() == REQUIRED_COUNT {
            self.window.record_answers(now, is_late);
        }
    }

    fn record_copy(&mut self, now: Timestamp, sender: ReplicaMask, piece: &mut Piece) {
        piece.stored |= sender;
        self.progress_count += 1;
        if piece.window_bytes > 0 {
            (self.active_at, self.timeout_count) = (now, 0);
        }
        if piece.stored.count_ones() == REQUIRED_COUNT {
            let byte_count = std::mem::take(&mut piece.window_bytes);
            let latency = (piece.retry_count == 0).then(|| now - piece.announced_at);
            self.window.in_flight_bytes -= byte_count;
            self.window.record_delivery(now, byte_count, latency, self.has_backlog);
            self.delivered_send_time = self.delivered_send_time.max(piece.sent_at);
            (piece.sent_at, piece.retry_count) = (now, 0);
        }
    }

    fn retry_piece(&mut self, now: Timestamp, id: u64, piece: &mut Piece) {
        let missing = piece.targets & !piece.stored;
        self.suspects.extend(list_indexes(missing & !piece.answered).map(|index| piece.replicas[index]));
        // One replica's silence may be its own fault, or a lie.
        if let Some(index) = piece.relay_index.filter(|_| missing.count_ones() > 1) {
            self.peers.get_peer(piece.replicas[index]).relay_backoff.record_failure(now);
        }
        let is_delivered = piece.window_bytes == 0;
        let abandoned = match piece.retry_count {
            MAX_RETRY_COUNT.. => missing,
            0 if is_delivered => missing & !piece.answered,
            // A replica that stores other pieces only waits for a busy relay.
            _ if is_delivered => missing & self.peers.find_inactive_replicas(piece.sent_at, &piece.replicas),
            _ => 0,
        };
        for index in list_indexes(abandoned).filter(|_| is_delivered) {
            self.peers.get_peer(piece.replicas[index]).receiver_backoff.record_failure(now);
        }
        piece.targets &= !abandoned;
        piece.retry_count += 1;
        self.announce_piece(piece);
        self.transmit_piece(now, id, piece, is_delivered || piece.retry_count < MAX_RETRY_COUNT - 1);
    }

    fn announce_piece(&mut self, piece: &Piece) {
        for index in list_indexes(piece.targets & !piece.answered) {
            self.outbox.push((piece.replicas[index], piece.announcement.clone()));
        }
    }

    /// Gets the piece to the targets that lack it. Returns how many copies this node sends.
    fn transmit_piece(&mut self, now: Timestamp, id: u64, piece: &mut Piece, may_relay: bool) -> usize {
        let missing = piece.targets & !piece.stored;
        let candidates = if may_relay && missing != 0 { piece.targets & !piece.tried_relays } else { 0 };
        let select_relay = |mask| self.peers.select_relay(now, &piece.replicas, candidates & mask, id);
        let relay_index = select_relay(piece.stored).or_else(|| select_relay(missing));
        self.set_relay(piece, relay_index);
        piece.sent_at = now;
        let relay = relay_index.map_or(0, |index| 1 << index);
        piece.tried_relays |= relay;
        let (recipients, relay_mask) = if relay == 0 { (missing, 0) } else { (relay, missing & !relay) };
        for index in list_indexes(recipients) {
            let message = match piece.stored & relay {
                0 => {
                    DistributionMessage::Piece { origin: self.me, id, bytes: piece.bytes.clone(), relay_mask }
                }
                _ => DistributionMessage::Relay { id, relay_mask },
            };
            self.outbox.push((piece.replicas[index], message));
        }
        (recipients & missing).count_ones() as usize
    }

    fn set_relay(&mut self, piece: &mut Piece, relay_index: Option<usize>) {
        if let Some(index) = std::mem::replace(&mut piece.relay_index, relay_index) {
            self.peers.get_peer(piece.replicas[index]).relayed_bytes -= piece.bytes.len();
        }
        if let Some(index) = relay_index {
            self.peers.get_peer(piece.replicas[index]).relayed_bytes += piece.bytes.len();
        }
    }

    fn keep_or_finish_piece(&mut self, id: u64, mut piece: Piece) {
        if piece.targets != piece.stored && piece.targets.count_ones() >= REQUIRED_COUNT {
            self.pieces.insert(id, piece);
            return;
        }
        if let Some(index) = piece.relay_index.filter(|_| piece.window_bytes == 0) {
            self.peers.get_peer(piece.replicas[index]).relay_backoff.record_success();
        }
        self.set_relay(&mut piece, None);
        self.window.in_flight_bytes -= piece.window_bytes;
        let has_ample_space = (piece.answered_ample & piece.stored).count_ones() > REQUIRED_COUNT;
        self.finished.push(FinishedPiece { token: piece.token, holders: piece.stored, has_ample_space });
    }
}
