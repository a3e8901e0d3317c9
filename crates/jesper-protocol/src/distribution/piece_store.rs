//! The replica's side: holds announced pieces until a commit refers to them, and relays them for their writer.
//!
//! A piece is stored only if it matches its writer's announcement. It goes to each other replica of the announced shard
//! at most once, and only at that writer's request.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use jesper_types::{
    Commit, CommitBody, Hash, LabId, MAX_VALUE_BYTES, NodeId, Operation, Timestamp, hash_value,
};

use super::{DistributionMessage, Outbox, ReplicaMask, Replicas, ValueReference, build_mask, list_indexes};
use crate::{SECOND, context::Context, timer::has_elapsed, transfer_budget::TransferBudget};

/// Five relays at this rate carry 500 MB of values a second. A faster writer sends five copies of the excess.
const DEFAULT_RELAY_BYTES_PER_SECOND: u64 = 400_000_000;
const MAX_LAB_BYTES: usize = 128 << 20;
/// Above this total, a lab gets at most [`RESERVED_LAB_BYTES`].
const MAX_TOTAL_BYTES: usize = 256 << 20;
const RESERVED_LAB_BYTES: usize = 4 << 20;
/// With this much free disk space beyond all pieces, a writer may have more in flight than the reserve holds.
const AMPLE_SPACE_BYTES: usize = 512 << 20;
/// No honest writer's commit is larger. A restored one must still fit in a frame, or no other replica could fetch it.
const MAX_RESTORED_COMMIT_BYTES: u64 = 2 * MAX_VALUE_BYTES as u64;
const PIECE_OVERHEAD_BYTES: usize = 1024;
/// Five direct copies of the largest value take 84 s at 1 Mbit/s.
const PIECE_LIFETIME: u64 = 120 * SECOND;
/// The limits for the pieces that have overtaken their announcements.
const MAX_EARLY_LAB_BYTES: usize = 4 << 20;
const MAX_EARLY_LAB_COUNT: usize = 32;
const EARLY_PIECE_LIFETIME: u64 = 2 * SECOND;

pub(crate) struct PieceStore {
    me: NodeId,
    /// By writer and id.
    pieces: BTreeMap<(NodeId, u64), Piece>,
    lab_bytes: BTreeMap<LabId, usize>,
    total_bytes: usize,
    /// By the lab that has sent them, oldest first.
    early_pieces: BTreeMap<LabId, VecDeque<ReceivedPiece>>,
    pub relay_bytes_per_second: u64,
    relay_budget: TransferBudget,
    pub relayed_byte_count: u64,
    pub outbox: Outbox,
}

struct Piece {
    hash: Hash,
    byte_count: usize,
    bytes: Option<Bytes>,
    replicas: Replicas,
    /// This node, and the replicas to which it has relayed the piece.
    served: ReplicaMask,
    announced_at: Timestamp,
}

struct ReceivedPiece {
    key: (NodeId, u64),
    bytes: Bytes,
    relay_mask: ReplicaMask,
    received_at: Timestamp,
}

impl PieceStore {
    pub fn new(me: NodeId) -> Self {
        let (pieces, lab_bytes, total_bytes, early_pieces) = Default::default();
        let (relay_budget, relayed_byte_count, outbox) = Default::default();
        Self {
            me,
            pieces,
            lab_bytes,
            total_bytes,
            early_pieces,
            relay_bytes_per_second: DEFAULT_RELAY_BYTES_PER_SECOND,
            relay_budget,
            relayed_byte_count,
            outbox,
        }
    }

    /// Handles an announcement, a piece or a request to relay one.
    pub fn handle_message(&mut self, context: &Context, from: NodeId, message: DistributionMessage) {
        let now = context.now;
        match message {
            DistributionMessage::Announce { shard, id, hash, byte_count, oldest_id } => {
                while let Some((&key, _)) = self.pieces.range((from, 0)..(from, oldest_id)).next() {
                    self.remove_piece(key);
                }
                let byte_count = byte_count as usize;
                let has_space =
                    |margin| context.ledger.has_space((self.total_bytes + byte_count + margin) as u64);
                let has_ample_space = has_space(AMPLE_SPACE_BYTES);
                if let Some(shard) = context.shard_registry.get_shard(&shard)
                    && (shard.descriptor.owner == from.lab && shard.descriptor.has_replica_node(&self.me))
                    && (has_ample_space || has_space(0))
                    && self.has_room(&from.lab, byte_count)
                {
                    let replicas = shard.descriptor.replicas.map(|replica| replica.node);
                    let served = build_mask(&replicas, |node| *node == self.me);
                    let piece = Piece { hash, byte_count, bytes: None, replicas, served, announced_at: now };
                    self.insert_piece((from, id), piece);
                }
                let is_accepted = self.pieces.contains_key(&(from, id));
                let can_relay = is_accepted
                    && self.relay_bytes_per_second > 0
                    && self.relay_budget.can_send_page(&from.lab);
                self.outbox.push((
                    from,
                    DistributionMessage::Answer { id, is_accepted, has_ample_space, can_relay },
                ));
                self.store_early_pieces((from, id));
            }
            DistributionMessage::Piece { origin: writer, id, bytes, relay_mask } => {
                let relay_mask = if from == writer { relay_mask } else { 0 };
                let received = ReceivedPiece { key: (writer, id), bytes, relay_mask, received_at: now };
                match self.pieces.contains_key(&received.key) {
                    true => self.store_piece(received),
                    false => self.keep_early_piece(from.lab, received),
                }
            }
            DistributionMessage::Relay { id, relay_mask } => self.relay_piece((from, id), relay_mask),
            _ => {}
        }
    }

