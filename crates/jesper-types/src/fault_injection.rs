//! Switches with which the simulator disables safety rules to show that its checkers fail.
//! Without the `simulation` feature, and in every release build, all rules are enforced at compile time.

/// A safety rule that the simulator can disable.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[cfg_attr(
    feature = "simulation",
    derive(strum::VariantArray, strum::EnumString),
    strum(serialize_all = "kebab-case")
)]
pub enum Rule {
    FourReceipts,
    FsyncBeforeReceipt,
    FsyncBeforePromise,
    HonorPromise,
    FourPromises,
    OwnerPromise,
    AdoptHighestHead,
    ValidateTermStart,
    FreshTermNonce,
    DeduplicateRequests,
    CompareHeads,
    VerifyHeadSignature,
    ReadQuorum,
    OwnerReadVote,
    ReadBarrier,
    VerifyBarrierNonce,
    LimitBarriers,
    FourSupporters,
    Watermark,
    MatchProvedEntries,
    VerifyWorkReceipts,
    SealCoversKeys,
    NewIncarnation,
    SignerContinuesTerm,
    ResumeWithoutLoss,
    RefuseLostRange,
    RefuseAfterLoss,
    CountLiarAsHolder,
    StopDivergentRange,
    WitnessForcedSeal,
    ValidateBranch,
    ApproveSeal,
    PlaceForcedSeal,
    RecoverBeforeJoiningQuorums,
    DetectRollback,
    VerifyOldLog,
    ConfirmLateReceipts,
    ExcludeRetirement,
    ExpireLease,
    AwaitLeaseExpiry,
    AwaitOtherCopies,
    KeepNeededQuarantine,
    WithholdValues,
    AttestAge,
    AgeQuorum,
    AdoptAges,
    CancelManifest,
    SpareAppends,
    RereadRetention,
    TrimOnlyRemovedVersions,
    VerifyTrimPoint,
    KeepReservedHistory,
    ReportTrimmedLinks,
    RefuseTrimmedRetry,
    ReachTrimPoint,
    ReportTrimmedVersion,
    RefuseTrimmedRestoration,
    KeepManifestLinks,
    PurgeChunksBeforeTrim,
    ValidateTransfer,
    VerifyInvitation,
    HonorVersionReservation,
    RequireUpdateReports,
    VerifyProposalVotes,
    ApproveErasure,
    RecoverReservations,
    WorkShares,
    ReserveGossipRequests,
}

/// Whether the switches have any effect. `--workspace` unifies the simulator's feature into the `jesper` binary,
/// so the feature alone is not enough: the release profile, the only one with `panic = "abort"`, never has them.
pub const HAS_SWITCHES: bool = cfg!(all(feature = "simulation", panic = "unwind"));

#[cfg(not(feature = "simulation"))]
pub(crate) const fn is_simulated() -> bool {
    false
}

#[cfg(not(feature = "simulation"))]
pub const fn is_enforced(_rule: Rule) -> bool {
    true
}

#[cfg(feature = "simulation")]
pub use switches::*;

#[cfg(feature = "simulation")]
mod switches {
    use std::cell::Cell;

    use super::{HAS_SWITCHES, Rule};
    use crate::{Hash, PublicKey};

    thread_local! {
        pub static DISABLED_RULE: Cell<Option<Rule>> = const { Cell::new(None) };
        pub static SIMULATES_SIGNATURES: Cell<bool> = const { Cell::new(false) };
        /// The simulated signatures that this thread has created, and those that it has verified without a cache.
        pub static SIGNATURE_COUNTS: Cell<(u64, u64)> = const { Cell::new((0, 0)) };
    }

    pub fn is_enforced(rule: Rule) -> bool {
        !HAS_SWITCHES || DISABLED_RULE.get() != Some(rule)
    }

    /// Returns whether the current thread runs a simulation.
    pub(crate) fn is_simulated() -> bool {
        HAS_SWITCHES && SIMULATES_SIGNATURES.get()
    }

    pub(crate) fn simulate_signature(key: &PublicKey, root: &Hash) -> Option<[u8; 64]> {
        is_simulated().then(|| std::array::from_fn(|index| [&key.0, root][index / 32][index % 32]))
    }
}
