//! The settings that sponsors can change after the founding.
//!
//! An amendment states all of them, and the highest one applies, so the order of arrival does not matter. A node that
//! has an earlier one applies the earlier limits: it can refuse a write, a job or a move that is now allowed, admit one
//! that is not, such as a write above a lowered quota, or time a repair differently. None of that loses a write. What
//! two nodes must agree on stays as founded: the number of sponsors, the sites' caps and the period of a lease.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use super::{Limits, Membership, MembershipError, TierTable};
use crate::{Hash, LabId, hash_object};

/// Keeps sums of weights far from an overflow.
pub const MAX_WEIGHT_CAP: u64 = (1 << 48) - 1;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[serde(deny_unknown_fields)]
pub struct Amendment {
    /// One more than that of the amendment from which this one was derived. The founding has 0.
    pub number: u32,
    pub limits: Limits,
    pub tier_table: TierTable,
    /// The caps that replace those with which the labs entered.
    pub weight_caps: BTreeMap<LabId, u64>,
}

/// The higher of two amendments applies.
pub(super) type AmendmentRank = (u32, Hash);

impl Amendment {
    pub fn validate(&self) -> Result<(), MembershipError> {
        let check_caps = || match self.weight_caps.values().find(|cap| !(1..=MAX_WEIGHT_CAP).contains(cap)) {
            Some(cap) => Err(format!("a weight cap is {cap}, outside the range 1..={MAX_WEIGHT_CAP}")),
            None => Ok(()),
        };
        self.limits
            .validate()
            .and(self.tier_table.validate())
            .and(check_caps())
            .map_err(MembershipError::InvalidSettings)
    }

    /// The founding ranks below every amendment, and above a certificate with the number 0.
    pub(super) fn compute_rank(&self) -> Option<AmendmentRank> {
        (self.number > 0).then(|| (self.number, hash_object("jesper.amendment", self)))
    }
}

impl Membership {
    /// Fails unless `amendment` is valid and derived from the present settings. Otherwise it could undo a change that
    /// its sponsors have not seen.
    pub fn check_next_amendment(&self, amendment: &Amendment) -> Result<(), MembershipError> {
        amendment.validate()?;
        amendment.weight_caps.keys().try_for_each(|lab| self.require_lab(lab).map(drop))?;
        let (actual, present) = (amendment.number, self.settings().number);
        if actual.checked_sub(1) == Some(present) {
            Ok(())
        } else {
            Err(MembershipError::OutdatedAmendment { actual, present })
        }
    }
}
