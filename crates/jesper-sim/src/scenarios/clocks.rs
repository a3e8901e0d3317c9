//! Scenarios in which machines have wrong wall clocks.

use jesper_types::Key;

use super::Roles;
use crate::{
    checkers::{CheckResult, ensure},
    client::{Action, Call, Write},
    scheduler::SECOND,
    simulation::Simulation,
    workload::create_key,
};

pub(super) const SCENARIOS: &[super::Scenario] = list_scenarios![
    write_through_wrong_writer_clock,
    boot_with_future_clock,
    resume_after_future_timestamp,
    step_clocks_during_outage,
];

const YEAR: u64 = 365 * 86_400 * SECOND;
const RESUME_TIMEOUT: u64 = 10 * SECOND;

/// A client with a correct clock is served whatever the clocks of the owner's nodes say.
pub fn write_through_wrong_writer_clock(
    simulation: &mut Simulation,
    Roles { writers, .. }: Roles,
) -> CheckResult {
    for offset in [-360 * SECOND as i64, YEAR as i64, -(YEAR as i64), 0] {
        writers.iter().for_each(|&index| simulation.nodes[index].clock_offset = offset);
        for _ in 0..3 {
            simulation.measure_put()?;
            simulation.run_for(20 * SECOND)?;
        }
    }
    simulation.finish_run()
}

/// The writer's machine, which also runs the client, boots with a clock that is a year ahead and writes at once.
pub fn boot_with_future_clock(simulation: &mut Simulation, Roles { writers, .. }: Roles) -> CheckResult {
    simulation.drop_messages_to(&writers[..1], |message| {
        matches!(message, jesper_protocol::PeerMessage::Gossip(_))
    });
    simulation.nodes[writers[0]].clock_offset = YEAR as i64;
    simulation.restart_immediately(writers[0])?;
    let write = create_future_put(simulation, create_key(0));
    let error = run_write(simulation, write)?.get_error().map(ToString::to_string);
    ensure!(
        error.as_ref().is_some_and(|error| error.contains("clock")),
        Robustness,
        "the put from the future returned {error:?}"
    );
    simulation.finish_run()
}

/// Every clock is a year ahead for some puts. After the correction, writes resume with correct times, and neither
/// the old writer nor a new one applies a repeated request from before or after the correction.
pub fn resume_after_future_timestamp(
    simulation: &mut Simulation,
    Roles { writers, .. }: Roles,
) -> CheckResult {
    let keys = [0, 1].map(create_key);
    let mut writes = Vec::from_iter(keys.iter().map(|key| simulation.create_put(key.clone())));
    writes.iter().try_for_each(|write| save_write(simulation, write))?;
    set_all_clocks(simulation, YEAR)?;
    let future_write = create_future_put(simulation, keys[0].clone());
    save_write(simulation, &future_write)?;
    // A new writer's index then has only the latest link of each key.
    set_all_clocks(simulation, 2 * YEAR)?;
    let mut later_write = create_future_put(simulation, create_key(2));
    later_write.request_id.created_at += YEAR;
    save_write(simulation, &later_write)?;
    set_all_clocks(simulation, 0)?;
    for key in keys.iter().cycle().take(6) {
        writes.push(simulation.create_put(key.clone()));
        save_write(simulation, &writes[writes.len() - 1])?;
    }
    writes.push(future_write);
    for writer in &writers[..2] {
        for offset in [0, YEAR, 0] {
            set_all_clocks(simulation, offset)?;
            for write in &writes {
                run_write(simulation, Write { is_retry: true, ..write.clone() })?;
            }
        }
        simulation.crash_node(*writer, true);
    }
    for (key, expected_version) in keys.into_iter().zip([7, 5]) {
        let write = simulation.create_put(key);
        let version = run_write(simulation, write)?.get_saved_write().map(|saved| saved.header.version);
        ensure!(
            version == Some(expected_version),
            Authenticity,
            "version is {version:?}, not {expected_version}"
        );
    }
    simulation.finish_run()
}

/// Steps of every wall clock do not end the grace period of a replica that is down.
pub fn step_clocks_during_outage(simulation: &mut Simulation, Roles { replicas, .. }: Roles) -> CheckResult {
    let shard = simulation.require_put()?.get_certified_head().map(|head| head.shard);
    simulation.crash_node(replicas[0], false);
    for offset in [0, YEAR, 0, YEAR] {
        set_all_clocks(simulation, offset)?;
        let current = simulation.require_put()?.get_certified_head().map(|head| head.shard);
        ensure!(current == shard, Robustness, "the replica was replaced within its grace period");
    }
    simulation.finish_run()
}

fn set_all_clocks(simulation: &mut Simulation, offset: u64) -> CheckResult {
    simulation.nodes.iter_mut().for_each(|node| node.clock_offset = offset as i64);
    simulation.run_for(RESUME_TIMEOUT / 2)
}

fn create_future_put(simulation: &mut Simulation, key: Key) -> Write {
    let mut write = simulation.create_put(key);
    write.request_id.created_at += YEAR;
    write
}

fn run_write(simulation: &mut Simulation, write: Write) -> CheckResult<&Call> {
    simulation.run_call(0, simulation.pool.labs[0].id, Action::Write(write))
}

/// Requires `write` to be saved with its own time.
fn save_write(simulation: &mut Simulation, write: &Write) -> CheckResult {
    let call = run_write(simulation, write.clone())?;
    let modified_at = call.get_saved_write().map(|saved| saved.header.modified_at);
    ensure!(
        modified_at == Some(write.request_id.created_at),
        Convergence,
        "modified_at is {modified_at:?}, and the error is {:?}",
        call.get_error()
    );
    Ok(())
}
