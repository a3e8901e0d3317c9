//! Grants the versions of membership changes. Each reply waits until the ledger is durable.
//!
//! A node grants a version only to a command that knows the node's list, and then confirms no list of a lower version.
//! Two quorums of labs share an honest one, so each list that outranks a confirmed one is derived from it.

use jesper_types::wire::{Refusal, Response, VersionClaim, VersionReservation};
use jesper_types::{MAX_ROOT_ROTATIONS, MembershipUpdate, NodeList, Principal, hash_object};

use crate::core::{Core, deferred_input::estimate_verification_us};
use crate::gossip_message::{LockScope, StoredReservation};
use crate::reservation_table::Claim;

/// A node list and its key ring.
const MAX_PUBLISHED_UPDATES: usize = 2;

impl Core {
    /// Grants `claim`, unless the caller does not know the change with a version above `base_version`, or another
    /// command can still publish one that would conflict with it.
    pub(super) fn reserve_version(
        &mut self,
        principal: &Principal,
        base_version: u64,
        claim: VersionClaim,
    ) -> Result<Response, Refusal> {
        self.require_recovered_reservations()?;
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
        if let Some(granted) = claim.find_conflict(&self.context, is_applied) {
            return Ok(Response::VersionReserved(granted));
        }
        if !is_applied {
            if !is_base_current {
                return Ok(Response::LockConflict);
            }
            let root_key = current.map(NodeList::get_root_key);
            StoredReservation { reservation: claim.reservation, root_key }
                .save(&mut self.context, claim.scope);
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
        // The votes have ordered it.
        if let [MembershipUpdate::ConfirmedProposal(_)] = updates[..] {
            self.context.budgets.work_shares.add_work(estimate_verification_us(&updates));
            let result = self.gossip.publish_membership(&mut self.context, updates);
            return result.map(|()| Response::Done).map_err(|error| Refusal::Invalid(error.to_string()));
        }
        let (claim, is_applied) = self.verify_signed_claim(first)?;
        if let Some(granted) = claim.find_conflict(&self.context, is_applied) {
            return Ok(Response::VersionReserved(granted));
        }
        self.context.budgets.work_shares.add_work(estimate_verification_us(&updates));
        // Only the confirmation waits, because a revocation must also reach a node that is cut off from its peers.
        let recovery = self.require_recovered_reservations();
        let result = self.gossip.publish_membership(&mut self.context, updates);
        result.map_err(|error| Refusal::Invalid(error.to_string()))?;
        recovery?;
        // A node that has missed the reservation of a later list can have received that list.
        let is_outranked =
            self.find_current_list(claim.scope).is_some_and(|list| list.version > claim.reservation.version);
        Ok(if is_outranked { Response::LockConflict } else { Response::Done })
    }

    /// Also returns whether this node has applied `update`, and for a list, no later one.
    fn verify_signed_claim(&mut self, update: &MembershipUpdate) -> Result<(Claim, bool), Refusal> {
        let context = &mut self.context;
        context.budgets.work_shares.add_work(estimate_verification_us(std::slice::from_ref(update)));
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
            // Its publication would not end the reservation.
            MembershipUpdate::Certificate(certificate)
                if is_new && !membership.needs_position(&certificate.decision) =>
            {
                return Err(Refusal::Invalid("an activation or an erasure period has no version".into()));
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

    pub(super) fn require_recovered_reservations(&mut self) -> Result<(), Refusal> {
        self.gossip.poll_reservation_recovery(&self.context).then_some(()).ok_or(Refusal::CatchingUp)
    }

    fn find_current_list(&self, scope: LockScope) -> Option<&NodeList> {
        scope.find_current_list(&self.context.membership)
    }
}
