//! Messages between nodes. Any of them may be lost, repeated, reordered or false.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use jesper_store::{MAX_ITEMS_PER_PAGE, ResumePoint, TransferPage};
use jesper_types::{status::SuspicionReason, wire::Record, *};

use crate::{
    distribution_message::DistributionMessage, gossip_message::GossipMessage, sync_schedule::SyncDelays,
};

/// For each replica of a shard, the microseconds for which a node has known it to be retired, or else 0.
pub type RetirementAges = [u64; REPLICA_COUNT];

/// Commits with more bytes than this use the bulk lane.
const BULK_COMMIT_BYTES: usize = 256 << 10;
/// Limits the lists whose items are far larger in memory than encoded. One frame of them could take gigabytes.
const MAX_COMPACT_ITEMS: usize = 1 << 16;
/// Exceeds the number of node lists and key rings that a node keeps of one lab.
const MAX_LAB_UPDATES: usize = 16;

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum PeerMessage {
    Shard(ShardId, ShardMessage),
    Gossip(GossipMessage),
    Ping,
    /// A replica on a slow machine also sends it unasked.
    Pong(NodeLoad),
    /// The sender is shutting down; its lab's other nodes take over its shards.
    Leaving,
    RequestLineage(LineageRequest),
    Lineage(#[borsh(deserialize_with = "bounds::decode_payload")] Vec<Arc<Succession>>),
    /// Heads that the sender holds outside its logs.
    CompareHeads(#[borsh(deserialize_with = "bounds::decode_page")] Vec<Signed<Head>>),
    /// The counters and hashes of those that the sender now holds too, or of whose term it has fork evidence.
    ConfirmHeads(#[borsh(deserialize_with = "bounds::decode_page")] Vec<(Counter, Hash)>),
    /// The sender's own log position, and the receiver's latest one that the sender remembers.
    Position {
        own: Arc<Signed<LogPosition>>,
        remembered: Option<Arc<Signed<LogPosition>>>,
    },
    Audit(ShardId, AuditMessage),
    Age(ShardId, AgeMessage),
    Link(ShardId, LinkMessage),
    /// A log sync of the sender does not return. While that lasts, this precedes its other messages once a second.
    DiskStalled,
    Lease(LeaseMessage),
    RepairScan(RepairScanMessage),
    /// Within a lab. If the sender's table `is_complete`, the receiver returns its own later assignments.
    WriterAssignments {
        #[borsh(deserialize_with = "decode_bounded_list::<MAX_COMPACT_ITEMS, WriterAssignment, _>")]
        assignments: Vec<WriterAssignment>,
        is_complete: bool,
    },
    /// From a replica to the writer: the reads per second of each shard of a group that has too many.
    ReadRates(
        #[borsh(deserialize_with = "decode_bounded_list::<MAX_COMPACT_ITEMS, (ShardId, u64), _>")]
        Vec<(ShardId, u64)>,
    ),
    Distribution(DistributionMessage),
    /// Precedes the report that answers a probe, and repeats that probe's `sent_at`.
    ProbeEcho(jesper_types::Timestamp),
    /// To a directory node: the sender would erase this removed lab's data, whose period is that many seconds.
    ErasureRequest(jesper_types::LabId, u64),
    /// The period has also ended at the sender, which votes for no extension of it.
    ErasureApproval(jesper_types::LabId, u64),
    MembershipCheck(MembershipCheckMessage),
    /// Stays the last variant, because no release sends it.
    NextLevel(test_hooks::NextLevelValue),
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum ShardMessage {
    Append {
        commit: Arc<Commit>,
        certificate: Option<CertificateNotice>,
        sync_delays: SyncDelays,
    },
    Receipt {
        counter: Counter,
        receipt: Receipt,
        /// Changes when the sender restarts, or answers a replica's `RequestLogState`.
        comparison_nonce: u64,
    },
    RequestCertificate {
        sequence: u64,
    },
    Certificate(CertificateNotice),
    /// A report that asks for one in return.
    Probe(Arc<Report>),
    Report(Arc<Report>),
    Prepare {
        term: Term,
        incarnation: u64,
    },
    Promise(#[borsh(deserialize_with = "bounds::decode_payload")] Box<Signed<Promise>>),
    Fetch(FetchRequest),
    FetchMore {
        id: u64,
        page_index: u64,
    },
    Fetched {
        id: u64,
        reply: FetchReply,
    },
    /// Asks the receiver to copy and follow the shard as a learner.
    Learn,
    Propose(#[borsh(deserialize_with = "bounds::decode_medium")] Box<SealPlan>),
    Approve(Receipt),
    /// The sender's own probes or audits of `node` failed.
    SuspicionReport {
        node: NodeId,
        reason: SuspicionReason,
    },
    /// Names the node of the owner that is to be the writer, or renews its lease.
    Delegate(NodeId),
    /// A replica asks the writer to replace it by the other candidate node of its lab.
    RequestMove(NodeId),
    /// A candidate asks a directory node for the shard's seal, or else for a witness.
    RequestWitness,
    Witness(Box<Signed<Witness>>),
    /// From a candidate or a member whose disk may be old, with an id that the answer repeats.
    RequestLogState(u64),
    LogState(Box<LogState>),
    /// A node of the owner that makes no progress asks another one to become the delegate.
    RequestTakeover(TakeoverRequest),
    RequestReceiptConfirmation(ReceiptConfirmation),
    /// Repeats the request, if the sender still holds the commit.
    ConfirmReceipt(ReceiptConfirmation),
    /// Precedes a witness. Without it, the sender counts as having just learned of each retirement.
    RetirementAges(RetirementAges),
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct ReceiptConfirmation {
    pub counter: Counter,
    /// One bit for each member index whose receipt the requester held when it asked.
    pub signer_mask: u8,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct LineageRequest {
    pub shard: ShardId,
    /// Shards that the sender knows, newest first. The answer starts at the newest one that is an ancestor of `shard`.
    #[borsh(deserialize_with = "decode_bounded_list::<MAX_COMPACT_ITEMS, ShardId, _>")]
    pub known_ids: Vec<ShardId>,
}

/// What the receiver must have to accept, besides enough replicas.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct TakeoverRequest {
    /// The limit for its recent log syncs, in microseconds.
    pub max_sync_duration: u64,
    /// Whether it must have space for values.
    pub needs_space: bool,
}

#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct NodeLoad {
    /// `None` until the process has measured it.
    pub machine: Option<MachineLoad>,
    /// The size of the shards that the node holds as a replica or learner.
    pub replica_bytes: u64,
    /// Covers the node's [`WriterAssignment`]s.
    pub assignment_hash: u64,
}

#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct MachineLoad {
    pub cpu_percent: u8,
    pub core_count: u16,
    /// The mean time by which the node's event loop wakes late, in microseconds.
    pub wake_delay: u32,
    /// The microseconds since the machine was last slow, or since the process started.
    pub healthy_duration: u64,
    /// Whether the node asks to be spared work that other replicas can do.
    pub is_busy: bool,
    /// Whether a group with three such replicas should move one.
    pub is_slow_replica: bool,
}

/// Names the writer of one replica group of the sender's lab. Of two for one group, the greater applies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct WriterAssignment {
    pub group_id: u64,
    pub epoch: u64,
    pub writer: NodeId,
    pub previous: NodeId,
    /// The group's updates per second, if `previous` has made the assignment.
    pub update_rate: u32,
}

/// The receipts that certify a head which the receiver already holds.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct CertificateNotice {
    pub counter: Counter,
    #[borsh(deserialize_with = "decode_bounded_list::<{ REPLICA_COUNT + 1 }, Receipt, _>")]
    pub receipts: Arc<Vec<Receipt>>,
}

/// What a member with an unverified log compares it with.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct LogState {
    pub request_id: u64,
    pub incarnation: u64,
    /// Whether the sender's own disk may be old.
    pub is_unverified: bool,
    pub last_counter: Option<Counter>,
    /// Per writer, the highest term that the sender has promised.
    #[borsh(deserialize_with = "bounds::decode_page")]
    pub promised_terms: Vec<(Member, Term)>,
    /// As in [`ShardMessage::Receipt`], so that the receipts for a term start need no confirmation.
    pub comparison_nonce: u64,
}

/// A node's state of one shard.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Report {
    /// The sender's wall clock. Every new writer thus knows the clocks of three replicas.
    pub sent_at: jesper_types::Timestamp,
    pub incarnation: u64,
    pub promised_term: Term,
    pub is_disk_full: bool,
    pub lacks_barrier_space: bool,
    /// Whether the sender joins no quorum yet.
    pub is_catching_up: bool,
    pub is_writer: bool,
    /// Whether a fork stops the shard on the sender.
    pub is_forked: bool,
    pub last_head: Option<Signed<Head>>,
    /// The sender's receipt for `last_head`, with which replicas certify it without the writer.
    pub last_receipt: Option<Receipt>,
    pub certified: Option<Arc<CertifiedHead>>,
    /// The last writer and the promised ones, except those that the sender finds down. `None` unless three replicas remain.
    #[borsh(deserialize_with = "bounds::decode_small")]
    pub reachable_writers: Option<Vec<jesper_types::NodeId>>,
    /// Whether the sender's store has such a file, for which it may give up all its copies.
    pub has_unreadable_file: bool,
}

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct FetchRequest {
    pub id: u64,
    /// The length of the requester's settled log.
    pub settled_length: u64,
    /// The sequence and hash of the requester's last head.
    pub last_entry: Option<(u64, Hash)>,
    pub with_values: bool,
    pub resume_point: Option<ResumePoint>,
    pub mode: FetchMode,
    /// The source refuses a state transfer unless its settled state's `byte_count` is below this.
    pub byte_count_limit: Option<u64>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum FetchMode {
    /// A writer sends a barrier instead of a large tail, whose commits may still be in transit.
    #[default]
    Direct,
    /// Replies to an earlier request may still be in transit.
    BarrierOnly,
    /// A barrier has arrived, and no commit before it.
    AfterBarrier,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum FetchReply {
    Refused,
    Page {
        index: u64,
        target: TransferTarget,
        page: Box<TransferPage>,
    },
    Tail {
        /// Each commit, with its path to `anchor` if it precedes the anchor.
        #[borsh(deserialize_with = "bounds::decode_payload")]
        commits: Vec<(Arc<Commit>, Vec<Hash>)>,
        /// The commits between `commits` and `anchor` that exceed the reply's size limit, without their mutations.
        #[borsh(deserialize_with = "bounds::decode_batch")]
        omitted: Vec<Commit>,
        /// The commit that opened the source's last term, if it is in the tail.
        anchor: Option<Arc<Commit>>,
        certified: Option<Arc<CertifiedHead>>,
    },
    /// Arrives behind all large messages that the source has queued for the requester.
    Barrier,
}

/// The head up to which a state transfer copies a shard.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct TransferTarget {
    pub certified: Arc<CertifiedHead>,
    /// If the head precedes the shard's base: one proof per split since then, oldest first.
    #[borsh(deserialize_with = "decode_bounded_list::<MAX_COMPACT_ITEMS, SplitProof, _>")]
    pub split_proofs: Vec<SplitProof>,
}

/// A node's statement that its log is durable up to `position`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LogPosition {
    pub member: Member,
    pub process_nonce: u64,
    /// The position from which this process started.
    pub start_position: u64,
    pub position: u64,
}

/// One link of one key's version chain.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RecordAddress {
    pub key: Key,
    pub counter: RecordCounter,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum LeaseMessage {
    /// To a directory node, which answers unless it knows the sender to be retired.
    Request { id: u64 },
    Answer {
        id: u64,
        /// The retired nodes of the requester's lab.
        #[borsh(deserialize_with = "decode_bounded_list::<MAX_NODES_PER_LAB, PublicKey, _>")]
        retired_keys: Vec<PublicKey>,
        /// Within a lab, the microseconds for which the requester has a lease.
        duration: u64,
    },
}

/// A node asks a replica of one of its lab's shards for that lab's node lists and key rings.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum MembershipCheckMessage {
    Request {
        id: u64,
        revision: LabRevision,
    },
    Answer {
        id: u64,
        #[borsh(deserialize_with = "decode_lab_updates")]
        updates: Vec<MembershipUpdate>,
    },
}

