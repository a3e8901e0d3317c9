//! The messages that order the changes of a lab's node list, and of the set of labs.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Hash, MembershipUpdate, NodeId, PublicKey, Signature, SponsoredProposal, bounds};

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum LockAction {
    /// Locks the lab whose root key is the caller. With `is_preemptive`, it takes the lock from any other key.
    Acquire {
        is_preemptive: bool,
    },
    /// Locks the lab of an unpublished node list, or the set of labs for an unpublished certificate.
    AcquireForUpdate(MembershipUpdate),
    /// Durably grants a version to a change that is derived from the list with `base_version`, or that follows this
    /// number of certificates. It does not need the lock.
    Reserve {
        base_version: u64,
        claim: VersionClaim,
    },
    /// Durably applies a certificate, or a node list and its key ring, unless a later change has a reservation.
    Publish(#[borsh(deserialize_with = "bounds::decode_updates")] Vec<MembershipUpdate>),
    Release,
    /// `authorization` is from [`crate::authorize_publisher`] for the caller's lab.
    Propose {
        #[borsh(deserialize_with = "bounds::decode_medium")]
        proposal: Arc<SponsoredProposal>,
        authorization: Signature,
        step: ProposalStep,
    },
}

/// `base` is the caller's [`crate::Membership::compute_decision_hash`]. A node with another one answers `LockConflict`.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum ProposalStep {
    /// Locks the set of labs.
    Lock,
    /// Durably reserves the next position for the decision. Answered by `Vote`.
    Vote { base: Hash },
    /// Answered by `Confirmation`.
    Confirm {
        base: Hash,
        #[borsh(deserialize_with = "bounds::decode_medium")]
        votes: BTreeMap<NodeId, Signature>,
    },
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum VersionClaim {
    /// For a list that the calling root key signs afterwards. With `discards_rotation`, it also replaces a reservation
    /// for other root keys.
    Unsigned { reservation: VersionReservation, discards_rotation: bool },
    /// For a certificate, or a list that was signed offline.
    Signed(MembershipUpdate),
}

/// The highest version that a node has granted to a change of one lab, or of the set of labs.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct VersionReservation {
    /// For a certificate, one more than the number of certificates before it.
    pub version: u64,
    /// Identifies the command, the signed list or the decision.
    pub holder: Hash,
    /// The root keys of the list, oldest first.
    #[borsh(deserialize_with = "bounds::decode_small")]
    pub root_keys: Vec<PublicKey>,
}
