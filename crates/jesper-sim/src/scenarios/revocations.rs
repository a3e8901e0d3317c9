//! Scenarios in which the owner's writer misses the publication of a revocation, or another command would undo it.

use jesper_protocol::PeerMessage;
use jesper_types::{
    wire::{LockAction, MEMBERSHIP_LEASE_US, Request},
    *,
};

use super::Roles;
use crate::{
    checkers::{CheckResult, ensure},
    client::Action,
    faults::Fault,
    scheduler::SECOND,
    simulation::Simulation,
    workload::create_key,
};

pub(super) const SCENARIOS: &[super::Scenario] = list_scenarios![
    restart_owner_after_revocation,
    isolate_owner_during_revocation,
    publish_under_lost_membership_lock,
];

const OUTAGE_DURATION: u64 = 5 * SECOND;

pub fn restart_owner_after_revocation(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    miss_revocation(simulation, roles, true)
}

pub fn isolate_owner_during_revocation(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    miss_revocation(simulation, roles, false)
}

/// A command pauses for longer than its lock's lease, and then publishes a list that still has the revoked user.
pub fn publish_under_lost_membership_lock(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    let (pool, mut lab_copy) = (*simulation.verifier.pool(), simulation.pool.labs[0].clone());
    let outdated = lab_copy.clone().update_list(&pool, |list| list.version += 1);
    let revocation = lab_copy.update_list(&pool, |list| list.users.clear());
    let broadcast_action = |simulation: &mut Simulation, token, action: LockAction| {
        for index in 0..simulation.nodes.len() {
            simulation.submit_request(index, Request::LockMembership { token, action: action.clone() });
        }
        simulation.run_for(SECOND)
    };
    let check_user = |simulation: &Simulation, is_revoked: bool| {
        for (index, core) in simulation.list_cores() {
            let result = core.membership().authenticate(lab_copy.id, lab_copy.user_key.public_key());
            ensure!(
                result.is_err() == is_revoked,
                Convergence,
                "Node({index}) gives {result:?}, and is_revoked is {is_revoked}"
            );
        }
        Ok(())
    };
    broadcast_action(simulation, 1, LockAction::AcquireForUpdate(outdated.clone()))?;
    for has_lease_expired in [false, true] {
        broadcast_action(simulation, 2, LockAction::AcquireForUpdate(revocation.clone()))?;
        broadcast_action(simulation, 2, LockAction::Publish(vec![revocation.clone()]))?;
        broadcast_action(simulation, 2, LockAction::Release)?;
        check_user(simulation, has_lease_expired)?;
        simulation.run_for(MEMBERSHIP_LEASE_US)?;
    }
    simulation.inject_fault(Fault::Crash, roles.replicas[0], SECOND)?;
    simulation.run_for(OUTAGE_DURATION)?;
    broadcast_action(simulation, 1, LockAction::Publish(vec![outdated.clone()]))?;
    check_user(simulation, true)?;
    // The final checks of the run need the user.
    simulation.submit_request(roles.replicas[1], Request::PublishMembership(vec![outdated]));
    simulation.run_for(OUTAGE_DURATION)
}

fn miss_revocation(simulation: &mut Simulation, roles: Roles, is_restarted: bool) -> CheckResult {
    ensure!(
        put_private_value(simulation, None)?,
        Convergence,
        "a value under the first data keys is refused"
    );
    simulation.drop_messages_to(&roles.writers, |_| true);
    for index in roles.writers.into_iter().filter(|_| is_restarted) {
        simulation.inject_fault(Fault::Crash, index, OUTAGE_DURATION)?;
    }
    let lab = &simulation.pool.labs[0];
    let revoked_keys = [(SecretKey::from_seed([1; 32]).public_key(), "eve".into())].into();
    let ring = KeyRing::build(&lab.list, revoked_keys, &[], &[], std::slice::from_ref(&lab.root_key), false);
    let ring = ring.ok().flatten().expect("a revocation needs a key ring");
    let generation = ring.generations()[0].id;
    let update = MembershipUpdate::KeyRing(lab.root_key.sign(simulation.verifier.pool(), ring).into());
    simulation.submit_request(roles.replicas[0], Request::PublishMembership(vec![update]));
    simulation.run_for(OUTAGE_DURATION)?;
    // Replication can resume before any gossip arrives.
    simulation.drop_messages_to(&roles.writers, |message| matches!(message, PeerMessage::Gossip(_)));
    simulation.require_put()?;
    for _ in 0..2 {
        let is_saved = put_private_value(simulation, None)?;
        ensure!(!is_saved, Convergence, "a value under a replaced data key is saved");
        simulation.network.filter = None;
    }
    simulation.require_put()?;
    ensure!(
        put_private_value(simulation, Some(generation))?,
        Convergence,
        "a value under the current data key is refused"
    );
    Ok(())
}

/// Returns whether the value is saved.
fn put_private_value(simulation: &mut Simulation, generation: Option<GenerationId>) -> CheckResult<bool> {
    let mut write = simulation.create_put(create_key(0));
    if let Operation::Put { metadata, .. } = &mut write.operation {
        *metadata = encode(&(ENVELOPE_TAG, 0_u64, None::<Salt>, Some(create_salt(generation, [0; 16]))));
    }
    let owner = simulation.pool.labs[0].id;
    Ok(simulation.run_call(0, owner, Action::Write(write))?.get_saved_write().is_some())
}
