//! Scenarios for members that return with an intact, old or empty disk, and for full disks.

use jesper_protocol::PeerMessage;
use jesper_store::MemoryDisk;

use super::{Roles, losses::save_losable_write, seals::split_first_shard};
use crate::{
    checkers::{CheckResult, ensure},
    config::Threat,
    faults::Fault,
    liar::carries_commits,
    network::{Endpoint, Payload},
    scheduler::SECOND,
    simulation::Simulation,
};

pub(super) const SCENARIOS: &[super::Scenario] = list_scenarios![
    return_with_empty_disk,
    return_with_two_empty_disks,
    return_with_old_disk,
    read_from_old_disk_and_liar,
    restore_writer_from_backup,
    run_two_copies_of_writer,
    restart_whole_pool,
    restore_replicas_from_before_split,
    restart_restored_replicas_after_they_learn_of_split,
    fill_replica_disks,
    fill_all_disks_under_load,
    lose_all_owner_disks,
];

/// A replica that forgot its receipt must not copy an old state from its peers and then form a quorum with them.
pub fn return_with_empty_disk(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    simulation.start_lying(roles.replicas[4]);
    lose_receipted_write(simulation, roles, |simulation| {
        simulation.inject_fault(Fault::EmptyDisk, roles.replicas[1], SECOND)
    })
}

pub fn return_with_two_empty_disks(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    lose_receipted_write(simulation, roles, |simulation| {
        simulation.inject_fault(Fault::EmptyDisk, roles.replicas[1], SECOND)?;
        simulation.inject_fault(Fault::EmptyDisk, roles.replicas[4], SECOND)
    })
}

pub fn return_with_old_disk(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    simulation.config.threat = Threat::OldDisks(simulation.nodes[roles.replicas[1]].lab);
    simulation.restore_or_create_backup(roles.replicas[1]);
    lose_receipted_write(simulation, roles, |simulation| {
        simulation.restore_or_create_backup(roles.replicas[1]);
        Ok(())
    })
}

/// Of the members that are up, only a liar and a restored replica receipted the last write. The other two remember the
/// replica's log position. It must not join a quorum before it has heard from them, nor afterwards.
pub fn read_from_old_disk_and_liar(
    simulation: &mut Simulation,
    Roles { writers, replicas }: Roles,
) -> CheckResult {
    simulation.start_lying(replicas[4]);
    simulation.restore_or_create_backup(replicas[1]);
    simulation.network.diversion = Some(Box::new(move |packet| {
        replicas[2..].iter().any(|&index| packet.destination == Endpoint::Node(index))
            && matches!(&packet.payload, Payload::Peer(message @ PeerMessage::Shard(..))
                if packet.destination != Endpoint::Node(replicas[4]) || !carries_commits(message))
    }));
    simulation.require_put()?;
    // Further false receipts would make the liar's own core take a new incarnation. Its read votes stay false.
    simulation.nodes[replicas[4]].liar = Some(Default::default());
    simulation.run_for(30 * SECOND)?;
    // Without a majority of the directory nodes, the check for retirement alone would stop the replica.
    let mut connected = Vec::from_iter(0..simulation.nodes.len());
    connected.retain(|index| !writers.contains(index) && *index != replicas[0]);
    simulation.connect_only(&connected);
    let backup = simulation.nodes[replicas[1]].backup.as_ref().map(MemoryDisk::copy_disk);
    simulation.restore_or_create_backup(replicas[1]);
    let filters: [fn(&PeerMessage) -> bool; 3] =
        [|_| true, |message| matches!(message, PeerMessage::Position { .. }), |_| false];
    for is_dropped in filters {
        simulation.drop_messages_to(&replicas[1..2], is_dropped);
        simulation.run_for(5 * SECOND)?;
        simulation.try_get()?;
    }
    // The same backup also lacks the incarnation that the replica has since taken.
    simulation.nodes[replicas[1]].backup = backup;
    simulation.restore_or_create_backup(replicas[1]);
    simulation.drop_messages_to(&replicas[1..2], |message| matches!(message, PeerMessage::Gossip(_)));
    simulation.run_for(5 * SECOND)?;
    simulation.try_get()?;
    simulation.finish_run()
}

/// A restored writer and three restored replicas can open one term number twice. The nonce keeps the counters distinct.
pub fn restore_writer_from_backup(
    simulation: &mut Simulation,
    Roles { writers, replicas }: Roles,
) -> CheckResult {
    simulation.start_lying(replicas[4]);
    let restored = [writers[0], replicas[2], replicas[3], replicas[4]];
    for &intact in &replicas[..2] {
        restored.into_iter().for_each(|index| simulation.restore_or_create_backup(index));
        simulation.connect_only(&[&restored[..], &[intact]].concat());
        simulation.restart_immediately(writers[0])?;
        simulation.try_put()?;
        simulation.allow_lost_writes();
        restored.into_iter().for_each(|index| simulation.restore_or_create_backup(index));
    }
    simulation.heal_faults()?;
    simulation.run_for(30 * SECOND)?;
    simulation.check_convictions()
}

/// Two processes start from copies of one directory, and the node's address alternates between them.
pub fn run_two_copies_of_writer(simulation: &mut Simulation, Roles { writers, .. }: Roles) -> CheckResult {
    let (original, copy) = (writers[0], simulation.nodes.len());
    simulation.config.threat = Threat::OldDisks(0);
    // Each copy's disk lacks what the other one writes.
    (simulation.nodes[original].has_lost_data, simulation.nodes[original].has_old_disk) = (true, true);
    simulation.add_node(0, original)?;
    simulation.nodes[copy].backup = Some(simulation.nodes[original].disk.copy_disk());
    simulation.restore_or_create_backup(copy);
    for index in [copy, original].repeat(3) {
        simulation.node_indexes.insert(simulation.nodes[index].id, index);
        simulation.try_put()?;
        simulation.run_for(SECOND)?;
        simulation.try_put()?;
    }
    simulation.crash_node(copy, true);
    simulation.nodes[copy].is_destroyed = true;
    simulation.finish_run()
}

