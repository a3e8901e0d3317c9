//! The fencing tokens of membership changes: per lab, and for the set of labs, the highest version that this node has
//! granted. They are in the ledger's metadata.

use jesper_types::fault_injection::{Rule, is_enforced};
use jesper_types::wire::VersionReservation;
use jesper_types::{Membership, NodeList, RESERVED_VERSION_STEP, decode, encode};

use crate::context::Context;
use crate::gossip_message::{LockScope, StoredReservation};

const METADATA_PREFIX: &[u8] = b"membership/reservation/";

impl LockScope {
    pub(crate) fn find_current_list(self, membership: &Membership) -> Option<&NodeList> {
        let Self::Lab(id) = self else { return None };
        Some(membership.get_lab(&id)?.get_current_list())
    }

    fn get_metadata_key(self) -> Vec<u8> {
        [METADATA_PREFIX, &encode(&self)].concat()
    }
}

impl StoredReservation {
    pub(crate) fn load(context: &Context, scope: LockScope) -> Option<Self> {
        let value = context.ledger.get_metadata(&scope.get_metadata_key())?;
        Some(decode(value).expect("the ledger returns the bytes that were stored"))
    }

    pub(crate) fn save(&self, context: &mut Context, scope: LockScope) {
        context.ledger.put_metadata(&scope.get_metadata_key(), encode(self));
    }

    /// Returns whether `membership` lacks the reserved change, and has none that outranks it.
    pub(crate) fn is_pending(&self, membership: &Membership, scope: LockScope) -> bool {
        let version = match scope {
            LockScope::Pool => Some(membership.count_certificates()),
            LockScope::Lab(_) => scope.find_current_list(membership).map(|list| list.version),
        };
        version.is_some_and(|version| version < self.reservation.version)
    }
}

/// A request for a reservation, from a caller that may make it.
pub(crate) struct Claim {
    pub scope: LockScope,
    pub reservation: VersionReservation,
    pub is_signed: bool,
    pub discards_rotation: bool,
}

impl Claim {
    /// Returns the granted reservation if it excludes this claim. With `is_applied`, the node holds the claim's change.
    pub fn find_conflict(&self, context: &Context, is_applied: bool) -> Option<VersionReservation> {
        if is_applied && self.scope == LockScope::Pool || !is_enforced(Rule::HonorVersionReservation) {
            return None;
        }
        let StoredReservation { reservation: granted, root_key: earlier_root_key } =
            StoredReservation::load(context, self.scope)?;
        let root_key = self.scope.find_current_list(&context.membership).map(NodeList::get_root_key);
        // The key that requested it has been replaced by another than the reserved one.
        if root_key != earlier_root_key && root_key.is_some_and(|key| !granted.root_keys.contains(&key)) {
            return None;
        }
        let requested = &self.reservation;
        // Only the command that holds a quorum of reservations signs such a version.
        let is_own_list =
            self.is_signed && root_key.is_some() && granted.version.is_multiple_of(RESERVED_VERSION_STEP);
        let is_latest = requested.version > granted.version
            || requested.version == granted.version && (requested.holder == granted.holder || is_own_list);
        // A list with a new root key outranks every version under the old one.
        let keeps_rotation = self.discards_rotation || requested.root_keys.starts_with(&granted.root_keys);
        (!(is_latest && keeps_rotation)).then_some(granted)
    }
}
