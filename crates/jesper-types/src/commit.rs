//! Commits: a signed head with the mutations, term start, seal or read barrier that produced it.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Ancestor, Counter, Descriptor, Hash, Head, HeadKind, Member, Mutation, NodeId, REPLICA_COUNT, Receipt,
    ShardId, Signable, Signed, Term, bounds, hash_object, status::SuspicionReason,
};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Commit {
    pub head: Signed<Head>,
    pub body: CommitBody,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum CommitBody {
    Write(#[borsh(deserialize_with = "bounds::decode_page")] Vec<Mutation>),
    TermStart(#[borsh(deserialize_with = "bounds::decode_payload")] TermStart),
    Seal(#[borsh(deserialize_with = "bounds::decode_large")] Seal),
    /// The Merkle log root of readers' nonces. Its head has the kind of a write, and the previous head's tree.
    ReadBarrier(Hash),
}

/// A member's durable statement that it receipts no head of a term below `term`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Promise {
    pub shard: ShardId,
    pub term: Term,
    pub candidate: Member,
    pub member: Member,
    pub last_head: Option<Signed<Head>>,
    /// Per writer node, the highest term promised to it before this promise.
    pub earlier_terms: Vec<(Member, Term)>,
    /// On a forked shard: the hashes from the member's last certified head up to `last_head`.
    pub branch: Vec<Hash>,
}

/// A promise as formats 1 to 4 signed it, when three of them started a term. No node signs one any more, so only a
/// stored term start can cite three.
#[derive(BorshSerialize)]
pub struct LegacyPromise<'a>(pub &'a Promise);

/// A promise with the log path from its `last_head` to the head that cites it. The path is empty
/// if that head does not extend `last_head`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CitedPromise {
    pub promise: Signed<Promise>,
    pub path: Vec<Hash>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TermStart {
    /// The previous head in the log; `None` in a lab's first commit.
    pub adopted: Option<Box<Ancestor>>,
    pub promises: Vec<CitedPromise>,
    /// The ids of the fork evidence after which the owner resumes.
    pub cited_evidence: Vec<Hash>,
    pub follows_seal: bool,
}

/// Ends a shard and names the one or two shards that continue it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Seal {
    /// Empty only in a forced seal that certifies an earlier seal of the same shard.
    pub successors: Vec<Descriptor>,
    /// The nodes that placement skips for the successors, because three members' checks of them failed.
    pub excluded: Vec<(NodeId, SuspicionReason)>,
    /// Three replicas' signatures on the [`SealPlan`], sorted by member index. A forced seal has none.
    pub approvals: Vec<Receipt>,
    /// Present if permanently removed members prevent a term start. The range may then have lost saved writes.
    pub forced: Option<ForcedStart>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ForcedStart {
    /// The previous head in the log. It precedes the shard's base if every copy of the base is lost.
    pub adopted: Option<Box<Ancestor>>,
    pub promises: Vec<CitedPromise>,
    /// Covers the missing members that lost their disks. The membership shows the retired ones.
    pub incarnations: Vec<Signed<Incarnation>>,
}

/// A node's statement, under its own key, that its lower incarnations never join a quorum again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Incarnation {
    pub member: Member,
}

/// The part of a seal that replicas approve in advance, each against its own view of the pool.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SealPlan {
    pub shard: ShardId,
    pub is_split: bool,
    pub replicas: [Member; REPLICA_COUNT],
    pub excluded: Vec<(NodeId, SuspicionReason)>,
}

impl Signable for SealPlan {
    const DOMAIN: &'static str = "jesper.seal-plan";
}

impl Signable for Promise {
    const DOMAIN: &'static str = "jesper.promise.2";
}

impl Signable for LegacyPromise<'_> {
    const DOMAIN: &'static str = "jesper.promise";
}

impl Signable for Incarnation {
    const DOMAIN: &'static str = "jesper.incarnation";
}

impl Promise {
    pub fn get_last_counter(&self) -> Option<Counter> {
        self.last_head.as_ref().map(|head| head.counter)
    }
}

impl ForcedStart {
    pub fn get_adopted_counter(&self) -> Option<Counter> {
        self.adopted.as_ref().map(|adopted| adopted.head.counter)
    }
}

impl Seal {
    /// Returns whether the log that this seal ends may lack the certified head at `counter`.
    pub fn may_abandon(&self, counter: Counter) -> bool {
        self.forced.as_ref().is_some_and(|forced| {
            let is_forked = forced.promises.iter().any(|cited| !cited.promise.branch.is_empty());
            forced
                .get_adopted_counter()
                .is_none_or(|adopted| counter > adopted || is_forked && counter.term == adopted.term)
        })
    }

    pub fn compute_hash(&self) -> Hash {
        hash_object("jesper.seal", self)
    }
}

impl CommitBody {
    pub fn kind(&self) -> HeadKind {
        match self {
            Self::Write(_) | Self::ReadBarrier(_) => HeadKind::Write,
            Self::TermStart(start) if start.follows_seal => HeadKind::TermStartAfterSeal,
            Self::TermStart(_) => HeadKind::TermStart,
            Self::Seal(_) => HeadKind::Seal,
        }
    }

    pub fn mutations(&self) -> &[Mutation] {
        match self {
            Self::Write(mutations) => mutations,
            _ => &[],
        }
    }

    pub fn get_forced_start(&self) -> Option<&ForcedStart> {
        match self {
            Self::Seal(seal) => seal.forced.as_ref(),
            _ => None,
        }
    }

    /// Returns the adopted head and the promises of a term start or forced seal.
    pub fn get_term_opening(&self) -> Option<(Option<&Ancestor>, &[CitedPromise])> {
        match self {
            Self::TermStart(TermStart { adopted, promises, .. })
            | Self::Seal(Seal { forced: Some(ForcedStart { adopted, promises, .. }), .. }) => {
                Some((adopted.as_deref(), promises))
            }
            _ => None,
        }
    }

    /// Returns the `batch_root` of a term start, seal or read barrier. A write's depends on its headers.
    pub fn compute_control_root(&self) -> Option<Hash> {
        match self {
            Self::Write(_) => None,
            Self::TermStart(start) => Some(hash_object("jesper.term-start", start)),
            Self::Seal(seal) => Some(seal.compute_hash()),
            // With the plain root, a barrier could prove records that no replica stores.
            Self::ReadBarrier(nonce_root) => Some(hash_object("jesper.read-barrier", nonce_root)),
        }
    }
}
