//! The rules that a commit must satisfy before the ledger replays it.

use jesper_types::{
    fault_injection::{Rule, is_enforced},
    *,
};

use super::{
    LocalShard, log::ShardLog, placement::list_exclusions, term_opening::validate_term_opening,
    write_queue::MAX_COMMIT_MUTATIONS,
};
use crate::context::Context;

/// The replicas that must support a term start or approve a seal.
pub(super) const REPLICA_MAJORITY: usize = 3;
/// Exceeds five promises of the largest size. Every directory node keeps a seal for ever.
const MAX_CONTROL_COMMIT_BYTES: usize = 2 << 20;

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
    #[error("the owner has recently abandoned too many receipted commits")]
    TooManyAbandonedCommits,
    #[error("the disk is full")]
    DiskFull,
    #[error("the owner is over its storage quota")]
    OverQuota,
    #[error("invalid work receipt: {0}")]
    InvalidWorkReceipt(String),
    #[error("mutation_count is {0}, outside 1..={MAX_COMMIT_MUTATIONS}")]
    InvalidMutationCount(usize),
    #[error("byte_count of the term start or seal is {0}, above {MAX_CONTROL_COMMIT_BYTES}")]
    OversizedControlCommit(usize),
    #[error("timestamp is {timestamp}, below the previous head's {previous}")]
    DecreasingTimestamp { timestamp: Timestamp, previous: Timestamp },
    #[error("follows_seal of the term start must be {expected}")]
    WrongFollowsSeal { expected: bool },
}

impl LocalShard {
    /// Checks `commit` as the successor of the log's last head. The head's signature is already verified.
    pub(super) fn validate_commit(&self, context: &mut Context, commit: &Commit) -> Result<(), Rejection> {
        let head = &commit.head;
        let previous = self.get_state(context).last_head();
        let follows_seal = self.is_sealed(context);
        if let Some(previous) = previous.filter(|previous| previous.timestamp > head.timestamp) {
            return Err(Rejection::DecreasingTimestamp {
                timestamp: head.timestamp,
                previous: previous.timestamp,
            });
        }
        if commit.body.kind() != HeadKind::Write && commit.count_bytes() > MAX_CONTROL_COMMIT_BYTES {
            return Err(Rejection::OversizedControlCommit(commit.count_bytes()));
        }
        validate_term(self.get_log(context), previous, commit)?;
        if !opens_term(commit) && follows_seal {
            return Err(VerifyError::InvalidSeal("only a term start may follow a seal").into());
        }
        if !opens_term(commit) && !self.has_base(context) {
            return Err(VerifyError::InvalidSeal("only a forced seal may replace the base").into());
        }
        match &commit.body {
            // No key's charge would cover an empty commit, and a header can be 200 times as large as its mutation.
            CommitBody::Write(mutations) if !(1..=MAX_COMMIT_MUTATIONS).contains(&mutations.len()) => {
                Err(Rejection::InvalidMutationCount(mutations.len()))
            }
            CommitBody::Write(mutations) => {
                mutations.iter().try_for_each(|mutation| self.validate_work_receipt(context, mutation))
            }
            CommitBody::TermStart(start) if start.follows_seal == follows_seal => Ok(()),
            CommitBody::TermStart(_) => Err(Rejection::WrongFollowsSeal { expected: follows_seal }),
            CommitBody::Seal(seal) => Ok(self.validate_seal(context, head, seal)?),
            CommitBody::ReadBarrier(_) => Ok(()),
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
        // Replicas also replay commits of format version 1, whose receipts have no proof of their workers.
        let verify_record =
            if self.role.is_writer() { work::verify_new_receipt_record } else { work::verify_receipt_record };
        verify_record(
            &self.descriptor().owner,
            &mutation.key,
            &mutation.operation,
            &context.membership,
            &context.verifier,
        )
        .map(drop)
        .map_err(|error| Rejection::InvalidWorkReceipt(error.to_string()))
    }

    fn validate_seal(&self, context: &mut Context, head: &Head, seal: &Seal) -> Result<(), VerifyError> {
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
                replicas.contains(member)
                    || forced.promises.len() < REPLICA_MAJORITY
                        && forced.is_permanently_removed(member, &context.membership, &context.verifier)
            };
            // Placement can change after a replica has accepted the seal, and the others must then follow it.
            let is_placed = self.is_forced_placement(context, &replicas)
                || self.catch_up.is_replaying_replica_tail
                || !is_enforced(Rule::PlaceForcedSeal);
            let is_valid = seal.successors.len() == 1
                && seal.excluded == list_exclusions(&self.shard)
                && is_placed
                && self.descriptor().replicas.iter().all(is_kept);
            return is_valid.then_some(()).ok_or(VerifyError::InvalidSeal(
                "a forced seal must keep the remaining replicas and follow the placement",
            ));
        }
        let plan = SealPlan {
            shard: self.shard.id,
            is_split: seal.successors.len() == 2,
            replicas,
            excluded: seal.excluded.clone(),
        };
        if seal.approvals.len() < REPLICA_MAJORITY && is_enforced(Rule::ApproveSeal)
            || !seal.approvals.is_sorted_by(|first, second| first.member_index < second.member_index)
        {
            return Err(VerifyError::InvalidSeal("fewer than 3 replicas approved the seal"));
        }
        seal.approvals
            .iter()
            .try_for_each(|approval| verify_approval(context, self.descriptor(), &plan, approval))
    }
}

/// Checks that `commit` continues the term of `previous`, or validly opens a later one.
fn validate_term(log: ShardLog, previous: Option<&Signed<Head>>, commit: &Commit) -> Result<(), VerifyError> {
    let Head { counter: Counter { term, .. }, signer, .. } = *commit.head;
    if !opens_term(commit) {
        let continues_term =
            previous.is_some_and(|previous| (previous.counter.term, previous.signer) == (term, signer));
        return continues_term.then_some(()).ok_or(VerifyError::InvalidTermStart(
            "the log has no term start for the head's term and signer",
        ));
    }
    if previous.is_some_and(|previous| previous.counter.term >= term) {
        return Err(VerifyError::InvalidTermStart("the term does not exceed the previous head's term"));
    }
    validate_term_opening(log, commit)
}

/// Checks that `branch` may replace the tail from its first sequence on, which must not be settled.
/// Returns the head that justifies it: the first one that opens a term above the log's last head.
///
/// Promises support any head of a higher term, so each head up to that opening must extend the kept log.
pub(super) fn validate_branch<'a>(log: ShardLog, branch: &[&'a Commit]) -> Result<&'a Head, Rejection> {
    let state = log.get_state();
    let last_term = state.last_head().map(|last| last.counter.term);
    let opening_index = branch.iter().position(|commit| Some(commit.head.counter.term) > last_term);
    let branch = &branch[..=opening_index.ok_or(Rejection::Conflict)?];
    let heads = Vec::from_iter(branch.iter().map(|commit| &commit.head.payload));
    if !is_enforced(Rule::ValidateBranch) {
        return Ok(heads[heads.len() - 1]);
    }
    if !log.ledger.has_consistent_log_roots(&log.shard.id, &heads) {
        return Err(Rejection::Conflict);
    }
    let kept = heads[0].counter.sequence.checked_sub(1).and_then(|sequence| state.get_tail_head(sequence));
    let mut previous = kept.or(state.settled().map(|settled| &settled.head));
    for commit in branch {
        commit.head.verify_signer(log.descriptor(), log.membership, log.verifier)?;
        validate_term(log, previous.replace(&commit.head), commit)?;
    }
    Ok(heads[heads.len() - 1])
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
    commit.body.get_term_opening().is_some()
}
