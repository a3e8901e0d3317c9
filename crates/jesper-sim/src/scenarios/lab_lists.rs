//! Scenarios in which commands compete for a lab's node list, or too few labs hold a root key rotation.

use jesper_protocol::PeerMessage;
use jesper_types::{
    wire::{LockAction, Request, VersionClaim},
    *,
};

use super::Roles;
use crate::{
    checkers::{CheckResult, ensure},
    faults::Fault,
    scheduler::SECOND,
    simulation::Simulation,
};

pub(super) const SCENARIOS: &[super::Scenario] = list_scenarios![
    publish_after_later_reservation,
    publish_after_disk_replacements,
    publish_under_reserved_rotation,
    reserve_before_recovery,
    spread_rotation_by_reports
];

/// The lab whose list changes. It owns no shard that the final checks use.
const LAB_INDEX: usize = 1;
const SETTLE_DURATION: u64 = 10 * SECOND;

/// A command pauses after its reservation, another one reserves a later version, and every node loses power.
pub fn publish_after_later_reservation(simulation: &mut Simulation, _: Roles) -> CheckResult {
    let [paused, later, outdated] = [1, 2, 4].map(|step| sign_list(simulation, step, false));
    reserve_version(simulation, 0, &paused)?;
    reserve_version(simulation, 0, &later)?;
    for index in 0..simulation.nodes.len() {
        simulation.inject_fault(Fault::PowerLoss, index, SECOND)?;
    }
    simulation.run_for(SETTLE_DURATION)?;
    require_publication(simulation, paused, 0)?;
    require_publication(simulation, later, 2)?;
    // A grant to this command, which lacks the published list, would stop the next publication.
    reserve_version(simulation, 0, &outdated)?;
    require_publication(simulation, sign_list(simulation, 3, false), 3)
}

/// After the two reservations, the nodes of three labs lose their disks, one lab after the other.
pub fn publish_after_disk_replacements(simulation: &mut Simulation, _: Roles) -> CheckResult {
    let [paused, later] = [1, 2].map(|step| sign_list(simulation, step, false));
    reserve_version(simulation, 0, &paused)?;
    reserve_version(simulation, 0, &later)?;
    for lab_index in 2..5 {
        for index in 0..simulation.nodes.len() {
            if simulation.nodes[index].lab == lab_index {
                simulation.inject_fault(Fault::EmptyDisk, index, SECOND)?;
            }
        }
        simulation.run_for(6 * SETTLE_DURATION)?;
    }
    require_publication(simulation, paused, 0)?;
    require_publication(simulation, later, 2)
}

/// The restarted nodes receive no report. A grant of the higher version would stop the publication of the lower one.
pub fn reserve_before_recovery(simulation: &mut Simulation, _: Roles) -> CheckResult {
    let [lower, higher] = [1, 2].map(|step| sign_list(simulation, step, false));
    let indexes = Vec::from_iter(0..simulation.nodes.len());
    simulation.drop_messages_to(&indexes, |message| matches!(message, PeerMessage::Gossip(_)));
    for index in indexes {
        simulation.inject_fault(Fault::Crash, index, SECOND)?;
    }
    simulation.run_for(SETTLE_DURATION)?;
    reserve_version(simulation, 0, &higher)?;
    simulation.heal_network();
    simulation.run_for(SETTLE_DURATION)?;
    require_publication(simulation, lower, 1)
}

/// The rotation would replace a list under the old key, whatever its version.
pub fn publish_under_reserved_rotation(simulation: &mut Simulation, _: Roles) -> CheckResult {
    let (rotation, later) = (sign_list(simulation, 1, true), sign_list(simulation, 2, false));
    reserve_version(simulation, 0, &rotation)?;
    reserve_version(simulation, 0, &later)?;
    require_publication(simulation, later, 0)?;
    require_publication(simulation, rotation, 1)
}

/// The nodes of one more lab at a time receive a rotation, until all others accept their reports.
pub fn spread_rotation_by_reports(simulation: &mut Simulation, _: Roles) -> CheckResult {
    let rotation = sign_list(simulation, 1, true);
    let required_count = 5.min(simulation.membership.compute_lab_quorum() - 1);
    for holder_count in 1..=required_count {
        let labs = Vec::from_iter(simulation.nodes.iter().map(|node| node.lab));
        for index in (0..labs.len()).filter(|&index| labs[index] == holder_count - 1) {
            simulation.submit_request(index, Request::PublishMembership(vec![rotation.clone()]));
        }
        simulation.run_for(SETTLE_DURATION)?;
        if holder_count < required_count {
            let violation =
                find_unexpected_version(simulation, |index| u64::from(labs[index] < holder_count));
            ensure!(violation.is_none(), Convergence, "{violation:?} with {holder_count} reporting labs");
        }
    }
    simulation.wait_until(SECOND, 6 * SETTLE_DURATION, |simulation| {
        Ok(find_unexpected_version(simulation, |_| 1).map(|_| "a node lacks the reported rotation"))
    })
}

/// Signs the lab's first list with the version of `step` offline changes.
fn sign_list(simulation: &Simulation, step: u64, is_rotation: bool) -> MembershipUpdate {
    let lab = &simulation.pool.labs[LAB_INDEX];
    let mut list = NodeList { version: step * OFFLINE_VERSION_STEP, ..lab.list.clone() };
    let root_key = if is_rotation { SecretKey::from_seed([2; 32]) } else { lab.root_key.clone() };
    if is_rotation {
        list.rotate_root_key(&lab.root_key, root_key.public_key());
    }
    MembershipUpdate::NodeList(root_key.sign(simulation.verifier.pool(), list).into())
}

fn broadcast_action(simulation: &mut Simulation, action: LockAction) -> CheckResult {
    // A client also repeats the request while a node catches up.
    for _ in 0..2 {
        for index in 0..simulation.nodes.len() {
            simulation.submit_request(index, Request::LockMembership { token: 0, action: action.clone() });
        }
        simulation.run_for(2 * SECOND)?;
    }
    Ok(())
}

fn reserve_version(simulation: &mut Simulation, base_version: u64, update: &MembershipUpdate) -> CheckResult {
    broadcast_action(
        simulation,
        LockAction::Reserve { base_version, claim: VersionClaim::Signed(update.clone()) },
    )
}

/// Publishes `update`, after which each node must hold the list of `expected_step`.
fn require_publication(
    simulation: &mut Simulation,
    update: MembershipUpdate,
    expected_step: u64,
) -> CheckResult {
    broadcast_action(simulation, LockAction::Publish(vec![update]))?;
    let violation = find_unexpected_version(simulation, |_| expected_step);
    ensure!(violation.is_none(), Convergence, "{violation:?}, but expected_step is {expected_step}");
    Ok(())
}

/// Returns the index and list version of a node whose list is not that of `get_expected_step(index)`.
fn find_unexpected_version(
    simulation: &Simulation,
    get_expected_step: impl Fn(usize) -> u64,
) -> Option<(usize, u64)> {
    let id = simulation.pool.labs[LAB_INDEX].id;
    let mut versions = simulation.list_cores().filter_map(|(index, core)| {
        Some((index, core.membership().get_lab(&id)?.get_current_list().version))
    });
    versions.find(|&(index, version)| version != get_expected_step(index) * OFFLINE_VERSION_STEP)
}
