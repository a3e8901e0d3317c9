//! The fencing tokens of membership changes: per lab, and for the set of labs, the highest version that this node has
//! granted. It is in the ledger, and each reply waits until the ledger is durable.
//!
//! A node grants a version only to a command that knows the node's list, and then confirms no list of a lower version.
//! Two quorums of labs share an honest one, so each list that outranks a confirmed one is derived from it.

use jesper_types::fault_injection::{Rule, is_enforced};
use jesper_types::wire::{Refusal, Response, VersionClaim, VersionReservation};
use jesper_types::{
    MAX_ROOT_ROTATIONS, MembershipUpdate, NodeList, Principal, PublicKey, RESERVED_VERSION_STEP, decode,
    encode, hash_object,
};

use super::LockScope;
use crate::core::{Core, deferred_input::estimate_verification_us};

const METADATA_PREFIX: &[u8] = b"membership/reservation/";
/// A node list and its key ring.
const MAX_PUBLISHED_UPDATES: usize = 2;

/// A request for a reservation, from a caller that may make it.
struct Claim {
    scope: LockScope,
    reservation: VersionReservation,
    is_signed: bool,
    discards_rotation: bool,
}

impl Claim {
    fn get_metadata_key(&self) -> Vec<u8> {
        [METADATA_PREFIX, &encode(&self.scope)].concat()
    }
}

impl Core {
    /// Grants `claim`, unless the caller does not know the change with a version above `base_version`, or another
    /// command can still publish one that would conflict with it.
    pub(super) fn reserve_version(
        &mut self,
        principal: &Principal,
        base_version: u64,
        claim: VersionClaim,
    ) -> Result<Response, Refusal> {
        let (claim, is_applied) = match claim {
            VersionClaim::Signed(update) => self.verify_signed_claim(&update)?,
            VersionClaim::Unsigned { reservation, discards_rotation } => {
                let scope = LockScope::Lab(principal.lab());
                let current =
                    self.find_current_list(scope).filter(|list| list.get_root_key() == principal.key());
                if current.is_none() || !reservation.root_keys.contains(&principal.key()) {
                    return Err(Refusal::PermissionDenied("only the root key can reserve a version".into()));
                }
                if reservation.root_keys.len() > MAX_ROOT_ROTATIONS + 1 {
                    return Err(Refusal::Invalid("the reservation has too many root keys".into()));
                }
                (Claim { scope, reservation, is_signed: false, discards_rotation }, false)
            }
        };
        let current = self.find_current_list(claim.scope);
        let is_base_current = match current {
            Some(list) => list.version <= base_version && base_version < claim.reservation.version,
            // No signature covers the version of a certificate, so it must follow from this node's own state.
            None => self.context.membership.count_certificates() == base_version,
        };
        if let Some(granted) = self.find_conflict(&claim, is_applied) {
            return Ok(Response::VersionReserved(granted));
        }
        if !is_applied {
            if !is_base_current {
                return Ok(Response::LockConflict);
            }
            let value = encode(&(&claim.reservation, current.map(NodeList::get_root_key)));
            self.context.ledger.put_metadata(&claim.get_metadata_key(), value);
        }
        Ok(Response::Done)
    }

    /// Applies `updates` in one step with the check that no later command has a reservation.
    pub(super) fn publish_reserved_updates(
        &mut self,
        updates: Vec<MembershipUpdate>,
    ) -> Result<Response, Refusal> {
        let first = updates.first().filter(|_| updates.len() <= MAX_PUBLISHED_UPDATES);
        let first =
            first.ok_or_else(|| Refusal::Invalid("a publication must have one or two updates".into()))?;
        let (claim, is_applied) = self.verify_signed_claim(first)?;
        if let Some(granted) = self.find_conflict(&claim, is_applied) {
            return Ok(Response::VersionReserved(granted));
        }
        self.context.work_shares.add_work(estimate_verification_us(&updates));
        let result = self.gossip.publish_membership(&mut self.context, updates);
        result.map_err(|error| Refusal::Invalid(error.to_string()))?;
        // A node that has missed the reservation of a later list can have received that list.
        let is_outranked =
            self.find_current_list(claim.scope).is_some_and(|list| list.version > claim.reservation.version);
        Ok(if is_outranked { Response::LockConflict } else { Response::Done })
    }

    /// Also returns whether this node has applied `update`, and for a list, no later one.
    fn verify_signed_claim(&mut self, update: &MembershipUpdate) -> Result<(Claim, bool), Refusal> {
        let context = &mut self.context;
        context.work_shares.add_work(estimate_verification_us(std::slice::from_ref(update)));
        let (membership, verifier) = (&context.membership, &context.verifier);
        let result = membership
            .check_new_update(update, verifier)
            .and_then(|()| (**membership).clone().apply_update(update, verifier));
        let is_new = result.map_err(|error| Refusal::Invalid(error.to_string()))?;
        let (scope, reservation, is_applied) = match update {
            MembershipUpdate::NodeList(list) => {
                let scope = LockScope::Lab(list.compute_lab_id());
                let current = self.find_current_list(scope).expect("the list belongs to a known lab");
                if !list.continues_root_keys(current) {
                    return Err(Refusal::Invalid("a replaced root key has signed the node list".into()));
                }
                let (holder, root_keys) =
                    (hash_object("jesper.update", &list.payload), list.list_root_keys().collect());
                (
                    scope,
                    VersionReservation { version: list.version, holder, root_keys },
                    *current == list.payload,
                )
            }
            MembershipUpdate::Certificate(certificate) => {
                let (version, holder) = (
                    membership.count_certificates() + 1,
                    hash_object("jesper.update", &certificate.decision),
                );
                (LockScope::Pool, VersionReservation { version, holder, root_keys: Vec::new() }, !is_new)
            }
            _ => return Err(Refusal::Invalid("only a node list or certificate has a version".into())),
        };
        Ok((Claim { scope, reservation, is_signed: true, discards_rotation: false }, is_applied))
    }

    /// Returns the granted reservation if it excludes `claim`.
    fn find_conflict(&self, claim: &Claim, is_applied: bool) -> Option<VersionReservation> {
        if is_applied && claim.scope == LockScope::Pool || !is_enforced(Rule::HonorVersionReservation) {
            return None;
        }
        let value = self.context.ledger.get_metadata(&claim.get_metadata_key())?;
        let (granted, earlier_root_key): (VersionReservation, Option<PublicKey>) =
            decode(value).expect("the ledger returns the bytes that were stored");
        let root_key = self.find_current_list(claim.scope).map(NodeList::get_root_key);
        // The key that requested it has been replaced by another than the reserved one.
        if root_key != earlier_root_key && root_key.is_some_and(|key| !granted.root_keys.contains(&key)) {
            return None;
        }
        let requested = &claim.reservation;
        // Only the command that holds a quorum of reservations signs such a version.
        let is_own_list =
            claim.is_signed && root_key.is_some() && granted.version.is_multiple_of(RESERVED_VERSION_STEP);
        let is_latest = requested.version > granted.version
            || requested.version == granted.version && (requested.holder == granted.holder || is_own_list);
        // A list with a new root key outranks every version under the old one.
        let keeps_rotation = claim.discards_rotation || requested.root_keys.starts_with(&granted.root_keys);
        (!(is_latest && keeps_rotation)).then_some(granted)
    }

    fn find_current_list(&self, scope: LockScope) -> Option<&NodeList> {
        let LockScope::Lab(id) = scope else { return None };
        Some(self.context.membership.get_lab(&id)?.get_current_list())
    }
}
