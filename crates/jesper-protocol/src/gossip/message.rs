//! The messages of the gossip protocol.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use jesper_types::{
    CertifiedHead, Counter, Evidence, Hash, LabId, MembershipDigest, MembershipUpdate, NodeId, Proof,
    ShardId, Succession, Timestamp, hash_object,
};

use crate::PeerMessage;
use crate::context::Context;

/// A list is split into messages of about this size.
const MAX_BATCH_BYTES: usize = 512 << 10;

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum GossipMessage {
    /// The keepalive. The receiver requests each part whose checksum differs from its own.
    Summary {
        checksums: Checksums,
        sent_at: Timestamp,
        is_reply: bool,
    },
    MembershipRequest(MembershipDigest),
    Membership(Vec<MembershipUpdate>),
    /// The sorted ids of the evidence that the sender holds.
    EvidenceRequest(Vec<Hash>),
    Evidence(Vec<Evidence>),
    /// A fork that not all nodes keep, with the time at which the sender first held it.
    ExcessEvidence(Evidence, Timestamp),
    /// Per owner, the checksum of its routes and sizes. Answered by `DirectoryRequest`s.
    OwnerChecksums(Vec<(LabId, u64)>),
    /// The sender's newest shards of one owner, each with the counter of the size that it holds.
    DirectoryRequest(Vec<(ShardId, Option<Counter>)>),
    /// Parents come before their successors.
    Successions(Vec<Arc<Succession>>),
    Sizes(Vec<Arc<ShardSize>>),
    /// To a directory node of the sender's lab, with the checksum of the sender's totals.
    UsageRequest(u64),
    /// Retained bytes per owner. It is accepted only within a lab, the unit of trust.
    Usage {
        totals: Vec<(LabId, u64)>,
        /// False while the sender refills its table, so that the totals may be too low.
        is_complete: bool,
    },
    /// To a directory node of the sender's lab: the sizes of shards that the sender's process has not reported before.
    FirstSizes(Vec<Arc<ShardSize>>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Checksums {
    pub membership: u64,
    pub evidence: u64,
    /// Covers the owners whose shards both nodes track.
    pub directory: u64,
}

/// A certified head with a proof that opens the byte count of its tree root.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ShardSize {
    pub shard: ShardId,
    pub head: Arc<CertifiedHead>,
    pub proof: Proof,
}

pub(super) fn compute_checksum(value: &impl BorshSerialize) -> u64 {
    u64::from_le_bytes(hash_object("jesper.gossip-checksum", value).as_chunks().0[0])
}

pub(super) fn send_message(context: &mut Context, to: NodeId, message: GossipMessage) {
    context.send(to, PeerMessage::Gossip(message));
}

/// Sends `items` to each of `recipients` in messages of bounded size, and nothing if there is no item.
pub(super) fn send_batches<T: BorshSerialize + Clone>(
    context: &mut Context,
    recipients: impl IntoIterator<Item = NodeId> + Clone,
    mut items: &[T],
    create_message: fn(Vec<T>) -> GossipMessage,
) {
    while !items.is_empty() {
        let (batch, remainder) = items.split_at(count_fitting_items(items, MAX_BATCH_BYTES));
        for recipient in recipients.clone() {
            send_message(context, recipient, create_message(batch.to_vec()));
        }
        items = remainder;
    }
}

/// Returns the length of the shortest prefix of `items` whose encoding reaches `max_bytes`, or of all items.
pub(super) fn count_fitting_items<T: BorshSerialize>(items: &[T], max_bytes: usize) -> usize {
    let mut byte_count = 0;
    let last_index = items.iter().position(|item| {
        byte_count += borsh::object_length(item).unwrap_or(max_bytes);
        byte_count >= max_bytes
    });
    last_index.map_or(items.len(), |index| index + 1)
}
