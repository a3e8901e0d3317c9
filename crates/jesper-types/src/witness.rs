//! Statements of directory nodes that stand in for a quorum in a forced seal. Without them, the owner alone could
//! sign a second seal of any old shard whose replicas have since retired.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Membership, NodeId, Shard, ShardId, Signable, Signed, Timestamp, Verifier, VerifyError};

/// The most time between a seal's first and last witness. A directory node knows no seals just after it starts with an
/// empty disk, and this keeps an owner from collecting such statements over months.
pub const MAX_WITNESS_SPREAD_US: u64 = 600_000_000;
const MIN_WITNESS_COUNT: usize = 3;

/// A directory node's statement that it knows no seal of `shard`, of whose replicas `remaining_count` are not permanently removed.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Witness {
    pub node: NodeId,
    pub shard: ShardId,
    pub remaining_count: u8,
    pub signed_at: Timestamp,
}

impl Signable for Witness {
    const DOMAIN: &'static str = "jesper.witness";
}

impl Membership {
    /// Returns the number of labs that must witness a forced seal. It never rises, so a valid seal stays valid.
    pub fn count_required_witnesses(&self) -> usize {
        (self.list_labs().filter(|lab| lab.is_founder()).count() / 2).max(MIN_WITNESS_COUNT)
    }
}

impl Shard {
    /// Verifies that this shard was still unsealed when at most `replica_count` of its replicas remained.
    pub(crate) fn verify_witnesses(
        &self,
        witnesses: &[Signed<Witness>],
        replica_count: usize,
        membership: &Membership,
        verifier: &Verifier,
    ) -> Result<(), VerifyError> {
        if witnesses.len() < membership.count_required_witnesses() {
            return Err(VerifyError::InvalidSeal(
                "a forced seal without a quorum needs witnesses from half of the labs",
            ));
        }
        let first_time = witnesses.iter().map(|witness| witness.signed_at).min().unwrap_or(0);
        let mut labs = BTreeSet::from([self.descriptor.owner]);
        for witness in witnesses {
            let is_valid = witness.shard == self.id
                && usize::from(witness.remaining_count) <= replica_count
                && witness.signed_at - first_time <= MAX_WITNESS_SPREAD_US
                && labs.insert(witness.node.lab);
            if !is_valid {
                return Err(VerifyError::InvalidSeal(
                    "a witness has a wrong shard, replica count, time or lab",
                ));
            }
            if !membership.is_known_node(&witness.node) {
                return Err(VerifyError::UnknownSigner(witness.node));
            }
            verifier.verify(&witness.node.key, witness)?;
        }
        Ok(())
    }
}
