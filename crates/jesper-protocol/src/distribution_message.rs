//! The messages with which a writer distributes the pieces of large values.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use jesper_types::{Commit, Hash, NodeId, ShardId, bounds};

use crate::message::CertificateNotice;

/// One bit per index in a descriptor's replicas.
pub type ReplicaMask = u8;

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum DistributionMessage {
    /// From the writer to each replica. It lets the replica free that writer's pieces below `oldest_id`.
    Announce {
        shard: ShardId,
        id: u64,
        hash: Hash,
        byte_count: u32,
        oldest_id: u64,
    },
    /// Answers an announcement at once. Acceptance reserves the piece's memory.
    Answer {
        id: u64,
        is_accepted: bool,
        has_ample_space: bool,
        can_relay: bool,
    },
    /// From the writer `origin` or from a relay. Only the writer's `relay_mask` counts.
    Piece {
        origin: NodeId,
        id: u64,
        #[borsh(deserialize_with = "bounds::decode_large")]
        bytes: Bytes,
        relay_mask: ReplicaMask,
    },
    /// Asks a replica that has stored the piece to relay it.
    Relay {
        id: u64,
        relay_mask: ReplicaMask,
    },
    DeclineRelay {
        id: u64,
    },
    Stored {
        id: u64,
    },
    /// A [`ShardMessage::Append`](crate::ShardMessage::Append) in whose commit the referenced values are empty.
    Append {
        shard: ShardId,
        commit: Arc<Commit>,
        certificate: Option<CertificateNotice>,
        #[borsh(deserialize_with = "bounds::decode_page")]
        references: Vec<ValueReference>,
    },
}

/// A value that consists of the pieces with consecutive ids from `first_id` on.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct ValueReference {
    pub mutation_index: u32,
    pub first_id: u64,
    pub byte_count: u32,
}

impl DistributionMessage {
    /// Returns whether a replica sends this to the writer.
    pub fn is_reply(&self) -> bool {
        matches!(self, Self::Answer { .. } | Self::DeclineRelay { .. } | Self::Stored { .. })
    }
}
