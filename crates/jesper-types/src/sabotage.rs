//! Switches with which the simulator disables safety rules to show that its checkers fail.
//! Without the `simulation` feature every rule is enforced and the switches compile to nothing.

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
    OwnerVote,
    AdoptHighestHead,
    ValidateTermStart,
    FreshTermNonce,
    DeduplicateRequests,
    CompareHeads,
    VerifyHeadSignature,
    ReadQuorum,
    OwnerReadVote,
    Watermark,
    MatchProvedEntries,
    VerifyWorkReceipts,
    SealCoversKeys,
    NewIncarnation,
    SignerContinuesTerm,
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

    use super::Rule;
    use crate::{Hash, PublicKey};

    thread_local! {
        pub static DISABLED_RULE: Cell<Option<Rule>> = const { Cell::new(None) };
        pub static SIMULATES_SIGNATURES: Cell<bool> = const { Cell::new(false) };
    }

    pub fn is_enforced(rule: Rule) -> bool {
        DISABLED_RULE.get() != Some(rule)
    }

    pub(crate) fn simulate_signature(key: &PublicKey, root: &Hash) -> Option<[u8; 64]> {
        SIMULATES_SIGNATURES
            .get()
            .then(|| std::array::from_fn(|index| [&key.0, root][index / 32][index % 32]))
    }
}
