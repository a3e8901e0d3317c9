//! Requests from clients to nodes and their responses. Nothing in a response is trusted.

mod membership_lock;

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

pub use self::membership_lock::*;
use crate::{
    BarrierNonce, BarrierProof, CertifiedHead, Commit, Counter, Evidence, Hash, Head, HistoryRange, Key,
    KeyRange, Level, LinkId, MembershipDigest, MembershipUpdate, NodeId, Operation, Proof, Query,
    RecordCounter, RecordHeader, RequestId, SavedRecord, ShardId, Signed, Succession, Term, bounds,
    saved_encoding::{deserialize_saved, serialize_saved},
    status::NodeStatus,
};

/// The most entries in one page of a range or history.
pub const MAX_PAGE_ENTRIES: u32 = 1000;
/// A page carries values until their total reaches this size.
pub const MAX_PAGE_VALUE_BYTES: usize = 2 << 20;
/// A value of this size needs credit from the writer, and can reach the replicas ahead of its commit.
pub const LARGE_VALUE_BYTES: usize = 32 << 10;
/// The most successions in one response.
pub const MAX_ROUTE_SUCCESSIONS: usize = 1024;
/// The same for [`Request::NewRoutes`], which every client of an owner can send at the same time.
pub const MAX_NEW_ROUTE_SUCCESSIONS: usize = 256;
/// A page of evidence ends with the item that reaches this size, so a smaller page is the last.
pub const EVIDENCE_PAGE_BYTES: usize = 1 << 20;
/// The longest time for which a replica holds a [`Request::WaitForChange`].
pub const CHANGE_WAIT_US: u64 = 30_000_000;
/// Another caller can take a membership lock this long after its last acquisition.
pub const MEMBERSHIP_LEASE_US: u64 = 10_000_000;
/// An unresponsive writer causes probes of at most this many nodes, from the start of the failover order.
pub const MAX_PROBED_WRITERS: usize = 8;

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Request {
    /// To a node of the caller's lab. Answered by `Saved`, `AlreadyApplied` or `Conflict`.
    Write(WriteRequest),
    /// To a replica. Answered by `Page`.
    Read(ReadRequest),
    /// To any member. Answered by `Freshness`.
    Freshness {
        shard: ShardId,
        range: KeyRange,
    },
    /// Asks for the successions below `shard` that overlap `range`. Answered by `Routes`.
    Routes {
        shard: ShardId,
        range: KeyRange,
    },
    /// Asks for the updates that the caller lacks. Answered by `Membership`.
    Membership(MembershipDigest),
    PublishMembership(#[borsh(deserialize_with = "bounds::decode_updates")] Vec<MembershipUpdate>),
    /// Asks a replica to compare a head with its log. Answered by `Evidence`, empty if they agree.
    ReportHead(Box<Signed<Head>>),
    ReportEvidence(Evidence),
    /// As `MissingEvidence` for all ids, with a page that can fill a frame.
    ListEvidence,
    /// Delivers an owner-signed commit to a replica, which validates it like one from the writer.
    Deliver(Arc<Commit>),
    /// To the writer: splits the shard before `key`, or at its median.
    Split {
        shard: ShardId,
        #[borsh(deserialize_with = "bounds::decode_small")]
        key: Option<Vec<u8>>,
    },
    /// To a node of the owner: starts a term that cites the fork evidence.
    Resume {
        shard: ShardId,
        policy: ResumePolicy,
    },
    Status,
    /// A call to a service of the node process, such as the job scheduler.
    Service {
        #[borsh(deserialize_with = "bounds::decode_small")]
        name: String,
        #[borsh(deserialize_with = "bounds::decode_payload")]
        payload: Bytes,
    },
    /// As `Freshness`, but a fork does not stop it.
    SavedFreshness {
        shard: ShardId,
        range: KeyRange,
    },
    /// As `Freshness`, but only for a page with the first `limit` live records of `range`.
    PageFreshness {
        shard: ShardId,
        range: KeyRange,
        limit: u32,
    },
    /// To any member: asks for the path of the head at `sequence` in the log of the head at `later_sequence`.
    LogPath {
        shard: ShardId,
        sequence: u64,
        later_sequence: u64,
    },
    /// To the writer: ends the shard with a seal that accepts the possible losses in its lineage. Answered by `Moved`.
    AcceptLoss {
        shard: ShardId,
    },
    /// To the writer: starts to move half of the shard's replica group to a new group. Answered by `Done`.
    DivideGroup {
        shard: ShardId,
    },
    /// To any member: asks for the highest counter that has been certified for at least `min_age` microseconds.
    Age {
        shard: ShardId,
        min_age: u64,
    },
    /// To a node of the caller's lab, when the writer `suspect` is unresponsive: starts background probes of it, of the next nodes in
    /// failover order and of the replicas. Answered at once by `Done`.
    ProbeMembers {
        shard: ShardId,
        suspect: NodeId,
    },
    /// To a replica. Answered by `Done` once `range` has changed after `sequence`, the shard has ended, or
    /// [`CHANGE_WAIT_US`] have passed.
    WaitForChange {
        shard: ShardId,
        range: KeyRange,
        sequence: u64,
    },
    /// Serializes administrative commands. The random `token` identifies the command. Answered by `Done`,
    /// `LockConflict` or `VersionReserved`.
    LockMembership {
        token: u64,
        action: LockAction,
    },
    /// To a node of the caller's lab that has redirected a write to `suspect`, which the caller cannot reach. Repeated
    /// reports make that node take over the shard. Answered at once by `Done`.
    ReportUnreachableWriter {
        shard: ShardId,
        suspect: NodeId,
    },
    /// To the writer: commits `nonce`, and proves the last change to `range`. Answered by `ReadBarrier`.
    ReadBarrier {
        shard: ShardId,
        range: KeyRange,
        nonce: BarrierNonce,
    },
    /// Asks for the successions below any of these shards, which are the newest that the caller knows. Answered by `Routes`.
    NewRoutes(#[borsh(deserialize_with = "bounds::decode_batch")] Vec<ShardId>),
    /// To a node of the caller's lab. The random `uploader_id` identifies the process. Answered by `UploadStatus`.
    UploadStatus {
        uploader_id: u64,
    },
    /// Asks for a page of the evidence whose ids are not in this sorted list. Answered by `Evidence`.
    MissingEvidence(#[borsh(deserialize_with = "bounds::decode_inventory")] Vec<Hash>),
}

/// What a resumption does if a replica is permanently removed, and several branches of the fork may hold saved writes.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub enum ResumePolicy {
    /// Refuses to resume.
    Lossless,
    /// Keeps one branch, preferably the one that holds the head with hash `saved_head`.
    /// It also lets a shard of which no copy remains continue empty.
    Forced { saved_head: Option<Hash> },
    /// Only lets a shard of which no copy remains continue empty. It ends no fork, and gets [`Refusal::Forked`].
    Repair,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct WriteRequest {
    pub shard: ShardId,
    pub key: Key,
    pub operation: Operation,
    pub request_id: RequestId,
    pub condition: Condition,
    /// A proved history showed the client that no link of the key up to this counter has `request_id`.
    pub searched_counter: Option<RecordCounter>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Condition {
    #[default]
    Always,
    /// The key's latest version, a tombstone's included, is this one; 0 means never written.
    Version(u64),
    Live,
    NotLive,
    /// This request wrote the key's latest header. Unlike a version, it does not recur after an accepted loss.
    WrittenBy(RequestId),
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ReadRequest {
    pub shard: ShardId,
    /// Its range lies inside the shard's, and its limit is at most [`MAX_PAGE_ENTRIES`].
    pub query: Query,
    pub content: Content,
    /// The replica waits for a certified head with at least this counter.
    pub min_counter: Counter,
    /// The replica also waits until the changes to the query that it has accepted are certified.
    pub waits_for_pending: bool,
    /// Asks for the log path of the head at this sequence, the caller's watermark.
    pub watermark_sequence: Option<u64>,
    /// The hash of a certified head that the caller holds. If it is the served head, the page omits it.
    pub known_head: Option<Hash>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Content {
    Headers,
    Values,
    /// For a point query: up to [`MAX_PAGE_ENTRIES`] links of the chain, newest first. The latest link comes first,
    /// and then those of `range` from its predecessor or from `start`. Only the last link of `range` carries a value,
    /// and only if `with_value` is set and the value is retained.
    History {
        start: Option<LinkId>,
        range: HistoryRange,
        with_value: bool,
    },
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Response {
    Done,
    Saved(
        #[borsh(serialize_with = "serialize_saved", deserialize_with = "deserialize_saved")] Box<SavedRecord>,
    ),
    /// An earlier attempt wrote `version`. The client confirms that with a proved read.
    AlreadyApplied {
        version: u64,
    },
    /// The condition failed, or the record is write-once. The client confirms that with a proved read.
    Conflict {
        version: u64,
    },
    Page(Box<Page>),
    Freshness(Freshness),
    Routes(#[borsh(deserialize_with = "bounds::decode_page")] Vec<Arc<Succession>>),
    Membership(#[borsh(deserialize_with = "bounds::decode_update_page")] Vec<MembershipUpdate>),
    Evidence(#[borsh(deserialize_with = "bounds::decode_payload")] Vec<Evidence>),
    Status(Box<NodeStatus>),
    Service(#[borsh(deserialize_with = "bounds::decode_payload")] Bytes),
    Refused(Refusal),
    LogPath(#[borsh(deserialize_with = "bounds::decode_path")] Vec<Hash>),
    Age {
        counter: Option<Counter>,
        /// Neither downtime nor a late certificate within the last `min_age` has lowered `counter`.
        is_uninterrupted: bool,
    },
    /// Another command holds the membership lock, or has published a change that the caller lacks.
    LockConflict,
    /// Another change has this reservation.
    VersionReserved(VersionReservation),
    ReadBarrier(Box<BarrierProof>),
    UploadStatus(UploadStatus),
    /// The node's signature on a [`crate::Vote`].
    Vote(crate::Signature),
    Confirmation(#[borsh(deserialize_with = "bounds::decode_small")] Box<crate::Confirmation>),
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct UploadStatus {
    /// The bytes of large values that the uploader may have in flight to this node.
    pub credit_bytes: u64,
    /// It changes whenever the node advances any large value.
    pub progress_count: u64,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Page {
    /// `None` if it is the request's `known_head`.
    pub head: Option<Arc<CertifiedHead>>,
    pub proof: Proof,
    /// One record per proved entry, in order; for `Content::History`, the links of the chain.
    #[borsh(deserialize_with = "bounds::decode_page")]
    pub records: Vec<Record>,
    /// Empty unless the watermark's sequence is below the head's.
    #[borsh(deserialize_with = "bounds::decode_path")]
    pub watermark_path: Vec<Hash>,
    /// The replica's vote at the time that the request arrived; `None` if it has no vote.
    pub freshness: Option<Freshness>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Record {
    pub header: RecordHeader,
    /// `None` if not requested, not retained, or past [`MAX_PAGE_VALUE_BYTES`].
    #[borsh(deserialize_with = "bounds::decode_large")]
    pub value: Option<Bytes>,
}

/// A member's vote in a read quorum.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Freshness {
    /// The vote counts only if this matches the descriptor's replica or the head's signer.
    pub incarnation: u64,
    /// The counter of the last accepted commit that changed the range. A seal changes every key.
    pub counter: Counter,
    pub promised_term: Term,
    /// A hint that the member's machine has little spare CPU time.
    pub is_busy: bool,
}

/// Why a node did not serve a request. Of the refusals of a write, only `OutcomeUnknown` allows
/// that this attempt takes effect.
#[derive(Clone, Debug, thiserror::Error, BorshSerialize, BorshDeserialize)]
pub enum Refusal {
    #[error("the shard has successors")]
    Moved(#[borsh(deserialize_with = "bounds::decode_page")] Vec<Arc<Succession>>),
    #[error("the node is not the shard's writer")]
    NotWriter { hint: Option<NodeId> },
    #[error("the node does not hold the shard")]
    UnknownShard,
    #[error("the node is catching up")]
    CatchingUp,
    #[error("unavailable: {0}")]
    Unavailable(#[borsh(deserialize_with = "bounds::decode_medium")] String),
    #[error("the write may still take effect: {0}")]
    OutcomeUnknown(#[borsh(deserialize_with = "bounds::decode_medium")] String),
    #[error("the node is overloaded; retry after {retry_after_ms} ms")]
    Overloaded { retry_after_ms: u32 },
    #[error("the node's disk is full")]
    DiskFull,
    #[error("the owner forked the shard")]
    Forked(Evidence),
    #[error("quota exceeded: {0}")]
    QuotaExceeded(#[borsh(deserialize_with = "bounds::decode_medium")] String),
    #[error("permission denied: {0}")]
    PermissionDenied(#[borsh(deserialize_with = "bounds::decode_medium")] String),
    #[error("invalid request: {0}")]
    Invalid(#[borsh(deserialize_with = "bounds::decode_medium")] String),
    #[error("the node has level {level}, which lacks this request; upgrade the node")]
    UnknownRequest { level: Level },
}

impl Condition {
    /// No key reaches this version.
    pub const NEVER: Self = Self::Version(u64::MAX);

    /// Returns whether `operation` under this condition only uses up its request id, and changes no value.
    pub fn is_cancellation(&self, operation: &Operation) -> bool {
        match operation {
            Operation::Expire { versions, .. } => versions.is_empty(),
            operation => matches!((operation, self), (Operation::Delete, Self::Version(0))),
        }
    }

    /// Returns whether the condition holds for a key whose latest header is `current`.
    pub fn is_met(&self, current: Option<&RecordHeader>) -> bool {
        let is_live = current.is_some_and(|header| header.is_live);
        match self {
            Self::Always => true,
            Self::Version(version) => current.map_or(0, |header| header.version) == *version,
            Self::Live => is_live,
            Self::NotLive => !is_live,
            Self::WrittenBy(request_id) => current.is_some_and(|header| header.request_id == *request_id),
        }
    }
}
