//! The messages of the gossip protocol.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use jesper_types::wire::VersionReservation;
use jesper_types::{
    CertifiedHead, Counter, Evidence, Hash, LabId, MembershipDigest, MembershipUpdate, Proof, PublicKey,
    ShardId, Succession, Timestamp, bounds,
};

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum GossipMessage {
    /// The receiver requests each part whose checksum differs from its own.
    Summary {
        checksums: Checksums,
        sent_at: Timestamp,
        is_reply: bool,
        /// The time of one of the sender's forks.
        fork_time: Option<ForkTime>,
    },
    MembershipRequest(MembershipDigest),
    Membership(#[borsh(deserialize_with = "bounds::decode_updates")] Vec<MembershipUpdate>),
    /// The sorted ids of the evidence that the sender holds.
    EvidenceRequest(#[borsh(deserialize_with = "bounds::decode_inventory")] Vec<Hash>),
    Evidence(#[borsh(deserialize_with = "bounds::decode_page")] Vec<Evidence>),
    /// A fork that not all nodes keep, with the time at which the sender first held it.
    ExcessEvidence(Evidence, Timestamp),
    /// Per owner, the checksum of its routes and sizes. Answered by `DirectoryRequest`s.
    OwnerChecksums(#[borsh(deserialize_with = "bounds::decode_batch")] Vec<(LabId, u64)>),
    /// The sender's newest shards of one owner, each with the counter of the size that it holds.
    DirectoryRequest(#[borsh(deserialize_with = "bounds::decode_payload")] Vec<(ShardId, Option<Counter>)>),
    /// Parents come before their successors.
    Successions(#[borsh(deserialize_with = "bounds::decode_page")] Vec<Arc<Succession>>),
    Sizes(#[borsh(deserialize_with = "bounds::decode_batch")] Vec<Arc<ShardSize>>),
    /// To a directory node of the sender's lab.
    UsageRequest,
    /// Retained bytes per owner. It is accepted only within a lab, the unit of trust.
    Usage {
        #[borsh(deserialize_with = "bounds::decode_batch")]
        totals: Vec<(LabId, u64)>,
        /// False while the sender refills its table, so that the totals may be too low.
        is_complete: bool,
    },
    /// To a directory node of the sender's lab: the sizes of shards that the sender's process has not reported before.
    FirstSizes(#[borsh(deserialize_with = "bounds::decode_batch")] Vec<Arc<ShardSize>>),
    /// Answered as a `MembershipRequest`, and then by `Reservations`.
    ReservationRequest(MembershipDigest),
    /// The sender's reservations for changes that it does not hold.
    Reservations(#[borsh(deserialize_with = "bounds::decode_batch")] Vec<(LockScope, StoredReservation)>),
    /// To a directory node, which answers with those of its own times that are earlier.
    ForkTimeRequest(#[borsh(deserialize_with = "bounds::decode_batch")] Vec<ForkTime>),
    ForkTimes(#[borsh(deserialize_with = "bounds::decode_batch")] Vec<ForkTime>),
    /// To a directory node: the parent and the first successor of each succession that the sender has gained.
    Seals(#[borsh(deserialize_with = "bounds::decode_batch")] Vec<[ShardId; 2]>),
}

/// The wall time at which a node first held the evidence `id`.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct ForkTime {
    pub id: Hash,
    pub first_held_at: Timestamp,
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

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum LockScope {
    Pool,
    Lab(LabId),
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct StoredReservation {
    pub reservation: VersionReservation,
    /// The lab's root key at the time of the grant.
    pub root_key: Option<PublicKey>,
}
