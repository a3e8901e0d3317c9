//! Copies a large value to the replicas before its write enters the shard's queue (journal/value-distribution.md).
//!
//! The writer cuts the value into pieces, announces each piece's hash to the replicas, and sends its bytes to one of
//! them, which relays it to the others. The commit then carries only references, from which a replica restores the
//! complete commit. The owner thus sends one copy, and no small write waits in the log for a large one's bytes.
//!
//! All of this state is in memory, and no receipt depends on it: a replica that lacks a piece fetches the commit.

mod held_writes;
mod peers;
mod piece_sender;
mod piece_store;
mod window;

use jesper_types::{NodeId, REPLICA_COUNT};

pub(crate) use self::{held_writes::HeldWrites, piece_store::PieceStore};
use crate::distribution_message::{DistributionMessage, ReplicaMask, ValueReference};

pub(crate) type Replicas = [NodeId; REPLICA_COUNT];
type Outbox = Vec<(NodeId, DistributionMessage)>;

fn list_indexes(mask: ReplicaMask) -> impl Iterator<Item = usize> + Clone {
    (0..REPLICA_COUNT).filter(move |index| mask & (1 << index) != 0)
}

fn build_mask(replicas: &Replicas, is_included: impl Fn(&NodeId) -> bool) -> ReplicaMask {
    replicas.iter().enumerate().map(|(index, node)| u8::from(is_included(node)) << index).sum()
}
