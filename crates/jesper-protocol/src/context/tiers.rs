//! Each lab's tier, as this node applies it. The earned tiers are stored in the ledger's metadata.

use std::collections::{BTreeMap, BTreeSet};

use jesper_store::Ledger;
use jesper_types::{LabId, decode, encode};

const TIERS_KEY: &[u8] = b"tiers";

#[derive(Default)]
pub(crate) struct Tiers {
    earned: BTreeMap<LabId, usize>,
    /// The own lab's earned tier is only a lower bound.
    pub is_own_tier_unknown: bool,
    /// The labs that a recent fork limits to the base tier.
    pub penalized_labs: BTreeSet<LabId>,
    /// The labs whose root key has signed two successors.
    pub root_conflict_labs: BTreeSet<LabId>,
}

impl Tiers {
    pub fn load(ledger: &Ledger) -> Self {
        let earned = ledger.get_metadata(TIERS_KEY).and_then(|bytes| decode(bytes).ok()).unwrap_or_default();
        Self { earned, ..Self::default() }
    }

    /// Stores `earned`, so that a restarted node does not apply the base tier's quota to every lab.
    pub fn set_earned(&mut self, ledger: &mut Ledger, earned: BTreeMap<LabId, usize>) {
        if earned != self.earned {
            ledger.put_metadata(TIERS_KEY, encode(&earned));
            self.earned = earned;
        }
    }

    pub fn get_tier(&self, lab: &LabId) -> usize {
        self.earned.get(lab).filter(|_| !self.penalized_labs.contains(lab)).copied().unwrap_or(0)
    }
}