/// Every member recovers at once, so recovering members must answer each other.
pub fn restart_whole_pool(simulation: &mut Simulation, _: Roles) -> CheckResult {
    simulation.require_put()?;
    simulation.inject_fault(Fault::PoolPowerLoss, 0, SECOND)?;
    simulation.finish_run()
}

pub fn lose_all_owner_disks(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    simulation.require_put()?;
    roles
        .writers
        .into_iter()
        .try_for_each(|index| simulation.inject_fault(Fault::EmptyDisk, index, SECOND))?;
    simulation.finish_run()
}

/// The writer and two replicas accept a commit that the three full replicas reject at first.
pub fn fill_replica_disks(simulation: &mut Simulation, Roles { replicas, .. }: Roles) -> CheckResult {
    fill_disks(simulation, &replicas[..3]);
    simulation.run_for(2 * SECOND)?;
    require_only_reads(simulation)
}

pub fn fill_all_disks_under_load(simulation: &mut Simulation, _: Roles) -> CheckResult {
    (simulation.config.mean_call_interval, simulation.config.fault_phase_duration) =
        (SECOND / 1000, SECOND / 10);
    simulation.run_fault_phase()?;
    fill_disks(simulation, &Vec::from_iter(0..simulation.nodes.len()));
    simulation.run_fault_phase()?;
    require_only_reads(simulation)
}

fn fill_disks(simulation: &Simulation, indexes: &[usize]) {
    for disk in indexes.iter().map(|&index| &simulation.nodes[index].disk) {
        disk.set_capacity(disk.get_used_bytes());
    }
}

/// Requires that puts fail with an error that names a full disk, and that the first attempt at a get succeeds.
fn require_only_reads(simulation: &mut Simulation) -> CheckResult {
    simulation.wait_until(SECOND / 2, 3 * SECOND, |simulation| {
        Ok(simulation.try_put()?.get_saved_write().map(|_| "full disks still save writes"))
    })?;
    let error = simulation.try_put()?.get_error().map(ToString::to_string);
    ensure!(
        error.as_ref().is_some_and(|error| error.contains("full")),
        Convergence,
        "a put returned {error:?}"
    );
    let error = simulation.try_get()?.get_error();
    ensure!(error.is_none(), Convergence, "a get on full disks failed: {error:?}");
    simulation.finish_run()
}

/// Saves a write on replicas 0, 1 and 4, applies `damage_disks`, and then uses every replica but 0.
fn lose_receipted_write(
    simulation: &mut Simulation,
    Roles { writers, replicas }: Roles,
    damage_disks: impl FnOnce(&mut Simulation) -> CheckResult,
) -> CheckResult {
    simulation.connect_only(&[writers[0], replicas[0], replicas[1], replicas[4]]);
    simulation.require_put()?;
    damage_disks(simulation)?;
    simulation.connect_only(&[writers[1], replicas[1], replicas[2], replicas[3], replicas[4]]);
    simulation.run_for(5 * SECOND)?;
    simulation.try_get()?;
    simulation.try_put()?;
    simulation.finish_run()
}

/// Only the seal's certificate shows that the replicas' disks are old, because every other node has restarted.
pub fn restore_replicas_from_before_split(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    split_and_restore_replicas(simulation, roles)?;
    simulation.require_forced_seal()
}

/// The replicas apply the split, which removes their parent's log, and restart before any message of a successor.
pub fn restart_restored_replicas_after_they_learn_of_split(
    simulation: &mut Simulation,
    roles: Roles,
) -> CheckResult {
    let replicas = roles.replicas;
    split_and_restore_replicas(simulation, roles)?;
    let parent = simulation
        .membership
        .list_first_descriptors()
        .find(|first| first.owner == simulation.pool.labs[0].id);
    let parent_id = parent.expect("lab 0 is a founder").compute_id();
    simulation.network.filter = Some(Box::new(
        move |packet| matches!(packet.payload, Payload::Peer(PeerMessage::Shard(id, _)) if id != parent_id),
    ));
    simulation.wait_until(SECOND, 60 * SECOND, |simulation| {
        let has_parent = |index| {
            simulation.get_core(index).is_none_or(|core| core.ledger().get_shard(&parent_id).is_some())
        };
        Ok(replicas.into_iter().any(has_parent).then_some("a replica has not applied the split"))
    })?;
    simulation.run_for(SECOND)?;
    replicas.into_iter().try_for_each(|index| simulation.restart_immediately(index))?;
    simulation.heal_network();
    simulation.require_forced_seal()
}

fn split_and_restore_replicas(
    simulation: &mut Simulation,
    Roles { writers, replicas }: Roles,
) -> CheckResult {
    simulation.run_for(30 * SECOND)?;
    replicas.into_iter().for_each(|index| simulation.restore_or_create_backup(index));
    save_losable_write(simulation)?;
    split_first_shard(simulation, writers[0])?;
    replicas.into_iter().for_each(|index| simulation.restore_or_create_backup(index));
    for index in (0..simulation.nodes.len()).filter(|index| !replicas.contains(index)) {
        simulation.restart_immediately(index)?;
    }
    Ok(())
}
