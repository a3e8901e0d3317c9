//! The bounds of one model run, and the rule that it breaks on purpose, if any.

use clap::{Parser, ValueEnum};

/// Checks every interleaving of one reconfiguration within the given bounds.
#[derive(Clone, Copy, Debug, Parser)]
pub struct Config {
    /// What the seal does.
    pub reconfiguration: Reconfiguration,
    /// Failovers in total, over the parent and its successors.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u8).range(0..=3))]
    pub failovers: u8,
    /// Puts in total, over the parent and its successors.
    #[arg(long, default_value_t = 1)]
    pub puts: u8,
    /// Breaks one rule. The run is then expected to find a violation.
    #[arg(long)]
    pub mutation: Option<Mutation>,
}

/// Each descriptor has four honest replicas and one liar. The liar has no state, so it makes no difference
/// whether a move keeps it or replaces it with another liar.
#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub enum Reconfiguration {
    /// Two successors with one key each, on the parent's replicas.
    Split,
    /// One successor on the parent's replicas: a group change or an acceptance of a loss.
    KeepReplicas,
    /// One successor, in which one honest replica is replaced.
    MoveOne,
    /// One successor, in which every replica is replaced.
    MoveAll,
}

/// A plausible simplification of one rule.
#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub enum Mutation {
    /// A signed seal activates its successors without a certificate.
    ActivateUncertifiedSeal,
    /// A receipt also counts for the heads of earlier terms below it.
    CountReceiptsAcrossTerms,
    /// A new writer of a sealed parent accepts puts there.
    PutAfterSeal,
    /// A member that holds an uncertified seal does not report it to readers.
    HideSealFromReads,
    /// A new writer starts its term in a successor from the seal, without promises.
    SkipSuccessorFailover,
    /// In a successor, the candidate's own promise counts as the owner's promise.
    AnyOwnerNodePromises,
    /// In a successor, any node of the owner counts in the read quorum of the seal head.
    AnyOwnerNodeAnswersReads,
    /// Learners join the parent's quorums.
    LearnersJoinQuorums,
    /// A member receipts in a successor before it has the data.
    ReceiptWithoutData,
    /// Installing transferred state resets the promises that the member made while it waited.
    TransferResetsPromises,
    /// A transfer to a certified head below the member's last head drops the member's later heads.
    TransferDropsTail,
    /// A replica that lost its disk activates the successor again under its new incarnation.
    IgnoreReplicaIncarnation,
    /// The seal's signer counts as the owner's promise after it lost its disk.
    IgnoreSignerIncarnation,
    /// A node that deleted the parent activates it again when it sees the parent's descriptor.
    ReactivateDeletedParent,
    /// An old member deletes its copy as soon as it knows the certified seal.
    DeleteBeforeHandover,
}

impl Config {
    pub(crate) fn has_mutation(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }

    /// Key `k` belongs to successor shard `k + 1`, so this is the key count too.
    pub(crate) fn count_successors(&self) -> usize {
        if self.reconfiguration == Reconfiguration::Split { 2 } else { 1 }
    }

    pub(crate) fn count_learners(&self) -> usize {
        match self.reconfiguration {
            Reconfiguration::Split | Reconfiguration::KeepReplicas => 0,
            Reconfiguration::MoveOne => 1,
            Reconfiguration::MoveAll => 4,
        }
    }
}