/// A node with a quarantine asks a directory node of its lab whether the pool can do without that data.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum RepairScanMessage {
    /// `index` counts the receiver's shards in the order in which it has learned of them.
    Request {
        incarnation: u64,
        index: u64,
    },
    /// Covers the shards from `index` up to `next_index`, or to the end.
    Repaired {
        index: u64,
        next_index: Option<u64>,
    },
    Unrepaired,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum AgeMessage {
    Request,
    Report(#[borsh(deserialize_with = "bounds::decode_page")] Vec<AgeSample>),
}

/// States that the commits up to `counter` have been certified for at least `age` microseconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AgeSample {
    pub age: u64,
    pub counter: Counter,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum LinkMessage {
    Request {
        key: Key,
        hash: Hash,
        with_values: bool,
    },
    /// The requested link and some predecessors. It is empty if the search needs a further request.
    Links(#[borsh(deserialize_with = "decode_bounded_list::<MAX_ITEMS_PER_PAGE, Record, _>")] Vec<Record>),
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum AuditMessage {
    Challenge {
        nonce: u64,
        #[borsh(deserialize_with = "bounds::decode_page")]
        records: Vec<RecordAddress>,
    },
    Answer {
        nonce: u64,
        #[borsh(deserialize_with = "decode_bounded_list::<MAX_COMPACT_ITEMS, AuditAnswer, _>")]
        answers: Vec<AuditAnswer>,
    },
    /// Asks a co-replica to challenge `node` for a record that it failed to return to the sender.
    Recheck {
        node: NodeId,
        record: RecordAddress,
    },
    RequestValue(RecordAddress),
    Value(RecordAddress, #[borsh(deserialize_with = "bounds::decode_large")] Bytes),
    SpotCheck(SpotCheckMessage),
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum SpotCheckMessage {
    /// Asks a co-replica to supply these values to no node or client of `lab`.
    Withhold {
        lab: LabId,
        #[borsh(deserialize_with = "bounds::decode_page")]
        value_hashes: Vec<Hash>,
    },
    ConfirmWithholding,
    Challenge {
        nonce: u64,
        #[borsh(deserialize_with = "bounds::decode_page")]
        records: Vec<RecordAddress>,
    },
    /// Holds the result of [`Self::compute_digest`]. It is small, so a slow link does not delay it.
    Answer(Hash),
    /// Ends the sender's request to withhold values from this lab.
    Release(LabId),
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum AuditAnswer {
    /// `signature` covers the [`AuditStatement`] for `value`.
    Value {
        #[borsh(deserialize_with = "bounds::decode_large")]
        value: Bytes,
        signature: Signature,
    },
    Lost,
    /// The node is behind or withholds the value, or the owner has removed it. The challenge stays pending.
    NotHeld,
}

impl SpotCheckMessage {
    /// Covers the answering `lab`, which could otherwise pass the challenge on to a co-replica.
    pub fn compute_digest(nonce: u64, lab: LabId, values: &[Bytes]) -> Hash {
        hash_object("jesper.spot-check", &(nonce, lab, values))
    }
}

impl Signable for LogPosition {
    const DOMAIN: &'static str = "jesper.log-position";
}

impl PeerMessage {
    /// Returns the lowest level that can decode the message, or [`MIN_LEVEL`] if every supported one can.
    pub fn get_level(&self) -> Level {
        match self {
            Self::NextLevel(_) => test_hooks::NextLevelValue::LEVEL,
            Self::ProbeEcho(_)
            | Self::ErasureRequest(..)
            | Self::ErasureApproval(..)
            | Self::MembershipCheck(_)
            | Self::Shard(_, ShardMessage::RetirementAges(_))
            | Self::Gossip(GossipMessage::Seals(_)) => 6,
            Self::Gossip(GossipMessage::Membership(updates)) => {
                updates.iter().map(|update| update.get_level()).max().unwrap_or(MIN_LEVEL)
            }
            _ => MIN_LEVEL,
        }
    }

    /// Returns whether the message can be processed before its sender's earlier commits.
    pub fn may_overtake_commits(&self) -> bool {
        matches!(
            self,
            Self::Shard(
                _,
                ShardMessage::Receipt { .. }
                    | ShardMessage::RequestCertificate { .. }
                    | ShardMessage::RequestReceiptConfirmation(_)
                    | ShardMessage::ConfirmReceipt(_)
            ) | Self::Gossip(_)
                | Self::Ping
                | Self::Pong(_)
                | Self::Leaving
                | Self::WriterAssignments { .. }
                | Self::DiskStalled
                | Self::Lease(_)
                | Self::MembershipCheck(_)
                | Self::Distribution(
                    DistributionMessage::Answer { .. }
                        | DistributionMessage::DeclineRelay { .. }
                        | DistributionMessage::Stored { .. }
                )
        )
    }

    /// Returns whether the message may be large, so that it must not delay small ones.
    pub fn is_bulk(&self) -> bool {
        match self {
            Self::Distribution(DistributionMessage::Piece { .. }) => true,
            Self::Shard(_, ShardMessage::Append { commit, .. })
            | Self::Distribution(DistributionMessage::Append { commit, .. }) => {
                commit.count_bytes() > BULK_COMMIT_BYTES
            }
            Self::Shard(_, ShardMessage::Fetched { reply, .. }) => reply.is_bulk(),
            Self::Audit(_, AuditMessage::Answer { answers, .. }) => {
                let count_bytes = |answer: &AuditAnswer| {
                    if let AuditAnswer::Value { value, .. } = answer { value.len() } else { 0 }
                };
                answers.iter().map(count_bytes).sum::<usize>() > BULK_COMMIT_BYTES
            }
            Self::Audit(_, AuditMessage::Value(..)) | Self::Link(_, LinkMessage::Links(_)) => true,
            _ => false,
        }
    }
}

impl FetchReply {
    pub(crate) fn is_bulk(&self) -> bool {
        match self {
            Self::Refused => false,
            // A small transfer avoids dialing a second connection. The pages of a longer one must stay in order.
            Self::Page { index, page, .. } => {
                *index > 0 || !page.is_last || page.byte_count() > BULK_COMMIT_BYTES
            }
            Self::Tail { commits, .. } => {
                commits.iter().map(|(commit, _)| commit.count_bytes()).sum::<usize>() > BULK_COMMIT_BYTES
            }
            Self::Barrier => true,
        }
    }
}

impl From<&CertifiedHead> for CertificateNotice {
    fn from(certified: &CertifiedHead) -> Self {
        Self { counter: certified.head.counter, receipts: Arc::new(certified.receipts.clone()) }
    }
}

fn decode_lab_updates(reader: &mut impl std::io::Read) -> std::io::Result<Vec<MembershipUpdate>> {
    bounds::decode_with_byte_limit(reader, bounds::MAX_UPDATE_LIST_BYTES, |mut reader| {
        decode_bounded_list::<MAX_LAB_UPDATES, _, _>(&mut reader)
    })
}

#[cfg(test)]
mod tests {
    use jesper_store::TransferItem;

    use super::*;

    #[test]
    fn long_lists_of_compact_items_do_not_decode() {
        for (item_count, is_valid) in [(64, true), (MAX_COMPACT_ITEMS + 1, false)] {
            let answer = AuditMessage::Answer { nonce: 0, answers: vec![AuditAnswer::Lost; item_count] };
            assert_eq!(decode::<AuditMessage>(&encode(&answer)).is_ok(), is_valid);
            let items = vec![TransferItem::Proof(Proof::default()); item_count];
            assert_eq!(
                decode::<TransferPage>(&encode(&TransferPage { items, ..Default::default() })).is_ok(),
                is_valid
            );
        }
    }
}
