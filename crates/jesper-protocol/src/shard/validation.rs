//! The rules that a commit must satisfy before the ledger replays it.

use std::collections::{BTreeMap, BTreeSet};

use jesper_types::{
    sabotage::{Rule, is_enforced},
    *,
};

use super::LocalShard;
use crate::{context::Context, gossip::Gossip};

/// The replicas that must support a term start or approve a seal.
pub(super) const REPLICA_MAJORITY: usize = 3;
/// Bytes above its quota up to which an owner can still save work receipts.
const RECEIPT_RESERVE_BYTES: u64 = 1 << 30;

#[derive(Debug, thiserror::Error)]
pub(crate) enum Rejection {
    #[error(transparent)]
    Verify(#[from] VerifyError),
    #[error(transparent)]
    Replay(#[from] jesper_store::CommitError),
    #[error("the head is already in the log (a replayed old head)")]
    Replayed,
    #[error("the head's term is below the promised term (a stale head)")]
    StaleTerm,
    #[error("the head conflicts with the log")]
    Conflict,
    #[error("the owner forked the shard")]
    Forked,
    #[error("the disk is full")]
    DiskFull,
    #[error("the owner is over its storage quota")]
    OverQuota,
    #[error("invalid work receipt: {0}")]
    InvalidWorkReceipt(String),
}

impl LocalShard {
    /// Checks `commit` as the successor of the log's last head. The head's signature is already verified.
    pub(super) fn validate_commit(&self, context: &mut Context, commit: &Commit) -> Result<(), Rejection> {
        let head = &commit.head;
        let previous = self.get_state(context).last_head();
        let follows_seal = self.is_sealed(context);
        if previous.is_some_and(|previous| previous.timestamp > head.timestamp) {
            return Err(VerifyError::InvalidRecord("the head's timestamp decreases").into());
        }
        if opens_term(commit) {
            if previous.is_some_and(|previous| previous.counter.term >= head.counter.term) {
                return Err(VerifyError::InvalidTermStart("its term does not increase").into());
            }
            self.validate_term_opening(context, commit)?;
        } else if previous.is_none_or(|previous| {
            (previous.counter.term, previous.signer) != (head.counter.term, head.signer)
        }) {
            return Err(VerifyError::InvalidTermStart("the head's term and signer have none").into());
        } else if follows_seal {
            return Err(VerifyError::InvalidSeal("only a term start may follow it").into());
        }
        match &commit.body {
            CommitBody::Write(mutations) => {
                mutations.iter().try_for_each(|mutation| self.validate_work_receipt(context, mutation))
            }
            CommitBody::TermStart(start) if start.follows_seal == follows_seal => Ok(()),
            CommitBody::TermStart(_) => Err(VerifyError::InvalidTermStart("follows_seal is wrong").into()),
            CommitBody::Seal(seal) => Ok(self.validate_seal(context, head, seal)?),
        }
    }

    /// Checks the promises of a term start or forced seal. It needs nothing from this node's log.
    pub(super) fn validate_term_opening(
        &self,
        context: &Context,
        commit: &Commit,
    ) -> Result<(), VerifyError> {
        let head = &commit.head;
        let verify_promise = |promise: &Signed<Promise>| {
            if (promise.shard, promise.term, promise.candidate)
                != (self.shard.id, head.counter.term, head.signer)
            {
                return Err(VerifyError::InvalidTermStart(
                    "a promise is for another shard, term or candidate",
                ));
            }
            context.verifier.verify(&promise.member.node.key, promise)?;
            self.descriptor()
                .find_replica_index(&promise.member)
                .ok_or(VerifyError::InvalidTermStart("a promise is not from a replica"))
        };
        match &commit.body {
            _ if !is_enforced(Rule::ValidateTermStart) => Ok(()),
            CommitBody::TermStart(start) if start.promises.len() <= REPLICA_COUNT => {
                let indexes = start
                    .promises
                    .iter()
                    .map(|cited| verify_promise(&cited.promise))
                    .collect::<Result<BTreeSet<_>, _>>()?;
                let adopted = start.adopted.as_deref();
                match adopted {
                    Some(adopted)
                        if adopted.head.counter.sequence.checked_add(1) == Some(head.counter.sequence) =>
                    {
                        head.verify_ancestor(&adopted.head, &adopted.path)?;
                    }
                    None if head.counter.sequence == 0 => {}
                    _ => return Err(VerifyError::InvalidTermStart("the adopted head is not its parent")),
                }
                let reports = start.promises.iter().map(|cited| {
                    let reported = cited.promise.last_head.as_deref();
                    reported.filter(|reported| head.verify_ancestor(reported, &cited.path).is_err())
                });
                let adopted = adopted.map(|adopted| &*adopted.head);
                let promises = Vec::from_iter(start.promises.iter().map(|cited| &cited.promise));
                let is_valid = indexes.len() == promises.len()
                    && (is_valid_base(adopted, reports.collect()) || is_majority_head(adopted, &promises));
                is_valid
                    .then_some(())
                    .ok_or(VerifyError::InvalidTermStart("too few promises support the adopted head"))
            }
            CommitBody::Seal(Seal { forced: Some(forced), .. }) if forced.promises.len() <= REPLICA_COUNT => {
                let indexes =
                    forced.promises.iter().map(verify_promise).collect::<Result<BTreeSet<_>, _>>()?;
                let remaining =
                    forced.list_remaining(self.descriptor(), &context.membership, &context.verifier);
                let is_valid = remaining.len() <= QUORUM_SIZE
                    && remaining.iter().all(|index| *index == WRITER_INDEX || indexes.contains(index));
                is_valid.then_some(()).ok_or(VerifyError::InvalidSeal(
                    "a forced seal needs the promises of all remaining members",
                ))
            }
            _ => Err(VerifyError::InvalidTermStart("the commit opens no term")),
        }
    }

    pub(super) fn validate_work_receipt(
        &self,
        context: &Context,
        mutation: &Mutation,
    ) -> Result<(), Rejection> {
        if mutation.key.namespace() != RECEIPTS_NAMESPACE || !is_enforced(Rule::VerifyWorkReceipts) {
            return Ok(());
        }
        work::verify_receipt_record(
            &self.descriptor().owner,
            &mutation.key,
            mutation.value(),
            &context.membership,
            &context.verifier,
        )
        .map(drop)
        .map_err(|error| Rejection::InvalidWorkReceipt(error.to_string()))
    }

    /// Returns whether `mutation` adds bytes to an owner that is more than `tolerance` above its quota.
    pub(super) fn exceeds_quota(
        &self,
        context: &Context,
        gossip: &Gossip,
        mutation: &Mutation,
        tolerance: u64,
    ) -> bool {
        let excess = gossip
            .get_usage(&self.descriptor().owner)
            .checked_sub(self.get_quota(context).saturating_add(tolerance));
        matches!(mutation.operation, Operation::Put { .. })
            && excess.is_some_and(|excess| match mutation.key.namespace() {
                RECEIPTS_NAMESPACE => excess >= RECEIPT_RESERVE_BYTES,
                // An empty marker aborts an upload, which must precede the removal of its chunks.
                jesper_types::UPLOADS_NAMESPACE => !mutation.value().is_empty(),
                _ => true,
            })
    }

    pub(super) fn get_quota(&self, context: &Context) -> u64 {
        context.membership.get_storage_quota(context.get_tier(&self.descriptor().owner))
    }

    fn validate_seal(&self, context: &mut Context, head: &Head, seal: &Seal) -> Result<(), VerifyError> {
        let adopted = self.get_last_counter(context);
        let mut promises = seal.forced.iter().flat_map(|forced| &forced.promises);
        if promises.any(|promise| promise.last_head.as_ref().map(|head| head.counter) > adopted) {
            return Err(VerifyError::InvalidSeal("a forced seal must adopt the highest promised head"));
        }
        if self.is_sealed(context) {
            return seal
                .successors
                .is_empty()
                .then_some(())
                .ok_or(VerifyError::InvalidSeal("a second seal must name no successors"));
        }
        seal.verify_successors(self.descriptor(), head)?;
        for successor in &seal.successors {
            let tree_root = context.ledger.compute_restricted_root(&self.shard.id, &successor.range);
            if successor.origin.is_none_or(|origin| origin.tree_root != tree_root) {
                return Err(VerifyError::RootMismatch("successor's tree root"));
            }
        }
        let replicas = seal.successors[0].replicas;
        if let Some(forced) = &seal.forced {
            let is_kept = |member: &Member| {
                replicas.contains(member) || forced.is_gone(member, &context.membership, &context.verifier)
            };
            let is_valid = seal.successors.len() == 1 && self.descriptor().replicas.iter().all(is_kept);
            return is_valid
                .then_some(())
                .ok_or(VerifyError::InvalidSeal("a forced seal must keep the remaining replicas"));
        }
        let plan = SealPlan {
            shard: self.shard.id,
            is_split: seal.successors.len() == 2,
            replicas,
            excluded: seal.excluded.clone(),
        };
        if seal.approvals.len() < REPLICA_MAJORITY
            || !seal.approvals.is_sorted_by(|first, second| first.member_index < second.member_index)
        {
            return Err(VerifyError::InvalidSeal("it lacks three replicas' approvals"));
        }
        seal.approvals
            .iter()
            .try_for_each(|approval| verify_approval(context, self.descriptor(), &plan, approval))
    }
}

pub(super) fn verify_approval(
    context: &Context,
    descriptor: &Descriptor,
    plan: &SealPlan,
    approval: &Receipt,
) -> Result<(), VerifyError> {
    let replica = descriptor
        .replicas
        .get(usize::from(approval.member_index))
        .ok_or(VerifyError::InvalidReceiptIndex)?;
    context.verifier.verify_detached(&replica.node.key, plan, &approval.signature)
}

pub(super) fn opens_term(commit: &Commit) -> bool {
    matches!(commit.body, CommitBody::TermStart(_) | CommitBody::Seal(Seal { forced: Some(_), .. }))
}

/// Returns whether the replicas' promises permit a term that starts from `adopted`. `reports` has
/// one entry per promise: the reported head, or `None` if `adopted` extends it.
pub(super) fn is_valid_base(adopted: Option<&Head>, reports: Vec<Option<&Head>>) -> bool {
    let adopted_term = adopted.map(|head| head.counter.term);
    let opposing = reports.iter().flatten().filter(|head| Some(head.counter.term) >= adopted_term);
    reports.len() - opposing.count() >= REPLICA_MAJORITY
}

/// After a fork into three or more branches, returns the sequence and hash of the last head that can be
/// saved: three replicas hold it, or one has its certificate. It needs the promises of all five replicas.
pub(super) fn find_majority_head(promises: &[&Signed<Promise>]) -> Option<(u64, Hash)> {
    let mut holder_counts = BTreeMap::new();
    for promise in promises {
        let Some(last_head) = &promise.last_head else { continue };
        let first_sequence =
            last_head.counter.sequence.checked_sub(promise.branch.len().checked_sub(1)? as u64)?;
        for (sequence, hash) in (first_sequence..=last_head.counter.sequence).zip(&promise.branch) {
            *holder_counts.entry((sequence, *hash)).or_insert(0) +=
                if sequence == first_sequence && sequence > 0 { REPLICA_MAJORITY } else { 1 };
        }
    }
    let (head, _) = holder_counts.into_iter().rfind(|(_, count)| *count >= REPLICA_MAJORITY)?;
    (promises.len() == REPLICA_COUNT).then_some(head)
}

/// Returns whether `adopted` is the majority head, and no promise reports a later term.
pub(super) fn is_majority_head(adopted: Option<&Head>, promises: &[&Signed<Promise>]) -> bool {
    adopted.is_some_and(|adopted| {
        let mut heads = promises.iter().filter_map(|promise| promise.last_head.as_ref());
        heads.all(|head| head.counter.term <= adopted.counter.term)
            && find_majority_head(promises) == Some((adopted.counter.sequence, adopted.compute_hash()))
    })
}
