//! Scenarios in which the nodes' data is outside their page caches.

use jesper_client::ReadOptions;
use jesper_types::{KeyRange, NodeState, Operation};

use super::Roles;
use crate::{
    checkers::{CheckResult, ensure},
    client::{Action, Read, Write},
    scheduler::SECOND,
    simulation::Simulation,
    workload::create_key,
};

pub(super) const SCENARIOS: &[super::Scenario] = list_scenarios![put_while_cold_reads_stall];

const KEY_COUNT: usize = 4;

/// Gets, a range, a history, an overwrite, a transfer, audits and scrubbing all wait for the disks. A new key does not.
pub fn put_while_cold_reads_stall(simulation: &mut Simulation, Roles { replicas, .. }: Roles) -> CheckResult {
    let owner = simulation.pool.labs[0].id;
    for index in 0..30 {
        let operation = Operation::Put { value: vec![index as u8; 500 * index].into(), metadata: Vec::new() };
        let write = Write { operation, ..simulation.create_put(create_key(index % (KEY_COUNT - 1))) };
        simulation.run_call(0, owner, Action::Write(write))?;
    }
    simulation.run_for(15 * SECOND)?;
    let stalled_until = simulation.scheduler.now + 5 * SECOND;
    for index in replicas {
        simulation.nodes[index].disk.evict_page_cache();
        simulation.nodes[index].reads_stalled_until = stalled_until;
    }
    simulation.run_for(4 * SECOND)?;
    simulation.replace_node(replicas[0], NodeState::Draining)?;
    (0..simulation.nodes.len()).for_each(|index| simulation.publish_membership(index));
    let range =
        KeyRange { start: create_key(0).as_bytes().into(), end: Some(create_key(2).as_bytes().into()) };
    let first_call = simulation.history.len();
    for read in [Read::Get(create_key(0)), Read::History(create_key(1)), Read::Range { range, limit: 10 }] {
        simulation.start_call(0, owner, Action::Read(read, ReadOptions::default()))?;
    }
    let action = simulation.create_put_action(create_key(KEY_COUNT - 1));
    let is_saved = simulation.run_call(0, owner, action)?.get_saved_write().is_some();
    ensure!(is_saved && simulation.scheduler.now < stalled_until, Robustness, "a put waited for cold reads");
    let action = simulation.create_put_action(create_key(2));
    simulation.run_call(0, owner, action)?;
    ensure!(simulation.scheduler.now >= stalled_until, Robustness, "an overwrite did not need the disk");
    simulation.run_for(20 * SECOND)?;
    for call in &simulation.history[first_call..] {
        ensure!(
            call.outcome.is_some() && call.get_error().is_none(),
            Robustness,
            "a call ended with {:?}",
            call.get_error()
        );
    }
    for (index, core) in simulation.list_cores() {
        let read_count = core.ledger().get_statistics().blocking_read_count;
        ensure!(read_count == 0, Robustness, "Node({index}) blocked on {read_count} reads");
    }
    simulation.finish_run()
}