    /// Puts the referenced pieces of `writer` back into `commit`, and frees them. Returns `None` if one is missing,
    /// or if the commit would exceed [`MAX_RESTORED_COMMIT_BYTES`].
    pub fn restore_values(
        &mut self,
        writer: NodeId,
        mut commit: Commit,
        references: &[ValueReference],
    ) -> Option<Commit> {
        let referenced_bytes: u64 = references.iter().map(|reference| u64::from(reference.byte_count)).sum();
        if commit.count_bytes() as u64 + referenced_bytes > MAX_RESTORED_COMMIT_BYTES {
            return None;
        }
        let CommitBody::Write(mutations) = &mut commit.body else { return None };
        for reference in references {
            let operation = &mut mutations.get_mut(reference.mutation_index as usize)?.operation;
            let Operation::Put { value, .. } = operation else { return None };
            let (mut parts, mut missing_bytes) = (Vec::new(), reference.byte_count as usize);
            while missing_bytes > 0 {
                let id = reference.first_id.checked_add(parts.len() as u64)?;
                let bytes = self.remove_piece((writer, id))?.bytes?;
                missing_bytes = missing_bytes.checked_sub(bytes.len())?;
                parts.push(bytes);
            }
            *value = if parts.len() == 1 { parts.remove(0) } else { parts.concat().into() };
        }
        Some(commit)
    }

    /// Frees expired pieces, and renews the relay budget for `elapsed` microseconds.
    pub fn handle_tick(&mut self, now: Timestamp, elapsed: u64) {
        self.relay_budget
            .handle_tick((self.relay_bytes_per_second as f64 * elapsed as f64 / SECOND as f64) as u64);
        let expired =
            self.pieces.iter().filter(|(_, piece)| has_elapsed(now, piece.announced_at, PIECE_LIFETIME));
        for key in Vec::from_iter(expired.map(|(&key, _)| key)) {
            self.remove_piece(key);
        }
        self.early_pieces.retain(|_, pieces| {
            pieces.retain(|piece| !has_elapsed(now, piece.received_at, EARLY_PIECE_LIFETIME));
            !pieces.is_empty()
        });
    }

    fn has_room(&self, lab: &LabId, byte_count: usize) -> bool {
        let limit = if self.total_bytes < MAX_TOTAL_BYTES { MAX_LAB_BYTES } else { RESERVED_LAB_BYTES };
        (1..=MAX_VALUE_BYTES).contains(&byte_count)
            && self.lab_bytes.get(lab).unwrap_or(&0) + byte_count <= limit
    }

    fn insert_piece(&mut self, key: (NodeId, u64), piece: Piece) {
        if !self.pieces.contains_key(&key) {
            *self.lab_bytes.entry(key.0.lab).or_default() += piece.byte_count + PIECE_OVERHEAD_BYTES;
            self.total_bytes += piece.byte_count + PIECE_OVERHEAD_BYTES;
            self.pieces.insert(key, piece);
        }
    }

    fn remove_piece(&mut self, key: (NodeId, u64)) -> Option<Piece> {
        let piece = self.pieces.remove(&key)?;
        *self.lab_bytes.entry(key.0.lab).or_default() -= piece.byte_count + PIECE_OVERHEAD_BYTES;
        self.total_bytes -= piece.byte_count + PIECE_OVERHEAD_BYTES;
        Some(piece)
    }

    fn keep_early_piece(&mut self, sender: LabId, received: ReceivedPiece) {
        let pieces = self.early_pieces.entry(sender).or_default();
        pieces.push_back(received);
        while pieces.len() > MAX_EARLY_LAB_COUNT
            || pieces.iter().map(|piece| piece.bytes.len()).sum::<usize>() > MAX_EARLY_LAB_BYTES
        {
            pieces.pop_front();
        }
    }

    fn store_early_pieces(&mut self, key: (NodeId, u64)) {
        let queues = self.early_pieces.values_mut();
        let found =
            queues.filter_map(|pieces| pieces.remove(pieces.iter().position(|piece| piece.key == key)?));
        Vec::from_iter(found).into_iter().for_each(|received| self.store_piece(received));
    }

    fn store_piece(&mut self, ReceivedPiece { key, bytes, relay_mask, .. }: ReceivedPiece) {
        let Some(piece) = self.pieces.get_mut(&key) else { return };
        if piece.bytes.is_none() && bytes.len() == piece.byte_count && hash_value(&bytes) == piece.hash {
            piece.bytes = Some(bytes);
        }
        if piece.bytes.is_some() {
            self.outbox.push((key.0, DistributionMessage::Stored { id: key.1 }));
        }
        self.relay_piece(key, relay_mask);
    }

    fn relay_piece(&mut self, (writer, id): (NodeId, u64), relay_mask: ReplicaMask) {
        let Some(Piece { bytes: Some(bytes), replicas, served, .. }) = self.pieces.get_mut(&(writer, id))
        else {
            return;
        };
        let recipients = list_indexes(relay_mask & !*served);
        let byte_count = recipients.clone().count() * bytes.len();
        if byte_count == 0 {
            return;
        }
        // The pieces that were in transit when an answer declined may overdraw the budget.
        if self.relay_bytes_per_second == 0 || !self.relay_budget.can_start_transfer(&writer.lab) {
            return self.outbox.push((writer, DistributionMessage::DeclineRelay { id }));
        }
        self.relay_budget.record_page(writer.lab, byte_count, 0);
        self.relayed_byte_count += byte_count as u64;
        *served |= relay_mask;
        let message = DistributionMessage::Piece { origin: writer, id, bytes: bytes.clone(), relay_mask: 0 };
        self.outbox.extend(recipients.map(|index| (replicas[index], message.clone())));
    }
}
