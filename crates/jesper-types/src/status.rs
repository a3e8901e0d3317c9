//! A node's unverified report about itself, for operators and metrics.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Counter, Hash, KeyRange, LabId, Level, Member, NodeId, ShardId, Timestamp, bounds};

const LATENCY_BUCKET_COUNT: usize = 15;

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct NodeStatus {
    pub member: Member,
    pub wall_time: Timestamp,
    pub disk_bytes: u64,
    /// The bytes that still fit in both the file system and the disk limit.
    pub free_bytes: u64,
    pub is_disk_full: bool,
    /// The labs whose writes this node refuses because they are past their load limit on it.
    #[borsh(deserialize_with = "bounds::decode_batch")]
    pub labs_past_limit: Vec<LabId>,
    #[borsh(deserialize_with = "bounds::decode_medium")]
    pub quarantine: Vec<QuarantinedData>,
    /// Whether another process with this node's key has recently run or tried to start.
    pub has_clone: bool,
    #[borsh(deserialize_with = "bounds::decode_payload")]
    pub shards: Vec<ShardStatus>,
    /// Retained bytes per owner, as used for quotas.
    #[borsh(deserialize_with = "bounds::decode_batch")]
    pub usage: Vec<(LabId, u64)>,
    /// Evidence ids with the time at which this node first held them.
    #[borsh(deserialize_with = "bounds::decode_payload")]
    pub evidence: Vec<(Hash, Timestamp)>,
    /// Peers that failed this node's probes or audits, most recent last.
    #[borsh(deserialize_with = "bounds::decode_payload")]
    pub suspicions: Vec<Suspicion>,
    /// The labs that a recent fork limits to the base tier.
    #[borsh(deserialize_with = "bounds::decode_batch")]
    pub penalized_labs: Vec<LabId>,
    pub counters: Counters,
    /// The version of the node's software.
    #[borsh(deserialize_with = "bounds::decode_small")]
    pub version: String,
    /// The highest level that the software supports.
    pub level: Level,
    /// The other members of this node's shards.
    #[borsh(deserialize_with = "bounds::decode_batch")]
    pub peers: Vec<NodeId>,
    /// The replicas whose recent receipts were late, and this node if its process stalls.
    #[borsh(deserialize_with = "bounds::decode_batch")]
    pub slow_nodes: Vec<SlowNode>,
    /// By lab name, the times from this node's commits to their receipts.
    #[borsh(deserialize_with = "bounds::decode_medium")]
    pub receipt_latencies: Vec<(String, LatencyHistogram)>,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct SlowNode {
    pub node: NodeId,
    /// The mean of the slow samples.
    pub latency_us: u64,
}

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct LatencyHistogram {
    pub bucket_counts: [u64; LATENCY_BUCKET_COUNT],
    pub sum_us: u64,
}

impl LatencyHistogram {
    /// Returns the highest latency of a bucket in microseconds, or `None` for the last one.
    pub fn get_upper_bound(bucket_index: usize) -> Option<u64> {
        (bucket_index + 1 < LATENCY_BUCKET_COUNT).then(|| 1000 << bucket_index)
    }

    pub fn add_sample(&mut self, latency_us: u64) {
        let bounds = (0..).map_while(Self::get_upper_bound);
        self.bucket_counts[bounds.take_while(|&bound| bound < latency_us).count()] += 1;
        self.sum_us = self.sum_us.saturating_add(latency_us);
    }

    pub fn add_histogram(&mut self, other: &Self) {
        self.bucket_counts
            .iter_mut()
            .zip(other.bucket_counts)
            .for_each(|(count, added)| *count = count.saturating_add(added));
        self.sum_us = self.sum_us.saturating_add(other.sum_us);
    }
}

/// Data that the node cannot use and that only its operator deletes.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct QuarantinedData {
    /// Relative to the data directory.
    pub directory: String,
    pub byte_count: u64,
    pub cause: String,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ShardStatus {
    pub id: ShardId,
    pub owner: LabId,
    pub range: KeyRange,
    pub role: ShardRole,
    pub last_counter: Option<Counter>,
    pub certified_counter: Option<Counter>,
    pub live_count: u64,
    pub byte_count: u64,
    pub is_catching_up: bool,
    pub is_forked: bool,
    /// Certified heads of different terms diverge, which takes two lying members.
    pub is_divergent: bool,
    /// On the writer: the nodes that are copying the shard.
    #[borsh(deserialize_with = "bounds::decode_page")]
    pub learners: Vec<NodeId>,
    /// Those of `learners` that report no space for it.
    #[borsh(deserialize_with = "bounds::decode_page")]
    pub full_learners: Vec<NodeId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ShardRole {
    Writer,
    /// A node of the owner that holds an index but is not the writer.
    Standby,
    Replica,
    /// Holds a copy but joins no quorum.
    Learner,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Suspicion {
    pub node: NodeId,
    pub shard: ShardId,
    pub reason: SuspicionReason,
    pub since: Timestamp,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum SuspicionReason {
    Unreachable,
    FailedAudit,
}

/// Totals since the process started.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Counters {
    pub saved_updates: u64,
    pub signed_commits: u64,
    pub replayed_commits: u64,
    pub rejected_commits: u64,
    pub served_reads: u64,
    pub refused_requests: u64,
    pub started_terms: u64,
    pub certified_seals: u64,
    pub transferred_bytes: u64,
    pub passed_audits: u64,
    pub failed_audits: u64,
    /// The audits that this node failed, according to its auditors.
    pub own_failed_audits: u64,
    pub corrupt_values: u64,
    pub repaired_values: u64,
    pub disk_read_errors: u64,
    pub checkpoints: u64,
    pub compactions: u64,
}
