//! Scenarios in which the owner's writer misses the publication of a revocation.

use jesper_protocol::PeerMessage;
use jesper_types::{wire::Request, *};

use super::Roles;
use crate::{
    checkers::{CheckResult, ensure},
    client::Action,
    faults::Fault,
    scheduler::SECOND,
    simulation::Simulation,
    workload::create_key,
};

pub(super) const SCENARIOS: &[super::Scenario] =
    list_scenarios![restart_owner_after_revocation, isolate_owner_during_revocation,];

const OUTAGE_DURATION: u64 = 5 * SECOND;

pub fn restart_owner_after_revocation(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    miss_revocation(simulation, roles, true)
}

pub fn isolate_owner_during_revocation(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    miss_revocation(simulation, roles, false)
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
