//! Shard descriptors: one key range of one owner with its five replicas.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Counter, Hash, KeyRange, LabId, Member, NodeId, ShardId, hash_object};

pub const REPLICA_COUNT: usize = 5;
/// Every quorum is four of the five replicas and the writer.
pub const QUORUM_SIZE: usize = 4;
/// The member index of the head's signer. Replicas have the indexes below it.
pub const WRITER_INDEX: u8 = REPLICA_COUNT as u8;

/// The ids of replica groups are below this.
pub const MAX_GROUP_COUNT: u64 = 1 << 16;

/// A shard's replica group: an owner's shards with one `id` have the same placement and preferred writer.
/// `depth` is 0, except after a split of format version 1, which gave each shard an `id` of its own.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReplicaGroupId {
    pub id: u64,
    pub depth: u32,
}

/// The seal from which a successor starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Origin {
    pub parent: ShardId,
    pub counter: Counter,
    /// The root of the parent's final tree, restricted to the successor's range.
    pub tree_root: Hash,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Descriptor {
    pub owner: LabId,
    pub range: KeyRange,
    pub slot: ReplicaGroupId,
    pub replicas: [Member; REPLICA_COUNT],
    /// `None` for a lab's first shard.
    pub origin: Option<Origin>,
}

impl ReplicaGroupId {
    pub fn from_group(id: u64) -> Self {
        Self { id, depth: 0 }
    }

    pub fn is_group(self) -> bool {
        self.depth == 0 && self.id < MAX_GROUP_COUNT
    }

    /// Returns the slots of both halves of a split of format version 1.
    pub fn split(self) -> [ReplicaGroupId; 2] {
        let hash = hash_object("jesper.slot", &self);
        let mut ids = [self.id, u64::from_le_bytes(std::array::from_fn(|index| hash[index]))];
        ids.rotate_left(self.depth as usize % 2);
        ids.map(|id| ReplicaGroupId { id, depth: self.depth + 1 })
    }
}

impl Descriptor {
    pub fn compute_id(&self) -> ShardId {
        ShardId(hash_object("jesper.descriptor", self))
    }

    pub fn find_replica_index(&self, member: &Member) -> Option<u8> {
        self.replicas.iter().position(|replica| replica == member).map(|index| index as u8)
    }

    /// Returns whether `node` is a replica under any incarnation.
    pub fn has_replica_node(&self, node: &NodeId) -> bool {
        self.replicas.iter().any(|replica| replica.node == *node)
    }

    /// Returns whether the replicas are in five different labs, none of them the owner's.
    pub fn has_distinct_labs(&self) -> bool {
        let labs = self.replicas.map(|replica| replica.node.lab);
        labs.iter().enumerate().all(|(index, lab)| *lab != self.owner && !labs[..index].contains(lab))
    }
}
