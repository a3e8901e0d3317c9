//! Scenarios in which stored record headers or values are corrupt or reads fail.

use jesper_protocol::PeerMessage;
use jesper_types::Operation;

use super::Roles;
use crate::{
    checkers::{CheckResult, ensure},
    client::{Action, Write},
    faults::Fault,
    liar::is_fetch_reply,
    scheduler::SECOND,
    simulation::Simulation,
    workload::create_key,
};

pub(super) const SCENARIOS: &[super::Scenario] = list_scenarios![
    overwrite_record_headers,
    fail_reads_of_old_heads,
    retry_writes_beside_unreadable_records,
    corrupt_value_on_last_two_copies,
    corrupt_value_beside_lagging_replica,
    omit_value_on_one_of_last_two_copies,
];

const OLD_VALUE: &[u8] = b"the value of the first version";

/// The writer and four replicas each lose one link of a key. Short damage is restored in place, and long damage by a copy.
pub fn overwrite_record_headers(
    simulation: &mut Simulation,
    Roles { writers, replicas }: Roles,
) -> CheckResult {
    let mut value_hashes = Vec::new();
    for index in 0..12 {
        let operation = Operation::Put { value: vec![index; 1000].into(), metadata: Vec::new() };
        let action = Action::Write(Write { operation, ..simulation.create_put(create_key(0)) });
        let call = simulation.run_call(0, simulation.pool.labs[0].id, action)?;
        value_hashes.extend(call.get_saved_write().map(|saved| saved.header.value_hash));
    }
    simulation.run_for(15 * SECOND)?;
    let damages = [
        (writers[0], 11, 110),
        (replicas[0], 11, 110),
        (replicas[1], 11, 8),
        (replicas[2], 7, 110),
        (replicas[3], 3, 8),
    ];
    for (index, link_index, byte_count) in damages {
        let node = &mut simulation.nodes[index];
        node.has_flipped_bits = node.disk.overwrite_bytes(&value_hashes[link_index], byte_count);
    }
    simulation.require_put()?;
    simulation.run_for(30 * SECOND)?;
    for (index, ..) in damages {
        let counters = simulation.get_core(index).map(|core| core.get_status().counters).unwrap_or_default();
        ensure!(counters.repaired_values > 0, Durability, "Node({index}) has repaired no record");
        simulation.restart_immediately(index)?;
    }
    simulation.finish_run()
}

/// A returning replica reports a head whose hash another replica has only on its disk, which fails reads for a while.
pub fn fail_reads_of_old_heads(simulation: &mut Simulation, Roles { replicas, .. }: Roles) -> CheckResult {
    simulation.run_for(15 * SECOND)?;
    simulation.crash_node(replicas[0], false);
    (0..530).try_for_each(|_| simulation.require_put().map(drop))?;
    simulation.run_for(15 * SECOND)?;
    simulation.nodes[replicas[1]].disk.set_read_failure(true);
    simulation.start_node(replicas[0])?;
    simulation.run_for(SECOND)?;
    simulation.nodes[replicas[1]].disk.set_read_failure(false);
    simulation.finish_run()
}

/// The owner's nodes can read no stored record. Each retry must return its first version, and a request that is as
/// old but was never sent must apply once.
pub fn retry_writes_beside_unreadable_records(
    simulation: &mut Simulation,
    Roles { writers, .. }: Roles,
) -> CheckResult {
    let writes = [(); 4].map(|()| simulation.create_put(create_key(1)));
    let save_write = |simulation: &mut Simulation, index: usize| {
        let action = Action::Write(Write { is_retry: true, ..writes[index].clone() });
        let call = simulation.run_call(0, simulation.pool.labs[0].id, action)?;
        let version = call.get_saved_write().map(|saved| saved.header.version);
        ensure!(
            version == Some(index as u64 + 1),
            Authenticity,
            "write {index} has version {version:?}, and the error is {:?}",
            call.get_error()
        );
        Ok(())
    };
    (0..3).try_for_each(|index| save_write(simulation, index))?;
    // The writer's set of recent request ids expires meanwhile.
    simulation.run_for(15 * SECOND)?;
    writers.iter().for_each(|&index| simulation.nodes[index].disk.set_read_failure(true));
    (0..4).try_for_each(|index| save_write(simulation, index))?;
    writers.iter().for_each(|&index| simulation.nodes[index].disk.set_read_failure(false));
    (0..4).try_for_each(|index| save_write(simulation, index))?;
    simulation.finish_run()
}

/// An old value is corrupt on both remaining replicas.
pub fn corrupt_value_on_last_two_copies(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    save_old_value(simulation)?;
    corrupt_value_and_erase_disks(simulation, roles, 2)?;
    require_later_version(simulation)
}

/// An old value is corrupt on one remaining replica, and the other has missed it.
pub fn corrupt_value_beside_lagging_replica(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    simulation.crash_node(roles.replicas[1], false);
    save_old_value(simulation)?;
    corrupt_value_and_erase_disks(simulation, roles, 1)?;
    simulation.start_node(roles.replicas[1])?;
    require_later_version(simulation)
}

/// Only one of the two remaining replicas sends zeros, and no node can fetch a single value. No new replica may lack it.
pub fn omit_value_on_one_of_last_two_copies(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    save_old_value(simulation)?;
    // The new replicas copy the shard only after the forced seal.
    simulation.drop_messages_to(&roles.replicas, |message| {
        is_fetch_reply(message) || matches!(message, PeerMessage::Audit(..))
    });
    corrupt_value_and_erase_disks(simulation, roles, 1)?;
    simulation.run_for(20 * SECOND)?;
    simulation.drop_messages_to(&roles.replicas, |message| matches!(message, PeerMessage::Audit(..)));
    require_later_version(simulation)?;
    simulation.run_for(15 * SECOND)?;
    let holders = roles.replicas.map(|index| simulation.nodes[index].disk.contains_bytes(OLD_VALUE));
    ensure!(
        holders == [false, true, true, true, true],
        Durability,
        "the holders of the value are {holders:?}"
    );
    Ok(())
}

fn save_old_value(simulation: &mut Simulation) -> CheckResult {
    let operation = Operation::Put { value: OLD_VALUE.into(), metadata: Vec::new() };
    let action = Action::Write(Write { operation, ..simulation.create_put(create_key(1)) });
    simulation.run_call(0, simulation.pool.labs[0].id, action)?;
    require_later_version(simulation)?;
    simulation.run_for(15 * SECOND)
}

/// Corrupts the value on the first `corrupt_count` replicas, and erases the disks of the last three.
fn corrupt_value_and_erase_disks(
    simulation: &mut Simulation,
    Roles { replicas, .. }: Roles,
    corrupt_count: usize,
) -> CheckResult {
    for &index in &replicas[..corrupt_count] {
        let node = &mut simulation.nodes[index];
        node.has_flipped_bits = node.disk.overwrite_bytes(OLD_VALUE, 8);
        ensure!(node.has_flipped_bits, Durability, "Node({index}) lacks the value");
    }
    replicas[2..].iter().try_for_each(|&index| simulation.inject_fault(Fault::EmptyDisk, index, SECOND))
}

fn require_later_version(simulation: &mut Simulation) -> CheckResult {
    let calls = simulation.retry_calls(
        0,
        simulation.pool.labs[0].id,
        &[create_key(1)],
        Simulation::create_put_action,
    )?;
    let version =
        simulation.history[calls[&create_key(1)]].get_saved_write().map(|saved| saved.header.version);
    ensure!(version > Some(1), Durability, "the key has lost its versions");
    Ok(())
}
