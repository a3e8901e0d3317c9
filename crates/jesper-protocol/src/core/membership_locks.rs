//! The locks that serialize administrative commands: one for each lab's node list, and one for the set of labs.
//!
//! They are advisory and only in memory: they let a command wait instead of failing. Safety rests on
//! [`reservations`] and [`proposals`].

mod proposals;
mod reservations;

use std::collections::BTreeMap;

use jesper_types::wire::{LockAction, MEMBERSHIP_LEASE_US, Refusal, Response};
use jesper_types::{LabId, Membership, MembershipUpdate, Principal, PublicKey, Timestamp, Verifier};

use super::{Core, deferred_input::estimate_verification_us};
use crate::gossip_message::LockScope;

#[derive(Default)]
pub(super) struct MembershipLocks(BTreeMap<LockScope, (LockHolder, Timestamp)>);

/// Every node learns `token`, so it identifies a command only together with the caller.
#[derive(Clone, Copy, PartialEq)]
struct LockHolder {
    lab: LabId,
    /// `None` for the root key, which a rotation replaces while it holds the lock.
    key: Option<PublicKey>,
    token: u64,
}

impl Core {
    /// Returns `None` if `request_token` is answered once the ledger is durable.
    pub(super) fn handle_lock_request(
        &mut self,
        request_token: u64,
        principal: &Principal,
        lock_token: u64,
        action: LockAction,
    ) -> Result<Option<Response>, Refusal> {
        let (context, locks) = (&mut self.context, &mut self.membership_locks);
        let holder = LockHolder::new(&context.membership, principal, lock_token);
        // A revoked key cannot send `Release`.
        locks.0.retain(|_, (current, _)| {
            current.key.is_none_or(|key| context.membership.authenticate(current.lab, key).is_ok())
        });
        let is_done = match action {
            LockAction::Acquire { .. } if holder.key.is_some() => {
                return Err(Refusal::PermissionDenied("only the root key can lock its lab".into()));
            }
            LockAction::Acquire { is_preemptive } => {
                locks.acquire_lock(LockScope::Lab(holder.lab), holder, context.now, is_preemptive)
            }
            LockAction::AcquireForUpdate(update) => {
                context.budgets.work_shares.add_work(estimate_verification_us(std::slice::from_ref(&update)));
                let scope = find_lock_scope(&context.membership, &update, &context.verifier)?;
                locks.acquire_lock(scope, holder, context.now, false)
            }
            LockAction::Reserve { base_version, claim } => {
                let response = self.reserve_version(principal, base_version, claim)?;
                self.reply_when_durable(request_token, response);
                return Ok(None);
            }
            LockAction::Publish(updates) => {
                let response = self.publish_reserved_updates(updates)?;
                self.reply_when_durable(request_token, response);
                return Ok(None);
            }
            LockAction::Propose { proposal, authorization, step } => {
                let response = self.handle_proposal(holder, &proposal, &authorization, step)?;
                self.reply_when_durable(request_token, response);
                return Ok(None);
            }
            LockAction::Release => {
                locks.release_locks(holder);
                true
            }
        };
        Ok(Some(if is_done { Response::Done } else { Response::LockConflict }))
    }
}

impl MembershipLocks {
    fn acquire_lock(
        &mut self,
        scope: LockScope,
        holder: LockHolder,
        now: Timestamp,
        is_preemptive: bool,
    ) -> bool {
        let is_available = self.0.get(&scope).is_none_or(|&(current, acquired_at)| {
            current == holder
                || now.abs_diff(acquired_at) >= MEMBERSHIP_LEASE_US
                || is_preemptive && (current.lab, current.key) != (holder.lab, None)
        });
        if is_available {
            self.0.insert(scope, (holder, now));
        }
        is_available
    }

    fn release_locks(&mut self, holder: LockHolder) {
        self.0.retain(|_, (current, _)| *current != holder);
    }
}

impl LockHolder {
    fn new(membership: &Membership, principal: &Principal, token: u64) -> Self {
        let root_key = membership.get_lab(&principal.lab()).map(|lab| lab.get_current_list().get_root_key());
        Self { lab: principal.lab(), key: Some(principal.key()).filter(|key| Some(*key) != root_key), token }
    }
}

/// Fails unless `update` is valid and unpublished, or any member could block the commands of any lab.
fn find_lock_scope(
    membership: &Membership,
    update: &MembershipUpdate,
    verifier: &Verifier,
) -> Result<LockScope, Refusal> {
    let result = membership.check_certificate_keys(update, verifier);
    match (update, result.and_then(|()| membership.clone().apply_update(update, verifier))) {
        (MembershipUpdate::Certificate(_), Ok(true)) => Ok(LockScope::Pool),
        (MembershipUpdate::NodeList(list), Ok(true)) => Ok(LockScope::Lab(list.compute_lab_id())),
        (_, Err(error)) => Err(Refusal::Invalid(error.to_string())),
        _ => Err(Refusal::Invalid("a lock requires an unpublished node list or certificate".into())),
    }
}

#[cfg(test)]
mod tests {
    use jesper_types::{GeneratedPool, PoolSettings};

    use super::*;

    const SCOPE: LockScope = LockScope::Lab(ROOT.lab);
    const ROOT: LockHolder = LockHolder { lab: LabId([1; 16]), key: None, token: 1 };

    #[test]
    fn only_expiry_or_release_transfers_a_lock_of_the_root_key() {
        let (mut locks, second) = (MembershipLocks::default(), LockHolder { token: 2, ..ROOT });
        assert!(locks.acquire_lock(SCOPE, ROOT, 0, false));
        locks.release_locks(LockHolder { key: Some(PublicKey::default()), ..ROOT });
        assert!(!locks.acquire_lock(SCOPE, second, MEMBERSHIP_LEASE_US - 1, true));
        assert!(locks.acquire_lock(SCOPE, second, MEMBERSHIP_LEASE_US, false));
        assert!(!locks.acquire_lock(SCOPE, ROOT, MEMBERSHIP_LEASE_US, false));
        locks.release_locks(second);
        assert!(locks.acquire_lock(SCOPE, ROOT, MEMBERSHIP_LEASE_US, false));
    }

    #[test]
    fn the_root_key_preempts_another_lab() {
        let (mut locks, other) = (MembershipLocks::default(), LockHolder { lab: LabId([2; 16]), ..ROOT });
        assert!(locks.acquire_lock(SCOPE, other, 0, false));
        assert!(!locks.acquire_lock(SCOPE, ROOT, 0, false));
        assert!(locks.acquire_lock(SCOPE, ROOT, 0, true));
        assert!(!locks.acquire_lock(SCOPE, other, 0, false));
    }

    #[test]
    fn a_published_or_forged_list_permits_no_lock() {
        let GeneratedPool { config, mut membership, mut labs } =
            GeneratedPool::new(1, &[1; 6], PoolSettings::default());
        let (verifier, update) = (Verifier::new(config.id), labs[0].update_list(&config.id, |_| {}));
        assert_eq!(find_lock_scope(&membership, &update, &verifier).unwrap(), LockScope::Lab(labs[0].id));
        membership.apply_update(&update, &verifier).unwrap();
        labs[0].root_key = labs[1].root_key.clone();
        for update in [update, labs[0].update_list(&config.id, |_| {})] {
            assert!(find_lock_scope(&membership, &update, &verifier).is_err());
        }
    }
}
